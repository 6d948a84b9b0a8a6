//! A deployment from a release without TLS refuses plain text at once, and every token that travelled so once its tokens are rotated.

use deployment::{Role, Service, read_toml};
use platform::FencingToken;
use transport::{Bytes, Client, Method, StatusCode};

use super::fixture::{Fixture, with_archive};
use crate::{
    links::until_prometheus_scrapes_all_over_tls,
    monitoring::shell,
    running::persist,
    site::{PATIENCE, eventually},
};

fn assert_a_rotation_ends_plain_text(Fixture { site }: &Fixture) {
    let (deployment, runtime) = (site.deployment(), tokio::runtime::Runtime::new().unwrap());
    let ask = |client: Client, node: &str, path: &str| {
        let address = site.node(node).address(Service::Status);
        runtime
            .block_on(persist(async || {
                client.call(Method::GET, &address, path, Bytes::new(), PATIENCE).await
            }))
            .status
    };
    let ledger: ledger::Config = read_toml(&deployment.machine("ledger-1").config(Role::Ledger)).unwrap();
    let issuer: issuer::Config = read_toml(&deployment.machine("issuer-1").config(Role::Issuer)).unwrap();
    let witness = &ledger.trust.ledger.witnesses[0];
    let registers = format!("/v1/registers?term={}", FencingToken::default());
    let refusals = || {
        let with = |token| Client::to(witness.public_key()).with_token(token);
        let plain = Client::plain().with_token(deployment.operator_token().unwrap().for_metrics());
        [
            ask(plain.clone(), "ledger-1", "/metrics") == StatusCode::FORBIDDEN,
            ask(plain, witness.name(), "/metrics") == StatusCode::FORBIDDEN,
            ask(with(issuer.witnesses[witness.name()].token.clone()), witness.name(), &registers)
                == StatusCode::UNAUTHORIZED,
        ]
    };

    let up = site.up();
    assert!(eventually(|| site.run("status")).contains("without TLS"));
    assert_eq!(refusals(), [true, true, false]);
    drop(up);
    shell(site, "mkdir elsewhere; tar -C tally-local/machines --exclude=data -c . | tar -C elsewhere -x", "");
    let cluster = site.cluster();
    for step in ["add", "switch", "retire"] {
        eventually(|| site.run(&format!("role-tokens {step}")));
        cluster.present().for_each(|process| process.restart().unwrap());
        let said = eventually(|| site.run("status"));
        assert_eq!(
            said.contains("witness-1 still takes tokens that were sent without TLS"),
            step == "switch",
            "{said}"
        );
    }
    let rotated: issuer::Config = read_toml(&deployment.machine("issuer-1").config(Role::Issuer)).unwrap();
    assert!(issuer.old_tags_before.is_none() && rotated.old_tags_before.is_some());
    assert!(!eventually(|| site.run("status")).contains("without TLS"));
    assert_eq!(refusals(), [true; 3]);
    runtime.block_on(until_prometheus_scrapes_all_over_tls(site));

    for role in ["witness", "issuer", "relay"] {
        site.ok(&format!("machine update tally-local/machines/{role}-1 --dir elsewhere/{role}-1"));
        let settings =
            |folder| read_toml::<toml::Table>(&site.path(&format!("{folder}/{role}-1/{role}.toml"))).unwrap();
        assert_eq!(settings("elsewhere"), settings("tally-local/machines"));
    }
}

#[test]
fn from_format_2_with_nodes() {
    with_archive("deployments-format-2.tar.xz", Some("segments"), assert_a_rotation_ends_plain_text);
}

#[test]
fn a_relay_whose_folder_was_handed_away_stops_no_rotation() {
    with_archive("deployments-format-2.tar.xz", Some("segments"), |Fixture { site }| {
        site.deployment().give_issuers_a_register().unwrap();
        let cluster = site.start_cluster();
        eventually(|| site.run("status"));
        shell(site, "mv tally-local/machines/relay-1 another-party", "");
        site.ok("role-tokens add");
        for step in ["add", "switch", "retire"] {
            eventually(|| site.run(&format!("role-tokens {step}")));
            let own = cluster.present().filter(|process| process.node().role != Role::Relay);
            own.for_each(|process| process.restart().unwrap());
        }
        assert!(eventually(|| site.run("status")).contains("its status was read in plain HTTP"));
    });
}
