//! What release 0.1 kept in its directory and its machines' files becomes one document, which then needs neither.

use std::fs;

use configuration::Configuration;
use deployment::{Role, read_toml};
use protocol::GroupId;
use rustix::process::Signal;

use super::{
    fields,
    fixture::{Fixture, with_fixture},
};
use crate::site::eventually;

const OLD_SETTINGS: [&str; 9] = [
    "schema",
    "relay_tokens",
    "grants",
    "endorsers",
    "oidc",
    "powers",
    "tokens",
    "gateway",
    "gateway_replaces",
];

#[test]
fn every_setting_is_imported_and_outlives_the_disks_and_the_files_that_it_came_from() {
    with_fixture(|old| {
        let (site, deployment) = (&old.site, old.site.deployment());
        let file = |machine, role| deployment.machine(machine).config(role);
        let ledger: ledger::Config = read_toml(&file("ledger-1", Role::Ledger)).unwrap();
        let issuer: issuer::Config = read_toml(&file("issuer-1", Role::Issuer)).unwrap();
        let mut up = site.up();
        eventually(|| site.run("status"));

        let imported = current(old);
        let Configuration { document, drained, retired, .. } = &imported;
        let weights = document.groups.iter().map(|(id, group)| (id.0, group.weight.get(), group.hosts.len()));
        assert_eq!(Vec::from_iter(weights), [(0, 20, 3), (1, 7, 3), (2, 50, 3)]);
        assert_eq!((document.last_group, drained, retired.len()), (2, &[GroupId(2)].into(), 2));
        assert_eq!(document.endorsers, deployment.endorsers().unwrap());
        assert_eq!(document.schema, fs::read_to_string(deployment.schema_path()).unwrap());
        assert!(ledger.gateway.is_some() && document.gateway.offered == ledger.gateway);
        let settings = document.issuer.as_ref().unwrap();
        assert!(settings.accounts == Some(issuer.accounts.hash(0)) && settings.replaced == 0);
        let tokens = fields(&old.json("token list"), &["/name", "/revoked"]);
        let revoked = tokens.iter().filter(|it| it[1] == true).map(|it| it[0].as_str().unwrap());
        assert_eq!((Vec::from_iter(revoked), tokens.len()), (vec!["reader", "gone"], 5));
        assert_tokens_are_as_they_were(old);

        // As the changelog says to do. Then every disk that had the directory is lost.
        site.configure(|config| {
            let imported = config.remove("imported").unwrap();
            config.insert("fronts".into(), imported["front-1/front"].clone());
        });
        assert!(up.signal(Signal::INT).success());
        let nodes = deployment.topology().unwrap().nodes();
        for node in nodes.iter().filter(|node| matches!(node.role, Role::Ledger | Role::Front)) {
            let mut settings: toml::Table = read_toml(&file(&node.machine, node.role)).unwrap();
            settings.retain(|name, _| !OLD_SETTINGS.contains(&name));
            fs::write(file(&node.machine, node.role), settings.to_string()).unwrap();
            fs::remove_dir_all(deployment.machine(&node.machine).data(node.role)).unwrap();
        }
        // The issuer's file is from before its seed was replaced.
        let replaced = issuer::Config { seeds: issuer.seeds[1..].to_vec(), ..issuer };
        fs::write(file("issuer-1", Role::Issuer), toml::to_string(&replaced).unwrap()).unwrap();
        let _up = site.start("up");
        eventually(|| {
            site.run("status").err().filter(|it| it.contains("`seeds` has been replaced")).ok_or("no".into())
        });

        let (mut expected, recovered) = (imported.clone(), current(old));
        expected.document.fronts = expected.document.imported.remove("front-1/front");
        expected.version = recovered.version;
        assert_eq!(recovered, expected);
        assert_tokens_are_as_they_were(old);
    });
}

#[test]
fn a_front_whose_old_settings_are_refused_says_so_and_still_finds_the_later_groups() {
    with_fixture(|old| {
        let path = old.site.deployment().machine("front-1").config(Role::Front);
        let mut file: toml::Table = read_toml(&path).unwrap();
        file["powers"]["node"] = "another/front".into();
        fs::write(path, file.to_string()).unwrap();
        let _up = old.site.up();
        eventually(|| match old.site.run("status") {
            Err(said) if said.contains("does not say whom it heeds") => Ok(()),
            Ok(said) | Err(said) => Err(said),
        });
        assert!(current(old).document.imported.is_empty(), "it spoke for another node");
        for name in ["waiting", "pending", "unconfirmed"] {
            assert_eq!(old.phone(name, "check-in")["code"], "saved", "{name}");
        }
    });
}

/// Without them, a release that a node coordinates would wait for good.
#[test]
fn the_first_groups_addresses_for_partials_are_logged_with_the_first_nodes() {
    with_fixture(|old| {
        let (_up, deployment) = (old.site.up(), old.site.deployment());
        let binary = fs::read(deployment::Binaries::beside(crate::site::TALLY).aggregator).unwrap();
        let (publisher, runtime) =
            (deployment.api(front::api::Role::Publisher).unwrap(), tokio::runtime::Runtime::new().unwrap());
        let upgrade = async || {
            let mut survey = deployment::Survey::of(&deployment).await?;
            survey
                .begin_upgrade_as(&publisher, binary.clone().into(), "new", deployment::Core::Segments)
                .await
        };
        eventually(|| runtime.block_on(upgrade()).map_err(|why| why.to_string()));
        let first = [1, 2, 3]
            .map(|it| old.site.node(&format!("aggregator-0-{it}")).address(deployment::Service::Partials));
        assert_eq!(current(old).document.partials_of(GroupId(0)), first);
    });
}

fn current(old: &Fixture) -> Configuration {
    serde_json::from_value(old.json("config show")).unwrap()
}

#[track_caller]
fn assert_tokens_are_as_they_were(old: &Fixture) {
    let call = |token| old.site.run(&format!("job list --token {}", old.token(token)));
    for token in ["kept", "granted"] {
        eventually(|| call(token));
    }
    for token in ["gone", "first-reader", "first-engineer"] {
        assert!(call(token).expect_err(token).contains("HTTP 401"), "{token}");
    }
}
