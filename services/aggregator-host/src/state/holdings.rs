//! What a log holds of all that its group has said outside itself, for a cold start that would go on from it without a machine.

use std::collections::BTreeSet;

use protocol::{Catalog, Entry, Generation, GroupId, Hash, PublicKey, Watermark};
use replica::{cold_start::Lineage, record::Candidate};

use super::{Command, NewKey, State, name};

pub(crate) struct Holdings {
    pub group: GroupId,
    /// The state has judged these entries already.
    pub catalog: Catalog,
    /// See [`Candidate::fenced_for`].
    pub fenced_for: Option<Generation>,
    history: Lineage,
    watermarks: Vec<Watermark>,
    keys: BTreeSet<PublicKey>,
    /// The hashes of the whole drafts' numbers.
    drafts: BTreeSet<Hash>,
}

impl Holdings {
    /// The commands need not be applied, for each thing is named by a command that is committed before the thing is told.
    pub fn of(state: &State, Candidate { commands, history, fenced_for }: Candidate) -> Self {
        let drafts = state.drafts.values().map(|draft| &draft.entry).filter(|entry| state.holds_draft(entry));
        let mut holdings = Self {
            group: state.group,
            catalog: state.catalog.clone(),
            fenced_for: fenced_for.map(name),
            history,
            watermarks: state.history.ends().collect(),
            keys: state.keys.keys().copied().collect(),
            drafts: drafts.map(|entry| entry.numbers).collect(),
        };
        for command in commands.iter().filter_map(|encoded| postcard::from_bytes(encoded).ok()) {
            match command {
                Command::ClearWatermark(watermark) => holdings.watermarks.push(watermark),
                Command::AddKey(NewKey::Upload(terms, _)) => _ = holdings.keys.insert(terms.public),
                Command::Draft(piece) if piece.number + 1 == piece.of => {
                    _ = holdings.drafts.insert(piece.entry.numbers)
                }
                _ => {}
            }
        }
        holdings
    }

    /// Whether it has all that was committed up to `shown`.
    pub fn cover(&self, shown: Watermark) -> bool {
        let Generation { number, nonce: tag } = shown.generation;
        self.watermarks.iter().any(|held| held.covers(shown))
            || shown.batches == 0 && self.history.has_generation(replica::Generation { number, tag })
    }

    /// Whether the state would take `entry`, which the catalog must hold, for a sign of a loss.
    pub fn lack(&self, entry: &Entry) -> bool {
        match entry {
            Entry::Watermark(it) => {
                it.group == self.group && it.watermark.batches > 0 && !self.cover(it.watermark)
            }
            Entry::Key(key) => key.terms.group == self.group && !self.keys.contains(&key.terms.public),
            Entry::Release(it) => {
                self.catalog.drafter(it).is_some_and(|key| key.group == self.group)
                    && !self.drafts.contains(&it.numbers)
            }
            _ => false,
        }
    }
}
