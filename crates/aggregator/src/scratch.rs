//! The sealed file in which a large release's cells wait while they are sorted.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Weak,
};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, Tag, UnboundKey};
use constant_time::{classify, declassify, declassify_bytes};
use counting::Scratch;

use crate::node::random;

/// Syncing as we go keeps the Raft log's own fsync from queueing behind a gigabyte of tiles.
const BYTES_PER_SYNC: usize = 8 << 20;
const TAG_BYTES: usize = 16;

/// It has no name and its key is never stored, so nothing of it outlives the sort.
pub(crate) struct ScratchFile {
    folder: PathBuf,
    memory_bytes: usize,
    /// Made at the first write. Most releases are sorted in memory.
    file: Option<File>,
    key: LessSafeKey,
    /// The number of the last write to each place, which is its nonce, and its tag. The host cannot pass off an older
    /// tile or another place's.
    seals: BTreeMap<usize, (u64, [u8; TAG_BYTES])>,
    writes: u64,
    unsynced_bytes: usize,
    /// The sort is given up at its next read or write once nobody holds this.
    wanted: Weak<()>,
}

impl ScratchFile {
    pub fn new(folder: PathBuf, memory_bytes: usize, wanted: Weak<()>) -> Self {
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*random()).expect("the key has 32 bytes"));
        Self {
            folder,
            memory_bytes,
            file: None,
            key,
            seals: BTreeMap::new(),
            writes: 0,
            unsynced_bytes: 0,
            wanted,
        }
    }

    fn file(&mut self) -> io::Result<&File> {
        if self.wanted.strong_count() == 0 {
            return Err(io::Error::other("this replica no longer makes the release"));
        }
        if self.file.is_none() {
            let path = self.folder.join(format!("scratch-{}", hex::encode(&random()[..8])));
            self.file = Some(File::create_new(&path)?);
            fs::remove_file(path)?;
        }
        Ok(self.file.as_ref().expect("it was just made"))
    }
}

impl Scratch for ScratchFile {
    fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    fn write(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()> {
        self.writes += 1;
        let tag: Tag = (self.key.seal_in_place_separate_tag(nonce(self.writes), Aad::empty(), tile))
            .expect("a tile is within AES-GCM's limit");
        let tag = tag.as_ref().try_into().expect("AES-GCM's tag has 16 bytes");
        // Ciphertext says nothing.
        self.seals.insert(place, (self.writes, declassify(tag)));
        declassify_bytes(tile);

        self.file()?.write_all_at(tile, (place * tile.len()) as u64)?;
        self.unsynced_bytes += tile.len();
        if self.unsynced_bytes >= BYTES_PER_SYNC {
            self.unsynced_bytes = 0;
            self.file()?.sync_data()?;
        }
        Ok(())
    }

    fn read(&mut self, place: usize, tile: &mut [u8]) -> io::Result<()> {
        let (write, tag) = self.seals[&place];
        self.file()?.read_exact_at(tile, (place * tile.len()) as u64)?;
        let opened = self.key.open_in_place_separate_tag(nonce(write), Aad::empty(), &tag, tile);
        classify(opened.map_err(|_| io::Error::other("the file in which cells are sorted was altered"))?);
        Ok(())
    }
}

fn nonce(write: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&write.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn the_key_is_unguessable() {
        let wanted = Arc::new(());
        entropy::assert_unguessable("the key of a sort's file", || {
            let (mut scratch, mut tile) =
                (ScratchFile::new(std::env::temp_dir(), 0, Arc::downgrade(&wanted)), [0; 32]);
            scratch.write(0, &mut tile).unwrap();
            ((), tile)
        });
    }

    #[test]
    fn a_tile_is_sealed_and_is_refused_if_it_is_old_or_from_another_place() {
        let wanted = Arc::new(());
        let mut scratch = ScratchFile::new(std::env::temp_dir(), 0, Arc::downgrade(&wanted));
        let on_disk = |scratch: &mut ScratchFile, place: u64| {
            let mut sealed = [0; 32];
            scratch.file().unwrap().read_exact_at(&mut sealed, 32 * place).unwrap();
            sealed
        };
        scratch.write(0, &mut [1; 32]).unwrap();
        scratch.write(1, &mut [1; 32]).unwrap();
        let (old, other) = (on_disk(&mut scratch, 0), on_disk(&mut scratch, 1));
        scratch.write(0, &mut [1; 32]).unwrap();
        let mut tile = [0; 32];
        scratch.read(0, &mut tile).unwrap();
        assert!(tile == [1; 32] && old != tile && old != other && old != on_disk(&mut scratch, 0));
        for forged in [old, other] {
            scratch.file().unwrap().write_all_at(&forged, 0).unwrap();
            assert!(scratch.read(0, &mut tile).is_err());
        }
        drop(wanted);
        assert!(scratch.read(1, &mut tile).is_err());
    }
}
