//! What a replica tells its operator.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicU64},
};

use axum::{extract, http::header::CONTENT_TYPE, response::IntoResponse};
use endorsing::NamedSigners;
use ledger_client::Visibility;
use platform::ClockReading;
use protocol::{Closing, Endorsers, GroupId, Hash, Slot, Subject, Weight};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use transport::Problem;

use super::{backlog::backlog, readiness::Readiness};
use crate::{
    Config, ReplicaStatus, Role,
    blobs::{
        lost::{self, LostBlobs},
        repair::Repair,
        shelves::Shelves,
    },
    clocks::Clocks,
    election::{elector::Elector, fitness::Fitness},
    errors::{in_background, unavailable},
    leadership::{cosign::Cosigning, registers::Registers},
    log::{local::LocalLog, state::State},
    offers::offering::Offering,
    retired_on_offer,
    segments::probing::Prober,
    settled_lineup, slots_ahead,
};

const REFILLING: &str =
    "it serves, but has yet to copy the blobs of every other replica, and one may have the only copy of some";
const ALL_DRAINED: &str =
    "every group is drained, so uploads stop when the logged offers end: run `tally group add`";

/// What the status and the metrics are read from. It changes none of them.
pub(crate) struct Monitor {
    pub config: Arc<Config>,
    pub log: Arc<LocalLog>,
    pub clocks: Arc<Clocks>,
    pub elector: Arc<Elector>,
    pub fitness: Arc<Fitness>,
    pub readiness: Arc<Readiness>,
    pub registers: Arc<Registers>,
    pub cosigning: Arc<Cosigning>,
    pub offering: Arc<Offering>,
    pub prober: Arc<Prober>,
    pub shelves: Shelves,
    pub repair: Arc<Repair>,
    pub lost_blobs: watch::Receiver<LostBlobs>,
    /// How many this replica has been sent since it started, probes and metrics aside.
    pub requests: Arc<AtomicU64>,
}

type Shared = extract::State<Arc<Monitor>>;

/// The answer to `GET /status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Its part among the proposers.
    pub replica: ReplicaStatus,
    /// How many entries the newest witnessed checkpoint covers.
    pub log_size: Option<u64>,
    /// That checkpoint's time, in Unix seconds.
    pub witnessed_time: Option<u64>,
    /// Its clock, now.
    pub clock: ClockReading,
    /// The groups that phones are offered now.
    pub weights: BTreeMap<GroupId, Weight>,
    /// Those that are not drained, whether or not they are on offer yet.
    #[serde(default)]
    pub undrained_groups: Vec<GroupId>,
    /// Who vouches for what is offered now, and for what is offered tomorrow.
    #[serde(default)]
    pub signers: [NamedSigners; 2],
    /// The first thing that stands between phones and a witnessed offer that names every group, in
    /// words. Only the leader knows of trouble with the witnesses.
    pub waiting_for: Option<String>,
    /// Whether it has yet to copy the blobs of some other replica. It may serve meanwhile, but fails `/readyz`.
    #[serde(default)]
    pub is_refilling: bool,
    /// Whether nothing is waited for but the first day of a group that is ready.
    pub is_offer_whole: bool,
    /// If today and tomorrow have offers: the log's size when, in this slot, it last called for no more keys, offers or renewals.
    pub planned_size: Option<u64>,
    /// What will stop the deployment unless its operator acts, in words.
    pub problems: Vec<String>,
    /// Why its probes go unanswered, if they do.
    pub probe_failure: Option<String>,
    /// The logged builds whose binaries it lacks, as after a loss of most of the ledger's disks.
    #[serde(default)]
    pub missing_builds: BTreeSet<Hash>,
    /// The operator's tokens in its file, each by the hash of its hash, since a key in TLS follows from the hash itself.
    #[serde(default)]
    pub operators: Vec<String>,
    /// The lines of its `moves.txt`.
    #[serde(default)]
    pub moves: BTreeMap<String, String>,
    /// If it leads and cannot publish checkpoints: why not. Until it can, time stands still and nothing is released.
    pub stalled: Option<String>,
    /// How each stock witness last answered it, by name. Only the leader's is up to date.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub stock_witnesses: BTreeMap<String, witness_client::Heard>,
}

pub(super) async fn status(monitor: Shared) -> impl IntoResponse {
    json(Status::of(&monitor))
}

pub(super) async fn missing_releases(monitor: Shared) -> Result<impl IntoResponse, Problem> {
    monitor.readiness.require_in_touch()?;
    in_background(move || backlog(&monitor.log, &monitor.shelves)).await?.map(json).map_err(unavailable)
}

fn json(value: impl serde::Serialize) -> impl IntoResponse {
    let json = serde_json::to_vec(&value).expect("strings and numbers always encode");
    ([(CONTENT_TYPE, "application/json")], json)
}

impl Status {
    pub(crate) fn of(monitor: &Monitor) -> Self {
        let (replica, obstacle) =
            (monitor.readiness.status(), monitor.elector.standing().obstacle.map(|why| why.to_string()));
        let stalled =
            obstacle.or(monitor.cosigning.stalled.borrow().clone().filter(|_| replica.role == Role::Leader));
        let look = |state: &State| {
            let published = state.head.published.as_ref().map(|published| (published.size, published.time));
            let lacks = || lacking(&monitor.offering, state, |_| true);
            (published, stalled.clone().or_else(lacks))
        };
        let (published, waiting_for) =
            monitor.log.read(look).unwrap_or_else(|error| (None, Some(error.to_string())));
        let (log_size, witnessed_time) = published.unzip();
        let waiting_for =
            replica.waiting_for.as_ref().map(|what| format!("waits for {what}")).or(waiting_for);
        let is_whole = |state: &State| {
            let is_due = |group: &GroupId| !only_waits(state, *group, state.endorsers());
            lacking(&monitor.offering, state, is_due).is_none()
        };
        let is_offer_whole =
            stalled.is_none() && replica.waiting_for.is_none() && monitor.log.read(is_whole) == Ok(true);
        let offered = |state: &State| Some(state.catalog.current_offer(state.slot()?)?.weights().collect());
        let weights = monitor.log.read(offered).ok().flatten().unwrap_or_default();
        let retired = monitor.log.read(retired_warning).ok().flatten();
        let drained = (monitor.log.read(is_all_drained) == Ok(true)).then(|| ALL_DRAINED.to_owned());
        let expiring = first_to_expire(&monitor.log).and_then(expiry_warning);
        let paused = monitor.log.read(pause_warning).ok().flatten();
        let unplanned = monitor.log.read(|state| tomorrow_warning(&monitor.offering, state)).ok().flatten();
        let keepers =
            Some(monitor.registers.keeper_problems.borrow().clone()).filter(|problems| !problems.is_empty());
        let keepers = keepers.map(|problems| {
            format!("not every keeper takes the log's entries, so none can be spared{problems}")
        });
        let as_leader = unplanned
            .into_iter()
            .chain(keepers)
            .filter(|_| replica.role == Role::Leader && stalled.is_none());
        let is_refilling = !monitor.repair.has_all_blobs();
        let problems = monitor
            .log
            .read_copy(|state| monitor.fitness.fault(state))
            .into_iter()
            .chain(retired)
            .chain(paused)
            .chain(monitor.log.read(loss_warning).ok().flatten())
            .chain(drained)
            .chain(expiring)
            .chain(as_leader)
            .chain(
                monitor
                    .log
                    .read(|state| lost::warnings(&monitor.lost_blobs.borrow(), &monitor.shelves, state))
                    .unwrap_or_default(),
            )
            .chain(monitor.prober.problem())
            .chain(monitor.repair.problem())
            .chain((replica.is_serving() && is_refilling).then(|| REFILLING.to_owned()))
            .collect();
        let stalled = stalled.filter(|_| replica.role == Role::Leader);
        Self {
            clock: monitor.clocks.own.read(),
            waiting_for,
            is_refilling,
            is_offer_whole,
            undrained_groups: monitor.log.read(undrained_groups).unwrap_or_default(),
            planned_size: monitor.log.read(|state| planned_size(&monitor.offering, state)).ok().flatten(),
            problems,
            moves: transport::Whereabouts::read().lines().iter().cloned().collect(),
            operators: monitor
                .config
                .callers
                .hashes_of(transport::Party::Operator)
                .map(|hash| protocol::Hash::of(hash.as_bytes()).to_string())
                .collect(),
            probe_failure: monitor.prober.failure(),
            missing_builds: monitor
                .log
                .read(|state| missing_builds(&monitor.shelves, state))
                .ok()
                .filter(|_| replica.is_serving())
                .unwrap_or_default(),
            stalled,
            stock_witnesses: monitor
                .cosigning
                .stock_witnesses()
                .map(|it| (it.key().name().into(), it.heard()))
                .collect(),
            replica,
            log_size,
            witnessed_time,
            weights,
            signers: monitor.log.read(signers).ok().flatten().unwrap_or_default(),
        }
    }
}

/// Of all that the newest offer relies on, what will first lack endorsements, and in how many days.
pub(crate) fn first_to_expire(log: &LocalLog) -> Option<(Subject, u32)> {
    let look =
        |state: &State| endorsing::first_to_expire(&state.catalog, state.endorsers(), state.slot()?.day());
    log.read(look).ok()?
}

fn planned_size(offering: &Offering, state: &State) -> Option<u64> {
    let (now, size) = offering.planned.borrow().filter(|(slot, _)| state.slot() == Some(*slot))?;
    [now, now.day().slots().end]
        .iter()
        .all(|slot| state.catalog.current_offer(*slot).is_some())
        .then_some(size)
}

fn signers(state: &State) -> Option<[NamedSigners; 2]> {
    let (catalog, now) = (&state.catalog, state.slot()?);
    let offers = [now, now.day().slots().end].map(|slot| catalog.current_offer(slot));
    Some(offers.map(|offer| offer.map(|offer| NamedSigners::of(offer, catalog)).unwrap_or_default()))
}

fn undrained_groups(state: &State) -> Vec<GroupId> {
    state.configuration().map(|it| it.undrained_groups().map(|(id, _)| id).collect()).unwrap_or_default()
}

fn is_all_drained(state: &State) -> bool {
    state.configuration().is_ok_and(|config| config.undrained_groups().next().is_none())
}

fn missing_builds(shelves: &Shelves, state: &State) -> BTreeSet<Hash> {
    let logged = state.catalog.builds().values().map(|build| build.measurement);
    logged.filter(|build| !shelves.has(Visibility::Public, *build)).collect()
}

fn retired_warning(state: &State) -> Option<String> {
    let build = retired_on_offer(&state.catalog, state.config.current(), slots_ahead(state.slot()?))?.short();
    Some(format!(
        "build {build} is retired, but phones are still offered it, because no other group has given a usable key: \
         see `tally group list`"
    ))
}

fn pause_warning(state: &State) -> Option<String> {
    state.catalog.current_offer(state.slot()?)?.keys().is_empty().then(|| {
        "every group of today's lineup has left it, so phones keep their warnings until another group serves: \
         see `tally group list`"
            .to_owned()
    })
}

fn loss_warning(state: &State) -> Option<String> {
    let (catalog, now) = (&state.catalog, state.slot()?);
    let mut keys = catalog.current_offer(now)?.keys().iter();
    let group = keys.find(|key| catalog.closing(&key.public, now) == Some(Closing::Lost))?.group;
    Some(format!(
        "the present hour is lost for group {group}, so it saves no upload until that hour has ended; there is nothing to do \
         but wait"
    ))
}

/// Offers are logged a day ahead, so whatever stops them shows here a day before phones meet it.
fn tomorrow_warning(offering: &Offering, state: &State) -> Option<String> {
    let (catalog, config, now) = (&state.catalog, state.configuration().ok()?, state.slot()?);
    let midnight = now.day().slots().end;
    catalog.current_offer(now).filter(|_| catalog.current_offer(midnight).is_none())?;
    let run = catalog.trust().days_per_token.run_of(midnight.day());
    let why = if config.document.issuer.as_ref().is_some_and(|issuer| !issuer.keys.contains_key(&run)) {
        "the issuer has sent no key for it".to_owned()
    } else {
        let has_key =
            |group: &GroupId| catalog.keys().any(|key| key.group == *group && key.slots.contains(midnight));
        let group = config.undrained_groups().map(|(id, _)| id).min_by_key(has_key)?;
        unendorsed(state, group, midnight, state.endorsers())
            .unwrap_or_else(|| why_not_offered(offering, state, group, midnight))
    };
    Some(format!("tomorrow has no offer yet: {why}"))
}

fn expiry_warning((subject, days): (Subject, u32)) -> Option<String> {
    let when = match days {
        0 => "have run out, so phones send nothing".to_owned(),
        1 => "run out tonight".to_owned(),
        _ => format!("run out in {days} days"),
    };
    let advice = "ask the endorsers to run `tally endorse renew`";
    (days < endorsing::WARN_BELOW_DAYS).then(|| format!("the endorsements of {subject} {when}: {advice}"))
}

/// Of the undrained groups, the offer need name only those that are due.
fn lacking(offering: &Offering, state: &State, is_due: impl Fn(&GroupId) -> bool) -> Option<String> {
    let Some(now) = state.slot() else { return Some("no checkpoint has been witnessed yet".to_owned()) };
    if state.catalog.builds().is_empty() {
        return Some("no build is logged: run `tally build publish`".to_owned());
    }
    if let Some(warning) = retired_warning(state).or_else(|| pause_warning(state)) {
        return Some(warning);
    }
    let config = match state.configuration() {
        Ok(config) => config,
        Err(why) => return Some(why),
    };
    if is_all_drained(state) {
        return Some(ALL_DRAINED.to_owned());
    }
    let offer = state.catalog.current_offer(now);
    let offered = |group| offer.is_some_and(|offer| offer.keys().iter().any(|key| key.group == group));
    let has_key = |group| state.catalog.keys().any(|key| key.group == group && key.slots.contains(now));
    let missing = config.undrained_groups().map(|(id, _)| id).filter(|&group| !offered(group)).filter(is_due);
    // One that has given no key comes first, since it may be what holds the others up.
    if let Some(group) = missing.min_by_key(|&group| has_key(group)) {
        return Some(
            unendorsed(state, group, now, state.endorsers())
                .unwrap_or_else(|| why_not_offered(offering, state, group, now)),
        );
    }
    (!state.is_witnessed(&offer?.id())).then(|| "the newest offer is not witnessed yet".to_owned())
}

/// Whether phones would accept today's key of `group`, and today's groups were settled without it.
fn only_waits(state: &State, group: GroupId, endorsers: &Endorsers) -> bool {
    let (catalog, Some(now)) = (&state.catalog, state.slot()) else { return false };
    let is_endorsed = |it| endorsers.require(it, now.day(), catalog.endorsements().values()).is_ok();
    let is_logged = |reader: &Hash| catalog.builds().values().any(|build| build.measurement == *reader);
    let mut keys = catalog.keys().filter(|key| key.group == group && key.slots.contains(now));
    settled_lineup(catalog, state.config.current(), now.day())
        .is_some_and(|all| all.iter().all(|(id, _)| *id != group))
        && catalog.current_offer(now).is_some_and(|offer| state.is_witnessed(&offer.id()))
        && keys.any(|key| key.readers.iter().all(is_logged) && key.subjects().all(is_endorsed))
}

/// Which endorsement `group` lacks today, if all its builds are logged and that is what keeps it out of the offer.
fn unendorsed(state: &State, group: GroupId, now: Slot, endorsers: &Endorsers) -> Option<String> {
    let catalog = &state.catalog;
    let is_logged = |reader: &Hash| catalog.builds().values().any(|build| build.measurement == *reader);
    // Chips that are not endorsed for today cannot share a key for it, so the group may have only earlier ones.
    let own = || catalog.keys().filter(|key| key.group == group && key.slots.start <= now);
    let newest = own().map(|key| key.slots.start.day()).max()?;
    let keys = own().filter(|key| key.slots.start.day() == newest);
    let mut subjects = keys.filter(|key| key.readers.iter().all(is_logged)).flat_map(|key| key.subjects());
    let lack =
        subjects.find_map(|it| endorsers.require(it, now.day(), catalog.endorsements().values()).err())?;
    Some(format!("group {group} is not offered, because {lack}: ask the endorsers to run `tally endorse`"))
}

fn why_not_offered(offering: &Offering, state: &State, group: GroupId, now: Slot) -> String {
    let keys = state.catalog.keys().filter(|key| key.group == group && key.slots.contains(now));
    let is_logged = |reader| state.catalog.builds().values().any(|build| build.measurement == reader);
    let has_key = state.catalog.keys().any(|key| key.group == group && key.slots.contains(now));
    let settled = settled_lineup(&state.catalog, state.config.current(), now.day());
    let is_left_out = settled.is_some_and(|lineup| lineup.iter().all(|(id, _)| *id != group));
    match keys.flat_map(|key| &key.readers).find(|&&reader| !is_logged(reader)) {
        Some(build) => {
            format!(
                "group {group} needs build {}, which is not logged: run `tally build publish`",
                build.short()
            )
        }
        None if has_key && is_left_out => {
            format!(
                "group {group} is ready, and waits for a day that is not on offer yet: see `tally group list`"
            )
        }
        None => {
            let failure = offering.key_failures.borrow().get(&group).map(|why| format!(" ({why})"));
            format!(
                "group {group} has given no usable key{}: see that its aggregators are up",
                failure.unwrap_or_default()
            )
        }
    }
}
