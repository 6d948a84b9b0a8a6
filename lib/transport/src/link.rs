//! One outgoing connection.
//!
//! A link has no task of its own: the call that holds it drives it. So an exchange wakes no other task,
//! and a call that times out or is dropped takes its link with it, half-read answer and all.

use std::{
    io,
    pin::Pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use http::Request;
use http_body_util::{BodyExt, Full};
use hyper::{
    body::Body,
    client::conn::http1::{SendRequest, handshake},
};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;

use crate::{PeerCertificate, Response, body::collect, proxy, whereabouts};

pub(crate) struct Link {
    sender: SendRequest<Full<Bytes>>,
    /// Moves the bytes. `None` once the connection has ended.
    driver: Option<Pin<Box<dyn Future<Output = hyper::Result<()>> + Send>>>,
    peer: Option<PeerCertificate>,
}

/// How an exchange failed.
pub(crate) enum Failure {
    /// No answer began.
    Unanswered(axum::BoxError),
    /// The answer broke off.
    CutShort(axum::BoxError),
    TooLarge,
}

impl Link {
    pub async fn open(address: &str, tls: Option<&TlsConnector>, heeds_proxy: bool) -> io::Result<Self> {
        // A machine that has moved has a certificate for its new host.
        let address = &whereabouts(address);
        if heeds_proxy && let Some(proxy) = proxy::for_address(address, tls.is_some())? {
            return Self::secured(proxy::tunnel(&proxy, address).await?, address, tls).await;
        }
        let socket = TcpStream::connect(address).await?;
        // Dialling a closed local port can, rarely, pick that very port to dial from. Keeping such a
        // socket would stop the port's server from starting.
        if socket.local_addr()? == socket.peer_addr()? {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        socket.set_nodelay(true)?;
        Self::secured(socket, address, tls).await
    }

    async fn secured(
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        address: &str,
        tls: Option<&TlsConnector>,
    ) -> io::Result<Self> {
        let Some(tls) = tls else { return Self::over(socket, None).await };
        let stream = tls.connect(server_name(address)?, socket).await?;
        let peer = PeerCertificate::of(stream.get_ref().1);
        Self::over(stream, peer).await
    }

    async fn over(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        peer: Option<PeerCertificate>,
    ) -> io::Result<Self> {
        let (sender, driver) = handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        Ok(Self { sender, driver: Some(Box::pin(driver)), peer })
    }

    pub fn is_open(&self) -> bool {
        self.driver.is_some()
    }

    /// Sends a request and reads an answer of at most `limit` bytes.
    pub async fn exchange(
        &mut self,
        request: Request<Bytes>,
        limit: usize,
        received: &AtomicUsize,
    ) -> Result<Response, Failure> {
        let Self { sender, driver, peer } = self;
        let mut talk = std::pin::pin!(async {
            let unanswered = |error: hyper::Error| Failure::Unanswered(error.into());
            sender.ready().await.map_err(unanswered)?;
            let (head, body) =
                sender.send_request(request.map(Full::new)).await.map_err(unanswered)?.into_parts();
            if body.size_hint().lower() > limit as u64 {
                return Err(Failure::TooLarge);
            }
            let body = body.map_frame(|frame| {
                received.fetch_add(frame.data_ref().map_or(0, Bytes::len), Relaxed);
                frame
            });
            let body = collect(body, limit).await.map_err(Failure::CutShort)?.ok_or(Failure::TooLarge)?;
            Ok(Response { status: head.status, headers: head.headers, body, peer: peer.clone() })
        });
        let Some(running) = driver else { return talk.await };
        let ending = tokio::select! {
            biased;
            ending = running => ending,
            outcome = &mut talk => return outcome,
        };
        // The whole answer may have come before the end. If not, dropping the driver tells the sender.
        *driver = None;
        match (talk.await, ending) {
            (Err(Failure::Unanswered(_)), Err(cause)) => Err(Failure::Unanswered(cause.into())),
            (outcome, _) => outcome,
        }
    }
}

fn server_name(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(io::Error::other)
}
