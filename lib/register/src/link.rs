//! How a sender and a keeper know each other's messages, even over plain HTTP.
//!
//! Both derive one secret from their long-term keys, by X25519, with no handshake. So a keeper can pose as nobody at other
//! keepers. A request carries a token, which is checked before its body is read, and a nonce and an HMAC of its body. An answer
//! carries an HMAC that covers the request's. Secrecy is left to TLS.

use aws_lc_rs::{digest, hmac};
use axum::http::HeaderValue;
use curve25519_dalek::edwards::CompressedEdwardsY;
use transport::{BearerToken, HeaderMap};

use crate::{Owner, PublicKey, Request};

/// A request's nonce and HMAC, or an answer's HMAC, in hex.
pub(crate) const MAC_HEADER: &str = "tally-mac";

/// Who has made a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sender {
    Owner(Owner),
    Peer(usize),
}

/// What one sender shares with one keeper.
#[derive(Clone)]
pub(crate) struct LinkKey(hmac::Key);

/// The nonce and the HMAC of one request.
pub(crate) struct RequestMac([u8; 48]);

impl LinkKey {
    /// For the sender whose secret is `seed`. `None` if the other key is no point, or one that anyone could stand in for.
    pub fn to_keeper(seed: &[u8; 32], keeper: PublicKey) -> Option<Self> {
        Self::agree(seed, keeper, [PublicKey::of(seed), keeper])
    }

    /// The same key, for the keeper whose secret is `seed`.
    pub fn from_sender(seed: &[u8; 32], sender: PublicKey) -> Option<Self> {
        Self::agree(seed, sender, [sender, PublicKey::of(seed)])
    }

    /// The token that the sender shows.
    pub fn token(&self) -> BearerToken {
        hex::encode(hmac::sign(&self.0, b"token")).parse().expect("hex is printable")
    }

    /// Whether a request shows it.
    pub fn is_shown(&self, headers: &HeaderMap) -> bool {
        let token = headers.get("authorization").and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        token.and_then(from_hex::<32>).is_some_and(|token| hmac::verify(&self.0, b"token", &token).is_ok())
    }

    pub fn sign_request(&self, body: &[u8]) -> RequestMac {
        let mut mac = [0; 48];
        let (nonce, tag) = mac.split_at_mut(16);
        aws_lc_rs::rand::fill(nonce).expect("the system has randomness");
        tag.copy_from_slice(self.tag(b"request", nonce, body).as_ref());
        RequestMac(mac)
    }

    pub fn check_request(&self, headers: &HeaderMap, body: &[u8]) -> Option<RequestMac> {
        let mac = from_hex::<48>(headers.get(MAC_HEADER)?.as_bytes())?;
        is_equal(self.tag(b"request", &mac[..16], body), &mac[16..]).then_some(RequestMac(mac))
    }

    pub fn sign_answer(&self, request: &RequestMac, body: &[u8]) -> HeaderValue {
        to_hex(self.tag(b"answer", &request.0, body).as_ref())
    }

    pub fn check_answer(&self, request: &RequestMac, headers: &HeaderMap, body: &[u8]) -> bool {
        let shown = headers.get(MAC_HEADER).and_then(|value| from_hex::<32>(value.as_bytes()));
        shown.is_some_and(|shown| is_equal(self.tag(b"answer", &request.0, body), &shown))
    }

    /// An Ed25519 secret is the first half of its seed's SHA-512, and its point has a Montgomery form (RFC 8032, RFC 7748).
    fn agree(seed: &[u8; 32], other: PublicKey, [sender, keeper]: [PublicKey; 2]) -> Option<Self> {
        let point =
            CompressedEdwardsY(*other.bytes()).decompress().filter(|point| !point.is_small_order())?;
        let secret = *digest::digest(&digest::SHA512, seed).as_ref().first_chunk()?;
        let shared = hmac::Key::new(hmac::HMAC_SHA256, point.to_montgomery().mul_clamped(secret).as_bytes());
        let key =
            hmac::sign(&shared, &[b"tally register link v1\n", &sender.bytes()[..], keeper.bytes()].concat());
        Some(Self(hmac::Key::new(hmac::HMAC_SHA256, key.as_ref())))
    }

    fn tag(&self, purpose: &[u8], context: &[u8], body: &[u8]) -> hmac::Tag {
        let mut mac = hmac::Context::with_key(&self.0);
        [purpose, context, body].into_iter().for_each(|part| mac.update(part));
        mac.sign()
    }
}

impl RequestMac {
    pub fn header(&self) -> HeaderValue {
        to_hex(&self.0)
    }
}

impl Sender {
    pub fn may_make(self, request: &Request) -> bool {
        match (self, request) {
            (_, Request::Hello | Request::Lineage) | (Self::Peer(_), Request::Fetch(..)) => true,
            (Self::Peer(own), Request::Join(seat)) => own == usize::from(*seat),
            (Self::Peer(_), _) | (Self::Owner(_), Request::Join(_)) => false,
            (Self::Owner(owner), Request::Finish(horizon)) => owner == horizon.value.owner(),
            (Self::Owner(owner), _) => request.register().is_some_and(|name| owner == name.owner()),
        }
    }
}

fn is_equal(tag: hmac::Tag, shown: &[u8]) -> bool {
    aws_lc_rs::constant_time::verify_slices_are_equal(tag.as_ref(), shown).is_ok()
}

fn to_hex(bytes: &[u8]) -> HeaderValue {
    hex::encode(bytes).try_into().expect("hex is printable")
}

fn from_hex<const N: usize>(text: &[u8]) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).ok().map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn carrying(mac: HeaderValue) -> HeaderMap {
        HeaderMap::from_iter([(MAC_HEADER.parse().unwrap(), mac)])
    }

    #[test]
    fn a_mac_holds_for_one_body_between_two_keys_and_an_answer_for_one_request() {
        let [sender, keeper, other] = [[1; 32], [2; 32], [3; 32]];
        let ours = LinkKey::to_keeper(&sender, PublicKey::of(&keeper)).unwrap();
        let theirs = LinkKey::from_sender(&keeper, PublicKey::of(&sender)).unwrap();
        let (request, again) = (ours.sign_request(b"vote"), ours.sign_request(b"vote"));
        let headers = carrying(request.header());
        assert!(theirs.check_request(&headers, b"veto").is_none());
        for (own, from) in [(other, sender), (keeper, other), (sender, keeper)] {
            let wrong = LinkKey::from_sender(&own, PublicKey::of(&from)).unwrap();
            assert!(wrong.check_request(&headers, b"vote").is_none());
        }
        let answer = carrying(theirs.sign_answer(&theirs.check_request(&headers, b"vote").unwrap(), b"done"));
        assert!(ours.check_answer(&request, &answer, b"done"));
        assert!(
            !ours.check_answer(&request, &answer, b"gone") && !ours.check_answer(&again, &answer, b"done")
        );
    }
}
