//! This proposer's part in the [`Election`], which all its tasks share.

use std::{
    convert::Infallible,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::rules::{Election, Standing};
use crate::{errors::Obstacle, log::local::LocalLog, peers::Peer};

const TICK: Duration = Duration::from_millis(100);

pub(crate) struct Elector {
    /// This proposer's own.
    pub rank: usize,
    pub peers: Vec<Peer>,
    log: Arc<LocalLog>,
    election: Mutex<Election>,
    standing: watch::Sender<Standing>,
    was_confirmed: AtomicBool,
}

impl Elector {
    pub fn new(rank: usize, peers: Vec<Peer>, log: Arc<LocalLog>) -> Self {
        let election = Election::new(rank, 1 + peers.len(), Instant::now()).into();
        Self { rank, peers, log, election, standing: Default::default(), was_confirmed: false.into() }
    }

    /// Whether it has had all that a holder had, since it started.
    pub fn was_confirmed(&self) -> bool {
        self.was_confirmed.load(Relaxed)
    }

    pub fn is_majority(&self, proposers: usize) -> bool {
        2 * proposers > 1 + self.peers.len()
    }

    pub fn standing(&self) -> Standing {
        self.standing.borrow().clone()
    }

    pub fn standings(&self) -> watch::Receiver<Standing> {
        self.standing.subscribe()
    }

    /// Tells the election something, and acts on that.
    pub fn elect(&self, tell: impl FnOnce(&mut Election, Instant)) {
        let (mut election, now) = (self.election.lock().expect("no holder panics"), Instant::now());
        tell(&mut election, now);
        let standing = election.step(now);
        if standing.is_in_touch {
            self.log.note_in_touch();
        }
        self.was_confirmed.fetch_or(standing.is_in_touch && standing.ballot.is_some(), Relaxed);
        if *self.standing.borrow() != standing {
            self.standing.send_replace(standing);
            self.log.announce();
        }
    }

    /// Says what holds this proposer up as the leader.
    pub fn explain(&self, obstacle: Obstacle) {
        self.elect(|election, _| election.explain(obstacle));
    }

    /// The peers that are not silent.
    pub fn heard_peers(&self) -> Vec<&Peer> {
        let (election, now) = (self.election.lock().expect("no holder panics"), Instant::now());
        self.peers.iter().filter(|peer| election.heard(now).any(|(rank, _)| rank == peer.rank)).collect()
    }

    /// Whether they and this proposer are enough to store blobs.
    pub fn hears_a_majority(&self) -> bool {
        self.is_majority(1 + self.heard_peers().len())
    }

    pub async fn keep_electing(&self) -> Infallible {
        let mut last = self.log.read_copy(|state| state.published_at);
        loop {
            let published_at = self.log.read_copy(|state| state.published_at);
            let is_new = std::mem::replace(&mut last, published_at) != published_at;
            self.elect(|election, _| _ = is_new.then(|| election.note_progress()));
            sleep(TICK).await;
        }
    }
}
