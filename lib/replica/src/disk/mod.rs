//! Everything that touches the disk. All of it blocks.
//!
//! ```text
//! label                        whose folder this is; the only file in the clear
//! sealed/log/head              the segments, in order, and the machine's standing
//! sealed/log/<number>          a segment: chained frames, one for each fsync
//! sealed/checkpoint/manifest   the newest checkpoint's parts, by role and hash
//! sealed/checkpoint/<salt>     one part
//! set-aside-{first,latest}/    a former `sealed` that did not verify
//! ```

pub(crate) mod checkpoint;
pub(crate) mod folder;
pub(crate) mod pulse;
pub(crate) mod seal;
mod segment;
pub(crate) mod wal;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// The files were read, but are not what this replica wrote.
pub(crate) fn damaged(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// Tells files that are wrong, short or missing from a disk that does not work.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// Durable on return. A crash leaves either the old contents or the new.
fn replace(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let draft = folder.join("draft");
    std::fs::write(&draft, contents)?;
    sync(&draft)?;
    std::fs::rename(&draft, folder.join(name))?;
    sync(folder)
}

/// Works on files and folders alike.
fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all().inspect(|()| pulse::beat())
}

/// Makes the next read of a file come from the disk.
///
/// After a failed sync, Linux keeps the pages that it could not write, and no later sync writes them. A process that
/// read them would build on a record that vanishes at the next power cut.
fn drop_from_cache(path: &Path) -> io::Result<()> {
    Ok(rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Reads a file in which a write may have failed. On ext4, such a block gives `EIO` until the file system is mounted again.
///
/// Blocks that cannot be read are given as zeros, and the seals then tell a torn last write from damage.
fn read_past_failed_writes(path: &Path) -> io::Result<Vec<u8>> {
    match std::fs::read(path) {
        Err(error) if is_unreadable(&error) => {
            let file = File::open(path)?;
            let length = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
            salvage(length, |block, at| file.read_exact_at(block, at), || check_device(path))
        }
        read => read,
    }
}

/// A device that is away for a moment fails every read, and its log must not pass for a short one. So a block is given up
/// only if it fails again between two proofs that the device works.
fn salvage(
    length: usize,
    mut read: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    mut check_device: impl FnMut() -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    for (block, at) in bytes.chunks_mut(segment::BLOCK).zip((0..).step_by(segment::BLOCK)) {
        if read(block, at).is_ok() {
            continue;
        }
        check_device()?;
        match read(block, at) {
            Err(error) if is_unreadable(&error) => check_device().map(|()| block.fill(0))?,
            read => read?,
        }
    }
    Ok(bytes)
}

/// Writes a small file beside `path`, and reads it back from the device.
fn check_device(path: &Path) -> io::Result<()> {
    let probe = path.with_file_name("draft");
    std::fs::write(&probe, "probe")?;
    sync(&probe)?;
    drop_from_cache(&probe)?;
    std::fs::read(&probe).map(drop)
}

fn is_unreadable(error: &io::Error) -> bool {
    error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}

fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::{segment::BLOCK, *};

    fn failure() -> io::Result<()> {
        Err(rustix::io::Errno::IO.into())
    }

    /// Reads three blocks of ones, of which the last fails `times` times.
    fn read(mut times: u32, check_device: impl FnMut() -> io::Result<()>) -> Option<Vec<u8>> {
        let read = |block: &mut [u8], at| {
            block.fill(1);
            let fails = at == 2 * BLOCK as u64 && times > 0;
            times -= u32::from(fails);
            if fails { failure() } else { Ok(()) }
        };
        salvage(3 * BLOCK, read, check_device).ok().map(|bytes| bytes.into_iter().step_by(BLOCK).collect())
    }

    #[test]
    fn a_block_whose_write_failed_reads_as_zeros_but_a_device_that_is_away_loses_nothing() {
        assert_eq!(read(u32::MAX, || Ok(())), Some(vec![1, 1, 0]));
        assert_eq!(read(1, || Ok(())), Some(vec![1, 1, 1]));
        assert_eq!(read(u32::MAX, failure), None);
        let mut checks = [Ok(()), failure()].into_iter();
        assert_eq!(read(u32::MAX, || checks.next().unwrap()), None);
    }
}
