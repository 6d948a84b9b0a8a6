//! Whether what a node decided about a shard still holds when it reaches the log. No I/O.
//!
//! A node decides by the first `read` entries. Any number of nodes may do the same work at once, and stores delete what the
//! log no longer needs. So a slow node can find a batch missing only because a fast one has counted it.

use bytes::Bytes;
use protocol::{Catalog, Close, Closing, Entry, GroupId, PublicKey, decode};

/// Whether the log has gained anything since entry number `read` that bears on the closes or charges in `entries`.
/// They must then all be refused, and the node decides again.
pub(crate) fn is_outdated(catalog: &Catalog, shard: GroupId, read: u64, entries: &[Bytes]) -> bool {
    let is_of_shard = |key: &PublicKey| catalog.key(key).is_some_and(|(key, _)| key.group == shard);
    catalog.entries().get(read as usize..).is_none_or(|since| any_outdates(since, entries, is_of_shard))
}

fn any_outdates(since: &[Bytes], entries: &[Bytes], is_of_shard: impl Fn(&PublicKey) -> bool) -> bool {
    let entries: Vec<Entry> = entries.iter().filter_map(|entry| decode(entry).ok()).collect();
    let outdates = |logged: &Entry, new: &Entry| match (logged, new) {
        // Any of these may have ended the need for what is missing, and a loss overrides every close.
        (Entry::Close(_) | Entry::Release(_), Entry::Close(Close { closing: Closing::Lost, .. })) => true,
        // All of a count's closes take effect or none, since the loser's checkpoint is deleted.
        (Entry::Close(close), Entry::Close(_)) => is_of_shard(&close.key),
        (Entry::Close(close), Entry::Release(_)) => close.closing == Closing::Lost,
        (Entry::Release(won), Entry::Release(new)) => (won.job, won.slots) == (new.job, new.slots),
        _ => false,
    };
    let mut since = since.iter().filter_map(|entry| decode(entry).ok());
    since.any(|logged| entries.iter().any(|new| outdates(&logged, new)))
}

#[cfg(test)]
mod tests {
    use privacy::Fraction;
    use protocol::{Hash, ReleaseEntry, Slot, Slots, encode};

    use super::*;

    const FROZEN: Closing = Closing::Frozen { mark: Hash([1; 32]), uploads: 7 };
    const OF_ANOTHER_GROUP: u8 = 9;

    fn close(key: u8, closing: Closing) -> Entry {
        Entry::Close(Close { key: PublicKey([key; 32]), slots: Slots::starting(Slot(5), 1), closing })
    }

    fn charge(job: u8, numbers: u8) -> Entry {
        let (slots, share) = (Slots::starting(Slot(5), 1), Fraction::new(1, 1).unwrap());
        let (job, numbers) = (Hash([job; 32]), Hash([numbers; 32]));
        Entry::Release(ReleaseEntry { job, slots, share, numbers, is_too_large: false })
    }

    fn is_refused(entries: &[Entry], after: Entry) -> bool {
        let encoded = |entries: &[Entry]| Vec::from_iter(entries.iter().map(|it| encode(it).into()));
        any_outdates(&encoded(&[after]), &encoded(entries), |key| key.0[0] != OF_ANOTHER_GROUP)
    }

    #[test]
    fn a_loss_is_refused_once_anything_may_have_ended_the_need() {
        let loss = [close(1, Closing::Lost)];
        for logged in [close(1, FROZEN), close(OF_ANOTHER_GROUP, Closing::Lost), charge(1, 1)] {
            assert!(is_refused(&loss, logged));
        }
        assert!(!is_refused(&loss, Entry::Nonce(Hash::default())));
    }

    #[test]
    fn a_count_that_lost_the_race_for_one_key_closes_no_other() {
        let count = [close(1, FROZEN), close(2, FROZEN)];
        assert!(is_refused(&count, close(1, FROZEN)));
        assert!(!is_refused(&count, close(OF_ANOTHER_GROUP, FROZEN)));
        assert!(!is_refused(&count, charge(1, 1)));
    }

    #[test]
    fn a_charge_that_could_have_no_effect_is_not_logged() {
        assert!(is_refused(&[charge(1, 2)], charge(1, 1)));
        assert!(is_refused(&[charge(1, 2)], close(1, Closing::Lost)));
        assert!(!is_refused(&[charge(1, 2)], charge(2, 1)));
        assert!(!is_refused(&[charge(1, 2)], close(1, FROZEN)));
    }
}
