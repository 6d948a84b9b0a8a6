//! New keys that cannot be passed on, or committed.

use deployment::{Role, Service};

use crate::stage::{Stage, hours, job};

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_peers_cannot_fetch_its_keys_stops_nothing_at_midnight() {
    let stage = Stage::start().await;
    let job = stage.publish(&job(48, 4, 1)).await;
    let [leader, second, third] = stage.aggregators().await;
    stage.block(&[second, third], Some(leader.node().address(Service::Partials)));
    for hour in [24, 48] {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    stage.go_to(51).await;
    assert_eq!(stage.counted(job, hours(48, 1)).await, stage.acknowledged(hours(48, 1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_no_peer_can_be_given_holds_up_no_other_entry() {
    let stage = Stage::start().await;
    let job = stage.publish(&job(24, 4, 1)).await;
    stage.go_to(23).await;
    let all = stage.all(Role::Aggregator);
    stage.block(&all, all.iter().map(|it| it.node().address(Service::Partials)));
    stage.go_to(24).await;
    stage.save_some().await;
    stage.go_to(27).await;
    assert_eq!(stage.counted(job, hours(24, 1)).await, stage.acknowledged(hours(24, 1)));

    stage.block(&all, None);
    stage.go_to(48).await;
    stage.save_some().await;
}
