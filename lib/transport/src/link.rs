//! One outgoing connection.
//!
//! A link has no task of its own: the call that holds it drives it. So an exchange wakes no other task.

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

use crate::{Dialer, PeerCertificate, Response, body::collect};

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
    pub async fn open(dialer: &Dialer, address: &str) -> io::Result<Self> {
        let (stream, peer) = dialer.open(address).await?;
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
