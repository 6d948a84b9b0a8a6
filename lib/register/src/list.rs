//! A hash chain of entries, and how one copy of it comes to match a signed end.
//!
//! Entries are copied from the end backwards. So each page can be checked when it arrives, anyone may supply it, and the
//! copying stops by itself where the two lists agree. The list changes only once nothing is missing.

use bytes::Bytes;
use tlog::Hash;

use crate::{End, MAX_ENTRY_BYTES, Name, Page, Span};

/// The most that is sent in a page of several entries. A page has 20 s to arrive, so a line of 0.11 Mbit/s makes progress.
const PAGE_BYTES: usize = 256 << 10;
/// What an entry counts for on a page, besides its bytes.
const ENTRY_OVERHEAD: usize = 64;

/// A register's entries, as a keeper or a caller has them. They are all in memory, and clones share their bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct List {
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

impl List {
    /// How many entries it has.
    pub fn length(&self) -> u64 {
        self.whole.to()
    }

    /// The entries from position `from` on.
    pub fn entries(&self, from: u64) -> impl Iterator<Item = &Bytes> {
        self.whole.links.iter().skip(from as usize).map(|(_, entry)| entry)
    }

    /// The hash of the first `length` entries, if there are so many.
    pub fn hash_at(&self, length: u64) -> Option<Hash> {
        self.whole.hash_at(length)
    }

    /// How many entries the two lists begin with alike.
    pub fn shared_with(&self, other: &Self) -> u64 {
        let mut lengths = 0..=self.length().min(other.length());
        lengths.rfind(|length| self.hash_at(*length) == other.hash_at(*length)).unwrap_or(0)
    }

    /// The last of the entries in `span` that fit on a page, if this list has that span.
    pub(crate) fn page(&self, span: Span) -> Option<Page> {
        self.hash_at(span.to).filter(|hash| *hash == span.hash)?;
        let wanted = self.whole.links.get(span.from as usize..span.to as usize)?;
        let mut bytes = 0;
        let fits = |(_, entry): &&Link| {
            let is_first = bytes == 0;
            bytes += entry.len() + ENTRY_OVERHEAD;
            is_first || bytes <= PAGE_BYTES
        };
        let from = span.to - wanted.iter().rev().take_while(fits).count() as u64;
        let entries = self.entries(from).take((span.to - from) as usize).cloned().collect();
        Some(Page { from, previous: self.hash_at(from)?, entries })
    }

    /// The last page of the list, with nothing from before position `from`.
    pub(crate) fn last_page(&self, from: u64) -> Page {
        let span = Span { from: from.min(self.length()), to: self.length(), hash: self.whole.hash() };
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
            self.whole.links.truncate(page.from as usize);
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
        self.links.push((Hash::of_parts(&[&self.hash().0, &entry]), entry));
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
