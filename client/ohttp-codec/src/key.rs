//! A gateway's public key, and requests to it (sections 3, 4.1 and 4.3).
//!
//! ```text
//! request = key id (1) | suite (6) | ephemeral key (32) | sealed request
//! ```

use protocol::{
    PublicKey, SecretKey,
    hpke::{Kem, Schedule, dhkem_secret},
};

use crate::{Exchange, Request, random};

/// The numbers of the KEM, the KDF and the AEAD.
const SUITE: [u8; 6] = [0x00, 0x20, 0x00, 0x01, 0x00, 0x01];

/// How every request to one key begins.
pub(crate) type Header = [u8; 7];

/// All that a client must know of a gateway. Ours follows from the key alone, so an offer settles every byte of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyConfig {
    pub(crate) id: u8,
    pub(crate) public: PublicKey,
}

impl KeyConfig {
    /// For the key that an offer names. Its id is its first byte.
    pub fn of(public: PublicKey) -> Self {
        Self { id: public.0[0], public }
    }

    /// What tells it from the gateway's other keys.
    pub fn id(&self) -> u8 {
        self.id
    }

    /// A list of this one configuration.
    pub fn encode(&self) -> Vec<u8> {
        let (kem, symmetric) = SUITE.split_at(2);
        let config = [&[self.id], kem, &self.public.0, &[0, 4], symmetric].concat();
        [&(config.len() as u16).to_be_bytes()[..], &config].concat()
    }

    /// Seals `request` afresh. `None` if the key has low order.
    pub fn encapsulate(&self, request: &Request) -> Option<(Vec<u8>, Exchange)> {
        let ephemeral = SecretKey::new(&random());
        let shared = ephemeral.agree(&self.public)?;
        Some(self.encapsulate_with(request, x25519_batch::Exchange { public: ephemeral.public().0, shared }))
    }

    /// As [`encapsulate`](Self::encapsulate), given a fresh `exchange` with the key.
    pub fn encapsulate_with(
        &self,
        request: &Request,
        exchange: x25519_batch::Exchange,
    ) -> (Vec<u8>, Exchange) {
        self.seal(&request.encode(), PublicKey(exchange.public), &exchange.shared)
    }

    pub(crate) fn seal(&self, plaintext: &[u8], ephemeral: PublicKey, dh: &[u8; 32]) -> (Vec<u8>, Exchange) {
        let context = self.schedule().context(&dhkem_secret(dh, &ephemeral, &self.public));
        let sealed = [&self.header()[..], &ephemeral.0, &context.seal(plaintext)].concat();
        (sealed, Exchange::new(ephemeral, &context))
    }

    pub(crate) fn header(&self) -> Header {
        let mut header = [self.id; 7];
        header[1..].copy_from_slice(&SUITE);
        header
    }

    pub(crate) fn schedule(&self) -> Schedule {
        Schedule::new(Kem::X25519, &[&b"message/bhttp request\0"[..], &self.header()].concat())
    }
}
