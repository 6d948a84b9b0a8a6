//! Where a scheduled release stands, judged from the ledger alone.

use std::{collections::BTreeMap, sync::Arc};

use privacy::Charge;
use tlog::Hash;

use crate::{Catalog, CheckedKey, Closing, LoggedJob, ReleaseEntry, Scheduled, Slot, Slots, encode};

/// Where a scheduled release stands.
#[derive(Clone, Debug)]
pub enum ReleaseStatus {
    /// Some key may still take uploads for it.
    Open,
    /// It can be computed, from one partial of each of these keys.
    Ready(Vec<Arc<CheckedKey>>),
    /// It has been charged, for the numbers that this entry names.
    Charged(ReleaseEntry),
    /// Some of its uploads may be lost, so it will never be released.
    Lost,
    /// Phones were never offered the job in its slots, or this catalog has forgotten some of those.
    NotCollected,
    /// Entries that the schedule did not call for have used up its share.
    Unaffordable,
}

impl ReleaseStatus {
    /// Whether the exact counts may still be needed for this release.
    pub fn needs_counts(&self) -> bool {
        matches!(self, Self::Open | Self::Ready(_))
    }
}

/// The key, among those of a [`ReleaseStatus::Ready`] release, whose group draws its noise. Its build may read all the
/// others, and the choice spreads releases evenly over the groups.
pub fn coordinator(job: Hash, slots: Slots, keys: &[Arc<CheckedKey>]) -> Option<&Arc<CheckedKey>> {
    let allowed = keys.iter().filter(|own| keys.iter().all(|key| key.readers.contains(&own.build())));
    allowed.min_by_key(|key| Hash::of(&encode(&(job, slots, key.group))))
}

impl Catalog {
    /// Where `release`, from the schedule of `logged`, stands.
    pub fn standing(&self, logged: &LoggedJob, release: &Scheduled<'_>) -> ReleaseStatus {
        let slots = release.slots;
        if let Some(entry) = logged.releases.get(&slots) {
            return ReleaseStatus::Charged(*entry);
        }
        // Until then, a new offer may still name another key for these slots.
        if Slot::first_not_due(self.position().time()) < slots.end {
            return ReleaseStatus::Open;
        }
        self.standing_once_due(logged, release)
    }

    /// The [`coordinator`] of the release for which `entry` was charged, as it was then.
    pub fn drafter(&self, entry: &ReleaseEntry) -> Option<&Arc<CheckedKey>> {
        self.as_charged(entry).map(|(coordinator, _)| coordinator)
    }

    /// The [`keys_digest`](crate::keys_digest) of the keys that this release had to sum.
    pub fn keys_summed(&self, entry: &ReleaseEntry) -> Option<Hash> {
        self.as_charged(entry).map(|(_, keys)| *keys)
    }

    fn as_charged(&self, entry: &ReleaseEntry) -> Option<&(Arc<CheckedKey>, Hash)> {
        let logged = self.jobs().get(&entry.job)?;
        logged.drafters.get(&entry.slots).filter(|_| logged.releases.get(&entry.slots) == Some(entry))
    }

    /// Whether the only group that knew the numbers of the charged `entry` has said that it lost them. If they
    /// are not in the blob store, they can come only from a disk that is away, such as that of a front which copied them.
    pub fn draft_is_lost(&self, entry: &ReleaseEntry) -> bool {
        self.drafter(entry).is_some_and(|key| {
            let mut slots = key.slots.within(entry.slots).iter();
            slots.any(|slot| self.closing(&key.public, slot) == Some(Closing::Lost))
        })
    }

    /// Depends on the entries alone, so that it is the same in every replay, whatever times that one saw.
    pub(crate) fn standing_once_due(&self, logged: &LoggedJob, release: &Scheduled<'_>) -> ReleaseStatus {
        let slots = release.slots;
        // Keyed by the public key, so that a key is summed once however often it was logged or offered.
        let offers = self.offers_during(slots).filter(|offer| offer.offer().jobs.contains(&logged.job.id()));
        let keys = offers.filter(|_| self.horizon() <= slots.start).flat_map(|offer| offer.keys());
        let keys: BTreeMap<_, _> = keys.map(|key| (key.public, key)).collect();
        let closings = |key: &CheckedKey| -> Vec<_> {
            key.slots.within(slots).iter().map(|slot| self.closing(&key.public, slot)).collect()
        };
        let any = |closing| keys.values().any(|key| closings(key).contains(&closing));
        if any(Some(Closing::Lost)) {
            return ReleaseStatus::Lost;
        }
        if any(None) {
            return ReleaseStatus::Open;
        }
        let used =
            |key: &&Arc<CheckedKey>| closings(key).iter().any(|closing| *closing != Some(Closing::Unused));
        let used: Vec<_> = keys.values().copied().filter(used).cloned().collect();
        if used.is_empty() {
            return ReleaseStatus::NotCollected;
        }
        let windows = logged.job.windows_in(slots).expect("a scheduled release covers whole windows");
        match logged.accountant.clone().charge(windows, release.share) {
            Charge::Accepted => ReleaseStatus::Ready(used),
            Charge::Replayed | Charge::Refused => ReleaseStatus::Unaffordable,
        }
    }
}
