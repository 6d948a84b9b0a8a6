//! Taking over from the ledger of release 0.1, which ran Raft and left its entries with the keepers by routes of its own.
//!
//! 1. At each start, a proposer reads its old folder (`folder`). It copies the blobs and the published entries, and leaves
//!    the folder as 0.1 can use it.
//! 2. The first holder of the log's register waits until **every** proposer runs this release. So no old replica runs, and the
//!    furthest folder has all that one ever acknowledged.
//! 3. It fences the old ledger at the keepers, and takes the entries that they had voted for (`votes`).
//! 4. Its first commit has those entries, the quotas, and a configuration that is made from the old directory (`directory`).
//! 5. Each proposer that sees that commit renames its old folder.
//!
//! Only the fourth step decides anything, and it is one vote. Those before it are simply done again after a crash.

pub(crate) mod directory;
mod folder;
mod votes;

use std::{fs, io::ErrorKind, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use axum::{Router, extract, routing::post};
use bytes::Bytes;
use configuration::v0_1::Directory;
pub(crate) use folder::OldFolder;
use futures_util::future::join_all;
use protocol::{Endorsers, encode};
use register::List;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use witness_client::Keeper;

use crate::{election::Obstacle, head::Head, node::Node, reconcile::ASK_AGAIN_AFTER};

const PATH: &str = "/remains";
const TIMEOUT: Duration = Duration::from_secs(3);
const OTHER_ENDORSERS: &str = "its replicas' files name different [endorsers], and only one list can be imported: put the right \
                               one in each ledger.toml, and restart those that you change";
/// In the data folder: where the old ledger's files are, and where they go once nothing needs them.
const OLD_FILES: &str = "sealed";
const IMPORTED_FILES: &str = "imported-from-0.1";

/// What this proposer has read from its old folder. The default is for one that has none.
#[derive(Default)]
pub(crate) struct Imported {
    remains: Remains,
    given: watch::Sender<directory::Given>,
    /// All of them, though the last may never have been committed.
    pub entries: Vec<Bytes>,
}

/// What an old replica kept besides entries and blobs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Remains {
    position: Option<replica::Position>,
    pub head: Head,
    directory: Directory,
    /// How many entries it had.
    size: u64,
}

/// What a proposer tells the one that imports.
#[derive(Serialize, Deserialize)]
struct Report {
    remains: Remains,
    /// Those in its file, and those of them that it heeded.
    endorsers: [Option<Endorsers>; 2],
}

pub(crate) fn routes() -> Router<Arc<Node>> {
    directory::peers_routes()
        .route(PATH, post(async |node: extract::State<Arc<Node>>| encode(&report(&node))))
}

fn report(node: &Node) -> Report {
    let mut logged = node.read_copy(|state| state.config.current().clone());
    node.imported.remains.directory.withdrawals().into_iter().for_each(|it| logged.withdraw(it));
    let (written, heeded) = (node.config.endorsers.clone(), node.config.own_endorsers(&logged));
    let endorsers = [written, heeded].map(|it| it.filter(|_| node.config.first_config.is_none()));
    Report { remains: node.imported.remains.clone(), endorsers }
}

/// Each replica went by its own file, and nothing says which is the newest.
fn have_other_endorsers(all: &[Report]) -> bool {
    (0..2).all(|kind| all.iter().any(|report| report.endorsers[kind] != all[0].endorsers[kind]))
}

/// Steps 2 and 3. A new deployment takes them too, since a proposer with an empty disk cannot tell that it is in one.
pub(crate) async fn take_over(node: &Node, keepers: &[Keeper]) -> (List, Remains) {
    let furthest = loop {
        let answers = join_all(node.peers.iter().map(|peer| peer.ask::<Report>(PATH, &(), TIMEOUT))).await;
        let silent =
            node.peers.iter().zip(&answers).find(|(_, answer)| answer.is_err()).map(|(peer, _)| &peer.name);
        let all = Vec::from_iter(answers.into_iter().flatten().chain([report(node)]));
        let why = match silent {
            Some(name) => {
                format!("the ledger's first start on this release needs all its machines: start {name}")
            }
            None if have_other_endorsers(&all) => OTHER_ENDORSERS.to_owned(),
            None => {
                break all.into_iter().map(|it| it.remains).max_by_key(|it| it.position).unwrap_or_default();
            }
        };
        if node.read_copy(|state| state.head.serial > 0) {
            // A peer has shown that there was an earlier holder, which the keepers have forgotten.
            return Default::default();
        }
        node.explain(Obstacle::Waiting(why));
        sleep(ASK_AGAIN_AFTER).await;
    };
    (votes::fence(node, keepers).await, furthest)
}

/// Step 5. If a power cut undoes it, the folder is only read once more.
pub(crate) async fn finish(node: &Node) -> Result<()> {
    node.wait_for_copy(|state| (state.head.serial > 0).then_some(())).await;
    let [old, new] = [OLD_FILES, IMPORTED_FILES].map(|name| node.config.folder.join(name));
    let rename = move || match fs::rename(&old, &new) {
        Ok(()) => {
            tracing::info!("the ledger of release 0.1 is imported, and you may delete {}", new.display());
            Ok(())
        }
        // The second is the case after 0.1 was started here again.
        Err(error) if [ErrorKind::NotFound, ErrorKind::DirectoryNotEmpty].contains(&error.kind()) => Ok(()),
        Err(error) => Err(error).with_context(|| format!("cannot rename {}", old.display())),
    };
    spawn_blocking(rename).await?
}
