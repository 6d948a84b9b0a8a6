//! The real binaries, driven as their users drive them.

mod admission;
mod api;
mod auditing;
mod bad_input;
mod bench;
mod changing;
mod clocks;
mod console;
mod demo;
mod issuing;
mod lab;
mod lasting;
mod metering;
mod monitoring;
mod names;
mod operating;
mod outsiders;
mod questions;
mod relaying;
mod releases;
mod roles;
mod running;
mod sdk;
mod site;
mod slow_clients;
mod transparency;
