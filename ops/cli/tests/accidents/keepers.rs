//! Keepers that run alone, beside witnesses that still keep the log's entries.

use std::{collections::BTreeSet, fs};

use deployment::{Options, Role, Service, Topology};
use phone::Verdict;
use power_cut::Syncs;
use segment::{Record, Round};
use transport::{Bytes, Client, Method};

use crate::{
    disks::{back_up, restore},
    stage::{PATIENCE, Stage, cut_power, eventually, hours},
    tap::Link,
};

#[tokio::test(flavor = "multi_thread")]
async fn f13_keepers_reveal_a_rollback_though_one_is_wiped_and_receipts_wait_for_no_witness() {
    let stage = Stage::with_keepers().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    stage.save_some().await;

    let wiped = stage.all(Role::Keeper)[0];
    cut_power([stage.all(Role::Aggregator), vec![wiped]].concat());
    fs::remove_dir_all(wiped.data_folder()).unwrap();
    let before = eventually("the log", async || stage.log().await).await.entries().len();
    restore(&stage, Role::Aggregator, "empty");
    stage.recover().await;
    stage.go_to(2).await;
    // A segment counts only the keepers' processes that it names, and a new segment needs the witnesses.
    eventually("segments that name the restarted keeper", async || {
        let log = stage.log().await?;
        let rounds = log.entries()[before..].iter().filter_map(|entry| Round::decode(entry).unwrap());
        let nodes =
            BTreeSet::from_iter(rounds.flat_map(|round| round.records).filter_map(|record| match record {
                Record::Open(open) if open.keepers.iter().all(Option::is_some) => Some(open.node),
                _ => None,
            }));
        anyhow::ensure!(nodes.len() == 3, "only {nodes:?} have one");
        Ok(())
    })
    .await;

    cut_power([stage.all(Role::Witness), vec![stage.all(Role::Keeper)[1]]].concat());
    stage.save_some().await;
    cut_power([wiped]);
    let waiting = stage.seal().await;
    assert_eq!(stage.send(&waiting).await, None);
    stage.until_waiting_for(stage.all(Role::Aggregator), "the keepers").await;
    stage.recover().await;
    assert_eq!(stage.deliver(&waiting).await, Verdict::Saved);
    stage.go_to(4).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
    stage.assert_whole(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f10_the_witnesses_give_back_the_log_when_the_ledger_and_the_keepers_lose_every_disk() {
    let stage = Stage::with_keepers().await;
    stage.save_some().await;
    let before = eventually("the log", async || stage.log().await).await;

    let operators = [Role::Ledger, Role::Keeper].map(|role| stage.all(role)).concat();
    cut_power([operators.clone(), stage.all(Role::Aggregator)].concat());
    operators.iter().for_each(|process| fs::remove_dir_all(process.data_folder()).unwrap());
    stage.recover().await;
    assert!(eventually("the log", async || stage.log().await).await.entries().starts_with(before.entries()));
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_a_group_with_all_its_keepers_leaves_only_the_open_hours_unverified() {
    let stage = restored_together().await;
    stage.assert_whole(2).await;
    assert_eq!([stage.is_unverified(1).await, stage.is_unverified(2).await], [true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_fails_while_the_nodes_can_spare_no_other_keeper() {
    let stage = Stage::with_keepers().await;
    let keepers = stage.all(Role::Keeper);
    stage.block(&stage.all(Role::Aggregator), [keepers[0].node().address(Service::Main)]);
    // So that no connection from before is left.
    for aggregator in stage.all(Role::Aggregator) {
        aggregator.restart().unwrap();
        stage.recover().await;
    }
    stage.save_some().await;
    stage.until_status_fails_with("calls to the keeper on keeper-1 fail").await;
    keepers[1].kill();
    stage.until_waiting_for(stage.all(Role::Aggregator), "the keepers").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_a_keeper_that_cannot_write_its_registers_is_not_ready_until_it_can() {
    let stage = Stage::shaped(Options::default(), true, Topology::with_local_keepers).await;
    let keeper = stage.all(Role::Keeper)[1];
    let (disk, address) = (stage.disks.of_node(keeper).unwrap(), keeper.node().address(Service::Status));
    let until_ready_is = async |wanted: bool| {
        eventually("its word", async || {
            stage.save_some().await;
            let answer =
                Client::plain().call(Method::GET, &address, "/readyz", Bytes::new(), PATIENCE).await?;
            anyhow::ensure!(answer.status.is_success() == wanted, "it says {}", answer.status);
            Ok(())
        })
        .await;
    };
    disk.set_syncs(Syncs::Fail);
    until_ready_is(false).await;
    stage.until_status_fails_with("keeper-2: it cannot write its registers").await;

    disk.set_syncs(Syncs::Work);
    until_ready_is(true).await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// Two of the three stores never stop, so between them they have every saved batch.
#[tokio::test(flavor = "multi_thread")]
async fn keepers_that_restart_together_with_one_node_leave_nothing_unverified() {
    let stage = Stage::with_keepers().await;
    stage.save_some().await;
    cut_power([stage.all(Role::Keeper), stage.all(Role::Aggregator)[..1].to_vec()].concat());
    stage.recover().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    assert!(!stage.is_unverified(1).await, "the hour is marked");
}

/// The group and every keeper go back within hour 1. Hour 2 follows with no fault.
pub async fn restored_together() -> Stage {
    let stage = Stage::with_keepers().await;
    stage.save_some().await;
    stage.tap.set(Link::Cut);
    stage.roll_back_together([stage.all(Role::Aggregator), stage.all(Role::Keeper)].concat()).await;
    stage.tap.set(Link::Open);
    stage.recover().await;
    stage.go_to(2).await;
    stage.save_some().await;
    stage.go_to(4).await;
    stage
}
