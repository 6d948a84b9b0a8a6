//! Bytes that are named by their hash, in a file each. No receipt waits for them.

use std::{collections::BTreeSet, fs, sync::Mutex};

use bytes::Bytes;
use platform::replace_file;
use protocol::Hash;

use crate::{
    Error,
    files::{Folder, from_hex, unless_missing},
    lock,
};

pub(crate) struct Blobs {
    folder: Folder,
    /// Those whose names are synced.
    durable: Mutex<BTreeSet<Hash>>,
    /// Held through each change, so that the folder and the set agree.
    changing: Mutex<()>,
}

impl Blobs {
    pub fn open(folder: Folder) -> anyhow::Result<Self> {
        let durable = Mutex::new(folder.stems()?.iter().filter_map(|stem| from_hex(stem)).collect());
        Ok(Self { folder, durable, changing: Mutex::default() })
    }

    pub fn put(&self, name: Option<Hash>, bytes: &[u8]) -> Result<Hash, Error> {
        let hash = Hash::of(bytes);
        if name.is_some_and(|name| name != hash) {
            return Err(Error::WrongHash);
        }
        let _changing = lock(&self.changing);
        if !matches!(self.read(hash), Ok(Some(_))) {
            replace_file(self.folder.path_of(hash), bytes)?;
            lock(&self.durable).insert(hash);
        }
        Ok(hash)
    }

    pub fn get(&self, hash: Hash) -> Result<Option<Bytes>, Error> {
        self.read(hash).or_else(|_| {
            // A put may have mended it meanwhile.
            let _changing = lock(&self.changing);
            let second = self.read(hash);
            if second == Err(Error::Damaged) {
                tracing::warn!("{} is damaged, and counts as missing", self.folder.path_of(hash).display());
                self.remove(hash)?;
            }
            second
        })
    }

    pub fn list(&self) -> Vec<Hash> {
        lock(&self.durable).iter().copied().collect()
    }

    pub fn delete(&self, hash: Hash) -> Result<(), Error> {
        let _changing = lock(&self.changing);
        self.remove(hash)
    }

    fn read(&self, hash: Hash) -> Result<Option<Bytes>, Error> {
        if !lock(&self.durable).contains(&hash) {
            return Ok(None);
        }
        let bytes = unless_missing(fs::read(self.folder.path_of(hash)))?;
        bytes.filter(|it| Hash::of(it) == hash).map(|it| Some(it.into())).ok_or(Error::Damaged)
    }

    fn remove(&self, hash: Hash) -> Result<(), Error> {
        self.folder.remove(hash)?;
        lock(&self.durable).remove(&hash);
        Ok(self.folder.sync()?)
    }
}
