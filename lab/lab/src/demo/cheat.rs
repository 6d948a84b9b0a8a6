//! An operator who wants uploads sent to a build of his own.
//!
//! All that he shows is genuine: the chip, its quote, the ledger's entries for the build, the key and the offer, and
//! the witnesses' signatures over them. The one thing missing is the endorsers' word for the build.

use std::{
    convert::Infallible,
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use aggregator::Request;
use anyhow::{Context, Result};
use axum::{
    Router,
    extract::Path,
    routing::{get, post},
};
use deployment::{MachineFolder, Node, Process, Role, read_toml};
use enclave_host::KeyringFile;
use front::api;
use protocol::{
    Catalog, Close, Closing, Entry, GroupId, Hash, Key, KeyTerms, LogPosition, Offer, ProvenEntry, Slot,
    View, encode,
};
use tlog::Tree;
use tokio::task::{JoinSet, spawn_blocking};
use transport::Bytes;

use super::stage::{Stage, patiently};

const GROUP: GroupId = GroupId(1);

/// A front that offers the tampered aggregator's key. It stops when this is dropped.
pub struct Cheat {
    build: Hash,
    front: String,
    uploads: Arc<AtomicU64>,
    _server: JoinSet<Infallible>,
}

impl Cheat {
    pub async fn start(stage: &Stage) -> Result<Self> {
        let machine = stage.deployment().machine(&first(stage, Role::Aggregator)?.machine);
        let key = draw_key(stage, &machine).await?;
        let certificate = machine.chip_evidence()?.certificate;
        let build = key.clone().check(&stage.deployment().trust()?, Some(&certificate))?.build();
        let chip = key.chip;
        let offer = log_offer(stage, key, publish(stage).await?).await?;
        let (view, tree) = patiently("prove the offer", async || prove(stage, &offer, chip).await).await?;

        let uploads = Arc::new(AtomicU64::new(0));
        let counter = uploads.clone();
        let view_since = move |since| View {
            consistency: tree.consistency(since, tree.size()).unwrap_or_default(),
            ..view.clone()
        };
        let router = Router::new()
            .route("/v1/view/{since}", get(async move |Path(since): Path<u64>| encode(&view_since(since))))
            .fallback(post(async move || _ = counter.fetch_add(1, Relaxed)));
        let honest = first(stage, Role::Front)?;
        let certificates = stage.deployment().front_certificates(&honest.machine)?;
        let listener = transport::listen(&format!("{}:0", honest.host)).await?;
        let (front, mut server) = (listener.local_addr()?.to_string(), JoinSet::new());
        let tls = serving::server_config(certificates, rustls::crypto::aws_lc_rs::default_provider())?;
        server.spawn(transport::serve_tls(listener, Arc::new(tls), router));
        Ok(Self { build, front, uploads, _server: server })
    }

    /// What the chip's quote says that it runs.
    pub fn build(&self) -> Hash {
        self.build
    }

    /// Where phones are sent.
    pub fn front(&self) -> &str {
        &self.front
    }

    /// How many uploads have come.
    pub fn uploads(&self) -> u64 {
        self.uploads.load(Relaxed)
    }
}

/// The honest binary with one more byte.
fn tampered_binary(stage: &Stage) -> Result<Vec<u8>> {
    Ok([stage.binary()?, b"!".into()].concat())
}

/// Stores and logs the tampered build, and returns the id of its entry. The endorsers are not asked, and would refuse.
async fn publish(stage: &Stage) -> Result<Hash> {
    let (api, binary) = (stage.deployment().api(api::Role::Publisher)?, Bytes::from(tampered_binary(stage)?));
    let publish = async || Ok(api.publish_build(binary.clone(), "demo").await?.id);
    patiently("publish the tampered build", publish).await
}

/// Runs the tampered binary on the chip of the `honest` machine, and has it draw and quote a key for today.
async fn draw_key(stage: &Stage, honest: &MachineFolder) -> Result<Key> {
    let (folder, chip) =
        (tempfile::tempdir()?, read_toml::<tee_emulator::Config>(&honest.config(Role::Aggregator))?);
    let (binary, trust) = (folder.path().join("tally-aggregator"), honest.path().join(&chip.trust));
    fs::write(&binary, tampered_binary(stage)?)?;
    let (_process, socket) = tee_emulator::launch(&tee_emulator::Config { binary, trust, ..chip })?;
    let keyring = folder.path().join("keyring");
    let (enclave, _) =
        spawn_blocking(move || KeyringFile::start_enclave(&keyring, socket, Vec::new())).await??;
    let slots = Slot::at(stage.clock.now()).day().slots();
    let KeyTerms { public, .. } =
        enclave.call(Request::GenerateShardKey { shard: GROUP, slots, readers: [].into() }).await?;
    Ok(enclave.call(Request::QuoteKey(public)).await?)
}

/// Logs the current offer again, with `key` and the entry `build` in place of the honest ones.
async fn log_offer(stage: &Stage, key: Key, build: Hash) -> Result<Offer> {
    let (trust, ledger) = (Arc::new(stage.deployment().trust()?), stage.deployment().ledger()?);
    let read = async || Ok(ledger.follow(LogPosition::default(), &trust.ledger).await?.0);
    let mut catalog = Catalog::new(trust.clone());
    catalog.advance(patiently("read the ledger", read).await?);
    let honest = catalog.current_offer(Slot::at(catalog.position().time())).context("there is no offer")?;
    // Phones never read this. It keeps the day's releases from waiting for his group, which will be gone.
    let unused = Close { key: key.terms.public, slots: key.terms.slots, closing: Closing::Unused };
    let key = Entry::Key(key);
    let offer = Offer { builds: vec![build], keys: vec![key.id().into()], ..honest.offer().clone() };
    // The honest offer follows at once, so that only his own front shows his.
    let honest = Offer { serial: catalog.offer_count() + 1, ..honest.offer().clone() };
    let entries = [key, Entry::Close(unused), Entry::Offer(offer.clone()), Entry::Offer(honest)];
    patiently("log the tampered build's key", async || Ok(ledger.append(&entries).await?)).await?;
    Ok(offer)
}

/// A view of `offer`, whose key `chip` quoted, that lacks only its consistency proof, and the tree from which to make one.
async fn prove(stage: &Stage, offer: &Offer, chip: Hash) -> Result<(View, Tree)> {
    let (trust, ledger) = (stage.deployment().trust()?, stage.deployment().ledger()?);
    let (log, witnessed) = ledger.follow(LogPosition::default(), &trust.ledger).await?;
    let tree: Tree = log.entries().iter().map(|entry| Hash::leaf(entry)).collect();
    let proven = |id: &Hash| {
        let (index, entry) = (0..).zip(log.entries()).find(|(_, entry)| Hash::leaf(entry) == *id)?;
        Some(ProvenEntry { index, entry: entry.clone(), proof: tree.inclusion(index, tree.size())? })
    };
    let view = View {
        checkpoint: witnessed.note().to_owned(),
        consistency: Vec::new(),
        offer: proven(&Entry::Offer(offer.clone()).id()).context("it is not witnessed yet")?,
        entries: offer.named().chain([&chip]).filter_map(proven).collect(),
    };
    Ok((view, tree))
}

fn first(stage: &Stage, role: Role) -> Result<&Node> {
    stage.cluster.with_role(role).next().map(Process::node).with_context(|| format!("there is no {role}"))
}
