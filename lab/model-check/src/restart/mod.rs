//! A group of three, through restarts and cold starts. Who may start a generation, from whose log, and who
//! votes next are decided by `replica`'s own `cold_start` and `roster`.
//!
//! Nothing here has a timer: any id may campaign, any member may seem silent and anyone may begin a cold start,
//! at any moment. So every pause and partition is among the orders tried.

mod group;
mod machine;
mod tests;

use std::{collections::BTreeMap, sync::Arc};

use replica::cold_start::{MachineId, Machines};
use stateright::{Model, Property};

use self::{
    group::{Group, MACHINES},
    machine::{Disk, Vitality},
};

const NOTHING_LOST: &str = "nothing acknowledged is lost, unless the group says that it may be";
const NO_FALSE_ALARM: &str = "a minority of bad disks is never reported as a loss";
const NO_EVIDENCE_HIDDEN: &str = "however many disks are bad, a loss is reported if one of them shows it";

#[derive(Clone, Debug)]
struct Restarts {
    /// Whether the group has just lost two disks, and recovered with an alarm. The backup is then from before that.
    has_recovered: bool,
    /// How often each kind of event may happen. The other steps are free.
    budget: Budget,
    /// How many disks may be bad at once.
    bad_disks: usize,
    without: Option<Defence>,
}

type Budget = BTreeMap<Event, u8>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Event {
    Write,
    Election,
    /// A request to join, a promotion or a removal.
    RosterChange,
    ColdStart,
    /// A cold start in which one machine's disk hangs.
    HungColdStart,
    /// A coordinator copies some or all of the winner's log.
    Copy,
    Restart,
    Wipe,
    Backup,
    Rollback,
    /// A disk of an idle copy, which was started from the backup alone.
    Transplant,
    Loss,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defence {
    /// No process resumes an old Raft id.
    NewIds,
    /// A machine stops its id for good before it reports to a cold start.
    IdsStopBeforeReporting,
    /// Only members count towards the majority that goes on without a hung disk.
    Keepers,
    /// An alarm gives way to a majority of whole disks that lack it.
    AlarmsGiveWay,
    /// No other vital entry does.
    EvidenceStands,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Write(MachineId),
    Elect {
        candidate: MachineId,
        voter: MachineId,
    },
    Replicate {
        leader: MachineId,
        follower: MachineId,
    },
    Ask {
        machine: MachineId,
        leader: MachineId,
    },
    Join(MachineId),
    ChangeRoster {
        leader: MachineId,
        silent: Option<MachineId>,
    },
    Poll {
        absent: Option<MachineId>,
        tag: u64,
    },
    PollWithHungDisk {
        hung: MachineId,
        tag: u64,
    },
    Copy {
        start: usize,
        machine: MachineId,
        /// How many entries are missing when it breaks off.
        lacking: usize,
    },
    Promise {
        start: usize,
        machine: MachineId,
    },
    Begin {
        start: usize,
        machine: MachineId,
    },
    Restart(MachineId),
    Wipe(MachineId),
    Backup(MachineId),
    Rollback(MachineId),
    Transplant {
        machine: MachineId,
        commits: bool,
        is_late: bool,
    },
    Lose(MachineId),
    /// A new machine, with an empty disk, takes the name of one that was lost.
    Replace(MachineId),
}

impl Model for Restarts {
    type State = (Group, Budget);
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        let mut group = Group::settled();
        if self.has_recovered {
            group.backup = Some((0, Arc::new(group.machine(0).disk.clone())));
            [1, 2].into_iter().for_each(|machine| group.restart(machine, Disk::default(), None));
            group.cold_start(1, true);
        }
        vec![(group, self.budget.clone())]
    }

    fn actions(&self, (group, budget): &Self::State, actions: &mut Vec<Action>) {
        let polls_in = |budget: &Budget| -> u64 {
            [Event::ColdStart, Event::HungColdStart]
                .iter()
                .flat_map(|it| budget.get(it))
                .map(|it| u64::from(*it))
                .sum()
        };
        let polls = polls_in(budget);
        // Tags are random, so a later one may be lower or higher than an earlier one.
        let is_first = polls == polls_in(&self.budget);
        for tag in if is_first { vec![100] } else { vec![polls, 200 - polls] } {
            actions.extend([None, Some(0), Some(1), Some(2)].map(|absent| Action::Poll { absent, tag }));
            actions.extend(MACHINES.map(|hung| Action::PollWithHungDisk { hung, tag }));
        }
        for machine in MACHINES {
            if group.machine(machine).dead {
                actions.push(Action::Replace(machine));
                continue;
            }
            actions.extend([Action::Restart(machine), Action::Backup(machine)]);
            if group.damaged.iter().filter(|other| **other != machine).count() < self.bad_disks {
                actions.extend([Action::Wipe(machine), Action::Rollback(machine), Action::Lose(machine)]);
                for (commits, is_late) in [(false, false), (false, true), (true, false), (true, true)] {
                    actions.push(Action::Transplant { machine, commits, is_late });
                }
            }
            for start in 0..group.cold_starts.len() {
                actions.extend([Action::Promise { start, machine }, Action::Begin { start, machine }]);
                actions.extend([0, 1].map(|lacking| Action::Copy { start, machine, lacking }));
            }
            actions.extend(group.machine(machine).joining.is_some().then_some(Action::Join(machine)));
            let Some(member) = group.machine(machine).member() else { continue };
            let (leader, others) = (machine, MACHINES.into_iter().filter(|other| *other != machine));
            if !member.leads {
                actions.extend(others.map(|voter| Action::Elect { candidate: machine, voter }));
                continue;
            }
            actions.extend([Action::Write(leader), Action::ChangeRoster { leader, silent: None }]);
            for other in others {
                actions.extend([
                    Action::Replicate { leader, follower: other },
                    Action::Ask { machine: other, leader },
                    Action::ChangeRoster { leader, silent: Some(other) },
                ]);
            }
        }
        actions.retain(|action| action.cost(group).is_none_or(|event| budget.get(&event) > Some(&0)));
    }

    fn next_state(&self, before: &Self::State, action: Action) -> Option<Self::State> {
        let (mut group, mut budget) = before.clone();
        if let Some(event) = action.cost(&group) {
            *budget.get_mut(&event)? -= 1;
        }
        match action {
            Action::Write(leader) => group.write(leader, Vitality::Evidence)?,
            Action::Elect { candidate, voter } => group.elect(candidate, voter)?,
            Action::Replicate { leader, follower } => group.replicate(leader, follower)?,
            Action::Ask { machine, leader } => group.ask(machine, leader)?,
            Action::Join(machine) => group.join(machine)?,
            Action::ChangeRoster { leader, silent } => group.change_roster(leader, silent)?,
            Action::Poll { absent, tag } => {
                group.poll(
                    MACHINES.into_iter().filter(|machine| Some(*machine) != absent).collect::<Machines>(),
                    tag,
                )?;
            }
            Action::PollWithHungDisk { hung, tag } => {
                group.poll_with(MACHINES.into(), Some(hung), tag, self.without)?
            }
            Action::Copy { start, machine, lacking } => group.copy(start, machine, lacking, self.without)?,
            Action::Promise { start, machine } => group.promise(start, machine, self.without)?,
            Action::Begin { start, machine } => group.begin(start, machine, self.without)?,
            Action::Restart(machine) => {
                group.restart(machine, group.machine(machine).disk.clone(), self.without)
            }
            Action::Backup(machine) => {
                group.backup = Some((machine, Arc::new(group.machine(machine).disk.clone())))
            }
            Action::Wipe(machine) | Action::Replace(machine) => {
                group.restart(machine, Disk::default(), self.without);
                group.damaged.insert(machine);
            }
            Action::Rollback(machine) => {
                let (_, disk) = group.backup.take().filter(|(owner, _)| *owner == machine)?;
                group.restart(machine, Disk::clone(&disk), self.without);
                group.damaged.insert(machine);
            }
            Action::Transplant { machine, commits, is_late } => {
                group.put_in_a_copys_disk(machine, commits, is_late)?;
                group.damaged.insert(machine);
            }
            Action::Lose(machine) => {
                group.declare_lost(machine);
                group.damaged.insert(machine);
            }
        }
        (group != before.0).then_some((group, budget))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |model: &Self, (group, _): &Self::State| {
                // Old disks that are a majority can hide a loss. It is for the witnesses to show that.
                let has_old_disks =
                    [Event::Rollback, Event::Transplant].iter().any(|it| model.budget.contains_key(it));
                !group.lost_silently || model.bad_disks > 1 && has_old_disks
            }),
            Property::always(NO_EVIDENCE_HIDDEN, |_, (group, _): &Self::State| !group.hid_evidence),
            Property::always(NO_FALSE_ALARM, |model: &Self, (group, _): &Self::State| {
                // The very first start, with every disk empty, does say so.
                let alarms = group.acknowledged.iter().filter(|entry| entry.cold_start == Some(true));
                model.bad_disks > 1 || alarms.count() <= 1 + usize::from(model.has_recovered)
            }),
            Property::sometimes(
                "every event happens, and then all catch up whose disks do not hang",
                |_, state: &Self::State| {
                    let (group, budget) = state;
                    let one_hangs = budget.contains_key(&Event::HungColdStart);
                    budget.values().all(|left| *left == 0)
                        && one_hangs == group.has_committed_without_a_hung_disk()
                        && group.machines.iter().filter(|machine| machine.is_caught_up()).count()
                            >= MACHINES.len() - usize::from(one_hangs)
                },
            ),
        ]
    }
}

impl Action {
    fn cost(&self, group: &Group) -> Option<Event> {
        Some(match self {
            Self::Write(_) => Event::Write,
            // The first election of a generation is part of its cold start.
            Self::Elect { candidate, .. } if group.machine(*candidate).last()?.term > 0 => Event::Election,
            Self::Ask { .. } | Self::ChangeRoster { .. } => Event::RosterChange,
            Self::Poll { .. } => Event::ColdStart,
            Self::PollWithHungDisk { .. } => Event::HungColdStart,
            Self::Copy { .. } => Event::Copy,
            Self::Restart(_) => Event::Restart,
            Self::Wipe(_) => Event::Wipe,
            Self::Backup(_) => Event::Backup,
            Self::Rollback(_) => Event::Rollback,
            Self::Transplant { .. } => Event::Transplant,
            Self::Lose(_) => Event::Loss,
            _ => return None,
        })
    }
}
