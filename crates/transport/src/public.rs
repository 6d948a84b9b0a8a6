//! Serving the public: many short connections and a few busy ones, on threads that the caller chooses.
//!
//! Only fronts need this, so it is behind a feature and no part of the measured binary.

use std::{
    convert::Infallible,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::BoxError;
use http::{Request, Response};
use hyper::{
    body::{Body, Incoming},
    server::conn::http2,
    service::{Service, service_fn},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::ServerConfig;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::Semaphore,
    task::{JoinSet, unconstrained},
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Handler, Limits,
    server::{accept, converse, watch},
};

/// Requests that one HTTP/2 connection may have in progress.
const MAX_STREAMS: u32 = 256;
/// And that all of them together may have. Any more are reset; HTTP/1.1 connections have a bound of their own.
const MAX_STREAMS_IN_ALL: usize = 1 << 16;
/// Bytes of request bodies that one HTTP/2 connection may have in flight.
const WINDOW_BYTES: u32 = 4 << 20;

/// How long an HTTP/2 connection stays on a thread before it may be moved.
const STINT: Duration = Duration::from_millis(100);

/// Chooses where connections run.
pub trait Threads: Send + Sync + 'static {
    /// For a connection that has just been accepted.
    fn for_new(&self) -> &Handle;
    /// A number for a connection that speaks HTTP/2, and so is likely to stay, and to be busy at times.
    fn seat(&self) -> usize;
    /// Where the connection with that number should run for now.
    fn for_seat(&self, seat: usize) -> &Handle;
    /// Whether the calling thread, having kept a new connection waiting for `waited`, should close it unanswered.
    /// Handshakes for callers who give up before the end would leave no time for anyone.
    fn is_swamped(&self, waited: Duration) -> bool;
}

/// As [`serve_tls_service`](crate::serve_tls_service), on `threads`, and with HTTP/2 for clients that ask.
/// It is best called on the thread that takes most connections, with a listener made there.
pub async fn serve_public(
    listener: TcpListener,
    mut tls: ServerConfig,
    service: impl Handler<Future: 'static>,
    limits: Limits,
    threads: Arc<impl Threads>,
) -> Infallible {
    tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(tls));
    let (here, streams) = (Handle::current().id(), Arc::new(Semaphore::new(MAX_STREAMS_IN_ALL)));
    // Unconstrained, so that callers queue here, where we can see them wait, and not in the kernel.
    unconstrained(accept(listener, limits, move |mut socket, activity| {
        let (acceptor, service, others) = (acceptor.clone(), service.clone(), threads.clone());
        let streams = streams.clone();
        threads.for_new().spawn(async move {
            if Handle::current().id() != here {
                // From now on its own thread is woken for it.
                let Ok(moved) = socket.socket.into_std().and_then(TcpStream::from_std) else { return };
                socket.socket = moved;
            }
            if socket.socket.readable().await.is_err() || others.is_swamped(activity.waited(Instant::now())) {
                return;
            }
            let Ok(stream) = acceptor.accept(socket).await else { return };
            if stream.get_ref().1.alpn_protocol() != Some(b"h2") {
                return converse(stream, activity, None, service).await;
            }
            let mut http2 = http2::Builder::new(TokioExecutor::new());
            http2.max_concurrent_streams(MAX_STREAMS).initial_connection_window_size(WINDOW_BYTES);
            let connection = http2
                .serve_connection(TokioIo::new(stream), bounded(watch(service, activity, None), streams));
            follow_the_load(connection, &*others).await;
        })
    }))
    .await
}

/// Runs a lasting `connection` a stint at a time, each on whichever thread `threads` then chooses for it.
async fn follow_the_load(connection: impl Future + Send + 'static, threads: &impl Threads) {
    // Through a set, so that the connection ends when this task is ended.
    let (mut connection, mut stint, seat) = (Box::pin(connection), JoinSet::new(), threads.seat());
    loop {
        stint.spawn_on(
            async { timeout(STINT, &mut connection).await.is_err().then_some(connection) },
            threads.for_seat(seat),
        );
        let Some(Ok(Some(unfinished))) = stint.join_next().await else { return };
        connection = unfinished;
    }
}

/// Wraps `service` so that each request holds one of `permits`, and fails if there is none.
fn bounded<S, B: Body>(
    service: S,
    permits: Arc<Semaphore>,
) -> impl Service<Request<Incoming>, Response = Response<B>, Error = io::Error, Future: Send> + Send
where
    S: Service<Request<Incoming>, Response = Response<B>, Error = BoxError, Future: Send> + Send,
{
    service_fn(move |request| {
        let admitted = permits.clone().try_acquire_owned().map(|permit| (permit, service.call(request)));
        async move {
            let (_permit, answer) = admitted.map_err(io::Error::other)?;
            answer.await.map_err(io::Error::other::<BoxError>)
        }
    })
}
