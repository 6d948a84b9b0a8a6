//! P7: a rogue build's partial aggregate cannot make anything that the host sees depend on what a phone counted.

use bytes::Bytes;
use protocol::{Job, encode};

use super::{
    drafts::{draft_of, revealed},
    machine::Machine,
    world::*,
};

#[test]
fn a14_a_rogue_partial_cannot_make_a_draft_s_success_depend_on_the_target() {
    // Every cohort is one short of the gate, with the longest count there is.
    let words = [[99, u64::MAX]; DENSE as usize].into_iter().flatten();
    let rogue: Bytes = words.flat_map(u64::to_le_bytes).collect();
    for cohorts in [DENSE, SPARSE] {
        let sizes = SECRETS.map(|secret| {
            let (mut world, machine, job) = Machine::collecting(Job { k: 100, ..job(cohorts) });
            machine.save_all(&[world.upload(machine.group, 0, secret)]);
            machine.close_first_slot(&mut world);
            let whole = if job.is_small() { rogue.clone() } else { rogue.slice(..job.stored_bytes() * 9) };
            [whole.slice(1..), whole].map(|rogue| {
                let partials = [machine.partial(&job), vec![rogue]].concat();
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
