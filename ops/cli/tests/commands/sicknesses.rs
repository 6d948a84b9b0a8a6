//! One machine at a time is made sick. Phones must be saved wherever it has a spare, and `tally status` must name it.
//!
//! `make test` plays a few cases. `make sicknesses` gives every role every sickness.

use std::{
    collections::BTreeMap,
    env, fs,
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use axum::Router;
use deployment::{Binaries, Link, NODE_FILE, Operator, Options, Process, Role, Service, Shape, Topology};
use fleet::{Links, VolatileDisks};
use platform::ClockPlan;
use power_cut::Syncs;
use protocol::Slot;
use tokio::task::JoinSet;
use transport::Problem;

use self::Sickness::*;
use crate::{
    issuing::is_holder,
    outsiders::run,
    running::persist,
    site::{Site, TALLY, eventually, has_row, repository},
    stage::{Stage, until_status_blames},
};

/// Each way, on a slow line.
const DELAY: Duration = Duration::from_secs(2);
const PHONES_IN_A_ROW: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sickness {
    /// From before the tokens were rotated. A relay's is from before its fronts moved, and a keeper's from before there were nodes.
    OldFile,
    /// The programs of `0a02a54c`, with today's files.
    OldRelease,
    /// It answers every request with 503.
    Refusal,
    Frozen,
    /// To and from every other server. The operator's own line is well.
    SlowLine,
    HungDisk,
    FailingDisk,
    StartOnHungDisk,
    StartOnReadOnlyDisk,
}

const ALL: [Sickness; 9] = [
    OldFile,
    OldRelease,
    Refusal,
    Frozen,
    SlowLine,
    HungDisk,
    FailingDisk,
    StartOnHungDisk,
    StartOnReadOnlyDisk,
];

/// A deployment with a spare for every role. Its keepers run alone.
struct Ward {
    stage: Stage,
    links: Links,
    disks: VolatileDisks,
    /// Each node's settings before the rotation, if there was one.
    backups: BTreeMap<String, String>,
    models: AtomicU32,
}

/// What is needed to cure a machine.
struct Case {
    settings: String,
    stand_ins: JoinSet<std::convert::Infallible>,
}

impl Ward {
    fn open(rotates: bool) -> Self {
        let (site, mut links) = (Site::with_a_clock_at_noon(), Links::default());
        let mut dial = |Link { from, to, service, .. }: Link<'_>| {
            let ends = vec![from.name.clone(), to.name.clone()];
            links.proxy(to.address(service), ends, Duration::ZERO).unwrap().to_string()
        };
        let shape = Shape { fronts: 2, relays: 2, tokens: true, ..Shape::default() };
        let topology =
            Topology::local(shape, &site.loopback.address()).with_local_keepers().with_local_standby();
        let clock_plan = Some(site.path("clock.json"));
        let options = Options { clock_plan, dial: Some(&mut dial), ..Options::default() };
        site.init(&topology, options);
        let cluster = site.cluster();
        let disks = VolatileDisks::of(cluster.present().filter(|it| it.node().role != Role::Relay)).unwrap();
        cluster.start_all().unwrap();
        let stage = Stage::of(site, cluster);
        let backup = |it: &Process| (it.node().name.clone(), fs::read_to_string(file(&stage, it)).unwrap());
        let backups = stage.cluster.present().map(backup).collect();
        if rotates {
            ["add", "switch", "retire"].into_iter().for_each(|step| stage.rotate(step));
        }
        Self { stage, links, disks, backups, models: 0.into() }
    }

    /// The one that others depend on most: a leader, or else the first.
    fn patient(&self, role: Role) -> &Process {
        let Stage { cluster, runtime, site, .. } = &self.stage;
        if role == Role::Issuer {
            let holds = |it: &&Process| runtime.block_on(is_holder(&site.deployment(), it));
            return eventually(|| cluster.with_role(role).find(holds).ok_or("there is no holder".into()));
        } else if role != Role::Ledger {
            return cluster.with_role(role).next().unwrap();
        }
        // The cluster's own token is from before the rotation.
        let operator = Operator::new(&site.deployment()).unwrap();
        let leads =
            |it: &&Process| runtime.block_on(operator.status(it.node())).is_ok_and(|it| it.is_leader());
        eventually(|| cluster.with_role(role).find(leads).ok_or("there is no leader".into()))
    }

    fn can_have(&self, role: Role, sickness: Sickness) -> bool {
        match sickness {
            OldFile => role != Role::Witness,
            // Those refuse of their own accord once their line is slow.
            Refusal => !matches!(role, Role::Relay | Role::Front | Role::Issuer),
            HungDisk | FailingDisk | StartOnHungDisk | StartOnReadOnlyDisk => role != Role::Relay,
            OldRelease | Frozen | SlowLine => true,
        }
    }

    fn infect(&self, patient: &Process, sickness: Sickness) -> Case {
        let (node, file) = (patient.node(), file(&self.stage, patient));
        let mut case = Case { settings: fs::read_to_string(&file).unwrap(), stand_ins: JoinSet::new() };
        let set_syncs = |syncs| self.disks.of_node(patient).unwrap().set_syncs(syncs);
        match sickness {
            OldFile => {
                fs::write(file, self.old_settings(patient)).unwrap();
                patient.restart().unwrap();
            }
            OldRelease => {
                patient.set_binaries(Binaries::beside(repository(
                    "target/released/0a02a54c/target/release/tally",
                )));
                patient.restart().unwrap();
            }
            Refusal => {
                patient.kill();
                let identity = self.stage.site.deployment().identity(node).unwrap();
                let refuse = Router::new().fallback(async || Problem::unavailable("sick", "it is sick"));
                self.stage.runtime.block_on(async {
                    let listener = transport::listen(&node.address(Service::Main)).await.unwrap();
                    case.stand_ins.spawn(transport::serve_as(listener, identity, refuse));
                });
            }
            Frozen => patient.pause(),
            SlowLine => self.links.set_delay(&node.name, DELAY),
            HungDisk => set_syncs(Syncs::Hang),
            FailingDisk => set_syncs(Syncs::Fail),
            StartOnHungDisk => {
                patient.kill();
                // A front that has its folder already syncs nothing at its start.
                if node.role == Role::Front {
                    fs::remove_dir_all(patient.data_folder()).unwrap();
                }
                set_syncs(Syncs::Hang);
                patient.start().unwrap();
            }
            StartOnReadOnlyDisk => {
                assert!(env::var_os("MAY_MOUNT").is_some(), "run this by `make sicknesses`");
                patient.kill();
                let folder = patient.data_folder();
                run(Command::new("mount").args(["--bind", "--read-only"]).args([&folder, &folder]));
                patient.start().unwrap();
            }
        }
        case
    }

    fn old_settings(&self, patient: &Process) -> String {
        let backup = &self.backups[&patient.node().name];
        let edited = |edit: &dyn Fn(&mut toml::Table) -> Option<toml::Value>| {
            let mut settings = backup.parse().unwrap();
            edit(&mut settings).unwrap();
            settings.to_string()
        };
        let nowhere = vec![format!("{}:1", self.stage.site.loopback.address())];
        match patient.node().role {
            Role::Relay => edited(&|it| it.insert("fronts".into(), nowhere.clone().into())),
            Role::Keeper => edited(&|it| it.remove("segments_key")),
            _ => backup.clone(),
        }
    }

    fn cure(&self, patient: &Process, sickness: Sickness, mut case: Case) {
        self.stage.runtime.block_on(case.stand_ins.shutdown());
        match sickness {
            Frozen => return patient.resume(),
            SlowLine => return self.links.set_delay(&patient.node().name, Duration::ZERO),
            _ => patient.kill(),
        }
        if sickness == StartOnReadOnlyDisk {
            run(Command::new("umount").arg(patient.data_folder()));
        }
        self.disks.of_node(patient).iter().for_each(|disk| disk.set_syncs(Syncs::Work));
        fs::write(file(&self.stage, patient), case.settings).unwrap();
        patient.set_binaries(Binaries::beside(TALLY));
        patient.start().unwrap();
    }

    /// The operator can log something, time goes on, and phones are saved in the new hour by one relay or the other.
    fn until_service_goes_on(&self) {
        let (stage, version) = (&self.stage, self.models.fetch_add(1, Relaxed) + 1);
        fs::write(stage.site.path("weights"), version.to_string()).unwrap();
        stage.insist(&format!("model publish --version {version} weights"));
        let then = Slot::at(stage.now()).plus(1);
        ClockPlan::starting_now(then.time(), 10.0).write(stage.site.path("clock.json")).unwrap();
        stage.runtime.block_on(persist(async || {
            for _ in 0..PHONES_IN_A_ROW {
                let slot = match stage.phones.check_in_by(0, "", stage.now()).await {
                    Ok(slot) if slot >= then => slot,
                    _ => stage.phones.check_in_by(1, "", stage.now()).await?,
                };
                anyhow::ensure!(slot >= then, "phones are shown the last hour");
            }
            Ok(())
        }));
    }

    /// Returns the cases that failed.
    fn play(&self, role: Role, sicknesses: &[Sickness]) -> Vec<Sickness> {
        let Stage { site, runtime, phones, .. } = &self.stage;
        let fails = |sickness: &Sickness| {
            self.stage.insist("status");
            let (patient, began) = (self.patient(role), Instant::now());
            let (case, name) = (self.infect(patient, *sickness), &patient.node().name);
            let outcome = catch_unwind(AssertUnwindSafe(|| {
                match role {
                    // These phones call one issuer, which uses its disk only for a phone.
                    Role::Issuer => _ = runtime.block_on(phones.check_in("", self.stage.now())),
                    _ => self.until_service_goes_on(),
                }
                let served_after = began.elapsed().as_secs();
                let cause = until_status_blames(site, &[name]);
                let named_after = began.elapsed().as_secs();
                println!(
                    "{name}, {sickness:?}: served after {served_after} s, and named after {named_after} s: {cause}"
                );
            }));
            if outcome.is_err() {
                println!("{name}, {sickness:?}: FAILED\n{}", site.run("status").unwrap_or_else(|it| it));
            }
            self.cure(patient, *sickness, case);
            outcome.is_err()
        };
        let failed = sicknesses.iter().copied().filter(|it| self.can_have(role, *it)).filter(fails).collect();
        eventually(|| site.run("status"));
        failed
    }
}

fn file(stage: &Stage, process: &Process) -> PathBuf {
    let (node, deployment) = (process.node(), stage.site.deployment());
    let folder = deployment.machine(&node.machine);
    if node.role == Role::Aggregator { folder.path().join(NODE_FILE) } else { folder.config(node.role) }
}

#[test]
fn a_front_starts_and_serves_on_a_disk_that_hangs() {
    let ward = Ward::open(false);
    ward.stage.cluster.process("front-2").unwrap().kill();
    ward.infect(ward.patient(Role::Front), StartOnHungDisk);
    ward.stage.check_in();
    until_status_blames(&ward.stage.site, &["front-1", "its disk hangs"]);
}

#[test]
fn a_lone_keeper_is_named_if_its_line_is_slow_or_its_disk_hangs() {
    let ward = Ward::open(false);
    let (keeper, site) = (ward.patient(Role::Keeper), &ward.stage.site);
    let case = ward.infect(keeper, SlowLine);
    // Nodes adapt to a round trip of up to 20 s, and their calls then succeed.
    ward.links.set_delay("keeper-1", Duration::from_secs(11));
    until_status_blames(site, &["calls to the keeper on keeper-1 fail"]);
    ward.links.set_isolated("keeper-1", true);
    keeper.restart().unwrap();
    eventually(|| {
        let said = site.run("status").unwrap_or_else(|it| it);
        has_row(&said, "keeper-1 starting").then_some(()).ok_or(said)
    });
    ward.links.set_isolated("keeper-1", false);
    ward.cure(keeper, SlowLine, case);
    ward.stage.insist("status");

    ward.infect(keeper, HungDisk);
    eventually(|| {
        ward.stage.check_in();
        if ward.stage.is_ready("keeper-1") { Err("it is ready".into()) } else { Ok(()) }
    });
    until_status_blames(site, &["keeper-1: it cannot write its votes"]);
}

#[test]
fn a_keeper_whose_writes_fail_is_not_ready() {
    let ward = Ward::open(false);
    ward.infect(ward.patient(Role::Keeper), FailingDisk);
    eventually(|| {
        ward.stage.check_in();
        if ward.stage.is_ready("keeper-1") { Err("it is ready".into()) } else { Ok(()) }
    });
    until_status_blames(&ward.stage.site, &["keeper-1: it cannot write its votes"]);
}

macro_rules! table {
    ($($test:ident: $role:ident;)*) => {$(
        #[test]
        #[ignore = "it takes minutes; `make sicknesses` runs it"]
        fn $test() {
            assert_eq!(Ward::open(true).play(Role::$role, &ALL), []);
        }
    )*};
}

table! {
    every_sickness_of_the_relay: Relay;
    every_sickness_of_the_front: Front;
    every_sickness_of_the_issuer: Issuer;
    every_sickness_of_the_aggregator: Aggregator;
    every_sickness_of_the_ledger: Ledger;
    every_sickness_of_the_witness: Witness;
    every_sickness_of_the_keeper: Keeper;
}
