//! What a token costs the real issuer, with a real key, its register and its disk.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use deployment::Role;
use fleet::https::{Call, Dialer};
use futures_util::future::try_join_all;
use protocol::{RSA_BYTES, TOKENS_PATH, TokenRequest};
use transport::StatusCode;

use crate::{Scenario, route::Route, stage::Testbed};

const LASTS: Duration = Duration::from_secs(3);
const CALLERS: usize = 32;

/// CPU microseconds for each token. Every request is a new account's, and arrives as the scenario's check-ins do.
pub(crate) async fn issuer_us(scenario: &Scenario) -> Result<f64> {
    let Testbed { cluster, first, .. } = &Testbed::start(scenario, 0).await?;
    let (deployment, day) = (cluster.deployment(), first.day());
    let issuer = cluster.with_role(Role::Issuer).next().context("the cluster has no issuer")?;
    let key = deployment.ledger()?.directory().await?.issuers.remove(&day).context("today has no key")?;
    let route =
        Route::new(scenario.mode, Dialer::new(&*deployment.tls()?), Vec::from_iter(deployment.issuer()?));
    let (seed, before, end) = (deployment.accounts_seed()?, issuer.usage().cpu, Instant::now() + LASTS);

    let caller = async |_| {
        let mut issued = 0;
        while Instant::now() < end {
            // A blinded message is a random number below the modulus.
            let mut blinded: [u8; RSA_BYTES] = rand::random();
            blinded[0] &= 0x7f;
            let call = Call::Token {
                path: format!("{TOKENS_PATH}/{}", day.0),
                credential: issuer::credential(&seed, &rand::random::<[u8; 16]>()),
                body: TokenRequest { key: key.short_id(), blinded }.bytes().into(),
            };
            let reply = route.call(&mut None, call).await?;
            // These callers keep it full, so it may turn some away. What that costs is charged to the tokens.
            if reply.status == StatusCode::SERVICE_UNAVAILABLE && reply.retry_after.is_some() {
                continue;
            }
            ensure!(reply.status == StatusCode::OK, "the issuer answered {}", reply.status);
            issued += 1;
        }
        Ok(issued)
    };
    let issued: u32 = try_join_all((0..CALLERS).map(caller)).await?.into_iter().sum();
    ensure!(issued > 0, "the issuer refused every request");
    Ok((issuer.usage().cpu - before).as_secs_f64() * 1e6 / f64::from(issued))
}
