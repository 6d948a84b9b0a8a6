//! Restarts, cold starts and lost machines.

use std::time::Duration;

use replica::{Loss, Role, Unavailable};
use tokio::time::sleep;

use crate::harness::{Group, OFTEN, RARELY};

#[tokio::test]
async fn f1_a_wiped_machine_gives_no_vote_to_one_that_lags() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    group.network.isolate(b);
    group.write(a, 5).await;
    group.kill(&[a, c]).await;
    group.wipe(c);
    // B still runs its old id, so once it can reach C it asks for C's vote.
    group.start(c).await;
    group.network.heal();

    group.until_waiting_for(b, a).await;
    assert_eq!(group.try_write(b, 0).await, Err(Unavailable::NoQuorum));
    assert_eq!(group.replica(c).read(|_| ()), Err(Unavailable::CatchingUp));
    group.start(a).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn f2_a_restart_during_an_election_loses_nothing() {
    let group = Group::running(3, RARELY).await;
    let _load = group.load();
    for pause in [0, 300, 450, 550] {
        let [leader, ..] = group.by_role::<3>().await;
        group.kill(&[leader]).await;
        sleep(Duration::from_millis(pause)).await;
        group.start(leader).await;
        group.write(leader, 5).await;
        group.check_nothing_lost().await;
    }
}

#[tokio::test]
async fn f3_an_entry_survives_in_the_log_of_a_restarted_machine() {
    for checkpoints in [RARELY, OFTEN] {
        let group = Group::running(3, checkpoints).await;
        let [a, b, c] = group.by_role().await;
        group.network.isolate(c);
        group.write(a, 60).await;
        group.kill(&[b]).await;
        group.start(b).await;
        group.kill(&[a]).await;
        group.wipe(a);
        group.start(a).await;
        group.network.heal();
        group.check_nothing_lost().await;
    }
}

#[tokio::test]
async fn f3_a_deposed_leader_cannot_truncate_a_restarted_machine() {
    let group = Group::running(3, RARELY).await;
    let [old, b, c] = group.by_role().await;
    group.network.isolate(old);
    let _load = group.load();
    group.write(b, 10).await;
    group.kill(&[b, c]).await;
    group.wipe(c);
    group.start(b).await;
    group.network.heal();
    group.until_waiting_for(b, c).await;
    group.start(c).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn f7_power_cuts_during_recovery_lose_nothing() {
    for size in [1, 3, 5] {
        let group = Group::running(size, OFTEN).await;
        let _load = group.load();
        for pause in [0, 5, 10, 20, 30, 45, 60, 80, 100, 130, 200, 400] {
            group.kill_all().await;
            group.start_all().await;
            sleep(Duration::from_millis(pause)).await;
        }
        group.write(0, 5).await;
        group.check_nothing_lost().await;
    }
}

#[tokio::test]
async fn f7_a_first_start_waits_for_every_machine() {
    let group = Group::new(3, RARELY).await;
    group.start(0).await;
    group.start(1).await;
    group.until_waiting_for(0, 2).await;
    assert_eq!(group.status(0).role, Role::Starting);
    group.start(2).await;
    assert_eq!(group.read(2, |it| it.losses()).await, [Some(Loss::Anything)]);
}

#[tokio::test]
async fn f8_a_restart_after_a_death_needs_no_operator() {
    let group = Group::running(3, OFTEN).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.until_voters(&[a, b]).await;
    for restarted in [b, a] {
        group.write(a, 30).await;
        group.kill(&[restarted]).await;
        group.start(restarted).await;
        group.check_nothing_lost().await;
    }
    group.start(c).await;
    group.until_voters(&[a, b, c]).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn five_machines_keep_four_voters_and_survive_two_bad_disks() {
    let group = Group::running(5, OFTEN).await;
    let [a, _, _, d, e] = group.by_role().await;
    group.kill(&[d, e]).await;
    let old = group.back_up(d);
    group.until("one voter is removed", || group.status(a).voters.len() == 4).await;
    group.write(a, 60).await;
    assert_eq!(group.status(a).voters.len(), 4);
    group.start_all().await;
    group.write(d, 10).await;
    group.check_nothing_lost().await;

    group.kill_all().await;
    group.restore(d, &old);
    group.wipe(a);
    group.start_all().await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn with_two_of_five_machines_gone_the_others_restart_without_an_operator() {
    let group = Group::running(5, OFTEN).await;
    let [a, b, c, d, e] = group.by_role().await;
    let applied = group.status(a).applied;
    group.kill(&[d, e]).await;
    // One entry removes the first, and two more empty the seat of the second.
    group.until("both have left", || group.status(a).applied >= applied + 3).await;
    for restarted in [c, b, a] {
        group.write(a, 5).await;
        group.kill(&[restarted]).await;
        group.start(restarted).await;
        group.check_nothing_lost().await;
    }
    group.start_all().await;
    group.until_voters(&[0, 1, 2, 3, 4]).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_stale_membership_does_not_excuse_the_machine_with_the_newest_log() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.until_voters(&[a, b]).await;
    group.write(a, 5).await;
    group.kill(&[a]).await;
    let without_c = group.back_up(a);
    group.start_all().await;
    group.until_voters(&[a, b, c]).await;

    group.kill(&[b]).await;
    group.write(a, 5).await;
    group.kill_all().await;
    group.restore(a, &without_c);
    group.start(a).await;
    group.start(b).await;
    group.until_waiting_for(a, c).await;
    group.start(c).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_machine_declared_lost_is_not_awaited_and_can_be_replaced() {
    let group = Group::running(3, OFTEN).await;
    assert!(matches!(group.replica(0).declare_lost("m2").await, Err(Unavailable::NotLost(_))));
    assert!(matches!(group.replica(0).declare_lost("m9").await, Err(Unavailable::NotLost(_))));
    group.write(0, 60).await;
    group.kill_all().await;
    group.start(0).await;
    group.start(1).await;
    group.until_waiting_for(0, 2).await;
    group.until_waiting_for(1, 2).await;
    group.replica(0).declare_lost("m2").await.unwrap();
    group.check_nothing_lost().await;

    group.wipe(2);
    group.start(2).await;
    group.until_voters(&[0, 1, 2]).await;
    group.check_nothing_lost().await;

    // The replacement is awaited like any other machine.
    group.kill_all().await;
    group.start(0).await;
    group.start(1).await;
    group.until_waiting_for(0, 2).await;
}

#[tokio::test]
async fn a_replacement_is_awaited_by_a_machine_that_it_never_reached() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.replica(a).declare_lost(&group.name(c)).await.unwrap();
    let backup = group.back_up(a);
    group.network.wall(b, c);
    group.network.wall(c, b);
    group.wipe(c);
    group.start(c).await;
    group.read(c, |_| ()).await;
    group.until_voters(&[0, 1, 2]).await;
    group.kill(&[b]).await;
    group.write(a, 5).await;

    // Only C holds those writes now, and both of the others were once told that it is lost.
    group.kill_all().await;
    group.restore(a, &backup);
    group.start(a).await;
    group.start(b).await;
    group.until_waiting_for(b, c).await;
    group.network.heal();
    group.start(c).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn losing_a_majority_is_reported_and_a_disk_from_before_is_set_aside() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.write(a, 5).await;
    group.kill_all().await;
    group.wipe(b);
    group.start(b).await;
    group.start(c).await;
    group.until_waiting_for(b, a).await;
    group.until_waiting_for(c, a).await;
    group.replica(c).declare_lost(&group.name(a)).await.unwrap();
    assert_eq!(group.read(b, |it| it.losses().pop()).await, Some(Some(Loss::Anything)));
    group.write(b, 5).await;

    group.start(a).await;
    let notes = group.read(b, |it| it.notes.clone()).await;
    assert_eq!(group.read(a, |it| it.notes.clone()).await, notes);
    assert_eq!(group.set_aside(a), 1);
}

#[tokio::test]
async fn a_machine_cut_off_one_way_does_not_disturb_the_quorum() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    let generation = group.status(a).generation;
    let _load = group.load();
    // C can ask the others anything, but nobody can reach it: first running, then restarted.
    group.network.wall(a, c);
    group.network.wall(b, c);
    for _ in 0..2 {
        sleep(Duration::from_secs(5)).await;
        group.write(a, 5).await;
        assert_eq!(group.status(a).generation, generation);
        group.kill(&[c]).await;
        group.start(c).await;
    }
    group.network.heal();
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_loser_fetches_only_the_frozen_parts_that_it_lacks() {
    const PART: usize = 8 << 20;
    let group = Group::running(3, OFTEN).await;
    let [a, _, c] = group.by_role().await;
    for fill in 0..3 {
        group.freeze(a, vec![fill; PART]).await;
    }
    let sizes = || std::fs::read_dir(group.folder(c).join("sealed/checkpoint")).unwrap().flatten();
    let parts = || sizes().filter(|file| file.metadata().is_ok_and(|it| it.len() > PART as u64)).count();
    group.until("the parts are in a checkpoint", || parts() == 3).await;
    group.kill(&[c]).await;
    group.freeze(a, vec![3; PART]).await;
    group.write(a, 200).await;

    group.kill_all().await;
    let before = group.network.bytes_received(c);
    group.start_all().await;
    assert_eq!(group.read(c, |it| it.frozen.len()).await, 4);
    let fetched = group.network.bytes_received(c) - before;
    assert!((PART..3 * PART).contains(&(fetched as usize)), "fetched {fetched} bytes");
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn an_empty_disk_is_refilled_although_the_list_of_parts_fits_in_no_message() {
    let group = Group::running(3, OFTEN).await;
    let [a, _, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.wipe(c);
    for part in 0..10 {
        group.freeze(a, format!("a long name {part}").into()).await;
    }
    group.write_past_a_purge(a).await;
    group.start(c).await;
    assert_eq!(group.read(c, |it| it.frozen.len()).await, 10);
}

#[tokio::test]
async fn p6_one_disk_from_a_history_that_the_group_has_abandoned_does_not_win_a_cold_start() {
    for is_wiped in [true, false] {
        let group = Group::running(3, RARELY).await;
        group.kill_all().await;
        let early = [0, 1, 2].map(|machine| group.back_up(machine));
        // This history gets further, by any count, than the one that will replace it.
        for _ in 0..3 {
            group.start_all().await;
            group.write(0, 5).await;
            group.until_voters(&[0, 1, 2]).await;
            group.kill_all().await;
        }
        let abandoned = group.back_up(0);
        for (machine, backup) in early.iter().enumerate() {
            if is_wiped { group.wipe(machine) } else { group.restore(machine, backup) }
        }
        group.acknowledged.lock().unwrap().clear();
        group.start_all().await;
        group.write(0, 5).await;
        group.until_voters(&[0, 1, 2]).await;
        let (recovery, _) = group.read(0, |it| it.cold_starts.last().unwrap().clone()).await;

        group.kill_all().await;
        group.restore(0, &abandoned);
        group.start_all().await;
        let acknowledged = group.acknowledged.lock().unwrap().clone();
        for machine in 0..3 {
            assert!(group.read(machine, |it| it.lacks(&acknowledged)).await.is_empty());
            let loss = group.read(machine, |it| it.losses().pop().flatten()).await;
            if is_wiped {
                assert_eq!(loss, None, "the start on empty disks has reported it");
            } else {
                // The state is told that only what came before its recovery is missing, which it has dealt with already.
                assert!(
                    matches!(&loss, Some(Loss::Of(lost)) if lost.last().is_some_and(|it| it.number < recovery.number)),
                    "{loss:?}"
                );
            }
        }
    }
}

/// The one disk that is left alone is the most advanced, and is passed over because it lacks what the other two have committed.
#[tokio::test]
async fn f13_a_disk_that_is_passed_over_still_shows_the_loss_of_its_commits() {
    let group = Group::running(3, RARELY).await;
    let run = async || {
        group.start_all().await;
        // A disk records what is committed only with a later write.
        for machine in [0, 1, 2, 0, 1, 2] {
            group.write(0, 1).await;
            group.read(machine, |_| ()).await;
        }
        group.until_voters(&[0, 1, 2]).await;
        let (generation, _) = group.read(2, |it| it.cold_starts.last().unwrap().clone()).await;
        group.kill_all().await;
        generation
    };
    group.kill_all().await;
    let early = [0, 1, 2].map(|machine| group.back_up(machine));
    run().await;
    let abandoned = [0, 1].map(|machine| group.back_up(machine));
    early.iter().enumerate().for_each(|(machine, backup)| group.restore(machine, backup));
    let recovery = run().await;

    abandoned.iter().enumerate().for_each(|(machine, backup)| group.restore(machine, backup));
    group.start_all().await;
    let losses = group.read(0, |it| it.losses()).await;
    let names_it = |loss: &Loss| matches!(loss, Loss::Of(lost) if lost.contains(&recovery));
    assert!(losses.iter().flatten().any(names_it), "its loss was not reported: {losses:?}");
}

/// The cut-off leader's last entries were never committed. They end before the checkpoint that it is sent, or beyond it.
#[tokio::test]
async fn kd32_a_checkpoint_replaces_a_conflicting_tail_for_good() {
    for tail in [3, 2000] {
        let group = Group::running(3, OFTEN).await;
        let [a, b, c] = group.by_role().await;
        group.network.isolate(a);
        futures_util::future::join_all((0..tail).map(|_| group.try_write(a, 100))).await;
        for machine in [b, c] {
            group.write_past_a_purge(machine).await;
        }
        group.network.heal();
        group.check_nothing_lost().await;
        group.kill_all().await;
        group.start_all().await;
        group.check_nothing_lost().await;
        assert_eq!(group.set_aside(a), 0);
    }
}
