//! Starting a server, and what all its connections share.

use std::{
    convert::Infallible,
    future::poll_fn,
    sync::{Arc, Mutex},
    task::Poll,
    time::Duration,
};

use futures_util::FutureExt;
use tokio::{net::TcpListener, task::JoinSet, time::timeout};
use tokio_util::task::AbortOnDropHandle;
use transport::{Connections, Limits};

use crate::{
    Site, Threads, Tls,
    accept::accept,
    any_origin::AnyOrigin,
    event_loop,
    inbox::{Inbox, Leash},
    multiplexed,
    permits::Permits,
    stream::Stream,
};

/// Requests that all HTTP/2 connections together may have in progress. HTTP/1.1 has [`Limits::connections`].
const MAX_STREAMS_IN_ALL: usize = 1 << 16;
/// An HTTP/2 connection that is over this soon, as a phone's is, stays on its first thread.
const SHORT_LIFE: Duration = Duration::from_millis(100);

pub(crate) struct Server<S> {
    pub tls: Tls,
    pub site: Arc<S>,
    pub threads: Arc<Threads>,
    pub connections: Mutex<Connections<Leash>>,
    permits: Permits,
    idle_timeout: Duration,
}

/// Serves HTTP/1.1 and HTTP/2 over TLS. Call it on [`Threads::first`], with a listener from [`Threads::listen`].
pub async fn serve(
    listener: TcpListener,
    tls: Tls,
    site: Arc<impl Site>,
    limits: Limits,
    threads: Arc<Threads>,
) -> Infallible {
    let server = Server::new(&listener, tls, AnyOrigin(site), limits, threads.clone());
    let (mut loops, inboxes) =
        (JoinSet::new(), Vec::from_iter(threads.all().map(|_| Arc::<Inbox>::default())));
    for (thread, inbox) in threads.all().zip(&inboxes) {
        loops.spawn_on(event_loop::run(server.clone(), inbox.clone()), thread);
    }
    tokio::select! {
        Err(why) = accept(listener, &server.connections, &threads, &inboxes) => panic!("cannot watch the listener: {why}"),
        ended = loops.join_next() => panic!("a serving thread cannot watch its connections: {ended:?}"),
    }
}

impl<S: Site> Server<S> {
    pub fn new(
        listener: &TcpListener,
        tls: Tls,
        site: S,
        limits: Limits,
        threads: Arc<Threads>,
    ) -> Arc<Self> {
        let (connections, permits) =
            (Connections::of(listener, limits).into(), Permits::new(MAX_STREAMS_IN_ALL));
        Arc::new(Self {
            tls,
            site: site.into(),
            threads,
            connections,
            permits,
            idle_timeout: limits.idle_timeout,
        })
    }

    /// Gives a connection that speaks HTTP/2 a task of its own.
    pub fn multiplex(&self, stream: Stream) -> AbortOnDropHandle<()> {
        let (activity, site, permits) = (stream.activity().clone(), self.site.clone(), self.permits.clone());
        let conversation = multiplexed::converse(stream, activity, site, permits, self.idle_timeout);
        AbortOnDropHandle::new(tokio::spawn(follow_the_load(Box::pin(conversation), self.threads.clone())))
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
