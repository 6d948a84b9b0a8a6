//! The issuer of a real deployment: one token for each account and run of days, whatever happens to it.

mod complaints;
mod copies;
mod crashes;
mod handsets;
mod requests;
mod rivals;
mod rotation;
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
    Binaries, Cluster, Deployment, MachineFolder, Options, Process, Role, Service, Shape, Topology, read_toml,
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
        let deployment = site.init(&extend(topology), options);
        let https = Client::tls(deployment.tls().unwrap());
        Self { cluster: site.cluster(), https, site }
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
            assert_undecided(answer);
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

/// Demands that an issuer which must not serve has given no final answer.
#[track_caller]
fn assert_undecided(answer: Result<Bytes, u16>) {
    let status = answer.map_or_else(|status| status, |_| 200);
    assert!(matches!(status, 0 | 503), "it answers {status}, and not 503; a 200 is a token too many");
}
