//! The start and the end of a process.

use std::{env, io};

use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

/// Sends log lines to standard error. `TALLY_LOG` chooses which, as in `debug` or `warn,ledger=debug`.
/// Calling it again changes nothing.
pub fn init_logging() {
    let chosen = env::var("TALLY_LOG").ok().and_then(|text| text.parse().ok());
    // Raft's own account of an election runs to pages; `replica` tells it in a line.
    let usual = Targets::new().with_default(Level::INFO).with_target("openraft", None::<Level>);
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr);
    tracing_subscriber::registry().with(lines).with(chosen.unwrap_or(usual)).try_init().ok();
}

/// Resolves at SIGTERM or SIGINT. It listens from the moment of the call, not of the first poll, and
/// must be called inside a Tokio runtime.
pub fn shutdown_signal() -> impl Future<Output = ()> {
    let listen = |kind| signal(kind).expect("SIGTERM and SIGINT can be caught");
    let (mut terminate, mut interrupt) = (listen(SignalKind::terminate()), listen(SignalKind::interrupt()));
    async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}
