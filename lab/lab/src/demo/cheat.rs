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
    time::Duration,
};

use aggregator_host::HostConfig;
use anyhow::{Context, Result};
use axum::{
    Router,
    extract::Path,
    routing::{get, post},
};
use deployment::{Binaries, Node, Process, Role, Service, read_toml};
use front::api;
use protocol::{
    Catalog, Close, Closing, Entry, GroupId, Hash, Key, LogPosition, Offer, ProvenEntry, Slot, View, decode,
    encode,
    service::{KEYS_PATH, KeyRequest},
};
use tlog::Tree;
use tokio::task::JoinSet;
use transport::{Bytes, Client, Method, Party};

use super::stage::{Stage, patiently};

const NAME: &str = "tampered";
const GROUP: GroupId = GroupId(1);
const TIMEOUT: Duration = Duration::from_secs(10);

/// The tampered aggregator and a front that offers it. Both stop when this is dropped.
pub struct Cheat {
    build: Hash,
    front: String,
    uploads: Arc<AtomicU64>,
    _server: JoinSet<Infallible>,
    _aggregator: Process,
}

impl Cheat {
    pub async fn start(stage: &Stage) -> Result<Self> {
        let aggregator = launch(stage)?;
        let key = ask_for_key(stage, aggregator.node()).await?;
        let certificate = stage.deployment().machine(NAME).chip_evidence()?.certificate;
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
        Ok(Self { build, front, uploads, _server: server, _aggregator: aggregator })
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

/// Runs the tampered binary as a group of one on an honest aggregator's chip.
fn launch(stage: &Stage) -> Result<Process> {
    let (deployment, honest) = (stage.deployment(), first(stage, Role::Aggregator)?);
    let (from, to) = (deployment.machine(&honest.machine), deployment.machine(NAME));
    let ports = stage.cluster.processes().iter().map(|process| process.node().port);
    let port = ports.max().unwrap_or(honest.port) + Role::Aggregator.services().len() as u16;
    let node = Node { name: NAME.into(), machine: NAME.into(), group: Some(GROUP), port, ..honest.clone() };

    let chip: tee_emulator::Config = read_toml(&from.config(node.role))?;
    let host = HostConfig {
        group: GROUP,
        machine: NAME.into(),
        machines: vec![replica::Machine { name: NAME.into(), address: node.address(Service::Peers) }],
        listen_host: node.address(Service::Main),
        listen_peers: node.address(Service::Peers),
        listen_partials: node.address(Service::Partials),
        ..serde_json::from_slice(&fs::read(from.path().join(&chip.host))?)?
    };
    let binary = to.path().join("tally-aggregator");
    fs::create_dir_all(to.path())?;
    fs::copy(from.config(node.role), to.config(node.role))?;
    fs::copy(from.path().join(&chip.trust), to.path().join(&chip.trust))?;
    fs::write(to.path().join(&chip.host), serde_json::to_vec(&host)?)?;
    fs::write(&binary, tampered_binary(stage)?)?;
    let process = Process::new(node, to, Binaries { aggregator: binary, ..Binaries::current()? });
    process.start().map(|()| process)
}

async fn ask_for_key(stage: &Stage, node: &Node) -> Result<Key> {
    let client = Client::holding(stage.deployment().operator_token()?.shown_to(Party::Aggregator));
    let request = KeyRequest { slots: Slot::at(stage.clock.now()).day().slots(), readers: [].into() };
    let ask = async || {
        let (address, body) = (node.address(Service::Main), encode(&request).into());
        Ok(decode(&client.call(Method::POST, &address, KEYS_PATH, body, TIMEOUT).await?.ok()?.body)?)
    };
    patiently("get a key from the tampered build", ask).await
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
