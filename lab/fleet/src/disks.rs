//! Copying and wiping a node's data folder.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

/// After this many, the last copy is kept however it came out.
const COPIES: usize = 5;

/// Copies the folder of a node that may be running. Nodes only add to their files or replace them whole, so a copy
/// during which no file came or went is one that a power cut could have left.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    for _ in 0..COPIES {
        wipe(to)?;
        let before = files(from)?;
        for file in &before {
            let copy = to.join(file);
            fs::create_dir_all(copy.parent().unwrap_or(to))?;
            unless_gone(fs::copy(from.join(file), copy).map(drop))?;
        }
        if files(from)? == before {
            break;
        }
    }
    Ok(())
}

/// Removes a folder, if it is there.
pub fn wipe(folder: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(folder))
}

/// The bytes in a folder's files.
pub fn size(folder: &Path) -> u64 {
    let files = files(folder).unwrap_or_default();
    files.iter().filter_map(|file| fs::metadata(folder.join(file)).ok()).map(|file| file.len()).sum()
}

/// Every file under `folder`, by its path from there.
fn files(folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let mut found = BTreeSet::new();
    for entry in unless_gone(fs::read_dir(folder).map(Some))?.into_iter().flatten() {
        let entry = entry?;
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            found.extend(files(&entry.path())?.into_iter().map(|file| name.join(file)));
        } else {
            found.insert(name);
        }
    }
    Ok(found)
}

fn unless_gone<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}
