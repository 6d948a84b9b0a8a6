//! Finding out whether this node's disk hangs or fails.
//!
//! Its other work need not show that: its writer has a quorum in the other stores, and an idle node writes nothing.

use std::{fs::File, io::Write, path::Path, sync::Arc, time::Duration};

use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::Node;

/// It is never read.
const FILE: &str = "disk-probe";
const PAUSE: Duration = Duration::from_secs(4);
const HANGS_AFTER: Duration = Duration::from_secs(5);

/// What is wrong with the disk, in words that follow "it waits for".
pub(crate) type DiskTrouble = watch::Sender<Option<String>>;

/// Runs for as long as the node does.
pub(crate) async fn run(node: Arc<Node>) {
    loop {
        let path = node.folder.path().join(FILE);
        let mut write = spawn_blocking(move || write_and_sync(&path));
        let outcome = match timeout(HANGS_AFTER, &mut write).await {
            Ok(outcome) => outcome,
            Err(_) => {
                node.disk_trouble.send_replace(Some("its disk, which hangs".to_owned()));
                node.store.set_hung(true);
                write.await
            }
        };
        node.store.set_hung(false);
        let failure = outcome.ok().and_then(Result::err);
        node.disk_trouble.send_replace(failure.map(|why| format!("its disk, which fails: {why:#}")));
        sleep(PAUSE).await;
    }
}

/// In place, once the file exists, which takes one sync and not two.
fn write_and_sync(path: &Path) -> anyhow::Result<()> {
    let Ok(mut file) = File::options().write(true).open(path) else {
        return platform::replace_file(path, b"\n");
    };
    file.write_all(b"\n")?;
    Ok(file.sync_data()?)
}
