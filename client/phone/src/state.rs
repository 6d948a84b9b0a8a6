//! The private part of a phone's storage. It is one file, so that warnings turn into an upload and use up the
//! day and its token in one atomic step.

use std::mem;

use bytes::Bytes;
use protocol::{Day, Slot};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{
    Change, Columns, Config, Fate, File, MAX_WARNINGS_BYTES, Meter, StorageError,
    change_log::FreeBlocks,
    check_in::MAX_TIME_TO_SEAL,
    head::Head,
    migration::{Pending1, Pending2, State1},
    pace::STATE_TIME,
    padding::{pad, unpad},
    recovery::Recovery,
    rows::Rows,
    tokens::Tokens,
    upload::Pending,
};

/// The room in a real phone's file for all but the pending upload, whose size is public.
const ROOM: usize = 2 * MAX_WARNINGS_BYTES;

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
    pub columns: Columns,
    pub rows: Rows,
    /// Whether the app has turned on the naming of domains.
    pub names_domains: bool,
    pub tokens: Tokens,
    pub meter: Meter,
    /// Whether the files may have been put back, so that the phone may have spent anything up to the present. The next timely
    /// view says when that is, and wipes the meter as of then.
    pub is_meter_in_doubt: bool,
    /// What the requests for tokens are derived from.
    pub recovery: Option<Recovery>,
    /// Whether another installation held that secret, and so may have used its tokens up to the present. The next timely view
    /// says when that is.
    pub follows_another: bool,
    /// The last day that another had used by then. That view makes it `last_day`, which needs a checkpoint beside it.
    pub used_by_another: Option<Day>,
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
        let damaged = || StorageError::Damaged(File::State);
        let (length, rest) = file.split_first_chunk().ok_or_else(damaged)?;
        let frame = rest.get(..u32::from_le_bytes(*length) as usize).ok_or_else(damaged)?;
        let log = |state: &mut Self| {
            let (changes, free) = FreeBlocks::read(file, length.len() + frame.len());
            state.apply(changes, config);
            // They were counted when they were first dropped.
            state.rows.dropped = 0;
            free
        };
        match File::State.open_frame(frame)? {
            (1, body) => Self::decode::<State1, Pending1>(body, config, log),
            (2, body) => Self::decode::<Self, Pending2>(body, config, log),
            (_, body) => Self::decode::<Self, Pending>(body, config, log),
        }
    }

    fn decode<S, P>(
        body: &[u8],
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
            let state = unpad::<S>(&padded).ok_or(StorageError::UnknownFormat(File::State))?;
            let mut state = Self { pending: pending.map(P::into), ..state.into() };
            let free = replay(&mut state);
            Ok((state, free))
        })
    }

    /// All but the pending upload, in a size that does not depend on the events. The time that this takes does.
    pub fn padded(&self, config: &Config) -> Bytes {
        pad(self, config.clock().map_or(0, |_| ROOM))
    }

    /// The file: the length of the state's frame, that frame, and on a real phone an empty change log. `padded` is what
    /// [`padded`](Self::padded) gave, so nothing here depends on the events.
    pub fn to_file(&self, padded: Bytes, config: &Config) -> (Bytes, FreeBlocks) {
        let frame = File::State.frame(&(padded, &self.pending));
        let length = (frame.len() as u32).to_le_bytes();
        let used = length.len() + frame.len();
        let free = config.clock().map_or_else(FreeBlocks::default, |_| FreeBlocks::after(used));
        let mut file = Zeroizing::new(vec![0; free.end().max(used)]);
        file[..length.len()].copy_from_slice(&length);
        file[length.len()..used].copy_from_slice(&frame);
        (Bytes::from_owner(file), free)
    }

    /// Takes in what the app recorded, in order.
    pub fn apply(&mut self, changes: Vec<Change>, config: &Config) {
        Change::apply_all(changes, self);
        self.keep_to_consent(config);
        self.rows.make_way();
    }

    /// Takes the worst view of what a restored copy, or another installation, did up to the `present`.
    pub fn resolve_doubts(&mut self, present: u64) {
        if mem::take(&mut self.is_meter_in_doubt) {
            self.meter = self.meter.wiped(Some(Slot::at(present).day()));
            // The original may still be using them, on another device.
            self.tokens.clear();
        }
        if mem::take(&mut self.follows_another) {
            self.last_day = self.last_day.max(self.used_by_another.take());
            // The other may be sealing even now.
            let last = Slot::at(present.saturating_add(MAX_TIME_TO_SEAL.as_secs()));
            (self.last_day, self.installed) =
                (self.last_day.max(Some(last.day())), self.installed.max(Some(last)));
        }
    }

    pub fn has_doubts(&self) -> bool {
        self.is_meter_in_doubt || self.follows_another
    }

    /// Destroys the pending upload, and erases its rows or keeps them for the next.
    pub fn end_upload(&mut self, fate: Fate) {
        self.pending = None;
        if fate.carries() { self.rows.carry_sealed() } else { self.rows.erase_sealed() }
    }

    /// Wipes every domain, unless the app has turned them on.
    pub fn keep_to_consent(&mut self, config: &Config) {
        if !self.names_domains {
            self.rows.events_mut().for_each(|event| event.wipe_domains(config));
        }
    }
}
