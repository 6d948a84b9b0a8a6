//! Holding the clock at each hour until the cluster has caught up, so that what a run gets done does not depend on the
//! machine's speed. See `journal/bugs/ci2-the-clock-outran-the-servers.md`.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Result, ensure};
use protocol::Slot;
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use crate::{TestCluster, analysts::Analysts, recovery::DEAD_AFTER_S, world::World};

/// A release is not behind until it has had this long, however short the hours are.
const RELEASE_TAKES_S: f64 = 1.5;
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// The check-ins that wait for the servers, by the slot in which they began to.
#[derive(Default)]
pub struct Unanswered(Mutex<BTreeMap<Slot, TaskTracker>>);

impl Unanswered {
    /// Counts one until the token is dropped.
    pub fn add(&self, since: Slot) -> TaskTrackerToken {
        self.0.lock().unwrap().entry(since).or_default().token()
    }

    fn before(&self, slot: Slot) -> usize {
        self.0.lock().unwrap().range(..slot).map(|(_, waiting)| waiting.len()).sum()
    }
}

/// Lets the clock past each of its stops, once all is done that was due an hour before it. Slow progress is
/// waited for, but a stall fails the run.
pub async fn pace(world: Arc<World>, analysts: Arc<Analysts>, cluster: Arc<TestCluster>) -> Result<()> {
    while let Some(stop) = world.timeline.next_stop() {
        world.timeline.until(stop.at_s - world.workload.hour_s()).await;
        let (mut last, mut since) = (None, Instant::now());
        while let Some(awaited) = awaited_before(Slot(stop.slot.0 - 1), &world, &analysts) {
            if last.replace(awaited) != Some(awaited) {
                since = Instant::now();
            }
            let (is_stalled, (count, what)) = (since.elapsed().as_secs_f64() > DEAD_AFTER_S, awaited);
            ensure!(!is_stalled, "the clock waited {DEAD_AFTER_S} s for {count} {what}, and none came");
            sleep(LOOK_EVERY).await;
        }
        block_in_place(|| cluster.set_clock(&world.timeline.pass_stop(&world.workload)))?;
    }
    Ok(())
}

/// How many of what are missing.
fn awaited_before(slot: Slot, world: &World, analysts: &Analysts) -> Option<(usize, &'static str)> {
    let witnessed = world.mirror.borrow().catalog.position().time();
    let allowed = RELEASE_TAKES_S / world.workload.hour_s() * 3600.0;
    let awaited = [
        (slot.time().saturating_sub(witnessed) as usize, "seconds of witnessed time"),
        (world.unanswered.before(slot), "answers to check-ins"),
        (analysts.unsettled_by(slot.time().saturating_sub(allowed as u64)), "releases"),
    ];
    awaited.into_iter().find(|(count, _)| *count > 0)
}
