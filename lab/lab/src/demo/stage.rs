//! The demo's cluster. It is a test deployment, because its jobs are too small for real phones, and its clock is ours.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use deployment::{Binaries, Cluster, Deployment, Loopback, Options, Shape, Topology, init};
use front::api::{self, Role};
use platform::{Clock, ClockPlan, Leg, real_ms};
use protocol::{Day, Entry, Hash, Job, RunLength, Slot};
use query::{Schema, rolls};
use tokio::time::sleep;

use super::{app::VERSIONS, rollout};
use crate::files;

const JOBS: [(&str, &str); 5] = [
    ("daily-warnings", include_str!("jobs/daily-warnings.sql")),
    ("overruled-warnings", include_str!("jobs/overruled-warnings.sql")),
    ("phones-checking-in", include_str!("jobs/phones-checking-in.sql")),
    ("scam-domains", include_str!("jobs/scam-domains.sql")),
    ("scam-waves", include_str!("jobs/scam-waves.sql")),
];

/// Ample for two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(25);
/// The clock runs this fast for this long after each jump, so that the ledger soon has the new time witnessed.
/// If it ran much further, the releases that the jump made due would be reported as overdue.
const RUSH_SPEED: u64 = 60;
const RUSH_SECONDS: u64 = 2;

pub struct Stage {
    pub cluster: Cluster,
    pub reader: api::Client,
    pub clock: Clock,
    pub first_day: Day,
    pub jobs: Vec<Job>,
    /// The file that the clock follows.
    pub plan: PathBuf,
    _loopback: Loopback,
}

impl Stage {
    /// Starts every node, with the clock standing at a midnight that is at least so many `days` ago.
    pub async fn start(folder: &Path, shape: Shape, days: u32) -> Result<Self> {
        let (loopback, plan) = (Loopback::reserve()?, folder.join("clock.json"));
        // On the first day of a run of days, a new phone needs one token. Towards its end, it would need two.
        let first_day =
            RunLength::DEFAULT.run_of(Day(Slot::at(Clock::system().now()).day().0.saturating_sub(days)));
        let midnight = first_day.slots().start;
        ClockPlan::starting_now(midnight.time(), 0.0).write(&plan)?;
        let topology = Topology { name: "demo".into(), ..Topology::local(shape, &loopback.address()) };
        let options = Options {
            no_noise_jobs: true,
            schema: Schema::EXAMPLE.into(),
            clock_plan: Some(plan.clone()),
            ..Options::default()
        };
        let deployment = init(&topology, folder.join("cluster"), options)?;
        let schema = Schema::EXAMPLE.parse()?;
        let compile = |(name, sql)| query::compile(name, sql, &schema, midnight);
        let mut jobs = JOBS.map(compile).into_iter().collect::<Result<Vec<_>, _>>()?;
        jobs.extend(rollout::jobs(&schema, midnight)?);
        let stage = Self {
            reader: deployment.api(Role::Reader)?,
            cluster: Cluster::start(deployment, Binaries::current()?)?,
            clock: Clock::follow(&plan)?,
            jobs: [measuring(&jobs, midnight, &schema)?, jobs].concat(),
            first_day,
            plan,
            _loopback: loopback,
        };
        stage.wait_until_ready().await.map(|()| stage)
    }

    pub async fn wait_until_ready(&self) -> Result<()> {
        self.cluster.wait_until_ready(PATIENCE).await
    }

    /// Logs the models, the jobs and the build.
    pub async fn publish(&self) -> Result<()> {
        let (publisher, engineer) =
            (self.deployment().api(Role::Publisher)?, self.deployment().api(Role::Engineer)?);
        let files = |shipped| classifier::shipped(shipped).context("a model is missing");
        let offered = async || Ok(publisher.publish_model(VERSIONS[0], files(1)?).await?);
        let candidate = async || Ok(publisher.publish_candidate(VERSIONS[1], files(2)?).await?);
        patiently("publish a model", offered).await?;
        patiently("publish a candidate", candidate).await?;
        // Ours for measuring go first, or a front would log the usual ones.
        for job in &self.jobs {
            patiently("create a job", async || Ok(engineer.create_job(job).await?)).await?;
        }
        patiently("publish the build", async || self.cluster.publish_build("demo").await).await?;
        self.cluster.wait_for_offer(PATIENCE).await
    }

    pub fn deployment(&self) -> &Deployment {
        self.cluster.deployment()
    }

    /// The honest aggregator's binary.
    pub fn binary(&self) -> Result<Vec<u8>> {
        files::read(&Binaries::current()?.aggregator)
    }

    /// Its measurement.
    pub fn build(&self) -> Result<Hash> {
        Ok(Hash::of(&self.binary()?))
    }

    /// The id of the job called `name`.
    pub fn job(&self, name: &str) -> Hash {
        Entry::Job(self.jobs.iter().find(|job| job.name == name).expect("the demo has such a job").clone())
            .id()
    }

    /// Moves the clock into `slot`, where it stays until it is moved again.
    pub fn jump_to(&self, slot: Slot) -> Result<()> {
        jump_to(&self.plan, slot)
    }
}

/// Has the clock that follows `plan` leap into `slot`, and stand still there.
pub fn jump_to(plan: &Path, slot: Slot) -> Result<()> {
    let protocol_s = slot.time();
    let rush = Leg { from_real_ms: real_ms(), protocol_s, speed: RUSH_SPEED as f64 };
    let then = Leg {
        from_real_ms: rush.from_real_ms + 1000 * RUSH_SECONDS,
        protocol_s: protocol_s + RUSH_SPEED * RUSH_SECONDS,
        speed: 0.0,
    };
    ClockPlan { legs: vec![rush, then], error_s: 0 }.write(plan)
}

/// The jobs that measure `jobs`. The usual ones have too much noise to show that nearly all of so few phones can answer.
fn measuring(jobs: &[Job], start: Slot, schema: &Schema) -> Result<Vec<Job>> {
    let mut all = vec![query::coverage::job("coverage", start, schema)];
    for job in jobs {
        all.extend(rolls::lacking(job, start.day(), schema, &all));
    }
    let budget = Some(privacy::Budget { epsilon: 24.0, delta: 1e-6 });
    all.into_iter().map(|job| Ok(Job { budget, k: 10, ..job }.calibrated()?)).collect()
}

/// Repeats `step` until it works, or far too long has passed.
pub async fn patiently<T, F: Future<Output = Result<T>>>(what: &str, step: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match step().await {
            Err(_) if Instant::now() < deadline => sleep(PAUSE).await,
            outcome => return outcome.with_context(|| format!("cannot {what}")),
        }
    }
}
