//! The commands of `docs/changing.md` when they are interrupted, given at the same time, or given the wrong thing.

mod drains;
mod folder_copies;
mod machines;
mod models;
mod new_groups;
mod restores;
mod settings;
mod tokens;
mod upgrades;

use std::{fs, path::Path, process::Command, time::Duration};

use configuration::Configuration;
use deployment::{Binaries, Cluster, Options, Role, Shape, Survey, Topology, read_toml};
use endorsing::Signer;
use front::api;
use platform::{ClockPlan, Seed};
use protocol::{Day, Endorsers, Entry, GroupId, Hash, Model, Subject, chip_id};
use rustix::process::Signal;
use transport::Problem;

use crate::{
    running::{fetch, persist, until_started},
    site::{Site, TALLY, Up, eventually, has_row},
};

const DAY: Day = Day(21_915);

/// A deployment with tokens, whose new machines run only once the test starts them.
struct Stage {
    cluster: Cluster,
    site: Site,
}

impl Stage {
    /// So many witnesses cosign nothing more, though their keepers still answer the ledger.
    async fn silence_witnesses(&self, count: usize) -> tokio::task::JoinSet<std::convert::Infallible> {
        let (mut servers, mut moves) = (tokio::task::JoinSet::new(), String::new());
        for witness in self.cluster.with_role(Role::Witness).take(count) {
            let address = witness.node().address(deployment::Service::Main);
            let identity = self.cluster.deployment().identity(witness.node()).unwrap();
            let (listener, client) = (transport::listen("127.0.0.1:0").await.unwrap(), identity.client());
            moves += &format!("{address} {}\n", listener.local_addr().unwrap());
            let carry = async move |head, body| {
                let request = axum::http::Request::from_parts(head, body);
                let answer = client.send(&address, request, Duration::from_secs(60)).await;
                answer.map(|it| (it.status, it.headers, it.body)).or(Err(transport::StatusCode::BAD_GATEWAY))
            };
            servers.spawn(transport::serve_as(
                listener,
                identity,
                axum::Router::new().route("/register", axum::routing::post(carry)),
            ));
        }
        self.redirect_the_ledger(&moves);
        // So that they are dialled again.
        self.cluster.with_role(Role::Witness).take(count).for_each(|witness| witness.restart().unwrap());
        servers
    }

    fn redirect_the_ledger(&self, moves: &str) {
        for replica in self.cluster.with_role(Role::Ledger) {
            let folder = self.cluster.deployment().machine(&replica.node().machine);
            fs::write(folder.path().join(transport::MOVES_FILE), moves).unwrap();
        }
    }

    /// Nothing is started. The file `new` is another build.
    fn made(groups: u8, endorsers: Option<Endorsers>) -> Self {
        let site = Site::empty();
        ClockPlan::starting_now(DAY.slots().start.plus(1).time(), 1.0)
            .write(site.path("clock.json"))
            .unwrap();
        fs::write(site.path("new"), new_build()).unwrap();
        let shape = Shape { groups, tokens: true, ..Shape::default() };
        let topology = Topology { endorsers, ..Topology::local(shape, &site.loopback.address()) };
        let options =
            Options { no_noise_jobs: true, clock_plan: Some(site.path("clock.json")), ..Options::default() };
        site.init(&topology, options);
        Self { cluster: site.cluster(), site }
    }

    fn serving(groups: u8) -> Self {
        let stage = Self::made(groups, None);
        stage.cluster.start_all().unwrap();
        eventually(|| stage.site.run("build publish --commit one"));
        (0..groups).for_each(|group| stage.wait_for("group list", &format!("{group} serving")));
        until_started(&stage.cluster);
        stage
    }

    async fn survey(&self) -> Survey {
        Survey::of(&self.site.deployment()).await.unwrap()
    }

    /// As from a second operator's copy of the deployment's folder.
    async fn survey_from_a_copy(&self) -> Survey {
        let mut copy = Command::new("tar");
        copy.args(["--create", "--file=copy.tar", "--exclude=data", "--exclude=logs", "tally-local"]);
        let mut unpack = Command::new("tar");
        unpack.args(["--extract", "--file=copy.tar", "--one-top-level=copy"]);
        for mut command in [copy, unpack] {
            assert!(command.current_dir(&self.site.folder).status().unwrap().success());
        }
        Survey::of(&deployment::Deployment::open(self.site.path("copy/tally-local")).unwrap()).await.unwrap()
    }

    /// Every disk of the ledger and of the front is emptied. The ledger starts again, and the front does not.
    fn lose_the_disks(&self) {
        for process in [Role::Front, Role::Ledger].into_iter().flat_map(|role| self.cluster.with_role(role)) {
            process.kill();
            fs::remove_dir_all(process.data_folder()).unwrap();
        }
        self.cluster.with_role(Role::Ledger).for_each(|process| process.start().unwrap());
    }

    /// Restarts the ledger and the front once each has refused a file that names the first endorsers, as release 0.1's did.
    fn restart_with_first_endorsers(&self) {
        let (deployment, roles) = (self.site.deployment(), [Role::Ledger, Role::Front]);
        let first = toml::Value::try_from(deployment.endorsers().unwrap()).unwrap();
        for process in roles.into_iter().flat_map(|role| self.cluster.with_role(role)) {
            process.kill();
            let path = deployment.machine(&process.node().machine).config(process.node().role);
            edit(&path, |file| _ = file.insert("endorsers".into(), first.clone()));
            self.site.fails(&format!("run {} {}", process.node().role, path.display()), "has `endorsers`");
            edit(&path, |file| _ = file.remove("endorsers"));
        }
        self.cluster.start_all().unwrap();
    }

    /// The front's first verdict on `token`.
    fn accepts(&self, token: &str) -> bool {
        eventually(|| match self.site.run(&format!("job list --token {token}")) {
            Err(said) if !said.contains("HTTP 401") => Err(said),
            outcome => Ok(outcome.is_ok()),
        })
    }

    fn groups(&self) -> Vec<u64> {
        let list: Vec<serde_json::Value> = serde_json::from_str(&self.site.ok("group list --json")).unwrap();
        list.iter().map(|group| group["id"].as_u64().unwrap()).collect()
    }

    #[track_caller]
    fn wait_for(&self, line: &str, words: &str) {
        self.site.wait_for_row(line, words);
    }

    /// Returns once the command waits for machines.
    fn begin(&self, line: &str) -> Up {
        let mut command = self.site.start(line);
        command.wait_for("Waiting for them");
        command
    }

    /// Drains a group whose machines never started, and lets the days pass for which other nodes have given it keys.
    fn call_off(&self, group: u32) {
        self.site.ok(&format!("group drain {group}"));
        self.site.ok(&format!("machine lost aggregator-{group}-1 aggregator-{group}-2 aggregator-{group}-3"));
        let noon = Day(DAY.0 + 2).slots().start.plus(12).time();
        ClockPlan::starting_now(noon, 1.0).write(self.site.path("clock.json")).unwrap();
        self.wait_for("group list", &format!("{group} finished"));
    }

    /// With `None`, all but the nodes. Any node would at once give every configured shard its keys for two days.
    fn start_group(&self, group: Option<GroupId>) {
        self.cluster.present().filter(|it| it.node().group == group).for_each(|it| it.start().unwrap());
    }

    fn start_new_machines(&self) {
        self.cluster.follow_topology().unwrap().into_iter().for_each(|process| process.start().unwrap());
    }

    /// Starts the machines that the command waits for, and returns what it said.
    #[track_caller]
    fn finish(&self, mut command: Up) -> String {
        self.start_new_machines();
        assert!(command.ended().success(), "{}", command.output());
        command.output()
    }
}

fn old_build() -> Vec<u8> {
    fs::read(Binaries::beside(TALLY).aggregator).unwrap()
}

fn new_build() -> Vec<u8> {
    [old_build(), b"!".into()].concat()
}

fn edit(path: &Path, change: impl FnOnce(&mut toml::Table)) {
    let mut table = read_toml(path).unwrap();
    change(&mut table);
    fs::write(path, toml::to_string(&table).unwrap()).unwrap();
}
