//! Phones that use the whole default deployment: each is new, fetches its token, and checks in through the relay.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, bail};
use deployment::Deployment;
use phone::{Columns, Config, Destination, Limits, MemoryStorage, Outcome, Phone, Step, Verdict, Warning};
use protocol::Slot;
use transport::{Client, Method};

const TIMEOUT: Duration = Duration::from_secs(10);

pub struct Newcomers {
    deployment: Deployment,
    config: Config,
    accounts: AtomicU64,
}

impl Newcomers {
    pub fn of(deployment: Deployment) -> Self {
        let config =
            Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
        Self { deployment, config, accounts: 0.into() }
    }

    /// One phone, which was warned once about `site`, tries once to have that saved.
    pub async fn check_in(&self, site: &str, now: u64) -> Result<()> {
        self.check_in_by(0, site, now).await.map(drop)
    }

    /// The same, by the relay with that index. Returns the upload's slot.
    pub async fn check_in_by(&self, relay: usize, site: &str, now: u64) -> Result<Slot> {
        let mut phone = Phone::open(self.config.clone(), MemoryStorage::default())?;
        phone.record(Warning::new(Columns::default().name("site", site)))?;
        let https = Client::tls(self.deployment.tls()?);
        let step = phone.fetch_tokens(now)?;
        self.carry(&https, relay, &mut phone, step).await?;
        let step = phone.check_in(now)?;
        match self.carry(&https, relay, &mut phone, step).await? {
            Outcome::Answered { verdict: Verdict::Saved, slot } => Ok(slot),
            outcome => bail!("{outcome:?}"),
        }
    }

    async fn carry(
        &self,
        https: &Client,
        relay: usize,
        phone: &mut Phone<MemoryStorage>,
        mut step: Step,
    ) -> Result<Outcome> {
        let credential = self.deployment.credential(&self.accounts.fetch_add(1, Relaxed).to_string())?;
        let relay = (https.clone(), self.deployment.relays()?.remove(relay));
        let issuer = (https.clone().with_token(credential), self.deployment.issuer()?.unwrap());
        loop {
            let requests = match step {
                Step::Send(requests) => requests,
                Step::Done(outcome) => return Ok(outcome),
            };
            let mut answers = Vec::new();
            for request in requests {
                let (client, address) = if request.to == Destination::Issuer { &issuer } else { &relay };
                let method = if request.body.is_some() { Method::POST } else { Method::GET };
                let answer =
                    client.call(method, address, &request.path, request.body.unwrap_or_default(), TIMEOUT);
                answers.push(Some(answer.await?.ok()?.body));
            }
            step = phone.resume(answers)?;
        }
    }
}
