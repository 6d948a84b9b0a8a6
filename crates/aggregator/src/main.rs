//! `tally-aggregator`. Only a chip launches it; it takes no arguments and reads no environment.

mod logging;

use std::process::ExitCode;

// One thread only moves messages. Opening, counting and drawing noise have their own, as Raft does.
#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    tracing::subscriber::set_global_default(logging::Logger).expect("no logger was set before");
    match aggregator::run().await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("tally-aggregator: {error}");
            ExitCode::FAILURE
        }
    }
}
