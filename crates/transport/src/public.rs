//! Serving the public: many short connections and a few busy ones, on threads that the caller chooses.
//!
//! Only fronts need this, so it is behind a feature and no part of the measured binary.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::ServerConfig;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    task::{JoinSet, unconstrained},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Handler, Limits,
    server::{accept, converse, watch},
};

/// Requests that one HTTP/2 connection may have in progress.
const MAX_STREAMS: u32 = 4096;
/// Bytes of request bodies that one HTTP/2 connection may have in flight.
const WINDOW_BYTES: u32 = 4 << 20;

/// Chooses where connections run.
pub trait Threads: Send + Sync + 'static {
    /// For a connection that has just been accepted.
    fn for_new(&self) -> &Handle;
    /// For one that has turned out to speak HTTP/2, and so is likely to stay, and to be busy.
    fn for_busy(&self) -> &Handle;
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
    let here = Handle::current().id();
    // Unconstrained, so that callers queue here, where we can see them wait, and not in the kernel.
    unconstrained(accept(listener, limits, move |mut socket, activity| {
        let (acceptor, service, others) = (acceptor.clone(), service.clone(), threads.clone());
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
            // In a set, so that the connection ends when this task is ended.
            let mut moved = JoinSet::new();
            moved.spawn_on(
                http2.serve_connection(TokioIo::new(stream), watch(service, activity, None)),
                others.for_busy(),
            );
            moved.join_next().await;
        })
    }))
    .await
}
