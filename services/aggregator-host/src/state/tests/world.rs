//! The world of the enclave's own tests, and what it can do with whole groups.

#[path = "../../../../../enclave/aggregator/src/tests/world.rs"]
mod surroundings;

use std::sync::Arc;

use protocol::{CheckedJob, Entry, GroupId, Hash, Job, KeyTerms, LogPosition};

pub use self::surroundings::*;
use super::group::Group;
use crate::state::Command;

impl World {
    /// A world in which `job` is on offer, and the `N` groups that collect it.
    pub fn collecting<const N: usize>(job: Job) -> (Self, [Group; N], Arc<CheckedJob>) {
        let mut world = Self::new();
        let mut groups = std::array::from_fn(|id| world.group(id as u32));
        let keys = groups.each_mut().map(|group| world.log_key_of(group, &[]));
        let job = world.log_job(job);
        world.log_offer(&keys, &[&job]);
        groups.iter_mut().for_each(|group| group.follow(&world));
        (world, groups, job)
    }

    /// A group of the genuine build, with empty disks.
    pub fn group(&self, id: u32) -> Group {
        Group::start(GroupId(id), self)
    }

    /// Has `group` mint a key for today which its own build and `readers` may read.
    pub fn log_key_of(&mut self, group: &mut Group, readers: &[Hash]) -> Hash {
        self.log_nonce_of(group);
        let terms = group.mint(self.day.slots(), readers).unwrap();
        self.log_key(GENUINE, terms)
    }

    /// An enclave opens nothing until it has read its nonce in the ledger.
    pub fn log_nonce_of(&mut self, group: &Group) {
        self.log(Entry::Nonce(group.context.keyring.nonce));
    }

    /// The commands that follow the log after `position`, in pages of so many `entries`, if a follower would believe it
    /// with the cosignatures of the first `witnesses`.
    pub fn pages(&self, position: &LogPosition, witnesses: usize, entries: usize) -> Option<Vec<Command>> {
        let update = self.update(position.size(), witnesses);
        let checkpoint = update.checkpoint.clone();
        let (advance, _) = position.clone().check(update, &self.catalog.trust().ledger).ok()?;
        let follow = |page: protocol::Advance| {
            let checkpoint = (page.time() > 0).then(|| checkpoint.clone());
            Command::Follow(page, checkpoint)
        };
        Some(advance.pages(entries).into_iter().map(follow).collect())
    }

    /// The same in one command.
    pub fn news(&self, position: &LogPosition, witnesses: usize) -> Option<Command> {
        self.pages(position, witnesses, u32::MAX as usize)?.pop()
    }

    /// Lets `groups` close, log, draft and publish whatever they can.
    pub fn settle(&mut self, groups: &mut [Group]) {
        // A second round, so that each sees what the others logged in the first.
        for _ in 0..2 {
            groups.iter_mut().for_each(|group| group.close(self));
        }
        for at in 0..groups.len() {
            for due in groups[at].due() {
                let Ok(pieces) = groups[at].draft(&due, groups) else { continue };
                pieces.into_iter().for_each(|piece| _ = groups[at].apply(piece));
            }
            groups[at].log_releases(self);
            groups[at].follow(self);
            groups[at].publish(self);
        }
    }

    /// The terms of the key that `group` has on offer.
    pub fn terms(&self, group: &Group) -> KeyTerms {
        KeyTerms::clone(self.catalog.key(&self.header(group, 0).key).unwrap().0)
    }
}
