//! Each budget is small enough to be searched to its end in a few seconds. Together they cover what one large
//! budget could not: the number of states grows about tenfold with each further event.

use super::{Event::*, *};
use crate::{prove, refute};

#[test]
fn a_wiped_disk_loses_nothing() {
    prove(allowing(&[Write, Election, Wipe, ColdStart]));
    prove(allowing(&[Wipe, RosterChange, RosterChange, RosterChange, ColdStart]));
    prove(allowing(&[Wipe, Wipe, ColdStart, ColdStart]));
}

#[test]
fn a_stale_disk_loses_nothing() {
    prove(allowing(&[Write, Backup, Rollback, Restart, ColdStart]));
    prove(allowing(&[Backup, Rollback, Election, RosterChange, ColdStart]));
}

#[test]
fn restarts_and_rival_cold_starts_lose_nothing() {
    prove(allowing(&[Write, Election, Restart, ColdStart]));
    prove(allowing(&[Restart, RosterChange, ColdStart, ColdStart]));
    prove(allowing(&[Backup, Rollback, ColdStart, ColdStart]));
}

#[test]
fn a_machine_that_is_lost_and_replaced_loses_nothing() {
    prove(allowing(&[Loss, Backup, Rollback, RosterChange, ColdStart]));
}

/// No cold start may go on without a member, since the next would excuse the machine that it took in.
#[test]
fn two_cold_starts_after_a_removal_lose_nothing() {
    prove(allowing(&[RosterChange, ColdStart, Wipe, ColdStart]));
}

#[test]
fn going_on_without_a_hung_disk_loses_nothing() {
    prove(allowing(&[Write, Wipe, HungColdStart, Copy]));
    prove(allowing(&[RosterChange, HungColdStart, Wipe, ColdStart]));
    prove(allowing(&[Backup, HungColdStart, Rollback, ColdStart]));
    prove(allowing(&[Wipe, HungColdStart, HungColdStart, Copy]));
}

#[test]
fn a_copy_of_the_winners_log_loses_nothing_wherever_it_breaks_off() {
    prove(allowing(&[Write, Wipe, ColdStart, Copy, ColdStart]));
}

/// The checker found this with a larger budget. It is why the group's own disks allow no safe fix of known issue R4b.
#[test]
fn an_entry_is_lost_if_a_machine_that_was_removed_stands_in_for_a_hung_disk() {
    let (mut group, without) = (Group::settled(), Some(Defence::Keepers));
    group.change_roster(0, Some(1)).unwrap();
    group.replicate(0, 2).unwrap();
    let backup = group.machine(2).disk.clone();
    assert!(group.clone().poll_with(MACHINES.into(), Some(0), 1, None).is_none());

    group.poll_with(MACHINES.into(), Some(0), 1, without).unwrap();
    for step in [Group::promise, Group::begin] {
        MACHINES.into_iter().for_each(|machine| step(&mut group, 0, machine, without).unwrap());
    }
    group.elect(2, 1).unwrap();
    group.replicate(2, 1).unwrap();

    // Neither disk knows that machine 1 has come back.
    group.restart(2, backup, None);
    group.poll([0, 2].into(), 2).unwrap();
    for step in [Group::promise, Group::begin] {
        [0, 2].into_iter().for_each(|machine| step(&mut group, 0, machine, None).unwrap());
    }
    group.elect(2, 0).unwrap();
    group.replicate(2, 0).unwrap();
    assert!(group.lost_silently);
}

#[test]
fn the_loss_of_a_majority_is_never_silent() {
    prove(Restarts { bad_disks: 2, ..allowing(&[Write, Wipe, Wipe, ColdStart]) });
    prove(Restarts { bad_disks: 2, ..allowing(&[Write, Wipe, Loss, ColdStart]) });
}

#[test]
fn f1_is_found_if_a_restarted_process_resumes_its_id() {
    let model = Restarts { without: Some(Defence::NewIds), ..allowing(&[Write, Election, Wipe]) };
    let story = refute(model, NOTHING_LOST);
    let votes =
        |wiped| story.iter().any(|step| matches!(step, Action::Elect { voter, .. } if *voter == wiped));
    assert!(story.iter().any(|step| matches!(step, Action::Wipe(machine) if votes(*machine))));
}

#[test]
fn f2_is_found_if_ids_run_on_after_reporting() {
    let budget = allowing(&[Write, Election, Restart, ColdStart]);
    let story = refute(Restarts { without: Some(Defence::IdsStopBeforeReporting), ..budget }, NOTHING_LOST);
    let after_a_promise = story.iter().skip_while(|step| !matches!(step, Action::Promise { .. }));
    let mut before_any_begins = after_a_promise.take_while(|step| !matches!(step, Action::Begin { .. }));
    assert!(before_any_begins.any(|step| matches!(step, Action::Replicate { .. })));
}

/// The checker found this with a larger budget. Machine 2 never hears from the replacement of machine 1, and the
/// replacement comes to hold the only good copy of a commit.
#[test]
fn a_stale_or_empty_disk_does_not_bring_back_a_declaration_of_loss() {
    let mut group = Group::settled();
    group.declare_lost(1);
    let backup = group.machine(0).disk.clone();
    assert!(group.clone().poll([0, 2].into(), 1).is_some());

    group.restart(1, Disk::default(), None);
    group.ask(1, 0).unwrap();
    group.replicate(0, 2).unwrap();
    group.join(1).unwrap();
    group.replicate(0, 1).unwrap();
    // The replacement's promotion takes two entries, and machine 2 gets only the first.
    for follower in [2, 1] {
        group.change_roster(0, None).unwrap();
        group.replicate(0, follower).unwrap();
    }
    let unaware = &group.machine(2).disk;
    assert!(unaware.standing.lost.contains(&1) && unaware.log.len() < group.acknowledged.len());
    for disk in [backup, Disk::default()] {
        group.restart(0, disk, None);
        assert!(group.poll([0, 2].into(), 2).is_none());
    }
}

/// The real protocol, with at most one bad disk at a time and each of `events` at most as often as it is listed.
fn allowing(events: &[Event]) -> Restarts {
    let mut budget = Budget::new();
    events.iter().for_each(|event| *budget.entry(*event).or_default() += 1);
    Restarts { budget, bad_disks: 1, without: None }
}
