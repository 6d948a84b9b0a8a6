//! What `init` writes, and what it refuses.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use deployment::{Link, Options, Role, Service, Shape, Topology, init, read_toml};
use front::api;
use tempfile::tempdir;
use transport::Party;

fn local(shape: Shape) -> Topology {
    Topology::local(shape, "127.0.0.1")
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// The folders, two levels down, in which some file holds `text`.
fn holders(root: &Path, text: &str) -> Vec<String> {
    let holds = |path: &PathBuf| String::from_utf8_lossy(&fs::read(path).unwrap()).contains(text);
    let folder = |path: PathBuf| path.parent().unwrap().file_name().unwrap().to_str().unwrap().to_owned();
    files(root).into_iter().filter(holds).map(folder).collect::<BTreeSet<_>>().into_iter().collect()
}

#[test]
fn a_power_cut_just_after_init_loses_no_key() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("new/deployment");
    let disk = power_cut::Disk::holding(&path).unwrap();
    let shape = Shape { tokens: true, relays: 1, ..Shape::default() };
    disk.run(|| init(&local(shape), &path, Options::default()).map(drop)).unwrap().unwrap();
    assert_eq!(disk.unsynced().unwrap(), Vec::<PathBuf>::new());
}

#[test]
fn each_secret_is_only_where_it_is_needed() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let shape = Shape { tokens: true, relays: 1, ..Shape::default() };
    let deployment = init(&local(shape), root, Options::default()).unwrap();
    let secret = |file: &str, keys: &[&str]| {
        let table: toml::Value = read_toml(&root.join(file)).unwrap();
        keys.iter().fold(&table, |value, key| &value[key]).as_str().unwrap().to_owned()
    };
    let holders_of = |file, keys| holders(root, &secret(file, keys));
    assert_eq!(holders_of("admin/vendor.toml", &["seed"]), ["admin"]);
    assert_eq!(holders_of("machines/witness-2/witness.toml", &["seed"]), ["witness-2"]);
    let front: front::Config = read_toml(&root.join("machines/front-1/front.toml")).unwrap();
    assert!(!front.certificates.is_empty());
    for certificate in &front.certificates {
        let key = fs::read_to_string(root.join("machines/front-1").join(&certificate.key)).unwrap();
        assert_eq!(holders(root, &key), ["front-1"]);
    }
    assert_eq!(
        holders_of("machines/aggregator-0-3/aggregator.toml", &["chip", "secret"]),
        ["aggregator-0-3"]
    );
    assert_eq!(
        holders_of("machines/ledger-1/ledger.toml", &["log_seed"]),
        ["ledger-1", "ledger-2", "ledger-3"]
    );
    for role in api::Role::ALL {
        assert_eq!(holders(root, deployment.token(role).unwrap().reveal()), ["admin"]);
    }
    let operator = deployment.operator_token().unwrap();
    assert_eq!(holders(root, operator.reveal()), ["admin"]);
    assert_eq!(holders(root, operator.for_metrics().reveal()), [""; 0]);
    let roles = [
        (Party::Ledger, &["ledger-1", "ledger-2", "ledger-3"][..]),
        (Party::Aggregator, &["aggregator-0-1", "aggregator-0-2", "aggregator-0-3"]),
        (Party::Front, &["front-1"]),
        (Party::Issuer, &["issuer-1"]),
    ];
    for (role, machines) in roles {
        assert_eq!(holders(root, operator.for_role(role).reveal()), machines);
        for caller in roles.map(|(caller, _)| caller).into_iter().chain([Party::Operator]) {
            assert_eq!(holders(root, operator.for_role(caller).shown_to(role).reveal()), [""; 0]);
        }
    }

    for file in files(root).iter().filter(|file| !file.starts_with(root.join("public"))) {
        assert_eq!(fs::metadata(file).unwrap().permissions().mode() & 0o777, 0o600, "{}", file.display());
    }
    assert_eq!(holders(root, root.to_str().unwrap()), [""; 0], "folders must be free to move");
}

#[test]
fn keys_are_never_replaced_and_no_two_deployments_share_a_name() {
    let (one, two, topology) = (tempdir().unwrap(), tempdir().unwrap(), local(Shape::default()));
    let first = init(&topology, &one, Options::default()).unwrap();
    let trust = first.trust().unwrap();
    assert!(init(&topology, &one, Options::default()).unwrap_err().to_string().contains("is not empty"));
    assert_eq!(first.trust().unwrap(), trust);
    assert!(!trust.no_noise_jobs);
    assert_ne!(
        init(&topology, &two, Options::default()).unwrap().trust().unwrap().deployment,
        trust.deployment
    );
}

#[test]
fn the_dial_hook_sees_each_link_once_and_redirects_only_its_caller() {
    let (folder, mut seen) = (tempdir().unwrap(), BTreeSet::new());
    let mut dial = |Link { from, to, service, .. }: Link<'_>| {
        assert!(seen.insert((from.name.clone(), to.name.clone(), service)));
        format!("{}.to.{}.{service:?}:1", from.name, to.name)
    };
    let topology = local(Shape { groups: 2, replicas: 5, fronts: 2, tokens: true, relays: 1 });
    init(&topology, &folder, Options { dial: Some(&mut dial), ..Options::default() }).unwrap();
    for (from, to, service) in &seen {
        assert_eq!(holders(folder.path(), &format!("{from}.to.{to}.{service:?}:1")), [from.as_str()]);
    }
    let witness = topology.nodes().into_iter().find(|node| node.role == Role::Witness).unwrap();
    assert_eq!(holders(folder.path(), &witness.address(Service::Main)), [witness.name]);
    assert!(seen.contains(&("aggregator-0-1".into(), "aggregator-1-5".into(), Service::Partials)));
    assert!(!seen.contains(&("aggregator-0-1".into(), "aggregator-1-5".into(), Service::Peers)));
}

#[test]
fn the_ledger_is_given_the_topologys_weights() {
    let (folder, text) =
        (tempdir().unwrap(), toml::to_string(&local(Shape { groups: 3, ..Shape::default() })).unwrap());
    let weighed = |weights: &str| toml::from_str::<Topology>(&format!("{text}[weights]\n{weights}"));
    assert!(weighed("0 = 0").is_err() && weighed("0 = 256").is_err());
    assert!(weighed("3 = 1").unwrap().check().unwrap_err().to_string().contains("names group 3"));

    let topology = weighed("0 = 1\n2 = 255").unwrap();
    let deployment = init(&topology, &folder, Options::default()).unwrap();
    assert_eq!(deployment.topology().unwrap(), topology);
    let ledger: ledger::Config = read_toml(&deployment.machine("ledger-2").config(Role::Ledger)).unwrap();
    assert!(ledger.first_config.unwrap().groups.values().map(|group| group.weight.get()).eq([1, 50, 255]));
}

#[test]
fn a_bad_topology_is_refused_with_the_reason() {
    let refusal = |change: fn(&mut Topology)| {
        let mut topology = local(Shape::default());
        change(&mut topology);
        topology.check().unwrap_err().to_string()
    };
    assert!(refusal(|t| t.machines[0].name = "../up".into()).contains("cannot be a name"));
    assert!(refusal(|t| t.machines[1].name = "front-1".into()).contains("two machines"));
    assert!(refusal(|t| t.machines[0].address = "host:80".into()).contains("with no port"));
    assert!(refusal(|t| t.machines[0].front = None).contains("has no role"));
    assert!(refusal(|t| t.machines[0].front = t.machines[1].witness).contains("would both listen"));
    assert!(refusal(|t| t.machines[0].front.as_mut().unwrap().port = u16::MAX).contains("65535"));
    assert!(refusal(|t| drop(t.machines.remove(1))).contains("4 witnesses, not 3"));
    assert!(refusal(|t| drop(t.machines.pop())).contains("3 or 5 aggregators, not 2"));
}

fn with_stock_witnesses() -> Topology {
    let stock = |number: u8| {
        let key = tlog::Signer::witness(&format!("example.org/{number}"), &[number; 32]).vkey();
        toml::from_str(&format!("key = \"{key}\"\nurl = \"https://example.org/{number}\"")).unwrap()
    };
    let mut topology = local(Shape { tokens: true, ..Shape::default() }).with_local_keepers();
    topology.machines.retain(|machine| machine.witness.is_none());
    Topology { stock_witnesses: (0..4).map(stock).collect(), ..topology }
}

#[test]
fn bad_keepers_and_stock_witnesses_are_refused_with_the_reason() {
    let refusal = |change: &dyn Fn(&mut Topology)| {
        let (mut topology, folder) = (with_stock_witnesses(), tempdir().unwrap());
        change(&mut topology);
        format!("{:#}", init(&topology, &folder, Options::default()).unwrap_err())
    };
    assert!(refusal(&|t| drop(t.machines.pop())).contains("4 keepers or none, not 3"));
    assert!(refusal(&|t| t.machines.retain(|it| it.keeper.is_none())).contains("give 4 machines a keeper"));
    assert!(refusal(&|t| drop(t.stock_witnesses.pop())).contains("4 witnesses, not 3"));
    assert!(refusal(&|t| t.machines[0].witness = Some(deployment::Port { port: 9 })).contains("of one kind"));
    assert!(
        refusal(&|t| t.stock_witnesses[0].key = t.stock_witnesses[1].key.clone()).contains("key is unusable")
    );
    assert!(
        refusal(&|t| t.stock_witnesses[0].url = t.stock_witnesses[1].url.clone() + "/")
            .contains("fail together")
    );
    assert!(refusal(&|t| t.stock_witnesses[0].ca = Some("ca.pem".into())).contains("not a certificate"));
    for url in
        ["", "example.org", "ftp://example.org", "https://me@example.org", "https://a:99999", "https://a/?b"]
    {
        let refusal = refusal(&|t| t.stock_witnesses[0].url = url.into());
        assert!(refusal.contains("cannot call the witness example.org/0"), "{refusal}");
    }
}

#[test]
fn a_keepers_file_of_a_newer_format_is_refused_as_such() {
    let folder = tempdir().unwrap();
    let deployment = init(&with_stock_witnesses(), &folder, Options::default()).unwrap();
    let path = deployment.machine("keeper-1").config(Role::Keeper);
    read_toml::<keeper::Config>(&path).unwrap();
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("format = 1", "format = 2"))
        .unwrap();
    let refusal = format!("{:#}", read_toml::<keeper::Config>(&path).err().unwrap());
    assert!(refusal.contains("needs a newer release"), "{refusal}");
}

#[test]
fn stock_witnesses_get_one_request_a_second_unless_the_clock_is_a_tests() {
    for (clock_plan, pause_ms) in [(None, 1000), (Some("clock.json".into()), 0)] {
        let folder = tempdir().unwrap();
        let deployment = init(&with_stock_witnesses(), &folder, Options { clock_plan, ..Options::default() });
        let path = deployment.unwrap().machine("ledger-1").config(Role::Ledger);
        let ledger: ledger::Config = read_toml(&path).unwrap();
        assert!(ledger.stock_witnesses.iter().map(|stock| stock.pause_ms).eq([pause_ms; 4]));
    }
}

#[tokio::test]
async fn a_node_whose_first_answer_is_lost_is_not_called_down() {
    let (folder, listener) = (tempdir().unwrap(), transport::listen("127.0.0.1:0").await.unwrap());
    let deployment = init(&local(Shape::default()), folder.path(), Options::default()).unwrap();
    let mut witness = deployment.topology().unwrap().nodes().remove(0);
    witness.port = listener.local_addr().unwrap().port();
    let identity = deployment.identity(&witness).unwrap();
    tokio::spawn(async move {
        let _never_answered = listener.accept().await.unwrap();
        transport::serve_as(listener, identity, axum::Router::new().fallback(async || "{}")).await
    });
    let operator = deployment::Operator::new(&deployment).unwrap();
    operator.patient_statuses(&[witness]).await.remove(0).unwrap();
}

#[test]
fn joining_again_keeps_the_mark_of_a_peer_that_is_no_keeper() {
    let (root, mut topology) = (tempdir().unwrap(), local(Shape::default()));
    let (party, file) = (root.path().join("party"), root.path().join("party/witness.toml"));
    let machine = topology.machines.iter_mut().find(|it| it.name == "witness-1").unwrap();
    machine.witness_key = Some(deployment::make_witness_key(&party, "witness-1").unwrap());
    let made = init(&topology, root.path().join("made"), Options::default()).unwrap();
    deployment::join_as_witness(&party, &made).unwrap();
    let mut config: witness::Config = read_toml(&file).unwrap();
    config.peers.insert("witness-4".into(), "none".into());
    fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
    deployment::join_as_witness(&party, &made).unwrap();
    assert_eq!(read_toml::<witness::Config>(&file).unwrap().peers, config.peers);
}

#[test]
fn a_witness_joins_only_with_the_aggregators_key_and_keeps_it() {
    let folder = tempdir().unwrap();
    let (home, root) = (folder.path().join("witness"), folder.path().join("deployment"));
    let mut topology = local(Shape::default());
    let machine = topology.machines.iter_mut().find(|machine| machine.name == "witness-1").unwrap();
    machine.witness_key = Some(deployment::make_witness_key(&home, "witness-1").unwrap());
    let deployment = init(&topology, &root, Options::default()).unwrap();
    let (published, hidden) = (root.join("public/segments-key.txt"), folder.path().join("hidden"));
    let key = fs::read_to_string(&published).unwrap().trim().parse().ok();
    let join = || {
        deployment::join_as_witness(&home, &deployment)?;
        read_toml::<witness::Config>(&home.join("witness.toml")).map(|config| config.segments_key)
    };

    fs::rename(&published, &hidden).unwrap();
    assert!(join().unwrap_err().to_string().contains("segments-key.txt is missing"));
    assert!(!home.join("witness.toml").exists());
    fs::rename(&hidden, &published).unwrap();
    assert!(key.is_some() && join().unwrap() == key);
    fs::remove_file(&published).unwrap();
    assert_eq!(join().unwrap(), key);
}
