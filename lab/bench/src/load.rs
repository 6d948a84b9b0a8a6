//! Open-loop load from one thread. Arrivals are Poisson and never wait for the servers, and a check-in's latency
//! runs from when it was due, so a slow server or a slow generator both count against the result.
//!
//! The load is every request that phones make in a day: their check-ins, and their fetches of tokens. Some uploads are
//! sent twice, so a cluster that does not deduplicate releases wrong numbers, and fails the run.

use std::{
    cell::RefCell,
    io,
    ops::RangeInclusive,
    path::PathBuf,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use fleet::{
    https::{Call, Connection, Reply},
    workload::Workload,
};
use ohttp_codec::KeyConfig;
use phone::{Advice, Outcome, Refusal};
use platform::{ClockPlan, real_ms};
use protocol::{Catalog, PublicKey, Slot, Slots, Verdict};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Semaphore, watch},
    task::JoinSet,
    time::{sleep, sleep_until, timeout, timeout_at},
};
use transport::StatusCode;

use crate::{
    Fault, Mode, Relay, Scenario,
    collection::{Collection, PATIENCE},
    cores::{never_wait_to_be_woken, thread_cpu_us},
    issuing::{Fetcher, Issuing},
    results::Results,
    returning::WholePhones,
    route::{Route, TURNED_AWAY},
    traffic::{Sealed, Traffic},
};

/// A check-in that has not been answered this long after it was due has failed.
pub(crate) const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Phones that try until they are saved would fill the memory if the servers or this machine fell behind. So one thread has at most this
/// many under way. Later ones start late, and that wait counts in their latency.
const MOST_PERSISTING: usize = 4096;
/// A phone that backs off waits for a random part of a time that doubles from the first to the last of these.
const BACKOFF: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_secs(4);
/// It gives up on an attempt after this long.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// The share of phones that lose their receipt, and send the same upload again after [`RETRY_PAUSE`].
const LOST_RECEIPTS: f64 = 0.005;
/// The share of uploads of which a second copy is sent at the same moment, so that the two race.
const RACING_COPIES: f64 = 0.005;
/// For each check-in, so many whole phones are installed as well. Each reads the log afresh, and so costs many check-ins.
const WHOLE_PHONES: f64 = 0.001;
/// Phones' last checkpoints are spread over this many sizes.
const SIZES_YESTERDAY: u64 = 50;
/// How far the clock of a server on another machine may be ahead.
const SKEW_MS: u64 = 50;

/// One thread's share of a trial.
pub(crate) struct Load {
    route: Route,
    fetcher: Option<Fetcher>,
    whole: WholePhones,
    pause: Duration,
    relay: Relay,
    /// The most check-ins in progress. Later ones wait, on the clock.
    at_once: usize,
    retries: Retries,
    catalog: watch::Receiver<Catalog>,
    time: TrueTime,
    slots: Slots,
    yesterday: u64,
    traffic: Traffic,
}

/// The clock that the servers follow. Witnessed time, as the generator has read it, may be well behind theirs.
pub(crate) enum TrueTime {
    Plan(ClockPlan),
    /// A plan that may be changed at any moment.
    File(PathBuf),
}

/// A stretch of load at one rate.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Phase {
    /// Check-ins a second.
    pub rate: f64,
    pub seconds: f64,
}

/// Load with its connections open.
pub(crate) struct Ready {
    route: Route,
    fetcher: Option<Fetcher>,
    whole: WholePhones,
    /// Between the view and the upload. It is left out of every time that is recorded.
    pause: Duration,
    relay: Relay,
    gateway: Option<PublicKey>,
    turns: Semaphore,
    retries: Retries,
    catalog: watch::Receiver<Catalog>,
    time: TrueTime,
    slots: Slots,
    yesterday: u64,
    traffic: RefCell<Traffic>,
    results: RefCell<Results>,
}

/// What a phone does when an attempt fails.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Retries {
    /// It takes a refusal for an answer, and otherwise tries again until [`GIVE_UP_AFTER`].
    Few,
    /// It tries until it is saved, and new phones wait if too many are doing so.
    UntilSaved,
    /// Likewise, but with a backoff.
    Backoff,
    /// It backs off, and nothing limits how many phones are doing so.
    Storm,
    /// Likewise, but it stops soon after the load does, so that a collapse ends with a report.
    Surge,
}

enum Fate {
    Saved,
    Refused,
    /// Its slot takes no more uploads. An earlier attempt may have been counted.
    Closed,
    /// Its slot closed before any copy came, so it is not counted.
    Late,
    Unknown,
}

impl TrueTime {
    /// Whether `slot`'s grace is over. Until then nothing excuses `refused`, since each upload has a token of its own.
    fn may_have_closed(&self, slot: Slot) -> bool {
        let is_over = |plan: &ClockPlan| slot < Slot::first_not_due(plan.at(real_ms() + SKEW_MS));
        match self {
            Self::Plan(plan) => is_over(plan),
            Self::File(path) => ClockPlan::read(path).is_ok_and(|plan| is_over(&plan)),
        }
    }
}

impl Load {
    /// The load of the thread numbered `thread`. The threads share out the fronts.
    pub fn new(
        collection: &Collection,
        scenario: &Scenario,
        workload: &Arc<Workload>,
        thread: usize,
        yesterday: u64,
        issuing: Option<&Issuing>,
        time: TrueTime,
    ) -> Result<Self> {
        let deployment = &collection.deployment;
        let mut fronts = if scenario.relay.is_used() { deployment.relays()? } else { deployment.fronts()? };
        let first = thread % fronts.len();
        fronts.swap(0, first);
        fronts[1..].shuffle(&mut rand::rng());
        let retries = match scenario.fault {
            Some(Fault::Outage) => Retries::Storm,
            _ if scenario.retrying => Retries::Surge,
            _ if scenario.whole_day => Retries::UntilSaved,
            _ => Retries::Few,
        };
        let (files, threads) = (transport::raise_file_limit(), scenario.cores.phones.len());
        let at_once = match scenario.mode {
            // Some descriptors are kept back for restarting the servers.
            Mode::Direct => files * 7 / 8 / threads,
            Mode::Pooled => Semaphore::MAX_PERMITS,
        };
        Ok(Self {
            whole: WholePhones::new(deployment, scenario, fronts.clone())?,
            pause: scenario.pause(),
            route: Route::new(scenario.mode, scenario.tls.dialer(deployment)?, fronts),
            fetcher: issuing.map(|issuing| issuing.fetcher(scenario)).transpose()?,
            relay: scenario.relay,
            at_once,
            retries,
            catalog: collection.catalog.clone(),
            time,
            slots: collection.slots,
            yesterday,
            traffic: Traffic::new(workload.clone(), deployment.trust()?, scenario)?,
        })
    }

    /// Has its phones pick any relay, and retry with a backoff until they are saved, as real ones do.
    pub fn with_backoff(self) -> Self {
        Self { retries: Retries::Backoff, route: self.route.wandering(), ..self }
    }

    pub async fn connect(self) -> Result<Rc<Ready>> {
        let Self {
            route,
            fetcher,
            whole,
            pause,
            relay,
            at_once,
            retries,
            catalog,
            time,
            slots,
            yesterday,
            traffic,
        } = self;
        route.call(&mut None, Call::Get(format!("/v1/view/{yesterday}"))).await?;
        let (turns, traffic, results) = (Semaphore::new(at_once), traffic.into(), Results::default().into());
        let gateway = catalog.borrow().current_offer(slots.start).and_then(|offer| offer.offer().gateway);
        Ok(Rc::new(Ready {
            route,
            fetcher,
            whole,
            pause,
            relay,
            gateway,
            turns,
            retries,
            catalog,
            time,
            slots,
            yesterday,
            traffic,
            results,
        }))
    }
}

impl Ready {
    /// Offers `share` of each of `phases` in turn, from `start`, and waits for the last check-in to end.
    pub async fn offer(self: Rc<Self>, start: Instant, phases: &[Phase], share: f64) -> Results {
        never_wait_to_be_woken();
        let cpu_at_start = thread_cpu_us();
        let end = start + Duration::from_secs_f64(phases.iter().map(|phase| phase.seconds).sum());
        let (mut check_ins, mut from, mut busiest) = (JoinSet::new(), start, 0.0);
        let fetches_each = self.fetcher.as_ref().map_or(0.0, |fetcher| fetcher.per_check_in);
        let is_bounded = matches!(self.retries, Retries::UntilSaved | Retries::Backoff);
        for Phase { rate, seconds } in phases {
            let cpu_before = thread_cpu_us();
            for due in arrivals(from, rate * share * (1.0 + fetches_each), *seconds) {
                wait_until(due).await;
                while is_bounded && check_ins.len() >= MOST_PERSISTING {
                    check_ins.join_next().await;
                }
                if rand::random_bool(fetches_each / (1.0 + fetches_each)) {
                    check_ins.spawn_local(self.clone().fetch_token(due));
                } else {
                    check_ins.spawn_local(self.clone().check_in(start, due, end));
                }
                if rand::random_bool(WHOLE_PHONES) && !self.pause.is_zero() {
                    check_ins.spawn_local(self.clone().whole_phone());
                }
                while check_ins.try_join_next().is_some() {}
            }
            busiest = f64::max(busiest, (thread_cpu_us() - cpu_before) / 1e6 / seconds);
            from += Duration::from_secs_f64(*seconds);
        }
        check_ins.join_all().await;
        Results { busiest, phones_us: thread_cpu_us() - cpu_at_start, ..self.results.take() }
    }

    async fn check_in(self: Rc<Self>, start: Instant, due: Instant, end: Instant) {
        let mut upload = None;
        let gives_up = self.retries == Retries::Few;
        let attempts = async {
            if matches!(self.retries, Retries::Backoff | Retries::Storm | Retries::Surge) {
                return self.persevere(start, due, &mut upload).await;
            }
            let _turn = self.turns.acquire().await;
            loop {
                let sent_before = upload.is_some();
                match self.attempt(&mut upload).await {
                    Ok(Fate::Saved) => return Fate::Saved,
                    Ok(Fate::Refused) if !sent_before && gives_up => return Fate::Refused,
                    Ok(fate @ (Fate::Closed | Fate::Late)) => return fate,
                    _ => sleep(RETRY_PAUSE).await,
                }
            }
        };
        let deadline = match self.retries {
            Retries::Few => due + self.pause + GIVE_UP_AFTER,
            Retries::Surge => end + GIVE_UP_AFTER,
            _ => Instant::now() + PATIENCE,
        };
        let fate = timeout_at(deadline.into(), attempts).await.unwrap_or(Fate::Unknown);
        self.record(start, due, &fate, upload.as_ref());
        if let (Fate::Saved, Some(upload)) = (fate, upload.filter(|_| rand::random_bool(LOST_RECEIPTS))) {
            sleep(RETRY_PAUSE).await;
            let is_denied = matches!(self.send_copy(&upload).await, Fate::Late);
            self.results.borrow_mut().wrongly_refused += u64::from(is_denied);
        }
    }

    async fn whole_phone(self: Rc<Self>) {
        let (_turn, now) = (self.turns.acquire().await, self.catalog.borrow().position().time());
        let outcome = timeout(GIVE_UP_AFTER, self.whole.first_check_in(now, self.fetcher.as_ref())).await;
        let outcome = outcome.unwrap_or_else(|elapsed| Err(elapsed.into()));
        self.results.borrow_mut().wronged_phones += u64::from(is_wronged(&outcome, &self.time));
        let outcome = match outcome {
            Ok(Outcome::Answered { verdict, .. }) => format!("{verdict:?}").to_lowercase(),
            Ok(outcome) => format!("{outcome:?}"),
            Err(why) => why.to_string(),
        };
        *self.results.borrow_mut().whole_phones.entry(outcome).or_default() += 1;
    }

    /// Attempts until one is saved. Nothing holds an attempt back on purpose, and the record says how late each began.
    async fn persevere(&self, start: Instant, first_due: Instant, upload: &mut Option<Sealed>) -> Fate {
        let (mut due, mut backoff) = (first_due, *BACKOFF.start());
        loop {
            let turn = self.turns.acquire().await;
            self.results.borrow_mut().attempts.note(start.elapsed(), due.elapsed());
            let pause = if upload.is_none() { self.pause } else { Duration::ZERO };
            let fate = timeout(ATTEMPT_TIMEOUT + pause, self.attempt(upload)).await;
            let failure = match fate.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(Fate::Saved) => {
                    if due > first_due {
                        self.results.borrow_mut().attempts.last_retry_saved = start.elapsed();
                    }
                    return Fate::Saved;
                }
                Ok(Fate::Refused) => "overloaded".into(),
                Ok(fate @ (Fate::Closed | Fate::Late)) => {
                    self.results.borrow_mut().attempts.note_failure("closed".into());
                    return fate;
                }
                Ok(Fate::Unknown) => "no receipt".into(),
                Err(error) => error.kind().to_string(),
            };
            self.results.borrow_mut().attempts.note_failure(failure);
            drop(turn);
            due = Instant::now() + backoff.mul_f64(rand::random());
            backoff = (2 * backoff).min(*BACKOFF.end());
            wait_until(due).await;
        }
    }

    fn record(&self, start: Instant, due: Instant, fate: &Fate, upload: Option<&Sealed>) {
        let results = &mut *self.results.borrow_mut();
        let fates = results.due_in((due - start).as_secs() as usize);
        let took = due.elapsed().saturating_sub(upload.map_or(Duration::ZERO, |_| self.pause));
        match (fate, upload) {
            (Fate::Saved, Some(upload)) => {
                fates.saved.add(took, 1);
                results.note_receipt(start.elapsed().saturating_sub(self.pause));
                results.tally.add(upload, true);
            }
            (Fate::Refused | Fate::Late, _) => fates.refused.add(took, 1),
            (_, upload) => {
                fates.unanswered += 1;
                upload.iter().for_each(|upload| results.tally.add(upload, false));
            }
        }
    }

    /// A phone asks the issuer for a token. It knows the key from its last check-in.
    async fn fetch_token(self: Rc<Self>, due: Instant) {
        let Some(fetcher) = &self.fetcher else { return };
        let fetch = async {
            let _turn = self.turns.acquire().await;
            let reply = fetcher.route.call(&mut None, fetcher.request()).await.ok()?;
            (reply.status == StatusCode::OK).then_some(())
        };
        let signed = timeout_at((due + GIVE_UP_AFTER).into(), fetch).await;
        let fetches = &mut self.results.borrow_mut().fetches;
        match signed {
            Ok(Some(())) => fetches.saved.add(due.elapsed(), 1),
            _ => fetches.unanswered += 1,
        }
    }

    /// A view and then the upload, or for a retry just the same upload.
    async fn attempt(&self, upload: &mut Option<Sealed>) -> io::Result<Fate> {
        let mut connection = None;
        let upload = match upload {
            Some(upload) => upload,
            None => match self.call(&mut connection, self.view_request()).await {
                Ok(view) if view.status == StatusCode::OK => {
                    let (counted, upload) = (Instant::now() + self.pause, upload.insert(self.seal()));
                    wait_until(counted).await;
                    upload
                }
                Ok(view) if says_come_back(&view) => return Ok(Fate::Refused),
                Err(error) if error.kind() == TURNED_AWAY => return Ok(Fate::Refused),
                _ => return Ok(Fate::Unknown),
            },
        };
        if !rand::random_bool(RACING_COPIES) {
            return self.send(&mut connection, upload).await;
        }
        // The copy may have been counted even if this one was turned away.
        let (fate, _) = tokio::join!(self.send(&mut connection, upload), self.send_copy(upload));
        fate.map(|fate| if matches!(fate, Fate::Refused) { Fate::Unknown } else { fate })
    }

    async fn send(&self, connection: &mut Option<Connection>, upload: &Sealed) -> io::Result<Fate> {
        let reply = self.call(connection, Call::upload(upload.bytes.clone())).await?;
        // After any other 503 the upload may have been counted.
        let never_passed_on = || reply.body.windows(12).any(|word| word == b"\"overloaded\"");
        if says_come_back(&reply) && never_passed_on() {
            return Ok(Fate::Refused);
        }
        let verdict = upload.receipt_key.check(&reply.body);
        self.results.borrow_mut().wrongly_refused +=
            u64::from(verdict == Some(Verdict::Refused) && !self.time.may_have_closed(upload.slot));
        Ok(match verdict {
            Some(Verdict::Saved) => Fate::Saved,
            Some(Verdict::Closed) => Fate::Closed,
            Some(Verdict::Refused) => Fate::Late,
            None => Fate::Unknown,
        })
    }

    /// Sends `upload` once more. In [`Mode::Direct`] that takes another connection.
    async fn send_copy(&self, upload: &Sealed) -> Fate {
        let fate = timeout(GIVE_UP_AFTER, self.send(&mut None, upload)).await;
        let fate = fate.ok().and_then(Result::ok).unwrap_or(Fate::Unknown);
        self.results.borrow_mut().duplicates += u64::from(matches!(fate, Fate::Saved));
        fate
    }

    fn view_request(&self) -> Call {
        Call::Get(format!("/v1/view/{}", self.yesterday + rand::random_range(0..SIZES_YESTERDAY)))
    }

    /// Makes `call`, encapsulated if the scenario says so.
    async fn call(&self, connection: &mut Option<Connection>, call: Call) -> io::Result<Reply> {
        let wraps =
            matches!((self.relay, &call), (Relay::Whole, _) | (Relay::Encapsulated, Call::Upload { .. }));
        if !wraps {
            return self.route.call(connection, call).await;
        }
        let key = self.gateway.expect("a cluster with a relay offers a gateway");
        let exchange = self.traffic.borrow_mut().exchange(key);
        let (sealed, exchange) = KeyConfig::of(key).encapsulate_with(&call.inner(), exchange);
        Ok(self.route.call(connection, Call::encapsulated(sealed)).await?.opened_by(&exchange))
    }

    fn seal(&self) -> Sealed {
        let (offer, slot) = {
            let catalog = self.catalog.borrow();
            let slot = Slot::at(catalog.position().time()).min(Slot(self.slots.end.0 - 1));
            (Arc::clone(catalog.current_offer(slot).expect("offers are logged a day ahead")), slot)
        };
        self.traffic.borrow_mut().next(&offer, slot)
    }
}

/// The moments of a Poisson process of `rate` a second.
pub(crate) fn arrivals(from: Instant, rate: f64, seconds: f64) -> impl Iterator<Item = Instant> {
    let gap = move || -(1.0 - rand::random::<f64>()).ln() / rate;
    let times = std::iter::successors(Some(gap()), move |at| Some(at + gap()));
    times.take_while(move |at| *at < seconds).map(move |at| from + Duration::from_secs_f64(at))
}

pub(crate) async fn wait_until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due.into()).await;
    }
}

fn says_come_back(reply: &Reply) -> bool {
    reply.status == StatusCode::SERVICE_UNAVAILABLE && reply.retry_after.is_some()
}

/// Whether no accident, and no overload, explains a whole phone's `outcome`.
fn is_wronged(outcome: &Result<Outcome>, time: &TrueTime) -> bool {
    match outcome {
        Ok(Outcome::Answered { verdict: Verdict::Saved, .. }) => false,
        Ok(Outcome::Answered { slot, .. }) => !time.may_have_closed(*slot),
        Ok(_) => true,
        Err(why) => why.downcast_ref::<Refusal>().is_some_and(|refusal| refusal.advice() == Advice::Report),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Slot = Slot(500_000);

    fn minutes_in(minutes: u64) -> TrueTime {
        TrueTime::Plan(ClockPlan::starting_now(SLOT.time() + 60 * minutes, 0.0))
    }

    #[test]
    fn a_refusal_is_wrong_until_the_grace_hour_is_over() {
        assert_eq!(
            [30, 61, 119, 120].map(|it| minutes_in(it).may_have_closed(SLOT)),
            [false, false, false, true]
        );
    }

    #[test]
    fn a_whole_phone_is_wronged_by_an_early_refusal_or_a_bad_proof_but_not_by_an_accident() {
        let answered = |verdict| Ok(Outcome::Answered { slot: SLOT, verdict });
        let outcomes = [
            answered(Verdict::Saved),
            answered(Verdict::Refused),
            Err(Refusal::Fork.into()),
            Err(io::Error::from(io::ErrorKind::TimedOut).into()),
        ];
        let wronged = |minutes| outcomes.each_ref().map(|outcome| is_wronged(outcome, &minutes_in(minutes)));
        assert_eq!([wronged(90), wronged(120)], [[false, true, true, false], [false, false, true, false]]);
    }
}
