//! A slot's grace counts only time in service.

use super::{
    group::{
        Answer::{Refused, Saved},
        Group,
    },
    world::*,
};
use crate::state::Command;

/// Has the group do all that it can at that many minutes into the day.
fn go_to(minute: u64, world: &mut World, group: &mut Group) {
    world.catalog.witness(slot(0).time() + 60 * minute);
    group.close(world);
    *group = group.copy();
}

#[test]
fn f14_a_slot_gets_its_whole_hour_of_service_however_an_outage_divides_it() {
    for is_cold_start in [false, true] {
        let (mut world, [mut group], _) = World::collecting(job(DENSE));
        go_to(60 + 20, &mut world, &mut group);
        if is_cold_start {
            group.cold_start(false);
        } else {
            group.apply(Command::InterruptService);
            group.apply(Command::ResumeService);
        }
        // The ledger was out too, and the first checkpoint that it shows is from before.
        group.follow(&world);
        for (minute, answer) in [(440, Saved), (440 + 39, Saved), (440 + 40, Refused)] {
            go_to(minute, &mut world, &mut group);
            assert_eq!(group.send(&world.upload(&group, 0, &[(0, 1)])), answer, "at minute {minute}");
        }
        for (minute, answer) in [(440 + 59, Saved), (440 + 60, Refused)] {
            go_to(minute, &mut world, &mut group);
            let batch = [1, 6].map(|number| world.upload(&group, number, &[(0, 1)]));
            assert_eq!(group.send_all(&batch), [answer; 2], "at minute {minute}");
        }
    }
}

#[test]
fn f14_without_service_a_slot_closes_a_day_after_it_ends() {
    let (mut world, [mut group], _) = World::collecting(job(DENSE));
    group.apply(Command::InterruptService);
    for (minute, answer) in [(25 * 60 - 1, Saved), (25 * 60, Refused)] {
        go_to(minute, &mut world, &mut group);
        assert_eq!(group.send(&world.upload(&group, 0, &[(0, 1)])), answer);
    }
}
