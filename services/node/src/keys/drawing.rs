//! Drawing upload keys for the ledger, and secrets for drafts.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use aggregator::{Request, api::SealingKeyId};
use axum::{
    Router,
    body::Body,
    extract::State,
    routing::{get, post},
};
use enclave_host::KeyName;
use protocol::{
    Catalog, Closing, Day, GroupId, Hash, Key, KeyTerms, PublicKey, decode, encode,
    service::{CHIP_PATH, GROUP_HEADER, KEYS_PATH, KeyRequest},
};
use transport::{HeaderMap, Problem, StatusCode, read_body};

use super::{Build, needs::names_of, peers::spread};
use crate::{Node, node::Setback};

const BODY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: usize = 4096;
/// A shard needs one key a day, and one more for each change of readers. Each leaves a trace for good, so there is a limit.
const MAX_KEYS_PER_DAY: usize = 64;

/// What one enclave has drawn and quoted since it started.
#[derive(Default)]
pub(super) struct Drawn {
    /// Each upload key that it holds.
    quoted: BTreeMap<PublicKey, Key>,
    /// For the days of which it has no key.
    for_drafts: BTreeMap<Day, SealingKeyId>,
}

impl super::Keys {
    /// The most keys that any enclave holds for one shard and day. One that is drawing a key just now is left out.
    pub fn most_drawn(&self) -> u64 {
        let mut counts = BTreeMap::new();
        for build in self.running() {
            for Key { terms, .. } in build.drawn.try_lock().iter().flat_map(|drawn| drawn.quoted.values()) {
                *counts.entry((build.measurement, terms.group, terms.slots.start.day())).or_insert(0) += 1;
            }
        }
        counts.into_values().max().unwrap_or(0)
    }
}

/// What the ledger may ask.
pub(crate) fn routes() -> Router<Arc<Node>> {
    let chip = async |State(node): State<Arc<Node>>| encode(&node.keys.chip.evidence);
    Router::new().route(KEYS_PATH, post(key)).route(CHIP_PATH, get(chip))
}

async fn key(State(node): State<Arc<Node>>, headers: HeaderMap, body: Body) -> Result<Vec<u8>, Problem> {
    let request = decode(&read_body(body, MAX_REQUEST_BYTES, BODY_TIMEOUT).await?);
    let mut request: KeyRequest = request.map_err(|why| Problem::bad_request("malformed", why))?;
    let shard = headers.get(GROUP_HEADER).and_then(|text| text.to_str().ok()?.parse().ok()).map(GroupId);
    let shard = shard.ok_or_else(|| {
        Problem::bad_request("no_group", format!("name the shard in the header `{GROUP_HEADER}`"))
    })?;
    if request.slots.days_touched() != 1 {
        return Err(Problem::bad_request("bad_slots", "a key's slots must lie within one day"));
    }
    let build = build_for(&node, shard, request.slots.start.day()).map_err(no_key)?;
    request.readers.insert(build.measurement);
    let key = held_or_drawn(&node, &build, shard, request).await?;
    // Commit point. A key is shown to nobody until a majority has synced it, with both its secrets.
    if node.log.borrow().catalog.key(&key.terms.public).is_none() {
        spread(&node, &build, &names_of(&key.terms)).await.map_err(no_key)?;
    }
    Ok(encode(&key))
}

fn build_for(node: &Node, shard: GroupId, day: Day) -> Result<Arc<Build>, String> {
    if let Some(what) = node.lacks_membership() {
        return Err(format!("it waits for {what}"));
    }
    let (log, configuration) = (node.log.borrow(), node.configuration.borrow());
    if log.heard_at.is_none_or(|at| at.elapsed() > node.silence()) {
        return Err("it cannot follow the ledger, and so does not know which keys are in use".into());
    } else if !configuration.document.is_shard(shard) {
        return Err(format!("by its configuration, group {shard} is not a shard"));
    }
    let wanted = configuration.document.build_for(&log.catalog, shard, day);
    let wanted = wanted.or(node.keys.measurements().pop()).ok_or("no enclave has read the log yet")?;
    node.keys.build(wanted).ok_or_else(|| format!("it does not run build {}", wanted.short()))
}

async fn held_or_drawn(
    node: &Node,
    build: &Build,
    shard: GroupId,
    request: KeyRequest,
) -> Result<Key, Problem> {
    let quoted = &mut build.drawn.lock().await.quoted;
    let held = build.describe().await.map_err(no_key)?.upload_keys;
    quoted.retain(|public, _| held.contains(public));
    for public in Vec::from_iter(held.into_iter().filter(|public| !quoted.contains_key(public))) {
        quoted.insert(public, build.enclave.call(Request::QuoteKey(public)).await.map_err(no_key)?);
    }
    let held = quoted.values().map(|key| &key.terms);
    let choice = choose(&node.log.borrow().catalog, build.measurement, held, shard, &request);
    match choice {
        Choice::Held(public) => return Ok(quoted[&public].clone()),
        Choice::Logged(name) if !build.holdings.borrow().sought_in_vain.contains(&name) => {
            return Err(no_key("it is asking the other nodes for the key that is logged"));
        }
        Choice::Logged(_) | Choice::New => {}
    }
    let KeyRequest { slots, readers } = request;
    let of_the_day = quoted
        .values()
        .filter(|it| it.terms.group == shard && it.terms.slots.start.day() == slots.start.day());
    if of_the_day.count() >= MAX_KEYS_PER_DAY {
        let detail = format!("this shard has {MAX_KEYS_PER_DAY} keys for that day already");
        return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "too_many_keys", detail));
    }
    let KeyTerms { public, .. } =
        build.enclave.call(Request::GenerateShardKey { shard, slots, readers }).await.map_err(no_key)?;
    let key: Key = build.enclave.call(Request::QuoteKey(public)).await.map_err(no_key)?;
    Ok(quoted.entry(public).or_insert(key).clone())
}

/// Which key answers a request.
#[derive(Debug, PartialEq)]
pub(super) enum Choice {
    /// One that the enclave holds.
    Held(PublicKey),
    /// One that it lacks. If no node gives it, another takes its place, so that receipts go on.
    Logged(KeyName),
    /// None yet.
    New,
}

/// Nodes that hold the same keys choose the same: the last to be logged, or else the lowest.
pub(super) fn choose<'a>(
    catalog: &Catalog,
    build: Hash,
    held: impl Iterator<Item = &'a KeyTerms>,
    shard: GroupId,
    request: &KeyRequest,
) -> Choice {
    let fits = |key: &&KeyTerms| {
        let last = key.slots.iter().last().and_then(|slot| catalog.closing(&key.public, slot));
        (key.group, key.slots, &key.readers) == (shard, request.slots, &request.readers)
            && last != Some(Closing::Unused)
    };
    let place = |key: &KeyTerms| catalog.key(&key.public).and_then(|(_, id)| catalog.index_of(&id));
    let held = Vec::from_iter(held.filter(fits));
    // Another build's key may have the same readers, and no peer can give us that.
    let ours = catalog.keys().filter(|key| key.build() == build);
    let logged = ours.map(|key| &***key).filter(fits).max_by_key(|key| place(key));
    let waiting = held.iter().filter(|key| place(key).is_none()).min_by_key(|key| key.public);
    match (logged, waiting) {
        (Some(key), _) if held.contains(&key) => Choice::Held(key.public),
        (_, Some(key)) => Choice::Held(key.public),
        (Some(key), None) => Choice::Logged(KeyName::Upload(key.public, key.slots.end)),
        (None, None) => Choice::New,
    }
}

/// A secret under which to seal a draft that sums keys of no later day than `last_day`. A majority of our triple has synced it.
///
/// It is of that very day, so it passes only to chips that are endorsed through it. The enclave refuses an earlier one.
pub(crate) async fn draft_secret(node: &Node, build: &Build, last_day: Day) -> Result<SealingKeyId, Setback> {
    let held = build.describe().await?.sealing_keys;
    let of_key = |key: &Arc<protocol::CheckedKey>| SealingKeyId::of_checkpoints(&key.public, last_day);
    let of_a_key = node.log.borrow().catalog.keys().map(of_key).find(|id| held.contains(id));
    let secret = {
        let drawn = &mut build.drawn.lock().await.for_drafts;
        drawn.retain(|_, id| held.contains(id));
        match of_a_key.or(drawn.get(&last_day).copied()) {
            Some(secret) => secret,
            None => {
                let secret = build
                    .enclave
                    .call(Request::GenerateSealingKey(Day(last_day.0.saturating_sub(1))))
                    .await?;
                *drawn.entry(last_day).or_insert(secret)
            }
        }
    };
    spread(node, build, &[KeyName::Sealing(secret)]).await?;
    Ok(secret)
}

fn no_key(why: impl std::fmt::Display) -> Problem {
    Problem::unavailable("no_key", why)
}
