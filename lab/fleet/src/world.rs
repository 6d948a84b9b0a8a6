//! What all the tasks of a run share.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use deployment::Deployment;
use ohttp_codec::KeyConfig;
use protocol::{CheckedJob, GroupId, Slot, Trust, Upload};
use rand::RngExt;
use tokio::sync::watch;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    accounts::Accounts,
    chance::Dice,
    handset::{Handsets, Sent},
    https::{Dialer, Line, Pool},
    meter::Meter,
    mirror::Mirror,
    pacing::Unanswered,
    population::Population,
    recorder::Recorder,
    served::Served,
    share::Share,
    stock::Stock,
    timeline::{Timeline, seconds},
    turnstile::Turnstile,
    workload::{Network, Workload},
};

/// How many uploads attackers remember.
const OVERHEARD: usize = 1024;

/// One run.
pub struct World {
    /// What is being run.
    pub workload: Workload,
    /// How much of it this process plays.
    pub share: Share,
    /// Its jobs, by their number in the history. The serial job is first.
    pub jobs: Vec<Arc<CheckedJob>>,
    /// Draws its phones and warnings.
    pub population: Population,
    /// Its phones' memories.
    pub handsets: Handsets,
    /// The tokens of those that have not had a turn yet.
    pub stock: Mutex<Stock>,
    /// Its clocks.
    pub timeline: Timeline,

    /// What it is run on.
    pub deployment: Deployment,
    /// The deployment's roots of trust.
    pub trust: Trust,
    /// The deployment's fronts.
    pub fronts: Vec<String>,
    /// What phones and attackers call in their place. Empty if the run is without a relay.
    pub relays: Vec<String>,
    /// The deployment's issuer, if it has one.
    pub accounts: Option<Accounts>,
    /// The deployment's ledger.
    pub mirror: watch::Sender<Mirror>,

    /// Carries check-ins, and nothing else, so that their bytes can be counted.
    pub check_ins: Dialer,
    /// Carries everything else.
    pub dialer: Dialer,
    /// One for each value of `network.connections` above 0.
    pub pools: BTreeMap<u32, Pool>,
    /// Every retry of a check-in goes through it.
    pub retries: Turnstile,
    /// The check-ins for which a paced clock waits.
    pub unanswered: Unanswered,
    /// Impostors' addresses, each with the share of attempts that it draws.
    pub detours: Mutex<Vec<(String, f64)>>,
    /// An even sample of all uploads so far.
    pub overheard: Mutex<Vec<Arc<Sent>>>,
    /// How many serial numbers this share has used.
    pub serials: AtomicU64,

    /// The history.
    pub recorder: Recorder,
    /// The figures.
    pub meter: Mutex<Meter>,
    /// What clients have been given so far.
    pub served: Served,
    /// Every task that sends uploads.
    pub senders: TaskTracker,
    /// Cancelled when the drain is over.
    pub drained: CancellationToken,
}

impl World {
    /// Runs `work` until it ends or the drain does.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.senders.spawn(self.drained.clone().run_until_cancelled_owned(work));
    }

    /// Whether the drain's time is up. A starved machine stops the senders seconds later, and what they sealed
    /// meanwhile would lie beyond the serial job.
    pub fn is_overdue(&self) -> bool {
        self.timeline.now_s() >= self.workload.deadline_s()
    }

    /// The groups that have not been drained.
    pub fn offered_groups(&self) -> Vec<GroupId> {
        let catalog = &self.mirror.borrow().catalog;
        let offer = catalog.current_offer(Slot::at(catalog.position().time()));
        offer.iter().flat_map(|offer| offer.keys()).map(|key| key.group).collect()
    }

    /// The figures.
    pub fn meter(&self) -> MutexGuard<'_, Meter> {
        self.meter.lock().unwrap()
    }

    /// Notes that the servers have sent a genuine receipt for `sent`.
    pub fn receipt_came(&self, sent: &Sent, is_saved: bool) {
        let key = Upload::parse(&sent.bytes).expect("a phone seals uploads").header.key;
        let group = self.mirror.borrow().catalog.key(&key).map(|(key, _)| key.group);
        let mut meter = self.meter();
        meter.receipt_came();
        if let Some(group) = group {
            meter.receipts.came(group, self.timeline.now_s());
            self.served.receipt_came(group, is_saved);
        }
    }

    /// A serial number that no upload has.
    pub fn serial(&self) -> u64 {
        self.share.nth(self.serials.fetch_add(1, Relaxed))
    }

    /// The fronts take turns, or the relays if there are any.
    pub fn entrance(&self, turn: usize) -> &str {
        &self.entrances()[turn % self.entrances().len()]
    }

    /// The relays, or else the fronts.
    pub fn entrances(&self) -> &[String] {
        if self.relays.is_empty() { &self.fronts } else { &self.relays }
    }

    /// A phone's line to that one of `servers` whose `turn` it is, or with `retry.failover_ms` to any that takes a connection.
    pub fn line_to_any<'a>(&self, dialer: &'a Dialer, servers: &'a [String], turn: usize) -> Line<'a> {
        let line = dialer.line(&servers[turn % servers.len()], self.timeout());
        let patience = seconds(self.workload.retry.failover_ms / 1000.0);
        if patience.is_zero() { line } else { line.failing_over(servers, patience) }
    }

    /// Whether that phone's app sends its uploads by Oblivious HTTP. Most do not, but both ways are to be tried.
    pub fn encapsulates(&self, phone: u32) -> bool {
        !self.relays.is_empty() && phone.is_multiple_of(8)
    }

    /// The gateway's key that is on offer, in a run with a relay.
    pub fn gateway(&self) -> Option<KeyConfig> {
        self.relays.first()?;
        self.mirror.borrow().as_it_was(Duration::ZERO)?.1.offer().gateway.map(KeyConfig::of)
    }

    /// How long a client waits for an answer.
    pub fn timeout(&self) -> Duration {
        seconds(self.workload.retry.timeout_ms / 1000.0)
    }

    /// A line of its own to a front or a relay, for what is no part of a check-in.
    pub fn line(&self, turn: usize) -> Line<'_> {
        self.dialer
            .line(self.entrance(turn), self.timeout())
            .wrapping(self.gateway().filter(|_| rand::random()))
    }

    /// What the network is like just now.
    pub fn network(&self) -> &Network {
        &self.workload.conditions(self.workload.phase_at(self.timeline.now_s())).network
    }

    /// The impostor that answers an attempt, if one does. It takes one draw whether there are any or not.
    pub fn detour(&self, dice: &mut Dice) -> Option<String> {
        let mut draw: f64 = dice.random();
        let detours = self.detours.lock().unwrap();
        let taken = detours.iter().find(|(_, share)| {
            draw -= share;
            draw < 0.0
        });
        taken.map(|(address, _)| address.clone())
    }

    /// Lets attackers see `sent`.
    pub fn overhear(&self, sent: &Arc<Sent>) {
        let mut sample = self.overheard.lock().unwrap();
        if sample.len() < OVERHEARD {
            sample.push(sent.clone());
        } else if let Some(place) =
            sample.get_mut(rand::random_range(0..=self.serials.load(Relaxed)) as usize)
        {
            *place = sent.clone();
        }
    }
}
