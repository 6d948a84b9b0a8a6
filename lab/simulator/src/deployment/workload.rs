//! The shape of a deployment and the load on it, drawn from the seed.

use std::{fmt, time::Duration};

use anyhow::Result;
use deployment::Shape;
use fleet::Workload;
use rand::RngExt;

use super::mixes;
use crate::{Choices, Scenario, faults::Round, kernel::Random, pick};

/// How long phones check in, in simulated seconds.
const LOAD_S: u32 = 32;

/// The same in a storm.
const STORM_LOAD_S: u32 = 14;

/// The same in a long deployment, which has time for a sick minority, a slow restore and some shorter rounds.
const LONG_LOAD_S: u32 = 400;

/// The same if a deployment with tokens is upgraded. Its new build serves only from the day after tomorrow.
const UPGRADE_LOAD_S: u32 = 96;

/// What one run deploys and plays.
pub struct Setting {
    pub shape: Shape,
    /// Whether a long run has a slow refill on its agenda.
    pub refills_slowly: bool,
    pub workload: Workload,
    days: f64,
    pub upgrades: bool,
    /// Whether segments' keepers run apart from the witnesses.
    pub has_own_keepers: bool,
    pub rounds: &'static [Round],
    /// No fault begins this close to the end of the load, so that receipts can be seen to resume.
    pub calm: Duration,
}

impl Setting {
    pub fn draw(scenario: Scenario, choices: Choices, random: &mut Random) -> Result<Self> {
        let (is_long, must_upgrade) = (scenario == Scenario::LongDeployment, scenario == Scenario::Upgrade);
        let is_storm = scenario == Scenario::Storm;
        let mut shape = Shape {
            groups: if must_upgrade { 1 } else { pick(random, &[1, 1, 2]) },
            replicas: pick(random, &[3, 3, 3, 5]),
            fronts: pick(random, &[1, 2]),
            tokens: random.random_ratio(1, 4)
                || must_upgrade
                || choices.round == Some(Round::IssuerPowerCuts),
            relays: pick(random, &[0, 1]),
        };
        if is_storm {
            let (groups, replicas) = pick(random, &[(1, 3), (1, 3), (1, 3), (1, 3), (1, 5), (2, 3)]);
            shape = Shape { groups, replicas, tokens: false, relays: 0, ..shape };
        }
        let refills_slowly = pick(random, &[true, true, false]);
        // From slots that outlast a restart, to runs that cross midnight. A long run sees keys erased and logs purged.
        let days = match scenario {
            Scenario::LongDeployment => pick(random, &[3.0, 4.0, 6.0]),
            Scenario::Storm => pick(random, &[0.08, 0.2, 0.4]),
            _ => pick(random, &[0.1, 0.25, 0.5, 1.25]),
        };
        let upgrades = !is_long && (random.random_ratio(1, 6) || must_upgrade);
        let (days, load_s) = match is_long {
            true => (days, LONG_LOAD_S),
            false if upgrades && shape.tokens => (3.75, UPGRADE_LOAD_S),
            false if is_storm => (days, STORM_LOAD_S),
            false => (days, LOAD_S),
        };
        let window_h = match days {
            ..1.0 => 1,
            _ if is_long => pick(random, &[3, 24, 48]),
            _ => 3,
        };
        // So many for each group that two seconds never pass without one by chance.
        let rate = 10 * u32::from(shape.groups);
        // In a long run, each phone comes back on most days.
        let phones = if is_long { (1.25 * f64::from(rate * load_s) / days) as u32 } else { 2000 };
        let upgrade =
            format!("{{ at_s = {}, kind = 'aggregator' }}", random.random_range(1..LOAD_S.min(load_s) / 2));
        let workload = Workload::parse(&format!(
            "seed = {seed}
             phones = {phones}
             days = {days}
             drain_s = {drain_s}
             phase = [{{ duration_s = {load_s}, rate = {rate} }}]
             network = {{ lost_ack = 0.05, duplicate = 0.1, late = 0.3, late_h = {late_h} }}
             ledger = {{ history = 4 }}
             analysts = {{ rate = 1, racers = 2 }}
             hostile = {{ rate = {attacks}, kinds = ['replay'] }}
             dimension = [{{ name = 'region', scope = 'phone', cardinality = 3, zipf = 1.2 }}]
             job = [{{ group_by = ['region'], metric = 'uploads', k = 2, max_cohorts = 1, window_h = {window_h} }}]
             publish = [{publish}]
             fault = [{{ at_s = {lie_at_s}, action = '{lie}', role = 'front', age_s = {lie_age_s} }}]",
            seed = random.random::<u32>(),
            drain_s = if is_storm { 1 } else { 4 },
            late_h = pick(random, &[0.25, 1.0, 4.0]),
            // With tokens, some of these ask the issuer twice, or spend a token twice.
            attacks = if shape.tokens { 6 } else { 1 },
            // An impostor shows some phones an old log, or a forked one.
            lie = pick(random, &["stale-view", "fork-view"]),
            lie_at_s = random.random_range(1..load_s - 8),
            lie_age_s = random.random_range(1..20),
            publish = if upgrades { &upgrade } else { "" },
        ))?;
        let has_own_keepers = random.random_ratio(1, 3);
        let (rounds, calm) = (mixes::of(scenario), Duration::from_secs(if is_storm { 2 } else { 8 }));
        Ok(Self { shape, refills_slowly, workload, days, upgrades, has_own_keepers, rounds, calm })
    }

    /// For how long a receipt may go without a mark in the ledger: ten minutes of the protocol's time, and a second to log it.
    pub fn unmarked_for(&self) -> Duration {
        Duration::from_secs_f64(self.workload.hour_s() / 6.0 + 1.0)
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Shape { groups, replicas, fronts, tokens, relays, .. } = self.shape;
        write!(f, "{groups}×{replicas} aggregators, {fronts} fronts, {} days", self.days)?;
        let extras = [
            (tokens, "tokens"),
            (relays > 0, "a relay"),
            (self.upgrades, "an upgrade"),
            (self.has_own_keepers, "keepers"),
        ];
        extras.iter().filter(|(has, _)| *has).try_for_each(|(_, extra)| write!(f, ", {extra}"))
    }
}
