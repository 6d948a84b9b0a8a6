//! Most disks are lost while releases are overdue. A first fault holds those up, so the backlog is there on any machine.

use checker::history::{Event, GRACE_SECONDS, Reply, SLOT_SECONDS};

use crate::run::{Run, SMALL, folder_with, plain_unless};

/// One replica keeps time, so slots close, but no release can be stored.
const NOTHING_IS_STORED: &str = r#"{ at_s = 10, action = "kill", role = "ledger", count = 2, for_s = 8 }"#;
const NOTHING_IS_DRAWN: &str =
    r#"{ at_s = 10, action = "pause", role = "aggregator", count = 3, for_s = 8 }"#;

/// An hour lasts 1.5 s. Releases come until `hold` begins, and the disks of `role` are lost four hours later.
fn workload(hold: &str, action: &str, role: &str) -> String {
    let count = if role == "all" { "" } else { "count = 3," };
    format!(
        r#"paced_s = 10
        {SMALL}
        days = 0.75
        drain_s = 15
        phase = [{{ duration_s = 27, rate = 40 }}]
        analysts = {{ rate = 5 }}
        fault = [{hold}, {{ at_s = 16, action = "{action}", role = "{role}", {count} for_s = 1, age_s = 13 }}]"#
    )
}

/// Some release had been due for an hour when the disks were lost, and nobody had its answer.
fn assert_a_backlog_was_struck(run: &Run) {
    let lost_ms = run.events.iter().find_map(|event| match event {
        Event::Fault(fault) if fault.majority_of_disks_lost => Some(fault.at_ms),
        _ => None,
    });
    let lost_ms = lost_ms.expect("no majority was lost");
    let clocks = run.events.iter().filter_map(|event| match event {
        Event::Clock(clock) if clock.at_ms <= lost_ms => Some(clock),
        _ => None,
    });
    let clock = clocks.max_by_key(|clock| clock.at_ms).unwrap();
    let time = clock.time as f64 + (lost_ms - clock.at_ms) as f64 / 1000.0 * clock.speed;
    let is_answered = |release| {
        run.any(|event| {
            matches!(event, Event::Asked(it) if (it.job, it.slots) == release && it.done_ms < lost_ms
                && !matches!(it.reply, Reply::Pending | Reply::Failed(_)))
        })
    };
    let releases = run.jobs().flat_map(|job| job.releases.iter().map(|terms| (job.job, terms.slots)));
    let mut overdue =
        releases.filter(|(_, slots)| u64::from(slots.end + 1) * SLOT_SECONDS + GRACE_SECONDS <= time as u64);
    assert!(!overdue.all(is_answered), "no release was overdue");
}

fn wipe_with_unstored_releases(count: u32) -> Run {
    let workload = workload(NOTHING_IS_STORED, "wipe-disk", "aggregator");
    let run = Run::of(&workload.replace("count = 3,", &format!("count = {count},")), &plain_unless(""));
    assert_a_backlog_was_struck(&run);
    assert!(run.count("/releases/released") > 0);
    run
}

#[test]
fn a_triple_loses_its_disks_with_releases_that_it_could_not_store() {
    assert!(wipe_with_unstored_releases(3).count("/releases/lost") > 0);
}

/// The third node may have a copy of everything.
#[test]
fn two_nodes_lose_their_disks_with_releases_that_they_could_not_store() {
    wipe_with_unstored_releases(2).assert_it_lost_windows_or_counted_everything();
}

#[test]
fn a_ledger_that_is_rolled_back_loses_no_overdue_release() {
    let run = Run::of(&workload(NOTHING_IS_DRAWN, "restore-old-disk", "ledger"), &plain_unless("--fronts 2"));
    assert_a_backlog_was_struck(&run);
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn a_ledger_that_is_wiped_as_the_only_front_restarts_loses_no_overdue_release() {
    let hold = format!(r#"{NOTHING_IS_DRAWN}, {{ at_s = 16, action = "kill", role = "front", for_s = 1 }}"#);
    let run = Run::of(&workload(&hold, "wipe-disk", "ledger"), &plain_unless(""));
    assert_a_backlog_was_struck(&run);
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn no_overdue_release_is_wrong_once_every_disk_is_wiped() {
    let run = Run::beyond_repair(folder_with(&workload(NOTHING_IS_DRAWN, "wipe-disk", "all")).path());
    assert_a_backlog_was_struck(&run);
    assert!(run.count("/releases/pending") > 0);
}
