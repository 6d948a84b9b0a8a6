//! How the log says that the numbers of a charged release are gone for good.
//!
//! Only the operator knows every front, and so only he can find that none has a copy. The entry is a nonce that follows from the
//! release's, which every build and every phone passes over.

use protocol::{Catalog, Entry, Hash, ReleaseEntry};

/// The entry that gives `release` up.
pub fn entry(release: &ReleaseEntry) -> Entry {
    Entry::Nonce(Hash::of(format!("tally lost release {}\n", Entry::Release(*release).id()).as_bytes()))
}

/// Whether the log has it.
pub fn is_logged(catalog: &Catalog, release: &ReleaseEntry) -> bool {
    catalog.index_of(&entry(release).id()).is_some()
}
