//! The leader's second duty: asking the groups for keys, and logging whatever [`plan`] calls for.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use protocol::{
    GroupId, Hash, Key, Trust, decode, encode,
    service::{KEYS_PATH, KeyRequest},
};
use replica::Unavailable;
use tlog::Ed25519;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use transport::{Client, Method, Replicas};

use crate::{
    Config,
    node::Node,
    plan::{Answers, plan},
    state::{Command, Gate, State},
};

/// A group that has lost everything answers with a new key, and says so in no other way.
const ASK_EVERY: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// For each of a group's replicas.
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ANSWER_BYTES: usize = protocol::MAX_ENTRY_BYTES - 1;

/// The groups whose keys are offered.
pub(crate) struct Offering {
    trust: Trust,
    groups: Vec<(GroupId, Replicas)>,
}

/// Where the planner and those who call the groups leave things for each other.
#[derive(Default)]
struct Desk {
    requests: watch::Sender<Vec<KeyRequest>>,
    answers: watch::Sender<Answers>,
}

impl Offering {
    pub fn new(config: &Config) -> Self {
        let client = Client::plain().with_token(config.token.clone()).with_response_limit(MAX_ANSWER_BYTES);
        let groups = config.groups.iter();
        let groups = groups.map(|group| (group.id, Replicas::new(client.clone(), group.addresses.clone())));
        Self { trust: config.trust.clone(), groups: groups.collect() }
    }

    /// Runs for as long as this replica leads.
    pub async fn run(&self, node: &Node) -> Infallible {
        let desk = Desk::default();
        let asking = join_all(self.groups.iter().map(|(id, group)| self.keep_asking(*id, group, &desk)));
        let planning = async {
            loop {
                let Err(error) = keep_planning(node, &desk).await;
                tracing::debug!("offers cannot be logged just now: {error}");
                sleep(RETRY_AFTER).await;
            }
        };
        tokio::join!(planning, asking).0
    }

    async fn keep_asking(&self, id: GroupId, group: &Replicas, desk: &Desk) {
        let (mut requests, mut failing) = (desk.requests.subscribe(), false);
        loop {
            let wanted = requests.borrow_and_update().clone();
            let outcomes = join_all(wanted.iter().map(|request| self.ask(id, group, request, desk))).await;
            let failure = outcomes.into_iter().find_map(Result::err);
            match &failure {
                Some(error) if !failing => tracing::warn!("group {id} gives no key: {error}"),
                None if failing => tracing::info!("group {id} is giving keys"),
                _ => {}
            }
            failing = failure.is_some();
            let _ = timeout(if failing { RETRY_AFTER } else { ASK_EVERY }, requests.changed()).await;
        }
    }

    async fn ask(&self, id: GroupId, group: &Replicas, request: &KeyRequest, desk: &Desk) -> Result<()> {
        let answer = group.call(Method::POST, KEYS_PATH, encode(request).into(), ASK_TIMEOUT).await?.ok()?;
        let (key, place): (Key, _) = (decode(&answer.body)?, (request.slots.start.day(), id));
        if desk.answers.borrow().get(&place).is_some_and(|known| known.terms == key.terms) {
            return Ok(());
        }
        let checked = key.clone().check(&self.trust, &Ed25519)?;
        ensure!(checked.group == id, "group {} answers at its addresses; correct `groups`", checked.group);
        ensure!(checked.slots == request.slots, "it gave a key for other slots than were asked for");
        desk.answers.send_modify(|answers| drop(answers.insert(place, key)));
        Ok(())
    }
}

/// Plans again whenever the log grows, a slot begins or a group gives a new key.
async fn keep_planning(node: &Node, desk: &Desk) -> Result<Infallible, Unavailable> {
    let inputs =
        |state: &State| Some((state.slot()?, state.tree.size())).filter(|_| state.gate == Gate::Open);
    let (mut answers, mut left_out) = (desk.answers.subscribe(), BTreeSet::<Hash>::new());
    loop {
        let ((now, size), next) = node
            .wait_for(|state| {
                let (now, size) = inputs(state)?;
                Some(((now, size), plan(&state.catalog, now, &node.groups, &answers.borrow_and_update())))
            })
            .await?;

        for job in next.left_out.difference(&left_out) {
            tracing::warn!("job {} is not offered: uploads have no room until another job ends", job.short());
        }
        left_out = next.left_out;
        if *desk.requests.borrow() != next.requests {
            desk.requests.send_replace(next.requests);
            desk.answers.send_modify(|answers| answers.retain(|(day, _), _| *day >= now.day()));
        }
        if !next.entries.is_empty() {
            let entries = next.entries.iter().map(|entry| Bytes::from(encode(entry))).collect();
            if !node.replica.propose(Command::AppendPlanned { now, entries }).await? {
                continue;
            }
        }
        tokio::select! {
            moved = node.wait_for(|state| (inputs(state) != Some((now, size))).then_some(())) => moved?,
            _ = answers.changed() => {}
        }
    }
}
