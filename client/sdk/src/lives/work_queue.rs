//! The guide's Android worker, under a model of WorkManager's queue of unique work.
//!
//! A request's delay runs from when the one before it has ended. When the system stops a worker, its thread goes on to the end,
//! and its request is run again.

use std::collections::VecDeque;

use super::*;

/// An `ExistingWorkPolicy`.
#[derive(Clone, Copy)]
enum Policy {
    Append,
    Replace,
}

/// The one with which the guide's worker asks for its successor.
fn the_guides_policy() -> Policy {
    let guide = include_str!("../../../../docs/sdk.md");
    let (_, rest) = guide.split_once("work.secondsUntilNextRun.toLong(), ExistingWorkPolicy.").unwrap();
    match rest.split_once(')').unwrap().0 {
        "APPEND" | "APPEND_OR_REPLACE" => Policy::Append,
        "REPLACE" => Policy::Replace,
        other => panic!("the model lacks {other}"),
    }
}

/// On how many of 56 days the phone uploads, if the first run of each of the days `stopped` loses its network. If the thread
/// `is_slow`, it ends only after its request has been run again.
fn days_with_uploads(policy: Policy, stopped: &[u64], is_slow: bool) -> usize {
    // Runs of four days leave the phone no due day to draw, so every moment follows from the seed.
    let (mut life, mut time) = (Life::installed(RunLength::try_from(4).unwrap()), START);
    life.opt_in();
    let (mut delays, mut stopped) = (VecDeque::from([0]), stopped.iter().peekable());
    let enqueue = |delays: &mut VecDeque<u64>, delay| {
        delays.retain(|_| matches!(policy, Policy::Append));
        delays.push_back(delay);
    };
    let mut straggler = None;
    loop {
        time += delays.pop_front().expect("no request is waiting");
        if time >= at(57, 0) {
            return days_of(&life.times_of("/v1/upload")).len();
        }
        let is_stopped = stopped.next_if(|day| time >= at(**day, 0)).is_some();
        life.befall("/", is_stopped.then_some(Mishap::LostResponse));
        let mut asked = Some(life.run_at(time).unwrap().seconds_until_next_run);
        if is_stopped {
            delays.push_front(60);
            straggler = asked.take_if(|_| is_slow);
        }
        asked.into_iter().chain(straggler.take_if(|_| !is_stopped)).for_each(|it| enqueue(&mut delays, it));
    }
}

#[test]
fn the_guides_worker_checks_in_on_every_day_however_many_of_its_runs_are_stopped() {
    for stopped in [&[][..], &[2], &[2, 5, 9]] {
        for is_slow in [false, true] {
            assert_eq!(
                days_with_uploads(the_guides_policy(), stopped, is_slow),
                56,
                "{stopped:?}, {is_slow}"
            );
        }
    }
}

#[test]
fn a_worker_that_appends_its_successor_misses_days_once_a_run_has_been_stopped() {
    let days = [&[][..], &[2], &[2, 5, 9]].map(|stopped| days_with_uploads(Policy::Append, stopped, false));
    assert!(days[0] == 56 && days[1] < 56 && days[2] < 56, "{days:?}");
}
