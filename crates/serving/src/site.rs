//! What is served, whichever version of HTTP carries it.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use h2::RecvStream;
use http::{HeaderValue, Request, Response, StatusCode, header::RETRY_AFTER};
use hyper::body::{Body, Frame, SizeHint};
use transport::Problem;

use crate::lag;

/// Answers requests. It shares its thread with many other connections, so long work belongs elsewhere.
pub trait Site: Send + Sync + 'static {
    /// Must bound its own waits, and be safe to cancel. `Connection: close` ends the connection gently.
    fn answer(&self, request: Request<RequestBody>) -> impl Future<Output = Response<Bytes>> + Send;
}

/// The answer that says `problem`, and when to come back if that may help.
pub fn refusal(problem: Problem) -> Response<Bytes> {
    let mut response = Response::from(problem);
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}

/// A request's body, for [`transport::read_body`]. While it is waited for, the client is on the server's clock.
pub struct RequestBody {
    source: Source,
    is_first: bool,
}

enum Source {
    Http1(transport::RequestBody),
    Http2 { stream: RecvStream, count: Weak<()>, counted: Option<Arc<()>> },
}

/// Counts the bodies of an HTTP/2 connection whose readers are waiting for the client.
#[derive(Default)]
pub(crate) struct AwaitedBodies(Arc<()>);

impl AwaitedBodies {
    pub fn open(&self, stream: RecvStream, is_first: bool) -> RequestBody {
        RequestBody {
            source: Source::Http2 { stream, count: Arc::downgrade(&self.0), counted: None },
            is_first,
        }
    }

    pub fn count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

impl RequestBody {
    pub(crate) fn http1(body: transport::RequestBody, is_first: bool) -> Self {
        Self { source: Source::Http1(body), is_first }
    }

    /// Whether the calling thread is so far behind that this request should be refused, if it begins new work.
    /// Never for a connection's first: the time to refuse that was before the handshake, which is most of its cost.
    pub fn is_unwelcome(&self) -> bool {
        !self.is_first && lag::is_behind()
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        match &mut self.source {
            Source::Http1(body) => Pin::new(body).poll_frame(cx).map_err(io::Error::other),
            Source::Http2 { stream, count, counted } => {
                let piece = stream.poll_data(cx);
                *counted = piece.is_pending().then(|| count.upgrade()).flatten();
                Poll::Ready(ready!(piece).map(|piece| {
                    let piece = piece.map_err(io::Error::other)?;
                    stream.flow_control().release_capacity(piece.len()).map_err(io::Error::other)?;
                    Ok(Frame::data(piece))
                }))
            }
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.source {
            Source::Http1(body) => body.size_hint(),
            Source::Http2 { .. } => SizeHint::default(),
        }
    }
}
