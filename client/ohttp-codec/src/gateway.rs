//! Opening requests, many at a time, so that their X25519 is computed together in vector lanes.

use protocol::{
    PublicKey, SecretKey,
    hpke::{Schedule, dhkem_secret},
};

use crate::{Exchange, KeyConfig, Request, key::Header};

/// A gateway's secret keys: one, or more while the key is being changed.
pub struct Gateway(Vec<Key>);

struct Key {
    header: Header,
    secret: SecretKey,
    schedule: Schedule,
}

/// A request that was sealed to one of the gateway's keys.
pub struct Opened {
    /// `None` if what was sealed is no request.
    pub request: Option<Request>,
    /// For the answer.
    pub exchange: Exchange,
}

/// Why a request has no encapsulated answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unopened {
    /// See the message.
    #[error("this gateway has no such key or suite; use the key in the ledger's current offer")]
    UnknownKey,
    /// See the message.
    #[error("the request does not open, so it was damaged, or sealed to a key that is not this gateway's")]
    Unreadable,
}

impl Gateway {
    /// `None` if two of `secrets` have the same [id](KeyConfig::id).
    pub fn new(secrets: impl IntoIterator<Item = SecretKey>) -> Option<Self> {
        Self::with_configs(secrets.into_iter().map(|secret| (KeyConfig::of(secret.public()), secret)))
    }

    pub(crate) fn with_configs(given: impl IntoIterator<Item = (KeyConfig, SecretKey)>) -> Option<Self> {
        let mut keys = Vec::<Key>::new();
        for (config, secret) in given {
            if keys.iter().any(|key| key.header == config.header()) {
                return None;
            }
            keys.push(Key { header: config.header(), secret, schedule: config.schedule() });
        }
        Some(Self(keys))
    }

    /// The public halves.
    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.0.iter().map(|key| key.secret.public())
    }

    /// Opens each of `requests`, in order.
    pub fn open_all(&self, requests: &[impl AsRef<[u8]>]) -> Vec<Result<Opened, Unopened>> {
        let mut results: Vec<_> = requests.iter().map(|_| Err(Unopened::UnknownKey)).collect();
        for key in &self.0 {
            let mut parts = Vec::new();
            for (request, result) in requests.iter().zip(&mut results) {
                let Some(rest) = request.as_ref().strip_prefix(&key.header) else { continue };
                *result = Err(Unopened::Unreadable);
                parts.extend(
                    rest.split_first_chunk().map(|(peer, sealed)| (PublicKey(*peer), sealed, result)),
                );
            }
            let agreed = key.secret.agree_all(parts.iter().map(|(peer, ..)| *peer));
            for ((peer, sealed, result), dh) in parts.into_iter().zip(agreed) {
                *result = dh.and_then(|dh| key.open(peer, &dh, sealed)).ok_or(Unopened::Unreadable);
            }
        }
        results
    }
}

impl Key {
    fn open(&self, peer: PublicKey, dh: &[u8; 32], sealed: &[u8]) -> Option<Opened> {
        let context = self.schedule.context(&dhkem_secret(dh, &peer, &self.secret.public()));
        let request = Request::decode(&context.open(sealed)?);
        Some(Opened { request, exchange: Exchange::new(peer, &context) })
    }
}
