//! One random fault schedule of each kind, on real processes. `tools/fault-campaign` runs hundreds, and the simulator thousands.

use checker::history::{Event, Reply};
use serde_json::Value;

use crate::run::{Run, plain_unless, shipped};

/// Demands that the cluster came back: every node serves again, and every group gives a receipt after the last fault.
/// Recovery usually takes under a second, so a stall of ten is a fault even if a later one happens to cure it.
fn run(options: &str) -> Run {
    // On a slow machine, faults that wait for a release come late. The load then goes on until they are over.
    let workload =
        format!("overtime_s = 300\ntokens = {{ unstocked = 1.0 }}\n{}", shipped("random-faults.toml"));
    let run = Run::of(&workload, &plain_unless(&format!("--rate-scale 0.2 --recover-within 10 {options}")));
    assert!(run.report["unhealed"].is_null());
    assert_eq!(run.count("/refused/unfinished"), 0);
    let list = |name: &str| run.report[name].as_array().unwrap();
    let calm_s = list("faults").iter().filter_map(|fault| fault["undone_s"].as_f64()).fold(0.0, f64::max);
    let last_receipts = list("last_receipt_s");
    assert!(!last_receipts.is_empty());
    assert!(last_receipts.iter().all(|at_s| at_s.as_f64() > Some(calm_s)), "{last_receipts:?}, {calm_s}");
    assert_no_release_stalled(list("faults"), fleet::Workload::parse(&workload).unwrap().duration_s());
    run
}

/// Overtime must not hide a stall of releases, in which receipts go on. So once the phases are over, a fault that waits
/// for a release must have it within ten seconds of the faults before it.
fn assert_no_release_stalled(faults: &[Value], end_s: f64) {
    let held = || faults.iter().filter_map(|fault| fault["fired_s"].as_f64().zip(fault["undone_s"].as_f64()));
    for (fired_s, _) in held() {
        let calm_s =
            held().filter(|earlier| earlier.0 < fired_s).map(|earlier| earlier.1).fold(end_s, f64::max);
        assert!(
            fired_s - calm_s <= 10.0,
            "no fault held from {calm_s} s, and no release came until {fired_s} s"
        );
    }
}

fn loses_nothing(seed: u32, options: &str) -> Run {
    let run = run(&format!("--random-faults {seed} {options}"));
    assert!(run.count("/promises/P5/checked") > 0 && run.count("/promises/P6/checked") > 0);
    assert_eq!(run.count("/releases/lost"), 0);
    run
}

/// A stale view led a phone to an offer with no jobs, and the judge wanted that upload's fate.
#[test]
fn seed_5() {
    loses_nothing(5, "");
}

/// A relay adds faults of its own to the seed's, and some of the junk is aimed at the gateway.
fn assert_relay_was_tried(run: &Run) {
    assert_eq!(run.report["relay"], true);
    let faults = run.report["faults"].as_array().unwrap();
    assert!(faults.iter().any(|fault| fault["role"] == "relay" && !fault["fired_s"].is_null()));
}

/// Tokens add faults of the issuer, and attempts to stuff the count.
fn assert_tokens_were_tried(run: &Run) {
    let struck = |node: &String| node == "issuer-1";
    assert!(run.any(|event| matches!(event, Event::Fault(fault) if fault.nodes.iter().any(struck))));
    assert!(run.any(|event| matches!(event, Event::Cheated(_))));
}

#[test]
fn seed_2003_with_tokens_through_a_relay() {
    let run = loses_nothing(2003, "--tokens on --relay on");
    assert_tokens_were_tried(&run);
    assert_relay_was_tried(&run);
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

/// Besides the seed's own faults, a whole group is rolled back while some phones wait hours to retry.
fn is_rolled_back(seed: u32) {
    let run = run(&format!("--random-faults {seed} --roll-back --tokens on --relay on"));
    assert!(run.any(|event| {
        matches!(event, Event::Fault(fault) if fault.action == "restore-old-disk" && fault.majority_of_disks_lost)
    }));
    assert!(run.count("/releases/released") > 0);
    assert!(run.count("/refused/closed") + run.count("/refused/refused") > 0, "no retry came too late");
}

#[test]
fn seed_3001_with_a_rollback() {
    is_rolled_back(3001);
}
