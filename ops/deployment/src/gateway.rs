//! Changing the gateway's key. Each step checks that it strands no phone, and may be repeated.
//!
//! The secrets are in the fronts' folders. Which key is on offer, and which comes next, is in the configuration alone.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use configuration::{Configuration, Gateway};
use ohttp_codec::KeyConfig;
use platform::Seed;
use protocol::{Catalog, PublicKey, SecretKey, Slot, Slots};

use crate::{Deployment, Operator, Role, extend::Editing, files::edit, read_toml, survey::follow_to_the_end};

const MAX_KEYS: usize = 8;
/// A phone sends an upload again until its day is over and its grace has passed, which is well within this.
const KEPT_SLOTS: u32 = 24;

/// Gives every front's folder a new key, beside those that it has. A key that was added before, and not offered, is abandoned.
pub async fn add_gateway_key(deployment: &Deployment) -> Result<PublicKey> {
    let mut editing = Editing::when_free(deployment).await?;
    let mut seeds = current_seeds(deployment).await?;
    let id = |seed: &Seed| KeyConfig::of(public(seed)).id();
    ensure!(seeds.len() < MAX_KEYS, "the fronts have {} keys already; retire some first", seeds.len());
    let new = std::iter::repeat_with(Seed::generate).find(|new| seeds.iter().all(|old| id(old) != id(new)));
    seeds.extend(new);
    give_to_fronts(deployment, &seeds)?;
    editing.topology.gateway = true;
    editing.save()?;
    let key = public(&seeds[seeds.len() - 1]);
    deployment.configure(|config| Ok(*config.document.gateway.next.insert(key))).await
}

/// Has offers name the key that was last added, once every front is running with it.
pub async fn offer_gateway_key(deployment: &Deployment) -> Result<PublicKey> {
    let _editing = Editing::when_free(deployment).await?;
    let key = public(seeds(deployment)?.last().context("the fronts have no key; run `tally gateway add`")?);
    let offer = |config: &mut Configuration| {
        let Gateway { offered, next } = config.document.gateway;
        ensure!(
            next.or(offered) == Some(key),
            "this folder's newest key has been replaced, so it is an old copy; use the newer one, or run `tally gateway add`"
        );
        config.document.gateway = Gateway { offered: Some(key), next: None };
        Ok(key)
    };
    offer(&mut deployment.configuration().await?)?;
    for (front, keys) in running_keys(deployment).await? {
        ensure!(
            keys.contains(&key),
            "{front} lacks the new key; run `tally machine update` there, and restart it"
        );
    }
    deployment.configure(offer).await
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
    let mut seeds = current_seeds(deployment).await?;
    let Gateway { offered, next } = deployment.configuration().await?.document.gateway;
    needed.extend(offered.into_iter().chain(next).chain(seeds.last().map(public)));
    seeds.retain(|seed| needed.contains(&public(seed)));
    give_to_fronts(deployment, &seeds).map(|()| seeds.len())
}

pub(crate) fn public(seed: &Seed) -> PublicKey {
    SecretKey::new(seed.bytes()).public()
}

/// The first front's, which is written first.
fn seeds(deployment: &Deployment) -> Result<Vec<Seed>> {
    let first = configs(deployment, Role::Front)?.into_iter().next().context("there is no front")?;
    Ok(read_toml::<front::Config>(&first)?.gateway_seeds)
}

/// The folder's, unless they would take the offered key from a front that has it. Once none has it, it is lost, and must be replaced.
async fn current_seeds(deployment: &Deployment) -> Result<Vec<Seed>> {
    let (seeds, offered) = (seeds(deployment)?, deployment.configuration().await?.document.gateway.offered);
    if let Some(missing) = offered.filter(|key| seeds.iter().all(|seed| public(seed) != *key)) {
        let context = "this folder lacks the key that is on offer, so it is an old copy";
        for (front, keys) in running_keys(deployment).await.context(context)? {
            ensure!(
                !keys.contains(&missing),
                "{context}; use the newer one, or copy `gateway_seeds` from the front.toml that {front} runs with into each one here"
            );
        }
    }
    Ok(seeds)
}

/// Each front's name, and the keys that it can open now.
async fn running_keys(deployment: &Deployment) -> Result<Vec<(String, Vec<PublicKey>)>> {
    let (operator, mut keys) = (Operator::new(deployment)?, Vec::new());
    for front in deployment.topology()?.nodes().into_iter().filter(|node| node.role == Role::Front) {
        let status = operator
            .patient_status(&front)
            .await
            .with_context(|| format!("{} does not answer", front.name))?;
        keys.push((front.name, status.gateway_keys));
    }
    Ok(keys)
}

fn give_to_fronts(deployment: &Deployment, seeds: &[Seed]) -> Result<()> {
    let give = |path: &PathBuf| edit(path, |old| Ok(front::Config { gateway_seeds: seeds.to_vec(), ..old }));
    configs(deployment, Role::Front)?.iter().try_for_each(give)
}

fn configs(deployment: &Deployment, role: Role) -> Result<Vec<PathBuf>> {
    let nodes = deployment.topology()?.nodes().into_iter().filter(|node| node.role == role);
    Ok(nodes.map(|node| deployment.machine(&node.machine).config(role)).collect())
}
