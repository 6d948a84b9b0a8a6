//! Ready means that the next machine may go: `docs/counting.md`, "Repair".

use std::fs;

use anyhow::{Context, ensure};
use deployment::Role;
use ledger_client::Ledger;
use segment::{Ballot, Batch, Open, ProcessId, Purpose, Record, SegmentId, Segments};

use crate::{
    stage::{Stage, eventually, slot},
    tap::Link,
    triple::{
        copy_folder, folder, give, nodes, settings, store_of, until_status_passes, wipe, with_real_waits,
    },
};

async fn segments(stage: &Stage) -> Segments {
    let (log, mut segments) = (eventually("the log", async || stage.log().await).await, Segments::default());
    log.entries().iter().for_each(|entry| segments.push(entry).unwrap());
    segments
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_serves_but_is_not_ready_while_the_only_other_copy_is_away() {
    let stage = with_real_waits().await;
    let [wiped, holder, absent] = nodes(&stage);
    absent.kill();
    stage.save_some().await;
    holder.kill();
    wipe(wiped);
    [wiped, absent].iter().for_each(|node| node.start().unwrap());
    stage.save_some().await;
    for node in [wiped, absent] {
        eventually("a wait for the holder", async || {
            let status = stage.cluster.status(node).await?;
            let awaited = status.waiting_for().expect("it is ready, and lacks saved uploads");
            ensure!(awaited.contains(&holder.node().machine), "it waits for {awaited}");
            Ok(())
        })
        .await;
    }
    eventually("a status that shows them serving", async || {
        let complaint = stage.tally("status").unwrap_err();
        (!complaint.contains("no aggregator")).then_some(()).ok_or(complaint)
    })
    .await;
    until_status_passes(&stage).await;
    wipe(holder);
    until_status_passes(&stage).await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_machine_is_declared_lost_and_replaced_in_turn_and_nothing_is_lost() {
    let stage = with_real_waits().await;
    for node in nodes(&stage) {
        stage.save_some().await;
        node.kill();
        for command in ["lost", "replace"] {
            give(&stage, &format!("machine {command} {}", node.node().machine)).await;
        }
        until_status_passes(&stage).await;
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// The test itself is the writer whose `Open` the ledger has held up.
#[tokio::test(flavor = "multi_thread")]
async fn a_refill_takes_the_first_batch_of_a_segment_that_has_yet_to_open() {
    let stage = with_real_waits().await;
    stage.save_some().await;
    let [first, second, _] = nodes(&stage);
    let named = [first, second].map(|node| settings(&folder(&stage, node)));
    let (segment, writer) = (SegmentId { first_slot: slot(1), nonce: [1; 16] }, ProcessId(1));
    let (batch, token) = (Batch::first(segment, Ballot::first(writer)), &named[0].token);
    for (_, store) in [first, second].map(|node| store_of(&stage, node)) {
        store.put_batch(batch.name(), batch.bytes().clone(), Purpose::Write).await.unwrap();
    }
    wipe(first);
    until_status_passes(&stage).await;

    // None of the keepers' processes that it names is left, as after a power cut.
    let (stores, keepers) = (named.iter().map(|it| it.id).collect(), vec![Some(writer); 4]);
    let open = Record::Open(Open { segment, node: named[1].id, writer, stores, copies: 2, keepers });
    let ledger = Ledger::new(named[0].ledger.clone(), token);
    eventually("the late open", async || ledger.record(&open).await).await;
    wipe(second);
    until_status_passes(&stage).await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    assert!(segments(&stage).await.get(segment).is_some());
}

/// The longer such a segment stays open, the more hours its loss would take.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_node_seals_the_segment_that_it_opened_after_its_backup() {
    let stage = with_real_waits().await;
    let ([node, ..], backup) = (nodes(&stage), stage.folder.path().join("backup"));
    let id = settings(&folder(&stage, node)).id;
    let its_own = async || {
        Vec::from_iter(segments(&stage).await.unsealed().filter(|it| it.open().node == id).map(|it| it.id()))
    };
    node.kill();
    copy_folder(&node.data_folder(), &backup);
    let known = its_own().await;
    stage.all(Role::Witness)[0].kill();
    stage.recover().await;
    let later = eventually("a segment that names the restarted keeper", async || {
        let open = its_own().await;
        open.first().copied().filter(|_| open.iter().all(|it| !known.contains(it))).context("there is none")
    })
    .await;

    // Its writer then starts from the log of the backup.
    stage.tap.set(Link::Cut);
    wipe(node);
    fs::rename(backup, node.data_folder()).unwrap();
    node.start().unwrap();
    stage.until_waiting_for(vec![node], "a segment").await;
    stage.tap.set(Link::Open);
    eventually("its seal", async || (!its_own().await.contains(&later)).then_some(()).context("it is open"))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_cannot_be_read_is_replaced_before_its_node_is_ready() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    let node = nodes(&stage)[0];
    let digests = crate::stage::eventually("the hour's digests", async || {
        let files = std::fs::read_dir(node.data_folder().join("store/files"))?.flatten();
        let mut files = files.filter(|file| file.metadata().is_ok_and(|it| it.len() == 10 * 16));
        anyhow::Context::context(files.next().map(|file| file.path()), "it lacks them")
    })
    .await;
    node.kill();
    let bytes = std::fs::read(&digests).unwrap();
    // A link to a folder can be listed and replaced, and never read.
    std::fs::remove_file(&digests).unwrap();
    std::os::unix::fs::symlink(stage.folder.path(), &digests).unwrap();
    until_status_passes(&stage).await;
    assert_eq!(std::fs::read(&digests).map_err(|why| why.to_string()), Ok(bytes));
}
