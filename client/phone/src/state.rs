//! The private part of a phone's storage. It is one file, so that warnings turn into an upload and use up the
//! day and its token in one atomic step.

use std::mem;

use bytes::Bytes;
use protocol::{Day, Receipt, Slot, Slots, Verdict};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{
    Change, Column, Columns, Config, Fate, File, MAX_WARNINGS_BYTES, Meter, Schema, StorageError,
    change_log::{BLOCK_BYTES, FreeBlocks, LOG_BYTES},
    check_in::MAX_TIME_TO_SEAL,
    head::Head,
    migration::{FIELDS_SINCE_FORMAT_3, Pending1, State1, State2},
    outline::Outline,
    pace::STATE_TIME,
    padding::{pad, unpad_with_zeros},
    parity,
    recovery::Recovery,
    rows::Rows,
    sequences::Sequences,
    tokens::Tokens,
    upload::Pending,
};

/// The room in a real phone's file for all but the pending upload, whose size is public.
const ROOM: usize = 2 * MAX_WARNINGS_BYTES;

/// What follows the change log: a block for the frame's parity, and one for a receipt.
const TAIL_BYTES: usize = 2 * BLOCK_BYTES;
/// The rows of a week come from no more schemas than this.
const MAX_OUTLINES: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub opted_out: bool,
    /// The witnessed day of the last upload sealed. Nothing ever clears it.
    pub last_day: Option<Day>,
    /// The last slot for which an earlier installation on this phone can have sealed. The first timely view sets it, unless
    /// the phone is known to have had none. Nothing ever clears it.
    pub installed: Option<Slot>,
    /// The operator chooses its size, so it is encoded apart from the rest, outside the fixed time.
    #[serde(skip)]
    pub pending: Option<Pending>,
    /// What may be that upload's receipt, if it came while the disk was full.
    #[serde(skip)]
    pub receipt: Option<Receipt>,
    /// Whether the file has a place for that. Earlier formats end with the change log.
    #[serde(skip)]
    pub has_tail: bool,
    pub columns: Columns,
    pub rows: Rows,
    /// Whether the app has turned on the naming of domains.
    pub names_domains: bool,
    pub tokens: Tokens,
    pub meter: Meter,
    /// Whether the files may have been put back, so that the phone may have spent anything up to the present. The next timely
    /// view says when that is, and wipes the meter as of then.
    pub is_meter_in_doubt: bool,
    pub recovery: Option<Recovery>,
    /// Whether another installation held this one's place, and so may have sealed up to the present. The next timely view
    /// says when that is.
    pub follows_another: bool,
    /// The last day that another had used by then. That view makes it `last_day`, which needs a checkpoint beside it.
    pub used_by_another: Option<Day>,
    /// Whether the pending upload answers a job that reads domains. That follows from the offer, and not from the events.
    pub may_send_domains: bool,
    /// How many uploads were given up, though not known to have counted, since the app was last told.
    pub lost_uploads: u32,
    /// Of the app's last few schemas, the smallest first. The last is its present one.
    pub outlines: Vec<Outline>,
    /// The hours whose events the last upload left for later ones, since it could not cover them.
    pub backlog: Option<Slots>,
    /// The same, if the pending upload counts.
    pub sealed_backlog: Option<Slots>,
    /// The last day on which the app is known to have run with another schema.
    pub old_apps_day: Option<Day>,
    /// Those of [`Rows::uploads`] of which no byte left the phone.
    pub unsent: Vec<Slot>,
    /// As in the vault, if the state has that SDK's secret too. A vault may keep nothing.
    pub last_old_run: Option<Day>,
    pub sequences: Sequences,
}

impl State {
    /// The state of a phone whose file is missing or damaged. One that has no checkpoint has never sealed. Any other may have
    /// sealed under that checkpoint, and spent every budget. Or under a later one, if that checkpoint is from a backup.
    pub fn after_loss(head: Option<&Head>) -> Self {
        let last_day = head.map(|head| Slot::at(head.time).day());
        // Its clock may have dated that upload up to 36 hours later.
        let meter = Meter::default().wiped(last_day.map(|day| Day(day.0.saturating_add(2))));
        Self { last_day, meter, is_meter_in_doubt: head.is_some(), ..Self::default() }
    }

    /// The state with the file's change log replayed, and the blocks of that log which are still free.
    pub fn from_file(file: &[u8], config: &Config) -> Result<(Self, FreeBlocks), StorageError> {
        let mut file = Zeroizing::new(file.to_vec());
        if open_frame(&file).is_err()
            && let Some(length) = file.len().checked_sub(LOG_BYTES + TAIL_BYTES)
        {
            let (start, rest) = file.split_at_mut(length);
            parity::repair(start, &rest[LOG_BYTES..], |start| open_frame(start).is_ok());
        }
        let (body, used) = open_frame(&file)?;
        let log = |state: &mut Self| {
            let (changes, free) = FreeBlocks::read(&file, used);
            state.apply(changes, config);
            // They were counted when they were first dropped.
            state.rows.dropped = 0;
            state.infer_schema(config);
            state.receipt = file.get(free.end() + BLOCK_BYTES..).and_then(<[u8]>::first_chunk).copied();
            state.has_tail = state.receipt.is_some();
            free
        };
        Self::decode::<Self, Pending>(body, FIELDS_SINCE_FORMAT_3, config, log)
            .or_else(|_| Self::decode::<State2, Pending>(body, 0, config, log))
            .or_else(|_| Self::decode::<State1, Pending1>(body, 0, config, log))
    }

    fn decode<S, P>(
        body: &[u8],
        later_fields: usize,
        config: &Config,
        replay: impl FnOnce(&mut Self) -> FreeBlocks,
    ) -> Result<(Self, FreeBlocks), StorageError>
    where
        S: Serialize + DeserializeOwned + Into<Self>,
        P: Serialize + DeserializeOwned + Into<Pending>,
    {
        let (padded, pending) = File::State.decode::<(Bytes, Option<P>)>(body)?;
        let padded = Zeroizing::new(Vec::from(padded));
        config.in_fixed_time(STATE_TIME, |_| {
            let state = (0..=later_fields).find_map(|zeros| unpad_with_zeros::<S>(&padded, zeros));
            let state = state.ok_or(StorageError::UnknownFormat(File::State))?;
            let mut state = Self { pending: pending.map(P::into), ..state.into() };
            let free = replay(&mut state);
            Ok((state, free))
        })
    }

    /// All but the pending upload, in a size that does not depend on the events. The time that this takes does.
    pub fn padded(&self, config: &Config) -> Bytes {
        pad(self, config.clock().map_or(0, |_| ROOM))
    }

    /// The file: the length of the state's frame, that frame, and on a real phone an empty change log and a tail.
    /// `padded` is what
    /// [`padded`](Self::padded) gave, so nothing here depends on the events.
    pub fn to_file(&self, padded: Bytes, config: &Config) -> (Bytes, FreeBlocks) {
        let frame = File::State.frame(&(padded, &self.pending));
        let length = (frame.len() as u32).to_le_bytes();
        let used = length.len() + frame.len();
        let free = config.clock().map_or_else(FreeBlocks::default, |_| FreeBlocks::after(used));
        let mut file = Zeroizing::new(vec![0; if free.end() > 0 { free.end() + TAIL_BYTES } else { used }]);
        file[..length.len()].copy_from_slice(&length);
        file[length.len()..used].copy_from_slice(&frame);
        if free.end() > 0 {
            let parity = parity::of(&file[..used]);
            let tail = Zeroizing::new([&parity[..], &self.receipt.unwrap_or_default()].concat());
            file[free.end()..][..tail.len()].copy_from_slice(&tail);
        }
        (Bytes::from_owner(file), free)
    }

    /// Formats 1 and 2 noted no schema. It was smaller than the app's if all of a table's rows lack a column that is required.
    fn infer_schema(&mut self, config: &Config) {
        let Some(schema) = config.schema().filter(|_| self.outlines.is_empty()) else { return };
        let has_grown = |table: &str| {
            let rows = || self.rows.events().filter(|event| event.table == table);
            let is_new = |column: &Column| rows().all(|event| event.columns.get(&column.name).is_none());
            rows().next().is_some() && schema.required_columns(table).any(is_new)
        };
        if schema.table_names().any(has_grown) {
            self.rows.set_schema(Outline::of(schema).size - 1);
            self.old_apps_day = self.rows.last_day_run();
        }
    }

    /// Notes the app's schema. Returns whether it had another before.
    pub fn adopt_schema(&mut self, config: &Config) -> bool {
        let Some(outline) = config.schema().map(Outline::of) else { return false };
        if let Some(last) = self.outlines.last_mut().filter(|it| it.is_cut_from(&outline)) {
            self.rows.resize_schema(mem::replace(&mut last.size, outline.size), outline.size);
        }
        let is_update = self.outlines.last().is_some_and(|last| last.size != outline.size);
        if is_update {
            self.old_apps_day = self.rows.last_day_run();
        }
        self.rows.set_schema(outline.size);
        self.outlines.retain(|earlier| earlier.size < outline.size);
        self.outlines.push(outline);
        self.outlines.drain(..self.outlines.len().saturating_sub(MAX_OUTLINES));
        is_update
    }

    /// Takes in what the app recorded, in order.
    pub fn apply(&mut self, changes: Vec<Change>, config: &Config) {
        Change::apply_all(changes, self);
        self.keep_to_consent(config);
        self.rows.make_way();
    }

    /// The same, for an app with an `earlier` schema than the present one, which has run `today`.
    pub fn apply_by(&mut self, earlier: &Schema, changes: Vec<Change>, today: Day, config: &Config) {
        let outline = Outline::of(earlier);
        self.rows.set_schema(outline.size);
        if let Err(place) = self.outlines.binary_search_by_key(&outline.size, |it| it.size) {
            self.outlines.insert(place, outline);
        }
        self.apply(changes, config);
        self.adopt_schema(config);
        self.old_apps_day = self.old_apps_day.max(Some(today));
    }

    /// Takes the worst view of what a restored copy, or another installation, did up to the `present`, or up to the `last_day` that
    /// the device used, if that is later.
    pub fn resolve_doubts(&mut self, present: u64, last_day: Option<Day>) {
        if mem::take(&mut self.follows_another) {
            self.last_day = self.last_day.max(self.used_by_another.take());
            // The other may be sealing even now, and with the same token.
            let last = Slot::at(present.saturating_add(MAX_TIME_TO_SEAL.as_secs()));
            self.installed = self.installed.max(Some(last)).max(last_day.map(last_slot_of));
            self.last_day = self.last_day.max((!self.tokens.is_empty()).then_some(last.day()));
        }
        if mem::take(&mut self.is_meter_in_doubt) {
            self.meter = self.meter.wiped(last_day.max(Some(Slot::at(present).day())));
            // The original may still be using them, on another device.
            self.tokens.clear();
        }
    }

    pub fn has_doubts(&self) -> bool {
        self.is_meter_in_doubt || self.follows_another
    }

    /// Destroys the pending upload, and erases its rows or keeps them for the next.
    pub fn end_upload(&mut self, fate: Fate) {
        (self.pending, self.receipt) = (None, None);
        // An upload of format 1 is not listed, since it has no rows to carry.
        let held = self.rows.uploads().len().max(1);
        if fate.carries() {
            self.unsent.extend(self.rows.uploads().last().filter(|_| fate == Fate::Unsent));
            self.sequences.carry_sealed();
            self.rows.carry_sealed(&self.unsent)
        } else {
            self.backlog = self.sealed_backlog;
            self.sequences.keep_sealed();
            self.rows.erase_sealed()
        }
        self.unsent.retain(|slot| self.rows.uploads().contains(slot));
        if fate != Fate::Answered(Verdict::Saved) {
            self.lost_uploads += (held - self.rows.uploads().len()) as u32;
        }
    }

    /// Wipes every domain, unless the app has turned them on.
    pub fn keep_to_consent(&mut self, config: &Config) {
        if !self.names_domains {
            self.rows.events_mut().for_each(|event| event.wipe_domains(config));
        }
    }
}

pub(crate) fn last_slot_of(day: Day) -> Slot {
    Slot(day.slots().end.0 - 1)
}

/// The body of the frame with which `file` begins, and where that frame ends.
fn open_frame(file: &[u8]) -> Result<(&[u8], usize), StorageError> {
    let damaged = || StorageError::Damaged(File::State);
    let (length, rest) = file.split_first_chunk().ok_or_else(damaged)?;
    let frame = rest.get(..u32::from_le_bytes(*length) as usize).ok_or_else(damaged)?;
    Ok((File::State.open_frame(frame)?, length.len() + frame.len()))
}
