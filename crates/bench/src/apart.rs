//! Load from several machines, on a deployment that runs on others.
//!
//! The machines never talk to each other. Each is given the same [`Agreement`], from which it works out the jobs
//! and the clock. Each leaves a record of what it sent, and the releases must match the sum of the records.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use deployment::Deployment;
use fleet::jobs::Jobs;
use futures_util::future::try_join_all;
use host::{ClockPlan, Leg, real_ms};
use protocol::Slot;
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;

use crate::{
    Cores, Keys, Mode, Scenario, Trial,
    collection::{Collection, patiently},
    cores::run_on,
    load::{GIVE_UP_AFTER, Load, Phase},
    results::Results,
};

/// A run spans this many simulated hours, so three windows of four hours close in it.
const HOURS: f64 = 12.0;
/// Connections are opened this long before the load begins.
const CONNECT_AHEAD: Duration = Duration::from_secs(2);
/// Once the load is over: fast enough that the ledger is still cosigned twice a second.
const LAST_SPEED: f64 = 600.0;

/// What every machine of a run is told.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Agreement {
    /// When the load begins, in Unix seconds.
    pub start_at: u64,
    /// How long it lasts.
    pub seconds: u32,
    /// Check-ins offered each second, by all the machines together.
    pub rate: u32,
    /// How they arrive.
    pub mode: Mode,
    /// How many jobs run: a multiple of 20.
    pub jobs: u32,
    /// How many machines offer them, in equal shares.
    pub shares: usize,
}

/// What one machine sent, and what came of it.
#[derive(Deserialize, Serialize)]
struct Record {
    agreement: Agreement,
    share: usize,
    results: Results,
}

/// What all the machines saw.
#[derive(Debug, Serialize)]
pub struct Merged {
    /// With nothing in it about the servers' CPU or memory, which only their own machines know.
    #[serde(flatten)]
    pub trial: Trial,
    /// Check-ins that were saved in each second.
    pub saved_by_s: Vec<u32>,
}

impl Agreement {
    /// The clock for every server. It stands at midnight until the load begins, and jumps past every job's end when
    /// the last check-in has had its time.
    pub fn clock(&self) -> Result<ClockPlan> {
        let (scenario, first, start_ms) = (self.scenario()?, self.first(), self.start_ms());
        let end = Jobs::compile(&scenario.workload(scenario.seconds)?, first)?.end().plus(2);
        let over_ms = start_ms + u64::from(self.seconds) * 1000 + GIVE_UP_AFTER.as_millis() as u64;
        let leg = |from_real_ms, protocol_s, speed| Leg { from_real_ms, protocol_s, speed };
        let mut plan = ClockPlan {
            legs: vec![leg(0, first.time(), 0.0), leg(start_ms, first.time(), 3600.0 / scenario.hour_s)],
        };
        plan.legs.push(leg(over_ms, plan.at(over_ms).max(end.time()), LAST_SPEED));
        Ok(plan)
    }

    /// Offers the share numbered `share`, from 0, and returns its record. The first machine also logs the jobs, and
    /// the `build` that the aggregators run.
    pub async fn offer(&self, deployment: Deployment, share: usize, build: Bytes) -> Result<Vec<u8>> {
        ensure!(share < self.shares, "there are {} shares, numbered from 0", self.shares);
        let start = Instant::now() + Duration::from_millis(self.start_ms().saturating_sub(real_ms()));
        let scenario = self.scenario()?;
        let workload = Arc::new(scenario.workload(scenario.seconds)?);
        let collection = Collection::watch(deployment, &workload, self.first())?;
        if share == 0 {
            let api = collection.deployment.api(front::api::Role::Publisher)?;
            patiently("a front to log the build", async || {
                api.publish_build(build.clone(), "test").await.ok()
            })
            .await?;
            collection.publish().await?;
        }
        collection.until_offered().await?;
        ensure!(
            Instant::now() + CONNECT_AHEAD < start,
            "the jobs were not on offer in time; agree on a later start"
        );
        sleep_until((start - CONNECT_AHEAD).into()).await;

        let (cores, seconds, yesterday) = (&scenario.cores.phones, scenario.seconds, collection.yesterday());
        let (phase, part) =
            (Phase { rate: self.rate.into(), seconds }, 1.0 / (self.shares * cores.len()) as f64);
        let threads = cores.iter().zip(share * cores.len()..).map(|(core, thread)| {
            let load = Load::new(&collection, &scenario, &workload, thread, yesterday);
            run_on(*core, async move || {
                let ready = load?.connect().await?;
                sleep_until(start.into()).await;
                Ok(ready.offer(start, &[phase], part).await)
            })
        });
        let mut results = Results::default();
        try_join_all(threads).await?.into_iter().for_each(|thread| results.absorb(thread));
        Ok(postcard::to_stdvec(&Record { agreement: self.clone(), share, results })?)
    }

    /// Merges the `records` of every share. Fails if any release differs from their sum.
    pub async fn check(&self, deployment: Deployment, records: &[Vec<u8>]) -> Result<Merged> {
        let (mut results, mut shares) = (Results::default(), BTreeSet::new());
        for record in records {
            let record: Record =
                postcard::from_bytes(record).context("a file is not a record of `tally load offer`")?;
            ensure!(record.agreement == *self, "share {} is from another run", record.share);
            ensure!(shares.insert(record.share), "share {} was given twice", record.share);
            results.absorb(record.results);
        }
        ensure!(shares.len() == self.shares, "give the records of all {} shares", self.shares);

        let scenario = self.scenario()?;
        let collection = Collection::watch(deployment, &scenario.workload(scenario.seconds)?, self.first())?;
        let (releases, release_delay) = collection.releases().await?;
        let trial = Trial {
            exact_numbers: collection.check(&releases, &results.tally)?,
            close_to_release_ms: release_delay.as_millis() as u64,
            ledger_entries: collection.log_size(),
            ..Trial::of(&results, self.rate.into(), scenario.seconds, BTreeMap::new())
        };
        let saved_by_s = results.saved_by_ms.chunks(1000).map(|second| second.iter().sum()).collect();
        Ok(Merged { trial, saved_by_s })
    }

    fn scenario(&self) -> Result<Scenario> {
        ensure!(self.jobs > 0 && self.jobs.is_multiple_of(20), "`jobs` must be a multiple of 20");
        ensure!(self.seconds > 0 && self.rate > 0, "`seconds` and `rate` must be above 0");
        Ok(Scenario {
            mode: self.mode,
            cores: Cores::all_for_phones()?,
            rate: Some(self.rate.into()),
            seconds: self.seconds.into(),
            hour_s: f64::from(self.seconds) / HOURS,
            job_copies: self.jobs / 20,
            keys: Keys::Uneven,
            million_cohorts: false,
            ids: 0,
            across_checkpoint: false,
            fault: None,
            groups: 0,
            fronts: 0,
        })
    }

    fn first(&self) -> Slot {
        Slot::at(self.start_at).day().slots().start
    }

    fn start_ms(&self) -> u64 {
        self.start_at.saturating_mul(1000)
    }
}
