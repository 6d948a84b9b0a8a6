//! Oblivious HTTP (RFC 9458): what a phone and a gateway say to each other through a relay. No I/O.
//!
//! A phone [encapsulates](KeyConfig::encapsulate) a [`Request`] to the key in its offer. The [`Gateway`] opens many
//! at once, and each [`Exchange`] then protects one [`Response`]. The only suite is X25519 with
//! HKDF-SHA256 and AES-128-GCM, so HPKE is [`protocol::hpke`]. See `journal/oblivious-http.md`.

mod exchange;
mod gateway;
mod key;
mod message;

pub use exchange::Exchange;
pub use gateway::{Gateway, Opened, Unopened};
pub use key::KeyConfig;
pub use message::{Request, Response};

/// Where a gateway or our relay takes encapsulated requests, and tells the key configuration (RFC 9540).
pub const PATH: &str = "/.well-known/ohttp-gateway";
/// The media type of an encapsulated request.
pub const REQUEST_TYPE: &str = "message/ohttp-req";
/// The media type of an encapsulated response.
pub const RESPONSE_TYPE: &str = "message/ohttp-res";
/// The media type of [`KeyConfig::encode`].
pub const KEYS_TYPE: &str = "application/ohttp-keys";

/// Room for the encapsulation, and for a request's or a response's head.
pub const OVERHEAD_BYTES: usize = 2048;
/// The longest encapsulated request.
pub const MAX_REQUEST_BYTES: usize = protocol::MAX_UPLOAD_BYTES + OVERHEAD_BYTES;
/// The longest encapsulated response. That is a view, with the longest note, the longest offer and 64 KiB of entries.
pub const MAX_RESPONSE_BYTES: usize = 256 << 10;

fn random<const N: usize>() -> zeroize::Zeroizing<[u8; N]> {
    let mut bytes = zeroize::Zeroizing::new([0; N]);
    aws_lc_rs::rand::fill(&mut *bytes).expect("the system has randomness");
    bytes
}

#[cfg(test)]
mod tests;
