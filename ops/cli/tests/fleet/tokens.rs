//! Anonymous tokens, under load and faults.

use std::collections::BTreeSet;

use checker::history::{Answer, Event, SLOTS_PER_DAY};

use crate::run::{Run, SMALL, shipped};

#[test]
fn no_token_counts_twice_across_failovers_power_cuts_and_crashes_of_the_issuer() {
    let run = Run::of(&shipped("stuffing.toml"), "--relay off --groups 2");
    assert_eq!(run.report["tokens"], true);
    assert_eq!(run.victims().len(), 6);
    for (kind, answer) in [
        ("no-token", "refused"),
        ("forged-token", "refused"),
        ("spent-token", "refused"),
        // The judge has checked that only one of a token's uploads counts.
        ("spent-token", "saved"),
        ("second-token", "409"),
    ] {
        assert!(run.count(&format!("/hostile/{kind}/{answer}")) > 0, "{}", run.report["hostile"]);
    }
}

/// Every phone has a turn on each of three days, and needs another token for each.
#[test]
fn phones_that_fetched_ahead_carry_on_through_a_day_without_the_issuer() {
    let days = r#"
        days = 3
        phase = [{ duration_s = 30, rate = 28 }]
        fault = [{ at_s = 16, action = "kill", role = "issuer", for_s = 12 }]
    "#;
    let run = Run::of(&format!("{}{days}", SMALL.replace("2000", "300")), "--relay off --days-per-token 1");
    let find = |pick: fn(&Event) -> Option<u64>| run.events.iter().find_map(pick).unwrap();
    let down_ms = find(|event| if let Event::Fault(fault) = event { Some(fault.at_ms) } else { None });
    let up_ms = find(|event| if let Event::Undone(undone) = event { Some(undone.at_ms) } else { None });
    assert_eq!(run.victims(), [["issuer-1"]]);
    assert_eq!(run.count("/refused/refused"), 0);

    let (mut stock, mut saved) = (BTreeSet::new(), BTreeSet::new());
    for event in &run.events {
        match event {
            Event::Issued(it) if it.sent_ms <= down_ms => _ = stock.insert((it.account, it.day)),
            Event::Attempt(it) if it.answer == Answer::Saved && it.done_ms < up_ms => {
                _ = saved.insert(it.serial)
            }
            _ => {}
        }
    }
    let first_day = run.jobs().next().unwrap().slots.start / SLOTS_PER_DAY;
    let holds = |phone: u64, day: u32| stock.contains(&(phone, day));
    let is_stocked = |phone: &u64| (first_day..first_day + 3).all(|day| holds(*phone, day));
    // A phone has at most three turns. Unless the machine is too slow for its first, it lacks a token in none.
    let unstocked = 300 - (0..300).filter(is_stocked).count() as u64;
    assert!(run.count("/refused/no-token") <= 3 * unstocked, "{}", run.report["refused"]);

    // Those that were sealed and saved with the issuer down, under a token from before.
    let carried_on = run.sealed().filter(|sealed| sealed.at_ms > down_ms && saved.contains(&sealed.serial));
    let days: Vec<_> = (carried_on
        .map(|sealed| (u64::from(sealed.phone.unwrap()), sealed.slot / SLOTS_PER_DAY)))
    .filter(|(phone, day)| holds(*phone, *day))
    .map(|(_, day)| day)
    .collect();
    assert!(days.len() > 100, "{days:?}");
    // The third day began without it.
    assert!(days.iter().filter(|day| **day == first_day + 2).count() > 50, "{days:?}");
}
