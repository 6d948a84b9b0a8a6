//! `docs/changing.md` on a deployment whose clock is ours. The fleet's tests make the same changes under load.

use std::{fs, os::unix::fs::PermissionsExt};

use deployment::{Binaries, Deployment, Loopback, Process, Shape, Topology};
use front::api::Role;
use platform::ClockPlan;
use protocol::{Catalog, Day, Hash, Slot};
use results::{ReleaseStanding, ReleaseSummary};
use rustix::process::{Signal, kill_process};

use crate::{
    running::persist,
    site::{Site, TALLY, eventually, has_row},
    stage::Stage,
};

const DAY: Day = Day(21_915);

/// Nobody ever asks for its release.
const UNREAD: &str = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.3, days = 1, start = 'next hour')
                      COUNT(*) AS uploads FROM check_ins";
const WEEKLY: &str =
    "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 3, releases = '1d, 1w', start = 'next hour')
                      action FROM warnings GROUP BY action";

fn set_day(site: &Site, days: u32) {
    let noon = Day(DAY.0 + days).slots().start.plus(12).time();
    ClockPlan::starting_now(noon, 10.0).write(site.path("clock.json")).unwrap();
}

fn wait_for_row(site: &Site, line: &str, words: &str) -> String {
    eventually(|| site.run(line).and_then(|said| if has_row(&said, words) { Ok(said) } else { Err(said) }))
}

#[test]
fn an_upgraded_triple_is_replaced_and_then_stopped_once_its_releases_are_out() {
    let site = Site::empty();
    set_day(&site, 0);
    site.ok(&format!("init --address {} --test-clock clock.json", site.loopback.address()));
    fs::write(site.path("unread.sql"), UNREAD).unwrap();
    fs::write(site.path("what-people-did.sql"), WEEKLY).unwrap();
    let mut up = site.up();
    site.fails("group add", "no group is serving");
    let old = site.ok("build publish --commit one")["Build ".len()..][..12].to_owned();
    site.ok("model publish --version 1 @models/1");
    site.ok("job create what-people-did.sql");
    site.ok("job create unread.sql");
    wait_for_row(&site, "group list", &format!("0 serving 3 {old}"));
    site.fails(&format!("build retire {old}"), "no other group is serving");
    site.fails("group weigh 0=0", "from 1 to 255");
    site.fails("group weigh 0=1 0=2", "named twice");
    site.fails("group weigh 7=1", "no group 7");
    assert!(site.ok("group weigh 0=80").contains("Group 0 will weigh 80 from 2030-01-03 00:00"));
    wait_for_row(&site, "group list", &format!("0 serving 3 {old} 50 will weigh 80"));

    let binary = fs::read(Binaries::beside(TALLY).aggregator).unwrap();
    fs::write(site.path("old"), &binary).unwrap();
    fs::write(site.path("new"), [&binary[..], b"!"].concat()).unwrap();
    let mut said = site.ok("upgrade new --commit two --core segments");
    let new = Hash::of(&fs::read(site.path("new")).unwrap()).short();
    said += &["group add --weight 80", "group drain 0"].map(|line| site.ok(line)).concat();
    let switch = format!("Uploads go to build {new} from 2030-01-03 00:00");
    assert!(said.contains("Group 1 is ready, and will serve from 2030-01-03 00:00"), "{said}");
    assert!(said.contains("Group 0 is offered until 2030-01-03 00:00"), "{said}");
    wait_for_row(&site, "group list", "1 ready");
    assert!(site.ok("upgrade new --commit two --now").contains(&switch));
    set_day(&site, 2);
    wait_for_row(&site, "group list", "1 serving");
    assert!(site.ok("upgrade new --commit two").contains("New uploads go to"));
    assert!(!site.ok("upgrade new --commit two").contains("Group"), "nothing is left to do");
    site.fails("group weigh 0=1", "drained");
    wait_for_row(&site, "status --json", r#""1": 80"#);
    site.ok("group weigh 1=30");
    site.ok(&format!("build retire {old}"));
    site.fails("upgrade old --commit one", "retired for good");
    site.ok("model retire 1");
    site.fails("model retire 2", "no model");

    // Its keys have closed by then, but the job's first weekly release is still to come.
    set_day(&site, 3);
    let list = wait_for_row(&site, "group list", &format!("0 draining 3 {new} is needed by 1 release(s)"));
    assert!(list.contains("soon after 2030-01-10 00:00"), "{list}");
    site.fails("group remove 0", "still needed");
    site.ok("job retire what-people-did");

    set_day(&site, 9);
    assert!(site.ok("group drain 0 --wait").contains("can be stopped now"));
    let releases = wait_for_row(&site, "release list what-people-did", "7d released");
    let weekly = releases.lines().find(|line| has_row(line, "7d released")).unwrap();
    let release = site.ok(&format!("release get what-people-did {}", weekly.split(' ').next().unwrap()));
    assert!(release.contains("of these 168 hours, phones were not offered the job"), "{release}");

    // The ledger loses every disk, and gets its configuration back with the log. With the front's spare copies gone too, so are
    // the old group's releases that nobody asked for, which must not keep that group from finishing.
    let ledgers = (1..=3).map(|number| format!("machines/ledger-{number}/"));
    let pids: Vec<_> = ledgers.clone().flat_map(|folder| site.processes(&folder)).collect();
    pids.iter().for_each(|pid| kill_process(*pid, Signal::STOP).unwrap());
    for spare in fs::read_dir(site.path("tally-local/machines/front-1/data/front")).unwrap() {
        fs::remove_file(spare.unwrap().path()).unwrap();
    }
    ledgers
        .for_each(|folder| fs::remove_dir_all(site.path("tally-local").join(folder).join("data")).unwrap());
    pids.iter().for_each(|pid| kill_process(*pid, Signal::KILL).unwrap());
    wait_for_row(&site, "group list", "0 finished");
    site.fails("upgrade old --commit one", "retired for good");

    site.ok("group remove 0");
    (1..=3).for_each(|number| up.wait_for(&format!("Stopped aggregator-0-{number} for good")));
    eventually(|| site.processes("aggregator-0-").is_empty().then_some(()).ok_or("it still runs".to_owned()));
    // The ledger has lost the serving build's binary, so the new group gets it from the serving group's folders.
    assert!(site.ok("group add --weight 120 --now").contains("Group 2 is ready"));
    set_day(&site, 11);
    wait_for_row(&site, "group list", "2 serving");
    assert!(up.signal(Signal::INT).success());
    let _up = site.up();
    wait_for_row(&site, "group list", "2 serving");
    // Fronts keep no builds, so the operator is told which to publish again. A retired one is among them, for auditors.
    let lack = format!("The ledger lacks the binary of build {old}");
    assert!(!eventually(|| site.run("status")).replace(&lack, "").contains(&old));
    wait_for_row(&site, "status", &lack);
    site.ok("build publish old --commit one");
    eventually(|| site.run("status").and_then(|said| if said.contains(&old) { Err(said) } else { Ok(()) }));
    // Group 1 was made with 80. A ledger that had forgotten its 30 would say that this is to come back.
    assert!(!site.ok("group list").contains("will weigh"));
    wait_for_row(&site, "status", "on offer: 1=30 2=120");

    for number in 1..=3 {
        fs::remove_file(site.path(&format!("tally-local/machines/aggregator-2-{number}/tally-aggregator")))
            .unwrap();
    }
    site.fails("group add", "publish it again");
    site.ok("build publish new --commit two");
    wait_for_row(&site, "status --json", r#""missing_builds": []"#);
    assert!(site.ok("group add --now").contains("Group 3 is ready"));
}

#[test]
fn a_build_that_is_retired_after_an_ordinary_upgrade_is_offered_no_more() {
    let site = Site::empty();
    set_day(&site, 0);
    site.ok(&format!("init --address {} --test-clock clock.json", site.loopback.address()));
    let _up = site.up();
    let old = site.ok("build publish --commit one")["Build ".len()..][..12].to_owned();
    wait_for_row(&site, "group list", &format!("0 serving 3 {old}"));
    let binary = fs::read(Binaries::beside(TALLY).aggregator).unwrap();
    fs::write(site.path("new"), [&binary[..], b"!"].concat()).unwrap();
    assert!(site.ok("upgrade new --commit two --core segments").contains("Uploads go to build"));
    let deployment = Deployment::open(site.path("tally-local")).unwrap();
    // Nobody is paged for a group that only waits for its first day.
    let monitor = transport::Client::holding(deployment.operator_token().unwrap().for_metrics());
    let (address, runtime) =
        (site.node("ledger-1").address(deployment::Service::Status), tokio::runtime::Runtime::new().unwrap());
    eventually(|| {
        let ask = monitor.call(
            transport::Method::GET,
            &address,
            "/metrics",
            Default::default(),
            crate::site::PATIENCE,
        );
        let page =
            String::from_utf8(runtime.block_on(ask).map_err(|error| error.to_string())?.body.into()).unwrap();
        if page.contains("\ntally_offer_whole 1") { Ok(()) } else { Err(page) }
    });
    // For all that the command can tell, a silent front goes on showing the old offer.
    let fronts = site.processes("front-1");
    fronts.iter().for_each(|front| kill_process(*front, Signal::STOP).unwrap());
    let said = site.run(&format!("build retire {old}"));
    fronts.iter().for_each(|front| kill_process(*front, Signal::CONT).unwrap());
    assert!(
        said.as_ref().is_err_and(|said| said.contains("retired, but front-1 does not answer")),
        "{said:?}"
    );
    let said = site.ok(&format!("build retire {old}"));
    assert!(said.contains("Until 2030-01-03 00:00 UTC, phones whose group has left keep"), "{said}");

    let (ledger, trust) = (deployment.ledger().unwrap(), deployment.trust().unwrap());
    let mut log = Catalog::new(trust.clone().into());
    let follow = || runtime.block_on(ledger.follow(log.position().clone(), &trust.ledger));
    log.advance(eventually(|| follow().map_err(|error| error.to_string())).0);
    for slot in ledger::slots_ahead(Slot::at(log.position().time())).iter() {
        let keys = log.current_offer(slot).unwrap().keys();
        assert!(keys.iter().all(|key| key.build() != Hash::of(&binary)), "it is offered in {slot:?}");
    }

    eventually(|| match site.run("status") {
        Err(said) if said.contains("every group of today's lineup has left it") => Ok(()),
        Ok(said) | Err(said) => Err(said),
    });
    set_day(&site, 2);
    wait_for_row(&site, "group list", "0 serving");
}

#[test]
fn without_tokens_a_retired_build_that_no_other_can_replace_fails_the_status() {
    let site = Site::empty();
    site.ok(&format!("init --address {} --tokens off", site.loopback.address()));
    let _up = site.up();
    site.ok("build publish --commit one");
    wait_for_row(&site, "group list", "0 serving");
    let ledger = Deployment::open(site.path("tally-local")).unwrap().ledger().unwrap();
    // The command would refuse to retire the only build that is left.
    let build = Hash::of(&fs::read(Binaries::beside(TALLY).aggregator).unwrap());
    let (retire, runtime) =
        (|| ledger.edit(|it| _ = it.retired.insert(build)), tokio::runtime::Runtime::new().unwrap());
    eventually(|| runtime.block_on(retire()).map_err(|error| error.to_string()));
    eventually(|| match site.run("status") {
        Err(said) if said.contains("is retired, but phones are still offered it") => Ok(()),
        Ok(said) | Err(said) => Err(said),
    });
}

#[test]
fn other_parties_run_witnesses_whose_seeds_the_operator_never_sees() {
    let (site, names) = (Site::empty(), ["witness-1", "witness-2"]);
    let mut topology = Topology::local(Shape { replicas: 5, ..Shape::default() }, &site.loopback.address());
    for machine in topology.machines.iter_mut().filter(|machine| names.contains(&&*machine.name)) {
        let said = site.ok(&format!("witness keygen {0} --name {0}", machine.name));
        machine.witness_key = Some(said.split('"').nth(1).unwrap().parse().unwrap());
    }
    site.fails("witness keygen witness-1 --name witness-1", "never replaced");
    fs::write(site.path("topology.toml"), toml::to_string(&topology).unwrap()).unwrap();
    site.ok("init --topology topology.toml");
    assert!(!site.path("tally-local/machines/witness-1").exists());

    fs::create_dir_all(site.path("given/public")).unwrap();
    for name in ["public/trust.toml", "public/witnesses.toml", "public/segments-key.txt"] {
        fs::copy(site.path("tally-local").join(name), site.path("given").join(name)).unwrap();
    }
    site.ok("witness keygen stranger --name witness-1");
    site.fails("witness join stranger --dir given", "does not name your key");
    // Two of the four are theirs, so there is no quorum without one of them.
    let _witnesses = names.map(|name| {
        site.ok(&format!("witness join {name} --dir given"));
        site.start(&format!("up --dir {name}"))
    });
    let _up = site.up();
    site.ok("build publish --commit one");
    wait_for_row(&site, "group list", "0 serving 5");
    eventually(|| site.run("status"));
}

#[test]
fn a_front_and_a_witness_move_to_new_addresses() {
    let (site, elsewhere) = (Site::initialised(), Loopback::reserve().unwrap());
    let mut up = site.up();
    site.ok("build publish --commit one");
    // With two witnesses gone from where the ledger was told to dial, a quorum needs one at its new address.
    for name in ["front-1", "witness-1", "witness-2"] {
        site.ok(&format!("machine replace {name} --address {}", elsewhere.address()));
        up.wait_for(&format!("Started {name}."));
        eventually(|| site.run("status"));
    }
    assert!(site.deployment().fronts().unwrap()[0].starts_with(&elsewhere.address()));
    let moves = fs::metadata(site.path("tally-local/admin/moves.txt")).unwrap();
    assert_ne!(moves.permissions().mode() & 0o004, 0, "any user can read a copy of it");
    site.ok("model publish --version 1 @models/1");
}

#[test]
fn servers_with_nodes_move_although_the_whole_ledger_was_lost_with_them() {
    use deployment::Role;

    let (site, elsewhere) = (Site::with_a_clock_at_noon(), Loopback::reserve().unwrap());
    let shape = Shape { tokens: true, relays: 1, ..Shape::default() };
    let mut topology = Topology::local(shape, &site.loopback.address());
    let mut replicas = Vec::from_iter(topology.machines.extract_if(.., |it| it.ledger.is_some())).into_iter();
    for server in topology.machines.iter_mut().filter(|it| it.aggregator.is_some()) {
        server.ledger = replicas.next().unwrap().ledger;
    }
    fs::write(site.path("topology.toml"), toml::to_string(&topology).unwrap()).unwrap();
    site.ok("init --topology topology.toml --test-clock clock.json");
    let cluster = site.start_cluster();
    let Stage { cluster, site, runtime, phones } = Stage::of(site, cluster);
    let servers = Vec::from_iter(cluster.with_role(Role::Aggregator).map(|it| it.node().machine.clone()));
    cluster.present().filter(|it| servers.contains(&it.node().machine)).for_each(Process::kill);
    let replace = |name: &str| site.ok(&format!("machine replace {name} --address {}", elsewhere.address()));
    let moved = |name: &str, role| {
        let mut nodes = site.deployment().topology().unwrap().nodes().into_iter();
        let node = nodes.find(|it| it.machine == name && it.role == role).unwrap();
        let process = Process::new(node, site.deployment().machine(name), Binaries::beside(TALLY));
        process.start().unwrap();
        process
    };

    assert!(replace(&servers[0]).contains("no number yet"));
    site.fails(
        &format!("run aggregator tally-local/machines/{}/aggregator.toml", servers[0]),
        "no number yet",
    );
    let mut running = vec![moved(&servers[0], Role::Ledger)];
    eventually(|| site.run("config show"));
    assert!(site.ok(&format!("machine replace {}", servers[0])).contains("has its number"));
    running.push(moved(&servers[0], Role::Aggregator));
    for name in &servers[1..] {
        assert!(!replace(name).contains("no number yet"));
        running.extend([Role::Ledger, Role::Aggregator].map(|role| moved(name, role)));
    }
    let config = runtime.block_on(site.deployment().configuration()).unwrap();
    assert_eq!(Vec::from_iter(config.document.nodes().map(|(id, _)| id)), [4, 5, 6]);
    assert_eq!(config.document.lost_nodes, [1, 2, 3].into());

    // The open hour was lost with every store.
    let stage = Stage { cluster, site, runtime, phones };
    stage.skip_hours(2);
    stage.check_in();
}

#[test]
fn a_retired_jobs_later_releases_are_not_collected_before_they_are_due() {
    let site = Site::empty();
    set_day(&site, 0);
    site.ok(&format!("init --address {} --test-clock clock.json", site.loopback.address()));
    for (name, start) in [("running", "2030-01-02"), ("later", "2030-01-03")] {
        let options = format!("epsilon = 1, days = 14, start = '{start}'");
        let sql =
            format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) COUNT(*) AS n FROM check_ins");
        fs::write(site.path(&format!("{name}.sql")), sql).unwrap();
    }
    let _up = site.up();
    site.ok("build publish --commit one");
    for name in ["running", "later"] {
        site.ok(&format!("job create {name}.sql"));
    }
    let standings = |name: &str| -> Result<Vec<ReleaseStanding>, String> {
        let listed = site.run(&format!("release list {name} --json"))?;
        Ok(serde_json::from_str::<Vec<ReleaseSummary>>(&listed)
            .unwrap()
            .iter()
            .map(|it| it.standing)
            .collect())
    };
    let wait_for = |name, expected: &[ReleaseStanding]| {
        eventually(|| {
            standings(name).and_then(|all| (all == expected).then(String::new).ok_or(format!("{all:?}")))
        })
    };
    let (mut expected, deployment) = ([ReleaseStanding::Open; 14], site.deployment());
    wait_for("later", &expected);

    // No offer has named it, so none follows its retirement.
    site.ok("job retire later");
    expected.fill(ReleaseStanding::NotCollected);
    wait_for("later", &expected);
    eventually(|| {
        site.run("release get later --wait")
            .err()
            .filter(|why| why.contains("none will be"))
            .ok_or("".to_owned())
    });

    // Phones may have seen the offer that names it for tomorrow.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (ledger, trust) = (deployment.ledger().unwrap(), deployment.trust().unwrap());
        let (api, mut catalog) = (deployment.api(Role::Reader).unwrap(), Catalog::new(trust.clone().into()));
        let job = persist(async || api.job("running").await).await.summary;
        while !catalog.current_offer(job.slots.start).is_some_and(|it| it.offer().jobs.contains(&job.id)) {
            catalog.advance(
                persist(async || ledger.follow(catalog.position().clone(), &trust.ledger).await).await.0,
            );
        }
    });
    site.ok("job retire running");
    expected[0] = ReleaseStanding::Open;
    wait_for("running", &expected);
    set_day(&site, 1);
    wait_for_row(&site, "release list running", "1d open 1");
    wait_for("running", &expected);
    site.fails("release get running 2 --wait", "never offered");
}
