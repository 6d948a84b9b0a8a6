//! How a server says no: RFC 9457 problem details.

use axum::response::IntoResponse;
use http::{HeaderValue, StatusCode, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize};

/// How much of an answer that is not a problem document is quoted as its detail.
const MAX_QUOTED: usize = 200;

/// A refusal. It travels as `application/problem+json`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail} (HTTP {})", .status.as_u16())]
pub struct Problem {
    /// The HTTP status. 503 means that another replica, or a later try, may do better.
    pub status: StatusCode,
    /// A stable name for programs and metrics, such as `too_large`.
    pub code: String,
    /// For people: what happened, and what to do.
    pub detail: String,
}

/// With no `type` member, RFC 9457 has the title be the status's own phrase.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Document {
    title: String,
    status: u16,
    code: String,
    detail: String,
}

impl Problem {
    pub(crate) const CONTENT_TYPE: &str = "application/problem+json";

    /// A refusal with any status.
    pub fn new(status: StatusCode, code: impl Into<String>, detail: impl ToString) -> Self {
        Self { status, code: code.into(), detail: detail.to_string() }
    }

    /// 400: the same request will never work.
    pub fn bad_request(code: impl Into<String>, detail: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, detail)
    }

    /// 404.
    pub fn not_found(code: impl Into<String>, detail: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, code, detail)
    }

    /// 503: try another replica, or later.
    pub fn unavailable(code: impl Into<String>, detail: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, code, detail)
    }

    /// Makes what sense it can of a failed answer, which a proxy may have written.
    pub(crate) fn from_answer(status: StatusCode, body: &[u8]) -> Self {
        match serde_json::from_slice(body) {
            Ok(Document { code, detail, .. }) if !code.is_empty() => {
                // They end up on terminals and in logs, which the server must not be able to redraw.
                let [code, detail] = [code, detail].map(|text| text.replace(char::is_control, " "));
                Self { status, code, detail }
            }
            _ => {
                let text = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED)]);
                let text = text.replace(char::is_control, " ");
                Self::new(status, "other", if text.trim().is_empty() { phrase(status) } else { text.trim() })
            }
        }
    }
}

impl From<Problem> for http::Response<bytes::Bytes> {
    fn from(Problem { status, code, detail }: Problem) -> Self {
        let document = Document { title: phrase(status).to_owned(), status: status.as_u16(), code, detail };
        let json = serde_json::to_vec(&document).expect("strings and numbers always encode");
        let mut response = Self::new(json.into());
        *response.status_mut() = status;
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(Problem::CONTENT_TYPE));
        response
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> axum::response::Response {
        http::Response::from(self).map(axum::body::Body::from)
    }
}

fn phrase(status: StatusCode) -> &'static str {
    status.canonical_reason().unwrap_or("Refused")
}
