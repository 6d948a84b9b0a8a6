//! Gathering each group's uploads into bundles. A bundle costs one request to a front, however many uploads it holds,
//! and it is shuffled, so that the front does not learn the order in which phones called. See `journal/bundles.md`.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use bytes::Bytes;
use protocol::{
    GroupId,
    service::{MAX_BUNDLE_BYTES, MAX_BUNDLE_UPLOADS, Outcome},
};
use rand::seq::SliceRandom;
use serving::Backlog;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
    time::sleep,
};
use transport::Latency;

use crate::{fronts::Fronts, route::Route};

/// The least that a bundle's first upload waits for company. The front does not make it wait again.
const LINGER: Duration = Duration::from_millis(12);
/// A bundle costs the servers about as much as ten check-ins, however little it holds. So one that is still thin waits on
/// until it should hold this many, which also gives each upload a larger crowd to be shuffled with.
const WORTHWHILE_UPLOADS: u32 = 100;
/// But it waits no longer than this in all.
const LONGEST_LINGER: Duration = Duration::from_millis(45);
/// Room for the length before each upload, and for the count before them all.
const FRAMING_BYTES: usize = 8;
/// Of all the bundles that await an answer. A bundle outlives its callers, so the bound on their memory does not cover it.
const MAX_BYTES_ON_THE_WAY: usize = 64 << 20;

/// What became of an upload. `None` only if no front has passed it on.
pub(crate) type Delivery = oneshot::Receiver<Option<Outcome>>;
type Waiting = (Bytes, oneshot::Sender<Option<Outcome>>);

pub(crate) struct Bundles {
    pub latency: Latency,
    fronts: Arc<Fronts>,
    backlog: Arc<Backlog>,
    room: Arc<Semaphore>,
    /// Where bundles are timed and sent, whichever thread filled them.
    home: Handle,
    /// There are only as many as the log names groups.
    lanes: Mutex<BTreeMap<GroupId, Lane>>,
}

/// One group's bundle that is being filled.
struct Lane {
    /// They take turns, so that no front carries more than its share.
    routes: Vec<Arc<Route>>,
    waiting: Vec<Waiting>,
    bytes: usize,
    /// How many bundles have left, so that a timer knows whether its own still waits.
    departed: u64,
    /// Each bundle that has left holds a clone, until it is answered.
    on_the_way: Arc<()>,
}

impl Bundles {
    pub fn new(fronts: Arc<Fronts>) -> Arc<Self> {
        Arc::new(Self {
            latency: Latency::default(),
            fronts,
            backlog: Arc::default(),
            room: Semaphore::new(MAX_BYTES_ON_THE_WAY).into(),
            home: Handle::current(),
            lanes: Mutex::default(),
        })
    }

    /// Whether a check-in begun now would only wait. Not while a group on offer has nothing to do: to refuse its phones
    /// because another group is down would keep it so.
    pub fn are_backed_up(&self, mut on_offer: impl Iterator<Item = GroupId>) -> bool {
        let is_busy = |lane: &Lane| Arc::strong_count(&lane.on_the_way) > 1;
        self.backlog.refuses(Instant::now())
            && on_offer.all(|group| self.lanes().get(&group).is_some_and(is_busy))
    }

    /// Puts `upload` in the next bundle for `group`.
    pub fn submit(self: &Arc<Self>, group: GroupId, upload: Bytes) -> Delivery {
        let ((phone, delivery), bytes) = (oneshot::channel(), upload.len() + FRAMING_BYTES);
        let mut lanes = self.lanes();
        let lane = lanes.entry(group).or_insert_with(|| {
            let routes = self.fronts.homes_of(group).map(|home| Route::new(self.fronts.clone(), home).into());
            Lane {
                routes: routes.collect(),
                waiting: Vec::new(),
                bytes: 0,
                departed: 0,
                on_the_way: Arc::default(),
            }
        });
        if lane.waiting.len() == MAX_BUNDLE_UPLOADS || lane.bytes + bytes > MAX_BUNDLE_BYTES {
            self.depart(lane);
        }
        if lane.waiting.is_empty() {
            self.home.spawn(self.clone().depart_in_time(group, lane.departed));
        }
        lane.bytes += bytes;
        lane.waiting.push((upload, phone));
        delivery
    }

    async fn depart_in_time(self: Arc<Self>, group: GroupId, number: u64) {
        sleep(LINGER).await;
        let gathered =
            self.lanes().get(&group).filter(|lane| lane.departed == number).map(|lane| lane.waiting.len());
        if let Some(longer) = gathered.and_then(extra_linger) {
            sleep(longer).await;
        }
        if let Some(lane) = self.lanes().get_mut(&group).filter(|lane| lane.departed == number) {
            self.depart(lane);
        }
    }

    fn depart(&self, lane: &mut Lane) {
        let next = Vec::with_capacity(lane.waiting.len());
        let (mut waiting, route) = (
            std::mem::replace(&mut lane.waiting, next),
            lane.routes[lane.departed as usize % lane.routes.len()].clone(),
        );
        let room = self.room.clone().try_acquire_many_owned(lane.bytes as u32);
        (lane.bytes, lane.departed) = (0, lane.departed + 1);
        let Ok(room) = room else { return waiting.into_iter().for_each(|(_, phone)| _ = phone.send(None)) };
        let (backlog, on_the_way) = (self.backlog.clone(), lane.on_the_way.clone());
        let timer = self.latency.start();
        self.home.spawn(async move {
            waiting.shuffle(&mut rand::rng());
            let (uploads, phones): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
            let place = backlog.join(uploads.len(), Instant::now());
            let outcomes = route.send(uploads).await;
            drop((on_the_way, timer, room));
            if outcomes.iter().flatten().any(|outcome| matches!(outcome, Outcome::Receipt(_))) {
                serving::expect_burst(place.answered(Instant::now()));
            }
            for (index, phone) in phones.into_iter().enumerate() {
                // The phone may have hung up. It will send the same bytes again.
                _ = phone.send(outcomes.as_ref().map(|outcomes| outcomes[index]));
            }
        });
    }

    fn lanes(&self) -> MutexGuard<'_, BTreeMap<GroupId, Lane>> {
        self.lanes.lock().expect("no holder panics")
    }
}

/// How much longer a bundle waits, if it has `gathered` so many uploads in its first [`LINGER`].
fn extra_linger(gathered: usize) -> Option<Duration> {
    let in_all = (LINGER * WORTHWHILE_UPLOADS).checked_div(gathered as u32)?.min(LONGEST_LINGER);
    (in_all > LINGER).then(|| in_all - LINGER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thin_bundle_waits_longer_and_not_for_long() {
        let extra_ms = [1, 20, 60, 100, 1000].map(|gathered| extra_linger(gathered).map(|it| it.as_millis()));
        assert_eq!(extra_ms, [Some(33), Some(33), Some(8), None, None]);
    }
}
