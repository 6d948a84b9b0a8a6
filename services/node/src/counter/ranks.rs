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
///
/// Fronts fill a triple from its first node on. So its last counts, which also finds the last hour's state in its memory, and
/// releases are shared among all but the first.
pub(super) fn nodes_for(configuration: &Configuration, task: &Task) -> Vec<NodeId> {
    let (shard, release) = match task {
        Task::Close(shard, _) => (*shard, None),
        Task::Count(count) => (count.shard, None),
        Task::Check(Check { roots, .. }) => (roots[0].shard, None),
        Task::Draft { shard, job, slots } | Task::Publish(shard, ReleaseEntry { job, slots, .. }) => {
            (*shard, Some((job, slots)))
        }
    };
    let mut triples = triples_for(configuration, shard);
    for nodes in &mut triples {
        nodes[1..].sort_by_cached_key(|node| release.map(|it| Hash::of(&encode(&(it, node)))));
        nodes.reverse();
    }
    triples.concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn two_triples() -> Configuration {
        let node = |id| {
            (id, configuration::Node { machine: String::new(), host: String::new(), partials: String::new() })
        };
        let mut configuration = Configuration::default();
        configuration.document.triples = [(0, [1, 2, 3]), (1, [4, 5, 6])]
            .map(|(at, ids)| (GroupId(at), configuration::Triple { nodes: ids.map(node).into() }))
            .into();
        configuration
    }

    #[test]
    fn the_node_that_fronts_prefer_is_the_last_of_its_triple_to_take_a_task() {
        let order = |task| Vec::from_iter(nodes_for(&two_triples(), &task)[..3].iter().map(|it| it.0));
        assert_eq!(order(Task::Close(GroupId(0), Vec::new())), [3, 2, 1]);
        let draft =
            |job| Task::Draft { shard: GroupId(0), job: Hash([job; 32]), slots: protocol::Day(1).slots() };
        let orders = std::collections::BTreeSet::from_iter((0..20).map(draft).map(order));
        assert_eq!(Vec::from_iter(orders), [[2, 3, 1], [3, 2, 1]]);
    }

    #[test]
    fn no_file_rests_on_one_disk_while_some_triple_has_two() {
        let mut configuration = two_triples();
        configuration.document.lost_nodes = [1, 2, 4].into();
        assert_eq!(triples_to_store_on(&configuration, GroupId(0)), [[NodeId(5), NodeId(6)]]);
        configuration.document.lost_nodes.insert(5);
        assert_eq!(triples_to_store_on(&configuration, GroupId(0)), [[NodeId(3)], [NodeId(6)]]);
    }
}
