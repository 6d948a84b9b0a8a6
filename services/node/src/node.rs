//! Starting a node, and the handle that its tasks share.

use std::{error::Error, sync::Arc, time::Duration};

use anyhow::Context as _;
use configuration::Configuration;
use futures_util::FutureExt;
use ledger_client::{Ledger, LedgerError};
use platform::DataFolder;
use protocol::{Hash, Trust};
use register::{Keepers, Owner};
use store::Store;
use tokio::sync::{oneshot, watch};
use transport::{Client, Party, listen, serve_as};
use witness_client::Seat;

use crate::{
    Log, NodeConfig, configured,
    copies::{self, Copies},
    counter,
    disk_probe::{self, DiskTrouble},
    intake::Intake,
    keys::{self, Keys, Launcher},
    log,
    membership::CALLER_HEADER,
    routes,
    writing::{self, Writing},
};

/// Why a background step must be tried again.
pub(crate) type Setback = Box<dyn Error + Send + Sync>;

/// One running node. Hold no borrow of a watch across an `await`, and never two of the same one.
pub struct Node {
    /// Its own file.
    pub config: NodeConfig,
    /// What its enclaves trust.
    pub trust: Arc<Trust>,
    /// Where its small files are. The store has a folder inside it.
    pub folder: DataFolder,
    /// Its own store. [`store_of`](Self::store_of) gives any node's.
    pub store: Store,
    /// Calls other nodes' host ports.
    pub client: Client,
    /// The proposers.
    pub ledger: Ledger,
    /// The keepers of segments' registers.
    pub keepers: Keepers,
    /// Who they are.
    pub seats: Vec<Seat>,
    pub(crate) keys: Keys,
    /// The witnessed log. After a start it is the disk's copy, which may be old or empty.
    pub log: watch::Sender<Log>,
    /// The last configuration that the ledger confirmed. It too may be old, or may not [exist](Configuration::exists).
    pub configuration: watch::Sender<Arc<Configuration>>,
    pub(crate) intake: Intake,
    pub(crate) writing: Writing,
    pub(crate) counter: counter::Counter,
    pub(crate) copies: Copies,
    pub(crate) disk_trouble: DiskTrouble,
}

/// Runs one node until SIGTERM or SIGINT.
pub async fn run(config: NodeConfig, trust: Trust, launcher: Arc<dyn Launcher>) -> anyhow::Result<()> {
    let (stop, trust) = (platform::shutdown_signal(), Arc::new(trust));
    let listener = listen(&config.listen_host).await?;
    let folder = DataFolder::claim(&config.folder, &trust.deployment)?;
    // A disk that was moved from another node would answer for a store that it is not.
    let owner = format!("{} (node {})", trust.deployment, config.id.0);
    let store = Store::open(DataFolder::claim(config.folder.join("store"), &owner)?, config.reserve_bytes)?;
    let (log, log_file) = Log::load(folder.path(), &trust)?;
    let seats = Seat::all(&config.keepers, &trust.ledger, &config.witnesses)?;
    let (keepers, configuration) = (keepers(&config, &seats)?, configured::load(&folder)?);
    let keys = Keys::start(&config, &trust, launcher).await?;
    let (writing, appends) = Writing::new();
    let ledger = Ledger::new(config.ledger.clone(), &config.token);
    let node = Arc::new_cyclic(|node| Node {
        client: Client::holding(config.token.shown_to(Party::Aggregator))
            .with_header(CALLER_HEADER, config.id.0),
        copies: Copies::new(ledger.replicas()),
        ledger,
        keepers,
        seats,
        keys,
        writing,
        intake: Intake::new(node.clone()),
        log: watch::Sender::new(log),
        configuration: watch::Sender::new(Arc::new(configuration)),
        counter: Default::default(),
        disk_trouble: DiskTrouble::new(Some("its disk, to take a first write".to_owned())),
        config,
        trust,
        folder,
        store,
    });
    tracing::info!(node = node.config.id.0, "started");

    tokio::spawn(node.ledger.heed_revocations(&node.trust.ledger, node.config.callers.revoked()));
    let identity = node.config.callers.identity();
    tokio::spawn(serve_as(listener, identity, routes::router(&node)));
    tokio::spawn(log::follow(node.clone()));
    tokio::spawn(log::keep_on_disk(node.clone(), log_file));
    tokio::spawn(configured::follow(node.clone()));
    tokio::spawn(copies::run(node.clone()));
    tokio::spawn(counter::run(node.clone()));
    tokio::spawn(disk_probe::run(node.clone()));
    let (stop_writing, stopped) = oneshot::channel();
    let writing = tokio::spawn(writing::run(node.clone(), appends, stopped));
    let stopping = async {
        stop.await;
        node.intake.stop().await;
        _ = stop_writing.send(());
    };
    tokio::select! {
        ended = async { tokio::try_join!(writing, stopping.map(Ok)) } => Ok(ended.map(drop)?),
        ended = keys::run(node.clone()) => ended,
    }
}

fn keepers(config: &NodeConfig, seats: &[Seat]) -> anyhow::Result<Keepers> {
    let seat = |Seat { key, address }| register::Seat { key: (&key).into(), address };
    let seats = Vec::from_iter(seats.iter().cloned().map(seat));
    Keepers::of_owner(&seats, Owner::Aggregator, config.ballot_seed.bytes())
        .with_context(|| format!("cannot use the {} keepers in this node's file", seats.len()))
}

impl Node {
    /// Of the releases that this node's log has charged, the ledger has the numbers of all but these.
    pub(crate) async fn unstored_releases(&self) -> Result<Vec<Hash>, LedgerError> {
        let log_size = self.log.borrow().catalog.position().size();
        self.ledger.unstored_releases_as_of(log_size).await
    }

    /// How long another node may be silent before this one does its work.
    pub fn silence(&self) -> Duration {
        Duration::from_millis(self.config.silence_ms)
    }
}
