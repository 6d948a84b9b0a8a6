//! One group's state, over a real enclave on a thread, driven a step at a time as its leader would drive it.

use std::{
    collections::BTreeMap,
    os::unix::net::UnixStream,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use aggregator::{
    Request,
    api::{self, Opened, Setup},
};
use bytes::Bytes;
use enclave_host::Enclave;
use enclave_host::preparing::Due;
use protocol::{
    Entry, GroupId, Hash, KeyTerms, Receipt, Slot, Slots, Verdict, Watermark, encode, service::Outcome,
};
use replica::{Generation, Loss, Part, StateMachine};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::{
    broken_chip::BrokenChip,
    world::{GENUINE, Sealed, TODAY, World, random},
};
use crate::{
    keyring::Keyring,
    state::{Command, Context, HeldDraft, NewKey, State},
    verdicts::{LateUploads, withhold_expired},
};

pub(crate) struct Group {
    pub id: GroupId,
    pub state: State,
    pub context: Context,
    /// Opens and forges what the enclave seals.
    pub chip: Arc<BrokenChip>,
    /// Where the keyring would be saved.
    folder: Arc<TempDir>,
    /// The parts that stay on disk, by role.
    pub disk: BTreeMap<String, Bytes>,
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
    /// Starts an enclave, and gives the group its first sealing key.
    pub fn start(id: GroupId, world: &World) -> Self {
        Self::start_over(UnixStream::pair().unwrap(), id, world)
    }

    /// The same, with the host and the enclave at these two sockets.
    pub fn start_over((ours, theirs): (UnixStream, UnixStream), id: GroupId, world: &World) -> Self {
        let hardware = world.hardware(GENUINE);
        let chip_secret = *hardware.sealing_key().unwrap();
        thread::spawn(move || aggregator::serve(hardware, theirs));
        let setup = Setup { group: id, keyring: None, chip_endorsements: world.chip_endorsements() };
        let (enclave, started) = Enclave::start(ours, &setup).unwrap();
        let sealing_key = enclave.call_blocking(Request::GenerateSealingKey(TODAY)).unwrap();
        let chip = Arc::new(BrokenChip::steal_from(&enclave, chip_secret));

        let (folder, pass) = (
            Arc::new(TempDir::new().unwrap()),
            enclave_host::peers::Pass::of(&[0; 32].into(), transport::PlainText::Refused),
        );
        let keyring = Keyring::new(enclave.clone(), started.nonce, folder.path(), Vec::new(), pass).into();
        let context = Context {
            trust: world.catalog.trust().clone(),
            group: id,
            enclave,
            keyring,
            day_in_use: Default::default(),
            record: None,
        };
        let mut group =
            Self { id, state: State::new(&context), context, chip, folder, disk: BTreeMap::new() };
        group.apply(Command::AddKey(NewKey::Sealing(sealing_key)));
        assert!(group.state.take_checkpoint_request());
        group
    }

    /// Makes a request that the enclave must answer.
    pub fn ask<T: DeserializeOwned>(&self, request: Request) -> T {
        self.context.enclave.call_blocking(request).unwrap()
    }

    /// Applies `command` as it would come out of the Raft log. Returns the verdicts, if it counted anything.
    pub fn apply(&mut self, command: Command) -> Option<api::Sealed> {
        let encoded = encode(&command);
        let is_vital =
            matches!(command, Command::Count { .. } | Command::Close { .. } | Command::GiveUpDoubtfulSlots);
        assert_eq!(State::is_vital(&encoded), is_vital);
        self.state.apply(postcard::from_bytes(&encoded).unwrap()).unwrap().verdicts
    }

    pub fn apply_all(&mut self, commands: Vec<Command>) -> Vec<Option<api::Sealed>> {
        commands.into_iter().map(|command| self.apply(command)).collect()
    }

    /// Has the enclave draw an upload key. Returns the key that the group then holds for those terms, if any.
    pub fn mint(&mut self, slots: Slots, readers: &[Hash]) -> Option<KeyTerms> {
        let command = self.drawing(slots, readers);
        let Command::AddKey(NewKey::Upload(drawn, _)) = command.clone() else { unreachable!() };
        self.apply(command);
        self.state.key_for(self.id, slots, &drawn.readers).cloned()
    }

    /// Has the enclave draw an upload key, and returns the command that adds it.
    pub fn drawing(&self, slots: Slots, readers: &[Hash]) -> Command {
        let request = Request::GenerateUploadKey { slots, readers: readers.iter().copied().collect() };
        Command::AddKey(NewKey::Upload(self.ask(request), self.state.watermark().generation))
    }

    pub fn cold_start(&mut self, may_have_lost: bool) {
        self.cold_start_with(may_have_lost.then_some(Loss::Anything));
    }

    /// Returns the new generation, whose number is above that of every earlier one, as the clock would make it.
    pub fn cold_start_with(&mut self, loss: Option<Loss>) -> Generation {
        static CLOCK: AtomicU64 = AtomicU64::new(1);
        let tag = u64::from_le_bytes(random());
        let generation = Generation { number: CLOCK.fetch_add(1, Ordering::Relaxed), tag };
        self.state.cold_started(generation, loss);
        generation
    }

    pub fn checkpoint(&self) -> Vec<File> {
        let file = |part: Part| {
            let bytes = self.disk.get(&part.role).cloned().unwrap_or_else(|| (part.bytes)().unwrap());
            (part.role, part.frozen, bytes)
        };
        self.state.checkpoint().into_iter().map(file).collect()
    }

    /// Writes a checkpoint, and lets the state free what stays on disk.
    pub fn shelve(&mut self) {
        self.disk = staying(&self.checkpoint());
        self.state.shelved(&self.disk.keys().map(String::as_str).collect::<Vec<_>>());
    }

    /// The group as it would come back from a checkpoint taken now: a restart, a backup or a clone. Its state is
    /// another of the same enclave's, so the two share a keyring.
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
        disk.iter().for_each(|(role, bytes)| state.index_part(role, bytes).unwrap());
        let (context, chip, folder) = (self.context.clone(), self.chip.clone(), self.folder.clone());
        Self { id: self.id, state, context, chip, folder, disk }
    }

    /// The commands that would count `uploads`, and what is needed to answer them.
    pub fn open(&self, uploads: &[Sealed]) -> (Vec<Command>, Opened) {
        let batch = Vec::from_iter(uploads.iter().map(|upload| upload.bytes.clone()));
        let opened: Opened = self.ask(self.state.request_to_open(batch.clone()).unwrap());
        let digests = crate::state::BatchDigests::of(&batch, &opened.outcomes);
        let count = |records: &api::Sealed| Command::Count {
            keys: opened.keys.clone(),
            records: records.clone(),
            digests: digests.clone(),
        };
        (opened.commands.iter().map(count).collect(), opened)
    }

    /// What the phones that sent `uploads` are told.
    pub fn answer(
        &self,
        uploads: &[Sealed],
        opened: &Opened,
        verdicts: Vec<Option<api::Sealed>>,
    ) -> Vec<Answer> {
        let receipts: Vec<(usize, Receipt)> =
            self.ask(Request::WriteReceipts { receipt_keys: opened.receipt_keys.clone(), verdicts });
        let Opened { outcomes, commands, keys, receipt_keys } = opened;
        let mut batch = Opened {
            outcomes: outcomes.clone(),
            commands: commands.clone(),
            keys: keys.clone(),
            receipt_keys: receipt_keys.clone(),
        };
        receipts.into_iter().for_each(|(place, receipt)| batch.outcomes[place] = Outcome::Receipt(receipt));
        let bytes: Vec<_> = uploads.iter().map(|upload| upload.bytes.clone()).collect();
        if let Some(late) = LateUploads::find(&self.state, &bytes, &mut batch.outcomes) {
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            runtime.block_on(late.answer(&self.context.enclave, &mut batch));
            withhold_expired(&self.state, &bytes, &mut batch.outcomes);
        }
        batch
            .outcomes
            .into_iter()
            .zip(uploads)
            .map(|(outcome, upload)| Answer::read(outcome, upload))
            .collect()
    }

    pub fn send_all(&mut self, uploads: &[Sealed]) -> Vec<Answer> {
        let (commands, opened) = self.open(uploads);
        let verdicts = self.apply_all(commands);
        self.answer(uploads, &opened, verdicts)
    }

    pub fn send(&mut self, upload: &Sealed) -> Answer {
        self.send_all(std::slice::from_ref(upload))[0]
    }

    /// Sends a new upload, which must be saved.
    pub fn save(&mut self, world: &World, slot: u32, cells: &[(u64, u32)]) -> Sealed {
        let upload = world.upload(self.id, slot, cells);
        assert_eq!(self.send(&upload), Answer::Saved);
        upload
    }

    pub fn follow(&mut self, world: &World) {
        self.apply(world.news(self.state.catalog().position(), 3).unwrap());
    }

    /// The command that closes what is due by the group's witnessed time, if every probe was answered.
    pub fn closing(&self) -> Command {
        Command::Close {
            before: Slot::first_not_due(self.state.catalog().position().time()),
            mark: Hash(random()),
        }
    }

    /// Judges the watermarks that witnesses hold.
    pub fn hear(&mut self, watermarks: Vec<Watermark>) {
        watermarks.into_iter().for_each(|held| _ = self.apply(Command::CheckWatermark(held)));
    }

    /// Logs the watermark if that is due, and follows the ledger.
    pub fn read_ledger(&mut self, world: &mut World) {
        self.state.watermark_to_log().map(|entry| world.log(Entry::Watermark(entry)));
        self.follow(world);
    }

    /// The same, and takes over the register at witnesses that hold nothing but what it has been made to [hear](Self::hear).
    pub fn catch_up(&mut self, world: &mut World) {
        self.read_ledger(world);
        if let Some(watermark) = self.state.watermark_to_take_over() {
            self.apply(Command::TookOverRegister(watermark.generation));
            if !self.state.has_taken_over() {
                self.read_ledger(world);
            }
        }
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

    /// Drafts whatever is due from the group's own counts, and says what it committed.
    pub fn draft_alone(&mut self) -> Vec<Command> {
        let pieces: Vec<_> = self.due().iter().flat_map(|due| self.draft(due, &[]).unwrap()).collect();
        pieces.iter().for_each(|piece| _ = self.apply(piece.clone()));
        pieces
    }

    pub fn log_releases(&self, world: &mut World) {
        self.state.unlogged_releases().for_each(|entry| _ = world.log(Entry::Release(entry)));
    }

    /// Lets out all the numbers that may leave, but does not yet record that.
    pub fn hand_over(&self, world: &mut World) -> Vec<Command> {
        let hand_over = |draft: &HeldDraft| {
            world.store(&self.reveal(draft).unwrap());
            Command::Published(draft.entry)
        };
        // A dishonest host would ask for the others too.
        let is_charged = |draft: &HeldDraft| self.state.charged_releases().any(|it| it.entry == draft.entry);
        assert!(self.state.drafts.values().all(|draft| is_charged(draft) || self.reveal(draft).is_none()));
        self.state.charged_releases().map(hand_over).collect()
    }

    /// The blob of `draft`, if the enclave lets it out.
    pub fn reveal(&self, draft: &HeldDraft) -> Option<Bytes> {
        let request = Request::Reveal(self.state.enclave_state()?, draft.entry, draft.sealed());
        self.context.enclave.call_blocking(request).ok()
    }

    pub fn publish(&mut self, world: &mut World) {
        self.hand_over(world).into_iter().for_each(|published| _ = self.apply(published));
    }
}

impl From<&Group> for GroupId {
    fn from(group: &Group) -> Self {
        group.id
    }
}

fn staying(files: &[File]) -> BTreeMap<String, Bytes> {
    let staying = files.iter().filter(|(role, ..)| State::stays_on_disk(role));
    staying.map(|(role, _, bytes)| (role.clone(), bytes.clone())).collect()
}

impl Answer {
    fn read(outcome: Outcome, upload: &Sealed) -> Self {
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
