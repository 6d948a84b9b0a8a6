//! The day's busiest hour: what it takes to count, and how soon after the floor's rise its releases come.
//!
//! The clock jumps to each hour in turn, and uploads go straight to the nodes. So only the counting is timed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use deployment::{Process, Role, Service};
use digests::{Digest, Inquiry, Proof};
use indicatif::ProgressBar;
use protocol::{Slot, Verdict, decode};
use serde::Serialize;
use tokio::time::sleep;
use transport::{Bytes, Client, Method, Party};

use crate::{
    Scenario,
    collection::PATIENCE,
    large_release::{close, released},
    stage::Stage,
    trial::Run,
};

/// The peak is the last of these, when every job's window ends.
const HOURS: u32 = 12;
/// One upload in so many comes in the hour after its own.
const LATE_ONE_IN: u64 = 100;
const INQUIRIES: u8 = 100;
const POLL: Duration = Duration::from_millis(100);

/// What one hour took. Processor time, bytes read and disks are sums over all nodes, enclaves included.
#[derive(Clone, Debug, Serialize)]
pub struct PeakHour {
    /// In that hour.
    pub uploads: u64,
    /// In the day's earlier hours.
    pub ids: u64,
    /// The released numbers that had no room for error. All others were within their noise.
    pub exact_numbers: u64,
    /// The uploads that had been counted when the floor rose past their hour.
    pub counted_early: u64,
    /// From the end of the hour until then.
    pub early_s: f64,
    /// From the floor's rise to the hour's close.
    pub floor_to_close_s: f64,
    /// From the floor's rise to having read every small job's release.
    pub floor_to_releases_s: f64,
    /// For each upload, from the end of the hour to its close.
    pub counting_cpu_us: f64,
    /// From files, in the same time.
    pub read_mb: u64,
    /// The batches on all disks, at the end of the hour.
    pub stored_mb: u64,
    /// The most of those that one node held.
    pub node_disk_mb: u64,
    /// The most that one node and its enclave ever held.
    pub node_memory_mb: u64,
    /// The first inquiry about the hour, with the logging of its list.
    pub first_inquiry_ms: f64,
    /// The slowest of the next.
    pub later_inquiry_ms: f64,
    /// How much they all added to the node's memory.
    pub inquiries_memory_mb: u64,
}

/// Has `uploads` saved in one hour, after `scenario`'s ids. The nodes then get up to its seconds before the floor rises.
/// Fails if any release is wrong.
pub async fn peak_hour(scenario: &Scenario, uploads: u64, progress: &ProgressBar) -> Result<PeakHour> {
    let (ids, spare) = (scenario.ids, Duration::from_secs_f64(scenario.seconds));
    let scenario = Scenario { ids: 0, hour_s: 1.0, ..scenario.clone() };
    let run = Run::prepare(&scenario, HOURS.into(), progress).await?;
    let (stage, hour) = (&run.stage, |number| run.stage.slots.start.plus(number));
    let nodes = || stage.cluster.with_role(Role::Aggregator);
    // The hour before the peak stays empty, so that its count is not in the figures.
    let (peak, mut earlier) = (hour(HOURS - 1), 0);
    for number in 0..HOURS - 2 {
        earlier += run.fill(hour(number), ids / u64::from(HOURS - 2)).await?;
        close(stage, number + 1).await?;
    }
    for hours in [4, 8] {
        released(stage, hours, true).await?;
    }
    let on_time = run.fill(peak, uploads - uploads / LATE_ONE_IN).await?;
    let full = disks(stage)?;

    progress.set_message("counting");
    let used = || (stage.cpu_by_role()["aggregator"], nodes().map(Process::bytes_read).sum::<u64>());
    let (before, counted_before, ended) = (used(), counted_early(stage).await, Instant::now());
    close(stage, HOURS - 1).await?;
    let uploads = on_time + run.fill(peak, uploads / LATE_ONE_IN).await?;
    while counted_early(stage).await - counted_before < on_time && ended.elapsed() < spare {
        stage.cluster.check_alive()?;
        sleep(POLL).await;
    }
    let (counted_early, risen) = (counted_early(stage).await - counted_before, Instant::now());
    let (closed, after) = (close(stage, HOURS).await?, used());
    let read = released(stage, HOURS, true).await?;
    released(stage, HOURS, false).await?;

    let node = nodes().next().context("there is no node")?;
    let (memory, first_inquiry) = (node.resident_bytes(), inquire(stage, node, peak, 0).await?);
    let mut later_inquiry = Duration::ZERO;
    for number in 1..=INQUIRIES {
        later_inquiry = later_inquiry.max(inquire(stage, node, peak, number).await?);
    }
    let inquiries_memory = node.resident_bytes().saturating_sub(memory);
    Ok(PeakHour {
        uploads,
        ids: earlier,
        exact_numbers: run.check([]).await?.exact_numbers,
        counted_early,
        early_s: (risen - ended).as_secs_f64(),
        floor_to_close_s: (closed - risen).as_secs_f64(),
        floor_to_releases_s: (read - risen).as_secs_f64(),
        counting_cpu_us: (after.0 - before.0).as_secs_f64() * 1e6 / uploads as f64,
        read_mb: (after.1 - before.1) / 1_000_000,
        stored_mb: full.iter().sum::<u64>() / 1_000_000,
        node_disk_mb: full.into_iter().max().unwrap_or(0) / 1_000_000,
        node_memory_mb: stage.peak_mb(Role::Aggregator),
        first_inquiry_ms: first_inquiry.as_secs_f64() * 1e3,
        later_inquiry_ms: later_inquiry.as_secs_f64() * 1e3,
        inquiries_memory_mb: inquiries_memory / 1_000_000,
    })
}

async fn counted_early(stage: &Stage) -> u64 {
    let mut total = 0;
    for node in stage.cluster.with_role(Role::Aggregator) {
        total += stage.metric(node, "tally_counted_early_total").await.unwrap_or(0);
    }
    total
}

/// The bytes of batches that each node holds.
fn disks(stage: &Stage) -> Result<Vec<u64>> {
    let disk = |node: &Process| {
        let files = node.data_folder().join("store/batches").read_dir()?;
        Ok(files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum())
    };
    stage.cluster.with_role(Role::Aggregator).map(disk).collect()
}

/// Asks about an upload that was never sent, and returns how long the proof of that took.
async fn inquire(stage: &Stage, node: &Process, slot: Slot, number: u8) -> Result<Duration> {
    let offer = stage.catalog.borrow().current_offer(slot).cloned().context("the hour has no offer")?;
    let digest = Digest::of(&[number]);
    let path = Inquiry { key: offer.keys()[0].public, slot, prefix: digest.prefix(), size: 0 }.path();
    let client = Client::holding(stage.deployment.operator_token()?.shown_to(Party::Aggregator));
    let (address, began) = (node.node().address(Service::Main), Instant::now());
    let answer = client.call(Method::GET, &address, &path, Bytes::new(), PATIENCE).await?.ok()?;
    let (took, proof) = (began.elapsed(), decode::<Option<Proof>>(&answer.body)?);
    ensure!(
        proof.and_then(|it| it.verdict(digest)) == Some(Verdict::Refused),
        "an inquiry's answer is wrong"
    );
    Ok(took)
}
