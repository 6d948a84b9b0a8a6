//! The body of a request that a server has received.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::BoxError;
use bytes::Bytes;
use http::StatusCode;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::{Body, Frame, Incoming, SizeHint};

use crate::{
    Problem,
    activity::{Activity, Turn},
};

/// A request's body. While a handler waits for it, the client is on the server's clock.
pub struct RequestBody {
    incoming: Incoming,
    activity: Arc<Activity>,
}

/// Reads a whole request body of at most `limit` bytes, or says 413, 408 or 400. It takes a
/// [`RequestBody`] or axum's `Body`. Memory is spent as bytes arrive, not as they are promised.
pub async fn read_body<B>(body: B, limit: usize, timeout: Duration) -> Result<Bytes, Problem>
where
    B: Body<Data = Bytes, Error: Into<BoxError>>,
{
    match tokio::time::timeout(timeout, collect(body, limit)).await {
        Ok(Ok(Some(bytes))) => Ok(bytes),
        Ok(Ok(None)) => Err(Problem::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "too_large",
            format!("the request's body may be at most {limit} bytes"),
        )),
        Ok(Err(_)) => Err(Problem::bad_request("broken_body", "the request's body broke off; send it again")),
        Err(_) => Err(Problem::new(
            StatusCode::REQUEST_TIMEOUT,
            "too_slow",
            format!("the request's body did not arrive within {timeout:?}; send it again"),
        )),
    }
}

/// The whole body, or `None` if it is longer than `limit`.
pub(crate) async fn collect<B>(body: B, limit: usize) -> Result<Option<Bytes>, BoxError>
where
    B: Body<Data = Bytes, Error: Into<BoxError>>,
{
    if body.size_hint().lower() > limit as u64 {
        return Ok(None);
    }
    let mut body = std::pin::pin!(Limited::new(body, limit));
    // The first piece is usually all there is, and is not copied. Later ones are, since keeping each
    // would let one-byte pieces pin a read buffer apiece.
    let (mut first, mut joined) = (Bytes::new(), Vec::new());
    while let Some(frame) = body.frame().await {
        match frame.map(Frame::into_data) {
            Ok(Ok(piece)) if first.is_empty() && joined.is_empty() => first = piece,
            Ok(Ok(piece)) => {
                joined.extend_from_slice(&std::mem::take(&mut first));
                joined.extend_from_slice(&piece);
            }
            Ok(Err(_trailers)) => {}
            Err(error) if error.is::<LengthLimitError>() => return Ok(None),
            Err(error) => return Err(error),
        }
    }
    Ok(Some(if joined.is_empty() { first } else { joined.into() }))
}

impl RequestBody {
    pub(crate) fn new(incoming: Incoming, activity: Arc<Activity>) -> Self {
        Self { incoming, activity }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        let frame = Pin::new(&mut self.incoming).poll_frame(context);
        match frame {
            Poll::Pending => self.activity.switch(Turn::Handler, Turn::Body),
            Poll::Ready(_) => self.activity.switch(Turn::Body, Turn::Handler),
        }
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.incoming.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.incoming.size_hint()
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if !self.is_end_stream() {
            self.activity.leave_unread();
        }
    }
}
