//! Fault schedules, and clusters to run them on, drawn from a seed.
//!
//! A seed fixes what is struck and when. It does not fix how threads interleave, so a failure may take several runs
//! of its seed to show again.

use deployment::Shape;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};

use crate::{
    chance::{Dice, poisson},
    workload::{Action, Fault, Role, When},
};

/// Faults are timed to be over this long before the load is, so that a cluster that stays down is seen to.
const CALM_S: f64 = 12.0;

/// With their weights.
const ACTIONS: [(Action, u32); 8] = [
    (Action::Kill, 5),
    (Action::Pause, 4),
    (Action::Isolate, 4),
    (Action::WipeDisk, 3),
    (Action::RestoreOldDisk, 3),
    (Action::KillAll, 2),
    (Action::StaleView, 1),
    (Action::ForkView, 1),
];
const ROLES: [(Role, u32); 8] = [
    (Role::AggregatorLeader, 5),
    (Role::AggregatorFollower, 2),
    (Role::Aggregator, 3),
    (Role::LedgerLeader, 3),
    (Role::LedgerFollower, 1),
    (Role::Ledger, 2),
    (Role::Witness, 2),
    (Role::Front, 1),
];

/// The issuer's faults, and the relays', are this many times further apart than the others.
const OPTIONAL_RARITY: f64 = 4.0;
/// The issuer suffers the first so many of [`ACTIONS`], which strike one node.
const ISSUER_ACTIONS: usize = 5;
/// A relay has no disk, and so suffers fewer.
const RELAY_ACTIONS: usize = 3;

/// A random schedule.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// Fixes all that is drawn.
    pub seed: u32,
    /// The mean time between faults.
    pub every_s: f64,
    /// Whether most of one group's disks are wiped at once.
    pub loses_majority: bool,
    /// Whether all of one group's disks are restored from a backup. No other fault ever leaves a majority behind.
    pub rolls_back: bool,
}

impl Schedule {
    /// With a rollback, this share of failed attempts is retried hours late.
    pub(crate) const LATE_RETRIES: f64 = 0.2;

    /// A cluster for it.
    pub fn cluster(&self) -> Shape {
        let dice = &mut self.dice(0);
        let replicas = if dice.random_bool(0.3) { 5 } else { 3 };
        Shape {
            groups: dice.random_range(1..=2),
            replicas,
            fronts: dice.random_range(1..=2),
            ..Shape::default()
        }
    }

    /// Its faults, for a cluster of `shape` under load for `duration_s`.
    pub(crate) fn faults(&self, shape: Shape, duration_s: f64) -> Vec<Fault> {
        let (dice, end_s) = (&mut self.dice(1), (duration_s - CALM_S).max(duration_s / 2.0));
        let (mut faults, mut at_s) = (Vec::new(), 0.5);
        loop {
            // Exponential gaps put many a fault inside the recovery from the one before.
            at_s += -(1.0 - dice.random::<f64>()).ln() * self.every_s;
            if at_s >= end_s {
                break;
            }
            let fault = fault(dice, shape, at_s);
            faults.push(Fault { for_s: fault.for_s.min(end_s - at_s), ..fault });
        }
        if self.loses_majority {
            let at_s = dice.random_range(0.3..0.8) * end_s;
            faults.push(Fault {
                action: Action::WipeDisk,
                role: Role::Aggregator,
                count: dice.random_range(shape.replicas / 2 + 1..=shape.replicas).into(),
                spare_majority: false,
                ..fault(dice, shape, at_s)
            });
        }
        if shape.tokens {
            faults.extend(self.optional_faults(Role::Issuer, 1 << 63, shape, end_s));
        }
        if shape.relays > 0 {
            faults.extend(self.optional_faults(Role::Relay, 1 << 62, shape, end_s));
        }
        if self.rolls_back {
            faults.extend(self.rollback(shape, end_s));
        }
        faults
    }

    /// An outage that leaves phones with uploads to retry, and later a rollback of the same group. Whoever could
    /// reveal it may be out of reach just then.
    fn rollback(&self, shape: Shape, end_s: f64) -> Vec<Fault> {
        let dice = &mut self.dice(1 << 61);
        let at_s = dice.random_range(0.4..0.8) * end_s;
        let restore = Fault {
            action: Action::RestoreOldDisk,
            role: Role::Aggregator,
            when: When::Time,
            count: shape.replicas.into(),
            // From less than lies between two watermarks in the ledger, to many slots.
            age_s: 0.1 * (10.0 * at_s).powf(dice.random::<f64>().sqrt()),
            spare_majority: false,
            ..fault(dice, shape, at_s)
        };
        let outage_s = dice.random_range(0.2..0.8) * at_s;
        let mut faults = vec![Fault { action: Action::KillAll, at_s: outage_s, for_s: 2.0, ..restore }];
        let blinding = [
            (Action::Kill, Role::Front, shape.fronts.into()),
            (Action::Isolate, Role::Front, shape.fronts.into()),
            (Action::Pause, Role::Ledger, 3),
        ];
        for (action, role, count) in blinding {
            let (lead_s, outlasts_s) = (dice.random_range(0.0..0.5), dice.random_range(0.5..4.0));
            if dice.random_bool(0.5) {
                let (at_s, for_s) = (at_s - lead_s, lead_s + restore.for_s + outlasts_s);
                faults.push(Fault { action, role, count, at_s, for_s, ..restore });
            }
        }
        faults.push(restore);
        faults
    }

    /// For a role that a cluster may lack. They are drawn apart and listed last, so a seed strikes the other roles
    /// as it does without that one.
    fn optional_faults(
        &self,
        role: Role,
        stream: u64,
        shape: Shape,
        end_s: f64,
    ) -> impl Iterator<Item = Fault> {
        let actions = &ACTIONS[..if role == Role::Issuer { ISSUER_ACTIONS } else { RELAY_ACTIONS }];
        poisson(1.0 / (OPTIONAL_RARITY * self.every_s), end_s, self.dice(stream)).map(
            move |(at_s, mut dice)| {
                let (action, drawn) = (weighted(&mut dice, actions), fault(&mut dice, shape, at_s));
                Fault { action, role, for_s: drawn.for_s.min(end_s - at_s), ..drawn }
            },
        )
    }

    fn dice(&self, stream: u64) -> Dice {
        Dice::seed_from_u64(u64::from(self.seed) << 1 | stream)
    }
}

fn fault(dice: &mut Dice, shape: Shape, at_s: f64) -> Fault {
    let action = weighted(dice, &ACTIONS);
    let role = match action {
        Action::KillAll => {
            weighted(dice, &[(Role::All, 3), (Role::Aggregator, 3), (Role::Ledger, 2), (Role::Witness, 1)])
        }
        Action::StaleView | Action::ForkView => Role::Front,
        _ => weighted(dice, &ROLES),
    };
    Fault {
        at_s,
        action,
        role,
        group: dice.random_range(0..shape.groups),
        site: 1,
        when: if dice.random_bool(0.25) { When::Release } else { When::Time },
        count: if dice.random_bool(0.2) { 2 } else { 1 },
        // From less than an election takes to more than a silent voter is given.
        for_s: 0.1 * 60f64.powf(dice.random::<f64>().sqrt()),
        age_s: dice.random_range(0.5..20.0),
        share: 0.1,
        spare_majority: true,
        sync_ms: 0.0,
        mib_s: 1.0,
    }
}

fn weighted<T: Copy>(dice: &mut Dice, choices: &[(T, u32)]) -> T {
    choices.choose_weighted(dice, |(_, weight)| *weight).expect("the weights are positive").0
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn faults(seed: u32) -> Vec<Fault> {
        Schedule { seed, every_s: 2.0, loses_majority: false, rolls_back: false }
            .faults(Shape::default(), 45.0)
    }

    #[test]
    fn a_few_seeds_draw_every_action_and_role() {
        let all: Vec<_> = (1..=20).flat_map(faults).collect();
        let kinds = |name: fn(&Fault) -> String| all.iter().map(name).collect::<BTreeSet<_>>().len();
        assert_eq!((kinds(|fault| fault.action.to_string()), kinds(|fault| fault.role.to_string())), (8, 9));
        assert!(all.iter().all(|fault| fault.spare_majority && fault.at_s + fault.for_s < 33.001));
    }

    #[test]
    fn tokens_add_faults_of_the_issuer_and_change_no_other() {
        let name = |fault: &Fault| (fault.at_s, fault.action, fault.role, fault.for_s);
        let (schedule, without) =
            (Schedule { seed: 1, every_s: 2.0, loses_majority: false, rolls_back: false }, faults(1));
        let with = schedule.faults(Shape { tokens: true, ..Shape::default() }, 45.0);
        let (same, added) = with.split_at(without.len());
        assert!(same.iter().map(name).eq(without.iter().map(name)));
        assert!(!added.is_empty() && added.iter().all(|fault| fault.role == Role::Issuer));
    }

    #[test]
    fn a_relay_adds_its_own_faults_and_changes_no_other() {
        let schedule = Schedule { seed: 1, every_s: 2.0, loses_majority: false, rolls_back: false };
        let with = schedule.faults(Shape { relays: 1, ..Shape::default() }, 45.0);
        let (others, own) = with.split_at(faults(1).len());
        assert_eq!(format!("{others:?}"), format!("{:?}", faults(1)));
        assert!(!own.is_empty() && own.iter().all(|fault| fault.role == Role::Relay));
    }

    #[test]
    fn a_rollback_strikes_a_whole_group_at_any_age_and_changes_no_other_fault() {
        let age_s = |seed| {
            let schedule = Schedule { seed, every_s: 2.0, loses_majority: false, rolls_back: true };
            let with = schedule.faults(Shape::default(), 45.0);
            assert_eq!(format!("{:?}", &with[..faults(seed).len()]), format!("{:?}", faults(seed)));
            let last = with.last().unwrap();
            assert_eq!((last.action, last.count, last.spare_majority), (Action::RestoreOldDisk, 3, false));
            last.age_s
        };
        let ages: Vec<_> = (1..=40).map(age_s).collect();
        assert!(ages.iter().any(|age_s| *age_s < 0.5) && ages.iter().any(|age_s| *age_s > 10.0));
    }

    /// Tests and documents name seeds, and must go on meaning the same faults.
    #[test]
    fn a_seed_keeps_its_meaning() {
        let name = |fault: &Fault| format!("{:.1} {} {}", fault.at_s, fault.action, fault.role);
        assert_eq!(
            faults(1)[..3].iter().map(name).collect::<Vec<_>>(),
            ["2.5 wipe-disk aggregator-leader", "4.8 pause ledger-leader", "7.5 fork-view front"]
        );
    }
}
