//! Dialling, and one request on an open connection.

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::stream;
use http::{Method, Request, header};
use http_body_util::{BodyExt, Full, Limited, StreamBody, combinators::UnsyncBoxBody};
use hyper::{
    body::Frame,
    client::conn::{http1, http2},
};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustix::process::{Resource, getrlimit};
use rustls::{ClientConfig, client::Resumption, pki_types::ServerName};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Semaphore,
    task::JoinHandle,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::{Call, Reply, counted::Counted, ports};

const MAX_ANSWER_BYTES: usize = 64 << 20;

/// A shared connection is pinged after this long without a word, and closed after as long again.
const SILENCE: Duration = Duration::from_secs(1);

/// A slow body leaves in this many pieces.
const SLOW_PIECES: u32 = 10;

/// An overloaded front makes phones pile up. They wait for one of these, within their timeout, so that they fit in one
/// relay, which gives half its files to connections, and the simulator still has files for its proxies and restarts.
static SOCKETS: LazyLock<Semaphore> = LazyLock::new(|| sixteenths_of_files(7));
static MOST_SOCKETS: LazyLock<Semaphore> = LazyLock::new(|| sixteenths_of_files(14));

/// Opens connections, and counts their bytes.
#[derive(Clone)]
pub struct Dialer {
    tls: TlsConnector,
    sockets: &'static LazyLock<Semaphore>,
    bytes: Arc<AtomicU64>,
}

/// One open connection. Dropping it closes it.
pub struct Connection {
    address: String,
    sender: Sender,
    _driver: Arc<Driver>,
}

struct Driver(JoinHandle<()>);

enum Sender {
    OneAtATime(http1::SendRequest<UnsyncBoxBody<Bytes, Infallible>>),
    Multiplexed(http2::SendRequest<UnsyncBoxBody<Bytes, Infallible>>),
}

impl Dialer {
    /// Connections made with `tls`, except that none resumes a session: a phone calls once a day.
    pub fn new(tls: &ClientConfig) -> Self {
        let mut tls = tls.clone();
        tls.resumption = Resumption::disabled();
        Self { tls: Arc::new(tls).into(), sockets: &SOCKETS, bytes: Arc::default() }
    }

    /// For a process that runs no proxies, and calls as many relays as its connections need.
    pub fn using_most_files(self) -> Self {
        Self { sockets: &MOST_SOCKETS, ..self }
    }

    /// Bytes sent and received so far, TLS included and TCP not.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Connects and shakes hands, and sends nothing.
    pub async fn connect(
        &self,
        address: &str,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>> {
        self.shake_hands(address).await
    }

    async fn shake_hands(&self, address: &str) -> io::Result<TlsStream<Counted>> {
        let _permit = self.sockets.acquire().await.map_err(io::Error::other)?;
        let socket = ports::connect(address).await?;
        let (local, peer) = (socket.local_addr()?, socket.peer_addr()?);
        // A closed local port, dialled often enough, ends up connected to itself and cannot be listened on.
        // Elsewhere, ports left in TIME-WAIT are not reused, and would run out within seconds.
        if local == peer || !peer.ip().is_loopback() {
            socket.set_zero_linger()?;
        }
        if local == peer {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        socket.set_nodelay(true)?;
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        self.tls.connect(name, Counted { socket, bytes: self.bytes.clone(), _permit }).await
    }

    /// A connection to `address`, which is `host:port`.
    pub async fn open(&self, address: &str) -> io::Result<Connection> {
        let stream = self.shake_hands(address).await?;
        let multiplexed = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        let stream = TokioIo::new(stream);
        let (sender, driver) = if !multiplexed {
            let (sender, driver) = http1::handshake(stream).await.map_err(io::Error::other)?;
            (Sender::OneAtATime(sender), tokio::spawn(async { drop(driver.await) }))
        } else {
            let mut http2 = http2::Builder::new(TokioExecutor::new());
            // A connection to a frozen front ends, so that the next may go to another.
            http2.timer(TokioTimer::new()).keep_alive_interval(SILENCE).keep_alive_timeout(SILENCE);
            let (sender, driver) = http2.handshake(stream).await.map_err(io::Error::other)?;
            (Sender::Multiplexed(sender), tokio::spawn(async { drop(driver.await) }))
        };
        Ok(Connection { address: address.to_owned(), sender, _driver: Arc::new(Driver(driver)) })
    }

    /// This dialer, but for connections that speak HTTP/2, as a relay's would.
    pub(super) fn multiplexing(&self) -> Self {
        let mut tls = ClientConfig::clone(self.tls.config());
        tls.alpn_protocols = vec![b"h2".to_vec()];
        Self { tls: Arc::new(tls).into(), ..self.clone() }
    }
}

impl Connection {
    /// Another handle to a connection that can carry many requests at once.
    pub(super) fn share(&self) -> Option<Self> {
        let Sender::Multiplexed(sender) = &self.sender else { return None };
        Some(Self {
            address: self.address.clone(),
            sender: Sender::Multiplexed(sender.clone()),
            _driver: self._driver.clone(),
        })
    }

    /// Whether it has ended.
    pub(super) fn is_closed(&self) -> bool {
        match &self.sender {
            Sender::OneAtATime(sender) => sender.is_closed(),
            Sender::Multiplexed(sender) => sender.is_closed(),
        }
    }

    /// One request and its answer. It waits for as long as the caller does.
    pub async fn call(&mut self, call: Call) -> io::Result<Reply> {
        let to = |path: &str| match self.sender {
            Sender::OneAtATime(_) => Request::builder().uri(path).header(header::HOST, &self.address),
            Sender::Multiplexed(_) => Request::builder().uri(format!("https://{}{path}", self.address)),
        };
        let request = match call {
            Call::Get(path) => to(&path).body(Full::default().boxed_unsync()),
            Call::Upload { body, spread } => {
                let request = to("/v1/upload").method(Method::POST);
                request.header(header::CONTENT_LENGTH, body.len()).body(paced(body, spread))
            }
            Call::Token { path, credential, body } => to(&path)
                .method(Method::POST)
                .header(header::AUTHORIZATION, format!("Bearer {}", credential.reveal()))
                .body(Full::new(body).boxed_unsync()),
            Call::Encapsulated { body, spread } => {
                let request = to(ohttp_codec::PATH)
                    .method(Method::POST)
                    .header(header::CONTENT_TYPE, ohttp_codec::REQUEST_TYPE);
                request.header(header::CONTENT_LENGTH, body.len()).body(paced(body, spread))
            }
        };
        let request = request.map_err(io::Error::other)?;
        let answer = match &mut self.sender {
            Sender::OneAtATime(sender) => {
                sender.ready().await.map_err(io::Error::other)?;
                sender.send_request(request).await
            }
            Sender::Multiplexed(sender) => sender.send_request(request).await,
        };
        let (head, body) = answer.map_err(io::Error::other)?.into_parts();
        let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await.map_err(io::Error::other)?.to_bytes();
        let seconds =
            head.headers.get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        Ok(Reply { status: head.status, retry_after: seconds.map(Duration::from_secs), body })
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn sixteenths_of_files(count: u64) -> Semaphore {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 28);
    Semaphore::new((files * count / 16) as usize)
}

fn paced(body: Bytes, spread: Duration) -> UnsyncBoxBody<Bytes, Infallible> {
    if spread.is_zero() {
        return Full::new(body).boxed_unsync();
    }
    let pieces = stream::unfold((body, SLOW_PIECES), move |(mut rest, left)| async move {
        let piece = rest.split_to(rest.len().checked_div(left as usize)?);
        tokio::time::sleep(spread / SLOW_PIECES).await;
        Some((Ok(Frame::data(piece)), (rest, left - 1)))
    });
    StreamBody::new(pieces).boxed_unsync()
}
