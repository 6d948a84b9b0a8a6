//! Who votes: the leader's next change of membership, as a pure function of who keeps up.

use std::collections::BTreeSet;

use crate::ids::{NodeId, fewest_voters, majority};

/// A membership.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Roster {
    /// One set of voters, or the old and the new set during a change.
    pub voters: Vec<BTreeSet<NodeId>>,
    /// Every voter and learner.
    pub members: BTreeSet<NodeId>,
}

/// How a member looks to the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Health {
    /// Silent, or too slow ever to catch up from the log.
    Failing,
    /// It answers, but has long taken none of the entries that it lacks.
    Stuck,
    /// It answers, but lacks entries.
    Behind,
    /// It keeps up.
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
        let health = |id: &NodeId| if id.is_empty_seat() { Health::Failing } else { health(id) };
        let learner = |wanted| self.members.difference(voters).find(|id| health(id) == wanted);
        if let Some(ready) = learner(Health::CaughtUp) {
            let others = voters.iter().filter(|voter| voter.machine != ready.machine);
            return Some(self.with_voters(vec![voters.clone(), others.chain([ready]).copied().collect()]));
        }
        let spare_voter =
            |wanted| voters.iter().find(|id| voters.len() > fewest_voters(size) && health(id) == wanted);
        if let Some(failing) = learner(Health::Failing).or(spare_voter(Health::Failing)) {
            let failing = BTreeSet::from([*failing]);
            return Some(Self { voters: vec![voters - &failing], members: &self.members - &failing });
        }
        // A failing voter that cannot be spared gives its seat to an id that nobody runs. The quorum stays as it was, and a cold
        // start need not wait for the machine, which can help to commit nothing more. A majority must stay real members.
        let real = || voters.iter().filter(|id| !id.is_empty_seat());
        if let Some(failing) =
            real().find(|id| real().count() > majority(size) && health(id) == Health::Failing)
        {
            let others = voters.iter().copied().filter(|voter| voter != failing);
            let after = others.chain([NodeId::empty_seat(failing.machine)]).collect();
            return Some(self.with_voters(vec![voters.clone(), after]));
        }
        // It stays a learner, since it may only be receiving a large checkpoint.
        let stuck = BTreeSet::from([*spare_voter(Health::Stuck)?]);
        Some(Self { voters: vec![voters - &stuck], members: self.members.clone() })
    }

    /// The ids that can be counted on to vote. One that is halfway through its promotion cannot yet make up for the
    /// loss of another, and one whose machine has a new learner has stopped for good.
    pub fn sure_voters(&self) -> BTreeSet<NodeId> {
        let is_sure = |id: &&NodeId| {
            // A seat that is being emptied is still one seat.
            let keeps_its_seat =
                |set: &BTreeSet<_>| set.contains(*id) || set.contains(&NodeId::empty_seat(id.machine));
            let succeeds =
                |other: &NodeId| other.machine == id.machine && other != *id && !other.is_empty_seat();
            self.voters.iter().all(keeps_its_seat) && !self.members.iter().any(succeeds)
        };
        self.voters.iter().flatten().filter(is_sure).copied().collect()
    }

    fn votes(&self, id: &NodeId) -> bool {
        self.voters.iter().any(|set| set.contains(id))
    }

    fn with_voters(&self, voters: Vec<BTreeSet<NodeId>>) -> Self {
        let learners = self.members.iter().filter(|id| !self.votes(id));
        Self { members: learners.chain(voters.iter().flatten()).copied().collect(), voters }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Written as a machine's digit and then its process's: 21 is the first process of machine 2.
    fn id(digits: u8) -> NodeId {
        NodeId { machine: digits / 10, incarnation: u64::from(digits % 10) }
    }

    fn ids(all: &[u8]) -> BTreeSet<NodeId> {
        all.iter().copied().map(id).collect()
    }

    /// The membership once the leader has nothing more to change.
    fn settled(size: usize, voters: &[u8], joining: &[u8], failing: &[u8], behind: &[u8]) -> Roster {
        let start = Roster { voters: vec![ids(voters)], members: ids(voters) };
        let start = joining.iter().fold(start, |roster, learner| roster.admitting(id(*learner)));
        let health = |member: &NodeId| match (ids(failing).contains(member), ids(behind).contains(member)) {
            (true, _) => Health::Failing,
            (_, true) => Health::Behind,
            _ => Health::CaughtUp,
        };
        std::iter::successors(Some(start), |roster| roster.next(size, health)).last().unwrap()
    }

    #[test]
    fn a_learner_replaces_its_machines_old_id_only_once_it_has_caught_up() {
        assert_eq!(settled(3, &[11, 21, 31], &[32], &[], &[32]).voters, [ids(&[11, 21, 31])]);
        let replaced = settled(3, &[11, 21, 31], &[32, 33], &[], &[]);
        assert_eq!(replaced, Roster { voters: vec![ids(&[11, 21, 33])], members: ids(&[11, 21, 33]) });
    }

    #[test]
    fn a_restarted_machine_is_no_sure_voter_until_its_new_id_has_replaced_the_old() {
        let before = Roster { voters: vec![ids(&[11, 21, 31])], members: ids(&[11, 21, 31]) };
        let steps =
            std::iter::successors(Some(before.admitting(id(32))), |it| it.next(3, |_| Health::CaughtUp));
        let sure: Vec<_> = [before.clone()].into_iter().chain(steps).map(|it| it.sure_voters()).collect();
        assert_eq!(sure, [ids(&[11, 21, 31]), ids(&[11, 21]), ids(&[11, 21]), ids(&[11, 21, 32])]);
    }

    #[test]
    fn a_voter_that_takes_no_entries_becomes_a_learner_if_it_can_be_spared() {
        let before = Roster { voters: vec![ids(&[11, 21, 31])], members: ids(&[11, 21, 31]) };
        let health = |member: &NodeId| if member.machine == 1 { Health::CaughtUp } else { Health::Stuck };
        let after = std::iter::successors(Some(before.clone()), |it| it.next(3, health)).last().unwrap();
        assert_eq!(after, Roster { voters: vec![ids(&[11, 31])], ..before });
    }

    #[test]
    fn a_failing_voter_that_cannot_be_spared_leaves_an_empty_seat_until_a_machine_returns() {
        let all = &[11, 21, 31, 41, 51];
        assert_eq!(settled(5, all, &[], &[41, 51], &[]).members, ids(&[11, 21, 31, 50]));
        assert_eq!(settled(5, all, &[], &[31, 41, 51], &[]).members, ids(&[11, 21, 40, 51]));
        assert_eq!(settled(5, &[11, 21, 31, 50], &[42], &[], &[]).members, ids(&[11, 21, 31, 42]));
        assert_eq!(settled(5, &[11, 21, 31, 50], &[52], &[], &[]).members, ids(&[11, 21, 31, 52]));
    }

    #[test]
    fn a_quorum_never_falls_below_a_majority_of_the_machines() {
        assert_eq!(settled(3, &[11, 21, 31], &[], &[21, 31], &[]).voters[0].len(), 2);
        assert_eq!(settled(5, &[11, 21, 31, 41, 51], &[], &[41, 51], &[]).voters[0].len(), 4);
        assert_eq!(settled(5, &[11, 21, 31, 41], &[52], &[41], &[]).members, ids(&[11, 21, 31, 52]));
    }
}
