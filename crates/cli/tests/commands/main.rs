//! The real binaries, driven as their users drive them.

mod bad_input;
mod operating;
mod releases;
mod site;
