//! A request's body, whichever version of HTTP carries it.

use std::{
    io::{self, ErrorKind},
    mem::take,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use h2::RecvStream;
use hyper::body::{Body, Frame, SizeHint};
use tokio::time::{Interval, interval};
use transport::Claim;

use crate::{http1::Fed, lag, permits::Permits};

/// How long a client may hold a permit with an unfinished body, while they are scarce.
const HOLD_WHILE_SCARCE: Duration = Duration::from_secs(1);

/// A request's body, for [`transport::read_body`]. While it is waited for, the client is on the server's clock.
pub struct RequestBody {
    source: Source,
    is_first: bool,
    claim: Arc<Claim>,
}

enum Source {
    /// It came with its head, as a phone's does.
    Whole(Bytes),
    Fed(Fed),
    Http2(Http2Body),
}

struct Http2Body {
    stream: RecvStream,
    connection: Weak<Permits>,
    /// Held while the reader waits for the client.
    counted: Option<Arc<Permits>>,
    /// From the first such wait on.
    checks: Option<Interval>,
    /// See [`Tab::begin`](crate::charges::Tab::begin).
    unread: Option<Arc<()>>,
}

/// Counts the bodies of an HTTP/2 connection whose readers are waiting for the client.
pub(crate) struct AwaitedBodies(Arc<Permits>);

impl AwaitedBodies {
    pub fn new(permits: Permits) -> Self {
        Self(permits.into())
    }

    pub fn open(&self, stream: RecvStream, is_first: bool, claim: Claim, unread: Arc<()>) -> RequestBody {
        let (connection, unread) = (Arc::downgrade(&self.0), (!stream.is_end_stream()).then_some(unread));
        let body = Http2Body { stream, connection, counted: None, checks: None, unread };
        RequestBody { source: Source::Http2(body), is_first, claim: claim.into() }
    }

    pub fn count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

impl RequestBody {
    pub(crate) fn whole(body: Bytes, is_first: bool, claim: Claim) -> Self {
        Self { source: Source::Whole(body), is_first, claim: claim.into() }
    }

    pub(crate) fn fed(body: Fed, is_first: bool, claim: Claim) -> Self {
        Self { source: Source::Fed(body), is_first, claim: claim.into() }
    }

    /// What the request is charged to its connection, until it is answered. A handler that will need more than a few
    /// kilobytes besides the body adds that first.
    pub fn claim(&self) -> Arc<Claim> {
        self.claim.clone()
    }

    /// Whether it is its connection's first.
    pub fn is_first(&self) -> bool {
        self.is_first
    }

    /// Whether the calling thread is so far behind that this request should be refused, if it begins new work. Ask once.
    /// Never for a connection's first: the time to refuse that was before the handshake, which is most of its cost.
    pub fn is_unwelcome(&self) -> bool {
        !self.is_first && lag::refuses()
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Self { source, claim, .. } = &mut *self;
        match source {
            Source::Whole(body) => Poll::Ready((!body.is_empty()).then(|| Ok(Frame::data(take(body))))),
            Source::Fed(body) => body.poll_piece(cx).map_ok(Frame::data),
            Source::Http2(body) => body.poll_piece(cx).map_ok(|piece| {
                claim.grow(piece.len());
                // A copy, since a short piece is a slice of the connection's much larger buffer.
                Frame::data(Bytes::copy_from_slice(&piece))
            }),
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.source {
            Source::Whole(body) => SizeHint::with_exact(body.len() as u64),
            Source::Fed(body) => body.bytes_left().map(SizeHint::with_exact).unwrap_or_default(),
            Source::Http2(_) => SizeHint::default(),
        }
    }
}

impl Http2Body {
    fn poll_piece(&mut self, cx: &mut Context<'_>) -> Poll<Option<io::Result<Bytes>>> {
        let piece = self.stream.poll_data(cx);
        self.counted = piece.is_pending().then(|| self.connection.upgrade()).flatten();
        if matches!(piece, Poll::Ready(None)) {
            self.unread = None;
        }
        if self.must_make_way(cx) {
            self.counted = None;
            return Poll::Ready(Some(Err(ErrorKind::TimedOut.into())));
        }
        Poll::Ready(ready!(piece).map(|piece| {
            let piece = piece.map_err(io::Error::other)?;
            self.stream.flow_control().release_capacity(piece.len()).map_err(io::Error::other)?;
            Ok(piece)
        }))
    }

    /// A connection's only slow body never must: a phone's network may be that slow.
    fn must_make_way(&mut self, cx: &mut Context<'_>) -> bool {
        let Some(permits) = &self.counted else { return false };
        let checks = self.checks.get_or_insert_with(|| {
            let mut checks = interval(HOLD_WHILE_SCARCE);
            checks.reset();
            checks
        });
        while checks.poll_tick(cx).is_ready() {
            // One is the connection's, and one is ours.
            if Arc::strong_count(permits) > 2 && permits.are_scarce() {
                return true;
            }
        }
        false
    }
}
