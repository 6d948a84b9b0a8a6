//! The issuer takes over every line that release 0.1 left anywhere, and shuts that release's issuer out.

use std::{collections::BTreeMap, fs, path::PathBuf, time::Duration};

use deployment::{Binaries, Cluster, Process, Role, Service, read_toml};
use platform::{FencingToken, IssuanceLog, RegisterName};
use protocol::Day;
use transport::Method;

use super::fixture::{Fixture, with_fixture};
use crate::{
    issuing::lines_of,
    site::{PATIENCE, TALLY, eventually},
};

fn old_folder(node: &Process) -> PathBuf {
    node.data_folder().join(if node.node().role == Role::Issuer { "" } else { "issuer" })
}

/// Takes the old lines from all but the last `holders` of that role, and then kills the issuer ever later until it has imported them.
fn import_from(old: &Fixture, role: Role, holders: usize) -> Cluster {
    let cluster = Cluster::new(old.site.deployment(), Binaries::beside(TALLY)).unwrap();
    let issuer = cluster.process("issuer-1").unwrap();
    let mut expected = BTreeMap::<Day, usize>::new();
    for (name, bytes) in IssuanceLog::open(&old_folder(issuer)).unwrap().lengths() {
        *expected.entry(Day(name.day)).or_default() += bytes as usize / IssuanceLog::LINE_BYTES;
    }
    assert!(expected.values().sum::<usize>() >= 204);
    for other in [Role::Issuer, Role::Ledger, Role::Witness] {
        for node in
            Vec::from_iter(cluster.with_role(other)).iter().rev().skip(holders * usize::from(other == role))
        {
            IssuanceLog::open(&old_folder(node)).unwrap().forget_before(u32::MAX).unwrap();
        }
    }
    let others = cluster.with_role(Role::Witness).chain(cluster.with_role(Role::Ledger));
    others.for_each(|process| process.start().unwrap());
    let mut life = Duration::from_millis(5);
    while ::issuer::contents_in(&issuer.data_folder()).unwrap().is_none() {
        assert!(life.as_secs() < 30, "the import never ends");
        issuer.start().unwrap();
        std::thread::sleep(life);
        issuer.kill();
        life += life / 8;
    }
    for (run, lines) in expected {
        assert_eq!(lines_of(issuer, run), lines);
    }
    cluster
}

#[test]
fn lines_that_only_its_own_disk_has_are_imported() {
    with_fixture(|old| drop(import_from(old, Role::Issuer, 1)));
}

#[test]
fn lines_that_only_two_of_the_ledgers_replicas_have_are_imported() {
    with_fixture(|old| drop(import_from(old, Role::Ledger, 2)));
}

#[test]
fn lines_that_only_two_witnesses_have_are_imported_and_none_takes_more_even_on_an_empty_disk() {
    with_fixture(|old| {
        let (cluster, runtime) =
            (import_from(old, Role::Witness, 2), tokio::runtime::Runtime::new().unwrap());
        let config: ::issuer::Config =
            read_toml(&cluster.deployment().machine("issuer-1").config(Role::Issuer)).unwrap();
        let name = RegisterName { day: u32::MAX, writer: 1 };
        let path = format!("/v1/registers/{name}/0?term={}", FencingToken::default().next());
        for witness in cluster.with_role(Role::Witness) {
            witness.kill();
            fs::remove_dir_all(witness.data_folder()).unwrap();
            witness.start().unwrap();
            let client = cluster
                .deployment()
                .identity(witness.node())
                .unwrap()
                .client()
                .with_token(config.witnesses[&witness.node().machine].token.clone());
            let (address, line) = (witness.node().address(Service::Main), IssuanceLog::line(&[1; _]));
            eventually(|| {
                let answer = runtime.block_on(client.call(
                    Method::PUT,
                    &address,
                    &path,
                    line.to_vec().into(),
                    PATIENCE,
                ));
                let refusal = answer
                    .map_err(|why| why.to_string())?
                    .ok()
                    .err()
                    .ok_or("it takes an old issuer's line")?;
                if refusal.code == "imported" { Ok(()) } else { Err(refusal.to_string()) }
            });
        }
    });
}
