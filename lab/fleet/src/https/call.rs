//! Requests and their answers, bare or inside Oblivious HTTP.

use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use ohttp_codec::{Exchange, Request, Response};

/// What a phone asks of a front, a relay or the issuer.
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
        credential: transport::BearerToken,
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

/// What a server said.
pub struct Reply {
    /// The HTTP status.
    pub status: StatusCode,
    /// How long it asks the phone to wait.
    pub retry_after: Option<Duration>,
    /// The body.
    pub body: Bytes,
}

impl Call {
    /// Sends `body` at once.
    pub fn upload(body: Bytes) -> Self {
        Self::Upload { body, spread: Duration::ZERO }
    }

    /// `sealed` is an encapsulated request, to be sent at once.
    pub fn encapsulated(sealed: impl Into<Bytes>) -> Self {
        Self::Encapsulated { body: sealed.into(), spread: Duration::ZERO }
    }

    /// What a gateway is to find inside, for this call.
    pub fn inner(self) -> Request {
        match self {
            Self::Get(path) => Request { path, body: None },
            Self::Token { path, body, .. } => Request { path, body: Some(body) },
            Self::Upload { body, .. } => Request { path: "/v1/upload".into(), body: Some(body) },
            Self::Encapsulated { body, .. } => Request { path: ohttp_codec::PATH.into(), body: Some(body) },
        }
    }
}

impl From<phone::Request> for Call {
    fn from(request: phone::Request) -> Self {
        match request.body {
            Some(body) if request.path == ohttp_codec::PATH => Self::encapsulated(body),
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
