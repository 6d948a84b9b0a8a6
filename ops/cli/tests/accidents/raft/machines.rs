//! Elections and cold starts.

use std::{fs, time::Duration};

use deployment::{Process, Role, Service, replace_machine};
use tokio::time::sleep;

use crate::stage::{cut_power, eventually, hours, job};

#[tokio::test(flavor = "multi_thread")]
async fn f8_machines_that_die_in_a_power_cut_are_declared_lost_and_replaced() {
    let stage = super::stage().await;
    stage.save_some().await;
    stage.recover().await;
    let gone = [stage.aggregators().await[0], stage.all(Role::Ledger)[0]];
    let refusal = stage.tally(&format!("machine lost {}", gone[0].node().machine)).unwrap_err();
    assert!(refusal.contains("is not lost"), "{refusal}");

    cut_power(stage.cluster.processes());
    let is_gone = |process: &Process| gone.iter().any(|gone| gone.node() == process.node());
    let slow = stage.all(Role::Aggregator).into_iter().find(|process| !is_gone(process)).unwrap();
    for process in stage.cluster.processes() {
        if !is_gone(process) && process.node() != slow.node() {
            process.start().unwrap();
        }
    }
    stage.until_waiting_for(stage.all(Role::Aggregator), "to answer").await;
    let refusal = stage.tally(&format!("machine lost {}", gone[0].node().machine)).unwrap_err();
    assert!(refusal.contains(&format!("{} was not told", slow.node().name)), "{refusal}");
    slow.start().unwrap();
    let (ledger, nonce) =
        (stage.cluster.deployment().ledger().unwrap(), [protocol::Entry::Nonce(Default::default())]);
    eventually("the ledger to go on by itself", async || ledger.append(&nonce).await).await;
    for process in stage.all(Role::Aggregator) {
        if !is_gone(process) {
            stage
                .until_waiting_for(vec![process], &format!("for {} to answer", gone[0].node().machine))
                .await;
        }
    }
    assert_eq!(stage.send(&stage.seal().await).await, None, "the dead machine may hold the only good log");
    let line = format!("machine lost {} {}", gone[0].node().machine, gone[1].node().machine);
    eventually(&line, async || stage.tally(&line)).await;
    stage.save_some().await;

    for process in gone {
        let config = stage.cluster.deployment().machine(&process.node().machine).config(process.node().role);
        let before = fs::read(&config).unwrap();
        stage.tally(&format!("machine replace {}", process.node().machine)).unwrap();
        assert!(!process.data_folder().exists());
        assert_eq!(
            fs::read(&config).unwrap() != before,
            process.node().role == Role::Aggregator,
            "a new chip"
        );
    }
    stage.recover().await;

    // From here no quorum is without a replacement.
    for process in gone {
        stage.all(process.node().role).iter().find(|other| other.node() != process.node()).unwrap().kill();
    }
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// A cold start that chose this machine again and again would go round some 500 times.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes twenty minutes"]
async fn a_machine_that_cannot_dial_for_twenty_minutes_loses_no_slot() {
    let stage = super::stage().await;
    stage.save_some().await;
    stage.recover().await;
    sleep(Duration::from_secs(1)).await;
    cut_power(stage.all(Role::Aggregator));

    // Its calls to its peers go nowhere, and theirs reach it.
    let [a, b, c] = stage.all(Role::Aggregator)[..] else { panic!("there are three") };
    let moves = stage.cluster.deployment().machine(&c.node().machine).path().join("moves.txt");
    let nowhere = |peer: &Process| format!("{} 127.0.0.1:1\n", peer.node().address(Service::Peers));
    fs::write(&moves, [a, b].map(nowhere).concat()).unwrap();
    stage.cluster.start_all().unwrap();
    sleep(Duration::from_secs(20 * 60)).await;
    fs::remove_file(moves).unwrap();
    stage.recover().await;
    let generation = stage.cluster.status(a).await.unwrap().replica.unwrap().generation;
    assert!(generation < 20, "it is in generation {generation}");

    stage.go_to(4).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await.err(), None, "no disk was lost");
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_that_was_declared_lost_before_it_started_need_not_count_as_lost_for_good() {
    let stage = super::stage().await;
    stage.recover().await;
    let [a, b, c] = stage.aggregators().await;
    c.kill();
    super::until_two_vote(&stage, [a, b]).await;
    let [lost, replace] = ["lost", "replace"].map(|verb| format!("machine {verb} {}", c.node().machine));
    for line in [&lost, &replace, &lost] {
        eventually(line, async || stage.tally(line)).await;
    }
    stage.recover().await;
    eventually("the status to name the remedy", async || {
        stage.tally("status").and_then(|said| if said.contains(&replace) { Ok(()) } else { Err(said) })
    })
    .await;
    eventually(&replace, async || stage.tally(&replace)).await;
    assert!(c.data_folder().exists(), "a machine that runs was replaced");
    assert!(stage.tally(&replace).unwrap_err().contains("still answers"));

    // With the mark, this cold start would wait for A.
    a.kill();
    super::until_two_vote(&stage, [b, c]).await;
    stage.save_some().await;
    b.restart().unwrap();
    stage.save_some().await;
}

/// How soon is a bar of `tools/bars`.
#[tokio::test(flavor = "multi_thread")]
async fn a_killed_leader_is_known_to_have_ended_and_a_frozen_one_is_only_timed_out() {
    let stage = super::stage().await;
    let notices = || {
        let logs =
            stage.all(Role::Aggregator).into_iter().map(|process| fs::read_to_string(process.log_path()));
        logs.map(|log| log.unwrap().matches("has ended").count()).sum::<usize>()
    };
    let [frozen, ..] = stage.aggregators().await;
    frozen.pause();
    stage.save_some().await;
    frozen.resume();
    assert_eq!(notices(), 0);

    // On a starved machine, the lease may run out before anyone has looked.
    eventually("a follower to notice", async || {
        stage.recover().await;
        stage.aggregators().await[0].kill();
        stage.save_some().await;
        (notices() > 0).then_some(()).ok_or("none has")
    })
    .await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_chip_is_not_logged_leaves_its_releases_to_another() {
    let stage = super::stage().await;
    let [.., new] = stage.aggregators().await;
    new.kill();
    stage.block(&stage.all(Role::Ledger), Some(new.node().address(Service::Main)));
    replace_machine(stage.cluster.deployment(), &new.node().machine).unwrap();
    loop {
        stage.recover().await;
        match stage.aggregators().await {
            [leader, ..] if leader.node() == new.node() => break,
            [leader, ..] => leader.stop(),
        };
    }
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_peers_cannot_fetch_its_keys_stops_nothing_at_midnight() {
    let stage = super::stage().await;
    let job = stage.publish(&job(48, 4, 1)).await;
    let [leader, second, third] = stage.aggregators().await;
    stage.block(&[second, third], Some(leader.node().address(Service::Partials)));
    for hour in [24, 48] {
        stage.go_to(hour).await;
        stage.save_some().await;
    }
    stage.go_to(51).await;
    assert_eq!(stage.counted(job, hours(48, 1)).await, stage.acknowledged(hours(48, 1)));
    // A group that stalls also recovers, but only once its leader has given way.
    let log = std::fs::read_to_string(leader.log_path()).unwrap();
    assert!(!log.contains("it can commit nothing"), "the group stalled:\n{log}");
}
