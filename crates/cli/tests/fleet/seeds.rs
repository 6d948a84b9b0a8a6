//! A few random fault schedules, with every seed that has ever failed. `tools/fault-campaign` runs hundreds.

use checker::history::{Event, Reply};

use crate::run::{Run, shipped};

/// Recovery usually takes under a second, and the load outlasts the faults by 12.
fn run(options: &str) -> Run {
    Run::of(&shipped("random-faults.toml"), &format!("--rate-scale 0.2 --recover-within 10 {options}"))
}

fn loses_nothing(seed: u32) {
    let run = run(&format!("--random-faults {seed}"));
    assert!(run.count("/promises/P5/checked") > 0 && run.count("/promises/P6/checked") > 0);
    assert_eq!(run.count("/releases/lost"), 0);
}

macro_rules! seeds {
    ($($name:ident: $seed:literal,)*) => {$(
        #[test]
        fn $name() {
            loses_nothing($seed);
        }
    )*};
}

// In each of these, a stale view led a phone to an offer with no jobs, and the judge wanted that upload's fate.
seeds! {
    seed_5: 5,
    seed_15: 15,
    seed_24: 24,
    seed_32: 32,
    seed_47: 47,
    seed_59: 59,
}

#[test]
fn a_group_that_loses_most_of_its_disks_says_so_and_carries_on() {
    let run = run("--random-faults 1001 --lose-majority");
    assert!(run.count("/releases/lost") > 0);
    let last = run.jobs().next().unwrap().releases.last().unwrap().slots;
    assert!(run.any(|event| {
        matches!(event, Event::Asked(asked) if asked.slots == last && matches!(asked.reply, Reply::Released(_)))
    }));
}
