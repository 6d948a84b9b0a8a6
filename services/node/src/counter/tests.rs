//! The counter's decisions, against a log with genuine keys. `ops/cli/tests/nodes/counting.rs` runs the rest.

mod agenda;
mod chain;
mod files;
mod retention;
mod world;
