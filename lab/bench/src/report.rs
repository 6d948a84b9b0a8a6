//! What is reported.

use std::{collections::BTreeMap, time::Duration};

use deployment::Role;
use serde::Serialize;

use crate::{Event, Floor, Processor, Relay, Storm, Tls, results::Results};

/// The result of one scenario.
#[derive(Clone, Debug, Serialize)]
pub struct Measured {
    /// Of the full-length trials at the last rate, the one with the median p99.
    #[serde(flatten)]
    pub trial: Trial,
    /// Whether check-ins went through a relay. Its CPU is then part of every total, though another party would pay it.
    pub relay: bool,
    /// How they did.
    pub relay_variant: Relay,
    /// For how many days a token was good. The issuer's cost falls in proportion.
    pub days_per_token: u32,
    /// What the phones asked for in their handshakes.
    pub tls: Tls,
    /// What the servers ran on.
    pub processor: Processor,
    /// The cores that all the servers shared.
    pub server_cores: usize,
    /// `checkins_per_s` over `server_cores`.
    pub checkins_per_s_per_core: f64,
    /// The work that no design can avoid.
    pub floor_us: f64,
    /// The same, in its parts.
    pub floor_us_by_part: Floor,
    /// `cpu_us_per_checkin` over `floor_us`.
    pub ratio: f64,
    /// What a real phone that was last seen a day ago spends.
    pub phone: PhoneCost,
    /// Every trial of the search, in order: the rate offered and its p99 in milliseconds.
    pub tried: Vec<(f64, f64)>,
}

/// The cost of one check-in to a phone.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PhoneCost {
    /// Paths and bodies, both ways. HTTP's headers add about 300.
    pub bytes: usize,
    /// Above TLS.
    pub round_trips: u32,
    /// In the phone library, with nothing remembered but what it had stored.
    pub cpu_us: f64,
}

/// What one trial showed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Trial {
    /// Whether uploads carried tokens.
    pub tokens: bool,
    /// The rate of arrivals.
    pub offered_per_s: f64,
    /// Check-ins saved each second, until the last receipt.
    pub checkins_per_s: f64,
    /// From scheduled arrival to receipt. A check-in that was not saved counts as five seconds.
    pub p50_ms: f64,
    /// Likewise.
    pub p99_ms: f64,
    /// Likewise.
    pub max_ms: f64,
    /// The highest p99 of the check-ins that were due in any one second.
    pub worst_second_p99_ms: f64,
    /// The p99 of those that were due in each second.
    pub p99_ms_by_s: Vec<f64>,
    /// How many of those were not saved.
    pub unsaved_by_s: Vec<u64>,
    /// The checkpoints and closes that fell while load was offered.
    pub events: Vec<Event>,
    /// The longest time without a receipt.
    pub longest_gap_ms: usize,
    /// Check-ins that were saved.
    pub saved: u64,
    /// Check-ins that were told to come back later.
    pub refused: u64,
    /// Check-ins that got neither answer.
    pub unanswered: u64,
    /// If phones back off and retry: the attempts that failed, by reason.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub failed_attempts: BTreeMap<String, u64>,
    /// Uploads that were sent twice, and answered `saved` both times. The releases must count each once.
    pub duplicates: u64,
    /// Tokens that the issuer signed meanwhile.
    pub fetches: u64,
    /// The p99 of those fetches. One that got no signature counts as five seconds.
    pub fetch_p99_ms: f64,
    /// All the busy time of the servers' cores, from the first arrival to the last release.
    pub cpu_us_per_checkin: f64,
    /// The same without the relay, which another party runs.
    pub operator_us_per_checkin: f64,
    /// The same, by role. `other` is the kernel's own threads, and anything else that ran on those cores.
    pub cpu_us_by_role: BTreeMap<&'static str, f64>,
    /// The share of the servers' cores that the machine's host took away. Above 0.01, a p99 says little.
    pub stolen: f64,
    /// Released numbers that had to match the tally exactly, and did. The rest were within their noise.
    pub exact_numbers: u64,
    /// From the last close in the ledger to having read every release.
    pub close_to_release_ms: u64,
    /// The most cohorts in any release.
    pub most_cohorts_released: usize,
    /// Entries that the ledger gained, from the first arrival to the last release.
    pub ledger_entries: u64,
    /// How long a wiped replica took to vote again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rejoin_s: Option<f64>,
    /// Only after an outage.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub storm: Option<Storm>,
    /// The most memory that any aggregator held.
    pub replica_peak_mb: u64,
    /// The most memory that any front held.
    pub front_peak_mb: u64,
    /// The share of its core that the busiest thread of phones used. Near 1, the phones were the limit.
    pub phones_busy: f64,
    /// What the load generator spent on each check-in.
    pub phones_us_per_checkin: f64,
    /// How many of the whole phones, which verify all that they read, had each outcome.
    pub whole_phones: BTreeMap<String, u64>,
    /// The most memory that any relay held.
    pub relay_peak_mb: u64,
    /// Releases that were read while the load went on.
    pub releases_under_load: usize,
}

impl Trial {
    pub(crate) fn of(
        results: &Results,
        rate: f64,
        seconds: f64,
        cpu: BTreeMap<&'static str, Duration>,
    ) -> Self {
        let all = results.during(0..usize::MAX);
        let saved = all.saved.count();
        let each = |used: Duration| used.as_secs_f64() * 1e6 / saved.max(1) as f64;
        let p99_ms_by_s: Vec<_> = results.by_second.iter().map(|fates| fates.ms(0.99)).collect();
        let operators = cpu.iter().filter(|(role, _)| **role != Role::Relay.name());
        Self {
            offered_per_s: rate,
            checkins_per_s: (saved as f64 / seconds.max(results.saved_by_ms.len() as f64 / 1e3)).round(),
            p50_ms: all.ms(0.5),
            p99_ms: all.ms(0.99),
            max_ms: all.ms(1.0),
            worst_second_p99_ms: p99_ms_by_s.iter().copied().fold(0.0, f64::max),
            p99_ms_by_s,
            unsaved_by_s: results.by_second.iter().map(|it| it.refused.count() + it.unanswered).collect(),
            longest_gap_ms: results.longest_gap_ms(),
            saved,
            refused: all.refused.count(),
            unanswered: all.unanswered,
            duplicates: results.duplicates,
            fetches: results.fetches.saved.count(),
            fetch_p99_ms: results.fetches.ms(0.99),
            cpu_us_per_checkin: each(cpu.values().sum()),
            operator_us_per_checkin: each(operators.map(|(_, used)| used).sum()),
            cpu_us_by_role: cpu.into_iter().map(|(role, used)| (role, each(used))).collect(),
            failed_attempts: results.attempts.failures.clone(),
            phones_busy: results.busiest,
            phones_us_per_checkin: results.phones_us / saved.max(1) as f64,
            whole_phones: results.whole_phones.clone(),
            ..Self::default()
        }
    }
}
