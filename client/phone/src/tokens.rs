//! A phone's tokens: one for each run of days, fetched during the run before.
//!
//! Fetching names the account and a check-in names nobody, so a check-in never fetches: the two would be matched by
//! their times. Tokens are asked for only under the keys of a verified offer, which are the same for every phone. The
//! phone notes those keys whenever it verifies an offer, so that a fetch has to call nobody but the issuer.

use std::collections::BTreeMap;

use protocol::{Day, IssuerKey, Offer, RunLength, Slot};
use serde::{Deserialize, Serialize};

use crate::{Blinding, MemoryStorage, Outcome, Phone, Refusal, Storage, StorageError, Token, random};

/// A token is due at least this many days before its run begins, which leaves two whole days for retries.
const MARGIN_DAYS: u32 = 3;

/// For each run, by its first day: the issuer's key, and how far the phone has got.
pub(crate) type Tokens = BTreeMap<Day, (IssuerKey, Progress)>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// The phone will ask on this day, or as soon after it as it can.
    Due(Day),
    Asked(Blinding),
    Signed(Token),
}

/// How a phone stands for tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stock {
    /// For how many days in a row, from today on, it has a token or has uploaded already.
    pub days: u32,
    /// Whether it knows that an upload needs a token, and that it has none for today.
    pub is_out: bool,
    /// Whether [`Phone::fetch_tokens`] would make a request.
    pub is_due: bool,
    /// Whether it could ask for a token, due or not, without reading the ledger.
    pub can_grow: bool,
}

impl<S: Storage> Phone<S> {
    /// By the phone's clock, `now`.
    pub fn token_stock(&self, now: u64) -> Stock {
        let (today, first, paid) = (self.today(now), self.first_unused_day(now), self.token_days());
        let end = (first.0..).find(|day| !paid.contains(&Day(*day))).unwrap_or(first.0);
        // A copy's tokens are about to be dropped.
        let days = if self.state.is_meter_in_doubt { 0 } else { end - today.0 };
        let must_read = !self.knows_issuer_keys(now) || self.state.has_doubts();
        let due = self.state.tokens.values().filter_map(|(_, progress)| match progress {
            Progress::Due(day) => Some(*day),
            Progress::Asked(_) => Some(today),
            Progress::Signed(_) => None,
        });
        let due = due.min();
        Stock {
            days,
            is_out: days == 0 && !self.state.tokens.is_empty(),
            is_due: must_read || due.is_some_and(|day| day <= today),
            can_grow: !must_read && due.is_some(),
        }
    }

    /// Makes every token whose key the phone knows due at once.
    pub fn hasten_tokens(&mut self) -> Result<(), StorageError> {
        self.commit(|state| {
            for (_, progress) in state.tokens.values_mut() {
                if let Progress::Due(day) = progress {
                    *day = Day(0);
                }
            }
        })
    }

    /// The days on which the phone's tokens can still pay for an upload.
    pub fn token_days(&self) -> Vec<Day> {
        let signed =
            self.state.tokens.iter().filter(|(_, (_, progress))| matches!(progress, Progress::Signed(_)));
        let days = signed.flat_map(|(run, _)| run.0..=self.run_length().last_day(*run).0).map(Day);
        days.filter(|day| *day >= self.first_unused_day(0)).collect()
    }

    /// Notes the keys that `offer` names, and forgets the runs that are over. `offer` must have been verified.
    pub(crate) fn note_issuer_keys(&mut self, offer: &Offer) -> Result<(), StorageError> {
        let (length, today) = (self.run_length(), offer.slots.start.day());
        let first_run = length.run_of(self.first_unused_day(0));
        // A request that has been made binds the phone to its key.
        let is_news = |(run, key): &(Day, &IssuerKey)| match self.state.tokens.get(run) {
            Some((known, Progress::Due(_))) => known != *key,
            Some(_) => false,
            None => *run >= first_run,
        };
        let news: Vec<_> = offer.issuer_keys(length).filter(is_news).collect();
        let holds_old = self.state.tokens.keys().any(|run| *run < first_run);
        if self.state.opted_out || news.is_empty() && !holds_old {
            return Ok(());
        }
        self.commit(|state| {
            state.tokens = state.tokens.split_off(&first_run);
            for (run, key) in news {
                state.tokens.insert(run, (key.clone(), Progress::Due(draw_due_day(length, run, today))));
            }
        })
    }

    /// Whether the keys that the phone has noted are enough for a fetch at `now`, by its own clock. They are not if it
    /// is new, or has not read the ledger since a run ended for which it has no token.
    pub(crate) fn knows_issuer_keys(&self, now: u64) -> bool {
        let run = self.run_length().run_of(self.first_unused_day(now));
        let mut earlier = self.state.tokens.range(..run);
        self.state.tokens.contains_key(&run)
            && earlier.all(|(_, (_, progress))| matches!(progress, Progress::Signed(_)))
    }

    pub(crate) fn stocked(&self) -> Outcome {
        Outcome::Stocked { days: self.token_days().len() }
    }

    /// The token that an upload under `offer` must carry, if it must, and the lot that picks its key.
    pub(crate) fn token_for(&self, offer: &Offer) -> Result<Option<(&Token, u64)>, Refusal> {
        let Some((run, offered)) = offer.issuer_keys(self.run_length()).next() else { return Ok(None) };
        match self.state.tokens.get(&run) {
            None | Some((_, Progress::Due(_))) => Err(Refusal::NoToken),
            Some((key, _)) if key != offered => Err(Refusal::IssuerKeyChanged),
            Some((_, Progress::Asked(_))) => Err(Refusal::NoToken),
            Some((_, Progress::Signed(token))) => Ok(Some((token, token.lot(offer.slots.start.day())))),
        }
    }

    pub(crate) fn run_length(&self) -> RunLength {
        self.config.trust().days_per_token
    }

    /// By `now` or by the last witnessed time, whichever is later.
    pub(crate) fn today(&self, now: u64) -> Day {
        Slot::at(self.head.as_ref().map_or(now, |head| head.time.max(now))).day()
    }

    /// Today, or tomorrow if today's upload has been sealed.
    fn first_unused_day(&self, now: u64) -> Day {
        self.state.last_day.map_or(Day(0), |used| Day(used.0 + 1)).max(self.today(now))
    }
}

impl Phone<MemoryStorage> {
    /// Has a simulated phone hold `token` for the run that begins on `run`, as if it had fetched it under `key`.
    pub fn give_token(&mut self, run: Day, key: IssuerKey, token: Vec<u8>) {
        let signed = (key, Progress::Signed(Token(token)));
        self.commit(|state| drop(state.tokens.insert(run, signed))).expect("storage in memory never fails");
    }
}

/// A random day of the run before `run`, so that the fleet's fetches are spread evenly and say nothing of a phone. The
/// first day of that run is left out, because phones learn the key in the course of it.
fn draw_due_day(length: RunLength, run: Day, today: Day) -> Day {
    let earliest = (run.0 + 1).saturating_sub(length.days()).max(today.0);
    match run.0.checked_sub(earliest + MARGIN_DAYS) {
        Some(later_days) => Day(earliest + u32::from_le_bytes(*random()) % (later_days + 1)),
        None => today,
    }
}
