//! Carrying some of one group's bundles by way of one **home** front, and failing over to another.
//!
//! A group has a route for each front of the relay's region, and they take turns.
//! Uploads are idempotent, so a bundle that one front fails or is silent about is hedged: it goes to a second
//! front too. If that one does better, it takes over, until a probe shows that the home front works again.
//! All such copies are paid for from one [budget](serving::RetryBudget).

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{StatusCode, uri::PathAndQuery};
use protocol::{
    decode, encode,
    service::{BUNDLE_PATH, Batch, Outcome},
};
use tokio::time::{Instant, sleep_until};

use crate::{
    fronts::{Fronts, says},
    link::{Errand, Failure, Stream},
    window::Window,
};

/// A front that settles no bundle for this long, while it has one, may be cut off from the group. It outlasts an
/// election, and a front that is only busy keeps answering earlier bundles, so overload does not double the work.
const SILENCE: Duration = Duration::from_millis(300);
/// A group with slow disks is slow by way of every front, and a hedge would double what it must write. So a front may
/// also be silent for this many times as long as the last bundle took.
const SILENCE_PER_WAIT: u32 = 3;
/// How often a home front that was passed over is sent a spare copy of a bundle.
const PROBE_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Route {
    fronts: Arc<Fronts>,
    home: usize,
    window: Window,
    state: Mutex<State>,
}

struct State {
    current: usize,
    /// When the current front last settled a bundle.
    settled: Instant,
    /// How long the last bundle that was settled had waited.
    last_wait: Duration,
    probed: Instant,
    /// How many bundles have been hedged. The other fronts take turns, since several may be cut off.
    hedged: usize,
}

/// What one front made of a bundle.
enum Reply {
    /// One for each upload.
    Outcomes(Vec<Outcome>),
    /// The group's queue is full, and another front would only lengthen it.
    Overloaded,
    Failed(Failure),
}

impl Route {
    pub fn new(fronts: Arc<Fronts>, home: usize) -> Self {
        let now = Instant::now();
        Self {
            fronts,
            home,
            window: Window::default(),
            state: Mutex::new(State {
                current: home,
                settled: now,
                last_wait: Duration::ZERO,
                probed: now,
                hedged: 0,
            }),
        }
    }

    /// One outcome for each upload, or `None` if no front has passed them on.
    pub async fn send(self: &Arc<Self>, uploads: Batch) -> Option<Vec<Outcome>> {
        let place = self.window.enter(uploads.len(), Instant::now())?;
        let (count, body) = (uploads.len(), Bytes::from(encode(&uploads)));
        let (bytes, body) = (body.len(), Some(("application/octet-stream", body)));
        self.fronts.copies.earn(bytes, Instant::now().into());
        let errand = Errand { path: PathAndQuery::from_static(BUNDLE_PATH), body };
        drop(uploads);
        let current = self.state().current;
        // Hedges alone would not find that out, since a stranger's junk can keep every bundle from being settled.
        let first = self.fronts.stream(self.fronts.or_one_in_touch(current)).await?;
        let (first_front, mut calls) = (first.front(), stream::FuturesUnordered::new());
        let mut may_have_counted = first_front != self.home && self.probe(&errand, count);

        calls.push(self.call(first, &errand, count));
        let early = tokio::select! {
            reply = calls.next() => reply,
            () = self.falls_silent(current) => None,
        };
        let reply = early.as_ref().map(|(_, reply)| reply);
        if matches!(reply, Some(Reply::Overloaded)) {
            place.was_one_too_many(Instant::now());
        }
        if !reply.is_some_and(|reply| reply.is_settled() || matches!(reply, Reply::Overloaded))
            && let Some(second) = self.fronts.stream(self.hedge_for(first_front)).await
            // The same front is worth a second try only if the first never reached its handler, or lost its link.
            && (second.front() != first_front
                || matches!(reply, Some(Reply::Failed(Failure::NotTaken | Failure::Lost))))
            && (reply.is_some_and(Reply::is_untouched) || self.may_copy(&errand))
        {
            calls.push(self.call(second, &errand, count));
        }

        let (mut outcomes, mut replies) = (vec![Outcome::Retry; count], stream::iter(early).chain(calls));
        while let Some((front, reply)) = replies.next().await {
            may_have_counted |= !reply.is_untouched();
            if let Reply::Outcomes(answered) = &reply {
                let open = outcomes.iter_mut().zip(answered).filter(|(outcome, _)| !is_final(outcome));
                open.for_each(|(outcome, answered)| *outcome = *answered);
            }
            if reply.is_settled() {
                let mut state = self.state();
                if state.current == current {
                    state.settled = Instant::now();
                    state.current = if front == first_front { current } else { front };
                }
                break;
            }
        }
        may_have_counted.then_some(outcomes)
    }

    async fn call(&self, stream: Stream, errand: &Errand, count: usize) -> (usize, Reply) {
        let (front, sent) = (stream.front(), Instant::now());
        let reply = match self.fronts.call(stream, errand).await {
            Ok(answer) if says(&answer, "overloaded") => Reply::Overloaded,
            Ok(answer) if says(&answer, "stopping") => Reply::Failed(Failure::NotTaken),
            Ok(answer) => match decode::<Vec<Outcome>>(answer.body()) {
                Ok(all) if answer.status() == StatusCode::OK && all.len() == count => Reply::Outcomes(all),
                _ => Reply::Failed(Failure::Lost),
            },
            Err(failure) => Reply::Failed(failure),
        };
        if reply.is_settled() {
            self.state().last_wait = sent.elapsed();
        }
        (front, reply)
    }

    /// Resolves when a bundle that is sent now, by way of `current`, should be hedged.
    async fn falls_silent(&self, current: usize) {
        let mut deadline = Instant::now() + self.state().silence();
        while deadline > Instant::now() {
            sleep_until(deadline).await;
            let state = self.state();
            if state.current == current {
                deadline = state.settled + state.silence();
            }
        }
    }

    fn may_copy(&self, errand: &Errand) -> bool {
        let bytes = errand.body.as_ref().map_or(0, |(_, body)| body.len());
        self.fronts.copies.spend(bytes, Instant::now().into())
    }

    fn hedge_for(&self, front: usize) -> usize {
        let mut state = self.state();
        state.hedged += 1;
        front + 1 + (state.hedged - 1) % (self.fronts.count() - 1).max(1)
    }

    /// Sends the home front a spare copy of a bundle, if one is due. Says whether it did.
    fn probe(self: &Arc<Self>, errand: &Errand, count: usize) -> bool {
        let mut state = self.state();
        let is_due = state.probed.elapsed() >= PROBE_EVERY;
        let Some(stream) = is_due.then(|| self.fronts.stream_to(self.home)).flatten() else { return false };
        state.probed = Instant::now();
        if !self.may_copy(errand) {
            return false;
        }
        let (route, errand) = (self.clone(), errand.clone());
        tokio::spawn(async move {
            if route.call(stream, &errand, count).await.1.is_settled() {
                route.state().current = route.home;
            }
        });
        true
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    fn silence(&self) -> Duration {
        SILENCE.max(SILENCE_PER_WAIT * self.last_wait)
    }
}

impl Reply {
    /// Whether the front has certainly passed nothing on.
    fn is_untouched(&self) -> bool {
        matches!(self, Self::Overloaded | Self::Failed(Failure::NotTaken | Failure::Crowded))
    }

    /// Whether most uploads have their final answer. A few prove nothing: anyone can send one whose key is erased.
    fn is_settled(&self) -> bool {
        matches!(self, Self::Outcomes(all) if 2 * all.iter().filter(|it| is_final(it)).count() > all.len())
    }
}

fn is_final(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Receipt(_) | Outcome::Invalid)
}
