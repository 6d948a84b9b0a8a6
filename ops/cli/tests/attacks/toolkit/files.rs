//! Disks, as someone without the sealing key sees them.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use segment::Batch;
use store::record;

/// What a store's file holds, by the first byte of its label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Label {
    Root,
    Part,
    Draft,
    Numbers,
}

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

/// `None` unless `path` is one of the files that counters keep.
pub fn label(path: &Path) -> Option<Label> {
    let name = path.strip_prefix("store/files").ok()?.to_str()?.strip_suffix(".v1")?;
    let name: store::FileName = protocol::decode(&hex::decode(name).ok()?).ok()?;
    Some([Label::Root, Label::Part, Label::Draft, Label::Numbers][usize::from(name.label[0])])
}

pub fn has_batches(path: &Path) -> bool {
    path.starts_with("store/batches")
}

/// The whole batches in one of a segment's files.
pub fn batches_in(file: &[u8]) -> Vec<Batch> {
    let fill = |buffer: &mut [u8], at: u64| {
        let bytes = file.get(at as usize..at as usize + buffer.len());
        Ok::<_, ()>(bytes.map(|bytes| buffer.copy_from_slice(bytes)).is_some())
    };
    let records =
        (0..file.len() as u64).step_by(record::BLOCK).filter_map(|at| record::read(at, fill).unwrap());
    records.filter_map(|(_, bytes)| Batch::decode(bytes).ok()).collect()
}

/// The batches on a disk that hold uploads.
pub fn batches(disk: &Files) -> Vec<Batch> {
    let all = disk.iter().filter(|(path, _)| has_batches(path)).flat_map(|(_, file)| batches_in(file));
    all.filter(|batch| !batch.sections().is_empty()).collect()
}
