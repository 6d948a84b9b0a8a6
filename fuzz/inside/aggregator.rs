//! The fuzzer's way in to the aggregator's private state. It is compiled as a module of that crate, and only
//! under `--cfg fuzzing`.

#![allow(missing_docs)]

use std::sync::Arc;

use attest::Quote;
use bytes::Bytes;
use counting::{Block, Table, copy_cells};
use protocol::{
    AttestedRelease, Catalog, CheckedJob, Entry, GroupId, Hash, Header, Layout, PublicKey, Release,
    ReleaseEntry, Scheduled, Slot, Slots, Trust, Verdict, Watermark, decode, encode,
    service::{KeyRequest, Outcome, Reminder},
};
use replica::StateMachine;

use super::{Chunk, Command, Context, Due, PartialName, Records, State};
use crate::{
    draft::{Draft, Drawn, reveal},
    intake,
    scratch::ScratchFile,
};

const GROUP: GroupId = GroupId(0);
const PIECE_BYTES: usize = 128;

/// One group's state, and what its leader would do next.
pub struct Group {
    state: State,
    trust: Hash,
}

/// A command for the Raft log.
pub struct Order(Command);

/// A release that was due: its numbers, and the commands that store them.
pub struct Drafted {
    pub job: Arc<CheckedJob>,
    pub keys: Vec<PublicKey>,
    pub release: Release,
    pub pieces: Vec<Order>,
}

impl Order {
    pub fn mint(secret: [u8; 32], slots: Slots, build: Hash) -> Self {
        let request = KeyRequest { slots, readers: [build].into() };
        Self(Command::Mint { group: GROUP, request, secret: secret.into() })
    }

    /// `bytes` are ids and records, by turns.
    pub fn count(header: Header, bytes: Vec<u8>) -> Self {
        Self(Command::Count(vec![Records { header, bytes: bytes.into() }]))
    }

    pub fn hear_front(front: u8, shown: Watermark) -> Self {
        Self(Command::HearFront(Reminder { front: [front; 8], watermarks: vec![shown], serves_phones: true }))
    }

    pub fn service(running: bool) -> Self {
        Self(if running { Command::ResumeService } else { Command::InterruptService })
    }

    pub fn close_before(before: Slot) -> Self {
        Self(Command::Close { before, mark: Hash::default() })
    }

    pub fn give_up() -> Self {
        Self(Command::GiveUpDoubtfulSlots)
    }
}

impl Group {
    pub fn new(catalog: Catalog) -> Self {
        let (trust, empty) =
            (catalog.trust().digest(), State::new(&Context { trust: catalog.trust().clone(), group: GROUP }));
        Self { state: State { catalog, ..empty }, trust }
    }

    pub fn restore(trust: Arc<Trust>, parts: Vec<Bytes>) -> Option<Self> {
        let parts = parts.into_iter().map(|bytes| (String::new(), bytes)).collect();
        Some(Self {
            state: State::restore(&Context { trust: trust.clone(), group: GROUP }, parts).ok()?,
            trust: trust.digest(),
        })
    }

    pub fn checkpoint(&self) -> Vec<Bytes> {
        self.state.checkpoint().into_iter().map(|part| (part.bytes)()).collect()
    }

    pub fn cold_started(&mut self, number: u64, may_have_lost: bool) {
        let generation = replica::Generation { number, tag: number };
        self.state.cold_started(generation, may_have_lost.then_some(replica::Loss::Anything));
    }

    pub fn apply(&mut self, order: &Order) -> Vec<Vec<Verdict>> {
        self.state.apply(order.0.clone()).verdicts
    }

    /// Opens, counts and answers a batch.
    pub fn take(&mut self, batch: &[Bytes]) -> Vec<Outcome> {
        let (records, opened) =
            intake::open(batch, &self.trust, |header| Ok(self.state.recipient(header))).unwrap();
        opened.answer(self.state.apply(Command::Count(records)).verdicts)
    }

    pub fn open_ids(&self) -> usize {
        self.state.open_ids()
    }

    /// The size of a record under `header`, if the group would open it.
    pub fn record_bytes(&self, header: &Header) -> Option<usize> {
        self.state.recipient(header).ok().map(|recipient| recipient.offer.layout().bytes())
    }

    /// All that is new in `ledger`, as if it had been witnessed.
    pub fn follow(&self, ledger: &Catalog) -> Order {
        let from = self.state.catalog.position().size();
        let advance = (from, ledger.position().time(), &ledger.entries()[from as usize..]);
        Order(Command::Follow(decode(&encode(&advance)).unwrap()))
    }

    pub fn close(&self, mark: Hash) -> Order {
        Order(Command::Close { before: Slot::first_not_due(self.state.catalog.position().time()), mark })
    }

    pub fn unlogged_closes(&self) -> Vec<Entry> {
        self.state.unlogged_closes(GROUP).into_iter().map(Entry::Close).collect()
    }

    pub fn unlogged_watermark(&self) -> Vec<Entry> {
        self.state.watermark_to_log().into_iter().map(Entry::Watermark).collect()
    }

    pub fn unlogged_releases(&self) -> Vec<Entry> {
        self.state.unlogged_releases().map(Entry::Release).collect()
    }

    pub fn drafts(&self, quote: &Quote) -> Vec<Drafted> {
        let draft = |Due { job, slots, keys }| {
            let mut partials = Vec::new();
            for key in &keys {
                let name = PartialName { key: key.public, job: job.id(), slots };
                let partial = self.state.partial(&name, &key.build()).ok()?;
                if job.is_small() {
                    partials.push(partial.to_bytes());
                } else {
                    let listed: Vec<Chunk> = decode(&partial.to_bytes()).unwrap();
                    partials.extend(
                        listed.iter().map(|it| partial.chunk(&it.name).unwrap().in_memory().unwrap()),
                    );
                }
            }
            let draft = draft_of(&job, &job.scheduled(slots).unwrap(), &partials, quote).unwrap();
            let pieces = draft.pieces(PIECE_BYTES).map(|piece| Order(Command::Draft(piece))).collect();
            let whole: Vec<_> = draft.pieces(PIECE_BYTES).map(|piece| piece.bytes).collect();
            let AttestedRelease { release, .. } = decode(&reveal(&job, &draft.entry, &whole)).unwrap();
            Some(Drafted { job, keys: keys.iter().map(|key| key.public).collect(), release, pieces })
        };
        self.state.releases_due(GROUP).into_iter().filter_map(draft).collect()
    }

    /// The numbers that may leave, each with the command that says that they have.
    pub fn charged(&self) -> Vec<(ReleaseEntry, Bytes, Order)> {
        let with_entry = self.state.charged_releases().into_iter().map(|charged| (*charged.entry(), charged));
        with_entry
            .map(|(entry, charged)| (entry, charged.numbers(), Order(Command::Published(entry))))
            .collect()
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
        .map(|draft| draft.pieces(usize::MAX).map(|piece| piece.bytes.len()).sum())
}

fn draft_of(job: &CheckedJob, release: &Scheduled<'_>, partials: &[Bytes], quote: &Quote) -> Option<Draft> {
    draw(job, release, partials)?.attest(&[], |_| Ok::<_, ()>(quote.clone())).ok()
}

fn draw(job: &CheckedJob, release: &Scheduled<'_>, partials: &[Bytes]) -> Option<Drawn> {
    if job.is_small() {
        return Drawn::of_tables(job, release, partials).ok();
    }
    // With memory for all the cells, it never touches the disk.
    let mut scratch = ScratchFile::new(Default::default(), usize::MAX, Default::default());
    let bytes = partials.iter().map(|partial| partial.len() as u64).sum();
    Drawn::of_cells(job, release, bytes, partials.iter().cloned(), &mut scratch).ok()
}
