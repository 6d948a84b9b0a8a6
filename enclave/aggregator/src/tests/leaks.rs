//! P7: what the host can see before a release is charged does not depend on what a phone counted, whatever a rogue build sends.

use std::collections::BTreeSet;

use bytes::Bytes;
use counting::Block;
use protocol::{Job, encode};

use super::{
    drafts::{draft_of, revealed},
    shard::{SHARD, STATE, Stored, chunk_name, collecting, release},
    world::*,
};
use crate::api::PartName;

#[test]
fn a13_drafts_of_the_same_numbers_have_entries_that_differ_as_much_as_any() {
    // No noise, so that only the salt stands between the entry and a guess.
    let (mut world, [node], job) = collecting(job(DENSE));
    node.save_all(&[world.upload(SHARD, 0, &[(0, 1)])]);
    node.close(&mut world, &[0]);
    let [first, second] = [(); 2].map(|()| node.draft(STATE, &job, hour(0)).unwrap().0);
    assert_ne!(first.numbers, second.numbers);
    assert_eq!((first.job, first.slots, first.share), (second.job, second.slots, second.share));
}

/// A chunk's name shows in which transfers are skipped. So it must not follow from the cells.
#[test]
fn a13_states_name_their_chunks_alike_only_if_they_took_the_same_uploads() {
    let (world, [node], _) = collecting(job(SPARSE));
    let [target, same_cells] = [(); 2].map(|()| world.upload(SHARD, 0, &[(7, 1)]));
    let [first, again, other] = [&target, &target, &same_cells].map(|upload| {
        node.begin(STATE);
        node.save_all(std::slice::from_ref(upload));
        node.checkpoint(STATE, &[0]).unwrap().parts.iter().find_map(|(name, _)| chunk_name(*name)).unwrap()
    });
    assert!(first == again && first != other);
}

#[test]
fn a14_no_size_shows_whether_the_target_lifted_a_cohort_over_the_threshold() {
    for cohorts in [DENSE, SPARSE] {
        let (mut sizes, mut rows) = (BTreeSet::new(), BTreeSet::new());
        for secret in SECRETS {
            let (mut world, nodes, job) = collecting::<1>(Job { k: 200, ..job(cohorts) });
            let ([node], target) = (&nodes, [world.upload(SHARD, 0, secret)]);
            node.save_all(&Vec::from_iter((0..199).map(|_| world.upload(SHARD, 0, &[(0, 1)]))));
            node.save_all(&target);
            let mut seen = vec![target[0].bytes.len(), node.sections(&target)[0].1.len()];
            seen.extend(node.close(&mut world, &[0]).parts.iter().map(|(_, part)| part.len()));
            seen.extend(node.partial(&job).iter().map(Bytes::len));
            seen.push(encode(&node.draft(STATE, &job, hour(0)).unwrap()).len());
            sizes.insert(seen);
            rows.insert(release(&nodes, &mut world, &job, hour(0)).len());
        }
        assert_eq!(rows, [0, 1].into(), "the target did decide whether the cohort appeared");
        assert_eq!(sizes.len(), 1, "{sizes:?}");
    }
}

#[test]
fn a17_a_checkpoint_after_one_upload_has_the_same_parts_whatever_it_held() {
    for cohorts in [DENSE, SPARSE] {
        let (world, [node], _) = collecting(job(cohorts));
        // The target is the last of a block, so that the table is added to.
        node.save_all(&Vec::from_iter((1..Block::RECORDS).map(|_| world.upload(SHARD, 0, &[(0, 1)]))));
        let before = node.checkpoint(STATE, &[]).unwrap();
        let after = SECRETS.map(|secret| {
            node.load(STATE, &before).unwrap();
            node.save_all(&[world.upload(SHARD, 0, secret)]);
            node.checkpoint(STATE, &[]).unwrap()
        });
        let sizes = |stored: &Stored| Vec::from_iter(stored.parts.iter().map(|(_, part)| part.len()));
        assert_eq!(BTreeSet::from_iter(after.iter().map(sizes)).len(), 1);
        assert_eq!(after[0].parts.len() - before.parts.len(), usize::from(cohorts == DENSE));
        let mut parts = after.iter().flat_map(|stored| &stored.parts);
        assert!(
            parts.all(|(name, _)| matches!(name, PartName::Mutable)),
            "all is written again, even if unchanged"
        );
    }
}

#[test]
fn a_release_does_not_show_the_order_in_which_cohorts_arrived() {
    let (mut world, nodes, job) = collecting::<1>(job(SPARSE));
    for cohort in [9, 2, 5] {
        nodes[0].save_all(&[world.upload(SHARD, 0, &[(cohort, 1)])]);
    }
    nodes[0].close(&mut world, &[0]);
    release(&nodes, &mut world, &job, hour(0));
    let rows = world.blobs.values().flat_map(|release| &release.rows);
    assert_eq!(Vec::from_iter(rows.map(|row| row.cohort.number().unwrap())), [2, 5, 9]);
}

#[test]
fn a14_a_rogue_partial_cannot_make_a_draft_s_success_depend_on_the_target() {
    // Every cohort is one short of the gate, with the longest count there is.
    let words = [[99, u64::MAX]; DENSE as usize].into_iter().flatten();
    let rogue: Bytes = words.flat_map(u64::to_le_bytes).collect();
    for cohorts in [DENSE, SPARSE] {
        let sizes = SECRETS.map(|secret| {
            let (mut world, [node], job) = collecting(Job { k: 100, ..job(cohorts) });
            node.save_all(&[world.upload(SHARD, 0, secret)]);
            node.close(&mut world, &[0]);
            let whole = if job.is_small() { rogue.clone() } else { rogue.slice(..job.stored_bytes() * 9) };
            [whole.slice(1..), whole].map(|rogue| {
                let partials = [node.partial(&job), vec![rogue]].concat();
                draft_of(&job, &job.scheduled(hour(0)).unwrap(), &partials)
                    .map(|draft| encode(&draft.contents).len())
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
        let release = revealed(&job, draft);
        assert_eq!(release.rows[0].values, [1 << 62, 0]);
    }
}
