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
    https::{Call, Connection, Dialer, Reply},
    workload::Workload,
};
use oblivious::KeyConfig;
use protocol::{Catalog, PublicKey, Slot, Slots, Verdict};
use rand::seq::SliceRandom;
use tokio::{
    sync::{Semaphore, watch},
    task::JoinSet,
    time::{sleep, sleep_until, timeout_at},
};
use transport::StatusCode;

use crate::{
    Mode, Relay, Scenario,
    collection::Collection,
    cores::{never_wait_to_be_woken, thread_cpu_us},
    results::Results,
    route::{Route, TURNED_AWAY},
    traffic::{Sealed, Traffic},
};

/// A check-in that has not been answered this long after it was due has failed.
pub(crate) const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Phones' last checkpoints are spread over this many sizes.
const SIZES_YESTERDAY: u64 = 50;

/// One thread's share of a trial.
pub(crate) struct Load {
    route: Route,
    relay: Relay,
    /// The most check-ins in progress. Later ones wait, on the clock.
    at_once: usize,
    catalog: watch::Receiver<Catalog>,
    slots: Slots,
    yesterday: u64,
    traffic: Traffic,
}

/// A stretch of load at one rate.
#[derive(Clone, Copy)]
pub(crate) struct Phase {
    /// Check-ins a second.
    pub rate: f64,
    pub seconds: f64,
}

/// Load with its connections open.
pub(crate) struct Ready {
    route: Route,
    relay: Relay,
    gateway: Option<PublicKey>,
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
        let mut fronts = if scenario.relay.is_used() { deployment.relays()? } else { deployment.fronts()? };
        let first = thread % fronts.len();
        fronts.swap(0, first);
        fronts[1..].shuffle(&mut rand::rng());
        let at_once = match scenario.mode {
            // A front gives at most half of its descriptors to connections, and ours are limited alike.
            Mode::Direct => transport::raise_file_limit().min(50_000) * 2 / 5 / scenario.cores.phones.len(),
            Mode::Pooled => Semaphore::MAX_PERMITS,
        };
        Ok(Self {
            route: Route::new(scenario.mode, Dialer::new(&*deployment.tls()?), fronts),
            relay: scenario.relay,
            at_once,
            catalog: collection.catalog.clone(),
            slots: collection.slots,
            yesterday,
            traffic: Traffic::new(workload.clone(), deployment.trust()?.digest(), scenario.keys)?,
        })
    }

    pub async fn connect(self) -> Result<Rc<Ready>> {
        let Self { route, relay, at_once, catalog, slots, yesterday, traffic } = self;
        route.call(&mut None, Call::Get(format!("/v1/view/{yesterday}"))).await?;
        let (turns, traffic, results) = (Semaphore::new(at_once), traffic.into(), Results::default().into());
        let gateway = catalog.borrow().current_offer(slots.start).and_then(|offer| offer.offer().gateway);
        Ok(Rc::new(Ready { route, relay, gateway, turns, catalog, slots, yesterday, traffic, results }))
    }
}

impl Ready {
    /// Offers `share` of each of `phases` in turn, from `start`, and waits for the last check-in to end.
    pub async fn offer(self: Rc<Self>, start: Instant, phases: &[Phase], share: f64) -> Results {
        never_wait_to_be_woken();
        let (mut check_ins, mut from, mut busiest) = (JoinSet::new(), start, 0.0);
        for Phase { rate, seconds } in phases {
            let cpu_before = thread_cpu_us();
            for due in arrivals(from, rate * share, *seconds) {
                wait_until(due).await;
                check_ins.spawn_local(self.clone().check_in(start, due));
                while check_ins.try_join_next().is_some() {}
            }
            busiest = f64::max(busiest, (thread_cpu_us() - cpu_before) / 1e6 / seconds);
            from += Duration::from_secs_f64(*seconds);
        }
        check_ins.join_all().await;
        Results { busiest, ..self.results.take() }
    }

    async fn check_in(self: Rc<Self>, start: Instant, due: Instant) {
        let mut upload = None;
        let attempts = async {
            let _turn = self.turns.acquire().await;
            loop {
                let sent_before = upload.is_some();
                match self.attempt(&mut upload).await {
                    Ok(Fate::Saved) => return Fate::Saved,
                    Ok(Fate::Refused) if !sent_before => return Fate::Refused,
                    _ => sleep(RETRY_PAUSE).await,
                }
            }
        };
        let fate = timeout_at((due + GIVE_UP_AFTER).into(), attempts).await.unwrap_or(Fate::Unknown);
        let results = &mut *self.results.borrow_mut();
        let fates = results.due_in((due - start).as_secs() as usize);
        match (fate, &upload) {
            (Fate::Saved, Some(upload)) => {
                fates.saved.add(due.elapsed(), 1);
                results.note_receipt(start.elapsed());
                results.tally.add(upload, true);
            }
            (Fate::Refused, _) => fates.refused.add(due.elapsed(), 1),
            (_, upload) => {
                fates.unanswered += 1;
                upload.iter().for_each(|upload| results.tally.add(upload, false));
            }
        }
    }

    /// A view and then the upload, or for a retry just the same upload.
    async fn attempt(&self, upload: &mut Option<Sealed>) -> io::Result<Fate> {
        let mut connection = None;
        let upload = match upload {
            Some(upload) => upload,
            None => {
                let since = self.yesterday + rand::random_range(0..SIZES_YESTERDAY);
                match self.call(&mut connection, Call::Get(format!("/v1/view/{since}"))).await {
                    Ok(view) if view.status == StatusCode::OK => upload.insert(self.seal()),
                    Ok(view) if says_come_back(&view) => return Ok(Fate::Refused),
                    Err(error) if error.kind() == TURNED_AWAY => return Ok(Fate::Refused),
                    _ => return Ok(Fate::Unknown),
                }
            }
        };
        let reply = self.call(&mut connection, Call::upload(upload.bytes.clone())).await?;
        // After any other 503 the upload may have been counted.
        let never_passed_on = || reply.body.windows(12).any(|word| word == b"\"overloaded\"");
        Ok(if says_come_back(&reply) && never_passed_on() {
            Fate::Refused
        } else if upload.receipt_key.check(&reply.body) == Some(Verdict::Saved) {
            Fate::Saved
        } else {
            Fate::Unknown
        })
    }

    /// Makes `call`, encapsulated if the scenario says so.
    async fn call(&self, connection: &mut Option<Connection>, call: Call) -> io::Result<Reply> {
        let wraps = matches!((self.relay, &call), (Relay::Whole, _) | (Relay::On, Call::Upload { .. }));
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
