//! A check-in, as a state machine that asks for requests and is given their responses.
//!
//! ```text
//!          nothing pending                    all proven
//! start ───────────────────▶ view ──▶ fetch ─────────────▶ seal ──▶ send ──▶ receipt
//!   │                         ▲ │
//!   │ pending       no receipt│ └──▶ inquire, and stop unless that ends the pending upload
//!   └────────────▶ resend ────┘ or an earlier day's
//! ```
//!
//! An upload that gets no receipt is sent again at once, since the system may put off the app's next turn for a day.
//!
//! A refresh stops once all is proven. A fetch of tokens goes straight to the issuer, unless the phone has to
//! refresh first to learn the key.

use std::{sync::Arc, time::Duration};

use ohttp_codec::Exchange;
use protocol::{Offer, Slot, Verdict, View, decode};

use crate::{
    Clock, Config, Fate, File, Phone, Refusal, Request, Response, Storage, StorageError, TokenOrder,
    head::Head,
    inquiry::Reply,
    reading::{Reading, Want},
    relayed::{self, Wrapped},
    request::bounded,
};

/// A slot stays open for at least an hour after its view was fresh. This leaves most of that for sending the upload.
pub(crate) const MAX_TIME_TO_SEAL: Duration = Duration::from_mins(10);

/// The pause before each retry within a check-in. Together they outlast an election, and fit in a background task on iOS.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(3)];

/// What a phone wants next.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Step {
    /// Make these requests, at once if you like, and give their responses to [`Phone::resume`] in this order.
    Send(Vec<Request>),
    /// Nothing more.
    Done(Outcome),
}

/// How a check-in, a refresh or a fetch of tokens succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// An upload got its receipt. [`Phone::fates`] says what became of any earlier one.
    Answered {
        /// What the receipt says.
        verdict: Verdict,
        /// When the upload was sealed.
        slot: Slot,
    },
    /// The phone has verified the current offer.
    Refreshed,
    /// The phone holds every token that is due.
    Stocked {
        /// For how many more uploads they can pay, at one a day. None if the deployment uses no tokens.
        days: usize,
    },
}

/// The requests that are out, and what their responses are for.
pub(crate) struct Waiting {
    requests: Vec<Request>,
    stage: Stage,
}

enum Stage {
    View { goal: Goal, now: u64 },
    Fetch { goal: Goal, reading: Box<Reading>, wants: Vec<Want> },
    Issue(TokenOrder),
    Inquire { exchange: Option<Exchange>, began: Began, view: View, head: Arc<Head> },
    Send { exchange: Option<Exchange>, attempt: Attempt },
}

/// One sending of the pending upload.
#[derive(Clone, Copy)]
struct Attempt {
    began: Began,
    /// Whether an earlier check-in sealed it.
    is_left_over: bool,
    /// How many came before it in this check-in.
    retries: usize,
    /// Whether it is certain that none before it left the phone.
    is_first_to_leave: bool,
}

#[derive(Clone, Copy)]
enum Goal {
    Refresh,
    Tokens,
    Upload(Began),
}

/// When a check-in began.
#[derive(Clone, Copy)]
pub(crate) struct Began {
    /// By the phone's clock, in Unix seconds.
    pub now: u64,
    /// A simulated phone has no clock to read.
    wall_time: Option<Duration>,
    /// How often it has asked for a newer view, to prove a verdict by.
    newer_views: usize,
}

impl Began {
    /// Refuses to go on if the view's hour may have closed since, as when the app has been suspended.
    pub fn check_is_recent(self, config: &Config) -> Result<(), Refusal> {
        match self.wall_time.zip(config.clock()) {
            Some((then, clock)) if clock.wall_time().abs_diff(then) > MAX_TIME_TO_SEAL => {
                Err(Refusal::OutOfDate)
            }
            _ => Ok(()),
        }
    }
}

impl<S: Storage> Phone<S> {
    /// Begins a check-in, abandoning any that was under way. `now` is the phone's clock in Unix seconds. A view
    /// that is far from it is refused, events take their ages from it, and the meter goes by it as well as
    /// by witnessed time. To retry after a [`Refusal`], call this again.
    pub fn check_in(&mut self, now: u64) -> Result<Step, Refusal> {
        (self.waiting, self.fates) = (None, Vec::new());
        if self.state.opted_out {
            return Err(Refusal::OptedOut);
        }
        let began = Began { now, wall_time: self.config.clock().map(Clock::wall_time), newer_views: 0 };
        self.take_kept_receipt()?;
        if self.state.pending.as_ref().is_some_and(|pending| pending.has_missed_its_slot(now)) {
            self.give_up_upload()?;
        }
        // One that is withheld, or cannot be encapsulated, goes on like one that gets no answer.
        let resend =
            self.state.pending.as_ref().and_then(|pending| {
                Some((relayed::wrap(&self.config, pending).ok()?, !pending.may_have_left))
            });
        let Some((wrapped, is_first_to_leave)) = resend else {
            return Ok(self.ask_for_view(Goal::Upload(began), now));
        };
        // An upload found at a restart may come from a write that never finished, which a power cut could yet
        // undo, freeing the day. So it is written again before it leaves.
        if is_first_to_leave {
            self.note_may_have_left(true)?;
        } else if !self.is_pending_durable {
            self.secure_pending()?;
        }
        Ok(self.send(wrapped, Attempt { began, is_left_over: true, retries: 0, is_first_to_leave }))
    }

    /// Begins to read the ledger without uploading, to learn of new models. It works after an opt-out too.
    pub fn refresh(&mut self, now: u64) -> Result<Step, Refusal> {
        self.fates.clear();
        Ok(self.ask_for_view(Goal::Refresh, now))
    }

    /// Begins to fetch the tokens that are due. Call it daily, at a random time that has nothing to do with the
    /// check-in's. On most days none is due, and it makes no request.
    pub fn fetch_tokens(&mut self, now: u64) -> Result<Step, Refusal> {
        (self.waiting, self.fates) = (None, Vec::new());
        if self.state.opted_out {
            return Err(Refusal::OptedOut);
        }
        self.hold_place()?;
        if self.knows_issuer_keys(now) && !self.state.has_doubts() {
            self.ask_issuer(now)
        } else {
            Ok(self.ask_for_view(Goal::Tokens, now))
        }
    }

    /// Takes one response for each request of the last [`Step::Send`].
    pub fn resume(&mut self, responses: Vec<Response>) -> Result<Step, Refusal> {
        let waiting = self.waiting.take().filter(|waiting| waiting.requests.len() == responses.len());
        let Waiting { requests, stage } = *waiting.ok_or(Refusal::OutOfStep)?;
        let mut responses =
            responses.into_iter().zip(&requests).map(|(response, request)| bounded(response, request));
        let mut next = || responses.next().flatten();
        match stage {
            Stage::View { goal, now } => self.take_view(next(), goal, now),
            Stage::Fetch { goal, mut reading, wants } => {
                for want in wants {
                    reading.take(want, next())?;
                }
                self.read_on(reading, goal)
            }
            Stage::Issue(order) => {
                let left = self.take_tokens(order, responses)?;
                self.send_order(left)
            }
            Stage::Inquire { exchange, began, view, head } => {
                let reply = self.take_answer(relayed::unwrap(exchange, next()), &head)?;
                match PAUSES.get(began.newer_views).filter(|_| reply == Reply::NeedsNewerView) {
                    Some(&pause) => {
                        let goal = Goal::Upload(Began { newer_views: began.newer_views + 1, ..began });
                        let request = Request { pause, ..Request::view(head.checkpoint.size) };
                        Ok(self.ask(vec![request], Stage::View { goal, now: began.now }))
                    }
                    None => self.read_view(view, head, Goal::Upload(began), began.now),
                }
            }
            Stage::Send { exchange, attempt } => match self.take_receipt(relayed::unwrap(exchange, next())) {
                Ok((slot, verdict)) => Ok(self.after_receipt(slot, verdict, attempt)),
                Err(why @ (Refusal::Unanswered | Refusal::ForgedReceipt)) => {
                    self.after_failure(why, Attempt { is_first_to_leave: false, ..attempt })
                }
                Err(other) => Err(other),
            },
        }
    }

    /// In place of [`resume`](Self::resume), if the app is **certain** that no byte of the requests left the phone, as when it
    /// could not connect. An upload of which that is always true needs no verdict for its events to be carried.
    pub fn resume_unsent(&mut self) -> Result<Step, Refusal> {
        let waiting = self.waiting.as_ref().ok_or(Refusal::OutOfStep)?;
        let Stage::Send { attempt, .. } = waiting.stage else {
            return self.resume(vec![None; waiting.requests.len()]);
        };
        self.waiting = None;
        self.after_failure(Refusal::Unanswered, attempt)
    }

    /// Ends a check-in whose last requests the app has not made, and will not make.
    pub fn cancel_unsent(&mut self) -> Result<(), StorageError> {
        match self.waiting.take().map(|waiting| waiting.stage) {
            Some(Stage::Send { attempt, .. }) if attempt.is_first_to_leave => self.note_may_have_left(false),
            _ => Ok(()),
        }
    }

    /// In place of [`resume`](Self::resume), once the app must stop. There are no `responses` if it is certain that no request left.
    ///
    /// The phone takes a receipt or tokens, and drops anything else, as a kill would: to go on would seal an upload that cannot
    /// leave. If it asks for more, call this again with none.
    pub fn resume_stopped(&mut self, responses: Option<Vec<Response>>) -> Result<Step, Refusal> {
        let stage = self.waiting.as_ref().map(|waiting| &waiting.stage);
        match (stage.ok_or(Refusal::OutOfStep)?, responses) {
            (Stage::Send { .. } | Stage::Issue(_), Some(responses)) => match self.resume(responses) {
                Err(Refusal::Unanswered | Refusal::Unissued) => Err(Refusal::Stopped),
                step => step,
            },
            _ => Err(self.cancel_unsent().map_or_else(Refusal::from, |()| Refusal::Stopped)),
        }
    }

    /// What a gateway said inside `sealed`, if that answers the encapsulated upload that is out. The phone needs no
    /// such call; it is for an app that wants the status or the `Retry-After`.
    pub fn look_inside(&self, sealed: &[u8]) -> Option<ohttp_codec::Response> {
        match &self.waiting.as_ref()?.stage {
            Stage::Send { exchange, .. } => exchange.as_ref()?.open(sealed),
            _ => None,
        }
    }

    /// A whole [`check_in`](Self::check_in), for an app that can block on `https`.
    pub fn check_in_with(
        &mut self,
        now: u64,
        https: impl FnMut(&Request) -> Response,
    ) -> Result<Outcome, Refusal> {
        let step = self.check_in(now)?;
        self.run(step, https)
    }

    /// A whole [`refresh`](Self::refresh), for an app that can block on `https`.
    pub fn refresh_with(
        &mut self,
        now: u64,
        https: impl FnMut(&Request) -> Response,
    ) -> Result<Outcome, Refusal> {
        let step = self.refresh(now)?;
        self.run(step, https)
    }

    /// A whole [`fetch_tokens`](Self::fetch_tokens), for an app that can block on `https`.
    pub fn fetch_tokens_with(
        &mut self,
        now: u64,
        https: impl FnMut(&Request) -> Response,
    ) -> Result<Outcome, Refusal> {
        let step = self.fetch_tokens(now)?;
        self.run(step, https)
    }

    fn run(
        &mut self,
        mut step: Step,
        mut https: impl FnMut(&Request) -> Response,
    ) -> Result<Outcome, Refusal> {
        loop {
            match step {
                Step::Send(requests) => {
                    let pause = requests.iter().map(|request| request.pause).find(|pause| !pause.is_zero());
                    if let Some((clock, pause)) = self.config.clock().zip(pause) {
                        clock.sleep_until(clock.now() + pause);
                    }
                    step = self.resume(requests.iter().map(&mut https).collect())?;
                }
                Step::Done(outcome) => return Ok(outcome),
            }
        }
    }

    fn ask(&mut self, requests: Vec<Request>, stage: Stage) -> Step {
        self.waiting = Some(Box::new(Waiting { requests: requests.clone(), stage }));
        Step::Send(requests)
    }

    fn send(&mut self, (request, exchange): Wrapped, attempt: Attempt) -> Step {
        self.ask(vec![request], Stage::Send { exchange, attempt })
    }

    fn after_receipt(
        &mut self,
        slot: Slot,
        verdict: Verdict,
        Attempt { began, is_left_over, .. }: Attempt,
    ) -> Step {
        if is_left_over && self.config.is_persistent() && slot.day() < Slot::at(began.now).day() {
            return self.ask_for_view(Goal::Upload(began), began.now);
        }
        Step::Done(Outcome::Answered { verdict, slot })
    }

    fn after_failure(&mut self, why: Refusal, attempt: Attempt) -> Result<Step, Refusal> {
        let pending = self.state.pending.as_ref().ok_or(Refusal::OutOfStep)?;
        if let Some(&pause) = PAUSES.get(attempt.retries).filter(|_| self.config.is_persistent()) {
            let (request, exchange) = relayed::wrap(&self.config, pending)?;
            let attempt = Attempt { retries: attempt.retries + 1, ..attempt };
            return Ok(self.send((Request { pause, ..request }, exchange), attempt));
        }
        if attempt.is_first_to_leave {
            self.note_may_have_left(false)?;
        }
        // Its key may be gone for good, and only a view can show that the time has come to give up.
        let Attempt { began, is_left_over, .. } = attempt;
        if is_left_over { Ok(self.ask_for_view(Goal::Upload(began), began.now)) } else { Err(why) }
    }

    fn note_may_have_left(&mut self, may: bool) -> Result<(), StorageError> {
        self.commit(|state| state.pending.iter_mut().for_each(|pending| pending.may_have_left = may))
    }

    fn ask_for_view(&mut self, goal: Goal, now: u64) -> Step {
        let since = self.head.as_ref().map_or(0, |head| head.checkpoint.size);
        self.ask(vec![Request::view(since)], Stage::View { goal, now })
    }

    fn ask_issuer(&mut self, now: u64) -> Result<Step, Refusal> {
        let order = self.order_due_tokens(now)?;
        self.send_order(order)
    }

    fn send_order(&mut self, order: TokenOrder) -> Result<Step, Refusal> {
        let requests = order.requests();
        if requests.is_empty() {
            self.end_fetch(order).map(Step::Done)
        } else {
            Ok(self.ask(requests, Stage::Issue(order)))
        }
    }

    fn take_view(&mut self, response: Response, goal: Goal, now: u64) -> Result<Step, Refusal> {
        let is_upload = matches!(goal, Goal::Upload(_));
        let is_blocked = is_upload && self.state.pending.is_some();
        let body = response.ok_or(if is_blocked { Refusal::Unanswered } else { Refusal::Unreachable })?;
        let view: View = decode(&body).map_err(|_| Refusal::Malformed)?;
        let head = self.advance(&view, now)?;
        if let Goal::Upload(began) = goal {
            // Only now, when it has just been sent once more in vain.
            self.discard_if_hopeless(&view, &head)?;
            if let Some((request, exchange)) = self.inquiry(&view, &head) {
                return Ok(self.ask(vec![request], Stage::Inquire { exchange, began, view, head }));
            }
        }
        self.read_view(view, head, goal, now)
    }

    fn read_view(&mut self, view: View, head: Arc<Head>, goal: Goal, now: u64) -> Result<Step, Refusal> {
        let is_upload = matches!(goal, Goal::Upload(_));
        if let Some(pending) = self.state.pending.as_ref().filter(|_| is_upload) {
            // The verdict on one that is withheld is not needed before the next is due.
            let can_wait = pending.bytes().is_none() && pending.slot.day() == Slot::at(head.time).day();
            return Err(if can_wait { Refusal::DayUsed } else { Refusal::Unanswered });
        }
        let behind = now.saturating_sub(head.time);
        if behind > self.config.limits().max_staleness_seconds {
            return Err(Refusal::Stale { hours: behind / 3600 });
        }
        let dated = self.date_by(now.max(head.time), is_upload);
        // A model needs no vault. A later view then dates the installation.
        if !matches!(goal, Goal::Refresh) {
            dated?;
        }
        // Only for an upload: which key a phone reads while it fetches tokens must say nothing of the ones it holds.
        let lot = |offer: &Offer| match goal {
            Goal::Upload(_) => self.token_for(offer).ok()?.map(|(_, lot)| lot),
            Goal::Refresh | Goal::Tokens => None,
        };
        let reading = Reading::begin(view, head, self.known.clone(), lot)?;
        self.read_on(Box::new(reading), goal)
    }

    fn read_on(&mut self, mut reading: Box<Reading>, goal: Goal) -> Result<Step, Refusal> {
        let wants = reading.wants(&self.config)?;
        if !wants.is_empty() {
            let requests = wants.iter().map(|want| reading.request(*want)).collect();
            return Ok(self.ask(requests, Stage::Fetch { goal, reading, wants }));
        }
        let verified = reading.finish(&self.config)?;
        if !Arc::ptr_eq(&verified.known, &self.known) {
            File::Entries.write(&mut self.storage, verified.known.file.clone())?;
            self.known = verified.known.clone();
        }
        self.note_issuer_keys(verified.offer.offer())?;
        self.enrol(&verified);
        match goal {
            Goal::Refresh => Ok(Step::Done(Outcome::Refreshed)),
            Goal::Tokens => self.ask_issuer(verified.slot.time()),
            Goal::Upload(began) => {
                let attempt = Attempt { began, is_left_over: false, retries: 0, is_first_to_leave: true };
                match (self.seal(&verified, began), &self.fates[..]) {
                    // By the ledger's clock, the upload that has just been answered was today's after all.
                    (Err(Refusal::DayUsed), &[(slot, Fate::Answered(verdict)), ..]) => {
                        Ok(Step::Done(Outcome::Answered { verdict, slot }))
                    }
                    (wrapped, _) => Ok(self.send(wrapped?, attempt)),
                }
            }
        }
    }
}
