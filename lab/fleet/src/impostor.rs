//! A front that lies about the ledger. It has all that the operator has: a front's certificate, the log's key and
//! a genuine chip. It has no witness's key.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use attest::Identity;
use bytes::Bytes;
use deployment::{Deployment, Role, read_toml};
use http::{Method, Request, Response, StatusCode};
use http_body_util::Full;
use hyper::service::service_fn;
use protocol::{
    Build, CheckedOffer, Entry, GroupId, Hash, Key, KeyTerms, Offer, ProvenEntry, UploadSecret, View, encode,
};
use rustls::crypto::aws_lc_rs::default_provider;
use serde::de::DeserializeOwned;
use tee_emulator::Chip;
use tlog::{Checkpoint, Signer};
use tokio::task::JoinHandle;
use transport::{Limits, RequestBody, read_body};

use crate::{https::Call, prepare::persist, world::World};

/// What an impostor tells phones.
#[derive(Clone, Copy)]
pub enum Lie {
    /// The ledger as it was this long ago.
    Stale(Duration),
    /// A ledger that goes on to offer another binary's key, signed by the log alone.
    Fork,
    /// The true checkpoint, with an offer of another binary's key that is not in it.
    UnloggedBuild,
    /// The true ledger, in which he has logged another binary, its key and an offer of it. No endorser has signed for it.
    UnendorsedBuild,
}

/// Answers a share of phones' attempts until it is dropped.
pub struct Impostor {
    world: Arc<World>,
    address: String,
    server: JoinHandle<Infallible>,
}

struct Liar {
    world: Arc<World>,
    lie: Lie,
    log: Signer,
    chip: Chip,
    /// The id of the offer that he has really logged, if he has.
    logged_offer: Option<Hash>,
}

impl Impostor {
    /// Starts one.
    pub async fn start(world: &Arc<World>, lie: Lie, share: f64) -> Result<Self> {
        let front = machine_of(&world.deployment, Role::Front)?;
        let tls = serving::server_config(world.deployment.front_certificates(&front)?, default_provider())?;
        let ledger: ledger::Config = config_of(&world.deployment, Role::Ledger)?;
        let log = Signer::log(world.trust.ledger.log.name(), ledger.log_seed.bytes());
        let chip = config_of::<tee_emulator::Config>(&world.deployment, Role::Aggregator)?.chip;

        let mut liar = Liar { world: world.clone(), lie, log, chip, logged_offer: None };
        if let Lie::UnendorsedBuild = lie {
            liar.logged_offer = Some(persist("log an unendorsed build", || liar.log_forgery()).await?);
        }
        let liar = Arc::new(liar);
        let service = service_fn(move |request| {
            let liar = liar.clone();
            async move {
                let (status, body) =
                    liar.answer(request).await.unwrap_or((StatusCode::SERVICE_UNAVAILABLE, Bytes::new()));
                Response::builder().status(status).body(Full::new(body))
            }
        });
        let listener = transport::listen("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let server =
            tokio::spawn(transport::serve_tls_service(listener, Arc::new(tls), service, Limits::default()));
        world.detours.lock().unwrap().push((address.clone(), share));
        Ok(Self { world: world.clone(), address, server })
    }
}

impl Drop for Impostor {
    fn drop(&mut self) {
        self.world.detours.lock().unwrap().retain(|(address, _)| *address != self.address);
        self.server.abort();
    }
}

impl Liar {
    /// Everything but a view is passed on to a true front.
    async fn answer(&self, request: Request<RequestBody>) -> Option<(StatusCode, Bytes)> {
        let path = request.uri().path().to_owned();
        if let Some(since) = path.strip_prefix("/v1/view/") {
            return Some((StatusCode::OK, encode(&self.view(since.parse().ok()?)?).into()));
        }
        let call = match *request.method() {
            Method::POST => {
                let body =
                    read_body(request.into_body(), ohttp_codec::MAX_REQUEST_BYTES, Duration::from_secs(60))
                        .await
                        .ok()?;
                if path == ohttp_codec::PATH { Call::encapsulated(body) } else { Call::upload(body) }
            }
            _ => Call::Get(path),
        };
        let reply = self.world.line(rand::random::<u32>() as usize).call(call).await?;
        Some((reply.status, reply.body))
    }

    fn view(&self, since: u64) -> Option<View> {
        let mirror = self.world.mirror.borrow();
        let (note, offer) =
            mirror.as_it_was(if let Lie::Stale(age) = self.lie { age } else { Duration::ZERO })?;
        let (mut checkpoint, mut size, mut tree) =
            (note.note().to_owned(), note.checkpoint().size, mirror.tree.clone());
        let true_offer = mirror.proven(&offer.id(), &tree, size)?;
        let mut forged = match self.lie {
            Lie::Stale(_) => Vec::new(),
            Lie::UnendorsedBuild => vec![mirror.proven(&self.logged_offer?, &tree, size)?],
            // With no proof of their own, they borrow one.
            Lie::UnloggedBuild => self
                .forge(offer)
                .map(|entry| ProvenEntry { entry: encode(&entry).into(), ..true_offer.clone() })
                .into(),
            Lie::Fork => {
                let (entries, first) = (self.forge(offer).map(|entry| Bytes::from(encode(&entry))), size);
                entries.iter().for_each(|entry| tree.push(Hash::leaf(entry)));
                size = tree.size();
                checkpoint =
                    self.log.sign(&Checkpoint { size, root: tree.root(size)?, ..note.checkpoint().clone() });
                let proven =
                    |(entry, index)| Some(ProvenEntry { index, entry, proof: tree.inclusion(index, size)? });
                entries.into_iter().zip(first..).map(proven).collect::<Option<_>>()?
            }
        };
        let named = offer.offer().named();
        let offer = forged.pop().unwrap_or(true_offer);
        let entries = named.filter_map(|id| mirror.proven(id, &tree, size)).chain(forged).collect();
        Some(View {
            checkpoint,
            consistency: tree.consistency(since, size).unwrap_or_default(),
            offer,
            entries,
        })
    }

    /// Logs the forgery, and the true offer again behind it, so that honest fronts never show his. Returns its id.
    async fn log_forgery(&self) -> Result<Hash> {
        let offer =
            self.world.mirror.borrow().as_it_was(Duration::ZERO).context("there is no offer")?.1.clone();
        let [build, key, forged] = self.forge(&offer);
        let (id, again) =
            (forged.id(), Offer { serial: u64::MAX - offer.offer().serial, ..offer.offer().clone() });
        self.world.deployment.ledger()?.append(&[build, key, forged, Entry::Offer(again)]).await?;
        Ok(id)
    }

    /// Another binary, a key that a genuine chip says it holds, and last an offer of that key alone.
    /// The offer has no jobs, so that no release waits for that key.
    fn forge(&self, offer: &CheckedOffer) -> [Entry; 3] {
        let measurement = Hash::of(b"an aggregator that keeps what it is sent");
        let build = Entry::Build(Build { measurement, commit: "unknown".into(), compilers: Vec::new() });
        let secret = UploadSecret::new(&measurement.0);
        let terms = KeyTerms {
            public: secret.public(),
            ml_kem: secret.ml_kem(),
            group: GroupId(u32::MAX),
            readers: [measurement].into(),
            ..KeyTerms::clone(&offer.keys()[0])
        };
        let quote =
            self.chip.quote(Identity { measurement, trust: self.world.trust.digest() }, &terms.digest());
        let key = Entry::Key(Key::new(terms, quote));
        let offer = Entry::Offer(Offer {
            builds: vec![build.id()],
            keys: vec![key.id().into()],
            jobs: Vec::new(),
            ..offer.offer().clone()
        });
        [build, key, offer]
    }
}

fn config_of<T: DeserializeOwned>(deployment: &Deployment, role: Role) -> Result<T> {
    read_toml(&deployment.machine(&machine_of(deployment, role)?).config(role))
}

fn machine_of(deployment: &Deployment, role: Role) -> Result<String> {
    let node = deployment.topology()?.nodes().into_iter().find(|node| node.role == role);
    Ok(node.with_context(|| format!("there is no {role}"))?.machine)
}
