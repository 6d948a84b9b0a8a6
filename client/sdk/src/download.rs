//! Downloading a file in parts, so that a run which is cut off leaves the next less to do.
//!
//! Only the whole file has a hash, so what has come is trusted with nothing until then. See `journal/stopping-a-run.md`.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use phone::Request;
use protocol::Hash;

use crate::{Tally, https::Call, models::SPARE_BYTES, session::Session};

/// How the name of a file begins that has some of its parts. There is one at most.
pub(crate) const PARTIAL: &str = "partial-";
/// At the least speed that a request is allowed, a part fits in a background task on iOS.
pub(crate) const PART_BYTES: usize = 256 << 10;
/// The largest blob that a ledger stores.
const MAX_FILE_BYTES: usize = 64 << 20;

impl Tally {
    /// `None` if a part did not come, or the whole is not the file with that `hash`.
    pub(crate) fn download(&self, session: &Session, hash: &Hash) -> Option<Bytes> {
        let (name, request) = (partial_name(hash), Request::get(format!("/v1/blobs/{hash}"), MAX_FILE_BYTES));
        self.folder.remove(|other| other.starts_with(PARTIAL) && other != name).ok();
        let mut file = self.folder.read(&name).ok().flatten().unwrap_or_default();
        file.truncate(file.len() / PART_BYTES * PART_BYTES);
        let mut is_stored = true;
        let whole = loop {
            // One byte more than a part, which shows whether another follows.
            let call = Call::of(&request).for_bytes(file.len(), file.len() + PART_BYTES);
            let body = session.send(session.front(), call).ok()?;
            // Any server may ignore a range.
            if Hash::of(&body) == *hash {
                break Some(body);
            }
            if body.len() != PART_BYTES + 1 || file.len() >= MAX_FILE_BYTES {
                file.extend_from_slice(&body);
                break (Hash::of(&file) == *hash).then(|| file.into());
            }
            // With no room, the download goes on in memory.
            is_stored = is_stored && self.store_part(&name, file.len(), &body[..PART_BYTES]).is_ok();
            file.extend_from_slice(&body[..PART_BYTES]);
        };
        self.folder.remove(|other| other == name).ok();
        whole
    }

    fn store_part(&self, name: &str, offset: usize, part: &[u8]) -> io::Result<()> {
        if self.folder.free_bytes()? < SPARE_BYTES + part.len() as u64 {
            return Err(ErrorKind::StorageFull.into());
        }
        self.folder.write_at(name, offset as u64, part)
    }
}

pub(crate) fn partial_name(hash: &Hash) -> String {
    format!("{PARTIAL}{hash}")
}
