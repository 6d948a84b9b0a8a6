//! Many quick phones like a fixture's own. Each sends one upload, however often it must try, so that the sum is known.

use anyhow::{Result, bail};
use deployment::Deployment;
use futures_util::{StreamExt, stream};
use phone::{Columns, Config, Destination, Limits, MemoryStorage, Outcome, Phone, Step, Verdict, Warning};
use tokio::sync::Mutex;
use transport::{Client, Method};

use super::fixture::Fixture;
use crate::{running::persist, site::PATIENCE};

const AT_ONCE: usize = 8;

/// Returns when each of these new accounts has been told `saved`.
pub async fn check_in(old: &Fixture, accounts: impl Iterator<Item = String>) {
    let deployment = &old.site.deployment();
    let config =
        &Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
    let one = async |account: String| {
        let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
        phone.describe(Columns::default().name("region", "PT")).unwrap();
        phone.record(Warning::new(Columns::default())).unwrap();
        let phone = Mutex::new(phone);
        persist(async || {
            let phone = &mut *phone.lock().await;
            let step = phone.fetch_tokens(old.now())?;
            carry(deployment, &account, phone, step).await?;
            let step = phone.check_in(old.now())?;
            match carry(deployment, &account, phone, step).await? {
                Outcome::Answered { verdict: Verdict::Saved, .. } => Ok(()),
                outcome => bail!("{outcome:?}"),
            }
        })
        .await;
    };
    stream::iter(accounts).for_each_concurrent(AT_ONCE, one).await;
}

async fn carry(
    deployment: &Deployment,
    account: &str,
    phone: &mut Phone<MemoryStorage>,
    mut step: Step,
) -> Result<Outcome> {
    let https = Client::tls(deployment.tls()?);
    let relay = (https.clone(), deployment.relays()?.remove(0));
    let issuer = (https.with_token(deployment.credential(account)?), deployment.issuer()?.unwrap());
    loop {
        let requests = match step {
            Step::Send(requests) => requests,
            Step::Done(outcome) => return Ok(outcome),
        };
        let mut answers = Vec::new();
        for request in requests {
            let (client, address) = if request.to == Destination::Issuer { &issuer } else { &relay };
            let method = if request.body.is_some() { Method::POST } else { Method::GET };
            let call =
                client.call(method, address, &request.path, request.body.unwrap_or_default(), PATIENCE);
            answers.push(call.await.ok().and_then(|answer| Some(answer.ok().ok()?.body)));
        }
        step = phone.resume(answers)?;
    }
}
