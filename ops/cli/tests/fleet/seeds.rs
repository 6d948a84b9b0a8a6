//! One random fault schedule of each kind, on real processes. `tools/fault-campaign` runs hundreds, and the simulator thousands.

use checker::history::{Event, Reply};

use crate::{
    random::{loses_nothing, run},
    run::Run,
};

/// A stale view led a phone to an offer with no jobs, and the judge wanted that upload's fate.
#[test]
fn seed_5() {
    loses_nothing(5, "");
}

/// A relay adds faults of its own to the seed's, and some of the junk is aimed at the gateway.
fn assert_relay_was_tried(run: &Run) {
    assert_eq!(run.report["relay"], true);
    let faults = run.report["faults"].as_array().unwrap();
    assert!(faults.iter().any(|fault| fault["role"] == "relay" && !fault["fired_s"].is_null()));
}

/// Tokens add faults of the issuer, and attempts to stuff the count.
fn assert_tokens_were_tried(run: &Run) {
    let struck = |node: &String| node == "issuer-1";
    assert!(run.any(|event| matches!(event, Event::Fault(fault) if fault.nodes.iter().any(struck))));
    assert!(run.any(|event| matches!(event, Event::Cheated(_))));
}

#[test]
fn seed_2003_with_tokens_through_a_relay() {
    let run = loses_nothing(2003, "--tokens on --relay on");
    assert_tokens_were_tried(&run);
    assert_relay_was_tried(&run);
}

#[test]
fn a_group_that_loses_most_of_its_disks_says_so_or_counts_everything_and_carries_on() {
    let run = run("--random-faults 1001 --lose-majority");
    assert!(run.any(|event| matches!(event, Event::Fault(fault) if fault.majority_of_disks_lost)));
    run.assert_it_lost_windows_or_counted_everything();
    let last = run.jobs().next().unwrap().releases.last().unwrap().slots;
    assert!(run.any(|event| {
        matches!(event, Event::Asked(asked) if asked.slots == last && matches!(asked.reply, Reply::Released(_)))
    }));
}

/// Besides the seed's own faults, a whole group is rolled back while some phones wait hours to retry.
fn is_rolled_back(seed: u32) {
    let run = run(&format!("--random-faults {seed} --roll-back --tokens on --relay on"));
    assert!(run.any(|event| {
        matches!(event, Event::Fault(fault) if fault.action == "restore-old-disk" && fault.majority_of_disks_lost)
    }));
    assert!(run.count("/releases/released") > 0);
    assert!(run.count("/refused/closed") + run.count("/refused/refused") > 0, "no retry came too late");
}

#[test]
fn seed_3001_with_a_rollback() {
    is_rolled_back(3001);
}
