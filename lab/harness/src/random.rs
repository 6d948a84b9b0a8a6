//! Running the workload of random faults.

use serde_json::Value;

use crate::run::{Run, plain_unless, shipped};

/// Demands that the cluster came back: every node serves again, and every group gives a receipt after the last fault.
/// Recovery usually takes under a second, so a stall of ten is a fault even if a later one happens to cure it.
pub fn run(options: &str) -> Run {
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

pub fn loses_nothing(seed: u32, options: &str) -> Run {
    let run = run(&format!("--random-faults {seed} {options}"));
    assert!(run.count("/promises/P5/checked") > 0 && run.count("/promises/P6/checked") > 0);
    assert_eq!(run.count("/releases/lost"), 0);
    run
}
