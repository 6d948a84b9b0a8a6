//! What a node knows of its triple's keyrings, and what follows from that. No I/O.

use std::collections::BTreeMap;

use aggregator::api::KeyringSummary;
use enclave_host::KeyName;
use protocol::PublicKey;
use segment::NodeId;

use super::needs::Needs;

/// One build's keyrings in one triple.
#[derive(Default)]
pub(super) struct Holdings {
    pub needs: Needs,
    /// What is in our own enclave.
    pub held: KeyringSummary,
    /// What each node last had on its disk, this one included.
    pub synced: BTreeMap<NodeId, KeyringSummary>,
    /// The nodes of our triple. There are none until the configuration names us.
    pub triple: Vec<NodeId>,
    /// What no node gave when all were last asked. One that was silent may still have it.
    pub sought_in_vain: Vec<KeyName>,
    /// Whether none was silent then, and the ledger confirmed that those were all.
    pub have_all_answered: bool,
    /// Why a peer's keys could not be had, at the last attempt.
    pub obstacle: Option<String>,
}

impl Holdings {
    /// Whether a majority of the triple has all of `names` on its disks.
    pub fn is_on_a_majority(&self, names: &[KeyName]) -> bool {
        let has_all = |disk: &&KeyringSummary| names.iter().all(|name| name.is_settled_in(disk));
        2 * self.disks().filter(has_all).count() > self.triple.len()
    }

    pub fn may_open(&self, key: &PublicKey) -> bool {
        is_usable_in(&self.held, key) && self.needs.open.get(key).is_some_and(|it| self.is_on_a_majority(it))
    }

    pub fn keys_to_open_with(&self) -> impl Iterator<Item = PublicKey> {
        self.held.upload_keys.iter().copied().filter(|key| self.may_open(key))
    }

    /// Whether an enclave that holds `theirs` could give ours a key that it needs, or vouch for its time.
    pub fn would_gain_from(&self, theirs: &KeyringSummary) -> bool {
        theirs.is_fresh && !self.held.is_fresh
            || self.held.stale.keys().any(|key| is_usable_in(theirs, key))
            || self.missing().any(|name| name.is_settled_in(theirs))
    }

    /// What the log needs, and our enclave lacks.
    pub fn missing(&self) -> impl Iterator<Item = KeyName> {
        self.needs.names.iter().copied().filter(|name| !name.is_settled_in(&self.held))
    }

    /// Whether every node has said that it lacks this upload key.
    pub fn is_gone(&self, key: &PublicKey) -> bool {
        let is_its = |name: &&KeyName| matches!(name, KeyName::Upload(public, _) if public == key);
        let is_on_no_disk = |name: &KeyName| !self.synced.values().any(|disk| name.is_settled_in(disk));
        self.have_all_answered && self.sought_in_vain.iter().find(is_its).is_some_and(is_on_no_disk)
    }

    /// Whether our enclave's time is too old for some of its keys.
    pub fn is_stale(&self) -> bool {
        !self.held.is_fresh || !self.held.stale.is_empty()
    }

    /// Whether uploads wait, or soon will, for something that a peer might say.
    pub fn is_waiting(&self) -> bool {
        let is_held_up = |key| self.needs.open.contains_key(key) && !self.may_open(key);
        self.is_stale() || self.held.upload_keys.iter().chain(&self.needs.current).any(is_held_up)
    }

    /// In words that follow "it waits for". A key that no peer has, and that is no longer on offer, is not waited for.
    pub fn lacks(&self) -> Option<String> {
        let why = self.obstacle.as_ref().map(|why| format!(" ({why})")).unwrap_or_default();
        if self.missing().any(|name| self.disks().any(|disk| name.is_settled_in(disk))) {
            return Some(format!("its triple's keys{why}"));
        }
        if !self.held.is_fresh {
            return Some(format!(
                "the ledger or a running peer, to check that its keys are not from a backup{why}"
            ));
        }
        let is_held_up = self.needs.current.iter().any(|key| !self.may_open(key))
            || !self.needs.names.is_empty() && !self.is_on_a_majority(&[]);
        is_held_up.then(|| "a majority of its triple, to hold the keys that are on offer".into())
    }

    fn disks(&self) -> impl Iterator<Item = &KeyringSummary> {
        self.triple.iter().filter_map(|node| self.synced.get(node))
    }
}

fn is_usable_in(keyring: &KeyringSummary, key: &PublicKey) -> bool {
    keyring.is_fresh && keyring.upload_keys.contains(key) && !keyring.stale.contains_key(key)
}

pub(super) fn has_same_keys(one: &KeyringSummary, other: &KeyringSummary) -> bool {
    one.upload_keys == other.upload_keys && one.sealing_keys == other.sealing_keys
}

#[cfg(test)]
mod tests {
    use aggregator::api::SealingKeyId;
    use protocol::{Day, Hash};

    use super::*;

    const KEY: PublicKey = PublicKey([1; 32]);
    const DAY: Day = Day(9);

    /// A node that needs [`KEY`] and has nothing, and a keyring that has it with its secret.
    fn wanting() -> (Holdings, KeyringSummary) {
        let (mut holdings, secret) = (Holdings::default(), SealingKeyId::of_batches(&KEY, DAY));
        holdings.triple = [1, 2, 3].map(NodeId).into();
        holdings.needs.names = vec![KeyName::Upload(KEY, DAY.slots().end), KeyName::Sealing(secret)];
        holdings.needs.open.insert(KEY, holdings.needs.names.clone());
        let (upload_keys, sealing_keys) = ([KEY].into(), [secret].into());
        (holdings, KeyringSummary { upload_keys, sealing_keys, is_fresh: true, ..Default::default() })
    }

    #[test]
    fn a_key_is_used_only_once_two_disks_of_this_very_triple_have_it_with_its_secret() {
        let (mut holdings, whole) = wanting();
        holdings.held = whole.clone();
        let without_secret = KeyringSummary { sealing_keys: [].into(), ..whole.clone() };
        for (node, disk, may_open) in
            [(1, &whole, false), (4, &whole, false), (2, &without_secret, false), (3, &whole, true)]
        {
            holdings.synced.insert(NodeId(node), disk.clone());
            assert_eq!(holdings.may_open(&KEY), may_open, "after node {node}");
        }
    }

    #[test]
    fn a_key_is_gone_only_once_every_node_has_said_that_it_lacks_it() {
        let (mut holdings, whole) = wanting();
        holdings.sought_in_vain = holdings.missing().collect();
        assert!(!holdings.is_gone(&KEY), "a silent node may have it");
        holdings.have_all_answered = true;
        assert!(holdings.is_gone(&KEY) && !holdings.is_gone(&PublicKey([2; 32])));
        holdings.synced.insert(NodeId(4), whole);
        assert!(!holdings.is_gone(&KEY), "another triple has it, and has not given it");
    }

    #[test]
    fn a_key_from_a_disk_is_taken_again_only_from_a_peer_that_can_vouch_for_it() {
        let (mut holdings, whole) = wanting();
        let stale = KeyringSummary { stale: [(KEY, Hash::default())].into(), ..whole.clone() };
        assert!(holdings.would_gain_from(&stale));
        holdings.held = stale.clone();
        assert!(
            holdings.is_waiting() && !holdings.would_gain_from(&stale) && holdings.would_gain_from(&whole)
        );
    }
}
