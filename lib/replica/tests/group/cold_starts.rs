//! Cold starts that must not leave out the machine with the only good copy.

use std::sync::atomic::Ordering;
use std::time::Duration;

use replica::{Config, Loss, Machine, Replica};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::harness::{Group, OFTEN, RARELY};
use crate::network::Network;
use crate::notebook::Notebook;

/// Until each disk has noted how far its log is committed, and that the last cold start is over.
const SETTLING: Duration = Duration::from_millis(500);

/// Longer than a cold start waits for an election. A group that is right to wait is given this long to go wrong.
const PATIENCE: Duration = Duration::from_secs(8);

#[tokio::test]
async fn one_empty_disk_loses_nothing_after_a_cut_has_moved() {
    lose_one_disk_after_a_cut_has_moved(false).await;
}

#[tokio::test]
async fn one_old_disk_loses_nothing_after_a_cut_has_moved() {
    lose_one_disk_after_a_cut_has_moved(true).await;
}

/// The disks of B and C are never touched.
async fn lose_one_disk_after_a_cut_has_moved(is_old: bool) {
    let group = Group::running(3, RARELY).await;
    sleep(SETTLING).await;
    group.kill_all().await;
    let backups = [0, 1, 2].map(|machine| group.back_up(machine));
    group.start_all().await;
    group.until_voters(&[0, 1, 2]).await;
    let [a, b, c] = group.by_role().await;

    // C is cut off until it loses its vote. B stops just as C returns, and A and C must not go on without it.
    group.network.reject(c);
    group.until_voters(&[a, b]).await;
    group.write(a, 5).await;
    group.read(b, |_| ()).await;
    sleep(SETTLING).await;
    group.kill(&[b]).await;
    group.network.heal();
    _ = timeout(PATIENCE, group.write(a, 20)).await;

    group.kill_all().await;
    if is_old {
        group.restore(a, &backups[a])
    } else {
        group.wipe(a)
    }
    start_the_last_one_late(&group, [a, b, c]).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn one_old_disk_loses_nothing_while_the_cut_is_back_where_it_began() {
    let group = Group::running(3, RARELY).await;
    let [b, a, c] = group.by_role().await;
    group.network.reject(a);
    group.until_voters(&[b, c]).await;
    group.write(b, 5).await;
    // An idle log is not being written, so this copy is whole.
    sleep(SETTLING).await;
    let backup = group.back_up(b);
    group.network.heal_all_but(c);
    _ = timeout(PATIENCE, group.write(b, 5)).await;

    // A runs throughout.
    group.kill(&[b, c]).await;
    group.restore(b, &backup);
    group.network.heal();
    group.network.isolate(a);
    group.start_all().await;
    sleep(Duration::from_secs(6)).await;
    group.network.heal();
    group.until_voters(&[0, 1, 2]).await;
    group.check_nothing_lost().await;
}

/// The disks of B and C are never touched.
#[tokio::test]
async fn a_machine_whose_removal_only_the_leader_knows_to_be_committed_starts_no_generation() {
    // The story needs A to hold the removal and not to hear of its commit, and on a busy machine it may hear too soon.
    let (group, [a, b, c]) = loop {
        let group = Group::running(3, RARELY).await;
        sleep(SETTLING).await;
        let [b, a, c] = group.by_role().await;
        group.network.reject(c);
        let applied = group.status(b).applied;
        let removal = async {
            while group.status(a).voters.len() == 3 {
                yield_now().await;
            }
        };
        timeout(Duration::from_secs(90), removal).await.unwrap();
        group.network.mute(b, a);
        sleep(SETTLING).await;
        if group.status(b).applied > applied && group.status(a).applied == applied {
            break (group, [a, b, c]);
        }
    };
    group.network.heal_all_but(b);
    _ = timeout(PATIENCE, group.write(a, 5)).await;

    group.kill_all().await;
    group.network.heal();
    group.wipe(a);
    start_the_last_one_late(&group, [a, b, c]).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_silent_machine_keeps_its_vote_so_that_a_cut_may_move_and_loses_it_after_a_minute() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    let generation = group.status(a).generation;
    group.network.isolate(c);
    group.write(a, 5).await;
    sleep(Duration::from_secs(4)).await;
    group.network.heal_all_but(b);
    group.write(a, 5).await;
    assert_eq!(group.status(a).generation, generation);
    group.until_voters(&[a, c]).await;
    group.network.heal();
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn the_old_process_of_a_replaced_machine_is_refused_and_told_why() {
    let (group, old_process, its_calls) = replace_a_frozen_machine().await;
    its_calls.heal();
    let is_told = || old_process.status().waiting_for.is_some_and(|what| what.contains("has been replaced"));
    group.until("it is told", is_told).await;
    group.until_voters(&[0, 1, 2]).await;

    group.network.isolate(1);
    group.write(0, 5).await;
    group.kill(&[0, 2]).await;
    group.network.heal();
    sleep(PATIENCE).await;
    drop(old_process);
    group.start_all().await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn the_old_process_of_a_replaced_machine_and_one_empty_disk_lose_nothing() {
    let (group, old_process, its_calls) = replace_a_frozen_machine().await;
    group.kill(&[1]).await;
    group.write(0, 5).await;
    group.kill_all().await;
    group.wipe(0);
    group.start(0).await;
    group.start(1).await;
    its_calls.heal();
    sleep(PATIENCE).await;
    drop(old_process);
    group.start(2).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_cold_start_does_not_choose_among_equal_logs_one_whose_machine_cannot_dial() {
    let group = stopped_with_equal_logs(3).await;
    group.network.wall(2, 0);
    group.network.wall(2, 1);
    starts_without_a_loop(&group).await;
}

#[tokio::test]
async fn four_machines_that_reach_each_other_start_although_the_fifth_reaches_only_one() {
    let group = stopped_with_equal_logs(5).await;
    for other in 1..4 {
        group.network.mute(4, other);
        group.network.mute(other, 4);
    }
    starts_without_a_loop(&group).await;
}

async fn stopped_with_equal_logs(size: usize) -> Group {
    let group = Group::running(size, RARELY).await;
    sleep(SETTLING).await;
    group.kill_all().await;
    group
}

async fn starts_without_a_loop(group: &Group) {
    group.start_all().await;
    group.write(0, 1).await;
    group.network.heal();
    let cold_starts = group.read(0, |it| it.cold_starts.len()).await;
    assert!(cold_starts <= 3, "the state has seen {cold_starts} cold starts");
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn the_only_good_log_is_copied_from_a_machine_that_cannot_dial() {
    let (group, [best, b, _], cold_starts) = stopped_with_one_good_log(RARELY).await;
    group.start_all().await;
    group.write(b, 5).await;
    group.network.heal();
    group.check_nothing_lost().await;
    assert!(group.read(best, |it| it.cold_starts.len()).await <= cold_starts + 2);
}

#[tokio::test]
async fn the_only_good_checkpoint_is_copied_from_a_machine_that_cannot_dial() {
    let (group, [_, b, _], _) = stopped_with_one_good_log(OFTEN).await;
    group.start_all().await;
    group.write(b, 5).await;
    group.kill_all().await;
    group.network.heal();
    group.start_all().await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_cold_start_waits_and_adds_nothing_while_nobody_can_copy_the_best_log() {
    let (group, [best, b, c], cold_starts) = stopped_with_one_good_log(RARELY).await;
    let set_sick = |is| _ = [b, c].map(|it| group.ailments[it].takes_no_command.store(is, Ordering::Relaxed));
    set_sick(true);
    group.start_all().await;
    let says_why = |machine| {
        let what = group.status(machine).waiting_for.unwrap_or_default();
        what.contains(&format!("log from {}, which cannot dial", group.name(best)))
    };
    group.until("one says why it waits", || says_why(b) || says_why(c)).await;
    sleep(PATIENCE).await;
    set_sick(false);
    group.network.heal();
    group.check_nothing_lost().await;
    assert!(group.read(best, |it| it.cold_starts.len()).await <= cold_starts + 2);
}

/// Only the first machine has every note, and it cannot dial. Also returns how many cold starts there have been.
async fn stopped_with_one_good_log(checkpoint_every_bytes: u64) -> (Group, [usize; 3], usize) {
    let group = Group::running(3, checkpoint_every_bytes).await;
    let [best, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.write(best, 5).await;
    if checkpoint_every_bytes == OFTEN {
        group.write_past_a_purge(best).await;
    }
    let cold_starts = group.read(best, |it| it.cold_starts.len()).await;
    group.kill_all().await;
    group.wipe(b);
    group.network.wall(best, b);
    group.network.wall(best, c);
    (group, [best, b, c], cold_starts)
}

/// E's replacement has caught up before C is lost, so at most two disks of five are bad at any time.
#[tokio::test]
async fn a_machine_that_was_replaced_and_has_caught_up_no_longer_counts_as_lost() {
    let group = Group::running(5, RARELY).await;
    let [c, a, b, d, e] = group.by_role().await;
    let cut = |from, to| [(from, to), (to, from)].map(|(from, to)| group.network.wall(from, to));
    group.kill(&[d, e]).await;
    [d, e].into_iter().for_each(|machine| group.wipe(machine));
    cut(d, c);
    group.start(d).await;
    group.until_waiting_for(d, c).await;
    group.replica(a).declare_lost(&group.name(e)).await.unwrap();

    // The replacement reaches only the leader.
    _ = [a, b, d].map(|other| cut(e, other));
    group.start(e).await;
    group.read(e, |_| ()).await;
    group.write(e, 5).await;
    sleep(SETTLING).await;

    group.kill(&[c]).await;
    group.wipe(c);
    group.replica(a).declare_lost(&group.name(c)).await.unwrap();
    sleep(PATIENCE).await;
    group.network.heal();
    group.check_nothing_lost().await;
}

/// The story of the simulator's seed 6238, when that was found.
#[tokio::test]
async fn two_empty_disks_are_reported_although_the_third_is_from_when_one_had_been_removed() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.until_voters(&[a, b]).await;
    group.write(a, 5).await;
    sleep(SETTLING).await;
    let without_c = group.back_up(a);
    group.start(c).await;
    group.until_voters(&[a, b, c]).await;
    group.write(a, 5).await;

    group.kill_all().await;
    group.restore(a, &without_c);
    [b, c].into_iter().for_each(|machine| group.wipe(machine));
    start_the_last_one_late(&group, [a, b, c]).await;
    assert_eq!(group.read(a, |it| it.losses().pop()).await, Some(Some(Loss::Anything)));
}

#[tokio::test]
async fn a_machine_that_was_declared_lost_and_returns_loses_nothing_with_one_empty_disk() {
    let group = Group::running(3, RARELY).await;
    sleep(SETTLING).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.until_voters(&[a, b]).await;
    group.write(a, 5).await;
    sleep(SETTLING).await;

    // B is only cut off, but the others cannot tell, and their status says to declare it lost.
    group.network.isolate(b);
    group.start(c).await;
    group.until_waiting_for(a, b).await;
    group.until_waiting_for(c, b).await;
    group.replica(a).declare_lost(&group.name(b)).await.unwrap();
    group.write(a, 5).await;

    group.kill_all().await;
    group.network.heal();
    group.wipe(a);
    start_the_last_one_late(&group, [a, b, c]).await;
    group.check_nothing_lost().await;
}

/// Machine 2 is replaced while its process lives on. Nobody dials that process any more, and its own calls are held back.
async fn replace_a_frozen_machine() -> (Group, Replica<Notebook>, Network) {
    let (group, its_calls) = (Group::new(3, RARELY).await, Network::new(3).await);
    let machine = |to| {
        its_calls.set_listening(to, group.network.address(2, to).parse().ok());
        Machine { name: group.name(to), address: its_calls.address(2, to) }
    };
    let folder = group.folder(2).with_extension("old");
    let config = Config { machines: (0..3).map(machine).collect(), folder, ..group.config(2) };
    group.start_with(2, config).await.unwrap();
    group.start_all().await;
    group.write(0, 5).await;
    group.check_nothing_lost().await;

    let old_process = group.replica(2);
    its_calls.isolate(2);
    // The restart ends the others' connections to the old address.
    group.kill(&[0, 1]).await;
    group.start(2).await;
    group.start_all().await;
    group.until_voters(&[0, 1, 2]).await;
    group.check_nothing_lost().await;
    sleep(SETTLING).await;
    (group, old_process, its_calls)
}

async fn start_the_last_one_late(group: &Group, [a, b, c]: [usize; 3]) {
    group.start(a).await;
    group.start(b).await;
    sleep(Duration::from_secs(3)).await;
    group.start(c).await;
    group.until_voters(&[0, 1, 2]).await;
}
