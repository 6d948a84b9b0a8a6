//! What this process has lately stored, by [`Tag`], so that no token can fill the disks. No I/O.
//!
//! It never decides what counts: whatever it forgets is stored again, and counting finds the copy.
//! See `journal/bugs/lm1-one-upload-fills-the-disks.md`.

use std::{
    collections::HashMap,
    hash::{BuildHasher, Hash, RandomState},
    sync::{Mutex, MutexGuard},
};

use aggregator::api::Tag;
use protocol::Slot;
use segment::Digest;
use tokio::sync::watch;

/// A tag is remembered until at least so many others have come. Two tables of this size take 52 MB.
const GENERATION: usize = 900_000;
/// The same for tokens' other uploads. They are kept apart, so that they push no tag out.
const GENERATION_OF_OTHERS: usize = 50_000;
/// How many other uploads of a token are stored, beside its first. One that gets no receipt is `refused` after its slot's close,
/// and its phone then sends the events again. One that was restored from a backup has sent some already, so it must get a receipt.
const MAX_OTHERS: u8 = 16;

#[derive(Default)]
pub(super) struct Stored {
    table: Mutex<Table>,
    /// A phone could otherwise find two uploads with one print.
    salt: RandomState,
}

#[derive(Default)]
struct Table {
    firsts: Generations<Tag, First, GENERATION>,
    /// Their rounds, by their tags and prints.
    others: Generations<(Tag, u64), u32, GENERATION_OF_OTHERS>,
    /// The rounds whose fate is open. Each channel closes when that is known.
    in_hand: HashMap<u32, watch::Sender<()>>,
    rounds: u32,
}

/// A map that keeps at least its last `SIZE` keys, and at most twice as many.
struct Generations<K, V, const SIZE: usize> {
    recent: HashMap<K, V>,
    older: HashMap<K, V>,
}

/// A tag's first upload. Like any other in the table, it is saved unless its round is in hand.
struct First {
    print: u64,
    round: u32,
    others: u8,
}

/// What is to become of an upload.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Finding {
    /// It is to be stored.
    New,
    /// It shares the fate of the same bytes, which came earlier.
    Copy(Original),
    OneTooMany,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Original {
    tag: Tag,
    print: u64,
    round: u32,
}

/// One round's new uploads. When it is dropped, those that were not saved are forgotten.
pub(super) struct Claim<'a> {
    stored: &'a Stored,
    round: u32,
    unsaved: Vec<(Slot, Tag, u64)>,
}

impl Stored {
    pub fn begin(&self) -> Claim<'_> {
        let mut table = self.table();
        let round = table.rounds.wrapping_add(1);
        table.rounds = round;
        table.in_hand.insert(round, watch::Sender::default());
        Claim { stored: self, round, unsaved: Vec::new() }
    }

    /// Waits until that is known.
    pub async fn is_saved(&self, Original { tag, print, round }: Original) -> bool {
        let in_hand = self.table().in_hand.get(&round).map(watch::Sender::subscribe);
        if let Some(mut fate) = in_hand {
            _ = fate.changed().await;
        }
        self.table().round_of(tag, print) == Some(round)
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("no holder panics")
    }
}

impl Table {
    /// The round that has stored this very upload, or is doing so.
    fn round_of(&mut self, tag: Tag, print: u64) -> Option<u32> {
        let first = self.firsts.get(&tag).filter(|first| first.print == print).map(|first| first.round);
        first.or_else(|| self.others.get(&(tag, print)).copied())
    }
}

impl<K, V, const SIZE: usize> Default for Generations<K, V, SIZE> {
    fn default() -> Self {
        Self { recent: HashMap::new(), older: HashMap::new() }
    }
}

impl<K: Eq + Hash, V, const SIZE: usize> Generations<K, V, SIZE> {
    fn get(&mut self, key: &K) -> Option<&mut V> {
        self.recent.get_mut(key).or_else(|| self.older.get_mut(key))
    }

    fn insert(&mut self, key: K, value: V) {
        if self.recent.len() == SIZE {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
        self.recent.insert(key, value);
    }

    fn remove(&mut self, key: &K) -> Option<V> {
        self.recent.remove(key).or_else(|| self.older.remove(key))
    }
}

impl Claim<'_> {
    /// One finding for each of a section's `digests`. An earlier build gives no `tags`, so all its uploads are new.
    pub fn sort(&mut self, slot: Slot, tags: &[Tag], digests: &[Digest]) -> Vec<Finding> {
        let mut table = self.stored.table();
        let sort = |(&tag, digest): (&Tag, &Digest)| {
            let print = self.stored.salt.hash_one(digest);
            if let Some(round) = table.round_of(tag, print) {
                return Finding::Copy(Original { tag, print, round });
            }
            match table.firsts.get(&tag) {
                Some(first) if first.others == MAX_OTHERS => return Finding::OneTooMany,
                Some(first) => {
                    first.others += 1;
                    table.others.insert((tag, print), self.round);
                }
                None => table.firsts.insert(tag, First { print, round: self.round, others: 0 }),
            }
            self.unsaved.push((slot, tag, print));
            Finding::New
        };
        let mut findings = Vec::from_iter(tags.iter().zip(digests).map(sort));
        findings.resize(digests.len(), Finding::New);
        findings
    }

    /// Notes that the round's new uploads are committed, from `first_slot` on.
    pub fn saved_from(&mut self, first_slot: Slot) {
        self.unsaved.retain(|(slot, ..)| *slot < first_slot);
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut table = self.stored.table();
        for &(_, tag, print) in &self.unsaved {
            let was_another = table.others.remove(&(tag, print)).is_some();
            match table.firsts.get(&tag) {
                Some(first) if first.print == print => _ = table.firsts.remove(&tag),
                Some(first) => first.others = first.others.saturating_sub(was_another.into()),
                None => {}
            }
        }
        table.in_hand.remove(&self.round);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn sort(claim: &mut Claim<'_>, slot: u32, token: u64, upload: u8) -> Finding {
        claim.sort(Slot(slot), &[token.to_le_bytes()], &[Digest([upload; 16])])[0]
    }

    fn original(stored: &Stored, token: u64) -> Original {
        match sort(&mut stored.begin(), 0, token, 0) {
            Finding::Copy(original) => original,
            other => panic!("token {token}'s upload is {other:?}"),
        }
    }

    #[test]
    fn a_copy_is_saved_only_once_its_original_is_committed() {
        let stored = Stored::default();
        let (mut committed, mut failed) = (stored.begin(), stored.begin());
        let findings =
            [sort(&mut committed, 5, 1, 0), sort(&mut committed, 4, 2, 0), sort(&mut failed, 5, 3, 0)];
        assert_eq!(findings, [Finding::New; 3]);
        let originals = [1, 2, 3].map(|token| original(&stored, token));
        let fates = || originals.map(|it| stored.is_saved(it).now_or_never());
        assert_eq!(fates(), [None; 3]);
        committed.saved_from(Slot(5));
        drop((committed, failed));
        assert_eq!(fates(), [Some(true), Some(false), Some(false)]);

        // Those are stored again, and that is no news for the copies that waited.
        let mut again = stored.begin();
        assert_eq!([2, 3].map(|token| sort(&mut again, 5, token, 0)), [Finding::New; 2]);
        assert_eq!(fates(), [Some(true), Some(false), Some(false)]);
    }

    #[test]
    fn a_token_pays_for_a_few_uploads_and_its_first_keeps_its_receipt() {
        let stored = Stored::default();
        let mut claim = stored.begin();
        let new = (0..=255).filter(|upload| sort(&mut claim, 5, 1, *upload) == Finding::New).count();
        assert_eq!(new, 1 + usize::from(MAX_OTHERS));
        claim.saved_from(Slot(0));
        drop(claim);
        assert_eq!(stored.is_saved(original(&stored, 1)).now_or_never(), Some(true));
    }

    #[test]
    fn neither_copies_nor_failed_commits_of_a_tokens_second_upload_use_up_its_allowance() {
        let stored = Stored::default();
        let deliver = |upload, is_committed: bool| {
            let mut claim = stored.begin();
            let finding = sort(&mut claim, 5, 1, upload);
            claim.saved_from(Slot(if is_committed { 0 } else { 6 }));
            finding
        };
        deliver(0, true);
        (0..60).for_each(|attempt| assert_eq!(deliver(1, attempt == 59), Finding::New, "attempt {attempt}"));
        for _ in 0..60 {
            let Finding::Copy(original) = deliver(1, true) else { panic!("it was not taken for a copy") };
            assert_eq!(stored.is_saved(original).now_or_never(), Some(true));
        }
        assert_eq!(deliver(2, true), Finding::New);
    }

    #[test]
    fn a_tag_is_remembered_for_one_generation_and_not_for_two() {
        let stored = Stored::default();
        let mut claim = stored.begin();
        let last = 2 * GENERATION as u64;
        (0..=last).for_each(|token| _ = sort(&mut claim, 5, token, 0));
        let is_new = [GENERATION as u64, last, 0].map(|token| sort(&mut claim, 5, token, 0) == Finding::New);
        assert_eq!(is_new, [false, false, true]);
    }
}
