//! Making a writer's calls to stores, keepers and the ledger.

use std::{collections::BTreeMap, fmt, time::Duration};

use futures_util::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use ledger_client::unverified;
use register::{Outcome, Seats};
use segment::{Call, NodeId, Purpose, Record, Reply, Request};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use witness_client::Seat;

use crate::{Node, node::Setback};

/// These decide only when a call is made again.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// A store reads a segment's files whole before it first lists them.
const LIST_TIMEOUT: Duration = Duration::from_secs(10);
const REPEAT_AFTER: Duration = Duration::from_millis(750);
/// A larger put may only be slow to send, and a second would make it slower.
const MAX_REPEATED_BYTES: usize = 64 << 10;
const MAX_REPEATS: usize = 128;
/// Calls fail for so long before that is logged.
const QUIET_FOR: Duration = Duration::from_secs(1);
/// A keeper whose calls have failed for so long is a problem, unless it has not been called for as long.
const MISSED_AFTER: Duration = Duration::from_secs(10);
/// A keeper that takes longer to answer is named, if receipts have stopped.
const SLOW_AFTER: Duration = Duration::from_secs(2);
const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Callee {
    Store(NodeId),
    Keeper(usize),
    Ledger,
}

/// Bounds the puts that repeat others. Each holds a connection, and a silent store answers none.
pub(super) struct Repeats(Semaphore);

impl Default for Repeats {
    fn default() -> Self {
        Self(Semaphore::new(MAX_REPEATS))
    }
}

/// A call that has been made.
pub(super) struct Ended {
    call: Call,
    outcome: Result<Reply, Setback>,
    took: Duration,
}

/// What went wrong in the last call to each callee.
#[derive(Default)]
pub(super) struct Troubles {
    failing: BTreeMap<Callee, Trouble>,
    /// By seat, the keepers that answered to little purpose, and why.
    lagging: BTreeMap<usize, &'static str>,
}

struct Trouble {
    since: Instant,
    last: Instant,
    why: Setback,
    is_logged: bool,
}

pub(super) async fn make(node: &Node, pause: Option<Duration>, call: Call) -> Ended {
    if let Some(pause) = pause {
        sleep(pause).await;
    }
    let began = Instant::now();
    let outcome = match &call.request {
        Request::Put(_, _, bytes, _) if bytes.len() <= MAX_REPEATED_BYTES => {
            insist(&node.writing.repeats, || ask(node, &call.request)).await
        }
        Request::Log(seal @ Record::Seal(segment, _))
            if call.is_unverified && !has_taken_effect(node, seal) =>
        {
            let slots = unverified::to_log(&node.log.borrow().catalog, |_, slot| slot >= segment.first_slot);
            node.ledger.log_unverified(slots).err_into().and_then(|()| ask(node, &call.request)).await
        }
        request => ask(node, request).await,
    };
    Ended { call, outcome, took: began.elapsed() }
}

/// A put whose packets were lost looks like one that waits for a slow disk. So it is repeated, and not given up.
async fn insist<F: Future>(Repeats(room): &Repeats, put: impl Fn() -> F) -> F::Output {
    let (mut attempts, mut places) = (FuturesUnordered::from_iter([put()]), Vec::new());
    loop {
        if let Ok(Some(outcome)) = timeout(REPEAT_AFTER, attempts.next()).await {
            return outcome;
        }
        if let Ok(place) = room.try_acquire() {
            places.push(place);
            attempts.push(put());
        }
    }
}

async fn ask(node: &Node, request: &Request) -> Result<Reply, Setback> {
    let store =
        |id: &NodeId, timeout| node.store_of(*id, timeout).ok_or("it is lost, or not in the configuration");
    Ok(match request {
        Request::Put(id, name, bytes, purpose) => {
            // A connection reaches only the process that took it. But the ledger, which passes on a copy's puts, might hand one to
            // a process that began after the segment had opened.
            let is_passed_on = *purpose == Purpose::Open && node.copies.is_copy();
            let purpose = if is_passed_on { Purpose::Write } else { *purpose };
            store(id, STORE_TIMEOUT)?.put_batch(*name, bytes.clone(), purpose).await?;
            Reply::Done
        }
        Request::Get(id, name) => Reply::Got(store(id, STORE_TIMEOUT)?.get_batch(*name).await?),
        Request::List(id, segment) => Reply::Listed(store(id, LIST_TIMEOUT)?.list_batches(*segment).await?),
        Request::Ask(seat, request) => Reply::Keeper(node.keepers.call(*seat, request).await?.into()),
        Request::Keeper(call) => Reply::Keeper(node.keepers.call(call.seat, &call.request).await?.into()),
        Request::Log(record) if has_taken_effect(node, record) => Reply::Done,
        Request::Log(record) => node.ledger.record(record).await.map(|()| Reply::Done)?,
    })
}

/// A writer repeats an open or a seal until it sees that in the log, which is usually during the pause.
fn has_taken_effect(node: &Node, record: &Record) -> bool {
    let segments = &node.log.borrow().segments;
    match record {
        Record::Open(open) => segments.get(open.segment).is_some(),
        Record::Seal(id, _) => segments.get(*id).is_some_and(|segment| segment.seal().is_some()),
        Record::Mark(..) | Record::Floor(_) => false,
    }
}

impl Troubles {
    /// Notes how a call ended, and gives it back with its reply.
    pub fn note(&mut self, Ended { call, outcome, took }: Ended) -> (Call, Option<Reply>) {
        let callee = Callee::of(&call);
        if let (Callee::Keeper(seat), Ok(Reply::Keeper(answer))) = (callee, &outcome) {
            match answer.outcome {
                Outcome::Starting => self.lagging.insert(seat, "it has not caught up since it started"),
                _ if took >= SLOW_AFTER => self.lagging.insert(seat, "it answers too slowly"),
                _ => self.lagging.remove(&seat),
            };
        }
        let (since, was_logged) = self.failing.remove(&callee).map(|it| (it.since, it.is_logged)).unzip();
        let was_logged = was_logged == Some(true);
        match outcome {
            Ok(reply) => {
                if was_logged {
                    tracing::info!("{callee} answers again");
                }
                (call, Some(reply))
            }
            Err(why) => {
                let since = since.unwrap_or_else(Instant::now);
                let is_logged = since.elapsed() >= QUIET_FOR;
                if is_logged && !was_logged {
                    tracing::warn!("{callee} fails: {why}");
                }
                self.failing.insert(callee, Trouble { since, last: Instant::now(), why, is_logged });
                (call, None)
            }
        }
    }

    /// The longer a callee has failed, the less often it is called.
    pub fn pause_before(&self, call: &Call) -> Option<Duration> {
        let failed_for =
            || self.failing.get(&Callee::of(call)).map_or(Duration::ZERO, |it| it.since.elapsed());
        call.is_retry.then(|| (failed_for() / 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
    }

    pub fn has(&self, store: NodeId) -> bool {
        self.failing.contains_key(&Callee::Store(store))
    }

    /// If the keepers that answer well make no quorum, what is wrong with the others, in words that follow "it waits for".
    pub fn of_keepers(&self, seats: Seats, keepers: &[Seat]) -> Option<String> {
        let in_words = |(seat, keeper): (usize, &Seat)| {
            let failure = self.failing.get(&Callee::Keeper(seat)).map(|it| it.why.to_string());
            let why = failure.or_else(|| self.lagging.get(&seat).map(|why| (*why).to_owned()))?;
            Some(format!("; {}: {why}", keeper.key.name()))
        };
        let each = Vec::from_iter(keepers.iter().enumerate().filter_map(in_words));
        (seats.count() - each.len() < seats.quorum())
            .then(|| format!("the keepers, of which too many are away or answer too slowly{}", each.concat()))
    }

    /// The seats of the keepers that go on failing.
    pub fn missed_keepers(&self) -> impl Iterator<Item = usize> {
        let lasts = |it: &Trouble| it.last - it.since >= MISSED_AFTER && it.last.elapsed() < MISSED_AFTER;
        self.failing.iter().filter(move |(_, trouble)| lasts(trouble)).filter_map(
            |(callee, _)| match callee {
                Callee::Keeper(seat) => Some(*seat),
                _ => None,
            },
        )
    }

    /// Each after a semicolon.
    pub fn in_words(&self) -> String {
        self.failing.iter().map(|(callee, Trouble { why, .. })| format!("; {callee}: {why}")).collect()
    }
}

impl Callee {
    fn of(call: &Call) -> Self {
        match &call.request {
            Request::Put(id, ..) | Request::Get(id, _) | Request::List(id, _) => Self::Store(*id),
            Request::Ask(seat, _) => Self::Keeper(*seat),
            Request::Keeper(call) => Self::Keeper(call.seat),
            Request::Log(_) => Self::Ledger,
        }
    }
}

impl fmt::Display for Callee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Store(id) => write!(f, "node {}'s store", id.0),
            Self::Keeper(seat) => write!(f, "keeper {}", seat + 1),
            Self::Ledger => f.write_str("the ledger"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_so_many_puts_are_repeated_to_a_silent_store() {
        let (repeats, made) = (Repeats::default(), Cell::new(0));
        let put = || {
            made.set(made.get() + 1);
            sleep(STORE_TIMEOUT)
        };
        join_all((0..500).map(|_| insist(&repeats, put))).await;
        assert_eq!(made.get(), 500 + MAX_REPEATS);
    }
}
