//! Two copies of one group make the releases of one job. The operator clones, rolls back and wipes them at will,
//! and delays or drops whatever they send to the ledger. The accountant is the real one.

use std::{collections::BTreeSet, ops::Range};

use privacy::{Accountant, Charge, Fraction};
use stateright::{Model, Property};

use crate::{prove, refute};

/// The windows of each release. They overlap, and the budget affords only one.
const RANGES: [Range<u32>; 2] = [0..1, 0..2];
const SHARE: Fraction = Fraction::new(2, 3).unwrap();
const MAX_DRAFTS: u8 = 3;

const ONE_SET: &str = "at most one set of numbers leaves for a range";
const WITHIN_BUDGET: &str = "the numbers that leave fit the budget";

#[derive(Debug)]
struct Releases {
    /// Otherwise a group goes by its own memory of what it has released.
    ledger_is_authority: bool,
}

/// One draw of noise for one of [`RANGES`], and the entry that names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Draft {
    range: usize,
    noise: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Group {
    /// How much of the ledger it has followed.
    seen: usize,
    drafts: BTreeSet<Draft>,
    /// What it remembers letting out.
    published: Vec<Draft>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// A copy that takes no steps is a backup.
    groups: [Group; 2],
    ledger: Vec<Draft>,
    /// Every draft so far. The host may log any, however late.
    drafted: Vec<Draft>,
    left: BTreeSet<Draft>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Draft {
        group: usize,
        range: usize,
    },
    Log(Draft),
    Follow(usize),
    Publish(usize, Draft),
    /// Gives this group the other's disks: a clone, a backup or a rollback.
    Overwrite(usize),
    Wipe(usize),
}

impl Model for Releases {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(
            state.drafted.iter().filter(|draft| !state.ledger.contains(draft)).copied().map(Action::Log),
        );
        for (at, group) in state.groups.iter().enumerate() {
            let spent = if self.ledger_is_authority { &state.ledger[..group.seen] } else { &group.published };
            let affordable = |draft: Draft| charged(spent.iter().copied().chain([draft])).contains(&draft);
            let has_none = |range: &usize| group.drafts.iter().all(|draft| draft.range != *range);
            for range in (0..RANGES.len()).filter(has_none) {
                let noise = state.drafted.len() as u8;
                if noise < MAX_DRAFTS && affordable(Draft { range, noise }) {
                    actions.push(Action::Draft { group: at, range });
                }
            }
            let may_leave = |draft: &&Draft| {
                let logged = state.ledger[..group.seen].contains(draft);
                logged && affordable(**draft)
            };
            actions.extend(group.drafts.iter().filter(may_leave).map(|draft| Action::Publish(at, *draft)));
            actions.extend([Action::Follow(at), Action::Overwrite(at), Action::Wipe(at)]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Draft { group, range } => {
                let draft = Draft { range, noise: state.drafted.len() as u8 };
                state.drafted.push(draft);
                state.groups[group].drafts.insert(draft);
            }
            Action::Log(draft) => state.ledger.push(draft),
            Action::Follow(group) => {
                state.groups[group].seen = state.ledger.len().min(state.groups[group].seen + 1)
            }
            Action::Publish(group, draft) => {
                state.left.insert(draft);
                state.groups[group].drafts.remove(&draft);
                state.groups[group].published.push(draft);
            }
            Action::Overwrite(group) => state.groups[group] = state.groups[1 - group].clone(),
            Action::Wipe(group) => state.groups[group] = Group::default(),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SET, |_, state: &State| {
                state.left.iter().map(|draft| draft.range).collect::<BTreeSet<_>>().len() == state.left.len()
            }),
            Property::always(WITHIN_BUDGET, |_, state: &State| {
                state.left.iter().map(|draft| draft.range).collect::<BTreeSet<_>>().len() <= 1
            }),
            Property::sometimes("numbers leave although another draft was logged too", |_, state: &State| {
                !state.left.is_empty() && state.ledger.len() > 1
            }),
        ]
    }
}

/// Those of `entries` that are charged when they are replayed in order.
fn charged(entries: impl Iterator<Item = Draft>) -> Vec<Draft> {
    let mut accountant = Accountant::new(2);
    entries
        .filter(|entry| accountant.charge(RANGES[entry.range].clone(), SHARE) == Charge::Accepted)
        .collect()
}

#[test]
fn no_rollback_or_clone_releases_twice_or_overspends() {
    prove(Releases { ledger_is_authority: true });
}

#[test]
fn a11_a12_a_group_that_trusts_its_own_memory_releases_twice() {
    let story = refute(Releases { ledger_is_authority: false }, ONE_SET);
    assert_eq!(story.iter().filter(|action| matches!(action, Action::Publish(..))).count(), 2);
}
