//! A few random fault schedules, with every seed that has ever failed. `tools/fault-campaign` runs hundreds.

use checker::history::{Event, Reply};

use crate::run::{Run, shipped};

/// Demands that the cluster came back: every node serves again, and every group gives a receipt after the last fault.
/// Recovery usually takes under a second, so a stall of ten is a fault even if a later one happens to cure it.
fn run(options: &str) -> Run {
    let run =
        Run::of(&shipped("random-faults.toml"), &format!("--rate-scale 0.2 --recover-within 10 {options}"));
    assert!(run.report["unhealed"].is_null());
    let list = |name: &str| run.report[name].as_array().unwrap();
    let calm_s = list("faults").iter().filter_map(|fault| fault["undone_s"].as_f64()).fold(0.0, f64::max);
    let last_receipts = list("last_receipt_s");
    assert!(!last_receipts.is_empty());
    assert!(last_receipts.iter().all(|at_s| at_s.as_f64() > Some(calm_s)), "{last_receipts:?}, {calm_s}");
    run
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

/// The same faults as without a relay, and some of the relay's own. Half of the junk is aimed at the gateway.
fn loses_nothing_through_a_relay(seed: u32) {
    let run = run(&format!("--random-faults {seed} --relay on"));
    assert_eq!(run.report["relay"], true);
    let faults = run.report["faults"].as_array().unwrap();
    assert!(faults.iter().any(|fault| fault["role"] == "relay" && !fault["fired_s"].is_null()));
    assert!(run.count("/promises/P5/checked") > 0 && run.count("/promises/P6/checked") > 0);
    assert_eq!(run.count("/releases/lost"), 0);
}

fn loses_nothing_with_tokens_on(seed: u32) {
    let run = run(&format!("--random-faults {seed} --tokens on"));
    let struck = |node: &String| node == "issuer-1";
    assert!(run.any(|event| matches!(event, Event::Fault(fault) if fault.nodes.iter().any(struck))));
    assert!(run.any(|event| matches!(event, Event::Cheated(_))));
    assert_eq!(run.count("/releases/lost"), 0);
}

#[test]
fn seed_5_through_a_relay() {
    loses_nothing_through_a_relay(5);
}

#[test]
fn seed_24_through_a_relay() {
    loses_nothing_through_a_relay(24);
}

#[test]
fn seed_2001_with_tokens() {
    loses_nothing_with_tokens_on(2001);
}

#[test]
fn seed_2002_with_tokens() {
    loses_nothing_with_tokens_on(2002);
}

#[test]
fn seed_2003_with_tokens_through_a_relay() {
    let run = run("--random-faults 2003 --tokens on --relay on");
    assert_eq!(run.count("/releases/lost"), 0);
}

#[test]
fn a_group_that_loses_most_of_its_disks_says_so_or_counts_everything_and_carries_on() {
    let run = run("--random-faults 1001 --lose-majority");
    assert!(run.any(|event| matches!(event, Event::Fault(fault) if fault.majority_of_disks_lost)));
    // One victim was wiped shortly before. If it is not yet a member again, the survivor holds all that was saved.
    let counted = &run.report["judgement"]["promises"][0]["checks"][0];
    assert_eq!(counted["check"], "acknowledged-counted");
    assert!(
        run.count("/releases/lost") > 0 || counted["checked"].as_u64() >= Some(run.count("/acknowledged"))
    );
    let last = run.jobs().next().unwrap().releases.last().unwrap().slots;
    assert!(run.any(|event| {
        matches!(event, Event::Asked(asked) if asked.slots == last && matches!(asked.reply, Reply::Released(_)))
    }));
}
