//! A *volume*: one file with 4,096 witnessed entries, and an index of them. It never changes.

use std::{
    fs::{self, File},
    io::{ErrorKind, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use protocol::{Hash, Slots, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{decode_bundle, encode_bundle};

/// How many entries a volume has.
pub const VOLUME_ENTRIES: u64 = 4096;
const MAGIC: &[u8] = b"tally log\n";
const VERSION: u8 = 1;

/// What is kept in memory of one.
pub(crate) struct Volume {
    path: PathBuf,
    pub tiles: Vec<TileIndex>,
    /// Where the first tile's bundle begins.
    start: u64,
    is_damaged: AtomicBool,
}

/// About the 256 entries of one tile.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TileIndex {
    pub root: Hash,
    /// It covers the [spans](protocol::Catalog::span) of all but the lasting ones.
    pub span: Slots,
    pub offers: u32,
    /// The length of their bundle.
    pub bytes: u32,
}

/// Entries that every catalog needs, such as jobs and settings, with their numbers.
pub(crate) type Lasting = Vec<(u64, Bytes)>;

impl Volume {
    pub fn write(
        folder: &Path,
        number: usize,
        tiles: Vec<(TileIndex, &[Bytes])>,
        lasting: &Lasting,
    ) -> Result<Self> {
        let bundles = tiles.iter().map(|it| encode_bundle(it.1)).collect::<Result<Vec<_>, _>>()?;
        let sized =
            |(tile, bundle): (&(TileIndex, _), &Vec<u8>)| TileIndex { bytes: bundle.len() as u32, ..tile.0 };
        let tiles = Vec::from_iter(tiles.iter().zip(&bundles).map(sized));
        let (path, head) = (path_of(folder, number), framed(&(&tiles, lasting)));
        platform::replace_file(&path, &[&head[..], &bundles.concat()].concat())?;
        Ok(Self { path, tiles, start: head.len() as u64, is_damaged: false.into() })
    }

    /// Reads only its index. `None` if that is missing or damaged.
    pub fn open(folder: &Path, number: usize) -> Result<Option<Self>> {
        let path = path_of(folder, number);
        let head = read_framed::<(_, Lasting)>(&path)?;
        Ok(head.map(|((tiles, _), start)| Self { path, tiles, start, is_damaged: false.into() }))
    }

    pub fn lasting(&self) -> Option<Lasting> {
        let head = read_framed::<(Vec<TileIndex>, Lasting)>(&self.path).ok()?;
        head.map(|((_, lasting), _)| lasting).or_else(|| self.give_up())
    }

    /// The bundle of its tile number `at`, and the entries in it. They are not yet checked.
    pub fn read(&self, at: usize) -> Option<(Bytes, Vec<Bytes>)> {
        let length = u64::from(self.tiles.get(at)?.bytes);
        let start = self.start + self.tiles[..at].iter().map(|it| u64::from(it.bytes)).sum::<u64>();
        let mut bundle = Vec::with_capacity(length.min(1 << 20) as usize);
        match File::open(&self.path) {
            Ok(mut file) => {
                let read = file
                    .seek(SeekFrom::Start(start))
                    .and_then(|_| file.take(length).read_to_end(&mut bundle));
                read.ok().filter(|read| *read as u64 == length).or_else(|| self.give_up())?;
            }
            Err(why) if why.kind() == ErrorKind::NotFound => return self.give_up(),
            // The process may only be short of descriptors.
            Err(_) => return None,
        }
        let bundle = Bytes::from(bundle);
        let entries = decode_bundle(&bundle).ok().or_else(|| self.give_up())?;
        let entries = entries.into_iter().map(|entry| bundle.slice_ref(entry)).collect();
        Some((bundle, entries))
    }

    /// Deletes it, so that the next start fetches its entries again.
    pub fn give_up<T>(&self) -> Option<T> {
        if !self.is_damaged.swap(true, Relaxed) {
            tracing::warn!("{} is damaged, and counts as missing", self.path.display());
            _ = fs::remove_file(&self.path);
        }
        None
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }
}

fn path_of(folder: &Path, number: usize) -> PathBuf {
    folder.join(format!("volume-{number:06}"))
}

/// The format and its version, and then `value` with its length and hash. The version is there twice, so that damage is not
/// taken for a newer one.
pub(crate) fn framed(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    [MAGIC, &[VERSION, !VERSION], &(body.len() as u64).to_le_bytes(), &Hash::of(&body).0, &body].concat()
}

/// The value at the start of a file, and where it ends. `None` if it is missing or damaged.
pub(crate) fn read_framed<T: Serialize + DeserializeOwned>(path: &Path) -> Result<Option<(T, u64)>> {
    let file = match File::open(path) {
        Err(why) if matches!(why.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => return Ok(None),
        file => file.map_err(anyhow::Error::from),
    };
    file.and_then(unframe).map_err(|why| why.context(format!("cannot use {}", path.display())))
}

fn unframe<T: Serialize + DeserializeOwned>(mut file: impl Read) -> Result<Option<(T, u64)>> {
    let (mut magic, mut version, mut length, mut hash) = ([0; MAGIC.len()], [0; 2], [0; 8], Hash::default());
    let mut fields = [&mut magic[..], &mut version, &mut length, &mut hash.0];
    let start: usize = fields.iter().map(|it| it.len()).sum();
    if fields.iter_mut().any(|it| file.read_exact(it).is_err()) || magic != MAGIC || version[0] != !version[1]
    {
        return Ok(None);
    }
    let ([version, _], mut body) = (version, Vec::new());
    ensure!(
        version <= VERSION,
        "it has version {version}, and this program knows only {VERSION}: run a newer release"
    );
    let is_whole = file
        .take(u64::from_le_bytes(length))
        .read_to_end(&mut body)
        .is_ok_and(|read| (read as u64).to_le_bytes() == length)
        && Hash::of(&body) == hash;
    Ok(is_whole.then(|| decode(&body).ok()).flatten().map(|value| (value, (start + body.len()) as u64)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_cut_or_change_is_damage_and_a_newer_version_is_not() {
        let mut file = framed(&"value");
        assert_eq!(unframe(&file[..]).unwrap(), Some(("value".to_owned(), file.len() as u64)));
        for (at, bit) in (0..file.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let mut changed = file.clone();
            changed[at] ^= 1 << bit;
            assert!([&changed[..], &file[..at]].iter().all(|it| unframe::<String>(*it).unwrap().is_none()));
        }
        file[MAGIC.len()..][..2].copy_from_slice(&[2, !2]);
        assert!(unframe::<String>(&file[..]).unwrap_err().to_string().contains("run a newer release"));
    }
}
