//! Wrong clocks on some witnesses and some proposers.

use platform::ClockPlan;

use crate::rig::{Cluster, Process, START, entries, eventually};

fn start_replica_with_clock(cluster: &mut Cluster, n: usize, clock: &str) {
    let config = ledger::Config { clock_plan: Some(cluster.path(clock)), ..cluster.config(n) };
    cluster.replicas[n] = Some(Process::start(ledger::run(config, std::future::pending())));
}

fn set_wrong_clock(cluster: &Cluster, time: u64) {
    ClockPlan::starting_now(time, 1.0).write(cluster.path("wrong")).unwrap();
}

/// So many of the first witnesses and proposers go by the clock called "wrong", which is right so far. Proposer 0 leads.
async fn with_own_clocks(witnesses: usize, proposers: usize) -> Cluster {
    let mut cluster = Cluster::new();
    let clock = |is_wrong| if is_wrong { "wrong" } else { "clock" };
    set_wrong_clock(&cluster, START);
    (0..4).for_each(|n| cluster.start_witness_with_clock(n, clock(n < witnesses)));
    let start = |cluster: &mut Cluster, n| start_replica_with_clock(cluster, n, clock(n < proposers));
    (0..3).for_each(|n| start(&mut cluster, n));
    cluster.append(&entries([0])).await;
    cluster.leave_only_the_first_replica().await;
    (1..3).for_each(|n| start(&mut cluster, n));
    cluster.leader().await;
    cluster
}

/// How far witnessed time is from the start, once a few more entries are witnessed.
async fn lead(cluster: &Cluster) -> u64 {
    // A process keeps its copy of a clock's plan for 20 ms.
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    for n in 1..4 {
        cluster.append(&entries([n])).await;
    }
    cluster.log(&cluster.ledger(), |log| log.entries().len() >= 4).await.1.time() - START
}

#[tokio::test]
async fn two_fast_witnesses_do_not_move_time_while_a_third_restarts() {
    let mut cluster = with_own_clocks(2, 0).await;
    set_wrong_clock(&cluster, START + 19 * 60);
    assert!(lead(&cluster).await < 600);
    cluster.witnesses[3] = None;
    _ = cluster.ledger().append(&entries([4])).await;
    cluster.start_witness(3);
    cluster.append(&entries([5])).await;
    assert!(lead(&cluster).await < 600);
}

#[tokio::test]
async fn two_witnesses_and_the_leader_do_not_move_time_against_the_other_four_clocks() {
    let cluster = with_own_clocks(2, 1).await;
    set_wrong_clock(&cluster, START + 8 * 3600);
    assert!(lead(&cluster).await < 600);
}

#[tokio::test]
#[should_panic(expected = "witnessed time has run ahead")]
async fn known_issue_jo5_time_stays_right_though_most_clocks_are_hours_ahead() {
    let cluster = with_own_clocks(4, 3).await;
    set_wrong_clock(&cluster, START + 8 * 3600);
    assert!(lead(&cluster).await < 600, "witnessed time has run ahead");
}

#[tokio::test]
async fn one_peer_with_a_right_clock_lets_a_slow_leader_go_on_after_an_outage() {
    let mut cluster = with_own_clocks(0, 1).await;
    cluster.replicas = Default::default();
    cluster.set_clock(START + 3600, 1.0);
    start_replica_with_clock(&mut cluster, 0, "wrong");
    eventually("its stall", async || cluster.status(0).await?.stalled.filter(|it| it.contains("ahead")))
        .await;
    cluster.start_replica(1);
    assert!(lead(&cluster).await >= 3600);
}
