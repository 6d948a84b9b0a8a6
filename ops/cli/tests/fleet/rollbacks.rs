//! All of a group's disks are restored from a backup, while those who could reveal that are out of reach.

use crate::run::{Run, SMALL};

fn run(workload: &str) -> Run {
    run_with("", workload)
}

fn run_with(options: &str, workload: &str) -> Run {
    let small = SMALL.replace("phones = 2000", "phones = 30000").replace("window_h = 2", "window_h = 1");
    Run::of(&format!("{small}\n{workload}"), &format!("--relay on --tokens on {options}"))
}

#[test]
fn f13_a_rollback_while_the_only_front_is_cut_off_is_reported_as_a_loss() {
    let run = run(r#"
        days = 0.2
        phase = [{ duration_s = 48, rate = 40 }]
        fault = [
          { at_s = 7.5, action = "isolate", role = "front", for_s = 20 },
          { at_s = 8, action = "restore-old-disk", role = "aggregator", count = 3, for_s = 1, age_s = 4 },
        ]"#);
    assert!(run.count("/releases/lost") > 0 && run.count("/releases/released") > 0);
}

/// Uploads that were sealed in an outage are retried five hours later. By then their slots have been released, the
/// group has gone back to before the outage, its front has forgotten everything and the ledger is silent.
#[test]
fn f13_retries_for_hours_that_are_out_are_not_told_saved_by_a_group_that_was_rolled_back() {
    let run = run(r#"
        days = 0.5
        drain_s = 15
        phase = [{ duration_s = 48, rate = 60 }]
        retry = { timeout_ms = 500, attempts = 5, backoff_ms = 21000, backoff_max_ms = 21000, jitter = 0.0 }
        fault = [
          { at_s = 12, action = "kill", role = "aggregator", count = 3, for_s = 3 },
          { at_s = 28, action = "restore-old-disk", role = "aggregator", count = 3, for_s = 4, age_s = 17 },
          { at_s = 28.5, action = "kill", role = "front", for_s = 0.5 },
          { at_s = 31.5, action = "pause", role = "ledger", count = 3, for_s = 6 },
        ]"#);
    assert!(run.count("/releases/lost") > 0 && run.count("/releases/released") > 0);
}

/// The wipe loses the hours that were open then. The judge fails the run if the one old disk loses any more.
#[test]
fn p6_one_disk_from_before_the_whole_group_was_wiped_loses_nothing_further() {
    let run = run(r#"
        days = 0.5
        phase = [{ duration_s = 36, rate = 40 }]
        fault = [
          { at_s = 16, action = "wipe-disk", role = "aggregator", count = 3, for_s = 1 },
          { at_s = 26, action = "restore-old-disk", role = "aggregator-follower", for_s = 1, age_s = 11 },
          { at_s = 26.2, action = "kill-all", role = "aggregator", for_s = 1.5 },
        ]"#);
    assert!(run.count("/releases/lost") > 0 && run.count("/releases/released") > 0);
}

/// The rollback loses the hours that were open then. One disk from the history that it abandoned must lose no more.
#[test]
fn p6_one_disk_from_the_history_that_a_rollback_abandoned_loses_nothing_further() {
    return_to_an_abandoned_history("");
}

pub fn return_to_an_abandoned_history(options: &str) {
    let run = run_with(
        options,
        r#"
        days = 0.5
        phase = [{ duration_s = 36, rate = 100 }]
        fault = [
          { at_s = 16, action = "restore-old-disk", role = "aggregator", count = 3, for_s = 1, age_s = 6 },
          { at_s = 26, action = "restore-old-disk", role = "aggregator-follower", for_s = 1, age_s = 11 },
          { at_s = 26.2, action = "kill-all", role = "aggregator", for_s = 1.5 },
        ]"#,
    );
    assert!(run.count("/releases/lost") > 0 && run.count("/releases/released") > 0);
}
