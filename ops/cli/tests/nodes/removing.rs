//! When a drained group may be removed, on either core.

use deployment::{Options, Phase, Shape, Survey, Topology};
use protocol::GroupId;

use crate::{
    stage::{Stage, eventually, hours, slot, with_nodes},
    triple::{give, live_through},
};

fn two_groups(one: Topology) -> Topology {
    Topology::local(Shape { groups: 2, ..Shape::default() }, &one.machines[0].address)
}

async fn a_group_stays_until_its_last_key_has_expired(shape: fn(Topology) -> Topology) {
    let stage = Stage::shaped(Options::default(), false, shape).await;
    let last = eventually("tomorrow's key", async || {
        let log = stage.log().await.map_err(|_| "the log cannot be read")?;
        let mut keys = log.current_offer(slot(24)).into_iter().flat_map(|offer| offer.keys());
        keys.find(|key| key.group == GroupId(0)).map(|key| key.public).ok_or("it is not on offer")
    })
    .await;
    give(&stage, "group drain 0").await;
    live_through(&stage, [20, 40, 52]).await;
    eventually("its last close", async || {
        stage.log().await.ok().and_then(|log| log.closing(&last, slot(47))).ok_or("it is open")
    })
    .await;
    for hour in 1..17 {
        stage.release(stage.hourly, hours(hour, 1)).await.unwrap();
    }
    let phase = Survey::of(stage.cluster.deployment()).await.unwrap().phase(GroupId(0)).await.unwrap();
    assert!(matches!(phase, Phase::Draining { until, .. } if until == slot(72).time()), "{phase:?}");
    assert!(stage.tally("group remove 0").unwrap_err().contains("still needed"));
    live_through(&stage, [72]).await;
    give(&stage, "group remove 0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ph3_a_raft_group_stays_for_as_long_as_it_owes_verdicts() {
    a_group_stays_until_its_last_key_has_expired(two_groups).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ph3_a_shard_stays_for_as_long_as_it_owes_verdicts() {
    a_group_stays_until_its_last_key_has_expired(|one| with_nodes(two_groups(one))).await;
}
