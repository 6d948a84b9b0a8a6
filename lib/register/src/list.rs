//! A hash chain of entries, and how one copy of it comes to match a signed end.
//!
//! Entries are copied from the end backwards. So each page can be checked when it arrives, anyone may supply it, and the
//! copying stops by itself where the two lists agree. The list changes only once nothing is missing.

use std::{fmt, hash::Hasher, ops::Range, sync::Arc};

use bytes::Bytes;
use tlog::Hash;

use crate::{End, MAX_ENTRY_BYTES, Name, Page, Span};

/// The most that is sent in a page of several entries. A page has 20 s to arrive, so a line of 0.11 Mbit/s makes progress.
const PAGE_BYTES: usize = 256 << 10;
/// What an entry counts for on a page, besides its bytes.
const ENTRY_OVERHEAD: usize = 64;
/// How many entries are read from an archive for one page.
const MAX_READ: u64 = 2048;

/// A register's entries, as a keeper or a caller has them. They are in memory or in an [`Archive`], and clones share their bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct List {
    /// It has all that come before `whole`.
    archive: Archived,
    whole: Run,
    /// Pages that have arrived, but are not part of the list yet.
    loose: Vec<Run>,
}

/// A page, with the chain's hash after each entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    from: u64,
    previous: Hash,
    links: Vec<Link>,
}

type Link = (Hash, Bytes);

/// Keeps the first entries of a list out of memory. Whatever it cannot read is `None`.
pub trait Archive: Send + Sync {
    /// How many it has.
    fn length(&self) -> u64;
    /// At least as many bytes as they take when encoded.
    fn bytes(&self) -> u64;
    /// See [`List::hash_at`].
    fn hash_at(&self, length: u64) -> Option<Hash>;
    /// All the entries at these positions.
    fn entries(&self, positions: Range<u64>) -> Option<Vec<Bytes>>;
}

/// It takes no part in comparisons, since the hash that follows it stands for all its entries.
#[derive(Clone, Default)]
struct Archived(Option<Arc<dyn Archive>>);

impl List {
    /// How many entries it has.
    pub fn length(&self) -> u64 {
        self.whole.to()
    }

    /// The list of the entries in `archive`.
    pub fn archived(archive: Arc<dyn Archive>) -> Option<Self> {
        let whole =
            Run { from: archive.length(), previous: archive.hash_at(archive.length())?, links: Vec::new() };
        Some(Self { archive: Archived(Some(archive)), whole, loose: Vec::new() })
    }

    /// Frees the memory of the entries that `other` has archived, if this list begins with those.
    pub fn share_archive_of(&mut self, other: &Self) {
        let Run { from, previous, .. } = other.whole;
        if from >= self.whole.from && self.whole.hash_at(from) == Some(previous) {
            let links = self.whole.links[(from - self.whole.from) as usize..].into();
            (self.archive, self.whole) = (other.archive.clone(), Run { from, previous, links });
        }
    }

    /// The hash of a list that had the hash `previous` before it gained `entry`.
    pub fn hash_after(previous: Hash, entry: &[u8]) -> Hash {
        Hash::of_parts(&[&previous.0, entry])
    }

    /// The entries from position `from` on, none of which may be archived.
    pub fn entries(&self, from: u64) -> impl Iterator<Item = &Bytes> {
        let from = from.checked_sub(self.whole.from).expect("those entries are in memory");
        self.whole.links.iter().skip(from as usize).map(|(_, entry)| entry)
    }

    /// The hash of the first `length` entries, if there are so many.
    pub fn hash_at(&self, length: u64) -> Option<Hash> {
        if length < self.whole.from {
            self.archive.0.as_ref()?.hash_at(length)
        } else {
            self.whole.hash_at(length)
        }
    }

    /// How many entries the two lists begin with alike.
    pub fn shared_with(&self, other: &Self) -> u64 {
        let (mut shared, mut most) = (0, self.length().min(other.length()));
        while shared < most {
            let length = shared + (most - shared).div_ceil(2);
            match self.hash_at(length).is_some_and(|hash| Some(hash) == other.hash_at(length)) {
                true => shared = length,
                false => most = length - 1,
            }
        }
        shared
    }

    /// The last of the entries in `span` that fit on a page, if this list has that span.
    pub(crate) fn page(&self, span: Span) -> Option<Page> {
        self.hash_at(span.to).filter(|hash| *hash == span.hash)?;
        let (from, entries) = if span.from < span.to && span.to <= self.whole.from {
            let first = span.from.max(span.to.saturating_sub(MAX_READ));
            last_that_fit(span.to, self.archive.0.as_ref()?.entries(first..span.to)?.iter())
        } else {
            let [from, to] = [span.from, span.to].map(|at| at.saturating_sub(self.whole.from) as usize);
            last_that_fit(span.to, self.whole.links.get(from..to)?.iter().map(|(_, entry)| entry))
        };
        Some(Page { from, previous: self.hash_at(from)?, entries })
    }

    /// As many as `count` entries from position `from` on, unless the archive cannot be read.
    pub(crate) fn page_from(&self, from: u64, count: u64) -> Option<Page> {
        let in_memory = self.whole.from.clamp(from, from + count);
        let mut entries =
            if from < in_memory { self.archive.0.as_ref()?.entries(from..in_memory)? } else { Vec::new() };
        entries.extend(
            self.entries(in_memory.max(self.whole.from)).take(count as usize - entries.len()).cloned(),
        );
        Some(Page { from, previous: self.hash_at(from)?, entries })
    }

    /// At least as many bytes as its entries take when encoded. It reads none from the archive.
    pub(crate) fn most_bytes(&self) -> u64 {
        let in_memory: usize = self.whole.links.iter().map(|(_, entry)| entry.len() + size_of::<u32>()).sum();
        in_memory as u64 + self.archive.0.as_ref().map_or(0, |archive| archive.bytes())
    }

    /// How many of its entries are not in memory.
    pub(crate) fn archived_length(&self) -> u64 {
        self.whole.from
    }

    /// The last page of the list, with nothing from before position `from`.
    pub(crate) fn last_page(&self, from: u64) -> Page {
        let span = Span {
            from: from.clamp(self.whole.from, self.length()),
            to: self.length(),
            hash: self.whole.hash(),
        };
        self.page(span).expect("a list has its own end")
    }

    /// Sets a page aside, for [`missing`](Self::missing) to find. It is for a sender who is trusted not to waste memory.
    pub(crate) fn stage(&mut self, page: Page) {
        if let Some(run) = Run::of(page) {
            self.keep(run);
        }
    }

    /// The same for anyone's page, but only if it is the last part of one of `spans`. It returns which.
    pub(crate) fn stage_if_wanted(&mut self, page: Page, spans: &[Span]) -> Option<usize> {
        let run = Run::of(page)?;
        let which = spans.iter().position(|span| (span.to, span.hash) == (run.to(), run.hash()))?;
        self.keep(run);
        Some(which)
    }

    /// What to ask for next, unless all the entries under `end` are at hand.
    pub(crate) fn missing(&self, name: Name, end: End) -> Option<Span> {
        self.trace(name, end).err()
    }

    /// The page that [`splice`](Self::splice) needs to make this list end at `end`, or else what is missing.
    pub(crate) fn page_to(&self, name: Name, end: End) -> Result<Page, Span> {
        let (mut from, parts) = self.trace(name, end)?;
        let mut links = parts.into_iter().rev().flatten().peekable();
        while links.next_if(|(hash, _)| self.hash_at(from + 1) == Some(*hash)).is_some() {
            from += 1;
        }
        let previous = self.hash_at(from).expect("the trace ended in this list");
        Ok(Page { from, previous, entries: links.map(|(_, entry)| entry.clone()).collect() })
    }

    /// Replaces all from `page.from` on, unless the page follows other entries than ours.
    #[must_use]
    pub(crate) fn splice(&mut self, page: Page) -> bool {
        let fits = self.hash_at(page.from) == Some(page.previous);
        if fits {
            match page.from.checked_sub(self.whole.from) {
                Some(kept) => self.whole.links.truncate(kept as usize),
                None => self.whole = Run { from: page.from, previous: page.previous, links: Vec::new() },
            }
            self.loose.clear();
            self.extend(page.entries);
        }
        fits
    }

    fn keep(&mut self, run: Run) {
        let covers = |other: &Run| other.from <= run.from && other.hash_at(run.to()) == Some(run.hash());
        if !covers(&self.whole) && !self.loose.iter().any(covers) {
            self.loose.push(run);
        }
    }

    /// Follows the chain back from `end` through loose pages, to the position at which it meets the list.
    fn trace(&self, name: Name, end: End) -> Result<(u64, Vec<&[Link]>), Span> {
        let Span { to: length, mut hash, .. } = Span::all(name, end);
        let (mut to, mut parts) = (length, Vec::new());
        while self.hash_at(to) != Some(hash) {
            let Some(run) = self.loose.iter().find(|run| run.from < to && run.hash_at(to) == Some(hash))
            else {
                // Where the lists have parted, go back twice as far each time.
                let from =
                    if self.length() < to { self.length() } else { to.saturating_sub((length - to).max(1)) };
                return Err(Span { from, to, hash });
            };
            parts.push(&run.links[..(to - run.from) as usize]);
            (to, hash) = (run.from, run.previous);
        }
        Ok((to, parts))
    }
}

/// The last of `entries` that fit on a page, and where they begin if they end at `to`.
fn last_that_fit<'a>(to: u64, entries: impl DoubleEndedIterator<Item = &'a Bytes>) -> (u64, Vec<Bytes>) {
    let mut bytes = 0;
    let fits = |entry: &&Bytes| {
        let is_first = bytes == 0;
        bytes += entry.len() + ENTRY_OVERHEAD;
        is_first || bytes <= PAGE_BYTES
    };
    let mut entries = Vec::from_iter(entries.rev().take_while(fits).cloned());
    entries.reverse();
    (to - entries.len() as u64, entries)
}

impl PartialEq for Archived {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Archived {}

impl std::hash::Hash for Archived {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl fmt::Debug for Archived {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.as_ref().map(|archive| archive.length()).fmt(f)
    }
}

impl Extend<Bytes> for List {
    fn extend<I: IntoIterator<Item = Bytes>>(&mut self, entries: I) {
        entries.into_iter().for_each(|entry| self.whole.push(entry));
    }
}

impl FromIterator<Bytes> for List {
    fn from_iter<I: IntoIterator<Item = Bytes>>(entries: I) -> Self {
        let mut list = Self::default();
        list.extend(entries);
        list
    }
}

impl Span {
    /// All that is kept under a vote for `end`.
    pub(crate) fn all(name: Name, end: End) -> Self {
        let to = name.entries_kept(end);
        Self { from: 0, to, hash: if to == 0 { Hash::default() } else { end.hash } }
    }
}

impl Run {
    /// `None` for a page with nothing on it, or more than fits.
    fn of(page: Page) -> Option<Self> {
        page.from.checked_add(page.entries.len() as u64).filter(|to| *to > page.from)?;
        let bytes: usize = page.entries.iter().map(|entry| entry.len() + ENTRY_OVERHEAD).sum();
        (bytes <= MAX_ENTRY_BYTES + ENTRY_OVERHEAD).then_some(())?;
        let mut run = Self { from: page.from, previous: page.previous, links: Vec::new() };
        page.entries.into_iter().for_each(|entry| run.push(entry));
        Some(run)
    }

    fn push(&mut self, entry: Bytes) {
        self.links.push((List::hash_after(self.hash(), &entry), entry));
    }

    fn to(&self) -> u64 {
        self.from + self.links.len() as u64
    }

    fn hash(&self) -> Hash {
        self.links.last().map_or(self.previous, |link| link.0)
    }

    fn hash_at(&self, length: u64) -> Option<Hash> {
        match length.checked_sub(self.from)? {
            0 => Some(self.previous),
            within => self.links.get(within as usize - 1).map(|link| link.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_travels_in_pages_that_a_slow_line_can_carry_in_time() {
        let list = List::from_iter((0..100).map(|byte| Bytes::from(vec![byte; 60_000])));
        let page = list.last_page(0);
        assert!((1..=300_000).contains(&page.entries.concat().len()));
    }
}
