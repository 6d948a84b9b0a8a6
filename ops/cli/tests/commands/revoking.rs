//! Once the roles' tokens are rotated, no old file, old folder or slow request undoes that.

use std::fs;

use deployment::Service;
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
fn assert_every_server_refuses_every_old_token(core: &str) {
    let stage = Stage::serving(&format!("--core {core}"));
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
        let (mut slow, _) = dialer.dial(&node.address(Service::Main)).await.unwrap();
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
fn every_server_refuses_every_old_token_as_soon_as_it_is_revoked() {
    assert_every_server_refuses_every_old_token("raft");
}

#[test]
fn nodes_do_so_too() {
    assert_every_server_refuses_every_old_token("segments");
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
    // The hours that have begun when the group is back are lost.
    stage.insist("status");
    stage.skip_hours(12);
    stage.check_in();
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
fn a_follower_that_missed_its_restart_and_sends_a_revoked_token_is_not_ready() {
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
        if table.contains("its own was rotated away") { Ok(()) } else { Err(table) }
    });
    assert!(!stage.is_ready("aggregator-0-3") && stage.site.run("status").is_err());
    stage.cluster.process("aggregator-0-3").unwrap().restart().unwrap();
    stage.insist("status");
}
