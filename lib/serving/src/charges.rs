//! What a request and its answer are charged to their connection, within [`transport::Limits::memory`].

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use http::{Request, Response};
use transport::{Activity, Claim};

use crate::drain::Unwritten;

/// A handler's future, with its timers.
const REQUEST_BYTES: usize = 2 << 10;
/// A header's place in its map. Compression lets one byte stand for a whole header.
const HEADER_BYTES: usize = 128;
/// What the library keeps for a stream, or for an answer's head.
const STREAM_BYTES: usize = 1 << 10;

/// Marks a response whose body the site keeps for all callers, within a bound of its own. Nobody is charged for it.
#[derive(Clone, Copy)]
pub struct Kept;

/// An answer's body, which is charged until it has been written.
pub(crate) struct Outgoing {
    bytes: Bytes,
    _claim: Claim,
    _unwritten: Option<Unwritten>,
    is_taken: Arc<AtomicBool>,
}

/// The rest of an HTTP/2 connection's charges, for memory that the library holds out of our sight.
pub(crate) struct Tab {
    activity: Arc<Activity>,
    idle_timeout: Duration,
    /// What was read in each turn, since the oldest request whose body is unread. All of it may be buffered. The bodies
    /// that began in a turn hold a clone of its mark until they end.
    input: VecDeque<(Arc<()>, Claim)>,
    /// The mark of the present turn.
    unread: Arc<()>,
    /// The answers on their way, and when each must have been taken.
    answers: Vec<(Arc<AtomicBool>, Instant)>,
    /// A stream that is cancelled stays in the library's queues until its turn comes, which the client can prevent.
    cancelled: usize,
    begun_while_blocked: usize,
    /// The library may have held them all at once, though they are answered before the turn ends.
    begun_in_turn: usize,
    most_streams: usize,
}

/// For a request that waits for its answer, apart from its body.
pub(crate) fn request_bytes<B>(request: &Request<B>) -> usize {
    let headers =
        request.headers().iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    let target = request.uri().path_and_query().map_or(0, |it| it.as_str().len());
    let host = request.uri().authority().map_or(0, |it| it.as_str().len());
    REQUEST_BYTES + request.method().as_str().len() + host + target + headers.sum::<usize>()
}

/// `answer`, charged to a connection.
pub(crate) fn outgoing(answer: Response<Bytes>, activity: &Activity) -> Response<Outgoing> {
    let is_free = answer.extensions().get::<Kept>().is_some() && !answer.body().is_unique();
    let _unwritten = answer.extensions().get().cloned();
    answer.map(|bytes| {
        let _claim = activity.claim(if is_free { 0 } else { bytes.len() });
        Outgoing { bytes, _claim, _unwritten, is_taken: Arc::default() }
    })
}

impl Buf for Outgoing {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        self.is_taken.store(self.bytes.is_empty(), Relaxed);
    }
}

impl Tab {
    pub fn new(activity: Arc<Activity>, idle_timeout: Duration) -> Self {
        let (input, unread, answers, cancelled, begun_while_blocked, most_streams) = Default::default();
        Self {
            activity,
            idle_timeout,
            input,
            unread,
            answers,
            cancelled,
            begun_while_blocked,
            begun_in_turn: 0,
            most_streams,
        }
    }

    /// Notes a new request, and returns the mark that its body holds until it has been read.
    pub fn begin(&mut self) -> Arc<()> {
        self.begun_while_blocked = if self.activity.is_blocked() { self.begun_while_blocked + 1 } else { 0 };
        self.begun_in_turn += 1;
        self.unread.clone()
    }

    /// Notes that `body` is handed to the library. As over HTTP/1.1, it must be taken at 1 kB/s or more.
    pub fn send(&mut self, body: &Outgoing) {
        let patience = self.idle_timeout + Duration::from_millis(body.remaining() as u64);
        self.answers.push((body.is_taken.clone(), Instant::now() + patience));
    }

    /// Brings the charges up to date at the end of a turn. Returns whether the connection may go on.
    pub fn settle(&mut self, in_hand: usize) -> bool {
        if self.input.is_empty() || Arc::strong_count(&self.unread) > 1 {
            self.input.push_back((std::mem::take(&mut self.unread), self.activity.claim(0)));
        }
        if let Some((_, claim)) = self.input.back() {
            claim.absorb(self.activity.input());
        }
        while self.input.front().is_some_and(|(unread, _)| Arc::strong_count(unread) == 1) {
            self.input.pop_front();
        }

        let streams =
            in_hand + self.answers.len() + self.cancelled + self.begun_while_blocked + self.input.len();
        let streams = streams.max(std::mem::take(&mut self.begun_in_turn));
        if streams > self.most_streams {
            self.activity.grow_buffers((streams - self.most_streams) * STREAM_BYTES);
            self.most_streams = streams;
        }
        let over = self.answers.extract_if(.., |(is_taken, _)| Arc::strong_count(is_taken) == 1);
        self.cancelled += over.filter(|(is_taken, _)| !is_taken.load(Relaxed)).count();
        self.answers.iter().map(|(_, due)| *due).min().is_none_or(|due| Instant::now() < due)
    }
}
