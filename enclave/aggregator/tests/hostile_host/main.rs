//! A hostile host gives any section, part of a checkpoint or partial aggregate to any clone, in any order.
//!
//! Each seed is one schedule of the [`host`]'s moves against real enclaves, and the [`judge`] checks all that comes out.
//! `HOSTILE_SEEDS=10000` runs more of them, and `HOSTILE_SEEDS=7..8` runs one. A seed fixes the moves, but not the enclaves'
//! own randomness, so the order of keys within a checkpoint or a release can differ from one run to the next.

mod checkpoints;
mod deployment;
mod host;
mod judge;
mod ledger;
mod machine;
mod releases;

use std::{
    iter::zip,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use crate::{
    deployment::{Contents, Deployment},
    host::HostileHost,
    judge::{Event, Events},
};

const USUAL_SEEDS: u64 = 200;
const MAX_THREADS: usize = 8;
/// One seed in this many is run a second time, with other counts in the same uploads.
const SEEDS_PER_COMPARISON: u64 = 4;

#[test]
fn no_upload_counts_twice_or_outside_its_slot_and_no_range_is_released_twice() {
    let (deployment, seeds) = (Deployment::new(), seeds());
    let (next_seed, events) = (AtomicU64::new(seeds.start), Mutex::new(Events::new()));
    let work = || {
        loop {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return;
            }
            let Ok(seen) = catch_unwind(AssertUnwindSafe(|| run(&deployment, seed))) else {
                next_seed.store(seeds.end, Ordering::Relaxed);
                panic!("seed {seed} failed; run it alone with HOSTILE_SEEDS={seed}..{}", seed + 1);
            };
            let mut events = events.lock().unwrap();
            seen.into_iter().for_each(|(event, times)| *events.entry(event).or_default() += times);
        }
    };
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let (events, count) = (events.into_inner().unwrap(), seeds.end - seeds.start);
    println!("{count} seeds: {events:#?}");
    // A host whose every request was refused would break no promise either.
    for event in Event::ALL.into_iter().filter(|_| count >= USUAL_SEEDS) {
        assert!(events.get(&event) >= Some(&(count / 10)), "the schedules seldom reach {event:?}");
    }
}

fn run(deployment: &Deployment, seed: u64) -> Events {
    let (events, view) = HostileHost::run(deployment, Contents::Least, seed);
    if seed.is_multiple_of(SEEDS_PER_COMPARISON) {
        let (_, other_view) = HostileHost::run(deployment, Contents::Most, seed);
        let difference = zip(&view, &other_view).find(|(one, other)| one != other);
        assert_eq!(difference, None, "what the host sees depends on the counts");
        assert_eq!(view.len(), other_view.len(), "how much the host sees depends on the counts");
    }
    events
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("HOSTILE_SEEDS") else { return 0..USUAL_SEEDS };
    let (start, end) = text.split_once("..").unwrap_or(("0", &text));
    let number = |text: &str| text.parse().expect("HOSTILE_SEEDS is a number, or a range such as 7..8");
    number(start)..number(end)
}
