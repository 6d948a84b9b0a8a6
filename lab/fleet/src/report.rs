//! What a run comes to.

use std::{collections::BTreeMap, fmt};

use anyhow::{Result, anyhow, ensure};
use checker::{Accuracy, Cohorts, ErrorSizes, Judgement};
use serde::Serialize;

use crate::{
    faults::FaultReport,
    footprint::Footprint,
    meter::{CheckIns, Counts, Spread},
    recovery::Gap,
};

/// The outcome of a run. `workloads/README.md` explains each figure.
#[derive(Serialize)]
pub struct Report {
    /// The judge found no promise broken, and no node ended without being told to. `None` for one share of a
    /// run, which cannot be judged alone.
    pub ok: Option<bool>,
    /// Whether uploads needed tokens.
    pub tokens: bool,
    /// Whether phones went through a relay.
    pub relay: bool,
    /// Of all the phases.
    #[serde(flatten)]
    pub check_ins: CheckInReport,
    /// Of each.
    pub phases: Vec<CheckInReport>,
    /// Check-ins whose events neither counted nor are still held for a later upload. `None` for one share of a run.
    pub days_lost: Option<u64>,
    /// Those whose events are still held, and have been for under two days without a fault.
    pub days_held: Option<u64>,
    /// Attempts that got no receipt, by reason, whether or not a later one did.
    pub failed_attempts: Counts,
    /// The longest time in which phones were waiting and no receipt came.
    pub longest_stall_ms: f64,
    /// Each time that a group gave no receipt for 0.1 s or more.
    pub gaps: Vec<Gap>,
    /// The longest that one of them went on while no fault held any node.
    pub slowest_recovery_ms: f64,
    /// When the last check-in ended that had taken over two seconds, injected time aside; or 0.
    pub backlog_cleared_s: f64,
    /// When each group gave its last receipt, be it in the drain.
    pub last_receipt_s: Vec<Option<f64>>,
    /// What nodes were still waiting for, long after the last fault, or which group left phones waiting for good.
    pub unhealed: Option<String>,
    /// The last gap of each such group, for a caller that strikes with faults of its own.
    #[serde(skip)]
    pub silences: Vec<Gap>,
    /// Memory and disk, from start to end.
    pub footprint: Vec<Footprint>,
    /// From the end of a window's grace until an analyst had its numbers.
    pub release_delay_ms: Spread,
    /// Sent and received by phones checking in, with TLS and retries.
    pub bytes_per_checkin: f64,
    /// For each acknowledged check-in. `None` if there was none, or if the cluster is not ours.
    pub server_cpu_us_per_checkin: Option<f64>,
    /// The same, by role.
    pub server_cpu_us_per_checkin_by_role: BTreeMap<&'static str, f64>,
    /// The simulator's own, for each check-in offered. The set-up and the judging are left out.
    pub simulator_cpu_us_per_checkin: f64,
    /// Of each role's largest node.
    pub peak_rss_mb: BTreeMap<&'static str, f64>,
    /// How late the simulator began check-ins. It is part of their latency.
    pub simulator_lag_ms: Spread,
    /// How long it held retries back, for want of cores. That is part of their latency too.
    pub retry_lag_ms: Spread,
    /// Scheduled releases, by how they stood at the end.
    pub releases: Counts,
    /// The cohorts that they released and withheld, and the error in their numbers.
    #[serde(flatten)]
    pub accuracy: Option<Accuracy>,
    /// Polls of the ledger, by outcome.
    pub polls: Counts,
    /// Loads of a published model, by outcome.
    pub models: Counts,
    /// Hostile requests, by kind and then by answer.
    pub hostile: BTreeMap<String, Counts>,
    /// In the workload's order.
    pub faults: Vec<FaultReport>,
    /// Nodes that ended without being told to, and were started again.
    pub unexpected_exits: Vec<String>,
    /// Jobs that would not have had one window.
    pub skipped_jobs: Vec<String>,
    /// The judgement in short.
    pub promises: BTreeMap<&'static str, Score>,
    /// In full.
    pub judgement: Option<Judgement>,
}

/// What became of some check-ins.
#[derive(Serialize)]
pub struct CheckInReport {
    /// How many arrived.
    pub offered: u64,
    /// How many were told `saved`.
    pub acknowledged: u64,
    /// All the others, by reason.
    pub refused: Counts,
    /// From the scheduled arrival to the acknowledgement.
    pub latency_ms: Spread,
    /// The part of it that went on delay and loss which the workload asked for.
    pub injected_ms: Spread,
    /// The rest.
    pub latency_less_injected_ms: Spread,
}

/// How one promise fared.
#[derive(Serialize)]
pub struct Score {
    /// How many things were checked.
    pub checked: u64,
    /// How many were wrong.
    pub violations: u64,
}

impl Report {
    /// Fails unless the cluster came back, however late: every node serves again, every group went on giving receipts,
    /// and every release had a final answer that it kept.
    pub fn demand_healing(&self) -> Result<()> {
        let beyond_repair = self.judgement.as_ref().is_some_and(|judgement| judgement.beyond_repair);
        ensure!(!beyond_repair, "some releases never came, or were served and then lost");
        self.unhealed.as_ref().map_or(Ok(()), |why| Err(anyhow!("the cluster never recovered: {why}")))
    }

    /// Fails unless receipts always came back within `limit_s` of the faults' end.
    pub fn demand_recovery(&self, limit_s: f64) -> Result<()> {
        let slowest_s = self.slowest_recovery_ms / 1000.0;
        ensure!(slowest_s <= limit_s, "a group gave no receipt for {slowest_s:.1} s with no fault in force");
        Ok(())
    }
}

impl From<&CheckIns> for CheckInReport {
    fn from(figures: &CheckIns) -> Self {
        let unfinished =
            Some(("unfinished".to_owned(), figures.unfinished())).filter(|(_, count)| *count > 0);
        Self {
            offered: figures.offered,
            acknowledged: figures.acknowledged,
            refused: figures.refused.clone().into_iter().chain(unfinished).collect(),
            latency_ms: figures.latency.spread(),
            injected_ms: figures.injected.spread(),
            latency_less_injected_ms: figures.own.spread(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut line =
            |name: &str, text: String| if text.is_empty() { Ok(()) } else { writeln!(f, "{name:<17}{text}") };
        let CheckInReport { offered, acknowledged, refused, latency_ms, latency_less_injected_ms, .. } =
            &self.check_ins;
        // Rounded down, so that 100% means every one.
        let percent = (100_000 * acknowledged / (*offered).max(1)) as f64 / 1000.0;
        line("saved", format!("{percent:.3}%: {acknowledged} of {offered} check-ins"))?;
        line("not saved", list(refused))?;
        if let Some((lost, held)) = self.days_lost.zip(self.days_held) {
            line("days lost", format!("{lost}, and {held} held for a later upload"))?;
        }
        let switch = |is_on| if is_on { "on" } else { "off" };
        line("deployment", format!("tokens {}, relay {}", switch(self.tokens), switch(self.relay)))?;
        line("failed attempts", list(&self.failed_attempts))?;
        line("latency", latency_ms.to_string())?;
        line("  less injected", latency_less_injected_ms.to_string())?;
        for (phase, number) in self.phases.iter().zip(1..).filter(|_| self.phases.len() > 1) {
            line(
                &format!("  phase {number}"),
                format!("{}; less injected, {}", phase.latency_ms, phase.latency_less_injected_ms),
            )?;
        }
        line("longest stall", format!("{:.0} ms", self.longest_stall_ms))?;
        if !self.faults.is_empty() {
            line("slowest recovery", format!("{:.0} ms", self.slowest_recovery_ms))?;
        }
        line("not healed", self.unhealed.clone().unwrap_or_default())?;
        line("simulator lag", self.simulator_lag_ms.to_string())?;
        line("retries held", self.retry_lag_ms.to_string())?;
        if !self.releases.is_empty() {
            line("releases", list(&self.releases))?;
            line("release delay", self.release_delay_ms.to_string())?;
        }
        if let Some(Accuracy { cohorts: Cohorts { released, withheld }, .. }) = &self.accuracy {
            line("cohorts", format!("{released} released, {withheld} withheld"))?;
        }
        if let Some(Accuracy { error: ErrorSizes { numbers, mean_absolute, root_mean_square, max }, .. }) =
            &self.accuracy
            && *numbers > 0
        {
            line(
                "error",
                format!(
                    "mean {mean_absolute:.1}, rms {root_mean_square:.1}, max {max} in {numbers} noisy numbers"
                ),
            )?;
        }
        line("traffic", format!("{:.0} bytes per check-in", self.bytes_per_checkin))?;
        if let Some(cpu) = self.server_cpu_us_per_checkin {
            line(
                "server CPU",
                format!("{cpu:.0} µs per check-in: {}", list(&self.server_cpu_us_per_checkin_by_role)),
            )?;
        }
        line("simulator CPU", format!("{:.0} µs per check-in", self.simulator_cpu_us_per_checkin))?;
        line("peak memory, MB", list(&self.peak_rss_mb))?;
        line("models", list(&self.models))?;
        line(
            "hostile",
            self.hostile
                .iter()
                .map(|(kind, answers)| format!("{kind} {}", answers.values().sum::<u64>()))
                .collect::<Vec<_>>()
                .join(", "),
        )?;
        self.faults.iter().try_for_each(|fault| line("fault", fault.to_string()))?;
        self.unexpected_exits.iter().try_for_each(|exit| line("unexpected exit", exit.clone()))?;
        self.skipped_jobs.iter().try_for_each(|job| line("skipped", job.clone()))?;
        match &self.judgement {
            Some(judgement) => write!(f, "\n{judgement}")?,
            None => write!(f, "\nNothing has been judged yet. Give every share's history to `tally check`.")?,
        }
        if !self.unexpected_exits.is_empty() {
            write!(f, "\nThe run fails, since a node ended without being told to.")?;
        }
        Ok(())
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms", self.p50, self.p99, self.max)
    }
}

impl fmt::Display for FaultReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}: ", self.action, self.role)?;
        match self.fired_s.zip(self.undone_s) {
            Some((fired_s, undone_s)) => {
                write!(f, "{fired_s:.1} to {undone_s:.1} s {}", self.nodes.join(", "))
            }
            None => write!(f, "skipped, since {}", self.skipped.unwrap_or_default()),
        }
    }
}

fn list<K: fmt::Display, V: fmt::Display>(figures: &BTreeMap<K, V>) -> String {
    figures.iter().map(|(name, figure)| format!("{name} {figure:.0}")).collect::<Vec<_>>().join(", ")
}
