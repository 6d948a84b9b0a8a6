//! A node's enclaves, one for each build that it runs, and their keys.
//!
//! Any node draws an upload key, with its two secrets. A majority of its triple syncs them before the ledger is shown the key, and a
//! majority of each triple before that triple writes under it. So the secrets of a batch are on as many disks as the batch is.
//!
//! `needs` and `holdings` decide, with no I/O. `drawing` answers the ledger, `peers` speaks to other nodes, `upkeep` has each
//! enclave's loops, and `builds` starts and stops them.

mod builds;
mod drawing;
mod holdings;
mod needs;
mod opening;
mod peers;
mod upkeep;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use aggregator::{Request, api::KeyringSummary};
use anyhow::{Context as _, ensure};
use enclave_host::{Chip, Enclave, KeyringFile, is_unknown_request, peers::Pass};
use protocol::{ChipEvidence, Hash, Trust};
use segment::NodeId;
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::timeout,
};

pub use self::builds::Launcher;
pub(crate) use self::{
    builds::routes as routes_of_builds,
    drawing::{draft_secret, routes},
    needs::may_be_in_use,
    peers::{refill_from, secure},
};
use self::{
    drawing::Drawn,
    holdings::{Holdings, has_same_keys},
};
use crate::{Node, NodeConfig};

/// A node whose disk hangs can still write under the keys that its peers have synced.
const SYNC_TIMEOUT: Duration = Duration::from_secs(3);

/// A node's enclaves.
pub(crate) struct Keys {
    launcher: Arc<dyn Launcher>,
    builds: watch::Sender<Vec<Arc<Build>>>,
    /// The builds that hold keys, or are to draw them.
    needed: watch::Sender<Vec<Hash>>,
    /// Why each build that should run does not, in words.
    failures: watch::Sender<BTreeMap<Hash, String>>,
    pub chip: Chip,
    /// What it shows at other hosts' partials ports.
    pub pass: Pass,
}

/// The enclave of one build. It opens and counts only the uploads to its own keys.
pub(crate) struct Build {
    pub enclave: Enclave,
    pub measurement: Hash,
    node: NodeId,
    nonce: Hash,
    file: KeyringFile,
    holdings: watch::Sender<Holdings>,
    /// Held while the enclave is asked what it holds, so that no older answer replaces a newer one.
    describing: Mutex<()>,
    /// How many of the log's entries the enclave has read.
    log_size: watch::Sender<u64>,
    drawn: Mutex<Drawn>,
    /// As the enclave last said.
    late_uploads: AtomicU64,
}

impl Keys {
    /// Starts each build that has keys on this disk.
    pub async fn start(
        config: &NodeConfig,
        trust: &Trust,
        launcher: Arc<dyn Launcher>,
    ) -> anyhow::Result<Self> {
        let (here, mut builds, mut evidence) = (launcher.builds(), Vec::new(), None);
        let has_keys = |build: &Hash| keyring_of(&config.folder, *build).exists();
        let first = here.first().filter(|_| !here.iter().any(has_keys));
        for measurement in here.iter().filter(|build| has_keys(build)).chain(first) {
            let (build, its_evidence) = Build::start(config, &*launcher, *measurement).await?;
            builds.push(build);
            evidence = Some(its_evidence);
        }
        let chip = Chip::recall(evidence.context("there is no build to run")?, &config.folder, trust);
        for build in &builds {
            chip.add(build.enclave.clone()).await?;
        }
        let (builds, (needed, failures)) = (watch::Sender::new(builds), Default::default());
        Ok(Self { launcher, builds, needed, failures, chip, pass: Pass::of(&config.peer_seed) })
    }

    /// The enclave of the build with this measurement, if this node runs it.
    pub fn build(&self, measurement: Hash) -> Option<Arc<Build>> {
        self.running().into_iter().find(|build| build.measurement == measurement)
    }

    /// The builds that it runs, and that have read the log.
    pub fn measurements(&self) -> Vec<Hash> {
        self.running().iter().filter(|it| *it.log_size.borrow() > 0).map(|it| it.measurement).collect()
    }

    /// How far each of those has read the log. An entry has its effect on uploads only then.
    pub fn entries_read(&self) -> impl Iterator<Item = u64> {
        self.running().into_iter().map(|it| *it.log_size.borrow()).filter(|read| *read > 0)
    }

    /// What keeps it from doing its whole part, in words that follow "it waits for".
    pub fn lacks(&self) -> Option<String> {
        let lacks = |needed: &Hash| match self.build(*needed) {
            Some(build) if *build.log_size.borrow() > 0 => build.holdings.borrow().lacks(),
            _ => Some(format!("an enclave of build {}", needed.short())),
        };
        let is_unread = self.measurements().is_empty();
        is_unread
            .then(|| "the ledger, to read the log".into())
            .or_else(|| self.needed.borrow().iter().find_map(lacks))
    }

    /// What a person should look at. Each is a sentence.
    pub fn problems(&self) -> Vec<String> {
        self.failures.borrow().values().cloned().chain(self.chip.problem()).collect()
    }

    fn running(&self) -> Vec<Arc<Build>> {
        self.builds.borrow().clone()
    }
}

impl Build {
    /// Also returns what its chip can show, by this node's own file.
    async fn start(
        config: &NodeConfig,
        launcher: &dyn Launcher,
        measurement: Hash,
    ) -> anyhow::Result<(Arc<Self>, ChipEvidence)> {
        let (path, socket) = (keyring_of(&config.folder, measurement), launcher.launch(measurement)?);
        let from = path.clone();
        let (enclave, started) = spawn_blocking(move || {
            platform::create_folder(&from.with_file_name(""))?;
            KeyringFile::start_enclave(&from, socket, Vec::new())
        })
        .await??;
        let build = Arc::new(Self {
            measurement,
            node: config.id,
            nonce: started.nonce,
            file: KeyringFile::new(enclave.clone(), path),
            enclave,
            holdings: Default::default(),
            describing: Default::default(),
            log_size: Default::default(),
            drawn: Default::default(),
            late_uploads: Default::default(),
        });
        if let Err(why) = build.enclave.call::<()>(Request::EraseSecrets(BTreeSet::new())).await {
            build.enclave.hang_up();
            ensure!(!is_unknown_request(&why), "build {} is too old to run on a node", measurement.short());
        }
        build.describe().await?;
        Ok((
            build,
            ChipEvidence { certificate: started.certificate, endorsements: config.chip_endorsements.clone() },
        ))
    }

    /// Whether it has no secret at all, in the enclave or on the disk.
    fn is_empty(&self) -> bool {
        let none = KeyringSummary::default();
        has_same_keys(&self.holdings.borrow().held, &none) && has_same_keys(&self.file.synced(), &none)
    }

    /// Returns once the enclave has read so many of the log's entries.
    pub async fn caught_up(&self, log_size: u64) {
        _ = self.log_size.subscribe().wait_for(|read| *read >= log_size).await;
    }

    /// Asks the enclave what it holds, and notes that.
    async fn describe(&self) -> io::Result<KeyringSummary> {
        let _turn = self.describing.lock().await;
        let held: KeyringSummary = self.enclave.call(Request::DescribeKeyring).await?;
        self.holdings.send_modify(|holdings| holdings.held = held.clone());
        Ok(held)
    }

    /// The same, once all of that is on the disk.
    async fn sync(&self) -> io::Result<KeyringSummary> {
        let held = self.describe().await?;
        if !has_same_keys(&held, &self.file.synced()) {
            timeout(SYNC_TIMEOUT, self.file.save()).await??;
        }
        self.holdings
            .send_modify(|holdings| _ = holdings.synced.insert(self.node, self.file.synced().clone()));
        Ok(held)
    }
}

/// Runs until an enclave has ended that the node cannot go on without.
pub(crate) async fn run(node: Arc<Node>) -> anyhow::Result<()> {
    let (keys, listener) = (&node.keys, transport::listen(&node.config.listen_partials).await?);
    tokio::select! {
        ended = builds::run(&node) => Err(ended),
        () = enclave_host::peers::serve(listener, keys.pass.clone(), node.clone()) => Ok(()),
        () = keys.chip.keep_current(&node.ledger, &node.trust) => Ok(()),
    }
}

/// Only that build can unseal it, so its format is that build's affair.
fn keyring_of(folder: &Path, build: Hash) -> PathBuf {
    folder.join(format!("keyring-{build}")).join("sealed")
}
