//! Keeping the enclave's keyring on this machine's disk.
//!
//! Keys are never in the Raft log, which only names them. A host accepts an entry or a snapshot that names a key only once it has
//! fetched that key from a peer and synced it. So a key is on a majority of disks by the time that its entry is committed,
//! and every disk can read its own log.
//!
//! An entry that peers refuse would hold up all that follow it. So whoever draws a key gives it to a majority first.

use std::{io, path::Path};

use aggregator::{Request, api::KeyringSummary};
use enclave_host::{
    Enclave, KeyName, KeyringFile,
    peers::{Pass, Peer, Wanted},
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{Day, Hash};
use tokio::sync::watch;

pub(crate) const FILE: &str = "keyring";

pub(crate) struct Keyring {
    enclave: Enclave,
    /// The enclave's nonce, which names this process.
    pub nonce: Hash,
    pub file: KeyringFile,
    /// Where the hosts of this group's machines give their keys.
    peers: Vec<String>,
    pass: Pass,
    is_fresh: watch::Sender<bool>,
    /// Why keys could not be had from peers, at the last attempt.
    obstacle: watch::Sender<Option<String>>,
}

impl Keyring {
    pub fn new(enclave: Enclave, nonce: Hash, folder: &Path, peers: Vec<String>, pass: Pass) -> Self {
        let (file, (is_fresh, obstacle)) =
            (KeyringFile::new(enclave.clone(), folder.join(FILE)), Default::default());
        Self { enclave, nonce, file, peers, pass, is_fresh, obstacle }
    }

    /// Whether the enclave had a fresh time when it was last asked. Once it has one, it keeps it.
    pub fn is_fresh(&self) -> bool {
        *self.is_fresh.borrow()
    }

    /// Why the keys of the group cannot be had, if that is so.
    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.borrow().clone()
    }

    pub fn has_sealing_key_before(&self, day: Day) -> bool {
        self.file.synced().sealing_keys.iter().any(|key| key.day < day)
    }

    /// Makes sure of every key that a replica which has caught up needs. Whatever was in the way of others no longer matters.
    pub async fn secure_all(&self, keys: Vec<KeyName>) -> io::Result<()> {
        for key in keys {
            self.secure(key).await?;
        }
        self.obstacle.send_replace(None);
        Ok(())
    }

    /// What the enclave holds now.
    pub async fn describe(&self) -> io::Result<KeyringSummary> {
        let summary: KeyringSummary = self.enclave.call(Request::DescribeKeyring).await?;
        self.is_fresh.send_if_modified(|is_fresh| summary.is_fresh && !std::mem::replace(is_fresh, true));
        Ok(summary)
    }

    /// Returns once `key` is on this machine's disk.
    pub async fn secure(&self, key: KeyName) -> io::Result<()> {
        if key.is_settled_in(&self.file.synced()) {
            return Ok(());
        }
        if !key.is_settled_in(&self.describe().await?) {
            self.take_from_a_peer(Some(key)).await?;
        }
        self.file.save(Day(0)).await?;
        match key.is_settled_in(&self.file.synced()) {
            true => Ok(()),
            false => Err(io::Error::other("the peer's keyring lacked the key")),
        }
    }

    /// Syncs `key` if the enclave holds it, and returns whether it does.
    pub async fn sync_if_held(&self, key: KeyName) -> io::Result<bool> {
        match key.is_settled_in(&self.describe().await?) {
            true => self.secure(key).await.map(|()| true),
            false => Ok(false),
        }
    }

    /// Returns once `key` is on this machine's disk, and on enough others to make a majority of so many `voters`.
    pub async fn spread(&self, key: KeyName, voters: usize) -> io::Result<()> {
        self.secure(key).await?;
        let give = |address| async move {
            let mut peer = Peer::dial(address, &self.pass, Wanted::ToGiveKeys(self.nonce)).await?;
            peer.carry(self.enclave.begin(Request::GiveKeys)?).await?;
            peer.finish().await?;
            Peer::dial(address, &self.pass, Wanted::Synced(self.nonce, key)).await.map(drop)
        };
        let mut giving: FuturesUnordered<_> = self.peers.iter().map(String::as_str).map(give).collect();
        let (mut lacking, mut failures) = (voters / 2, Vec::new());
        while lacking > 0 {
            match giving.next().await {
                Some(Ok(())) => lacking -= 1,
                Some(Err(why)) => failures.push(why.to_string()),
                None => {
                    failures.sort();
                    failures.dedup();
                    let why = failures.join("; ");
                    return Err(io::Error::other(format!("too few of its peers take a new key: {why}")));
                }
            }
        }
        Ok(())
    }

    /// Has the enclave take the keyring of the first peer to answer that holds `key`, or with no key, whose time is fresh.
    pub async fn take_from_a_peer(&self, key: Option<KeyName>) -> io::Result<()> {
        let dial = |address| Peer::dial(address, &self.pass, Wanted::Keys(self.nonce, key));
        let mut dialling: FuturesUnordered<_> = self.peers.iter().map(String::as_str).map(dial).collect();
        let mut failure = io::Error::other("no other replica of the group has it");
        while let Some(dialled) = dialling.next().await {
            let Ok(mut peer) = dialled else { continue };
            match peer.carry(self.enclave.begin(Request::TakeKeys)?).await {
                Ok(())
                    if !self
                        .describe()
                        .await
                        .is_ok_and(|ours| key.is_none_or(|key| key.is_settled_in(&ours))) =>
                {
                    failure = io::Error::other("its chip, or its peer's, is not endorsed for the key's days");
                }
                Ok(()) => {
                    self.obstacle.send_replace(None);
                    return Ok(());
                }
                Err(why) => failure = why,
            }
        }
        if key.is_some() && self.obstacle.send_replace(Some(failure.to_string())).is_none() {
            tracing::warn!("this replica cannot get its group's keys: {failure}");
        }
        Err(failure)
    }

    /// Whether the enclave with the nonce `asker` would get what it wants from ours. See [`Wanted::Keys`].
    pub async fn can_give(&self, asker: Hash, key: Option<KeyName>) -> io::Result<bool> {
        let ours = self.describe().await?;
        Ok(asker != self.nonce && key.map_or(ours.is_fresh, |key| key.is_settled_in(&ours)))
    }
}
