//! An operator's day: making a deployment, running it, stopping it, and losing parts of it.

use std::{fs, net::TcpStream, process::Command};

use deployment::{Service, Topology, read_toml};
use rustix::process::{Signal, kill_process};

use crate::site::{Site, eventually, has_row, repository};

fn audit(site: &Site) {
    check_tlog(site, &format!("https://{}/log/", site.deployment().fronts().unwrap()[0]));
}

/// Runs the outside auditor, which also checks that the log extends what it saw last time.
pub fn check_tlog(site: &Site, url: &str) {
    let (deployment, seen) = (site.deployment(), site.path("seen-checkpoint"));
    let policy = deployment.trust().unwrap().ledger;
    let mut auditor = Command::new(repository("tools/check-tlog/run"));
    auditor.env("SSL_CERT_FILE", deployment.ca_path());
    auditor.args(["--url", url]);
    auditor.args(["--key", &policy.log.to_string(), "--quorum", "3"]).arg("--save").arg(&seen);
    auditor.args(policy.witnesses.iter().flat_map(|key| ["--witness".to_owned(), key.to_string()]));
    if seen.exists() {
        auditor.arg("--since").arg(&seen);
    }
    let verdict = auditor.output().unwrap();
    let complaint = String::from_utf8_lossy(&verdict.stderr);
    assert!(verdict.status.success() && !complaint.contains("warning:"), "{complaint}");
}

fn wait_until_nothing_runs(site: &Site) {
    let nodes = site.deployment().topology().unwrap().nodes();
    eventually(|| match nodes.iter().find(|node| TcpStream::connect(node.address(Service::Main)).is_ok()) {
        Some(node) => Err(format!("{} still listens", node.name)),
        None => site.processes("").is_empty().then_some(()).ok_or("a process is left".to_owned()),
    });
}

#[test]
fn a_cluster_stops_at_ctrl_c_and_starts_again_with_its_data() {
    let site = Site::initialised();
    site.fails("status", "tally up");
    site.fails("job list", "tally up");
    let mut up = site.up();

    let build = site.ok("build publish --commit abc123");
    assert_eq!(site.ok("build publish --commit abc123"), build);
    assert!(site.ok("model publish --version 1 @models/1").contains("weights.bin"));
    for name in ["warnings-by-region", "what-people-did", "phones-by-region"] {
        assert!(site.ok(&format!("job create @examples/jobs/{name}.sql")).contains("Logged."));
    }
    assert!(site.ok("job create @examples/jobs/what-people-did.sql").contains("logged already"));
    let ids = |list: String| list.lines().map(|line| line[..8].to_owned()).collect::<Vec<_>>();
    let jobs = ids(site.ok("job list"));
    assert_eq!(jobs.len(), 1 + 4 + 3, "a heading, the jobs that measure coverage and respondents, and these");
    assert!(has_row(&site.ok(&format!("job show {}", jobs[3])), "epsilon 0.00 spent, 3.20 left"));
    let json = |line| serde_json::from_str::<serde_json::Value>(&site.ok(line)).unwrap();
    assert_eq!(json("job list --json")[2]["id"], json("job show warnings-by-region --json")["summary"]["id"]);
    assert!(has_row(&site.ok("release list what-people-did"), "1d open"));
    site.fails("release get what-people-did 1", "still open");
    let status = eventually(|| site.run("status"));
    assert!(
        status.contains(&build["Build ".len()..][..8]),
        "aggregators run the build that was logged: {status}"
    );
    assert_eq!(status.lines().filter(|line| line.split_whitespace().nth(1) == Some("leader")).count(), 1);
    assert!((1..=3).all(|number| has_row(&status, &format!("aggregator-0-{number} serving"))), "{status}");
    audit(&site);

    assert!(up.signal(Signal::INT).success(), "{}", up.output());
    assert_eq!(site.processes(""), []);
    wait_until_nothing_runs(&site);

    let mut up = site.up();
    assert_eq!(ids(site.ok("job list")), jobs);
    assert_eq!(site.ok("build publish --commit abc123"), build);
    site.ok("model publish --version 2 @models/2");
    audit(&site);

    up.signal(Signal::KILL);
    wait_until_nothing_runs(&site);
}

#[test]
fn a_node_that_dies_is_started_again_and_votes_again() {
    let site = Site::initialised();
    let mut up = site.up();
    eventually(|| {
        site.run("status").err().filter(|said| said.contains("no offer for phones")).ok_or("it passes".into())
    });
    site.ok("build publish --commit abc123");
    for name in ["aggregator-0-1", "ledger-1", "witness-1", "front-1", "issuer-1"] {
        let config = site.deployment().machine(name).config(site.node(name).role);
        let [pid] = site.processes(config.to_str().unwrap())[..] else { panic!("{name} is not one process") };
        kill_process(pid, Signal::KILL).unwrap();
        up.wait_for(&format!("Started {name} again"));
        eventually(|| site.run("status"));
    }
    site.ok("model publish --version 1 @models/1");
}

#[test]
fn a_role_that_cannot_start_stops_no_other_on_its_machine_and_returns_by_itself() {
    let site = Site::empty();
    let mut topology: Topology = read_toml(&repository("examples/topology.toml")).unwrap();
    let hosts = Vec::from_iter(topology.machines.iter().map(|_| deployment::Loopback::reserve().unwrap()));
    topology.machines.iter_mut().zip(&hosts).for_each(|(machine, host)| machine.address = host.address());
    fs::write(site.path("topology.toml"), toml::to_string(&topology).unwrap()).unwrap();
    site.ok("init --topology topology.toml");
    let (folder, sick) = (site.deployment().machine("server-a"), site.node("server-a/aggregator"));
    let data = folder.data(sick.role);
    fs::create_dir_all(data.with_file_name("")).unwrap();
    // No folder can be made where a file is.
    [&data, &folder.path().join("logs")].into_iter().for_each(|path| fs::write(path, "").unwrap());

    let mut up = site.start("up --machine server-a");
    up.wait_for("Started server-a/aggregator again.");
    let operator = deployment::Operator::new(&site.deployment()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let answers =
        |node| eventually(|| runtime.block_on(operator.status(node)).map_err(|why| why.to_string()));
    let nodes = folder.nodes().unwrap();
    nodes.iter().filter(|node| node.role != sick.role).for_each(|node| _ = answers(node));
    fs::remove_file(&data).unwrap();
    answers(&sick);
}

#[test]
fn machines_run_from_their_own_folders_and_carry_on_when_one_is_declared_lost() {
    let site = Site::empty();
    let mut topology: Topology = read_toml(&repository("examples/topology.toml")).unwrap();
    let hosts =
        topology.machines.iter().map(|_| deployment::Loopback::reserve().unwrap()).collect::<Vec<_>>();
    topology.machines.iter_mut().zip(&hosts).for_each(|(machine, host)| machine.address = host.address());
    fs::write(site.path("topology.toml"), toml::to_string(&topology).unwrap()).unwrap();
    site.ok("init --topology topology.toml");
    site.fails("up --machine server-z", "no machine named server-z");

    let names: Vec<_> = topology.machines.iter().map(|machine| machine.name.as_str()).collect();
    for name in &names {
        fs::rename(site.path("tally-local/machines").join(name), site.path(name)).unwrap();
    }
    let start = |name: &&str| site.start(&format!("up --dir {name} --machine {name}"));
    let mut ups: Vec<_> = names.iter().map(start).collect();
    eventually(|| site.run("build publish --commit abc123"));
    eventually(|| site.run("status"));
    let model = site.ok("model publish --version 1 @models/1");
    site.fails("machine lost server-c", "still answers");

    // All three servers go down at once, and the third never returns.
    ups[..3].iter_mut().for_each(|up| kill_process(up.pid(), Signal::KILL).unwrap());
    eventually(|| site.processes("/server-").is_empty().then_some(()).ok_or("servers still run".to_owned()));
    // A process that is dying loses its command line before it gives up its ports.
    for node in topology.nodes().iter().filter(|node| names[..3].contains(&node.machine.as_str())) {
        for address in node.role.services().iter().map(|service| node.address(*service)) {
            eventually(|| TcpStream::connect(&address).err().ok_or(format!("{address} still listens")));
        }
    }
    let _survivors: Vec<_> = names[..2].iter().map(start).collect();
    eventually(|| site.run("machine lost server-c"));
    assert_eq!(eventually(|| site.run("model publish --version 1 @models/1")), model);
    eventually(|| {
        site.run("status")
            .err()
            .filter(|said| said.contains("only 13 of 16"))
            .ok_or_else(|| format!("{:?}", site.run("status")))
    });
}

/// Its witnesses have forgotten too, so nothing else would stop it.
#[test]
fn a_deployment_on_one_machine_that_has_lost_its_data_begins_no_second_log() {
    let site = Site::initialised();
    assert!(site.up().signal(Signal::INT).success());
    let machines = site.deployment().topology().unwrap().machines;
    let move_data = |from: &str, to: &str| {
        for folder in machines.iter().map(|it| site.deployment().machine(&it.name)) {
            if folder.path().join(from).exists() {
                fs::rename(folder.path().join(from), folder.path().join(to)).unwrap();
            }
        }
    };
    move_data("data", "elsewhere");
    for line in ["up --machine witness-1", "up --dir tally-local/machines/ledger-1", "up"] {
        let mut up = site.start(line);
        let said = eventually(|| Some(up.output()).filter(|it| it.ends_with('\n')).ok_or_else(String::new));
        assert!(said.contains("would begin a second log"), "{line}: {said}");
        assert!(!up.ended().success());
    }
    move_data("elsewhere", "data");
    site.up();
}
