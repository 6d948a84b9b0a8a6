//! P7: what the host can see before a release is charged does not depend on what a phone counted.

use std::collections::BTreeSet;

use bytes::Bytes;
use counting::Block;
use protocol::{Job, encode};

use super::{
    group::{Group, draft_of, revealed},
    world::*,
};
use crate::state::PartialName;

/// Things that the target might have sent.
const SECRETS: [&[(u64, u32)]; 4] = [&[], &[(0, 1)], &[(0, CAP), (5, CAP), (9, CAP)], &[(7, 1)]];

#[test]
fn a13_clones_with_the_same_numbers_make_entries_that_differ_as_much_as_any() {
    // No noise, so that only the salt stands between the entry and a guess.
    let (mut world, [mut group], _) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    world.pass(0);
    group.close(&mut world);
    let [first, second] = [group.copy(), group].map(|mut clone| {
        clone.draft_alone();
        clone.state.unlogged_releases().next().unwrap()
    });
    assert_ne!(first.numbers, second.numbers);
    assert_eq!((first.job, first.slots, first.share), (second.job, second.slots, second.share));
}

#[test]
fn a14_no_size_shows_whether_the_target_lifted_a_cohort_over_the_threshold() {
    for cohorts in [DENSE, SPARSE] {
        let (mut sizes, mut rows) = (BTreeSet::new(), BTreeSet::new());
        for secret in SECRETS {
            let (mut world, [mut group], job) = World::collecting(Job { k: 200, ..job(cohorts) });
            group.send_all(&(0..199).map(|_| world.upload(&group, 0, &[(0, 1)])).collect::<Vec<_>>());
            let target = [world.upload(&group, 0, secret)];
            let mut seen = vec![target[0].bytes.len(), encode(&group.open(&target).0).len()];
            group.send_all(&target);
            world.pass(0);
            group.close(&mut world);
            let name = PartialName { key: world.terms(&group).public, job: job.id(), slots: hour(0) };
            seen.extend(group.partial(name, GENUINE).unwrap().iter().map(Bytes::len));
            seen.extend(group.draft_alone().iter().map(|piece| encode(piece).len()));
            seen.extend(group.checkpoint().iter().map(|(_, _, bytes)| bytes.len()));
            sizes.insert(seen);
            world.settle(&mut [group]);
            rows.insert(world.released(&job, hour(0)).unwrap().len());
        }
        assert_eq!(rows, [0, 1].into(), "the target did decide whether the cohort appeared");
        assert_eq!(sizes.len(), 1, "{sizes:?}");
    }
}

#[test]
fn a14_a_rogue_partial_cannot_make_a_draft_s_success_depend_on_the_target() {
    // Every cohort is one short of the gate, with the longest count there is.
    let words = [[99, u64::MAX]; DENSE as usize].into_iter().flatten();
    let rogue: Bytes = words.flat_map(u64::to_le_bytes).collect();
    for cohorts in [DENSE, SPARSE] {
        let sizes = SECRETS.map(|secret| {
            let (mut world, [mut group], job) = World::collecting(Job { k: 100, ..job(cohorts) });
            group.save(&world, 0, secret);
            world.pass(0);
            group.close(&mut world);
            let name = PartialName { key: world.terms(&group).public, job: job.id(), slots: hour(0) };
            let whole = if job.is_small() { rogue.clone() } else { rogue.slice(..job.stored_bytes() * 9) };
            [whole.slice(1..), whole].map(|rogue| {
                let partials = [group.partial(name, GENUINE).unwrap(), vec![rogue]].concat();
                draft_of(&job, &job.scheduled(hour(0)).unwrap(), &partials)
                    .map(|draft| draft.pieces(usize::MAX).map(|piece| piece.bytes.len()).sum::<usize>())
            })
        });
        assert!(
            matches!(sizes[0], [None, Some(_)]) && sizes.iter().all(|each| *each == sizes[0]),
            "{sizes:?}"
        );
    }
}

/// If a sum could wrap around, its cohort would be released only while the honest count was below the rogue's choice.
#[test]
fn a14_a_rogue_partial_cannot_make_a_sum_wrap_around() {
    let job = World::new().log_job(job(1));
    let table = |uploads: u64| Bytes::from([uploads, 0].map(u64::to_le_bytes).concat());
    for honest in [0, 1, 2] {
        let draft =
            draft_of(&job, &job.scheduled(hour(0)).unwrap(), &[table(honest), table(u64::MAX)]).unwrap();
        let release = revealed(&job, &draft);
        assert_eq!(release.rows[0].values, [1 << 62, 0]);
    }
}

#[test]
fn a17_a_checkpoint_after_one_upload_has_the_same_files_whatever_it_held() {
    for cohorts in [DENSE, SPARSE] {
        let (world, [mut group], _) = World::collecting(job(cohorts));
        // The target is the last of a block, so that the table is added to.
        let others = (1..Block::RECORDS).map(|_| world.upload(&group, 0, &[(0, 1)]));
        group.send_all(&others.collect::<Vec<_>>());
        let after = |secret| {
            let mut clone = group.copy();
            clone.save(&world, 0, secret);
            clone
        };
        let outside = |clone: Group| -> Vec<_> {
            clone.checkpoint().into_iter().map(|(role, frozen, bytes)| (role, frozen, bytes.len())).collect()
        };
        let files: BTreeSet<_> = SECRETS.map(after).map(outside).into();
        assert_eq!(files.len(), 1, "{files:?}");
        let counts: Vec<_> = files.iter().flatten().filter(|(role, ..)| role.contains("counts")).collect();
        assert_eq!(counts.len(), usize::from(cohorts == DENSE));
        assert!(
            files.iter().flatten().all(|(_, frozen, _)| !frozen),
            "all is written again, even if unchanged"
        );
    }
}

/// A chunk's name shows in which transfers are skipped. So it must not follow from the cells.
#[test]
fn a13_clones_name_their_chunks_alike_only_if_they_took_the_same_uploads() {
    let (mut world, [group], _) = World::collecting(job(SPARSE));
    let [target, same_cells] = [(); 2].map(|()| world.upload(&group, 0, &[(7, 1)]));
    let clones = [&target, &target, &same_cells].map(|upload| {
        let mut clone = group.copy();
        clone.send(upload);
        clone
    });
    world.pass(0);
    let [first, again, other] = clones.map(|mut clone| {
        clone.follow(&world);
        clone.apply(clone.closing());
        clone.checkpoint().into_iter().find(|(_, frozen, _)| *frozen).unwrap()
    });
    assert!(first == again && first.2 == other.2 && first.0 != other.0);
}

#[test]
fn a_release_does_not_show_the_order_in_which_cohorts_arrived() {
    let (mut world, [mut group], _) = World::collecting(job(SPARSE));
    for cohort in [9, 2, 5] {
        group.save(&world, 0, &[(cohort, 1)]);
    }
    world.pass(0);
    world.settle(&mut [group]);
    let cohorts =
        world.blobs.values().flat_map(|release| &release.rows).map(|row| row.cohort.number().unwrap());
    assert_eq!(cohorts.collect::<Vec<_>>(), [2, 5, 9]);
}
