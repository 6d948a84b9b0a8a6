//! What this process has lately stored, by [`Tag`], so that no token can fill the disks. No I/O.
//!
//! It never decides what counts: whatever it forgets is stored again, and counting finds the copy.
//! See `journal/bugs/lm1-one-upload-fills-the-disks.md`.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::{Mutex, MutexGuard},
};

use aggregator::api::Tag;
use protocol::Slot;
use segment::Digest;
use tokio::sync::watch;

/// A tag is remembered until at least so many others have come. Two tables of this size take 52 MB.
const GENERATION: usize = 900_000;
/// How often a token's other uploads are stored, beside its first. One that gets no receipt is `refused` after its slot's close, and
/// its phone then sends the events again. A phone that was restored from a backup has sent some of those already, so it must get one.
const MAX_OTHERS: u8 = 16;

#[derive(Default)]
pub(super) struct Stored {
    table: Mutex<Table>,
    /// A phone could otherwise find two uploads with one print.
    salt: RandomState,
}

#[derive(Default)]
struct Table {
    recent: HashMap<Tag, First>,
    older: HashMap<Tag, First>,
    /// The rounds whose fate is open. Each channel closes when that is known.
    in_hand: HashMap<u32, watch::Sender<()>>,
    rounds: u32,
}

/// A tag's first upload. It is saved, unless its round is in hand.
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
    round: u32,
}

/// One round's first uploads. When it is dropped, those that were not saved are forgotten.
pub(super) struct Claim<'a> {
    stored: &'a Stored,
    round: u32,
    unsaved: Vec<(Slot, Tag)>,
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
    pub async fn is_saved(&self, Original { tag, round }: Original) -> bool {
        let in_hand = self.table().in_hand.get(&round).map(watch::Sender::subscribe);
        if let Some(mut fate) = in_hand {
            _ = fate.changed().await;
        }
        self.table().first(&tag).is_some_and(|first| first.round == round)
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("no holder panics")
    }
}

impl Table {
    fn first(&mut self, tag: &Tag) -> Option<&mut First> {
        self.recent.get_mut(tag).or_else(|| self.older.get_mut(tag))
    }

    fn insert(&mut self, tag: Tag, first: First) {
        if self.recent.len() == GENERATION {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
        self.recent.insert(tag, first);
    }
}

impl Claim<'_> {
    /// One finding for each of a section's `digests`. An earlier build gives no `tags`, so all its uploads are new.
    pub fn sort(&mut self, slot: Slot, tags: &[Tag], digests: &[Digest]) -> Vec<Finding> {
        let mut table = self.stored.table();
        let sort = |(&tag, digest): (&Tag, &Digest)| {
            let print = self.stored.salt.hash_one(digest);
            match table.first(&tag) {
                Some(first) if first.print == print => {
                    return Finding::Copy(Original { tag, round: first.round });
                }
                Some(first) if first.others == MAX_OTHERS => return Finding::OneTooMany,
                Some(first) => first.others += 1,
                None => {
                    table.insert(tag, First { print, round: self.round, others: 0 });
                    self.unsaved.push((slot, tag));
                }
            }
            Finding::New
        };
        let mut findings = Vec::from_iter(tags.iter().zip(digests).map(sort));
        findings.resize(digests.len(), Finding::New);
        findings
    }

    /// Notes that the round's new uploads are committed, from `first_slot` on.
    pub fn saved_from(&mut self, first_slot: Slot) {
        self.unsaved.retain(|(slot, _)| *slot < first_slot);
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut table = self.stored.table();
        for (_, tag) in &self.unsaved {
            _ = table.recent.remove(tag).or_else(|| table.older.remove(tag));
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
    fn a_tag_is_remembered_for_one_generation_and_not_for_two() {
        let stored = Stored::default();
        let mut claim = stored.begin();
        let last = 2 * GENERATION as u64;
        (0..=last).for_each(|token| _ = sort(&mut claim, 5, token, 0));
        let is_new = [GENERATION as u64, last, 0].map(|token| sort(&mut claim, 5, token, 0) == Finding::New);
        assert_eq!(is_new, [false, false, true]);
    }
}
