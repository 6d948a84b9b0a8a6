//! Waiting out a full disk.
//!
//! A role that cannot write exits, and is started again. If it then exited at once, monitors would see only a closed
//! port. So while the disk is full, this process answers on that port with the reason, and it goes on to start the role
//! as soon as there is room.

use std::{
    io::{self, ErrorKind, Write},
    path::{Path, absolute},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use tokio::time::sleep;
use transport::{Health, Identity, Metrics, Problem, health_routes, listen, serve_as};

/// The code of the problem that every request but those for probes and metrics gets.
pub const DISK_FULL: &str = "disk_full";
/// With less room than this, a role would fail again at once.
const PROBE_BYTES: usize = 1 << 20;
const PROBE_EVERY: Duration = Duration::from_millis(250);

struct Waiting;

/// Returns when `folder` has room. Until then it serves the role's `status_address`.
pub async fn wait_for_room(
    folder: &Path,
    status_address: &str,
    identity: impl FnOnce() -> Identity,
) -> Result<()> {
    let folder = absolute(folder)?;
    let Some(error) = lack_of_room(&folder) else { return Ok(()) };
    let detail = format!("its disk is full: {}: {error}", folder.display());
    tracing::error!("{detail}; waiting for room");
    let routes = health_routes(Arc::new(Waiting), None)
        .fallback(async move || Problem::unavailable(DISK_FULL, detail));
    let has_room = async {
        while lack_of_room(&folder).is_some() {
            sleep(PROBE_EVERY).await;
        }
    };
    tokio::select! {
        never = serve_as(listen(status_address).await?, identity(), routes) => match never {},
        () = has_room => tracing::info!("the disk has room again"),
    }
    Ok(())
}

/// Any other error is left for the role itself to meet and explain.
fn lack_of_room(folder: &Path) -> Option<io::Error> {
    let existing = folder.ancestors().find(|folder| folder.exists())?;
    let written = tempfile::tempfile_in(existing).and_then(|mut file| file.write_all(&vec![1; PROBE_BYTES]));
    written.err().filter(|error| matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

impl Health for Waiting {
    fn is_ready(&self) -> bool {
        false
    }

    fn measure(&self, metrics: &mut Metrics) {
        metrics.gauge("disk_full", "Present only while the role waits for room on its disk.", 1);
    }
}
