//! Restarts with old, empty and corrupt disks, while the operator pushes a fork.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tlog::{Ed25519, Hash, NoteError};
use tokio::{sync::watch, task::JoinSet};
use transport::Method;
use witness_client::{Error, Witness};

use crate::{
    common::{Branch, policy},
    rig::{Rig, is_awaiting_peers, until},
};

/// All four cosign size 5. Then three cosign the main branch at 10, and the fourth, which never saw
/// that, honestly cosigns a longer fork. Returns the fork's note so far.
async fn split(rig: &Rig, main: &Branch, fork: &Branch) -> String {
    for index in 0..3 {
        rig.cosign(index, main, 10).await.unwrap();
    }
    fork.at(20).note().to_owned() + &rig.cosign(3, fork, 20).await.unwrap().line
}

#[tokio::test]
async fn a5_restarts_replayed_answers_and_wipes_never_give_a_fork_a_quorum() {
    let (main, fork) = (Branch::main(), Branch::fork_after(5));
    let mut rig = Rig::at(&main, 5).await;
    // Genuine answers and disks from before the split. The fork extends every one of them.
    let (mut old_answers, old_disks) = (Vec::new(), [0, 1, 2].map(|index| rig.disk(index)));
    for index in 0..4 {
        let answer = rig.raw(index, Method::GET, &format!("/report/{}", Hash::default()), "").await;
        old_answers.push(answer.ok().unwrap().body);
    }
    let fork_note = split(&rig, &main, &fork).await;

    for disk in ["intact", "old", "corrupt", "empty"] {
        for (victim, old_disk) in old_disks.iter().enumerate() {
            let bytes = match disk {
                "intact" => rig.disk(victim),
                "old" => old_disk.clone(),
                "corrupt" => Some(b"noise".to_vec()),
                _ => None,
            };
            rig.swap_disk(victim, bytes.as_deref()).await;

            // The two peers that know better are drowned out by replays. The fork's witness is heard.
            let drowned = [(victim + 1) % 3, (victim + 2) % 3];
            for peer in drowned {
                let mut wire = rig.wires[peer].lock().unwrap();
                (wire.replay, wire.replayed) = (Some(old_answers[peer].clone()), 0);
            }
            rig.start(victim).await;
            // It asks again only after refusing an answer.
            let was_fed = |peer: usize| rig.wires[peer].lock().unwrap().replayed >= 3;
            until(async || drowned.into_iter().all(was_fed).then_some(())).await;
            let status = rig.client(victim).status().await.unwrap();
            let remembered = match disk {
                "intact" => 10,
                "old" => 5,
                _ => 0,
            };
            assert_eq!((status.ready, status.size), (false, remembered));
            let outcome = rig.cosign(victim, &fork, 20).await;
            assert!(outcome.is_err() && (disk == "intact" || is_awaiting_peers(&outcome)));

            // He lets their real answers through, one at a time.
            rig.wires[drowned[0]].lock().unwrap().replay = None;
            until(async || rig.client(victim).status().await.unwrap().ready.then_some(())).await;
            assert!(rig.cosign(victim, &fork, 20).await.is_err());
            rig.wires[drowned[1]].lock().unwrap().replay = None;
            let verdict =
                until(async || Some(rig.cosign(victim, &fork, 20).await).filter(|o| !is_awaiting_peers(o)));
            assert!(matches!(verdict.await, Err(Error::Refused(problem)) if problem.code == "inconsistent"));

            rig.cosign_eventually(victim, &main, 10).await;
            assert!(rig.cosign(victim, &fork, 20).await.is_err());
        }
    }
    assert_eq!(policy().verify(&fork_note, &Ed25519).unwrap_err(), NoteError::NoQuorum { have: 1, need: 3 });

    // Wiping the fourth in its turn ends the fork altogether.
    rig.swap_disk(3, None).await;
    rig.start(3).await;
    until(async || rig.client(3).status().await.unwrap().ready.then_some(())).await;
    assert!(rig.cosign(3, &fork, 20).await.is_err());
    rig.cosign_eventually(3, &main, 10).await;
}

#[tokio::test]
async fn a5_succeeds_against_witnesses_that_trust_their_disks() {
    let (main, fork) = (Branch::main(), Branch::fork_after(5));
    let mut rig = Rig::at(&main, 5).await;
    let mut fork_note = split(&rig, &main, &fork).await;
    for victim in 0..2 {
        rig.swap_disk(victim, None).await;
        rig.start_with(victim, rig.lone_config(victim)).await;
        fork_note += &rig.cosign(victim, &fork, 20).await.unwrap().line;
        rig.swap_disk(victim, None).await;
        rig.start_with(victim, rig.lone_config(victim)).await;
        rig.cosign(victim, &main, 10).await.unwrap();
    }
    assert!(policy().verify(&fork_note, &Ed25519).is_ok());
}

/// Three witnesses forget, where the trust model allows one.
#[tokio::test]
#[should_panic(expected = "both branches are witnessed")]
async fn known_issue_jo7_three_witnesses_that_are_wiped_in_turn_allow_no_fork() {
    let (main, fork) = (Branch::main(), Branch::fork_after(5));
    let mut rig = Rig::at(&main, 5).await;
    let mut notes = [&main, &fork].map(|branch| branch.at(10).note().to_owned());
    for victim in 0..3 {
        notes[0] += &rig.cosign(victim, &main, 10).await.unwrap().line;
        rig.swap_disk(victim, None).await;
        rig.start(victim).await;
        rig.cosign_eventually(victim, &main, 5).await;
    }
    for index in 0..3 {
        notes[1] += &rig.cosign(index, &fork, 10).await.unwrap().line;
    }
    assert!(notes.iter().any(|note| policy().verify(note, &Ed25519).is_err()), "both branches are witnessed");
}

#[tokio::test]
async fn a_liar_that_reports_a_fork_of_any_size_cannot_block_a_restart() {
    let (main, fork) = (Branch::main(), Branch::fork_after(2));
    for lie in [3, 5, 6, 7, 9, 500] {
        let mut rig = Rig::at(&main, 5).await;
        rig.cosign(1, &main, 6).await.unwrap();
        rig.cosign(2, &main, 8).await.unwrap();
        rig.swap_disk(3, None).await;
        rig.start_with(3, rig.lone_config(3)).await;
        rig.cosign(3, &fork, lie).await.unwrap();

        // The liar is among the first two to answer.
        let cut_off = rig.wires[2].lock().unwrap().address.take();
        rig.start(0).await;
        until(async || rig.client(0).status().await.unwrap().ready.then_some(())).await;
        assert!(is_awaiting_peers(&rig.cosign(0, &main, 9).await));
        rig.wires[2].lock().unwrap().address = cut_off;
        rig.cosign_eventually(0, &main, 9).await;
    }
}

/// Offers `branch` at whatever size is current, without pause. Returns at the first cosignature if
/// it is a fork.
async fn press(witness: Witness, branch: Arc<Branch>, sizes: watch::Receiver<u64>, is_fork: bool) {
    loop {
        let size = *sizes.borrow() + if is_fork { 100 } else { 0 };
        let outcome = witness.cosign(&branch.at(size), |old| Some(branch.proof(old, size))).await;
        if is_fork && outcome.is_ok() {
            return;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_load_random_restarts_never_stop_the_log_or_admit_a_fork() {
    let (main, fork) = (Arc::new(Branch::main()), Arc::new(Branch::fork_after(5)));
    let mut rig = Rig::at(&main, 4).await;
    let mut backups = [0, 1, 2, 3].map(|index| vec![None, rig.disk(index)]);
    for index in 0..4 {
        rig.cosign(index, &main, 10).await.unwrap();
    }
    let (size, mut load) = (watch::Sender::new(10), JoinSet::new());
    for index in 0..4 {
        load.spawn(press(rig.client(index), main.clone(), size.subscribe(), false));
        load.spawn(press(rig.client(index), fork.clone(), size.subscribe(), true));
    }
    let reached = async |rig: &Rig, index| {
        let status = until(async || rig.client(index).status().await.ok()).await;
        (status.caught_up && status.size == *size.borrow()).then_some(())
    };

    let mut rng = StdRng::seed_from_u64(5);
    for _ in 0..30 {
        let victim = rng.random_range(0..4);
        size.send_modify(|size| *size += rng.random_range(0..5));
        rig.stop(victim).await;
        backups[victim].push(rig.disk(victim));
        rig.swap_disk(victim, backups[victim][rng.random_range(0..backups[victim].len())].as_deref()).await;

        size.send_modify(|size| *size += rng.random_range(0..5));
        for other in (0..4).filter(|other| *other != victim) {
            until(async || reached(&rig, other).await).await;
        }
        let wire = &rig.wires.clone()[(victim + rng.random_range(1..4)) % 4];
        let cut_off = wire.lock().unwrap().address.take();
        rig.start(victim).await;
        until(async || reached(&rig, victim).await).await;
        wire.lock().unwrap().address = cut_off;
        assert!(load.try_join_next().is_none(), "a witness cosigned the fork");
    }
}
