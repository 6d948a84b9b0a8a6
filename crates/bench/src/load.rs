//! Open-loop load from one thread. Arrivals are Poisson and never wait for the servers, and a check-in's latency
//! runs from when it was due, so a slow server or a slow generator both count against the result.

use std::{
    cell::RefCell,
    io,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use fleet::{
    https::{Call, Dialer},
    workload::Workload,
};
use hdrhistogram::Histogram;
use protocol::{Catalog, Slot, Slots, Verdict};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Semaphore, watch},
    task::JoinSet,
    time::{sleep, sleep_until, timeout_at},
};
use transport::StatusCode;

use crate::{
    Mode, Scenario,
    collection::Collection,
    cores::{never_wait_to_be_woken, thread_cpu_us},
    route::Route,
    tally::Tally,
    traffic::{Sealed, Traffic},
};

/// A check-in that has not been answered this long after it was due has failed.
pub(crate) const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// As many as a front allows on one connection.
const STREAMS: usize = 256;
/// Phones' last checkpoints are spread over this many sizes.
const SIZES_YESTERDAY: u64 = 50;

/// One thread's share of a trial.
pub(crate) struct Load {
    route: Route,
    /// The most check-ins in progress. Later ones wait, on the clock.
    at_once: usize,
    catalog: watch::Receiver<Catalog>,
    slots: Slots,
    yesterday: u64,
    traffic: Traffic,
}

/// What came of some load.
#[derive(Serialize, Deserialize)]
pub(crate) struct Results {
    pub offered: u64,
    /// Told at once to come back later, and so certainly not counted.
    pub refused: u64,
    /// In microseconds. A check-in that was not saved counts as [`GIVE_UP_AFTER`].
    #[serde(with = "as_counts")]
    pub latency: Histogram<u64>,
    /// Of refusals, likewise.
    #[serde(with = "as_counts")]
    pub refusal_latency: Histogram<u64>,
    /// How many uploads were saved in each millisecond.
    pub saved_by_ms: Vec<u32>,
    pub tally: Tally,
    /// The largest share of a core that any thread of the load used.
    pub busiest: f64,
}

/// Load with its connections open.
pub(crate) struct Ready {
    route: Route,
    turns: Semaphore,
    catalog: watch::Receiver<Catalog>,
    slots: Slots,
    yesterday: u64,
    traffic: RefCell<Traffic>,
    results: RefCell<Results>,
}

enum Fate {
    Saved,
    Refused,
    Unknown,
}

impl Load {
    /// The load of the thread numbered `thread`. The threads share out the fronts.
    pub fn new(
        collection: &Collection,
        scenario: &Scenario,
        workload: &Arc<Workload>,
        thread: usize,
        yesterday: u64,
    ) -> Result<Self> {
        let deployment = &collection.deployment;
        let mut fronts = deployment.fronts()?;
        let first = thread % fronts.len();
        fronts.swap(0, first);
        fronts[1..].shuffle(&mut rand::rng());
        let at_once = match scenario.mode {
            // A front gives at most half of its descriptors to connections, and ours are limited alike.
            Mode::Direct => transport::raise_file_limit().min(50_000) * 2 / 5 / scenario.cores.phones.len(),
            Mode::Pooled => STREAMS,
        };
        Ok(Self {
            route: Route::new(scenario.mode, Dialer::new(&*deployment.tls()?), fronts),
            at_once,
            catalog: collection.catalog.clone(),
            slots: collection.slots,
            yesterday,
            traffic: Traffic::new(workload.clone(), deployment.trust()?.digest(), scenario.hot)?,
        })
    }

    pub async fn connect(self) -> Result<Rc<Ready>> {
        let Self { route, at_once, catalog, slots, yesterday, traffic } = self;
        route.call(&mut None, Call::Get(format!("/v1/view/{yesterday}"))).await?;
        let (turns, traffic, results) = (Semaphore::new(at_once), traffic.into(), Results::new().into());
        Ok(Rc::new(Ready { route, turns, catalog, slots, yesterday, traffic, results }))
    }
}

impl Ready {
    /// Offers `rate` check-ins a second for `seconds` from `start`, and waits for the last to end.
    pub async fn offer(self: Rc<Self>, start: Instant, rate: f64, seconds: f64) -> Results {
        never_wait_to_be_woken();
        let (cpu_before, mut check_ins) = (thread_cpu_us(), JoinSet::new());
        let gap = || -(1.0 - rand::random::<f64>()).ln() / rate;
        for at in std::iter::successors(Some(gap()), |at| Some(at + gap())).take_while(|at| *at < seconds) {
            let due = start + Duration::from_secs_f64(at);
            if due > Instant::now() {
                sleep_until(due.into()).await;
            }
            check_ins.spawn_local(self.clone().check_in(start, due));
            while check_ins.try_join_next().is_some() {}
        }
        check_ins.join_all().await;
        Results {
            busiest: (thread_cpu_us() - cpu_before) / 1e6 / seconds,
            ..self.results.replace(Results::new())
        }
    }

    async fn check_in(self: Rc<Self>, start: Instant, due: Instant) {
        let mut upload = None;
        let attempts = async {
            let _turn = self.turns.acquire().await;
            for number in 0.. {
                match self.attempt(&mut upload).await {
                    Ok(Fate::Saved) => return Fate::Saved,
                    Ok(Fate::Refused) if number == 0 => return Fate::Refused,
                    _ => sleep(RETRY_PAUSE).await,
                }
            }
            Fate::Unknown
        };
        let fate = timeout_at((due + GIVE_UP_AFTER).into(), attempts).await.unwrap_or(Fate::Unknown);
        let (results, took) = (&mut *self.results.borrow_mut(), due.elapsed().as_micros() as u64);
        results.offered += 1;
        results.latency += if matches!(fate, Fate::Saved) { took } else { GIVE_UP_AFTER.as_micros() as u64 };
        match (fate, &upload) {
            (Fate::Saved, Some(upload)) => {
                results.note_saved(start.elapsed().as_millis() as usize, 1);
                results.tally.add(upload, true);
            }
            (Fate::Refused, _) => {
                results.refused += 1;
                results.refusal_latency += took;
            }
            (_, Some(upload)) => results.tally.add(upload, false),
            (_, None) => {}
        }
    }

    /// A view and then the upload, or for a retry just the same upload.
    async fn attempt(&self, upload: &mut Option<Sealed>) -> io::Result<Fate> {
        let (mut connection, mut reply) = (None, None);
        if upload.is_none() {
            let since = self.yesterday + rand::random_range(0..SIZES_YESTERDAY);
            let view = self.route.call(&mut connection, Call::Get(format!("/v1/view/{since}"))).await;
            // A front that is swamped hangs up before the handshake.
            let Ok(view) = view else { return Ok(Fate::Refused) };
            *upload = (reply.insert(view).status == StatusCode::OK).then(|| self.seal());
        }
        if let Some(upload) = upload {
            reply = Some(self.route.call(&mut connection, Call::upload(upload.bytes.clone())).await?);
        }
        let body = reply.expect("one request or the other was made").body;
        Ok(match upload.as_ref().and_then(|upload| upload.receipt_key.check(&body)) {
            Some(Verdict::Saved) => Fate::Saved,
            None if body.windows(12).any(|word| word == b"\"overloaded\"") => Fate::Refused,
            _ => Fate::Unknown,
        })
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

impl Results {
    pub fn new() -> Self {
        let (latency, refusal_latency) = (histogram(), histogram());
        Self {
            offered: 0,
            refused: 0,
            latency,
            refusal_latency,
            saved_by_ms: vec![],
            tally: Tally::default(),
            busiest: 0.0,
        }
    }

    pub fn absorb(&mut self, other: Self) {
        self.offered += other.offered;
        self.refused += other.refused;
        self.latency += other.latency;
        self.refusal_latency += other.refusal_latency;
        other.saved_by_ms.iter().enumerate().for_each(|(ms, saved)| self.note_saved(ms, *saved));
        self.tally.absorb(other.tally);
        self.busiest = self.busiest.max(other.busiest);
    }

    fn note_saved(&mut self, ms: usize, count: u32) {
        self.saved_by_ms.resize(self.saved_by_ms.len().max(ms + 1), 0);
        self.saved_by_ms[ms] += count;
    }
}

fn histogram() -> Histogram<u64> {
    Histogram::new(3).expect("three digits are allowed")
}

/// A histogram as its values, each with how often it came.
mod as_counts {
    use serde::{Deserializer, Serializer, de::Error};

    use super::*;

    pub fn serialize<S: Serializer>(histogram: &Histogram<u64>, to: S) -> Result<S::Ok, S::Error> {
        let counts = histogram.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()));
        counts.collect::<Vec<_>>().serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Histogram<u64>, D::Error> {
        let mut histogram = histogram();
        for (value, count) in Vec::deserialize(from)? {
            histogram.record_n(value, count).map_err(D::Error::custom)?;
        }
        Ok(histogram)
    }
}
