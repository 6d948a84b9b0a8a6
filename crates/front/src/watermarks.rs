//! Remembering how far a group had got, and reminding it.
//!
//! A group whose disks were all put back cannot tell that it has lost uploads which it acknowledged. A front that
//! passed on those receipts can, so after a cold start the group waits to hear from it before closing their slots.
//! The same reminders tell the group that it is in service, which is the only time that counts towards a slot's grace.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    sync::{Arc, LazyLock, Mutex, MutexGuard},
    time::Duration,
};

use protocol::{
    Generation, Watermark, decode, encode,
    service::{FrontId, MAX_WATERMARKS, Reminder, ReminderAnswer, WATERMARK_HEADER, WATERMARKS_PATH},
};
use transport::{Client, HeaderMap, Method};

const PATIENCE: Duration = Duration::from_secs(1);

/// Watermarks are kept in memory, so to a group each run of this process is another front.
static FRONT_ID: LazyLock<FrontId> = LazyLock::new(|| RandomState::new().hash_one(()).to_le_bytes());

/// For each generation of one group, the furthest watermark that no later generation has answered for.
#[derive(Clone, Default)]
pub struct Watermarks(Arc<Mutex<BTreeMap<Generation, u64>>>);

impl Watermarks {
    /// Keeps the watermark that came with an answer to a batch.
    pub fn hear(&self, answer: &HeaderMap) {
        let bytes = answer.get(WATERMARK_HEADER).and_then(|text| hex::decode(text).ok());
        if let Some(watermark) = bytes.and_then(|bytes| decode(&bytes).ok()) {
            self.replace(&[], watermark);
        }
    }

    /// Shows them to one replica. Returns its answer, if it gave one.
    pub async fn remind(
        &self,
        client: &Client,
        address: &str,
        serves_phones: bool,
    ) -> Option<ReminderAnswer> {
        let shown = Reminder { front: *FRONT_ID, watermarks: self.all(), serves_phones };
        let answer =
            client.call(Method::POST, address, WATERMARKS_PATH, encode(&shown).into(), PATIENCE).await;
        let answer: ReminderAnswer = decode(&answer.ok()?.ok().ok()?.body).ok()?;
        self.replace(&shown.watermarks, answer.watermark);
        Some(answer)
    }

    fn all(&self) -> Vec<Watermark> {
        let watermark = |(&generation, &batches)| Watermark { generation, batches };
        self.held().iter().take(MAX_WATERMARKS).map(watermark).collect()
    }

    /// Keeps `theirs` in place of `shown`. A watermark that has moved on since it was shown stays.
    fn replace(&self, shown: &[Watermark], theirs: Watermark) {
        let mut held = self.held();
        held.retain(|&generation, &mut batches| {
            generation == theirs.generation || !shown.contains(&Watermark { generation, batches })
        });
        let batches = held.entry(theirs.generation).or_default();
        *batches = theirs.batches.max(*batches);
    }

    fn held(&self) -> MutexGuard<'_, BTreeMap<Generation, u64>> {
        self.0.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watermark_is_kept_until_a_later_generation_has_seen_that_very_one() {
        let at = |number, batches| Watermark { generation: Generation { number, nonce: 0 }, batches };
        let watermarks = Watermarks::default();
        watermarks.replace(&[], at(1, 9));
        watermarks.replace(&[at(1, 9)], at(1, 5));
        assert_eq!(watermarks.all(), [at(1, 9)], "a follower that is behind takes nothing back");
        watermarks.replace(&[at(1, 8)], at(2, 0));
        assert_eq!(watermarks.all(), [at(1, 9), at(2, 0)]);
        watermarks.replace(&watermarks.all(), at(2, 1));
        assert_eq!(watermarks.all(), [at(2, 1)]);
    }
}
