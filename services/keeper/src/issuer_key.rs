//! Learns the issuers' key, from an issuer or from a peer. Without it a keeper could not check their votes, and so could not catch up
//! from peers that hold any. It is stored before it is used, so such a peer can always give it.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use axum::{Router, body::Body, extract::State, routing::get};
use platform::replace_file;
use register::{Owner, Server, Status};
use tlog::VerifierKey;
use tokio::{task::spawn_blocking, time::sleep};
use transport::{Problem, read_body};
use witness_client::{IssuerCertificate, KeeperSetup, NO_ISSUER, Shelf};

use crate::BODY_TIMEOUT;

const FILE: &str = "issuer-key";
const MAX_BYTES: usize = 256;
const ASK_EVERY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct IssuerKey {
    log: VerifierKey,
    path: PathBuf,
    registers: Server,
    known: OnceLock<IssuerCertificate>,
}

impl IssuerKey {
    /// It blocks. A file that is damaged is as good as none.
    pub fn open(setup: &KeeperSetup, registers: Server) -> Arc<Self> {
        let key =
            Self { log: setup.log.clone(), path: setup.folder.join(FILE), registers, known: OnceLock::new() };
        if let Some(certificate) =
            IssuerCertificate::decode(&fs::read(&key.path).unwrap_or_default(), &key.log)
        {
            key.admit(certificate);
        }
        key.into()
    }

    pub fn certificate(&self) -> Option<&IssuerCertificate> {
        self.known.get()
    }

    pub fn routes(self: Arc<Self>) -> Router {
        Router::new().route("/v1/issuer-key", get(show).put(take)).with_state(self)
    }

    /// Asks `peer` for as long as this keeper lacks the key and is catching up.
    pub async fn learn_from(self: Arc<Self>, peer: Shelf) {
        while self.certificate().is_none() {
            if self.registers.status() == Status::Ready {
                sleep(LOOK_EVERY).await;
                continue;
            }
            if let Some(certificate) = peer.certificate().await.ok().filter(|it| it.is_signed_by(&self.log)) {
                _ = self.store(certificate).await;
            }
            sleep(ASK_EVERY).await;
        }
    }

    async fn store(&self, certificate: IssuerCertificate) -> Result<()> {
        if self.certificate().is_none() {
            let path = self.path.clone();
            spawn_blocking(move || replace_file(path, &certificate.encode())).await??;
            self.admit(certificate);
        }
        Ok(())
    }

    fn admit(&self, certificate: IssuerCertificate) {
        self.registers.admit(Owner::Issuer, certificate.key.into());
        _ = self.known.set(certificate);
    }
}

async fn show(State(key): State<Arc<IssuerKey>>) -> Result<Vec<u8>, Problem> {
    let certificate = key.certificate().map(IssuerCertificate::encode);
    certificate.ok_or_else(|| Problem::not_found(NO_ISSUER, "no issuer has called this keeper"))
}

async fn take(State(key): State<Arc<IssuerKey>>, body: Body) -> Result<(), Problem> {
    let certificate =
        IssuerCertificate::decode(&read_body(body, MAX_BYTES, BODY_TIMEOUT).await?, &key.log)
            .ok_or_else(|| Problem::bad_request("malformed", "this keeper's log has not signed that key"))?;
    key.store(certificate).await.map_err(|_| Problem::unavailable("disk", "this keeper cannot use its disk"))
}
