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

#[cfg(test)]
mod tests {
    use transport::Client;

    use super::*;
    use crate::dispatch::tests::{Fake, Mood, dispatcher, eventually, receipt, upload};

    #[test]
    fn the_first_node_takes_every_batch_unless_it_is_late_or_far_or_cannot_commit() {
        // For each node: how long its answers have taken, its round trip, and whether it can commit.
        let idle = (&[][..], 1, true);
        let cases = [
            ([(&[5, 20][..], 1, true), idle, idle], "a"),
            ([(&[5, 30], 1, true), idle, idle], "b"),
            ([(&[5, 30], 1, true), (&[50], 1, true), idle], "c"),
            ([(&[], 70, true), (&[], 70, true), idle], "c"),
            ([(&[], 1, false), (&[5, 90], 1, true), (&[], 1, false)], "b"),
        ];
        for (nodes, expected) in cases {
            let dispatcher = Dispatcher::of_nodes(Client::plain(), ["a", "b", "c"].map(String::from).into());
            let now = Instant::now();
            let note = |timings: &mut crate::lateness::Timings, ms| {
                let asked = timings.ask(now - Duration::from_millis(ms));
                timings.answered(asked, now);
            };
            for (node, (answers, round_trip, can_commit)) in dispatcher.replicas.iter().zip(nodes) {
                answers.iter().for_each(|ms| note(&mut node.timings(), *ms));
                note(&mut node.round_trips(), round_trip);
                *node.had_quorum.lock().unwrap() = can_commit.then_some(now);
            }
            assert_eq!(
                [(); 2].map(|()| &dispatcher.in_order(now)[0].address[..]),
                [expected; 2],
                "{nodes:?}"
            );
        }
    }

    #[tokio::test]
    async fn a_node_that_says_it_can_commit_is_passed_over_if_it_is_silent_or_lacks_the_key() {
        for bad in [Mood::Losing, Mood::Behind] {
            let fakes = Fake::group([bad, Mood::Well]).await;
            eventually(async || {
                let dispatcher = Dispatcher { are_nodes: true, ..dispatcher(&fakes) }.with_reminders();
                eventually(async || dispatcher.replicas.iter().all(|it| it.is_live()).then_some(())).await;
                let first = || &dispatcher.in_order(Instant::now())[0].address;
                (*first() == dispatcher.replicas[0].address).then_some(())?;
                let outcomes = dispatcher.send(vec![upload(0)]).await?;
                (outcomes == [receipt(&upload(0))] && *first() == dispatcher.replicas[1].address)
                    .then_some(())
            })
            .await;
        }
    }
}
