//! X25519MLKEM768 for made-up phones, which share their key pairs to save making them.
//!
//! A server keeps nothing from one handshake for the next, so it does all the same work. No real client may do this.

use std::{cell::RefCell, sync::Arc};

use ml_kem::{Decapsulate, KeyExport, ml_kem_768::DecapsulationKey};
use rustls::{
    Error, NamedGroup, PeerMisbehaved,
    crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup},
};
use x25519_batch::{Point, Secret};

/// For how many handshakes a thread keeps a key pair.
const USES: usize = 64;

thread_local!(static UNUSED: RefCell<Vec<KeyShare>> = RefCell::default());

#[derive(Debug)]
pub(crate) struct Reused;

#[derive(Clone)]
struct KeyShare(Arc<KeyPair>);

struct KeyPair {
    ml_kem: DecapsulationKey,
    x25519: Secret,
    public: Vec<u8>,
}

impl SupportedKxGroup for Reused {
    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let share = UNUSED.with_borrow_mut(Vec::pop).unwrap_or_else(|| {
            let (ml_kem, x25519) = (
                DecapsulationKey::from_seed(rand::random::<[u8; 64]>().into()),
                Secret::new(&rand::random()),
            );
            let public = [&ml_kem.encapsulation_key().to_bytes()[..], &x25519.public()].concat();
            let share = KeyShare(Arc::new(KeyPair { ml_kem, x25519, public }));
            UNUSED.set(vec![share.clone(); USES - 1]);
            share
        });
        Ok(Box::new(share))
    }
}

impl ActiveKeyExchange for KeyShare {
    fn group(&self) -> NamedGroup {
        Reused.name()
    }

    fn pub_key(&self) -> &[u8] {
        &self.0.public
    }

    /// Phones offer the X25519 half by itself too.
    fn hybrid_component(&self) -> Option<(NamedGroup, &[u8])> {
        Some((NamedGroup::X25519, &self.0.public[self.0.public.len() - size_of::<Point>()..]))
    }

    fn complete_hybrid_component(self: Box<Self>, _: &[u8]) -> Result<SharedSecret, Error> {
        Err(Error::General("the server passed over the post-quantum key exchange".into()))
    }

    fn complete(self: Box<Self>, answer: &[u8]) -> Result<SharedSecret, Error> {
        let secret = answer.split_last_chunk().and_then(|(ciphertext, point)| {
            Some(
                [
                    &self.0.ml_kem.decapsulate(ciphertext.try_into().ok()?)[..],
                    &self.0.x25519.agree(point)?[..],
                ]
                .concat(),
            )
        });
        Ok(secret.ok_or(PeerMisbehaved::InvalidKeyShare)?.into())
    }
}
