//! Load on one fresh cluster, and the check of its releases.

use std::{
    cell::RefCell,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use deployment::{Process, Role};
use fleet::workload::Workload;
use indicatif::ProgressBar;
use protocol::{Slot, Slots};
use tokio::time::sleep;

use crate::{
    Fault, Scenario, Storm, Trial,
    collection::patiently,
    events::observe,
    generator,
    large_release::FILLED_HOURS,
    load::Phase,
    preload::{BATCH, preload},
    results::Results,
    stage::Stage,
    tally::Tally,
};

/// A cluster that is offered load, once or many times, and then checked.
pub(crate) struct Run<'a> {
    pub stage: Stage,
    scenario: &'a Scenario,
    progress: &'a ProgressBar,
    workload: Arc<Workload>,
    /// How long its jobs last.
    seconds: f64,
    /// Of what was sent beforehand.
    tally: RefCell<Tally>,
}

/// Offers `rate` check-ins a second for `seconds`. Fails if any release is wrong.
pub(crate) async fn trial(
    scenario: &Scenario,
    rate: f64,
    seconds: f64,
    progress: &ProgressBar,
) -> Result<Trial> {
    let scenario = &Scenario { rate: Some(rate), ..scenario.clone() };
    let run = Run::prepare(scenario, seconds, progress).await?;
    let disturb = async |start: Instant| {
        let fault = async {
            if scenario.fault == Some(Fault::Outage) {
                return outage(&run.stage, Duration::from_secs_f64(seconds / 4.0)).await.map(|()| None);
            }
            sleep(Duration::from_secs_f64(seconds / 3.0)).await;
            strike(&run.stage, scenario).await
        };
        let reading = run.stage.read_releases_until(start + Duration::from_secs_f64(seconds));
        tokio::try_join!(fault, observe(&run.stage, start, seconds), reading)
    };
    let (trial, (rejoin, events, releases_under_load)) =
        run.trial(&[Phase { rate, seconds }], disturb).await?;
    Ok(Trial {
        events: events.into_iter().map(|event| event.with_p99(&trial.p99_ms_by_s)).collect(),
        rejoin_s: rejoin.map(|took| took.as_secs_f64()),
        releases_under_load,
        ..trial
    })
}

/// The releases of a [`Run`], which were all right.
pub(crate) struct Checked {
    pub exact_numbers: u64,
    pub most_cohorts: usize,
    /// From the last close to having read them all.
    pub delay: Duration,
}

impl<'a> Run<'a> {
    /// A cluster whose jobs last for `seconds` of load, with whatever `scenario` wants in it beforehand.
    pub async fn prepare(scenario: &'a Scenario, seconds: f64, progress: &'a ProgressBar) -> Result<Self> {
        progress.set_message("starting a cluster");
        let workload = Arc::new(scenario.workload(seconds)?);
        let stage = Stage::set_up(scenario, &workload).await?;
        let slots =
            if scenario.large_job { Slots::starting(stage.slots.start, FILLED_HOURS) } else { stage.slots };
        let tally = preload(&stage, scenario, &workload, (slots, scenario.ids), progress).await?;
        if scenario.fault == Some(Fault::ReplicaDown) {
            victim(&stage, false).await?.kill();
        }
        Ok(Self { stage, scenario, progress, workload, seconds, tally: tally.into() })
    }

    /// Has at least so many `uploads` saved in `slot`, and returns how many.
    pub async fn fill(&self, slot: Slot, uploads: u64) -> Result<u64> {
        let Self { stage, scenario, workload, progress, .. } = self;
        let tally = preload(stage, scenario, workload, (Slots::starting(slot, 1), uploads), progress).await?;
        self.tally.borrow_mut().absorb(tally);
        Ok(uploads.next_multiple_of(BATCH))
    }

    /// Offers `phases` once, checks the releases, and reports on both. `meanwhile` is told when the load began.
    pub async fn trial<T>(
        &self,
        phases: &[Phase],
        meanwhile: impl AsyncFnOnce(Instant) -> Result<T>,
    ) -> Result<(Trial, T)> {
        let (stage, tokens) = (&self.stage, self.scenario.tokens);
        let (log_size, cpu_before) = (stage.log_size(), stage.cpu_by_role());
        let (times_before, began) = (self.scenario.cores.servers_times()?, Instant::now());
        let (mut results, outcome) = self.offer(phases, meanwhile).await?;
        let checked = self.check([&mut results]).await?;
        let seconds: f64 = phases.iter().map(|phase| phase.seconds).sum();
        let mean_rate = phases.iter().map(|phase| phase.rate * (phase.seconds / seconds)).sum();
        let (mut cpu, times) = (stage.cpu_since(&cpu_before), self.scenario.cores.servers_times()?);
        cpu.insert("other", (times.busy - times_before.busy).saturating_sub(cpu.values().sum()));
        let available = began.elapsed() * self.scenario.cores.servers.len() as u32;
        let trial = Trial {
            stolen: times.stolen.saturating_sub(times_before.stolen).div_duration_f64(available),
            relay_peak_mb: stage.peak_mb(Role::Relay),
            tokens,
            exact_numbers: checked.exact_numbers,
            most_cohorts_released: checked.most_cohorts,
            close_to_release_ms: checked.delay.as_millis() as u64,
            ledger_entries: stage.log_size() - log_size,
            replica_peak_mb: stage.peak_mb(Role::Aggregator),
            storm: (self.scenario.fault == Some(Fault::Outage)).then(|| Storm::of(&results, seconds / 2.0)),
            front_peak_mb: stage.peak_mb(Role::Front),
            ..Trial::of(&results, mean_rate, seconds, cpu)
        };
        Ok((trial, outcome))
    }

    /// Offers `phases`, and runs the clock for as long. `meanwhile` is told when they began.
    pub async fn offer<T>(
        &self,
        phases: &[Phase],
        meanwhile: impl AsyncFnOnce(Instant) -> Result<T>,
    ) -> Result<(Results, T)> {
        let Self { stage, scenario, workload, .. } = self;
        let begin = || {
            let said: Vec<_> =
                phases.iter().map(|phase| format!("{:.0}/s for {} s", phase.rate, phase.seconds)).collect();
            self.progress.set_message(said.join(", then "));
            stage.run_clock(phases.iter().map(|phase| phase.seconds).sum(), scenario.hour_s)
        };
        let (results, outcome) =
            generator::offer(stage, scenario, (workload, self.seconds), phases, begin, meanwhile).await?;
        results.require_consistent_receipts()?;
        Ok((results, outcome))
    }

    /// Ends the jobs, and fails unless their releases match the tallies, which it takes out of `all` the results.
    pub async fn check(&self, all: impl IntoIterator<Item = &mut Results>) -> Result<Checked> {
        self.progress.set_message("checking the releases");
        self.stage.end_the_jobs()?;
        let releases = self.stage.releases().await;
        let (releases, delay) = self.stage.cluster.check_alive().and(releases)?;
        let mut tally = self.tally.take();
        all.into_iter().for_each(|results| tally.absorb(std::mem::take(&mut results.tally)));
        Ok(Checked {
            exact_numbers: self.stage.check(&releases, &tally)?,
            most_cohorts: releases.iter().map(|release| release.rows.len()).max().unwrap_or(0),
            delay,
        })
    }
}

/// Causes `fault`. For a wiped follower, returns how long it took to vote again.
async fn strike(stage: &Stage, scenario: &Scenario) -> Result<Option<Duration>> {
    match scenario.fault {
        None | Some(Fault::ReplicaDown | Fault::Outage) => {}
        Some(Fault::KillLeader) => victim(stage, true).await?.kill(),
        Some(Fault::PauseLeader) => victim(stage, true).await?.pause(),
        Some(Fault::StallAggregators) => stall(stage, Role::Aggregator, scenario.stall).await,
        Some(Fault::StallFronts) => stall(stage, Role::Front, scenario.stall).await,
        Some(Fault::StallRelays) => stall(stage, Role::Relay, scenario.stall).await,
        Some(Fault::WipeFollower) => {
            let follower = victim(stage, false).await?;
            follower.kill();
            std::fs::remove_dir_all(follower.data_folder())?;
            let began = Instant::now();
            follower.start()?;
            let votes = async || {
                stage.cluster.status(follower).await.is_ok_and(|status| status.waiting_for().is_none())
            };
            patiently("the wiped replica to vote", async || votes().await.then_some(())).await?;
            return Ok(Some(began.elapsed()));
        }
    }
    Ok(None)
}

/// Waits for `length`, and then has every aggregator down for as long.
async fn outage(stage: &Stage, length: Duration) -> Result<()> {
    sleep(length).await;
    stage.cluster.with_role(Role::Aggregator).for_each(Process::kill);
    sleep(length).await;
    stage.cluster.with_role(Role::Aggregator).try_for_each(Process::start)
}

async fn stall(stage: &Stage, role: Role, length: Duration) {
    stage.cluster.with_role(role).for_each(Process::pause);
    sleep(length).await;
    stage.cluster.with_role(role).for_each(Process::resume);
}

/// The first group's leader, or one of its followers.
async fn victim(stage: &Stage, leads: bool) -> Result<&Process> {
    let leader = stage.leader().await?;
    let mut group = stage
        .cluster
        .with_role(Role::Aggregator)
        .filter(|process| process.node().group == leader.node().group);
    group
        .find(|process| (process.node().name == leader.node().name) == leads)
        .context("the group has no follower")
}
