//! The digests of the uploads that recent slots took, for phones that ask after the key has gone.
//!
//! A host of an earlier release neither proposes nor keeps them, so replicas may differ here, and nothing else depends on it.
//! Each list counts the uploads that it accounts for, and is used only if the slot's close has the same number.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use digests::Digest;
use protocol::{Hash, PublicKey, Slot, encode};
use replica::Part;
use serde::{Deserialize, Serialize};

/// The role of the part that has all but the pages.
pub(super) const INDEX: &str = "lists of digests";
const PAGE: &str = "page of digests ";
/// Those that are in no page yet are written again by every checkpoint.
const DIGESTS_PER_PAGE: usize = 1 << 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Digests {
    lists: BTreeMap<(Slot, PublicKey), SlotDigests>,
    /// The pages that no checkpoint has put on the disk yet.
    #[serde(skip)]
    in_memory: BTreeMap<Hash, Bytes>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SlotDigests {
    /// How many uploads were counted by the commands that brought these digests.
    uploads: u64,
    /// The hash of each page, which is an encoded list.
    pub pages: Vec<Hash>,
    pub newest: Vec<Digest>,
}

impl Digests {
    pub fn is_page(role: &str) -> bool {
        role.starts_with(PAGE)
    }

    pub fn role_of(page: Hash) -> String {
        format!("{PAGE}{page}")
    }

    /// Those of a closed slot that counted so many `uploads`, if none is missing.
    pub fn of(&self, key: PublicKey, slot: Slot, uploads: u64) -> Option<SlotDigests> {
        self.lists.get(&(slot, key)).filter(|list| list.uploads == uploads).cloned()
    }

    pub fn page_in_memory(&self, page: Hash) -> Option<Bytes> {
        self.in_memory.get(&page).cloned()
    }

    /// Notes that so many `uploads` have been counted, all of which are among `digests`.
    pub(super) fn add(&mut self, key: PublicKey, slot: Slot, uploads: usize, digests: Vec<Digest>) {
        let list = self.lists.entry((slot, key)).or_default();
        list.uploads += uploads as u64;
        list.newest.extend(digests);
        if list.newest.len() >= DIGESTS_PER_PAGE {
            self.in_memory.extend(list.end_page());
        }
    }

    /// Puts all the digests of the slots `before` into pages, and forgets those that are too old at this witnessed `time`.
    /// The day's checkpoint then deletes their files.
    pub(super) fn close(&mut self, before: Slot, time: u64) {
        self.lists.retain(|(slot, _), list| {
            let is_kept = digests::are_kept(slot.day(), time);
            if !is_kept {
                list.pages.iter().for_each(|page| drop(self.in_memory.remove(page)));
            } else if *slot < before {
                self.in_memory.extend(list.end_page());
            }
            is_kept
        });
    }

    pub(super) fn parts(&self) -> Vec<Part> {
        let page = |page: &Hash| {
            let bytes = self.page_in_memory(*page);
            let bytes = move || bytes.ok_or_else(|| io::Error::other("a page of digests has left the disk"));
            Part { role: Self::role_of(*page), frozen: true, bytes: Box::new(bytes) }
        };
        let all = self.clone();
        let index =
            Part { role: INDEX.into(), frozen: false, bytes: Box::new(move || Ok(encode(&all).into())) };
        self.lists.values().flat_map(|list| &list.pages).map(page).chain([index]).collect()
    }

    /// Frees the memory of the pages that have these roles on our disk.
    pub(super) fn shelved(&mut self, roles: &[&str]) {
        for page in roles.iter().filter_map(|role| role.strip_prefix(PAGE)?.parse().ok()) {
            self.in_memory.remove(&page);
        }
    }
}

impl SlotDigests {
    fn end_page(&mut self) -> Option<(Hash, Bytes)> {
        let page = encode(&Some(std::mem::take(&mut self.newest)).filter(|it| !it.is_empty())?);
        let name = Hash::of(&page);
        self.pages.push(name);
        Some((name, page.into()))
    }
}
