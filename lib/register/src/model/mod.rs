//! A model check of the very code that servers run: [`Keeper`](crate::Keeper) and the callers' machines, under restarts on
//! any disk, a liar, and any order of calls. Only the signatures are stand-ins. `make model-check` runs the larger cases.

mod node;
mod search;
mod table;
mod world;

use node::{Lie, Role::*};
use search::{search, walk};
use world::{Bad, Bounds, OnDisk::*};

use crate::{Name, Seats};

const SEGMENT: Bounds = Bounds {
    seats: Seats::Four,
    name: Name::Segment { first_slot: 0, id: [0; 16] },
    roles: &[Writer(1), Sealer],
    restarts: 0,
    restarts_come_last: false,
    disks: &[Own, Old, Empty],
    bad: Bad::OneSiteOrTwoEmpty,
    lies: &[],
    joins: 1,
    everything: false,
};
const LOG: Bounds = Bounds { name: Name::Log, roles: &[Successor(1), Successor(0)], ..SEGMENT };
const ALL_LIES: &[Lie] = &[Lie::Hide, Lie::HideAsAnother, Lie::Forge, Lie::Abstain];

const WRITER: Bounds = Bounds { roles: &[Writer(1)], ..SEGMENT };
const MANY: Bounds =
    Bounds { roles: &[Successor(2), Successor(3), Reader, Successor(1), Successor(0)], restarts: 12, ..LOG };
const WALKS: [Bounds; 6] = [
    MANY,
    Bounds { name: Name::Head, ..MANY },
    Bounds { lies: ALL_LIES, ..MANY },
    Bounds { seats: Seats::Six, ..MANY },
    Bounds { roles: &[Writer(3), Successor(2), Reader, Sealer], restarts: 12, ..SEGMENT },
    Bounds { roles: &[Writer(2), Sealer], restarts: 12, lies: ALL_LIES, ..SEGMENT },
];

fn passes(outcome: Result<(), String>) {
    outcome.unwrap_or_else(|fault| panic!("{fault}"));
}

#[test]
fn a_commit_outlives_two_restarts_on_any_disks() {
    passes(search(Bounds { restarts: 2, ..WRITER }));
}

#[test]
fn a_fence_outlives_two_restarts_on_any_disks() {
    passes(search(Bounds { restarts: 2, roles: &[Sealer], ..SEGMENT }));
}

#[test]
fn a_writer_races_a_sealer_and_a_restart() {
    passes(search(Bounds { restarts: 1, ..SEGMENT }));
}

#[test]
fn a_writer_races_a_successor_and_a_sealer() {
    // In this order, the writer's end is the greater of two that are equally long.
    passes(search(Bounds { roles: &[Successor(1), Writer(1), Sealer], ..SEGMENT }));
}

#[test]
fn a_writer_races_a_reader_and_a_sealer() {
    passes(search(Bounds { roles: &[Writer(1), Reader, Sealer], ..SEGMENT }));
}

#[test]
fn entries_are_taken_over_and_copied() {
    passes(search(LOG));
    passes(search(Bounds { name: Name::Head, roles: &[Successor(2)], restarts: 1, ..SEGMENT }));
}

#[test]
fn one_keeper_lies() {
    passes(search(Bounds { lies: ALL_LIES, ..SEGMENT }));
    passes(search(Bounds { lies: &[Lie::Hide], restarts: 1, ..SEGMENT }));
}

#[test]
fn three_keepers_are_wiped_of_which_two_are_empty_at_a_time() {
    passes(search(Bounds { restarts: 3, restarts_come_last: true, disks: &[Empty], joins: 2, ..WRITER }));
}

#[test]
fn six_keepers_lose_a_site() {
    passes(search(Bounds { seats: Seats::Six, restarts: 1, ..WRITER }));
    passes(search(Bounds {
        seats: Seats::Six,
        restarts: 2,
        restarts_come_last: true,
        disks: &[Old],
        ..WRITER
    }));
}

#[test]
fn two_old_disks_at_once_are_beyond_what_is_promised() {
    let bounds = Bounds { restarts: 2, restarts_come_last: true, disks: &[Old], bad: Bad::AnyTwo, ..WRITER };
    assert!(search(bounds).unwrap_err().starts_with("too few good keepers hold a committed vote"));
}

#[test]
fn walks_among_many_faults_end_in_progress() {
    WALKS.into_iter().for_each(|bounds| passes(walk(bounds, 400)));
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn larger_searches() {
    passes(search(Bounds { lies: ALL_LIES, ..LOG }));
    passes(search(Bounds { restarts: 1, ..LOG }));
    passes(search(Bounds { roles: &[Writer(2), Successor(1), Sealer], ..SEGMENT }));
}

#[test]
#[ignore = "takes minutes"]
fn larger_walks() {
    WALKS.into_iter().for_each(|bounds| passes(walk(bounds, 30_000)));
}
