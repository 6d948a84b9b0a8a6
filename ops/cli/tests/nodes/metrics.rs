//! Nodes export what the shipped alerts read. `deploy/alerts.test.yml` tests the rules.

use anyhow::{Context, Result, ensure};
use deployment::{Role, Service};
use transport::{Bytes, Client, Method};

use crate::{
    stage::{PATIENCE, Stage, cut_power, eventually},
    triple::nodes,
};

/// Its highest value on any node. Each must have it.
async fn highest(stage: &Stage, name: &str) -> Result<u64> {
    let client = Client::holding(stage.cluster.deployment().operator_token()?.for_metrics());
    let mut highest = 0;
    for address in nodes(stage).map(|node| node.node().address(Service::Status)) {
        let page = client.call(Method::GET, &address, "/metrics", Bytes::new(), PATIENCE).await?.ok()?.body;
        let line = str::from_utf8(&page)?.lines().find(|line| line.starts_with(name));
        highest = highest.max(line.and_then(|it| it.rsplit(' ').next()).context("a node lacks it")?.parse()?);
    }
    Ok(highest)
}

async fn until(stage: &Stage, name: &str, holds: fn(u64) -> bool) {
    eventually(name, async || {
        let value = highest(stage, name).await?;
        ensure!(holds(value), "it is {value}");
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_metrics_of_the_alerts_follow_the_nodes_health() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.go_to(3).await;
    until(&stage, "tally_serving", |it| it == 1).await;
    until(&stage, "tally_awaits_witnesses", |it| it == 0).await;
    until(&stage, "tally_build_info", |it| it == 1).await;
    until(&stage, "tally_keys_made_today", |it| it > 0).await;
    until(&stage, "tally_last_hour_uploads", |it| it == 10).await;
    cut_power(stage.all(Role::Witness)[..2].to_vec());
    until(&stage, "tally_awaits_witnesses", |it| it == 1).await;
    until(&stage, "tally_serving", |it| it == 0).await;
}
