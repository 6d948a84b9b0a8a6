//! A site's cluster, run from the test itself, and a go-between that can lie about what it serves.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fmt::Debug,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::ensure;
use axum::{Router, http::Uri, routing::get};
use deployment::{Cluster, Options, Shape, Topology};
use ledger_client::Visibility;
use protocol::{Entry, Hash, Model};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use transport::{Bytes, Client, Method, StatusCode};

use crate::site::{PATIENCE, Site};

/// The one file of every model that [`grow`] logs.
pub const WEIGHTS: &[u8] = b"weights";

/// Passes on `GET` requests, and no others.
pub struct GoBetween {
    pub address: String,
    lies: Arc<Mutex<BTreeMap<String, (StatusCode, Bytes)>>>,
    _server: JoinSet<Infallible>,
}

impl GoBetween {
    pub async fn start(client: Client, upstream: String) -> Self {
        let lies = Arc::<Mutex<BTreeMap<String, (StatusCode, Bytes)>>>::default();
        let told = lies.clone();
        let answer = async move |uri: Uri| {
            let lie = told.lock().unwrap().get(uri.path()).cloned();
            let truth = client.call(Method::GET, &upstream, uri.path(), Bytes::new(), PATIENCE).await;
            lie.unwrap_or(truth.map_or((StatusCode::BAD_GATEWAY, Bytes::new()), |it| (it.status, it.body)))
        };
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let (address, mut server) = (listener.local_addr().unwrap().to_string(), JoinSet::new());
        server.spawn(transport::serve(listener, Router::new().fallback(get(answer))));
        Self { address, lies, _server: server }
    }

    pub fn lie(&self, path: &str, status: StatusCode, body: impl Into<Bytes>) {
        self.lies.lock().unwrap().insert(path.to_owned(), (status, body.into()));
    }

    pub fn stop_lying(&self) {
        self.lies.lock().unwrap().clear();
    }
}

pub fn topology(site: &Site) -> Topology {
    Topology::local(Shape::default(), &site.loopback.address())
}

/// Makes the site's deployment, and brings it to where phones are offered a key.
pub async fn start(site: &Site, options: Options<'_>) -> Cluster {
    site.init(&topology(site), options);
    let cluster = site.start_cluster();
    open(&cluster).await;
    cluster
}

/// Logs the build, as soon as the cluster will take it, and waits for an offer.
pub async fn open(cluster: &Cluster) {
    persist(async || cluster.publish_build("abc123").await).await;
    cluster.wait_for_offer(PATIENCE).await.unwrap();
}

/// Waits, from any thread, until every server is ready, and today's and tomorrow's offers have reached the fronts.
pub fn until_started(cluster: &Cluster) {
    let wait = async {
        cluster.wait_for_offer(PATIENCE).await?;
        cluster.wait_until_ready(PATIENCE).await?;
        cluster.wait_until_planned(PATIENCE).await
    };
    let wait = || tokio::runtime::Runtime::new()?.block_on(wait);
    std::thread::scope(|scope| scope.spawn(wait).join()).unwrap().unwrap();
}

/// Logs a model of each version.
pub async fn grow(site: &Site, versions: Range<u32>) {
    let ledger = site.deployment().ledger().unwrap();
    let weights = persist(async || ledger.put_blob(Visibility::Public, WEIGHTS.into()).await).await;
    let model = |version| Entry::Model(Model { version, files: [("weights".to_owned(), weights)].into() });
    log(site, &versions.map(model).collect::<Vec<_>>()).await;
}

/// Logs `entries` as only the operator can, and waits until the front serves them.
pub async fn log(site: &Site, entries: &[Entry]) {
    let (ledger, last) = (site.deployment().ledger().unwrap(), entries.last().unwrap().id());
    persist(async || ledger.append(entries).await).await;
    persist(async || fetch(site, &format!("/v1/entry/{last}/{}", size(site).await?)).await).await;
}

/// Waits until the front's offer names the entry `id`.
pub async fn wait_until_offered(site: &Site, id: Hash) {
    persist(async || {
        let view: protocol::View = protocol::decode(&fetch(site, "/v1/view/0").await?)?;
        ensure!(view.offer.entry.windows(id.0.len()).any(|named| named == id.0), "it is not offered");
        Ok(())
    })
    .await;
}

pub fn to_front(site: &Site) -> (Client, String) {
    (Client::tls(site.deployment().tls().unwrap()), site.deployment().fronts().unwrap().remove(0))
}

pub async fn fetch(site: &Site, path: &str) -> anyhow::Result<Bytes> {
    let (client, front) = to_front(site);
    Ok(client.call(Method::GET, &front, path, Bytes::new(), PATIENCE).await?.ok()?.body)
}

pub async fn persist<T, E: Debug>(attempt: impl AsyncFn() -> Result<T, E>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(why) => assert!(Instant::now() < deadline, "it never happened: {why:?}"),
        }
        sleep(Duration::from_millis(100)).await;
    }
}

async fn size(site: &Site) -> anyhow::Result<u64> {
    let note = fetch(site, "/log/checkpoint").await?;
    Ok(str::from_utf8(&note)?.lines().nth(1).unwrap().parse()?)
}
