//! The way to the issuer, for phones and attackers alike.

use anyhow::Result;
use bytes::Bytes;
use checker::history::{Event, Issued};
use deployment::Deployment;
use http::StatusCode;
use platform::Seed;
use protocol::Day;

use crate::{
    https::{Call, Line, Reply},
    recorder::{Recorder, fingerprint},
};

/// A deployment's issuers, and every account's credential. A phone's account has the phone's number.
pub struct Accounts {
    /// Each as `host:port`. There is at least one, and any will do.
    pub issuers: Vec<String>,
    seed: Seed,
}

impl Accounts {
    /// `None` if uploads need no tokens.
    pub fn of(deployment: &Deployment) -> Result<Option<Self>> {
        let issuers = Some(deployment.issuers()?).filter(|all| !all.is_empty());
        issuers.map(|issuers| Ok(Self { issuers, seed: deployment.accounts_seed()? })).transpose()
    }

    /// A phone's request to the issuer, with the credential that its app would add.
    pub fn call(&self, account: u64, path: String, body: Bytes) -> Call {
        let credential = issuer::credential(&self.seed, format!("account {account}").as_bytes());
        Call::Token { path, credential, body }
    }

    /// Asks once, over a `line` to the issuer, and records any signature that comes.
    pub(crate) async fn ask(
        &self,
        line: &mut Line<'_>,
        account: u64,
        path: String,
        body: Bytes,
        recorder: &Recorder,
    ) -> Option<Reply> {
        let day = day_of(&path)?.0;
        let (request, sent_ms) = (fingerprint(&body), recorder.now_ms());
        let reply = line.call(self.call(account, path, body)).await?;
        if reply.status == StatusCode::OK {
            let (signature, done_ms) = (fingerprint(&reply.body), recorder.now_ms());
            recorder.record(Event::Issued(Issued { account, day, request, signature, sent_ms, done_ms }));
        }
        Some(reply)
    }
}

/// The day that a request to the issuer is for.
pub fn day_of(path: &str) -> Option<Day> {
    path.rsplit('/').next()?.parse().ok().map(Day)
}
