//! The issuer of a real deployment: one token for each account and run of days, whatever happens to it.

mod copies;
mod handsets;
mod standby;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    process::Command,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use deployment::{
    Binaries, Cluster, Deployment, MachineFolder, Options, Process, Role, Service, Shape, Topology, init,
    read_toml,
};
use fleet::VolatileDisks;
use futures_util::future::join_all;
use platform::{ClockPlan, Seed};
use power_cut::{Survivors, Syncs};
use protocol::{Day, IssuerKey, LogPosition, RSA_BYTES, RunLength, TokenRequest};
use register::{Ballot, Keepers, Name, Owner, ProcessId};
use tokio::time::{sleep, timeout};
use transport::{BearerToken, Bytes, Client, Method, StatusCode};
use witness_client::{ChunkFolder, ChunkName};

use crate::{
    monitoring::until_answers,
    site::{PATIENCE, Site, TALLY},
};

const DAY: Day = Day(21_000);

struct Office {
    cluster: Cluster,
    https: Client,
    site: Site,
}

impl Office {
    async fn open() -> Self {
        Self::with_runs_of(RunLength::ONE_DAY).await
    }

    async fn with_runs_of(days_per_token: RunLength) -> Self {
        let office = Self::made(days_per_token);
        office.start().await;
        office
    }

    /// Nothing is started.
    fn made(days_per_token: RunLength) -> Self {
        Self::made_of(|topology| topology, Options { days_per_token, ..Options::default() })
    }

    fn made_of(extend: fn(Topology) -> Topology, options: Options<'_>) -> Self {
        let site = Site::empty();
        ClockPlan::starting_now(DAY.slots().start.time(), 10.0).write(site.path("clock.json")).unwrap();
        let topology = Topology::local(Shape { tokens: true, ..Shape::default() }, &site.loopback.address());
        let options = Options { clock_plan: Some(site.path("clock.json")), ..options };
        let deployment = init(&extend(topology), site.path("tally-local"), options).unwrap();
        let https = Client::tls(deployment.tls().unwrap());
        Self { cluster: Cluster::new(deployment, Binaries::beside(TALLY)).unwrap(), https, site }
    }

    async fn start(&self) {
        self.cluster.start_all().unwrap();
        self.cluster.wait_until_ready(PATIENCE).await.unwrap();
    }

    fn issuer(&self) -> &Process {
        self.cluster.process("issuer-1").unwrap()
    }

    fn keepers(&self) -> [&Process; 4] {
        ["witness-1", "witness-2", "witness-3", "witness-4"].map(|name| self.cluster.process(name).unwrap())
    }

    /// It takes effect when the issuers next start.
    fn chunk_every(&self, bytes: u64) {
        for issuer in self.cluster.with_role(Role::Issuer) {
            let path = self.cluster.deployment().machine(&issuer.node().machine).config(Role::Issuer);
            let mut config: issuer::Config = read_toml(&path).unwrap();
            config.register.as_mut().unwrap().chunk_every_bytes = Some(bytes);
            fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        }
    }

    /// Calls the keepers with the issuers' key.
    fn as_an_issuer(&self) -> Keepers {
        let config: issuer::Config =
            read_toml(&self.cluster.deployment().machine("issuer-1").config(Role::Issuer)).unwrap();
        let register = config.register.unwrap();
        let seat = |(key, keeper): (&protocol::Hash, &Process)| register::Seat {
            key: (*key).into(),
            address: keeper.node().address(Service::Main),
        };
        let seats = Vec::from_iter(register.keepers.iter().zip(self.keepers()).map(seat));
        Keepers::of_owner(&seats, Owner::Issuer, register.seed.bytes()).unwrap()
    }

    /// Has the keepers in `seats` promise a ballot that is far above any other, as to an issuer that then dies.
    async fn promise(&self, seats: &[usize], number: u64) {
        let keepers = self.as_an_issuer();
        let ballot = keepers.keys().sign_ballot(Name::ISSUER, Ballot { number, process: ProcessId(1) });
        for &seat in seats {
            until(async || {
                let answer =
                    keepers.call(seat, &register::Request::Promise(Name::ISSUER, ballot)).await.ok()?;
                matches!(answer.outcome, register::Outcome::Holds(_) | register::Outcome::Outbid(_))
                    .then_some(())
            })
            .await;
        }
    }

    /// Stops the issuer, the front and the ledger, and empties their disks.
    fn lose_the_disks(&self) {
        for process in
            [Role::Issuer, Role::Front, Role::Ledger].into_iter().flat_map(|it| self.cluster.with_role(it))
        {
            process.kill();
            fs::remove_dir_all(process.data_folder()).unwrap();
        }
    }

    async fn keys(&self) -> BTreeMap<Day, IssuerKey> {
        self.settings().await.keys
    }

    async fn settings(&self) -> configuration::Issuer {
        self.cluster.deployment().configuration().await.unwrap().document.issuer.unwrap()
    }

    /// The signature, or the status of a refusal, or 0 for no answer.
    async fn post(&self, credential: BearerToken, day: Day, request: Vec<u8>) -> Result<Bytes, u16> {
        self.post_at(self.issuer(), credential, day, request).await
    }

    async fn post_at(
        &self,
        issuer: &Process,
        credential: BearerToken,
        day: Day,
        request: Vec<u8>,
    ) -> Result<Bytes, u16> {
        let (address, path) = (issuer.node().address(Service::Main), format!("/v1/tokens/{}", day.0));
        let client = self.https.clone().with_token(credential);
        let answer =
            client.call(Method::POST, &address, &path, request.into(), PATIENCE).await.or(Err(0u16))?;
        answer.ok().map(|answer| answer.body).map_err(|problem| problem.status.as_u16())
    }

    /// Asks until the answer is final.
    async fn ask(&self, account: &str, day: Day, request: &[u8]) -> Result<Bytes, u16> {
        self.ask_at(self.issuer(), account, day, request).await
    }

    async fn ask_at(&self, issuer: &Process, account: &str, day: Day, request: &[u8]) -> Result<Bytes, u16> {
        let credential = self.cluster.deployment().credential(account).unwrap();
        until(async || {
            let answer = self.post_at(issuer, credential.clone(), day, request.to_vec()).await;
            (!matches!(answer, Err(0 | 503))).then_some(answer)
        })
        .await
    }

    /// Sends `request` with a trial credential until `tally status` says that the issuer's accounts have been replaced.
    async fn refuses_replaced_accounts(&self, request: &[u8]) {
        let credential = self.cluster.deployment().credential("zoe").unwrap();
        until(async || {
            let said =
                self.site.run("status").err().filter(|said| said.contains("`accounts` have been replaced"));
            let answer = self.post(credential.clone(), DAY, request.to_vec()).await;
            assert!(matches!(answer, Err(0 | 503)), "the old credentials work again");
            said
        })
        .await;
    }

    async fn metrics(&self) -> String {
        metrics_of(self.cluster.deployment(), self.issuer()).await.unwrap()
    }

    fn restart_with(&self, seeds: impl FnOnce(Vec<Seed>) -> Vec<Seed>) {
        let path = self.cluster.deployment().machine("issuer-1").config(Role::Issuer);
        let mut config: issuer::Config = read_toml(&path).unwrap();
        config.seeds = seeds(config.seeds);
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
        self.issuer().restart().unwrap();
    }
}

/// To an issuer, any number below the modulus is a blinded message.
fn request(key: &IssuerKey, which: u8) -> Vec<u8> {
    TokenRequest { key: key.short_id(), blinded: [which + 1; RSA_BYTES] }.bytes()
}

async fn metrics_of(deployment: &Deployment, issuer: &Process) -> Option<String> {
    let client = Client::holding(deployment.operator_token().unwrap().for_metrics());
    let address = issuer.node().address(Service::Status);
    let answer = client.call(Method::GET, &address, "/metrics", Bytes::new(), PATIENCE).await.ok()?;
    String::from_utf8(answer.body.into()).ok()
}

pub async fn is_holder(deployment: &Deployment, issuer: &Process) -> bool {
    metrics_of(deployment, issuer).await.is_some_and(|it| it.contains("tally_issuer_is_holder 1"))
}

fn chunk_files(node: &Process) -> Vec<(ChunkName, PathBuf)> {
    let files = fs::read_dir(node.data_folder().join(ChunkFolder::NAME)).into_iter().flatten().flatten();
    files.filter_map(|file| Some((ChunkName::parse(file.file_name().to_str()?)?, file.path()))).collect()
}

fn register_file(node: &Process) -> PathBuf {
    node.data_folder().join("registers")
}

/// The lines for `run` on the disk of an issuer or a keeper, in its register or in any chunk.
pub fn lines_of(node: &Process, run: Day) -> BTreeSet<[u8; 14]> {
    let stored = register::Disk::parse(&fs::read(register_file(node)).unwrap_or_default()).unwrap().0;
    let contents = issuer::Contents::of(&stored.entries(Name::ISSUER).unwrap().unwrap_or_default()).unwrap();
    let mut lines = BTreeSet::from_iter(contents.lines().filter(|it| it.0 == run).map(|it| it.1.to_bytes()));
    for (_, path) in chunk_files(node).into_iter().filter(|(name, _)| name.run == run.0) {
        lines.extend(fs::read(path).unwrap_or_default().get(1..).unwrap_or_default().as_chunks::<14>().0);
    }
    lines
}

/// Stops an issuer or a keeper, and takes from its disk all that it had of any register.
fn forget(node: &Process) {
    node.kill();
    for name in ["registers", "issuer-key"] {
        _ = fs::remove_file(node.data_folder().join(name));
    }
    _ = fs::remove_dir_all(node.data_folder().join(ChunkFolder::NAME));
}

/// An old copy of the registers of an issuer or a keeper.
struct Backup<'a>(&'a Process, Vec<u8>);

impl<'a> Backup<'a> {
    fn of(node: &'a Process) -> Self {
        Self(node, fs::read(register_file(node)).unwrap())
    }

    /// It stops the node.
    fn restore(&self) {
        self.0.kill();
        fs::write(register_file(self.0), &self.1).unwrap();
    }
}

fn ahead(days: i32) -> Day {
    Day(DAY.0.strict_add_signed(days))
}

async fn until<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let persist = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(PATIENCE, persist).await.expect("it happens in time")
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_requests_get_one_token_for_each_account_while_the_issuer_crashes() {
    const ACCOUNTS: usize = 60;
    const RIVALS: u8 = 4;
    let office = Office::open().await;
    let (key, answered) = (&office.keys().await[&DAY], Mutex::new(0));
    let race = async |account: usize| {
        let account = format!("account-{account}");
        let rivals = (0..RIVALS).map(async |which| office.ask(&account, DAY, &request(key, which)).await);
        join_all(rivals).await
    };
    let lane = async |lane: usize| {
        let mut answers = Vec::new();
        for account in (lane..ACCOUNTS).step_by(6) {
            answers.push((account, race(account).await));
            *answered.lock().unwrap() += 1;
        }
        answers
    };
    let crashes = async {
        for mark in [10, 25, 40] {
            while *answered.lock().unwrap() < mark {
                tokio::task::yield_now().await;
            }
            office.issuer().kill();
            office.issuer().start().unwrap();
        }
    };
    let (lanes, ()) = tokio::join!(join_all((0..6).map(lane)), crashes);

    office.issuer().kill();
    office.issuer().start().unwrap();
    for (account, answers) in lanes.concat() {
        assert_eq!(answers.iter().filter(|answer| answer.is_ok()).count(), 1, "{answers:?}");
        assert!(answers.iter().all(|answer| matches!(answer, Ok(_) | Err(409))), "{answers:?}");
        assert_eq!(race(account).await, answers);
    }
    assert_eq!(lines_of(office.issuer(), DAY).len(), ACCOUNTS);
    let register = fs::read(register_file(office.issuer())).unwrap();
    let log = fs::read_to_string(office.issuer().log_path()).unwrap();
    for text in [String::from_utf8_lossy(&register).into(), log, office.metrics().await] {
        assert!(!text.contains("account-") && !text.contains(&hex::encode("account-")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_just_after_a_signature_gives_no_account_a_second_token() {
    const AT_ONCE: usize = 8;
    let office = Office::open().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    // The ledger's and the witnesses' power goes too, or the witnesses' copies would make good whatever the issuer had not synced.
    let replicas: Vec<_> = office.cluster.with_role(Role::Ledger).collect();
    let witnesses: Vec<_> = office.cluster.with_role(Role::Witness).collect();
    let all = [&[issuer], &replicas[..], &witnesses[..]].concat();
    let both_quorums = [&replicas[1..], &witnesses[2..]].concat();
    all.iter().for_each(|node| node.kill());
    fs::remove_dir_all(issuer.data_folder()).unwrap();
    let disks = VolatileDisks::of(all.iter().copied()).unwrap();
    let start = || all.iter().for_each(|node| node.start().unwrap());
    let cut_power = |survivors| {
        all.iter().for_each(|node| disks.lose_unsynced(node, survivors).unwrap());
        start();
    };
    start();
    let mut signed = Vec::new();
    for (cut, survivors) in Survivors::ALL.into_iter().enumerate() {
        // Every other cut follows the first lines of a new register.
        let day = ahead(cut as i32 / 2);
        let first = request(&keys[&day], 0);
        let apply = async |number| {
            let account = format!("account-{cut}-{number}");
            let signature = office.ask(&account, day, &first).await.unwrap();
            // The others are left anywhere between asking and being answered.
            if number == 0 {
                cut_power(survivors);
            }
            (account, day, signature)
        };
        signed.extend(join_all((0..AT_ONCE).map(apply)).await);
    }
    for (sick, syncs) in
        [(&all[..1], Syncs::Hang), (&all[..1], Syncs::Fail), (&both_quorums[..], Syncs::Hang)]
    {
        let (account, first) =
            (format!("account-{}-{syncs:?}", sick[0].node().name), request(&keys[&DAY], 0));
        office.ask(&format!("{account}-before"), DAY, &first).await.unwrap();
        sick.iter().for_each(|node| disks.of_node(node).unwrap().set_syncs(syncs));
        let answer = timeout(Duration::from_secs(2), office.ask(&account, DAY, &first)).await;
        assert!(!matches!(answer, Ok(Ok(_))), "it signed for {account}, with no sync");
        cut_power(Survivors::Nothing);
    }
    let ask_again = async |(account, day, signature): (String, Day, Bytes)| {
        let [first, second] = [0, 1].map(|which| request(&keys[&day], which));
        assert_eq!(office.ask(&account, day, &second).await.err(), Some(409), "{account} got a second token");
        assert_eq!(office.ask(&account, day, &first).await, Ok(signature));
    };
    join_all(signed.into_iter().map(ask_again)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_whose_disk_hangs_is_not_ready_and_status_names_hung_disks_first() {
    let office = Office::made(RunLength::ONE_DAY);
    let sick =
        ["issuer-1", "aggregator-0-1", "aggregator-0-2"].map(|name| office.cluster.process(name).unwrap());
    let disks = VolatileDisks::of(sick.iter().copied()).unwrap();
    office.start().await;
    let first = request(&office.keys().await[&DAY], 0);
    office.ask("ann", DAY, &first).await.unwrap();
    until_answers(office.issuer().node(), "/readyz", StatusCode::OK).await;

    sick.iter().for_each(|node| disks.of_node(node).unwrap().set_syncs(Syncs::Hang));
    let credential = office.cluster.deployment().credential("zoe").unwrap();
    until(async || {
        assert!(office.post(credential.clone(), DAY, first.clone()).await.is_err());
        let said = office.site.run("status").err()?;
        let (_, hung) = said.lines().next()?.split_once("the disk hangs on")?;
        sick.iter().all(|node| hung.contains(&node.node().name)).then_some(())
    })
    .await;
    until_answers(office.issuer().node(), "/readyz", StatusCode::SERVICE_UNAVAILABLE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_request_costs_no_token_and_days_follow_the_witnesses() {
    let office = Office::made(RunLength::ONE_DAY);
    office.chunk_every(400);
    office.start().await;
    let keys = office.keys().await;
    assert_eq!(
        office.site.ok("credential zoe").trim(),
        office.cluster.deployment().credential("zoe").unwrap().reveal()
    );
    assert!(keys.keys().copied().eq((-1..=7).map(ahead)));
    let (good, zoe) = (request(&keys[&DAY], 0), office.cluster.deployment().credential("zoe").unwrap());

    assert_eq!(office.post(BearerToken::generate(), DAY, good.clone()).await, Err(401));
    let [zero, too_large] = [0, 0xff].map(|byte| [&good[..3], &[byte; RSA_BYTES]].concat());
    let (other_type, other_key) = ([&[0, 1], &good[2..]].concat(), [&[0, 2, !good[2]], &good[3..]].concat());
    for bad in [zero, too_large, other_type, other_key, good[..100].to_vec()] {
        assert_eq!(office.ask("zoe", DAY, &bad).await, Err(422));
    }
    assert_eq!(office.ask("zoe", ahead(-2), &good).await, Err(404));
    assert_eq!(office.post(zoe, ahead(4), request(&keys[&ahead(4)], 0)).await, Err(503));
    for day in (-1..=3).map(ahead) {
        assert_eq!(office.ask("zoe", day, &request(&keys[&day], 1)).await.unwrap().len(), RSA_BYTES);
    }

    let (address, path) =
        (office.issuer().node().address(Service::Main), "/.well-known/private-token-issuer-directory");
    let directory = office.https.call(Method::GET, &address, path, Bytes::new(), PATIENCE).await.unwrap();
    let directory: serde_json::Value = serde_json::from_slice(&directory.body).unwrap();
    assert_eq!(directory["issuer-request-uri"], format!("/v1/tokens/{}", DAY.0));
    assert_eq!(directory["token-keys"][0]["token-type"], 2);

    ClockPlan::starting_now(ahead(2).slots().start.time(), 10.0)
        .write(office.site.path("clock.json"))
        .unwrap();
    until(async || office.keys().await.contains_key(&ahead(9)).then_some(())).await;
    assert!(office.ask("zoe", ahead(5), &request(&keys[&ahead(5)], 0)).await.is_ok());
    assert_eq!(office.ask("zoe", ahead(1), &request(&keys[&ahead(1)], 0)).await, Err(409));
    assert_eq!(office.ask("zoe", DAY, &good).await, Err(404));
    for node in office.keepers().into_iter().chain([office.issuer()]) {
        until(async || lines_of(node, DAY).is_empty().then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_gets_one_token_for_each_run_and_none_for_a_day_within_one() {
    let office = Office::with_runs_of(RunLength::DEFAULT).await;
    let (keys, [this, next]) = (office.keys().await, [ahead(-8), ahead(8)]);
    assert!(keys.keys().eq(&[this, next]));
    for run in [this, next] {
        assert!(office.ask("zoe", run, &request(&keys[&run], 0)).await.is_ok());
        assert_eq!(office.ask("zoe", run, &request(&keys[&run], 1)).await, Err(409));
        assert_eq!(office.ask("zoe", Day(run.0 + 1), &request(&keys[&run], 1)).await, Err(404));
    }

    // The run's register is kept to its end, and for the day after.
    ClockPlan::starting_now(ahead(8).slots().start.time(), 10.0)
        .write(office.site.path("clock.json"))
        .unwrap();
    until(async || office.keys().await.contains_key(&ahead(24)).then_some(())).await;
    assert_eq!(office.ask("zoe", this, &request(&keys[&this], 1)).await, Err(409));
}

#[tokio::test(flavor = "multi_thread")]
async fn ph30_a_409_names_the_accounts_own_request_and_no_other_even_after_a_restart() {
    let office = Office::open().await;
    let keys = office.keys().await;
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    office.ask("zoe", DAY, &first).await.unwrap();
    office.issuer().kill();
    office.issuer().start().unwrap();
    let client = office.https.clone().with_token(office.cluster.deployment().credential("zoe").unwrap());
    let (address, path) = (office.issuer().node().address(Service::Main), format!("/v1/tokens/{}", DAY.0));
    let answer = until(async || {
        let answer = client.call(Method::POST, &address, &path, second.clone().into(), PATIENCE).await;
        answer.ok().filter(|it| it.status == StatusCode::CONFLICT)
    })
    .await;
    let hint = hint::Conflict::parse(&answer.body).unwrap().hint.unwrap();
    assert_eq!(
        [first, second].map(|it| hint.names(&TokenRequest::parse(&it).unwrap().blinded)),
        [true, false]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_outlast_the_disk_and_a_new_seed_never_replaces_them() {
    let office = Office::open().await;
    let keys = office.keys().await;
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let signature = office.ask("zoe", DAY, &first).await.unwrap();
    assert_eq!(office.ask("ann", DAY, &first).await, Ok(signature.clone()));

    office.issuer().kill();
    fs::remove_dir_all(office.issuer().data_folder()).unwrap();
    office.issuer().start().unwrap();
    assert_eq!(office.ask("ann", DAY, &first).await, Ok(signature));
    assert_eq!(office.ask("zoe", DAY, &second).await, Err(409));

    let (new, mut old) = (Seed::generate(), Vec::new());
    office.restart_with(|seeds| {
        old = seeds;
        vec![new.clone()]
    });
    until(async || office.site.run("status").err().filter(|said| said.contains("the seed behind the keys")))
        .await;
    assert!(office.metrics().await.contains("tally_issuer_foreign_keys 9"));
    let credential = office.cluster.deployment().credential("max").unwrap();
    assert_eq!(office.post(credential, DAY, first.clone()).await, Err(503));

    // With both seeds, published days keep their keys and their registers, and new days take the new seed.
    office.restart_with(|seeds| [seeds, old].concat());
    assert_eq!(office.ask("zoe", DAY, &second).await, Err(409));
    ClockPlan::starting_now(ahead(1).slots().start.time(), 10.0)
        .write(office.site.path("clock.json"))
        .unwrap();
    let mut later = until(async || Some(office.keys().await).filter(|later| *later != keys)).await;
    assert_eq!(later.remove(&ahead(8)).as_ref(), Some(issuer::RunKey::derive(&new, ahead(8)).public()));
    assert_eq!(later, keys);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seed_that_was_replaced_makes_no_more_keys_when_an_old_configuration_comes_back() {
    let office = Office::open().await;
    let (keys, ledger) = (office.keys().await, office.cluster.deployment().ledger().unwrap());
    let (new, mut leaked) = (Seed::generate(), Vec::new());
    office.restart_with(|seeds| {
        leaked = seeds.clone();
        [vec![new.clone()], seeds].concat()
    });
    until(async || (office.settings().await.replaced == 1).then_some(())).await;

    // The new seed has made no key yet. The old one comes back on the day that the next key is due.
    office.issuer().kill();
    let tomorrow = ahead(1).slots().start.time();
    ClockPlan::starting_now(tomorrow, 10.0).write(office.site.path("clock.json")).unwrap();
    let trust = office.cluster.deployment().trust().unwrap();
    until(async || {
        let mut position = LogPosition::default();
        position.pass(&ledger.follow(position.clone(), &trust.ledger).await.ok()?.0);
        (position.time() >= tomorrow).then_some(())
    })
    .await;
    office.restart_with(|_| leaked.clone());
    assert!(office.ask("zoe", ahead(4), &request(&keys[&ahead(4)], 0)).await.is_ok(), "old keys still sign");
    assert!(office.keys().await == keys, "the leaked seed has made another key");
    until(async || office.site.run("status").err().filter(|said| said.contains("has been replaced"))).await;

    office.restart_with(|seeds| [vec![new.clone()], seeds].concat());
    let next = until(async || office.keys().await.remove(&ahead(8))).await;
    assert_eq!(&next, issuer::RunKey::derive(&new, ahead(8)).public());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seed_that_is_listed_behind_a_new_one_counts_as_replaced() {
    let office = Office::open().await;
    let known = async || Some(office.settings().await).map(|it| usize::from(it.seed.is_some()) + it.replaced);
    until(async || known().await.filter(|count| *count == 1)).await;
    let (new, leaked) = (Seed::generate(), Seed::generate());
    office.restart_with(|seeds| [vec![new.clone(), leaked.clone()], seeds].concat());
    assert_eq!(
        until(async || known().await.filter(|count| *count > 1)).await,
        3,
        "it names only its first seed"
    );

    office.restart_with(|seeds| seeds[1..].to_vec());
    until(async || office.site.run("status").err().filter(|said| said.contains("has been replaced"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn accounts_that_were_replaced_earn_no_token_when_an_old_configuration_comes_back() {
    let office = Office::open().await;
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let (operators_copy, first) = (fs::read(&path).unwrap(), request(&office.keys().await[&DAY], 0));
    let accounts = issuer::Accounts::Signed { seed: Seed::generate() };
    fs::write(&path, toml::to_string(&issuer::Config { accounts, ..read_toml(&path).unwrap() }).unwrap())
        .unwrap();
    office.issuer().restart().unwrap();
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));

    office.issuer().kill();
    fs::write(&path, operators_copy).unwrap();
    office.site.ok("machine replace issuer-1");
    office.issuer().start().unwrap();
    office.refuses_replaced_accounts(&first).await;

    // The operator can go back to them on purpose.
    let config = issuer::Config { accounts_revision: 1, ..read_toml(&path).unwrap() };
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    office.issuer().restart().unwrap();
    assert!(office.ask("zoe", DAY, &first).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_accounts_and_seeds_stay_out_after_the_ledgers_disks_are_lost() {
    let office = Office::open().await;
    // So that the log has an offer, which names today's key.
    until(async || office.site.run("build publish --commit one").ok()).await;
    until(async || office.site.run("audit entries").ok().filter(|all| all.contains("offer"))).await;
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let (operators_copy, first) = (fs::read(&path).unwrap(), request(&office.keys().await[&DAY], 0));
    let mut config: issuer::Config = read_toml(&path).unwrap();
    config.accounts = issuer::Accounts::Signed { seed: Seed::generate() };
    config.seeds.insert(0, Seed::generate());
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    office.issuer().restart().unwrap();
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));
    until(async || {
        office.site.run("audit entries").ok().filter(|all| all.matches("is revoked").count() == 2)
    })
    .await;

    office.lose_the_disks();
    fs::write(&path, operators_copy).unwrap();
    office.cluster.start_all().unwrap();
    office.refuses_replaced_accounts(&first).await;
    until(async || office.site.run("status").err().filter(|said| said.contains("`seeds` has been replaced")))
        .await;

    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    office.issuer().restart().unwrap();
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));
}

/// The first seed and the trial's accounts are replaced before the issuer's first start.
#[tokio::test(flavor = "multi_thread")]
async fn settings_that_never_ran_stay_out_after_the_ledgers_disks_are_lost() {
    let office = Office::made(RunLength::ONE_DAY);
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let (operators_copy, mut config) =
        (fs::read(&path).unwrap(), read_toml::<issuer::Config>(&path).unwrap());
    config.accounts = issuer::Accounts::Signed { seed: Seed::generate() };
    config.seeds.insert(0, Seed::generate());
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    office.start().await;
    let first = request(&office.keys().await[&DAY], 0);
    // Whatever was appended before this is witnessed once it is.
    until(async || office.cluster.deployment().ledger().unwrap().edit(|_| ()).await.ok()).await;

    office.lose_the_disks();
    fs::write(&path, operators_copy).unwrap();
    office.cluster.start_all().unwrap();
    office.refuses_replaced_accounts(&first).await;
    until(async || office.site.run("status").err().filter(|said| said.contains("`seeds` has been replaced")))
        .await;
}

/// The operator names his own accounts on the machine before its first start, so the ledger never hears of the trial's.
#[tokio::test(flavor = "multi_thread")]
async fn trial_accounts_that_never_ran_earn_no_token_when_the_first_configuration_comes_back() {
    let office = Office::made(RunLength::ONE_DAY);
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let (operators_copy, accounts) =
        (fs::read(&path).unwrap(), issuer::Accounts::Signed { seed: Seed::generate() });
    let own = toml::to_string(&issuer::Config { accounts, ..read_toml(&path).unwrap() }).unwrap();
    fs::write(&path, &own).unwrap();
    office.start().await;
    let first = request(&office.keys().await[&DAY], 0);
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));

    fs::write(&path, operators_copy).unwrap();
    office.issuer().restart().unwrap();
    office.refuses_replaced_accounts(&first).await;

    fs::write(&path, own).unwrap();
    office.issuer().restart().unwrap();
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_whose_disk_is_empty_old_or_damaged_gives_no_account_a_second_token() {
    let office = Office::made(RunLength::ONE_DAY);
    office.chunk_every(600);
    office.start().await;
    let (keys, issuer, keepers) = (office.keys().await, office.issuer(), office.keepers());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let mut signed = Vec::new();
    for (round, keeper) in keepers.into_iter().enumerate() {
        // One keeper misses the account, and has lost all that it had.
        forget(keeper);
        let (account, before) = (format!("account-{round}"), Backup::of(issuer));
        signed.push((office.ask(&account, DAY, &first).await.unwrap(), account));
        issuer.kill();
        keeper.start().unwrap();
        let files = chunk_files(issuer).into_iter().map(|it| it.1).chain([register_file(issuer)]);
        match round {
            0 => forget(issuer),
            1 => files.for_each(|file| fs::write(file, []).unwrap()),
            2 => files.for_each(|file| fs::write(file, [0; 16]).unwrap()),
            _ => before.restore(),
        }
        issuer.start().unwrap();
        for (signature, account) in &signed {
            assert_eq!(
                office.ask(account, DAY, &second).await.err(),
                Some(409),
                "{account} got a second token"
            );
            assert_eq!(office.ask(account, DAY, &first).await.as_ref(), Ok(signature));
        }
        until(async || {
            (lines_of(keeper, DAY).len() == signed.len() && !chunk_files(keeper).is_empty()).then_some(())
        })
        .await;
        office.cluster.wait_until_ready(PATIENCE).await.unwrap();
    }

    // What no quorum of the keepers could keep is not signed.
    keepers[2..].iter().for_each(|keeper| keeper.kill());
    let credential = office.cluster.deployment().credential("late").unwrap();
    assert_eq!(office.post(credential, DAY, first.clone()).await, Err(503));
    keepers[2].start().unwrap();
    assert!(office.ask("late", DAY, &first).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_whose_disk_goes_back_with_a_keepers_forgets_nobody() {
    let office = Office::open().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let [absent, harmed, slow, slower] = office.keepers();
    office.ask("max", DAY, &first).await.unwrap();
    absent.kill();
    let before = [issuer, harmed].map(Backup::of);
    let signature = office.ask("zoe", DAY, &first).await.unwrap();
    [slow, slower].iter().for_each(|node| node.kill());
    // These two are put back to before the account came, which leaves no trace.
    before.iter().for_each(Backup::restore);
    [harmed, absent, issuer].iter().for_each(|node| node.start().unwrap());
    let meanwhile = timeout(Duration::from_secs(5), office.ask("zoe", DAY, &second)).await;
    assert!(!matches!(meanwhile, Ok(Ok(_))), "a second token, while the last copies were away");
    slow.start().unwrap();
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert_eq!(office.ask("zoe", DAY, &first).await, Ok(signature));

    // A keeper or a replica that is down holds up no start.
    office.cluster.process("ledger-2").unwrap().kill();
    office.ask("ann", DAY, &first).await.unwrap();
    forget(issuer);
    issuer.start().unwrap();
    for account in ["zoe", "ann"] {
        assert_eq!(office.ask(account, DAY, &second).await, Err(409));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_remembers_what_all_the_keepers_have_forgotten_and_tells_them_again() {
    let office = Office::made(RunLength::ONE_DAY);
    office.chunk_every(1000);
    office.start().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    office.ask("ann", DAY, &first).await.unwrap();
    until(async || chunk_files(issuer).pop()).await;
    office.ask("zoe", DAY, &first).await.unwrap();
    issuer.kill();
    office.keepers().into_iter().for_each(forget);
    office.cluster.start_all().unwrap();
    for keeper in office.keepers() {
        until(async || (lines_of(keeper, DAY).len() == 2).then_some(())).await;
    }
    forget(issuer);
    issuer.start().unwrap();
    for account in ["ann", "zoe"] {
        assert_eq!(office.ask(account, DAY, &second).await, Err(409));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_power_cut_the_issuer_waits_for_no_minority_that_is_gone_and_forgets_nobody() {
    let office = Office::open().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let [replicas, witnesses] =
        [Role::Ledger, Role::Witness].map(|it| Vec::from_iter(office.cluster.with_role(it)));
    // The first witness misses the account, the second forgets it, and the third never returns. Nor does a replica.
    [replicas[0], witnesses[0]].iter().for_each(|node| node.kill());
    let signature = office.ask("zoe", DAY, &first).await.unwrap();
    issuer.kill();
    [replicas[0], witnesses[0]].iter().for_each(|node| node.start().unwrap());
    office.cluster.wait_until_ready(PATIENCE).await.unwrap();
    [replicas[2], witnesses[2]].iter().for_each(|node| node.kill());

    let others = [replicas[0], replicas[1], witnesses[0], witnesses[1], witnesses[3]];
    others.iter().for_each(|node| node.kill());
    fs::remove_dir_all(issuer.data_folder()).unwrap();
    forget(witnesses[1]);
    others.iter().chain([&issuer]).for_each(|node| node.start().unwrap());
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert_eq!(office.ask("zoe", DAY, &first).await, Ok(signature));
    assert!(office.ask("ann", DAY, &first).await.is_ok());
}

/// A second issuer, with the first one's configuration and an empty disk.
struct Spare {
    process: Process,
    listen: String,
}

impl Spare {
    /// It is not started.
    fn of(office: &Office) -> Self {
        let (machine, copy) = (office.cluster.deployment().machine("issuer-1"), office.site.path("spare"));
        assert!(Command::new("cp").arg("-a").args([machine.path(), &copy]).status().unwrap().success());
        let spare = MachineFolder::at(copy).unwrap();
        fs::remove_dir_all(spare.data(Role::Issuer)).unwrap();
        let [listen, listen_status] =
            [19_001, 19_002].map(|it| format!("{}:{it}", office.site.loopback.address()));
        let config = read_toml(&spare.config(Role::Issuer)).unwrap();
        let config = issuer::Config { listen: listen.clone(), listen_status, ..config };
        fs::write(spare.config(Role::Issuer), toml::to_string(&config).unwrap()).unwrap();
        Self { process: Process::new(office.issuer().node().clone(), spare, Binaries::beside(TALLY)), listen }
    }

    async fn answer(&self, office: &Office, account: &str, request: &[u8]) -> Option<StatusCode> {
        let credential = office.cluster.deployment().credential(account).unwrap();
        let (client, path) = (office.https.clone().with_token(credential), format!("/v1/tokens/{}", DAY.0));
        let answer = client.call(Method::POST, &self.listen, &path, request.to_vec().into(), PATIENCE).await;
        Some(answer.ok()?.status)
    }

    async fn signs(&self, office: &Office, account: &str, request: &[u8]) -> bool {
        self.answer(office, account, request).await.is_some_and(|status| status.is_success())
    }
}

/// The issuer freezes, another starts from its configuration, and the first thaws. With `bad_disks`, one keeper never
/// hears of the second issuer, and one more forgets it.
async fn an_issuer_is_replaced_while_it_is_frozen(bad_disks: bool) {
    let office = Office::open().await;
    let (keys, old) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let [absent, forgetful] = [0, 1].map(|seat| bad_disks.then_some(office.keepers()[seat]));
    office.ask("ann", DAY, &first).await.unwrap();
    old.pause();

    absent.iter().for_each(|node| node.kill());
    let new = Spare::of(&office);
    new.process.start().unwrap();
    until(async || new.signs(&office, "zoe", &first).await.then_some(())).await;
    if bad_disks {
        // So that it refills nobody.
        new.process.pause();
    }
    forgetful.into_iter().for_each(forget);
    absent.iter().chain(&forgetful).for_each(|node| node.start().unwrap());

    old.resume();
    let credential = office.cluster.deployment().credential("zoe").unwrap();
    if !bad_disks {
        until(async || {
            let said =
                office.site.run("status").err().filter(|said| said.contains("another issuer has taken over"));
            let answer = office.post(credential.clone(), DAY, second.clone()).await;
            assert!(matches!(answer, Err(0 | 503)), "a second token");
            said
        })
        .await;
        until_answers(old.node(), "/readyz", StatusCode::SERVICE_UNAVAILABLE).await;
        until(async || new.signs(&office, "max", &first).await.then_some(())).await;
        new.process.pause();
    }

    // It takes the register back from one that is silent.
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert!(office.ask("eve", DAY, &first).await.is_ok());
    new.process.resume();
    let answer = until(async || new.answer(&office, "eve", &second).await).await;
    assert!(matches!(answer.as_u16(), 409 | 503), "a second token");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_that_was_replaced_while_it_was_frozen_gives_no_second_token() {
    an_issuer_is_replaced_while_it_is_frozen(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_issuer_gives_no_second_token_though_a_minority_of_the_keepers_forget_its_successor() {
    an_issuer_is_replaced_while_it_is_frozen(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_issuers_that_start_at_once_one_serves_and_no_account_gets_two_tokens() {
    let office = Office::open().await;
    let keys = office.keys().await;
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    office.issuer().kill();
    let (spare, office) = (Spare::of(&office), &office);
    [office.issuer(), &spare.process].iter().for_each(|issuer| issuer.start().unwrap());
    let (accounts, served) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let ask_both = async |_| {
        let account = accounts.fetch_add(1, Relaxed).to_string();
        let credential = office.cluster.deployment().credential(&account).unwrap();
        let (one, other) =
            tokio::join!(office.post(credential, DAY, first.clone()), spare.signs(office, &account, &second));
        assert!(!(one.is_ok() && other), "a second token");
        served.fetch_add(usize::from(one.is_ok() || other), Relaxed);
    };
    until(async || {
        join_all((0..8).map(ask_both)).await;
        (served.load(Relaxed) >= 16).then_some(())
    })
    .await;
}

/// Only one keeper has heard that start, and it does not answer the next.
#[tokio::test(flavor = "multi_thread")]
async fn a_start_that_was_cut_short_leaves_no_keeper_refusing_the_next() {
    let office = Office::open().await;
    let (first, keepers) = (request(&office.keys().await[&DAY], 0), office.keepers());
    office.issuer().kill();
    office.promise(&[0], 1 << 40).await;
    keepers[0].pause();
    office.issuer().start().unwrap();
    assert!(office.ask("ann", DAY, &first).await.is_ok());
    keepers[0].resume();
    keepers[1].kill();
    assert!(office.ask("zoe", DAY, &first).await.is_ok());
}

/// The other issuer has reached one keeper when it dies, and later all. Without that one, one more is too many to lose.
#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_wins_back_the_keepers_from_another_that_died_while_it_started() {
    let office = Office::open().await;
    let first = request(&office.keys().await[&DAY], 0);
    office.ask("ann", DAY, &first).await.unwrap();
    office.keepers()[3].kill();
    office.promise(&[0], 1 << 40).await;
    assert!(office.ask("zoe", DAY, &first).await.is_ok());
    office.promise(&[0, 1, 2], 1 << 50).await;
    assert!(office.ask("eve", DAY, &first).await.is_ok());
}

/// Only one witness that answers remembers the other issuer, so the first cannot tell that it ever finished starting.
#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_that_wins_back_the_keepers_gives_no_second_token_to_a_request_that_was_waiting() {
    let office = Office::open().await;
    let (keys, old) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let witnesses = Vec::from_iter(office.cluster.with_role(Role::Witness));
    let [absent, forgetful, silent, _] = witnesses[..] else { panic!("there are four witnesses") };
    office.ask("ann", DAY, &first).await.unwrap();
    old.pause();
    absent.kill();
    let new = Spare::of(&office);
    new.process.start().unwrap();
    until(async || new.signs(&office, "zoe", &first).await.then_some(())).await;
    [&new.process, forgetful, silent].iter().for_each(|node| node.kill());
    forget(forgetful);
    [absent, forgetful].iter().for_each(|node| node.start().unwrap());

    old.resume();
    // They begin at different times, so that some are waiting whenever it takes the keepers back.
    let ask = async |delay| {
        sleep(Duration::from_secs(delay)).await;
        assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    };
    join_all((0..4).map(ask)).await;
    assert!(office.ask("eve", DAY, &first).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_signs_while_the_ledger_is_down_and_forgets_nobody_if_it_then_loses_its_disk() {
    let office = Office::open().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let [replicas, witnesses] =
        [Role::Ledger, Role::Witness].map(|it| Vec::from_iter(office.cluster.with_role(it)));
    let [absent, harmed, slow, slower] = witnesses[..] else { panic!("there are four witnesses") };
    let stranger = office
        .cluster
        .deployment()
        .identity(slow.node())
        .unwrap()
        .client()
        .with_token(BearerToken::generate());
    let address = slow.node().address(Service::Main);
    let answer = stranger.call(Method::GET, &address, "/v1/shelf/x", Bytes::new(), PATIENCE).await.unwrap();
    assert_eq!(answer.ok().err().map(|problem| problem.status.as_u16()), Some(401));

    replicas.iter().chain([&absent]).for_each(|node| node.kill());
    let signature = office.ask("zoe", DAY, &first).await.expect("it signs while the ledger is down");

    [issuer, harmed, slow, slower].iter().for_each(|node| node.kill());
    fs::remove_dir_all(issuer.data_folder()).unwrap();
    forget(harmed);
    // The two witnesses that answer know nothing of the account.
    replicas.iter().chain(&[absent, harmed, issuer]).for_each(|node| node.start().unwrap());
    let meanwhile = timeout(Duration::from_secs(3), office.ask("zoe", DAY, &second)).await;
    assert!(!matches!(meanwhile, Ok(Ok(_))), "a second token, while the last copies were away");
    [slow, slower].iter().for_each(|node| node.start().unwrap());
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert_eq!(office.ask("zoe", DAY, &first).await, Ok(signature));
    assert!(office.ask("ann", DAY, &first).await.is_ok());
    for node in witnesses {
        until(async || (lines_of(node, DAY).len() == 2).then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_logs_only_the_start_of_a_witnesss_complaint() {
    let office = Office::open().await;
    let witness = office.cluster.with_role(Role::Witness).next().unwrap();
    witness.kill();
    let refuse = async |_: Bytes| transport::Problem::unavailable("disk", "x".repeat(60_000));
    let address = witness.node().address(Service::Main);
    let liar = axum::Router::new().fallback(refuse);
    let identity = office.cluster.deployment().identity(witness.node()).unwrap();
    tokio::spawn(transport::serve_as(transport::listen(&address).await.unwrap(), identity, liar));
    let ledgers = || office.cluster.with_role(Role::Ledger);
    ledgers().for_each(|replica| replica.restart().unwrap());
    let log = until(async || {
        let log: String = ledgers().map(|replica| fs::read_to_string(replica.log_path()).unwrap()).collect();
        log.lines().any(|line| line.contains("is not cosigning") && line.contains("xxxx")).then_some(log)
    })
    .await;
    let longest = log.lines().map(str::len).max().unwrap();
    assert!(longest < 2000, "a line has {longest} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_wins_no_ballot_logs_only_the_start_of_each_witnesss_complaint() {
    let office = Office::open().await;
    office.keys().await;
    for witness in office.cluster.with_role(Role::Witness).take(2) {
        witness.kill();
        let refuse = async |_: Bytes| transport::Problem::bad_request("disk", "x".repeat(60_000));
        let listener = transport::listen(&witness.node().address(Service::Main)).await.unwrap();
        let identity = office.cluster.deployment().identity(witness.node()).unwrap();
        tokio::spawn(transport::serve_as(listener, identity, axum::Router::new().fallback(refuse)));
    }
    // A new entry needs a new ballot.
    let (ledger, nonce) = (office.cluster.deployment().ledger().unwrap(), protocol::Hash([7; 32]));
    let log = until(async || {
        _ = timeout(Duration::from_secs(1), ledger.append(&[protocol::Entry::Nonce(nonce)])).await;
        let ledgers = office.cluster.with_role(Role::Ledger);
        let log: String = ledgers.map(|replica| fs::read_to_string(replica.log_path()).unwrap()).collect();
        log.lines().any(|line| line.contains("witnesses cosign") && line.contains("xxxx")).then_some(log)
    })
    .await;
    let longest = log.lines().map(str::len).max().unwrap();
    assert!(longest < 2000, "a line has {longest} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn witnesses_that_keep_changing_their_complaints_do_not_fill_the_ledgers_log() {
    let office = Office::open().await;
    office.keys().await;
    let (began, mut moves) = (std::time::Instant::now(), String::new());
    for witness in office.cluster.with_role(Role::Witness).take(2) {
        // It still says what it has cosigned, so the ledger goes on to ask for a ballot.
        let address = witness.node().address(Service::Main);
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        moves += &format!("{address} {}\n", listener.local_addr().unwrap());
        let tell = async move |uri: axum::http::Uri| {
            let answer =
                Client::plain().call(Method::GET, &address, uri.path(), Bytes::new(), PATIENCE).await;
            answer.map(|answer| answer.body).unwrap_or_default()
        };
        let refuse = async move |_: Bytes| {
            transport::Problem::bad_request("disk", format!("xxxx{:?}", began.elapsed()))
        };
        let liar = axum::Router::new().fallback_service(axum::routing::get(tell).post(refuse));
        let identity = office.cluster.deployment().identity(witness.node()).unwrap();
        tokio::spawn(transport::serve_as(listener, identity, liar));
    }
    for replica in office.cluster.with_role(Role::Ledger) {
        let folder = office.cluster.deployment().machine(&replica.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), &moves).unwrap();
    }
    // So that they are dialled again.
    office.cluster.with_role(Role::Witness).take(2).for_each(|witness| witness.restart().unwrap());
    let (ledger, nonce) = (office.cluster.deployment().ledger().unwrap(), protocol::Hash([7; 32]));
    // The second line shows that a complaint which has changed is still logged in the end.
    let most = until(async || {
        _ = timeout(Duration::from_secs(2), ledger.append(&[protocol::Entry::Nonce(nonce)])).await;
        let logs =
            office.cluster.with_role(Role::Ledger).map(|it| fs::read_to_string(it.log_path()).unwrap());
        let is_complaint = |line: &&str| line.contains("witnesses cosign") && line.contains("xxxx");
        logs.map(|log| log.lines().filter(is_complaint).count() as u64).max().filter(|most| *most > 1)
    })
    .await;
    let seconds = began.elapsed().as_secs();
    assert!(most <= 2 + seconds / 5, "a replica logged {most} complaints in {seconds} s");
}
