//! Release 0.1 kept later groups, tokens and columns beside its log. They outlive the ledger's disks during the upgrade too.

use std::fs;

use aws_lc_rs::hmac;
use configuration::{Configuration, v0_1::Directory};
use deployment::{Binaries, Cluster, Role};
use protocol::{Hash, decode, encode};

use super::fixture::{Fixture, with_fixture};
use crate::{
    site::{TALLY, eventually},
    stage::until_status_blames,
};

/// Starts the witnesses, and the ledger on empty disks.
fn lose_the_ledgers_disks(old: &Fixture) -> Cluster {
    let cluster = Cluster::new(old.site.deployment(), Binaries::beside(TALLY)).unwrap();
    cluster.with_role(Role::Ledger).for_each(|it| fs::remove_dir_all(it.data_folder()).unwrap());
    let first = [Role::Witness, Role::Ledger].map(|role| cluster.with_role(role));
    first.into_iter().flatten().for_each(|process| process.start().unwrap());
    cluster
}

pub fn start_the_fronts_and_go_on(old: &Fixture, cluster: &Cluster) {
    cluster.with_role(Role::Front).for_each(|front| front.start().unwrap());
    until_status_blames(&old.site, &[ledger::AWAITS_EVERY_FRONT]);
    eventually(|| old.site.run("refill-ledger"));
}

fn weights(config: &Configuration) -> Vec<u8> {
    config.document.groups.values().map(|it| it.weight.get()).collect()
}

#[test]
fn a_ledger_that_is_upgraded_on_empty_disks_takes_its_settings_from_a_front() {
    with_fixture(|old| {
        let cluster = lose_the_ledgers_disks(old);
        start_the_fronts_and_go_on(old, &cluster);
        let config: Configuration = serde_json::from_value(old.json("config show")).unwrap();
        assert_eq!(weights(&config), [20, 7, 50]);
        let schema = eventually(|| old.site.run(&format!("schema show --token {}", old.token("kept"))));
        assert!(schema.contains("name = \"added\""));
    });
}

#[test]
fn without_any_copy_of_its_settings_it_waits_for_the_operators_word() {
    with_fixture(|old| {
        let _cluster = lose_the_ledgers_disks(old);
        until_status_blames(&old.site, &["tally refill-ledger --settings-lost"]);
        eventually(|| old.site.run("refill-ledger --settings-lost"));
        let config: Configuration = serde_json::from_value(old.json("config show")).unwrap();
        assert_eq!((weights(&config).len(), config.document.last_group), (1, 2));
    });
}

/// Has the ledger hear of an old copy, and leaves the front stopped, with the newer one on its disk.
fn after_an_old_copy(old: &Fixture) -> Cluster {
    let deployment = old.site.deployment();
    let path = deployment.machine("front-1").path().join("data/front");
    let folder = || platform::DataFolder::claim(&path, &deployment.trust().unwrap().deployment).unwrap();
    let newer = folder().load("directory").unwrap().unwrap();
    // As the front held it before any token was made.
    let ledger: ledger::Config =
        deployment::read_toml(&deployment.machine("ledger-1").config(Role::Ledger)).unwrap();
    let key = Hash::of_parts(&[b"tally directory copies v1\n", ledger.peer_seed.bytes()]);
    let mut copies: Vec<(Directory, Vec<u8>)> = decode(&newer).unwrap();
    for (directory, tag) in &mut copies {
        let mut fields = serde_json::json!(directory);
        fields["tokens"] = serde_json::json!({});
        *directory = serde_json::from_str(&fields.to_string()).unwrap();
        *tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key.0), &encode(&*directory)).as_ref().into();
    }
    folder().store("directory", &encode(&copies)).unwrap();

    let cluster = lose_the_ledgers_disks(old);
    let front = cluster.process("front-1").unwrap();
    front.start().unwrap();
    until_status_blames(&old.site, &[ledger::AWAITS_EVERY_FRONT]);
    front.kill();
    old.site.fails("refill-ledger", "front-1 may have the newest");
    folder().store("directory", &newer).unwrap();
    cluster
}

#[test]
fn rs3_a_fronts_old_copy_is_not_imported_while_a_newer_one_may_come() {
    with_fixture(|old| {
        let cluster = after_an_old_copy(old);
        start_the_fronts_and_go_on(old, &cluster);
        eventually(|| old.site.run(&format!("schema show --token {}", old.token("kept"))));
    });
}

/// Has the front dial the ledger in vain while `work` runs, and then demands the token that only its disk knew.
fn assert_its_token_is_kept_though_the_front_is_cut_off(
    old: &Fixture,
    cluster: &Cluster,
    work: impl FnOnce(),
) {
    let moves = old.site.deployment().machine("front-1").path().join(transport::MOVES_FILE);
    let ledgers = cluster.with_role(Role::Ledger).map(|it| it.node().address(deployment::Service::Main));
    fs::write(&moves, String::from_iter(ledgers.map(|it| format!("{it} 127.0.0.1:1\n")))).unwrap();
    work();
    let config: Configuration = serde_json::from_value(old.json("config show")).unwrap();
    assert!(config.document.tokens.contains_key(&Hash::of(old.token("kept").as_bytes())), "it is dropped");
    fs::write(&moves, "").unwrap();
    eventually(|| old.site.run(&format!("schema show --token {}", old.token("kept"))));
}

#[test]
fn nd71_the_newer_copy_of_a_front_that_is_cut_off_from_the_ledger_is_imported() {
    with_fixture(|old| {
        let cluster = after_an_old_copy(old);
        assert_its_token_is_kept_though_the_front_is_cut_off(old, &cluster, || {
            start_the_fronts_and_go_on(old, &cluster);
        });
    });
}

#[test]
fn nd71_settings_that_are_said_to_be_lost_are_still_taken_from_a_front_that_answers() {
    with_fixture(|old| {
        let cluster = lose_the_ledgers_disks(old);
        assert_its_token_is_kept_though_the_front_is_cut_off(old, &cluster, || {
            cluster.process("front-1").unwrap().start().unwrap();
            until_status_blames(&old.site, &["tally refill-ledger --settings-lost"]);
            let front = old.site.node("front-1");
            let operator = deployment::Operator::new(&old.site.deployment()).unwrap();
            let runtime = tokio::runtime::Runtime::new().unwrap();
            eventually(|| runtime.block_on(operator.status(&front)).map_err(|why| why.to_string()));
            eventually(|| old.site.run("refill-ledger --settings-lost"));
        });
    });
}
