//! From an accepted socket to a conversation, on the thread that suits it.

use std::{
    cell::Cell,
    convert::Infallible,
    future::poll_fn,
    io::ErrorKind,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use http::{Request, header::CONNECTION};
use http_body_util::Full;
use hyper::service::service_fn;
use tokio::{net::TcpListener, task::JoinSet, time::timeout};
use transport::{Activity, Handler, Limits, Watched, converse};

use crate::{
    RequestBody, Site, Threads, Tls,
    accept::accept,
    any_origin::AnyOrigin,
    charges::{outgoing, request_bytes},
    multiplexed,
    pacing::{AFTER_HANDSHAKE, Shed},
    permits::Permits,
    socket::{Ending, Socket},
    threads::is_swamped,
};

/// Requests that all HTTP/2 connections together may have in progress. HTTP/1.1 has [`Limits::connections`].
const MAX_STREAMS_IN_ALL: usize = 1 << 16;
/// An HTTP/2 connection that is over this soon, as a phone's is, stays on its first thread.
const SHORT_LIFE: Duration = Duration::from_millis(100);

/// Serves HTTP/1.1 and HTTP/2 over TLS. Call it on [`Threads::first`], with a listener from [`Threads::listen`].
pub async fn serve(
    listener: TcpListener,
    tls: Tls,
    site: Arc<impl Site>,
    limits: Limits,
    threads: Arc<Threads>,
) -> Infallible {
    let permits = Permits::new(MAX_STREAMS_IN_ALL);
    let shared = Arc::new((tls, Arc::new(AnyOrigin(site)), threads.clone()));
    let start = move |socket, activity: Arc<Activity>| {
        let (shared, permits) = (shared.clone(), permits.clone());
        tokio::spawn(async move {
            let ((tls, site, threads), ending) = (&*shared, Ending::default());
            let site = site.clone();
            let socket = Watched::new(Socket::new(socket, ending.clone()), activity.clone());
            // Each stage is boxed, so that a connection is as small as the one that it is in.
            let stream = match Box::pin(tls.accept(socket, is_swamped)).await {
                Ok(stream) => stream,
                Err(why) if why.kind() == ErrorKind::ResourceBusy => return threads.note_shed(),
                Err(_) => return,
            };
            if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
                let conversation =
                    multiplexed::converse(stream, activity, site, permits, limits.idle_timeout);
                follow_the_load(Box::pin(conversation), threads.clone()).await;
            } else {
                let service = service(site, activity.clone(), ending, threads.clone());
                Box::pin(converse(stream, activity, None, service)).await;
            }
        })
    };
    let Err(why) = accept(listener, limits, &threads, start).await;
    panic!("the runtime cannot watch the listener that it made: {why}")
}

/// `site`, for one HTTP/1.1 connection.
fn service(
    site: Arc<impl Site>,
    activity: Arc<Activity>,
    ending: Ending,
    threads: Arc<Threads>,
) -> impl Handler {
    let is_first = Cell::new(true);
    service_fn(move |request: Request<transport::RequestBody>| {
        let claim = activity.claim(request_bytes(&request));
        let payer = is_first.get().then(|| threads.clone());
        let request = request.map(|body| RequestBody::http1(body, is_first.take(), claim));
        let (site, activity, ending) = (site.clone(), activity.clone(), ending.clone());
        async move {
            let _claim = request.body().claim();
            let answer = site.answer(request).await;
            if let Some(threads) = payer.filter(|_| answer.extensions().get::<Shed>().is_some()) {
                threads.pacing.charge(AFTER_HANDSHAKE, Instant::now());
            }
            if answer.headers().get(CONNECTION).is_some_and(|value| value == "close") {
                ending.announce();
            }
            Ok::<_, Infallible>(outgoing(answer, &activity).map(Full::new))
        }
    })
}

/// Runs a lasting `connection` a stint at a time. One ends when it is woken and `threads` would have it elsewhere.
async fn follow_the_load(mut connection: impl Future + Unpin + Send + 'static, threads: Arc<Threads>) {
    if timeout(SHORT_LIFE, &mut connection).await.is_ok() {
        return;
    }
    // Through a set, so that the connection ends when this task is ended.
    let (mut stints, seat) = (JoinSet::new(), threads.seat());
    loop {
        let (thread, threads) = (threads.for_seat(seat), threads.clone());
        let here = thread.id();
        let stint = async move {
            let has_ended = poll_fn(|cx| match connection.poll_unpin(cx) {
                Poll::Ready(_) => Poll::Ready(true),
                Poll::Pending if threads.for_seat(seat).id() != here => Poll::Ready(false),
                Poll::Pending => Poll::Pending,
            });
            (!has_ended.await).then_some(connection)
        };
        stints.spawn_on(stint, thread);
        let Some(Ok(Some(unfinished))) = stints.join_next().await else { return };
        connection = unfinished;
    }
}
