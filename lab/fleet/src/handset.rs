//! A simulated phone between its check-ins, and an upload once it has been sealed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use checker::history::{Answer, Attempt, Event};
use http::StatusCode;
use phone::{MemoryStorage, Outcome, Phone, Step};
use protocol::{ReceiptKey, Verdict};

use crate::{
    days::{Days, Uncounted},
    https::{Call, Line, Reply},
    prepare::Starts,
    recorder::{Recorder, fingerprint},
};

/// Every phone that has done anything so far.
pub struct Handsets {
    /// Where the others are.
    pub starts: Starts,
    woken: Mutex<HashMap<u32, Arc<tokio::sync::Mutex<Handset>>>>,
}

/// A phone's storage, and what the simulator must remember beside it.
#[derive(Default)]
pub struct Handset {
    /// The phone is opened from this for each check-in, as after a restart of the app.
    pub storage: MemoryStorage,
    /// The warnings of its last upload, which a later one may carry, and those that it has recorded since.
    pub unsealed: Vec<Vec<u64>>,
    /// For the place of each dated warning that it has sealed, the serial number of the last upload that held it.
    pub sealed_in: BTreeMap<(bool, i64), u64>,
    /// The serial number of its last upload, and how many of those warnings are from before it was sealed.
    pub last_sealed: Option<(u64, usize)>,
    /// Where each check-in's events went.
    pub days: Days,
    /// Its upload that has no receipt yet.
    pub pending: Option<Arc<Sent>>,
    /// The published model that it runs, if it has adopted one.
    pub model: Option<u64>,
}

/// An upload, which anybody may send any number of times.
pub struct Sent {
    /// Its name in the history.
    pub serial: u64,
    /// As sealed.
    pub bytes: Bytes,
    /// Knows its receipts.
    pub sealer: Sealer,
}

/// Whoever can tell an upload's genuine receipts.
pub enum Sealer {
    /// A copy of the phone from when the upload was pending. A phone gives its receipt key to nobody.
    Phone(Box<Phone<MemoryStorage>>),
    /// An attacker, who sealed it by hand.
    Attacker(ReceiptKey),
}

/// An attempt under way. It enters the history when dropped, so even one that is cut short does.
pub struct Flight<'a> {
    recorder: &'a Recorder,
    attempt: Attempt,
}

impl Handsets {
    /// With no phone woken yet.
    pub fn new(starts: Starts) -> Self {
        Self { starts, woken: Mutex::default() }
    }

    /// The phone numbered `number`. If it has not been used yet, it has seen that much of the history.
    pub fn get(&self, number: u32, history_seen: Option<f64>) -> Arc<tokio::sync::Mutex<Handset>> {
        let new =
            || Arc::new(Handset { storage: self.starts.storage(history_seen), ..Handset::default() }.into());
        self.woken.lock().unwrap().entry(number).or_insert_with(new).clone()
    }

    /// Once no phone is awake. See [`Days::count`].
    pub fn uncounted(&self, counted: &BTreeSet<u64>, overdue_s: f64) -> Uncounted {
        let mut uncounted = Uncounted::default();
        for handset in self.woken.lock().unwrap().values() {
            let days = &mut handset.try_lock().expect("every sender has stopped").days;
            days.forget(|serial| counted.contains(&serial));
            days.count(overdue_s, &mut uncounted);
        }
        uncounted
    }
}

impl Sent {
    /// Notes that `bytes`, which should be this upload's, are about to be sent.
    pub fn depart<'a>(&self, bytes: &[u8], recorder: &'a Recorder) -> Flight<'a> {
        let (hash, now_ms) = (fingerprint(bytes), recorder.now_ms());
        let attempt =
            Attempt { serial: self.serial, hash, sent_ms: now_ms, done_ms: now_ms, answer: Answer::Unknown };
        Flight { recorder, attempt }
    }

    /// Sends it once over `line`.
    pub async fn send(&self, mut line: Line<'_>, recorder: &Recorder) -> Answer {
        let flight = self.depart(&self.bytes, recorder);
        let answer = self.answer(line.call(Call::upload(self.bytes.clone())).await.as_ref());
        flight.land(answer);
        answer
    }

    /// What `reply` says of it.
    pub fn answer(&self, reply: Option<&Reply>) -> Answer {
        match reply {
            None => Answer::Unknown,
            Some(reply) if reply.status != StatusCode::OK => Answer::Status(reply.status.as_u16()),
            Some(reply) => match self.sealer.verdict(&reply.body) {
                Some(Verdict::Saved) => Answer::Saved,
                Some(Verdict::Closed) => Answer::Closed,
                Some(Verdict::Refused) => Answer::Refused,
                None => Answer::Forged,
            },
        }
    }
}

impl Sealer {
    fn verdict(&self, receipt: &Bytes) -> Option<Verdict> {
        let mut phone = match self {
            Self::Phone(phone) => phone.clone(),
            Self::Attacker(key) => return key.check(receipt),
        };
        match phone.check_in(0).and_then(|_resend| phone.resume(vec![Some(receipt.clone())])) {
            Ok(Step::Done(Outcome::Answered { verdict, .. })) => Some(verdict),
            _ => None,
        }
    }
}

impl Flight<'_> {
    /// Ends the attempt with what its sender learned.
    pub fn land(mut self, answer: Answer) {
        self.attempt.answer = answer;
    }
}

impl Drop for Flight<'_> {
    fn drop(&mut self) {
        self.recorder.record(Event::Attempt(Attempt { done_ms: self.recorder.now_ms(), ..self.attempt }));
    }
}
