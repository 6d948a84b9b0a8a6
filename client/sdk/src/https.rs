//! The network, which the app's language supplies.

use std::cell::Cell;

use bytes::Bytes;
use uniffi::UnexpectedUniFFICallbackError;

/// Sends requests to one host. The one for the deployment's front must add no cookie, account or device identifier.
#[uniffi::export(with_foreign)]
pub trait Https: Send + Sync {
    /// Blocks until there is a response, or gives up: after about 30 seconds, and a second more for each 16 KiB that has
    /// arrived. It must throw if the body is cut short, and may throw anything.
    fn send(&self, request: Request) -> Result<Response, HttpsError>;
}

/// One request.
#[derive(uniffi::Record)]
pub struct Request {
    /// From the first slash on.
    pub path: String,
    /// POST these bytes. With none, GET.
    pub body: Option<Vec<u8>>,
    /// The `Content-Type` of a POST.
    pub content_type: String,
    /// The app may stop reading a response that is longer.
    pub max_response_bytes: u64,
    /// The `Range` header, by which a download resumes. An app that leaves it out gets the whole file each time.
    #[uniffi(default = None)]
    pub range: Option<String>,
}

/// Its response.
#[derive(uniffi::Record)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// The body.
    pub body: Vec<u8>,
}

/// There was no response.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum HttpsError {
    /// For any reason at all. The request may have arrived.
    #[error("{why}")]
    NoResponse {
        /// For logs.
        why: String,
    },
    /// It is **certain** that no byte of the request left the phone, as when there was no connection. If an upload did leave,
    /// this can have its events counted twice, so in any doubt throw `NoResponse`.
    #[error("{why}")]
    NotSent {
        /// For logs.
        why: String,
    },
}

impl From<UnexpectedUniFFICallbackError> for HttpsError {
    fn from(error: UnexpectedUniFFICallbackError) -> Self {
        Self::NoResponse { why: error.reason }
    }
}

thread_local! {
    static IS_SENDING: Cell<bool> = const { Cell::new(false) };
}

/// Whether the caller is within [`Https::send`].
pub(crate) fn is_within_a_request() -> bool {
    IS_SENDING.get()
}

/// Dropping it ends a request.
struct Sending;

impl Drop for Sending {
    fn drop(&mut self) {
        IS_SENDING.set(false);
    }
}

/// A request, and whom it is for.
pub(crate) struct Call(Request, phone::Destination);

impl Call {
    pub fn of(request: &phone::Request) -> Self {
        let for_app = Request {
            path: request.path.clone(),
            body: request.body.as_deref().map(<[u8]>::to_vec),
            content_type: request.content_type().into(),
            max_response_bytes: request.max_response_bytes as u64,
            range: None,
        };
        Self(for_app, request.to)
    }

    /// Only for these bytes, unless the server sends them all.
    pub fn for_bytes(self, first: usize, last: usize) -> Self {
        Self(Request { range: Some(format!("bytes={first}-{last}")), ..self.0 }, self.1)
    }
}

/// What a phone heeds of the response, or else why there is nothing.
pub(crate) fn fetch(https: &dyn Https, Call(request, to): Call) -> Result<Bytes, HttpsError> {
    IS_SENDING.set(true);
    let (_sending, is_for_a_range) = (Sending, request.range.is_some());
    match https.send(request)? {
        Response { status: 200, body } => Ok(body.into()),
        Response { status: 206, body } if is_for_a_range => Ok(body.into()),
        // The range begins after the file's end.
        Response { status: 416, .. } if is_for_a_range => Ok(Bytes::new()),
        Response { status: 409, body } if to == phone::Destination::Issuer => Ok(body.into()),
        Response { status, .. } => Err(HttpsError::NoResponse { why: format!("HTTP status {status}") }),
    }
}
