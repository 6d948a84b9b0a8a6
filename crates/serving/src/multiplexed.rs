//! An HTTP/2 connection as one task. Its streams are polled in place, because a task for each would cost as much as
//! a view does, and so that a round's answers leave in one write.

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use http::header::CONNECTION;
use hyper::{
    rt::Executor,
    server::conn::http2,
    service::{Service, service_fn},
};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Semaphore,
    task::unconstrained,
};
use transport::{Activity, Handler, watch};

use crate::cork::Cork;

/// Requests that one connection may have in progress.
const MAX_STREAMS: u32 = 256;
/// Bytes of request bodies that one connection may have in flight.
const WINDOW_BYTES: u32 = 4 << 20;

/// Where hyper leaves each new stream's work.
#[derive(Clone, Default)]
struct Inbox(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

/// Answers one connection's requests until it ends. Each holds one of `permits`, and is reset if there is none.
/// An answer that says `Connection: close` ends it gently, as it would in HTTP/1.1.
pub(crate) async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    activity: Arc<Activity>,
    service: impl Handler<Future: 'static>,
    permits: Arc<Semaphore>,
) {
    let (service, closing) = (watch(service, activity, None), Arc::new(AtomicBool::new(false)));
    let asked_to_close = closing.clone();
    let service = service_fn(move |request| {
        let (permit, closing) = (permits.clone().try_acquire_owned(), asked_to_close.clone());
        let admitted = permit.map(|permit| (permit, Box::pin(service.call(request))));
        async move {
            let (_permit, answer) = admitted.map_err(io::Error::other)?;
            let mut answer = answer.await.map_err(io::Error::other)?;
            closing.fetch_or(answer.headers_mut().remove(CONNECTION).is_some(), Relaxed);
            Ok::<_, io::Error>(answer)
        }
    });

    let (inbox, cork, mut streams) = (Inbox::default(), Cork::default(), FuturesUnordered::new());
    let mut http2 = http2::Builder::new(inbox.clone());
    http2.max_concurrent_streams(MAX_STREAMS).initial_connection_window_size(WINDOW_BYTES);
    let mut connection = pin!(http2.serve_connection(TokioIo::new(cork.fit(stream)), service));
    poll_fn(|cx| {
        // Read, answer what can be answered, and write. An answer that misses the write wakes us again.
        for is_corked in [true, true, false] {
            cork.set(is_corked);
            if connection.as_mut().poll(cx).is_ready() {
                return Poll::Ready(());
            }
            streams.extend(inbox.0.lock().expect("no holder panics").drain(..));
            advance(&mut streams, cx);
            if closing.swap(false, Relaxed) {
                connection.as_mut().graceful_shutdown();
            }
        }
        Poll::Pending
    })
    .await;
}

/// Polls every stream that is ready. There are at most [`MAX_STREAMS`], so they need no other budget.
fn advance(streams: &mut FuturesUnordered<BoxFuture<'static, ()>>, cx: &mut Context<'_>) {
    while let Poll::Ready(Some(())) = unconstrained(streams.next()).poll_unpin(cx) {}
}

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Inbox {
    fn execute(&self, stream: F) {
        self.0.lock().expect("no holder panics").push(Box::pin(stream));
    }
}
