//! A library for `LD_PRELOAD` that keeps what a power cut would: each file and folder as it was when last synced.
//!
//! The copies are in the folder `$PLATTER`, named by inode. A folder's copy has a name on each line.

use std::{
    env, fs, io,
    os::{fd::RawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    thread::sleep,
    time::Duration,
};

/// A slow disk, so that a cut just after an early answer comes before its sync has ended.
const SYNC_TAKES: Duration = Duration::from_millis(100);

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: RawFd) -> i32 {
    keep(Path::new(&format!("/proc/self/fd/{descriptor}"))).expect("the platter takes a copy");
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: RawFd) -> i32 {
    fsync(descriptor)
}

fn keep(path: &Path) -> io::Result<()> {
    let bytes = if path.is_dir() { names(path)?.into_bytes() } else { fs::read(path)? };
    sleep(SYNC_TAKES);
    let platter = PathBuf::from(env::var_os("PLATTER").expect("PLATTER names a folder"));
    let copy = platter.join(path.metadata()?.ino().to_string());
    let unfinished = copy.with_extension("unfinished");
    fs::write(&unfinished, bytes)?;
    fs::rename(unfinished, copy)
}

fn names(folder: &Path) -> io::Result<String> {
    fs::read_dir(folder)?.map(|file| Ok(format!("{}\n", file?.file_name().display()))).collect()
}
