//! The real binaries, driven as their users drive them.

mod auditing;
mod bad_input;
mod demo;
mod operating;
mod releases;
mod running;
mod site;
