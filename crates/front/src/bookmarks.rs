//! Remembering how far a group had got, and reminding it.
//!
//! A group whose disks were all put back cannot tell that it has lost uploads which it acknowledged. A front that
//! passed on those receipts can, if it speaks before the group closes their slots, two seconds after recovering.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use protocol::{
    decode, encode,
    service::{BOOKMARK_HEADER, BOOKMARKS_PATH, Bookmark, MAX_BOOKMARKS},
};
use transport::{Client, HeaderMap, Method};

const REMIND_EVERY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(1);

/// For each generation of one group, the furthest bookmark that no later generation has answered for.
#[derive(Clone, Default)]
pub struct Bookmarks(Arc<Mutex<BTreeMap<u64, u64>>>);

impl Bookmarks {
    /// Keeps the bookmark that came with an answer to a batch.
    pub fn hear(&self, answer: &HeaderMap) {
        let bytes = answer.get(BOOKMARK_HEADER).and_then(|text| hex::decode(text).ok());
        if let Some(bookmark) = bytes.and_then(|bytes| decode(&bytes).ok()) {
            self.replace(&[], bookmark);
        }
    }

    /// Shows them to one replica for ever. Each replica has a task of its own, so a frozen one delays nothing.
    pub async fn remind(self, client: Client, address: String) {
        loop {
            let shown = self.all();
            let answer = client.call(Method::POST, &address, BOOKMARKS_PATH, encode(&shown).into(), PATIENCE);
            if let Some(theirs) = answer.await.ok().and_then(|answer| decode(&answer.ok().ok()?.body).ok()) {
                self.replace(&shown, theirs);
            }
            tokio::time::sleep(REMIND_EVERY).await;
        }
    }

    fn all(&self) -> Vec<Bookmark> {
        let bookmark = |(&generation, &batches)| Bookmark { generation, batches };
        self.held().iter().take(MAX_BOOKMARKS).map(bookmark).collect()
    }

    /// Keeps `theirs` in place of `shown`. A bookmark that has moved on since it was shown stays.
    fn replace(&self, shown: &[Bookmark], theirs: Bookmark) {
        let mut held = self.held();
        held.retain(|&generation, &mut batches| {
            generation == theirs.generation || !shown.contains(&Bookmark { generation, batches })
        });
        let batches = held.entry(theirs.generation).or_default();
        *batches = theirs.batches.max(*batches);
    }

    fn held(&self) -> MutexGuard<'_, BTreeMap<u64, u64>> {
        self.0.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bookmark_is_kept_until_a_later_generation_has_seen_that_very_one() {
        let (at, bookmarks) = (|generation, batches| Bookmark { generation, batches }, Bookmarks::default());
        bookmarks.replace(&[], at(1, 9));
        bookmarks.replace(&[at(1, 9)], at(1, 5));
        assert_eq!(bookmarks.all(), [at(1, 9)], "a follower that is behind takes nothing back");
        bookmarks.replace(&[at(1, 8)], at(2, 0));
        assert_eq!(bookmarks.all(), [at(1, 9), at(2, 0)]);
        bookmarks.replace(&bookmarks.all(), at(2, 1));
        assert_eq!(bookmarks.all(), [at(2, 1)]);
    }
}
