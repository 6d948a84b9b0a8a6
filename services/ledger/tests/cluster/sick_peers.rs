//! A peer that answers, and is of no use.

use axum::{Router, extract::Path, routing::get};
use ledger::Group;
use ledger::Role;
use protocol::{GroupId, encode, service::LOG_PATH};

use crate::rig::{Cluster, Port, Process, entries, eventually};

#[tokio::test]
async fn the_leader_names_a_keeper_that_takes_no_entries_though_the_other_three_do() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    cluster.withhold_entries_from(&[3]).await;
    cluster.append(&entries([1])).await;
    eventually("a complaint", async || {
        let problems = cluster.status(cluster.leader().await).await?.problems;
        problems.into_iter().find(|it| it.contains("keeper") && it.contains("witness-3"))
    })
    .await;
}

#[tokio::test]
async fn lost_entries_come_from_any_aggregator_though_the_first_has_an_empty_disk() {
    let (mut cluster, ports) = (Cluster::new(), [Port::reserve(), Port::reserve()]);
    let addresses = ports.iter().map(|port| port.address.clone()).collect();
    cluster.groups = vec![Group { id: GroupId(0), addresses }];
    let _aggregators = [(0, &ports[0]), (3, &ports[1])].map(|(held, port)| {
        let page = async move |Path(from): Path<u32>| {
            encode(&Vec::from_iter(entries(from..held).iter().map(encode)))
        };
        Process::serve(
            port,
            cluster.identity(transport::Party::Aggregator),
            Router::new().route(&format!("{LOG_PATH}/{{from}}"), get(page)),
        )
    });
    let mut cluster = cluster.started();
    cluster.append(&entries(0..3)).await;
    cluster.stop_witnesses_and_lose_their_copies();
    cluster.power_cut(|disks| std::fs::remove_dir_all(disks).unwrap());
    (0..4).for_each(|n| cluster.start_witness(n));
    cluster.assert_serves(0, &entries(0..3)).await;
}

async fn a_replaced_machine_stands_down(ranks_after_the_leader: usize) {
    let (cluster, ports) = (Cluster::new().started(), [Port::reserve(), Port::reserve()]);
    cluster.append(&entries([0])).await;
    let [listen, listen_peers] = ports.each_ref().map(|port| port.address.clone());
    let old = ledger::Config {
        listen,
        listen_peers,
        folder: cluster.path("old"),
        ..cluster.config((cluster.leader().await + ranks_after_the_leader) % 3)
    };
    let _old = Process::start(ledger::run(old, std::future::pending()));
    let client = transport::Client::holding(cluster.token.shown_to(transport::Party::Ledger));
    eventually("it to stand down", async || {
        let answer = client.call(
            transport::Method::GET,
            &ports[0].address,
            "/status",
            "".into(),
            crate::rig::PATIENCE,
        );
        let status: ledger::Status = serde_json::from_slice(&answer.await.ok()?.body).unwrap();
        (!status.replica.is_serving() && status.problems.concat().contains("has been replaced")).then_some(())
    })
    .await;
    cluster.append(&entries([1])).await;
    // Its own disk would be one of the blob's two.
    let old = ledger_client::Ledger::new(vec![ports[0].address.clone()], &cluster.token);
    assert!(old.put_blob(ledger_client::Visibility::Public, "a blob".into()).await.is_err());
}

#[tokio::test]
async fn a_machine_that_was_replaced_stands_down_and_says_so() {
    a_replaced_machine_stands_down(0).await;
}

#[tokio::test]
async fn a_follower_that_was_replaced_joins_no_majority() {
    a_replaced_machine_stands_down(1).await;
}

/// It cannot tell that they would refuse the others too.
#[tokio::test]
async fn a_leader_whose_checkpoints_two_witnesses_refuse_passes_the_lead_on() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    (0..2).for_each(|n| cluster.start_witness_without_checkpoints(n));
    eventually("a commit", async || {
        assert!(cluster.ledger().append(&entries([1])).await.is_err());
        (cluster.kept_by(0).await? == 2 && cluster.kept_by(1).await? == 2).then_some(())
    })
    .await;
    let mut leaders = std::collections::BTreeSet::new();
    eventually("a second leader", async || {
        for n in 0..3 {
            leaders.extend((cluster.status(n).await?.replica.role == Role::Leader).then_some(n));
        }
        (leaders.len() > 1).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_replica_does_not_vouch_for_the_releases_of_entries_that_it_lacks() {
    let cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    eventually("an answer", async || cluster.ledger().unstored_releases_as_of(1).await.ok()).await;
    assert!(cluster.ledger().unstored_releases_as_of(2).await.is_err());
}
