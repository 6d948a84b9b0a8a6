//! Machines whose clocks are wrong by a month, in the deployment that `tally init` makes.

use std::{cell::Cell, collections::BTreeMap, fs, path::PathBuf, slice, thread, time::Duration};

use anyhow::ensure;
use deployment::{Cluster, Process, Role, Service};
use front::api::{self, JobState};
use platform::{ClockPlan, real_ms};
use protocol::{Entry, LogPosition, Model};
use serde_json::Value;
use transport::{Bytes, Client, Method};

use crate::{
    running::{grow, open, persist},
    site::{PATIENCE, Site, eventually},
};

const MONTH: i64 = 30 * 86_400;

/// A deployment in which each witness and each ledger replica has a clock of its own.
struct Clocks {
    cluster: Cluster,
    site: Site,
    /// How many seconds the true time is ahead of the real one.
    skipped: Cell<u64>,
    models: Cell<u32>,
}

impl Clocks {
    async fn start() -> Self {
        let site = Site::empty();
        let shared = site.path("clock.json");
        ClockPlan::default().write(&shared).unwrap();
        site.ok(&format!("init --address {} --test-clock {}", site.loopback.address(), shared.display()));
        let cluster = site.cluster();
        let clocks = Self { cluster, site, skipped: Cell::new(0), models: Cell::new(0) };
        for process in clocks.timekeepers() {
            let node = process.node();
            let path = clocks.site.deployment().machine(&node.machine).config(node.role);
            let own = clocks.plan_of(&node.name);
            let config = fs::read_to_string(&path).unwrap();
            fs::write(path, config.replace(shared.to_str().unwrap(), own.to_str().unwrap())).unwrap();
            clocks.set(&node.name, 0);
        }
        clocks.cluster.start_all().unwrap();
        open(&clocks.cluster).await;
        clocks.site.ok("job create @examples/jobs/warnings-by-region.sql");
        clocks.until_status_passes().await;
        clocks
    }

    fn timekeepers(&self) -> impl Iterator<Item = &Process> {
        self.cluster.with_role(Role::Witness).chain(self.cluster.with_role(Role::Ledger))
    }

    fn plan_of(&self, node: &str) -> PathBuf {
        self.site.path(&format!("{node}.json"))
    }

    fn now(&self) -> u64 {
        real_ms() / 1000 + self.skipped.get()
    }

    /// Makes every clock on `node` wrong by `error` seconds, so that the node itself has no way to tell.
    fn set(&self, node: &str, error: i64) {
        self.write_plan(node, &ClockPlan::starting_now(self.now().saturating_add_signed(error), 1.0));
    }

    /// Makes only the wall clock of `node` wrong, as setting it does.
    fn jump(&self, node: &str, error_s: i64) {
        self.write_plan(node, &ClockPlan { error_s, ..ClockPlan::starting_now(self.now(), 1.0) });
    }

    /// Lets `seconds` truly pass.
    fn skip_ahead(&self, seconds: u64) {
        self.skipped.set(self.skipped.get() + seconds);
        self.timekeepers().for_each(|process| self.set(&process.node().name, 0));
    }

    fn write_plan(&self, node: &str, plan: &ClockPlan) {
        plan.write(self.plan_of(node)).unwrap();
        // A node keeps its copy of the plan for 20 ms.
        thread::sleep(Duration::from_millis(25));
    }

    fn names(&self, role: Role) -> Vec<&str> {
        self.cluster.with_role(role).map(|process| &*process.node().name).collect()
    }

    async fn metric(&self, node: &str, name: &str) -> u64 {
        let monitor = Client::holding(self.site.deployment().operator_token().unwrap().for_metrics());
        let monitor = if self.site.node(node).role.is_outside() { Client::plain() } else { monitor };
        let address = self.site.node(node).address(Service::Status);
        let page =
            monitor.call(Method::GET, &address, "/metrics", Bytes::new(), PATIENCE).await.unwrap().body;
        let mut lines = str::from_utf8(&page).unwrap().lines();
        lines.find_map(|line| line.strip_prefix(name)).unwrap().trim().parse().unwrap()
    }

    /// Logs an entry, which has the witnesses asked for the time.
    async fn log_something(&self) {
        let version = self.models.replace(self.models.get() + 1);
        grow(&self.site, version..version + 1).await;
    }

    /// Waits until the witness `node` has cosigned with its clock wrong by `error`.
    async fn until_it_signs(&self, node: &str, error: i64) {
        self.log_something().await;
        persist(async || {
            let signed = self.cluster.status(self.cluster.process(node)?).await?.witnessed_time.unwrap_or(0);
            ensure!(signed.abs_diff(self.now().saturating_add_signed(error)) < 600, "{node} signed {signed}");
            Ok(())
        })
        .await;
    }

    async fn witnessed_time(&self) -> u64 {
        let (ledger, trust) =
            (self.site.deployment().ledger().unwrap(), self.site.deployment().trust().unwrap());
        persist(async || ledger.follow(LogPosition::default(), &trust.ledger).await).await.1.time()
    }

    async fn assert_time_is_right(&self) {
        let (witnessed, now) = (self.witnessed_time().await, self.now());
        assert!((now - 600..=now + 2).contains(&witnessed), "witnessed time is {witnessed} at {now}");
    }

    async fn until_status_passes(&self) {
        persist(async || self.site.run("status")).await;
    }

    async fn until_it_asks_for_the_date(&self) {
        persist(async || match self.site.run("status") {
            Err(said) if said.contains("tally confirm-date") => Ok(()),
            Ok(said) | Err(said) => Err(said),
        })
        .await;
    }

    /// `tally status` must fail, and say `words` of just these nodes.
    fn assert_status_blames(&self, nodes: &[&str], words: &str) {
        // On a busy machine, a node may be too slow to answer.
        let (report, exit) = eventually(|| {
            let (report, exit) = self.site.output("status --json");
            let report: Value = serde_json::from_slice(&report).map_err(|error| error.to_string())?;
            let is_whole = report["nodes"].as_array().unwrap().iter().all(|node| node["state"] != "down");
            if is_whole { Ok((report, exit)) } else { Err(report.to_string()) }
        });
        let notes = report["nodes"].as_array().unwrap().iter();
        let notes = notes.filter_map(|node| Some((node["name"].as_str()?, node["note"].as_str()?)));
        let blamed: BTreeMap<_, _> = notes.filter(|(_, note)| note.starts_with("its clock")).collect();
        assert!(blamed.keys().eq(nodes) && blamed.values().all(|note| note.starts_with(words)), "{report}");
        assert_ne!(exit, 0);
    }

    async fn assert_no_harm_was_done(&self) {
        self.log_something().await;
        self.assert_time_is_right().await;
        self.until_status_passes().await;
        let api = self.site.deployment().api(api::Role::Reader).unwrap();
        let job = persist(async || api.jobs().await).await.remove(0);
        assert!(matches!(job.state, JobState::Scheduled | JobState::Running), "{:?}", job.state);
        self.cluster.wait_for_offer(PATIENCE).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn witnesses_clocks_that_jump_by_a_month_one_after_another_leave_no_trace() {
    let clocks = Clocks::start().await;
    for (error, words) in [(MONTH, "its clock is 30 days ahead"), (-MONTH, "its clock is 30 days behind")] {
        for (number, witness) in clocks.cluster.with_role(Role::Witness).enumerate() {
            let name = &witness.node().name;
            clocks.set(name, error);
            clocks.until_it_signs(name, error).await;
            clocks.assert_status_blames(&[name], words);
            assert!(clocks.metric(name, "tally_clock_seconds").await.abs_diff(clocks.now()) > 29 * 86_400);
            // Half of them start again while their clocks are wrong, and again with the wrong time on their disks.
            if number % 2 == 0 {
                witness.restart().unwrap();
                clocks.until_it_signs(name, error).await;
            }
            clocks.assert_time_is_right().await;
            clocks.set(name, 0);
            if number % 2 == 0 {
                witness.restart().unwrap();
            }
            clocks.until_it_signs(name, 0).await;
        }
    }
    clocks.assert_no_harm_was_done().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn time_waits_while_most_witnesses_are_wrong_and_goes_on_while_the_ledger_is() {
    let clocks = Clocks::start().await;
    let [witnesses, ledgers] = [Role::Witness, Role::Ledger].map(|role| clocks.names(role));
    for (error, words) in [(MONTH, "its clock is 30 days ahead"), (-MONTH, "its clock is 30 days behind")] {
        for wrong in [&witnesses[..2], &ledgers] {
            wrong.iter().for_each(|name| clocks.set(name, error));
            clocks.log_something().await;
            clocks.assert_time_is_right().await;
            clocks.assert_status_blames(wrong, words);
            wrong.iter().for_each(|name| clocks.set(name, 0));
        }

        witnesses.iter().for_each(|name| clocks.set(name, error));
        let entry = Entry::Model(Model { version: u32::MAX - u32::from(error > 0), files: [].into() });
        persist(async || {
            let appended = clocks.site.deployment().ledger()?.append(slice::from_ref(&entry)).await;
            assert!(appended.is_err(), "an entry was witnessed by wrong clocks");
            let status = clocks.site.run("status").unwrap_err();
            ensure!(status.contains("the witnesses' clocks are"), "{status}");
            Ok(())
        })
        .await;
        clocks.assert_time_is_right().await;
        clocks.assert_status_blames(&witnesses, words);
        witnesses.iter().for_each(|name| clocks.set(name, 0));
        clocks.log_something().await;
    }
    clocks.assert_no_harm_was_done().await;
}

/// As when all of them run on one machine, or take their time from one source.
#[tokio::test(flavor = "multi_thread")]
async fn a_jump_of_every_clock_at_once_is_not_believed() {
    let clocks = Clocks::start().await;
    let all = [Role::Ledger, Role::Witness].map(|role| clocks.names(role)).concat();
    // Long enough after the start that the doubt outlasts this test on any machine.
    clocks.skip_ahead(3600);
    all.iter().for_each(|name| clocks.jump(name, MONTH));
    clocks.log_something().await;
    clocks.assert_time_is_right().await;
    clocks.assert_status_blames(&all, "its clock has jumped 30 days ahead");
    for name in [all[0], all[3]] {
        assert_eq!(clocks.metric(name, "tally_clock_jump_seconds").await, MONTH.unsigned_abs());
    }

    all.iter().for_each(|name| clocks.jump(name, -MONTH));
    clocks.assert_status_blames(&all, "its clock has jumped 30 days behind");
    all.iter().for_each(|name| clocks.jump(name, 0));
    clocks.assert_no_harm_was_done().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_that_was_off_for_a_month_comes_back_once_the_date_is_confirmed() {
    let clocks = Clocks::start().await;
    clocks.cluster.present().for_each(Process::kill);
    clocks.skip_ahead(MONTH.unsigned_abs());
    clocks.cluster.start_all().unwrap();
    clocks.until_it_asks_for_the_date().await;
    // Tomorrow's, in case midnight passes meanwhile.
    let date =
        jiff::Timestamp::from_second(clocks.now().cast_signed() + 86_400).unwrap().strftime("%Y-%m-%d");
    persist(async || clocks.site.run(&format!("confirm-date {date}"))).await;
    clocks.log_something().await;
    clocks.assert_time_is_right().await;
    clocks.until_status_passes().await;
    clocks.cluster.wait_for_offer(PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_clock_is_slow_goes_on_after_a_pause_and_is_the_one_to_be_blamed() {
    let clocks = Clocks::start().await;
    let leader = persist(async || clocks.cluster.leader(None).await.ok_or("there is no leader")).await;
    let leader = &*leader.node().name;
    clocks.cluster.with_role(Role::Witness).for_each(Process::kill);
    clocks.skipped.set(5 * 3600);
    for name in clocks.timekeepers().map(|process| &*process.node().name) {
        clocks.set(name, if name == leader { -3 * 3600 } else { 0 });
    }
    // With two witnesses, time still stands.
    clocks.cluster.with_role(Role::Witness).take(2).for_each(|witness| witness.start().unwrap());
    persist(async || match clocks.site.run("status") {
        Err(said) if said.contains(&format!("the clock is wrong on {leader};")) => Ok(()),
        Ok(said) | Err(said) => Err(said),
    })
    .await;
    clocks.cluster.start_all().unwrap();
    clocks.log_something().await;
    clocks.assert_time_is_right().await;
    clocks.assert_status_blames(&[leader], "its clock is 3 hours behind");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_with_every_clock_a_year_ahead_leaves_no_trace() {
    let clocks = Clocks::start().await;
    clocks.cluster.present().for_each(Process::kill);
    clocks.timekeepers().for_each(|process| clocks.set(&process.node().name, 12 * MONTH));
    clocks.cluster.start_all().unwrap();
    clocks.until_it_asks_for_the_date().await;
    clocks.cluster.present().for_each(Process::kill);
    clocks.skip_ahead(0);
    clocks.cluster.start_all().unwrap();
    clocks.assert_no_harm_was_done().await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "phones would accept a note with the wrong time")]
async fn known_issue_jo6_anyone_can_gather_the_cosignatures_of_two_fast_witnesses() {
    const FAST: i64 = 20 * 3600;
    let clocks = Clocks::start().await;
    let (policy, witnesses) = (clocks.site.deployment().trust().unwrap().ledger, clocks.names(Role::Witness));
    for witness in &witnesses[..2] {
        clocks.set(witness, FAST);
        clocks.until_it_signs(witness, FAST).await;
    }
    let path = format!("/{}/checkpoint", protocol::Hash::of(policy.log.name().as_bytes()));
    let time = persist(async || {
        let mut note = String::new();
        for witness in &witnesses[..3] {
            let address = clocks.site.node(witness).address(Service::Main);
            let own = Client::plain().call(Method::GET, &address, &path, Bytes::new(), PATIENCE).await?.body;
            let own = str::from_utf8(&own)?;
            note += if note.is_empty() { own } else { own.split_inclusive('\n').next_back().unwrap() };
        }
        anyhow::Ok(policy.verify(&note, &tlog::Ed25519)?.time())
    })
    .await;
    assert!(time < clocks.now() + 600, "phones would accept a note with the wrong time");
}
