//! The demo's phones: the real library and a real classifier, each on an HTTPS connection of its own. They share
//! only the models' downloads and a memory of which signatures have been checked.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use classifier::{Classifier, links};
use fleet::{
    Accounts,
    https::{Call, Dialer, Reply},
};
use host::Clock;
use indicatif::ProgressBar;
use phone::{
    Action, Advice, Columns, Config, Destination, Limits, MemoryStorage, Outcome, Phone, Refusal, Step,
    Verdict, Warning,
};
use protocol::Hash;
use rand::seq::IndexedRandom;
use tokio::{task::JoinSet, time::sleep};
use transport::{Bytes, StatusCode};

use super::stage::{Stage, patiently};

pub const VERSIONS: [u32; 2] = [1, 2];
/// With how many of every thousand phones live there. The last is too small to be released.
pub const REGIONS: [(&str, u32); 6] = [
    ("asia", 339),
    ("africa", 220),
    ("europe", 190),
    ("north-america", 150),
    ("south-america", 100),
    ("antarctica", 1),
];

const LINKS_A_DAY: usize = 5;
/// Far above life, or a crowd this small would have nothing to release.
const SCAM_SHARE: f64 = 0.09;
/// The charted job's cap.
const MOST_WARNINGS_COUNTED: u64 = 3;

const AT_ONCE: usize = 128;
const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Crowd(Arc<Shared>);

struct Shared {
    /// Has verified the offer, and so the models' manifests. Every phone starts as a copy of it.
    first: Phone<MemoryStorage>,
    downloads: BTreeMap<Hash, Bytes>,
    dialer: Dialer,
    /// Or the relay, if there is one.
    front: String,
    clock: Clock,
    accounts: Option<Accounts>,
    /// How many accounts have been given out. No two phones share one.
    accounts_used: AtomicU64,
}

/// What the phones with receipts really counted, which no server ever learns.
#[derive(Default)]
pub struct Truth {
    pub phones: u64,
    /// Phones that showed any warning.
    pub warned: u64,
    warnings: BTreeMap<(&'static str, u32), u64>,
}

/// One phone at the end of its day.
struct Life {
    phone: Phone<MemoryStorage>,
    region: &'static str,
    version: u32,
    warnings: u64,
}

impl Crowd {
    /// Waits until the stage's jobs and models are offered, and downloads the models.
    pub async fn gather(stage: &Stage) -> Result<Self> {
        let deployment = stage.deployment();
        let limits = Limits {
            min_k: 10,
            max_delta: 1e-6,
            max_daily_rho: 0.5,
            max_daily_delta: 1e-5,
            ..Limits::default()
        };
        let config = Config::shared(deployment.trust()?, deployment.endorsers()?, limits);
        let front = match deployment.relays()?.pop() {
            Some(relay) => relay,
            None => deployment.fronts()?.remove(0),
        };
        let dialer = Dialer::new(&*deployment.tls()?);
        let prepare = async || {
            let (mut phone, mut line) =
                (Phone::open(config.clone(), MemoryStorage::default())?, dialer.line(&front, TIMEOUT));
            let step = phone.refresh(stage.clock.now())?;
            line.carry(&mut phone, step).await?;
            let mut downloads = BTreeMap::new();
            for hash in phone.models().into_iter().flat_map(|model| model.files.values()) {
                let reply = line.call(Call::Get(format!("/v1/blobs/{hash}"))).await;
                downloads.insert(*hash, reply.and_then(Reply::for_phone).context("a download failed")?);
            }
            Ok((phone, downloads))
        };
        let (first, downloads) = patiently("download the models", prepare).await?;
        Ok(Self(Arc::new(Shared {
            first,
            downloads,
            dialer,
            front,
            clock: stage.clock.clone(),
            accounts: Accounts::of(deployment)?,
            accounts_used: 0.into(),
        })))
    }

    /// Has the phones with these numbers live their day and check in, until each holds a receipt.
    pub async fn check_in(
        &self,
        mut numbers: Range<u32>,
        truth: &mut Truth,
        bar: &ProgressBar,
    ) -> Result<()> {
        let mut under_way = JoinSet::new();
        loop {
            for number in numbers.by_ref().take(AT_ONCE - under_way.len()) {
                let shared = self.0.clone();
                under_way.spawn(async move {
                    let mut life = shared.live(number)?;
                    shared.fetch_tokens(&mut life.phone, shared.accounts_used.fetch_add(1, Relaxed)).await?;
                    match shared.call(&mut life.phone, &shared.front).await? {
                        Outcome::Answered { verdict: Verdict::Saved, .. } => Ok(life),
                        other => bail!("a phone's upload was not saved: {other:?}"),
                    }
                });
            }
            let Some(life) = under_way.join_next().await else { return Ok(()) };
            truth.add(&life??);
            bar.inc(1);
        }
    }

    pub fn needs_tokens(&self) -> bool {
        self.0.accounts.is_some()
    }

    /// Has two phones ask for the same account's tokens, and fails unless the issuer turns the second away.
    pub async fn double_dip(&self) -> Result<()> {
        let (shared, account) = (&self.0, self.0.accounts_used.fetch_add(1, Relaxed));
        shared.fetch_tokens(&mut shared.first.clone(), account).await?;
        let second = shared.fetch_tokens(&mut shared.first.clone(), account).await;
        ensure!(second.is_ok_and(|served| !served), "an account was not refused its second token");
        Ok(())
    }

    /// Sends `count` phones to the cheating `front`, and gives the one reason for which they all refused it.
    pub async fn refuse(&self, front: &str, count: u32) -> Result<&'static str> {
        let mut reasons = BTreeSet::new();
        for number in 0..count {
            let Life { mut phone, .. } = self.0.live(number)?;
            match self.0.call(&mut phone, front).await {
                Err(refusal) if refusal.advice() == Advice::Report => reasons.insert(refusal.code()),
                other => bail!("a phone did not see through the tampered build: {other:?}"),
            };
        }
        ensure!(reasons.len() == 1, "phones refused for several reasons: {reasons:?}");
        reasons.pop_first().context("no phone was asked")
    }
}

impl Shared {
    fn live(&self, number: u32) -> Result<Life> {
        let (mut phone, mut dice) = (self.first.clone(), rand::rng());
        let (region, _) = *REGIONS.choose_weighted(&mut dice, |(_, weight)| *weight)?;
        phone.describe(Columns::default().name("region", region))?;
        phone.name_domains(true)?;
        let version = VERSIONS[number as usize % VERSIONS.len()];
        let model =
            phone.load_model(version, |_, hash| self.downloads.get(hash).map(|file| file.to_vec()))?;
        let classifier = Classifier::from_files(model.files())?;
        let mut warnings = 0;
        for _ in 0..LINKS_A_DAY {
            let link = links::random(&mut dice, SCAM_SHARE);
            if classifier.warns(&link.url).is_some() {
                let likely = if link.is_scam { Action::Blocked } else { Action::Trusted };
                let actions = [likely, likely, likely, Action::Reported, Action::None];
                let columns = Columns::default()
                    .integer("model_version", model.version().into())
                    .domain("link_domain", &link.url);
                phone.record(Warning { columns, action: *actions.choose(&mut dice).unwrap_or(&likely) })?;
                warnings += 1;
            }
        }
        Ok(Life { phone, region, version, warnings })
    }

    /// Gets tokens for today and the coming days, if uploads need them. False if the account has had them already.
    async fn fetch_tokens(&self, phone: &mut Phone<MemoryStorage>, account: u64) -> Result<bool> {
        let Some(accounts) = &self.accounts else { return Ok(true) };
        let deadline = Instant::now() + GIVE_UP_AFTER;
        loop {
            match self.try_for_tokens(phone, accounts, account).await {
                Err(why) if why.advice() == Advice::Retry && Instant::now() < deadline => {
                    sleep(RETRY_AFTER).await
                }
                outcome => return outcome.context("a phone got no token"),
            }
        }
    }

    async fn try_for_tokens(
        &self,
        phone: &mut Phone<MemoryStorage>,
        accounts: &Accounts,
        account: u64,
    ) -> Result<bool, Refusal> {
        let (mut front, mut issuer) =
            (self.dialer.line(&self.front, TIMEOUT), self.dialer.line(&accounts.issuer, TIMEOUT));
        let mut step = phone.fetch_tokens(self.clock.now())?;
        while let Step::Send(requests) = step {
            let mut responses = Vec::new();
            for request in requests {
                let reply = match request.to {
                    Destination::Issuer => {
                        issuer
                            .call(accounts.call(account, request.path, request.body.unwrap_or_default()))
                            .await
                    }
                    _ => front.call(request.into()).await,
                };
                if reply.as_ref().is_some_and(|reply| reply.status == StatusCode::CONFLICT) {
                    return Ok(false);
                }
                responses.push(reply.and_then(Reply::for_phone));
            }
            step = phone.resume(responses)?;
        }
        Ok(true)
    }

    /// Checks in, and again after any accident.
    async fn call(&self, phone: &mut Phone<MemoryStorage>, front: &str) -> Result<Outcome, Refusal> {
        let deadline = Instant::now() + GIVE_UP_AFTER;
        loop {
            let step = phone.check_in(self.clock.now())?;
            match self.dialer.line(front, TIMEOUT).carry(phone, step).await {
                Err(why) if why.advice() == Advice::Retry && Instant::now() < deadline => {
                    sleep(RETRY_AFTER).await
                }
                outcome => return outcome,
            }
        }
    }
}

impl Truth {
    /// What the charted job would release if it added no noise.
    pub fn warnings(&self, region: &'static str, version: u32) -> u64 {
        self.warnings.get(&(region, version)).copied().unwrap_or_default()
    }

    fn add(&mut self, life: &Life) {
        self.phones += 1;
        self.warned += u64::from(life.warnings > 0);
        *self.warnings.entry((life.region, life.version)).or_default() +=
            life.warnings.min(MOST_WARNINGS_COUNTED);
    }
}
