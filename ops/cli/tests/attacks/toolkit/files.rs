//! Disks, as someone without the sealing key sees them.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use super::find;

const BLOCK: usize = 4096;
/// The number and the length in the clear, and two tags.
const RECORD_OVERHEAD: usize = 8 + 2 * 16;

/// Every file under a folder, by its path from there.
pub type Files = BTreeMap<PathBuf, Vec<u8>>;

/// Passes over any file that goes away meanwhile.
pub fn read(folder: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = PathBuf::from(entry.file_name());
        files.extend(read(&entry.path()).into_iter().map(|(path, bytes)| (name.join(path), bytes)));
        files.extend(fs::read(entry.path()).map(|bytes| (name, bytes)));
    }
    files
}

/// Makes `files` all that `folder` holds.
pub fn replace(folder: &Path, files: &Files) {
    fs::remove_dir_all(folder).ok();
    for (path, bytes) in files {
        fs::create_dir_all(folder.join(path).parent().unwrap()).unwrap();
        fs::write(folder.join(path), bytes).unwrap();
    }
}

pub fn is_segment(path: &Path) -> bool {
    path.starts_with("sealed/log") && !path.ends_with("head")
}

pub fn is_part(path: &Path) -> bool {
    path.starts_with("sealed/checkpoint") && !path.file_name().unwrap().to_string_lossy().contains("manifest")
}

/// Where each record of a log segment lies, and its exact length.
pub fn records(segment: &[u8]) -> Vec<(Range<usize>, usize)> {
    let field = |at: usize| Some(u32::from_le_bytes(*segment.get(at..)?.first_chunk()?) as usize);
    let (mut records, mut at) = (Vec::new(), 0);
    while let Some(length) = field(at + 4).filter(|_| field(at) == Some(records.len())) {
        let end = at + (RECORD_OVERHEAD + length).next_multiple_of(BLOCK);
        records.push((at..end, length));
        at = end;
    }
    records
}

/// Waits until a replica's checkpoint is at rest with `count` parts, and returns their names and sizes. The five that say
/// what the enclave's other parts are do not count: its manifest, and its lists of keys, of days, of one key's tables and of the census's cells.
/// Nor does the host's index of digests.
pub fn checkpoint_parts(data: &Path, count: usize) -> BTreeMap<PathBuf, usize> {
    let count = count + 6;
    let written = |path: &Path| fs::metadata(data.join(path)).and_then(|file| file.modified()).ok();
    let mut before = BTreeMap::new();
    find(&format!("a checkpoint of {count} parts"), || {
        let parts = read(data).into_iter().filter(|(path, _)| is_part(path));
        let parts: BTreeMap<_, _> = parts.map(|(path, bytes)| (path, bytes.len())).collect();
        let manifest = written("sealed/checkpoint/manifest".as_ref());
        let whole = parts.len() == count && parts.keys().all(|part| written(part) <= manifest);
        (std::mem::replace(&mut before, parts.clone()) == parts && whole).then_some(parts)
    })
}
