//! Power cuts that really lose what was not synced.
//!
//! Tally keeps most things in several places, so one node's missing sync is easily made good by another's copy. These
//! tests therefore also look at each role alone.

use std::time::Duration;

use anyhow::{Context, ensure};
use deployment::{Process, Role};
use ledger_client::Visibility;
use phone::Verdict;
use power_cut::{Survivors, Syncs};
use protocol::{Entry, Hash, Model};
use tokio::time::timeout;
use transport::Bytes;

use crate::{
    disks::has_set_data_aside,
    stage::{Stage, eventually},
};

/// How long a node is given to make an acknowledgement that it must not make. A slow machine can only miss one.
const CHANCE: Duration = Duration::from_secs(1);

#[tokio::test(flavor = "multi_thread")]
async fn f7_a_power_cut_of_every_machine_loses_nothing_acknowledged_whichever_unsynced_writes_survive() {
    let stage = Stage::on_volatile_disks().await;
    let ledger = stage.cluster.deployment().ledger().unwrap();
    for (version, survivors) in (1..).zip(Survivors::ALL) {
        stage.save_some().await;
        // No entry names this blob, so no front has a spare copy to give back.
        let blob = Bytes::from(format!("{survivors:?}"));
        let name =
            eventually("storing a blob", async || ledger.put_blob(Visibility::Public, blob.clone()).await)
                .await;
        eventually("logging an entry", async || ledger.append(&[model(version)]).await).await;
        let witnessed = eventually("the log", async || stage.log().await).await;
        cut_power(&stage, stage.cluster.present(), survivors);

        // Each of the witnesses that cosigned must remember it, with no other node there to remind it.
        let mut remembering = 0;
        for witness in stage.all(Role::Witness) {
            witness.start().unwrap();
            let status = eventually("a witness's status", async || stage.cluster.status(witness).await).await;
            remembering += usize::from(status.log_size >= Some(witnessed.position().size()));
            witness.kill();
        }
        assert!(remembering >= 3, "only {remembering} witnesses remember, where {survivors:?} survived");

        stage.recover().await;
        assert_eq!(
            eventually("a blob", async || ledger.blob(Visibility::Public, &name).await).await,
            Some(blob)
        );
        for replica in stage.cluster.present().filter(|process| process.node().role.is_replicated()) {
            let is_damaged = has_set_data_aside(replica);
            assert!(!is_damaged, "{} found damage, where {survivors:?} survived", replica.node().name);
        }
    }
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f7_a_node_that_has_come_to_rest_has_synced_every_file_and_name() {
    let stage = Stage::on_volatile_disks().await;
    stage.save_some().await;
    stage.go_to(4).await;
    stage.assert_whole(1).await;
    for process in stage.cluster.present() {
        let disk = stage.disks.of_node(process).unwrap();
        eventually("a disk with nothing unsynced", async || {
            let unsynced = disk.unsynced()?;
            ensure!(unsynced.is_empty(), "a power cut would lose {unsynced:?}");
            Ok(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_no_upload_is_saved_while_the_syncs_of_a_majority_hang_or_fail() {
    stop_the_syncs_of_a_majority(Stage::on_volatile_disks().await).await;
}

pub async fn stop_the_syncs_of_a_majority(stage: Stage) {
    // The leader comes first, so it is among the victims in half of the rounds.
    for (syncs, first) in [(Syncs::Hang, 0), (Syncs::Hang, 1), (Syncs::Fail, 0), (Syncs::Fail, 1)] {
        stage.save_some().await;
        let (aggregators, upload) = (stage.aggregators().await, stage.seal().await);
        set_syncs(&stage, &aggregators[first..first + 2], syncs);
        let verdict = timeout(CHANCE, stage.send(&upload)).await;
        assert!(!matches!(verdict, Ok(Some(_))), "there was a receipt, though syncs {syncs:?}");

        cut_power(&stage, aggregators, Survivors::Nothing);
        stage.recover().await;
        assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    }
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_the_ledger_and_its_witnesses_acknowledge_nothing_while_their_syncs_hang_or_fail() {
    let stage = Stage::on_volatile_disks().await;
    let ledger = stage.cluster.deployment().ledger().unwrap();
    let rounds =
        [Role::Ledger, Role::Witness].into_iter().flat_map(|role| [(role, Syncs::Hang), (role, Syncs::Fail)]);
    for (version, (role, syncs)) in (1..).zip(rounds) {
        // Two are a majority of the ledger, and leave the witnesses short of their quorum.
        set_syncs(&stage, &stage.all(role)[..2], syncs);
        let (entry, blob) = ([model(version)], Bytes::from(format!("{syncs:?}")));
        if role == Role::Ledger {
            let stored = timeout(CHANCE, ledger.put_blob(Visibility::Public, blob)).await;
            assert!(!matches!(stored, Ok(Ok(_))), "a blob was stored, though syncs {syncs:?}");
            // Entries need only one of the ledger's disks, besides the keepers'.
            set_syncs(&stage, &stage.all(role), syncs);
        }
        let logged = timeout(CHANCE, ledger.append(&entry)).await;
        assert!(
            !matches!(logged, Ok(Ok(()))),
            "an entry was witnessed, though the syncs of {role:?} {syncs:?}"
        );
        cut_power(&stage, stage.all(role), Survivors::Nothing);
        stage.recover().await;
        eventually("logging an entry", async || ledger.append(&entry).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_an_entry_that_is_acknowledged_while_two_of_the_ledgers_disks_hang_survives_a_power_cut() {
    let stage = Stage::on_volatile_disks().await;
    let ledger = stage.cluster.deployment().ledger().unwrap();
    let leader = async || stage.cluster.leader(None).await.context("there is none");
    let (leader, mut others) = (eventually("a leader", leader).await, stage.all(Role::Ledger));
    others.retain(|other| other.node() != leader.node());
    set_syncs(&stage, &others, Syncs::Hang);
    eventually("logging an entry on one disk", async || ledger.append(&[model(1)]).await).await;

    cut_power(&stage, stage.cluster.present(), Survivors::Nothing);
    stage.recover().await;
    eventually("the acknowledged entry", async || {
        ensure!(stage.log().await?.index_of(&model(1).id()).is_some(), "the log lacks it");
        Ok(())
    })
    .await;
}

fn set_syncs(stage: &Stage, nodes: &[&Process], syncs: Syncs) {
    nodes.iter().for_each(|node| stage.disks.of_node(node).unwrap().set_syncs(syncs));
}

fn cut_power<'a>(stage: &Stage, nodes: impl IntoIterator<Item = &'a Process>, survivors: Survivors) {
    let nodes: Vec<_> = nodes.into_iter().collect();
    nodes.iter().for_each(|node| node.pause());
    nodes.iter().for_each(|node| stage.disks.lose_unsynced(node, survivors).unwrap());
}

fn model(version: u32) -> Entry {
    Entry::Model(Model { version, files: [("weights".to_owned(), Hash::of(b"weights"))].into() })
}
