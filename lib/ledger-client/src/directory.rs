//! What the operator has changed since the deployment began.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Day, GroupId, IssuerKey, Weight, Withdrawal};
use serde::{Deserialize, Serialize};
use tlog::Hash;

/// The operator's changes. It only grows, so changes can be repeated and copies merged in any order.
///
/// It is replicated beside the log but is no part of it, and nobody trusts it: it says where to dial and what
/// to offer, and whatever comes of either is checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// The groups that came after the first ones, which configurations name.
    pub added: BTreeMap<GroupId, Addresses>,
    /// For each number that was taken for a later group, a random mark of the command that took it first.
    pub claimed: BTreeMap<GroupId, Hash>,
    /// The newest weight of each group that came later, or has been weighed again.
    pub weights: BTreeMap<GroupId, Weighing>,
    /// Groups that join no further day's lineup.
    pub drained: BTreeSet<GroupId>,
    /// Drained groups that are to leave the days that are on offer already, too.
    pub hurried: BTreeSet<GroupId>,
    /// Drained groups that have been stopped, and are not to be dialled.
    pub removed: BTreeSet<GroupId>,
    /// What is no longer offered: jobs and models by their entries' ids, and builds by their measurements.
    pub retired: BTreeSet<Hash>,
    /// Bearer tokens for the fronts' API that came after the first ones, by their hashes. Only fronts read this.
    pub tokens: BTreeMap<Hash, Grant>,
    /// The hashes of tokens that fronts no longer accept, of [powers](crate::Powers) that were taken out, of the
    /// issuer's settings that were replaced, of the numbers that groups were given, and of the groups that were removed.
    pub revoked: BTreeSet<Hash>,
    /// For each node whose [powers](crate::Powers) have changed, all that it has had logged about them.
    pub powers: BTreeMap<String, BTreeSet<Hash>>,
    /// The issuer's key for each run of days, which it sends well ahead.
    pub issuers: BTreeMap<Day, IssuerKey>,
    /// A hash of each seed that the issuer has had as its first, and since when. Only the newest may make more keys.
    /// Zero stands for a time that was forgotten, and gives way to a true one.
    pub issuer_seeds: BTreeMap<Hash, u64>,
    /// A hash of each `accounts` setting that the issuer has had, and since when. Only the newest may earn tokens.
    /// The one that the deployment was made with has the time zero.
    pub issuer_accounts: BTreeMap<Hash, u64>,
    /// The newest schema, if it has changed since the fronts were configured. Only fronts read this.
    pub schema: Option<SchemaVersion>,
}

/// A schema that the operator applied. Of two, the greater holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SchemaVersion {
    /// Above that of every earlier one.
    pub serial: u64,
    /// As in `public/schema.toml`.
    pub text: String,
    /// The serial of the one that it was checked against.
    pub replaces: Option<u64>,
}

/// The whole directory as the ledger once had it, with the ledger's own proof of that.
///
/// Fronts keep these, to give back to a ledger that has lost its disks. The proof keeps a front from adding anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryCopy {
    /// The directory.
    pub directory: Directory,
    /// Its HMAC, under a key that only the ledger's replicas have.
    pub tag: Vec<u8>,
}

/// A weight that the operator gave a group. Of two, the greater holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Weighing {
    /// Above that of every earlier one.
    pub serial: u64,
    /// The weight.
    pub weight: Weight,
}

/// The groups that an offer names, in its order, each with its weight.
pub type Lineup = Vec<(GroupId, Weight)>;

/// Whose a token is, and what it allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// For people.
    pub name: String,
    /// As fronts name roles.
    pub role: String,
}

/// Where a group's replicas listen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// For fronts and the ledger.
    pub hosts: Vec<String>,
    /// For other groups.
    pub partials: Vec<String>,
}

impl Directory {
    /// Whether merging `other` into this would change nothing.
    pub fn includes(&self, other: &Self) -> bool {
        let mut merged = self.clone();
        merged.merge(other.clone());
        merged == *self
    }

    /// Whether the issuer has had a later seed than this one.
    pub fn is_replaced_seed(&self, seed: Hash) -> bool {
        self.is_replaced(&self.issuer_seeds, seed)
    }

    /// Whether the issuer has had later `accounts` than these.
    pub fn are_replaced_accounts(&self, accounts: Hash) -> bool {
        self.is_replaced(&self.issuer_accounts, accounts)
    }

    /// A seed or a source of accounts is replaced because it is no longer trusted. So it must stay out, even if an old
    /// copy of the configuration comes back after the directory was lost.
    fn is_replaced(&self, history: &BTreeMap<Hash, u64>, setting: Hash) -> bool {
        self.revoked.contains(&revocation_of(setting))
            || history.get(&setting).is_some_and(|own| history.values().any(|other| other > own))
    }

    /// Revocations of the issuer's replaced seeds and `accounts` that are still to be logged.
    pub fn unlogged_replacements(&self) -> Self {
        let replaced = [&self.issuer_seeds, &self.issuer_accounts].into_iter().flat_map(|history| {
            history.keys().filter(|setting| self.is_replaced(history, **setting)).map(|it| revocation_of(*it))
        });
        Self { revoked: replaced.filter(|it| !self.revoked.contains(it)).collect(), ..Self::default() }
    }

    /// All that it takes out of use. These are logged too, since no loss of disks may undo them.
    pub fn withdrawals(&self) -> impl Iterator<Item = Withdrawal> {
        let drained = self.drained.iter().copied().map(Withdrawal::Drained);
        let retired = self.retired.iter().copied().map(Withdrawal::Retired);
        drained.chain(retired).chain(self.revoked.iter().copied().map(Withdrawal::Revoked))
    }

    /// Takes in one that was logged.
    pub fn withdraw(&mut self, withdrawal: Withdrawal) {
        match withdrawal {
            Withdrawal::Drained(group) => self.drained.insert(group),
            Withdrawal::Retired(id) => self.retired.insert(id),
            Withdrawal::Revoked(token) => self.revoked.insert(token),
        };
    }

    /// Takes in `other`. A group keeps the addresses that it was first given, and a run its first key.
    pub fn merge(&mut self, other: Self) {
        for (group, addresses) in other.added {
            self.added.entry(group).or_insert(addresses);
        }
        for (group, mark) in other.claimed {
            self.claimed.entry(group).or_insert(mark);
        }
        for (group, weighing) in other.weights {
            let held = self.weights.entry(group).or_insert(weighing);
            *held = weighing.max(*held);
        }
        self.hurried.extend(other.hurried);
        self.drained.extend(other.drained);
        self.removed.extend(other.removed);
        self.retired.extend(other.retired);
        self.tokens.extend(other.tokens);
        self.revoked.extend(other.revoked);
        for (node, powers) in other.powers {
            self.powers.entry(node).or_default().extend(powers);
        }
        self.schema = self.schema.take().max(other.schema);
        for (day, key) in other.issuers {
            self.issuers.entry(day).or_insert(key);
        }
        for (accounts, since) in other.issuer_accounts {
            let held = self.issuer_accounts.entry(accounts).or_insert(since);
            *held = since.min(*held);
        }
        for (seed, since) in other.issuer_seeds {
            let held = self.issuer_seeds.entry(seed).or_insert(since);
            *held = std::cmp::min_by_key(*held, since, |time| (*time == 0, *time));
        }
    }
}

/// The issuer chooses `setting`, and must not be able to revoke anything else with it.
fn revocation_of(setting: Hash) -> Hash {
    Hash::of_parts(&[b"tally replaced issuer setting v1\n", &setting.0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seeds_first_true_time_holds_in_whatever_order_changes_come() {
        for times in [[0, 5, 9], [9, 0, 5], [5, 9, 0]] {
            let (mut directory, seed) = (Directory::default(), Hash::default());
            for time in times {
                directory.merge(Directory { issuer_seeds: [(seed, time)].into(), ..Directory::default() });
            }
            assert_eq!(directory.issuer_seeds[&seed], 5);
        }
    }

    #[test]
    fn the_newest_weight_holds_in_whatever_order_changes_come() {
        let change = |&(serial, weight): &(u64, u8)| {
            let weighing = Weighing { serial, weight: Weight::new(weight).unwrap() };
            Directory { weights: [(GroupId(0), weighing)].into(), ..Directory::default() }
        };
        let mut changes = [(0, 200), (5, 9), (5, 8), (4, 100)];
        for _ in 0..changes.len() {
            changes.rotate_left(1);
            let mut directory = Directory::default();
            changes.iter().for_each(|each| directory.merge(change(each)));
            assert_eq!(directory, change(&(5, 9)));
        }
    }
}
