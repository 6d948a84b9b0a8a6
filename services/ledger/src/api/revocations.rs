//! Shutting a token out before that can be logged, and telling every server which tokens are revoked.
//!
//! Revocations only accumulate, so they need no order, and no quorum. Each replica keeps the operator's word on its own disk,
//! and logs it once the keepers are back.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use axum::{
    Router,
    body::Body,
    extract::{self, Path},
    http::header::AUTHORIZATION,
    routing::get,
};
use bytes::Bytes;
use ledger_client::{REVOCATIONS_PATH, REVOCATIONS_TIMEOUT, heed_revocations};
use platform::{read_if_present, replace_file};
use protocol::{Entry, Hash, Withdrawal, decode, encode};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use transport::{HeaderMap, Method, Problem, Revoked, shown_bearer};

use super::configuring::{self, Settings};
use crate::{
    Config,
    log::{local::LocalLog, state::Command},
    peers::{self, Peer},
};

const FILE: &str = "revocations";
const LOG_EVERY: Duration = Duration::from_secs(1);

type Shared = extract::State<Arc<Orders>>;

/// What the operator has told this replica to shut out.
pub(crate) struct Orders {
    log: Arc<LocalLog>,
    /// What this replica's guards refuse.
    revoked: Revoked,
    /// The hash of each token, and that of the operator's token which gave the order.
    given: watch::Sender<BTreeMap<Hash, Hash>>,
    /// Locked while it is written.
    file: Mutex<PathBuf>,
}

impl Orders {
    /// It blocks.
    pub fn open(config: &Config, log: Arc<LocalLog>) -> Result<Self> {
        let file = config.folder.join(FILE);
        let given = read_if_present(&file)?.map_or(Ok(BTreeMap::new()), |bytes| decode(&bytes));
        let given = given.unwrap_or_else(|why| {
            tracing::warn!("{} is damaged ({why}), so we go by the log and our peers", file.display());
            BTreeMap::new()
        });
        Ok(Self {
            log,
            revoked: config.callers.revoked().clone(),
            given: watch::Sender::new(given),
            file: file.into(),
        })
    }

    /// Those that are not `logged`. One from an operator whom the log has revoked is void: we took it with an old disk.
    fn pending(&self, logged: &BTreeSet<Hash>) -> Vec<Hash> {
        let given = self.given.borrow();
        let pending = given.iter().filter(|(token, by)| !logged.contains(token) && !logged.contains(by));
        pending.map(|(token, _)| *token).collect()
    }
}

/// For anyone.
pub(crate) fn routes(orders: Arc<Orders>) -> Router {
    let list = async |orders: Shared, Path(heard): Path<String>| {
        let answer = encode(&ids(&orders));
        if Hash::of(&answer).to_string() == heard { Vec::new() } else { answer }
    };
    Router::new().route(&format!("{REVOCATIONS_PATH}/{{heard}}"), get(list)).with_state(orders)
}

pub(crate) async fn take_order(
    extract::State(orders): Shared,
    headers: HeaderMap,
    body: Body,
) -> Result<(), Problem> {
    let operator = Hash::of(headers.get(AUTHORIZATION).and_then(shown_bearer).unwrap_or_default().as_bytes());
    let tokens: BTreeSet<Hash> = peers::request(body).await?;
    let pending = orders.log.read_copy(|state| orders.pending(&state.config.current().revoked));
    // He adopts those that stand, so that they outlive the token that he is retiring.
    let new = tokens.into_iter().chain(pending).map(|token| (token, operator));
    orders.given.send_modify(|given| given.extend(new));
    orders.revoked.extend(ids(&orders));
    let store = move || {
        let file = orders.file.lock().expect("no holder panics");
        let given = encode(&*orders.given.borrow());
        replace_file(&*file, &given)
    };
    let stored = spawn_blocking(store).await.unwrap_or_else(|why| Err(why.into()));
    stored.map_err(|why| Problem::unavailable("disk", why))
}

/// Has this replica's guards refuse what its disk or its peers say is revoked. Call it before serving.
pub(crate) fn heed_peers(orders: &Orders, peers: Vec<Peer>) -> impl Future<Output = Infallible> + use<> {
    let revoked = orders.revoked.clone();
    revoked.extend(ids(orders));
    heed_revocations(revoked, peers, |peer, path| async move {
        peer.call(Method::GET, &path, Bytes::new(), REVOCATIONS_TIMEOUT).await.ok()
    })
}

pub(crate) async fn keep_logging(orders: &Orders, settings: &Settings) -> Infallible {
    loop {
        sleep(LOG_EVERY).await;
        if !orders.log.read_copy(|state| orders.pending(&state.config.current().revoked)).is_empty()
            && let Ok(confirmed) = configuring::confirmed(settings).await
        {
            let entry = |token| encode(&Entry::Withdrawal(Withdrawal::Revoked(token))).into();
            let entries = orders.pending(&confirmed.revoked).into_iter().map(entry).collect();
            _ = settings.proposals.propose(Command::Append(entries)).await;
        }
    }
}

fn ids(orders: &Orders) -> Vec<[u8; 32]> {
    let mut hashes = orders.log.read_copy(|state| state.config.current().revoked.clone());
    hashes.extend(orders.pending(&hashes));
    hashes.iter().map(|hash| Revoked::id(&hash.to_string())).collect()
}
