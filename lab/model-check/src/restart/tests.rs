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
fn a_disk_of_an_idle_copy_of_one_backup_loses_nothing_and_raises_no_alarm() {
    prove(allowing(&[Backup, Write, RosterChange, Transplant, ColdStart]));
    prove(allowing(&[Backup, ColdStart, Transplant, ColdStart]));
}

#[test]
fn nor_does_it_after_an_election() {
    prove(allowing(&[Backup, Write, Election, Transplant, ColdStart]));
}

#[test]
fn r8k_is_found_if_an_alarm_never_gives_way() {
    let budget = allowing(&[Backup, Write, Transplant, ColdStart]);
    let story = refute(Restarts { without: Some(Defence::AlarmsGiveWay), ..budget }, NO_FALSE_ALARM);
    assert!(story.iter().any(|step| matches!(step, Action::Transplant { .. })));
}

#[test]
fn a_true_alarm_outlasts_any_minority_of_old_disks() {
    for events in
        [&[Rollback, Write, RosterChange, ColdStart][..], &[Transplant, Write, RosterChange, ColdStart]]
    {
        prove(Restarts { has_recovered: true, ..allowing(events) });
    }
}

#[test]
fn no_majority_of_old_disks_hides_an_upload_that_another_holds() {
    let events = [Backup, Rollback, Backup, Transplant, Write, ColdStart];
    let model = Restarts { bad_disks: 3, ..allowing(&events) };
    prove(model.clone());
    refute(Restarts { without: Some(Defence::EvidenceStands), ..model }, NO_EVIDENCE_HIDDEN);
}

/// The limit of what disks can show. Two are wiped and later restored, and the third had not been sent the last upload.
#[test]
fn a_majority_of_restored_disks_hides_the_same_loss_whether_or_not_an_alarm_came_between() {
    for raises_an_alarm in [false, true] {
        let mut group = Group::settled();
        let backups = [0, 1].map(|machine| group.machine(machine).disk.clone());
        group.write(0, Vitality::Evidence).unwrap();
        group.replicate(0, 1).unwrap();
        [0, 1].into_iter().for_each(|machine| group.restart(machine, Disk::default(), None));
        if raises_an_alarm {
            group.cold_start(1, false);
        }
        (0..).zip(backups).for_each(|(machine, disk)| group.restart(machine, disk, None));
        group.cold_start(2, true);
        assert!(group.lost_silently && !group.hid_evidence);
    }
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
    Restarts { has_recovered: false, budget, bad_disks: 1, without: None }
}
