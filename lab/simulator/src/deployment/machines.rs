//! What an operator does about a machine that is gone. Each step calls what the `tally` command calls.

use std::fs;

use anyhow::{Result, ensure};
use deployment::{Deployment, Node, Operator, Role, read_toml, replace_machine};
use front::api;
use protocol::{Subject, chip_id};

/// `tally machine lost`.
pub async fn declare_lost(deployment: &Deployment, lost: &[Node]) -> Result<()> {
    for node in lost.iter().filter(|node| node.role == Role::Aggregator) {
        deployment.declare_node_lost(&node.machine).await?;
    }
    Ok(())
}

/// `tally machine replace`, at the same address.
pub async fn replace(deployment: &Deployment, node: &Node, is_endorsed: bool) -> Result<()> {
    if node.role == Role::Aggregator {
        deployment.renumber_lost_node(&node.machine).await?;
    }
    replace_machine(deployment, &node.machine)?;
    if !is_endorsed {
        // The trial endorsers have signed at once, which other parties would not have.
        let machine = deployment.machine(&node.machine);
        let path =
            machine.path().join(read_toml::<tee_emulator::Config>(&machine.config(Role::Aggregator))?.host);
        let mut config: serde_json::Value = serde_json::from_slice(&fs::read(&path)?)?;
        config["chip_endorsements"] = serde_json::json!([]);
        platform::replace_file(&path, &serde_json::to_vec(&config)?)?;
    }
    Ok(())
}

/// `tally endorse chip`. The machine must find the endorsements in the ledger by itself.
pub async fn endorse(deployment: &Deployment, operator: &Operator, node: &Node) -> Result<()> {
    let status = operator.status(node).await?;
    ensure!(status.waiting_for().is_some(), "{} serves although its chip is not endorsed", node.name);
    let chip = Subject::Chip(chip_id(&deployment.machine(&node.machine).chip_evidence()?.certificate));
    deployment.endorse_on_trial(&deployment.api(api::Role::Publisher)?, [chip].into()).await.map(drop)
}
