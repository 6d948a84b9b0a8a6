//! The history on disk: a file for each upload, so that adding one needs little room, and damage costs only one.
//!
//! A check-in moves the disclosures about unread, so neither its time nor a file's size shows what they hold.

use std::{cmp::Reverse, io};

use phone::PaddedDisclosure;
use protocol::{Hash, Slot, decode, encode};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::folder::Folder;

/// How each file's name begins. Formats 1 and 2 kept every entry in one file of just this name, with no checksum.
/// That file stays until its entries have made way.
const STEM: &str = "history";
pub(super) const MAX_KEPT: usize = 30;

/// What became of an upload. The first three are encoded as a [`phone::Verdict`] is.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ending {
    Saved,
    Closed,
    Refused,
    Unsent,
}

pub(super) type Entry = (PaddedDisclosure, Option<Ending>);

/// Newest first. An upload whose file is damaged has no entry.
pub(super) fn read(folder: &Folder) -> Vec<(Slot, Option<Entry>)> {
    let mut all = Vec::new();
    for name in names(folder).unwrap_or_default() {
        match load(folder, &name) {
            Some(entries) => all.extend(entries.into_iter().map(|entry| (entry.0.slot(), Some(entry)))),
            None => all.extend(slot_of(&name).map(|slot| (slot, None))),
        }
    }
    all.sort_by_key(|(slot, _)| Reverse(*slot));
    all.truncate(MAX_KEPT);
    all
}

/// Adds nothing if the upload is there already. A phone seals one upload a day, so its slot names it.
pub(crate) fn add(folder: &Folder, disclosure: &PaddedDisclosure) -> io::Result<()> {
    let (kept, slot) = (read(folder), disclosure.slot());
    if kept.iter().any(|(earlier, entry)| *earlier == slot && entry.is_some()) {
        // Whoever put its file in place may have been killed before this.
        return folder.sync();
    }
    store(folder, &format!("{STEM}-{}", slot.0), &[(disclosure.clone(), None)])?;
    if let Some(&(oldest, _)) = kept.iter().filter(|(earlier, _)| *earlier != slot).nth(MAX_KEPT - 2) {
        // Whatever stays is never shown, and goes with the next upload.
        folder.remove(|name| slot_of(name).is_some_and(|slot| slot < oldest)).ok();
        edit(folder, |entries| entries.retain(|(upload, _)| upload.slot() >= oldest)).ok();
    }
    Ok(())
}

pub(crate) fn confirm(folder: &Folder, slot: Slot, ending: Ending) -> io::Result<()> {
    edit(folder, |entries| {
        entries
            .iter_mut()
            .filter(|(upload, _)| upload.slot() == slot)
            .for_each(|entry| entry.1 = Some(ending));
    })
}

/// Removes the uploads that never left the phone.
pub(crate) fn forget_unsent(folder: &Folder) -> io::Result<()> {
    edit(folder, |entries| entries.retain(|(_, ending)| *ending != Some(Ending::Unsent)))
}

pub(crate) fn wipe(folder: &Folder) -> io::Result<()> {
    folder.remove(|name| name.starts_with(STEM))
}

/// Rewrites or removes each file whose entries `change` alters.
fn edit(folder: &Folder, change: impl Fn(&mut Vec<Entry>)) -> io::Result<()> {
    let endings = |entries: &[Entry]| entries.iter().map(|(_, ending)| *ending).collect::<Vec<_>>();
    for name in names(folder)? {
        let Some(mut entries) = load(folder, &name) else { continue };
        let before = endings(&entries);
        change(&mut entries);
        if entries.is_empty() {
            folder.remove(|other| other == name)?;
        } else if endings(&entries) != before {
            store(folder, &name, &entries)?;
        }
    }
    Ok(())
}

fn names(folder: &Folder) -> io::Result<Vec<String>> {
    folder.names(|name| name == STEM || slot_of(name).is_some())
}

fn slot_of(name: &str) -> Option<Slot> {
    name.strip_prefix(STEM)?.strip_prefix('-')?.parse().ok().map(Slot)
}

/// `None` if it is damaged or cannot be read. Nothing that the phone decides depends on it.
fn load(folder: &Folder, name: &str) -> Option<Vec<Entry>> {
    let file = Zeroizing::new(folder.read(name).ok()??);
    match file.split_last_chunk() {
        Some((body, checksum)) if Hash::of(body).0 == *checksum => decode(body).ok(),
        _ => decode(&file).ok().filter(|_| name == STEM),
    }
}

fn store(folder: &Folder, name: &str, entries: &[Entry]) -> io::Result<()> {
    let body = Zeroizing::new(encode(&entries));
    folder.replace(name, &Zeroizing::new([&body[..], &Hash::of(&body).0].concat()))
}
