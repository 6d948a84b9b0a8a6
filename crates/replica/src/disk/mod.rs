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
#[cfg(fuzzing)]
#[path = "../../../../fuzz/inside/replica.rs"]
pub mod fuzzing;
pub(crate) mod pulse;
pub(crate) mod seal;
mod segment;
pub(crate) mod wal;

use std::fs::File;
use std::io;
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

fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}
