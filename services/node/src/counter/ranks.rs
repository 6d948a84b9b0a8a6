//! Which triple keeps a shard's files, and which node does a task first. No I/O, and no promise rests on it.

use configuration::{Configuration, Document};
use protocol::{GroupId, Hash, ReleaseEntry, encode};
use segment::NodeId;

use super::agenda::{Check, Task};

/// Each triple's nodes that are not lost, beginning with the triple that should keep the files of `shard`.
///
/// That is the one with its number, so that the two can be removed together. Drained triples come last.
pub(super) fn triples_for(configuration: &Configuration, shard: GroupId) -> Vec<Vec<NodeId>> {
    let mut triples = Vec::from_iter(configuration.document.triples.keys().copied());
    triples.sort_by_cached_key(|triple| {
        (*triple != shard, configuration.drained.contains(triple), Hash::of(&encode(&(shard, triple))))
    });
    let members = triples.into_iter().map(|triple| members(&configuration.document, triple));
    members.filter(|nodes| !nodes.is_empty()).collect()
}

/// The nodes of `triple` that are not lost.
pub(super) fn members(document: &Document, triple: GroupId) -> Vec<NodeId> {
    let all = document.triples.get(&triple).into_iter().flat_map(|triple| triple.nodes.keys().copied());
    all.filter(|id| !document.lost_nodes.contains(id)).map(NodeId).collect()
}

/// Every node, in the order in which they take up `task`. Those that keep its files come first.
pub(super) fn nodes_for(configuration: &Configuration, task: &Task) -> Vec<NodeId> {
    let (shard, subject) = match task {
        Task::Close(shard, _) => (*shard, Vec::new()),
        Task::Count(count) => (count.shard, encode(&count.slot)),
        Task::Check(Check { roots, .. }) => (roots[0].shard, encode(&roots[0])),
        Task::Draft { shard, job, slots } | Task::Publish(shard, ReleaseEntry { job, slots, .. }) => {
            (*shard, encode(&(job, slots)))
        }
    };
    let mut triples = triples_for(configuration, shard);
    for nodes in &mut triples {
        nodes.sort_by_cached_key(|node| Hash::of(&encode(&(&subject, node))));
    }
    triples.concat()
}
