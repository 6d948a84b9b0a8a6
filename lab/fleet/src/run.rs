//! A run from start to end: set-up, the phases, the drain, the last releases and the judgement.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::BufReader,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use deployment::{Binaries, Deployment, Role, Shape};
use platform::real_ms;
use protocol::{GroupId, Slot};
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    sync::watch,
    task::{JoinSet, block_in_place},
    time::Instant,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    ClusterOptions, Report, Served, Share, TestCluster, Workload,
    accounts::Accounts,
    columns,
    handset::Handsets,
    https::{Dialer, Pool},
    jobs::Jobs,
    meter::Meter,
    mirror::Mirror,
    pacing::Unanswered,
    play::{Played, play},
    population::Population,
    prepare::{join, prepare},
    recorder::Recorder,
    recovery,
    report::Score,
    sites::can_be_regions,
    stock::Stock,
    timeline::{self, Timeline, agreed_plan, midnight, moment, seconds},
    turnstile::Turnstile,
    workload::{self, Action, Fault, PublishKind},
    world::World,
};

/// Time for the servers to notice the plan on which the phases begin.
const NOTICE: Duration = Duration::from_millis(100);

/// How to run a workload.
pub struct Options {
    /// On what.
    pub target: Target,
    /// Whether phones go through the cluster's relays, if it has any.
    pub relay: bool,
    /// The programs of a local cluster. Any other is offered this aggregator, if it has logged no build.
    pub binaries: Binaries,
    /// Where the history goes, if it is to be kept.
    pub history: Option<PathBuf>,
    /// An empty folder in which to leave the cluster and the history. Any other goes once the run has passed.
    pub keep: Option<PathBuf>,
    /// Where receipts and releases are counted as they come.
    pub served: Served,
}

/// What a workload is run on.
pub enum Target {
    /// A cluster that is started for the run.
    Local {
        /// How many of each node.
        shape: Shape,
        /// For how many days a token is good, if not for the usual number.
        days_per_token: Option<protocol::RunLength>,
    },
    /// A new test deployment that is already up, and follows the [`agreed_plan`] for `start_s`.
    Running {
        /// Its folder.
        deployment: Deployment,
        /// When the phases begin, in real Unix seconds.
        start_s: u64,
        /// How much of the workload to play. Only the whole is judged.
        share: Share,
    },
}

impl Target {
    fn share(&self) -> Share {
        match self {
            Self::Local { .. } => Share::WHOLE,
            Self::Running { share, .. } => *share,
        }
    }
}

/// Kills the cluster however the run ends, even while tasks still hold it.
struct Teardown(Option<Arc<TestCluster>>);

/// Runs `workload` and has its history judged. It tells its progress on standard error, and needs a runtime with
/// several threads. However it ends, Ctrl-C included, it leaves no process behind.
pub async fn run(workload: Workload, options: Options) -> Result<Report> {
    let first = midnight(match options.target {
        Target::Local { .. } => real_ms() / 1000,
        Target::Running { start_s, .. } => start_s,
    });
    let jobs = Jobs::compile(&workload, first)?;
    let folder = match &options.keep {
        Some(folder) => empty_folder(folder)?,
        None => tempfile::Builder::new().prefix("tally-fleet-").tempdir()?.keep(),
    };
    transport::raise_file_limit();
    let outcome = tokio::select! {
        outcome = run_in(&folder, workload, jobs, first, &options) => outcome,
        _ = platform::shutdown_signal() => Err(anyhow!("the run was interrupted")),
    };
    let passed = outcome.as_ref().is_ok_and(|report| report.ok != Some(false) && report.unhealed.is_none());
    if passed && options.keep.is_none() {
        fs::remove_dir_all(&folder).with_context(|| format!("cannot remove {}", folder.display()))?;
    } else {
        eprintln!("the run's files and logs are in {}", folder.display());
    }
    outcome
}

async fn run_in(
    folder: &Path,
    workload: Workload,
    jobs: Jobs,
    first: Slot,
    options: &Options,
) -> Result<Report> {
    let history = options.history.clone().unwrap_or_else(|| folder.join("history.jsonl"));
    let share = options.target.share();
    let (fronts, label, began) = match &options.target {
        Target::Local { shape, .. } => (shape.fronts.into(), None, Instant::now()),
        Target::Running { deployment, start_s, .. } => {
            ensure!(workload.overtime_s == 0.0, "`overtime_s` needs a cluster whose clock is ours to set");
            ensure!(workload.paced_s == 0.0, "`paced_s` needs a cluster whose clock is ours to set");
            let label = share.label(&(&workload, start_s), &deployment.trust()?);
            let began = moment(start_s.saturating_mul(1000));
            eprintln!("waiting for the cluster");
            join(deployment, first, &options.binaries, share).await?;
            (deployment.fronts()?.len(), (share != Share::WHOLE).then_some(label), began)
        }
    };
    let start = columns::start(&workload, fronts, shards(&options.target).await?, label);
    let recorder = Recorder::create(&history, start, began.into())?;
    let (deployment, teardown) = match &options.target {
        &Target::Local { shape, days_per_token } => {
            check_victims(&workload, shape, options.keep.is_some())?;
            eprintln!("starting a cluster");
            let has = |action| workload.fault.iter().any(|fault| fault.action == action);
            let between_sites = seconds(workload.between_sites_ms / 1000.0);
            let (proxied, slow_disks) =
                (has(Action::Isolate) || !between_sites.is_zero(), has(Action::SlowDisk));
            let volatile_disks = workload.kills_lose_unsynced;
            let kind = ClusterOptions {
                shape,
                cpus: None,
                proxied,
                volatile_disks,
                slow_disks,
                between_sites,
                regions: can_be_regions(shape) && (!between_sites.is_zero() || strikes_a_site(&workload)),
                days_per_token,
            };
            let cluster =
                TestCluster::start(folder, options.binaries.clone(), &timeline::stopped(first), kind).await?;
            (cluster.deployment().clone(), Teardown(Some(Arc::new(cluster))))
        }
        Target::Running { deployment, .. } => (deployment.clone(), Teardown(None)),
    };
    let cluster = teardown.0.as_ref();

    let relays = if options.relay { deployment.relays()? } else { Vec::new() };

    let mirror = watch::Sender::new(Mirror::new(deployment.trust()?));
    let stale_views = workload.fault.iter().filter(|fault| fault.action == Action::StaleView);
    let memory = seconds(stale_views.map(|fault| fault.age_s).fold(0.0, f64::max));
    let mut following = JoinSet::new();
    following.spawn(Mirror::follow(mirror.clone(), deployment.clone(), deployment.ledger()?, memory));
    let starts = prepare(&workload, &jobs, first, &deployment, &mirror, share, &relays).await?;
    let offer = mirror.borrow().catalog.current_offer(first).context("the ledger offers nothing")?.clone();
    let stock = block_in_place(|| Stock::sign(&workload, share, &deployment, offer.offer(), jobs.end()))?;

    let own_cpu_before = own_cpu();
    let cpu_before = cluster.map(|cluster| cluster.cpu_by_role()).unwrap_or_default();
    let (trust, tls) = (deployment.trust()?, deployment.tls()?);
    let checked = jobs.planned.iter().map(|planned| Ok(Arc::new(planned.job.clone().check(&trust)?)));
    let sizes = (0..workload.phase.len()).map(|phase| workload.conditions(phase).network.connections);
    let world = Arc::new(World {
        jobs: checked.collect::<Result<_>>()?,
        population: Population::new(&workload)?,
        handsets: Handsets::new(starts),
        stock: Mutex::new(stock),
        fronts: deployment.fronts()?,
        accounts: Accounts::of(&deployment)?,
        relays,
        check_ins: Dialer::new(&tls),
        dialer: Dialer::new(&tls),
        pools: sizes.filter(|size| *size > 0).map(|size| (size, Pool::new(size as usize))).collect(),
        retries: Turnstile::new(),
        unanswered: Unanswered::default(),
        detours: Mutex::default(),
        overheard: Mutex::default(),
        serials: 0.into(),
        meter: Mutex::new(Meter::new(workload.phase.len())),
        served: options.served.clone(),
        senders: TaskTracker::new(),
        drained: CancellationToken::new(),
        timeline: start_clock(&workload, first, &options.target, cluster)?,
        workload,
        share,
        deployment,
        trust,
        mirror,
        recorder,
    });
    for ((job, planned), number) in world.jobs.iter().zip(&jobs.planned).zip(0..) {
        world.recorder.job(number, job, planned.is_metered);
    }

    let played = play(&world, &jobs, cluster, folder).await?;
    let cpu = cluster.map(|cluster| cluster.cpu_since(&cpu_before)).unwrap_or_default();
    let own_cpu = own_cpu() - own_cpu_before;
    let peak_rss_mb = cluster.map(|cluster| peak_rss_mb_by_role(cluster)).unwrap_or_default();
    world.recorder.clock(&world.timeline.plan());
    world.recorder.finish(&world.mirror.borrow().catalog, &world.deployment.endorsers()?)?;
    drop((following, teardown));

    let judgement = if share == Share::WHOLE { Some(judge(history).await?) } else { None };
    Ok(report(&world, played, jobs.skipped, &cpu, own_cpu, peak_rss_mb, judgement))
}

/// A running deployment's are in its configuration, since its groups may be split.
async fn shards(target: &Target) -> Result<Vec<u32>> {
    Ok(match target {
        Target::Local { shape, .. } => (0..shape.groups.into()).collect(),
        Target::Running { deployment, .. } => {
            let ledger = deployment.ledger()?;
            let read = crate::prepare::persist("read the configuration", async || {
                Ok(ledger.configuration().await?)
            });
            read.await?.document.shards().map(|shard| shard.0).collect()
        }
    })
}

/// Fails if a fault could not strike a cluster of `shape`. An operator may add groups to one whose folder `is_kept`.
fn check_victims(workload: &Workload, shape: Shape, is_kept: bool) -> Result<()> {
    let upgrades = workload.publish.iter().filter(|it| it.kind == PublishKind::Aggregator && it.logged);
    let groups = usize::from(shape.groups) * (1 + upgrades.count());
    let beyond = workload.fault.iter().any(|fault| usize::from(fault.group) >= groups);
    ensure!(!beyond || is_kept, "a fault names a group that the cluster lacks; they are numbered from 0");
    let uncut = |fault: &Fault| fault.group >= shape.groups && fault.action == Action::Isolate;
    ensure!(!workload.fault.iter().any(uncut), "a group that an upgrade adds cannot be isolated");
    let hits_issuer = workload.fault.iter().any(|fault| fault.role == workload::Role::Issuer);
    ensure!(shape.tokens || !hits_issuer, "a fault names the issuer, which --tokens off leaves out");
    ensure!(
        can_be_regions(shape) || !strikes_a_site(workload),
        "a fault names a site, which needs --fronts 3"
    );
    Ok(())
}

fn strikes_a_site(workload: &Workload) -> bool {
    workload.fault.iter().any(|fault| fault.role == workload::Role::Site)
}

async fn judge(history: PathBuf) -> Result<checker::Judgement> {
    eprintln!("judging the history");
    let events = move || checker::judge(checker::history::read(BufReader::new(File::open(history)?)));
    tokio::task::spawn_blocking(events).await?.context("cannot judge the history")
}

fn start_clock(
    workload: &Workload,
    first: Slot,
    target: &Target,
    cluster: Option<&Arc<TestCluster>>,
) -> Result<Timeline> {
    let timeline = match *target {
        Target::Local { .. } => Timeline::paced(workload, first, real_ms() + NOTICE.as_millis() as u64),
        Target::Running { start_s, .. } => {
            let wait_s = start_s.checked_sub(real_ms().div_ceil(1000));
            let late =
                "the agreed start passed during set-up; make a new deployment, and a plan with a later start";
            eprintln!("the phases begin in {} s", wait_s.context(late)?);
            Timeline::new(agreed_plan(workload, start_s)?, start_s * 1000)
        }
    };
    cluster.map_or(Ok(()), |cluster| cluster.set_clock(&timeline.plan()))?;
    Ok(timeline)
}

fn report(
    world: &World,
    played: Played,
    skipped_jobs: Vec<String>,
    cpu: &BTreeMap<&'static str, Duration>,
    own_cpu: Duration,
    peak_rss_mb: BTreeMap<&'static str, f64>,
    judgement: Option<checker::Judgement>,
) -> Report {
    let meter = world.meter();
    let total = meter.total();
    let per_check_in = |cpu: Duration| cpu.as_micros() as f64 / total.acknowledged.max(1) as f64;
    let score =
        |promise: &checker::Promise| Score { checked: promise.checked, violations: promise.violations };
    let groups: BTreeSet<_> = world.mirror.borrow().catalog.keys().map(|key| key.group).collect();
    let load_ended_s = world.workload.duration_s().max(meter.last_latecomer_s);
    let gaps = meter.receipts.gaps(groups.iter().copied(), load_ended_s);
    let is_dead = |group: &GroupId| {
        total.unfinished() > 0 && meter.receipts.fell_silent(*group, load_ended_s, &played.faults)
    };
    let dead = Vec::from_iter(world.offered_groups().into_iter().filter(is_dead));
    let last_gap = |group: &GroupId| gaps.iter().rfind(|gap| gap.group == *group).copied();
    let silences = dead.iter().filter_map(last_gap).collect();
    let two_days_before_s = load_ended_s - 48.0 * world.workload.hour_s();
    let was_healthy =
        played.faults.iter().all(|fault| fault.undone_s.is_none_or(|it| it <= two_days_before_s));
    let overdue_s = if was_healthy { two_days_before_s } else { f64::NEG_INFINITY };
    let uncounted = judgement.as_ref().map(|it| world.handsets.uncounted(&it.counted, overdue_s));
    Report {
        days_lost: uncounted.map(|it| it.lost),
        days_held: uncounted.map(|it| it.held),
        ok: judgement.as_ref().map(|judgement| judgement.ok() && played.unexpected_exits.is_empty()),
        tokens: world.accounts.is_some(),
        relay: !world.relays.is_empty(),
        check_ins: (&total).into(),
        phases: meter.phases.iter().map(Into::into).collect(),
        failed_attempts: meter.failed_attempts.clone(),
        longest_stall_ms: meter.longest_stall.as_secs_f64() * 1000.0,
        slowest_recovery_ms: recovery::slowest_s(&gaps, &played.faults) * 1000.0,
        gaps,
        backlog_cleared_s: meter.backlog_cleared_s,
        last_receipt_s: meter.receipts.last_s(groups.into_iter()),
        unhealed: played
            .unhealed
            .or(dead.first().map(|group| format!("group {group} stopped giving receipts"))),
        silences,
        footprint: played.footprint,
        release_delay_ms: meter.release_delay.spread(),
        bytes_per_checkin: world.check_ins.bytes() as f64 / total.offered.max(1) as f64,
        server_cpu_us_per_checkin: (!cpu.is_empty() && total.acknowledged > 0)
            .then(|| per_check_in(cpu.values().sum())),
        server_cpu_us_per_checkin_by_role: cpu
            .iter()
            .map(|(role, cpu)| (*role, per_check_in(*cpu)))
            .collect(),
        simulator_cpu_us_per_checkin: own_cpu.as_micros() as f64 / total.offered.max(1) as f64,
        peak_rss_mb,
        simulator_lag_ms: meter.lag.spread(),
        retry_lag_ms: meter.retry_lag.spread(),
        releases: played.releases,
        accuracy: judgement.as_ref().map(|judgement| judgement.accuracy.clone()),
        polls: meter.polls.clone(),
        models: meter.models.clone(),
        hostile: meter.attacks.clone(),
        faults: played.faults,
        unexpected_exits: played.unexpected_exits,
        skipped_jobs,
        promises: (judgement.iter().flat_map(|judgement| &judgement.promises))
            .map(|promise| (promise.promise, score(promise)))
            .collect(),
        judgement,
    }
}

/// The CPU time that this process has used.
fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn peak_rss_mb_by_role(cluster: &TestCluster) -> BTreeMap<&'static str, f64> {
    Role::ALL.map(|role| (role.name(), cluster.peak_rss_bytes(role) as f64 / 1e6)).into()
}

fn empty_folder(folder: &Path) -> Result<PathBuf> {
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    ensure!(
        fs::read_dir(folder)?.next().is_none(),
        "{} is not empty; name a new folder to keep the run in",
        folder.display()
    );
    Ok(std::path::absolute(folder)?)
}

impl Drop for Teardown {
    fn drop(&mut self) {
        block_in_place(|| {
            self.0.iter().flat_map(|cluster| cluster.present()).for_each(|process| process.kill())
        });
    }
}
