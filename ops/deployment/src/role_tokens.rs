//! Rotating the operator's token, and with it every role's, without an outage.
//!
//! It takes three steps, with a rolling restart after each: servers learn to accept the new tokens, callers start to
//! send them, and servers forget the old ones. Each step may be repeated.
//!
//! The same steps bring a deployment from a release without TLS to refuse plain text.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use configuration::Configuration;
use futures_util::future::select_ok;
use platform::{read_if_present, real_ms, replace_file};
use protocol::Hash;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use transport::{CallError, Callers, Party, RoleToken};

use crate::{
    Deployment, MachineFolder, Node, Operator, Role,
    extend::{Editing, unknown_groups},
    folder::OPERATOR,
    lacks_group,
    survey::persist,
    update::{read_settings, settings_file, write_settings},
};

/// The holder of the token that is accepted already, but not yet sent.
const NEXT_OPERATOR: &str = "next-operator";
const OLD_COPY: &str =
    "so `admin/` is an old copy; use the newest, or start again with `tally role-tokens add`";

/// Two settings in the file of each of the operator's roles.
#[derive(Serialize, Deserialize)]
struct Tokens {
    token: RoleToken,
    callers: Callers,
}

/// Makes a new operator's token, and has every machine's folder accept what follows from it, beside the present ones.
pub async fn add_role_tokens(deployment: &Deployment) -> Result<()> {
    let (editing, path) = (Editing::begin(deployment)?, deployment.token_path(NEXT_OPERATOR));
    if !path.try_exists()? || is_next_revoked(deployment, &editing).await? {
        replace_file(path, RoleToken::generate().reveal().as_bytes())?;
    }
    let new: RoleToken = deployment.read_token(NEXT_OPERATOR)?;
    deployment.list_server_keys(&editing.topology)?;
    edit_all(deployment, &editing, |party, tokens| tokens.callers.extend(new.callers_of(party)))
}

/// It can be, after a restore from the middle of an earlier rotation.
async fn is_next_revoked(deployment: &Deployment, editing: &Editing) -> Result<bool> {
    let operator = Operator::with_token(deployment, deployment.read_token(NEXT_OPERATOR)?);
    let mut ledger = editing.topology.nodes();
    ledger.retain(|node| node.role == Role::Ledger);
    let answers = operator.patient_statuses(&ledger).await;
    let mut refusals =
        answers.iter().filter_map(|it| it.as_ref().err()?.downcast_ref::<transport::Problem>());
    Ok(refusals.any(|problem| problem.code == "revoked_token"))
}

/// Has every folder, and the operator, send the new tokens, once every node is running and accepts them.
pub async fn switch_role_tokens(deployment: &Deployment) -> Result<()> {
    let editing = Editing::when_free(deployment).await?;
    let new: Result<RoleToken> =
        deployment.read_token(NEXT_OPERATOR).context("no new tokens are waiting: run `tally role-tokens add` first, or `retire` if you have switched already");
    // After a restore, the present token may be one that the log has revoked.
    let tokens = [deployment.operator_token()?].into_iter().chain(new.as_ref().ok().cloned());
    let ledgers = tokens.map(|token| deployment.ledger_with(&token)).collect::<Result<Vec<_>>>()?;
    let config = match persist(|| select_ok(ledgers.iter().map(|it| Box::pin(it.configuration())))).await {
        Ok((confirmed, _)) => confirmed,
        // Stolen tokens must not stay good for as long as the witnesses are down.
        Err(why) => {
            select_ok(ledgers.iter().map(|it| Box::pin(it.held_configuration()))).await.or(Err(why))?.0
        }
    };
    // A group that this folder lacks was never given the new tokens. But it cannot be rebuilt with a revoked one.
    let present = deployment.operator_token()?.callers_of(Party::Ledger);
    let is_revoked = hashes(&present).iter().any(|hash| config.revoked.contains(hash));
    if !is_revoked && let Some(group) = unknown_groups(&editing.topology, &config.document).next() {
        bail!(lacks_group(group));
    }

    let new = new?;
    let operator = Operator::with_token(deployment, new.clone());
    let (mut nodes, ledger) = (editing.topology.nodes(), deployment.ledgers_file()?);
    nodes.retain(deployment.runs_tally()?);
    for (node, status) in nodes.iter().zip(operator.patient_statuses(&nodes).await) {
        let Err(error) = status else { continue };
        let fault = match error.downcast_ref() {
            _ if !node.role.is_outside() => "does not accept the new tokens; run",
            Some(CallError::Stranger { .. }) => "cannot prove its key in TLS; install this release, run",
            // It is sent no role's token, so it may be down.
            _ => continue,
        };
        return Err(
            error.context(format!("{} {fault} `tally machine update` there, and restart it", node.name))
        );
    }
    deployment.give_keeper_credentials(&editing.topology, &ledger)?;
    edit_all(deployment, &editing, |party, tokens| {
        tokens.token = new.for_role(party);
        tokens.callers.extend(new.callers_of(party));
    })?;
    // Commit point. All the above is done again if it is not reached.
    platform::rename_file(&deployment.token_path(NEXT_OPERATOR), &deployment.token_path(OPERATOR))
}

/// Has every folder accept only the tokens in use. The ledger revokes the old ones, so that no old file brings them back.
pub async fn retire_role_tokens(deployment: &Deployment) -> Result<()> {
    let editing = Editing::when_free(deployment).await?;
    let is_switched = !deployment.token_path(NEXT_OPERATOR).try_exists()?;
    ensure!(is_switched, "the old tokens are still the ones in use; run `tally role-tokens switch` first");
    let (own, mut accepted, mut kept) = (deployment.operator_token()?, BTreeSet::new(), BTreeSet::new());
    for (node, party) in holders(&editing) {
        let (_, _, Tokens { token, callers }) = read_tokens(deployment, &node)?;
        let is_ours = token.reveal() == own.for_role(party).reveal();
        ensure!(
            is_ours,
            "the folder of {} sends other tokens than admin/operator.token gives, {OLD_COPY}",
            node.name
        );
        accepted.extend(hashes(&callers));
        kept.extend(hashes(&own.callers_of(party)));
    }
    // The folders may be as old as `admin/`.
    let ledgers =
        Vec::from_iter(editing.topology.nodes().into_iter().filter(|node| node.role == Role::Ledger));
    let statuses = Operator::new(deployment)?.patient_statuses(&ledgers).await;
    let choose = |config: &Configuration| {
        let mut operators = statuses.iter().flatten().flat_map(|status| &status.operators);
        let known = Vec::from_iter(
            accepted.iter().chain(&config.revoked).map(|it| Hash::of(it.to_string().as_bytes())),
        );
        let are_known = operators.all(|hash| known.contains(hash));
        ensure!(are_known, "the ledger accepts tokens of which this folder knows nothing, {OLD_COPY}");
        Ok(&accepted - &kept)
    };
    deployment.revoke(choose).await?;
    edit_all(deployment, &editing, |party, tokens| tokens.callers = own.callers_of(party))?;
    if own.plain_text().is_tolerated() {
        return Ok(());
    }
    let ledger = deployment.ledger()?;
    let witnessed =
        || async { ledger.reading().await?.witnessed.context("the ledger has no witnessed time") };
    let (_, time) = persist(witnessed).await?;
    deployment.end_old_tags(&editing.topology, protocol::Slot::at(time).day())?;
    deployment.refuse_plain_text(&editing.topology)
}

impl MachineFolder {
    /// A number that rises with each change of this folder's tokens, so that the older of two copies can be told.
    pub(crate) fn tokens_serial(&self) -> Result<u64> {
        let path = self.tokens_serial_path();
        let parse = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).trim().parse();
        read_if_present(&path)?
            .map_or(Ok(0), parse)
            .with_context(|| format!("{} holds no number", path.display()))
    }

    pub(crate) fn set_tokens_serial(&self, serial: u64) -> Result<()> {
        replace_file(self.tokens_serial_path(), format!("{serial}\n").as_bytes())
    }

    fn tokens_serial_path(&self) -> PathBuf {
        self.path().join("tokens-serial.txt")
    }
}

fn hashes(callers: &Callers) -> Vec<Hash> {
    callers.hashes().filter_map(|hash| hash.parse().ok()).collect()
}

fn holders(editing: &Editing) -> impl Iterator<Item = (Node, Party)> + use<> {
    editing.topology.nodes().into_iter().filter_map(|node| node.role.party().map(|party| (node, party)))
}

/// With the path of their file, and all its settings.
fn read_tokens(deployment: &Deployment, node: &Node) -> Result<(PathBuf, Map<String, Value>, Tokens)> {
    let path = settings_file(&deployment.machine(&node.machine), node.role)?;
    let settings = read_settings(&path)?;
    let tokens =
        Tokens::deserialize(&settings).with_context(|| format!("cannot understand {}", path.display()))?;
    Ok((path, settings, tokens))
}

fn edit_all(deployment: &Deployment, editing: &Editing, change: impl Fn(Party, &mut Tokens)) -> Result<()> {
    for (node, party) in holders(editing) {
        let (folder, (path, mut settings, mut tokens)) =
            (deployment.machine(&node.machine), read_tokens(deployment, &node)?);
        // At least the time, so that a rotation that starts again from an old copy outranks the one that was lost.
        folder.set_tokens_serial(real_ms().max(folder.tokens_serial()?.saturating_add(1)))?;
        change(party, &mut tokens);
        settings.extend(Map::deserialize(json!(tokens))?);
        write_settings(&path, &settings)?;
    }
    Ok(())
}
