//! Once the roles' tokens are rotated, no old file, old folder or slow request undoes that.

use std::fs;

use deployment::{Role, Service};
use protocol::{Entry, Hash, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use transport::{Bytes, Client, Method, Party, RoleToken};

use crate::{
    running::persist,
    site::PATIENCE,
    stage::{Stage, until_status_blames},
};

fn until_revoked(stage: &Stage, token: &RoleToken, (name, server): (&str, Party), path: &str) {
    let (client, address) =
        (Client::holding(token.shown_to(server)), stage.site.node(name).address(Service::Status));
    stage.runtime.block_on(persist(async || {
        let answer = client.call(Method::GET, &address, path, Bytes::new(), PATIENCE).await?.ok();
        anyhow::ensure!(
            answer.is_err_and(|problem| problem.code == "revoked_token"),
            "{name} answers {path}"
        );
        Ok(())
    }));
}

/// No server restarts after `retire`, so each one's file still has the old tokens.
#[test]
fn every_server_refuses_every_old_token_as_soon_as_it_is_revoked() {
    let stage = Stage::serving("");
    let old = stage.site.deployment().operator_token().unwrap();
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("status");

    let body = encode(&vec![encode(&Entry::Nonce(Hash::of(b"late")))]);
    let (bearer, length) = (old.for_role(Party::Aggregator).shown_to(Party::Ledger), body.len());
    let head =
        format!("Connection: close\r\nAuthorization: Bearer {}\r\nContent-Length: {length}", bearer.reveal());
    let mut slow = stage.runtime.block_on(async {
        let node = stage.site.node("ledger-1");
        let dialer = stage.site.deployment().identity(&node).unwrap().dialer();
        let mut slow = dialer.dial(&node.address(Service::Main)).await.unwrap();
        slow.write_all(format!("POST /v1/entries HTTP/1.1\r\nHost: ledger\r\n{head}\r\n\r\n").as_bytes())
            .await
            .unwrap();
        slow.flush().await.unwrap();
        slow
    });
    stage.insist("role-tokens retire");

    let ledger = ("ledger-1", Party::Ledger);
    for path in ["/v1/registers", "/v1/floor/0", "/v1/config"] {
        until_revoked(&stage, &old, ledger, path);
    }
    // The ledger may have given up on it already.
    let mut answer = String::new();
    _ = stage.runtime.block_on(async {
        slow.write_all(&body).await?;
        slow.flush().await?;
        slow.read_to_string(&mut answer).await
    });
    assert!(!answer.starts_with("HTTP/1.1 200"), "a slow request has outlasted the revocation");

    let servers = [
        ledger,
        ("aggregator-0-1", Party::Aggregator),
        ("front-1", Party::Front),
        ("issuer-1", Party::Issuer),
    ];
    for server in servers {
        for role in servers.map(|(_, role)| role).into_iter().chain([Party::Operator]) {
            until_revoked(&stage, &old.for_role(role), server, "/status");
        }
    }
    stage.check_in();
}

#[test]
fn no_old_copy_retires_the_new_tokens_or_brings_back_the_old() {
    let stage = Stage::serving("");
    let (site, token) = (&stage.site, stage.site.path("tally-local/admin/operator.token"));
    stage.copy("tally-local", "backup");
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("status");
    site.fails("role-tokens retire --dir backup", "is an old copy");

    let new = fs::read(&token).unwrap();
    fs::copy(site.path("backup/admin/operator.token"), &token).unwrap();
    site.fails("role-tokens retire", "is an old copy");
    fs::write(&token, new).unwrap();
    stage.insist("role-tokens retire");
    let update = "machine update backup/machines/aggregator-0-2 --dir tally-local/machines/aggregator-0-2";
    site.fails(update, "is an old copy");
    site.ok("machine update tally-local/machines/aggregator-0-2 --dir backup/machines/aggregator-0-2");
}

#[test]
fn an_operator_who_has_only_revoked_tokens_is_told_so_and_can_rotate_them_again() {
    let stage = Stage::serving("");
    stage.copy("tally-local", "backup");
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("role-tokens retire");
    stage.restore("backup");
    until_status_blames(&stage.site, &["was rotated away", "tally role-tokens add"]);

    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("role-tokens retire");
    stage.insist("token revoke reader");
    stage.recover(|| stage.site.run("status"));
    stage.skip_hours(12);
    stage.check_in();
    stage.insist("status");
}

#[test]
fn a_token_that_is_logged_never_gets_another_role() {
    let stage = Stage::serving("");
    // It cannot print, and so stops where a second command could overtake it.
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(
        !stage
            .site
            .command("token create robot --role reader")
            .stdout(full)
            .output()
            .unwrap()
            .status
            .success()
    );
    stage.site.fails("token create robot --role publisher", "named robot already");
}

#[test]
fn a_rotation_that_begins_again_from_any_copy_still_revokes_the_first_tokens() {
    let stage = Stage::serving("");
    let (first, path) = (
        stage.site.deployment().operator_token().unwrap(),
        stage.site.path("tally-local/admin/operator.token"),
    );
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    let second = stage.site.deployment().operator_token().unwrap();
    fs::write(path, first.reveal()).unwrap();
    ["add", "switch", "add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("role-tokens retire");
    for token in [first, second] {
        until_revoked(&stage, &token, ("ledger-1", Party::Ledger), "/status");
    }
}

#[test]
fn a_node_that_missed_its_restart_and_sends_a_revoked_token_is_not_ready() {
    let stage = Stage::serving("");
    stage.rotate("add");
    stage.insist("role-tokens switch");
    let others = stage
        .cluster
        .present()
        .filter(|it| !it.node().role.is_outside() && it.node().name != "aggregator-0-3");
    others.for_each(|process| process.restart().unwrap());
    stage.insist("role-tokens retire");
    crate::site::eventually(|| {
        let table = String::from_utf8_lossy(&stage.site.output("status").0).into_owned();
        let row = table.lines().find(|row| row.starts_with("aggregator-0-3"));
        if row.is_some_and(|row| row.contains("its own was rotated away")) { Ok(()) } else { Err(table) }
    });
    assert!(!stage.is_ready("aggregator-0-3") && stage.site.run("status").is_err());
    stage.cluster.process("aggregator-0-3").unwrap().restart().unwrap();
    stage.insist("status");
}

const SERVERS: [(&str, Party); 4] = [
    ("ledger-3", Party::Ledger),
    ("aggregator-0-3", Party::Aggregator),
    ("front-1", Party::Front),
    ("issuer-1", Party::Issuer),
];

/// The code of the first answer that the server gives to `token`, which is empty if it is admitted.
fn first_answer(stage: &Stage, token: &RoleToken, (name, server): (&str, Party)) -> String {
    let (client, address) =
        (Client::holding(token.shown_to(server)), stage.site.node(name).address(Service::Status));
    let ask = async || client.call(Method::GET, &address, "/metrics", Bytes::new(), PATIENCE).await;
    stage.runtime.block_on(persist(ask)).ok().err().map(|problem| problem.code).unwrap_or_default()
}

/// With the first operator's token, which has been revoked, and a copy in `backup` from before that.
fn rotated() -> (Stage, RoleToken) {
    let stage = Stage::serving("");
    let old = stage.site.deployment().operator_token().unwrap();
    stage.copy("tally-local", "backup");
    ["add", "switch", "retire"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("status");
    (stage, old)
}

fn restore_machine(stage: &Stage, name: &str) {
    let process = stage.cluster.process(name).unwrap();
    process.kill();
    stage.copy(&format!("backup/machines/{name}"), &format!("tally-local/machines/{name}"));
    process.start().unwrap();
}

#[test]
fn a_machine_with_an_old_file_and_no_log_refuses_revoked_tokens() {
    let (stage, old) = rotated();
    for server in SERVERS.into_iter().rev() {
        restore_machine(&stage, server.0);
        until_revoked(&stage, &old, server, "/metrics");
    }
}

#[test]
#[should_panic(expected = "it admits the revoked token")]
fn known_issue_rs6_a_restored_machine_that_reaches_no_ledger_admits_revoked_tokens() {
    let (stage, old) = rotated();
    stage.cluster.with_role(Role::Ledger).for_each(|replica| replica.kill());
    restore_machine(&stage, SERVERS[1].0);
    assert!(!first_answer(&stage, &old, SERVERS[1]).is_empty(), "it admits the revoked token");
}

/// Gives the command until every replica of the ledger has taken its order.
fn shut_out(stage: &Stage, command: &str) {
    crate::site::eventually(|| match stage.site.run(command) {
        Err(said) if said.contains("is in effect, but is not logged yet, so it rests on 3") => Ok(()),
        said => Err(format!("{said:?}")),
    });
}

#[test]
fn an_engineers_token_is_shut_out_while_two_witnesses_are_down_and_stays_so() {
    let stage = Stage::serving("");
    let stolen = stage.insist("token create notebook --role reader");
    let as_thief = format!("job list --token {}", stolen.trim());
    stage.insist(&as_thief);
    stage.cluster.with_role(Role::Witness).take(2).for_each(|witness| witness.kill());
    shut_out(&stage, "token revoke notebook");
    let forgetful = || stage.cluster.with_role(Role::Ledger).chain(stage.cluster.with_role(Role::Front));
    forgetful().for_each(|process| process.kill());
    forgetful().for_each(|process| process.start().unwrap());
    crate::site::eventually(|| match stage.site.run(&as_thief) {
        Err(said) if said.contains("that token was revoked") => Ok(()),
        said => Err(format!("{said:?}")),
    });

    // Nobody gives the command again.
    stage.start_all();
    let (ledger, hash) = (stage.site.deployment().ledger().unwrap(), Hash::of(stolen.trim().as_bytes()));
    stage.runtime.block_on(persist(async || {
        anyhow::ensure!(ledger.configuration().await?.revoked.contains(&hash), "it is not logged");
        Ok(())
    }));
    stage.insist("job list");
}

#[test]
fn a_replica_whose_revocations_are_damaged_starts_and_the_token_stays_out() {
    let stage = Stage::serving("");
    let stolen = stage.insist("token create notebook --role reader");
    stage.cluster.with_role(Role::Witness).take(2).for_each(|witness| witness.kill());
    shut_out(&stage, "token revoke notebook");
    let replica = stage.cluster.with_role(Role::Ledger).next().unwrap();
    replica.kill();
    let file = replica.data_folder().join("revocations");
    let mut bytes = fs::read(&file).unwrap();
    bytes[0] ^= 2;
    fs::write(&file, bytes).unwrap();

    stage.start_all();
    crate::site::eventually(|| stage.is_ready("ledger-1").then_some(()).ok_or("it is not ready".to_owned()));
    crate::site::eventually(|| match stage.site.run(&format!("job list --token {}", stolen.trim())) {
        Err(said) if said.contains("that token was revoked") => Ok(()),
        said => Err(format!("{said:?}")),
    });
}

#[test]
fn the_roles_tokens_are_rotated_while_two_witnesses_are_down() {
    let stage = Stage::serving("");
    let stolen = stage.site.deployment().operator_token().unwrap();
    stage.cluster.with_role(Role::Witness).take(2).for_each(|witness| witness.kill());
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    shut_out(&stage, "role-tokens retire");
    SERVERS.into_iter().for_each(|server| until_revoked(&stage, &stolen, server, "/status"));
    stage.start_all();
    stage.rotate("retire");
    stage.insist("status");
    stage.check_in();
}

/// As 0a02a54c left it: the log revokes only what the first operator showed the ledger.
fn rotated_by_the_last_release() -> (Stage, RoleToken) {
    let stage = Stage::serving("");
    let old = stage.site.deployment().operator_token().unwrap();
    stage.copy("tally-local", "backup");
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    let (ledger, hash) = (
        stage.site.deployment().ledger().unwrap(),
        Hash::of(old.shown_to(Party::Ledger).reveal().as_bytes()),
    );
    stage.runtime.block_on(persist(async || ledger.edit(|config| _ = config.revoked.insert(hash)).await));
    (stage, old)
}

#[test]
fn the_ledger_refuses_every_token_that_follows_from_a_revoked_operators() {
    let (stage, old) = rotated_by_the_last_release();
    restore_machine(&stage, SERVERS[0].0);
    until_revoked(&stage, &old.for_role(Party::Front), SERVERS[0], "/status");
}

#[test]
#[should_panic(expected = "it admits the retired token")]
fn known_issue_op50_other_roles_cannot_tell_what_the_last_release_retired() {
    let (stage, old) = rotated_by_the_last_release();
    restore_machine(&stage, SERVERS[1].0);
    assert!(!first_answer(&stage, &old, SERVERS[1]).is_empty(), "it admits the retired token");
}

#[test]
fn tokens_are_rotated_after_a_split_and_the_operators_relay_stays_listed() {
    let stage = Stage::serving("");
    let old = stage.site.deployment().operator_token().unwrap();
    stage.insist("group split 2");
    stage.site.fails("group rebuild 10000", "is a shard of group 0");
    let (relays, partners) =
        (stage.site.path("tally-local/public/relays.txt"), "relay.partner.example:443\n");
    fs::write(&relays, partners).unwrap();
    stage.rotate("add");
    stage.rotate("switch");
    stage.insist("role-tokens retire");
    until_revoked(&stage, &old, ("ledger-1", Party::Ledger), "/v1/config");
    assert_eq!(fs::read_to_string(relays).unwrap(), partners);
}
