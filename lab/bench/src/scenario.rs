//! What is measured.

use std::time::Duration;

use anyhow::{Context, Result};
use fleet::{jobs::Jobs, workload::Workload};
use protocol::{Job, Slot};
use serde::{Deserialize, Serialize};

use crate::{Cores, Tls, examples, large_release};

/// The source of the jobs, and of how phones and warnings are distributed.
const PEAK: &str = include_str!("../../../workloads/peak.toml");

/// The least time for which a real phone counts, between the view and the upload.
const PAUSE: Duration = Duration::from_millis(800);
/// A relay is given no more check-ins than would fill its connections if each took this long.
const ROOM_FOR_SECONDS: f64 = 1.25;
/// Phones that retry may keep a connection, or wait for one, for this long in all.
const ROOM_FOR_RETRIES_SECONDS: f64 = 8.0;
/// A thread of phones with fewer new connections a second than this spends much of its time on waking.
const RATE_PER_THREAD: f64 = 1100.0;

/// The conditions of a measurement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scenario {
    /// How check-ins arrive.
    pub mode: Mode,
    /// Whether they go through a relay, and how.
    pub relay: Relay,
    /// What phones ask for when they open a connection.
    pub tls: Tls,
    /// Where servers and phones run.
    pub cores: Cores,
    /// Check-ins offered each second. `None` searches for the highest rate that holds the p99.
    pub rate: Option<f64>,
    /// How long the reported trial lasts.
    pub seconds: f64,
    /// How many such trials there are. Four in five must hold the p99.
    pub runs: usize,
    /// How long a stall lasts.
    pub stall: Duration,
    /// Whether phones back off and retry until they are saved, however many are doing so.
    pub retrying: bool,
    /// Real seconds in a simulated hour, and so between slot closes.
    pub hour_s: f64,
    /// Copies of each of the 20 jobs.
    pub job_copies: u32,
    /// How check-ins are spread over cohorts.
    pub keys: Keys,
    /// Whether there is one more job, with keys of 32 bytes, whose first release covers all the [`ids`](Self::ids).
    pub large_job: bool,
    /// Uploads that the trial's slots hold before it begins.
    pub ids: u64,
    /// What goes wrong.
    pub fault: Option<Fault>,
    /// Groups of three aggregators.
    pub groups: u8,
    /// Fronts.
    pub fronts: u8,
    /// Whether this is a whole fleet's day. The jobs are then the examples, and phones try until they are saved.
    pub whole_day: bool,
    /// Whether uploads need tokens.
    pub tokens: bool,
    /// For how many days a token is good.
    pub days_per_token: protocol::RunLength,
}

/// How phones reach the relay and the issuer, or without a relay the fronts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Each check-in and each fetch of a token on a new TCP and TLS connection, as real phones must.
    Direct,
    /// Over long-lived HTTP/2 connections, as from a CDN that ends the phones' own.
    Pooled,
}

/// What stands between phones and fronts. A relay shares the servers' cores, and [`Mode`] is then how phones reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Relay {
    /// Nothing.
    Off,
    /// A relay that serves the view, and forwards uploads in bundles.
    On,
    /// The same relay, but each upload goes by Oblivious HTTP, in a request of its own.
    Encapsulated,
    /// A relay that only forwards, as anyone's standard one does: the view is encapsulated too.
    Whole,
}

/// How check-ins are spread over cohorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Keys {
    /// As at the daily peak.
    Uneven,
    /// Every value of a dimension is as likely as any other.
    Even,
    /// All in one cohort.
    Hot,
}

/// What happens to the first group. Unless it says otherwise, each strikes a third of the way through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Fault {
    /// A follower is dead throughout.
    ReplicaDown,
    /// The busiest node is killed.
    KillLeader,
    /// It is frozen with its sockets open.
    PauseLeader,
    /// A follower restarts with an empty disk.
    WipeFollower,
    /// Every aggregator is frozen for a moment.
    StallAggregators,
    /// Every front is frozen for a moment.
    StallFronts,
    /// Every relay is frozen for a moment.
    StallRelays,
    /// Every aggregator is down for the second quarter of the trial, and phones retry every few seconds until saved.
    Outage,
}

impl Relay {
    /// Whether there is one.
    pub fn is_used(self) -> bool {
        self != Self::Off
    }
}

impl Scenario {
    /// How long a phone keeps its connection idle. A pooled one does that at the CDN, where no server sees it.
    pub(crate) fn pause(&self) -> Duration {
        if self.mode == Mode::Direct { PAUSE } else { Duration::ZERO }
    }

    /// As many as the open connections need, since each holds at most half its limit of open files.
    pub(crate) fn relays(&self) -> u8 {
        let each = transport::Limits::default().connections.min(transport::raise_file_limit() / 2);
        let open = self.rate.filter(|_| self.mode == Mode::Direct).unwrap_or(1.0) * ROOM_FOR_SECONDS;
        if self.relay.is_used() { (open / each as f64).ceil() as u8 } else { 0 }
    }

    /// A phone fetches one token for each run of days, and checks in on each of those days.
    pub(crate) fn fetches_per_check_in(&self) -> f64 {
        1.0 / f64::from(self.days_per_token.days())
    }

    /// How many threads and processes the phones need at `rate`. Each process has only so many open files.
    pub(crate) fn generators(&self, rate: f64) -> (usize, usize) {
        let cores = self.cores.phones.len();
        if self.mode == Mode::Pooled {
            return (cores, 1);
        }
        let (threads, seconds_open) = if self.retrying || self.fault == Some(Fault::Outage) {
            (cores, ROOM_FOR_RETRIES_SECONDS)
        } else {
            // Each thread keeps to one server, and all should get as many.
            let servers = if self.relay.is_used() { self.relays() } else { self.fronts };
            let needed = ((rate / RATE_PER_THREAD).ceil() as usize).next_multiple_of(servers.into());
            (needed.clamp(1, cores), ROOM_FOR_SECONDS)
        };
        (
            threads,
            ((rate * seconds_open / transport::raise_file_limit() as f64).ceil() as usize).clamp(1, threads),
        )
    }

    /// What a paired measurement compares this with: 20 jobs, no ids, and even keys in place of a hot cohort.
    pub(crate) fn control(&self) -> Self {
        let keys = if self.keys == Keys::Hot { Keys::Even } else { self.keys };
        Self { job_copies: 1, ids: 0, keys, ..self.clone() }
    }

    /// The jobs of a run of `workload` from the midnight `first`.
    pub(crate) fn jobs(&self, workload: &Workload, first: Slot) -> Result<Vec<Job>> {
        if self.whole_day {
            return examples::jobs(first);
        }
        // The first is the fleet's own job by serial number, which no real deployment has.
        let jobs = Jobs::compile(workload, first)?.planned.into_iter().skip(1).map(|planned| Ok(planned.job));
        jobs.chain(self.large_job.then(|| large_release::job(first))).collect()
    }

    /// The peak workload, with a fresh seed, bent to this scenario for a trial of `seconds`.
    pub(crate) fn workload(&self, seconds: f64) -> Result<Workload> {
        let mut file: toml::Table = PEAK.parse()?;
        let days = if self.whole_day || self.large_job { 1.0 } else { seconds / self.hour_s / 24.0 };
        let seed = rand::random::<u32>();
        file.extend(
            format!("seed = {seed}\ndays = {days:?}\nphase = [{{ duration_s = {seconds:?}, rate = 1 }}]")
                .parse::<toml::Table>()?,
        );
        if self.keys == Keys::Even {
            for dimension in array(&mut file, "dimension")?.iter_mut().filter_map(toml::Value::as_table_mut) {
                dimension.retain(|key, _| !["zipf", "weights"].contains(&key));
            }
        }
        for job in array(&mut file, "job")?.iter_mut().filter_map(toml::Value::as_table_mut) {
            job.insert("count".into(), self.job_copies.into());
        }
        Workload::parse(&file.to_string())
    }
}

fn array<'a>(file: &'a mut toml::Table, key: &str) -> Result<&'a mut Vec<toml::Value>> {
    file.get_mut(key)
        .and_then(toml::Value::as_array_mut)
        .with_context(|| format!("the workload has no {key}"))
}
