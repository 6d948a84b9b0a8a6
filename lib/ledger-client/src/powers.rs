//! The settings of a front or a ledger replica that give somebody power, such as a token's grant or an endorser's key.
//!
//! A machine's configuration can go back to an old copy, as when the machine is replaced. So each node tells the ledger
//! which powers it gives, and the ledger revokes in the log those that the node used to give. A node heeds no power that is
//! revoked, whatever its file says. In the same way, a node that demands more than two endorsers has the lower quorums revoked.
//!
//! The directory can be lost. So the log also has a marker for each power that a node has gained since it was made.

use std::collections::BTreeSet;

use protocol::{EndorserKey, Endorsers};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::Directory;

/// The lowest quorum of endorsers that a deployment may have, so there is nothing below it to revoke.
const LOWEST_QUORUM: u32 = 2;
/// How every marker starts, so that the log's readers can tell it from a revocation.
const MARKER_TAG: &[u8] = b"gained";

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
    /// How many endorsers its configuration demands.
    quorum: u32,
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
        Self { config, given: given.into_iter().map(|power| power.hash()).collect(), quorum: 0 }
    }

    /// The same, for a node whose configuration demands a `quorum` of endorsers.
    pub fn demanding(self, quorum: usize) -> Self {
        Self { quorum: quorum.try_into().unwrap_or(u32::MAX), ..self }
    }

    /// What `directory` must be told of these, if anything. A node that is as it was made, with a quorum of two, has nothing to tell.
    pub fn news_for(&self, directory: &Directory) -> Option<Directory> {
        let PowersConfig { revision, node, first, .. } = &self.config;
        let first: BTreeSet<_> = first.iter().map(|power| self.id(0, power)).collect();
        let given: BTreeSet<_> = self.given.iter().map(|power| self.id(*revision, power)).collect();
        let none = BTreeSet::new();
        let recorded = directory.powers.get(node).unwrap_or(&none);
        let markers = self.marker_of(Hash([0; 32]))..=self.marker_of(Hash([u8::MAX; 32]));
        let gained =
            recorded.range(markers.clone()).chain(directory.revoked.range(markers)).filter_map(Self::gained);
        // What the file gives has not been taken out, at whatever revision it was given before.
        let gone =
            first.iter().copied().chain(gained).filter(|&id| !given.contains(&at_revision(id, *revision)));
        // What is gone stays out at this file's revision too, though it may never have been given at that.
        let mut revoked: BTreeSet<_> = gone.flat_map(|id| [id, id.max(at_revision(id, *revision))]).collect();
        revoked.extend(given.difference(&first).map(|&id| self.marker_of(id)));
        revoked.extend((self.quorum > LOWEST_QUORUM).then(|| self.quorum_id(*revision, self.quorum)));
        let is_known = revoked.is_subset(recorded) && revoked.is_subset(&directory.revoked);
        (!is_known).then(|| Directory {
            powers: [(node.clone(), revoked.clone())].into(),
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

    /// Each revision, from the configuration's up, at which this node demanded more than `quorum`, with what it demanded.
    fn higher_quorums(&self, quorum: usize, directory: &Directory) -> impl Iterator<Item = (u32, usize)> {
        let ids = self.quorum_id(self.config.revision, 0)..=self.quorum_id(u32::MAX, u32::MAX);
        let tails = directory.revoked.range(ids).filter_map(|id| id.0.last_chunk().copied());
        let demands = tails.map(u64::from_be_bytes).map(|tail| ((tail >> 32) as u32, tail as u32 as usize));
        demands.filter(move |(_, demanded)| *demanded > quorum)
    }

    /// Those of the `configured` endorsers whom it [heeds](Self::heeds), and the highest quorum that it has demanded at its
    /// revision or a later one.
    pub fn endorsers(&self, configured: &Endorsers, directory: &Directory) -> Endorsers {
        let mut endorsers = configured.clone();
        endorsers.keys.retain(|_, key| self.heeds(&Power::endorser(key), directory));
        let higher = self.higher_quorums(configured.quorum, directory).map(|(_, quorum)| quorum);
        endorsers.quorum = higher.max().unwrap_or(configured.quorum);
        endorsers
    }

    /// For the status, if the configuration's quorum is lower than the one that holds.
    pub fn quorum_problem(&self, directory: &Directory) -> Option<String> {
        let higher = self.higher_quorums(self.quorum as usize, directory);
        let (revision, quorum) = higher.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))?;
        Some(format!(
            "it demands {quorum} endorsers, as its configuration once did; set `quorum` to {quorum} again, or raise \
             `revision` in its [powers] above {revision} to heed all that the file gives"
        ))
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
    /// It is 16 bytes of a hash, 12 zeros that leave room for a marker, and the revision.
    fn id(&self, revision: u32, power: &Hash) -> Hash {
        let mut id = Hash::of_parts(&[b"tally power v4\n", &self.config.key.0, &power.0]);
        id.0[16..28].fill(0);
        at_revision(id, revision)
    }

    /// What is logged, as a revocation that names no power, to say that this node has given the power `id`. It is the
    /// id without its zeros, behind the tag and 6 bytes that all this node's markers share.
    fn marker_of(&self, mut id: Hash) -> Hash {
        let start = Hash::of_parts(&[b"tally power marker v1\n", &self.config.key.0]);
        id.0[..28].rotate_right(12);
        id.0[..6].copy_from_slice(MARKER_TAG);
        id.0[6..12].copy_from_slice(&start.0[..6]);
        id
    }

    /// The id of the power that a node gained, if what was logged as `revoked` is a marker.
    pub fn gained(revoked: &Hash) -> Option<Hash> {
        revoked.0.starts_with(MARKER_TAG).then(|| {
            let mut id = *revoked;
            id.0[..12].fill(0);
            id.0[..28].rotate_left(12);
            id
        })
    }

    /// What they call all quorums below `quorum`, at `revision`. It ends in the revision and then the quorum.
    fn quorum_id(&self, revision: u32, quorum: u32) -> Hash {
        let mut id = Hash::of_parts(&[b"tally quorum v1\n", &self.config.key.0]);
        id.0[24..28].copy_from_slice(&revision.to_be_bytes());
        id.0[28..].copy_from_slice(&quorum.to_be_bytes());
        id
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

    /// Every history of four files of one node, of which each has one of three revisions, one of three quorums, and a
    /// power or not.
    #[test]
    fn the_log_alone_remembers_every_power_and_quorum() {
        let power = Power("a".into());
        for (is_first, history) in (0..2 * 18u32.pow(4)).map(|it| (it % 2 == 0, it / 2)) {
            let first = BTreeSet::from_iter(is_first.then(|| power.hash()));
            let (mut directory, mut quorums) = (Directory::default(), Vec::new());
            let (mut given_at, mut out_up_to) = (is_first.then_some(0), None);
            for file in (0..4).map(|place| history / 18u32.pow(place) % 18) {
                let (revision, quorum, gives) = (file % 3, 2 + file as usize / 3 % 3, file >= 9);
                let config = PowersConfig { revision, first: first.clone(), ..PowersConfig::default() };
                let powers = Powers::new(config, gives.then(|| power.clone())).demanding(quorum);
                directory.powers.clear();
                directory.merge(powers.news_for(&directory).unwrap_or_default());
                assert_eq!(powers.news_for(&directory), None);

                if gives {
                    given_at = given_at.max(Some(revision));
                    assert_eq!(powers.heeds(&power, &directory), out_up_to < Some(revision), "{history}");
                } else {
                    out_up_to = out_up_to.max(given_at.map(|at| at.max(revision)));
                }
                quorums.push((revision, quorum));
                let highest = quorums.iter().filter(|it| it.0 >= revision).map(|it| it.1).max();
                let demanded = powers.endorsers(&Endorsers { quorum, ..Endorsers::default() }, &directory);
                assert_eq!(Some(demanded.quorum), highest, "{history}");
            }
        }
    }

    #[test]
    fn a_quorum_is_lowered_only_by_a_file_of_a_higher_revision() {
        let mut directory = Directory::default();
        let mut run = |revision, quorum| {
            let powers =
                Powers::new(PowersConfig { revision, ..PowersConfig::default() }, []).demanding(quorum);
            directory.merge(powers.news_for(&directory).unwrap_or_default());
            assert_eq!(powers.news_for(&directory), None);
            let demanded = powers.endorsers(&Endorsers { quorum, ..Endorsers::default() }, &directory).quorum;
            assert_eq!(powers.quorum_problem(&directory).is_some(), demanded != quorum);
            demanded
        };
        assert_eq!([run(0, 2), run(0, 4), run(0, 2), run(0, 3), run(0, 1)], [2, 4, 4, 4, 4]);
        assert_eq!([run(1, 2), run(0, 2)], [2, 4]);
        assert_eq!([run(0, 4), run(1, 2)], [4, 2], "an old file does not raise it for a newer one");
        assert_eq!([run(1, 3), run(1, 2)], [3, 3], "it is remembered each time that it is raised");
        assert_eq!([run(5, 3), run(4, 2), run(5, 2), run(6, 2)], [3, 3, 3, 2]);
    }
}
