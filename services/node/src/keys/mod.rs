//! A node's enclaves, one for each build that it runs, and their keys.
//!
//! Any node draws an upload key, with its two secrets. A majority of its triple syncs them before the ledger is shown the key, and a
//! majority of each triple before that triple writes under it. So the secrets of a batch are on as many disks as the batch is.
//!
//! `needs` and `holdings` decide, with no I/O. `drawing` answers the ledger, `peers` speaks to other nodes, and `upkeep` has the loops.

mod drawing;
mod holdings;
mod needs;
mod peers;
mod upkeep;

use std::{
    collections::BTreeSet,
    io,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use aggregator::{
    Request,
    api::{KeyringSummary, NODES, Sections},
};
use anyhow::Context as _;
use enclave_host::{Chip, Enclave, KeyringFile, peers::Pass};
use futures_util::future::{join_all, select_all};
use protocol::{
    ChipEvidence, Day, Hash, Slot, Upload,
    service::{Batch, Outcome},
};
use segment::NodeId;
use tokio::{
    sync::{Mutex, watch},
    time::timeout,
};

use self::{
    drawing::Drawn,
    holdings::{Holdings, has_same_keys},
};
pub(crate) use self::{
    drawing::{draft_secret, routes},
    peers::{Found, secure},
};
use crate::{Node, NodeConfig};

/// A node whose disk hangs can still write under the keys that its peers have synced.
const SYNC_TIMEOUT: Duration = Duration::from_secs(3);

/// A node's enclaves.
pub(crate) struct Keys {
    /// Oldest first. There is at least one.
    builds: Vec<Arc<Build>>,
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
}

impl Keys {
    /// Sets up the enclave at the other end of each socket, which is of the build that is named beside it.
    pub async fn start(
        config: &NodeConfig,
        trust: &protocol::Trust,
        sockets: Vec<(Hash, UnixStream)>,
    ) -> anyhow::Result<Self> {
        let (mut builds, mut evidence) = (Vec::new(), None);
        for (measurement, socket) in sockets {
            let (path, endorsements) =
                (keyring_of(&config.folder, measurement), config.chip_endorsements.clone());
            let (enclave, started) = KeyringFile::start_enclave(&path, socket, NODES, endorsements.clone())?;
            evidence = Some(ChipEvidence { certificate: started.certificate, endorsements });
            builds.push(Arc::new(Build {
                measurement: started.measurement,
                node: config.id,
                nonce: started.nonce,
                file: KeyringFile::new(enclave.clone(), path),
                enclave,
                holdings: Default::default(),
                describing: Default::default(),
                log_size: Default::default(),
                drawn: Default::default(),
            }));
        }
        let enclaves = builds.iter().map(|build| build.enclave.clone()).collect();
        let chip =
            Chip::recall(evidence.context("a node needs an enclave")?, &config.folder, trust, enclaves);
        Ok(Self { builds, chip: chip.await?, pass: Pass::of(&config.peer_seed) })
    }

    /// The enclave of the build with this measurement, if this node runs it.
    pub fn build(&self, measurement: Hash) -> Option<Arc<Build>> {
        self.builds.iter().find(|build| build.measurement == measurement).cloned()
    }

    /// The measurements of the builds that it runs, oldest first.
    pub fn measurements(&self) -> Vec<Hash> {
        self.builds.iter().map(|build| build.measurement).collect()
    }

    /// Opens each upload in the enclave that holds its key, if this triple may write under that.
    pub async fn open(&self, first_slot: Slot, uploads: Batch) -> io::Result<Sections> {
        let sent_to = Vec::from_iter(uploads.iter().map(|it| Upload::parse(it).ok().map(|it| it.header.key)));
        let outcomes = sent_to.iter().map(|key| key.map_or(Outcome::Invalid, |_| Outcome::Unknown)).collect();
        let mut all = Sections { outcomes, sections: Vec::new(), late_uploads: 0 };
        for build in &self.builds {
            let keys: BTreeSet<_> = build.holdings.borrow().keys_to_open_with().collect();
            let is_its = |place: &usize| sent_to[*place].is_some_and(|key| keys.contains(&key));
            let places = Vec::from_iter((0..uploads.len()).filter(is_its));
            let uploads = places.iter().map(|place| uploads[*place].clone()).collect();
            let mut its: Sections =
                build.enclave.call(Request::OpenSections { keys, first_slot, uploads }).await?;
            places.iter().zip(its.outcomes).for_each(|(place, outcome)| all.outcomes[*place] = outcome);
            its.sections
                .iter_mut()
                .flat_map(|it| &mut it.uploads)
                .for_each(|(place, _)| *place = places[*place]);
            all.sections.extend(its.sections);
            all.late_uploads += its.late_uploads;
        }
        Ok(all)
    }

    /// What keeps it from doing its whole part, in words that follow "it waits for".
    pub fn lacks(&self) -> Option<String> {
        self.builds.iter().find_map(|build| build.holdings.borrow().lacks())
    }
}

impl Build {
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
            timeout(SYNC_TIMEOUT, self.file.save(Day(0))).await??;
        }
        self.holdings
            .send_modify(|holdings| _ = holdings.synced.insert(self.node, self.file.synced().clone()));
        Ok(held)
    }
}

/// Runs until one of the enclaves ends.
pub(crate) async fn run(node: Arc<Node>) -> anyhow::Result<()> {
    let (keys, listener) = (&node.keys, transport::listen(&node.config.listen_partials).await?);
    let ended = select_all(keys.builds.iter().map(|build| Box::pin(build.enclave.ended())));
    let working = async {
        tokio::join!(
            enclave_host::peers::serve(listener, keys.pass, node.clone()),
            keys.chip.keep_current(&node.ledger, &node.trust),
            join_all(keys.builds.iter().map(|build| upkeep::run(&node, build))),
        )
    };
    tokio::select! {
        (ended, ..) = ended => Err(ended.into()),
        _ = working => Ok(()),
    }
}

/// Only that build can unseal it, so its format is that build's affair.
fn keyring_of(folder: &Path, build: Hash) -> PathBuf {
    folder.join(format!("keyring-{build}"))
}
