//! When nodes give receipts, and when they must not.

use std::fs;

use anyhow::ensure;
use deployment::{Options, Process, Role};
use phone::Verdict;
use power_cut::{Survivors, Syncs};
use register::{Keepers, Outcome, Owner, Request, Seat};
use serde_json::Value;
use tokio::time::sleep;

use crate::{
    operator::{insist, run_while, workload},
    stage::{GRACE, Stage, cut_power, eventually, hours},
    tap::Link,
    triple::{folder, nodes, settings, until_status_says},
};

async fn on_volatile_disks() -> Stage {
    Stage::on_volatile_disks().await
}

fn lose_power(stage: &Stage, victims: &[&Process]) {
    victims.iter().for_each(|victim| victim.pause());
    victims.iter().for_each(|victim| stage.disks.lose_unsynced(victim, Survivors::ALL[0]).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_receipt_leaves_until_two_stores_and_three_keepers_have_synced() {
    let stage = on_volatile_disks().await;
    for role in [Role::Aggregator, Role::Witness] {
        stage.save_some().await;
        let (upload, hung) = (stage.seal().await, &stage.all(role)[..2]);
        hung.iter().for_each(|it| stage.disks.of_node(it).unwrap().set_syncs(Syncs::Hang));
        assert_eq!(stage.send(&upload).await, None, "{role:?}");
        lose_power(&stage, hung);
        stage.recover().await;
        assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_writer_is_sealed_by_its_peers_and_saves_nothing_more_in_that_slot() {
    let stage = Stage::start().await;
    let (saved, unsent) = (stage.save_some().await, stage.seal().await);
    let [writer, others @ ..] = stage.aggregators().await;
    assert!(stage.cluster.status(writer).await.unwrap().uploads_lately > 0);
    writer.pause();
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    writer.resume();
    others[0].kill();
    assert_eq!(stage.deliver(&unsent).await, Verdict::Refused);
    for upload in &saved {
        assert_eq!(stage.deliver(upload).await, Verdict::Saved);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_resume_by_themselves_after_a_power_cut_from_which_the_writer_never_returns() {
    let stage = on_volatile_disks().await;
    stage.save_some().await;
    let [dead, ..] = stage.aggregators().await;
    lose_power(&stage, &Vec::from_iter(stage.cluster.present()));
    stage.cluster.present().filter(|it| it.node() != dead.node()).for_each(|it| it.start().unwrap());
    stage.save_some().await;

    // Every keeper has restarted, so only a person can say that the absent store holds nothing more.
    stage.go_to(3).await;
    let declare = format!("machine lost {}", dead.node().machine);
    until_status_says(&stage, &declare).await;
    assert!(stage.api.raw_release(stage.hourly, hours(1, 1)).await.is_err());
    eventually(&declare, async || stage.tally(&declare)).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_restart_one_by_one_and_give_receipts_while_the_ledger_is_down() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.recover().await;
    cut_power(stage.all(Role::Ledger));
    for node in stage.all(Role::Aggregator) {
        node.stop();
        node.start().unwrap();
        eventually("the node's return", async || {
            let status = stage.cluster.status(node).await?;
            ensure!(status.waiting_for().is_none(), "{:?}", status.waiting_for());
            Ok(())
        })
        .await;
        stage.save_some().await;
    }
    stage.recover().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_take_an_hour_that_began_while_they_were_cut_off_from_the_ledger_and_no_later_one() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.tap.set(Link::Cut);
    stage.go_to(2).await;
    stage.save_some().await;
    assert!(!stage.takes_an_upload_for(3).await);
    stage.tap.set(Link::Open);
    stage.go_to(4).await;
    stage.assert_whole(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_nodes_restart_in_turn_beside_a_dead_one_and_give_receipts_while_the_ledger_is_down() {
    let stage = Stage::start().await;
    stage.recover().await;
    until_every_segment_names_all(&stage).await;
    stage.save_some().await;
    let [dead, living @ ..] = nodes(&stage);
    cut_power([stage.all(Role::Ledger), vec![dead]].concat());
    for node in living {
        node.restart().unwrap();
        until_it_gives_receipts(&stage, node).await;
    }
    stage.save_some().await;
}

fn keepers(stage: &Stage) -> Keepers {
    let config = settings(&folder(stage, nodes(stage)[0]));
    let policy = stage.cluster.deployment().trust().unwrap().ledger.clone();
    let seats = witness_client::Seat::all(&config.keepers, &policy, &config.witnesses).unwrap();
    let seats =
        Vec::from_iter(seats.into_iter().map(|it| Seat { key: (&it.key).into(), address: it.address }));

    Keepers::of_owner(&seats, Owner::Aggregator, config.ballot_seed.bytes()).unwrap()
}

/// Returns as soon as every keeper has caught up. A witness is not ready until it has cosigned too, which needs the ledger.
async fn restart_keeper(stage: &Stage, witness: &Process) {
    witness.restart().unwrap();
    let keepers = keepers(stage);
    for seat in 0..keepers.seats().count() {
        eventually("a keeper's return", async || {
            keepers.call(seat, &Request::Hello).await?;
            for request in [Request::Hello, Request::Lineage] {
                let answer = keepers.call(seat, &request).await;
                ensure!(!answer.is_ok_and(|it| it.outcome == Outcome::Starting), "it is starting");
            }
            Ok(())
        })
        .await;
    }
}

async fn until_it_gives_receipts(stage: &Stage, node: &Process) {
    eventually("the node's receipts", async || {
        ensure!(stage.cluster.status(node).await?.takes_uploads(), "it gives none");
        Ok(())
    })
    .await;
}

/// Restarts each of the witnesses, and has uploads saved after each.
async fn restart_in_turn(stage: &Stage, witnesses: &[&Process]) {
    for witness in witnesses {
        restart_keeper(stage, witness).await;
        stage.save_some().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_gives_receipts_though_keepers_restarted_in_turn_unnoticed_while_the_ledger_was_down() {
    let stage = Stage::start().await;
    stage.recover().await;
    until_every_segment_names_all(&stage).await;
    stage.save_some().await;
    cut_power(stage.all(Role::Ledger));
    let nodes = nodes(&stage);
    nodes.iter().for_each(|node| node.pause());
    for witness in stage.all(Role::Witness).repeat(2) {
        restart_keeper(&stage, witness).await;
    }
    nodes.iter().for_each(|node| node.resume());
    stage.save_some().await;
    for node in nodes {
        until_it_gives_receipts(&stage, node).await;
    }
    for node in nodes {
        node.restart().unwrap();
        until_it_gives_receipts(&stage, node).await;
        stage.save_some().await;
    }
    stage.recover().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_go_on_while_the_ledger_is_down_and_every_keeper_restarts_twice() {
    let stage = Stage::start().await;
    stage.recover().await;
    until_every_segment_names_all(&stage).await;
    stage.save_some().await;
    cut_power(stage.all(Role::Ledger));
    restart_in_turn(&stage, &stage.all(Role::Witness).repeat(2)).await;
    stage.recover().await;
    until_every_segment_names_all(&stage).await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    assert!(!stage.is_unverified(1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_writer_vouches_for_its_segment_though_every_keeper_has_restarted() {
    let stage = Stage::start().await;
    stage.save_some().await;
    cut_power(stage.all(Role::Witness));
    stage.recover().await;
    until_every_segment_names_all(&stage).await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    assert!(!stage.is_unverified(1).await);
}

/// Every segment that names a keeper's earlier process is then sealed. Once the floor rises, a writer has only a test's three
/// seconds for that, before a peer does it who cannot vouch for the end.
async fn until_every_segment_names_all(stage: &Stage) {
    let keepers = keepers(stage);
    eventually("three segments that name all", async || {
        let mut segments = segment::Segments::default();
        stage.log().await?.entries().iter().try_for_each(|entry| segments.push(entry))?;
        let stamps = keepers.ask_all(&Request::Hello, crate::stage::PATIENCE).await;
        let running = Vec::from_iter(stamps.iter().map(|stamp| Some(stamp.as_ref()?.process)));
        let named = segments.unsealed().map(|it| (&it.open().keepers, it.open().stores.len()));
        ensure!(!running.contains(&None) && named.eq([(&running, 3); 3]), "some do not");
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_floor_waits_for_phones_that_an_outage_kept_away() {
    let options = Options { probe_hour_ms: Some(GRACE.as_millis() as u64), ..Options::default() };
    let stage = Stage::shaped(options, false, |usual| usual).await;
    let kept_away = stage.seal().await;
    cut_power(stage.all(Role::Front));
    stage.set_clock(7);
    sleep(GRACE).await;
    stage.recover().await;
    assert_eq!(stage.deliver(&kept_away).await, Verdict::Saved);
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_full_disk_costs_nothing_and_two_stop_receipts_and_fail_the_status() {
    let stage = Stage::start().await;
    let reserve = |node: &Process, bytes: u64| {
        let path = stage.cluster.deployment().machine(&node.node().machine).path().join("node.json");
        let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        file["reserve_bytes"] = bytes.into();
        fs::write(path, file.to_string()).unwrap();
        node.restart().unwrap();
    };
    let nodes = stage.all(Role::Aggregator);
    reserve(nodes[0], u64::MAX);
    stage.save_some().await;
    reserve(nodes[1], u64::MAX);
    let upload = stage.seal().await;
    assert_eq!(stage.send(&upload).await, None);
    until_status_says(&stage, "disk is full").await;
    reserve(nodes[1], 0);
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[test]
fn added_nodes_take_the_uploads_of_the_old_shard() {
    let fault = r#"fault = [{ at_s = 35, action = "kill-all", role = "aggregator", for_s = 10 }]"#;
    let run = run_while(&workload(fault), "", |tally, _| drop(insist(tally, "group add")));
    assert_eq!(run.victims()[0].len(), 3);
    assert!(run.count("/longest_stall_ms") < 5000, "{}", run.report["gaps"]);
}
