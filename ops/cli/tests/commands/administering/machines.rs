//! Updating a machine's folder, and declaring a machine lost.

use super::*;

#[test]
fn rotating_tokens_and_gateway_keys_keeps_what_was_set_on_a_machine() {
    let site = Site::initialised();
    let machines = ["issuer-1", "front-1", "ledger-1", "aggregator-0-1"];
    for name in machines {
        let copy = Command::new("cp")
            .arg("-rT")
            .arg(site.deployment().machine(name).path())
            .arg(site.path(name))
            .status();
        assert!(copy.unwrap().success());
    }
    assert!(
        Command::new("cp")
            .arg("-rT")
            .args(["front-1", "old"].map(|it| site.path(it)))
            .status()
            .unwrap()
            .success()
    );
    // As docs/tokens.md says to do when the seed has leaked.
    edit(&site.path("issuer-1/issuer.toml"), |config| {
        config["seeds"].as_array_mut().unwrap().insert(0, toml::Value::try_from(Seed::generate()).unwrap());
    });
    let seeds = read_toml::<toml::Table>(&site.path("issuer-1/issuer.toml")).unwrap()["seeds"].clone();
    let _cluster = site.start_cluster();
    for line in ["role-tokens add", "gateway add"] {
        assert!(site.ok(line).contains("tally machine update"));
    }
    let said =
        machines.map(|name| site.ok(&format!("machine update tally-local/machines/{name} --dir {name}")));
    assert!(
        said[0].contains("keeps its own seeds.") && !said[1..].concat().contains("keeps its own"),
        "{said:?}"
    );

    site.fails("machine update old --dir front-1", "so it is an old copy");

    let both =
        |file: &str| [file.to_owned(), format!("tally-local/machines/{file}")].map(|it| site.path(&it));
    let [installed, mut expected] =
        both("issuer-1/issuer.toml").map(|it| read_toml::<toml::Table>(&it).unwrap());
    expected["seeds"] = seeds;
    assert_eq!(installed, expected);
    for file in ["front-1/front.toml", "ledger-1/ledger.toml"] {
        let [installed, operators] = both(file).map(|it| read_toml::<toml::Table>(&it).unwrap());
        assert_eq!(installed, operators);
    }
    let [installed, operators] = both("aggregator-0-1/node.json")
        .map(|it| serde_json::from_slice::<serde_json::Value>(&fs::read(it).unwrap()).unwrap());
    assert_eq!(installed, operators);

    site.ok("init --dir other");
    for wrong in ["other/machines/ledger-1", "tally-local/machines/ledger-2"] {
        site.fails(&format!("machine update {wrong} --dir ledger-1"), "another machine or deployment");
    }
}

#[test]
fn an_update_brings_a_machine_the_endorsements_of_its_own_chip_and_of_no_other() {
    let (stage, name) = (Stage::made(1, None), "aggregator-0-1");
    let site = &stage.site;
    let source = site.deployment().machine(name);
    assert!(
        Command::new("cp").arg("-rT").arg(source.path()).arg(site.path(name)).status().unwrap().success()
    );
    let path = site.path(name).join("node.json");
    let read = || serde_json::from_slice::<serde_json::Value>(&fs::read(&path).unwrap()).unwrap();
    let mut expected = read();
    expected["reserve_bytes"] = 12_345.into();
    let mut before_admission = expected.clone();
    before_admission["chip_endorsements"] = serde_json::json!([]);
    fs::write(&path, before_admission.to_string()).unwrap();
    let update = format!("machine update tally-local/machines/{name} --dir {name}");
    site.ok(&update);
    assert!(read() == expected, "it lacks the endorsements, or has lost its setting");

    // A node's replacement is logged.
    stage.start_group(None);
    eventually(|| site.run(&format!("machine replace {name}")));
    site.fails(&update, "has another chip");
}

#[test]
fn a_machine_whose_group_was_removed_can_be_updated_for_its_one_other_role() {
    let site = Site::empty();
    site.ok("init --topology @examples/topology.toml");
    let source = site.deployment().machine("server-c").path().to_owned();
    assert!(
        Command::new("cp").arg("-rT").arg(&source).arg(site.path("installed")).status().unwrap().success()
    );
    edit(&site.path("installed/machine.toml"), |machine| drop(machine.remove("front").unwrap()));
    edit(&source.join("machine.toml"), |machine| {
        machine.retain(|key, _| !["front", "aggregator"].contains(&key))
    });
    site.ok("machine update tally-local/machines/server-c --dir installed");
    site.fails(
        "machine update tally-local/machines/server-b --dir installed",
        "another machine or deployment",
    );

    // The other role may be one that has no tokens to update.
    for path in [site.path("installed/machine.toml"), source.join("machine.toml")] {
        edit(&path, |machine| {
            let port = machine.remove("ledger").unwrap();
            machine.insert("keeper".into(), port);
        });
    }
    site.ok("machine update tally-local/machines/server-c --dir installed");
    site.fails(
        "machine update tally-local/machines/witness-1 --dir installed",
        "another machine or deployment",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_refuses_for_a_full_disk_is_not_taken_for_lost() {
    let (Stage { cluster, site }, name) = (&Stage::serving(1), "aggregator-0-1");
    cluster.process(name).unwrap().kill();
    let listener = transport::listen(&site.node(name).address(deployment::Service::Status)).await.unwrap();
    let refuse = axum::Router::new().fallback(async || Problem::unavailable("disk_full", "its disk is full"));
    let identity = site.deployment().identity(&site.node(name)).unwrap();
    let server = tokio::spawn(transport::serve_as(listener, identity, refuse));
    let config = site.deployment().machine(name).config(Role::Aggregator);
    let before = fs::read(&config).unwrap();
    for command in ["replace", "lost"] {
        site.fails(&format!("machine {command} {name}"), "is not lost. It says: its disk is full");
    }
    assert_eq!(fs::read(&config).unwrap(), before);

    server.abort();
    eventually(|| site.run(&format!("machine replace {name}")));
    assert_ne!(fs::read(&config).unwrap(), before);
}
