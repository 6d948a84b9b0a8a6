//! The judge of closes. It compares each with a plain count, which reads whole batches once the slot is finished.
//!
//! > A close names its previous checkpoint plus exactly the shard's sections in the slot's contents, taken in the ledger's order,
//! > whoever counted them and whenever.
//!
//! It knows every batch that any store ever wrote, so no fault hides one from it.

use std::{collections::BTreeMap, convert::Infallible, fmt};

use aggregator::api::Sealed;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use protocol::{Catalog, Closing, Entry, Hash, Header, PublicKey, Slot, decode};
use segment::{Batch, Contents, Segments};
use store::record;

use super::enclaves::{History, Tap};
use crate::kernel::StoreWrite;

const NO_CHECKPOINT: Hash = Hash([0; 32]);

/// How many closes named a new checkpoint, and how many of those came after that of a later slot.
#[derive(Default)]
pub struct Judged {
    fatal_slots_passed: usize,
    closes: usize,
    out_of_order: usize,
}

struct Judge<'a> {
    tap: &'a Tap,
    /// By the hash in their tips.
    batches: BTreeMap<Hash, Batch>,
    files: BTreeMap<Hash, &'a [u8]>,
    catalog: Catalog,
    segments: Segments,
    /// Each close so far that names a checkpoint.
    marks: Vec<(PublicKey, Slot, Hash)>,
    judged: Judged,
}

/// Replays `entries` into the empty `catalog`, and fails at the first close that a plain count would not have logged.
pub fn judge(catalog: Catalog, entries: Vec<Bytes>, writes: &[StoreWrite], tap: &Tap) -> Result<Judged> {
    let batches = writes.iter().flat_map(batches_in).map(|batch| (batch.tip().end.hash, batch)).collect();
    let files = writes.iter().map(|write| (Hash::of(&write.bytes), &write.bytes[..])).collect();
    let (segments, marks, judged) = Default::default();
    let mut judge = Judge { tap, batches, files, catalog, segments, marks, judged };
    for entry in entries {
        if let Ok(Entry::Close(close)) = decode(&entry) {
            for slot in close.slots.iter() {
                let wrong = || format!("a close of slot {} is not that of a plain count", slot.0);
                judge.check(close.key, slot, close.closing).with_context(wrong)?;
            }
        }
        judge.segments.push(&entry)?;
        _ = judge.catalog.push(entry);
    }
    Ok(Judged { fatal_slots_passed: tap.fatal_slots_passed(), ..judge.judged })
}

impl Judge<'_> {
    fn check(&mut self, key: PublicKey, slot: Slot, closing: Closing) -> Result<()> {
        let (mark, uploads) = match closing {
            _ if self.catalog.closing(&key, slot).is_some() => return Ok(()),
            Closing::Lost => {
                let is_known = slot < self.segments.finished_below() || self.segments.has_lost(slot);
                return is_known.then_some(()).context("it is called lost before it is finished");
            }
            Closing::Unused => (NO_CHECKPOINT, 0),
            Closing::Frozen { mark, uploads } => (mark, uploads),
        };
        let line = self.line_of(key)?;
        let Some(history) = self.history_of(mark)?.filter(|it| it.closed.contains(&(key, slot))) else {
            let sections = self.read_plainly(&[key], slot)?;
            ensure!(uploads == 0 && sections.iter().all(Vec::is_empty), "its uploads are in no checkpoint");
            if mark != NO_CHECKPOINT {
                ensure!(sections.is_some(), "its contents are lost");
                ensure!(
                    line.last().is_some_and(|last| last.1 == mark),
                    "it repeats a mark that is not the latest"
                );
                self.marks.push((key, slot, mark));
            }
            return Ok(());
        };
        let keys = Vec::from_iter(history.closed.iter().map(|(key, _)| *key));
        let sections = self.read_plainly(&keys, slot)?.context("its contents are lost")?;
        let (counted, held) = (history.sections.len(), sections.len());
        ensure!(
            history.sections == sections,
            "{counted} sections were counted, which are not its {held} in order"
        );
        ensure!(
            history.first_uses.get(&key).copied().unwrap_or(0) == uploads,
            "the enclave counted another number"
        );
        // Its keys' closes are logged together.
        let previous = line.iter().rfind(|(_, earlier)| *earlier != mark).map_or(NO_CHECKPOINT, |it| it.1);
        ensure!(history.previous == previous, "it does not build on its day's latest checkpoint");
        self.judged.closes += 1;
        self.judged.out_of_order += usize::from(line.iter().any(|(earlier, _)| *earlier > slot));
        self.marks.push((key, slot, mark));
        Ok(())
    }

    /// The slots and marks that share checkpoints with `key` and are not lost, in the order logged.
    fn line_of(&self, key: PublicKey) -> Result<Vec<(Slot, Hash)>> {
        let name = |key| self.catalog.key(&key).map(|(it, _)| (it.group, it.build(), it.slots.start.day()));
        let ours = name(key).context("its key is not logged")?;
        let stands = |(key, slot, _): &&(PublicKey, Slot, Hash)| {
            name(*key) == Some(ours) && self.catalog.closing(key, *slot) != Some(Closing::Lost)
        };
        Ok(self.marks.iter().filter(stands).map(|(_, slot, mark)| (*slot, *mark)).collect())
    }

    fn history_of(&self, mark: Hash) -> Result<Option<History>> {
        if mark == NO_CHECKPOINT {
            return Ok(None);
        }
        let root = self.files.get(&mark).context("no store ever had its root")?;
        let (manifest, _) = postcard::take_from_bytes::<Sealed>(&root[1..])?;
        self.tap.history_of(&manifest).context("no enclave made its checkpoint").map(Some)
    }

    /// The sections to `keys`, or `None` if the slot's contents are lost.
    fn read_plainly(&self, keys: &[PublicKey], slot: Slot) -> Result<Option<Vec<(Header, Bytes)>>> {
        let chains = match self.segments.contents(slot) {
            Some(Contents::Chains(chains)) => chains,
            Some(Contents::Lost) => return Ok(None),
            None => bail!("it is not finished"),
        };
        let mut sections = Vec::new();
        for (_, seal) in chains {
            let mut rest = Some(seal);
            while let Some(tip) = rest {
                let batch =
                    self.batches.get(&tip.end.hash).context("no store ever had one of its batches")?;
                let ours = batch
                    .sections()
                    .iter()
                    .filter(|it| it.header.slot == slot && keys.contains(&it.header.key));
                sections.extend(ours.map(|it| (it.header, it.sealed.clone())));
                rest = batch.previous();
            }
        }
        Ok(Some(sections))
    }
}

fn batches_in(write: &StoreWrite) -> Vec<Batch> {
    let fill = |buffer: &mut [u8], at: u64| {
        let part = write.bytes.get(at as usize - write.offset..).and_then(|rest| rest.get(..buffer.len()));
        Ok::<_, Infallible>(part.map(|part| buffer.copy_from_slice(part)).is_some())
    };
    let (mut batches, mut offset) = (Vec::new(), write.offset);
    while let Ok(Some((_, bytes))) = record::read(offset as u64, fill) {
        offset += record::size_on_disk(bytes.len());
        batches.extend(Batch::decode(bytes));
    }
    batches
}

impl fmt::Display for Judged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} closes equal a plain count's", self.closes)?;
        if self.out_of_order > 0 {
            write!(f, ", {} of them after a later slot's", self.out_of_order)?;
        }
        if self.fatal_slots_passed > 0 {
            write!(f, "; {} slots ended enclaves and were passed", self.fatal_slots_passed)?;
        }
        Ok(())
    }
}
