//! The issuer's part of a phone's day.
//!
//! Uploads carry tokens from the [`mint`](crate::mint), because real ones would take the load generator longer to blind
//! than all the rest. So the fetches that those tokens stand for go to the issuer of a second deployment. It has a real
//! key, register and disk, and it shares the servers' cores while the load runs.

use std::time::Duration;

use anyhow::{Context, Result};
use deployment::{Process, Role};
use fleet::https::Call;
use platform::Seed;
use protocol::{Day, RSA_BYTES, RunLength, TOKENS_PATH, TokenRequest};

use crate::{Scenario, route::Route, stage::Testbed};

/// A phone fetches one token for each run of days, and checks in on each of those days.
pub(crate) const FETCHES_PER_CHECK_IN: f64 = 1.0 / RunLength::DEFAULT.days() as f64;

/// A real issuer, ready to sign.
pub(crate) struct Issuing {
    testbed: Testbed,
    short_key_id: u8,
}

/// One thread's way to ask it.
pub(crate) struct Fetcher {
    pub route: Route,
    run: Day,
    short_key_id: u8,
    accounts_seed: Seed,
}

impl Issuing {
    pub async fn start(scenario: &Scenario) -> Result<Self> {
        let testbed = Testbed::start(&Scenario { groups: 1, fronts: 1, ..scenario.clone() }, 0).await?;
        let cluster = &testbed.cluster;
        let mut keys = cluster.deployment().configuration().await?.document.issuer.unwrap_or_default().keys;
        let key = keys
            .remove(&RunLength::DEFAULT.run_of(testbed.first.day()))
            .context("the issuer has no key for today")?;
        // The issuer needs only its ledger, which is not the one being measured and so leaves the servers' cores.
        for process in cluster.processes() {
            match process.node().role {
                Role::Issuer => {}
                Role::Ledger | Role::Witness => {
                    process.pin(&scenario.cores.phones)?;
                    process.restart()?;
                }
                _ => process.kill(),
            }
        }
        Ok(Self { short_key_id: key.short_id(), testbed })
    }

    pub fn fetcher(&self, scenario: &Scenario) -> Result<Fetcher> {
        let deployment = self.testbed.cluster.deployment();
        let addresses = Vec::from_iter(deployment.issuer()?);
        Ok(Fetcher {
            route: Route::new(scenario.mode, scenario.tls.dialer(deployment)?, addresses),
            run: RunLength::DEFAULT.run_of(self.testbed.first.day()),
            short_key_id: self.short_key_id,
            accounts_seed: deployment.accounts_seed()?,
        })
    }

    /// The CPU time that the issuer has used so far.
    pub fn cpu(&self) -> Duration {
        self.process().usage().cpu
    }

    fn process(&self) -> &Process {
        self.testbed.cluster.with_role(Role::Issuer).next().expect("tokens are on")
    }
}

impl Fetcher {
    /// A new account's request for a token.
    pub fn request(&self) -> Call {
        // A blinded message is a random number below the modulus.
        let mut blinded: [u8; RSA_BYTES] = rand::random();
        blinded[0] &= 0x7f;
        Call::Token {
            path: format!("{TOKENS_PATH}/{}", self.run.0),
            credential: issuer::credential(&self.accounts_seed, &rand::random::<[u8; 16]>()),
            body: TokenRequest { key: self.short_key_id, blinded }.bytes().into(),
        }
    }
}
