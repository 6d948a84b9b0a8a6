//! The counter's decisions, against a log with genuine keys. `ops/cli/tests/nodes/counting.rs` runs the rest.

mod agenda;
mod files;
mod retention;
mod world;
