//! Machines that are half alive. The others must go on without an operator.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use power_cut::{Disk, SlowDisk, Speed, Syncs};
use replica::Unavailable;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{Group, OFTEN, RARELY, files};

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

#[tokio::test]
async fn a_rolling_restart_works_while_a_replacement_takes_no_entries() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.until_voters(&[a, b]).await;
    group.wipe(c);
    group.ailments[c].takes_no_command.store(true, Ordering::Relaxed);
    group.start(c).await;
    let _load = group.load();
    // The first restart takes a cold start, which gives a vote to every machine.
    for restarted in [b, a] {
        group.kill(&[restarted]).await;
        group.start(restarted).await;
        group.write(restarted, 5).await;
    }
    group.until_voters(&[a, b]).await;
    group.ailments[c].takes_no_command.store(false, Ordering::Relaxed);
    group.check_nothing_lost().await;
}

/// A user may answer from a replica's own state for as long as that replica is in touch.
#[tokio::test]
async fn a_follower_that_hears_heartbeats_and_takes_no_entries_is_out_of_touch() {
    let group = Group::running(3, RARELY).await;
    let [a, _, c] = group.by_role().await;
    group.ailments[c].takes_no_command.store(true, Ordering::Relaxed);
    group.write(a, 1).await;
    let says_so = || {
        let status = group.status(c);
        !status.in_touch && status.waiting_for.is_some_and(|what| what.contains("its group has committed"))
    };
    group.until("it says that it lags", says_so).await;
    group.ailments[c].takes_no_command.store(false, Ordering::Relaxed);
    group.until("it serves again", || group.status(c).is_serving()).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_leader_that_can_commit_nothing_stops_adding_to_its_log() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    let set_sick = |is| _ = [b, c].map(|it| group.ailments[it].takes_no_command.store(is, Ordering::Relaxed));
    // Without a third machine, no other can be elected.
    group.kill(&[c]).await;
    set_sick(true);
    let _load = group.load();
    let says_so = || group.status(a).waiting_for.is_some_and(|what| what.contains("can commit nothing"));
    group.until("it says that it is stuck", says_so).await;
    let size = || files(&group.folder(a)).iter().flat_map(std::fs::metadata).map(|it| it.len()).sum::<u64>();
    let before = size();
    _ = group.try_write(a, 5_000_000).await;
    assert!(size() < before + 1_000_000, "its log has grown from {before} bytes to {}", size());
    set_sick(false);
    group.write(a, 5).await;
    group.check_nothing_lost().await;
}

#[tokio::test]
async fn a_replica_restores_one_checkpoint_however_far_the_log_moves_meanwhile() {
    let (group, [a, b, c]) = with_one_machine_restoring().await;
    // From here every commit needs its word, so it cannot merely fall behind.
    group.kill(&[b]).await;
    group.write_past_a_purge(a).await;
    // More commits than Raft's own queue for the state machine would hold.
    for _ in 0..1200 {
        _ = group.try_write(a, 0).await;
    }
    group.write_past_a_purge(a).await;
    assert_eq!(group.replica(c).read(|_| ()), Err(Unavailable::CatchingUp));
    let restores = finish_restoring(&group, c).await;
    assert_eq!(restores, 1);
}

#[tokio::test]
async fn a_replica_that_is_restoring_holds_up_no_cold_start() {
    let (group, [a, b, c]) = with_one_machine_restoring().await;
    group.kill(&[a, b]).await;
    group.start_all().await;
    group.write(a, 5).await;
    assert_eq!(finish_restoring(&group, c).await, 1);
}

async fn with_one_machine_restoring() -> (Group, [usize; 3]) {
    let group = Group::running(3, OFTEN).await;
    let [a, b, c] = group.by_role().await;
    group.kill(&[c]).await;
    group.wipe(c);
    group.until_voters(&[a, b]).await;
    group.write_past_a_purge(a).await;
    group.ailments[c].restores_slowly.store(true, Ordering::Relaxed);
    group.start(c).await;
    group.until("it restores", || group.ailments[c].restores_begun.load(Ordering::Relaxed) > 0).await;
    let votes = || [a, b].into_iter().all(|machine| group.status(machine).voters.len() == 3);
    group.until("it has the whole log, and votes", votes).await;
    group.write(a, 1).await;
    (group, [a, b, c])
}

/// Returns how many restores it took.
async fn finish_restoring(group: &Group, machine: usize) -> u64 {
    group.ailments[machine].restores_slowly.store(false, Ordering::Relaxed);
    group.check_nothing_lost().await;
    group.ailments[machine].restores_begun.load(Ordering::Relaxed)
}

#[test]
fn a_refilled_replica_has_not_caught_up_until_its_disk_has_the_entries() {
    on_a_disk_that_can_hang(async |group, disk| {
        group.kill(&[0]).await;
        group.until_voters(&[1, 2]).await;
        group.write(1, 5).await;
        group.network.isolate(0);
        start_on(disk, group, 0);
        group.until_waiting_for(0, 1).await;

        disk.set_syncs(Syncs::Hang);
        let before = group.status(1).applied.max(group.status(2).applied);
        group.network.heal();
        group.until("it has applied its admission", || group.status(0).applied > before).await;
        sleep(Duration::from_millis(500)).await;
        assert_eq!(group.replica(0).read(|_| ()), Err(Unavailable::CatchingUp));
    });
}

#[test]
fn a_follower_whose_disk_hangs_withdraws_and_another_may_then_restart() {
    on_a_disk_that_can_hang(async |group, disk| {
        give_the_lead_to(group, 1).await;
        hang_and_then_restart_another(group, disk).await;
    });
}

#[test]
fn a_leader_whose_disk_hangs_withdraws_and_another_may_then_restart() {
    on_a_disk_that_can_hang(async |group, disk| {
        give_the_lead_to(group, 0).await;
        hang_and_then_restart_another(group, disk).await;
    });
}

async fn hang_and_then_restart_another(group: &Group, disk: &Disk) {
    disk.set_syncs(Syncs::Hang);
    group.write(1, 5).await;
    group.until_voters(&[1, 2]).await;
    // So that both know the removal to be committed.
    group.write(1, 5).await;
    let status = group.status(0);
    assert!(
        !status.in_touch && status.waiting_for.is_some_and(|what| what.contains("its disk, which hangs"))
    );
    group.kill(&[2]).await;
    group.start(2).await;
    group.write(1, 5).await;
}

#[test]
fn a_cold_start_does_not_wait_for_a_machine_that_lost_its_vote_and_whose_disk_hangs() {
    on_a_disk_that_can_hang(async |group, disk| {
        group.network.reject(0);
        group.until_voters(&[1, 2]).await;
        disk.set_syncs(Syncs::Hang);
        group.write(1, 5).await;
        group.kill(&[2]).await;
        group.network.heal();
        group.start(2).await;
        group.write(1, 1).await;
    });
}

/// No one sync is long enough for the machine to withdraw, but a promise takes two.
#[test]
fn a_cold_start_finishes_although_one_disk_takes_six_seconds_for_each_sync() {
    let (runtime, disk) = (Runtime::new().unwrap(), SlowDisk::default());
    let group = runtime.block_on(Group::new(3, RARELY));
    let start = || {
        disk.attach_this_thread().unwrap();
        Runtime::new().unwrap().block_on(group.start(2));
    };
    std::thread::scope(|scope| _ = scope.spawn(start));
    runtime.block_on(async {
        group.start_all().await;
        group.write(0, 5).await;
        group.check_nothing_lost().await;
        group.kill(&[0, 1]).await;
        disk.set_speed(Some(Speed { latency: Duration::from_secs(6), bytes_per_second: f64::INFINITY }));
        group.start_all().await;
        group.write(0, 5).await;
        disk.set_speed(None);
        group.check_nothing_lost().await;
    });
}

#[test]
fn a_replica_may_restart_just_as_the_disk_of_another_hangs() {
    on_a_disk_that_can_hang(async |group, disk| {
        disk.set_syncs(Syncs::Hang);
        group.kill(&[2]).await;
        group.start(2).await;
        demand_service(group, 1).await;
    });
}

/// The others lack acknowledged entries, and have to copy them from its memory.
#[test]
fn a_cold_start_goes_on_although_the_disk_with_the_best_log_hangs() {
    on_a_disk_that_can_hang(async |group, disk| {
        give_the_lead_to(group, 0).await;
        // Machine 1 never gets these notes, and machine 2 loses them.
        group.ailments[1].takes_no_command.store(true, Ordering::Relaxed);
        group.write(0, 5).await;
        disk.set_syncs(Syncs::Hang);
        group.kill(&[1, 2]).await;
        group.wipe(2);
        group.ailments[1].takes_no_command.store(false, Ordering::Relaxed);
        group.start_all().await;
        demand_service(group, 1).await;
        demand_every_note(group, 1).await;
    });
}

/// The disk is idle until it is asked to promise.
#[test]
fn a_cold_start_goes_on_although_a_disk_begins_to_hang_in_it() {
    on_a_disk_that_can_hang(async |group, disk| {
        give_the_lead_to(group, 1).await;
        group.kill(&[1, 2]).await;
        sleep(Duration::from_secs(1)).await;
        disk.set_syncs(Syncs::Hang);
        group.start_all().await;
        demand_service(group, 1).await;
    });
}

/// It stays away for longer than it takes to be removed.
#[test]
fn a_leader_does_not_try_to_remove_one_machine_while_the_disk_of_the_other_hangs() {
    on_a_disk_that_can_hang(async |group, disk| {
        give_the_lead_to(group, 1).await;
        disk.set_syncs(Syncs::Hang);
        group.kill(&[2]).await;
        let hangs = || group.status(0).waiting_for.is_some_and(|what| what.contains("its disk, which hangs"));
        group.until("it withdraws", hangs).await;
        group.start(2).await;
        demand_service(group, 1).await;
    });
}

/// Of five machines, the one whose disk hangs has heard that another is lost, and has the only good copy of some notes.
#[test]
fn a_cold_start_goes_on_beside_a_hung_disk_and_a_machine_that_was_declared_lost() {
    among_machines_with_a_disk_that_can_hang(5, async |group, disk| {
        give_the_lead_to(group, 0).await;
        let set_sick =
            |is| _ = [1, 2].map(|it| group.ailments[it].takes_no_command.store(is, Ordering::Relaxed));
        set_sick(true);
        group.write(0, 5).await;
        group.kill(&[1, 2, 3, 4]).await;
        set_sick(false);
        group.wipe(3);
        group.replica(0).declare_lost(&group.name(4)).await.unwrap();
        disk.set_syncs(Syncs::Hang);
        for machine in [1, 2, 3] {
            group.start(machine).await;
        }
        group.until_waiting_for(1, 4).await;
        group.replica(1).declare_lost(&group.name(4)).await.unwrap();
        demand_service(group, 1).await;
        demand_every_note(group, 1).await;
    });
}

#[test]
fn a_machine_whose_disk_hangs_can_be_told_that_another_is_lost() {
    among_machines_with_a_disk_that_can_hang(5, async |group, disk| {
        give_the_lead_to(group, 1).await;
        disk.set_syncs(Syncs::Hang);
        group.kill(&[3, 4]).await;
        group.start(3).await;
        let hangs = || group.status(0).waiting_for.is_some_and(|what| what.contains("its disk, which hangs"));
        group.until("it withdraws", hangs).await;
        group.until_waiting_for(1, 4).await;
        group.replica(1).declare_lost(&group.name(4)).await.unwrap();
        demand_service(group, 1).await;
        // `tally machine lost` also tells each machine directly.
        let told = timeout(Duration::from_secs(45), group.replica(0).declare_lost(&group.name(4))).await;
        told.expect("it waits for its disk").unwrap();
    });
}

#[test]
fn three_of_five_go_on_when_two_disks_hang_at_once_and_one_of_them_may_then_restart() {
    among_five_with_two_disks_that_can_hang(async |group, disks| {
        give_the_lead_to(group, 0).await;
        disks.iter().for_each(|disk| disk.set_syncs(Syncs::Hang));
        demand_service(group, 3).await;
        group.kill(&[2]).await;
        group.start(2).await;
        demand_service(group, 3).await;
        demand_every_note(group, 2).await;
    });
}

#[test]
fn one_of_five_may_restart_just_as_two_disks_hang() {
    among_five_with_two_disks_that_can_hang(async |group, disks| {
        give_the_lead_to(group, 0).await;
        disks.iter().for_each(|disk| disk.set_syncs(Syncs::Hang));
        group.kill(&[2]).await;
        group.start(2).await;
        demand_service(group, 3).await;
        demand_every_note(group, 2).await;
    });
}

#[test]
fn a_leader_takes_no_command_until_its_first_entry_is_committed() {
    on_disks_that_can_hang(3, 2, async |group, disks| {
        give_the_lead_to(group, 0).await;
        group.write(0, 1).await;
        demand_every_note(group, 1).await;
        demand_every_note(group, 2).await;
        disks.iter().for_each(|disk| disk.set_syncs(Syncs::Hang));
        let term = (0..3).map(|it| group.status(it).term).max().unwrap();
        group.replica(0).hand_over().await;
        // A busy machine may elect nobody before the two withdraw.
        let is_new_leader =
            |it: &usize| group.status(*it).role == replica::Role::Leader && group.status(*it).term > term;
        if let Some(leader) = [1, 2].into_iter().find(is_new_leader) {
            let taken = || group.ailments[leader].commands_offered.load(Ordering::Relaxed);
            let before = taken();
            _ = timeout(Duration::from_millis(200), group.try_write(leader, 100)).await;
            assert_eq!(taken(), before);
        }
    });
}

/// The healthy machines await only machine 1. Its report alone says that machine 0 may be a member again.
#[test]
fn a_cold_start_hears_a_hung_machine_that_only_another_hung_machine_names() {
    among_five_with_two_disks_that_can_hang(async |group, disks| {
        let set_sick =
            |is| _ = [2, 3, 4].map(|it| group.ailments[it].takes_no_command.store(is, Ordering::Relaxed));
        give_the_lead_to(group, 1).await;
        group.kill(&[0]).await;
        group.until_voters(&[1, 2, 3, 4]).await;
        group.write(1, 5).await;
        // Nothing after this note reaches the others, so only the leader's log admits machine 0.
        set_sick(true);
        _ = timeout(Duration::from_millis(200), group.try_write(1, 100)).await;
        let on_disk = || Vec::from_iter(files(&group.folder(1)).iter().flat_map(std::fs::read));
        let before = on_disk();
        start_on(&disks[0], group, 0);
        group.until("the leader has written its admission", || on_disk() != before).await;
        group.kill(&[2, 3, 4]).await;
        set_sick(false);

        disks.iter().for_each(|disk| disk.set_syncs(Syncs::Hang));
        // This gives both of them something to write.
        group.replica(1).declare_lost(&group.name(4)).await.unwrap();
        let hangs = |it| group.status(it).waiting_for.is_some_and(|it| it.contains("its disk, which hangs"));
        group.until("both withdraw", || hangs(0) && hangs(1)).await;
        group.start_all().await;
        demand_service(group, 3).await;
        demand_every_note(group, 2).await;
    });
}

#[tokio::test]
async fn a_cold_start_goes_on_although_the_machine_with_the_best_log_cannot_dial() {
    let group = Group::running(3, RARELY).await;
    let [a, b, c] = group.by_role().await;
    let set_sick = |is| _ = [b, c].map(|it| group.ailments[it].takes_no_command.store(is, Ordering::Relaxed));
    // The power fails while only the leader has its last entry.
    set_sick(true);
    _ = group.try_write(a, 100).await;
    group.kill_all().await;
    set_sick(false);
    group.network.wall(a, b);
    group.network.wall(a, c);
    group.start_all().await;
    demand_service(&group, b).await;
    group.network.heal();
    group.check_nothing_lost().await;
}

async fn demand_service(group: &Group, machine: usize) {
    let written = timeout(Duration::from_secs(45), group.write(machine, 1)).await;
    written.expect("two healthy replicas saved nothing");
}

async fn demand_every_note(group: &Group, machine: usize) {
    let acknowledged = group.acknowledged.lock().unwrap().clone();
    assert_eq!(group.read(machine, |it| it.lacks(&acknowledged)).await, BTreeSet::new());
}

async fn give_the_lead_to(group: &Group, machine: usize) {
    while let [leader] = group.by_role().await
        && leader != machine
    {
        group.replica(leader).stand_aside("a test");
        sleep(Duration::from_millis(200)).await;
    }
}

/// Runs `test` on a group of three in which all vote. The disk is that of machine 0.
fn on_a_disk_that_can_hang(test: impl AsyncFnOnce(&Group, &Disk)) {
    among_machines_with_a_disk_that_can_hang(3, test);
}

fn among_machines_with_a_disk_that_can_hang(size: usize, test: impl AsyncFnOnce(&Group, &Disk)) {
    on_disks_that_can_hang(size, 1, async |group, disks| test(group, &disks[0]).await);
}

fn among_five_with_two_disks_that_can_hang(test: impl AsyncFnOnce(&Group, &[Disk])) {
    on_disks_that_can_hang(5, 2, test);
}

/// The disks are those of the first `count` machines.
fn on_disks_that_can_hang(size: usize, count: usize, test: impl AsyncFnOnce(&Group, &[Disk])) {
    let runtime = Runtime::new().unwrap();
    let group = runtime.block_on(Group::new(size, RARELY));
    let disks: Vec<_> = (0..count).map(|machine| Disk::holding(&group.folder(machine)).unwrap()).collect();
    disks.iter().enumerate().for_each(|(machine, disk)| start_on(disk, &group, machine));
    runtime.block_on(async {
        group.start_all().await;
        group.write(1, 5).await;
        group.until_voters(&Vec::from_iter(0..size)).await;
        test(&group, &disks).await;
    });
}

/// Its threads must be started from the one that uses the disk.
fn start_on(disk: &Disk, group: &Group, machine: usize) {
    disk.run(|| Runtime::new().unwrap().block_on(group.start(machine))).unwrap();
}
