//! Keeping an enclave's sealed keyring on this machine's disk.

use std::{
    fs, io,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use aggregator::{
    Request,
    api::{KeyringSummary, NODES, Reserved, SealingKeyId, Setup, Started},
};
use anyhow::Context;
use bytes::Bytes;
use protocol::{Endorsement, Hash, PublicKey, Slot};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
};

use crate::Enclave;

/// Names a key in a keyring.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyName {
    /// A sealing key.
    Sealing(SealingKeyId),
    /// An upload key, and the end of its slots.
    Upload(PublicKey, Slot),
}

/// The file that holds one enclave's keyring.
pub struct KeyringFile {
    enclave: Enclave,
    path: PathBuf,
    /// What is on the disk.
    synced: watch::Sender<KeyringSummary>,
    /// Whether this process has written the file. It is locked during a write, so that an older keyring cannot replace a newer one.
    has_written: Arc<Mutex<bool>>,
    /// When the write that is under way began.
    writing_since: watch::Sender<Option<Instant>>,
}

impl KeyName {
    /// Whether a keyring has this key, or knows that it has expired and is not needed.
    pub fn is_settled_in(self, keyring: &KeyringSummary) -> bool {
        match self {
            Self::Sealing(id) => keyring.sealing_keys.contains(&id),
            Self::Upload(key, end) => {
                keyring.upload_keys.contains(&key) || end <= Slot::first_not_overdue(keyring.time)
            }
        }
    }
}

impl KeyringFile {
    /// Sets up and [watches](Enclave::watch) the enclave at the other end of `socket`, with the keyring at `path`. This blocks.
    /// Nobody may be writing in that file's folder.
    pub fn start_enclave(
        path: &Path,
        socket: UnixStream,
        chip_endorsements: Vec<Endorsement>,
    ) -> anyhow::Result<(Enclave, Started)> {
        let cannot_use = || format!("cannot use the keyring in {}; check the disk", path.display());
        let setup =
            Setup { group: NODES, keyring: Self::read(path).with_context(cannot_use)?, chip_endorsements };
        let (enclave, started) = Enclave::start(socket, &setup).context("cannot start the enclave")?;
        enclave.watch()?;
        if let Some(sealed) = setup.keyring.filter(|_| !started.kept_keyring) {
            Self::set_aside(path, &sealed).with_context(cannot_use)?;
        }
        Ok((enclave, started))
    }

    /// Nothing counts as synced until the first [save](Self::save).
    pub fn new(enclave: Enclave, path: PathBuf) -> Self {
        let (synced, has_written, writing_since) = Default::default();
        Self { enclave, path, synced, has_written, writing_since }
    }

    /// What is on the disk.
    pub fn synced(&self) -> watch::Ref<'_, KeyringSummary> {
        self.synced.borrow()
    }

    /// When the write that is under way began.
    pub fn writing_since(&self) -> Option<Instant> {
        *self.writing_since.borrow()
    }

    /// Syncs what the enclave holds, if its keys have changed.
    pub async fn save(&self) -> io::Result<()> {
        let mut has_written = self.has_written.clone().lock_owned().await;
        let (sealed, summary): (Bytes, KeyringSummary) =
            self.enclave.call(Request::SaveKeyring(Reserved::default())).await?;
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

    /// Syncs what the enclave holds, even if its keys have the names of those on the disk.
    pub async fn rewrite(&self) -> io::Result<()> {
        *self.has_written.lock().await = false;
        self.save().await
    }

    /// The sealed keyring at `path`, if there is one. Copies that a crash left are deleted, or their keys would never expire.
    fn read(path: &Path) -> io::Result<Option<Bytes>> {
        platform::remove_unfinished(path.parent().expect("a keyring is in a folder"))?;
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => Ok(Some(read?.into())),
        }
    }

    /// Keeps the keyring `sealed`, which does not unseal, since the cause may be only the wrong chip or build.
    ///
    /// It may be the only keyring that can ever read the machine's data. So none is replaced by a later one.
    fn set_aside(path: &Path, sealed: &[u8]) -> io::Result<()> {
        let mut aside = path.as_os_str().to_owned();
        aside.push(format!("-set-aside-{}", Hash::of(sealed).short()));
        fs::rename(path, &aside)?;
        tracing::warn!(
            "this machine's keyring does not unseal with this chip and build. It is now {}; keep it for as long as the data that is set aside",
            aside.display()
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = "keyring";

    #[test]
    fn a_copy_that_a_crash_left_is_deleted_at_the_next_start() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(FILE), "new keys").unwrap();
        fs::write(folder.path().join(".unfinished-a1b2c3"), "old keys").unwrap();
        assert_eq!(KeyringFile::read(&folder.path().join(FILE)).unwrap().unwrap(), "new keys");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_keyring_that_is_set_aside_is_kept_even_if_another_was_before() {
        let folder = tempfile::tempdir().unwrap();
        for sealed in ["after the wrong chip", "after the wrong build"] {
            fs::write(folder.path().join(FILE), sealed).unwrap();
            KeyringFile::set_aside(&folder.path().join(FILE), sealed.as_bytes()).unwrap();
            // The new, empty keyring takes its place.
            fs::write(folder.path().join(FILE), "").unwrap();
        }
        let files = fs::read_dir(folder.path()).unwrap();
        let mut kept: Vec<_> = files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
        kept.sort();
        assert_eq!(kept, ["", "after the wrong build", "after the wrong chip"]);
    }
}
