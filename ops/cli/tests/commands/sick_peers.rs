//! One machine of three has an old or damaged file. The others serve, and `tally status` names it.

use std::fs;

use crate::stage::{Stage, until_status_blames};

#[test]
fn phones_and_the_operator_go_round_the_first_replicas_when_those_have_retired_tokens() {
    let stage = Stage::serving("");
    let backups = [("ledger-1", "ledger.toml"), ("aggregator-0-1", "node.json")]
        .map(|(name, file)| (name, file, fs::read_to_string(stage.file(name, file)).unwrap()));
    ["add", "switch", "retire"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("status");
    backups.iter().for_each(|(name, file, text)| stage.restart_with(name, file, text));
    until_status_blames(&stage.site, &["ledger-1, aggregator-0-1", "tally machine update"]);

    // A process that starts tries the first replica first.
    for name in ["ledger-2", "ledger-3", "front-1", "issuer-1"] {
        stage.cluster.process(name).unwrap().restart().unwrap();
    }
    stage.insist("token revoke publisher");
    (0..4).for_each(|_| stage.skip_hours(12));
    stage.check_in();
    assert!(!stage.is_ready("ledger-1"));
}

#[test]
fn a_front_that_cannot_ask_the_ledger_calls_no_token_wrong() {
    let stage = Stage::serving("");
    stage.insist("job list");
    stage.cluster.with_role(deployment::Role::Ledger).for_each(|replica| replica.kill());
    stage.site.fails("job list --token one-that-was-made-a-moment-ago", "HTTP 503");
}
