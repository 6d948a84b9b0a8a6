//! Disks go back, while something that is older or was never committed could pass for what they have forgotten.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, ensure};
use axum::{
    Router,
    body::Body,
    http::{Request, request::Parts},
};
use deployment::{Process, Role, Service};
use futures_util::future::join_all;
use tokio::time::timeout;
use transport::{Bytes, Problem, read_body};

use crate::{
    disks::{back_up, batch_files, copy, restore},
    rollbacks::{assert_lost, assert_no_receipt, forget_registers, save_some_unseen_by_the_ledger, snapshot},
    stage::{PATIENCE, Stage, cut_power, eventually, slot},
};

/// Puts back the disks of some `nodes`, which must not be running.
fn put_back(nodes: [&Process; 2], backup: &str) {
    for disk in nodes.map(Process::data_folder) {
        fs::remove_dir_all(&disk).unwrap();
        copy(&disk.with_file_name(backup), &disk);
    }
}

/// Every disk is wiped, and uploads are saved in hour 2 under a new key while the node `away` is down. Then the last two nodes' disks
/// go back to before the wipe, and every keeper forgets.
async fn restored_to_before_a_wipe(away: usize) -> Stage {
    let stage = Stage::start().await;
    let (nodes, old_key) = (stage.all(Role::Aggregator), stage.seal().await.header.key);
    back_up(&stage, Role::Aggregator, "before").await;
    cut_power(nodes.clone());
    nodes.iter().for_each(|node| fs::remove_dir_all(node.data_folder()).unwrap());
    stage.recover().await;
    eventually("a new key on offer", async || {
        let log = stage.log().await?;
        ensure!(log.current_offer(slot(2)).context("there is none")?.keys()[0].public != old_key);
        Ok(())
    })
    .await;
    stage.go_to(2).await;
    stage.settle().await;

    nodes[away].kill();
    save_some_unseen_by_the_ledger(&stage).await;
    put_back([nodes[1], nodes[2]], "before");
    forget_registers(&stage.all(Role::Witness));
    stage.recover().await;
    stage.go_to(5).await;
    stage
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_restore_of_two_disks_to_before_a_wipe_loses_nothing_that_the_third_has() {
    restored_to_before_a_wipe(2).await.assert_whole(2).await;
}

/// No disk is left that ever held those uploads.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_to_before_a_wipe_is_unverified_if_the_third_disk_was_away() {
    assert!(restored_to_before_a_wipe(0).await.is_unverified(2).await, "it is short in silence");
}

/// A writer that is cut off stores batches that get no vote, while the others go on and save fewer. Then their disks go back.
#[tokio::test(flavor = "multi_thread")]
async fn f13_batches_that_were_never_committed_do_not_hide_a_rollback() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let [writer, b, c] = stage.aggregators().await;
    snapshot(&stage, "earlier");
    let batches = || -> BTreeMap<PathBuf, _> {
        batch_files(writer).map(|file| (file.clone(), fs::read(file).ok())).collect()
    };
    [b, c].iter().for_each(|peer| peer.pause());
    let before = batches();
    eventually("batches on its own disk", async || {
        let send = async |_| timeout(Duration::from_secs(2), stage.send(&stage.seal().await)).await;
        assert!(join_all((0..20).map(send)).await.iter().all(|it| !matches!(it, Ok(Some(_)))));
        (batches() != before).then_some(()).ok_or("it has stored none")
    })
    .await;
    cut_power([writer, b, c, stage.all(Role::Front)[0]]);

    [b, c, stage.all(Role::Front)[0]].iter().for_each(|process| process.start().unwrap());
    stage.deliver(&stage.seal().await).await;
    save_some_unseen_by_the_ledger(&stage).await;
    put_back([b, c], "earlier");
    stage.recover().await;
    stage.go_to(4).await;
    assert_lost(&stage, 1).await;
}

/// All that the nodes have sent to one keeper.
type Recording = Arc<Mutex<Vec<(Parts, Bytes)>>>;

/// Serves `keeper` on a new port. Returns its address, and what passes there.
async fn recording(stage: &Stage, keeper: &Process) -> (String, Recording) {
    let (listener, calls) = (transport::listen("127.0.0.1:0").await.unwrap(), Recording::default());
    let (ours, address) = (listener.local_addr().unwrap().to_string(), keeper.node().address(Service::Main));
    let (identity, record) = (stage.identity_at(&address), calls.clone());
    let client = identity.client();
    let relay = async move |head: Parts, body: Body| {
        let body = read_body(body, 1 << 20, PATIENCE).await?;
        record.lock().unwrap().push((head.clone(), body.clone()));
        let answer = client.send(&address, Request::from_parts(head, body), PATIENCE).await;
        let answer = answer.map_err(|error| Problem::unavailable("no_answer", error))?;
        Ok::<_, Problem>((answer.status, answer.headers, answer.body))
    };
    tokio::spawn(transport::serve_as(listener, identity, Router::new().fallback(relay)));
    (ours, calls)
}

/// Sends `keeper` those calls again, the latest first.
async fn replay(stage: &Stage, keeper: &Process, calls: &[(Parts, Bytes)]) {
    let address = keeper.node().address(Service::Main);
    let client = stage.identity_at(&address).client();
    for (head, body) in calls.iter().rev() {
        eventually("the keeper's answer", async || {
            client.send(&address, Request::from_parts(head.clone(), body.clone()), PATIENCE).await?.ok()?;
            anyhow::Ok(())
        })
        .await;
    }
}

/// Three keepers hold the latest votes. Two of those lose them, and the third is silent. The two are sent the earlier votes again:
/// one before the nodes are restored, and the other after.
#[tokio::test(flavor = "multi_thread")]
async fn f13_late_votes_do_not_refill_two_wiped_keepers_with_an_old_end() {
    let stage = Stage::start().await;
    let (nodes, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    let (mut moves, mut recordings) = (Vec::new(), Vec::new());
    for witness in &witnesses[1..3] {
        let (address, calls) = recording(&stage, witness).await;
        moves.push((witness.node().address(Service::Main), address));
        recordings.push(calls);
    }
    cut_power(nodes.clone());
    stage.divert(&nodes, moves);
    stage.recover().await;
    cut_power(witnesses[..1].to_vec());
    stage.save_some().await;
    let late = Vec::from_iter(recordings.iter().map(|calls| calls.lock().unwrap().clone()));
    assert!(late.iter().all(|calls| calls.len() >= 10), "each upload needed a vote of both");
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;

    forget_registers(&witnesses[1..3]);
    witnesses[3].pause();
    witnesses[..3].iter().for_each(|witness| witness.start().unwrap());
    replay(&stage, witnesses[1], &late[0]).await;
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    stage.until_waiting_for(nodes, "the keepers").await;
    replay(&stage, witnesses[2], &late[1]).await;
    let upload = stage.seal().await;
    assert_no_receipt(&stage, &upload).await;

    witnesses[3].resume();
    stage.deliver(&upload).await;
    stage.go_to(3).await;
    assert_lost(&stage, 1).await;
}

/// In the nodes' files no keeper has the fourth seat. Two others have lost their disks.
#[tokio::test(flavor = "multi_thread")]
async fn f13_nodes_do_not_wait_for_a_keeper_whose_address_is_none() {
    let stage = Stage::start().await;
    let (nodes, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    stage.save_some().await;
    cut_power(nodes.clone());
    forget_registers(&witnesses[1..3]);
    let seat = format!("/witnesses/{}", witnesses[3].node().machine);
    nodes.iter().for_each(|node| stage.configure(node, &seat, "none"));
    stage.recover().await;
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}
