//! The demo's phones: the real library, each check-in on an HTTPS connection of its own. They share only the models and
//! a memory of which signatures have been checked.
//!
//! Each phone begins each day with an unspent privacy meter. A real meter would hold back nearly everything from a phone that
//! was warned this often.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use classifier::Classifier;
use fleet::{
    Accounts,
    https::{Call, Dialer, Line, Reply},
};
use indicatif::ProgressBar;
use phone::{
    Advice, CheckedModel, Config, Destination, Limits, MemoryStorage, Outcome, Phone, Refusal, Step, Verdict,
};
use platform::Clock;
use protocol::{Hash, Slot, Slots};
use tokio::{sync::Mutex, task::JoinSet, time::sleep};
use transport::{Bytes, StatusCode};

use super::{
    app::{App, Truth, VERSIONS},
    stage::{Stage, patiently},
};

const AT_ONCE: u32 = 192;
const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Crowd(Arc<Shared>);

struct Shared {
    config: Config,
    /// Has verified the offer, and has no tokens. It tells when phones can see a new hour.
    scout: Mutex<Phone<MemoryStorage>>,
    /// By number, which is also the number of the phone's account.
    phones: Vec<Mutex<Phone<MemoryStorage>>>,
    app: App,
    /// The files of both models.
    downloads: BTreeMap<Hash, Bytes>,
    dialer: Dialer,
    /// Or the relay, if there is one.
    front: String,
    clock: Clock,
    accounts: Option<Accounts>,
}

/// Connections for fetching tokens. Phones use them in turn, which real ones would not, so that the demo starts sooner.
struct TokenLines<'a> {
    front: Line<'a>,
    issuer: Line<'a>,
}

impl Crowd {
    /// Waits until the stage's jobs and models are offered, and downloads the models.
    pub async fn gather(stage: &Stage, phones: u32, outbreak: Slots) -> Result<Self> {
        let deployment = stage.deployment();
        let config = Config::shared(deployment.trust()?, deployment.endorsers()?, Limits::for_tests());
        let front = match deployment.relays()?.pop() {
            Some(relay) => relay,
            None => deployment.fronts()?.remove(0),
        };
        let dialer = Dialer::new(&*deployment.tls()?);
        let new = Phone::open(config.clone(), MemoryStorage::default())?;
        let prepare = async || {
            let (mut phone, mut line) = (new.clone(), dialer.line(&front, TIMEOUT));
            let step = phone.refresh(stage.clock.now())?;
            line.carry(&mut phone, step).await?;
            let (mut downloads, mut models) = (BTreeMap::new(), BTreeMap::new());
            let manifests =
                Vec::from_iter(phone.models().into_iter().cloned().chain(phone.attached_models()));
            for hash in manifests.iter().flat_map(|model| model.files.values()) {
                let reply = line.call(Call::Get(format!("/v1/blobs/{hash}"))).await;
                downloads.insert(*hash, reply.and_then(Reply::for_phone).context("a download failed")?);
            }
            for version in VERSIONS {
                let model = CheckedModel::load(&manifests, version, |_, hash| {
                    downloads.get(hash).map(|file| file.to_vec())
                })?;
                models.insert(version, Classifier::from_files(model.files())?);
            }
            Ok((phone, models, downloads))
        };
        let (scout, models, downloads) = patiently("download the models", prepare).await?;
        Ok(Self(Arc::new(Shared {
            config,
            scout: scout.into(),
            phones: (0..phones).map(|_| new.clone().into()).collect(),
            app: App::new(models, outbreak)?,
            downloads,
            dialer,
            front,
            clock: stage.clock.clone(),
            accounts: Accounts::of(deployment)?,
        })))
    }

    pub fn size(&self) -> u32 {
        self.0.phones.len() as u32
    }

    /// Waits until a phone that reads the ledger finds that the witnesses' time has reached `slot`.
    pub async fn wait_for(&self, slot: Slot) -> Result<()> {
        let Shared { scout, dialer, front, clock, .. } = &*self.0;
        let look = async || {
            let mut scout = scout.lock().await;
            let step = scout.refresh(clock.now())?;
            dialer.line(front, TIMEOUT).carry(&mut scout, step).await?;
            ensure!(
                scout.checkpoint().is_some_and(|(_, time)| time >= slot.time()),
                "the witnesses' time stands still"
            );
            Ok(())
        };
        patiently("begin the next hour", look).await
    }

    /// Has the phones with these numbers live their day and check in, until each holds a receipt.
    pub async fn check_in(&self, numbers: Range<u32>, bar: &ProgressBar) -> Result<Truth> {
        let (mut workers, mut truth) = (JoinSet::new(), Truth::default());
        for first in numbers.clone().take(AT_ONCE as usize) {
            let (shared, bar) = (self.0.clone(), bar.clone());
            workers.spawn(async move {
                let (mut lines, mut truth) = (None, Truth::default());
                for number in (first..numbers.end).step_by(AT_ONCE as usize) {
                    truth.add(shared.live_and_check_in(number, &mut lines).await?);
                    bar.inc(1);
                }
                anyhow::Ok(truth)
            });
        }
        while let Some(part) = workers.join_next().await {
            truth.add(part??);
        }
        Ok(truth)
    }

    pub fn needs_tokens(&self) -> bool {
        self.0.accounts.is_some()
    }

    /// Has a new phone ask for the first phone's tokens, and fails unless the issuer turns it away.
    pub async fn double_dip(&self) -> Result<()> {
        let mut twin = Phone::open(self.0.config.clone(), MemoryStorage::default())?;
        let second = self.0.fetch_tokens(&mut twin, 0, &mut None).await;
        ensure!(second.is_ok_and(|served| !served), "an account was not refused its second token");
        Ok(())
    }

    /// Sends `count` phones to the cheating `front`, and gives the one reason for which they all refused it.
    pub async fn refuse(&self, front: &str, count: u32) -> Result<&'static str> {
        let mut reasons = BTreeSet::new();
        for number in 0..count {
            let mut phone = Phone::open(self.0.config.clone(), MemoryStorage::default())?;
            self.0.app.live_a_day(&mut phone, number, VERSIONS[0], self.0.clock.now())?;
            match self.0.call(&mut phone, front, Phone::check_in).await {
                Err(refusal) if refusal.advice() == Advice::Report => reasons.insert(refusal.code()),
                other => bail!("a phone did not see through the tampered build: {other:?}"),
            };
        }
        ensure!(reasons.len() == 1, "phones refused for several reasons: {reasons:?}");
        reasons.pop_first().context("no phone was asked")
    }
}

impl Shared {
    async fn live_and_check_in<'a>(
        &'a self,
        number: u32,
        lines: &mut Option<TokenLines<'a>>,
    ) -> Result<Truth> {
        let mut phone = self.phones[number as usize].lock().await;
        ensure!(self.fetch_tokens(&mut phone, number, lines).await?, "the issuer refused a phone its token");
        phone.forget_spending()?;
        let version = self.model_of(&mut phone).await?;
        let truth = self.app.live_a_day(&mut phone, number, version, self.clock.now())?;
        match self.call(&mut phone, &self.front, Phone::check_in).await? {
            Outcome::Answered { verdict: Verdict::Saved, .. } => Ok(truth),
            other => bail!("a phone's upload was not saved: {other:?}"),
        }
    }

    /// Which of the demo's two models `phone` runs. A new one reads the ledger first, as an app does at its first launch.
    async fn model_of(&self, phone: &mut Phone<MemoryStorage>) -> Result<u32> {
        if !phone.knows_an_offer() {
            self.call(phone, &self.front, Phone::refresh).await?;
        }
        let read = |_: &str, hash: &Hash| self.downloads.get(hash).map(|file| file.to_vec());
        let candidate = phone.candidate().and_then(|it| it.load(read)).map(|it| it.version());
        let versions = phone.models().into_iter().map(|it| it.version).chain(candidate);
        Ok(versions.filter(|it| VERSIONS.contains(it)).max().unwrap_or(VERSIONS[0]))
    }

    /// Gets any tokens that are due, if uploads need them. False if the account has had them already.
    async fn fetch_tokens<'a>(
        &'a self,
        phone: &mut Phone<MemoryStorage>,
        account: u32,
        lines: &mut Option<TokenLines<'a>>,
    ) -> Result<bool> {
        let Some(accounts) = &self.accounts else { return Ok(true) };
        let deadline = Instant::now() + GIVE_UP_AFTER;
        loop {
            let line = |address| self.dialer.line(address, TIMEOUT);
            let open = lines.get_or_insert_with(|| TokenLines {
                front: line(&self.front),
                issuer: line(&accounts.issuers[0]),
            });
            match self.try_for_tokens(phone, accounts, account, open).await {
                Err(why) if why.advice() == Advice::Retry && Instant::now() < deadline => {
                    *lines = None;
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
        account: u32,
        TokenLines { front, issuer }: &mut TokenLines<'_>,
    ) -> Result<bool, Refusal> {
        let mut step = phone.fetch_tokens(self.clock.now())?;
        while let Step::Send(requests) = step {
            let mut responses = Vec::new();
            for request in requests {
                let reply = match request.to {
                    Destination::Issuer => {
                        issuer
                            .call(accounts.call(
                                account.into(),
                                request.path,
                                request.body.unwrap_or_default(),
                            ))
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

    /// Checks in or refreshes, and again after any accident.
    async fn call(
        &self,
        phone: &mut Phone<MemoryStorage>,
        front: &str,
        begin: fn(&mut Phone<MemoryStorage>, u64) -> Result<Step, Refusal>,
    ) -> Result<Outcome, Refusal> {
        let deadline = Instant::now() + GIVE_UP_AFTER;
        loop {
            let step = begin(phone, self.clock.now())?;
            match self.dialer.line(front, TIMEOUT).carry(phone, step).await {
                Err(why) if why.advice() == Advice::Retry && Instant::now() < deadline => {
                    sleep(RETRY_AFTER).await
                }
                outcome => return outcome,
            }
        }
    }
}
