//! Load from several machines, on a deployment that runs on others.
//!
//! The machines never talk to each other. Each is given the same [`Agreement`], from which it works out the jobs
//! and the clock. Each leaves a record of what it sent, and the releases must match the sum of the records.
//!
//! The load goes through the deployment's relays, if it has any. If it needs tokens, uploads carry the mint's, and the
//! deployment's issuer must never have been started. So this load has no fetches of tokens. Its phones retry until they
//! are saved, so that the totals can be exact even if a machine is lost.

use std::{
    collections::BTreeMap,
    num::NonZeroU8,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use checker::{history, shares::require_whole};
use deployment::Deployment;
use fleet::Share;
use futures_util::future::try_join_all;
use platform::{ClockPlan, real_ms};
use protocol::Slot;
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;

use crate::{
    Cores, Keys, Mode, Relay, Scenario, Tls, Trial,
    collection::{Collection, patiently},
    cores::run_on,
    load::{GIVE_UP_AFTER, Load, Phase, TrueTime},
    mint::MINT,
    results::Results,
};

/// By default a run spans this many simulated hours, so three windows of four hours close in it.
const HOURS: u8 = 12;
/// Connections are opened this long before the load begins.
const CONNECT_AHEAD: Duration = Duration::from_secs(2);

/// What every machine of a run is told.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Agreement {
    /// When the load begins, in Unix seconds.
    pub start_at: u64,
    /// How long it lasts.
    pub seconds: u32,
    /// How many simulated hours those span, if not twelve. With fewer, a refused phone has longer to retry.
    pub hours: Option<NonZeroU8>,
    /// Check-ins offered each second, by all the machines together.
    pub rate: u32,
    /// How they arrive.
    pub mode: Mode,
    /// How many jobs run: a multiple of 20.
    pub jobs: u32,
    /// How many machines offer them, in equal shares.
    pub shares: u32,
}

/// What one machine sent, and what came of it.
#[derive(Deserialize, Serialize)]
struct Record {
    share: history::Share,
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
    /// The p99 of those that were due in each second.
    pub p99_ms_by_s: Vec<f64>,
}

impl Agreement {
    /// The clock for every server. It stands at midnight until the load begins, and jumps past every job's end when
    /// the last check-in has had its time.
    pub fn clock(&self) -> Result<ClockPlan> {
        let scenario = self.scenario()?;
        let over_s = scenario.seconds + GIVE_UP_AFTER.as_secs_f64();
        fleet::plan_until(&scenario.workload(scenario.seconds)?, self.start_at, over_s)
    }

    /// Offers the share numbered `share`, from 0, and returns its record. The first machine also logs the jobs, and
    /// the `build` that the aggregators run.
    pub async fn offer(&self, deployment: Deployment, share: u32, build: Bytes) -> Result<Vec<u8>> {
        let (number, share) = (share as usize, Share::new(share, self.shares)?);
        let label = share.label(self, &deployment.trust()?);
        let start = Instant::now() + Duration::from_millis(self.start_ms().saturating_sub(real_ms()));
        let relay = if deployment.relays()?.is_empty() { Relay::Off } else { Relay::On };
        let scenario = Scenario { relay, tokens: deployment.issuer()?.is_some(), ..self.scenario()? };
        let workload = Arc::new(scenario.workload(scenario.seconds)?);
        let collection = Collection::watch(deployment, &scenario, &workload, self.first())?;
        if share.leads() {
            patiently("a front to log the build", async || {
                collection.deployment.publish_build(build.clone(), "test").await.ok()
            })
            .await?;
            if scenario.tokens {
                let (first, length) = (self.first().day().0, collection.deployment.trust()?.days_per_token);
                MINT.publish(
                    &collection.deployment,
                    first..=first + 1 + issuer::days_published_ahead(length),
                )
                .await?;
            }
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
            (Phase { rate: self.rate.into(), seconds }, 1.0 / (self.shares as usize * cores.len()) as f64);
        let threads = cores.iter().zip(number * cores.len()..).map(|(core, thread)| {
            let load = self
                .clock()
                .map(TrueTime::Plan)
                .and_then(|time| Load::new(&collection, &scenario, &workload, thread, yesterday, None, time));
            run_on(*core, async move || {
                let ready = load?.with_backoff().connect().await?;
                sleep_until(start.into()).await;
                Ok(ready.offer(start, &[phase], part).await)
            })
        });
        let mut results = Results::default();
        try_join_all(threads).await?.into_iter().for_each(|thread| results.absorb(thread));
        Ok(postcard::to_stdvec(&Record { share: label, results })?)
    }

    /// Merges the `records` of every share. Fails if any release differs from their sum.
    pub async fn check(&self, deployment: Deployment, records: &[Vec<u8>]) -> Result<Merged> {
        let (mut results, mut shares) = (Results::default(), Vec::new());
        let ours = Share::WHOLE.label(self, &deployment.trust()?);
        for record in records {
            let record: Record =
                postcard::from_bytes(record).context("a file is not a record of `tally load offer`")?;
            ensure!(record.share.run == ours.run, "share {} is from another run", record.share.number);
            shares.push(record.share);
            results.absorb(record.results);
        }
        require_whole(&shares)?;
        results.require_consistent_receipts()?;

        let scenario = self.scenario()?;
        let collection =
            Collection::watch(deployment, &scenario, &scenario.workload(scenario.seconds)?, self.first())?;
        let (releases, release_delay) = collection.releases().await?;
        let trial = Trial {
            tokens: collection.deployment.issuer()?.is_some(),
            exact_numbers: collection.check(&releases, &results.tally)?,
            close_to_release_ms: release_delay.as_millis() as u64,
            ledger_entries: collection.log_size(),
            ..Trial::of(&results, self.rate.into(), scenario.seconds, BTreeMap::new())
        };
        let p99_ms_by_s = trial.p99_ms_by_s.clone();
        Ok(Merged { trial, saved_by_s: results.saved_by_s(), p99_ms_by_s })
    }

    fn scenario(&self) -> Result<Scenario> {
        ensure!(self.jobs > 0 && self.jobs.is_multiple_of(20), "`jobs` must be a multiple of 20");
        ensure!(self.seconds > 0 && self.rate > 0, "`seconds` and `rate` must be above 0");
        Ok(Scenario {
            runs: 1,
            stall: std::time::Duration::ZERO,
            retrying: false,
            relay: Relay::Off,
            mode: self.mode,
            tls: Tls::Phone,
            cores: Cores::all_for_phones()?,
            rate: Some(self.rate.into()),
            seconds: self.seconds.into(),
            hour_s: f64::from(self.seconds) / f64::from(self.hours.map_or(HOURS, u8::from)),
            job_copies: self.jobs / 20,
            keys: Keys::Uneven,
            large_job: false,
            ids: 0,
            fault: None,
            groups: 0,
            fronts: 0,
            whole_day: false,
            tokens: false,
            days_per_token: protocol::RunLength::DEFAULT,
        })
    }

    fn first(&self) -> Slot {
        fleet::midnight(self.start_at)
    }

    fn start_ms(&self) -> u64 {
        self.start_at.saturating_mul(1000)
    }
}
