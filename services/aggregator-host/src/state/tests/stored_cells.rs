//! A large job's cells: they move to the disk, come back from it, and are dropped.

use replica::StateMachine;

use super::{
    group::{File, Group},
    world::*,
};

/// Their cells fill one chunk and part of another.
const UPLOADS: u64 = 300_000;

/// Counts the uploads with these `ids`, each of which names `cohort`.
fn count(group: &mut Group, world: &World, ids: std::ops::Range<u64>, cohort: u64) {
    group.count_forged(world, ids.map(u128::from), &[(cohort, 2)]);
}

fn chunks(group: &Group) -> Vec<File> {
    group.checkpoint().into_iter().filter(|(role, ..)| role.starts_with("chunk of cells")).collect()
}

#[test]
fn cells_are_counted_from_disk_and_memory_alike_and_dropped_after_their_last_release() {
    let (mut world, [mut group], job) = World::collecting(job(SPARSE));
    count(&mut group, &world, 0..UPLOADS, 7);
    assert_eq!(chunks(&group).len(), 1);
    group.shelve();
    count(&mut group, &world, UPLOADS - 5..UPLOADS + 5, 8);
    let mut groups = [group.copy()];
    count(&mut groups[0], &world, UPLOADS..UPLOADS + 6, 8);

    let expected = Table::from([(7, [UPLOADS as i64, 2 * UPLOADS as i64]), (8, [6, 12])]);
    world.pass(0);
    world.settle(&mut groups);
    assert_eq!(world.released(&job, hour(0)).unwrap(), expected);
    assert_eq!(chunks(&groups[0]).len(), 2, "the four-hour release still needs them");
    assert!(!groups[0].state.take_checkpoint_request());

    world.pass(3);
    world.settle(&mut groups);
    assert_eq!(world.released(&job, job.slots).unwrap(), expected);
    assert!(chunks(&groups[0]).is_empty() && groups[0].state.take_checkpoint_request());
}

/// A26. A replica keeps any frozen part whose role it already has, even from a clone or an undone past.
#[test]
fn a_disk_from_another_history_lends_no_cells() {
    let (world, [mut group], _) = World::collecting(job(SPARSE));
    let mut clone = group.copy();
    for (group, first) in [(&mut group, 0), (&mut clone, 1)] {
        count(group, &world, first..first + 1, 1 + first);
        count(group, &world, 2..UPLOADS, 7);
    }
    assert_ne!(chunks(&group)[0].0, chunks(&clone)[0].0);
}
