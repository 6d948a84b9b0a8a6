//! From an accepted socket to a conversation, on the thread that suits it.

use std::{
    convert::Infallible,
    future::poll_fn,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use http::Request;
use tokio::{net::TcpListener, task::JoinSet, time::timeout};
use transport::{Activity, Limits, Watched};

use crate::{
    RequestBody, Site, Threads, Tls,
    accept::accept,
    admission::{Admission, Shed, Ticket},
    any_origin::AnyOrigin,
    http1::Conversation,
    multiplexed,
    permits::Permits,
    socket::{Ending, Socket},
    stream::TlsStream,
};

/// Requests that all HTTP/2 connections together may have in progress. HTTP/1.1 has [`Limits::connections`].
const MAX_STREAMS_IN_ALL: usize = 1 << 16;
/// An HTTP/2 connection that is over this soon, as a phone's is, stays on its first thread.
const SHORT_LIFE: Duration = Duration::from_millis(100);

/// What all connections share.
struct Server<T> {
    tls: Tls,
    site: Arc<T>,
    limits: Limits,
    threads: Arc<Threads>,
    permits: Permits,
    admission: Arc<Admission>,
}

/// Serves HTTP/1.1 and HTTP/2 over TLS. Call it on [`Threads::first`], with a listener from [`Threads::listen`].
pub async fn serve(
    listener: TcpListener,
    tls: Tls,
    site: Arc<impl Site>,
    limits: Limits,
    threads: Arc<Threads>,
) -> Infallible {
    let cap = limits.connections.min(transport::raise_file_limit() / 2);
    let admission = Arc::new(Admission::new(cap, threads.count(), Instant::now()));
    let permits = Permits::new(MAX_STREAMS_IN_ALL);
    let server = Arc::new(Server {
        tls,
        site: Arc::new(AnyOrigin(site)),
        limits,
        threads: threads.clone(),
        permits,
        admission: admission.clone(),
    });
    let start = move |socket, activity: Arc<Activity>, ticket| {
        let ending = Ending::default();
        let socket = Watched::new(Socket::new(socket, ending.clone()), activity.clone());
        // Boxed, since a task's own memory is freed only by the next sweep.
        tokio::spawn(Box::pin(server.clone().converse(socket, activity, ending, ticket)))
    };
    let Err(why) = accept(listener, limits, &threads, admission, start).await;
    panic!("the runtime cannot watch the listener that it made: {why}")
}

impl<T: Site> Server<T> {
    /// How a connection ends is the client's business, and no error.
    async fn converse(
        self: Arc<Self>,
        socket: Watched<Socket>,
        activity: Arc<Activity>,
        ending: Ending,
        mut ticket: Ticket,
    ) {
        let Ok(mut stream) = TlsStream::accept(socket, &self.tls).await else { return };
        if stream.alpn_protocol() == Some(b"h2") {
            ticket.redeem();
            let (site, permits) = (self.site.clone(), self.permits.clone());
            let conversation =
                Box::pin(multiplexed::converse(stream, activity, site, permits, self.limits.idle_timeout));
            return Box::pin(follow_the_load(conversation, self.threads.clone())).await;
        }
        let handler = |request: Request<RequestBody>| {
            ticket.redeem();
            let admission = request.body().is_first().then_some(&*self.admission);
            self.site.answer(request).inspect(move |answer| {
                if let Some(admission) = admission.filter(|_| answer.extensions().get::<Shed>().is_some()) {
                    admission.note_refusal(Instant::now());
                }
            })
        };
        _ = Conversation { stream: &mut stream, activity: &activity, ending }.run(handler).await;
    }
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
