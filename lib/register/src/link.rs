//! How a keeper knows who calls it.
//!
//! Each sender and keeper derive a token from their long-term keys, by X25519. So a keeper can pose as nobody at other keepers.
//! The token is sent only over TLS, once the keeper has proved its key.

use aws_lc_rs::{constant_time::verify_slices_are_equal, digest, hmac};
use axum::http::header::AUTHORIZATION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use transport::{BearerToken, HeaderMap, shown_bearer};

use crate::{Owner, PublicKey, Request};

/// Who has made a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sender {
    Owner(Owner),
    Peer(usize),
}

/// What one sender shares with one keeper.
pub(crate) struct LinkKey(BearerToken);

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
        self.0.clone()
    }

    /// Whether a request shows it.
    pub fn is_shown(&self, headers: &HeaderMap) -> bool {
        let shown = headers.get(AUTHORIZATION).and_then(shown_bearer).unwrap_or_default();
        verify_slices_are_equal(shown.as_bytes(), self.0.reveal().as_bytes()).is_ok()
    }

    /// An Ed25519 secret is the first half of its seed's SHA-512, and its point has a Montgomery form (RFC 8032, RFC 7748).
    fn agree(seed: &[u8; 32], other: PublicKey, [sender, keeper]: [PublicKey; 2]) -> Option<Self> {
        let point =
            CompressedEdwardsY(*other.bytes()).decompress().filter(|point| !point.is_small_order())?;
        let secret = *digest::digest(&digest::SHA512, seed).as_ref().first_chunk()?;
        let shared = hmac::Key::new(hmac::HMAC_SHA256, point.to_montgomery().mul_clamped(secret).as_bytes());
        let key =
            hmac::sign(&shared, &[b"tally register link v1\n", &sender.bytes()[..], keeper.bytes()].concat());
        let token = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_ref()), b"token");
        Some(Self(hex::encode(token).parse().expect("hex is printable")))
    }
}

impl Sender {
    pub fn may_make(self, request: &Request) -> bool {
        match (self, request) {
            (_, Request::Hello) | (Self::Peer(_), Request::Fetch(..)) => true,
            (Self::Peer(own), Request::Join(seat)) => own == usize::from(*seat),
            (Self::Peer(_), _) | (Self::Owner(_), Request::Join(_)) => false,
            (Self::Owner(owner), Request::Finish(horizon)) => owner == horizon.value.owner(),
            (
                Self::Owner(owner),
                Request::Read(name)
                | Request::Promise(name, _)
                | Request::Vote(name, ..)
                | Request::Fetch(name, _),
            ) => owner == name.owner(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_holds_only_from_one_key_to_one_other() {
        let [sender, keeper, other] = [[1; 32], [2; 32], [3; 32]];
        let token = LinkKey::to_keeper(&sender, PublicKey::of(&keeper)).unwrap().token();
        let headers = HeaderMap::from_iter([(AUTHORIZATION, token.header())]);
        let holds =
            |(own, from)| LinkKey::from_sender(&own, PublicKey::of(&from)).unwrap().is_shown(&headers);
        let pairs = [(keeper, sender), (other, sender), (keeper, other), (sender, keeper)];
        assert_eq!(pairs.map(holds), [true, false, false, false]);
    }
}
