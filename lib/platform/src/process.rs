//! The end of a process.

use tokio::signal::unix::{SignalKind, signal};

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
