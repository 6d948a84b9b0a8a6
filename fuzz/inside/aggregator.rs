//! The fuzzer's way in to the enclave's private state. It is compiled as a module of that crate, and only under `--cfg fuzzing`.

#![allow(missing_docs)]

use std::{cell::RefCell, sync::Arc};

use attest::{Hardware, Quote};
use bytes::Bytes;
use counting::{Block, Table, copy_cells};
use protocol::{
    AttestedRelease, Catalog, CheckedJob, Closing, Hash, Header, KeyTerms, Layout, PublicKey, Release,
    Scheduled, Slot, Slots, UploadSecret, decode, encode, service::Outcome,
};
use zeroize::Zeroizing;

use super::UploadKey;
use crate::{
    Enclave, Host, Request,
    api::{Ask, LOG, NODES, PartName, PartialId, Refusal, SealingKeyId, Setup, Uses},
    checkpoint::Part,
    draft::{Draft, Drawn, reveal},
    log::Log,
    scratch::SealedScratch,
    seal::{Purpose, Secret, parse},
    state::{Chunk, Records, State},
};

/// One state, with no enclave around it, so that a run depends on nothing but its input.
pub struct Counter(State);

/// A checkpoint: its mutable parts in the clear, and its chunks of ids as they are sealed.
#[derive(Clone)]
pub struct Saved {
    pub parts: Vec<Vec<u8>>,
    pub chunks: Vec<(Hash, Bytes)>,
}

/// A host that is never asked anything.
struct Absent;

impl Host for Absent {
    fn ask_encoded(&mut self, _: Ask) -> Result<Bytes, Refusal> {
        unreachable!("nothing here needs the host")
    }
}

/// A whole enclave, with one upload key.
pub struct Node {
    enclave: Enclave,
    terms: KeyTerms,
}

/// A host that keeps the parts that it is given, and gives them back in turn.
struct Shelf(Vec<Bytes>, Vec<PartName>);

impl Host for Shelf {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        match ask {
            Ask::Listed(names) => self.1 = names,
            Ask::Store(part) => self.0.push(part),
            _ if self.0.is_empty() => return Err(Refusal::because("no more")),
            _ => return Ok(encode(&self.0.remove(0)).into()),
        }
        // It has every chunk.
        Ok(encode(&self.1.len()).into())
    }
}

impl Node {
    /// It has read `catalog`, has a fresh time, and holds the key with these `terms`.
    /// Its secrets follow from the `seed`, so that one node's sections open in the next.
    pub fn new(hardware: Hardware, catalog: Catalog, terms: KeyTerms, seed: [u8; 32]) -> Self {
        let setup = Setup { group: NODES, keyring: None, chip_endorsements: Vec::new() };
        let (enclave, _) = Enclave::start(hardware, setup).unwrap();
        *enclave.log.0.write().unwrap() = catalog;
        let (mut keyring, secret) = (enclave.keyring(), UploadSecret::new(&seed));
        for id in [SealingKeyId::of_batches, SealingKeyId::of_checkpoints] {
            keyring.sealing_keys.insert(id(&terms.public, terms.slots.start.day()), seed.into());
        }
        let day = terms.slots.start.day();
        let ratchet = parse(&encode(&(day, seed))).unwrap();
        keyring.ratchets.insert(SealingKeyId::of_checkpoints(&terms.public, day), ratchet);
        keyring
            .upload_keys
            .insert(terms.public, Arc::new(UploadKey { terms: terms.clone(), seed: seed.into(), secret }));
        keyring.note_time(0, true);
        drop(keyring);
        Self { enclave, terms }
    }

    /// Returns the encoded answer, and the mutable parts that the host then has.
    pub fn answer(&self, request: Request, parts: Vec<Bytes>) -> Option<(Bytes, Vec<Bytes>)> {
        let mut shelf = Shelf(parts, Vec::new());
        Some((self.enclave.answer(request, &mut shelf).ok()?, shelf.0))
    }

    /// Opens, answers and counts a batch. Returns each upload's outcome, and how many were counted.
    pub fn take(&self, batch: &[Bytes]) -> (Vec<Outcome>, u64) {
        let mut opened = self.enclave.open_sections(&[self.terms.public].into(), Slot(0), batch).unwrap();
        for (place, receipts) in opened.sections.iter().flat_map(|section| &section.uploads) {
            opened.outcomes[*place] = Outcome::Receipt(receipts.saved);
        }
        let sections = opened.sections.into_iter().map(|it| (it.header, it.sealed.unwrap())).collect();
        (opened.outcomes, self.enclave.count_sections(LOG, sections).unwrap().first)
    }

    /// A section with any `bytes` for its ids and records, as a broken chip could seal it.
    pub fn forge(&self, header: Header, bytes: &[u8]) -> Bytes {
        let (readers, bytes) = (self.terms.readers.clone(), Bytes::copy_from_slice(bytes));
        let records = Records { header, readers, storage_secret: [0; 32].into(), bytes };
        self.enclave.secret_of_section(&header).unwrap().seal_value(Purpose::Section, &records)
    }
}

impl crate::checkpoint::Parts for std::slice::Iter<'_, Vec<u8>> {
    fn next(&mut self) -> Result<Zeroizing<Vec<u8>>, Refusal> {
        Iterator::next(self).cloned().map(Zeroizing::new).ok_or(Refusal::because("no more"))
    }
}

impl Counter {
    pub fn new(catalog: Catalog) -> Self {
        Self(State::new(Log(Arc::new(catalog.into()))))
    }

    pub fn catalog(&self) -> impl std::ops::Deref<Target = Catalog> {
        self.0.log.catalog()
    }

    /// Takes in the entries that are new, under a witnessed checkpoint.
    pub fn follow(&mut self, checkpoint: String, entries: &[Bytes]) {
        let new = entries[self.catalog().position().size() as usize..].to_vec();
        self.0
            .log
            .follow(protocol::LogUpdate { checkpoint, size: entries.len() as u64, entries: new })
            .unwrap();
    }

    /// `bytes` are ids and records, by turns, for a key that `reader` may read. Returns whether they were taken.
    pub fn count(&mut self, header: Header, reader: Hash, bytes: Vec<u8>) -> bool {
        let storage_secret = Secret::from(Hash::from(header.key).0);
        let records = Records { header, readers: [reader].into(), storage_secret, bytes: bytes.into() };
        self.0.count_section(records, &mut Uses::default()).is_ok()
    }

    pub fn close(&mut self, slots: Vec<(PublicKey, Slot)>) {
        self.0.finish(slots);
    }

    pub fn save(&self) -> Saved {
        let mut saved = Saved { parts: Vec::new(), chunks: Vec::new() };
        for part in self.0.capture() {
            match part {
                Part::Mutable(_, encode) => saved.parts.push(encode().to_vec()),
                Part::Chunk(PartName::Ids(name), chunk) => {
                    saved.chunks.extend(chunk.seal().map(|it| (name, it)))
                }
                Part::Chunk(..) => {}
            }
        }
        saved
    }

    /// The sealed chunks of cells that are still in memory, by name.
    pub fn chunks_of_cells(&self) -> Vec<(Hash, Bytes)> {
        let sealed = |part| match part {
            Part::Chunk(PartName::Cells(name), chunk) => Some((name, chunk.seal()?)),
            _ => None,
        };
        self.0.capture().into_iter().filter_map(sealed).collect()
    }

    pub fn restore(catalog: Catalog, saved: &Saved) -> Option<Self> {
        let (Self(mut state), mut parts) = (Self::new(catalog), saved.parts.iter());
        state.restore(&mut parts).ok()?;
        saved.chunks.iter().try_for_each(|(name, sealed)| state.ids.index(*name, sealed)).ok()?;
        Some(Self(state))
    }

    /// The release of what `keys` counted, if each gives `reader` its partial. `chunk` finds a sealed chunk of cells.
    /// It passes for the checkpoint that their closes name.
    pub fn release(
        &mut self,
        (job, slots): (&CheckedJob, Slots),
        keys: &[PublicKey],
        reader: Hash,
        chunk: impl Fn(Hash) -> Bytes,
        quote: &Quote,
    ) -> Option<Release> {
        let mut partials = Vec::new();
        for key in keys {
            let mark_of = |slot| match self.catalog().closing(key, slot)? {
                Closing::Frozen { mark, .. } => Some(mark),
                _ => None,
            };
            self.0.mark = slots.iter().filter_map(mark_of).last();
            let partial =
                self.0.partial(PartialId { key: *key, job: job.id(), slots }, reader).ok()?.to_bytes();
            if job.is_small() {
                partials.push(partial.to_vec().into());
            } else {
                let listed: Vec<Chunk> = parse(&partial).unwrap();
                partials.extend(listed.iter().map(|it| it.open(&chunk(it.name)).unwrap().to_vec().into()));
            }
        }
        let draft = draft_of(job, &job.scheduled(slots).unwrap(), &partials, quote).unwrap();
        Some(decode::<AttestedRelease>(&reveal(job, &draft.entry, draft.contents)).unwrap().release)
    }
}

/// The partial of one upload, for the job in `section`.
pub fn partial_of(layout: &Layout, section: usize, record: &[u8]) -> Bytes {
    let (job, section) = layout.sections().nth(section).unwrap();
    if job.is_small() {
        let mut table = Table::new(job);
        Block::new(record, record.len()).count(job, section, &mut table);
        return table.to_bytes().to_vec().into();
    }
    let mut cells = Vec::new();
    copy_cells(record, section, &mut cells);
    cells.into()
}

/// What the host would see of a draft of the job's first release, unless the partials are refused.
pub fn draft_size(job: &CheckedJob, partials: &[Bytes], quote: &Quote) -> Option<usize> {
    draft_of(job, &job.schedule()[0], partials, quote)
        .map(|draft| draft.contents.0.len() + draft.contents.1.len())
}

fn draft_of(job: &CheckedJob, release: &Scheduled<'_>, partials: &[Bytes], quote: &Quote) -> Option<Draft> {
    let partials: Vec<_> = partials.iter().map(|partial| Zeroizing::new(partial.to_vec())).collect();
    let drawn = if job.is_small() {
        Drawn::of_tables(job, release, &partials).ok()?
    } else {
        // With memory for all the cells, it never stores a tile.
        let (mut host, bytes) = (Absent, partials.iter().map(|partial| partial.len() as u64).sum());
        let host = RefCell::new(&mut host as &mut dyn Host);
        let mut scratch = SealedScratch::new(&host, usize::MAX);
        Drawn::of_cells(job, release, bytes, partials.into_iter().map(Ok), &mut scratch).ok()?
    };
    drawn.attest(&[], |_| Ok::<_, ()>(quote.clone())).ok()
}
