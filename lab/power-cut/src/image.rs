//! What a power cut leaves.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, Permissions},
    io,
    path::{Path, PathBuf},
};

/// A disk writes this many bytes wholly or not at all.
const SECTOR_BYTES: usize = 512;

/// Which unsynced changes had reached the disk anyway when the power went.
///
/// A disk may write them in any order. Losing all of them shows a missing sync, and keeping some shows a missing order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Survivors {
    /// None.
    Nothing,
    /// New names, renames and deletions, but no contents. This shows a file that was put in place before it was synced.
    Names,
    /// Only deletions. This shows an old file that was deleted before its successor was synced.
    Deletions,
    /// Contents, but no change of names. This shows a file that was overwritten while an old index still named it.
    Contents,
    /// Names, and every second sector that had changed. This shows a file that was overwritten in place.
    NamesAndTornContents,
    /// All, as after a mere kill.
    Everything,
}

/// A copy of a file or folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Image {
    /// There is none.
    Absent,
    /// With its contents.
    File(Permissions, Vec<u8>),
    /// With all that is in it.
    Folder(Permissions, BTreeMap<OsString, Image>),
}

impl Survivors {
    /// Each way in which something may be lost.
    pub const ALL: [Self; 5] =
        [Self::Nothing, Self::Names, Self::Deletions, Self::Contents, Self::NamesAndTornContents];
}

impl Image {
    /// Replaces whatever folder is at `path`.
    pub(crate) fn write_to(&self, path: &Path) -> io::Result<()> {
        if path.exists() {
            fs::remove_dir_all(path)?;
        }
        match self {
            Self::Absent => Ok(()),
            Self::File(permissions, bytes) => {
                fs::write(path, bytes)?;
                fs::set_permissions(path, permissions.clone())
            }
            Self::Folder(permissions, inside) => {
                fs::create_dir(path)?;
                inside.iter().try_for_each(|(name, image)| image.write_to(&path.join(name)))?;
                fs::set_permissions(path, permissions.clone())
            }
        }
    }

    /// The paths at which `other` lacks something of this image, or has other contents. Both are images of `path`.
    pub(crate) fn missing_from(&self, other: &Self, path: &Path) -> Vec<PathBuf> {
        match (self, other) {
            (Self::Folder(_, ours), Self::Folder(_, theirs)) => {
                let within = |(name, image): (&OsString, &Self)| {
                    image.missing_from(theirs.get(name).unwrap_or(&Self::Absent), &path.join(name))
                };
                ours.iter().flat_map(within).collect()
            }
            _ if self == other || *self == Self::Absent => Vec::new(),
            _ => vec![path.to_owned()],
        }
    }
}

/// `written`, with every second sector that differs from `synced` put back, starting with the first.
pub(crate) fn torn(synced: &[u8], mut written: Vec<u8>) -> Vec<u8> {
    let mut old = synced.to_vec();
    old.resize(written.len(), 0);
    let sectors = written.chunks_mut(SECTOR_BYTES).zip(old.chunks(SECTOR_BYTES));
    sectors.filter(|(new, old)| new != old).step_by(2).for_each(|(new, old)| new.copy_from_slice(old));
    written
}
