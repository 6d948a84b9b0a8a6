//! The leader against shards whose keys are given as nodes give them.

use std::sync::Arc;

use attest::Identity;
use axum::{Router, http::HeaderMap, routing::post};
use bytes::Bytes;
use ledger::Group;
use protocol::{
    Build, Catalog, Entry, GroupId, Hash, Key, KeyTerms, Model, PublicKey, Slot, Subject, decode, encode,
    service::{CHIP_PATH, GROUP_HEADER, KEYS_PATH, KeyRequest},
};
use tokio::sync::watch;
use transport::Party;

use crate::rig::{Cluster, Port, Process, START, eventually};

const BUILD: Hash = Hash([1; 32]);

/// What each of two shards' keys follow from. With another number, the shard has lost its keys, and with none it is silent.
type Disks = [Option<u8>; 2];

fn start_node(cluster: &Cluster, port: &Port) -> Process {
    start_node_with(cluster, port, watch::channel([Some(0); 2]).1)
}

fn start_node_with(cluster: &Cluster, port: &Port, disks: watch::Receiver<Disks>) -> Process {
    let chip = Arc::new(cluster.vendor.make_chip());
    let subject = Subject::Chip(protocol::chip_id(chip.certificate()));
    let endorse =
        |signer: endorsing::Signer| signer.endorse(&cluster.trust, [subject].into(), Slot::at(START).day());
    let endorsements = crate::rig::endorsers().map(endorse).into();
    let evidence = encode(&protocol::ChipEvidence { certificate: chip.certificate().clone(), endorsements });
    let identity = Identity { measurement: BUILD, trust: cluster.trust.digest() };
    let give_key = move |headers: HeaderMap, body: Bytes| async move {
        let group: u32 = headers[GROUP_HEADER].to_str().unwrap().parse().unwrap();
        let disk = disks.borrow()[group as usize];
        let Some(disk) = disk else { return std::future::pending().await };
        let KeyRequest { slots, mut readers } = decode(&body).unwrap();
        readers.insert(BUILD);
        let public = PublicKey(Hash::of(&encode(&(group, disk, slots, &readers))).0);
        let terms = KeyTerms {
            public,
            ml_kem: protocol::MlKemKey([0; _].into()),
            group: GroupId(group),
            slots,
            readers,
        };
        encode(&Key::new(terms.clone(), chip.quote(identity, &terms.digest())))
    };
    let callers = cluster.token.callers_of(Party::Aggregator);
    let routes =
        Router::new().route(KEYS_PATH, post(give_key)).route(CHIP_PATH, axum::routing::get(evidence));
    Process::serve(port, cluster.identity(Party::Aggregator), callers.guard(&[Party::Ledger], routes))
}

fn keys(log: &Catalog, slot: Slot) -> Vec<PublicKey> {
    log.current_offer(slot).iter().flat_map(|offer| offer.keys()).map(|key| key.public).collect()
}

#[tokio::test]
async fn offers_follow_groups_builds_models_and_days_across_a_change_of_leader() {
    let (mut cluster, port, disks) = (Cluster::new(), Port::reserve(), watch::Sender::new([None, Some(0)]));
    cluster.is_configured = true;
    cluster.groups = [0, 1].map(|id| Group { id: GroupId(id), addresses: vec![port.address.clone()] }).into();
    let _node = start_node_with(&cluster, &port, disks.subscribe());
    let mut cluster = cluster.started();
    let (ledger, now, tomorrow) = (cluster.ledger(), Slot::at(START), Slot::at(START + 86_400));

    cluster.is_waiting_for("no build is logged").await;
    cluster
        .append(&[Entry::Build(Build { measurement: BUILD, commit: "first".into(), compilers: Vec::new() })])
        .await;
    let endorse = |signer: endorsing::Signer| {
        Entry::Endorsement(signer.endorse(&cluster.trust, [Subject::Build(BUILD)].into(), now.day()))
    };
    let [one, another, _] = crate::rig::endorsers().map(endorse);
    cluster.append(&[one, another]).await;
    cluster.log(&ledger, |log| keys(log, now).len() == 1 && keys(log, tomorrow).len() == 1).await;
    cluster.is_waiting_for("group 0 has given no usable key").await;

    disks.send_replace([Some(0), Some(0)]);
    let (log, _) =
        cluster.log(&ledger, |log| keys(log, now).len() == 2 && keys(log, tomorrow).len() == 2).await;
    let before = keys(&log, now);
    eventually("nothing amiss", async || cluster.status(0).await.filter(|s| s.waiting_for.is_none())).await;

    disks.send_replace([None, Some(0)]);
    let leader = cluster.leader().await;
    cluster.replicas[leader] = None;
    let model = Entry::Model(Model { version: 1, files: Default::default() });
    cluster.append(std::slice::from_ref(&model)).await;
    let has_model =
        |log: &Catalog| log.current_offer(tomorrow).is_some_and(|o| o.offer().models == [model.id()]);
    let (with_model, _) = cluster.log(&ledger, has_model).await;
    assert_eq!(keys(&with_model, now), before, "a silent group keeps its key");
    assert_eq!(with_model.entries().len(), log.entries().len() + 3, "the model, and an offer for each day");

    disks.send_replace([None, Some(1)]);
    cluster.log(&ledger, |log| keys(log, now).len() == 2 && keys(log, now)[1] != before[1]).await;

    cluster.set_clock(START + 86_400, 1.0);
    let (log, _) = cluster.log(&ledger, |log| keys(log, tomorrow.plus(24)).len() == 1).await;
    assert_eq!(log.current_offer(now).unwrap().slots().start, now);
}

#[tokio::test]
async fn a_leader_that_alone_cannot_reach_a_group_passes_the_lead_on() {
    assert_offers_go_on(|_, _| None).await;
}

#[tokio::test]
async fn a_leader_that_reaches_only_an_aggregator_without_a_quorum_passes_the_lead_on() {
    let refuse = async || transport::Problem::unavailable("unavailable", "it has no quorum");
    assert_offers_go_on(|port, identity| {
        Some(Process::serve(port, identity, Router::new().fallback(refuse)))
    })
    .await;
}

#[tokio::test]
async fn a_leader_whose_token_a_group_refuses_passes_the_lead_on() {
    let strangers = transport::RoleToken::generate().callers_of(Party::Aggregator);
    let routes = strangers.guard(&[Party::Ledger], Router::new().route(KEYS_PATH, post(async || ())));
    assert_offers_go_on(|port, identity| Some(Process::serve(port, identity, routes))).await;
}

#[tokio::test]
async fn while_tomorrow_has_no_offer_the_leader_says_why_its_group_gives_no_key() {
    let (mut cluster, port) = (Cluster::new(), Port::reserve());
    cluster.is_configured = true;
    cluster.groups = vec![Group { id: GroupId(0), addresses: vec![port.address.clone()] }];
    let (group, cluster) = (start_node(&cluster, &port), cluster.started());
    publish_the_build(&cluster).await;
    cluster.log(&cluster.ledger(), |log| keys(log, Slot::at(START).plus(24)).len() == 1).await;

    drop(group);
    let refuse = async || transport::Problem::bad_request("sick", "some words of its own");
    let _sick = Process::serve(&port, cluster.identity(Party::Aggregator), Router::new().fallback(refuse));
    cluster.set_clock(START + 86_400, 1.0);
    eventually("the cause", async || {
        let problems = cluster.status(cluster.leader().await).await?.problems;
        problems
            .into_iter()
            .find(|it| it.contains("tomorrow has no offer") && it.contains("some words of its own"))
    })
    .await;
}

async fn publish_the_build(cluster: &Cluster) {
    let endorse = |signer: endorsing::Signer| {
        Entry::Endorsement(signer.endorse(
            &cluster.trust,
            [Subject::Build(BUILD)].into(),
            Slot::at(START).day(),
        ))
    };
    let [one, another, _] = crate::rig::endorsers().map(endorse);
    let build = Build { measurement: BUILD, commit: "first".into(), compilers: Vec::new() };
    cluster.append(&[Entry::Build(build), one, another]).await;
}

/// Each replica reaches the group at an address of its own. At the leader's it finds `instead`.
async fn assert_offers_go_on(instead: impl FnOnce(&Port, transport::Identity) -> Option<Process>) {
    let (mut cluster, ports) = (Cluster::new(), [(); 3].map(|()| Port::reserve()));
    let mut ways = ports.each_ref().map(|port| Some(start_node(&cluster, port)));
    (0..4).for_each(|n| cluster.start_witness(n));
    cluster.is_configured = true;
    cluster.groups = vec![Group { id: GroupId(0), addresses: vec!["node:1".into()] }];
    for (n, port) in ports.iter().enumerate() {
        cluster.dial.insert("node:1".into(), port.address.clone());
        cluster.start_replica(n);
    }
    let leader = cluster.leader().await;
    ways[leader] = None;
    ways[leader] = instead(&ports[leader], cluster.identity(Party::Aggregator));

    let now = Slot::at(START);
    publish_the_build(&cluster).await;
    cluster.log(&cluster.ledger(), |log| keys(log, now).len() == 1).await;
    cluster.set_clock(START + 86_400, 1.0);
    cluster.log(&cluster.ledger(), |log| keys(log, now.plus(48)).len() == 1).await;
}
