//! Which charged releases have no numbers in the blob store. Every node and front asks that every few seconds.

use std::{collections::BTreeSet, sync::Arc};

use ledger_client::Visibility::Private;
use protocol::{Entry, decode};
use tlog::Hash;
use transport::Problem;

use super::{Shelves, absent_among, names_at_peers};
use crate::{
    node::Node,
    server::{in_background, unavailable},
    state::State,
};

/// The charged numbers that our own shelves lack, as of some of the log.
#[derive(Default)]
pub(crate) struct Lacked {
    numbers: BTreeSet<Hash>,
    /// How many entries they follow from.
    read: u64,
    /// The root of those entries, and the shelves' losses. If either changes, all is read again.
    basis: (Option<Hash>, u64),
}

/// As [`absent_among`] all the charged numbers. While the proposers have the same blobs, it looks only at the newest releases.
pub(crate) async fn unstored_releases(node: &Arc<Node>) -> Result<Vec<Hash>, Problem> {
    let (digest, reader) = (node.shelves.digest(), node.clone());
    let update = move || {
        let mut lacked = reader.lacked.lock().expect("no holder panics");
        reader.read(|state| lacked.update(state, &reader.shelves))
    };
    let lacked = in_background(update).await?.map_err(unavailable)?;
    // A blob that has come meanwhile may be on our disk alone.
    if node.shelves.digest() == digest {
        let theirs = names_at_peers(node, digest).await?;
        if theirs.iter().all(Option::is_none) && node.config.is_majority(1 + theirs.len()) {
            return Ok(lacked);
        }
    }
    let reader = node.clone();
    let charged = in_background(move || reader.read(charged)).await?.map_err(unavailable)?;
    absent_among(node, Private, charged).await
}

fn charged(state: &State) -> Vec<Hash> {
    let charged = state.catalog.jobs().values().flat_map(|logged| logged.releases.values());
    charged.map(|entry| entry.numbers).collect()
}

impl Lacked {
    fn update(&mut self, state: &State, shelves: &Shelves) -> Vec<Hash> {
        let (catalog, losses) = (&state.catalog, shelves.losses());
        if self.basis != (state.tree.root(self.read), losses) {
            *self = Self::default();
        }
        for entry in &catalog.entries()[self.read as usize..] {
            if let Ok(Entry::Release(release)) = decode(entry) {
                self.numbers.extend(catalog.releases_of(&release.numbers).next().map(|it| it.numbers));
            }
        }
        self.numbers.retain(|numbers| !shelves.has(Private, *numbers));
        self.read = state.tree.size();
        self.basis = (state.tree.root(self.read), losses);
        self.numbers.iter().copied().collect()
    }
}
