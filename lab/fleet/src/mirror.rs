//! The fleet's own copy of the ledger, for the end of the history and for those who attack it.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use deployment::Deployment;
use ledger_client::Ledger;
use protocol::{Catalog, CheckedOffer, Hash, ProvenEntry, Slot, Slots, Trust};
use tlog::{Tree, Witnessed};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

/// Between two requests, so that following costs the ledger next to nothing.
const PAUSE: Duration = Duration::from_millis(20);

/// The ledger as last witnessed.
pub struct Mirror {
    /// Every entry.
    pub catalog: Catalog,
    /// Their hashes.
    pub tree: Tree,
    /// Recent checkpoints and when each was first seen, oldest first.
    notes: VecDeque<(Instant, Witnessed)>,
}

impl Mirror {
    /// Of an empty log.
    pub fn new(trust: Trust) -> Self {
        Self { catalog: Catalog::new(Arc::new(trust)), tree: Tree::default(), notes: VecDeque::new() }
    }

    /// Keeps `mirror` up to date, and its checkpoints for `memory`.
    pub async fn follow(
        mirror: watch::Sender<Self>,
        deployment: Deployment,
        mut ledger: Ledger,
        memory: Duration,
    ) -> Infallible {
        let policy = mirror.borrow().catalog.trust().ledger.clone();
        // It may be rotated during a run.
        let token = || deployment.operator_token().ok().map(|it| it.reveal().to_owned());
        let mut in_use = token();
        loop {
            let position = mirror.borrow().catalog.position().clone();
            if let Ok((advance, witnessed)) = ledger.follow(position, &policy).await {
                mirror.send_modify(|mirror| {
                    advance.entries().iter().for_each(|entry| mirror.tree.push(Hash::leaf(entry)));
                    mirror.catalog.advance(advance);
                    mirror.notes.push_back((Instant::now(), witnessed));
                    while mirror.notes.get(1).is_some_and(|(seen, _)| seen.elapsed() > memory) {
                        mirror.notes.pop_front();
                    }
                });
            } else if let current = token()
                && current != in_use
                && let Ok(anew) = deployment.ledger()
            {
                (ledger, in_use) = (anew, current);
            }
            sleep(PAUSE).await;
        }
    }

    /// The checkpoint that was newest `age` ago, or else the oldest, and the offer that was current in it.
    pub fn as_it_was(&self, age: Duration) -> Option<(&Witnessed, &Arc<CheckedOffer>)> {
        let (_, note) = self.notes.iter().rfind(|(seen, _)| seen.elapsed() >= age).or(self.notes.front())?;
        let held =
            |offer: &&Arc<CheckedOffer>| self.catalog.index_of(&offer.id()) < Some(note.checkpoint().size);
        let offer = self.catalog.offers_during(Slots::starting(Slot::at(note.time()), 1)).rfind(held)?;
        Some((note, offer))
    }

    /// The entry `id`, proven in the first `size` leaves of `tree`.
    pub fn proven(&self, id: &Hash, tree: &Tree, size: u64) -> Option<ProvenEntry> {
        let index = self.catalog.index_of(id)?;
        Some(ProvenEntry {
            index,
            entry: self.catalog.entries()[index as usize].clone(),
            proof: tree.inclusion(index, size)?,
        })
    }
}
