//! Tabs that were loaded before and after a site's update share one phone. All of them count by the newest schema, or an old
//! tab's check-in would erase the rows that it cannot read. Each records by its own.

use std::io;

use phone::Schema;

use crate::folder::Folder;

/// The text of the schema that the phone counts by.
const FILE: &str = "schema";

/// The stored schema, if it has grown from this tab's `own`.
pub(super) fn newer_than(own: &Schema) -> io::Result<Option<Schema>> {
    let stored = Folder.read(FILE)?.and_then(|it| String::from_utf8(it).ok()?.parse::<Schema>().ok());
    Ok(stored.filter(|it| it.size() > own.size() && it.additions_to(own).is_ok()))
}

/// Has every tab whose own is no newer count by this one.
pub(super) fn store(text: &str) -> io::Result<()> {
    let size = |text: &[u8]| Some(str::from_utf8(text).ok()?.parse::<Schema>().ok()?.size());
    let is_stored = |it: Vec<u8>| it == text.as_bytes() || size(&it) == size(text.as_bytes());
    if Folder.read(FILE)?.is_some_and(is_stored) { Ok(()) } else { Folder.replace(FILE, text.as_bytes()) }
}
