//! What is served, whichever version of HTTP carries it.

use std::{net::IpAddr, sync::Arc};

use bytes::Bytes;
use http::{HeaderValue, Request, Response, StatusCode, header::RETRY_AFTER};
use transport::Problem;

use crate::RequestBody;

/// Answers requests. It shares its thread with many other connections, so long work belongs elsewhere.
pub trait Site: Send + Sync + 'static {
    /// Must bound its own waits, and be safe to cancel. `Connection: close` ends the connection gently.
    fn answer(&self, request: Request<RequestBody>) -> impl Future<Output = Response<Bytes>> + Send;

    /// A shortcut, for common requests that need no wait: what [`answer`](Self::answer) would say. It saves making and
    /// keeping a future, and is not always tried.
    fn answer_at_once(&self, _: &Request<RequestBody>) -> Option<Response<Bytes>> {
        None
    }

    /// Whether it needs [`RequestBody::caller`]. If not, the kernel is never asked for a caller's address.
    fn needs_addresses(&self) -> bool {
        false
    }
}

/// A site, as one connection calls it.
pub(crate) struct Called<S> {
    pub site: Arc<S>,
    pub caller: Option<IpAddr>,
}

impl<S: Site> Site for Called<S> {
    fn answer(&self, mut request: Request<RequestBody>) -> impl Future<Output = Response<Bytes>> + Send {
        request.body_mut().caller = self.caller;
        self.site.answer(request)
    }

    fn answer_at_once(&self, request: &Request<RequestBody>) -> Option<Response<Bytes>> {
        self.site.answer_at_once(request)
    }
}

/// The answer that says `problem`, and when to come back if that may help.
pub fn refusal(problem: Problem) -> Response<Bytes> {
    let mut response = Response::from(problem);
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}
