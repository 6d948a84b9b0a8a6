//! Which node gets a batch, and when another gets it too.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::time::sleep;
use transport::DISTANT_FROM;

use super::{
    AWAY_FROM_HOME, Dispatcher, Health, LATENESS_STEP, NODE_SILENCE, Node, OVERTAKEN_BY, PATIENCE,
    PROBE_EVERY,
};
use crate::lateness::Timings;

/// More would multiply the work just when all are slow. The rest have their turn once these are back.
const MAX_PROBED_NODES: usize = 3;
/// One node's slow answer does not show that all are slow, if another gave a quick one within this time.
const RECENT_FOR: Duration = Duration::from_millis(100);

impl Dispatcher {
    /// Those that are to be sent a spare copy of a batch now, to see if they are back or have caught up.
    pub(super) fn due_a_probe(&self, now: Instant) -> impl Iterator<Item = &Arc<Node>> {
        let passed_over = self.nodes.iter().filter(|it| it.is_passed_over() && it.says_it_can_commit());
        let usual = self.usual(now);
        let was_late = move |node: &&Arc<Node>| {
            let (distance, timings) = (node.round_trips().quickest(now).unwrap_or_default(), node.timings());
            timings.oldest_wait(now).is_none()
                && timings.last().is_some_and(|(came, _)| now >= came + PROBE_EVERY)
                && timings.last_late_by(usual, now) >= distance + 2 * LATENESS_STEP
        };
        let left_alone = self.nodes[..self.held_to_last_answer(now)].iter();
        let left_alone =
            left_alone.filter(|it| !it.is_passed_over() && it.says_it_can_commit()).filter(was_late);
        passed_over.take(MAX_PROBED_NODES).filter(|it| it.is_due_a_probe()).chain(left_alone)
    }

    /// So many of the first nodes stay late until a spare copy shows otherwise. At one site, real batches find that out for a
    /// few milliseconds each. Across regions, a fifth of a second of them would be sent before the first was overdue.
    fn held_to_last_answer(&self, now: Instant) -> usize {
        if self.margin(now).is_zero() { 0 } else { self.at_home }
    }

    /// What to allow for distance, beyond the limits for nodes that are close together. A commit across regions takes two round
    /// trips, and any of its calls may need two more for a new connection.
    pub(super) fn margin(&self, now: Instant) -> Duration {
        let home = self.nodes[..self.at_home].iter();
        let farthest = home.filter_map(|node| node.round_trips().quickest(now)).max();
        farthest.filter(|it| *it >= DISTANT_FROM).map_or(Duration::ZERO, |it| (2 * it).min(PATIENCE / 4))
    }

    /// How long a node may have a batch that so many `others` have already. It grows when all are slow, which spares the budget.
    pub(super) fn hedge_after(&self, others: usize, margin: Duration) -> Duration {
        let answers = || self.nodes.iter().filter_map(|node| node.timings().last());
        let latest = answers().map(|(came, _)| came).max();
        let recent = answers().filter(|(came, _)| Some(*came + RECENT_FOR) >= latest).map(|(_, took)| took);
        (recent.min().map_or(margin, |took| took.min(PATIENCE / 4)) + NODE_SILENCE + margin)
            * (1 << others.min(8))
    }

    /// The home's first node that is neither late nor far away takes every batch, so load spreads only as far as it must.
    pub(super) fn in_order(&self, now: Instant) -> Vec<&Node> {
        let (usual, held) = (self.usual(now), self.held_to_last_answer(now));
        let distance = |node: &Node| node.round_trips().quickest(now);
        let nearest = self.nodes.iter().filter_map(|node| distance(node)).min().unwrap_or_default();
        let mut nodes = Vec::from_iter(self.nodes.iter().map(|node| &**node).enumerate());
        nodes.sort_by_cached_key(|(place, node)| {
            let further_by = distance(node).unwrap_or_default().saturating_sub(nearest);
            let late_by = if *place < held { Timings::last_late_by } else { Timings::late_by };
            let late_by = late_by(&node.timings(), usual, now).max(further_by)
                + AWAY_FROM_HOME * u32::from(*place >= self.at_home);
            (
                !node.says_it_can_commit(),
                node.is_passed_over(),
                late_by.as_millis() / (2 * LATENESS_STEP).as_millis(),
            )
        });
        nodes.into_iter().map(|(_, node)| node).collect()
    }
}

impl Node {
    fn is_passed_over(&self) -> bool {
        matches!(self.health(), Health::PassedOver { .. })
    }

    pub(super) fn says_it_can_commit(&self) -> bool {
        self.had_quorum.lock().expect("no holder panics").is_some()
    }

    /// Resolves when a batch that is sent to this node now should go to another as well.
    pub(super) async fn falls_silent(&self, at_the_soonest: Duration, margin: Duration) {
        let sent = Instant::now();
        sleep(at_the_soonest).await;
        while let Health::Answering { asked, last, .. } = self.health()
            && asked <= sent + OVERTAKEN_BY + margin
        {
            match (NODE_SILENCE + margin).saturating_sub(last.elapsed()) {
                Duration::ZERO => self.set(Health::PassedOver { probed: Instant::now() }),
                left => sleep(left).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use protocol::{encode, service::Outcome};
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
            let dispatcher = Dispatcher::new(Client::plain(), ["a", "b", "c"].map(String::from).into());
            let now = Instant::now();
            for (node, (answers, round_trip, can_commit)) in dispatcher.nodes.iter().zip(nodes) {
                answers.iter().for_each(|ms| note(&mut node.timings(), now, *ms));
                note(&mut node.round_trips(), now, round_trip);
                *node.had_quorum.lock().unwrap() = can_commit.then_some(now);
            }
            assert_eq!(
                [(); 2].map(|()| &dispatcher.in_order(now)[0].address[..]),
                [expected; 2],
                "{nodes:?}"
            );
        }
    }

    /// Notes an answer that took so many `ms`.
    fn note(timings: &mut Timings, now: Instant, ms: u64) {
        let asked = timings.ask(now - Duration::from_millis(ms));
        timings.answered(asked, now);
    }

    /// Two triples, `abc` and `def`, with these round trips.
    fn triples(now: Instant, round_trips: [u64; 3]) -> Dispatcher {
        let all = Dispatcher::new(Client::plain(), "abcdef".chars().map(String::from).collect());
        for (node, ms) in all.nodes.iter().zip(round_trips.into_iter().cycle()) {
            note(&mut node.round_trips(), now, ms);
            *node.had_quorum.lock().unwrap() = Some(now);
        }
        all.for_home(&["d", "e", "f"].map(String::from))
    }

    #[test]
    fn a_batch_goes_to_its_homes_nearest_node_and_to_another_triple_only_if_the_home_is_very_late() {
        let now = Instant::now();
        let dispatcher = triples(now, [70, 1, 70]);
        let order = || String::from_iter(dispatcher.in_order(now).iter().map(|it| &it.address[..]));
        assert_eq!(order(), "edfbac");
        for (ms, expected) in [(5, 'e'), (95, 'e'), (125, 'b')] {
            dispatcher.nodes[..3].iter().for_each(|node| note(&mut node.timings(), now, ms));
            let at_home = order().starts_with(['d', 'e', 'f']);
            assert_eq!((at_home, order().starts_with('b')), (expected == 'e', expected == 'b'), "{ms} ms");
        }
    }

    #[test]
    fn a_commit_across_regions_has_time_for_a_new_connection_before_it_is_hedged() {
        let now = Instant::now();
        let waits = |round_trips, commit_ms| {
            let dispatcher = triples(now, round_trips);
            let wait = || dispatcher.hedge_after(0, dispatcher.margin(now)).as_millis();
            let at_first = wait();
            note(&mut dispatcher.nodes[0].timings(), now, commit_ms);
            [at_first, wait()]
        };
        assert_eq!([waits([1, 70, 70], 144), waits([1, 2, 2], 8)], [[340, 344], [60, 68]]);
    }

    #[test]
    fn across_regions_a_slow_node_gets_only_spare_copies_until_one_is_answered_in_time() {
        let start = Instant::now();
        let dispatcher = triples(start, [1, 70, 70]);
        let answer = |node: usize, at, ms| note(&mut dispatcher.nodes[node].timings(), at, ms);
        let look = |now| {
            let probed = String::from_iter(dispatcher.due_a_probe(now).map(|it| &it.address[..]));
            let hedge_ms = dispatcher.hedge_after(0, Duration::ZERO).as_millis();
            (dispatcher.in_order(now)[0].address.clone(), probed, hedge_ms)
        };
        [(0, 144), (1, 214), (0, 360)].into_iter().for_each(|(node, ms)| answer(node, start, ms));
        assert_eq!(look(start), ("e".into(), "".into(), 214 + 60));
        let later = start + Duration::from_secs(3);
        answer(1, later, 214);
        assert_eq!(look(later), ("e".into(), "d".into(), 214 + 60));
        answer(0, later, 144);
        assert_eq!(look(later), ("d".into(), "".into(), 144 + 60));
    }

    #[tokio::test]
    async fn a_batch_has_few_copies_however_many_nodes_are_silent() {
        let fakes = Fake::group([Mood::Losing; 24]).await;
        let dispatcher = dispatcher(&fakes);
        for node in &dispatcher.nodes[12..] {
            node.set(Health::PassedOver { probed: Instant::now() - PATIENCE });
        }
        dispatcher.nodes.iter().for_each(|node| *node.had_quorum.lock().unwrap() = Some(Instant::now()));
        assert_eq!(dispatcher.send(vec![upload(0)]).await, None);
        let copies: usize = fakes.iter().map(|fake| fake.batches.lock().unwrap().len()).sum();
        assert!(copies <= 5 + MAX_PROBED_NODES, "{copies}");
    }

    #[tokio::test]
    async fn nodes_that_are_behind_the_ledger_cost_no_receipt_however_many_come_first() {
        let fakes = Fake::group([Mood::Behind, Mood::Behind, Mood::Well]).await;
        eventually(async || {
            let dispatcher = dispatcher(&fakes);
            dispatcher.nodes[2].time.store(1, Relaxed);
            let (first, body) = (&dispatcher.nodes[0], encode(&vec![upload(0)]).into());
            let outcomes = dispatcher.with_second_opinion(first, &body, vec![Outcome::Unknown]).await;
            (outcomes == [receipt(&upload(0))]).then_some(())
        })
        .await;
    }

    #[tokio::test]
    async fn an_answer_that_comes_after_every_node_was_asked_gets_a_second_opinion() {
        let fakes = Fake::group([Mood::Frozen, Mood::Refusing]).await;
        let dispatcher = dispatcher(&fakes);
        let thaw = async {
            eventually(async || {
                dispatcher.nodes[1]
                    .is_passed_over()
                    .then_some(())
                    .filter(|()| !fakes[1].batches.lock().unwrap().is_empty())
            })
            .await;
            fakes[1].mood.send_replace(Mood::Well);
            fakes[0].mood.send_replace(Mood::Behind);
        };
        let (body, deadline) = (encode(&vec![upload(0)]).into(), Instant::now() + Duration::from_secs(60));
        assert_eq!(tokio::join!(dispatcher.round(&body, deadline), thaw).0.unwrap(), [receipt(&upload(0))]);
    }

    #[tokio::test]
    async fn a_node_that_says_it_can_commit_is_passed_over_if_it_is_silent_or_lacks_the_key() {
        for bad in [Mood::Losing, Mood::Behind] {
            let fakes = Fake::group([bad, Mood::Well]).await;
            eventually(async || {
                let dispatcher = dispatcher(&fakes).with_reminders();
                eventually(async || dispatcher.nodes.iter().all(|it| it.is_live()).then_some(())).await;
                let first = || &dispatcher.in_order(Instant::now())[0].address;
                (*first() == dispatcher.nodes[0].address).then_some(())?;
                let outcomes = dispatcher.send(vec![upload(0)]).await?;
                (outcomes == [receipt(&upload(0))] && *first() == dispatcher.nodes[1].address).then_some(())
            })
            .await;
        }
    }
}
