//! Finding a node that knows an upload. One may lack a key or an offer that others have, and so may a whole triple.

use std::{
    cmp::Reverse,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use bytes::Bytes;
use protocol::{
    encode,
    service::{Outcome, decode_batch},
};
use tokio::time::timeout;

use super::{Dispatcher, Health, NODE_SILENCE, Node, PATIENCE};

/// Anyone can send an upload that no node knows. So after all have been asked in vain, only one other is for this long.
const SEARCH_EVERY: Duration = Duration::from_secs(1);

impl Dispatcher {
    /// Shows what `first` did not know to the others in turn, from the one that has read furthest. If one knows better, those
    /// before it are passed over, so that the next batches need no search.
    pub(super) async fn with_second_opinion(
        &self,
        first: &Node,
        body: &Bytes,
        mut outcomes: Vec<Outcome>,
    ) -> Vec<Outcome> {
        if !outcomes.contains(&Outcome::Unknown) {
            return outcomes;
        }
        let uploads = decode_batch(body).expect("we encoded it").into_iter().zip(&outcomes);
        let unknown =
            Vec::from_iter(uploads.filter_map(|(upload, it)| (*it == Outcome::Unknown).then_some(upload)));
        let now = Instant::now();
        // There is no hurry if nobody's answer is held up.
        let patience = if unknown.len() == outcomes.len() {
            PATIENCE
        } else {
            self.usual(now) + NODE_SILENCE + self.margin(now)
        };
        let (unknown, mut asked) = (Bytes::from(encode(&unknown)), vec![first]);
        for node in self.to_ask_after(first, now).into_iter().take_while(|_| now.elapsed() < PATIENCE) {
            let Ok(answers) = timeout(patience, node.call(unknown.clone())).await else { break };
            if let Some(answers) = answers.filter(|all| all.iter().any(|it| *it != Outcome::Unknown)) {
                asked.iter().for_each(|node| node.set(Health::PassedOver { probed: now }));
                let unknown = outcomes.iter_mut().filter(|outcome| **outcome == Outcome::Unknown);
                unknown.zip(answers).for_each(|(outcome, answer)| *outcome = answer);
                return outcomes;
            }
            asked.push(node);
        }
        // That is more than the first and one other.
        if asked.len() > 2 {
            *self.searched_in_vain.lock().expect("no holder panics") = Some(Instant::now());
        }
        outcomes
    }

    fn to_ask_after(&self, first: &Node, now: Instant) -> Vec<&Node> {
        let mut others = self.in_order(now);
        others.retain(|node| node.address != first.address);
        others.sort_by_cached_key(|node| (!node.says_it_can_commit(), Reverse(node.time.load(Relaxed))));
        let searched = *self.searched_in_vain.lock().expect("no holder panics");
        let may_search = searched.is_none_or(|then| now >= then + SEARCH_EVERY);
        let able = others.iter().take_while(|node| may_search && node.says_it_can_commit()).count();
        others.truncate(able.max(1));
        others
    }
}
