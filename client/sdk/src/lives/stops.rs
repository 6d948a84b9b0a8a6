//! Wherever the system stops a run.

use super::*;
use crate::limit::tests::LOOKS_LEFT;

/// A run can notice a stop only when it looks at its limit. So this stops the run on `day` at each look in turn, in a life of its own,
/// and has `carry_on` go on from the time that it asked for. Returns how many looks a whole run takes.
fn stop_at_every_point(day: u64, carry_on: impl Fn(&mut Life, u64)) -> u32 {
    let is_whole = |looks: &u32| {
        let mut life = Life::new().stoppable();
        downloads::publish(&life, 1, 300 << 10);
        LOOKS_LEFT.set(Some(*looks));
        let asked = at(day, 9) + life.run_at(at(day, 9)).unwrap().seconds_until_next_run;
        let is_whole = LOOKS_LEFT.take().is_some();
        carry_on(&mut life, asked);
        assert_eq!((life.missing_warnings(), life.days_lost), (0, 0), "stopped at look {looks}");
        is_whole
    };
    (0..).find(is_whole).unwrap()
}

#[test]
fn a_run_that_is_stopped_at_any_point_asks_for_another_that_finishes_the_days_work() {
    let looks = stop_at_every_point(1, |life, asked| {
        if asked <= at(1, 9) + LONGEST_RETRY {
            life.run_at(asked);
        }
        assert_eq!(days_of(&life.times_of("/v1/upload")), [at(1, 0) / DAY].into());
        assert_eq!(life.open().load_model(None).unwrap().version, 1);
    });
    assert!(looks > 8, "{looks}");
}

/// An upload that was sealed and never left is carried, even after the week in which its verdict could be had.
#[test]
fn a_run_that_is_stopped_at_any_point_loses_nothing_though_the_next_is_long_after() {
    stop_at_every_point(1, |life, _| {
        life.run_at(at(10, 9));
        assert_eq!(life.totals()[0], life.warnings);
    });
}

#[test]
fn a_shared_run_that_is_stopped_at_any_point_leaves_the_phone_its_token() {
    stop_at_every_point(12, |life, _| {
        (13..20).for_each(|day| _ = life.run_at(at(day, 9)));
        assert!(days_of(&life.times_of("/v1/upload")).len() >= 7 && life.matches().len() <= 3);
        assert_eq!(life.totals()[0], life.warnings);
    });
}

#[test]
fn a_run_begins_no_request_once_it_is_stopped_and_seals_nothing_after_its_view() {
    let mut life = Life::new().stoppable();
    let (servers, before) = (life.servers.clone(), life.times_of("/").len());
    downloads::publish(&life, 1, 1);
    life.befall("/v1/view", Some(Mishap::StoppedAfter));
    assert_eq!(life.run_at(at(1, 8)).unwrap().check_in.unwrap().code, "stopped");
    assert_eq!(lock(&servers).seen.len(), before + 1);
    assert!(life.open().history().unwrap().is_empty());
}
