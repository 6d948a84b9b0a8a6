//! Telling a late upload whether it was counted.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex},
    time::Duration,
};

use aggregator::api::{OpenedSection, Receipts};
use protocol::{Receipt, Verdict, service::Batch};
use segment::Digest;
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    Node,
    counter::{self, Lookup},
};

/// A late upload must not keep the rest of its round waiting while a list is fetched. Its retry will find the answer at hand.
const PATIENCE: Duration = Duration::from_millis(50);
const MAX_LOOKUPS: usize = 256;
/// That takes about 50 MB, and lasts for a phone's longest pause at a thousand late uploads a second.
const MAX_REMEMBERED: usize = 900_000;

/// The lookups in hand, and what the last ones found.
pub(super) struct Lookups {
    room: Arc<Semaphore>,
    found: Mutex<Found>,
}

/// Whether each upload is in its slot's list, which never changes. A digest covers the upload's key and slot.
#[derive(Default)]
struct Found {
    is_listed: HashMap<Digest, bool>,
    oldest_first: VecDeque<Digest>,
}

/// The receipts of late uploads. There are none until their slot's close is witnessed, since only that says what was counted.
pub(super) async fn verdicts(
    node: &Arc<Node>,
    uploads: &Batch,
    section: &OpenedSection,
) -> Vec<(usize, Receipt)> {
    let (own, header, digests) = (node.clone(), section.header, super::digests(uploads, section));
    let wanted = digests.clone();
    let lookup = async move { counter::look_up(&own, header.key, header.slot, &wanted).await };
    let receipt = |((place, receipts), verdict): (&(usize, Receipts), Option<Verdict>)| match verdict? {
        Verdict::Saved => Some((*place, receipts.saved)),
        Verdict::Refused => Some((*place, receipts.not_counted)),
        Verdict::Closed => Some((*place, receipts.closed)),
    };
    let verdicts = node.intake.lookups.judge(&digests, lookup).await;
    section.uploads.iter().zip(verdicts).filter_map(receipt).collect()
}

impl Default for Lookups {
    fn default() -> Self {
        Self { room: Semaphore::new(MAX_LOOKUPS).into(), found: Mutex::default() }
    }
}

impl Lookups {
    /// Goes by `lookup` if that is quick, as it is for a lost slot, and otherwise by what earlier ones have found.
    async fn judge(
        self: &Arc<Self>,
        digests: &[Digest],
        lookup: impl Future<Output = Lookup> + Send + 'static,
    ) -> Vec<Option<Verdict>> {
        if let Ok(turn) = self.room.clone().try_acquire_owned() {
            let (lookups, wanted) = (self.clone(), digests.to_vec());
            let lookup = tokio::spawn(async move {
                let (lookup, _turn) = (lookup.await, turn);
                if let Lookup::Listed(listed) = &lookup {
                    let mut found = lookups.found.lock().expect("no holder panics");
                    wanted
                        .into_iter()
                        .zip(listed)
                        .for_each(|(digest, is_listed)| found.note(digest, *is_listed));
                }
                lookup
            });
            if let Ok(Ok(Lookup::Lost)) = timeout(PATIENCE, lookup).await {
                return vec![Some(Verdict::Closed); digests.len()];
            }
        }
        let found = self.found.lock().expect("no holder panics");
        let verdict = |is_listed: &bool| if *is_listed { Verdict::Saved } else { Verdict::Refused };
        digests.iter().map(|digest| found.is_listed.get(digest).map(verdict)).collect()
    }
}

impl Found {
    fn note(&mut self, digest: Digest, is_listed: bool) {
        if self.is_listed.insert(digest, is_listed).is_none() {
            self.oldest_first.push_back(digest);
        }
        if self.oldest_first.len() > MAX_REMEMBERED
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.is_listed.remove(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_retry_gets_its_verdict_though_every_lookup_outlasts_its_round() {
        let (lookups, digests) = (Arc::<Lookups>::default(), [1, 2].map(|it| Digest([it; 16])));
        let far = || async {
            sleep(4 * PATIENCE).await;
            Lookup::Listed(vec![true, false])
        };
        let began = Instant::now();
        assert_eq!((lookups.judge(&digests, far()).await, began.elapsed()), (vec![None; 2], PATIENCE));
        sleep(Duration::from_secs(30)).await;
        assert_eq!(lookups.judge(&digests, far()).await, [Verdict::Saved, Verdict::Refused].map(Some));
        assert_eq!(lookups.judge(&digests, async { Lookup::Lost }).await, [Some(Verdict::Closed); 2]);
    }
}
