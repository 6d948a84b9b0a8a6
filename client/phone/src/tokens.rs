//! A phone's tokens: one for each run of days, fetched during the run before.
//!
//! Fetching names the account and a check-in names nobody, so a check-in never fetches: the two would be matched by
//! their times. Tokens are asked for only under the keys of a verified offer, which are the same for every phone. The
//! phone notes those keys whenever it verifies an offer, so that a fetch has to call nobody but the issuer.

use std::collections::BTreeMap;

use protocol::{Day, IssuerKey, Offer, OfferError, RunLength, Slot};
use serde::{Deserialize, Serialize};

use crate::{
    Blinding, MemoryStorage, Outcome, Phone, Refusal, Request, Response, Storage, StorageError, Token, random,
};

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

/// How a phone stands for tokens, which decides what a run that is the day's only one must do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortage {
    /// It holds no token for today.
    pub is_today: bool,
    /// It lacks one that it needs within three days, and can ask for it without reading the ledger.
    pub is_near: bool,
}

/// Requests for the issuer that are out, whatever else the phone is doing.
#[must_use]
pub struct TokenOrder {
    runs: Vec<Day>,
    /// Give their responses to [`Phone::receive_tokens`], in this order.
    pub requests: Vec<Request>,
}

impl<S: Storage> Phone<S> {
    /// By the phone's clock, `now`.
    pub fn token_shortage(&self, now: u64) -> Shortage {
        let today = self.today(now);
        let mut needed = self.state.tokens.range(..=Day(today.0 + MARGIN_DAYS));
        let can_ask = self.knows_issuer_keys(now) && !self.state.has_doubts();
        Shortage {
            is_today: !self.token_days().contains(&today),
            is_near: can_ask && needed.any(|(_, (_, progress))| !matches!(progress, Progress::Signed(_))),
        }
    }

    /// How a [fetch](Self::fetch_tokens) at `now` would end, if it would make no request.
    pub fn idle_fetch(&self, now: u64) -> Option<Outcome> {
        let can_wait = |(_, progress): &(_, Progress)| match progress {
            Progress::Due(day) => *day > self.today(now),
            Progress::Asked(_) => false,
            Progress::Signed(_) => true,
        };
        let is_informed = self.knows_issuer_keys(now) && !self.state.has_doubts();
        (is_informed && self.state.tokens.values().all(can_wait)).then(|| self.stocked())
    }

    /// Begins a fetch of tokens that can go on beside a check-in, so that neither waits for the other's server. It asks for nothing
    /// if it would have to read the ledger first. The issuer learns roughly when that check-in was, so prefer
    /// [`fetch_tokens`](Self::fetch_tokens) at another time.
    pub fn order_tokens(&mut self, now: u64) -> Result<TokenOrder, Refusal> {
        if self.state.opted_out {
            return Err(Refusal::OptedOut);
        }
        self.hold_secret()?;
        let due = if self.state.has_doubts() { Vec::new() } else { self.token_requests(now)? };
        let (runs, requests) = due.into_iter().unzip();
        Ok(TokenOrder { runs, requests })
    }

    /// Ends that fetch. Call it only once the check-in has ended, or the issuer would decide whether there is an upload.
    pub fn receive_tokens(
        &mut self,
        order: TokenOrder,
        responses: Vec<Response>,
    ) -> Result<Outcome, Refusal> {
        if self.state.opted_out {
            return Err(Refusal::OptedOut);
        }
        self.take_tokens(order.runs.into_iter().zip(responses))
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

    /// One request for each token that is due at `now` and has not come.
    pub(crate) fn token_requests(&mut self, now: u64) -> Result<Vec<(Day, Request)>, Refusal> {
        let (mut tokens, mut requests) = (self.state.tokens.clone(), Vec::new());
        let recovery = self.state.recovery.as_ref().ok_or(Refusal::OutOfStep)?;
        for (run, (key, progress)) in &mut tokens {
            if matches!(progress, Progress::Due(due) if *due <= self.today(now)) {
                let blinding = Blinding::derive(&recovery.secret, key, self.config.digest(), *run)
                    .ok_or(OfferError::Issuers)?;
                *progress = Progress::Asked(blinding);
            }
            if let Progress::Asked(blinding) = progress {
                requests.push((*run, Request::token(*run, blinding.request())));
            }
        }
        // Commit point. The issuer signs one request for a run, so only these bytes may ever leave. It is written even if
        // nothing is new: requests and tokens found at a restart may come from a write that a power cut could yet undo.
        self.commit(|state| state.tokens = tokens)?;
        Ok(requests)
    }

    /// Keeps every token that came, and then complains of any that did not.
    pub(crate) fn take_tokens(
        &mut self,
        answers: impl Iterator<Item = (Day, Response)>,
    ) -> Result<Outcome, Refusal> {
        let (mut tokens, mut refusal) = (self.state.tokens.clone(), None);
        for (run, response) in answers {
            let Some((_, progress)) = tokens.get_mut(&run) else { continue };
            let Progress::Asked(blinding) = progress else { continue };
            match response.map(|response| blinding.finish(&response)) {
                Some(Some(token)) => *progress = Progress::Signed(token),
                Some(None) => refusal = Some(Refusal::ForgedToken),
                None => refusal = refusal.or(Some(Refusal::Unissued)),
            }
        }
        self.commit(|state| state.tokens = tokens)?;
        refusal.map_or_else(|| Ok(self.stocked()), Err)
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
    fn today(&self, now: u64) -> Day {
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
