//! `tally-aggregator`. Only a chip launches it; it takes no arguments and reads no environment.
//!
//! Standard input is the chip's socket, and standard output is the host's.

use std::{error::Error, io, os::fd::AsFd, process::ExitCode};

use attest::Hardware;

fn main() -> ExitCode {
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
