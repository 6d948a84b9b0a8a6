//! The machines of the core that stores, commits and then counts, and the shards that they serve.

use std::collections::BTreeMap;

use protocol::{Catalog, Day, GroupId, Hash, Slot, Slots, Subject};
use serde::{Deserialize, Serialize};

use crate::Document;

/// Three or five nodes that store one another's batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Triple {
    /// By the numbers under which segments name them. No two nodes of a deployment ever have the same.
    pub nodes: BTreeMap<u32, Node>,
}

/// A host with its store and its enclaves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// Its machine's name.
    pub machine: String,
    /// Where it listens to fronts and the ledger, and where its store is.
    pub host: String,
    /// Where other hosts ask its enclaves for keys and partial aggregates.
    pub partials: String,
}

impl Document {
    /// Whether `group` is one of the shards, and not one that was removed.
    pub fn is_shard(&self, group: GroupId) -> bool {
        self.groups.contains_key(&group)
    }

    /// Every group that [is a shard](Self::is_shard).
    pub fn shards(&self) -> impl Iterator<Item = GroupId> {
        self.groups.keys().copied()
    }

    /// The build that is to hold the keys of `shard` for `day`. `None` until an endorsed build has been offered, or there has been an
    /// upgrade.
    ///
    /// Builds do not share the tokens that they have seen. So with tokens on, a shard keeps the build of the day's first offer that
    /// phones may have accepted.
    pub fn build_for(&self, catalog: &Catalog, shard: GroupId, day: Day) -> Option<Hash> {
        let first =
            catalog.offers_during(day.slots()).filter(|offer| offer.needs_token()).find_map(|offer| {
                let build = offer.keys().iter().find(|key| key.group == shard)?.build();
                endorsing::had_quorum(catalog, &self.endorsers, offer, build).then_some(build)
            });
        let last_offered = || {
            let offers = catalog.offers_during(Slots { start: Slot(0), ..day.slots() }).rev();
            let mut keys = offers.flat_map(|offer| offer.keys()).filter(|key| self.is_shard(key.group));
            // An offer by hand may name any build. If the endorsers have changed since an offer, they may vouch only for later days.
            let is_endorsed = |build, day| {
                self.endorsers.require(Subject::Build(build), day, catalog.endorsements().values()).is_ok()
            };
            keys.find(|key| [key.slots.start.day(), day].into_iter().any(|day| is_endorsed(key.build(), day)))
        };
        first.or(self.build).or_else(|| last_offered().map(|key| key.build()))
    }

    /// Whose endorsements a release needs. While an endorser is replaced, offers need more.
    pub fn readers_endorsers(&self) -> &protocol::Endorsers {
        self.fronts.as_ref().map_or(&self.endorsers, |access| &access.endorsers)
    }

    /// Every node that has not been declared lost, with its number.
    pub fn nodes(&self) -> impl Iterator<Item = (u32, &Node)> {
        let all = self.triples.values().flat_map(|triple| &triple.nodes);
        all.map(|(id, node)| (*id, node)).filter(|(id, _)| !self.lost_nodes.contains(id))
    }

    /// The triple of the node `id`, with its number.
    pub fn triple_of(&self, id: u32) -> Option<(GroupId, &Triple)> {
        self.triples.iter().find(|(_, triple)| triple.nodes.contains_key(&id)).map(|(at, it)| (*at, it))
    }

    /// Where the uploads of `group` can be sent, and its keys asked for.
    pub fn hosts_of(&self, group: GroupId) -> Vec<String> {
        self.nodes().filter(|_| self.is_shard(group)).map(|(_, node)| node.host.clone()).collect()
    }

    /// Where its partial aggregates can be asked for.
    pub fn partials_of(&self, group: GroupId) -> Vec<String> {
        self.nodes().filter(|_| self.is_shard(group)).map(|(_, node)| node.partials.clone()).collect()
    }
}
