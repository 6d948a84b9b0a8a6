//! Passing keys between nodes, and answering at the partials port. The secrets themselves go from enclave to enclave, over RA-TLS.

use std::{io, time::Duration};

use aggregator::{
    Request,
    api::{KeyringSummary, SealingKeyId},
};
use enclave_host::{
    KeyName,
    peers::{Holder, KeyErrand, Peer, Wanted},
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{Hash, decode, encode};
use segment::NodeId;

use super::{Build, keyring_of};
use crate::{
    Node,
    absence::{Roll, Sought},
    counter,
    node::Setback,
};

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);

/// Another node's keyring of one build.
pub(super) struct Other<'a> {
    node: &'a Node,
    build: &'a Build,
    pub id: NodeId,
    address: String,
}

impl<'a> Other<'a> {
    /// That of every other node which has not been declared lost.
    pub fn all(node: &'a Node, build: &'a Build) -> Vec<Self> {
        Self::on(&Roll::of(node), node, build)
    }

    /// That of every other node on the `roll`.
    pub fn on(roll: &Roll, node: &'a Node, build: &'a Build) -> Vec<Self> {
        let others = roll.nodes().filter(|(id, _)| *id != node.config.id);
        let address = |it: &configuration::Node| node.config.dialled(&it.partials).to_owned();
        others.map(|(id, it)| Self { node, build, id, address: address(it) }).collect()
    }

    /// Those of our own triple.
    pub fn in_triple(node: &'a Node, build: &'a Build) -> Vec<Self> {
        let mut all = Self::all(node, build);
        all.retain(|other| build.holdings.borrow().triple.contains(&other.id));
        all
    }

    /// Asks what it has on its disk, and notes that.
    pub async fn describe(&self) -> io::Result<KeyringSummary> {
        let answer = self.dial(KeyErrand::Describe).await?.read_bytes().await?;
        let theirs: KeyringSummary = decode(&answer).map_err(io::Error::other)?;
        self.build.holdings.send_modify(|holdings| _ = holdings.synced.insert(self.id, theirs.clone()));
        Ok(theirs)
    }

    /// Takes its keys, if they would be of use.
    pub async fn learn_from(&self) -> io::Result<()> {
        let theirs = self.describe().await?;
        let would_gain = || self.build.holdings.borrow().would_gain_from(&theirs);
        if would_gain() {
            let obstacle = match self.take().await {
                Ok(_) => {
                    would_gain().then(|| "its chip, or its peer's, is not endorsed for their days".into())
                }
                Err(why) => Some(why.to_string()),
            };
            self.build.holdings.send_modify(|holdings| holdings.obstacle = obstacle);
        }
        Ok(())
    }

    /// Returns what our enclave holds afterwards.
    async fn take(&self) -> io::Result<KeyringSummary> {
        // An errand does not say who calls. A call to the store does, and is refused if this machine has been replaced.
        let store = self.node.store_of(self.id, ADMISSION_TIMEOUT).filter(|_| self.node.is_member());
        let store = store.ok_or_else(|| io::Error::other("one of the two has left the configuration"))?;
        store.list_segments().await.map_err(io::Error::other)?;
        self.dial(KeyErrand::Take).await?.carry(self.build.enclave.begin(Request::TakeKeys)?).await?;
        self.build.describe().await
    }

    async fn give(&self) -> io::Result<()> {
        let mut peer = self.dial(KeyErrand::Give).await?;
        peer.carry(self.build.enclave.begin(Request::GiveKeys)?).await?;
        peer.finish().await?;
        self.describe().await.map(drop)
    }

    async fn dial(&self, errand: KeyErrand) -> io::Result<Peer> {
        let wanted = Wanted::OfNode { node: self.id.0, build: self.build.measurement, errand };
        Peer::dial(&self.address, &self.node.keys.pass, wanted).await
    }
}

/// Returns once `names`, which our enclave holds, are on the disks of a majority of our triple.
pub(super) async fn spread(node: &Node, build: &Build, names: &[KeyName]) -> Result<(), Setback> {
    let (_in_hand, peers) = (node.counter.puts.begin(), Other::in_triple(node, build));
    let places = peers.iter().map(Some).chain([None]);
    let mut syncing = FuturesUnordered::from_iter(places.map(|place| sync_at(build, place)));
    let mut why = "their chips are not endorsed for its day".to_owned();
    while !build.holdings.borrow().is_on_a_majority(names) {
        match syncing.next().await {
            Some(outcome) => why = outcome.err().map_or(why, |it| it.to_string()),
            None => return Err(format!("too few nodes of its triple take a new key: {why}").into()),
        }
    }
    Ok(())
}

async fn sync_at(build: &Build, peer: Option<&Other<'_>>) -> io::Result<()> {
    match peer {
        Some(peer) => peer.give().await,
        None => build.sync().await.map(drop),
    }
}

/// Returns once our disk has each key that `mate` can give. Even one that the log lacks may count as being on a majority.
pub(crate) async fn refill_from(node: &Node, mate: NodeId) -> Result<(), Setback> {
    let (size, needed) = (node.log.borrow().catalog.position().size(), node.keys.needed.borrow().clone());
    if needed.iter().any(|build| node.keys.build(*build).is_none()) {
        return Err("its own enclaves have not all started".into());
    }
    for build in node.keys.running() {
        build.caught_up(size).await;
        let other = Other::all(node, &build).into_iter().find(|other| other.id == mate);
        let other = other.ok_or("it has left the configuration")?;
        if !other.describe().await?.sealing_keys.is_subset(&build.describe().await?.sealing_keys) {
            // A chip that is not endorsed gets nothing. The next call reports that, if it matters.
            _ = other.take().await;
        }
        other.learn_from().await?;
        build.sync().await?;
    }
    Ok(())
}

/// Gets the secret `id` into our enclave, from any node that has it. Fails if one that might have it does not give it.
pub(crate) async fn secure(node: &Node, build: &Build, id: SealingKeyId) -> Result<Sought<()>, Setback> {
    if build.describe().await?.sealing_keys.contains(&id) {
        return Ok(Ok(()));
    }
    let roll = Roll::of(node);
    let (others, mut outcome) = (Other::on(&roll, node, build), Ok(roll));
    let mut asking = FuturesUnordered::from_iter(others.iter().map(|other| fetch(other, id)));
    while let Some(answer) = asking.next().await {
        match answer {
            Ok(true) => return Ok(Ok(())),
            Ok(false) => {}
            Err(why) => outcome = Err(why),
        }
    }
    // It may have been given to us meanwhile.
    if build.describe().await?.sealing_keys.contains(&id) {
        return Ok(Ok(()));
    }
    outcome?.confirm(node).await.map(Err)
}

/// Returns false only if `other` says that it lacks the secret.
async fn fetch(other: &Other<'_>, id: SealingKeyId) -> Result<bool, Setback> {
    let failed = |why: io::Error| format!("node {} may have a secret that is needed: {why}", other.id.0);
    let has_it = other.describe().await.map_err(failed)?.sealing_keys.contains(&id);
    if has_it && !other.take().await.map_err(failed)?.sealing_keys.contains(&id) {
        return Err(failed(io::Error::other("its chip, or ours, is not endorsed for that day")).into());
    }
    Ok(has_it)
}

impl Holder for Node {
    async fn answer(&self, wanted: Wanted, mut peer: Peer) -> io::Result<()> {
        match wanted {
            _ if self.is_lost() => peer.say(false).await,
            Wanted::OfNode { node, build, errand } if node == self.config.id.0 => {
                run_errand(self, build, errand, peer).await
            }
            Wanted::Partial(id) => counter::give_partial(self, id, peer).await,
            Wanted::Chunk(name) => counter::give_chunk(self, name, peer).await,
            _ => peer.say(false).await,
        }
    }
}

async fn run_errand(node: &Node, build: Hash, errand: KeyErrand, mut peer: Peer) -> io::Result<()> {
    let summary = match (node.keys.build(build), errand) {
        (Some(build), KeyErrand::Describe) => build.sync().await?,
        (Some(build), KeyErrand::Take) => {
            return peer.put_through(Some(build.enclave.begin(Request::GiveKeys)?)).await;
        }
        (Some(build), KeyErrand::Give) => {
            return peer.put_through(Some(build.enclave.begin(Request::TakeKeys)?)).await;
        }
        // With a keyring that it cannot read just now, a node must not say that it lacks anything.
        (None, KeyErrand::Describe) if !keyring_of(&node.config.folder, build).try_exists()? => {
            KeyringSummary::default()
        }
        (None, _) => return peer.say(false).await,
    };
    peer.give_bytes(Some(encode(&summary).into())).await
}
