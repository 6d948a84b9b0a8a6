//! The last step of a migration. It deletes release 0.1's settings, which is how the next release knows that it may start.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use configuration::Document;
use serde_json::{Map, Value, json};

use super::files;
use crate::{Deployment, Operator, Role, Service, extend::Editing, files::edit, read_toml};

/// In a ledger's file or a front's.
const OLD_SETTINGS: [&str; 11] = [
    "behind_relay",
    "checkpoint_every_bytes",
    "endorsers",
    "gateway",
    "gateway_replaces",
    "grants",
    "oidc",
    "powers",
    "relay_tokens",
    "schema",
    "tokens",
];

type Settings = Map<String, Value>;

/// Fails, and says what is left to do, unless the running deployment needs nothing more of release 0.1. It may be repeated.
pub async fn finish_migration(deployment: &Deployment) -> Result<()> {
    let editing = Editing::when_free(deployment).await?;
    let nodes = editing.topology.nodes();
    if let Some(group) = nodes.iter().filter(|node| !node.writes_segments()).find_map(|node| node.group) {
        bail!(
            "group {group} still runs Raft; run `tally upgrade`, and `tally group remove` once it has finished"
        );
    }
    ensure!(
        !deployment.operator_token()?.plain_text().is_tolerated(),
        "the roles' tokens are still release 0.1's; rotate them with `tally role-tokens`"
    );
    // A ledger or an issuer is not ready before its import is committed, and a front has a problem until then.
    for (node, answer) in nodes.iter().zip(Operator::new(deployment)?.patient_statuses(&nodes).await) {
        let status = answer.with_context(|| format!("{} does not answer", node.name))?;
        let has_problem = matches!(node.role, Role::Front | Role::Ledger) && !status.problems.is_empty();
        ensure!(
            status.waiting_for().is_none() && !has_problem,
            "{} is not well; see `tally status`",
            node.name
        );
    }
    deployment.configure(|config| settle(&mut config.document)).await?;

    let hosts = |id| nodes.iter().filter(move |it| it.group == Some(id)).map(|it| it.address(Service::Main));
    let group = |id| json!({ "id": id, "addresses": Vec::from_iter(hosts(id)) });
    let groups = Value::from_iter(editing.topology.shards().into_iter().map(group));
    let finish = |path: &Path| {
        edit(path, |mut settings| {
            drop_old_settings(&mut settings, Some(&groups));
            Ok(settings)
        })
    };
    for role in [Role::Issuer, Role::Front, Role::Ledger] {
        for path in files(deployment, role)? {
            if has_old_settings(&read_toml(&path)?) {
                finish(&path)?;
            }
        }
    }
    Ok(())
}

/// Finishes a machine's own file, if the operator's copy is finished.
pub(crate) fn follow(ours: &mut Settings, theirs: &Settings) {
    if has_old_settings(ours) && !has_old_settings(theirs) {
        drop_old_settings(ours, theirs.get("groups"));
    }
}

/// A front with no old settings no longer knows which of the imported ones are its own.
fn settle(document: &mut Document) -> Result<()> {
    if let Some(group) = document.groups.keys().find(|id| !document.is_shard(**id)) {
        bail!("group {group} still runs Raft, and this folder lacks it; use the newest copy of admin/");
    }
    for access in std::mem::take(&mut document.imported).into_values() {
        ensure!(
            *document.fronts.get_or_insert_with(|| access.clone()) == access,
            "the fronts brought different settings; with `tally config apply`, put one [fronts] in the place of all [imported]"
        );
    }
    Ok(())
}

fn has_old_settings(settings: &Settings) -> bool {
    OLD_SETTINGS.iter().any(|name| settings.contains_key(*name))
        || settings.get("register").is_some_and(|register| register.get("imports").is_some())
}

fn drop_old_settings(settings: &mut Settings, groups: Option<&Value>) {
    settings.retain(|name, _| !OLD_SETTINGS.contains(&name.as_str()));
    if let Some(Value::Object(register)) = settings.get_mut("register") {
        register.remove("imports");
    }
    if let Some((ours, groups)) = settings.get_mut("groups").zip(groups) {
        ours.clone_from(groups);
    }
}

#[cfg(test)]
mod tests {
    use configuration::{Access, TokenGrant};

    use super::*;

    #[test]
    fn the_fronts_settings_become_one_only_if_they_are_equal() {
        let access = |token| Access {
            grants: vec![TokenGrant::new(configuration::Role::Reader, token)],
            ..Access::default()
        };
        let of = |tokens: [_; 2]| Document {
            imported: ["a", "b"].map(String::from).into_iter().zip(tokens.map(access)).collect(),
            ..Document::default()
        };
        let mut equal = of(["x", "x"]);
        settle(&mut equal).unwrap();
        assert_eq!(equal, Document { fronts: Some(access("x")), ..Document::default() });
        assert!(settle(&mut of(["x", "y"])).is_err());
    }

    #[test]
    fn a_machine_keeps_its_old_settings_until_the_operators_copy_has_none() {
        let settings = |value: Value| value.as_object().unwrap().clone();
        let old = settings(json!({ "listen": "own", "oidc": "own", "powers": 1, "groups": [0] }));
        let mut ours = old.clone();
        follow(&mut ours, &settings(json!({ "powers": 1, "groups": [0] })));
        assert_eq!(ours, old);
        follow(&mut ours, &settings(json!({ "groups": [3] })));
        assert_eq!(ours, settings(json!({ "listen": "own", "groups": [3] })));
    }
}
