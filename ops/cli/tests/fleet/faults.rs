//! Every action and role.

use checker::history::{Event, Reply};

use crate::run::{Run, SMALL, folder_with, plain_unless};

fn workload(faults: &str) -> String {
    let phases =
        "days = 0.5\ndrain_s = 15\nphase = [{ duration_s = 18, rate = 40 }]\nanalysts = { rate = 5 }";
    format!("{SMALL}\n{phases}\nfault = [{faults}]")
}

fn run(faults: &str, options: &str) -> Run {
    Run::of(&workload(faults), &plain_unless(options))
}

/// For faults that lose disks. Until `first_s` the clock waits for the servers, so that there are uploads and releases to lose.
fn paced_until(first_s: u32, faults: &str) -> String {
    format!("paced_s = {first_s}\n{}", workload(faults))
}

fn sizes(run: &Run) -> Vec<usize> {
    run.victims().iter().map(Vec::len).collect()
}

fn lost_a_majority(run: &Run) -> bool {
    run.any(|event| matches!(event, Event::Fault(fault) if fault.majority_of_disks_lost))
}

/// The judge must have listed each release that was reported lost, and must not excuse the run's last one.
fn assert_only_what_was_held_is_excused(run: &Run) {
    let excused = run.report["judgement"]["excused"].as_array().unwrap();
    let lost = excused.iter().filter(|what| what.as_str().unwrap().contains("was reported lost"));
    assert_eq!(lost.count() as u64, run.count("/releases/lost"));

    let last = run.jobs().next().unwrap().releases.last().unwrap().slots;
    let broken = run.broken_once_edited(|event| match event {
        Event::Asked(asked) if asked.slots == last => asked.reply = Reply::Lost,
        _ => {}
    });
    assert!(broken.contains_key("releases-arrive"), "a release from after the loss was excused");
}

#[test]
fn nodes_are_killed_and_paused() {
    let run = run(
        r#"{ at_s = 1, action = "kill", role = "aggregator-leader", for_s = 2 },
        { at_s = 2, action = "pause", role = "ledger-leader", for_s = 2 },
        { at_s = 3, action = "kill", role = "witness", for_s = 1000 },
        { at_s = 5, action = "kill", role = "front", for_s = 2 },
        { at_s = 6, action = "kill", role = "ledger-follower", for_s = 1 },
        { at_s = 7, action = "kill", role = "aggregator-leader", for_s = 1, when = "release" },
        { at_s = 13, action = "pause", role = "aggregator-follower", count = 2, for_s = 2 },"#,
        "--fronts 2 --replicas 5",
    );
    assert_eq!(sizes(&run), [1, 1, 1, 1, 1, 1, 2]);
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn nodes_are_cut_off() {
    let run = run(
        r#"{ at_s = 1, action = "isolate", role = "aggregator-leader", for_s = 3 },
        { at_s = 3, action = "isolate", role = "ledger-leader", for_s = 3 },
        { at_s = 7, action = "isolate", role = "witness", count = 2, for_s = 2 },
        { at_s = 10, action = "isolate", role = "aggregator", count = 2, for_s = 3 },
        { at_s = 14, action = "isolate", role = "front", for_s = 3 },"#,
        "",
    );
    assert_eq!(sizes(&run), [1, 1, 2, 2, 1]);
    assert!(run.count("/promises/P5/checked") > 0);
    assert!(run.count("/longest_stall_ms") >= 2000, "receipts came without a quorum, or a front's help");
}

#[test]
fn nodes_return_with_empty_and_old_disks() {
    let run = run(
        r#"{ at_s = 2, action = "wipe-disk", role = "aggregator-leader", for_s = 1 },
        { at_s = 3, action = "restore-old-disk", role = "ledger-leader", for_s = 1, age_s = 2 },
        { at_s = 5, action = "wipe-disk", role = "witness", for_s = 1 },
        { at_s = 13, action = "restore-old-disk", role = "aggregator", for_s = 1, age_s = 12 },
        { at_s = 14, action = "wipe-disk", role = "ledger", for_s = 1 },"#,
        "",
    );
    assert_eq!(sizes(&run), [1; 5]);
    assert!(run.count("/promises/P6/checked") > 0);
}

#[test]
fn everything_is_killed_at_once() {
    let run = run(
        r#"{ at_s = 2, action = "kill-all", role = "aggregator", for_s = 1 },
        { at_s = 6, action = "kill-all", role = "ledger", for_s = 1 },
        { at_s = 10, action = "pause", role = "all", for_s = 3 },
        { at_s = 11, action = "kill-all", role = "all", for_s = 1 },"#,
        "",
    );
    assert_eq!(sizes(&run), [3, 3, 11, 11]);
    assert!(!lost_a_majority(&run));
    assert_eq!(run.count("/releases/lost"), 0);
}

#[test]
fn power_cuts_under_load_lose_every_unsynced_write_and_no_upload() {
    let faults = r#"{ at_s = 2, action = "kill-all", role = "all", for_s = 0.1 },
        { at_s = 6, action = "kill-all", role = "aggregator", for_s = 0.1 },
        { at_s = 9, action = "kill-all", role = "all", for_s = 0.1 },
        { at_s = 12, action = "kill-all", role = "ledger", for_s = 0.1 },
        { at_s = 15, action = "kill-all", role = "all", for_s = 0.1 },"#;
    let workload = format!("kills_lose_unsynced = true\n{}", workload(faults));
    let run = Run::of(&workload, "--tokens on --relay on --rate-scale 2");
    assert_eq!(sizes(&run), [13, 3, 13, 3, 13]);
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn a_lost_majority_loses_windows_and_releases_nothing_wrong() {
    let fault = r#"{ at_s = 8, action = "wipe-disk", role = "aggregator", count = 3, for_s = 1 }"#;
    let run = Run::of(&paced_until(8, fault), &plain_unless(""));
    assert!(lost_a_majority(&run));
    assert!(run.any(|event| matches!(event, Event::Fault(fault) if fault.groups_lost == [0])));
    assert!(run.count("/releases/lost") > 0);
    assert_only_what_was_held_is_excused(&run);
}

#[test]
fn two_nodes_of_three_that_return_empty_lose_windows_or_count_everything() {
    wipe_two_of_three("").assert_it_lost_windows_or_counted_everything();
}

pub fn wipe_two_of_three(options: &str) -> Run {
    let fault =
        r#"{ at_s = 8, when = "settled", action = "wipe-disk", role = "aggregator", count = 2, for_s = 1 }"#;
    let run = Run::of(&paced_until(8, fault), &plain_unless(options));
    assert!(lost_a_majority(&run));
    run
}

#[test]
fn a_rollback_of_every_disk_with_no_close_in_between_is_reported_as_a_loss() {
    // No slot is due to close before 25 s. The last one is after the loss, and gives the judge totals to check.
    let phases = "days = 0.1\nphase = [{ duration_s = 30, rate = 40 }]";
    let fault =
        r#"{ at_s = 10, action = "restore-old-disk", role = "aggregator", count = 3, for_s = 1, age_s = 4 }"#;
    let small = SMALL.replace("phones = 2000", "phones = 20000");
    let run = Run::of(&format!("{small}\n{phases}\nfault = [{fault}]"), &plain_unless(""));
    assert_eq!(sizes(&run), [3]);
    assert!(run.count("/releases/lost") > 0 && run.count("/releases/released") > 0);
}

#[test]
fn a_ledger_whose_disks_are_all_old_or_empty_refills_itself_and_carries_on() {
    for action in ["restore-old-disk", "wipe-disk"] {
        let fault = format!(
            r#"{{ at_s = 10, action = "{action}", role = "ledger", count = 3, for_s = 1, age_s = 7 }}"#
        );
        let run = Run::of(&paced_until(10, &fault), &plain_unless("--fronts 2"));
        assert!(lost_a_majority(&run));
        assert!(run.count("/releases/released") > run.count("/releases/lost"));
        assert!(run.count("/cohorts/released") > 0 && run.count("/error/numbers") > 0);
        assert_only_what_was_held_is_excused(&run);
    }
}

#[test]
fn a_ledger_is_refilled_and_loses_no_served_release_though_the_only_front_has_restarted() {
    let faults = r#"{ at_s = 10, action = "kill", role = "front", for_s = 1 },
        { at_s = 10, action = "wipe-disk", role = "ledger", count = 3, for_s = 1 },"#;
    let run = Run::of(&paced_until(10, faults), &plain_unless(""));
    assert!(lost_a_majority(&run));
    assert!(run.count("/releases/released") > run.count("/releases/lost"));
}

#[test]
fn with_every_disk_of_every_server_wiped_releases_are_refused_and_none_is_wrong() {
    let folder =
        folder_with(&paced_until(10, r#"{ at_s = 10, action = "wipe-disk", role = "all", for_s = 1 }"#));
    let run = Run::beyond_repair(folder.path());
    assert!(run.count("/releases/pending") > 0);
    let excused = run.report["judgement"]["excused"].as_array().unwrap();
    assert!(excused.len() as u64 >= run.count("/releases/pending"));
}
