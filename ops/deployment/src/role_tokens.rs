//! Rotating the operator's token, and with it every role's, without an outage.
//!
//! It takes three steps, with a rolling restart after each: servers learn to accept the new tokens, callers start to
//! send them, and servers forget the old ones. Each step may be repeated.

use std::{collections::BTreeSet, fs};

use anyhow::{Context, Result, ensure};
use configuration::Configuration;
use platform::replace_file;
use protocol::Hash;
use transport::{Party, RoleToken};

use crate::{
    Deployment, Operator, Role, extend::Editing, files::edit, folder::OPERATOR, moves::publish_addresses,
    read_toml, revisions::Rotated,
};

/// The holder of the token that is accepted already, but not yet sent.
const NEXT_OPERATOR: &str = "next-operator";

/// Makes a new operator's token, and has every machine's folder accept what follows from it, beside the present ones.
pub fn add_role_tokens(deployment: &Deployment) -> Result<()> {
    let (editing, path) = (Editing::begin(deployment)?, deployment.token_path(NEXT_OPERATOR));
    if !path.exists() {
        replace_file(path, RoleToken::generate().reveal().as_bytes())?;
    }
    configure(
        deployment,
        &editing,
        &deployment.operator_token()?,
        Some(&deployment.read_token(NEXT_OPERATOR)?),
    )
}

/// Has every folder, and the operator, send the new tokens, once every node is running and accepts them.
pub async fn switch_role_tokens(deployment: &Deployment) -> Result<()> {
    let editing = Editing::begin(deployment)?;
    let new: RoleToken = deployment.read_token(NEXT_OPERATOR).context("run `tally role-tokens add` first")?;
    let (before, operator) = (Operator::new(deployment)?, Operator::with_token(deployment, new.clone()));
    for node in &editing.topology.nodes() {
        // These are sent no token, so one that is down is no obstacle. One that lacks TLS is.
        if node.role.is_outside() && before.status(node).await.is_err() {
            continue;
        }
        let advice = || {
            format!(
                "{} does not accept the new tokens; run `tally machine update` there, and restart it",
                node.name
            )
        };
        operator.patient_status(node).await.with_context(advice)?;
    }
    configure(deployment, &editing, &new, Some(&deployment.operator_token()?))?;
    publish_addresses(deployment, &editing.topology, new.plain_text())?;
    // Commit point. All the above is done again if it is not reached.
    Ok(fs::rename(deployment.token_path(NEXT_OPERATOR), deployment.token_path(OPERATOR))?)
}

/// Has every folder accept only the tokens in use. The ledger revokes the old operator's, so that no old file brings it back.
pub async fn retire_role_tokens(deployment: &Deployment) -> Result<()> {
    let editing = Editing::when_free(deployment).await?;
    let is_switched = !deployment.token_path(NEXT_OPERATOR).exists();
    ensure!(is_switched, "the old tokens are still the ones in use; run `tally role-tokens switch` first");
    let (token, mut old) = (deployment.operator_token()?, BTreeSet::<Hash>::new());
    for node in editing.topology.nodes().iter().filter(|node| node.role == Role::Ledger) {
        let file: ledger::Config = read_toml(&deployment.machine(&node.machine).config(node.role))?;
        old.extend(file.callers.hashes_of(Party::Operator).filter_map(|hash| hash.parse::<Hash>().ok()));
    }
    old.remove(&Hash::of(token.shown_to(Party::Ledger).reveal().as_bytes()));
    let revoke = |config: &mut Configuration| {
        config.revoked.extend(&old);
        Ok(())
    };
    deployment.configure(revoke).await?;
    configure(deployment, &editing, &token, None)
}

/// Both arguments are operator's tokens, from which each role's is derived.
fn configure(
    deployment: &Deployment,
    editing: &Editing,
    sent: &RoleToken,
    also_accepted: Option<&RoleToken>,
) -> Result<()> {
    let of = |party| {
        let mut callers = sent.callers_of(party);
        also_accepted.inspect(|other| callers.extend(other.callers_of(party)));
        (sent.for_role(party), callers)
    };
    for node in editing.topology.nodes() {
        let folder = deployment.machine(&node.machine);
        let path = folder.config(node.role);
        // Another party runs it.
        if node.role.is_outside() && !path.exists() {
            continue;
        }
        folder.note_revision(Rotated::RoleTokens)?;
        match node.role {
            Role::Keeper => {}
            Role::Witness => edit(&path, |old| Ok(witness::Config { plain_text: sent.plain_text(), ..old }))?,
            Role::Relay => deployment.give_relay_a_key(&node)?,
            Role::Ledger => {
                let (token, callers) = of(Party::Ledger);
                edit(&path, |old| Ok(ledger::Config { token, callers, ..old }))?;
            }
            Role::Front => {
                let (token, callers) = of(Party::Front);
                edit(&path, |old| Ok(front::Config { token, callers, ..old }))?;
            }
            Role::Issuer => {
                let (token, callers) = of(Party::Issuer);
                edit(&path, |old| Ok(issuer::Config { token, callers, ..old }))?;
            }
            Role::Aggregator => {
                let (token, callers) = of(Party::Aggregator);
                folder.edit_host(serde_json::json!({ "token": token, "callers": callers }))?;
            }
        }
    }
    Ok(())
}
