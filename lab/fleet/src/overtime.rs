//! Keeping some load on a cluster whose faults ran late, until it has been seen to come back from the last of them.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::time::sleep;
use tokio_util::task::TaskTracker;

use crate::{check_in::check_in, world::World};

const ARRIVE_EVERY: Duration = Duration::from_millis(100);
/// Latecomers' arrivals are numbered from here, clear of the phases'.
const FIRST_ARRIVAL: u64 = 1 << 63;

/// Returns once all of `faults` are undone, every group has since given a receipt, and the check-ins that it took to
/// see that have ended. If that is so by the end of the phases, it adds none.
pub async fn outlast(world: Arc<World>, faults: TaskTracker) {
    let under_way = TaskTracker::new();
    tokio::select! {
        biased;
        () = recovery(&world, &faults) => {}
        never = latecomers(&world, &under_way) => match never {},
    }
    under_way.close();
    under_way.wait().await;
}

async fn recovery(world: &World, faults: &TaskTracker) {
    faults.close();
    faults.wait().await;
    let calm_s = world.timeline.now_s();
    loop {
        let groups = world.offered_groups();
        let last_s = world.meter().receipts.last_s(groups.into_iter());
        if !last_s.is_empty() && last_s.iter().all(|at_s| *at_s > Some(calm_s)) {
            return;
        }
        sleep(ARRIVE_EVERY).await;
    }
}

/// Each is a new phone, since the fleet's own may have used their day.
async fn latecomers(world: &Arc<World>, under_way: &TaskTracker) -> Infallible {
    let workload = &world.workload;
    world.timeline.until(workload.duration_s()).await;
    let mut number = workload.phones;
    loop {
        let (at_s, traits) = (world.timeline.now_s(), world.population.phone(workload, number));
        world.meter().offered_late(at_s);
        let arrival = FIRST_ARRIVAL + u64::from(number);
        world.spawn(under_way.track_future(check_in(world.clone(), number, traits, arrival, at_s)));
        number = number.wrapping_add(1);
        sleep(ARRIVE_EVERY).await;
    }
}
