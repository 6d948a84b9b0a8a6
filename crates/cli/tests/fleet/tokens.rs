//! Anonymous tokens, under load and faults.

use checker::history::Event;

use crate::run::{Run, SMALL, shipped};

#[test]
fn no_token_counts_twice_across_failovers_power_cuts_and_crashes_of_the_issuer() {
    let run = Run::of(&shipped("stuffing.toml"), "--tokens on --groups 2");
    assert_eq!(run.report["tokens"], true);
    assert_eq!(run.victims().len(), 6);
    for (kind, answer) in [
        ("no-token", "refused"),
        ("forged-token", "refused"),
        ("spent-token", "refused"),
        ("second-token", "409"),
    ] {
        assert!(run.count(&format!("/hostile/{kind}/{answer}")) > 0, "{}", run.report["hostile"]);
    }
}

/// Every phone has a turn on each of three days.
#[test]
fn phones_that_fetched_ahead_carry_on_through_a_day_without_the_issuer() {
    let days = r#"
        days = 3
        phase = [{ duration_s = 30, rate = 28 }]
        fault = [{ at_s = 16, action = "kill", role = "issuer", for_s = 12 }]
    "#;
    let run = Run::of(&format!("{}{days}", SMALL.replace("2000", "300")), "--tokens on");
    let find = |pick: fn(&Event) -> Option<u64>| run.events.iter().find_map(pick).unwrap();
    let down_ms = find(|event| if let Event::Fault(fault) = event { Some(fault.at_ms) } else { None });
    let up_ms = find(|event| if let Event::Undone(undone) = event { Some(undone.at_ms) } else { None });
    assert!(run.sealed().filter(|sealed| (down_ms..up_ms).contains(&sealed.at_ms)).count() > 100);
}
