//! Bytes whose name holds their hash, in a file each. No receipt waits for them.

use std::{collections::BTreeSet, fs, path::PathBuf, sync::Mutex};

use bytes::Bytes;
use platform::replace_file;
use protocol::Hash;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Error,
    files::{Folder, from_hex, to_hex, unless_missing},
    lock,
};

/// The longest label that leaves a file's name within 255 characters.
pub const MAX_LABEL_BYTES: usize = 90;

/// Names a *file*: a blob with a label. From a list of these, their owner can tell which are needed without reading any.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileName {
    /// What it is for. It means nothing to the store.
    pub label: Bytes,
    /// Of its bytes.
    pub hash: Hash,
}

pub(crate) trait Name: Clone + Ord + Serialize + DeserializeOwned {
    fn hash(&self) -> Hash;
}

pub(crate) struct Blobs<N> {
    folder: Folder,
    /// Those whose names are synced.
    durable: Mutex<BTreeSet<N>>,
    /// Those of them whose last read failed.
    unreadable: Mutex<BTreeSet<N>>,
    /// Held through each change, so that the folder and the set agree.
    changing: Mutex<()>,
}

impl Name for Hash {
    fn hash(&self) -> Hash {
        *self
    }
}

impl Name for FileName {
    fn hash(&self) -> Hash {
        self.hash
    }
}

impl<N: Name> Blobs<N> {
    pub fn open(folder: Folder) -> anyhow::Result<Self> {
        let durable = Mutex::new(folder.stems()?.iter().filter_map(|stem| from_hex(stem)).collect());
        Ok(Self { folder, durable, unreadable: Mutex::default(), changing: Mutex::default() })
    }

    /// `name` is given the bytes' hash.
    pub fn put(&self, name: impl FnOnce(Hash) -> N, bytes: &[u8]) -> Result<N, Error> {
        let hash = Hash::of(bytes);
        let name = name(hash);
        if name.hash() != hash {
            return Err(Error::WrongHash);
        }
        let _changing = lock(&self.changing);
        if !matches!(self.read(&name), Ok(Some(_))) {
            replace_file(self.path_of(&name), bytes)?;
            lock(&self.durable).insert(name.clone());
            lock(&self.unreadable).remove(&name);
        }
        Ok(name)
    }

    pub fn get(&self, name: N) -> Result<Option<Bytes>, Error> {
        self.read(&name).or_else(|_| {
            // A put may have mended it meanwhile.
            let _changing = lock(&self.changing);
            let second = self.read(&name);
            if second == Err(Error::Damaged) {
                tracing::warn!("{} is damaged, and counts as missing", self.path_of(&name).display());
                self.remove(&name)?;
            }
            second
        })
    }

    pub fn length(&self, name: N) -> Result<Option<u64>, Error> {
        if !lock(&self.durable).contains(&name) {
            return Ok(None);
        }
        Ok(unless_missing(fs::metadata(self.path_of(&name)))?.map(|file| file.len()))
    }

    pub fn list(&self) -> Vec<N> {
        lock(&self.durable).iter().cloned().collect()
    }

    pub fn unreadable(&self) -> Vec<N> {
        lock(&self.unreadable).iter().cloned().collect()
    }

    pub fn delete(&self, name: N) -> Result<(), Error> {
        let _changing = lock(&self.changing);
        self.remove(&name)
    }

    fn read(&self, name: &N) -> Result<Option<Bytes>, Error> {
        if !lock(&self.durable).contains(name) {
            return Ok(None);
        }
        let bytes = unless_missing(fs::read(self.path_of(name))).inspect_err(|error| {
            if lock(&self.unreadable).insert(name.clone()) {
                tracing::warn!("cannot read {}: {error}", self.path_of(name).display());
            }
        })?;
        lock(&self.unreadable).remove(name);
        bytes.filter(|it| Hash::of(it) == name.hash()).map(|it| Some(it.into())).ok_or(Error::Damaged)
    }

    fn remove(&self, name: &N) -> Result<(), Error> {
        self.folder.remove(to_hex(name))?;
        lock(&self.durable).remove(name);
        lock(&self.unreadable).remove(name);
        Ok(self.folder.sync()?)
    }

    fn path_of(&self, name: &N) -> PathBuf {
        self.folder.path_of(to_hex(name))
    }
}
