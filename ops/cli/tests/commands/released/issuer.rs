//! The issuer takes over every line that an earlier release left anywhere, and shuts that release's issuer out.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    time::Duration,
};

use axum::routing::get;
use deployment::{Cluster, Process, Role, Service, read_toml};
use platform::{FencingToken, IssuanceLog, RegisterName};
use protocol::Day;
use transport::Method;

use super::fixture::{Fixture, with_archive};
use crate::{
    issuing::lines_of,
    site::{PATIENCE, eventually},
};

type Lines = BTreeMap<Day, BTreeSet<[u8; 14]>>;

fn old_files(node: &Process) -> IssuanceLog {
    let folder: PathBuf =
        node.data_folder().join(if node.node().role == Role::Issuer { "" } else { "issuer" });
    IssuanceLog::open(&folder).unwrap()
}

/// Returns the old issuer's lines, and takes them from all but the last `holders` of that role.
fn leave_lines_with(old: &Fixture, role: Role, holders: usize) -> (Cluster, Lines) {
    let cluster = old.site.cluster();
    assert_eq!(cluster.deployment().give_issuers_a_register().unwrap(), ["issuer-1"]);
    let (files, mut lines) = (old_files(cluster.process("issuer-1").unwrap()), Lines::new());
    for name in files.lengths().into_keys() {
        lines.entry(Day(name.day)).or_default().extend(IssuanceLog::records(&files.read(name, 0).unwrap()));
    }
    assert!(lines.values().map(BTreeSet::len).sum::<usize>() >= 200);
    for other in [Role::Issuer, Role::Ledger, Role::Witness] {
        for node in
            Vec::from_iter(cluster.with_role(other)).iter().rev().skip(holders * usize::from(other == role))
        {
            old_files(node).forget_before(u32::MAX).unwrap();
        }
    }
    (cluster, lines)
}

/// The issuer is killed ever later, until it has imported them.
fn assert_imported(cluster: &Cluster, expected: &Lines) {
    let (issuer, mut life) = (cluster.process("issuer-1").unwrap(), Duration::from_millis(20));
    while ::issuer::contents_in(&issuer.data_folder()).unwrap().is_none() {
        assert!(life < PATIENCE, "the import never ends");
        issuer.start().unwrap();
        std::thread::sleep(life);
        issuer.kill();
        life += life / 2;
    }
    let manifest = ::issuer::contents_in(&issuer.data_folder()).unwrap().unwrap().manifest;
    for (run, lines) in expected {
        let named = manifest.chunks.iter().filter(|chunk| chunk.run == run.0);
        assert!(named.map(|chunk| chunk.bytes as usize / 14).sum::<usize>() >= lines.len());
        assert!(lines_of(issuer, *run) == *lines, "the lines of run {run:?} differ");
    }
    assert!(
        manifest.chunks.iter().all(|chunk| expected.contains_key(&Day(chunk.run))),
        "it keeps what was made up"
    );
}

fn assert_imported_from(old: &Fixture, role: Role, holders: usize) -> Cluster {
    let (cluster, lines) = leave_lines_with(old, role, holders);
    cluster
        .with_role(Role::Witness)
        .chain(cluster.with_role(Role::Ledger))
        .for_each(|it| it.start().unwrap());
    assert_imported(&cluster, &lines);
    cluster
}

macro_rules! from_each {
    ($($release:ident: $archive:literal $part:literal;)*) => {$(
        /// Witnesses' lines have tags, of which the key depends on the release.
        #[test]
        fn $release() {
            with_archive($archive, Some($part), |old| drop(assert_imported_from(old, Role::Witness, 2)));
        }
    )*};
}

from_each! {
    lines_of_a628eab1_that_only_two_witnesses_have_are_imported: "bridged.tar.xz" "a628eab1";
    lines_of_0a02a54c_that_only_two_witnesses_have_are_imported: "deployments-format-2.tar.xz" "segments";
    lines_of_259f7c71_that_only_two_witnesses_have_are_imported: "259f7c71.tar.xz" "segments";
    lines_of_the_bridge_that_only_two_witnesses_have_are_imported: "bridged.tar.xz" "259f7c71";
}

#[test]
fn lines_that_only_two_of_the_ledgers_replicas_have_are_imported() {
    with_archive("bridged.tar.xz", Some("0a02a54c"), |old| drop(assert_imported_from(old, Role::Ledger, 2)));
}

/// An earlier release's issuer signs once every replica has its line, whatever the keepers say.
#[test]
#[ignore = "a known issue"]
#[should_panic(expected = "takes an old issuer's line")]
fn known_issue_is5_no_replica_of_the_ledger_takes_more_lines_after_the_import_even_on_an_empty_disk() {
    with_archive("259f7c71.tar.xz", Some("segments"), |old| {
        let (cluster, runtime) =
            (assert_imported_from(old, Role::Issuer, 1), tokio::runtime::Runtime::new().unwrap());
        let config: ::issuer::Config =
            read_toml(&cluster.deployment().machine("issuer-1").config(Role::Issuer)).unwrap();
        let replica = cluster.with_role(Role::Ledger).next().unwrap();
        replica.kill();
        fs::remove_dir_all(replica.data_folder()).unwrap();
        replica.start().unwrap();
        let name = RegisterName { day: u32::MAX, writer: 1 };
        let path = format!("/v1/registers/{name}/0?term={}", FencingToken::default().next());
        let client = transport::Client::holding(config.token.shown_to(transport::Party::Ledger));
        let (address, line) = (replica.node().address(Service::Main), IssuanceLog::line(&[1; _]));
        let status = eventually(|| {
            let call = client.call(Method::PUT, &address, &path, line.to_vec().into(), PATIENCE);
            let status = runtime.block_on(call).map_err(|why| why.to_string())?.status;
            if status.is_server_error() { Err(status.to_string()) } else { Ok(status) }
        });
        assert!(!status.is_success(), "it takes an old issuer's line");
    });
}

#[test]
fn lines_that_only_its_own_disk_has_are_imported_and_no_witness_takes_more_even_on_an_empty_disk() {
    with_archive("259f7c71.tar.xz", Some("segments"), |old| {
        let (cluster, runtime) =
            (assert_imported_from(old, Role::Issuer, 1), tokio::runtime::Runtime::new().unwrap());
        let config: ::issuer::Config =
            read_toml(&cluster.deployment().machine("issuer-1").config(Role::Issuer)).unwrap();
        let name = RegisterName { day: u32::MAX, writer: 1 };
        let path = format!("/v1/registers/{name}/0?term={}", FencingToken::default().next());
        for (witness, credential) in cluster.with_role(Role::Witness).zip(config.keeper_credentials) {
            witness.kill();
            fs::remove_dir_all(witness.data_folder()).unwrap();
            witness.start().unwrap();
            let client = transport::Client::to(&credential.key.0).with_token(credential.token);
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

/// It says that it has each file, and one for a day that never ends, at `length` bytes, and makes them up a few at a time.
fn assert_imported_past_a_liar(old: &Fixture, length: u64) {
    let (cluster, lines) = leave_lines_with(old, Role::Witness, 2);
    let (witnesses, runtime) =
        (Vec::from_iter(cluster.with_role(Role::Witness)), tokio::runtime::Runtime::new().unwrap());
    let real = *old_files(witnesses[3]).lengths().keys().next().unwrap();
    let listing =
        protocol::encode(&BTreeMap::from([(real, length), (RegisterName { day: u32::MAX, ..real }, length)]));
    let made_up = async || {
        tokio::time::sleep(Duration::from_millis(100)).await;
        [1, 2].map(|byte| IssuanceLog::line(&[byte; _])).concat()
    };
    let liar = axum::Router::new()
        .route("/v1/registers", get(async move || listing))
        .route("/v1/registers/{name}/{at}", get(made_up));
    let address = witnesses[0].node().address(Service::Main);
    let (identity, listener) = (
        cluster.deployment().identity_at(&address).unwrap(),
        runtime.block_on(transport::listen(&address)).unwrap(),
    );
    runtime.spawn(transport::serve_as(listener, identity, liar));
    witnesses[1..].iter().copied().chain(cluster.with_role(Role::Ledger)).for_each(|it| it.start().unwrap());
    assert_imported(&cluster, &lines);
}

#[test]
fn a_witness_that_makes_up_old_lines_hides_none() {
    with_archive("259f7c71.tar.xz", Some("segments"), |old| assert_imported_past_a_liar(old, 32));
}

#[test]
fn a_witness_that_never_finishes_its_old_lines_holds_up_no_import() {
    with_archive("259f7c71.tar.xz", Some("segments"), |old| {
        assert_imported_past_a_liar(old, witness_client::MAX_ISSUER_BYTES / 2)
    });
}
