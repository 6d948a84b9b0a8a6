//! Who votes: the leader's next change of membership, as a pure function of who keeps up.

use std::collections::BTreeSet;

use crate::ids::{NodeId, fewest_voters};

/// A membership.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Roster {
    /// One set of voters, or the old and the new set during a change.
    pub voters: Vec<BTreeSet<NodeId>>,
    /// Every voter and learner.
    pub members: BTreeSet<NodeId>,
}

/// How a member looks to the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Health {
    Silent,
    Behind,
    CaughtUp,
}

impl Roster {
    /// Adds a learner, in place of any earlier learner of its machine.
    pub fn admitting(&self, id: NodeId) -> Self {
        let stays = |member: &NodeId| member.machine != id.machine || self.votes(member);
        let members = self.members.iter().copied().filter(stays).chain([id]).collect();
        Self { voters: self.voters.clone(), members }
    }

    /// The next step, if any, in a group of `size` machines. Each set of voters has at most one id
    /// of each machine, and is large enough for its quorum to be a majority of the machines.
    pub fn next(&self, size: usize, health: impl Fn(&NodeId) -> Health) -> Option<Self> {
        let voters = self.voters.last()?;
        if self.voters.len() > 1 {
            return Some(self.with_voters(vec![voters.clone()]));
        }
        let learner = |wanted| self.members.difference(voters).find(|id| health(id) == wanted);
        if let Some(ready) = learner(Health::CaughtUp) {
            let others = voters.iter().filter(|voter| voter.machine != ready.machine);
            return Some(self.with_voters(vec![voters.clone(), others.chain([ready]).copied().collect()]));
        }
        let spare_voter =
            voters.iter().find(|id| voters.len() > fewest_voters(size) && health(id) == Health::Silent);
        let silent = BTreeSet::from([*learner(Health::Silent).or(spare_voter)?]);
        Some(Self { voters: vec![voters - &silent], members: &self.members - &silent })
    }

    fn votes(&self, id: &NodeId) -> bool {
        self.voters.iter().any(|set| set.contains(id))
    }

    fn with_voters(&self, voters: Vec<BTreeSet<NodeId>>) -> Self {
        let learners = self.members.iter().filter(|id| !self.votes(id));
        Self { members: learners.chain(voters.iter().flatten()).copied().collect(), voters }
    }
}
