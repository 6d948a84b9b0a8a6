//! The demo's cluster. It is a test deployment, because its jobs are too small for real phones, and its clock is ours.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use deployment::{Binaries, Cluster, Deployment, Loopback, Options, Shape, Topology, init};
use front::api::{self, Role};
use host::{Clock, ClockPlan, Leg, real_ms};
use protocol::{Day, Entry, GRACE_SECONDS, Hash, Job, Slot};
use tokio::time::sleep;

use super::crowd::VERSIONS;
use crate::files;

const SCHEMA: &str = include_str!("jobs/schema.toml");
const JOBS: [(&str, &str); 4] = [
    ("warnings-by-region", include_str!("jobs/warnings-by-region.sql")),
    ("what-people-did", include_str!("jobs/what-people-did.sql")),
    ("phones-by-region", include_str!("jobs/phones-by-region.sql")),
    ("new-scam-domains", include_str!("jobs/new-scam-domains.sql")),
];

/// Ample for two busy cores.
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(25);
/// The clock runs this fast for this long after each jump, so that the ledger soon has the new time witnessed.
const RUSH_SPEED: u64 = 1200;
const RUSH_SECONDS: u64 = 2;

pub struct Stage {
    pub cluster: Cluster,
    pub reader: api::Client,
    pub clock: Clock,
    /// Yesterday, so that no time in the story lies in the future.
    pub day: Day,
    pub jobs: Vec<Job>,
    plan: PathBuf,
    _loopback: Loopback,
}

impl Stage {
    /// Starts every node, with the clock standing at the day's first midnight.
    pub async fn start(folder: &Path, shape: Shape) -> Result<Self> {
        let (loopback, plan) = (Loopback::reserve()?, folder.join("clock.json"));
        let day = Day(Slot::at(Clock::system().now()).day().0.saturating_sub(1));
        let midnight = day.slots().start;
        ClockPlan::starting_now(midnight.time(), 0.0).write(&plan)?;
        let topology = Topology { name: "demo".into(), ..Topology::local(shape, &loopback.address()) };
        let options = Options {
            no_noise_jobs: true,
            schema: SCHEMA.into(),
            clock_plan: Some(plan.clone()),
            ..Options::default()
        };
        let deployment = init(&topology, folder.join("cluster"), options)?;
        let schema = SCHEMA.parse()?;
        let compile = |(name, sql)| query::compile(name, sql, &schema, midnight);
        let stage = Self {
            reader: deployment.api(Role::Reader)?,
            cluster: Cluster::start(deployment, Binaries::current()?)?,
            clock: Clock::follow(&plan)?,
            jobs: JOBS.into_iter().map(compile).collect::<Result<_, _>>()?,
            day,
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
        for version in VERSIONS {
            let files = classifier::shipped(version).context("a model is missing")?;
            patiently("publish a model", async || {
                Ok(publisher.publish_model(version, files.clone()).await?)
            })
            .await?;
        }
        for job in &self.jobs {
            patiently("create a job", async || Ok(engineer.create_job(job).await?)).await?;
        }
        patiently("publish the build", async || self.cluster.publish_build("demo").await).await?;
        self.cluster.wait_for_offer(PATIENCE).await
    }

    /// Moves the clock to `slot`, where it stays until it is moved again, and waits for the witnesses to say so.
    /// The day thus goes as fast as the machine can take it.
    pub async fn begin(&self, slot: Slot) -> Result<()> {
        self.jump(slot.time(), 0.0)?;
        let witnessed = async || {
            ensure!(
                self.reader.time().await?.witnessed_time >= slot.time(),
                "the witnesses' time stands still"
            );
            Ok(())
        };
        patiently("begin the next hour", witnessed).await
    }

    /// Moves the clock past the day's grace. From there it goes on at the usual pace.
    pub fn end_day(&self) -> Result<()> {
        self.jump(self.day.slots().end.time() + GRACE_SECONDS, 1.0)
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

    fn jump(&self, protocol_s: u64, then_speed: f64) -> Result<()> {
        let rush = Leg { from_real_ms: real_ms(), protocol_s, speed: RUSH_SPEED as f64 };
        let then = Leg {
            from_real_ms: rush.from_real_ms + 1000 * RUSH_SECONDS,
            protocol_s: protocol_s + RUSH_SPEED * RUSH_SECONDS,
            speed: then_speed,
        };
        ClockPlan { legs: vec![rush, then], error_s: 0 }.write(&self.plan)
    }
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
