//! `tally-aggregator`. Only a chip launches it; it takes no arguments and reads no environment.

use std::process::ExitCode;

use tracing::Level;
use tracing_subscriber::{filter::Targets, prelude::*};

#[tokio::main]
async fn main() -> ExitCode {
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .finish()
        .with(Targets::new().with_target("aggregator", Level::INFO).with_target("replica", Level::INFO))
        .init();
    match aggregator::run().await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("tally-aggregator: {error}");
            ExitCode::FAILURE
        }
    }
}
