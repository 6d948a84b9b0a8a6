//! Accepting connections and answering their requests.

use std::{convert::Infallible, io, net::IpAddr, sync::Arc, time::Duration};

use axum::{
    BoxError, Router,
    middleware::{Next, from_fn},
    response::Response,
};
use http::{Request, StatusCode, header::AUTHORIZATION};
use hyper::{
    body::{Body, Incoming},
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use rustls::ServerConfig;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    task::{JoinHandle, yield_now},
    time::{MissedTickBehavior, interval, sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Identity, Limits, PeerCertificate, Problem, RequestBody,
    activity::{Activity, Turn, Watched},
    connections::{ACCEPT_PAUSE, Connections, SWEEP_EVERY, Served},
};

/// The most that a connection buffers in either direction, and so the longest headers.
const MAX_BUFFER: usize = 64 << 10;
/// How long we go on discarding a refused request's body.
const LINGER: Duration = Duration::from_secs(5);

/// Any hyper service that can answer our requests, such as a [`service_fn`] that takes a
/// `Request<RequestBody>`. It is cloned once for each connection.
pub trait Handler:
    Service<
        Request<RequestBody>,
        Response = http::Response<Self::Answer>,
        Error: Into<BoxError>,
        Future: Send,
    > + Clone
    + Send
    + 'static
{
    /// The body of its responses.
    type Answer: Body<Data: Send, Error: Into<BoxError>> + Send + 'static;
}

impl<S, B> Handler for S
where
    S: Service<Request<RequestBody>, Response = http::Response<B>> + Clone + Send + 'static,
    S::Error: Into<BoxError>,
    S::Future: Send,
    B: Body<Data: Send, Error: Into<BoxError>> + Send + 'static,
{
    type Answer = B;
}

/// Serves the deployment's own nodes, over TLS. Dropping the future closes every connection.
///
/// In plain text it answers only what anyone may read, such as a load balancer's probe, unless `identity` tolerates more.
pub async fn serve_as(listener: TcpListener, identity: Identity, router: Router) -> Infallible {
    serve_within(listener, identity, router, Limits::for_peers()).await
}

/// As [`serve_as`], within other `limits`.
pub async fn serve_within(
    listener: TcpListener,
    identity: Identity,
    router: Router,
    limits: Limits,
) -> Infallible {
    let plain = if identity.serves_all_in_plain_text {
        router.clone()
    } else {
        router.clone().layer(from_fn(only_public_reads))
    };
    let (secure, plain) = (handler(router), handler(plain));
    accept(listener, limits, move |socket, activity| {
        let (identity, secure, plain) = (identity.clone(), secure.clone(), plain.clone());
        tokio::spawn(async move {
            if let Ok((stream, has_tls)) = identity.greet(socket).await {
                converse(stream, activity, None, if has_tls { secure } else { plain }).await;
            }
        })
    })
    .await
}

async fn only_public_reads(request: axum::extract::Request, next: Next) -> Result<Response, Problem> {
    if request.method().is_safe() && !request.headers().contains_key(AUTHORIZATION) {
        let answer = next.run(request).await;
        if answer.status() != StatusCode::UNAUTHORIZED {
            return Ok(answer);
        }
    }
    let detail = "this needs TLS; `tally monitoring` writes settings for Prometheus and curl";
    Err(Problem::new(StatusCode::FORBIDDEN, "tls_required", detail))
}

/// Serves plain HTTP, for callers on the same machine.
pub async fn serve(listener: TcpListener, router: Router) -> Infallible {
    serve_service(listener, handler(router), Limits::for_peers()).await
}

/// As [`serve`], over TLS. A client's certificate, if it showed one, is in each request's extensions
/// as a [`PeerCertificate`].
pub async fn serve_tls(listener: TcpListener, tls: Arc<ServerConfig>, router: Router) -> Infallible {
    serve_tls_service(listener, tls, handler(router), Limits::for_peers()).await
}

/// As [`serve`], without the cost of a router.
pub async fn serve_service(listener: TcpListener, service: impl Handler, limits: Limits) -> Infallible {
    accept(listener, limits, move |stream, activity| {
        tokio::spawn(converse(stream, activity, None, service.clone()))
    })
    .await
}

/// As [`serve_tls`], without the cost of a router.
pub async fn serve_tls_service(
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    service: impl Handler,
    limits: Limits,
) -> Infallible {
    let acceptor = TlsAcceptor::from(tls);
    accept(listener, limits, move |stream, activity| {
        let (acceptor, service) = (acceptor.clone(), service.clone());
        tokio::spawn(async move {
            if let Ok(stream) = acceptor.accept(stream).await {
                let peer = PeerCertificate::of(stream.get_ref().1);
                converse(stream, activity, peer, service).await;
            }
        })
    })
    .await
}

fn handler(router: Router) -> impl Handler {
    // `with_state` builds each route now, where otherwise it would be built for each request.
    TowerToHyperService::new(router.with_state::<()>(()))
}

/// A connection that a task serves.
struct Task {
    task: JoinHandle<()>,
    caller: IpAddr,
}

impl Served for Task {
    /// One busy server may rightly have many of them.
    const LARGE_SHARE_ONE_IN: usize = 2;

    fn has_ended(&self) -> bool {
        self.task.is_finished()
    }

    fn caller(&self) -> Option<IpAddr> {
        Some(self.caller)
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Has `start` spawn a task for each connection, and ends those that outstay `limits`.
pub async fn accept(
    listener: TcpListener,
    limits: Limits,
    mut start: impl FnMut(Watched, Arc<Activity>) -> JoinHandle<()>,
) -> Infallible {
    let mut connections = Connections::of(&listener, limits);
    let memory = connections.memory();
    let mut sweeps = interval(SWEEP_EVERY);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = sweeps.tick() => connections.sweep(),
            () = memory.exceeded() => connections.make_room(),
            accepted = listener.accept() => match accepted {
                Ok((socket, caller)) => {
                    let activity = connections.new_activity();
                    let task = start(Watched::new(socket, activity.clone()), activity.clone());
                    connections.admit(activity, Task { task, caller: caller.ip() });
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                // Out of descriptors or memory.
                Err(_) => {
                    connections.shed();
                    sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

/// Answers one connection's requests until it ends. How it ends is the client's business, not an error.
async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Unpin + Send,
    activity: Arc<Activity>,
    peer: Option<PeerCertificate>,
    service: impl Handler,
) {
    let watched = watch(service, activity.clone(), peer);
    let _ = http1::Builder::new()
        .header_read_timeout(None)
        .max_buf_size(MAX_BUFFER)
        .serve_connection(TokioIo::new(&mut stream), watched)
        .await;
    // Closing on unread bytes resets the connection, and the client might never hear why it was refused.
    if activity.was_left_unread() {
        let _ = timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
    }
}

/// Wraps `service` so that it notes when each request begins and ends.
fn watch<S: Handler>(
    service: S,
    activity: Arc<Activity>,
    peer: Option<PeerCertificate>,
) -> impl Service<Request<Incoming>, Response = http::Response<S::Answer>, Error = BoxError, Future: Send> + Send
{
    service_fn(move |request: Request<Incoming>| {
        activity.begin(Turn::Handler);
        let mut request = request.map(|body| RequestBody::new(body, activity.clone()));
        if let Some(peer) = &peer {
            request.extensions_mut().insert(peer.clone());
        }
        let (answer, activity) = (service.call(request), activity.clone());
        async move {
            let answer = answer.await.map_err(Into::into);
            // Hyper ends a connection on which an unwanted body is still to come. If it finds that out before it has the
            // answer, it says so there, and the client sends its next request on another.
            if activity.was_left_unread() {
                yield_now().await;
            }
            activity.input().clear();
            activity.begin(Turn::Idle);
            answer
        }
    })
}
