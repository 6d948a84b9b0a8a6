//! Asks every replica how it is, on behalf of someone who has no operator's token.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use axum::{Json, extract::State};
use bytes::Bytes;
use futures_util::future::join_all;
use protocol::{GroupId, Hash, Slot, Weight, service::STATUS_PATH};
use serde::Deserialize;
use tokio::join;
use transport::{Client, Method};

use super::{ASKING, Shared, transparency::witnesses};
use crate::{
    api::{ClusterHealth, GroupHealth, ReplicaHealth, ReplicaState},
    mirror::Log,
};

/// A paused replica never answers. All are asked at once.
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// The part of a replica's status that is passed on.
#[derive(Deserialize)]
struct Status {
    /// Only the ledger's have one.
    replica: Option<Voter>,
    log_size: Option<u64>,
    witnessed_time: Option<u64>,
    measurement: Option<Hash>,
    waiting_for: Option<String>,
    #[serde(default)]
    problems: Vec<String>,
    /// What keeps a node from being ready. It may give receipts meanwhile.
    lacks: Option<String>,
    #[serde(default)]
    gives_receipts: bool,
}

#[derive(Deserialize)]
struct Voter {
    role: String,
    in_touch: bool,
    waiting_for: Option<String>,
}

/// Answers even when the front has no checkpoint, which is when it is wanted most.
pub(super) async fn cluster(State(shared): State<Shared>) -> Json<ClusterHealth> {
    let _turn = ASKING.acquire().await;
    let weights = &shared.mirror.look(weights).flatten().unwrap_or_default();
    let configuration = shared.groups.configuration();
    let groups = shared.groups.all().into_iter().filter(|(id, _)| configuration.document.home_of(*id) == *id);
    let groups = groups.map(async |(id, route)| GroupHealth {
        id,
        weight: weights.get(&id).copied(),
        replicas: each(route.replicas.client(), &route.members).await,
    });
    let proposers = shared.ledger.replicas();
    let (ledger, groups) = join!(each(proposers.client(), proposers.addresses()), join_all(groups));
    let (has_offer, witnesses) =
        shared.mirror.look(|log| (log.views.is_some(), witnesses(log))).unwrap_or_default();
    Json(ClusterHealth { has_offer, ledger, groups, witnesses })
}

fn weights(log: &Log) -> Option<BTreeMap<GroupId, Weight>> {
    Some(log.catalog.current_offer(Slot::at(log.catalog.position().time()))?.weights().collect())
}

async fn each(client: &Client, addresses: &[String]) -> Vec<ReplicaHealth> {
    join_all(addresses.iter().map(|address| one(client, address.clone()))).await
}

async fn one(client: &Client, address: String) -> ReplicaHealth {
    match ask(client, &address).await {
        Ok(status) => status.health(address),
        Err(why) => ReplicaHealth { address, note: Some(why.to_string()), ..Default::default() },
    }
}

impl Status {
    fn health(self, address: String) -> ReplicaHealth {
        let Self { replica, log_size, witnessed_time, measurement, .. } = self;
        let state = match replica.as_ref().map(|it| (it.role.as_str(), it.in_touch)) {
            Some(("Leader", true)) => ReplicaState::Leader,
            Some(("Follower", true)) => ReplicaState::Follower,
            Some(("Leader" | "Follower", false)) => ReplicaState::CutOff,
            None if self.gives_receipts => ReplicaState::Serving,
            _ => ReplicaState::CatchingUp,
        };
        let problem = self.problems.into_iter().next().filter(|_| replica.is_none());
        let awaited = replica.and_then(|it| it.waiting_for).or(self.lacks);
        let note = awaited.map(|what| format!("waits for {what}")).or(self.waiting_for).or(problem);
        ReplicaHealth { address, state, log_size, witnessed_time, measurement, note }
    }
}

async fn ask(client: &Client, address: &str) -> Result<Status> {
    let answer = client.call(Method::GET, address, STATUS_PATH, Bytes::new(), ASK_TIMEOUT).await?;
    Ok(serde_json::from_slice(&answer.ok()?.body)?)
}
