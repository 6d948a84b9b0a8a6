//! Makes every refusal an RFC 9457 problem, those that the router itself writes included.

use std::time::Duration;

use axum::response::{IntoResponse, Response};
use http::{
    HeaderValue, StatusCode,
    header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER},
};
use transport::{Problem, read_body};

const MAX_REASON_BYTES: usize = 4096;
/// The reason is in memory already.
const REASON_TIMEOUT: Duration = Duration::from_secs(1);

/// For `axum::middleware::map_response`.
pub async fn standardise(mut response: Response) -> Response {
    let status = response.status();
    if status == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().entry(RETRY_AFTER).or_insert(HeaderValue::from_static("1"));
    }
    if status.as_u16() >= 400 {
        // A tile or a blob that is missing now may be there in a moment, and anyone can ask a cache for it early.
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    }
    let is_problem = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/problem+json");
    if is_problem || status.as_u16() < 400 {
        return response;
    }
    let (mut head, reason) = response.into_parts();
    let problem = if status == StatusCode::METHOD_NOT_ALLOWED {
        Problem::new(status, "wrong_method", "this path does not take that method; see the Allow header")
    } else {
        let reason = read_body(reason, MAX_REASON_BYTES, REASON_TIMEOUT).await.unwrap_or_default();
        Problem::new(status, "bad_request", String::from_utf8_lossy(&reason))
    };
    let (own, document) = problem.into_response().into_parts();
    head.headers.remove(CONTENT_LENGTH);
    head.headers.extend(own.headers);
    Response::from_parts(head, document)
}
