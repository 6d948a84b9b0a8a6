//! The settings of a front or a ledger replica that give somebody power, such as a token's grant or an endorser's key.
//!
//! A machine's configuration can go back to an old copy, as when the machine is replaced. So each node tells the ledger
//! which powers it gives, and the ledger revokes in the log those that the node used to give. A node heeds no power that is
//! revoked, whatever its file says.

use std::collections::BTreeSet;

use protocol::{EndorserKey, Endorsers};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::Directory;

/// One power, in words. The ledger knows it by their hash, so they must not be reworded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Power(pub String);

/// The `[powers]` of a configuration.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PowersConfig {
    /// To give again on purpose what was once taken out, raise this above what it was then.
    pub revision: u32,
    /// Whose powers they are.
    pub node: String,
    /// That node's secret, so that no other can revoke its powers.
    pub key: Hash,
    /// The powers that the node was made with. These can be taken out even before it has first run.
    pub first: BTreeSet<Hash>,
}

/// What a node tells the ledger.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Powers {
    /// Whose they are.
    pub config: PowersConfig,
    /// All that its configuration gives.
    given: BTreeSet<Hash>,
}

impl Power {
    /// That of an endorser.
    pub fn endorser(key: &EndorserKey) -> Self {
        Self(format!("the endorser {}", key.0))
    }

    /// Those of all the `endorsers`.
    pub fn of_endorsers(endorsers: &Endorsers) -> impl Iterator<Item = Self> {
        endorsers.keys.values().map(Self::endorser)
    }

    /// As [`PowersConfig::first`] lists it.
    pub fn hash(&self) -> Hash {
        Hash::of(self.0.as_bytes())
    }
}

impl Powers {
    /// Those of a node whose configuration has the `given` ones.
    pub fn new(config: PowersConfig, given: impl IntoIterator<Item = Power>) -> Self {
        Self { config, given: given.into_iter().map(|power| power.hash()).collect() }
    }

    /// What `directory` must be told of these, if anything. A node that is as it was made has nothing to tell.
    pub fn news_for(&self, directory: &Directory) -> Option<Directory> {
        let PowersConfig { revision, node, first, .. } = &self.config;
        let first: BTreeSet<_> = first.iter().map(|power| self.id(0, power)).collect();
        let given: BTreeSet<_> = self.given.iter().map(|power| self.id(*revision, power)).collect();
        let none = BTreeSet::new();
        let recorded = directory.powers.get(node).unwrap_or(&none);
        // What the file gives has not been taken out, at whatever revision it was given before.
        let is_gone = |id: &&Hash| !given.contains(&at_revision(**id, *revision));
        let gone = first.union(recorded).filter(is_gone);
        // What is gone stays out at this file's revision too, though it may never have been given at that.
        let revoked: BTreeSet<_> = gone.flat_map(|&id| [id, id.max(at_revision(id, *revision))]).collect();
        let all = &(&given - &first) | &revoked;
        let is_known = all.is_subset(recorded) && revoked.is_subset(&directory.revoked);
        (!is_known).then(|| Directory {
            powers: [(node.clone(), all)].into(),
            revoked,
            ..Directory::default()
        })
    }

    /// Whether `power` has never been taken out of this node's configuration, at its revision or a later one.
    pub fn heeds(&self, power: &Power, directory: &Directory) -> bool {
        self.last_taken_out(power, directory).is_none()
    }

    /// The highest revision at which `power` was taken out, unless that is below the configuration's.
    fn last_taken_out(&self, power: &Power, directory: &Directory) -> Option<u32> {
        let id = self.id(self.config.revision, &power.hash());
        let last = directory.revoked.range(id..=at_revision(id, u32::MAX)).next_back()?;
        last.0.last_chunk().copied().map(u32::from_be_bytes)
    }

    /// Those of the `configured` endorsers whom it [heeds](Self::heeds).
    pub fn endorsers(&self, configured: &Endorsers, directory: &Directory) -> Endorsers {
        let mut endorsers = configured.clone();
        endorsers.keys.retain(|_, key| self.heeds(&Power::endorser(key), directory));
        endorsers
    }

    /// For the status, if the configuration gives `power` in vain.
    pub fn problem(&self, power: &Power, directory: &Directory) -> Option<String> {
        self.last_taken_out(power, directory).map(|revision| {
            format!(
                "it ignores {}, which was once taken out of its configuration; take that out again, or raise `revision` \
                 in its [powers] above {revision} to heed all that the file gives",
                power.0
            )
        })
    }

    /// What the log and the directory call a power. The key keeps the public from guessing what it is.
    fn id(&self, revision: u32, power: &Hash) -> Hash {
        at_revision(Hash::of_parts(&[b"tally power v2\n", &self.config.key.0, &power.0]), revision)
    }
}

/// A power's id ends in the revision, so that its ids at all revisions lie side by side, in order.
fn at_revision(mut id: Hash, revision: u32) -> Hash {
    id.0[28..].copy_from_slice(&revision.to_be_bytes());
    id
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_that_was_taken_out_stays_out_of_every_later_file_until_the_revision_is_raised() {
        let [a, b, c] = ["a", "b", "c"].map(|name| Power(name.into()));
        let mut directory = Directory::default();
        let mut run = |revision, given: &[&Power]| {
            let config = PowersConfig { revision, first: [a.hash()].into(), ..PowersConfig::default() };
            let powers = Powers::new(config, given.iter().copied().cloned());
            directory.merge(powers.news_for(&directory).unwrap_or_default());
            assert_eq!(powers.news_for(&directory), None);
            String::from_iter(given.iter().filter(|it| powers.heeds(it, &directory)).map(|it| &*it.0))
        };
        assert_eq!(run(0, &[&b]), "b");
        assert_eq!(run(0, &[&a, &c]), "c", "a first power needs no run of its own to be known");
        assert_eq!(run(0, &[&a, &b, &c]), "c");
        assert_eq!(run(1, &[&a, &c]), "ac");
        assert_eq!(run(0, &[&a, &b, &c]), "c", "only c was never taken out");
        assert_eq!(run(1, &[&a, &c]), "ac", "the older file took neither out");
        assert_eq!(run(3, &[&a, &b, &c]), "abc");
        assert_eq!(run(3, &[&b]), "b");
        for revision in 0..=3 {
            assert_eq!(run(revision, &[&a, &c]), "", "at revision {revision}");
        }
        assert_eq!(run(4, &[&a, &b]), "ab");
        assert_eq!(run(6, &[&a]), "a");
        for revision in 4..=6 {
            assert_eq!(run(revision, &[&a, &b]), "a", "b was taken out as the revision was raised");
        }
        assert_eq!(run(7, &[&a, &b]), "ab");
        assert_eq!(run(7, &[]), "");
        assert_eq!(run(7, &[&a, &b]), "");
        assert_eq!(run(8, &[&a]), "a");
        assert_eq!(run(8, &[&a, &b]), "a", "b was taken out again as the revision was raised for a");
        assert_eq!(run(9, &[&a, &b]), "ab");
    }
}
