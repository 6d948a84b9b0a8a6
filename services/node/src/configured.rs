//! Following the deployment's configuration. A copy is kept on the disk, so that a node restarts without the ledger.

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use configuration::{Configuration, from_wire, to_wire_in};
use platform::DataFolder;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Node, node::Setback};

const FILE: &str = "configuration";
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(crate) fn load(folder: &DataFolder) -> anyhow::Result<Configuration> {
    let copy = folder.load(FILE)?.map_or(Ok(Configuration::default()), |bytes| from_wire(&bytes));
    let copy = copy.with_context(|| format!("cannot use {}", folder.path().join(FILE).display()))?;
    // The ledger may have a later version without Raft. If not, it says so when it is asked.
    Ok(if copy.document.require_bridged().is_ok() { copy } else { Configuration::default() })
}

/// Only proposers can decrypt the logged versions. So a node asks at its start, and whenever the log shows a change.
pub(crate) async fn follow(node: Arc<Node>) {
    let (mut log, mut complained) = (node.log.subscribe(), false);
    heed_revocations(&node);
    loop {
        let changes = log.borrow().configuration_entries;
        match refresh(&node).await {
            Ok(()) => {
                complained = false;
                _ = log.wait_for(|log| log.configuration_entries > changes).await;
            }
            Err(why) => {
                if !std::mem::replace(&mut complained, true) {
                    tracing::warn!("its copy of the configuration may be old: {why}");
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn refresh(node: &Arc<Node>) -> Result<(), Setback> {
    let (current, node) = (Arc::new(node.ledger.configuration().await?), node.clone());
    node.configuration.send_if_modified(|held| std::mem::replace(held, current.clone()) != current);
    heed_revocations(&node);
    Ok(spawn_blocking(move || node.folder.store(FILE, &to_wire_in(current.document.format(), &*current)))
        .await??)
}

fn heed_revocations(node: &Node) {
    node.config.callers.revoke(|hash| node.configuration.borrow().revoked.contains(&hash));
}
