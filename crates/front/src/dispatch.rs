//! Getting a batch to one of a group's replicas, whichever of them are dead, frozen or cut off.
//!
//! A batch may be delivered any number of times. So rather than wait to learn that a replica has failed, we send
//! the batch to another as well and take the first answer.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::{
    decode, encode,
    service::{BUSY_HEADER, Batch, Busy, FOLLOWER_HEADER, Outcome, UPLOADS_PATH},
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use transport::{Client, Method};

use crate::{bookmarks::Bookmarks, relief::Relief};

/// Long enough for an election. After it, phones are told to retry.
const PATIENCE: Duration = Duration::from_millis(1500);
/// A replica that answers nothing at all for this long, while it has a batch, is passed over. One that is only
/// busy keeps answering earlier batches, so overload does not double the work.
const SILENCE: Duration = Duration::from_millis(100);
/// A replica answers in about the order in which it was asked. A batch that was overtaken by one sent this much
/// later is stuck on its connection, where one lost packet can cost a second.
const OVERTAKEN_BY: Duration = Duration::from_millis(75);
/// Between rounds in which every replica refused.
const REFUSAL_PAUSE: Duration = Duration::from_millis(25);
/// How often a replica that was passed over is sent a spare copy of a batch, to see if it is back.
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// A replica that has had no batch from us for this long may have become idle, whatever it last said.
const BUSY_FADES_IN: Duration = Duration::from_secs(1);

pub struct Dispatcher {
    replicas: Vec<Arc<Replica>>,
    turn: AtomicUsize,
    reminders: JoinSet<()>,
}

struct Replica {
    client: Client,
    address: String,
    bookmarks: Bookmarks,
    health: Mutex<Health>,
    relief: Mutex<Relief>,
}

#[derive(Clone, Copy)]
enum Health {
    /// It `last` answered a batch that was sent at `asked`.
    Answering {
        asked: Instant,
        last: Instant,
        follows: bool,
        busy: Busy,
    },
    PassedOver {
        probed: Instant,
    },
}

/// The order in which replicas are tried. One that has not answered yet is taken for the leader.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Leader,
    Follower,
    PassedOver,
}

impl Dispatcher {
    pub fn new(client: Client, addresses: Vec<String>) -> Self {
        let now = Instant::now();
        let health =
            || Mutex::new(Health::Answering { asked: now, last: now, follows: false, busy: Busy::default() });
        let bookmarks = Bookmarks::default();
        let replica = |address| {
            Arc::new(Replica {
                client: client.clone(),
                address,
                bookmarks: bookmarks.clone(),
                health: health(),
                relief: Mutex::default(),
            })
        };
        Self {
            replicas: addresses.into_iter().map(replica).collect(),
            turn: AtomicUsize::new(0),
            reminders: JoinSet::new(),
        }
    }

    /// Starts the tasks that show each replica how far the group had got when it answered us.
    pub fn with_reminders(mut self) -> Self {
        for replica in &self.replicas {
            self.reminders
                .spawn(replica.bookmarks.clone().remind(replica.client.clone(), replica.address.clone()));
        }
        self
    }

    /// One outcome for each upload, or `None` if no replica answered in time.
    pub async fn send(&self, batch: Batch) -> Option<Vec<Outcome>> {
        let body = Bytes::from(encode(&batch));
        drop(batch);
        for replica in self.replicas.iter().filter(|replica| replica.is_due_a_probe()) {
            let (replica, body) = (replica.clone(), body.clone());
            tokio::spawn(async move { replica.call(body).await });
        }
        let rounds = async {
            loop {
                if let Some(outcomes) = self.round(&body).await {
                    return outcomes;
                }
                sleep(REFUSAL_PAUSE).await;
            }
        };
        timeout(PATIENCE, rounds).await.ok()
    }

    /// Offers `body` to each replica at most once. `None` if they all refuse.
    async fn round(&self, body: &Bytes) -> Option<Vec<Outcome>> {
        let mut calls = FuturesUnordered::new();
        for replica in self.in_order() {
            calls.push(replica.call(body.clone()));
            tokio::select! {
                answer = calls.next() => if let Some(Some(outcomes)) = answer { return Some(outcomes) },
                () = replica.fails_to_answer() => {}
            }
        }
        while let Some(answer) = calls.next().await {
            if answer.is_some() {
                return answer;
            }
        }
        None
    }

    /// The leader, unless a follower relieves it; then followers, which take turns so that a new leader is soon found;
    /// then the rest.
    fn in_order(&self) -> Vec<&Replica> {
        let mut ranked: Vec<_> = self.replicas.iter().map(|replica| (replica.rank(), &**replica)).collect();
        ranked.sort_by_key(|(rank, _)| *rank);
        let turn = self.turn.fetch_add(1, Relaxed);
        for equals in ranked.chunk_by_mut(|a, b| a.0 == b.0) {
            equals.rotate_left(turn % equals.len());
        }
        if let [(Rank::Leader, leader), (Rank::Follower, follower), ..] = ranked[..]
            && follower.relieves(leader)
        {
            ranked.swap(0, 1);
        }
        ranked.into_iter().map(|(_, replica)| replica).collect()
    }
}

impl Replica {
    async fn call(&self, body: Bytes) -> Option<Vec<Outcome>> {
        let asked = Instant::now();
        let answer = self.client.call(Method::POST, &self.address, UPLOADS_PATH, body, PATIENCE).await;
        let answer = answer.inspect(|answer| self.bookmarks.hear(&answer.headers));
        let follows = answer.as_ref().is_ok_and(|answer| answer.headers.contains_key(FOLLOWER_HEADER));
        let busy = answer
            .as_ref()
            .ok()
            .and_then(|answer| answer.headers.get(BUSY_HEADER)?.to_str().ok()?.parse().ok());
        let outcomes = answer.ok().and_then(|answer| decode(&answer.ok().ok()?.body).ok());
        let now = Instant::now();
        self.set(if outcomes.is_some() {
            Health::Answering { asked, last: now, follows, busy: busy.unwrap_or_default() }
        } else {
            Health::PassedOver { probed: now }
        });
        outcomes
    }

    /// Resolves when a batch that is sent now should go to another replica as well.
    async fn fails_to_answer(&self) {
        let sent = Instant::now();
        loop {
            sleep(SILENCE).await;
            match self.health() {
                Health::Answering { asked, .. } if asked > sent + OVERTAKEN_BY => return,
                Health::Answering { last, .. } if last.elapsed() < SILENCE => {}
                _ => return self.set(Health::PassedOver { probed: Instant::now() }),
            }
        }
    }

    fn rank(&self) -> Rank {
        match self.health() {
            Health::Answering { follows: false, .. } => Rank::Leader,
            Health::Answering { follows: true, .. } => Rank::Follower,
            Health::PassedOver { .. } => Rank::PassedOver,
        }
    }

    /// Whether this replica, whose turn it is, should take a batch in `leader`'s place.
    fn relieves(&self, leader: &Self) -> bool {
        let (Some(leader), Some(follower)) = (leader.busy(), self.busy()) else { return false };
        self.relief.lock().expect("no holder panics").takes_turn(leader, follower)
    }

    /// `None` if it has been passed over.
    fn busy(&self) -> Option<f32> {
        let Health::Answering { last, busy, .. } = self.health() else { return None };
        Some(busy.share() * (1.0 - last.elapsed().div_duration_f32(BUSY_FADES_IN)).max(0.0))
    }

    fn is_due_a_probe(&self) -> bool {
        let due = matches!(self.health(), Health::PassedOver { probed } if probed.elapsed() >= PROBE_EVERY);
        if due {
            self.set(Health::PassedOver { probed: Instant::now() });
        }
        due
    }

    fn health(&self) -> Health {
        *self.health.lock().expect("no holder panics")
    }

    fn set(&self, health: Health) {
        *self.health.lock().expect("no holder panics") = health;
    }
}

#[cfg(test)]
pub(crate) mod tests;
