//! `tally bench`. Its figures depend on the machine, so only what it covers is checked here.

use serde_json::Value;

use crate::site::Site;

/// The run fails if a release counts any of its duplicates, or lacks an upload with which its slots were filled.
#[test]
fn the_benchmark_counts_every_server_of_the_default_deployment_and_sends_duplicates() {
    let report = Site::empty().ok("bench --json --mode direct --rate 250 --seconds 8 --ids 2000");
    let report = &serde_json::from_str::<Value>(&report).unwrap()["direct"];
    let above_zero = |value: &Value| value.as_f64().is_some_and(|number| number > 0.0);
    for role in ["relay", "issuer", "front", "aggregator", "ledger", "witness"] {
        assert!(above_zero(&report["cpu_us_by_role"][role]), "{role} is not counted in {report}");
    }
    for figure in ["saved", "duplicates", "fetches"] {
        assert!(above_zero(&report[figure]), "there are no {figure} in {report}");
    }
    // A returning phone has 7 KB, of which about 300 bytes go to HTTP's headers.
    let phone = &report["phone"];
    assert!(
        phone["bytes"].as_u64().unwrap() <= 6700 && phone["round_trips"].as_u64().unwrap() <= 3,
        "{phone}"
    );
}

#[test]
fn a_small_day_of_the_example_jobs_loses_nobody_when_its_leader_is_killed() {
    let report = Site::empty().ok("bench --json --day --phones 6000 --rate 500");
    let report: Value = serde_json::from_str(&report).unwrap();
    assert!(report["saved"].as_u64() >= Some(6000), "{report}");
    assert!(report["jobs"].as_u64() > Some(20) && report["replica_peak_mb"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_small_peak_hour_is_exact_and_all_but_its_late_uploads_are_counted_before_the_floor_rises() {
    let report = Site::empty().ok("bench --json --peak-hour 5000 --ids 5000 --seconds 120");
    let report = &serde_json::from_str::<Value>(&report).unwrap()["peak_hour"];
    assert!(report["counted_early"].as_u64() >= Some(5000) && report["uploads"] == 5500, "{report}");
    assert!(report["exact_numbers"].as_u64() > Some(0), "{report}");
}

#[test]
fn after_an_outage_every_phone_of_a_retry_storm_is_saved_and_counted_once() {
    let report =
        Site::empty().ok("bench --json --mode direct --rate 100 --seconds 12 --hour-s 60 --fault outage");
    let report = &serde_json::from_str::<Value>(&report).unwrap()["direct"];
    let attempts = report["storm"]["attempts_by_s"].as_array().unwrap().iter().filter_map(Value::as_u64);
    assert!(Some(attempts.sum()) > report["saved"].as_u64(), "nobody had to retry: {report}");
    assert_eq!([&report["refused"], &report["unanswered"]], [0, 0], "{report}");
}

/// See journal/bugs/kd4-overload-passed-for-a-stall.md. The bar needs 2,500 receipts a second from the one core, beside its refusals.
#[test]
#[ignore = "a known issue, which takes minutes to show"]
#[should_panic(expected = "the backlog stands")]
fn known_issue_kd4_a_tenfold_surge_with_fast_retries_is_worked_off_within_30_s() {
    let report = Site::empty().ok(
        "bench --json --server-cores 1 --rate 1000 --seconds 5 --hour-s 60 --overload --retrying --surge 10 --calm 1",
    );
    let report = &serde_json::from_str::<Value>(&report).unwrap()["direct"];
    assert!(report["recovery_s"].as_u64().is_some_and(|seconds| seconds <= 30), "the backlog stands");
}
