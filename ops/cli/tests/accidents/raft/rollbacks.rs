//! The watermarks by which witnesses reveal a group's rollback.

use std::{
    fs,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, ensure};
use deployment::{Process, Role, Service, Survey};
use phone::Verdict;
use protocol::{GroupId, Weight, decode};
use tokio::time::{Instant, sleep};
use transport::{Bytes, Method, Problem};

use crate::{
    disks::restore,
    rollbacks::{WATCH_FOR, assert_lost, save_some_unseen_by_the_ledger, snapshot},
    stage::{PATIENCE, Stage, cut_power, eventually, slot},
    tap::Link,
};

/// Two witnesses answer every question, so the upload's watermark is cleared. But no write of a further one reaches them.
#[tokio::test(flavor = "multi_thread")]
async fn f13_no_receipt_is_given_for_a_watermark_that_is_cleared_and_not_stored() {
    let stage = super::stage().await;
    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    let (is_shut, has_dropped) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    let furthest = Arc::new(AtomicU64::new(0));
    let mut moves = String::new();
    for witness in &witnesses[..2] {
        let address = witness.node().address(Service::Main);
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        moves += &format!("{address} {}\n", listener.local_addr().unwrap());
        let (is_shut, has_dropped, furthest) = (is_shut.clone(), has_dropped.clone(), furthest.clone());
        let identity = stage.cluster.deployment().identity(witness.node()).unwrap();
        let client = identity.client();
        let relay = async move |body: Bytes| {
            // The register's name, the writer's certificate, the signed write and a nonce.
            type Write = (witness_client::Watermark, Option<witness_client::Watermark>, Vec<u8>);
            let (.., (written, ..), _): ([u8; 32], u32, Vec<u8>, Write, [u8; 32]) = decode(&body).unwrap();
            if !is_shut.load(SeqCst) {
                furthest.fetch_max(written.batches, SeqCst);
            } else if written.batches > furthest.load(SeqCst) {
                has_dropped.store(true, SeqCst);
                return Err(Problem::unavailable("no_witness", "the write is dropped"));
            }
            let answer = client.call(Method::POST, &address, "/watermark", body, PATIENCE).await;
            let answer = answer.map_err(|error| Problem::unavailable("no_witness", error))?;
            Ok((answer.status, answer.body))
        };
        tokio::spawn(transport::serve_as(listener, identity, axum::Router::new().fallback(relay)));
    }
    cut_power(aggregators.clone());
    for process in &aggregators {
        let folder = stage.cluster.deployment().machine(&process.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), &moves).unwrap();
    }
    stage.recover().await;
    stage.save_some().await;

    let upload = stage.seal().await;
    is_shut.store(true, SeqCst);
    eventually("a cleared watermark to be written", async || {
        assert_eq!(stage.send(&upload).await, None);
        ensure!(has_dropped.load(SeqCst), "none has been");
        Ok(())
    })
    .await;

    is_shut.store(false, SeqCst);
    assert_eq!(stage.deliver(&upload).await, Verdict::Saved);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_an_address_that_leads_to_another_group_after_a_power_cut_loses_no_slot() {
    let stage = super::stage().await;
    let mut survey = Survey::of(stage.cluster.deployment()).await.unwrap();
    survey.add_group(&[], Weight::default()).await.unwrap();
    stage.cluster.follow_topology().unwrap().into_iter().for_each(|process| process.start().unwrap());
    eventually("an offer of both groups", async || {
        let log = stage.log().await?;
        ensure!(log.current_offer(slot(1)).context("there is none")?.keys().len() == 2, "it has one key");
        Ok(())
    })
    .await;
    stage.recover().await;
    stage.look_again(1).await;
    stage.save_some().await;
    cut_power(stage.all(Role::Aggregator));
    stage.recover().await;
    stage.save_some().await;

    let [meant, reached] = [0, 1].map(|group| {
        stage.all(Role::Aggregator).into_iter().find(|it| it.node().group == Some(GroupId(group))).unwrap()
    });
    let (front, main) = (stage.all(Role::Front)[0], |it: &Process| it.node().address(Service::Main));
    let moves = stage.cluster.deployment().machine(&front.node().machine).path().join(transport::MOVES_FILE);
    fs::write(&moves, format!("{} {}\n", main(meant), main(reached))).unwrap();
    meant.kill();
    eventually("the front to reach the wrong group", async || {
        ensure!(fs::read_to_string(front.log_path())?.contains("a replica of group 1, not of group 0"));
        Ok(())
    })
    .await;
    fs::write(&moves, "").unwrap();
    reached.kill();
    stage.recover().await;
    stage.go_to(4).await;
    stage.assert_whole(1).await;
}

/// Three witnesses hold the watermark. Two of those lose it, and the third is silent when the group comes back.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_group_that_finds_two_empty_registers_waits_for_the_fourth_witness() {
    let stage = super::stage().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_watermarks(&witnesses[1..3]);
    witnesses[3].pause();
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    let upload = stage.seal().await;
    // A second cold start must not take what the first one wrote for evidence.
    for _ in 0..2 {
        stage.until_waiting_for(stage.all(Role::Aggregator), "the witnesses").await;
        let began = Instant::now();
        while began.elapsed() < WATCH_FOR {
            assert_eq!(stage.send(&upload).await, None);
            sleep(Duration::from_millis(100)).await;
        }
        cut_power(stage.all(Role::Aggregator));
        stage.all(Role::Aggregator).iter().for_each(|process| process.start().unwrap());
    }
    witnesses[3].resume();
    stage.deliver(&upload).await;
    stage.go_to(3).await;
    assert_lost(&stage, 1).await;
}

/// The same, but the two come back while a replica runs that was frozen during those uploads.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_replica_that_is_behind_does_not_refill_empty_registers_with_an_old_watermark() {
    let stage = super::stage().await;
    let witnesses = stage.all(Role::Witness);
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    snapshot(&stage, "earlier");
    let [leader, second, behind] = stage.aggregators().await;
    behind.pause();
    super::until_two_vote(&stage, [leader, second]).await;
    stage.tap.set(Link::Cut);
    stage.save_some().await;
    cut_power([leader, second]);
    forget_watermarks(&witnesses[1..3]);
    // All four answer, so nothing but its own group can tell it that it is behind.
    witnesses[..3].iter().for_each(|witness| witness.start().unwrap());
    behind.resume();
    sleep(WATCH_FOR).await;
    behind.kill();
    stage.tap.set(Link::Open);
    stage.block(&stage.all(Role::Aggregator), Some(witnesses[3].node().address(Service::Main)));
    assert_a_restore_waits_for_the_fourth_witness(&stage).await;
}

/// The same, but the writes with which the group had once refilled the two arrive again, the latest first. One gets them while its
/// register is empty, and the other when the restored group has asked what it holds.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_late_write_does_not_refill_an_empty_register_with_an_old_watermark() {
    let stage = super::stage().await;
    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    stage.save_some().await;
    until_each_has_a_register(&witnesses).await;
    let (mut moves, mut recordings) = (String::new(), Vec::new());
    for witness in &witnesses[1..3] {
        let (address, writes) = (witness.node().address(Service::Main), Arc::new(Mutex::new(Vec::new())));
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        moves += &format!("{address} {}\n", listener.local_addr().unwrap());
        recordings.push(writes.clone());
        let identity = stage.cluster.deployment().identity(witness.node()).unwrap();
        let client = identity.client();
        let relay = async move |body: Bytes| {
            writes.lock().unwrap().push(body.clone());
            let answer = client.call(Method::POST, &address, "/watermark", body, PATIENCE).await;
            let answer = answer.map_err(|error| Problem::unavailable("no_witness", error))?;
            Ok::<_, Problem>((answer.status, answer.body))
        };
        tokio::spawn(transport::serve_as(listener, identity, axum::Router::new().fallback(relay)));
    }
    for process in &aggregators {
        let folder = stage.cluster.deployment().machine(&process.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), &moves).unwrap();
    }
    forget_watermarks(&witnesses[1..3]);
    stage.recover().await;
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    stage.save_some().await;
    let late: Vec<Vec<Bytes>> = recordings.iter().map(|writes| writes.lock().unwrap().clone()).collect();
    snapshot(&stage, "earlier");
    save_some_unseen_by_the_ledger(&stage).await;
    forget_watermarks(&witnesses[1..3]);
    witnesses[1..3].iter().for_each(|witness| witness.start().unwrap());

    let deliver = async |witness: &Process, writes: &[Bytes]| {
        let (client, address) = (
            stage.cluster.deployment().identity(witness.node()).unwrap().client(),
            witness.node().address(Service::Main),
        );
        for write in writes.iter().rev() {
            eventually("the witness to answer", async || {
                let answer =
                    client.call(Method::POST, &address, "/watermark", write.clone(), PATIENCE).await?;
                ensure!(!answer.status.is_server_error(), "it is starting");
                Ok(())
            })
            .await;
        }
    };
    deliver(witnesses[1], &late[0]).await;
    stage.block(&aggregators, Some(witnesses[3].node().address(Service::Main)));
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    until_each_has_a_register(&witnesses).await;
    deliver(witnesses[2], &late[1]).await;
    assert_it_waits_for_the_fourth_witness(&stage).await;
}

/// To the group, the fourth witness answers as one that is not Tally's own program. Two others have lost their disks.
#[tokio::test(flavor = "multi_thread")]
async fn f13_a_group_does_not_wait_for_a_witness_whose_address_is_none() {
    let stage = super::stage().await;
    let (aggregators, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    stage.save_some().await;
    cut_power(aggregators.clone());
    forget_watermarks(&witnesses[1..3]);
    let stranger = transport::listen("127.0.0.1:0").await.unwrap();
    let set_address = |address: &str| {
        for process in &aggregators {
            let folder = stage.cluster.deployment().machine(&process.node().machine);
            let path = folder.path().join("aggregator-host.json");
            let mut host: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            host["witnesses"][&witnesses[3].node().machine] = address.into();
            fs::write(path, host.to_string()).unwrap();
        }
    };
    set_address(&stranger.local_addr().unwrap().to_string());
    let identity = stage.cluster.deployment().identity(witnesses[3].node()).unwrap();
    tokio::spawn(transport::serve_as(stranger, identity, axum::Router::new()));
    stage.cluster.start_all().unwrap();
    stage.until_waiting_for(aggregators.clone(), &witnesses[3].node().machine).await;

    set_address("none");
    cut_power(aggregators.clone());
    stage.recover().await;
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// Restores the aggregators to "earlier". They cannot reach the one witness that knows better, until their way is opened again.
async fn assert_a_restore_waits_for_the_fourth_witness(stage: &Stage) {
    cut_power(stage.all(Role::Front));
    restore(stage, Role::Aggregator, "earlier");
    assert_it_waits_for_the_fourth_witness(stage).await;
}

async fn assert_it_waits_for_the_fourth_witness(stage: &Stage) {
    let upload = stage.seal().await;
    eventually("the group to wait for the witnesses", async || {
        assert_eq!(stage.send(&upload).await, None, "a receipt was given");
        let leader = stage.cluster.leader(Some(GroupId(0))).await.context("it has no leader")?;
        let status = stage.cluster.status(leader).await?;
        ensure!(status.waiting_for().is_some_and(|it| it.contains("the witnesses")), "it does not say so");
        Ok(())
    })
    .await;
    let began = Instant::now();
    while began.elapsed() < WATCH_FOR {
        assert_eq!(stage.send(&upload).await, None, "a receipt was given");
        sleep(Duration::from_millis(100)).await;
    }
    // A connection that is open would go on leading to the wrong place.
    cut_power(stage.all(Role::Aggregator));
    stage.block(&stage.all(Role::Aggregator), None);
    stage.cluster.start_all().unwrap();
    stage.deliver(&upload).await;
    stage.go_to(3).await;
    assert_lost(stage, 1).await;
}

/// A witness that is stopped before the group's first write is like one that has lost its disk.
async fn until_each_has_a_register(witnesses: &[&Process]) {
    eventually("a register at every witness", async || {
        for witness in witnesses {
            let mut files = fs::read_dir(witness.data_folder().join("watermarks"))?.flatten();
            ensure!(files.any(|file| file.file_name().to_string_lossy().ends_with("-0")), "one has none");
        }
        Ok(())
    })
    .await;
}

/// Kills the witnesses, and deletes their registers.
fn forget_watermarks(witnesses: &[&Process]) {
    cut_power(witnesses.to_vec());
    witnesses.iter().for_each(|it| fs::remove_dir_all(it.data_folder().join("watermarks")).unwrap());
}
