//! From an accepted socket to a conversation, on the thread that suits it.

use std::{cell::Cell, convert::Infallible, sync::Arc, time::Duration};

use http::Request;
use http_body_util::Full;
use hyper::service::service_fn;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    task::{JoinSet, unconstrained},
    time::timeout,
};
use transport::{Handler, Limits, accept, converse};

use crate::{Budget, RequestBody, Site, Threads, Tls, multiplexed, permits::Permits, threads::is_swamped};

/// Requests that all HTTP/2 connections together may have in progress. HTTP/1.1 has [`Limits::connections`].
const MAX_STREAMS_IN_ALL: usize = 1 << 16;
/// Bytes of long answers that they may leave untaken between them, beyond each one's own allowance.
const MAX_UNTAKEN_IN_ALL: usize = 256 << 20;
/// How long an HTTP/2 connection stays on a thread before it may be moved.
const STINT: Duration = Duration::from_millis(100);

/// Serves HTTP/1.1 and HTTP/2 over TLS. Call it on [`Threads::first`], with a listener made there.
pub async fn serve(
    listener: TcpListener,
    tls: Tls,
    site: Arc<impl Site>,
    limits: Limits,
    threads: Arc<Threads>,
) -> Infallible {
    let (here, permits) = (Handle::current().id(), Permits::new(MAX_STREAMS_IN_ALL));
    let untaken = Budget::new(MAX_UNTAKEN_IN_ALL);
    // Unconstrained, so that callers queue here, where we can see them wait, and not in the kernel.
    unconstrained(accept(listener, limits, move |mut socket, activity| {
        let (tls, site, others) = (tls.clone(), site.clone(), threads.clone());
        let (permits, untaken) = (permits.clone(), untaken.clone());
        threads.for_new().spawn(async move {
            if Handle::current().id() != here {
                // From now on its own thread is woken for it.
                let Ok(moved) = socket.socket.into_std().and_then(TcpStream::from_std) else { return };
                socket.socket = moved;
            }
            if socket.socket.readable().await.is_err() || is_swamped() {
                return;
            }
            // Each stage is boxed, so that a connection is as small as the one that it is in.
            let Ok(stream) = Box::pin(tls.accept(socket)).await else { return };
            if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
                let conversation = Box::pin(multiplexed::converse(stream, activity, site, permits, untaken));
                follow_the_load(conversation, &others).await;
            } else {
                Box::pin(converse(stream, activity, None, service(site))).await;
            }
        })
    }))
    .await
}

/// `site`, for one HTTP/1.1 connection.
fn service(site: Arc<impl Site>) -> impl Handler {
    let is_first = Cell::new(true);
    service_fn(move |request: Request<transport::RequestBody>| {
        let (site, request) = (site.clone(), request.map(|body| RequestBody::http1(body, is_first.take())));
        async move { Ok::<_, Infallible>(site.answer(request).await.map(Full::new)) }
    })
}

/// Runs a lasting `connection` a stint at a time, each on whichever thread `threads` then chooses for it.
async fn follow_the_load(mut connection: impl Future + Unpin + Send + 'static, threads: &Threads) {
    // A phone's is over by then.
    if timeout(STINT, &mut connection).await.is_ok() {
        return;
    }
    // Through a set, so that the connection ends when this task is ended.
    let (mut stint, seat) = (JoinSet::new(), threads.seat());
    loop {
        stint.spawn_on(
            async { timeout(STINT, &mut connection).await.is_err().then_some(connection) },
            threads.for_seat(seat),
        );
        let Some(Ok(Some(unfinished))) = stint.join_next().await else { return };
        connection = unfinished;
    }
}
