//! A few hundred seeds, and a named test for each bug that the simulator has found.
//!
//! A seed's run changes whenever the code does, so no test relies on one seed. Each plays a kind of round that is aimed
//! at its bug, for enough seeds to catch it.

#[path = "../src/faults/quorums.rs"]
mod quorums;

use std::{process::Command, thread::available_parallelism};

#[test]
fn whole_deployments_keep_their_promises_and_repeat_exactly() {
    passes("1 40 --scenario deployment --repeat-every 10");
}

#[test]
fn storms_lose_nothing_and_repeat_exactly() {
    passes("1 20 --scenario storm --repeat-every 10");
}

#[test]
fn disks_that_are_lost_in_turn_lose_nothing_if_each_server_was_ready() {
    passes("1 12 --scenario storm --round restores-in-turn");
}

#[test]
fn receipts_resume_within_two_seconds_however_a_cut_moves() {
    passes("1 4 --scenario deployment --round moving-cut");
}

#[test]
fn a_long_chain_of_absences_and_one_minority_of_bad_disks_lose_nothing() {
    passes("1 4 --scenario deployment --round long-chain");
}

#[test]
fn receipts_and_releases_go_on_without_one_site() {
    passes("1 4 --scenario deployment --round lost-site");
}

#[test]
fn receipts_go_on_while_the_ledger_is_down_and_nodes_restart() {
    passes("1 3 --scenario deployment --round ledger-down");
}

#[test]
fn receipts_resume_with_no_operator_after_a_power_cut_that_kills_a_node() {
    passes("1 3 --scenario deployment --round fatal-power-cut");
}

#[test]
fn any_number_of_keepers_may_forget_while_most_stores_are_good() {
    passes("1 8 --scenario storm --round forgetful-keepers");
}

#[test]
fn an_empty_keeper_is_not_ready_until_it_has_caught_up() {
    passes("1 8 --scenario storm --round keepers-down");
}

#[test]
fn an_hour_with_no_uploads_is_not_lost_with_an_earlier_checkpoint() {
    passes("1 12 --scenario deployment --round loss-before-a-lull");
}

/// Seed 6 has five nodes, of which two lose their disks.
#[test]
fn counts_and_readiness_wait_for_the_store_that_has_the_last_good_copy() {
    passes("1 8 --scenario storm --round last-good-copy");
}

#[test]
fn a_store_builds_on_no_batch_that_a_failed_sync_left_only_in_the_cache() {
    passes("1 4 --scenario storm --round dropped-writes");
}

#[test]
fn a_proposer_gives_up_a_signed_entry_once_the_witnesses_have_gone_on_without_it() {
    passes("1 12 --scenario storm --round lost-log");
}

#[test]
fn a_store_is_not_ready_while_a_writer_relies_on_what_its_lost_disk_confirmed() {
    passes("1 5 --scenario storm --round stale-confirmation");
}

#[test]
fn a_store_copies_each_mate_only_after_every_other_has_ended_its_puts() {
    passes("1 12 --scenario storm --round hasty-restore");
}

#[test]
fn a_store_that_is_refilled_before_a_segment_is_logged_gets_its_first_batch_back() {
    passes("1 6 --scenario storm --round late-open");
}

#[test]
fn a_slot_that_is_counted_after_a_later_one_leaves_every_release_whole() {
    let output = simulator("run 1 6 --scenario deployment --round uncountable-slot --jobs 6 --verbose");
    assert!(output.ends_with("6 passed, 0 failed\n") && output.contains("after a later slot's"), "{output}");
}

#[test]
fn a_slot_that_ends_each_enclave_as_it_is_closed_holds_up_no_later_one() {
    let output = simulator("run 1 3 --scenario deployment --round fatal-slot --jobs 3 --verbose");
    assert!(output.ends_with("3 passed, 0 failed\n") && output.contains("after a later slot's"), "{output}");
}

#[test]
fn a_draft_that_ends_each_enclave_holds_up_no_later_release() {
    let output = simulator("run 1 3 --scenario deployment --round fatal-draft --jobs 3 --verbose");
    assert!(
        output.ends_with("3 passed, 0 failed\n") && output.contains("ended enclaves and were passed"),
        "{output}"
    );
}

#[test]
fn a_counter_waits_longer_for_stores_that_all_read_slowly() {
    passes("1 3 --scenario deployment --round slow-reads");
}

#[test]
#[ignore = "a known issue, which takes minutes to show"]
#[should_panic(expected = "no release comes while stores read slowly")]
fn known_issue_sr1_a_release_comes_within_two_minutes_though_all_stores_read_slowly() {
    passes("1 20 --scenario deployment --round slow-reads");
}

#[test]
fn a_twin_of_one_node_loses_nothing() {
    passes("1 4 --scenario storm --round twin");
}

#[test]
fn a_store_keeps_all_that_it_has_acknowledged_or_listed() {
    passes("1 40 --scenario store --repeat-every 10");
}

#[test]
fn one_disk_from_an_abandoned_history_loses_nothing_further() {
    passes("1 4 --scenario deployment --round abandoned-disk");
}

#[test]
fn a_deployment_of_several_days_serves_while_its_faults_last() {
    passes("1 3 --scenario long-deployment");
}

#[test]
fn a_cold_start_does_not_wait_for_a_machine_that_lost_power_in_it() {
    passes("1 4 --scenario deployment --round interrupted-cold-start");
}

#[test]
fn a_cold_start_goes_on_although_a_node_cannot_dial_or_its_disk_hangs() {
    passes("1 4 --scenario deployment --round sick-at-a-restart");
}

#[test]
fn a_triple_goes_on_once_its_dead_machines_are_declared_lost_or_replaced() {
    passes("1 4 --scenario deployment --round replaced-machine");
}

#[test]
fn a_triple_serves_and_restarts_while_a_replacement_waits_for_its_endorsers() {
    passes("1 4 --scenario deployment --round unendorsed-chip");
}

#[test]
fn a_loss_of_most_disks_is_reported() {
    passes("1 4 --scenario deployment --round lost-majority");
}

#[test]
fn a_triple_serves_and_restarts_while_a_minority_stays_sick() {
    passes("1 4 --scenario long-deployment --round sick-minority");
}

#[test]
fn a_node_whose_refills_are_slow_catches_up_while_writes_go_on() {
    passes("1 4 --scenario long-deployment --round slow-restore");
}

#[test]
fn an_upgrade_with_tokens_meets_traffic_and_keeps_the_promises() {
    let output = simulator("run 1 2 --scenario upgrade --verbose");
    assert!(output.ends_with("2 passed, 0 failed\n") && output.contains("from the new build"), "{output}");
}

#[test]
fn a_replay_with_its_log_is_the_same_run_and_another_seed_is_not() {
    let fingerprint = |arguments| {
        let output = simulator(arguments);
        let (_, rest) = output.rsplit_once("fingerprint ").expect("a verdict has a fingerprint");
        (rest[..16].to_owned(), output.lines().count())
    };
    let (quiet, logged) = (fingerprint("replay 2 --quiet"), fingerprint("replay 2 --log node=debug"));
    assert_eq!(quiet.0, logged.0);
    assert!(quiet.1 == 1 && logged.1 > 100);
    assert_ne!(quiet.0, fingerprint("replay 4 --quiet").0);
}

/// Which waiter such a lock wakes depends on its address, so about one deployment in 60 would not repeat.
#[test]
fn the_simulator_links_no_lock_whose_fairness_depends_on_addresses() {
    let program = std::fs::read(env!("CARGO_BIN_EXE_simulator")).unwrap();
    // Its panics name its source files.
    assert!(!String::from_utf8_lossy(&program).contains("/parking_lot_core-"), "it links parking_lot");
}

fn passes(arguments: &str) {
    // These tests run side by side, and a deployment takes some 200 MB.
    let jobs = available_parallelism().map_or(1, usize::from).min(8);
    let output = simulator(&format!("run {arguments} --jobs {jobs}"));
    assert!(
        output.ends_with(" passed, 0 failed\n"),
        "{output}\nTo see a seed's log: simulator replay SEED, with the --scenario and --round of `{arguments}`"
    );
}

fn simulator(arguments: &str) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_simulator")).args(arguments.split(' ')).output().unwrap();
    String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned()
}
