//! A phone's HTTPS: a connection of its own with a full handshake, or one borrowed from a few that stay open.

use std::{
    convert::Infallible,
    io,
    pin::Pin,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use futures_util::stream;
use http::{Method, Request, StatusCode, header};
use http_body_util::{BodyExt, Full, Limited, StreamBody, combinators::UnsyncBoxBody};
use hyper::{
    body::Frame,
    client::conn::{http1, http2},
};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use oblivious::KeyConfig;
use phone::{Outcome, Phone, Refusal, Step, Storage};
use rustix::process::{Resource, getrlimit};
use rustls::{ClientConfig, client::Resumption, pki_types::ServerName};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::{Mutex, Semaphore, SemaphorePermit},
    task::JoinHandle,
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::TlsConnector;

const MAX_ANSWER_BYTES: usize = 64 << 20;

/// A shared connection is pinged after this long without a word, and closed after as long again.
const SILENCE: Duration = Duration::from_secs(1);

/// A slow body leaves in this many pieces.
const SLOW_PIECES: u32 = 10;

/// An overloaded front makes phones pile up. They wait for one of these, within their timeout, so that the
/// simulator still has files with which to restart a node.
static SOCKETS: LazyLock<Semaphore> = LazyLock::new(|| {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 28);
    Semaphore::new((files - files / 8) as usize)
});

/// Opens connections, and counts their bytes.
#[derive(Clone)]
pub struct Dialer {
    tls: TlsConnector,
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

/// So many connections, which carry many phones' requests at once, as a relay's do.
pub struct Pool {
    connections: Vec<Mutex<Option<Connection>>>,
    turn: AtomicUsize,
}

/// One attempt's way to a front. Once a call has failed it carries no more, so an attempt times out only once.
pub struct Line<'a> {
    dialer: &'a Dialer,
    address: &'a str,
    timeout: Duration,
    pool: Option<&'a Pool>,
    gateway: Option<KeyConfig>,
    connection: Option<Connection>,
    broken: bool,
}

/// What a phone asks of a front.
#[derive(Clone)]
pub enum Call {
    /// `GET` this path.
    Get(String),
    /// `POST` an upload.
    Upload {
        /// The bytes.
        body: Bytes,
        /// How long they take to leave.
        spread: Duration,
    },
    /// `POST` a request for a token, to the issuer.
    Token {
        /// It names the day.
        path: String,
        /// The account's.
        credential: transport::Token,
        /// The bytes.
        body: Bytes,
    },
    /// `POST` a request of Oblivious HTTP.
    Encapsulated {
        /// The bytes.
        body: Bytes,
        /// How long they take to leave.
        spread: Duration,
    },
}

/// What a front said.
pub struct Reply {
    /// The HTTP status.
    pub status: StatusCode,
    /// How long it asks the phone to wait.
    pub retry_after: Option<Duration>,
    /// The body.
    pub body: Bytes,
}

impl Dialer {
    /// Connections made with `tls`, except that none resumes a session: a phone calls once a day.
    pub fn new(tls: &ClientConfig) -> Self {
        let mut tls = tls.clone();
        tls.resumption = Resumption::disabled();
        Self { tls: Arc::new(tls).into(), bytes: Arc::default() }
    }

    /// Bytes sent and received so far, TLS included and TCP not.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// A line to the front at `address`, which is `host:port`. It connects for its first call, and waits `timeout`
    /// for each answer.
    pub fn line<'a>(&'a self, address: &'a str, timeout: Duration) -> Line<'a> {
        Line { dialer: self, address, timeout, pool: None, gateway: None, connection: None, broken: false }
    }

    /// Connects and shakes hands, and sends nothing.
    pub async fn connect(
        &self,
        address: &str,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>> {
        let _permit = SOCKETS.acquire().await.map_err(io::Error::other)?;
        let socket = crate::ports::connect(address).await?;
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
        let stream = TokioIo::new(self.connect(address).await?);
        let (sender, driver) = if self.tls.config().alpn_protocols.is_empty() {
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
    fn multiplexing(&self) -> Self {
        let mut tls = ClientConfig::clone(self.tls.config());
        tls.alpn_protocols = vec![b"h2".to_vec()];
        Self { tls: Arc::new(tls).into(), bytes: self.bytes.clone() }
    }
}

impl Call {
    /// Sends `body` at once.
    pub fn upload(body: Bytes) -> Self {
        Self::Upload { body, spread: Duration::ZERO }
    }
}

impl From<phone::Request> for Call {
    fn from(request: phone::Request) -> Self {
        match request.body {
            Some(body) if request.path == oblivious::PATH => Self::encapsulated(body),
            Some(body) => Self::upload(body),
            None => Self::Get(request.path),
        }
    }
}

impl Reply {
    /// What a phone is told of it.
    pub fn for_phone(self) -> phone::Response {
        (self.status == StatusCode::OK).then_some(self.body)
    }
}

impl<'a> Line<'a> {
    /// Borrows from `pool`, if there is one, in place of a connection of its own.
    pub fn through(self, pool: Option<&'a Pool>) -> Self {
        Self { pool, ..self }
    }

    /// Encapsulates each bare upload to `gateway`, if there is one, and opens the answer.
    pub fn wrapping(self, gateway: Option<KeyConfig>) -> Self {
        Self { gateway, ..self }
    }

    /// Whether a call has failed.
    pub fn is_broken(&self) -> bool {
        self.broken
    }

    /// Fails the line from now on.
    pub fn hang_up(&mut self) {
        (self.connection, self.broken) = (None, true);
    }

    /// Connects now, unless the line is connected, broken or shared.
    pub async fn connect(&mut self) {
        if self.connection.is_none() && !self.broken && self.pool.is_none() {
            self.connection =
                timeout(self.timeout, self.dialer.open(self.address)).await.ok().and_then(Result::ok);
            self.broken = self.connection.is_none();
        }
    }

    /// One request. `None` after an error or a timeout.
    pub async fn call(&mut self, call: Call) -> Option<Reply> {
        let Some(gateway) = self.gateway.filter(|_| matches!(call, Call::Upload { .. })) else {
            return self.call_as_it_is(call).await;
        };
        let (sealed, exchange) = gateway.encapsulate(&call.inner())?;
        Some(self.call_as_it_is(Call::encapsulated(sealed)).await?.opened_by(&exchange))
    }

    async fn call_as_it_is(&mut self, call: Call) -> Option<Reply> {
        let spread = match call {
            Call::Get(_) | Call::Token { .. } => Duration::ZERO,
            Call::Upload { spread, .. } | Call::Encapsulated { spread, .. } => spread,
        };
        let deadline = Instant::now() + self.timeout + spread;
        self.connect().await;
        let reply = match (self.pool, &mut self.connection) {
            (Some(pool), _) if !self.broken => {
                timeout_at(deadline, pool.call(self.dialer, self.address, call)).await
            }
            (_, Some(connection)) => timeout_at(deadline, connection.call(call)).await,
            _ => return None,
        };
        let reply = reply.ok().and_then(Result::ok);
        if reply.is_none() {
            self.hang_up();
        }
        reply
    }

    /// Carries a check-in or a refresh from its first `step` to its end.
    pub async fn carry<S: Storage>(
        &mut self,
        phone: &mut Phone<S>,
        mut step: Step,
    ) -> Result<Outcome, Refusal> {
        loop {
            let requests = match step {
                Step::Send(requests) => requests,
                Step::Done(outcome) => return Ok(outcome),
            };
            let mut responses = Vec::new();
            for request in requests {
                responses.push(self.call(request.into()).await.and_then(Reply::for_phone));
            }
            step = phone.resume(responses)?;
        }
    }
}

impl Connection {
    /// Another handle to a connection that can carry many requests at once.
    fn share(&self) -> Option<Self> {
        let Sender::Multiplexed(sender) = &self.sender else { return None };
        Some(Self {
            address: self.address.clone(),
            sender: Sender::Multiplexed(sender.clone()),
            _driver: self._driver.clone(),
        })
    }

    /// Whether it has ended.
    fn is_closed(&self) -> bool {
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
                let request = to(oblivious::PATH)
                    .method(Method::POST)
                    .header(header::CONTENT_TYPE, oblivious::REQUEST_TYPE);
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

impl Pool {
    /// A pool that opens `size` connections as they are needed.
    pub fn new(size: usize) -> Self {
        Self { connections: (0..size).map(|_| Mutex::default()).collect(), turn: AtomicUsize::new(0) }
    }

    /// Makes `call` on the next connection, which is opened to `address` if it has ended.
    pub async fn call(&self, dialer: &Dialer, address: &str, call: Call) -> io::Result<Reply> {
        let place = &self.connections[self.turn.fetch_add(1, Relaxed) % self.connections.len()];
        let mut connection = {
            let mut kept = place.lock().await;
            if kept.as_ref().is_none_or(Connection::is_closed) {
                *kept = Some(dialer.multiplexing().open(address).await?);
            }
            kept.as_ref().and_then(Connection::share).ok_or(io::ErrorKind::Unsupported)?
        };
        connection.call(call).await
    }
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

struct Counted {
    socket: TcpStream,
    bytes: Arc<AtomicU64>,
    _permit: SemaphorePermit<'static>,
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let polled = Pin::new(&mut self.socket).poll_read(cx, buffer);
        self.bytes.fetch_add((buffer.filled().len() - before) as u64, Relaxed);
        polled
    }
}

impl AsyncWrite for Counted {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let polled = Pin::new(&mut self.socket).poll_write_vectored(cx, slices);
        polled.map_ok(|written| {
            self.bytes.fetch_add(written as u64, Relaxed);
            written
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
