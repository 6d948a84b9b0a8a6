//! Faults that outlast the load: the run waits for the cluster to come back, and fails if it does not.

use std::fs;

use serde_json::Value;

use crate::run::{Run, SMALL, folder_with, plain_unless, tally};

const BRIEF: &str = "days = 0.1\ndrain_s = 1\nphase = [{ duration_s = 3, rate = 20 }]";

#[test]
fn new_phones_come_until_a_group_is_back_from_a_fault_that_outlasts_the_drain() {
    // The phases' own phones have all given up by then.
    let late = r#"
        overtime_s = 300
        retry = { attempts = 2 }
        fault = [{ at_s = 3, action = "kill-all", role = "aggregator", for_s = 6 }]
    "#;
    let run = Run::of(&format!("{SMALL}\n{BRIEF}{late}"), &plain_unless(""));
    let seconds = |pointer| run.report.pointer(pointer).unwrap().as_f64().unwrap();
    let undone_s = seconds("/faults/0/undone_s");
    assert!(undone_s >= 9.0 && seconds("/last_receipt_s/0") > undone_s);
    assert!(run.report["gaps"].as_array().unwrap().iter().any(|gap| gap["to_s"].as_f64() > Some(8.0)));
    assert_eq!(run.count("/refused/unfinished"), 0);
}

#[test]
fn a_cluster_that_stays_down_in_overtime_is_timed_and_fails() {
    let fatal = r#"
        overtime_s = 20
        fault = [{ at_s = 3, action = "wipe-disk", role = "all", for_s = 0.1 }]
    "#;
    let folder = folder_with(&format!("{SMALL}\n{BRIEF}{fatal}"));
    let status = tally(
        folder.path(),
        "fleet --workload w.toml --report report.json --keep kept --relay off --tokens off",
    )
    .status();
    assert!(!status.unwrap().success());
    let report: Value =
        serde_json::from_slice(&fs::read(folder.path().join("report.json")).unwrap()).unwrap();
    assert!(report["unhealed"].is_string());
    assert!(report["slowest_recovery_ms"].as_f64() > Some(10_000.0), "{}", report["gaps"]);
}
