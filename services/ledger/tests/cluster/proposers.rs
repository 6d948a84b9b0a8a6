//! What the ledger can do with fewer than all its proposers, and what the keepers remember for it.

use std::fs;

use bytes::Bytes;
use ledger_client::Visibility::Public;
use platform::ClockPlan;
use protocol::Hash;

use transport::Method;

use crate::rig::{Cluster, START, entries, eventually};

#[tokio::test]
async fn f8_after_a_power_cut_one_empty_proposer_and_three_witnesses_go_on_with_no_operator() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries(0..3)).await;
    for n in 0..4 {
        eventually("every keeper", async || cluster.kept_by(n).await).await;
    }
    (cluster.replicas, cluster.witnesses) = Default::default();
    fs::remove_dir_all(cluster.path("disks")).unwrap();
    (1..4).for_each(|n| cluster.start_witness(n));
    cluster.start_replica(2);
    cluster.append(&entries([3])).await;
    cluster.assert_serves(2, &entries(0..4)).await;
}

#[tokio::test]
async fn f10_witnessed_time_does_not_go_back_though_every_proposer_loses_its_disk() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    (cluster.replicas, cluster.witnesses) = Default::default();
    // Empty witnesses would cosign at any time.
    for n in 0..4 {
        let (folder, file) =
            (cluster.path(&format!("witness-{n}")), cluster.path(&format!("witness-{n}/registers")));
        let registers = fs::read(&file).unwrap();
        fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
        fs::write(file, registers).unwrap();
    }
    cluster.set_clock(START - 7_200, 1.0);
    (0..4).for_each(|n| cluster.start_witness(n));
    cluster.power_cut(|disks| fs::remove_dir_all(disks).unwrap());
    cluster.is_waiting_for("clocks are behind the time last witnessed").await;
    assert!(cluster.log(&cluster.ledger(), |_| true).await.1.time() >= START);
}

#[tokio::test]
async fn a_confirmed_date_outlives_the_proposers_disks_though_nothing_could_be_witnessed() {
    const LATER: u64 = START + 30 * 86_400;
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    (cluster.replicas, cluster.witnesses) = Default::default();
    ClockPlan::starting_now(LATER, 1.0).write(cluster.path("clock")).unwrap();
    fs::remove_dir_all(cluster.path("disks")).unwrap();
    let mut cluster = cluster.started();
    cluster.is_waiting_for("run `tally confirm-date`").await;

    (0..2).for_each(|n| cluster.start_witness_without_checkpoints(n));
    eventually("a confirmation", async || cluster.ledger().confirm_time(LATER).await.ok()).await;
    cluster.power_cut(|disks| fs::remove_dir_all(disks).unwrap());
    (0..2).for_each(|n| cluster.start_witness(n));
    cluster.log(&cluster.ledger(), |log| log.position().time() >= LATER).await;
}

#[tokio::test]
async fn p6_a_blob_is_said_to_be_stored_only_once_two_disks_have_it() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    cluster.replicas[1..].fill_with(|| None);
    cluster.append(&entries([1])).await;
    let (ledger, blob, name) = (cluster.ledger(), Bytes::from("numbers"), Hash::of(b"numbers"));
    assert!(ledger.put_blob(Public, blob.clone()).await.is_err());
    assert!(ledger.has_blob(Public, &name).await.is_err());
    assert!(ledger.unstored_releases().await.is_err(), "one copy would pass for stored");

    cluster.start_replica(1);
    assert!(eventually("an answer", async || cluster.replica(0).has_blob(Public, &name).await.ok()).await);
    cluster.replicas = Default::default();
    (1..3).for_each(|n| cluster.start_replica(n));
    assert_eq!(eventually("an answer", async || ledger.blob(Public, &name).await.ok()).await, Some(blob));
}

#[tokio::test]
async fn p6_a_proposer_says_nothing_of_the_releases_among_entries_that_it_lacks() {
    let cluster = Cluster::new().started();
    cluster.append(&entries(0..3)).await;
    let ledger = cluster.ledger();
    assert_eq!(eventually("an answer", async || ledger.unstored_releases_among(3).await.ok()).await, []);
    assert!(ledger.unstored_releases_among(1000).await.is_err(), "their releases would pass for stored");
}

#[tokio::test]
async fn p6_blobs_outlive_each_disk_in_turn_if_each_is_ready_before_the_next_is_lost() {
    let mut cluster = Cluster::new().started();
    let (ledger, blobs) =
        (cluster.ledger(), Vec::from_iter((0..30).map(|byte| Bytes::from(vec![byte; 1 << 20]))));
    for blob in &blobs {
        eventually("a stored blob", async || ledger.put_blob(Public, blob.clone()).await.ok()).await;
    }
    for n in 0..3 {
        cluster.replicas[n] = None;
        fs::remove_dir_all(cluster.config(n).folder).unwrap();
        cluster.start_replica(n);
        cluster.leader().await;
    }
    for blob in blobs {
        assert!(
            eventually("an answer", async || ledger.blob(Public, &Hash::of(&blob)).await.ok()).await
                == Some(blob)
        );
    }
}

#[tokio::test]
async fn sg1_a_wiped_proposer_is_not_ready_while_a_blobs_only_other_copy_is_away() {
    let mut cluster = Cluster::new().started();
    let (ledger, blob) = (cluster.ledger(), Bytes::from("a model"));
    // A new ledger's first start needs every replica.
    cluster.append(&entries([0])).await;
    cluster.replicas[2] = None;
    eventually("a stored blob", async || ledger.put_blob(Public, blob.clone()).await.ok()).await;
    (cluster.replicas[0], cluster.replicas[1]) = (None, None);
    fs::remove_dir_all(cluster.config(0).folder).unwrap();
    cluster.start_replica(0);
    cluster.start_replica(2);
    eventually("its service", async || cluster.status(0).await.filter(|it| it.replica.is_serving())).await;
    let is_ready = async |cluster: &Cluster| {
        let ask = async || cluster.call(0, Method::GET, "/readyz", Vec::new()).await;
        eventually("an answer", ask).await.status.is_success()
    };
    assert!(!is_ready(&cluster).await);

    cluster.start_replica(1);
    eventually("its refill", async || is_ready(&cluster).await.then_some(())).await;
    cluster.replicas[1] = None;
    let name = Hash::of(&blob);
    assert_eq!(eventually("an answer", async || ledger.blob(Public, &name).await.ok()).await, Some(blob));
}

#[tokio::test]
async fn entries_that_are_only_in_volumes_refill_the_keepers_and_are_not_logged_twice() {
    let mut cluster = Cluster::new().started();
    for first in (0..10_000).step_by(1000) {
        cluster.append(&entries(first..first + 1000)).await;
    }
    for n in 0..3 {
        let folder = cluster.config(n).folder.join("log");
        eventually("a journal that begins after two volumes", async || {
            folder.join("entries8192").exists().then_some(())
        })
        .await;
    }
    cluster.stop_witnesses_and_lose_their_copies();
    cluster.power_cut(|_| {});
    (0..4).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([0, 10_000])).await;
    cluster.assert_serves(1, &entries(0..=10_000)).await;

    cluster.power_cut(|disks| fs::remove_dir_all(disks).unwrap());
    cluster.append(&entries([10_001])).await;
    cluster.assert_serves(2, &entries(0..=10_001)).await;
}
