//! Passing the lead on, when this machine has a quorum but cannot do a leader's work.
//!
//! Any leader may be deposed at any moment, so nothing here bears on safety. The fault may well be the same for every machine, as when
//! what the leader must reach is down. So the lead goes round in turn and ever more slowly, and somebody always stands.

use std::convert::Infallible;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::seek::DIAL_BACK_TIMEOUT;
use super::{Member, Node};
use crate::StateMachine;
use crate::ids::majority;
use crate::net::calls::{Answer, Request};

/// The least time between two handovers by one process. It doubles with each, up to the second.
const FIRST_BACK_OFF: Duration = Duration::from_secs(10);
const LONGEST_BACK_OFF: Duration = Duration::from_secs(300);

/// For this long afterwards it lets others stand first.
const STANDS_ASIDE_FOR: Duration = Duration::from_secs(30);

/// It stands all the same once it has had no leader for this long. That is well before anyone would begin a cold start.
const OTHERS_HEAD_START: Duration = Duration::from_millis(1500);

/// How often a leader asks its followers to dial it. It gives way if they fail twice in a row.
const DIAL_BACK_EVERY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Aside {
    until: Option<Instant>,
    /// When it last passed the lead on, and how long it must wait before it does so again.
    last: Option<(Instant, Duration)>,
    /// When it last had a leader, or as leader a quorum.
    in_touch_at: Option<Instant>,
}

impl Aside {
    fn take_a_turn(&mut self, now: Instant) -> bool {
        let back_off = match self.last {
            Some((at, back_off)) if now < at + back_off => return false,
            Some((at, back_off)) if now < at + 4 * LONGEST_BACK_OFF => LONGEST_BACK_OFF.min(2 * back_off),
            _ => FIRST_BACK_OFF,
        };
        self.last = Some((now, back_off));
        true
    }
}

impl<S: StateMachine> Node<S> {
    /// See [`crate::Replica::stand_aside`].
    pub fn stand_aside(&self, why: &dyn Display) {
        let (mut aside, now) = (self.aside.lock(), Instant::now());
        aside.until = Some(now + STANDS_ASIDE_FOR);
        let Some(member) = self.member() else { return };
        let Some(next) = member.next_in_turn().filter(|_| aside.take_a_turn(now)) else { return };
        tracing::warn!("this replica passes the lead to {}: {why}", self.peers.name(next.machine));
        // This fails only if Raft has stopped.
        self.runtime.spawn(async move { _ = member.raft.trigger().transfer_leader(next).await });
    }

    /// Whether it should let others campaign first.
    pub(super) fn holds_back(&self) -> bool {
        let (aside, now) = (self.aside.lock(), Instant::now());
        aside.until.is_some_and(|until| now < until)
            && aside.in_touch_at.is_some_and(|at| now < at + OTHERS_HEAD_START)
    }

    /// To be called many times a second.
    pub(super) fn pace_campaigns(&self, member: &Member<S>, is_in_touch: bool) {
        if is_in_touch {
            self.aside.lock().in_touch_at = Some(Instant::now());
        }
        member.may_campaign(!self.holds_back());
    }
}

/// A leader's heartbeats go out on its own connections, so they keep it in office even if nobody can bring it a command.
pub(super) async fn stay_within_reach<S: StateMachine>(node: &Arc<Node<S>>) -> Infallible {
    let mut failures = 0;
    loop {
        sleep(DIAL_BACK_EVERY).await;
        let leads = node.leading.borrow().is_some();
        let voters = node.member().filter(|_| leads).map(|member| member.roster().0.sure_voters());
        let others = voters.into_iter().flatten().filter(|id| id.machine != node.peers.me);
        let request = || Request::DialBack(node.peers.this_process());
        let answers = join_all(others.map(|id| node.call(id.machine, request(), DIAL_BACK_TIMEOUT))).await;
        let cannot = answers.iter().filter(|answer| matches!(answer, Ok(Answer::NotAtAddress(_)))).count();
        // Fewer could not go on without it.
        failures = if cannot >= majority(node.peers.machines.len()) { failures + 1 } else { 0 };
        if failures >= 2 {
            node.stand_aside(&"most of its peers cannot dial it");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_that_lasts_passes_the_lead_on_ever_more_slowly() {
        let (mut aside, start) = (Aside::default(), Instant::now());
        let turns =
            (0..1000).chain(3000..3020).filter(|s| aside.take_a_turn(start + Duration::from_secs(*s)));
        assert_eq!(turns.collect::<Vec<_>>(), [0, 10, 30, 70, 150, 310, 610, 910, 3000, 3010]);
    }
}
