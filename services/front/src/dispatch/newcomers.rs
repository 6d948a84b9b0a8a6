//! Giving a triple that was just added its share of the batches.
//!
//! With tokens, phones are offered its own shards only from the day after tomorrow. But any node saves any shard's uploads.

use std::sync::{
    Arc, RwLock,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use super::{Dispatcher, Node};

/// 2³² over the golden ratio. Its multiples spread evenly, however few are taken.
const STRIDE: u32 = 0x9e37_79b9;

/// A triple of which no shard is on offer yet.
#[derive(Clone, Debug, PartialEq)]
pub struct Newcomer {
    /// Its nodes' addresses.
    pub members: Vec<String>,
    /// Of all batches.
    pub share: f64,
}

#[derive(Default)]
pub(super) struct Newcomers {
    triples: RwLock<Vec<Newcomer>>,
    turn: AtomicU32,
}

impl Dispatcher {
    /// This holds for all its clones, whatever their homes.
    pub fn set_newcomers(&self, triples: Vec<Newcomer>) {
        *self.newcomers.triples.write().expect("no writer panics") = triples;
    }

    /// If it is the turn of a newcomer that can commit, one that prefers its nodes, and then our own home's.
    pub(super) fn for_a_newcomer(&self) -> Option<Self> {
        let triples = self.newcomers.triples.read().expect("no writer panics");
        let mut left = f64::from(self.newcomers.turn.fetch_add(STRIDE, Relaxed)) / f64::from(u32::MAX);
        let newcomer = triples.iter().find(|triple| {
            left -= triple.share;
            left < 0.0
        })?;
        let is_member = |node: &Arc<Node>| newcomer.members.contains(&node.address);
        let (mut nodes, others): (Vec<_>, Vec<_>) = self.nodes.iter().cloned().partition(is_member);
        let (at_home, is_live) = (nodes.len(), nodes.iter().any(|node| node.is_live()));
        nodes.extend(others);
        is_live.then(|| Self { nodes, at_home, ..self.clone() })
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use transport::Client;

    use super::*;

    #[test]
    fn newcomers_that_can_commit_get_their_shares_and_fall_back_on_the_home() {
        let all = Dispatcher::new(Client::plain(), "abcd".chars().map(String::from).collect());
        let dispatcher = all.for_home(&["b".into()]);
        let newcomer = |name: &str, share| Newcomer { members: vec![name.into()], share };
        all.set_newcomers(vec![newcomer("a", 0.25), newcomer("c", 0.125), newcomer("d", 0.5)]);
        for node in &all.nodes[..3] {
            *node.had_quorum.lock().unwrap() = Some(Instant::now() + Duration::from_secs(3600));
        }
        let order = |_| dispatcher.for_a_newcomer().map(|it| it.addresses().concat());
        let orders = Vec::from_iter((0..400).filter_map(order));
        let count = |expected| orders.iter().filter(|order| *order == expected).count();
        assert!(count("abcd").abs_diff(100) <= 2 && count("cbda").abs_diff(50) <= 2, "{orders:?}");
        assert_eq!(orders.len(), count("abcd") + count("cbda"));
    }
}
