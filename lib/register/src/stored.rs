//! What a keeper must not forget, as a function of the changes that it has written down.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Ballot, Horizon, List, Name, Owner, Page, Signed, State, Vote};

/// One step of a keeper's state. These are what its file holds, so their encoding must not change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// It promised a ballot.
    Promise(Name, Signed<Ballot>),
    /// It voted, and the page replaced the end of its list.
    Vote(Name, Signed<Vote>, Page),
    /// It deleted all that the horizon covers.
    Finish(Signed<Horizon>),
    /// It is no longer [empty](crate::Status::Empty).
    CaughtUp,
}

/// A keeper's durable state. The default is that of an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stored {
    pub(crate) registers: BTreeMap<Name, Register>,
    pub(crate) horizons: BTreeMap<Owner, Signed<Horizon>>,
    pub(crate) has_caught_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Register {
    pub state: State,
    pub list: List,
}

impl Stored {
    /// Returns false for a vote that cannot follow the changes so far.
    #[must_use]
    pub fn apply(&mut self, change: Change) -> bool {
        match change {
            Change::Promise(name, ballot) => self.register(name).state.promise = Some(ballot),
            Change::Vote(name, vote, page) => {
                let register = self.register(name);
                if !register.list.splice(page) {
                    return false;
                }
                register.state.vote = Some(vote);
            }
            Change::Finish(horizon) => {
                self.registers.retain(|name, _| !horizon.value.covers(*name));
                self.horizons.insert(horizon.value.owner(), horizon);
            }
            Change::CaughtUp => self.has_caught_up = true,
        }
        true
    }

    /// The fewest changes that lead from an empty disk to this state. They share the entries' bytes.
    pub fn snapshot(&self) -> Vec<Change> {
        let mut changes = Vec::from_iter(self.horizons.values().copied().map(Change::Finish));
        for (&name, Register { state, list }) in &self.registers {
            let page = Page { entries: list.entries(0).cloned().collect(), ..Page::default() };
            changes.extend(state.promise.map(|ballot| Change::Promise(name, ballot)));
            changes.extend(state.vote.map(|vote| Change::Vote(name, vote, page)));
        }
        changes.extend(self.has_caught_up.then_some(Change::CaughtUp));
        changes
    }

    /// One register's promise and vote.
    pub fn state(&self, name: Name) -> State {
        self.registers.get(&name).map(|register| register.state).unwrap_or_default()
    }

    /// The horizon that covers the register, if any does.
    pub(crate) fn finished(&self, name: Name) -> Option<Signed<Horizon>> {
        self.horizons.get(&name.owner()).copied().filter(|horizon| horizon.value.covers(name))
    }

    pub(crate) fn register(&mut self, name: Name) -> &mut Register {
        self.registers.entry(name).or_default()
    }
}
