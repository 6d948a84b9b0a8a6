//! The issuer's part of a phone's day.
//!
//! Uploads carry tokens from the [`mint`](crate::mint), because real ones would take the load generator longer to blind
//! than all the rest. So the load falls on the last days of a run, which has the mint's key, and the fetches that those
//! tokens stand for ask the deployment's own issuer for the next run's.

use anyhow::{Context, Result};
use bytes::Bytes;
use deployment::Deployment;
use fleet::https::Call;
use platform::Seed;
use protocol::{Day, RSA_BYTES, TOKENS_PATH, TokenRequest};

use crate::{Scenario, collection::patiently, route::Route};

/// A real issuer, ready to sign.
pub(crate) struct Issuing {
    deployment: Deployment,
    pub run: Day,
    short_key_id: u8,
}

/// One thread's way to ask it.
pub(crate) struct Fetcher {
    pub route: Route,
    pub per_check_in: f64,
    run: Day,
    short_key_id: u8,
    accounts_seed: Seed,
}

impl Issuing {
    /// Waits until the issuer of `deployment` has published its key for `run`.
    pub async fn of(deployment: &Deployment, run: Day) -> Result<Self> {
        let key = async || deployment.configuration().await.ok()?.document.issuer?.keys.remove(&run);
        let short_key_id = patiently("the issuer's key", key).await?.short_id();
        Ok(Self { deployment: deployment.clone(), run, short_key_id })
    }

    pub fn fetcher(&self, scenario: &Scenario) -> Result<Fetcher> {
        let deployment = &self.deployment;
        let addresses = vec![deployment.issuer()?.context("there is no issuer")?];
        Ok(Fetcher {
            route: Route::new(scenario.mode, scenario.tls.dialer(deployment)?, addresses),
            per_check_in: scenario.fetches_per_check_in(),
            run: self.run,
            short_key_id: self.short_key_id,
            accounts_seed: deployment.accounts_seed()?,
        })
    }
}

impl Fetcher {
    /// A new account's request for a token.
    pub fn request(&self) -> Call {
        // A blinded message is a random number below the modulus.
        let mut blinded: [u8; RSA_BYTES] = rand::random();
        blinded[0] &= 0x7f;
        self.request_with(TokenRequest { key: self.short_key_id, blinded }.bytes().into())
    }

    /// The same, with a whole phone's `body`.
    pub fn request_with(&self, body: Bytes) -> Call {
        let credential = issuer::credential(&self.accounts_seed, &rand::random::<[u8; 16]>());
        Call::Token { path: self.path(), credential, body }
    }

    /// It names the run that the issuer signs for.
    pub fn path(&self) -> String {
        format!("{TOKENS_PATH}/{}", self.run.0)
    }
}
