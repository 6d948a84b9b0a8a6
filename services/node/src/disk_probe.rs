//! Finding out whether this node's disk hangs.
//!
//! Its other work need not show that: an idle node writes nothing, and a store confirms a writer's probe that it already has.

use std::{fs::File, io::Write, path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::Node;

/// It is never read.
const FILE: &str = "disk-probe";
const PAUSE: Duration = Duration::from_secs(5);
const HANGS_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct DiskProbe {
    writing_since: watch::Sender<Option<Instant>>,
}

impl DiskProbe {
    /// In words that follow "it waits for".
    pub fn obstacle(&self) -> Option<String> {
        let hangs = self.writing_since.borrow().is_some_and(|since| since.elapsed() > HANGS_AFTER);
        hangs.then(|| "its disk, which hangs: a write has not ended for seconds".to_owned())
    }
}

/// Runs for as long as the node does.
pub(crate) async fn run(node: Arc<Node>) {
    loop {
        sleep(PAUSE).await;
        let path = node.folder.path().join(FILE);
        node.disk_probe.writing_since.send_replace(Some(Instant::now()));
        // The store reports a disk that is full or fails.
        _ = spawn_blocking(move || write_and_sync(&path)).await;
        node.disk_probe.writing_since.send_replace(None);
    }
}

/// In place, once the file exists, which takes one sync and not two.
fn write_and_sync(path: &Path) -> Result<()> {
    let Ok(mut file) = File::options().write(true).open(path) else {
        return platform::replace_file(path, b"\n");
    };
    file.write_all(b"\n")?;
    Ok(file.sync_data()?)
}
