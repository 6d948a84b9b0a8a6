//! Holding the clock at each hour until the cluster has caught up, so that what a run gets done does not depend on the
//! machine's speed. See `journal/bug-ci2-the-clock-outran-the-servers.md`.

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

use crate::{TestCluster, analysts::Analysts, world::World};

/// A longer hold is a stall, and fails the run.
const LONGEST_HOLD: Duration = Duration::from_secs(60);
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

    fn any_before(&self, slot: Slot) -> bool {
        self.0.lock().unwrap().range(..slot).any(|(_, waiting)| !waiting.is_empty())
    }
}

/// Lets the clock past each of its stops, once all is done that was due an hour before it.
pub async fn pace(world: Arc<World>, analysts: Arc<Analysts>, cluster: Arc<TestCluster>) -> Result<()> {
    while let Some(stop) = world.timeline.next_stop() {
        world.timeline.until(stop.at_s - world.workload.hour_s()).await;
        let deadline = world.timeline.at(stop.at_s).max(Instant::now()) + LONGEST_HOLD;
        while let Some(awaited) = awaited_before(Slot(stop.slot.0 - 1), &world, &analysts) {
            ensure!(Instant::now() < deadline, "the clock waited {} s for {awaited}", LONGEST_HOLD.as_secs());
            sleep(LOOK_EVERY).await;
        }
        block_in_place(|| cluster.set_clock(&world.timeline.pass_stop(&world.workload)))?;
    }
    Ok(())
}

fn awaited_before(slot: Slot, world: &World, analysts: &Analysts) -> Option<&'static str> {
    if world.mirror.borrow().catalog.position().time() < slot.time() {
        Some("witnessed time")
    } else if world.unanswered.any_before(slot) {
        Some("the answer to a check-in")
    } else {
        let allowed = RELEASE_TAKES_S / world.workload.hour_s() * 3600.0;
        analysts.awaits_one_due_by(slot.time().saturating_sub(allowed as u64)).then_some("a release")
    }
}
