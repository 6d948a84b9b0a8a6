//! Changing the gateway's key. Each step checks that it strands no phone, and may be repeated.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use ohttp_codec::KeyConfig;
use platform::Seed;
use protocol::{Catalog, LogPosition, PublicKey, SecretKey, Slot, Slots};

use crate::{Deployment, Operator, Role, extend::Editing, files::edit, read_toml, survey::follow_to_the_end};

const MAX_KEYS: usize = 8;
/// A phone sends an upload again until its day is over and its grace has passed, which is well within this.
const KEPT_SLOTS: u32 = 24;

/// Gives every front's folder a new key, beside those that it has.
pub fn add_gateway_key(deployment: &Deployment) -> Result<PublicKey> {
    let mut editing = Editing::begin(deployment)?;
    let mut seeds = seeds(deployment)?;
    let id = |seed: &Seed| KeyConfig::of(public(seed)).id();
    ensure!(seeds.len() < MAX_KEYS, "the fronts have {} keys already; retire some first", seeds.len());
    let new = std::iter::repeat_with(Seed::generate).find(|new| seeds.iter().all(|old| id(old) != id(new)));
    seeds.extend(new);
    give_to_fronts(deployment, &seeds)?;
    editing.topology.gateway = true;
    editing.save().map(|()| public(&seeds[seeds.len() - 1]))
}

/// Names the newest key in the ledger's folders, once every front is running with it.
pub async fn offer_gateway_key(deployment: &Deployment) -> Result<PublicKey> {
    let editing = Editing::begin(deployment)?;
    let key = public(seeds(deployment)?.last().context("the fronts have no key; run `tally gateway add`")?);
    let operator = Operator::new(deployment)?;
    for front in editing.topology.nodes().iter().filter(|node| node.role == Role::Front) {
        let status =
            operator.status(front).await.with_context(|| format!("{} does not answer", front.name))?;
        ensure!(
            status.gateway_keys.contains(&key),
            "{} lacks the new key; run `tally machine update` there, and restart it",
            front.name
        );
    }
    // The log adds a key only if this folder is an old copy, and the command may be repeated once the ledger answers.
    let mut earlier: BTreeSet<_> = seeds(deployment)?.iter().map(public).collect();
    let offered = offered_keys(deployment).await.unwrap_or_default();
    ensure!(
        !offered.contains(&key) || offered.last() == Some(&key),
        "this folder's newest key has been replaced in the log, so it is an old copy; use the newer one, or run `tally gateway add`"
    );
    earlier.extend(offered);
    earlier.remove(&key);
    for path in configs(deployment, Role::Ledger)? {
        let gateway_replaces = earlier.iter().copied().collect();
        edit(&path, |old| Ok(ledger::Config { gateway: Some(key), gateway_replaces, ..old }))?;
    }
    Ok(key)
}

/// Takes out of the fronts' folders each older key that no recent or coming offer names. Returns how many are left.
pub async fn retire_gateway_keys(deployment: &Deployment) -> Result<usize> {
    let _editing = Editing::begin(deployment)?;
    let mut catalog = Catalog::new(Arc::new(deployment.trust()?));
    follow_to_the_end(&deployment.ledger()?, &mut catalog).await?;
    let now = Slot::at(catalog.position().time());
    let recent = Slots { start: Slot(now.0.saturating_sub(KEPT_SLOTS)), end: now.plus(2 * 24) };
    let mut needed: BTreeSet<_> =
        catalog.offers_during(recent).filter_map(|offer| offer.offer().gateway).collect();
    let mut seeds = seeds(deployment)?;
    needed.extend(seeds.last().map(public));
    seeds.retain(|seed| needed.contains(&public(seed)));
    give_to_fronts(deployment, &seeds).map(|()| seeds.len())
}

/// Every key that the log has offered, in the order in which each was first offered.
async fn offered_keys(deployment: &Deployment) -> Result<Vec<PublicKey>> {
    let trust = Arc::new(deployment.trust()?);
    let mut catalog = Catalog::new(trust.clone());
    catalog.advance(deployment.ledger()?.follow(LogPosition::default(), &trust.ledger).await?.0);
    let mut offers = Vec::from_iter(catalog.offers_during(Slots { start: Slot(0), end: Slot(u32::MAX) }));
    offers.sort_by_key(|offer| catalog.index_of(&offer.id()));
    let mut seen = BTreeSet::new();
    Ok(offers.iter().filter_map(|offer| offer.offer().gateway).filter(|key| seen.insert(*key)).collect())
}

pub(crate) fn public(seed: &Seed) -> PublicKey {
    SecretKey::new(seed.bytes()).public()
}

/// The first front's, which is written first.
fn seeds(deployment: &Deployment) -> Result<Vec<Seed>> {
    let first = configs(deployment, Role::Front)?.into_iter().next().context("there is no front")?;
    Ok(read_toml::<front::Config>(&first)?.gateway_seeds)
}

fn give_to_fronts(deployment: &Deployment, seeds: &[Seed]) -> Result<()> {
    let give = |path: &PathBuf| edit(path, |old| Ok(front::Config { gateway_seeds: seeds.to_vec(), ..old }));
    configs(deployment, Role::Front)?.iter().try_for_each(give)
}

fn configs(deployment: &Deployment, role: Role) -> Result<Vec<PathBuf>> {
    let nodes = deployment.topology()?.nodes().into_iter().filter(|node| node.role == role);
    Ok(nodes.map(|node| deployment.machine(&node.machine).config(role)).collect())
}
