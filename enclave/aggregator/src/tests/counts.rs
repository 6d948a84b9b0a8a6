//! P1: each upload counts once, within its bounds, in each release that covers it.

use privacy::Fraction;
use protocol::{
    AttestedRelease, Cell, Counter, Job, MAX_RELEASE_BYTES, PublicKey, ReleaseKind, Slot, Slots, decode,
    service::Outcome,
};

use super::{
    shard::{Node, SHARD, STATE, collecting, draft_together, release},
    world::*,
};
use crate::{api::Uses, seal::Purpose};

#[test]
fn an_upload_counts_once_however_often_it_is_sent_and_whatever_is_loaded() {
    for cohorts in [DENSE, SPARSE] {
        let (mut world, nodes, job) = collecting::<1>(job(cohorts));
        let ([node], last) = (&nodes, cohorts - 1);
        let [first, second] = [&[(0, 2), (last, 1)][..], &[(last, 4)]].map(|it| world.upload(SHARD, 0, it));
        assert_eq!(node.save_all(&[first.clone(), first.clone()]), Uses { first: 1, repeats: 1 });
        for (batch, new) in [(vec![first, second.clone()], 1), (vec![second], 0)] {
            node.reload(&[]);
            assert_eq!(node.save_all(&batch), Uses { first: new, repeats: 1 });
        }
        node.close(&mut world, &[0]);
        assert_eq!(release(&nodes, &mut world, &job, hour(0)), [(0, [1, 2]), (last, [2, 5])].into());
    }
}

#[test]
fn a_hostile_phone_cannot_exceed_the_bounds() {
    let (mut world, nodes, job) = collecting::<1>(job(DENSE));
    let header = world.header(SHARD, 0);
    // A cell is the cohort plus one in 4 bits, and a count in 3.
    let record = |cells: [(u32, u32); MAX_COHORTS]| {
        let bits = cells.iter().rev().fold(0, |bits, (cohort, count)| bits << 7 | count << 4 | (cohort + 1));
        world.seal(&header, &bits.to_le_bytes()[..3])
    };
    let over_the_cap = record([(1, 7), (2, 6), (3, 5)]);
    let one_cohort_thrice = record([(4, 5), (4, 5), (4, 5)]);
    let beyond_the_last_cohort = record([(9, 1), (10, 1), (14, 1)]);
    nodes[0].save_all(&[over_the_cap, one_cohort_thrice, beyond_the_last_cohort]);
    let a_fourth_cell = nodes[0].open(slot(0), &[world.seal(&header, &[0x11; 4])]).unwrap();
    assert!(a_fourth_cell.outcomes == [Outcome::Invalid] && a_fourth_cell.sections.is_empty());
    nodes[0].close(&mut world, &[0]);
    let expected = [(1, [1, 5]), (2, [1, 5]), (3, [1, 5]), (4, [1, 5]), (9, [1, 1])];
    assert_eq!(release(&nodes, &mut world, &job, hour(0)), expected.into());
}

#[test]
fn every_release_sums_every_shard_and_every_window_that_it_covers_and_waits_for_them_all() {
    for cohorts in [DENSE, SPARSE] {
        let (mut world, nodes, job) = collecting::<3>(job(cohorts));
        for number in 0..4 {
            for (own, node) in (1..).zip(&nodes) {
                assert!(draft_together(&nodes, &world, &job, hour(number)).is_err(), "a shard is still open");
                node.save_all(&[world.upload(node.shard, number, &[(0, number + 1), (own, 1)])]);
                node.close(&mut world, &[number]);
            }
            assert!(draft_together(&nodes[..2], &world, &job, hour(number)).is_err(), "a shard is away");
            let expected = [(0, [3, 3 * i64::from(number + 1)]), (1, [1, 1]), (2, [1, 1]), (3, [1, 1])];
            assert_eq!(release(&nodes, &mut world, &job, hour(number)), expected.into());
        }
        let expected = [(0, [12, 30]), (1, [4, 4]), (2, [4, 4]), (3, [4, 4])];
        assert_eq!(release(&nodes, &mut world, &job, job.slots), expected.into());
    }
}

#[test]
fn an_upload_outside_a_job_s_slots_counts_only_for_the_others() {
    let (mut world, nodes, early) = collecting::<1>(job(DENSE));
    let late = world.log_job(Job { slots: Slots::starting(slot(4), 4), ..job(SPARSE) });
    world.log_offer(&[nodes[0].key_entry], &[&early, &late]);
    nodes[0].follow(&world);
    nodes[0].save_all(&[world.upload(SHARD, 3, &[(1, 1)]), world.upload(SHARD, 4, &[(2, 1)])]);
    nodes[0].close(&mut world, &Vec::from_iter(0..8));
    assert_eq!(release(&nodes, &mut world, &early, early.slots), [(1, [1, 1])].into());
    assert_eq!(release(&nodes, &mut world, &late, late.slots), [(2, [1, 1])].into());
}

#[test]
fn a_checkpoint_holds_no_counts_that_no_release_needs() {
    let (mut world, nodes, job) = collecting::<1>(job(DENSE));
    // A checkpoint begins with its closed slots, and the keys for which it holds any counts.
    let holds_counts = |node: &Node| {
        let secret = node.enclave.keyring().sealing_key(node.secret()).unwrap();
        let first = node.checkpoint(STATE, &[]).unwrap().parts.remove(0).1;
        let (_, keys): (Vec<(Slot, PublicKey)>, Vec<PublicKey>) =
            secret.open_value(Purpose::CheckpointPart, &first).unwrap();
        !keys.is_empty()
    };
    nodes[0].save_all(&[world.upload(SHARD, 0, &[(0, 1)])]);
    nodes[0].close(&mut world, &[0]);
    release(&nodes, &mut world, &job, hour(0));
    assert!(holds_counts(&nodes[0]), "the four-hour release still needs them");
    nodes[0].close(&mut world, &[1, 2, 3]);
    release(&nodes, &mut world, &job, job.slots);
    assert!(!holds_counts(&nodes[0]));
}

#[test]
fn a_key_opens_nothing_a_day_after_its_last_slot_though_a_long_release_still_needs_its_counts() {
    let week = Slots::starting(slot(0), 7 * 24);
    let releases = vec![ReleaseKind::new(week.len(), Fraction::ONE)];
    let (mut world, nodes, job) = collecting::<1>(Job { slots: week, releases, ..job(DENSE) });
    let ([node], upload) = (&nodes, [world.upload(SHARD, 0, &[(0, 1)])]);
    node.save_all(&upload);
    node.close(&mut world, &Vec::from_iter(0..24));
    for (time, outcome) in [(slot(48).time() - 1, Outcome::Retry), (slot(48).time(), Outcome::Unknown)] {
        world.catalog.witness(time);
        node.follow(&world);
        assert_eq!(node.open(slot(24), &upload).unwrap().outcomes, [outcome]);
    }
    assert!(node.enclave.keyring().summary().upload_keys.is_empty());
    world.pass(7 * 24);
    assert_eq!(release(&nodes, &mut world, &job, week), [(0, [1, 1])].into());
}

/// As little room as a job can have.
fn widest() -> Job {
    let counter = |number| Counter { name: format!("counter {number}"), cap: CAP };
    Job { counters: (0..16).map(counter).collect(), max_cohorts: 64, ..job(SPARSE) }
}

#[test]
fn the_room_in_a_release_is_all_that_its_largest_encoding_allows() {
    let mut world = World::new();
    for job in [job(SPARSE), widest(), Job { k: 1000, ..widest() }].map(|job| world.log_job(job)) {
        let fits = |uploads: u64| {
            job.max_release_bytes((uploads * u64::from(job.max_cohorts) / job.k) as usize)
                <= MAX_RELEASE_BYTES
        };
        let room = job.room_in(job.scheduled(hour(0)).unwrap().calibration).unwrap();
        assert!(fits(room) && !fits(room + u64::from(job.max_cohorts)));
    }
}

#[test]
fn a_release_with_more_uploads_than_it_has_room_for_withholds_only_its_smallest_cohorts() {
    // Sites 0, 1 and 2 are named by 500 uploads, by 2 and by 1. The others are empty, and are shared between two keys.
    let released_with = |uploads: fn(u64) -> u64| {
        let (mut world, mut nodes, job) = collecting::<2>(widest());
        nodes[0].sort_memory_bytes = 32 << 20;
        let all = u128::from(uploads(job.room_in(job.scheduled(hour(0)).unwrap().calibration).unwrap()));
        let header = world.header(SHARD, 0);
        for (ids, site) in [(0..500, 0), (500..502, 1), (502..503, 2)] {
            let cell = Cell { cohort: site.into(), counts: vec![1; 16] };
            let record = world.catalog.offer(&header.offer).unwrap().layout().pack(|_| vec![cell.clone()]);
            nodes[0].count_under(&world.seal(&header, &record), ids).unwrap();
        }
        for (node, ids) in nodes.iter().zip([503..all / 2, all / 2..all]) {
            node.count_under(&world.upload(node.shard, 0, &[]), ids).unwrap();
            node.close(&mut world, &[0]);
        }
        let draft = draft_together(&nodes, &world, &job, hour(0)).unwrap();
        let AttestedRelease { release, attestation } = decode(&nodes[0].publish(&mut world, draft)).unwrap();
        (Vec::from_iter(release.rows.iter().map(|row| row.values[0])), attestation.terms.raised_by)
    };
    assert_eq!(released_with(|room| room), (vec![500, 2, 1], 0));
    assert_eq!(released_with(|room| room + 1), (vec![500, 2], 1));
    assert_eq!(released_with(|room| 2 * room), (vec![500, 2], 1));
}
