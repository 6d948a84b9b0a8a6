//! A batch that was saved, and that no enclave can count.

use anyhow::{Context, ensure};
use protocol::Header;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use segment::{Ballot, Batch, Digest, NodeId, Open, ProcessId, Purpose, Record, Section, SegmentId};

use crate::{
    stage::{Stage, cut_power, eventually, hours, job, slot},
    tap::{Link, Moment, Step},
    triple::{live_through, nodes, store_of},
};

/// Does what a faulty host might: it logs a whole segment, whose one section is not what an enclave sealed.
pub async fn save_nonsense(stage: &Stage, header: Header) {
    save_section(stage, header, "nonsense".into()).await;
}

pub async fn save_section(stage: &Stage, header: Header, sealed: transport::Bytes) {
    let (segment, writer) = (SegmentId { first_slot: header.slot, nonce: [7; 16] }, ProcessId(7));
    let first = Batch::first(segment, Ballot::first(writer));
    let section = Section { header, digests: vec![Digest([0; 16])], sealed };
    let second = Batch::new(segment, Ballot::first(writer), Some(first.tip()), vec![section]).unwrap();
    let (deployment, mut stores) = (stage.cluster.deployment(), Vec::<NodeId>::new());
    for (id, store) in nodes(stage).map(|node| store_of(stage, node)) {
        for batch in [&first, &second] {
            store.put_batch(batch.name(), batch.bytes().clone(), Purpose::Write).await.unwrap();
        }
        stores.push(id);
    }
    let open = Open { segment, node: NodeId(999), writer, stores, copies: 2, keepers: vec![Some(writer); 4] };
    for record in [Record::Open(open), Record::Seal(segment, Some(second.tip()))] {
        eventually("a record", async || anyhow::Ok(deployment.ledger()?.record(&record).await?)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_that_cannot_be_counted_stays_open_until_the_operator_gives_it_up() {
    let stage = Stage::start().await;
    let give_up = |hour| format!("group give-up 0 {}", slot(hour).0);
    let mut saved = Vec::new();
    for hour in 1..4 {
        stage.go_to(hour).await;
        saved.push(stage.save_some().await.remove(0));
    }
    save_nonsense(&stage, saved[1].header).await;
    assert!(stage.tally(&give_up(3)).unwrap_err().contains("has not finished"));
    stage.go_to(5).await;
    eventually("the advice", async || {
        let complaint = stage.tally("status").err().context("the status is good")?;
        ensure!(complaint.contains(&give_up(2)), "{complaint}");
        Ok(())
    })
    .await;
    assert!(stage.tally(&give_up(1)).unwrap_err().contains("is closed already"));
    assert!(stage.tally(&give_up(3)).is_err(), "its own uploads can be counted");
    eventually("giving up", async || stage.tally(&give_up(2))).await;
    assert_eq!(stage.release(stage.hourly, hours(2, 1)).await, Err("lost".into()));
    assert_eq!(stage.deliver(&saved[1]).await, phone::Verdict::Closed);
    stage.assert_whole(1).await;
    stage.assert_whole(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_that_ends_every_enclave_can_be_given_up_and_ends_no_node() {
    let stage = Stage::start().await;
    save_section(&stage, stage.save_some().await[0].header, vec![0; 30 << 20].into()).await;
    stage.recover().await;
    // Each has too little memory left for that section.
    let first = crate::builds::enclaves(&stage);
    for id in &first {
        let status = std::fs::read_to_string(format!("/proc/{id}/status")).unwrap();
        let used = status.split_whitespace().skip_while(|word| *word != "VmData:").nth(1).unwrap();
        let limit = Some((used.parse::<u64>().unwrap() << 10) + (24 << 20));
        prlimit(Pid::from_raw(*id), Resource::Data, Rlimit { current: limit, maximum: limit }).unwrap();
    }
    stage.set_clock(3);
    eventually("giving up", async || {
        stage.cluster.check_alive().unwrap();
        stage.tally(&format!("group give-up 0 {}", slot(1).0))
    })
    .await;
    // One that has ended is among its host's children until it is reaped.
    eventually("every first enclave to be gone", async || {
        stage.cluster.check_alive().unwrap();
        crate::builds::enclaves(&stage).is_disjoint(&first).then_some(()).context("one is left")
    })
    .await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
    stage.go_to(3).await;
    stage.save_some().await;
    stage.go_to(5).await;
    stage.assert_whole(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_hour_whose_triple_is_only_stopped_cannot_be_given_up() {
    let stage = Stage::start().await;
    stage.save_some().await;
    stage.tap.set(Link::CutAt(Moment::Before(Step::LogClose), slot(1)));
    stage.set_clock(3);
    eventually("the cut", async || stage.tap.is_cut().then_some(()).ok_or("not yet")).await;
    cut_power(nodes(&stage));
    let refusal = stage.tally(&format!("group give-up 0 {}", slot(1).0)).unwrap_err();
    assert!(refusal.contains("may yet count"), "{refusal}");
    stage.tap.set(Link::Open);
    stage.recover().await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_that_cannot_be_counted_holds_up_no_other_day() {
    let stage = Stage::start().await;
    let tomorrow = stage.publish(&job(24, 1, 1)).await;
    save_nonsense(&stage, stage.save_some().await[0].header).await;
    live_through(&stage, [14]).await;
    stage.go_to(24).await;
    stage.save_some().await;
    stage.go_to(26).await;
    assert_eq!(stage.counted(tomorrow, hours(24, 1)).await, stage.acknowledged(hours(24, 1)));
}

/// Waits until the release of `hour` is out, and fails if the first node asks for this `command` instead.
pub async fn assert_it_comes_unaided(stage: &Stage, hour: u32, command: &str) {
    eventually("a release", async || {
        let problems = stage.cluster.status(nodes(stage)[0]).await?.problems;
        assert!(!problems.concat().contains(command), "it waits for an operator");
        anyhow::Ok(stage.api.raw_release(stage.hourly, hours(hour, 1)).await?)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_that_cannot_be_counted_holds_up_no_later_hour_of_its_day() {
    let stage = Stage::start().await;
    save_nonsense(&stage, stage.save_some().await[0].header).await;
    for hour in 2..4 {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    stage.go_to(5).await;
    stage.assert_whole(2).await;
    stage.assert_whole(3).await;
    assert!(stage.api.raw_release(stage.hourly, hours(1, 1)).await.is_err());
    eventually("giving up", async || stage.tally(&format!("group give-up 0 {}", slot(1).0))).await;
    stage.save_some().await;
    stage.go_to(7).await;
    stage.assert_whole(5).await;
}
