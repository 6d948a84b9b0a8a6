//! A long outage of every aggregator loses no phone's day.

use checker::history::Event;

use crate::run::{Run, shipped};

#[test]
fn f14_check_ins_begun_in_a_six_hour_outage_across_midnight_are_saved_and_counted() {
    let run = Run::of(&shipped("six-hour-outage.toml"), "--relay on --tokens on --rate-scale 0.5");
    assert!(run.count("/longest_stall_ms") >= 23_000);
    let (offered, saved) = (run.count("/phases/1/offered"), run.count("/phases/1/acknowledged"));
    assert!(offered > 500 && 1000 * saved >= 999 * offered, "{saved} of {offered} were saved");
    // The judge has checked that each of them is in every release, and no release is missing.
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));

    // Phones went on sealing, on both sides of midnight.
    let struck = |event: &Event| if let Event::Fault(fault) = event { Some(fault.at_ms) } else { None };
    let struck_ms = run.events.iter().find_map(struck).unwrap();
    let during = || run.sealed().filter(|sealed| (struck_ms..struck_ms + 23_000).contains(&sealed.at_ms));
    assert!([21, 23, 0, 2].iter().all(|hour| during().any(|sealed| sealed.slot % 24 == *hour)));
}
