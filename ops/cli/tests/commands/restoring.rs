//! The operator's disks go back to a backup from before some change. The witnesses remember it, and service comes back.

use std::fs;

use deployment::Loopback;

use crate::stage::{Stage, until_status_blames};

#[test]
fn a_group_that_is_in_no_backup_is_rebuilt_and_its_slots_close() {
    let stage = Stage::serving("--tokens off");
    stage.copy("tally-local", "backup");
    stage.insist("job create @examples/jobs/warnings-by-region.sql");
    let mut adding = stage.site.start("group add");
    adding.wait_for("Waiting");
    stage.start_all();
    assert!(adding.ended().success());
    stage.insist("group drain 0");

    stage.restore("backup");
    until_status_blames(&stage.site, &["tally group rebuild 1"]);
    stage.insist("build publish --commit abc123");
    stage.insist("group rebuild 1");
    stage.start_all();
    for _ in 0..12 {
        stage.skip_hours(18);
        stage.insist("status");
    }
    stage.insist("group remove 0");
}

#[test]
fn a_backup_from_before_both_a_new_group_and_a_rotation_is_rotated_and_then_rebuilt() {
    let stage = Stage::serving("--tokens off");
    stage.copy("tally-local", "backup");
    let mut adding = stage.site.start("group add");
    adding.wait_for("Waiting");
    stage.start_all();
    assert!(adding.ended().success());
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("role-tokens retire");

    stage.restore("backup");
    until_status_blames(&stage.site, &["was rotated away"]);
    ["add", "switch"].into_iter().for_each(|step| stage.rotate(step));
    stage.insist("build publish --commit abc123");
    stage.insist("group rebuild 1");
    stage.start_all();
    stage.insist("role-tokens retire");
    stage.recover(|| stage.site.run("status"));
}

#[test]
fn a_removed_triple_that_a_restore_brings_back_holds_up_no_giving_up() {
    let stage = Stage::serving("--tokens off --groups 2");
    stage.copy("tally-local", "backup");
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, days = 1, releases = '1h', start = 'next hour') \
               COUNT(*) AS uploads FROM check_ins";
    fs::write(stage.site.path("hourly.sql"), sql).unwrap();
    stage.insist("job create hourly.sql");
    stage.skip_hours(8);
    stage.insist("status");
    stage.insist("group drain 0");
    for _ in 0..12 {
        stage.skip_hours(18);
        stage.insist("status");
    }
    stage.insist("group remove 0");

    stage.restore("backup");
    stage.insist("build publish --commit abc123");
    let removed = stage.cluster.present().filter(|it| it.node().group == Some(protocol::GroupId(0)));
    removed.for_each(deployment::Process::kill);
    stage.insist("release give-up");
    stage.insist("group remove 0");
    stage.recover(|| stage.site.run("status"));
}

#[test]
fn a_group_that_is_in_no_backup_is_named_before_its_first_day() {
    let stage = Stage::serving("");
    stage.copy("tally-local", "backup");
    let mut adding = stage.site.start("group add");
    adding.wait_for("Waiting");
    stage.start_all();
    assert!(adding.ended().success());
    stage.restore("backup");
    until_status_blames(&stage.site, &["tally group rebuild 1"]);
}

#[test]
fn a_backup_from_the_middle_of_a_rotation_can_be_rotated_again() {
    let stage = Stage::serving("--tokens off");
    let finish = || {
        stage.rotate("switch");
        stage.insist("role-tokens retire");
    };
    stage.rotate("add");
    stage.copy("tally-local", "backup");
    finish();
    stage.rotate("add");
    finish();

    stage.restore("backup");
    until_status_blames(&stage.site, &["was rotated away"]);
    stage.rotate("add");
    finish();
}

#[test]
fn a_gateway_key_that_is_lost_leaves_the_offers_though_its_successor_must_wait() {
    let stage = Stage::serving("");
    let change_key = || {
        stage.insist("gateway add");
        stage.cluster.process("front-1").unwrap().restart().unwrap();
        stage.insist("gateway offer");
    };
    stage.copy("tally-local", "backup");
    change_key();
    stage.restore("backup");
    until_status_blames(&stage.site, &["lacks the gateway key"]);
    change_key();
    stage.recover(|| stage.site.run("status"));
}

#[test]
fn an_old_copy_of_the_folder_undoes_no_move() {
    let (stage, elsewhere) = (Stage::serving(""), Loopback::reserve().unwrap());
    stage.copy("tally-local", "backup");
    stage.site.ok(&format!("machine replace relay-1 --address {}", elsewhere.address()));
    let another = format!("machine replace issuer-1 --address {}", elsewhere.address());
    for line in [&another, "status"] {
        stage.site.fails(&format!("{line} --dir backup"), "relay-1 has moved to");
    }
    stage.site.ok(&another);
}

#[test]
fn an_old_copy_of_the_folder_brings_back_no_lost_node() {
    let (stage, elsewhere) = (Stage::serving(""), Loopback::reserve().unwrap());
    stage.copy("tally-local", "backup");
    let node = stage.cluster.process("aggregator-0-3").unwrap();
    node.kill();
    stage.insist("machine lost aggregator-0-3");
    stage.site.ok(&format!("machine replace relay-1 --address {} --dir backup", elsewhere.address()));
    node.start().unwrap();
    stage.site.wait_for_row("status --dir backup", "tally machine replace aggregator-0-3");
    let config = stage.runtime.block_on(stage.site.deployment().configuration()).unwrap();
    assert_eq!(config.document.lost_nodes, [3].into());
}

#[test]
fn a_line_that_leads_to_a_proxy_is_no_sign_of_an_old_copy() {
    let stage = Stage::serving("");
    let line = format!(
        "{} {}:1\n",
        stage.site.node("witness-1").address(deployment::Service::Main),
        stage.site.loopback.address()
    );
    fs::write(stage.file("witness-1", "moves.txt"), line).unwrap();
    stage.cluster.process("issuer-1").unwrap().kill();
    let elsewhere = Loopback::reserve().unwrap();
    stage.insist(&format!("machine replace issuer-1 --address {}", elsewhere.address()));
}

/// The job in `towns.sql` has a list that is too long for its entry.
fn stage_with_towns() -> Stage {
    let stage = Stage::serving("");
    let names = Vec::from_iter((0..5000).map(|number| format!("a-town-of-the-number-{number}")));
    let column = format!("\n[[column]]\nname = 'town'\nof = 'phone'\noptional = true\nvalues = {names:?}\n");
    fs::write(stage.site.path("schema.toml"), stage.insist("schema show") + &column).unwrap();
    stage.insist("schema apply schema.toml");
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.5, days = 14, start = '2030-01-02') town FROM warnings \
               WHERE town IS NOT NULL GROUP BY town";
    fs::write(stage.site.path("towns.sql"), sql).unwrap();
    stage
}

#[test]
fn a_list_that_only_one_proposer_cannot_store_is_not_lost() {
    let stage = stage_with_towns();
    let folder = stage.cluster.process("ledger-1").unwrap().data_folder();
    fs::rename(folder.join("public"), folder.join("gone")).unwrap();
    fs::write(folder.join("public"), "").unwrap();
    stage.insist("job create towns.sql");
    until_status_blames(&stage.site, &["cannot store blobs"]);
    for _ in 0..3 {
        std::thread::sleep(std::time::Duration::from_secs(1));
        let report = String::from_utf8(stage.site.output("status --json").0).unwrap();
        assert!(!report.contains("lacks a list"), "{report}");
    }
}

#[test]
fn a_job_whose_list_is_lost_is_left_out_and_named_until_it_is_created_again() {
    let stage = stage_with_towns();
    stage.copy("tally-local", "backup");
    stage.insist("job create towns.sql");

    stage.restore("backup");
    stage.skip_hours(13);
    until_status_blames(&stage.site, &["towns", "tally job create"]);
    stage.recover(|| {
        stage.runtime.block_on(stage.phones.check_in("", stage.now())).map_err(|why| why.to_string())
    });
    stage.insist("job create towns.sql");
    stage.insist("status");
}
