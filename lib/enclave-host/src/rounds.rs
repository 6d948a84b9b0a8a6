//! Joining the batches of all fronts into rounds.
//!
//! A commit costs about a millisecond of CPU however little it holds. Rounds keep a steady pace, so
//! that cost does not grow with the number of fronts. A batch that comes after a quiet spell does not wait.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, http::HeaderMap};
use ledger_client::unverified::last_slot_in_use;
use protocol::{
    Slot, Upload,
    service::{BEGUN_HEADER, Batch, MAX_BATCH_BYTES, MAX_BATCH_UPLOADS, Outcome, decode_batch},
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{Instant, timeout_at},
};
use transport::{Problem, read_body};

const BODY_TIMEOUT: Duration = Duration::from_secs(5);
/// The least time from one round to the next, unless that one is full.
const PACE: Duration = Duration::from_millis(10);
/// One core opens a round, and a larger one would keep its phones waiting while other cores stood idle.
const FULL_UPLOADS: usize = 1024;
/// The weight of the batches that await an answer. Beyond this the front is told to try elsewhere.
const MAX_WEIGHT: usize = 128 << 20;
/// A batch weighs its bytes, and this much for itself and for each upload.
const BASE_WEIGHT: usize = 4 << 10;

/// One outcome for each upload, and whether anything was committed.
type Answer<E> = Result<(Vec<Outcome>, bool), E>;

/// The way to the task that makes rounds. `E` says why one has failed.
pub struct Rounds<E> {
    /// Bounded by `room`.
    queue: mpsc::UnboundedSender<(Batch, Sender<E>)>,
    room: Arc<Semaphore>,
    busy: E,
}

/// Whoever waits for one batch's part of a round's answer.
struct Sender<E> {
    uploads: usize,
    bytes: usize,
    answer: oneshot::Sender<Answer<E>>,
    _room: OwnedSemaphorePermit,
}

struct Round<E> {
    uploads: Batch,
    bytes: usize,
    senders: Vec<Sender<E>>,
}

impl<E: Clone + Send + 'static> Rounds<E> {
    /// Starts the task that gives each round to `take`, without waiting for the rounds before it. A batch for which there is no
    /// room is told `busy`.
    pub fn start<F>(take: impl Fn(Batch) -> F + Send + 'static, busy: E) -> Self
    where
        F: Future<Output = Answer<E>> + Send + 'static,
    {
        let (queue, mut batches) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut due = Instant::now();
            while let Some(first) = batches.recv().await {
                let mut round = Round { uploads: Batch::new(), bytes: 0, senders: Vec::new() };
                round.add(first);
                while !round.is_full() && (Instant::now() < due || !batches.is_empty()) {
                    let Ok(Some(batch)) = timeout_at(due, batches.recv()).await else { break };
                    round.add(batch);
                }
                due = Instant::now() + PACE;
                tokio::spawn(share_out(take(round.uploads), round.senders));
            }
        });
        Self { queue, busy, room: Arc::new(Semaphore::new(MAX_WEIGHT)) }
    }

    /// Takes the uploads whose slots have begun, by our witnessed `time` or by the front's `headers`. So a loss of disks can reach no
    /// later slot. The others are to be sent again, since a phone's view may be ahead of both.
    ///
    /// After an error, the batch may still have been counted; sending it again does no harm.
    pub async fn take_begun(&self, batch: Batch, time: u64, headers: &HeaderMap) -> Answer<E> {
        let told = headers.get(BEGUN_HEADER).and_then(|text| text.to_str().ok()?.parse().ok());
        let last = last_slot_in_use(time).max(Slot(told.unwrap_or(0)));
        let are_early =
            Vec::from_iter(batch.iter().map(|it| Upload::parse(it).is_ok_and(|it| it.header.slot > last)));
        let begun = batch.into_iter().zip(&are_early).filter_map(|(it, is_early)| (!is_early).then_some(it));
        let (taken, committed) = self.take(begun.collect()).await?;
        let mut taken = taken.into_iter();
        let outcome = |is_early: bool| if is_early { Some(Outcome::Unknown) } else { taken.next() };
        Ok((are_early.into_iter().map_while(outcome).collect(), committed))
    }

    async fn take(&self, batch: Batch) -> Answer<E> {
        let (uploads, bytes) = (batch.len(), batch.iter().map(|upload| upload.len()).sum());
        let weight = u32::try_from(bytes + (1 + uploads) * BASE_WEIGHT).unwrap_or(u32::MAX);
        let _room = self.room.clone().try_acquire_many_owned(weight).map_err(|_| self.busy.clone())?;
        let (answer, answered) = oneshot::channel();
        _ = self.queue.send((batch, Sender { uploads, bytes, answer, _room }));
        answered.await.map_err(|_| self.busy.clone())?
    }
}

impl<E> Round<E> {
    fn add(&mut self, (batch, sender): (Batch, Sender<E>)) {
        self.uploads.extend(batch);
        self.bytes += sender.bytes;
        self.senders.push(sender);
    }

    fn is_full(&self) -> bool {
        self.uploads.len() >= FULL_UPLOADS || self.bytes >= MAX_BATCH_BYTES
    }
}

/// The batch in a front's request.
pub async fn read_batch(body: Body) -> Result<Batch, Problem> {
    let batch = decode_batch(&read_body(body, MAX_BATCH_BYTES, BODY_TIMEOUT).await?);
    let batch = batch.map_err(|why| Problem::bad_request("malformed", why))?;
    if batch.len() > MAX_BATCH_UPLOADS {
        return Err(Problem::bad_request(
            "too_many",
            format!("a batch holds at most {MAX_BATCH_UPLOADS} uploads"),
        ));
    }
    Ok(batch)
}

async fn share_out<E: Clone>(answer: impl Future<Output = Answer<E>>, senders: Vec<Sender<E>>) {
    let mut answer = answer.await.map(|(outcomes, committed)| (outcomes.into_iter(), committed));
    for sender in senders {
        let share = match &mut answer {
            Ok((outcomes, committed)) => Ok((outcomes.take(sender.uploads).collect(), *committed)),
            Err(why) => Err(why.clone()),
        };
        // Its front may have hung up.
        _ = sender.answer.send(share);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use bytes::Bytes;
    use futures_util::{FutureExt, future::join_all};

    use super::*;

    const OUTCOMES: [Outcome; 3] = [Outcome::Unknown, Outcome::Invalid, Outcome::Retry];

    /// Each upload is one byte, which names its outcome.
    fn batch(outcome: u8, uploads: usize) -> Batch {
        vec![Bytes::from(vec![outcome]); uploads]
    }

    #[tokio::test(start_paused = true)]
    async fn batches_share_paced_rounds_and_each_gets_its_own_outcomes() {
        let (start, taken) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
        let noted = taken.clone();
        let rounds = Rounds::start(
            move |round: Batch| {
                noted.lock().unwrap().push((start.elapsed(), round.len()));
                async move { Ok((round.iter().map(|upload| OUTCOMES[usize::from(upload[0])]).collect(), true)) }
            },
            "busy",
        );
        let send = async |(outcome, uploads): (u8, usize)| {
            let (outcomes, _) = rounds.take(batch(outcome, uploads)).await.unwrap();
            assert_eq!(outcomes, vec![OUTCOMES[usize::from(outcome)]; uploads]);
        };
        send((0, 1)).await;
        join_all([(0, 2), (1, 0), (2, 3), (1, 1)].map(send)).await;
        join_all([(2, FULL_UPLOADS - 1), (0, 2), (1, 5)].map(send)).await;
        let expected = [(Duration::ZERO, 1), (PACE, 6), (PACE, FULL_UPLOADS + 1), (2 * PACE, 5)];
        assert_eq!(*taken.lock().unwrap(), expected);
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_holds_its_room_until_its_round_fails_even_if_its_front_hangs_up() {
        let rounds = Rounds::start(
            |_| async {
                tokio::time::sleep(PACE).await;
                Err("no quorum")
            },
            "busy",
        );
        let half = || rounds.take(batch(0, MAX_WEIGHT / BASE_WEIGHT / 2));
        assert_eq!(half().now_or_never(), None);
        assert_eq!(half().await, Err("busy"));
        tokio::time::sleep(2 * PACE).await;
        assert_eq!(half().await, Err("no quorum"));
    }
}
