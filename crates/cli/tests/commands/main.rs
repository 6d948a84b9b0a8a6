//! The real binaries, driven as their users drive them.

mod bad_input;
mod demo;
mod operating;
mod releases;
mod site;
