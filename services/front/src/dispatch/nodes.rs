//! Where a dispatcher treats nodes otherwise than a group's replicas.

use std::time::{Duration, Instant};

use bytes::Bytes;
use protocol::{
    encode,
    service::{Outcome, decode_batch},
};
use tokio::time::{sleep, timeout};

use super::{Dispatcher, Health, LATENESS_STEP, NODE_SILENCE, OVERTAKEN_BY, Replica};

impl Dispatcher {
    /// The first that is neither late nor far away takes every batch, so load spreads only as far as it must.
    pub(super) fn nodes_in_order(&self, usual: Duration, now: Instant) -> Vec<&Replica> {
        let distance = |node: &Replica| node.round_trips().quickest(now);
        let nearest = self.replicas.iter().filter_map(|node| distance(node)).min().unwrap_or_default();
        let mut nodes = Vec::from_iter(self.replicas.iter().map(|node| &**node));
        nodes.sort_by_cached_key(|node| {
            let further_by = distance(node).unwrap_or_default().saturating_sub(nearest);
            let late_by = node.timings().late_by(usual, now).max(further_by);
            let is_passed_over = matches!(node.health(), Health::PassedOver { .. });
            (
                !node.says_it_can_commit(),
                is_passed_over,
                late_by.as_millis() / (2 * LATENESS_STEP).as_millis(),
            )
        });
        nodes
    }

    /// One node may lack a key or an offer that the others have. So what `first` did not know is shown to one more.
    pub(super) async fn with_second_opinion(
        &self,
        first: &Replica,
        body: &Bytes,
        mut outcomes: Vec<Outcome>,
    ) -> Vec<Outcome> {
        if !self.are_nodes || !outcomes.contains(&Outcome::Unknown) {
            return outcomes;
        }
        let uploads = decode_batch(body).expect("we encoded it").into_iter().zip(&outcomes);
        let unknown =
            Vec::from_iter(uploads.filter_map(|(upload, it)| (*it == Outcome::Unknown).then_some(upload)));
        let now = Instant::now();
        if let Some(second) = self.in_order(now).into_iter().find(|node| node.address != first.address)
            && let Ok(Some(answers)) =
                timeout(self.usual(now) + NODE_SILENCE, second.call(encode(&unknown).into())).await
        {
            if answers.iter().any(|answer| *answer != Outcome::Unknown) {
                first.set(Health::PassedOver { probed: now });
            }
            let unknown = outcomes.iter_mut().filter(|outcome| **outcome == Outcome::Unknown);
            unknown.zip(answers).for_each(|(outcome, answer)| *outcome = answer);
        }
        outcomes
    }
}

impl Replica {
    fn says_it_can_commit(&self) -> bool {
        self.had_quorum.lock().expect("no holder panics").is_some()
    }

    /// Resolves when a batch that is sent to this node now should go to another as well.
    pub(super) async fn falls_silent(&self, usual: Duration) {
        let sent = Instant::now();
        sleep(usual + NODE_SILENCE).await;
        while let Health::Answering { asked, last, .. } = self.health()
            && asked <= sent + OVERTAKEN_BY
        {
            match NODE_SILENCE.saturating_sub(last.elapsed()) {
                Duration::ZERO => self.set(Health::PassedOver { probed: Instant::now() }),
                left => sleep(left).await,
            }
        }
    }
}
