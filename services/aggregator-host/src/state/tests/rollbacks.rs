//! Every disk goes back, and the ledger or a witness shows it.

use std::sync::Arc;

use protocol::{CheckedJob, Closing, Entry, ReleaseStatus, Watermark};
use replica::{Loss, StateMachine};

use super::{
    group::{
        Answer::{Closed, Retry, Saved},
        Group,
    },
    world::*,
};
use crate::state::Command;

#[test]
fn f13_no_receipt_is_given_and_nothing_is_closed_on_a_view_that_may_be_older_than_the_cold_start() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    world.pass(0);
    group.follow(&world);
    let (mut restored, late) = (group.copy(), world.upload(&group, 0, &[(0, 1)]));
    restored.cold_start(false);

    // The ledger that it is shown is genuine, and could be any age.
    restored.follow(&world);
    restored.apply(restored.closing());
    assert_eq!(restored.copy().send(&late), Retry);
    assert!(
        restored.state.has_open_slot_before(slot(1)) && restored.state.unlogged_closes(group.id).is_empty()
    );

    world.settle(&mut [group]);
    restored.close(&mut world);
    assert_eq!(restored.send(&late), Closed);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [1, 1])].into());
}

#[test]
fn f13_the_nonce_of_another_start_from_the_same_backup_lets_nothing_through() {
    let (mut world, [group], _) = World::collecting(job(DENSE));
    let [mut first, mut second] = [group.copy(), group.copy()];
    first.cold_start(false);
    first.catch_up(&mut world);
    second.cold_start(false);
    second.follow(&world);
    let upload = world.upload(&group, 0, &[(0, 1)]);
    assert_eq!([first.send(&upload), second.send(&upload)], [Saved, Retry]);
}

#[test]
fn f13_a_watermark_is_logged_every_ten_minutes_of_uploads_and_shows_a_rollback_past_it() {
    let (mut world, mut groups, job) = World::collecting::<2>(job(DENSE));
    let backup = groups[0].copy();
    let logged = |world: &World| {
        let entries = world.catalog.entries().iter();
        entries.filter(|entry| matches!(protocol::decode(entry), Ok(Entry::Watermark(_)))).count()
    };
    for (minute, uploads, expected) in [(0, 1, 1), (9, 1, 1), (10, 0, 2), (30, 0, 2)] {
        world.catalog.witness(slot(0).time() + 60 * minute);
        (0..uploads).for_each(|_| _ = groups[0].save(&world, 0, &[(0, 1)]));
        (0..2).for_each(|_| groups.iter_mut().for_each(|group| group.catch_up(&mut world)));
        assert_eq!(logged(&world), expected, "at minute {minute}");
    }
    assert!(groups.iter().all(|group| group.state.is_current()));

    groups[0] = backup;
    groups[0].cold_start(false);
    world.pass(0);
    world.settle(&mut groups);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
}

#[test]
fn f13_cold_starts_do_not_put_off_the_watermark_in_the_ledger() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    let mut restored = [group.copy()];
    for minute in [0, 8, 16, 24] {
        world.catalog.witness(slot(0).time() + 60 * minute);
        group.cold_start(false);
        group.catch_up(&mut world);
        group.save(&world, 0, &[(0, 1)]);
        group.catch_up(&mut world);
    }
    restored[0].cold_start(false);
    world.pass(0);
    world.settle(&mut restored);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
}

#[test]
fn f13_nothing_is_counted_or_closed_until_this_very_generation_has_taken_over_the_register() {
    let (mut world, [mut group], _) = World::collecting(job(DENSE));
    let upload = world.upload(&group, 0, &[(0, 1)]);
    group.cold_start(false);
    let earlier = group.state.watermark().generation;
    group.cold_start(false);
    group.read_ledger(&mut world);
    group.apply(Command::TookOverRegister(earlier));
    world.pass(30);
    group.follow(&world);
    group.apply(group.closing());
    assert!(group.state.has_open_slot_before(slot(1)) && group.state.unlogged_closes(group.id).is_empty());
    assert_eq!(group.copy().send(&upload), Retry);

    group.close(&mut world);
    assert!(!group.state.has_open_slot_before(slot(1)));
}

/// The first start has made a key when its disks are backed up, and goes on to give receipts under it.
#[test]
fn f13_a_backup_from_before_the_first_takeover_takes_no_empty_register_on_trust() {
    let (_, mut group, add_key) = about_to_add_a_key();
    group.apply(add_key);
    assert!(!group.state.must_hear_the_witnesses());
    let mut restored = group.copy();
    restored.cold_start(false);
    assert!(restored.state.must_hear_the_witnesses());
}

#[test]
fn an_honest_watermark_causes_no_doubt_however_many_cold_starts_have_followed() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.cold_start(false);
    group.catch_up(&mut world);
    group.save(&world, 0, &[(0, 1)]);
    let honest = group.state.watermark();
    (0..600).for_each(|_| group.cold_start(false));
    let mut group = [group.copy()];
    group[0].hear(vec![honest]);
    group[0].catch_up(&mut world);
    world.pass(0);
    world.settle(&mut group);
    assert_eq!(world.released(&job, hour(0)), Some([(0, [1, 1])].into()));
}

#[test]
fn f13_a_witness_that_speaks_hours_late_costs_only_slots_that_were_open_at_the_cold_start() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    let mut restored = [group.copy()];
    group.save(&world, 0, &[(0, 1)]);
    restored[0].cold_start(false);
    restored[0].catch_up(&mut world);
    world.catalog.witness(slot(1).time());
    restored[0].follow(&world);
    restored[0].save(&world, 1, &[(0, 2)]);
    restored[0].hear(vec![group.state.watermark()]);
    world.pass(1);
    world.settle(&mut restored);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
    assert_eq!(world.released(&job, hour(1)).unwrap(), [(0, [1, 2])].into());
}

/// The group is rolled back in hour 0, and cold-starts again in hour 1 with nothing lost. Only then does evidence of the
/// abandoned history turn up, on one old disk or from a witness.
#[test]
fn p6_late_evidence_of_a_rollback_costs_only_the_slots_that_the_abandoned_history_could_have_counted() {
    for (was_reported, is_on_a_disk) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut world, [mut abandoned], job) = World::collecting(job(DENSE));
        let mut restored = [abandoned.copy()];
        let [earlier, later] = [(); 2].map(|()| {
            let generation = abandoned.cold_start_with(None);
            abandoned.catch_up(&mut world);
            abandoned.save(&world, 0, &[(0, 1)]);
            (generation, abandoned.state.watermark())
        });

        restored[0].cold_start(false);
        if was_reported {
            restored[0].hear(vec![earlier.1]);
        }
        restored[0].close(&mut world);
        world.catalog.witness(slot(1).time());
        restored[0].follow(&world);
        restored[0].save(&world, 1, &[(0, 2)]);

        restored[0].cold_start_with(is_on_a_disk.then_some(Loss::Of([later.0].into())));
        restored[0].catch_up(&mut world);
        restored[0].hear(if is_on_a_disk { vec![] } else { vec![later.1] });
        assert_eq!(restored[0].state.is_in_doubt(), !was_reported);
        world.pass(2);
        world.settle(&mut restored);
        assert!(!restored[0].state.is_in_doubt());
        assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
        assert_eq!(world.released(&job, hour(1)).unwrap(), [(0, [1, 2])].into());
    }
}

/// A backup is restored on hosts whose clocks are behind, and counts for a while. Then a disk of the history that it replaced wins
/// a cold start, since its generations have higher numbers.
#[test]
fn f13_a_generation_that_a_wrong_clock_numbered_too_low_is_not_taken_for_an_old_one() {
    for is_on_a_disk in [true, false] {
        let (mut world, [mut group], job) = World::collecting(job(DENSE));
        let mut restored = group.copy();
        let too_low = group.copy().cold_start_with(None);
        group.cold_start(true);
        group.close(&mut world);

        world.catalog.witness(slot(1).time());
        restored.state.cold_started(too_low, None);
        restored.catch_up(&mut world);
        restored.save(&world, 1, &[(0, 1)]);

        group.cold_start_with(is_on_a_disk.then_some(Loss::Of([too_low].into())));
        group.hear(if is_on_a_disk { vec![] } else { vec![restored.state.watermark()] });
        group.catch_up(&mut world);
        world.pass(2);
        world.settle(&mut [group]);
        assert!(matches!(world.standing(&job, hour(1)), ReleaseStatus::Lost));
    }
}

/// A backup is restored in hour 0 on hosts whose clocks are behind, and the loss is reported. The group saves an upload in hour 1.
struct SlowRestore {
    world: World,
    group: Group,
    job: std::sync::Arc<protocol::CheckedJob>,
    /// The last watermarks of the two generations that were abandoned. The group has heard of the second.
    abandoned: [Watermark; 2],
}

impl SlowRestore {
    fn new() -> Self {
        let (mut world, [mut old], job) = World::collecting(job(DENSE));
        let mut group = old.copy();
        let too_low = old.copy().cold_start_with(None);
        let abandoned = [(); 2].map(|()| {
            old.cold_start_with(None);
            old.catch_up(&mut world);
            old.save(&world, 0, &[(0, 1)]);
            old.state.watermark()
        });
        group.state.cold_started(too_low, None);
        group.read_ledger(&mut world);
        group.hear(vec![abandoned[1]]);
        group.close(&mut world);
        world.catalog.witness(slot(1).time());
        group.follow(&world);
        group.save(&world, 1, &[(0, 2)]);
        Self { world, group, job, abandoned }
    }

    /// A cold start with the clocks right. The one that meets an abandoned disk must follow one, or that disk would be the most advanced.
    fn restart(&mut self, loss: Option<Loss>) {
        self.group.cold_start_with(loss);
        self.group.catch_up(&mut self.world);
    }

    /// What a cold start reports of a disk of the abandoned history, and of others that end at `others`.
    fn old_disk_and(&self, others: &[Watermark]) -> Option<Loss> {
        let generations = self.abandoned.iter().chain(others).map(|end| end.generation);
        Some(Loss::Of(
            generations.map(|it| replica::Generation { number: it.number, tag: it.nonce }).collect(),
        ))
    }

    fn loses_the_second_hour(mut self) -> bool {
        self.world.pass(2);
        self.world.settle(&mut [self.group]);
        assert!(matches!(self.world.standing(&self.job, hour(0)), ReleaseStatus::Lost));
        let is_lost = matches!(self.world.standing(&self.job, hour(1)), ReleaseStatus::Lost);
        if !is_lost {
            assert_eq!(self.world.released(&self.job, hour(1)).unwrap(), [(0, [1, 2])].into());
        }
        is_lost
    }
}

#[test]
fn p6_a_rollback_costs_slots_once_although_a_slow_clock_numbered_the_recovery() {
    for restarts_in_between in [0, 1] {
        let mut story = SlowRestore::new();
        (0..restarts_in_between).for_each(|_| story.restart(None));
        story.restart(story.old_disk_and(&[]));
        assert!(!story.loses_the_second_hour(), "one old disk cost a second hour");
    }
}

#[test]
fn p6_an_old_disk_costs_nothing_more_although_its_last_generation_never_reached_the_ledger() {
    let mut story = SlowRestore::new();
    let mut unlogged = story.group.copy();
    unlogged.cold_start(false);
    story.restart(None);
    story.restart(story.old_disk_and(&[unlogged.state.watermark()]));
    assert!(!story.loses_the_second_hour(), "one old disk cost a second hour");
}

/// The ledger's entry for the lost generation is newer than the restored state, which restarts again before it has read that.
#[test]
fn f13_a_loss_that_only_a_disk_shows_outlasts_a_checkpoint_and_another_cold_start() {
    let mut story = SlowRestore::new();
    let mut lost = story.group.copy();
    lost.cold_start(false);
    lost.catch_up(&mut story.world);
    lost.save(&story.world, 1, &[(0, 1)]);
    story.group.cold_start_with(story.old_disk_and(&[lost.state.watermark()]));
    story.group = story.group.copy();
    story.restart(None);
    assert!(story.loses_the_second_hour(), "the release is short");
}

#[test]
fn p6_a_late_watermark_costs_nothing_more_although_a_slow_clock_numbered_the_recovery() {
    let mut story = SlowRestore::new();
    story.restart(None);
    story.group.hear(vec![story.abandoned[0]]);
    assert!(!story.loses_the_second_hour(), "one old watermark cost a second hour");
}

/// As above, but the group starts on empty disks.
#[test]
fn p6_a_late_watermark_costs_nothing_more_although_a_slow_clock_numbered_a_start_on_empty_disks() {
    for is_slow in [false, true] {
        let (mut world, [mut old], job) = World::collecting(job(DENSE));
        let too_low = old.copy().cold_start_with(None);
        let abandoned = [(); 2].map(|()| {
            old.cold_start_with(None);
            old.catch_up(&mut world);
            old.save(&world, 0, &[(0, 1)]);
            old.state.watermark()
        });
        let mut group = Group::start(old.id, &world);
        let first = if is_slow { too_low } else { old.cold_start_with(None) };
        group.state.cold_started(first, Some(Loss::Anything));
        group.read_ledger(&mut world);
        group.hear(vec![abandoned[1]]);
        group.close(&mut world);
        let key = world.log_key_of(&mut group, &[]);
        world.log_offer(&[key], &[&job]);
        world.catalog.witness(slot(1).time());
        group.follow(&world);
        group.save(&world, 1, &[(0, 2)]);

        let mut story = SlowRestore { world, group, job, abandoned };
        story.restart(None);
        story.group.hear(vec![abandoned[0]]);
        assert!(
            !story.loses_the_second_hour(),
            "one old watermark cost a second hour (slow clock: {is_slow})"
        );
    }
}

/// The start on empty disks gets the very number of a generation that it replaces.
#[test]
fn p6_a_late_watermark_costs_nothing_more_although_a_start_on_empty_disks_has_its_number() {
    let (mut world, [mut old], job) = World::collecting(job(DENSE));
    let first = old.cold_start_with(None);
    old.catch_up(&mut world);
    old.save(&world, 0, &[(0, 1)]);
    let mut group = Group::start(old.id, &world);
    group.state.cold_started(replica::Generation { tag: !first.tag, ..first }, Some(Loss::Anything));
    group.close(&mut world);
    let key = world.log_key_of(&mut group, &[]);
    world.log_offer(&[key], &[&job]);
    world.catalog.witness(slot(1).time());
    group.follow(&world);
    group.save(&world, 1, &[(0, 2)]);

    let mut story = SlowRestore { world, group, job, abandoned: [old.state.watermark(); 2] };
    story.restart(None);
    story.group.hear(vec![old.state.watermark()]);
    assert!(!story.loses_the_second_hour(), "one old watermark cost a second hour");
}

/// The recovery itself is rolled back, or a copy starts after it. Either has a lower number than the history that was abandoned.
#[test]
fn f13_a_loss_since_a_recovery_that_a_slow_clock_numbered_is_not_taken_for_the_old_one() {
    for is_a_later_copy in [false, true] {
        let mut story = SlowRestore::new();
        let mut other = story.group.copy();
        if is_a_later_copy {
            let number = other.state.watermark().generation.number + 1;
            other.state.cold_started(replica::Generation { number, tag: 1 }, None);
            other.catch_up(&mut story.world);
        }
        other.save(&story.world, 1, &[(0, 1)]);
        story.restart(None);
        story.group.hear(vec![story.abandoned[0], other.state.watermark()]);
        assert!(story.loses_the_second_hour());
    }
}

/// The recovery is rolled back too, and no witness remembers. One disk shows that, and another is from the abandoned history.
/// The abandoned one has the higher number.
#[test]
fn f13_an_abandoned_disk_does_not_hide_another_that_shows_a_new_loss() {
    let mut story = SlowRestore::new();
    let mut recovery = story.group.copy();
    recovery.save(&story.world, 1, &[(0, 1)]);
    story.restart(None);
    story.restart(story.old_disk_and(&[recovery.state.watermark()]));
    assert!(story.loses_the_second_hour(), "the release is short");
}

/// No witness remembers the history that began empty, the ledger has only its first watermark, and no disk of it counts as evidence.
#[test]
fn f13_a_restore_to_before_a_wipe_loses_the_slots_that_were_counted_in_between() {
    for (has_logged_closes, hours_later) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (mut world, [mut before], job) = World::collecting(job(DENSE));
        before.save(&world, 0, &[(0, 1)]);
        let mut wiped = Group::start(before.id, &world);
        wiped.cold_start(true);
        wiped.catch_up(&mut world);
        if has_logged_closes {
            wiped.close(&mut world);
        }
        let key = world.log_key_of(&mut wiped, &[]);
        world.log_offer(&[key], &[&job]);
        world.catalog.witness(slot(hours_later).time());
        wiped.follow(&world);
        wiped.save(&world, hours_later, &[(0, 1)]);

        before.cold_start(false);
        before.close(&mut world);
        world.pass(hours_later);
        world.settle(&mut [before]);
        assert!(matches!(world.standing(&job, hour(hours_later)), ReleaseStatus::Lost));
    }
}

#[test]
fn f13_a_second_rollback_is_not_taken_for_the_first() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.cold_start(true);
    group.close(&mut world);
    world.catalog.witness(slot(1).time());
    group.follow(&world);
    let mut restored = [group.copy()];
    group.save(&world, 1, &[(0, 1)]);

    restored[0].cold_start(false);
    restored[0].hear(vec![group.state.watermark()]);
    restored[0].catch_up(&mut world);
    world.pass(1);
    world.settle(&mut restored);
    assert!(matches!(world.standing(&job, hour(1)), ReleaseStatus::Lost));
}

/// The witnesses' register, as one witness. Returns whether it now holds the watermark of `group`, as a receipt demands.
fn store(register: &mut Watermark, group: &mut Group) -> bool {
    if register.generation != group.state.watermark().generation {
        group.hear(vec![*register]);
        group.apply(Command::ClearWatermark(group.state.watermark()));
        if !group.state.may_replace(*register) {
            return false;
        }
    }
    *register = group.state.watermark();
    true
}

/// The first start is held up before or after it logs its first watermark, and a copy of its disks runs meanwhile.
#[test]
fn f13_a_first_start_that_has_read_of_another_takes_no_empty_register_on_trust() {
    for has_logged in [false, true] {
        let (mut world, mut first, _) = about_to_add_a_key();
        if has_logged {
            first.read_ledger(&mut world);
        }
        assert!(!first.state.must_hear_the_witnesses());
        let mut copy = first.copy();
        copy.cold_start(false);
        copy.read_ledger(&mut world);
        first.read_ledger(&mut world);
        assert!(first.state.must_hear_the_witnesses());
    }
}

/// A copy of the group is started while the group itself still runs, and each of the two is sent uploads.
#[test]
fn f13_of_two_copies_that_run_at_once_only_the_later_gives_receipts() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.cold_start(false);
    group.catch_up(&mut world);
    let mut twin = group.copy();
    group.save(&world, 0, &[(0, 1)]);
    let mut register = group.state.watermark();
    twin.cold_start(false);
    twin.read_ledger(&mut world);
    for hour in 0..3 {
        world.catalog.witness(slot(hour).time());
        assert!(store(&mut register, &mut twin));
        twin.close(&mut world);
        twin.send(&world.upload(twin.id, hour, &[(1, 1)]));
        assert!(store(&mut register, &mut twin));
        group.follow(&world);
        assert!(!store(&mut register, &mut group), "the earlier copy took the register back");
    }
    world.pass(2);
    world.settle(&mut [twin]);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
    assert_eq!(world.released(&job, hour(2)).unwrap(), [(1, [1, 1])].into());
}

#[test]
fn f13_a_copy_that_was_shut_out_and_starts_again_reports_all_that_the_other_saved_meanwhile() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.cold_start(false);
    group.catch_up(&mut world);
    let (mut twin, mut register) = (group.copy(), group.state.watermark());
    twin.cold_start(false);
    twin.catch_up(&mut world);
    for hour in 0..2 {
        world.catalog.witness(slot(hour).time());
        twin.follow(&world);
        twin.save(&world, hour, &[(0, 1)]);
        assert!(store(&mut register, &mut twin));
        twin.catch_up(&mut world);
        group.follow(&world);
        assert!(!store(&mut register, &mut group));
        group.apply(Command::GiveUpDoubtfulSlots);
    }
    group.cold_start(false);
    group.read_ledger(&mut world);
    assert!(store(&mut register, &mut group));
    group.close(&mut world);
    world.pass(1);
    world.settle(&mut [group]);
    assert!((0..2).all(|it| matches!(world.standing(&job, hour(it)), ReleaseStatus::Lost)));
}

/// The later copy reaches only one witness at first. The earlier one cannot reach the ledger, and goes on giving receipts.
#[test]
fn f13_a_rollback_costs_the_slots_that_began_before_the_register_was_taken_over() {
    for restarts in [false, true] {
        let (mut world, [mut group], job) = World::collecting(job(DENSE));
        let mut twin = group.copy();
        group.save(&world, 0, &[(0, 1)]);
        twin.cold_start(false);
        twin.read_ledger(&mut world);
        twin.hear(vec![group.state.watermark()]);
        twin.apply(Command::GiveUpDoubtfulSlots);

        world.catalog.witness(slot(1).time());
        group.save(&world, 1, &[(0, 1)]);
        if restarts {
            twin.cold_start(false);
            twin.read_ledger(&mut world);
        }
        twin.hear(vec![group.state.watermark()]);
        twin.apply(Command::TookOverRegister(twin.state.watermark().generation));
        twin.apply(Command::GiveUpDoubtfulSlots);
        twin.close(&mut world);
        world.pass(2);
        world.settle(&mut [twin]);
        assert!(matches!(world.standing(&job, hour(1)), ReleaseStatus::Lost));
        assert!(world.released(&job, hour(2)).is_some());
    }
}

/// The copy holds every upload, and starts when the group has stored a close at the witnesses, but has not logged it yet.
#[test]
fn f13_a_later_copy_saves_nothing_in_a_slot_that_the_earlier_is_closing() {
    let (mut world, [mut group], _) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    let (mut twin, late) = (group.copy(), world.upload(&group, 0, &[(0, 1)]));
    world.pass(0);
    group.follow(&world);
    group.apply(group.closing());

    twin.cold_start(false);
    twin.read_ledger(&mut world);
    assert!(store(&mut group.state.watermark(), &mut twin));
    twin.catch_up(&mut world);
    twin.apply(Command::GiveUpDoubtfulSlots);
    assert_eq!(twin.send(&late), Closed);
}

/// The later copy lacks nothing, and makes a key before it reaches the witnesses.
#[test]
fn f13_a_copy_that_made_a_key_before_it_took_over_counts_nothing_until_it_has_read_the_ledger_again() {
    call_the_key_of_a_copy_unused(|twin, world| {
        twin.cold_start(false);
        twin.read_ledger(world);
        log_a_second_key(twin, world);
    });
}

/// The same, but it inherits the key from an entry that the earlier copy never committed.
#[test]
fn f13_a_copy_that_inherited_an_unlogged_key_counts_nothing_until_it_has_read_the_ledger_again() {
    call_the_key_of_a_copy_unused(|twin, world| {
        twin.mint(protocol::Slots::starting(slot(0), 12), &[]).unwrap();
        twin.cold_start(false);
        twin.read_ledger(world);
        log_a_second_key(twin, world);
    });
}

/// The same, but another copy had that key logged, and the leader that could not commit wrote that news too.
#[test]
fn f13_a_copy_that_inherited_a_key_and_the_news_of_it_counts_nothing_until_it_has_read_the_ledger_again() {
    call_the_key_of_a_copy_unused(|twin, world| {
        log_a_second_key(twin, world);
        twin.follow(world);
        twin.cold_start(false);
        twin.read_ledger(world);
    });
}

fn log_a_second_key(group: &mut Group, world: &mut World) {
    world.log_key(GENUINE, group.mint(protocol::Slots::starting(slot(0), 12), &[]).unwrap());
}

/// A copy starts with a key that the group lacks. The group calls its later slots unused, and the copy then takes over. That close
/// may still be on its way, and only a further watermark of the copy's fences it out.
fn call_the_key_of_a_copy_unused(start: impl Fn(&mut Group, &mut World)) {
    let (mut world, [mut group], _) = World::collecting(job(DENSE));
    group.cold_start(false);
    group.catch_up(&mut world);
    let mut twin = group.copy();
    start(&mut twin, &mut world);
    group.state.leader_changed();
    group.follow(&world);
    assert!(group.state.unlogged_closes(group.id).iter().any(|close| close.closing == Closing::Unused));

    assert!(store(&mut group.state.watermark(), &mut twin));
    twin.apply(Command::TookOverRegister(twin.state.watermark().generation));
    twin.follow(&world);
    twin.apply(Command::GiveUpDoubtfulSlots);
    assert!(!twin.state.is_current(), "no watermark of its own fences out that close");
    twin.close(&mut world);
    world.catalog.witness(slot(1).time());
    twin.follow(&world);
    twin.save(&world, 1, &[(0, 1)]);
}

#[test]
fn f13_batches_and_elections_that_were_never_committed_cover_nothing_of_the_next_leader() {
    let (mut world, [mut group], _) = World::collecting(job(DENSE));
    group.cold_start(false);
    group.catch_up(&mut world);
    group.state.leader_changed();
    let mut cut_off = group.copy();
    (0..5).for_each(|_| _ = cut_off.save(&world, 0, &[(0, 1)]));
    (0..3).for_each(|_| cut_off.state.leader_changed());
    group.state.leader_changed();
    // A checkpoint keeps what is due.
    let mut group = group.copy();
    group.save(&world, 0, &[(1, 1)]);

    cut_off.cold_start(false);
    cut_off.read_ledger(&mut world);
    cut_off.hear(vec![group.state.watermark()]);
    assert!(cut_off.state.is_in_doubt());
}

/// A leader that is cut off writes an upload and a close. The next saves another upload, and is then sent that same close.
#[test]
fn f13_a_close_that_was_proposed_again_vouches_only_for_the_log_in_which_it_was_committed() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    world.pass(0);
    group.follow(&world);
    let (mut cut_off, close) = (group.copy(), group.closing());
    cut_off.save(&world, 0, &[(0, 1)]);
    cut_off.apply(close.clone());
    group.state.leader_changed();
    group.save(&world, 0, &[(1, 1)]);
    group.apply(close);
    group.log_closes(&mut world);

    cut_off.cold_start(false);
    cut_off.read_ledger(&mut world);
    assert!(store(&mut group.state.watermark(), &mut cut_off));
    assert_hour_0_is_lost(world, cut_off, &job);
}

/// A group with no upload key, the command that would give it one, and a world in which that key can be offered.
fn about_to_add_a_key() -> (World, Group, Command) {
    let mut world = World::new();
    let mut group = world.group(0);
    world.log_nonce_of(&group);
    group.cold_start(true);
    let add_key = group.drawing(TODAY.slots(), &[]);
    (world, group, add_key)
}

fn offer_the_key_of(group: &Group, world: &mut World) -> Arc<CheckedJob> {
    let key = group.state.keys.values().next().unwrap().terms.clone();
    let (key, job) = (world.log_key(GENUINE, key), world.log_job(job(DENSE)));
    world.log_offer(&[key], &[&job]);
    job
}

/// Returns what the register then holds.
fn take_over_and_save(group: &mut Group, world: &mut World) -> Watermark {
    group.catch_up(world);
    group.save(world, 0, &[(0, 1)]);
    group.state.watermark()
}

fn assert_hour_0_is_lost(mut world: World, group: Group, job: &CheckedJob) {
    let mut groups = [group];
    world.settle(&mut groups);
    world.pass(0);
    world.settle(&mut groups);
    assert_eq!(world.released(job, hour(0)), None);
    assert!(matches!(world.standing(job, hour(0)), ReleaseStatus::Lost));
}

/// The replica that proposed the key was frozen before it heard the answer, and wakes when the others have been rolled back.
#[test]
fn f13_a_key_that_was_lost_with_its_counts_does_not_come_back_by_a_late_command() {
    for has_taken_over in [false, true] {
        let (mut world, mut group, add_key) = about_to_add_a_key();
        let mut restored = group.copy();
        group.apply(add_key.clone());
        let job = offer_the_key_of(&group, &mut world);
        let mut register = take_over_and_save(&mut group, &mut world);

        restored.cold_start(true);
        if has_taken_over {
            restored.read_ledger(&mut world);
            assert!(store(&mut register, &mut restored));
            restored.catch_up(&mut world);
        }
        restored.apply(add_key);
        restored.read_ledger(&mut world);
        assert!(store(&mut register, &mut restored));
        assert_hour_0_is_lost(world, restored, &job);
    }
}

/// A copy inherits a key that was never committed, and reaches the ledger first. The group itself commits that key much later.
#[test]
fn f13_a_key_that_a_copy_has_used_is_not_taken_as_new() {
    let (mut world, mut group, add_key) = about_to_add_a_key();
    let mut twin = group.copy();
    twin.apply(add_key.clone());
    twin.cold_start(false);
    let job = offer_the_key_of(&twin, &mut world);
    let mut register = take_over_and_save(&mut twin, &mut world);

    group.read_ledger(&mut world);
    assert!(store(&mut register, &mut group));
    group.catch_up(&mut world);
    group.apply(Command::GiveUpDoubtfulSlots);
    group.apply(add_key);
    assert_hour_0_is_lost(world, group, &job);
}

/// A group starts empty, and makes a key. A copy of it reaches the ledger first, and then a start with a lower number does.
#[test]
fn f13_a_start_from_empty_disks_doubts_a_copy_of_itself_that_overtook_it() {
    let mut world = World::new();
    let mut slow = world.group(0);
    world.log_nonce_of(&slow);
    let mut group = slow.copy();
    slow.cold_start(true);
    group.cold_start(true);
    group.mint(TODAY.slots(), &[]).unwrap();
    let job = offer_the_key_of(&group, &mut world);
    group.follow(&world);
    let mut twin = group.copy();
    twin.cold_start(false);
    let mut register = take_over_and_save(&mut twin, &mut world);

    for later in [&mut slow, &mut group] {
        later.read_ledger(&mut world);
        assert!(store(&mut register, later));
    }
    assert_hour_0_is_lost(world, group, &job);
}

/// Two copies start together. The one with the lower number reaches the ledger second, so it is the later.
#[test]
fn f13_copies_that_start_together_are_ordered_by_the_ledger_and_not_by_their_numbers() {
    let (mut world, [mut earlier], job) = World::collecting(job(DENSE));
    let mut later = earlier.copy();
    later.cold_start(false);
    earlier.cold_start(false);
    world.log(Entry::Watermark(earlier.state.watermark_to_log().unwrap()));
    later.catch_up(&mut world);
    earlier.catch_up(&mut world);

    world.catalog.witness(slot(1).time());
    later.follow(&world);
    later.save(&world, 1, &[(0, 1)]);
    earlier.cold_start(false);
    earlier.read_ledger(&mut world);
    assert!(store(&mut later.state.watermark(), &mut earlier));
    earlier.close(&mut world);
    world.pass(1);
    world.settle(&mut [earlier]);
    assert!(matches!(world.standing(&job, hour(1)), ReleaseStatus::Lost));
}
