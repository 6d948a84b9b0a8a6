//! What a store remembers of each batch, so that it can follow a chain past other shards' batches without reading them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use protocol::{PublicKey, Slot};
use register::{Ballot, Vote};

use crate::{BatchName, Excerpt, Reading, batch::Header};

/// Each key and slot that a batch has a section of.
type Holdings = Arc<[(PublicKey, Slot)]>;

/// All of it follows from the header that its tip vouches for. So it stays true, whatever becomes of the stored bytes.
#[derive(Clone)]
pub struct Outline {
    tip: Vote,
    previous: Vote,
    header_bytes: usize,
    holdings: Holdings,
}

/// Those of one segment.
#[derive(Default)]
pub struct Outlines {
    /// Boxed, since a tree that is filled in order stays half empty.
    by_name: BTreeMap<(Ballot, u64), Box<Outline>>,
    /// Most batches share theirs with many others.
    holdings: BTreeSet<Holdings>,
}

impl Outline {
    /// Only the batch of that name has one, and not a segment's first.
    pub fn of(name: BatchName, bytes: &[u8]) -> Option<Self> {
        let (header, tip, rest) = Header::decode(bytes).ok()?;
        let holdings = BTreeSet::from_iter(header.sections.iter().map(|it| (it.header.key, it.header.slot)));
        (header.segment.last_batch(tip) == name).then_some(Self {
            tip,
            previous: header.previous?,
            header_bytes: bytes.len() - rest.len(),
            holdings: holdings.into_iter().collect(),
        })
    }

    /// The excerpt of its batch, unless `read` fails to give some range of that as the chain has it.
    pub fn excerpt(
        &self,
        reading: &Reading,
        mut read: impl FnMut(Range<usize>) -> Option<Bytes>,
    ) -> Option<Excerpt> {
        let mut sections = Vec::new();
        if self.holdings.iter().any(|(key, slot)| reading.wants(*key, *slot)) {
            let bytes = read(0..self.header_bytes)?;
            let (header, ..) = Header::decode(&bytes).ok().filter(|(_, tip, _)| *tip == self.tip)?;
            let mut start = self.header_bytes;
            for described in header.sections {
                let range = start..start.checked_add(described.length)?;
                start = range.end;
                if reading.wants(described.header.key, described.header.slot) {
                    sections.push(described.with(read(range)?)?);
                }
            }
        }
        Some(Excerpt { sections, rest: self.previous })
    }
}

impl Outlines {
    /// That of the very batch which `reading` needs next.
    pub fn next_of(&self, reading: &Reading) -> Option<Outline> {
        let outline = self.by_name.get(&(reading.from.ballot, reading.from.end.length))?;
        (outline.tip == reading.from).then(|| Outline::clone(outline))
    }
}

impl Extend<Outline> for Outlines {
    fn extend<I: IntoIterator<Item = Outline>>(&mut self, outlines: I) {
        for mut outline in outlines {
            match self.holdings.get(&outline.holdings) {
                Some(shared) => outline.holdings = shared.clone(),
                None => _ = self.holdings.insert(outline.holdings.clone()),
            }
            self.by_name.insert((outline.tip.ballot, outline.tip.end.length), outline.into());
        }
    }
}
