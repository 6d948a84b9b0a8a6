//! Witnesses that are dead, frozen, lying or wrong about the time.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use axum::{Router, extract::State, http::StatusCode, routing::post};
use platform::ClockPlan;
use tlog::{AddCheckpoint, Checkpoint, Signer};

use crate::rig::{Cluster, Process, START, entries, eventually};

#[tokio::test]
async fn any_three_witnesses_are_enough_and_the_fourth_is_brought_along_later() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    eventually("all four", async || {
        for n in 0..4 {
            cluster.witnessed_by(n).await.filter(|size| *size == 1)?;
        }
        Some(())
    })
    .await;

    cluster.witnesses[0] = None;
    cluster.append(&entries([1])).await;

    // It never answers. A leader that waited for it to time out would call it once for each entry.
    let calls = Arc::new(AtomicU32::new(0));
    let freeze = async |calls: State<Arc<AtomicU32>>| {
        calls.fetch_add(1, Relaxed);
        pending::<()>().await
    };
    let frozen = Router::new().route("/add-checkpoint", post(freeze)).fallback(pending::<()>);
    let frozen = Process::serve(
        &cluster.witness_ports[0],
        cluster.witness_identity(0),
        frozen.with_state(calls.clone()),
    );
    cluster.power_cut(|_| ());
    for n in 2..22 {
        cluster.append(&entries([n])).await;
    }
    assert!(calls.load(Relaxed) < 20);
    drop(frozen);

    // It has the real key, and answers at once with a cosignature of another tree.
    let lie = async |body: String| {
        let Ok(request) = AddCheckpoint::parse(&body) else { return Err(StatusCode::BAD_REQUEST) };
        let other = Checkpoint::empty(request.note.lines().next().unwrap());
        Ok(Signer::witness("witness-0", &[0; 32]).cosign(&other, START))
    };
    cluster.witnesses[0] = Some(Process::serve(
        &cluster.witness_ports[0],
        cluster.witness_identity(0),
        Router::new().fallback(lie),
    ));
    for n in 22..30 {
        cluster.append(&entries([n])).await;
    }
    cluster.assert_serves(0, &entries(0..30)).await;

    cluster.start_witness(0);
    eventually("the straggler", async || cluster.witnessed_by(0).await.filter(|size| *size == 30)).await;
}

#[tokio::test]
async fn with_two_witnesses_down_nothing_new_is_shown_until_one_is_back() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    // They go down after they have promised, so that the other two are given the entry.
    cluster.withhold_entries_from(&[0, 1]).await;
    eventually("a commit without a quorum", async || {
        assert!(cluster.ledger().append(&entries([1])).await.is_err());
        cluster.kept_by(2).await.filter(|size| *size == 2)
    })
    .await;
    (cluster.witnesses[0], cluster.witnesses[1]) = (None, None);
    cluster.is_waiting_for("see that").await;
    assert!(cluster.witnessed_by(2).await <= Some(1), "what only two witnesses keep is not signed");
    for n in 0..3 {
        cluster.assert_serves(n, &entries([0])).await;
    }

    cluster.start_witness(1);
    cluster.assert_serves(0, &entries([0, 1])).await;
}

#[tokio::test]
async fn witnessed_time_never_goes_back_though_clocks_differ() {
    let mut cluster = Cluster::new();
    // Witnesses that disagree set only a time that the proposers bear out.
    cluster.set_clock(START + 1_000, 1.0);
    cluster = cluster.started();
    for n in 0..4 {
        let clock = format!("clock-{n}");
        ClockPlan::starting_now(START + 1_000 * n as u64, 1.0).write(cluster.path(&clock)).unwrap();
        cluster.start_witness_with_clock(n, &clock);
    }
    let (ledger, mut time) = (cluster.ledger(), 0);
    for n in 0..30 {
        cluster.append(&entries([n])).await;
        let (_, witnessed) = cluster.log(&ledger, |log| log.entries().len() > n as usize).await;
        assert!(witnessed.time() >= time);
        time = witnessed.time();
    }

    // The three fastest clocks set the time, and then only the three slowest are left.
    cluster.witnesses[0] = None;
    cluster.set_clock(START + 2_000, 1.0);
    cluster.append(&entries([30])).await;
    cluster.witnesses[3] = None;
    cluster.start_witness_with_clock(0, "clock-0");
    assert!(ledger.append(&entries([31])).await.is_err());
    cluster.is_waiting_for("clocks are behind").await;
    let (log, _) = cluster.log(&ledger, |log| log.entries().len() >= 31).await;
    assert!(log.entries().len() == 31 && log.position().time() >= START + 2_000);

    ClockPlan::starting_now(START + 3_000, 1.0).write(cluster.path("clock-0")).unwrap();
    cluster.assert_serves(0, &entries(0..32)).await;
}

#[tokio::test]
async fn witnessed_time_follows_a_jump_that_reaches_the_witnesses_after_the_ledger() {
    let mut cluster = Cluster::new();
    let set_theirs =
        |cluster: &Cluster, time| ClockPlan::starting_now(time, 1.0).write(cluster.path("theirs"));
    set_theirs(&cluster, START - 86_400).unwrap();
    (0..4).for_each(|n| cluster.start_witness_with_clock(n, "theirs"));
    (0..3).for_each(|n| cluster.start_replica(n));
    cluster.append(&entries([0])).await;

    set_theirs(&cluster, START).unwrap();
    cluster.log(&cluster.ledger(), |log| log.position().time() >= START).await;
}

#[tokio::test]
async fn two_witnesses_whose_clocks_run_fast_do_not_take_witnessed_time_with_them() {
    let mut cluster = Cluster::new();
    let (plan, wrong) = (ClockPlan::starting_now(START, 1.0), cluster.path("wrong"));
    plan.write(&wrong).unwrap();
    (0..4).for_each(|n| cluster.start_witness_with_clock(n, if n < 2 { "wrong" } else { "clock" }));
    (0..3).for_each(|n| cluster.start_replica(n));
    let ledger = cluster.ledger();
    cluster.append(&entries([1_000])).await;

    // Both right witnesses stay up. The two others are four minutes ahead for some rounds, and then gain four in each.
    for (n, error_s) in (0..).zip(std::iter::repeat_n(240, 40).chain((1..=30).map(|step| 240 * step))) {
        ClockPlan { error_s, ..plan.clone() }.write(&wrong).unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(25)).await;
        // A ledger that refuses these times may stall, which is harmless.
        if ledger.append(&entries([n])).await.is_err() && error_s > 240 {
            break;
        }
    }
    let (log, _) = cluster.log(&ledger, |_| true).await;
    let lead = log.position().time().saturating_sub(plan.at(platform::real_ms()));
    assert!(lead <= 21 * 60, "witnessed time is {} minutes ahead", lead / 60);
}

#[tokio::test]
async fn witnesses_that_all_run_fast_gain_no_further_lead_under_a_new_leader() {
    let mut cluster = Cluster::new().started();
    let plan = ClockPlan::read(cluster.path("clock")).unwrap();
    let set_ahead = |cluster: &mut Cluster, minutes: i64| {
        cluster.witnesses = Default::default();
        ClockPlan { error_s: 60 * minutes, ..plan.clone() }.write(cluster.path("wrong")).unwrap();
        (0..4).for_each(|n| cluster.start_witness_with_clock(n, "wrong"));
    };
    cluster.append(&entries([0])).await;
    set_ahead(&mut cluster, 18);
    cluster.append(&entries([1])).await;
    set_ahead(&mut cluster, 36);
    cluster.power_cut(|_| ());
    eventually("the ledger to refuse that time", async || {
        assert!(cluster.ledger().append(&entries([2])).await.is_err(), "a lead of 36 minutes was published");
        let stalled = cluster.status(cluster.leader().await).await?.stalled?;
        stalled.contains("clocks are ahead").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_ledger_whose_clocks_are_all_slow_goes_on_under_each_new_leader() {
    let mut cluster = Cluster::new();
    let plan = ClockPlan::read(cluster.path("clock")).unwrap();
    plan.write(cluster.path("right")).unwrap();
    (0..4).for_each(|n| cluster.start_witness_with_clock(n, "right"));
    (0..3).for_each(|n| cluster.start_replica(n));
    cluster.append(&entries([0])).await;
    ClockPlan { error_s: -3 * 3_600, ..plan }.write(cluster.path("clock")).unwrap();
    cluster.power_cut(|_| ());
    for n in 1..4 {
        cluster.append(&entries([n])).await;
        let leader = cluster.leader().await;
        cluster.replicas[leader] = None;
        cluster.start_replica(leader);
    }
    cluster.append(&entries([4])).await;
}
