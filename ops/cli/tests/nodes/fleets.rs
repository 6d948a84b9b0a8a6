//! Simulated phones and random faults, judged against each promise. `tools/fault-campaign` runs more seeds.

use checker::history::{Event, Reply};

use crate::{
    random::{loses_nothing, run},
    run::Run,
};

const WHOLE: &str = "--core segments --tokens on --relay on";

#[test]
fn one_triple_loses_nothing() {
    loses_nothing(5, "--core segments --groups 1 --replicas 3");
}

#[test]
fn two_triples_lose_nothing_and_count_a_token_once_a_day() {
    let run = loses_nothing(2003, &format!("{WHOLE} --groups 2"));
    assert!(run.any(|event| matches!(event, Event::Cheated(_))));
}

fn assert_it_carried_on_after_losing_most_disks(run: &Run) {
    assert!(run.any(|event| matches!(event, Event::Fault(fault) if fault.majority_of_disks_lost)));
    let last = run.jobs().next().unwrap().releases.last().unwrap().slots;
    assert!(run.any(|event| {
        matches!(event, Event::Asked(asked) if asked.slots == last && matches!(asked.reply, Reply::Released(_)))
    }));
}

#[test]
fn no_release_is_short_when_most_stores_are_wiped() {
    assert_it_carried_on_after_losing_most_disks(&run(
        "--core segments --random-faults 1001 --lose-majority",
    ));
}

#[test]
fn no_release_is_short_when_every_store_is_restored() {
    assert_it_carried_on_after_losing_most_disks(&run(&format!("{WHOLE} --random-faults 3001 --roll-back")));
}
