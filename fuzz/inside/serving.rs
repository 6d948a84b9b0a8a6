//! A public server's connection, on any stream and with no threads of its own.

use bytes::Bytes;
use http::{Request, Response};
use tokio::io::{AsyncRead, AsyncWrite};
use transport::Activity;

use crate::{RequestBody, Tls, http1::Conversation, socket::Ending, stream::TlsStream};

/// Shakes hands, and has `handler` answer requests of HTTP/1.1.
pub async fn converse<F: Future<Output = Response<Bytes>>>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    tls: &Tls,
    activity: &Activity,
    handler: impl FnMut(Request<RequestBody>) -> F,
) -> std::io::Result<()> {
    let stream = &mut *TlsStream::accept(socket, tls).await?;
    Conversation { stream, activity, ending: Ending::default() }.run(handler).await
}
