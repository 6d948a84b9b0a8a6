//! Three replicas and four witnesses in one process, each on a runtime of its own so that it can be killed.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::OnceLock,
    time::{Duration, Instant},
};

use bytes::Bytes;
use configuration::{Document, Triple};
use ledger::{Config, Group, Machine, ReplicaStatus, Role, Status};
use ledger_client::Ledger;
use platform::{ClockPlan, Seed};
use protocol::{Build, Catalog, Entry, Hash, Trust};
use register::{Keepers, Message, Name, Outcome, Owner, Request};
use tee_emulator::Vendor;
use tempfile::TempDir;
use tlog::{Policy, Signer, Witnessed};
use tokio::{net::TcpSocket, runtime::Runtime, time::sleep};
use transport::{Client, Identity, Method, Party, PlainText, Response, RoleToken, StatusCode};
use witness_client::{LogKey, Witness};

/// Far longer than anything should take.
pub const PATIENCE: Duration = Duration::from_secs(90);
/// Noon on some day.
pub const START: u64 = 20_000 * 86_400 + 12 * 3_600;

/// An address that stays reserved while nothing listens on it.
pub struct Port {
    pub address: String,
    _socket: TcpSocket,
}

/// Stands for a process. Dropping it kills it.
pub struct Process(Option<Runtime>);

pub struct Cluster {
    pub trust: Trust,
    pub vendor: Vendor,
    /// The operator's.
    pub token: RoleToken,
    pub groups: Vec<Group>,
    pub dial: BTreeMap<String, String>,
    /// Whether it logs a configuration with those shards, and a node at each address of the first. If not, the log holds only what a test appends.
    pub is_configured: bool,
    pub replicas: [Option<Process>; 3],
    pub witnesses: [Option<Process>; 4],
    pub witness_ports: [Port; 4],
    ports: [Port; 3],
    peer_ports: [Port; 3],
    folder: TempDir,
    /// Shared, since polling with a connection apiece uses up the machine's ports.
    client: OnceLock<Client>,
}

impl Port {
    pub fn reserve() -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        Self { address: socket.local_addr().unwrap().to_string(), _socket: socket }
    }
}

impl Process {
    pub fn start(main: impl Future<Output = anyhow::Result<()>> + Send + 'static) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.unwrap();
        runtime.spawn(async { main.await.unwrap() });
        Self(Some(runtime))
    }

    pub fn serve(port: &Port, identity: Identity, router: axum::Router) -> Self {
        let address = port.address.clone();
        Self::start(async move {
            match transport::serve_as(transport::listen(&address).await?, identity, router).await {}
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let runtime = self.0.take();
        std::thread::spawn(|| drop(runtime)).join().unwrap();
    }
}

impl Cluster {
    /// Nothing runs yet.
    pub fn new() -> Self {
        let vendor = Vendor::for_tests();
        let witnesses = (0..4).map(|n| Signer::witness(&format!("witness-{n}"), &[n; 32]).vkey()).collect();
        let ledger = Policy { log: Signer::log("test.example/log", &[9; 32]).vkey(), witnesses, quorum: 3 };
        let cluster = Self {
            trust: Trust {
                deployment: "test".into(),
                no_noise_jobs: true,
                days_per_token: protocol::RunLength::ONE_DAY,
                vendor: vendor.key(),
                chip_endorsers: endorsing::policy_of(&endorsers()),
                ledger,
            },
            vendor,
            token: RoleToken::generate(),
            groups: Vec::new(),
            dial: BTreeMap::new(),
            is_configured: false,
            replicas: Default::default(),
            witnesses: Default::default(),
            witness_ports: std::array::from_fn(|_| Port::reserve()),
            ports: std::array::from_fn(|_| Port::reserve()),
            peer_ports: std::array::from_fn(|_| Port::reserve()),
            folder: TempDir::new().unwrap(),
            client: OnceLock::new(),
        };
        cluster.set_clock(START, 1.0);
        cluster
    }

    pub fn started(mut self) -> Self {
        (0..4).for_each(|n| self.start_witness(n));
        (0..3).for_each(|n| self.start_replica(n));
        self
    }

    pub fn set_clock(&self, time: u64, speed: f64) {
        ClockPlan::starting_now(time, speed).write(self.path("clock")).unwrap();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn config(&self, n: usize) -> Config {
        let machine =
            |(n, port): (_, &Port)| Machine { name: format!("ledger-{n}"), address: port.address.clone() };
        let node = |host: &String| configuration::Node {
            machine: host.clone(),
            host: host.clone(),
            partials: String::new(),
        };
        let triple =
            |it: &Group| (it.id, Triple { nodes: (1..).zip(it.addresses.iter().map(node)).collect() });
        Config {
            dial: self.dial.clone(),
            machine: format!("ledger-{n}"),
            folder: self.path(&format!("disks/{n}")),
            listen: self.ports[n].address.clone(),
            listen_peers: self.peer_ports[n].address.clone(),
            clock_plan: Some(self.path("clock")),
            probe_hour_ms: None,
            token: self.token.for_role(Party::Ledger),
            callers: self.token.callers_of(Party::Ledger),
            log_seed: Seed::from([9; 32]),
            peer_seed: Seed::from([8; 32]),
            witnesses: self.witness_addresses(),
            stock_witnesses: Vec::new(),
            keepers: Vec::new(),
            machines: self.peer_ports.iter().enumerate().map(machine).collect(),
            groups: self.groups.clone(),
            trust: self.trust.clone(),
            trial_endorsers: Vec::new(),
            first_config: self.is_configured.then(|| Document {
                groups: self.groups.iter().map(|it| (it.id, Default::default())).collect(),
                triples: self.groups.first().map(triple).into_iter().collect(),
                endorsers: endorsing::policy_of(&endorsers()),
                ..Document::default()
            }),
        }
    }

    pub fn start_replica(&mut self, n: usize) {
        let file = toml::to_string(&self.config(n)).unwrap();
        self.replicas[n] =
            Some(Process::start(ledger::run(toml::from_str(&file).unwrap(), std::future::pending())));
    }

    pub fn start_witness(&mut self, n: usize) {
        self.start_witness_with_clock(n, "clock");
    }

    pub fn start_witness_with_clock(&mut self, n: usize, clock: &str) {
        self.witnesses[n] = None;
        self.witnesses[n] = Some(Process::start(witness::run(self.witness_config(n, clock), keeper::routes)));
    }

    /// It keeps entries and gives reports, but no checkpoint reaches it.
    pub fn start_witness_without_checkpoints(&mut self, n: usize) {
        self.start_witness_behind(n, async |path, _| path != "/add-checkpoint");
    }

    /// Restarts these witnesses so that no entry reaches them except the log's first, and waits for their keepers. One that
    /// was still starting would copy the next entry from its peers.
    pub async fn withhold_entries_from(&mut self, witnesses: &[usize]) {
        witnesses.iter().for_each(|n| self.start_witness_without_entries(*n));
        for n in witnesses {
            eventually("its return", async || self.kept_by(*n).await).await;
        }
    }

    fn start_witness_without_entries(&mut self, n: usize) {
        self.start_witness_behind(n, async |_, request| {
            !matches!(request, Some(Request::Vote(Name::Log, vote, _)) if vote.value.end.length > 1)
        });
    }

    /// It takes half a second over each request of one who takes over.
    pub fn start_witness_slow_to_promise(&mut self, n: usize) {
        self.start_witness_behind(n, async |_, request| {
            if matches!(request, Some(Request::Read(_) | Request::Promise(..))) {
                sleep(Duration::from_millis(500)).await;
            }
            true
        });
    }

    /// It gets only the requests that `passes`, given the path and any request about a register.
    fn start_witness_behind<F: Future<Output = bool> + Send>(
        &mut self,
        n: usize,
        passes: impl Fn(String, Option<Request>) -> F + Copy + Send + Sync + 'static,
    ) {
        self.witnesses[n] = None;
        let (config, inner) = (self.witness_config(n, "clock"), Port::reserve());
        let (outer, address, client) =
            (config.listen.clone(), inner.address.clone(), config.identity().client());
        let carry = async move |request: axum::extract::Request| {
            let (head, body) = request.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await.ok();
            let is_passed =
                passes(head.uri.to_string(), body.as_ref().and_then(|it| Request::decode(it).ok())).await;
            let body = body.filter(|_| is_passed).ok_or(StatusCode::BAD_GATEWAY)?;
            let answer = client.send(&address, axum::http::Request::from_parts(head, body), PATIENCE).await;
            answer.map(|answer| (answer.status, answer.headers, answer.body)).or(Err(StatusCode::BAD_GATEWAY))
        };
        self.witnesses[n] = Some(Process::start(async move {
            tokio::spawn(transport::serve_as(
                transport::listen(&outer).await?,
                config.identity(),
                axum::Router::new().fallback(carry),
            ));
            witness::run(witness::Config { listen: inner.address.clone(), ..config }, keeper::routes).await?;
            drop(inner);
            Ok(())
        }));
    }

    pub fn identity(&self, server: Party) -> Identity {
        self.token.callers_of(server).identity()
    }

    pub fn witness_identity(&self, n: usize) -> Identity {
        self.witness_config(n, "clock").identity()
    }

    fn witness_config(&self, n: usize, clock: &str) -> witness::Config {
        witness::Config {
            segments_key: None,
            name: format!("witness-{n}"),
            seed: Seed::from([n as u8; 32]),
            listen: self.witness_ports[n].address.clone(),
            folder: self.path(&format!("witness-{n}")),
            clock_plan: Some(self.path(clock)),
            policy: self.trust.ledger.clone(),
            plain_text: self.token.plain_text(),
            peers: self.witness_addresses(),
        }
    }

    /// They still know what they cosigned, but no longer hold its entries.
    pub fn stop_witnesses_and_lose_their_copies(&mut self) {
        self.witnesses = Default::default();
        (0..4).for_each(|n| fs::remove_file(self.path(&format!("witness-{n}/registers"))).unwrap());
    }

    /// Stops every replica, does something to their disks, and starts them all again.
    pub fn power_cut(&mut self, meanwhile: impl FnOnce(&Path)) {
        self.replicas = Default::default();
        meanwhile(&self.path("disks"));
        (0..3).for_each(|n| self.start_replica(n));
    }

    /// Kills the others, and waits until it holds the registers.
    pub async fn leave_only_the_first_replica(&mut self) {
        self.leader().await;
        self.replicas[1..].fill_with(|| None);
        let holds = |it: ReplicaStatus| (it.role == Role::Leader && it.in_touch).then_some(());
        eventually("its lead", async || holds(self.status(0).await?.replica)).await;
    }

    /// A client of all the replicas.
    pub fn ledger(&self) -> Ledger {
        Ledger::new(self.ports.iter().map(|port| port.address.clone()).collect(), &self.token)
    }

    /// A client of one.
    pub fn replica(&self, n: usize) -> Ledger {
        Ledger::new(vec![self.ports[n].address.clone()], &self.token)
    }

    pub async fn call(&self, n: usize, method: Method, path: &str, body: Vec<u8>) -> Option<Response> {
        let client = self.client.get_or_init(|| Client::holding(self.token.shown_to(Party::Ledger)));
        client.call(method, &self.ports[n].address, path, Bytes::from(body), PATIENCE).await.ok()
    }

    pub async fn status(&self, n: usize) -> Option<Status> {
        Some(serde_json::from_slice(&self.call(n, Method::GET, "/status", Vec::new()).await?.body).unwrap())
    }

    /// The leader, once the other two could do without it.
    pub async fn leader(&self) -> usize {
        eventually("three replicas that serve", async || {
            let mut roles = Vec::new();
            for n in 0..3 {
                self.call(n, Method::GET, "/readyz", Vec::new()).await?.ok().ok()?;
                let status = self.status(n).await?.replica;
                roles.push(status.is_serving().then_some(status.role)?);
            }
            roles.iter().position(|role| *role == Role::Leader)
        })
        .await
    }

    /// Waits until a replica's status has these words.
    pub async fn is_waiting_for(&self, words: &str) {
        eventually(words, async || {
            for n in 0..3 {
                if self
                    .status(n)
                    .await
                    .and_then(|status| status.waiting_for)
                    .is_some_and(|w| w.contains(words))
                {
                    return Some(());
                }
            }
            None
        })
        .await
    }

    pub async fn append(&self, entries: &[Entry]) {
        let ledger = self.ledger();
        eventually("an append", async || ledger.append(entries).await.ok()).await;
    }

    /// The whole witnessed log as `ledger` serves it, verified, once it passes `test`.
    pub async fn log(&self, ledger: &Ledger, test: impl Fn(&Catalog) -> bool) -> (Catalog, Witnessed) {
        eventually("the log", async || {
            let mut catalog = Catalog::new(self.trust.clone().into());
            let (advance, witnessed) =
                ledger.follow(catalog.position().clone(), &self.trust.ledger).await.ok()?;
            catalog.advance(advance);
            test(&catalog).then_some((catalog, witnessed))
        })
        .await
    }

    /// Asserts that replica `n` comes to serve exactly these entries.
    pub async fn assert_serves(&self, n: usize, entries: &[Entry]) {
        let (log, _) = self.log(&self.replica(n), |log| log.entries().len() >= entries.len()).await;
        let ids: Vec<_> = log.entries().iter().map(|entry| Hash::leaf(entry)).collect();
        assert_eq!(ids, entries.iter().map(Entry::id).collect::<Vec<_>>());
    }

    /// Waits until the copy on the disk of replica `n` ends with `entry`.
    pub async fn until_on_disk(&self, n: usize, entry: &Entry) {
        let file = || fs::read(self.path(&format!("disks/{n}/log/entries"))).ok();
        eventually("a copy on the disk", async || file().filter(|it| it.ends_with(&protocol::encode(entry))))
            .await;
    }

    /// The size that witness `n` has stored, if it answers.
    pub async fn witnessed_by(&self, n: usize) -> Option<u64> {
        Some(self.witness(n).last_cosigned().await.ok()??.checkpoint().size)
    }

    /// How many entries witness `n` has last voted for, if it answers.
    pub async fn kept_by(&self, n: usize) -> Option<u64> {
        match self.registers().call(n, &Request::Read(Name::Log)).await.ok()?.outcome {
            Outcome::Holds(state) => Some(state.voted()?.end.length),
            _ => None,
        }
    }

    /// The keepers, as the ledger calls them.
    pub fn registers(&self) -> Keepers {
        Keepers::of_owner(&self.seats(), Owner::Ledger, &[9; 32]).unwrap()
    }

    pub fn seats(&self) -> Vec<register::Seat> {
        let seats = self.trust.ledger.witnesses.iter().zip(&self.witness_ports);
        seats.map(|(key, port)| register::Seat { key: key.into(), address: port.address.clone() }).collect()
    }

    pub fn witness(&self, n: usize) -> Witness {
        let Policy { log, witnesses, .. } = self.trust.ledger.clone();
        let client = self
            .witness_identity(n)
            .client()
            .with_token(LogKey::new(&[9; 32].into()).token_for(&witnesses[n], PlainText::Refused));
        Witness::new(client, &self.witness_ports[n].address, witnesses[n].clone(), log)
    }

    fn witness_addresses(&self) -> BTreeMap<String, String> {
        let names = self.trust.ledger.witnesses.iter().map(|key| key.name().to_owned());
        names.zip(self.witness_ports.iter().map(|port| port.address.clone())).collect()
    }
}

pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        sleep(Duration::from_millis(20)).await;
    }
}

/// Distinct entries, by number.
pub fn entries(numbers: impl IntoIterator<Item = u32>) -> Vec<Entry> {
    let build = |n: u32| Build {
        measurement: Hash::of(&n.to_be_bytes()),
        commit: n.to_string(),
        compilers: Vec::new(),
    };
    numbers.into_iter().map(build).map(Entry::Build).collect()
}

/// Makes `to` a copy of the folder `from`.
pub fn copy_folder(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
        }
    }
}

pub fn endorsers() -> [endorsing::Signer; 3] {
    [0xe1, 0xe2, 0xe3].map(|seed| endorsing::Signer::new(&[seed; 32]))
}
