//! A long outage of every aggregator loses no phone's day.

use checker::history::Event;

use crate::run::{Run, SMALL, shipped};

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

#[test]
fn f14_slots_also_wait_while_the_only_relay_is_down() {
    // The aggregators are down from 01:00 until 03:00, and the relay from just before then until 06:00.
    let workload = r#"
        days = 0.35
        drain_s = 15
        phase = [{ duration_s = 4, rate = 10 }, { duration_s = 7, rate = 40 }, { duration_s = 22.6, rate = 10 }]
        retry = { attempts = 1000, backoff_ms = 2500, backoff_max_ms = 2500, jitter = 0.2 }
        fault = [
          { at_s = 4, action = "kill-all", role = "aggregator", for_s = 8 },
          { at_s = 11, action = "kill-all", role = "relay", for_s = 13 },
        ]"#;
    let small = SMALL.replace("phones = 2000", "phones = 20000");
    let run = Run::of(&format!("{small}\n{workload}"), "--relay on --tokens on");
    assert!(run.count("/phases/1/offered") > 200);
    assert_eq!(run.count("/refused/closed") + run.count("/refused/refused"), 0);
}
