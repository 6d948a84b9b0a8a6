//! Phones with checkpoints of every age read the ledger through a cache, on the real clock.
//!
//! Each rate starts with an empty cache. Over one cache lifetime every URL then misses once, just as it does in each
//! later lifetime, so a run of that length shows the steady hit rate, and a shorter one shows less.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Instant};

use anyhow::{Context, Result, bail};
use deployment::Role;
use fleet::workload::Workload;
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use protocol::{Entry, Hash, View, decode, pick};
use serde::Serialize;
use tokio::{sync::Semaphore, task::JoinSet, time::timeout_at};
use transport::{Bytes, Client, Method};

use crate::{
    Scenario,
    collection::{ENTRIES_IN_A_DAY, PATIENCE},
    cores::{run_on, thread_cpu_us},
    load::{GIVE_UP_AFTER, arrivals, wait_until},
    nginx::{Nginx, OUTCOME},
    results::Fates,
    stage::Stage,
};

/// One thread's connections to the cache. Later phones wait, on the clock.
const CONNECTIONS: usize = 64;
const NGINX_WORKERS: usize = 4;

/// What phones at one rate asked of the cache, and what reached the ledger.
#[derive(Clone, Debug, Serialize)]
pub struct Reads {
    /// The rate of arrivals.
    pub phones_per_s: f64,
    /// The length of the log.
    pub log_entries: u64,
    /// The requests that nginx answered.
    pub requests: u64,
    /// The share of them that it answered from its cache.
    pub hit_share: f64,
    /// The rest, each second.
    pub front_requests_per_s: f64,
    /// Requests from anyone to all the ledger's replicas, each second.
    pub ledger_requests_per_s: f64,
    /// Phones that did not get all that they needed within five seconds.
    pub failed: u64,
    /// From scheduled arrival to a phone's last answer.
    pub p99_ms: f64,
    /// The share of its core that the busiest thread of phones used.
    pub phones_busy: f64,
}

/// One thread's phones.
struct Readers {
    cache: String,
    client: Client,
    connections: Semaphore,
    workload: Arc<Workload>,
    log_size: u64,
    seen: RefCell<Seen>,
}

#[derive(Default)]
struct Seen {
    requests: u64,
    hits: u64,
    fates: Fates,
}

/// Logs `days` of history, and then has phones read it at each of `rates` in turn.
pub async fn reads(
    scenario: &Scenario,
    rates: &[u32],
    days: u32,
    progress: &ProgressBar,
) -> Result<Vec<Reads>> {
    progress.set_message(format!("logging {days} days of history"));
    let workload = Arc::new(scenario.workload(scenario.seconds)?);
    let stage = Stage::set_up(scenario, &workload).await?;
    for _ in 1..days {
        stage.log_a_day().await?;
    }
    let mut all = Vec::new();
    for rate in rates {
        progress.set_message(format!("{rate}/s for {} s", scenario.seconds));
        all.push(read_at(&stage, scenario, &workload, f64::from(*rate)).await?);
    }
    stage.cluster.check_alive().map(|()| all)
}

async fn read_at(stage: &Stage, scenario: &Scenario, workload: &Arc<Workload>, rate: f64) -> Result<Reads> {
    let nginx = Nginx::start(&stage.deployment.fronts()?[0], NGINX_WORKERS).await?;
    let (cores, seconds, log_size) = (&scenario.cores.phones, scenario.seconds, stage.log_size());
    let (asked_before, start) = (ledger_requests(stage).await?, Instant::now());
    let threads = cores.iter().map(|core| {
        let (cache, workload, rate) = (nginx.address.clone(), workload.clone(), rate / cores.len() as f64);
        run_on(*core, async move || {
            let (client, connections) = (Client::plain(), Semaphore::new(CONNECTIONS));
            let readers =
                Rc::new(Readers { cache, client, connections, workload, log_size, seen: RefCell::default() });
            Ok((readers.offer(start, rate, seconds).await, thread_cpu_us() / 1e6 / seconds))
        })
    });
    let (mut seen, mut phones_busy) = (Seen::default(), 0.0);
    for (share, busy) in try_join_all(threads).await? {
        seen.absorb(&share);
        phones_busy = busy.max(phones_busy);
    }
    let asked = ledger_requests(stage).await? - asked_before;
    Ok(Reads {
        phones_per_s: rate,
        log_entries: log_size,
        requests: seen.requests,
        hit_share: seen.hits as f64 / seen.requests.max(1) as f64,
        front_requests_per_s: (seen.requests - seen.hits) as f64 / seconds,
        ledger_requests_per_s: asked as f64 / start.elapsed().as_secs_f64(),
        failed: seen.fates.unanswered,
        p99_ms: seen.fates.ms(0.99),
        phones_busy,
    })
}

async fn ledger_requests(stage: &Stage) -> Result<u64> {
    let replicas = stage.cluster.with_role(Role::Ledger);
    let counts = replicas.map(|replica| stage.metric(replica, "tally_ledger_requests_total"));
    Ok(try_join_all(counts).await?.into_iter().sum())
}

impl Readers {
    async fn offer(self: Rc<Self>, start: Instant, rate: f64, seconds: f64) -> Seen {
        let mut phones = JoinSet::new();
        for due in arrivals(start, rate, seconds) {
            wait_until(due).await;
            phones.spawn_local(self.clone().phone(due));
            while phones.try_join_next().is_some() {}
        }
        phones.join_all().await;
        self.seen.take()
    }

    async fn phone(self: Rc<Self>, due: Instant) {
        let outcome = timeout_at((due + GIVE_UP_AFTER).into(), self.read(self.last_checkpoint())).await;
        let fates = &mut self.seen.borrow_mut().fates;
        match outcome {
            Ok(Ok(())) => fates.saved.add(due.elapsed(), 1),
            _ => fates.unanswered += 1,
        }
    }

    /// Most phones were here 12 to 36 hours ago. The workload says how many are new, and how many were last here at
    /// any time in the log's history. Any size may be a phone's, though a real log grows several entries at a time.
    fn last_checkpoint(&self) -> u64 {
        let (shares, kind) = (&self.workload.ledger, rand::random::<f64>());
        if kind < shares.no_checkpoint {
            0
        } else if kind < shares.no_checkpoint + shares.old_checkpoint {
            rand::random_range(1..=self.log_size)
        } else {
            self.log_size.saturating_sub(ENTRIES_IN_A_DAY / 2 + rand::random_range(0..ENTRIES_IN_A_DAY))
        }
    }

    /// The view, and then the key that the phone picks unless the view has it. The view has all else that the phone
    /// lacks, since these jobs name no lists.
    async fn read(&self, since: u64) -> Result<()> {
        let _connection = self.connections.acquire().await;
        let view: View = decode(&self.get(&format!("/v1/view/{since}")).await?)?;
        let Entry::Offer(offer) = decode(&view.offer.entry)? else { bail!("the view has no offer") };
        let key = offer.keys[pick(&offer.keys, rand::random()).context("the offer has no key")?].id;
        if !view.entries.iter().any(|proven| Hash::leaf(&proven.entry) == key) {
            let size = view.checkpoint.lines().nth(1).context("the checkpoint has no size")?;
            self.get(&format!("/v1/entry/{key}/{size}")).await?;
        }
        Ok(())
    }

    async fn get(&self, path: &str) -> Result<Bytes> {
        let answer = self.client.call(Method::GET, &self.cache, path, Bytes::new(), PATIENCE).await?;
        let seen = &mut self.seen.borrow_mut();
        seen.requests += 1;
        seen.hits += u64::from(answer.headers.get(OUTCOME).is_some_and(|outcome| outcome == "HIT"));
        Ok(answer.ok()?.body)
    }
}

impl Seen {
    fn absorb(&mut self, other: &Self) {
        self.requests += other.requests;
        self.hits += other.hits;
        self.fates.absorb(&other.fates);
    }
}
