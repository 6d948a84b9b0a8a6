//! Unlucky orders, dead leaders and lost disks.

use std::sync::Arc;

use protocol::{CheckedJob, Close, Closing, Entry, ReleaseStatus, decode};

use super::{
    group::{
        Answer::{Refused, Retry, Saved},
        Group,
    },
    world::*,
};
use crate::state::Command;

#[test]
fn f4_a_batch_ordered_just_after_its_slot_s_close_is_refused_once_the_ledger_has_the_close() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    world.pass(0);
    group.follow(&world);
    let batch = [world.upload(&group, 0, &[(0, 1)]), world.upload(&group, 1, &[(0, 1)])];
    let (count, opened) = group.open(&batch);
    group.apply(group.closing());
    let verdicts = group.apply_all(count);
    assert_eq!(group.answer(&batch, &opened, verdicts), [Retry, Saved]);
    group.close(&mut world);
    assert_eq!(group.send_all(&batch), [Refused, Saved]);
    world.settle(&mut [group]);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [1, 1])].into());
}

#[test]
fn f5_an_upload_for_an_offer_not_yet_seen_is_retried_and_then_counts_for_every_job() {
    let (mut world, [mut group], old) = World::collecting(job(DENSE));
    let under_old_offer = world.upload(&group, 0, &[(2, 1)]);
    let (new, key) = (world.log_job(job(SPARSE)), world.log_key_of(&mut group, &[]));
    world.log_offer(&[key], &[&new, &old]);
    let upload = world.upload(&group, 0, &[(1, 3)]);
    assert_eq!(group.send(&upload), Retry);
    group.follow(&world);
    assert_eq!(group.send_all(&[upload, under_old_offer]), [Saved, Saved]);
    world.pass(0);
    world.settle(&mut [group]);
    assert_eq!(world.released(&old, hour(0)).unwrap(), [(1, [1, 3]), (2, [1, 1])].into());
    assert_eq!(world.released(&new, hour(0)).unwrap(), [(1, [1, 3])].into());
}

#[test]
fn f6_a_leader_that_dies_after_any_step_leaves_one_entry_one_charge_and_the_same_numbers() {
    type Step = fn(&mut Group, &mut World);
    let after_the_draft: [Step; 4] = [
        |group, world| group.log_releases(world),
        |group, world| group.follow(world),
        |group, world| _ = group.hand_over(world),
        |group, world| group.publish(world),
    ];
    for steps in 0.. {
        let (mut world, mut group, job) = closed_with_uploads();
        let pieces = group.draft(&group.due()[0], &[]).unwrap();
        let Command::Draft(first) = &pieces[0] else { unreachable!() };
        let (committed, in_flight) = pieces.split_at(steps.min(pieces.len()));
        let Some(later_steps) = after_the_draft.get(..steps - committed.len()) else { break };
        committed.iter().for_each(|piece| _ = group.apply(piece.clone()));
        later_steps.iter().for_each(|step| step(&mut group, &mut world));

        // What the dead leader had sent keeps arriving: before the new one logs anything, and when it is done.
        let mut groups = [group.copy()];
        groups[0].draft_alone();
        pieces.iter().for_each(|piece| _ = groups[0].apply(piece.clone()));
        world.settle(&mut groups);
        pieces.iter().for_each(|piece| _ = groups[0].apply(piece.clone()));
        assert!(groups[0].state.drafts.is_empty());
        world.settle(&mut groups);

        let ReleaseStatus::Charged(entry) = world.standing(&job, hour(0)) else { panic!("not charged") };
        assert_eq!((release_entries(&world), world.blobs.len()), (1, 1), "after {steps} steps");
        assert_eq!(entry == first.entry, in_flight.is_empty(), "only a whole draft is resumed");
        assert!(world.released(&job, hour(0)).unwrap().contains_key(&0));
    }
}

#[test]
fn f6_a_draft_that_a_late_piece_spoils_is_due_again() {
    let (mut world, mut group, job) = closed_with_uploads();
    let [old, new] = [(); 2].map(|()| group.draft(&group.due()[0], &[]).unwrap());
    for piece in [&new[0], &old[0]].into_iter().chain(&new[1..]) {
        group.apply(piece.clone());
    }
    assert_eq!((group.state.unlogged_releases().count(), group.due().len()), (0, 1));
    world.settle(&mut [group]);
    assert!(world.released(&job, hour(0)).is_some());
}

#[test]
fn f9_without_the_witnesses_slots_stay_open_and_releases_wait() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    let in_flight = world.upload(&group, 0, &[(0, 1)]);
    world.pass(0);
    assert!(world.news(group.state.catalog().position(), 2).is_none());
    group.apply(group.closing());
    assert_eq!(group.send(&in_flight), Saved);

    // The witnesses return, and the ledger goes down again before it has the close.
    group.follow(&world);
    group.apply(group.closing());
    assert!(group.due().is_empty());
    group.close(&mut world);
    group.draft_alone();
    group.log_releases(&mut world);
    assert!(group.hand_over(&mut world).is_empty(), "logged is not yet witnessed");
    world.settle(&mut [group]);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [1, 1])].into());
}

#[test]
fn f12_disks_restored_to_before_the_last_close_report_those_slots_lost() {
    for closes_before_it_hears_the_ledger in [false, true] {
        let (mut world, [mut group], job) = World::collecting(job(DENSE));
        group.save(&world, 0, &[(0, 1)]);
        world.pass(0);
        group.follow(&world);
        let mut restored = [group.copy()];
        group.save(&world, 0, &[(0, 1)]);
        group.save(&world, 2, &[(0, 1)]);
        group.close(&mut world);

        restored[0].cold_start(false);
        if closes_before_it_hears_the_ledger {
            restored[0].apply(restored[0].closing());
        }
        world.settle(&mut restored);
        restored[0].save(&world, 3, &[(0, 4)]);
        world.pass(3);
        world.settle(&mut restored);
        for slots in [hour(0), hour(1), hour(2), job.slots] {
            assert!(matches!(world.standing(&job, slots), ReleaseStatus::Lost), "{slots}");
        }
        assert_eq!(world.released(&job, hour(3)).unwrap(), [(0, [1, 4])].into());
        assert_eq!(world.blobs.len(), 1);
    }
}

#[test]
fn f12_disks_restored_to_after_the_last_close_are_found_out_by_a_watermark_once() {
    for backup_predates_the_generation in [false, true] {
        let (mut world, [mut group], job) = World::collecting(job(DENSE));
        let mut restored = [group.copy()];
        if backup_predates_the_generation {
            group.cold_start(false);
            group.catch_up(&mut world);
        }
        let earlier = group.save(&world, 0, &[(0, 1)]);
        let first = group.state.watermark();
        group.send(&earlier);

        restored[0].cold_start(false);
        restored[0].hear(vec![first]);
        world.settle(&mut restored);
        restored[0].save(&world, 1, &[(0, 2)]);
        restored[0] = restored[0].copy();
        restored[0].hear(vec![first, group.state.watermark()]);
        world.pass(1);
        world.settle(&mut restored);
        assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
        assert_eq!(world.released(&job, hour(1)).unwrap(), [(0, [1, 2])].into());
    }
}

#[test]
fn watermarks_cause_no_doubt_after_cold_starts_that_lost_nothing() {
    let (mut world, [mut group], _) = World::collecting(job(DENSE));
    let mut watermarks = Vec::new();
    for _ in 0..3 {
        group.save(&world, 0, &[(0, 1)]);
        watermarks.push(group.state.watermark());
        group.cold_start(false);
        group.catch_up(&mut world);
        group = group.copy();
    }
    group.hear(watermarks);
    assert!(!group.state.is_in_doubt());
}

#[test]
fn f12_after_a_majority_of_disks_is_lost_only_slots_with_a_logged_close_are_released() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    world.pass(0);
    group.close(&mut world);
    let mut survivor = group.copy();
    let forgotten = group.save(&world, 1, &[(0, 1)]);

    survivor.cold_start(true);
    let mut survivor = [survivor.copy()];
    assert_eq!(survivor[0].send(&forgotten), Retry);
    world.pass(1);
    survivor[0].follow(&world);
    survivor[0].apply(survivor[0].closing());
    survivor[0].log_closes(&mut world);
    assert!(
        matches!(world.standing(&job, hour(1)), ReleaseStatus::Open),
        "nothing is vouched for while in doubt"
    );
    world.settle(&mut survivor);
    assert!(matches!(world.standing(&job, hour(1)), ReleaseStatus::Lost));
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [1, 1])].into());
}

#[test]
fn f12_a_group_that_lost_every_disk_says_so_and_carries_on_from_the_next_slot() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    let mut empty = [world.group(0)];
    empty[0].cold_start(true);
    world.settle(&mut empty);
    let key = world.log_key_of(&mut empty[0], &[]);
    world.log_offer(&[key], &[&job]);
    empty[0].follow(&world);
    empty[0].save(&world, 1, &[(0, 2)]);
    world.pass(1);
    world.settle(&mut empty);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
    assert_eq!(world.released(&job, hour(1)).unwrap(), [(0, [1, 2])].into());
}

#[test]
fn a_charged_release_whose_draft_was_lost_is_reported_lost() {
    for wiped in [false, true] {
        let (mut world, mut group, job) = closed_with_uploads();
        let backup = if wiped { world.group(0) } else { group.copy() };
        group.draft_alone();
        group.log_releases(&mut world);
        let ReleaseStatus::Charged(entry) = world.standing(&job, hour(0)) else { panic!("not charged") };
        group.close(&mut world);
        assert!(!world.catalog.draft_is_lost(&entry));

        world.settle(&mut [backup]);
        assert!(world.catalog.draft_is_lost(&entry) && world.blobs.is_empty());
        world.pass(1);
        assert!(matches!(world.standing(&job, hour(1)), ReleaseStatus::Lost), "the open slots went back too");
    }
}

#[test]
fn another_group_s_loss_does_not_touch_a_release_that_was_charged() {
    let (mut world, mut groups, job) = World::collecting::<2>(job(DENSE));
    world.pass(0);
    world.settle(&mut groups);
    world.settle(&mut groups);
    let ReleaseStatus::Charged(entry) = world.standing(&job, hour(0)) else { panic!("not charged") };
    assert!(groups.iter_mut().all(|group| group.send(&world.upload(group.id, 1, &[])) == Saved));
    let other = 1 - world.catalog.drafter(&entry).unwrap().group.0;
    world.settle(&mut [world.group(other)]);
    assert!(!world.catalog.draft_is_lost(&entry));
}

#[test]
fn a_release_that_was_reported_lost_never_appears() {
    let (mut world, mut group, job) = closed_with_uploads();
    group.draft_alone();
    world.settle(&mut [world.group(0)]);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
    group.log_releases(&mut world);
    let mut groups = [group];
    world.settle(&mut groups);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
    assert!(world.blobs.is_empty() && groups[0].state.drafts.is_empty());
}

#[test]
fn a_slot_with_uploads_that_is_logged_as_unused_is_lost() {
    let (mut world, mut groups, job) = World::collecting::<2>(job(DENSE));
    groups.iter_mut().for_each(|group| _ = group.save(&world, 0, &[(0, 1)]));
    let key = world.terms(&groups[1]).public;
    world.log(Entry::Close(Close { key, slots: TODAY.slots(), closing: Closing::Unused }));
    groups[0].save(&world, 1, &[(0, 1)]);
    world.pass(1);
    world.settle(&mut groups);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Lost));
    assert_eq!(world.released(&job, hour(1)).unwrap(), [(0, [1, 1])].into());
}

/// A group with enough uploads to pass a noisy threshold, whose first slot is closed and ready for release.
pub fn closed_with_uploads() -> (World, Group, Arc<CheckedJob>) {
    let (mut world, [mut group], job) = World::collecting(noisy_job(DENSE));
    group.send_all(&(0..50).map(|_| world.upload(&group, 0, &[(0, 1)])).collect::<Vec<_>>());
    world.pass(0);
    group.close(&mut world);
    (world, group, job)
}

fn release_entries(world: &World) -> usize {
    let entries = world.catalog.entries().iter();
    entries.filter(|entry| matches!(decode(entry), Ok(Entry::Release(_)))).count()
}

#[test]
fn a_checkpoint_with_a_huge_number_anywhere_in_its_outline_cannot_stop_the_process() {
    let (world, [mut group], _) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    let parts: Vec<_> = group.checkpoint().into_iter().map(|(role, _, bytes)| (role, bytes)).collect();
    let (outline, huge) = (&parts[0].1, protocol::encode(&(1u64 << 60)));
    for at in 0..outline.len() {
        let mut parts = parts.clone();
        parts[0].1 = [&outline[..at], &huge, &outline[at + 1..]].concat().into();
        _ = <crate::state::State as replica::StateMachine>::restore(&group.context, parts);
    }
}

#[test]
fn a_sealing_key_that_is_proposed_days_late_holds_up_no_replica() {
    let (_world, [group], _) = World::collecting(job(DENSE));
    let (restarted, runtime) = (group.copy(), tokio::runtime::Runtime::new().unwrap());
    let is_accepted = |day| {
        let erased = aggregator::api::SealingKeyId { day: protocol::Day(day), random: [7; 16] };
        let command = protocol::encode(&Command::AddKey(crate::state::NewKey::Sealing(erased)));
        let prepared =
            <crate::state::State as replica::StateMachine>::prepare_for_command(&restarted.context, &command);
        runtime.block_on(prepared).is_ok()
    };
    assert!(is_accepted(TODAY.0 - 2), "it waits for a key that it will never use");
    assert!(!is_accepted(TODAY.0 + 1), "a key that it will use must be on its disk first");
}

#[test]
fn rs20_a_checkpoint_keeps_the_proof_of_the_entries_that_it_holds() {
    let (_, [group], _) = World::collecting(job(DENSE));
    assert!(!group.state.witnessed.is_empty());
    assert_eq!(group.copy().state.witnessed, group.state.witnessed);
}
