use configuration::{Node, Triple};
use protocol::{Close, Closing, GroupId};
use segment::NodeId;

use super::world::*;
use crate::counter::{
    agenda::{Check, Count, Needs, Task, root_for},
    ranks::nodes_for,
};

#[test]
fn a_slot_waits_for_the_floor_and_for_every_segment_that_could_hold_it() {
    let mut world = World::new(&[]);
    let (early, _late) = (world.open(0), world.open(1));
    assert_eq!(world.tasks(), []);
    world.pass(2);
    assert_eq!(world.tasks(), []);
    world.seal(&early, Some(1));
    assert_eq!(world.tasks(), [count(0, &[1], None)]);
    world.close(1, hours(0, 1), frozen(7));
    assert_eq!(world.due_tasks(), []);
}

#[test]
fn a_count_begins_once_the_slot_before_is_closed_and_is_the_same_task_when_its_own_is_finished() {
    let mut world = World::new(&[]);
    let (first, second) = (world.open(0), world.open(1));
    world.seal(&first, Some(1));
    // This key is offered only for later hours, so each hour brings a close that needs no count.
    world.offer(2, SHARD, BUILDS[0], 5);
    world.pass(1);
    world.close(2, hours(0, 1), frozen(0));
    assert_eq!(world.tasks(), [count(0, &[1], None)]);
    world.close(1, hours(0, 1), frozen(7));
    let early = count(1, &[1], Some(7));
    // There is no check either, which could log a loss.
    assert_eq!((world.agenda().tasks.clone(), world.due_tasks()), (vec![early.clone()], vec![]));
    assert_eq!(world.agenda().all_counted_below(), hour(1));
    world.seal(&second, Some(1));
    world.pass(2);
    let empty = Close { key: key(2), slots: hours(1, 2), closing: frozen(0) };
    assert_eq!(world.due_tasks(), [Task::Close(SHARD, vec![empty]), early.clone()]);
    assert!(
        [count(1, &[1, 2], Some(7)), count(1, &[1], Some(8))].iter().all(|other| other.id() != early.id())
    );
}

#[test]
fn a_count_builds_on_the_latest_checkpoint_of_its_own_day() {
    let mut world = World::new(&[]);
    world.offer(2, SHARD, BUILDS[0], 24);
    world.pass(30);
    world.close(1, hours(0, 3), frozen(7));
    world.close(1, hours(3, 4), frozen(8));
    let check = Check { roots: vec![root(8), root(7)], needs: Needs::OF_A_COUNT };
    assert_eq!(world.agenda().tasks, [count(4, &[1], Some(8)), Task::Check(check), count(24, &[2], None)]);
    world.close(1, hours(4, 24), frozen(9));
    assert_eq!(world.agenda().tasks, [count(24, &[2], None)]);
}

#[test]
fn a_lost_segment_costs_its_slots_and_the_day_keeps_its_spent_tokens() {
    let mut world = World::new(&[]);
    let open = world.open(1);
    world.seal(&open, None);
    world.pass(3);
    world.close(1, hours(0, 1), frozen(7));
    let lost = Close { key: key(1), slots: hours(1, 2), closing: Closing::Lost };
    assert_eq!(world.tasks(), [Task::Close(SHARD, vec![lost])]);
    world.close(1, lost.slots, lost.closing);
    assert_eq!(world.tasks(), [count(2, &[1], Some(7))]);
}

#[test]
fn a_key_logged_in_mid_day_needs_no_batches_for_earlier_slots_and_then_shares_the_checkpoint() {
    let mut world = World::new(&[]);
    world.pass(5);
    world.close(1, hours(0, 5), frozen(7));
    world.offer(2, SHARD, BUILDS[0], 5);
    let empty = Close { key: key(2), slots: hours(0, 5), closing: frozen(0) };
    assert_eq!(world.tasks(), [Task::Close(SHARD, vec![empty])]);
    assert_eq!(world.agenda().all_counted_below(), hour(5));
    world.close(2, empty.slots, empty.closing);
    world.pass(6);
    assert_eq!(world.tasks(), [count(5, &[1, 2], Some(7))]);
}

#[test]
fn each_build_has_its_own_checkpoints_and_batches_wait_for_both() {
    let mut world = World::new(&[]);
    world.offer(2, SHARD, BUILDS[1], 0);
    world.pass(5);
    world.close(1, hours(0, 2), frozen(7));
    world.close(2, hours(0, 3), frozen(0));
    assert_eq!(world.tasks(), [count(2, &[1], Some(7)), count(3, &[2], None)]);
    assert_eq!(world.agenda().all_counted_below(), hour(2));
}

#[test]
fn a_group_that_the_configuration_does_not_know_yet_keeps_its_batches() {
    let (mut world, new) = (World::new(&[]), GroupId(1));
    world.offer(2, new, BUILDS[0], 2);
    world.pass(5);
    world.close(1, hours(0, 5), frozen(7));
    assert_eq!((world.tasks(), world.agenda().all_counted_below()), (vec![], hour(2)));
    // One that it does not know and has drained was removed.
    world.configuration.drained.insert(new);
    assert_eq!((world.tasks(), world.agenda().all_counted_below()), (vec![], hour(5)));
}

#[test]
fn a_release_is_drafted_until_it_is_charged_from_the_last_close_in_its_range() {
    let mut world = World::new(&[3]);
    world.pass(4);
    world.close(1, hours(0, 2), frozen(7));
    assert_eq!(world.tasks(), [count(2, &[1], Some(7))]);
    world.close(1, hours(2, 3), frozen(8));
    world.close(1, hours(3, 4), frozen(9));
    let draft = Task::Draft { shard: SHARD, job: world.jobs[&3], slots: hours(0, 3) };
    let check = Check { roots: vec![root(8)], needs: Needs::OF_A_RELEASE };
    assert_eq!(world.agenda().tasks, [draft, Task::Check(check)]);
    assert_eq!(root_for(&world.catalog, world.catalog.key(&key(1)).unwrap().0, hours(0, 3)), Some(root(8)));
    world.charge(hours(0, 3), 1);
    assert_eq!(world.agenda().tasks, []);
}

#[test]
fn a_slot_that_was_passed_over_is_counted_last_and_its_checkpoint_serves_from_then_on() {
    let (mut world, passing) = (World::new(&[3]), |task| match task {
        Task::Count(count) => Task::Count(Count { passes_over: true, ..count }),
        other => other,
    });
    world.pass(3);
    world.close(1, hours(0, 1), frozen(7));
    world.stuck = vec![(key(1), hour(1))];
    assert_eq!(world.tasks(), [count(1, &[1], Some(7)), passing(count(2, &[1], Some(7)))]);
    // Or a count that began before the slot was given up would run on, and never log its close.
    assert_ne!(passing(count(2, &[1], Some(7))).id(), count(2, &[1], Some(7)).id());
    world.close(1, hours(2, 3), frozen(9));
    assert_eq!(world.tasks(), [count(1, &[1], Some(9))]);
    assert_eq!(world.agenda().all_counted_below(), hour(1));

    world.close(1, hours(1, 2), frozen(8));
    assert_eq!(root_for(&world.catalog, world.catalog.key(&key(1)).unwrap().0, hours(0, 3)), Some(root(8)));
    world.pass(4);
    assert_eq!(world.tasks()[0], count(3, &[1], Some(8)));
    world.close(1, hours(3, 24), frozen(6));
    // By now its digests are gone, so only the release keeps it.
    world.pass(24 * 9);
    assert_eq!(world.agenda().checkpoints.get(&root(8)), Some(&Needs::OF_A_RELEASE));
}

#[test]
fn work_is_spread_over_the_shards_own_triple_and_then_falls_to_one_that_is_not_drained() {
    let mut configuration = World::new(&[]).configuration;
    let node = |id| (id, Node { machine: String::new(), host: String::new(), partials: String::new() });
    let triple = |it: u32| (GroupId(it), Triple { nodes: (3 * it..3 * it + 3).map(node).collect() });
    configuration.document.triples = (0..3).map(triple).collect();
    configuration.document.lost_nodes.insert(2);
    configuration.drained.insert(GroupId(1));
    let orders = Vec::from_iter((0..24).map(|slot| nodes_for(&configuration, &count(slot, &[1], None))));
    assert!(orders.iter().all(|nodes| nodes.iter().map(|id| id.0 / 3).eq([0, 0, 2, 2, 2])));
    assert!([0, 1].iter().all(|first| orders.iter().any(|nodes| nodes[0] == NodeId(*first))));
}

#[test]
fn a_charge_has_only_its_own_job_planned_again_and_a_close_has_all() {
    let mut world = World::new(&[1, 3]);
    world.pass(6);
    world.close(1, hours(0, 3), frozen(7));
    let (jobs, mut last) = ([1, 3].map(|length| world.jobs[&length]), world.agenda());
    let mut replanned = |world: &mut World| {
        let (before, now) = (std::mem::replace(&mut last, world.agenda()), last.clone());
        jobs.map(|job| !std::sync::Arc::ptr_eq(&before.releases.by_job[&job], &now.releases.by_job[&job]))
    };
    world.charge(hours(0, 1), 1);
    assert_eq!(replanned(&mut world), [true, false]);
    world.close(1, hours(3, 6), frozen(8));
    assert_eq!(replanned(&mut world), [true, true]);
}
