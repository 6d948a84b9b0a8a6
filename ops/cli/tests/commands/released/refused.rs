//! What still needs the bridge is refused, with the way on, and is left exactly as it was.

use std::{collections::BTreeMap, fs, path::PathBuf, time::SystemTime};

use protocol::Hash;

use super::fixture::{Fixture, paths_in, with_archive};
use crate::site::{Site, eventually};

/// One for each way in which commands reach a deployment's folder, and each that would change it.
const COMMANDS: [&str; 19] = [
    "up",
    "status",
    "migrate",
    "migrate --finish",
    "monitoring monitor",
    "config show",
    "group list",
    "group add",
    "group drain 0",
    "group remove 0",
    "role-tokens add",
    "gateway add",
    "machine replace ledger-1",
    "machine lost aggregator-0-1",
    "token create new --role reader",
    "build publish --commit new",
    "job list",
    "credential somebody",
    "refill-ledger",
];

#[test]
fn a_deployment_of_a628eab1() {
    with_archive("0.1.tar.xz", None, |old| {
        assert_is_refused(old, &["aggregator-0-1", "ledger-1", "front-1", "relay-1", "witness-1"]);
    });
}

#[test]
fn a_deployment_of_0a02a54c_on_raft() {
    with_archive("deployments-format-2.tar.xz", Some("raft"), |old| {
        assert_is_refused(old, &["aggregator-0-1", "ledger-1"]);
    });
}

#[test]
fn a_deployment_of_259f7c71_on_raft() {
    with_archive("259f7c71.tar.xz", Some("raft"), |old| {
        assert_is_refused(old, &["aggregator-0-1", "ledger-1"])
    });
}

#[test]
fn a_deployment_on_nodes_that_still_has_a_setting_of_release_0_1() {
    with_archive("bridged.tar.xz", Some("a628eab1"), |old| {
        let file = old.site.path("tally-local/machines/front-1/front.toml");
        fs::write(&file, "behind_relay = true\n".to_owned() + &fs::read_to_string(&file).unwrap()).unwrap();
        assert_is_refused(old, &["front-1"]);
    });
}

/// Its own folder cannot tell it. Nor can a witness's, so those run.
#[test]
fn a_ledger_with_empty_disks_signs_nothing_once_its_keepers_show_it_a_raft_group() {
    with_archive("259f7c71.tar.xz", Some("raft"), |Fixture { site }| {
        let path = |machine: &str, file: &str| site.path(&format!("tally-local/machines/{machine}/{file}"));
        let (ledgers, witnesses) =
            (["ledger-1", "ledger-2", "ledger-3"], [1, 2, 3, 4].map(|n| format!("witness-{n}")));
        ledgers.iter().for_each(|name| fs::remove_dir_all(path(name, "data")).unwrap());
        let cosigned =
            || witnesses.each_ref().map(|name| fs::read(path(name, "data/witness/checkpoint")).unwrap());
        let before = cosigned();
        let machines = ledgers.into_iter().chain(witnesses.iter().map(String::as_str));
        let running = Vec::from_iter(machines.map(|name| site.start(&run_line(name))));
        eventually(|| {
            let said = String::from_iter(running.iter().map(|it| it.output()));
            said.contains("group 0 in the configuration runs Raft").then_some(()).ok_or(said)
        });
        assert!(running.iter().all(|it| !it.output().contains("now leads")));
        assert_eq!(cosigned(), before);
    });
}

/// So is each of those `machines` alone, where only its own folder can tell.
fn assert_is_refused(Fixture { site }: &Fixture, machines: &[&str]) {
    let (before, mut lines) = (contents(site), Vec::from(COMMANDS.map(String::from)));
    for name in machines {
        let folder = format!("tally-local/machines/{name}");
        lines.extend([
            run_line(name),
            format!("up --dir {folder}"),
            format!("up --machine {name}"),
            format!("machine update {folder} --dir {folder}"),
        ]);
    }
    for line in lines {
        let mut command = site.start(&line);
        let (status, said) = (command.ended(), command.output());
        let has_the_way =
            ["commit 2163fe1d", "tally upgrade", "tally group remove", "tally migrate --finish"];
        assert!(!status.success() && has_the_way.iter().all(|it| said.contains(it)), "tally {line}: {said}");
    }
    let after = contents(site);
    let changed = before.keys().chain(after.keys()).find(|path| before.get(*path) != after.get(*path));
    assert_eq!(changed, None);
}

fn run_line(machine: &str) -> String {
    let role = machine.split('-').next().unwrap();
    format!("run {role} tally-local/machines/{machine}/{role}.toml")
}

/// Each file's hash, and when it or a folder last changed, which shows even a file that came and went.
fn contents(site: &Site) -> BTreeMap<PathBuf, (Option<Hash>, SystemTime)> {
    let look = |path: PathBuf| {
        let seen =
            (fs::read(&path).ok().map(|it| Hash::of(&it)), path.metadata().unwrap().modified().unwrap());
        (path, seen)
    };
    paths_in(site.folder.path()).into_iter().map(look).collect()
}
