//! Letting pages of any origin make a phone's requests (CORS).
//!
//! None of them carries a cookie, so a page gains nothing that any program lacks. The engineers' API is left closed.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{FutureExt, future::ready};
use http::{
    HeaderValue, Method, Request, Response, StatusCode,
    header::{
        ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_MAX_AGE,
        ACCESS_CONTROL_REQUEST_METHOD, CACHE_CONTROL, ORIGIN,
    },
};

use crate::{RequestBody, Site, is_read};

const OPEN_PATHS: [&str; 3] = ["/v1/", "/log/", "/.well-known/"];

pub(crate) struct AnyOrigin<T>(pub Arc<T>);

impl<T: Site> Site for AnyOrigin<T> {
    fn answer(&self, request: Request<RequestBody>) -> impl Future<Output = Response<Bytes>> + Send {
        let share = sharing(&request);
        match preflight(&request) {
            Some(answer) => ready(answer).left_future(),
            None => self.0.answer(request).right_future(),
        }
        .map(share)
    }

    fn answer_at_once(&self, request: &Request<RequestBody>) -> Option<Response<Bytes>> {
        preflight(request).or_else(|| self.0.answer_at_once(request)).map(sharing(request))
    }
}

fn is_open(request: &Request<RequestBody>) -> bool {
    OPEN_PATHS.iter().any(|path| request.uri().path().starts_with(path))
}

/// Phones are spared the header, unless a cache might pass their answer on to a page.
fn sharing(request: &Request<RequestBody>) -> impl FnOnce(Response<Bytes>) -> Response<Bytes> + use<> {
    let (is_open, is_from_page) = (is_open(request), request.headers().contains_key(ORIGIN));
    let is_read = is_read(request.method());
    move |mut answer| {
        let may_be_kept = || is_read && answer.headers().get(CACHE_CONTROL).is_none_or(|it| it != "no-store");
        if is_open && (is_from_page || may_be_kept()) {
            answer.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        }
        answer
    }
}

fn preflight(request: &Request<RequestBody>) -> Option<Response<Bytes>> {
    let is_preflight =
        request.method() == Method::OPTIONS && request.headers().contains_key(ACCESS_CONTROL_REQUEST_METHOD);
    (is_preflight && is_open(request)).then(|| {
        let mut answer = Response::default();
        *answer.status_mut() = StatusCode::NO_CONTENT;
        answer.headers_mut().extend([
            (ACCESS_CONTROL_ALLOW_HEADERS, HeaderValue::from_static("authorization, content-type")),
            (ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("60")),
        ]);
        answer
    })
}
