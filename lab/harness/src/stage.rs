//! A real cluster whose clock the test moves, with phones, and a job that lists exactly which uploads counted.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    process::Command,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use deployment::{Cluster, Loopback, NODE_FILE, Options, Process, Role, Service, Shape, Topology};
use fleet::VolatileDisks;
use front::api;
use phone::{Columns, Config, Limits, MemoryStorage, Outcome, Phone, Step, Verdict};
use platform::ClockPlan;
use privacy::Fraction;
use protocol::{
    AttestedRelease, Catalog, Day, Dimension, Domain, GroupId, Hash, Header, Job, ReleaseKind, Slot, Slots,
    decode,
};
use segment::Segments;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use transport::{Bytes, Client, Method, StatusCode};

use crate::{settling, site::Site, tap::Tap};

pub const PATIENCE: Duration = Duration::from_secs(120);
/// How long an hour of probes takes, on a stage [with grace](Stage::with_grace).
pub const GRACE: Duration = Duration::from_secs(20);
const DAY: Day = Day(21915);

pub struct Stage {
    pub cluster: Cluster,
    /// Empty unless the stage was started [on volatile disks](Stage::on_volatile_disks).
    pub disks: VolatileDisks,
    pub tap: Arc<Tap>,
    pub api: api::Client,
    /// A job with a release for every hour.
    pub hourly: Hash,
    phones: Config,
    https: Client,
    front: String,
    /// What new phones are shown, by path: the ledger as of the last [`Stage::look_again`].
    cache: Mutex<BTreeMap<String, Bytes>>,
    serials: AtomicU64,
    acknowledged: Mutex<BTreeSet<(Slot, u64)>>,
    pub folder: TempDir,
    _loopback: Loopback,
}

/// An upload that is sealed, and may be sent any number of times.
pub struct Upload {
    pub serial: u64,
    pub header: Header,
    bytes: Bytes,
    /// It alone can read the receipt.
    phone: Phone<MemoryStorage>,
}

impl Stage {
    /// Starts every process at once, and goes to hour 1.
    pub async fn start() -> Self {
        Self::new(Options::default(), false).await
    }

    /// The same, but a slot stays open until probes have been answered for most of [`GRACE`]. It is otherwise a second.
    pub async fn with_grace() -> Self {
        Self::new(options_with_grace(), false).await
    }

    /// The same, with disks that can lose what was not synced.
    pub async fn on_volatile_disks() -> Self {
        Self::new(Options::default(), true).await
    }

    pub async fn on_volatile_disks_with_grace() -> Self {
        Self::new(options_with_grace(), true).await
    }

    /// The same as [`Stage::start`], with keepers that run alone.
    pub async fn with_keepers() -> Self {
        Self::shaped(Options::default(), false, Topology::with_local_keepers).await
    }

    async fn new(chosen: Options<'_>, are_disks_volatile: bool) -> Self {
        Self::shaped(chosen, are_disks_volatile, |topology| topology).await
    }

    pub async fn shaped(
        chosen: Options<'_>,
        are_disks_volatile: bool,
        shape: fn(Topology) -> Topology,
    ) -> Self {
        let mut stage = Self::unstarted(&chosen, are_disks_volatile, shape);
        stage.open().await;
        if chosen.probe_hour_ms.is_none() {
            stage.settle().await;
        } else {
            eventually("a whole cluster", async || settling::check_whole(&stage.cluster, 0).await).await;
        }
        stage
    }

    /// A deployment in which no process has run yet.
    pub fn unstarted(
        chosen: &Options<'_>,
        are_disks_volatile: bool,
        shape: fn(Topology) -> Topology,
    ) -> Self {
        let site = Site::empty();
        let (clock, tap) = (site.path("clock.json"), Arc::new(Tap::default()));
        ClockPlan::starting_now(slot(0).time(), 1.0).write(&clock).unwrap();
        let mut dial = |link: deployment::Link<'_>| match (link.from.role, link.to.role) {
            (Role::Aggregator, Role::Ledger) => {
                tap.before(link.to.address(link.service), link.from.name.clone(), link.identity.clone())
            }
            _ => link.to.address(link.service),
        };
        let options = Options {
            no_noise_jobs: true,
            clock_plan: Some(clock),
            probe_hour_ms: chosen.probe_hour_ms,
            dial: Some(&mut dial),
            ..Options::default()
        };
        let topology = shape(Topology::local(Shape::default(), &site.loopback.address()));
        let deployment = site.init(&topology, options);
        let cluster = site.cluster();
        Self {
            disks: VolatileDisks::of(cluster.present().filter(|_| are_disks_volatile)).unwrap(),
            cluster,
            tap,
            api: deployment.api(api::Role::Engineer).unwrap(),
            hourly: Hash([0; 32]),
            phones: Config::shared(
                deployment.trust().unwrap(),
                deployment.endorsers().unwrap(),
                Limits::for_tests(),
            ),
            https: Client::tls(deployment.tls().unwrap()),
            front: deployment.fronts().unwrap().remove(0),
            cache: Mutex::default(),
            serials: AtomicU64::new(0),
            acknowledged: Mutex::default(),
            folder: site.folder,
            _loopback: site.loopback,
        }
    }

    /// Starts every process, logs the build and the hourly job, and goes to hour 1. The cluster has not settled by then.
    pub async fn open(&mut self) {
        self.recover().await;
        eventually("logging the build", async || self.cluster.publish_build("test").await).await;
        self.hourly = self.publish(&job(1, 16, 1)).await;
        self.go_to(1).await;
    }

    /// Waits until all that a new hour brings has happened. Every process must be running.
    pub async fn settle(&self) {
        eventually("the hour's probes", async || settling::check_probed(&self.cluster).await).await;
        eventually("a whole cluster", async || settling::check_whole(&self.cluster, 0).await).await;
    }

    pub async fn publish(&self, job: &Job) -> Hash {
        eventually("logging a job", async || self.api.create_job(job).await).await.summary.id
    }

    /// Sets every machine's clock. It then runs at real speed, so no test sees an hour end unless it asks to.
    pub fn set_clock(&self, hour: u32) {
        self.set_time(slot(hour).time());
    }

    /// The same, in Unix seconds.
    pub fn set_time(&self, time: u64) {
        ClockPlan::starting_now(time, 1.0).write(self.folder.path().join("clock.json")).unwrap();
    }

    /// From now on new phones seal for `hour`. Slots close two hours after they begin.
    pub async fn go_to(&self, hour: u32) {
        self.set_clock(hour);
        self.look_again(hour).await;
    }

    /// Shows new phones the offer of every job that is logged for `hour`.
    pub async fn look_again(&self, hour: u32) {
        eventually("a view of the newest offer", async || {
            let (log, now) = (self.log().await?, slot(hour));
            let offer = log.current_offer(now).context("there is no offer")?;
            let mut running = log.jobs().iter().filter(|(_, logged)| logged.job.slots.contains(now));
            ensure!(running.all(|(id, _)| offer.offer().jobs.contains(id)), "a job is not offered");
            self.cache.lock().unwrap().clear();
            let header = self.try_seal().await?.header;
            ensure!((header.slot, header.offer) == (now, offer.id()), "the front's view is behind");
            Ok(())
        })
        .await;
    }

    /// The witnessed ledger.
    pub async fn log(&self) -> Result<Catalog> {
        let (ledger, trust) = (self.cluster.deployment().ledger()?, self.cluster.deployment().trust()?);
        let mut log = Catalog::new(Arc::new(trust.clone()));
        log.advance(ledger.follow(log.position().clone(), &trust.ledger).await?.0);
        Ok(log)
    }

    /// What the witnessed ledger says of segments.
    pub async fn segments(&self) -> Result<Segments> {
        let mut segments = Segments::default();
        self.log().await?.entries().iter().try_for_each(|entry| segments.push(entry))?;
        Ok(segments)
    }

    /// A new phone's upload. This needs no server.
    pub async fn seal(&self) -> Upload {
        self.try_seal().await.unwrap()
    }

    /// One attempt, through the front. `None` means retry; an upload that is refused for good fails the test.
    pub async fn send(&self, upload: &Upload) -> Option<Verdict> {
        let answer = self.https.call(Method::POST, &self.front, "/v1/upload", upload.bytes.clone(), PATIENCE);
        let answer = answer.await.ok().filter(|answer| answer.status != StatusCode::SERVICE_UNAVAILABLE)?;
        let (mut phone, receipt) = (upload.phone.clone(), answer.ok().unwrap().body);
        let step = phone.check_in(0).and_then(|_resend| phone.resume(vec![Some(receipt)])).unwrap();
        let Step::Done(Outcome::Answered { verdict, slot }) = step else { panic!("not a receipt: {step:?}") };
        if verdict == Verdict::Saved {
            self.acknowledged.lock().unwrap().insert((slot, upload.serial));
        }
        Some(verdict)
    }

    /// Seals an empty record for `hour` to the first key on offer, as a client may though that hour has not begun. Says whether it got
    /// a receipt. If not, it was told to retry.
    #[allow(dead_code, reason = "only the tests of nodes use it")]
    pub async fn takes_an_upload_for(&self, hour: u32) -> bool {
        let log = eventually("the log", async || self.log().await).await;
        let offer = log.current_offer(slot(hour)).unwrap();
        let (key, record) = (&offer.keys()[0], vec![0; offer.plaintext_bytes()]);
        let header = Header { offer: offer.id(), key: key.public, slot: slot(hour) };
        let (bytes, _) =
            protocol::seal(&log.trust().digest(), &header, &key.ml_kem, &record, &[7; 64]).unwrap();
        let answer = self.https.call(Method::POST, &self.front, "/v1/upload", bytes.into(), PATIENCE);
        let answer = answer.await.unwrap();
        answer.status != StatusCode::SERVICE_UNAVAILABLE && answer.ok().map(|_| true).unwrap()
    }

    /// What its phone makes of `upload` when it returns at `hour`, before it seals another.
    #[allow(dead_code, reason = "only the tests of nodes need it")]
    pub async fn fate_at(&self, hour: u32, upload: &Upload) -> phone::Fate {
        let relays = self.cluster.deployment().relays().unwrap();
        let entrance = relays.first().unwrap_or(&self.front);
        eventually("a verdict", async || {
            let mut phone = upload.phone.clone();
            let mut step = phone.check_in(slot(hour).time());
            while phone.fates().is_empty() {
                let Step::Send(mut requests) = step? else { panic!("the upload has no fate") };
                let request = requests.remove(0);
                let kind = axum::http::HeaderValue::from_static(request.content_type());
                let https = self.https.clone().with_header("content-type", kind);
                let method = if request.body.is_some() { Method::POST } else { Method::GET };
                let answer =
                    https.call(method, entrance, &request.path, request.body.unwrap_or_default(), PATIENCE);
                step = phone.resume(vec![answer.await?.ok().ok().map(|it| it.body)]);
            }
            anyhow::Ok(phone.fates()[0].1)
        })
        .await
    }

    /// Sends until there is a receipt.
    pub async fn deliver(&self, upload: &Upload) -> Verdict {
        eventually("a receipt", async || self.send(upload).await.context("told to retry")).await
    }

    /// Has some new phones' uploads saved, one by one.
    pub async fn save_some(&self) -> Vec<Upload> {
        let mut uploads = Vec::new();
        for _ in 0..10 {
            uploads.push(self.seal().await);
            assert_eq!(self.deliver(&uploads[uploads.len() - 1]).await, Verdict::Saved);
        }
        uploads
    }

    /// Waits for an engineer's last word on a release: its bytes, or the code that came with 410.
    pub async fn release(&self, job: Hash, slots: Slots) -> Result<Bytes, String> {
        eventually("a release", async || match self.api.raw_release(job, slots).await {
            Err(api::Error::Refused(problem)) if problem.status == StatusCode::GONE => {
                Ok(Err(problem.code.to_string()))
            }
            answer => answer.map(Ok),
        })
        .await
    }

    /// The serial numbers in a release. Each must be there once.
    pub async fn counted(&self, job: Hash, slots: Slots) -> BTreeSet<u64> {
        let AttestedRelease { release, .. } = decode(&self.release(job, slots).await.unwrap()).unwrap();
        release.rows.iter().for_each(|row| assert_eq!(row.values, [1], "upload {}", row.cohort));
        release.rows.iter().map(|row| row.cohort.number().unwrap()).collect()
    }

    /// The serial numbers of the uploads that were told `saved`.
    pub fn acknowledged(&self, slots: Slots) -> BTreeSet<u64> {
        let all = self.acknowledged.lock().unwrap();
        all.iter().filter(|(slot, _)| slots.contains(*slot)).map(|(_, serial)| *serial).collect()
    }

    /// Demands that the release of `hour` holds just what was acknowledged, and that this is not nothing.
    pub async fn assert_whole(&self, hour: u32) {
        let acknowledged = self.acknowledged(hours(hour, 1));
        assert!(!acknowledged.is_empty());
        assert_eq!(self.counted(self.hourly, hours(hour, 1)).await, acknowledged, "in hour {hour}");
    }

    /// Whether the release of `hour` tells its readers that it may lack saved uploads.
    pub async fn is_unverified(&self, hour: u32) -> bool {
        let report =
            eventually("a report", async || self.api.release(self.hourly, hours(hour, 1)).await).await;
        report.caveats.contains(&query::Caveat::Unverified)
    }

    /// Copies the disks of running `processes`, has more uploads saved, and then puts all those disks back.
    pub async fn roll_back_together(&self, processes: Vec<&Process>) {
        let backup = |process: &Process| process.data_folder().with_extension("backup");
        processes.iter().for_each(|process| process.pause());
        for process in &processes {
            // A rename that was under way may still end.
            eventually("a copy", async || {
                _ = std::fs::remove_dir_all(backup(process));
                let copy =
                    Command::new("cp").arg("-a").args([process.data_folder(), backup(process)]).status();
                copy.unwrap().success().then_some(()).ok_or("it has failed")
            })
            .await;
        }
        processes.iter().for_each(|process| process.resume());
        self.save_some().await;
        cut_power(processes.clone());
        for process in processes {
            std::fs::remove_dir_all(process.data_folder()).unwrap();
            std::fs::rename(backup(process), process.data_folder()).unwrap();
        }
    }

    /// Starts whatever is not running, and waits until every node serves.
    /// That needs no ledger, and no segment of a copy's to be sealed.
    pub async fn recover(&self) {
        self.cluster.start_all().unwrap();
        eventually("every node to serve", async || {
            self.cluster.check_alive().unwrap();
            for process in self.cluster.present() {
                let (name, status) = (&process.node().name, self.cluster.status(process).await?);
                ensure!(status.waiting_for().is_none(), "{name} waits for {:?}", status.waiting_for());
            }
            Ok(())
        })
        .await;
    }

    /// The same, and until each counts for the others again.
    #[allow(dead_code, reason = "only the tests of nodes use it")]
    pub async fn recover_wholly(&self) {
        self.cluster.start_all().unwrap();
        self.cluster.wait_until_ready(PATIENCE).await.unwrap();
    }

    pub fn all(&self, role: Role) -> Vec<&Process> {
        self.cluster.with_role(role).collect()
    }

    /// The aggregators. The one that gives the most receipts comes first.
    pub async fn aggregators(&self) -> [&Process; 3] {
        let leader = async || self.cluster.leader(Some(GroupId(0))).await.context("there is none");
        let (leader, mut all) = (eventually("a leader", leader).await, self.all(Role::Aggregator));
        all.sort_by_key(|other| other.node() != leader.node());
        [all[0], all[1], all[2]]
    }

    /// From now on, nothing that `from` dials at `addresses` is answered. With none, all is well again.
    pub fn block(&self, from: &[&Process], addresses: impl IntoIterator<Item = String>) {
        self.divert(from, addresses.into_iter().map(|address| (address, "127.0.0.1:1".to_owned())));
    }

    /// From now on, `node` can dial none of its `peers`. Their calls still reach it.
    pub fn block_peers(&self, node: &Process, peers: [&Process; 2]) {
        let ports = |peer: &Process| [Service::Main, Service::Partials].map(|port| peer.node().address(port));
        self.block(&[node], peers.into_iter().flat_map(ports));
    }

    /// As [`Stage::block`], but their calls to the first address of each pair go to the second.
    pub fn divert(&self, from: &[&Process], moves: impl IntoIterator<Item = (String, String)>) {
        let moves: String = moves.into_iter().map(|(old, new)| format!("{old} {new}\n")).collect();
        for process in from {
            let folder = self.cluster.deployment().machine(&process.node().machine);
            std::fs::write(folder.path().join(transport::MOVES_FILE), &moves).unwrap();
        }
    }

    /// That of the node whose first port is at `address`.
    pub fn identity_at(&self, address: &str) -> transport::Identity {
        let process = self.cluster.present().find(|it| it.node().address(Service::Main) == address);
        self.cluster.deployment().identity(process.unwrap().node()).unwrap()
    }

    /// Waits until at least `count` nodes write, each to just that many stores.
    pub async fn until_segments_name(&self, count: usize) {
        eventually("new segments", async || {
            let stores = Vec::from_iter(self.segments().await?.unsealed().map(|it| it.open().stores.len()));
            ensure!(
                stores.len() >= count && stores.iter().all(|it| *it == count),
                "the open segments have {stores:?} stores"
            );
            Ok(())
        })
        .await;
    }

    /// Changes one setting in a node's own file, for its next start.
    pub fn configure(&self, node: &Process, pointer: &str, value: impl Into<serde_json::Value>) {
        let folder = self.cluster.deployment().machine(&node.node().machine);
        let path = folder.path().join(NODE_FILE);
        let mut file: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        *file.pointer_mut(pointer).unwrap() = value.into();
        std::fs::write(path, file.to_string()).unwrap();
    }

    /// Waits until one of `processes` says that it waits for something with these words in it.
    pub async fn until_waiting_for(&self, processes: Vec<&Process>, words: &str) {
        eventually(words, async || {
            for process in &processes {
                let Ok(status) = self.cluster.status(process).await else { continue };
                if [status.waiting_for(), status.note.as_deref()]
                    .iter()
                    .flatten()
                    .any(|it| it.contains(words))
                {
                    return Ok(());
                }
            }
            Err("no node says so")
        })
        .await;
    }

    /// Waits until `tally status` fails with these words.
    pub async fn until_status_fails_with(&self, words: &str) {
        eventually(words, async || {
            let complaint = self.tally("status").err().context("the status is good")?;
            ensure!(complaint.contains(words), "{complaint}");
            Ok(())
        })
        .await;
    }

    /// What `tally` printed: its output if it succeeded, and otherwise its complaint.
    pub fn tally(&self, line: &str) -> Result<String, String> {
        let mut command = Command::new(crate::tally_program());
        command
            .args(line.split(' '))
            .current_dir(&self.folder)
            .env_remove("TALLY_DIR")
            .env_remove("TALLY_TOKEN");
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    async fn try_seal(&self) -> Result<Upload> {
        let serial = self.serials.fetch_add(1, Relaxed);
        let mut phone = Phone::open(self.phones.clone(), MemoryStorage::default())?;
        phone.describe(Columns::default().integer("serial", serial as i64))?;
        let mut step = phone.check_in(slot(0).time())?;
        while let Step::Send(requests) = step {
            let mut answers = Vec::new();
            for request in requests {
                if let Some(bytes) = request.body {
                    return Ok(Upload {
                        serial,
                        header: protocol::Upload::parse(&bytes)?.header,
                        bytes,
                        phone,
                    });
                }
                answers.push(Some(self.get(request.path).await?));
            }
            step = phone.resume(answers)?;
        }
        Err(anyhow!("the phone sealed nothing"))
    }

    async fn get(&self, path: String) -> Result<Bytes> {
        if let Some(cached) = self.cache.lock().unwrap().get(&path) {
            return Ok(cached.clone());
        }
        let body = self.https.call(Method::GET, &self.front, &path, Bytes::new(), PATIENCE).await?.ok()?.body;
        Ok(self.cache.lock().unwrap().entry(path).or_insert(body).clone())
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        for process in self.cluster.processes().iter().filter(|_| std::thread::panicking()) {
            eprintln!("{}:{}", process.node().name, process.log_tail());
        }
    }
}

fn options_with_grace() -> Options<'static> {
    let probe_hour_ms = Some(GRACE.as_millis() as u64);
    Options { probe_hour_ms, ..Options::default() }
}

/// Kills them all at the same instant. What they had written stays: the tests of `power` lose it.
pub fn cut_power<'a>(processes: impl IntoIterator<Item = &'a Process> + Clone) {
    processes.clone().into_iter().for_each(Process::pause);
    processes.into_iter().for_each(Process::kill);
}

pub fn slot(hour: u32) -> Slot {
    DAY.slots().start.plus(hour)
}

pub fn hours(first: u32, count: u32) -> Slots {
    Slots::starting(slot(first), count)
}

/// A job with no noise, in which each upload is a cohort of its own.
pub fn job(first_hour: u32, lasts: u32, window: u32) -> Job {
    let serials = Dimension { column: "serial".into(), domain: Domain::Range { first: 0, count: 1 << 32 } };
    let job = Job {
        name: format!("every-{window}h"),
        question: phone::Question::of(phone::CHECK_INS).text(),
        notes: String::new(),
        dimensions: vec![serials],
        counters: Vec::new(),
        max_cohorts: 1,
        k: 1,
        slots: hours(first_hour, lasts),
        budget: None,
        releases: vec![ReleaseKind::new(window, Fraction::ONE)],
    };
    job.calibrated().unwrap()
}

pub async fn eventually<T, E: Display>(what: &str, mut attempt: impl AsyncFnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(why) => assert!(Instant::now() < deadline, "gave up on {what}: {why:#}"),
        }
        sleep(Duration::from_millis(50)).await;
    }
}
