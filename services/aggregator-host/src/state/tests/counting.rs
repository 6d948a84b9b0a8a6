//! P1: each upload counts once, within its bounds.

use aggregator::{Request, api::KeyringSummary};
use privacy::Fraction;
use protocol::{Entry, Hash, Job, PublicKey, ReleaseKind, ReleaseStatus, Slot, Slots, UploadId};

use super::{
    group::{
        Answer::{Invalid, Retry, Saved},
        Group,
    },
    world::*,
};

/// The ids in a frozen part.
const CHUNK: u128 = 64 * 4682;

#[test]
fn raft_carries_an_uploads_id_digest_rank_and_record_and_none_of_its_encapsulation() {
    let (world, [group], _) = World::collecting(job(DENSE));
    let uploads: Vec<_> = (0..2).map(|_| world.upload(&group, 0, &[(0, 1)])).collect();
    let bytes = |uploads| protocol::encode(&group.open(uploads).0).len();
    let record = world.record(&world.header(&group, 0), &[(0, 1)]);
    assert_eq!(
        bytes(&uploads[..]) - bytes(&uploads[..1]),
        size_of::<UploadId>() + size_of::<digests::Digest>() + 1 + record.len()
    );
}

#[test]
fn an_upload_counts_once_however_often_it_is_sent_and_whatever_restarts() {
    for cohorts in [DENSE, SPARSE] {
        let (mut world, [mut group], job) = World::collecting(job(cohorts));
        let last = cohorts - 1;
        let first = world.upload(&group, 0, &[(0, 2), (last, 1)]);
        assert_eq!(group.send_all(&[first.clone(), first.clone()]), [Saved, Saved]);
        assert_eq!(group.send(&first), Saved);
        let mut group = group.copy();
        let second = world.upload(&group, 0, &[(last, 4)]);
        assert_eq!(group.send_all(&[first, second.clone()]), [Saved, Saved]);
        let mut group = group.copy();
        assert_eq!(group.send(&second), Saved);

        world.pass(0);
        world.settle(&mut [group]);
        assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [1, 2]), (last, [2, 5])].into());
    }
}

#[test]
fn ids_are_remembered_across_the_chunks_of_a_checkpoint() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    // Each round sends everything again, and stops just short of, at, or just past a chunk's end.
    for end in [CHUNK - 1, CHUNK, CHUNK + 1, 2 * CHUNK, 2 * CHUNK + 7] {
        group.count_forged(&world, 0..end, &[(3, 1)]);
        group.shelve();
        group = group.copy();
        assert_eq!(group.state.open_ids() as u128, end);
        let frozen = group.checkpoint().iter().filter(|(_, frozen, _)| *frozen).count();
        assert_eq!(frozen as u128, end / CHUNK);
    }
    world.pass(0);
    world.settle(&mut [group]);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(3, [2 * CHUNK as i64 + 7; 2])].into());
}

/// A26. A replica keeps any frozen part whose role it already has, even from a clone or an undone past.
#[test]
fn a_disk_from_another_history_lends_no_ids() {
    let (world, [mut group], _) = World::collecting(job(DENSE));
    let mut clone = group.copy();
    group.count_forged(&world, 0..CHUNK, &[(3, 1)]);
    clone.count_forged(&world, 1..CHUNK + 1, &[(3, 1)]);

    let on_disk = clone.checkpoint();
    let fetched = group.checkpoint().into_iter().map(|part| {
        on_disk.iter().find(|(role, frozen, _)| *frozen && *role == part.0).cloned().unwrap_or(part)
    });
    let mut learner = group.restored(fetched.collect());
    learner.count_forged(&world, 0..1, &[(3, 1)]);
    assert_eq!(learner.state.open_ids() as u128, CHUNK, "upload 0 was counted again");
}

#[test]
fn a_hostile_phone_cannot_exceed_the_bounds() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    let header = world.header(&group, 0);
    // A cell is the cohort plus one in 4 bits, and a count in 3.
    let record = |cells: [(u32, u32); MAX_COHORTS]| {
        let bits = cells.iter().rev().fold(0, |bits, (cohort, count)| bits << 7 | count << 4 | (cohort + 1));
        world.seal(&header, &bits.to_le_bytes()[..3])
    };
    let over_the_cap = record([(1, 7), (2, 6), (3, 5)]);
    let one_cohort_thrice = record([(4, 5), (4, 5), (4, 5)]);
    let beyond_the_last_cohort = record([(9, 1), (10, 1), (14, 1)]);
    let a_fourth_cell = world.seal(&header, &[0x11; 4]);
    assert_eq!(
        group.send_all(&[over_the_cap, one_cohort_thrice, beyond_the_last_cohort, a_fourth_cell]),
        [Saved, Saved, Saved, Invalid]
    );
    world.pass(0);
    world.settle(&mut [group]);
    let expected = [(1, [1, 5]), (2, [1, 5]), (3, [1, 5]), (4, [1, 5]), (9, [1, 1])];
    assert_eq!(world.released(&job, hour(0)).unwrap(), expected.into());
}

#[test]
fn every_release_sums_every_group_and_every_window_that_it_covers() {
    for cohorts in [DENSE, SPARSE] {
        let (mut world, mut groups, job) = World::collecting::<3>(job(cohorts));
        for number in 0..4 {
            for (own, group) in (1..).zip(&mut groups) {
                group.save(&world, number, &[(0, number + 1), (own, 1)]);
            }
            world.pass(number);
            world.settle(&mut groups);
            let expected = [(0, [3, 3 * i64::from(number + 1)]), (1, [1, 1]), (2, [1, 1]), (3, [1, 1])];
            assert_eq!(world.released(&job, hour(number)).unwrap(), expected.into());
        }
        let expected = [(0, [12, 30]), (1, [4, 4]), (2, [4, 4]), (3, [4, 4])];
        assert_eq!(world.released(&job, job.slots).unwrap(), expected.into());
        assert_eq!(world.blobs.len(), 5);
    }
}

#[test]
fn a_missing_group_delays_a_release_and_never_shortens_it() {
    let (mut world, mut groups, job) = World::collecting::<2>(job(DENSE));
    groups.iter_mut().for_each(|group| _ = group.save(&world, 0, &[(0, 1)]));
    world.pass(0);
    world.settle(&mut groups[..1]);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Open));
    world.settle(&mut groups[1..]);
    world.settle(&mut groups[..1]);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Ready(_)));
    world.settle(&mut groups);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [2, 2])].into());
}

#[test]
fn an_upload_outside_a_job_s_slots_counts_only_for_the_others() {
    let (mut world, [mut group], early) = World::collecting(job(DENSE));
    let late = world.log_job(Job { slots: Slots::starting(slot(4), 4), ..job(SPARSE) });
    let key = world.log_key_of(&mut group, &[]);
    world.log_offer(&[key], &[&early, &late]);
    group.follow(&world);
    group.save(&world, 3, &[(1, 1)]);
    group.save(&world, 4, &[(2, 1)]);
    world.pass(7);
    world.settle(&mut [group]);
    assert_eq!(world.released(&early, early.slots).unwrap(), [(1, [1, 1])].into());
    assert_eq!(world.released(&late, late.slots).unwrap(), [(2, [1, 1])].into());
}

#[test]
fn counts_and_then_the_key_are_erased_once_nothing_needs_them() {
    let (mut world, mut groups, _) = World::collecting::<1>(job(DENSE));
    let upload = groups[0].save(&world, 0, &[(0, 1)]);
    // The enclave's snapshot begins with its closed slots, and the keys for which it holds any counts.
    let holds_counts = |groups: &[Group]| {
        let (_, _, first) = groups[0].contents().into_iter().find(|(role, ..)| role == "sealed 0").unwrap();
        !protocol::decode::<(Vec<(Slot, PublicKey)>, Vec<PublicKey>)>(&first).unwrap().1.is_empty()
    };
    world.pass(2);
    world.settle(&mut groups);
    assert!(holds_counts(&groups), "the four-hour release still needs them");
    world.pass(23);
    world.settle(&mut groups);
    assert!(!holds_counts(&groups) && groups[0].state.drafts.is_empty());
    assert_eq!(groups[0].send(&upload), Saved);

    world.pass(48);
    world.log_build(ROGUE);
    world.settle(&mut groups);
    assert_eq!(groups[0].state.live_keys().count(), 0);
    assert!(groups[0].ask::<KeyringSummary>(Request::DescribeKeyring).upload_keys.is_empty());
    assert!(
        groups[0].copy().state.unlogged_closes(groups[0].id).is_empty(),
        "an erased key is not a lost one"
    );
}

#[test]
fn a_key_opens_nothing_a_day_after_its_last_slot_though_a_long_release_still_needs_its_counts() {
    let week = Slots::starting(slot(0), 7 * 24);
    let releases = vec![ReleaseKind::new(week.len(), Fraction::new(1, 1).unwrap())];
    let (mut world, mut groups, job) = World::collecting::<1>(Job { slots: week, releases, ..job(DENSE) });
    let upload = groups[0].save(&world, 0, &[(0, 1)]);
    for (time, answer) in [(slot(48).time() - 1, Saved), (slot(48).time(), Retry)] {
        world.catalog.witness(time);
        world.settle(&mut groups);
        assert_eq!(groups[0].copy().send(&upload), answer);
    }
    assert!(groups[0].ask::<KeyringSummary>(Request::DescribeKeyring).upload_keys.is_empty());

    world.pass(7 * 24);
    world.settle(&mut groups);
    assert_eq!(world.released(&job, week).unwrap(), [(0, [1, 1])].into());
}

#[test]
fn a_long_log_is_taken_in_by_pages_and_restored_from_parts() {
    let (mut world, [mut whole], _) = World::collecting(job(DENSE));
    for number in 0..2100_u32 {
        world.log_build(Hash::of(&number.to_le_bytes()));
        _ = world.catalog.push([&[0xff][..], &number.to_le_bytes()].concat().into());
    }
    world.log(Entry::Job(Job { k: 0, ..job(DENSE) }));
    world.pass(0);
    let mut paged = whole.copy();
    let mut pages = world.pages(paged.state.catalog().position(), 3, 1000).unwrap();
    let last = pages.pop().unwrap();
    for page in pages {
        paged.apply(page.clone());
        paged.apply(page);
        assert_eq!(paged.state.catalog().position().time(), slot(0).time());
    }
    paged.apply(last);
    whole.follow(&world);
    assert_eq!(paged.copy().state.catalog().entries(), world.catalog.entries());
    assert!(paged.contents() == whole.contents());
}
