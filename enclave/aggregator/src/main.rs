//! `tally-aggregator`. Only a chip launches it; it takes no arguments and reads no environment.
//!
//! Standard input is the chip's socket, and standard output is the host's.

use std::{error::Error, io, os::fd::AsFd, process::ExitCode};

use attest::Hardware;

/// `tally upgrade` looks for these bytes in a file, to tell an aggregator from any other program without running it.
const MARKER: &str = "this_program_is_a_tally_aggregator_for_nodes_too";

fn main() -> ExitCode {
    std::hint::black_box(MARKER);
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("tally-aggregator: {error}");
            ExitCode::FAILURE
        }
    }
}

fn run() -> Result<(), Box<dyn Error>> {
    let hardware = Hardware::inherited()?;
    Ok(aggregator::serve(hardware, io::stdout().as_fd().try_clone_to_owned()?.into())?)
}
