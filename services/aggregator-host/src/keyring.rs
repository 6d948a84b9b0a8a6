//! Keeping the enclave's keyring on this machine's disk.
//!
//! Keys are never in the Raft log, which only names them. A host accepts an entry or a snapshot that names a key only once it has
//! fetched that key from a peer and synced it. So a key is on a majority of disks by the time that its entry is committed,
//! and every disk can read its own log.
//!
//! An entry that peers refuse would hold up all that follow it. So whoever draws a key gives it to a majority first.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use aggregator::{
    Request,
    api::{KeyringSummary, SealingKeyId},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{Day, Hash, PublicKey, Slot};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
};

use crate::{
    enclave::Enclave,
    peers::{Pass, Peer, Wanted},
};

const FILE: &str = "keyring";

/// Names a key that a log entry or a snapshot needs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum KeyName {
    /// A sealing key.
    Sealing(SealingKeyId),
    /// An upload key, and the end of its slots.
    Upload(PublicKey, Slot),
}

pub(crate) struct Keyring {
    enclave: Enclave,
    /// The enclave's nonce, which names this process.
    pub nonce: Hash,
    path: PathBuf,
    /// Where the hosts of this group's machines give their keys.
    peers: Vec<String>,
    pass: Pass,
    /// What is on the disk.
    synced: watch::Sender<KeyringSummary>,
    /// Whether this process has written the file. It is locked during a write, so that an older keyring cannot replace a newer one.
    has_written: Arc<Mutex<bool>>,
    /// When the write that is under way began.
    writing_since: watch::Sender<Option<Instant>>,
    is_fresh: watch::Sender<bool>,
    /// Why keys could not be had from peers, at the last attempt.
    obstacle: watch::Sender<Option<String>>,
}

impl KeyName {
    /// Whether a keyring has this key, or knows that it has expired and is not needed.
    fn is_settled_in(self, keyring: &KeyringSummary) -> bool {
        match self {
            Self::Sealing(id) => keyring.sealing_keys.contains(&id),
            Self::Upload(key, end) => {
                keyring.upload_keys.contains(&key) || end <= Slot::first_not_overdue(keyring.time)
            }
        }
    }
}

impl Keyring {
    /// The sealed keyring in `folder`, if there is one. Copies that a crash left are deleted, or their keys would never expire.
    pub fn read(folder: &Path) -> io::Result<Option<Bytes>> {
        platform::remove_unfinished(folder)?;
        match fs::read(folder.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => Ok(Some(read?.into())),
        }
    }

    /// Keeps the keyring `sealed`, which does not unseal, since the cause may be only the wrong chip or build.
    ///
    /// The replica is about to set its data aside too, and only this keyring can ever read that. So none is replaced by a later one.
    pub fn set_aside(folder: &Path, sealed: &[u8]) -> io::Result<()> {
        let aside = folder.join(format!("{FILE}-set-aside-{}", Hash::of(sealed).short()));
        fs::rename(folder.join(FILE), &aside)?;
        tracing::warn!(
            "this replica's keyring does not unseal with this chip and build. It is now {}; keep it for as long as the data that is set aside",
            aside.display()
        );
        Ok(())
    }

    pub fn new(enclave: Enclave, nonce: Hash, folder: &Path, peers: Vec<String>, pass: Pass) -> Self {
        let (synced, has_written, writing_since, is_fresh, obstacle) = Default::default();
        Self {
            enclave,
            nonce,
            path: folder.join(FILE),
            peers,
            pass,
            synced,
            has_written,
            writing_since,
            is_fresh,
            obstacle,
        }
    }

    /// Whether the enclave had a fresh time when it was last asked. Once it has one, it keeps it.
    pub fn is_fresh(&self) -> bool {
        *self.is_fresh.borrow()
    }

    /// Why the keys of the group cannot be had, if that is so.
    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.borrow().clone()
    }

    pub fn writing_since(&self) -> Option<Instant> {
        *self.writing_since.borrow()
    }

    pub fn has_sealing_key_before(&self, day: Day) -> bool {
        self.synced.borrow().sealing_keys.iter().any(|key| key.day < day)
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

    /// Has the enclave drop the sealing keys of the days before `drop_before`, and syncs what it then holds.
    pub async fn save(&self, drop_before: Day) -> io::Result<()> {
        let mut has_written = self.has_written.clone().lock_owned().await;
        let (sealed, summary): (Bytes, KeyringSummary) =
            self.enclave.call(Request::SaveKeyring { drop_before }).await?;
        let (path, synced, writing_since) =
            (self.path.clone(), self.synced.clone(), self.writing_since.clone());
        // The lock goes with the write, which runs to its end even if our caller gives up.
        spawn_blocking(move || {
            if !*has_written || summary != *synced.borrow() {
                writing_since.send_replace(Some(Instant::now()));
                let written = platform::replace_file(path, &sealed);
                writing_since.send_replace(None);
                written.map_err(|error| io::Error::other(format!("{error:#}")))?;
                synced.send_replace(summary);
                *has_written = true;
            }
            Ok(())
        })
        .await?
    }

    /// Returns once `key` is on this machine's disk.
    pub async fn secure(&self, key: KeyName) -> io::Result<()> {
        if key.is_settled_in(&self.synced.borrow()) {
            return Ok(());
        }
        if !key.is_settled_in(&self.describe().await?) {
            self.take_from_a_peer(Some(key)).await?;
        }
        self.save(Day(0)).await?;
        match key.is_settled_in(&self.synced.borrow()) {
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
            let mut peer = Peer::dial(address, self.pass, Wanted::ToGiveKeys(self.nonce)).await?;
            peer.carry(self.enclave.begin(Request::GiveKeys)?).await?;
            peer.finish().await?;
            Peer::dial(address, self.pass, Wanted::Synced(self.nonce, key)).await.map(drop)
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
        let dial = |address| Peer::dial(address, self.pass, Wanted::Keys(self.nonce, key));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_a_crash_left_is_deleted_at_the_next_start() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(FILE), "new keys").unwrap();
        fs::write(folder.path().join(".unfinished-a1b2c3"), "old keys").unwrap();
        assert_eq!(Keyring::read(folder.path()).unwrap().unwrap(), "new keys");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_keyring_that_is_set_aside_is_kept_even_if_another_was_before() {
        let folder = tempfile::tempdir().unwrap();
        for sealed in ["after the wrong chip", "after the wrong build"] {
            fs::write(folder.path().join(FILE), sealed).unwrap();
            Keyring::set_aside(folder.path(), sealed.as_bytes()).unwrap();
            // The new, empty keyring takes its place.
            fs::write(folder.path().join(FILE), "").unwrap();
        }
        let files = fs::read_dir(folder.path()).unwrap();
        let mut kept: Vec<_> = files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
        kept.sort();
        assert_eq!(kept, ["", "after the wrong build", "after the wrong chip"]);
    }
}
