//! How far the loss of a whole triple's batches reaches.

use std::{collections::BTreeSet, fs};

use anyhow::ensure;
use deployment::{Process, Role};
use phone::Verdict;
use platform::ClockPlan;
use segment::{Seal, Segment, Segments};

use crate::{
    stage::{Stage, cut_power, eventually, hours, slot},
    triple::{give, nodes, until_status_passes, until_status_says},
};

/// Every machine loses power, and `nodes` their batches. Nothing is started again.
fn lose_batches(stage: &Stage, nodes: &[&Process]) {
    cut_power(Vec::from_iter(stage.cluster.present()));
    nodes.iter().for_each(|node| fs::remove_dir_all(node.data_folder().join("store/batches")).unwrap());
}

/// Returns the log's size once it has such a segment.
async fn until_a_segment(stage: &Stage, is_wanted: impl Fn(&Segment) -> bool) -> u64 {
    eventually("a segment", async || {
        let (log, mut segments) = (stage.log().await?, Segments::default());
        log.entries().iter().try_for_each(|entry| segments.push(entry))?;
        ensure!(segments.iter().any(&is_wanted), "there is none such");
        Ok(log.position().size())
    })
    .await
}

/// Logs a segment that has no batch and no vote, as an idle node's has once its stores are empty.
async fn open_an_idle_segment(stage: &Stage) -> segment::Open {
    let mut open = eventually("an open segment", async || {
        let mut segments = Segments::default();
        stage.log().await?.entries().iter().try_for_each(|entry| segments.push(entry))?;
        segments.unsealed().next_back().map(|it| it.open().clone()).ok_or(anyhow::anyhow!("there is none"))
    })
    .await;
    open.segment = segment::SegmentId { first_slot: slot(0), nonce: [7; 16] };
    open.node = segment::NodeId(999);
    let record = segment::Record::Open(open.clone());
    eventually("a record", async || anyhow::Ok(stage.cluster.deployment().ledger()?.record(&record).await?))
        .await;
    open
}

fn is_lost(segment: &Segment) -> bool {
    matches!(segment.seal(), Some(Seal::Lost(_)))
}

async fn seal_as_lost(stage: &Stage, open: &segment::Open) -> u64 {
    let record = segment::Record::Seal(open.segment, None);
    eventually("a record", async || anyhow::Ok(stage.cluster.deployment().ledger()?.record(&record).await?))
        .await;
    until_a_segment(stage, is_lost).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_segment_takes_no_later_hour_though_the_proposers_clocks_are_fast() {
    let stage = Stage::start().await;
    let open = open_an_idle_segment(&stage).await;
    let own = stage.folder.path().join("fast.json");
    ClockPlan::starting_now(slot(9).time(), 1.0).write(&own).unwrap();
    for proposer in stage.all(Role::Ledger) {
        let file = stage.cluster.deployment().machine(&proposer.node().machine).config(Role::Ledger);
        fs::write(&file, fs::read_to_string(&file).unwrap().replace("clock.json", "fast.json")).unwrap();
        proposer.restart().unwrap();
    }
    seal_as_lost(&stage, &open).await;
    stage.go_to(2).await;
    stage.save_some().await;
    stage.go_to(4).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
    stage.assert_whole(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_saved_in_a_lost_hour_and_the_status_fails_until_that_ends() {
    let stage = Stage::start().await;
    let upload = stage.seal().await;
    let size = seal_as_lost(&stage, &open_an_idle_segment(&stage).await).await;
    for node in nodes(&stage) {
        eventually("the seal, at a node", async || {
            ensure!(stage.cluster.status(node).await?.log_size >= Some(size), "it is behind");
            Ok(())
        })
        .await;
    }
    assert_eq!(stage.deliver(&upload).await, Verdict::Closed);
    until_status_says(&stage, "the present hour is lost").await;
    stage.go_to(2).await;
    until_status_passes(&stage).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_seal_that_waited_for_a_dead_store_takes_no_hour_that_began_meanwhile() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let (idle, [first, second, dead]) = (open_an_idle_segment(&stage).await, nodes(&stage));
    lose_batches(&stage, &[first, second]);
    stage.cluster.present().filter(|it| it.node() != dead.node()).for_each(|it| it.start().unwrap());
    stage.save_some().await;
    let is_new =
        |it: &Segment| it.open().keepers.iter().flatten().all(|id| !idle.keepers.contains(&Some(*id)));
    until_a_segment(&stage, |it| is_new(it) && it.mark() > it.open().first_tip()).await;
    for hour in [2, 3] {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    give(&stage, &format!("machine lost {}", dead.node().machine)).await;
    until_a_segment(&stage, |it| it.id() == idle.segment && is_lost(it)).await;
    stage.go_to(5).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
    stage.assert_whole(2).await;
    stage.assert_whole(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_for_a_later_hour_does_not_widen_a_loss_of_batches() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.takes_an_upload_for(10).await;
    let before = eventually("a segment for each node", async || {
        let mut segments = Segments::default();
        stage.log().await?.entries().iter().try_for_each(|entry| segments.push(entry))?;
        let open = Vec::from_iter(segments.unsealed());
        ensure!(BTreeSet::from_iter(open.iter().map(|it| it.open().node)).len() == 3, "one has none");
        Ok(Vec::from_iter(open.iter().map(|it| it.id())))
    })
    .await;
    lose_batches(&stage, &nodes(&stage));
    stage.cluster.start_all().unwrap();
    // A loss takes every hour until it is logged, and each node's segment is sealed by itself.
    until_a_segment(&stage, is_lost).await;
    for id in before {
        until_a_segment(&stage, |it| it.id() == id && it.seal().is_some()).await;
    }
    stage.go_to(3).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
    stage.go_to(5).await;
    stage.save_some().await;
    stage.go_to(7).await;
    stage.assert_whole(5).await;
    stage.go_to(10).await;
    eventually("a receipt", async || stage.takes_an_upload_for(10).await.then_some(()).ok_or("none")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it waits for an operator")]
async fn known_issue_kd18_a_release_comes_after_a_power_cut_though_one_node_stays_silent() {
    let stage = Stage::start().await;
    stage.save_some().await;
    lose_batches(&stage, &[]);
    let silent = nodes(&stage)[2].node();
    stage.cluster.present().filter(|it| it.node() != silent).for_each(|it| it.start().unwrap());
    stage.go_to(3).await;
    crate::stalls::assert_it_comes_unaided(&stage, 1, "tally machine lost").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_stop_asking_for_a_release_that_was_given_up_though_a_longer_one_needs_its_hour() {
    let stage = Stage::start().await;
    stage.publish(&crate::stage::job(2, 12, 12)).await;
    stage.go_to(2).await;
    stage.save_some().await;
    stage.go_to(4).await;
    stage.assert_whole(2).await;
    let forgetful = [stage.all(Role::Ledger), stage.all(Role::Front)].concat();
    cut_power([&forgetful[..], &nodes(&stage)].concat());
    forgetful.iter().for_each(|it| fs::remove_dir_all(it.data_folder()).unwrap());
    for file in
        nodes(&stage).iter().flat_map(|it| fs::read_dir(it.data_folder().join("store/files")).unwrap())
    {
        let file = file.unwrap();
        // A name begins with its label's length. These are the labels of drafts and of numbers.
        if ["02", "03"].iter().any(|label| file.file_name().to_string_lossy()[2..].starts_with(label)) {
            fs::remove_file(file.path()).unwrap();
        }
    }
    stage.recover().await;
    let until_complaints_are = async |wanted: bool| {
        eventually("the nodes' word", async || {
            for node in nodes(&stage) {
                let problems = stage.cluster.status(node).await?.problems.concat();
                ensure!(problems.contains("no node has its numbers") == wanted, "one says {problems:?}");
            }
            Ok(())
        })
        .await;
    };
    until_complaints_are(true).await;
    give(&stage, "release give-up").await;
    until_complaints_are(false).await;
    assert_eq!(stage.release(stage.hourly, hours(2, 1)).await, Err("lost".into()));
}
