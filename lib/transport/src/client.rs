//! Calling a server, over connections that are kept for the next call.

use std::{
    collections::HashMap,
    error::Error,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use http::{
    HeaderMap, HeaderValue, Method, Request, StatusCode,
    header::{AUTHORIZATION, CONTENT_TYPE, HOST},
};
use rustls::ClientConfig;
use tokio::sync::Semaphore;

use crate::{
    BearerToken, Dialer, PeerCertificate, Problem, ServerKey,
    lingering::{Lingering, MAX_LINGERING},
    link::{Failure, Link},
    proxy,
    retry_after::Waits,
    tls::Stranger,
    whereabouts,
};

const DEFAULT_RESPONSE_LIMIT: usize = 64 << 20;
/// For each address.
const MAX_IDLE_LINKS: usize = 1024;
/// Half of a server's default idle timeout, so that we seldom pick a link that it is closing.
const KEEP_IDLE: Duration = Duration::from_secs(30);
/// The narrowest line that [`Client::allowing_for_narrow_lines`] waits for, in bytes a second.
const NARROWEST_LINE: u32 = 32 << 10;

/// How long so many `bytes` take on the narrowest line that is waited for.
pub fn time_on_a_narrow_line(bytes: usize) -> Duration {
    Duration::from_secs(bytes as u64) / NARROWEST_LINE
}

/// Makes calls. Clones share their connections, as do the clients made by the `with_` methods.
#[derive(Clone)]
pub struct Client {
    dialer: Dialer,
    /// Sent with every call.
    headers: HeaderMap,
    response_limit: usize,
    allows_for_narrow_lines: bool,
    pool: Arc<Mutex<Pool>>,
    lingering: Arc<Semaphore>,
    waits: Option<Arc<Waits>>,
}

/// For each address, its idle links and when each was last used, oldest first.
type Pool = HashMap<String, Vec<(Instant, Link)>>;

/// A server's whole answer, of any status.
#[derive(Clone, Debug)]
pub struct Response {
    /// The status.
    pub status: StatusCode,
    /// The headers.
    pub headers: HeaderMap,
    /// The body.
    pub body: Bytes,
    /// Who answered, if over TLS.
    pub peer: Option<PeerCertificate>,
}

/// A call got no whole answer. Whatever the reason, the server may have acted on it.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its fields are")]
pub enum CallError {
    #[error("cannot connect to {address}: {cause}")]
    Unreachable { address: String, cause: String },
    #[error("{address} is not the server that was meant: {cause}")]
    Stranger { address: String, cause: String, has_tls: bool },
    #[error("the connection to {address} broke before it had answered: {cause}")]
    Broken { address: String, cause: String },
    #[error("{address} did not answer within {timeout:?}")]
    TimedOut { address: String, timeout: Duration },
    #[error("{address} answered with more than the {limit} bytes allowed")]
    TooLarge { address: String, limit: usize },
    #[error("cannot make the request: {0}")]
    Invalid(String),
}

impl Client {
    /// A client that shows a role's `token`, and only to a server that proves that it knows that token's hash.
    pub fn holding(token: BearerToken) -> Self {
        Self::to(token.server_key()).with_token(token)
    }

    /// A client for the server that has `key`, such as a witness.
    pub fn to(key: impl Into<ServerKey>) -> Self {
        Self::new(Dialer::to(key.into()))
    }

    /// A client for HTTPS. The server's name is the host in each call's address.
    pub fn tls(config: Arc<ClientConfig>) -> Self {
        Self::new(Dialer::new(Some(config)))
    }

    /// A client for plain HTTP, where a user has asked for that.
    pub fn plain() -> Self {
        Self::new(Dialer::new(None))
    }

    fn new(dialer: Dialer) -> Self {
        Self {
            dialer,
            headers: HeaderMap::new(),
            response_limit: DEFAULT_RESPONSE_LIMIT,
            allows_for_narrow_lines: false,
            pool: Arc::default(),
            lingering: Semaphore::new(MAX_LINGERING).into(),
            waits: None,
        }
    }

    /// Sends `token` with every call.
    pub fn with_token(mut self, token: BearerToken) -> Self {
        self.headers.insert(AUTHORIZATION, token.header());
        self
    }

    /// Sends this header with every call. `name` is in lower case.
    pub fn with_header(mut self, name: &'static str, value: impl Into<HeaderValue>) -> Self {
        self.headers.insert(name, value.into());
        self
    }

    /// Refuses answers longer than `bytes`, in place of the default 64 MiB.
    pub fn with_response_limit(self, bytes: usize) -> Self {
        Self { response_limit: bytes, ..self }
    }

    /// Goes through the proxy that `HTTPS_PROXY` or its like names, if any, and never round it. This is for calls to or
    /// by other parties: a deployment's servers dial one another directly.
    pub fn heeding_proxy(mut self) -> Self {
        self.dialer.heeds_proxy = true;
        Self { pool: Arc::default(), ..self }
    }

    /// After an answer of 429 or 503 with `Retry-After`, sends that server nothing for so long, up to an hour, and gives each
    /// call that same answer. This is for other parties' servers.
    pub fn heeding_retry_after(self) -> Self {
        self.heeding_retry_after_of(&[StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE])
    }

    /// The same, only for answers of these `statuses`.
    pub fn heeding_retry_after_of(self, statuses: &'static [StatusCode]) -> Self {
        Self { waits: Some(Waits::after(statuses).into()), ..self }
    }

    /// Lengthens a call's timeout for each byte of the answer that has come, so that a long answer gets through a narrow line
    /// and a silent server is still given up on early.
    pub fn allowing_for_narrow_lines(self) -> Self {
        Self { allows_for_narrow_lines: true, ..self }
    }

    /// Calls `host:port`. The timeout covers everything from connecting to the answer's last byte.
    /// If a kept connection turns out to be dead, the request is sent once more on a new one.
    pub async fn call(
        &self,
        method: Method,
        address: &str,
        path: &str,
        body: Bytes,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        let request = Request::builder().method(method).uri(path).body(body);
        let request = request.map_err(|error| CallError::Invalid(format!("{error} in {path:?}")))?;
        self.send(address, request, timeout).await
    }

    /// As [`Client::call`], for a request with headers of its own. Its URI is only the path.
    pub async fn send(
        &self,
        address: &str,
        mut request: Request<Bytes>,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        if let Some(answer) = self.waits.as_ref().and_then(|it| it.standing_answer(address)) {
            return Ok(answer);
        }
        let host = HeaderValue::from_str(address);
        let host = host.map_err(|_| CallError::Invalid(format!("{address:?} is not host:port")))?;
        request.headers_mut().entry(HOST).or_insert(host);
        for (name, value) in &self.headers {
            request.headers_mut().insert(name, value.clone());
        }
        if self.dialer.heeds_proxy {
            let now = whereabouts(address);
            let readdress =
                |proxy: Option<_>| proxy.map_or(Ok(()), |it| proxy::readdress(&mut request, &it, &now));
            let unreachable = |why| CallError::Unreachable { address: address.to_owned(), cause: root(&why) };
            self.dialer.forwarder(&now).and_then(readdress).map_err(unreachable)?;
        }
        let (received, mut left) = (Arc::new(AtomicUsize::new(0)), timeout);
        let mut delivery = std::pin::pin!(self.deliver(address, request, &received));
        loop {
            if let Ok(outcome) = tokio::time::timeout(left, &mut delivery).await {
                return outcome.inspect(|answer| self.waits.iter().for_each(|it| it.note(address, answer)));
            }
            left = timeout.min(time_on_a_narrow_line(received.swap(0, Relaxed)));
            if left.is_zero() || !self.allows_for_narrow_lines {
                return Err(CallError::TimedOut { address: address.to_owned(), timeout });
            }
        }
    }

    async fn deliver(
        &self,
        address: &str,
        request: Request<Bytes>,
        received: &Arc<AtomicUsize>,
    ) -> Result<Response, CallError> {
        if let Some(link) = self.take(address) {
            match self.exchange(address, link, request.clone(), received).await {
                // The others have been idle for longer, so they are likely dead too.
                Err(Failure::Unanswered(_)) => drop(self.pool().remove(address)),
                outcome => return outcome.map_err(|failure| self.explain(address, failure)),
            }
        }
        let (dialer, to, put_back) = (self.dialer.clone(), address.to_owned(), self.put_back(address));
        let open = async move { Link::open(&dialer, &to).await };
        let link = Lingering::new(&self.lingering, open, |opened| _ = opened.map(put_back)).await.map_err(
            |error| {
                let (address, cause) = (address.to_owned(), root(&error));
                match error.downcast::<Stranger>() {
                    Ok(it) => {
                        CallError::Stranger { address, cause, has_tls: matches!(it, Stranger::WrongKey) }
                    }
                    Err(_) => CallError::Unreachable { address, cause },
                }
            },
        )?;
        self.exchange(address, link, request, received)
            .await
            .map_err(|failure| self.explain(address, failure))
    }

    /// The link returns to the pool only after a whole answer.
    async fn exchange(
        &self,
        address: &str,
        mut link: Link,
        request: Request<Bytes>,
        received: &Arc<AtomicUsize>,
    ) -> Result<Response, Failure> {
        let (limit, received, put_back) = (self.response_limit, received.clone(), self.put_back(address));
        let exchange =
            async move { link.exchange(request, limit, &received).await.inspect(|_| put_back(link)) };
        Lingering::new(&self.lingering, exchange, drop).await
    }

    fn put_back(&self, address: &str) -> impl FnOnce(Link) + Send + Unpin + use<> {
        let (pool, address) = (self.pool.clone(), address.to_owned());
        move |link| {
            let mut pool = pool.lock().unwrap_or_else(PoisonError::into_inner);
            let idle = pool.entry(address).or_default();
            if link.is_open() && idle.len() < MAX_IDLE_LINKS {
                idle.push((Instant::now(), link));
            }
        }
    }

    fn take(&self, address: &str) -> Option<Link> {
        let mut pool = self.pool();
        let idle = pool.get_mut(address)?;
        let stale = idle.iter().take_while(|(used, _)| used.elapsed() > KEEP_IDLE).count();
        idle.drain(..stale);
        idle.pop().map(|(_, link)| link)
    }

    fn pool(&self) -> MutexGuard<'_, Pool> {
        self.pool.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn explain(&self, address: &str, failure: Failure) -> CallError {
        let address = address.to_owned();
        match failure {
            Failure::Unanswered(error) | Failure::CutShort(error) => {
                CallError::Broken { address, cause: root(&*error) }
            }
            Failure::TooLarge => CallError::TooLarge { address, limit: self.response_limit },
        }
    }
}

impl Response {
    /// Whether any sound replica would have answered alike. If not, the refusal may be this machine's alone: it may have an
    /// old file that lacks our token, an old release that lacks the route, or a proxy before it.
    pub fn holds_for_all(&self) -> bool {
        if !self.status.is_client_error() {
            return !self.status.is_server_error();
        }
        // By the header, since the answer to a `HEAD` has no body.
        self.headers.get(CONTENT_TYPE).is_some_and(|kind| kind == Problem::CONTENT_TYPE)
            && match self.status {
                StatusCode::UNAUTHORIZED => {
                    Problem::from_answer(self.status, &self.body).code == "revoked_token"
                }
                status => status != StatusCode::REQUEST_TIMEOUT,
            }
    }

    /// This answer if its status is 2xx, and otherwise the server's reason.
    pub fn ok(self) -> Result<Self, Problem> {
        if self.status.is_success() { Ok(self) } else { Err(Problem::from_answer(self.status, &self.body)) }
    }
}

/// The innermost cause, which says "connection reset" where the outermost says "connection error".
fn root(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), root)
}
