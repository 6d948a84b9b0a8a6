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

/// The same, but for any that has one disk left while another has more.
pub(super) fn triples_to_store_on(configuration: &Configuration, shard: GroupId) -> Vec<Vec<NodeId>> {
    let mut triples = triples_for(configuration, shard);
    if triples.iter().any(|nodes| nodes.len() > 1) {
        triples.retain(|nodes| nodes.len() > 1);
    }
    triples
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_file_rests_on_one_disk_while_some_triple_has_two() {
        let node = |id| {
            (id, configuration::Node { machine: String::new(), host: String::new(), partials: String::new() })
        };
        let mut configuration = Configuration::default();
        configuration.document.triples = [(0, [1, 2, 3]), (1, [4, 5, 6])]
            .map(|(at, ids)| (GroupId(at), configuration::Triple { nodes: ids.map(node).into() }))
            .into();
        configuration.document.lost_nodes = [1, 2, 4].into();
        assert_eq!(triples_to_store_on(&configuration, GroupId(0)), [[NodeId(5), NodeId(6)]]);
        configuration.document.lost_nodes.insert(5);
        assert_eq!(triples_to_store_on(&configuration, GroupId(0)), [[NodeId(3)], [NodeId(6)]]);
    }
}
