//! Two copies of a triple differ in their keys, or one of them wakes with an old idea of its segments.

use anyhow::{Context, ensure};
use deployment::Role;
use protocol::{PublicKey, Slots};

use crate::{
    copies::Twins,
    rollbacks::{assert_lost, assert_no_receipt, forget_registers},
    stage::{Stage, cut_power, eventually, hours, job, slot},
    tap::Link,
};

/// From now on the ledger and the front reach `twins`, or with none the originals. So the others are the copy.
fn turn_to(stage: &Stage, twins: Option<&Twins>) {
    let callers = [Role::Ledger, Role::Front].map(|role| stage.all(role)).concat();
    cut_power(callers.clone());
    stage.divert(&callers, twins.map(|it| it.moves.clone()).unwrap_or_default());
    callers.iter().for_each(|process| process.start().unwrap());
}

/// Has the twins draw a key that the originals lack, and waits until it is on offer. Returns it, and the second hour of its day.
async fn key_of_the_twins(stage: &Stage, twins: &Twins) -> (PublicKey, u32) {
    const FAR: u32 = 6 * 24 + 1;
    stage.tap.set(Link::Cut);
    turn_to(stage, Some(twins));
    twins.processes.iter().for_each(|twin| twin.start().unwrap());
    stage.tap.set(Link::Open);
    stage.until_status_fails_with("aggregator-0-1, aggregator-0-2, aggregator-0-3: it counts nothing").await;
    assert!(eventually("the log", async || stage.log().await).await.current_offer(slot(FAR)).is_none());
    stage.set_clock(FAR - 24);
    let key = eventually("an offer of their key", async || {
        anyhow::Ok(stage.log().await?.current_offer(slot(FAR)).context("there is none")?.keys()[0].public)
    });
    (key.await, FAR)
}

/// Saves uploads in `hour`, for a job of its own, and demands that its release holds just those.
async fn assert_whole_on_a_later_day(stage: &Stage, hour: u32) -> PublicKey {
    let (job, slots): (_, Slots) = (stage.publish(&job(hour, 2, 1)).await, hours(hour, 1));
    stage.go_to(hour).await;
    let key = stage.save_some().await[0].header.key;
    stage.go_to(hour + 3).await;
    assert_eq!(stage.counted(job, slots).await, stage.acknowledged(slots));
    key
}

#[tokio::test(flavor = "multi_thread")]
async fn f15_a_copy_that_lacks_a_key_of_the_other_gives_up_none_of_its_slots() {
    let stage = Stage::start().await;
    let twins = Twins::of(&stage);
    let (key, hour) = key_of_the_twins(&stage, &twins).await;
    assert_eq!(assert_whole_on_a_later_day(&stage, hour).await, key);
    stage.cluster.check_alive().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn f15_a_key_that_went_with_a_copy_before_its_day_costs_no_slot() {
    let stage = Stage::start().await;
    let twins = Twins::of(&stage);
    let (lost, hour) = key_of_the_twins(&stage, &twins).await;
    cut_power(&twins.processes);
    turn_to(&stage, None);
    eventually("an offer of another key", async || {
        let log = stage.log().await?;
        ensure!(log.current_offer(slot(hour)).context("there is none")?.keys()[0].public != lost);
        Ok(())
    })
    .await;
    assert_ne!(assert_whole_on_a_later_day(&stage, hour).await, lost);
}

/// Three keepers hold the votes for what the twins saved and took away. Two of those lose them, and the third is silent.
#[tokio::test(flavor = "multi_thread")]
async fn f13_writers_that_wake_beside_two_wiped_keepers_hide_nothing_that_their_successors_saved() {
    let stage = Stage::start().await;
    let (originals, witnesses) = (stage.all(Role::Aggregator), stage.all(Role::Witness));
    stage.save_some().await;
    let twins = Twins::of(&stage);
    originals.iter().for_each(|original| original.pause());
    turn_to(&stage, Some(&twins));
    twins.processes.iter().for_each(|twin| twin.start().unwrap());
    stage.save_some().await;
    cut_power(witnesses[..1].to_vec());
    stage.tap.set(Link::Cut);
    stage.save_some().await;
    cut_power(&twins.processes);

    forget_registers(&witnesses[1..3]);
    witnesses[3].pause();
    witnesses[..3].iter().for_each(|witness| witness.start().unwrap());
    turn_to(&stage, None);
    stage.tap.set(Link::Open);
    originals.iter().for_each(|original| original.resume());
    let upload = stage.seal().await;
    stage.until_waiting_for(originals, "the keepers").await;
    assert_no_receipt(&stage, &upload).await;

    witnesses[3].resume();
    stage.deliver(&upload).await;
    stage.go_to(3).await;
    assert_lost(&stage, 1).await;
}
