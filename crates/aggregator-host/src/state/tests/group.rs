//! One group's state, driven a step at a time as its leader would drive it.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
};

use attest::Identity;
use bytes::Bytes;
use chip::{Chip, Vendor};
use privacy::Calibration;
use protocol::{
    AttestedRelease, CheckedJob, Entry, GroupId, Hash, Release, Scheduled, Verdict, Watermark, decode,
    encode,
    service::{Outcome, Reminder},
};
use replica::{Generation, Loss, Part, StateMachine};

use super::world::{GENUINE, Sealed, World};
use crate::{
    draft::{Draft, Drawn, reveal},
    intake::{OpenedBatch, open},
    node::random,
    scratch::ScratchFile,
    state::{Charged, Chunk, Command, Context, Due, PartialName, State, Withheld},
};

/// Small, so that every draft has several pieces.
const PIECE_BYTES: usize = 64;
/// Small, so that a few dozen uploads are already sorted on disk.
const SORT_MEMORY_BYTES: usize = 1024;

pub struct Group {
    pub id: GroupId,
    pub state: State,
    context: Context,
    /// The parts that stay on disk, by role.
    disk: BTreeMap<String, Bytes>,
}

/// An [`Outcome`] as its phone reads it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Saved,
    Closed,
    Refused,
    Retry,
    Invalid,
}

/// A part of a checkpoint: its role, whether it is frozen, and its bytes.
pub type File = (String, bool, Bytes);

impl Group {
    pub fn new(id: GroupId, context: Context) -> Self {
        Self { id, state: State::new(&context), context, disk: BTreeMap::new() }
    }

    /// Applies `command` as it would come out of the Raft log.
    pub fn apply(&mut self, command: Command) -> Vec<Vec<Verdict>> {
        self.state.apply(postcard::from_bytes(&encode(&command)).unwrap()).verdicts
    }

    pub fn cold_start(&mut self, may_have_lost: bool) {
        self.cold_start_with(may_have_lost.then_some(Loss::Anything));
    }

    /// Returns the new generation, whose number is above that of every earlier one, as the clock would make it.
    pub fn cold_start_with(&mut self, loss: Option<Loss>) -> Generation {
        static CLOCK: AtomicU64 = AtomicU64::new(1);
        let tag = u64::from_le_bytes(*random().first_chunk().unwrap());
        let generation = Generation { number: CLOCK.fetch_add(1, Ordering::Relaxed), tag };
        self.state.cold_started(generation, loss);
        generation
    }

    pub fn checkpoint(&self) -> Vec<File> {
        let file = |part: Part| {
            let bytes = self.disk.get(&part.role).cloned().unwrap_or_else(part.bytes);
            (part.role, part.frozen, bytes)
        };
        self.state.checkpoint().into_iter().map(file).collect()
    }

    /// Writes a checkpoint, and lets the state free what stays on disk.
    pub fn shelve(&mut self) {
        self.disk = staying(&self.checkpoint());
        self.state.shelved(&|role| self.disk.contains_key(role));
    }

    /// The group as it would come back from a checkpoint taken now: a restart, a backup or a clone.
    pub fn copy(&self) -> Self {
        self.restored(self.checkpoint())
    }

    pub fn restored(&self, files: Vec<File>) -> Self {
        let disk = staying(&files);
        let part = |(role, _, bytes): File| {
            (role.clone(), if disk.contains_key(&role) { Bytes::new() } else { bytes })
        };
        let parts = files.into_iter().map(part).collect();
        let state = State::restore(&self.context, parts).unwrap();
        disk.iter().for_each(|(role, bytes)| state.index_part(role, bytes));
        Self { id: self.id, state, context: self.context.clone(), disk }
    }

    /// The command that would count `uploads`, and what is needed to answer them.
    pub fn open(&self, uploads: &[Sealed]) -> (Command, OpenedBatch) {
        let batch: Vec<_> = uploads.iter().map(|upload| upload.bytes.clone()).collect();
        let trust = self.context.trust.digest();
        let (records, opened) = open(&batch, &trust, |header| Ok(self.state.recipient(header))).unwrap();
        (Command::Count(records), opened)
    }

    pub fn send_all(&mut self, uploads: &[Sealed]) -> Vec<Answer> {
        let (count, opened) = self.open(uploads);
        let outcomes = opened.answer(self.apply(count));
        outcomes.into_iter().zip(uploads).map(|(outcome, upload)| Answer::read(outcome, upload)).collect()
    }

    pub fn send(&mut self, upload: &Sealed) -> Answer {
        self.send_all(std::slice::from_ref(upload))[0]
    }

    /// Sends a new upload, which must be saved.
    pub fn save(&mut self, world: &World, slot: u32, cells: &[(u64, u32)]) -> Sealed {
        let upload = world.upload(self, slot, cells);
        assert_eq!(self.send(&upload), Answer::Saved);
        upload
    }

    pub fn follow(&mut self, world: &World) {
        self.apply(Command::Follow(world.news(self.state.catalog().position(), 3).unwrap()));
    }

    /// The command that closes what is due by the group's witnessed time.
    pub fn closing(&self) -> Command {
        Command::Close { before: self.state.first_not_due(), mark: Hash(*random()) }
    }

    /// Takes a reminder from the front numbered `front`.
    pub fn hear(&mut self, front: u8, watermarks: Vec<Watermark>) {
        self.apply(Command::HearFront(Reminder { front: [front; 8], watermarks, serves_phones: true }));
    }

    /// Logs the watermark if that is due, and follows the ledger.
    pub fn catch_up(&mut self, world: &mut World) {
        self.state.watermark_to_log().map(|entry| world.log(Entry::Watermark(entry)));
        self.follow(world);
    }

    /// Follows the ledger, closes what is due, logs that, and follows again.
    pub fn close(&mut self, world: &mut World) {
        self.catch_up(world);
        self.apply(Command::GiveUpDoubtfulSlots);
        self.apply(self.closing());
        while self.state.has_leftovers() {
            self.apply(Command::CountLeftovers);
        }
        self.log_closes(world);
        self.follow(world);
    }

    pub fn log_closes(&self, world: &mut World) {
        self.state.unlogged_closes(self.id).into_iter().for_each(|close| _ = world.log(Entry::Close(close)));
    }

    pub fn due(&self) -> Vec<Due> {
        self.state.releases_due(self.id)
    }

    /// The counts of the partial `name` as they would be sent to the build `asker`: a table, or the contents of each chunk.
    pub fn partial(&self, name: PartialName, asker: Hash) -> Result<Vec<Bytes>, Withheld> {
        let partial = self.state.partial(&name, &asker)?;
        if self.state.catalog().jobs()[&name.job].job.is_small() {
            return Ok(vec![partial.to_bytes()]);
        }
        let contents = |listed: Chunk| {
            partial
                .chunk(&listed.name)
                .unwrap()
                .in_memory()
                .unwrap_or_else(|| self.disk[&listed.role()].clone())
        };
        Ok(decode::<Vec<Chunk>>(&partial.to_bytes()).unwrap().into_iter().map(contents).collect())
    }

    /// The commands that store a new draft of `due`. The host routes each key's group to one of `groups`.
    pub fn draft(&self, due: &Due, groups: &[Group]) -> Result<Vec<Command>, Withheld> {
        let mut partials = Vec::new();
        for key in &due.keys {
            let holder = [self].into_iter().chain(groups).find(|group| group.id == key.group);
            let name = PartialName { key: key.public, job: due.job.id(), slots: due.slots };
            partials.extend(holder.ok_or(Withheld::KeyNotHeld)?.partial(name, GENUINE)?);
        }
        let draft = draft_of(&due.job, &due.release(), &partials).unwrap();
        Ok(draft.pieces(PIECE_BYTES).map(Command::Draft).collect())
    }

    /// Drafts whatever is due from the group's own counts, and says what it committed.
    pub fn draft_alone(&mut self) -> Vec<Command> {
        let pieces: Vec<_> = self.due().iter().flat_map(|due| self.draft(due, &[]).unwrap()).collect();
        pieces.iter().for_each(|piece| _ = self.apply(piece.clone()));
        pieces
    }

    /// A new draft of the first release that is due, in which a cohort needs only a noisy count of one to appear.
    pub fn draft_without_threshold(&self) -> Release {
        let Due { job, slots, keys } = self.due().remove(0);
        let partial =
            self.partial(PartialName { key: keys[0].public, job: job.id(), slots }, GENUINE).unwrap();
        let mut release = job.scheduled(slots).unwrap();
        let calibration = Calibration { threshold: 1, ..release.calibration.clone() };
        release.calibration = &calibration;
        let draft = draft_of(&job, &release, &partial).unwrap();
        revealed(&job, &draft)
    }

    pub fn log_releases(&self, world: &mut World) {
        self.state.unlogged_releases().for_each(|entry| _ = world.log(Entry::Release(entry)));
    }

    /// Lets out all the numbers that may leave, but does not yet record that.
    pub fn hand_over(&self, world: &mut World) -> Vec<Command> {
        let hand_over = |charged: Charged| {
            let entry = *charged.entry();
            world.store(&charged.numbers());
            Command::Published(entry)
        };
        self.state.charged_releases().into_iter().map(hand_over).collect()
    }

    pub fn publish(&mut self, world: &mut World) {
        self.hand_over(world).into_iter().for_each(|published| _ = self.apply(published));
    }
}

/// A draft from tables or from the contents of chunks, as the job calls for. `None` if they are refused.
pub fn draft_of(job: &CheckedJob, release: &Scheduled<'_>, partials: &[Bytes]) -> Option<Draft> {
    if job.is_small() {
        return Drawn::of_tables(job, release, partials).ok().map(attested);
    }
    let (wanted, bytes) = (Arc::new(()), partials.iter().map(Bytes::len).sum::<usize>());
    let memory_bytes = SORT_MEMORY_BYTES.max(bytes / 4);
    let mut scratch = ScratchFile::new(std::env::temp_dir(), memory_bytes, Arc::downgrade(&wanted));
    Drawn::of_cells(job, release, bytes as u64, partials.iter().cloned(), &mut scratch).ok().map(attested)
}

/// By a chip that nobody trusts. The state never looks at a release's quote.
pub fn attested(drawn: Drawn) -> Draft {
    static CHIP: LazyLock<Chip> = LazyLock::new(|| Vendor::generate().make_chip());
    let identity = Identity { measurement: GENUINE, trust: Hash::default() };
    let Ok(draft) = drawn.attest(&[], |data| Ok::<_, Infallible>(CHIP.quote(identity, data)));
    draft
}

/// The numbers in `draft`, whose blob must have the hash that its entry names.
pub fn revealed(job: &CheckedJob, draft: &Draft) -> Release {
    let pieces: Vec<_> = draft.pieces(PIECE_BYTES).map(|piece| piece.bytes).collect();
    let blob = reveal(job, &draft.entry, &pieces);
    assert_eq!(Hash::of(&blob), draft.entry.numbers);
    decode::<AttestedRelease>(&blob).unwrap().release
}

fn staying(files: &[File]) -> BTreeMap<String, Bytes> {
    let staying = files.iter().filter(|(role, ..)| State::stays_on_disk(role));
    staying.map(|(role, _, bytes)| (role.clone(), bytes.clone())).collect()
}

impl Answer {
    pub fn read(outcome: Outcome, upload: &Sealed) -> Self {
        match outcome {
            Outcome::Receipt(receipt) => match upload.receipt_key.check(&receipt).expect("a genuine receipt")
            {
                Verdict::Saved => Self::Saved,
                Verdict::Closed => Self::Closed,
                Verdict::Refused => Self::Refused,
            },
            Outcome::Unknown | Outcome::Retry => Self::Retry,
            Outcome::Invalid => Self::Invalid,
        }
    }
}
