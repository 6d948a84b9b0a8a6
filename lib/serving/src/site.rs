//! What is served, whichever version of HTTP carries it.

use std::{
    cell::RefCell,
    time::{SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use http::{HeaderValue, Method, Request, Response, StatusCode, header::RETRY_AFTER};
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
}

/// Whether `method` is `GET` or `HEAD`. A site answers both alike, and the server leaves out the body of the second.
pub fn is_read(method: &Method) -> bool {
    matches!(*method, Method::GET | Method::HEAD)
}

/// The answer that says `problem`, and when to come back if that may help.
pub fn refusal(problem: Problem) -> Response<Bytes> {
    let mut response = Response::from(problem);
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}

/// For the `Date` header.
pub(crate) fn date() -> HeaderValue {
    thread_local!(static LAST: RefCell<Option<(u64, HeaderValue)>> = const { RefCell::new(None) });
    let now = SystemTime::now();
    let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    LAST.with_borrow_mut(|last| {
        last.take_if(|(then, _)| *then != second);
        let spell = || httpdate::fmt_http_date(now).try_into().expect("it is plain ASCII");
        last.get_or_insert_with(|| (second, spell())).1.clone()
    })
}
