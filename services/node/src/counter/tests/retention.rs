use std::{collections::BTreeMap, sync::Arc};

use protocol::{Closing, Hash, ReleaseEntry};
use segment::{Digest, SegmentId};
use store::FileName;

use super::{files::root_with, world::*};
use crate::counter::{
    agenda::Task,
    files::{Kind, Label, Part, numbers_of},
    retention::{Retention, is_segment_spent, publications},
};

/// The checkpoint that the count of hour 0 or 1 made: its mutable part, its digests, and the chunk that hour 0 filled.
fn parts(slot: u32, mark: u8) -> [Part; 3] {
    let part = |kind| Part { slot: hour(slot), kind, hash: Hash([mark; 32]) };
    let chunk = Part { slot: hour(0), kind: Kind::Cells(Hash::default()), hash: Hash::default() };
    [part(Kind::Mutable), part(Kind::Digests(Digest([0; 16]))), chunk]
}

/// The same, and then its root.
fn files(slot: u32, mark: u8) -> [FileName; 4] {
    let [mutable, digests, chunk] = parts(slot, mark).map(|part| part.file(SHARD));
    [mutable, digests, chunk, root(mark).file()]
}

/// Which of the files `held` a store keeps, if it can read the roots with these `marks`. Hour 0 has 7, and hour 1 has 8.
fn kept<const N: usize>(world: &mut World, marks: &[u8], held: [FileName; N]) -> [bool; N] {
    let known = |mark: &u8| (root(*mark), Arc::new(root_with(parts(u32::from(mark - 7), *mark).into())));
    let retention = Retention::new(world.agenda(), &marks.iter().map(known).collect());
    held.each_ref().map(|file| !retention.is_spent(&world.catalog, &held.clone().into(), file))
}

#[test]
fn a_checkpoint_is_kept_until_its_slot_is_closed_however_long_that_takes() {
    let mut world = World::new(&[]);
    assert_eq!(kept(&mut world, &[], files(0, 6)), [true; 4]);
    world.pass(2000);
    assert_eq!(kept(&mut world, &[], files(0, 6)), [true; 4]);
    world.close(1, hours(0, 1), frozen(7));
    assert_eq!(kept(&mut world, &[], files(0, 6)), [true; 4], "the winner's root may name any of them");
    assert_eq!(kept(&mut world, &[7], files(0, 6)), [false, false, true, true]);
}

#[test]
fn a_state_stays_for_the_next_count_and_for_releases_and_digests_stay_for_seven_more_days() {
    let (mut world, both) = (World::new(&[1, 48]), &[7, 8]);
    world.pass(2);
    world.close(1, hours(0, 1), frozen(7));
    world.close(1, hours(1, 2), frozen(8));
    assert_eq!(kept(&mut world, both, files(0, 7)), [true; 4]);
    (0..2).for_each(|it| _ = world.charge(hours(it, it + 1), 1));
    assert_eq!(kept(&mut world, both, files(0, 7)), [false, true, true, true]);
    assert_eq!(kept(&mut world, both, files(1, 8)), [true; 4]);

    world.pass(46);
    world.close(1, hours(2, 24), frozen(8));
    (2..24).for_each(|it| _ = world.charge(hours(it, it + 1), 1));
    assert_eq!(kept(&mut world, both, files(1, 8)), [true; 4]);
    world.pass(190);
    assert_eq!(kept(&mut world, both, files(0, 7)), [false, true, true, true]);
    world.pass(191);
    assert_eq!(kept(&mut world, both, files(0, 7)), [false, false, true, false]);
    assert_eq!(kept(&mut world, both, files(1, 8)), [true, false, true, true]);
    world.charge(hours(0, 48), 1);
    assert_eq!(kept(&mut world, both, files(1, 8)), [false; 4]);
}

#[test]
fn with_no_release_to_come_the_days_latest_state_still_stays() {
    let mut world = World::new(&[]);
    world.pass(1);
    world.close(1, hours(0, 1), frozen(7));
    assert_eq!(kept(&mut world, &[7], files(0, 7)), [true; 4]);
}

#[test]
fn a_days_ids_go_with_its_last_close_though_a_long_release_keeps_its_counts() {
    let mut world = World::new(&[48]);
    world.pass(24);
    let needs = |world: &mut World| {
        [Kind::Ids(Hash::default()), Kind::Mutable].map(|it| world.agenda().checkpoints[&root(7)].include(it))
    };
    world.close(1, hours(0, 23), frozen(7));
    assert_eq!(needs(&mut world), [true, true]);
    world.close(1, hours(23, 24), frozen(7));
    assert_eq!(needs(&mut world), [false, true]);
}

#[test]
fn a_draft_stays_until_another_is_charged_or_its_numbers_have_replaced_it() {
    let mut world = World::new(&[1]);
    let job = world.jobs[&1];
    let draft = |first, numbers| {
        Label::Draft { job, slots: hours(first, first + 1), numbers: Hash([numbers; 32]) }.with_hash(job)
    };
    let drafts = [draft(0, 1), draft(0, 2), draft(1, 3)];
    assert_eq!(kept(&mut world, &[], drafts.clone()), [true; 3], "this store's log is behind");
    world.pass(2);
    world.close(1, hours(0, 1), frozen(0));
    world.close(1, hours(1, 2), Closing::Lost);
    let entry = world.charge(hours(0, 1), 1);
    assert_eq!(kept(&mut world, &[], drafts.clone()), [true, false, false]);
    let both = [draft(0, 1), numbers_of(&entry)];
    assert_eq!(kept(&mut world, &[], both.clone()), [false, true]);

    let tasks = |held: &[FileName], unstored: &[ReleaseEntry]| {
        let unstored = BTreeMap::from_iter(unstored.iter().map(|it| (it.numbers, *it)));
        publications(&world.catalog, &world.configuration, held, &unstored)
    };
    let publish = || vec![Task::Publish(SHARD, entry)];
    assert_eq!(
        [tasks(&drafts, &[]), tasks(&both, &[]), tasks(&[], &[entry])],
        [publish(), vec![], publish()]
    );
    world.pass(31 * 24);
    assert_eq!(kept(&mut world, &[], both), [false, false]);
    assert_eq!(kept(&mut world, &[], [draft(0, 1)]), [true]);
}

#[test]
fn a_segment_stays_until_every_slot_in_it_is_closed() {
    let mut world = World::new(&[]);
    let (open, unlogged) = (world.open(0), SegmentId { first_slot: hour(0), nonce: [9; 16] });
    let spent = |world: &mut World| {
        let agenda = world.agenda();
        [open.segment, unlogged].map(|id| is_segment_spent(&agenda, &world.segments, id))
    };
    assert_eq!(spent(&mut world), [false, false]);
    world.pass(2);
    assert_eq!(spent(&mut world), [false, true]);
    world.seal(&open, Some(2));
    world.close(1, hours(0, 2), frozen(7));
    assert_eq!(spent(&mut world), [false, true]);
    world.pass(3);
    assert_eq!(spent(&mut world), [false, true]);
    world.close(1, hours(2, 3), frozen(8));
    assert_eq!(spent(&mut world), [true, true]);
}

#[test]
fn a_newer_releases_file_is_never_deleted() {
    let mut world = World::new(&[]);
    world.pass(2000);
    assert_eq!(kept(&mut world, &[], [FileName { label: vec![9].into(), hash: Hash::default() }]), [true]);
}
