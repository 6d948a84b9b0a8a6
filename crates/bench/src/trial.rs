//! One rate, on one fresh cluster.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use deployment::{Process, Role};
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use protocol::{GroupId, Slot};
use tokio::{
    sync::{Barrier, watch},
    time::sleep,
};

use crate::{
    Fault, Scenario, Trial,
    collection::patiently,
    cores::run_on,
    load::{Load, Results},
    preload::preload,
    stage::Stage,
};

/// Offers `rate` check-ins a second for `seconds`. Fails if any release is wrong.
pub(crate) async fn trial(
    scenario: &Scenario,
    rate: f64,
    seconds: f64,
    progress: &ProgressBar,
) -> Result<Trial> {
    progress.set_message(format!("{rate:.0}/s: starting a cluster"));
    let workload = Arc::new(scenario.workload(seconds)?);
    let stage = Stage::set_up(scenario, &workload).await?;
    let mut tally = preload(&stage, scenario, &workload, progress).await?;
    if scenario.fault == Some(Fault::ReplicaDown) {
        victim(&stage, false).await?.kill();
    }

    let log_size = stage.log_size();

    // Every thread connects, and then all are told when to start.
    let (connected, start) =
        (Arc::new(Barrier::new(scenario.cores.phones.len() + 1)), watch::Sender::new(None));
    let threads = scenario.cores.phones.iter().enumerate().map(|(thread, core)| {
        let load = Load::new(&stage, scenario, &workload, thread, stage.yesterday);
        let (connected, mut start) = (connected.clone(), start.subscribe());
        let rate = rate / scenario.cores.phones.len() as f64;
        run_on(*core, async move || {
            let ready = load?.connect().await?;
            connected.wait().await;
            let start = start.wait_for(Option::is_some).await?.expect("it was waited for");
            Ok(ready.offer(start, rate, seconds).await)
        })
    });
    let conduct = async {
        connected.wait().await;
        progress.set_message(format!("{rate:.0}/s for {seconds} s"));
        let cpu_before = stage.cpu();
        stage.set_clock(stage.slots.start, scenario.hour_s)?;
        start.send_replace(Some(Instant::now()));
        sleep(Duration::from_secs_f64(seconds / 3.0)).await;
        anyhow::Ok((cpu_before, strike(&stage, scenario.fault).await?))
    };
    let (shares, (cpu_before, rejoin)) = tokio::try_join!(try_join_all(threads), conduct)?;
    let mut results = Results::new();
    shares.into_iter().for_each(|share| results.absorb(share));

    progress.set_message(format!("{rate:.0}/s: checking the releases"));
    let now = Slot::at(stage.catalog.borrow().position().time());
    stage.set_clock(stage.afterwards().max(now), 3600.0)?;
    let releases = stage.releases().await;
    let (releases, release_delay) = stage.cluster.check_alive().and(releases)?;
    let cpu = stage.cpu().into_iter().map(|(role, used)| (role, used - cpu_before[role])).collect();
    tally.absorb(std::mem::take(&mut results.tally));
    let exact_numbers = stage.check(&releases, &tally)?;
    let memory =
        stage.cluster.with_role(Role::Aggregator).map(|process| process.usage().peak_rss_bytes).max();
    Ok(Trial {
        exact_numbers,
        ledger_entries: stage.log_size() - log_size,
        close_to_release_ms: release_delay.as_millis() as u64,
        rejoin_s: rejoin.map(|took| took.as_secs_f64()),
        replica_peak_mb: memory.unwrap_or(0) / 1_000_000,
        front_peak_mb: stage
            .cluster
            .with_role(Role::Front)
            .map(|p| p.usage().peak_rss_bytes / 1_000_000)
            .max()
            .unwrap_or(0),
        ..Trial::of(&results, rate, seconds, cpu)
    })
}

/// Causes `fault`. For a wiped follower, returns how long it took to vote again.
async fn strike(stage: &Stage, fault: Option<Fault>) -> Result<Option<Duration>> {
    match fault {
        None | Some(Fault::ReplicaDown) => {}
        Some(Fault::KillLeader) => victim(stage, true).await?.kill(),
        Some(Fault::PauseLeader) => victim(stage, true).await?.pause(),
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

/// The first group's leader, or one of its followers.
async fn victim(stage: &Stage, leads: bool) -> Result<&Process> {
    let leader = patiently("a leader", async || stage.cluster.leader(Some(GroupId(0))).await).await?;
    let mut group = stage
        .cluster
        .with_role(Role::Aggregator)
        .filter(|process| process.node().group == leader.node().group);
    group
        .find(|process| (process.node().name == leader.node().name) == leads)
        .context("the group has no follower")
}
