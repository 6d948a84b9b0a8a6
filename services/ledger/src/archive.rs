//! The part of a proposer's [`State`] that is on its disk, and no longer in memory.

use std::{
    collections::BTreeSet,
    ops::Range,
    path::Path,
    sync::{Arc, OnceLock},
};

use anyhow::Result;
use bytes::Bytes;
use log_copy::{Entries, LogCopy, Saved, TILE_WIDTH};
use protocol::{Entry, decode};
use register::{Archive, List};
use segment::Segments;
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::state::State;

const MARK_EVERY: u64 = TILE_WIDTH as u64;

/// What a state had worked out when it was last saved. It is never cut back beyond that.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Base {
    pub size: u64,
    segments: Segments,
    /// The register's hash after each tile.
    marks: Vec<Hash>,
    #[serde(skip)]
    saved: Option<Saved>,
    /// The numbers of all the releases in volumes. It is worked out only once some have been lost.
    #[serde(skip)]
    numbers: OnceLock<BTreeSet<Hash>>,
}

/// The log's volumes, as the log's register has them.
struct Chain(Entries, Arc<Base>);

impl Archive for Chain {
    fn length(&self) -> u64 {
        self.0.on_disk()
    }

    fn hash_at(&self, length: u64) -> Option<Hash> {
        let mark = self.1.marks.get(..(length / MARK_EVERY) as usize)?.last().copied().unwrap_or_default();
        let since = self.entries(length - length % MARK_EVERY..length)?;
        Some(since.iter().fold(mark, |hash, entry| List::hash_after(hash, entry)))
    }

    fn entries(&self, positions: Range<u64>) -> Option<Vec<Bytes>> {
        positions.map(|at| self.0.get(at)).collect()
    }
}

impl State {
    /// Gives an empty state what was saved in `folder`, or else the entries that are left there. It blocks.
    pub fn load(&mut self, folder: &Path) -> Result<()> {
        let opened = LogCopy::open::<Base>(folder, self.catalog.trust())?;
        match opened.and_then(|(log, base)| self.at(log, base.into())) {
            Some(state) => *self = state,
            None => _ = self.splice(0, LogCopy::salvage(folder)?),
        }
        Ok(())
    }

    /// A log from release 0.1 is needed whole until a holder has worked out its first configuration.
    pub fn can_be_saved(&self) -> bool {
        self.is_worth_saving()
            && self.published_size() == self.tree.size()
            && self.segments.is_some()
            && self.head.serial > 0
    }

    /// It blocks. See [`LogCopy::save`].
    pub fn save(&self, folder: &Path, is_stored: impl Fn(&Hash) -> bool) -> Result<Arc<Base>> {
        let (size, mut marks) = (self.tree.size(), self.base.marks.clone());
        marks.extend((marks.len() as u64 + 1..).map_while(|tiles| self.chain.hash_at(tiles * MARK_EVERY)));
        let base =
            Base { size, segments: self.segments.clone().unwrap_or_default(), marks, ..Base::default() };
        Ok(Base { saved: Some(self.log.save(folder, &base, is_stored)?), ..base }.into())
    }

    /// Frees what has been saved as of `base`, unless it has already.
    pub fn shed(&mut self, base: &Arc<Base>) {
        if base.saved.as_ref().is_some_and(|saved| self.log.shed(saved)) {
            self.base = base.clone();
            self.archived_chain().inspect(|chain| self.chain.share_archive_of(chain));
        }
    }

    /// A test of whether an entry in a volume names some numbers. The test blocks.
    pub fn old_releases(&self) -> impl FnOnce(&Hash) -> bool + use<> {
        let (base, entries) = (self.base.clone(), self.entries().without_tail());
        let numbers =
            |entry: Bytes| if let Ok(Entry::Release(it)) = decode(&entry) { Some(it.numbers) } else { None };
        move |hash| {
            base.numbers
                .get_or_init(|| entries.range(0..u64::MAX).filter_map(numbers).collect())
                .contains(hash)
        }
    }

    /// The state as it was when it was last saved.
    pub fn as_saved(&self) -> Option<Self> {
        self.at(self.log.cut_to(self.base.size)?, self.base.clone())
    }

    fn at(&self, log: LogCopy, base: Arc<Base>) -> Option<Self> {
        let mut state = Self::new(self.catalog.trust().clone(), self.config_key.clone());
        for entry in log.lasting()?.values() {
            state.config.apply(&self.config_key, Hash::leaf(entry), &decode(entry).ok()?);
        }
        (state.segments, state.log, state.base) = (Some(base.segments.clone()), log, base);
        state.chain = state.archived_chain()?;
        state.chain.extend(state.log.entries().range(state.chain.length()..u64::MAX));
        Some(state)
    }

    fn archived_chain(&self) -> Option<List> {
        List::archived(Arc::new(Chain(self.entries().without_tail(), self.base.clone())))
    }
}
