//! P7: what the host can see before a release is charged does not depend on what a phone counted.

use std::collections::BTreeSet;

use bytes::Bytes;
use protocol::{Job, encode};

use super::{group::Group, world::*};
use crate::{draft::Draft, state::PartialName};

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
            seen.push(group.partial(name, GENUINE).unwrap().len());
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
    // It claims no uploads, so that the draft is given almost no room, and holds every cohort one short of the
    // gate with a long count. Whether the draft fits then depends on how many cohorts the target named.
    let words = [0].into_iter().chain([[99, u64::MAX >> 2]; DENSE as usize].into_iter().flatten());
    let rogue: Bytes = words.flat_map(u64::to_le_bytes).collect();
    let boastful: Bytes = [&u64::MAX.to_le_bytes(), &rogue[8..]].concat().into();
    for secret in SECRETS {
        let (mut world, [mut group], job) = World::collecting(Job { k: 100, ..job(DENSE) });
        group.save(&world, 0, secret);
        world.pass(0);
        group.close(&mut world);
        let name = PartialName { key: world.terms(&group).public, job: job.id(), slots: hour(0) };
        for rogue in [&rogue, &boastful, &rogue.slice(1..), &Bytes::new()] {
            let partials = [group.partial(name, GENUINE).unwrap(), rogue.clone()];
            assert!(Draft::new(&job, &job.scheduled(hour(0)).unwrap(), &partials).is_err());
        }
    }
}

#[test]
fn a17_a_checkpoint_after_one_upload_has_the_same_files_whatever_it_held() {
    for cohorts in [DENSE, SPARSE] {
        let (world, [mut group], _) = World::collecting(job(cohorts));
        group.save(&world, 0, &[(0, 1)]);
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
        assert!(matches!(counts[..], [(_, false, _)]), "counts are written again even if they are unchanged");
    }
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
