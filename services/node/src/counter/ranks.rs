//! Which triple keeps a shard's files and does its tasks, and which node goes first. No I/O, and no promise rests on it.

use configuration::{Configuration, Document};
use protocol::{GroupId, Hash, ReleaseEntry, encode};
use segment::NodeId;

use super::agenda::{Check, Task};

/// Each triple's nodes that are not lost, beginning with the home of `shard`, and then its stand-in. Other drained triples come last.
pub(super) fn triples_for(configuration: &Configuration, shard: GroupId) -> Vec<Vec<NodeId>> {
    let (mut triples, home) = (
        Vec::from_iter(configuration.document.triples.keys().copied()),
        configuration.document.home_of(shard),
    );
    triples.sort_by_cached_key(|triple| {
        (*triple != home, configuration.drained.contains(triple), Hash::of(&encode(&(home, triple))))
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

/// The nodes at the home of `shard`, or at the triple to which a lost home has passed.
pub fn home_nodes(configuration: &Configuration, shard: GroupId) -> Vec<NodeId> {
    triples_for(configuration, shard).into_iter().next().unwrap_or_default()
}

/// The nodes that take up `task`, in order: its shard's home, and then the one triple that stands in for that.
pub(super) fn nodes_for(configuration: &Configuration, task: &Task) -> Vec<NodeId> {
    let at_random =
        |subject: Vec<u8>| u32::from_be_bytes(*Hash::of(&subject).0.first_chunk().expect("it has 32"));
    let (shard, turn) = match task {
        Task::Close(shard, _) => (*shard, 0),
        // A home's shards all count at once, so each has another order.
        Task::Count(count) => (count.shard, count.slot.0),
        Task::Check(Check { roots, .. }) => (roots[0].shard, at_random(encode(&roots[0]))),
        Task::Draft { shard, job, slots } | Task::Publish(shard, ReleaseEntry { job, slots, .. }) => {
            (*shard, at_random(encode(&(job, slots))))
        }
    };
    in_turn(configuration, shard, turn)
}

/// The same nodes, in the order in which all drafters ask them for the partials of `shard`. So one loads its checkpoint.
pub(super) fn givers_of(configuration: &Configuration, shard: GroupId) -> Vec<NodeId> {
    in_turn(configuration, shard, 0)
}

/// Six turns in a row, or six shards of one home, take the six orders of three nodes.
fn in_turn(configuration: &Configuration, shard: GroupId, turn: u32) -> Vec<NodeId> {
    let order = turn as usize + configuration.document.place_at_home(shard) as usize;
    let arrange = |mut nodes: Vec<NodeId>| {
        let count = nodes.len();
        nodes.rotate_left(order % count);
        nodes[1..].rotate_left((order / count).checked_rem(count - 1).unwrap_or(0));
        nodes
    };
    triples_for(configuration, shard).into_iter().take(2).flat_map(arrange).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_triples(count: u32) -> Configuration {
        let node = |id| {
            (id, configuration::Node { machine: String::new(), host: String::new(), partials: String::new() })
        };
        let mut configuration = Configuration::default();
        let triple = |at| configuration::Triple { nodes: (3 * at + 1..=3 * at + 3).map(node).collect() };
        configuration.document.triples = (0..count).map(|at| (GroupId(at), triple(at))).collect();
        configuration
    }

    /// The orders in which the six shards of triple 1 are counted.
    fn orders(configuration: &Configuration, slot: u32) -> Vec<Vec<NodeId>> {
        let order = |place| in_turn(configuration, configuration::shard_at(GroupId(1), place), slot);
        (0..6).map(order).collect()
    }

    #[test]
    fn each_node_counts_two_of_its_homes_six_shards_or_three_while_one_is_away() {
        for slot in 0..12 {
            let orders = orders(&with_triples(16), slot);
            let load = |away: u32| {
                let firsts = orders.iter().map(|order| order.iter().find(|it| it.0 != away).unwrap().0);
                [4, 5, 6].map(|node| firsts.clone().filter(|first| *first == node).count())
            };
            assert_eq!([0, 4, 5, 6].map(load), [[2, 2, 2], [0, 3, 3], [3, 0, 3], [3, 3, 0]]);
        }
    }

    #[test]
    fn one_triple_stands_in_for_a_home_and_takes_its_place_once_it_is_lost() {
        let mut configuration = with_triples(16);
        let triples = |configuration: &Configuration| {
            let of = |order: Vec<NodeId>| Vec::from_iter(order.iter().map(|node| (node.0 - 1) / 3));
            std::collections::BTreeSet::from_iter(orders(configuration, 0).into_iter().map(of))
        };
        let stand_in = triples(&configuration).first().unwrap()[3];
        assert_eq!(triples(&configuration), [vec![1, 1, 1, stand_in, stand_in, stand_in]].into());
        configuration.document.lost_nodes = [4, 5, 6].into();
        assert!(triples(&configuration).iter().all(|order| order.len() == 6 && order[..3] == [stand_in; 3]));
        assert_eq!(home_nodes(&configuration, GroupId(1))[0], NodeId(3 * stand_in + 1));
    }

    #[test]
    fn no_file_rests_on_one_disk_while_some_triple_has_two() {
        let mut configuration = with_triples(2);
        configuration.document.lost_nodes = [1, 2, 4].into();
        assert_eq!(triples_to_store_on(&configuration, GroupId(0)), [[NodeId(5), NodeId(6)]]);
        configuration.document.lost_nodes.insert(5);
        assert_eq!(triples_to_store_on(&configuration, GroupId(0)), [[NodeId(3)], [NodeId(6)]]);
    }
}
