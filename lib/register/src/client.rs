//! Calling keepers over HTTP, and driving a [`Machine`] by those calls.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::http;
use futures_util::future::join_all;
use tokio::{
    sync::{Semaphore, mpsc},
    time::Instant,
};
use transport::{Bytes, CallError, Client, Problem};

use crate::{
    Answer, Call, Caller, DecodeError, End, Found, Keys, Leader, MAX_SEATS, Machine, Message, Name, Outcome,
    Owner, ProcessId, PublicKey, Read, Refusal, Request, Seats, Stamp, Status, Summary, TakeOver,
    link::{LinkKey, MAC_HEADER},
    wire::MAX_MESSAGE_BYTES,
};

/// Every request is a `POST` here, whose body and answer are [`Message`]s.
pub(crate) const PATH: &str = "/register";

/// These decide only when a call is made again.
const TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_FOR_PAGES: Duration = Duration::from_secs(20);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A longer request is given the time of a page.
const SHORT_REQUEST_BYTES: usize = 64 << 10;

/// The [address](Seat::address) of a seat that no keeper has ever filled.
pub const VACANT: &str = "none";

/// The place of one keeper. Every list of seats must be in the same order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    /// Its key.
    pub key: PublicKey,
    /// `host:port`, or `host:port/prefix`. It is `none` if no keeper has ever filled the seat, as where a deployment of release 0.1
    /// has a witness that is not Tally's. All the others must then be up.
    pub address: String,
}

/// All the keepers of some registers, as one owner or one of them calls them. Clones share their connections.
#[derive(Clone)]
pub struct Keepers {
    seats: Seats,
    keys: Keys,
    links: Arc<[Link]>,
}

struct Link {
    client: Client,
    key: LinkKey,
    host: String,
    path: String,
    /// How long the last short call took that was answered. A far keeper is given three times that, which allows for a new connection, and a silent one no more than before.
    round_trip: Mutex<Duration>,
    /// For one call at a time that finds that out, after another was given up.
    measuring: Arc<Semaphore>,
}

/// A list of seats is unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("registers need four or six keepers, each with a sound key of its own")]
pub struct BadSeats;

/// A call got no answer. The keeper may have acted on it.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each is only its cause")]
pub enum NoAnswer {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Refused(#[from] Problem),
    #[error(transparent)]
    Garbled(#[from] DecodeError),
    #[error("the answer is not from the keeper that has this seat's key")]
    Forged,
}

/// Makes a machine's calls, for as long as it is polled. Nothing here gives up: wrap a wait in a timeout for that.
pub struct Driver<M> {
    /// It may be changed between waits.
    pub machine: M,
    keepers: Keepers,
    sender: mpsc::UnboundedSender<(Call, Result<Answer, NoAnswer>)>,
    answers: mpsc::UnboundedReceiver<(Call, Result<Answer, NoAnswer>)>,
    pauses: [Duration; MAX_SEATS],
    problems: [Option<String>; MAX_SEATS],
}

impl Keepers {
    /// For the `owner` whose secret is `seed`. Messages are authenticated even in plain text.
    pub fn of_owner(seats: &[Seat], owner: Owner, seed: &[u8; 32]) -> Result<Self, BadSeats> {
        Self::new(MAX_MESSAGE_BYTES, seats, Keys::of_owner(owner, seed), seed)
    }

    pub(crate) fn new(
        answer_limit: usize,
        seats: &[Seat],
        keys: Keys,
        seed: &[u8; 32],
    ) -> Result<Self, BadSeats> {
        let is_unique = |seat: &Seat| seats.iter().filter(|other| other.key == seat.key).count() == 1;
        let count = Seats::of(seats.len()).filter(|_| seats.iter().all(is_unique)).ok_or(BadSeats)?;
        let link = |Seat { key, address }: &Seat| {
            let (host, prefix) = address.split_at(address.find('/').unwrap_or(address.len()));
            let path = [prefix.trim_end_matches('/'), PATH].concat();
            let client = Client::to(key.bytes()).with_response_limit(answer_limit);
            let key = LinkKey::to_keeper(seed, *key).ok_or(BadSeats)?;
            Ok(Link {
                client: client.with_token(key.token()),
                key,
                host: host.to_owned(),
                path,
                round_trip: Mutex::default(),
                measuring: Semaphore::new(1).into(),
            })
        };
        Ok(Self { seats: count, keys, links: seats.iter().map(link).collect::<Result<_, _>>()? })
    }

    /// How many there are.
    pub fn seats(&self) -> Seats {
        self.seats
    }

    /// The owner's keys.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// A caller of one of the owner's registers.
    pub fn caller(&self, name: Name) -> Caller {
        Caller::new(self.seats, self.keys.clone(), name)
    }

    /// Has these keepers answer `machine`.
    pub fn drive<M: Machine>(&self, machine: M) -> Driver<M> {
        let (sender, answers) = mpsc::unbounded_channel();
        Driver {
            machine,
            keepers: self.clone(),
            sender,
            answers,
            pauses: Default::default(),
            problems: Default::default(),
        }
    }

    /// Makes one call, once.
    pub async fn call(&self, seat: usize, request: &Request) -> Result<Answer, NoAnswer> {
        let link = &self.links[seat];
        let timeout = TIMEOUT.max(3 * *link.round_trip());
        let answer = self.exchange(seat, request, timeout).await;
        if matches!(answer, Err(NoAnswer::Call(CallError::TimedOut { .. })))
            && let Ok(turn) = link.measuring.clone().try_acquire_owned()
        {
            let keepers = self.clone();
            tokio::spawn(async move {
                (keepers.exchange(seat, &Request::Hello, TIMEOUT_FOR_PAGES).await, turn).0
            });
        }
        answer
    }

    async fn exchange(&self, seat: usize, request: &Request, timeout: Duration) -> Result<Answer, NoAnswer> {
        let (link @ Link { client, key, host, path, .. }, body) =
            (&self.links[seat], Bytes::from(request.encode()));
        let is_long =
            body.len() > SHORT_REQUEST_BYTES || matches!(request, Request::Fetch(..) | Request::Join(_));
        let timeout = if is_long { TIMEOUT_FOR_PAGES } else { timeout.min(TIMEOUT_FOR_PAGES) };
        let is_join = matches!(request, Request::Join(_));
        if is_join && host == VACANT {
            let summary = Summary { status: Status::Empty, horizons: Vec::new(), registers: Vec::new() };
            return Ok(Answer { stamp: Stamp::default(), outcome: Outcome::Summary(summary) });
        }
        let mac = key.sign_request(&body);
        let request = http::Request::post(path).header(MAC_HEADER, mac.header()).body(body);
        let request = request.map_err(|error| CallError::Invalid(format!("{error} in {path:?}")))?;
        let asked = Instant::now();
        let answer = client.send(host, request, timeout).await?.ok()?;
        if !is_long {
            *link.round_trip() = asked.elapsed();
        }
        match key.check_answer(&mac, &answer.headers, &answer.body) {
            true if !is_join && answer.body.len() > MAX_MESSAGE_BYTES => Err(DecodeError::Malformed.into()),
            true => Ok(Answer::decode(&answer.body)?),
            false => Err(NoAnswer::Forged),
        }
    }

    /// Asks each keeper once, and gives the stamps of those that were done within `patience`, by seat. That suits `Hello`, and
    /// `Finish`, which needs no quorum and should be repeated now and then.
    pub async fn ask_all(&self, request: &Request, patience: Duration) -> Vec<Option<Stamp>> {
        let ask = async |seat| {
            let answer = tokio::time::timeout(patience, self.call(seat, request)).await.ok()?.ok()?;
            (answer.outcome == Outcome::Done).then_some(answer.stamp)
        };
        join_all((0..self.seats.count()).map(ask)).await
    }

    /// Makes one attempt to take over, under a new ballot. If it is outbid, back off before the next.
    pub fn take_over(&self, caller: Caller) -> Driver<TakeOver> {
        self.drive(caller.take_over(ProcessId::generate()))
    }
}

impl Link {
    fn round_trip(&self) -> std::sync::MutexGuard<'_, Duration> {
        self.round_trip.lock().expect("no holder panics")
    }
}

impl<M: Machine> Driver<M> {
    /// Makes the calls that are due, and gives the machine one answer. It is safe to cancel, and waits for ever if there are no
    /// calls. A leader that has nothing to commit should go on calling it, so that keepers who lag catch up.
    pub async fn step(&mut self) {
        while let Some(call) = self.machine.next_call() {
            let pause = &mut self.pauses[call.seat];
            *pause =
                if call.is_retry { (*pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE) } else { Duration::ZERO };
            let (pause, keepers, sender) = (*pause, self.keepers.clone(), self.sender.clone());
            // A call outlives its driver, since cutting it short would close its connection.
            tokio::spawn(async move {
                if !pause.is_zero() {
                    tokio::time::sleep(pause).await;
                }
                let answer = keepers.call(call.seat, &call.request).await;
                _ = sender.send((call, answer));
            });
        }
        let (call, answer) = self.answers.recv().await.expect("we hold a sender");
        self.problems[call.seat] = match &answer {
            Err(error) => Some(error.to_string()),
            Ok(Answer { outcome: Outcome::Starting, .. }) => {
                Some("it has not caught up since it started".into())
            }
            Ok(Answer { outcome: Outcome::Invalid, .. }) => Some("it does not accept our signature".into()),
            Ok(_) => None,
        };
        self.machine.on_answer(call, answer.ok());
    }

    /// Takes steps until `result` finds one. It is safe to cancel, like the waits that are built on it.
    pub async fn until<T>(&mut self, result: impl Fn(&M) -> Option<T>) -> T {
        loop {
            match result(&self.machine) {
                Some(result) => return result,
                None => self.step().await,
            }
        }
    }

    /// For people: each seat whose last call failed, and why.
    pub fn problems(&self) -> impl Iterator<Item = (usize, &str)> {
        self.problems.iter().enumerate().filter_map(|(seat, problem)| Some((seat, problem.as_deref()?)))
    }
}

impl Driver<TakeOver> {
    /// Waits for a quorum's promises.
    pub async fn won(&mut self) -> Result<Found, Refusal> {
        self.until(TakeOver::outcome).await
    }

    /// See [`TakeOver::into_leader`].
    pub fn into_leader(self) -> Driver<Leader> {
        self.keepers.drive(self.machine.into_leader())
    }
}

impl Driver<Leader> {
    /// Waits until all that was taken over, proposed or appended so far is committed. After a refusal it may yet be, or not.
    pub async fn commit(&mut self) -> Result<End, Refusal> {
        let end = self.machine.end();
        self.machine.propose(end);
        self.until(Leader::outcome).await
    }
}

impl Driver<Read> {
    /// Waits for a quorum's answers, and the entries.
    pub async fn found(&mut self) -> Result<Found, Refusal> {
        self.until(Read::outcome).await
    }
}
