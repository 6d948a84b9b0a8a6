//! Downloading a file in parts, so that a run which is cut off leaves the next less to do.
//!
//! Only the whole file has a hash, so what has come is trusted with nothing until then. See `journal/stopping-a-run.md`.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use phone::{MAX_OFFER_BYTES, Request};
use protocol::Hash;

use crate::{HttpsError, Tally, https::Call, models::SPARE_BYTES, session::Session};

/// How the name of a model's file begins that has some of its parts. There is one at most.
pub(crate) const PARTIAL: &str = "partial-";
/// The same for a job's list of names. The phone keeps nothing of an offer until it has all of it, so these stay when they are whole.
pub(crate) const LIST: &str = "list-";
/// At the least speed that a request is allowed, a part fits in a background task on iOS.
pub(crate) const PART_BYTES: usize = 256 << 10;
/// The largest blob that a ledger stores.
const MAX_FILE_BYTES: usize = 64 << 20;

/// A blob, and where its parts wait.
struct Download<'a> {
    request: &'a Request,
    hash: &'a Hash,
    name: String,
    /// The free space that they must leave.
    spare_bytes: u64,
}

impl Tally {
    /// A model's file. `None` if a part did not come, or the whole is not the file with that `hash`.
    pub(crate) fn download(&self, session: &Session, hash: &Hash) -> Option<Bytes> {
        let (name, request) = (partial_name(hash), &Request::blob(hash, MAX_FILE_BYTES));
        self.folder.remove(|other| other.starts_with(PARTIAL) && other != name).ok();
        let download = Download { request, hash, name, spare_bytes: SPARE_BYTES };
        let file = self.get_parts(session, &download, self.stored_parts(&download)).ok()?;
        self.folder.remove(|other| other == download.name).ok();
        (Hash::of(&file) == *hash).then_some(file)
    }

    /// The response to a `request` for the list with that `hash`. The phone reports a forged one, so it never gets one that its own disk may have spoilt.
    pub(crate) fn download_list(
        &self,
        session: &Session,
        request: &Request,
        hash: &Hash,
    ) -> Result<Bytes, HttpsError> {
        // The phone then needs room for its own copy of all the offer's lists.
        let spare_bytes = SPARE_BYTES + MAX_OFFER_BYTES as u64;
        let download = Download { request, hash, name: format!("{LIST}{hash}"), spare_bytes };
        // So many are not all of one offer.
        if self.folder.bytes_in(|name| name.starts_with(LIST)).is_ok_and(|it| it > MAX_OFFER_BYTES as u64) {
            self.forget_lists();
        }
        let stored = self.stored_parts(&download);
        if Hash::of(&stored) == *hash {
            return Ok(stored.into());
        }
        let is_resumed = stored.len() >= PART_BYTES;
        let list = self.get_parts(session, &download, stored)?;
        if Hash::of(&list) == *hash {
            return Ok(list);
        }
        self.folder.remove(|other| other == download.name).ok();
        if is_resumed { self.get_parts(session, &download, Vec::new()) } else { Ok(list) }
    }

    /// Once the phone has its own copy of them, or must hold nothing of any offer.
    pub(crate) fn forget_lists(&self) {
        self.folder.remove(|name| name.starts_with(LIST)).ok();
    }

    fn stored_parts(&self, download: &Download<'_>) -> Vec<u8> {
        self.folder.read(&download.name).ok().flatten().unwrap_or_default()
    }

    /// `file` with the parts that follow its whole ones. Nothing has checked it.
    fn get_parts(
        &self,
        session: &Session,
        download: &Download<'_>,
        mut file: Vec<u8>,
    ) -> Result<Bytes, HttpsError> {
        file.truncate(file.len() / PART_BYTES * PART_BYTES);
        let mut is_stored = true;
        loop {
            // One byte more than a part, which shows whether another follows.
            let call = Call::of(download.request).for_bytes(file.len(), file.len() + PART_BYTES);
            let body = session.call(session.front(), call)?;
            // Any server may ignore a range.
            let is_whole = Hash::of(&body) == *download.hash;
            if is_whole {
                file.clear();
            }
            let is_last =
                is_whole || body.len() != PART_BYTES + 1 || file.len() >= download.request.max_response_bytes;
            let part = if is_last { &body[..] } else { &body[..PART_BYTES] };
            // With no room, the download goes on in memory. A model's file is about to be stored under its own name.
            if !is_last || download.name.starts_with(LIST) {
                is_stored = is_stored && self.store_part(download, file.len(), part).is_ok();
            }
            file.extend_from_slice(part);
            if is_last {
                return Ok(file.into());
            }
        }
    }

    fn store_part(&self, download: &Download<'_>, offset: usize, part: &[u8]) -> io::Result<()> {
        if self.folder.free_bytes()? < download.spare_bytes + part.len() as u64 {
            return Err(ErrorKind::StorageFull.into());
        }
        self.folder.write_at(&download.name, offset as u64, part)
    }
}

pub(crate) fn partial_name(hash: &Hash) -> String {
    format!("{PARTIAL}{hash}")
}
