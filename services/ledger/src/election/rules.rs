//! Which proposer leads. No I/O.
//!
//! Any of them may take the registers over at any moment, so nothing here bears on safety. These rules only see to it that
//! one does, that it is one that can do the work, and that rivals leave each other time to do some.

use std::{cmp::Reverse, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::errors::Obstacle;

/// A peer that has not answered for this long is taken to be gone. Each proposer also waits this long for each that ranks
/// before it.
const SILENCE: Duration = Duration::from_secs(1);
/// For how long a leader counts as the holder after the keepers have confirmed it, and a follower as up to date.
const TRUSTED_FOR: Duration = Duration::from_secs(3);
/// A leader that gives way because it cannot do its work lets the others go first for this long. They may do no better, so
/// it doubles each time, up to the longest.
const FIRST_ASIDE: Duration = Duration::from_secs(30);
const LONGEST_ASIDE: Duration = Duration::from_secs(300);
/// The least wait after being outbid. It is far longer for one that hears too few peers to store blobs.
const BACK_OFF: Duration = Duration::from_millis(200);
const LONE_BACK_OFF: Duration = Duration::from_secs(2);
/// A defeat this soon after the last doubles that wait, twice at most.
const RIVALRY: Duration = Duration::from_secs(30);

/// What a proposer tells its peers of itself. Proposers are known by rank, which is the order of their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// Who holds the registers, or is taking them over. It may be this proposer.
    pub leader: Option<usize>,
    /// The number of that one's ballot, while the keepers confirm it.
    pub ballot: Option<u64>,
    /// Why that one takes no entries, while it has no such ballot.
    pub obstacle: Option<Obstacle>,
    /// Whether its copy of the log is as new as any that it can expect to find.
    pub is_in_touch: bool,
    /// Whether it has no reason to think that another would lead better.
    pub is_fit: bool,
}

/// One proposer's view.
pub(crate) struct Election {
    me: usize,
    started: Instant,
    /// By rank. Our own place stays empty.
    peers: Vec<Peer>,
    lead: Option<Lead>,
    /// How many of its duties are failing.
    pub failures: usize,
    /// When it last gave way for that, and for how long.
    aside: Option<(Instant, Duration)>,
    /// Whether every proposer that it hears has been unfit too, since the last checkpoint. The fault was then not its own.
    were_all_unfit: bool,
    /// When it last lost the registers, and how many defeats had led up to that.
    defeat: Option<(Instant, u32)>,
    not_before: Instant,
    vacant_since: Option<Instant>,
}

#[derive(Clone, Default)]
struct Peer {
    was_asked: bool,
    heard: Option<(Instant, Standing)>,
    /// When we last had all that it had.
    matched_at: Option<Instant>,
}

#[derive(Default)]
struct Lead {
    confirmed: Option<(Instant, u64)>,
    obstacle: Option<Obstacle>,
}

impl Election {
    pub fn new(me: usize, proposers: usize, now: Instant) -> Self {
        Self {
            me,
            started: now,
            peers: vec![Peer::default(); proposers],
            lead: None,
            failures: 0,
            aside: None,
            were_all_unfit: false,
            defeat: None,
            not_before: now,
            vacant_since: None,
        }
    }

    /// A peer has answered. `is_matched` says that we now have all that it had.
    pub fn hear(&mut self, rank: usize, standing: Standing, is_matched: bool, now: Instant) {
        let matched_at = is_matched.then_some(now).or(self.peers[rank].matched_at);
        self.peers[rank] = Peer { was_asked: true, heard: Some((now, standing)), matched_at };
    }

    /// A call to a peer has failed, so its silence need not be waited out.
    pub fn miss(&mut self, rank: usize) {
        self.peers[rank] = Peer { was_asked: true, ..Peer::default() };
    }

    /// The keepers have confirmed our `ballot`.
    pub fn confirm(&mut self, ballot: u64, now: Instant) {
        if let Some(lead) = &mut self.lead {
            *lead = Lead { confirmed: Some((now, ballot)), obstacle: None };
        }
    }

    /// Says what holds us up as the leader.
    pub fn explain(&mut self, obstacle: Obstacle) {
        if let Some(lead) = &mut self.lead {
            lead.obstacle = Some(obstacle);
        }
    }

    /// Another has taken over. `chance` is random, so that two rivals do not return together.
    pub fn resign(&mut self, chance: u8, now: Instant) {
        let defeats =
            self.defeat.filter(|(at, _)| now < *at + RIVALRY).map_or(0, |(_, count)| 2.min(count + 1));
        let least = if self.is_majority(1 + self.heard(now).count()) { BACK_OFF } else { LONE_BACK_OFF };
        self.not_before = now + least * (1 << defeats) * (256 + u32::from(chance)) / 256;
        self.defeat = Some((now, defeats));
        self.give_way(now);
    }

    /// A checkpoint has been published. If all had failed, their common fault is over, and none need stand aside for it.
    pub fn note_progress(&mut self) {
        if std::mem::take(&mut self.were_all_unfit) {
            self.aside = None;
        }
    }

    /// Takes the lead or gives it up, if that is due. Call it after each change, and several times a second.
    pub fn step(&mut self, now: Instant) -> Standing {
        let is_fit = self.is_fit(now);
        self.were_all_unfit |= !is_fit && self.heard(now).map(|(_, peer)| peer.is_fit).max() == Some(false);
        if self.lead.is_some() {
            // A holder stays until it is outbid, since whoever would replace it may never get that far.
            let is_better = |(rank, peer): (usize, &Standing)| match self.ballot(now) {
                Some(ours) => peer.ballot > Some(ours),
                None => {
                    (peer.is_fit, peer.ballot.is_some(), Reverse(rank)) > (is_fit, false, Reverse(self.me))
                }
            };
            if self.leaders(now).any(is_better) {
                self.give_way(now);
            }
        } else if self.is_vacant(now) {
            let goes_first = |(rank, peer): &(usize, &Standing)| (!peer.is_fit, *rank) < (!is_fit, self.me);
            let place = self.heard(now).filter(goes_first).count() as u32;
            if now >= self.not_before.max(*self.vacant_since.get_or_insert(now) + SILENCE * place) {
                (self.lead, self.vacant_since) = (Some(Lead::default()), None);
            }
        } else {
            self.vacant_since = None;
        }
        self.standing(now)
    }

    /// The peers that are not silent, by rank.
    pub fn heard(&self, now: Instant) -> impl Iterator<Item = (usize, &Standing)> {
        self.peers.iter().enumerate().filter_map(move |(rank, peer)| {
            let (at, standing) = peer.heard.as_ref()?;
            (now < *at + SILENCE).then_some((rank, standing))
        })
    }

    fn standing(&self, now: Instant) -> Standing {
        let is_fit = self.is_fit(now);
        if let Some(lead) = &self.lead {
            let (leader, ballot) = (Some(self.me), self.ballot(now));
            let followers =
                self.heard(now).filter(|(rank, peer)| peer.leader == leader && self.matches(*rank, now));
            let is_in_touch = ballot.is_some() || self.is_majority(1 + followers.count());
            let obstacle = lead.obstacle.clone().filter(|_| ballot.is_none());
            return Standing { leader, ballot, obstacle, is_in_touch, is_fit };
        }
        match self.leaders(now).max_by_key(|(rank, peer)| (peer.ballot, peer.is_fit, Reverse(*rank))) {
            Some((rank, leader)) => Standing {
                is_in_touch: leader.is_in_touch && self.matches(rank, now),
                is_fit,
                ..leader.clone()
            },
            None => Standing { is_fit, ..Standing::default() },
        }
    }

    fn is_vacant(&self, now: Instant) -> bool {
        let asked = self.peers.iter().filter(|peer| peer.was_asked).count();
        let has_looked = asked + 1 == self.peers.len() || now >= self.started + SILENCE;
        let is_unheard = |leader| leader != self.me && self.heard(now).all(|(rank, _)| rank != leader);
        // If a peer has a holder whom we cannot hear, the fault is more likely ours.
        let is_held_elsewhere =
            self.heard(now).any(|(_, peer)| peer.ballot.is_some() && peer.leader.is_some_and(is_unheard));
        has_looked && !is_held_elsewhere && self.leaders(now).all(|(_, it)| !it.is_fit && self.is_fit(now))
    }

    fn give_way(&mut self, now: Instant) {
        if self.lead.take().is_some() && self.failures > 0 {
            let last = self.aside.filter(|(at, _)| now < *at + 4 * LONGEST_ASIDE);
            self.aside = Some((now, last.map_or(FIRST_ASIDE, |(_, time)| LONGEST_ASIDE.min(2 * time))));
        }
    }

    fn leaders(&self, now: Instant) -> impl Iterator<Item = (usize, &Standing)> {
        self.heard(now).filter(|(rank, peer)| peer.leader == Some(*rank))
    }

    fn ballot(&self, now: Instant) -> Option<u64> {
        let (at, ballot) = self.lead.as_ref()?.confirmed?;
        (now < at + TRUSTED_FOR).then_some(ballot)
    }

    fn matches(&self, rank: usize, now: Instant) -> bool {
        self.peers[rank].matched_at.is_some_and(|at| now < at + TRUSTED_FOR)
    }

    fn is_fit(&self, now: Instant) -> bool {
        self.failures == 0 && self.aside.is_none_or(|(at, time)| now >= at + time)
    }

    fn is_majority(&self, count: usize) -> bool {
        count > self.peers.len() / 2
    }
}

#[cfg(test)]
mod tests;
