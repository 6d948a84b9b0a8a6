//! One HTTP/2 connection to a front, which carries many phones' requests at once.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use h2::{Ping, PingPong, Reason, RecvStream, client::SendRequest};
use http::{
    HeaderValue, Method, Request, Uri,
    header::CONTENT_TYPE,
    uri::{Authority, PathAndQuery, Scheme},
};
use rustls::pki_types::ServerName;
use serving::{Budget, Cork};
use tokio::time::sleep;
use tokio_rustls::TlsConnector;

use crate::{Response, outbox::Outbox};

/// As many as a front allows.
const MAX_STREAMS: usize = 256;
/// A link with this many requests in progress calls for another.
const BUSY_STREAMS: usize = MAX_STREAMS * 3 / 4;
const WINDOW_BYTES: u32 = 4 << 20;
/// The kernel would otherwise queue megabytes, out of the [`Outbox`]'s reach and ahead of pings and checkpoints.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;
const MAX_HEADER_BYTES: u32 = 16 << 10;
const PING_EVERY: Duration = Duration::from_millis(500);
/// A front that takes longer over a ping, and sends no answer meanwhile, is frozen or cut off.
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// All that a front is ever told.
#[derive(Clone)]
pub(crate) struct Errand {
    pub path: PathAndQuery,
    /// A media type and bytes to `POST`; with none, `GET`.
    pub body: Option<(&'static str, Bytes)>,
}

/// Why an errand brought no answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Failure {
    /// The front has certainly not acted on it.
    NotTaken,
    /// The same, since the line had no time for it. A second try there would fare no better.
    Crowded,
    /// It may have.
    Lost,
}

pub(crate) struct Link {
    /// The front's place in the configuration.
    front: usize,
    sender: SendRequest<Bytes>,
    authority: Authority,
    streams: AtomicUsize,
    outbox: Outbox,
    has_ended: AtomicBool,
    /// The bytes of all the answers that it has brought.
    received: AtomicUsize,
}

/// Room for one request on a link, until it is dropped.
pub(crate) struct Stream(Arc<Link>);

impl Link {
    /// The future runs the connection, and returns when that has ended.
    pub async fn open(
        tls: &TlsConnector,
        front: usize,
        address: &str,
    ) -> Result<(Arc<Self>, impl Future<Output = ()> + use<>)> {
        // A front that has moved has a certificate for its new address.
        let address = transport::whereabouts(address);
        let authority: Authority = address.parse()?;
        let name = ServerName::try_from(authority.host().trim_matches(['[', ']']).to_owned())?;
        let socket = transport::dial(address).await?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        let mut http2 = h2::client::Builder::new();
        http2.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
        http2.enable_push(false).max_header_list_size(MAX_HEADER_BYTES).initial_max_send_streams(MAX_STREAMS);
        let cork = Cork::default();
        let (sender, mut connection) = http2.handshake(cork.fit(tls.connect(name, socket).await?)).await?;
        let pings = connection.ping_pong().expect("nobody has taken it");
        let link = Arc::new(Self {
            front,
            sender,
            authority,
            streams: 0.into(),
            outbox: Outbox::default(),
            has_ended: false.into(),
            received: 0.into(),
        });
        let own = link.clone();
        Ok((link, async move {
            tokio::select! {
                biased;
                _ = cork.gather(connection) => {}
                () = own.until_silent(pings) => {}
            }
            own.has_ended.store(true, Relaxed);
        }))
    }

    /// Whether it takes new requests.
    pub fn is_open(&self) -> bool {
        !self.has_ended.load(Relaxed)
    }

    pub fn is_busy(&self) -> bool {
        self.streams.load(Relaxed) >= BUSY_STREAMS
    }

    pub fn stream(self: &Arc<Self>) -> Option<Stream> {
        let take = |streams| (self.is_open() && streams < MAX_STREAMS).then_some(streams + 1);
        self.streams.fetch_update(Relaxed, Relaxed, take).ok().map(|_| Stream(self.clone()))
    }

    /// On a slow line, the answer to a ping waits behind a download.
    async fn until_silent(&self, mut pings: PingPong) {
        let silence = async || {
            let mut seen = None;
            while seen.replace(self.received.load(Relaxed)) != seen {
                sleep(PING_TIMEOUT).await;
            }
        };
        while tokio::select! { biased; pong = pings.ping(Ping::opaque()) => pong.is_ok(), () = silence() => false }
        {
            sleep(PING_EVERY).await;
        }
    }

    fn fail(&self, error: &h2::Error, otherwise: Failure) -> Failure {
        self.has_ended.fetch_or(error.is_go_away() || error.is_io(), Relaxed);
        // A front that goes away in good order fails only the streams that it has not begun.
        let was_left = error.is_go_away() && error.is_remote() && error.reason() == Some(Reason::NO_ERROR);
        if was_left || error.reason() == Some(Reason::REFUSED_STREAM) { Failure::NotTaken } else { otherwise }
    }
}

impl Stream {
    pub fn front(&self) -> usize {
        self.0.front
    }

    /// The answer keeps none of its headers. It waits for as long as the caller does, and adds each byte to `received`.
    pub async fn send(
        self,
        errand: &Errand,
        budget: &Budget,
        received: &AtomicUsize,
    ) -> Result<Response, Failure> {
        let link = &*self.0;
        let uri = Uri::builder().scheme(Scheme::HTTPS).authority(link.authority.clone());
        let mut request = Request::new(());
        *request.uri_mut() = uri.path_and_query(errand.path.clone()).build().or(Err(Failure::NotTaken))?;
        let mut body = None;
        if let Some((media_type, bytes)) = &errand.body {
            body = Some(link.outbox.turn_for(bytes).await.ok_or(Failure::Crowded)?);
            *request.method_mut() = Method::POST;
            request.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
        }
        let sent = link.sender.clone().send_request(request, errand.body.is_none());
        let (answer, mut stream) = sent.map_err(|error| link.fail(&error, Failure::NotTaken))?;
        if let Some(body) = body {
            // If this fails, the answer says why.
            _ = stream.send_data(body, true);
        }
        let (head, body) = answer.await.map_err(|error| link.fail(&error, Failure::Lost))?.into_parts();
        let mut response =
            Response::new(read(body, budget, [received, &link.received]).await.ok_or(Failure::Lost)?);
        *response.status_mut() = head.status;
        Ok(response)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.0.streams.fetch_sub(1, Relaxed);
    }
}

async fn read(mut body: RecvStream, budget: &Budget, counts: [&AtomicUsize; 2]) -> Option<Bytes> {
    let mut whole = budget.buffer();
    while let Some(piece) = body.data().await {
        let piece = piece.ok()?;
        body.flow_control().release_capacity(piece.len()).ok()?;
        whole.extend(&piece)?;
        counts.iter().for_each(|count| _ = count.fetch_add(piece.len(), Relaxed));
    }
    Some(Bytes::from_owner(whole))
}
