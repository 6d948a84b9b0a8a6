//! HTTP/1.1 between all of Tally's parts, with a bound and a timeout on everything.
//!
//! A server is [`listen`] and then [`serve_as`] its [`Identity`], and refuses with a [`Problem`]. A caller
//! uses a [`Client`], or [`Replicas`] when any of several addresses will do.
//!
//! Both callers may deliver a request more than once, so every request must be safe to repeat. A
//! handler is dropped where it stands when its connection ends, so it must be safe to cancel.

mod activity;
mod bearer;
mod body;
mod client;
mod connections;
mod dial;
mod health;
mod lingering;
mod link;
mod listen;
mod memory;
mod metrics;
mod moves;
mod problem;
mod proxy;
mod replicas;
mod retry_after;
mod revoked;
mod roles;
mod server;
mod tls;
mod warm;

pub use activity::{Activity, Turn, Watched};
pub use bearer::{BearerToken, NotABearerToken, shown_bearer};
pub use body::{RequestBody, read_body};
pub use bytes::Bytes;
pub use client::{CallError, Client, Response, time_on_a_narrow_line};
pub use connections::{ACCEPT_PAUSE, Connections, Limits, SWEEP_EVERY, Served};
pub use dial::dial;
pub use health::{Health, health_routes};
pub use http::{HeaderMap, Method, StatusCode};
pub use listen::{ListenError, listen, raise_file_limit};
pub use memory::{Claim, Memory};
pub use metrics::{Latency, Metrics, Timer};
pub use moves::{MOVES_FILE, WRITTEN_OFF, Whereabouts, connect, heed_moves, whereabouts};
pub use problem::Problem;
pub use proxy::has_plain_proxy;
pub use replicas::Replicas;
pub use revoked::Revoked;
pub use roles::{Callers, Party, RoleToken};
pub use server::{
    Handler, accept, serve, serve_as, serve_service, serve_tls, serve_tls_service, serve_within,
};
pub use tls::{Dialer, Duplex, Identity, PlainText, ServerKey, Stream};
pub use warm::{DISTANT_FROM, keep_warm};

/// What the other end of a TLS connection showed in the handshake, and proved that it holds the key of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerCertificate(std::sync::Arc<rustls::pki_types::CertificateDer<'static>>);

impl PeerCertificate {
    fn of(session: &rustls::CommonState) -> Option<Self> {
        Some(Self(session.peer_certificates()?.first()?.clone().into()))
    }
}

impl std::ops::Deref for PeerCertificate {
    type Target = rustls::pki_types::CertificateDer<'static>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
