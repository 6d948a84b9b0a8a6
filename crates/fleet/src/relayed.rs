//! Oblivious HTTP for those who are not whole phones: duplicates, attackers and the benchmark's load.

use std::time::Duration;

use http::StatusCode;
use oblivious::{Exchange, Request, Response};

use crate::https::{Call, Reply};

impl Call {
    /// `sealed` is an encapsulated request, to be sent at once.
    pub fn encapsulated(sealed: impl Into<bytes::Bytes>) -> Self {
        Self::Encapsulated { body: sealed.into(), spread: Duration::ZERO }
    }

    /// What a gateway is to find inside, for this call.
    pub fn inner(self) -> Request {
        match self {
            Self::Get(path) => Request { path, body: None },
            Self::Token { path, body, .. } => Request { path, body: Some(body) },
            Self::Upload { body, .. } => Request { path: "/v1/upload".into(), body: Some(body) },
            Self::Encapsulated { body, .. } => Request { path: oblivious::PATH.into(), body: Some(body) },
        }
    }
}

impl Reply {
    /// What the gateway said. A refusal in the clear, or an answer that does not open, is left as it is.
    pub fn opened_by(self, exchange: &Exchange) -> Self {
        exchange.open(&self.body).and_then(Self::from_inner).unwrap_or(self)
    }

    /// What was inside an encapsulated response.
    pub fn from_inner(Response { status, headers, body }: Response) -> Option<Self> {
        let seconds = headers.iter().find(|(name, _)| name == b"retry-after");
        let seconds = seconds.and_then(|(_, value)| str::from_utf8(value).ok()?.parse().ok());
        Some(Self {
            status: StatusCode::from_u16(status).ok()?,
            retry_after: seconds.map(Duration::from_secs),
            body,
        })
    }
}
