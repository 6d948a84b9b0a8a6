//! Simulated phones and random faults, judged against each promise. `tools/fault-campaign` runs more seeds.

use std::process::Command;

use checker::history::{Event, Reply};

use crate::{
    random::{loses_nothing, run},
    run::{Run, SMALL, folder_with},
};

const WHOLE: &str = "--tokens on --relay on";

#[test]
fn one_triple_loses_nothing() {
    loses_nothing(5, "--groups 1 --replicas 3");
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
    assert_it_carried_on_after_losing_most_disks(&run("--random-faults 1001 --lose-majority"));
}

#[test]
fn no_release_is_short_when_every_store_is_restored() {
    assert_it_carried_on_after_losing_most_disks(&run(&format!("{WHOLE} --random-faults 3001 --roll-back")));
}

/// See journal/homes.md.
#[test]
#[ignore = "it keeps four cores busy for 80 s"]
fn sixteen_triples_that_share_four_cores_carry_a_load_that_one_does() {
    let fleet = SMALL.replace("phones = 2000", "phones = 60000");
    sixteen_triples_keep_up("4", "150", &format!("phase = [{{ duration_s = 40, rate = 300 }}]\n{fleet}"));
}

/// One triple needs 20 s of the core for this. See journal/bugs/jn14-jn34-jo12-stalls-on-starved-cores.md.
#[test]
#[ignore = "a known issue, which takes two minutes to show"]
#[should_panic(expected = "they fall behind")]
fn known_issue_jn14_sixteen_triples_that_share_a_core_carry_a_load_that_one_does() {
    sixteen_triples_keep_up("1", "90", &format!("phase = [{{ duration_s = 20, rate = 100 }}]\n{SMALL}"));
}

fn sixteen_triples_keep_up(cores: &str, seconds: &str, load: &str) {
    const TIMED_OUT: i32 = 124;
    let folder = folder_with(&format!("days = 0.25\ndrain_s = 10\n{load}"));
    let mut fleet = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/pin"));
    fleet
        .args([cores, "timeout", seconds, env!("CARGO_BIN_EXE_tally")])
        .current_dir(&folder)
        .env("TMPDIR", folder.path());
    fleet.args("fleet --workload w.toml --groups 16 --tokens off --relay off".split(' '));
    let output = fleet.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() != Some(TIMED_OUT), "they fall behind: {said}");
    assert!(output.status.success(), "{said}");
}
