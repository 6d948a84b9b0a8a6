//! Machines that are half alive. The others must go on without an operator.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::harness::{Group, RARELY};

/// As behind a firewall that lets nothing in, and lets the machine's own connections out.
#[tokio::test]
async fn two_healthy_replicas_commit_while_nobody_can_dial_their_leader() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    group.network.wall(b, a);
    group.network.wall(c, a);
    group.write(b, 5).await;
    group.network.heal();
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn the_lead_passes_on_until_it_comes_to_a_machine_that_can_do_its_duty() {
    let group = Group::running(3, RARELY).await;
    let [a, b, able] = group.by_role().await;
    let (_load, mut work) = (group.load(), JoinSet::new());
    for replica in [a, b].map(|machine| group.replica(machine)) {
        let fail = async move || {
            let fail = || async {
                let mut duty = replica.duty("work");
                loop {
                    duty.failed("it is sick");
                    sleep(Duration::from_millis(50)).await;
                }
            };
            replica.lead(fail).await
        };
        work.spawn(async move { fail().await });
    }
    group.until("the able machine leads", || group.replica(able).leads()).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_group_in_which_all_stand_aside_still_elects_a_leader() {
    let group = Group::running(3, RARELY).await;
    let generation = group.status(0).generation;
    (0..3).for_each(|machine| group.replica(machine).stand_aside("a test"));
    group.write(0, 5).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[a]).await;
    group.write(b, 5).await;
    assert_eq!(BTreeSet::from([b, c].map(|machine| group.status(machine).generation)), [generation].into());
}
