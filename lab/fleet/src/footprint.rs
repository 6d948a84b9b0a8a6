//! Memory and disk over the course of a run.

use std::{collections::BTreeMap, sync::Arc};

use deployment::{Process, Role};
use serde::Serialize;
use tokio::task::block_in_place;

use crate::{TestCluster, disks, world::World};

/// In each run, evenly spaced.
const SAMPLES: u32 = 60;

/// What each role's largest node took at one moment.
#[derive(Serialize)]
pub struct Footprint {
    /// When.
    pub at_s: f64,
    /// Resident memory.
    pub memory_mb: BTreeMap<&'static str, f64>,
    /// Its data folder.
    pub disk_mb: BTreeMap<&'static str, f64>,
}

/// Returns at the end of the last phase. A cluster that is not ours has no samples.
pub async fn sample(world: &World, cluster: Option<&Arc<TestCluster>>) -> Vec<Footprint> {
    let Some(cluster) = cluster else { return Vec::new() };
    let largest = |bytes: fn(&Process) -> u64| {
        let of_role = |role| cluster.with_role(role).map(bytes).max().unwrap_or(0) as f64 / 1e6;
        block_in_place(|| Role::ALL.map(|role| (role.name(), of_role(role))).into())
    };
    let (mut samples, duration_s) = (Vec::new(), world.workload.duration_s());
    let count = SAMPLES.min(duration_s as u32);
    for at_s in (1..=count).map(|number| duration_s * f64::from(number) / f64::from(count)) {
        world.timeline.until(at_s).await;
        let disk_mb = largest(|process| disks::size(&process.data_folder()));
        samples.push(Footprint { at_s, memory_mb: largest(Process::resident_bytes), disk_mb });
    }
    samples
}
