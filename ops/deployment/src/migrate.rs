//! The last step of the way from Raft and from release 0.1. The next release has neither, and starts only from what this leaves.

use anyhow::{Result, ensure};
use configuration::Document;
use protocol::GroupId;
use serde_json::{Map, Value};

use crate::{
    Operator, Phase, Role, Survey, lacks_group,
    update::{read_settings, write_settings},
};

type Settings = Map<String, Value>;

/// Something that the operator must do before the migration can be finished.
#[derive(Debug)]
pub enum Task {
    /// The roles' tokens are from a release without TLS.
    RotateTokens,
    /// This witness or keeper still takes those.
    EndPlainText(String),
    /// This group runs Raft, and stands so.
    RemoveGroup(GroupId, Phase),
    /// Anything else, in words.
    Other(String),
}

impl Survey {
    /// In the order in which to do them.
    pub async fn migration_tasks(&mut self) -> Result<Vec<Task>> {
        let (mut tasks, nodes) = (Vec::new(), self.deployment.topology()?.nodes());
        let needs_rotation = self.deployment.operator_token()?.plain_text().is_tolerated();
        let answers = Operator::new(&self.deployment)?.patient_statuses(&nodes).await;
        let (mut plain, has_tally) = (Vec::new(), self.deployment.runs_tally()?);
        for (node, answer) in nodes.iter().zip(answers).filter(|(node, _)| has_tally(node)) {
            // A replica of the ledger is not ready before its import is committed, and a front has a problem until its own is.
            let imports = matches!(node.role, Role::Front | Role::Ledger);
            let fault = match &answer {
                Err(why) => Some(format!("does not answer ({why})")),
                Ok(status) => (status.waiting_for().map(|what| format!("waits for {what}"))).or(status
                    .problems
                    .first()
                    .filter(|_| imports)
                    .map(|it| format!("has a problem ({it})"))),
            };
            tasks.extend(fault.map(|it| Task::Other(format!("{} {it}; see `tally status`", node.name))));
            if answer.is_ok_and(|status| status.plain_text.is_some_and(|it| it.is_tolerated())) {
                plain.push(Task::EndPlainText(node.name.clone()));
            }
        }
        tasks.extend(if needs_rotation { vec![Task::RotateTokens] } else { plain });

        let groups = self.groups()?;
        let document = &self.config.document;
        let is_missed = |id: &&GroupId| !document.is_shard(**id) && groups.iter().all(|it| it.id != **id);
        tasks.extend(document.groups.keys().filter(is_missed).map(|id| Task::Other(lacks_group(*id))));
        tasks.extend(unite_fronts(&mut document.clone()).err().map(|why| Task::Other(why.to_string())));
        Ok(tasks)
    }

    /// Deletes release 0.1's settings, and every mention of a removed group, from the configuration and from the machines' folders.
    /// If anything is left to do first, it returns that and changes nothing. It may be repeated.
    pub async fn finish_migration(&mut self) -> Result<Vec<Task>> {
        let editing = self.begin_change().await?;
        let tasks = self.migration_tasks().await?;
        if !tasks.is_empty() {
            return Ok(tasks);
        }
        self.configure(|_, config| {
            let document = &mut config.document;
            ensure!(
                document.groups.keys().all(|id| document.is_shard(*id)),
                "a Raft group was added meanwhile"
            );
            unite_fronts(document)
        })
        .await?;
        let is_removed = |group: &Value| self.config.document.removed.iter().any(|id| group["id"] == id.0);
        for node in editing.topology.own_nodes().iter().filter(|node| !old_names(node.role).is_empty()) {
            let path = self.deployment.machine(&node.machine).config(node.role);
            // A relay's folder may have been handed to another party.
            if node.role.is_outside() && !path.try_exists()? {
                continue;
            }
            let before = read_settings(&path)?;
            let mut settings = before.clone();
            settings.retain(|name, _| !old_names(node.role).contains(&name.as_str()));
            if let Some(Value::Array(groups)) = settings.get_mut("groups") {
                groups.retain(|group| !is_removed(group));
            }
            if settings != before {
                write_settings(&path, &settings)?;
            }
        }
        Ok(tasks)
    }
}

/// Deletes from a machine's own settings what the migration has deleted from `theirs`, the operator's copy.
pub(crate) fn follow(role: Role, ours: &mut Settings, theirs: &Settings) {
    if old_names(role).iter().all(|name| !theirs.contains_key(*name)) {
        ours.retain(|name, _| !old_names(role).contains(&name.as_str()));
    }
    if let (Role::Ledger | Role::Front, Some(Value::Array(ours)), Some(Value::Array(theirs))) =
        (role, ours.get_mut("groups"), theirs.get("groups"))
    {
        ours.retain(|group| theirs.iter().any(|it| it["id"] == group["id"]));
    }
}

/// The settings that only release 0.1 wrote into the file of `role`.
fn old_names(role: Role) -> &'static [&'static str] {
    match role {
        Role::Ledger => {
            &["checkpoint_every_bytes", "endorsers", "gateway", "gateway_replaces", "powers", "tokens"]
        }
        Role::Front => &["behind_relay", "endorsers", "grants", "oidc", "powers", "relay_tokens", "schema"],
        Role::Relay => &["token"],
        _ => &[],
    }
}

/// A front without its old settings no longer knows which of the imported ones are its own.
fn unite_fronts(document: &mut Document) -> Result<()> {
    for access in std::mem::take(&mut document.imported).into_values() {
        ensure!(
            *document.fronts.get_or_insert_with(|| access.clone()) == access,
            "the fronts brought different settings from release 0.1; with `tally config show` and `tally config apply`, put one \
             [fronts] in the place of all [imported]"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use configuration::{Access, TokenGrant};
    use serde_json::json;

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
        unite_fronts(&mut equal).unwrap();
        assert_eq!(equal, Document { fronts: Some(access("x")), ..Document::default() });
        assert!(unite_fronts(&mut of(["x", "y"])).is_err());
    }

    #[test]
    fn a_machine_keeps_its_old_settings_until_the_operators_copy_has_none() {
        let settings = |value: Value| value.as_object().unwrap().clone();
        let groups = json!([{ "id": 0 }, { "id": 1, "addresses": "own" }]);
        let old = settings(json!({ "token": "own", "oidc": "own", "powers": 1, "groups": groups }));
        let mut ours = old.clone();
        follow(Role::Front, &mut ours, &settings(json!({ "powers": 1, "groups": groups })));
        assert_eq!(ours, old);
        follow(Role::Front, &mut ours, &settings(json!({ "groups": [{ "id": 1 }] })));
        assert_eq!(ours, settings(json!({ "token": "own", "groups": [groups[1]] })));
    }
}
