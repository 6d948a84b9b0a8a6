//! What a keeper must not forget, as a function of the changes that it has written down.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Ballot, Horizon, List, Name, Owner, Page, Signed, Span, State, Vote, disk::EntriesLost};

pub(crate) const ENTRIES_PER_CHANGE: u64 = 256;
/// No change takes more, besides its entries.
const MAX_BARE_CHANGE_BYTES: u64 = 256;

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

    /// Changes that lead from an empty disk to this state, or `None` in place of one that an archive cannot give.
    /// A long list's vote is repeated with each part of it.
    pub(crate) fn changes(&self) -> impl Iterator<Item = Option<Change>> {
        let registers = self.registers.iter().flat_map(|(&name, Register { state, list })| {
            let parts = move |vote| {
                let starts = (0..list.length().max(1)).step_by(ENTRIES_PER_CHANGE as usize);
                starts.map(move |from| {
                    Some(Change::Vote(name, vote, list.page_from(from, ENTRIES_PER_CHANGE)?))
                })
            };
            let promise = state.promise.map(|ballot| Some(Change::Promise(name, ballot)));
            promise.into_iter().chain(state.vote.into_iter().flat_map(parts))
        });
        let horizons = self.horizons.values().map(|horizon| Some(Change::Finish(*horizon)));
        horizons.chain(registers).chain(self.has_caught_up.then_some(Some(Change::CaughtUp)))
    }

    /// The first part of any list that its archive cannot give just now. It may read them all.
    pub(crate) fn first_unreadable(&self) -> Option<(Name, Span)> {
        self.registers.iter().find_map(|(name, Register { list, .. })| {
            let mut starts = (0..list.archived_length()).step_by(ENTRIES_PER_CHANGE as usize);
            let from = starts
                .find(|from| list.page_from(*from, ENTRIES_PER_CHANGE.min(list.length() - from)).is_none())?;
            let to = list.archived_length().min(from + ENTRIES_PER_CHANGE);
            Some((*name, Span { from, to, hash: list.hash_at(to)? }))
        })
    }

    /// At least as many bytes as those changes take, with `overhead` for each. It reads no archive.
    pub(crate) fn most_bytes(&self, overhead: u64) -> u64 {
        let lists = || self.registers.values().map(|register| &register.list);
        let parts: u64 = lists().map(|list| 2 + list.length() / ENTRIES_PER_CHANGE).sum();
        (parts + self.horizons.len() as u64 + 1) * (MAX_BARE_CHANGE_BYTES + overhead)
            + lists().map(List::most_bytes).sum::<u64>()
    }

    /// All the changes that lead from an empty disk to this state. It panics if an archive cannot be read.
    pub fn snapshot(&self) -> Vec<Change> {
        self.changes().collect::<Option<_>>().expect("every entry can be read")
    }

    /// Forgets each vote that `is_lost`, with its entries. If there is any, the keeper counts as empty.
    pub(crate) fn forget_votes(&mut self, is_lost: impl Fn(Name, Vote, &List) -> bool) {
        for (&name, Register { state, list }) in &mut self.registers {
            if state.vote.take_if(|vote| is_lost(name, vote.value, list)).is_some() {
                (*list, self.has_caught_up) = (List::default(), false);
            }
        }
    }

    /// Frees the memory of the entries that these lists have archived.
    pub(crate) fn share_archives(&mut self, lists: impl IntoIterator<Item = (Name, List)>) {
        for (name, list) in lists {
            if let Some(register) = self.registers.get_mut(&name) {
                register.list.share_archive_of(&list);
            }
        }
    }

    /// All the entries under one register's vote, if it has one.
    pub fn entries(&self, name: Name) -> io::Result<Option<Vec<Bytes>>> {
        let list = self.registers.get(&name).filter(|it| it.state.vote.is_some()).map(|it| &it.list);
        let read =
            |list: &List| list.page_from(0, list.length()).ok_or_else(|| io::Error::other(EntriesLost));
        Ok(list.map(read).transpose()?.map(|page| page.entries))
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
