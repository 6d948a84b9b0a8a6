//! The tables of a workload file, with their defaults.

#![allow(missing_docs, reason = "each field is a key that `workloads/README.md` explains")]

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    #[serde(default = "integer::<1>")]
    pub seed: i64,
    pub phones: u32,
    #[serde(default = "number::<1>")]
    pub days: f64,
    #[serde(default = "number::<10>")]
    pub drain_s: f64,
    #[serde(default)]
    pub overtime_s: f64,
    // It gives a run the same evidence on a slow machine as on a fast one. It is off by default because a clock that
    // waits spares the servers every backlog. Turn it on where a test needs uploads and releases to judge. See
    // journal/bugs/ci2-the-clock-outran-the-servers.md.
    #[serde(default)]
    pub paced_s: f64,
    // It makes each kill a power cut, and so shows a missing sync, which a plain kill hides. It found two. It is off by
    // default because it hands every sync to the test, and rules out `slow-disk`. Turn it on to test what survives a
    // power cut. See journal/a-disk-that-loses-writes.md.
    #[serde(default)]
    pub kills_lose_unsynced: bool,
    #[serde(default)]
    pub between_sites_ms: f64,
    pub phase: Vec<Phase>,
    pub dimension: Vec<Dimension>,
    pub job: Vec<Job>,
    #[serde(default)]
    pub publish: Vec<Publish>,
    #[serde(default)]
    pub fault: Vec<Fault>,
    #[serde(default)]
    pub warnings: Warnings,
    #[serde(default)]
    pub network: Network,
    #[serde(default)]
    pub retry: Retry,
    #[serde(default)]
    pub clock: Clock,
    #[serde(default)]
    pub ledger: Ledger,
    #[serde(default)]
    pub tokens: Tokens,
    #[serde(default)]
    pub hostile: Hostile,
    #[serde(default)]
    pub analysts: Analysts,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub duration_s: f64,
    pub rate: f64,
    pub end_rate: Option<f64>,
    #[serde(default)]
    pub burst_s: f64,
    #[serde(default)]
    pub(super) pin: BTreeMap<String, Pin>,
    #[serde(default)]
    pub pin_share: f64,
    #[serde(default)]
    pub(super) warnings: toml::Table,
    #[serde(default)]
    pub(super) network: toml::Table,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "a pinned value must be an index from 0, or a name")]
pub(super) enum Pin {
    Index(u64),
    Name(String),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dimension {
    pub name: String,
    #[serde(default)]
    pub scope: Scope,
    pub cardinality: Option<u64>,
    pub values: Option<Vec<String>>,
    #[serde(default)]
    pub zipf: f64,
    pub weights: Option<Vec<f64>>,
    #[serde(default)]
    pub domains: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scope {
    Phone,
    #[default]
    Warning,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Job {
    #[serde(default = "count::<1>")]
    pub count: u32,
    pub group_by: Vec<String>,
    #[serde(default)]
    pub metric: Metric,
    #[serde(default = "number::<1>")]
    pub epsilon: f64,
    #[serde(default = "one_in::<100_000_000>")]
    pub delta: f64,
    pub budget_epsilon: Option<f64>,
    pub noise: Option<f64>,
    /// Makes it a sampled job, whose narrow cap is `max_count`.
    pub wide_count: Option<u32>,
    #[serde(default = "count::<50>")]
    pub k: u32,
    #[serde(default = "count::<4>")]
    pub max_cohorts: u32,
    #[serde(default = "count::<5>")]
    pub max_count: u32,
    #[serde(default = "number::<6>")]
    pub window_h: f64,
    #[serde(default)]
    pub start_h: f64,
    #[serde(default)]
    pub stagger_h: f64,
    pub lifetime_h: Option<f64>,
    // It takes the job's noise away, so that totals must match exactly. It is off by default because real jobs have
    // noise. Turn it on to catch a miscount that noise would hide. That gain was not measured. See
    // journal/history-checker.md.
    #[serde(default)]
    pub audit: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Metric {
    #[default]
    Warnings,
    Uploads,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publish {
    pub at_s: f64,
    pub kind: PublishKind,
    #[serde(default = "number::<1>")]
    pub adopt: f64,
    #[serde(default = "number::<24>")]
    pub adopt_h: f64,
    #[serde(default = "yes")]
    pub logged: bool,
    #[serde(default = "yes")]
    pub endorsed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PublishKind {
    Model,
    Aggregator,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub action: Action,
    pub role: Role,
    #[serde(default)]
    pub group: u8,
    #[serde(default = "count::<1>")]
    pub site: u32,
    #[serde(default)]
    pub when: When,
    #[serde(default = "count::<1>")]
    pub count: u32,
    #[serde(default = "number::<5>")]
    pub for_s: f64,
    #[serde(default = "number::<10>")]
    pub age_s: f64,
    #[serde(default = "one_in::<10>")]
    pub share: f64,
    // It keeps a wipe or a restore within a minority of disks, so that the judge excuses no loss. It is off by default
    // so that a written fault does just what it says. Turn it on where faults overlap. That gain was not measured. See
    // journal/fault-campaign.md.
    #[serde(default)]
    pub spare_majority: bool,
    #[serde(default = "number::<450>")]
    pub sync_ms: f64,
    #[serde(default = "number::<2>")]
    pub mib_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Kill,
    Pause,
    Isolate,
    SlowDisk,
    WipeDisk,
    RestoreOldDisk,
    KillAll,
    StaleView,
    ForkView,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    AggregatorLeader,
    AggregatorFollower,
    Aggregator,
    LedgerLeader,
    LedgerFollower,
    Ledger,
    Witness,
    Front,
    Issuer,
    Relay,
    Site,
    All,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum When {
    #[default]
    Time,
    Release,
    Settled,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Warnings {
    pub zero_share: f64,
    pub alpha: f64,
    pub max: u32,
}

impl Default for Warnings {
    fn default() -> Self {
        Self { zero_share: 0.8, alpha: 1.8, max: 200 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub connections: u32,
    pub rtt_ms: f64,
    pub lost_request: f64,
    pub lost_upload: f64,
    pub lost_ack: f64,
    pub duplicate: f64,
    pub late: f64,
    pub late_h: f64,
    pub slow: f64,
    pub slow_s: f64,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            connections: 0,
            rtt_ms: 0.0,
            lost_request: 0.0,
            lost_upload: 0.0,
            lost_ack: 0.0,
            duplicate: 0.0,
            late: 0.0,
            late_h: 12.0,
            slow: 0.0,
            slow_s: 1.0,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retry {
    pub timeout_ms: f64,
    pub attempts: u32,
    pub backoff_ms: f64,
    pub backoff_max_ms: f64,
    pub jitter: f64,
    pub late: f64,
    pub late_h: f64,
    // Phones then send an unanswered upload twice more within one attempt, as the SDK does. It is off by default, so that
    // `attempts` and the pauses above are all the retries that a workload has. Turn it on to measure what real phones
    // lose. See journal/days-lost.md for what it gains.
    pub at_once: bool,
    // Phones then dial the next server when one takes no connection in this time, as the SDK does. It is off by default, so
    // that each attempt is one connection. Turn it on to time the loss of a site. See journal/regions.md.
    pub failover_ms: f64,
}

impl Default for Retry {
    fn default() -> Self {
        Self {
            timeout_ms: 2000.0,
            attempts: 10,
            backoff_ms: 200.0,
            backoff_max_ms: 4000.0,
            jitter: 1.0,
            late: 0.0,
            late_h: 8.0,
            at_once: false,
            failover_ms: 0.0,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clock {
    pub skewed: f64,
    pub skew_h: f64,
}

impl Default for Clock {
    fn default() -> Self {
        Self { skewed: 0.0, skew_h: 24.0 }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ledger {
    pub history: u32,
    pub past_days: u32,
    pub old_checkpoint: f64,
    pub no_checkpoint: f64,
    pub poll_rate: f64,
}

impl Default for Ledger {
    fn default() -> Self {
        Self { history: 100, past_days: 0, old_checkpoint: 0.0, no_checkpoint: 0.0, poll_rate: 0.0 }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tokens {
    pub unstocked: f64,
}

impl Default for Tokens {
    /// A phone fetches once in a run of days, so this gives the issuer its real share of the load.
    fn default() -> Self {
        Self { unstocked: 1.0 / f64::from(protocol::RunLength::DEFAULT.days()) }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Hostile {
    pub rate: f64,
    pub kinds: Vec<Attack>,
}

impl Default for Hostile {
    fn default() -> Self {
        use Attack::*;
        Self {
            rate: 0.0,
            kinds: vec![Garbage, Truncated, Oversized, BitFlip, UnknownJob, Stall, Replay, OverBounds],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Attack {
    Garbage,
    Truncated,
    Oversized,
    BitFlip,
    UnknownJob,
    Stall,
    Replay,
    OverBounds,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Analysts {
    pub rate: f64,
    pub racers: u32,
    pub early: f64,
}

impl Default for Analysts {
    fn default() -> Self {
        Self { rate: 1.0, racers: 1, early: 0.0 }
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

// Serde takes a field's default only from a function.

fn count<const N: u32>() -> u32 {
    N
}

fn integer<const N: i64>() -> i64 {
    N
}

fn number<const N: u32>() -> f64 {
    N.into()
}

fn one_in<const N: u32>() -> f64 {
    1.0 / f64::from(N)
}

fn yes() -> bool {
    true
}
