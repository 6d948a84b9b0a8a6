//! P7: what the host can see before a release is charged does not depend on what a phone counted.

use std::collections::BTreeSet;

use aggregator::api::PartialId;
use bytes::Bytes;
use counting::Block;
use protocol::{Job, encode};

use super::{group::Group, world::*};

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
            let name = PartialId { key: world.terms(&group).public, job: job.id(), slots: hour(0) };
            seen.extend(group.partial(&world, name, GENUINE).unwrap().iter().map(Bytes::len));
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
        let sealed_parts =
            |clone: &Group| clone.checkpoint().iter().filter(|it| it.0.starts_with("sealed ")).count();
        let new_tables = sealed_parts(&after(SECRETS[0])) - sealed_parts(&group);
        assert_eq!(new_tables, usize::from(cohorts == DENSE));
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
        clone.contents().into_iter().find(|(role, ..)| role.starts_with("chunk of cells")).unwrap()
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
