//! The phases, the drain and the wait for the last releases.

use std::{
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::Result;
use front::api;
use futures_util::{FutureExt, future::try_join_all};
use protocol::Slot;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::{
    TestCluster,
    analysts::{Analysts, observe},
    attacks::attacks,
    check_in::{check_ins, polls},
    faults::{self, FaultReport, Faults},
    footprint::{self, Footprint},
    jobs::Jobs,
    meter::Counts,
    overtime, pacing, publish,
    stuffing::stuffing,
    workload::PublishKind,
    world::World,
};

const TELL_EVERY: Duration = Duration::from_secs(5);
/// The wait for the last releases ends when none has come for this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// The same, once no server holds the log. None is expected then, but a wrong one would be judged.
const PATIENCE_WITHOUT_A_LOG: Duration = Duration::from_secs(5);
const CATCH_UP_WAIT: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// What happened, besides what the meter and the history hold.
pub struct Played {
    /// In the workload's order.
    pub faults: Vec<FaultReport>,
    /// By standing.
    pub releases: Counts,
    /// In words.
    pub unexpected_exits: Vec<String>,
    /// What nodes were still waiting for, long after the last fault.
    pub unhealed: Option<String>,
    /// In order.
    pub footprint: Vec<Footprint>,
}

/// Plays the workload, and returns once the mirror holds every entry that any client relied on.
pub async fn play(
    world: &Arc<World>,
    jobs: &Jobs,
    cluster: Option<&Arc<TestCluster>>,
    folder: &Path,
) -> Result<Played> {
    let _stop_senders = world.drained.clone().drop_guard();
    let faults = Arc::new(Faults::new(world.clone(), cluster.cloned(), folder.join("old-disks")));
    let analysts = Arc::new(Analysts::new(world.clone())?);
    let (exited, exits) = mpsc::channel();

    // The drain ends early once nothing that this tracks is left.
    let busy = TaskTracker::new();
    let mut background = JoinSet::new();
    background.spawn(faults.clone().supervise(move |exit| {
        eprintln!("{exit}");
        exited.send(exit).ok();
    }));
    background.spawn(analysts.clone().collect().map(Ok));
    background.spawn(tell_progress(world.clone(), analysts.clone()).map(Ok));
    for front in 0..world.fronts.len() {
        background.spawn(observe(world.clone(), front).map(Ok));
    }
    if let Some(cluster) = cluster.filter(|_| world.workload.paced_s > 0.0) {
        background.spawn(pacing::pace(world.clone(), analysts.clone(), cluster.clone()));
    }
    start_publishing(world, jobs, &busy, &mut background);
    world.spawn(busy.track_future(check_ins(world.clone())));
    world.spawn(polls(world.clone()));
    world.spawn(attacks(world.clone()));
    world.spawn(stuffing(world.clone()));
    world.spawn(analysts.clone().browse());
    let harmful = TaskTracker::new();
    let start_fault =
        |number| AbortOnDropHandle::new(busy.spawn(harmful.track_future(faults.clone().play(number))));
    let playing: Vec<_> = (0..world.workload.fault.len()).map(start_fault).collect();
    if world.workload.overtime_s > 0.0 {
        world.spawn(busy.track_future(overtime::outlast(world.clone(), harmful)));
    }

    let story = async {
        let undone = try_join_all(playing.into_iter().map(async |fault| fault.await?));
        let sampled = footprint::sample(world, cluster).map(Ok);
        let (reports, samples, ()) = tokio::try_join!(undone, sampled, drain(world, jobs, cluster, &busy))?;
        let patience =
            if reports.iter().any(FaultReport::lost_the_log) { PATIENCE_WITHOUT_A_LOG } else { PATIENCE };
        await_releases(world, &analysts, patience).await;
        anyhow::Ok((reports, samples))
    };
    let (faults, footprint) = tokio::select! {
        reports = story => reports?,
        Err(error) = first_failure(&mut background) => return Err(error),
    };
    background.shutdown().await;
    catch_up(world).await?;
    let unhealed = match cluster {
        Some(cluster) => cluster.wait_until_ready(CATCH_UP_WAIT).await.err().map(|why| why.to_string()),
        None => None,
    };
    let unexpected_exits = exits.try_iter().collect();
    Ok(Played { faults, releases: analysts.standings(), unexpected_exits, unhealed, footprint })
}

fn start_publishing(world: &Arc<World>, jobs: &Jobs, busy: &TaskTracker, tasks: &mut JoinSet<Result<()>>) {
    let builds = world.workload.publish.iter().filter(|publish| publish.kind == PublishKind::Aggregator);
    let (honest, rogue): (Vec<_>, Vec<_>) = builds.partition(|build| build.logged && build.endorsed);
    for build in rogue {
        tasks.spawn(publish::rogue_build(world.clone(), build.at_s, build.logged));
    }
    if !world.share.leads() {
        return;
    }
    for planned in jobs.planned.iter().filter(|planned| planned.publish_h > 0.0) {
        tasks.spawn(publish::job(world.clone(), planned.clone()));
    }
    for (version, model) in world.workload.models().filter(|(_, model)| model.logged) {
        tasks.spawn(busy.track_future(publish::model(world.clone(), version, model.at_s)));
    }
    let times = honest.iter().map(|build| build.at_s).collect();
    tasks.spawn(busy.track_future(publish::builds(world.clone(), times)));
}

async fn first_failure(tasks: &mut JoinSet<Result<()>>) -> Result<()> {
    while let Some(ended) = tasks.join_next().await {
        ended??;
    }
    Ok(())
}

/// Waits out the phases and the drain, stops every sender, and moves our own cluster's clock past the last window.
async fn drain(
    world: &World,
    jobs: &Jobs,
    cluster: Option<&Arc<TestCluster>>,
    busy: &TaskTracker,
) -> Result<()> {
    world.timeline.until(world.workload.duration_s()).await;
    busy.close();
    tokio::select! {
        () = busy.wait() => {}
        () = world.timeline.until(world.workload.deadline_s()) => {}
    }
    world.drained.cancel();
    world.senders.close();
    world.senders.wait().await;
    let Some(cluster) = cluster else { return Ok(()) };
    // The ledger offers tomorrow just after midnight. A jump at that moment would leave tomorrow's windows uncollected.
    let (mut mirror, today) = (world.mirror.subscribe(), Slot::at(world.timeline.protocol_now()).day());
    let offered = mirror.wait_for(|mirror| mirror.catalog.current_offer(today.slots().end).is_some());
    let loses_the_log = world.workload.fault.iter().any(|it| faults::loses_the_log(it.action, it.role));
    _ = timeout(if loses_the_log { PATIENCE_WITHOUT_A_LOG } else { CATCH_UP_WAIT }, offered).await;
    cluster.set_clock(&world.timeline.jump_past(jobs.end()))
}

async fn await_releases(world: &World, analysts: &Analysts, patience: Duration) {
    // A cluster that is not ours jumps only when the whole drain has passed.
    let drained = world.timeline.at(world.workload.duration_s() + world.workload.drain_s);
    let (mut known, mut deadline) = (0, drained.max(Instant::now()) + patience);
    loop {
        let (settled, all) = analysts.progress();
        if settled == all {
            break;
        }
        if settled > known {
            (known, deadline) = (settled, deadline.max(Instant::now() + patience));
        }
        if Instant::now() > deadline {
            eprintln!("giving up on {} releases: none has come for {} s", all - settled, patience.as_secs());
            break;
        }
        sleep(LOOK_EVERY).await;
    }
    timeout(PATIENCE, analysts.ask_again()).await.ok();
}

/// If the ledger is down for good, the history ends with as much of it as was ever followed.
async fn catch_up(world: &World) -> Result<()> {
    let (tls, token) = (world.deployment.tls()?, world.deployment.token(api::Role::Reader)?);
    let mut size = 0;
    for front in &world.fronts {
        let api =
            api::Client::new(vec![front.clone()], tls.clone(), token.clone()).with_timeout(CATCH_UP_WAIT);
        size = api.time().await.map_or(size, |time| time.log_size.max(size));
    }
    timeout(CATCH_UP_WAIT, world.mirror.subscribe().wait_for(|mirror| mirror.tree.size() >= size)).await.ok();
    Ok(())
}

async fn tell_progress(world: Arc<World>, analysts: Arc<Analysts>) {
    world.timeline.until(0.0).await;
    eprintln!("running for {} s", world.workload.duration_s());
    loop {
        sleep(TELL_EVERY).await;
        let (total, (settled, all)) = (world.meter().total(), analysts.progress());
        eprintln!(
            "{:6.1} s  {} check-ins offered, {} acknowledged, {} waiting; {settled} of {all} releases settled",
            world.timeline.now_s(),
            total.offered,
            total.acknowledged,
            total.unfinished(),
        );
    }
}
