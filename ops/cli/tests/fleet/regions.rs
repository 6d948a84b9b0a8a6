//! The loss of a whole region.

use checker::history::{Answer, Event};

use crate::run::{Run, SMALL};

/// The clock stays within one hour until the last check-in has ended, so none can be too late.
#[test]
fn a_region_is_lost_and_returns_empty_and_every_check_in_is_counted_once() {
    let workload = r#"
        days = 0.003
        drain_s = 180
        between_sites_ms = 10
        ledger = { history = 0 }
        retry = { attempts = 1000, timeout_ms = 10000, failover_ms = 3000 }
        phase = [{ duration_s = 27, rate = 10 }]
        fault = [{ at_s = 3, action = "wipe-disk", role = "site", site = 2, for_s = 20 }]
    "#;
    let run = Run::of(&format!("{SMALL}{workload}"), "--fronts 3");
    assert_eq!(
        run.victims(),
        [["aggregator-0-2", "front-2", "issuer-2", "ledger-2", "relay-2", "witness-2"]]
    );
    let undone = run.events.iter().find_map(|it| if let Event::Undone(it) = it { Some(it) } else { None });
    let away = undone.map(|it| it.began_ms..it.at_ms).unwrap();
    let saved_meanwhile = |event: &Event| matches!(event, Event::Attempt(it) if it.answer == Answer::Saved && away.start < it.sent_ms && it.done_ms < away.end);
    assert!(run.any(saved_meanwhile), "receipts waited for the region");
    assert_eq!(run.count("/acknowledged"), run.count("/offered"));
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
    assert_eq!(run.report["judgement"]["excused"].as_array().map(Vec::len), Some(0));
    run.assert_it_lost_windows_or_counted_everything();
}
