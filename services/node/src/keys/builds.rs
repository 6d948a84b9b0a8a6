//! Running an enclave for each build that the log or the configuration calls for.
//!
//! No build can unseal another's keys. So after an upgrade the old enclave runs beside the new one, on the same stores, until
//! no release needs its counts. A node that lacks a build's binary takes it from the ledger, or else from another node.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::net::UnixStream,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use axum::{
    Router,
    extract::{Path, State},
    routing::get,
};
use configuration::Document;
use endorsing::require_endorsed_for;
use protocol::{Catalog, Day, Hash, Slot, Subject};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};
use transport::{Bytes, Method, Problem};

use super::{
    Build,
    needs::{is_finished, may_be_in_use},
    upkeep,
};
use crate::Node;

/// `GET`, with a measurement after a slash: that build's binary.
const PATH: &str = "/v1/builds";
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);

/// A machine's chip, and the binaries that it can run. Its calls may block.
pub trait Launcher: Send + Sync {
    /// The builds whose binaries are here. A node with no keys begins with the first.
    fn builds(&self) -> Vec<Hash>;

    /// Keeps another build's binary here, also through a restart.
    fn keep(&self, binary: &[u8]) -> Result<()>;

    /// A binary that is here, for another node.
    fn binary(&self, build: Hash) -> Option<Vec<u8>>;

    /// Starts an enclave, which ends when its host hangs up. Returns the host's end of its socket.
    fn launch(&self, build: Hash) -> Result<UnixStream>;

    /// Deletes the binary that was kept, if any.
    fn forget(&self, build: Hash);
}

/// Tends the enclaves, and starts and stops them. Returns when one has ended that the node cannot go on without.
pub(super) async fn run(node: &Arc<Node>) -> anyhow::Error {
    let (mut log, mut configuration) = (node.log.subscribe(), node.configuration.subscribe());
    let (mut tending, mut finished) = (JoinSet::new(), BTreeSet::new());
    for build in node.keys.running() {
        tending.spawn(tend(node.clone(), build));
    }
    loop {
        let document = &configuration.borrow_and_update().clone().document;
        let wanted = wanted(&log.borrow().catalog, document, &mut finished);
        let (size, mut failures) = (log.borrow().catalog.position().size(), BTreeMap::new());
        let needed = wanted.keys().copied().filter(|build| is_needed(node, document, *build));
        node.keys.needed.send_replace(needed.collect());
        for (build, day) in wanted.iter().filter(|(build, _)| node.keys.build(**build).is_none()) {
            match start(node, document, *build, *day).await {
                Ok(build) => drop(tending.spawn(tend(node.clone(), build))),
                Err(why) => {
                    drop(failures.insert(*build, format!("it cannot run build {}: {why:#}", build.short())))
                }
            }
        }
        let known = node.keys.failures.send_replace(failures.clone());
        failures
            .iter()
            .filter(|(it, _)| !known.contains_key(it))
            .for_each(|(_, why)| tracing::warn!("{why}"));
        if wanted.keys().any(|build| node.keys.build(*build).is_some()) {
            stop_idle(node, &wanted).await;
        }
        tokio::select! {
            Some(ended) = tending.join_next() => match ended {
                Ok(None) => {}
                Ok(Some(failure)) => return failure.into(),
                Err(panic) => return panic.into(),
            },
            () = async { drop(log.wait_for(|log| log.catalog.position().size() > size).await) } => {}
            _ = configuration.changed() => {}
            () = sleep(node.silence() / 6) => {}
        }
    }
}

/// Each build that is to run, with a day on or after which its endorsers must have vouched for it. `finished` remembers such days.
fn wanted(catalog: &Catalog, document: &Document, finished: &mut BTreeSet<Day>) -> BTreeMap<Hash, Day> {
    let today = Slot::at(catalog.position().time()).day();
    let mut wanted =
        BTreeMap::from_iter(document.build.into_iter().chain(document.next_build).map(|it| (it, today)));
    let keys = Vec::from_iter(catalog.keys().filter(|key| document.is_shard(key.group)));
    let days = BTreeSet::from_iter(keys.iter().map(|key| key.slots.start.day()));
    finished.extend((&days - finished).into_iter().filter(|day| is_finished(catalog, *day)));
    for (build, day) in keys.iter().map(|key| (key.build(), key.slots.start.day())) {
        if !finished.contains(&day) {
            wanted.entry(build).and_modify(|first| *first = day.min(*first)).or_insert(day);
        }
    }
    wanted
}

/// Whether the node is not ready without a wanted `build`. Anyone who can append can log a key of a build that phones refuse.
fn is_needed(node: &Node, document: &Document, build: Hash) -> bool {
    Some(build) != document.next_build
        && (Some(build) == document.build
            || node.keys.build(build).is_some()
            || is_in_use(node, document, build))
}

/// Whether phones may have sent uploads to a key of `build`.
fn is_in_use(node: &Node, document: &Document, build: Hash) -> bool {
    let catalog = &node.log.borrow().catalog;
    catalog.keys().any(|key| key.build() == build && may_be_in_use(catalog, &document.endorsers, key))
}

async fn start(node: &Node, document: &Document, build: Hash, day: Day) -> Result<Arc<Build>> {
    let (keys, launcher) = (&node.keys, node.keys.launcher.clone());
    let (here, launcher) = spawn_blocking(move || (launcher.builds(), launcher)).await?;
    if !here.contains(&build) {
        // Whoever may publish a build must not be able to have it run. The endorsers of offers may have changed since that day,
        // but its uploads are to be counted for as long as readers would accept the result.
        let require = |endorsers| {
            let log = node.log.borrow();
            require_endorsed_for(
                Subject::Build(build),
                day.slots(),
                endorsers,
                log.catalog.endorsements().values(),
            )
        };
        if !(is_in_use(node, document, build) && require(document.readers_endorsers()).is_ok()) {
            require(&document.endorsers)?;
        }
        let binary = fetch(node, document, build).await?;
        spawn_blocking(move || launcher.keep(&binary)).await??;
    }
    let (build, _) = Build::start(&node.config, &*keys.launcher, build).await?;
    keys.chip.add(build.enclave.clone()).await?;
    keys.builds.send_modify(|builds| builds.push(build.clone()));
    tracing::info!("it now runs build {}", build.measurement.short());
    Ok(build)
}

/// The ledger may have lost a binary with its disks, while the other nodes still run it.
async fn fetch(node: &Node, document: &Document, build: Hash) -> Result<Bytes> {
    if let Some(binary) = node.ledger.build(&build).await? {
        return Ok(binary);
    }
    let (client, path) =
        (node.client.clone().with_response_limit(store::MAX_BLOB_BYTES), format!("{PATH}/{build}"));
    for host in Vec::from_iter(document.nodes().map(|(_, other)| node.config.dialled(&other.host))) {
        let answer = client.call(Method::GET, host, &path, Bytes::new(), FETCH_TIMEOUT).await;
        if let Some(answer) = answer.ok().filter(|answer| Hash::of(&answer.body) == build) {
            return Ok(answer.body);
        }
    }
    bail!("the ledger lacks its binary, and no node gives it; publish it again with `tally build publish`")
}

/// What other nodes may ask.
pub(crate) fn routes() -> Router<Arc<Node>> {
    let binary = async |State(node): State<Arc<Node>>, Path(build): Path<Hash>| {
        let binary = spawn_blocking(move || node.keys.launcher.binary(build)).await;
        binary.ok().flatten().ok_or_else(|| Problem::not_found("absent", "this node lacks that build"))
    };
    Router::new().route(&format!("{PATH}/{{build}}"), get(binary))
}

/// Stops each enclave that is not `wanted`, once it has erased its last secret.
async fn stop_idle(node: &Node, wanted: &BTreeMap<Hash, Day>) {
    for build in
        node.keys.running().iter().filter(|it| !wanted.contains_key(&it.measurement) && it.is_empty())
    {
        let (launcher, measurement) = (node.keys.launcher.clone(), build.measurement);
        let keyring = super::keyring_of(&node.config.folder, measurement);
        withdraw(node, build);
        build.enclave.hang_up();
        _ = spawn_blocking(move || {
            (std::fs::remove_dir_all(keyring.with_file_name("")), launcher.forget(measurement))
        })
        .await;
        tracing::info!("nothing needs build {} any more", measurement.short());
    }
}

/// Returns whether `build` was still among those that run.
fn withdraw(node: &Node, build: &Arc<Build>) -> bool {
    node.keys.builds.send_if_modified(|builds| builds.extract_if(.., |it| Arc::ptr_eq(it, build)).count() > 0)
}

/// Runs until the enclave ends. It alone is then started again, so that neither a bad build nor bad work can bring down the nodes.
/// Only a start of the node runs a build that nothing needs, so that one's end is returned if it has secrets left to erase.
async fn tend(node: Arc<Node>, build: Arc<Build>) -> Option<std::io::Error> {
    let began = Instant::now();
    let ended = tokio::select! {
        ended = build.enclave.ended() => ended,
        () = upkeep::run(&node, &build) => unreachable!("it runs for ever"),
    };
    // A peer may have given it a key just as it was stopped on purpose.
    if !withdraw(&node, &build) || build.is_empty() {
        sleep(node.silence() / 6).await;
        return None;
    }
    if !node.keys.needed.borrow().contains(&build.measurement) {
        return Some(ended);
    }
    tracing::warn!(
        "its enclave of build {} has ended or hangs, and is started again",
        build.measurement.short()
    );
    node.counter.forget_states();
    sleep_until(began + node.silence() / 60).await;
    None
}
