//! X25519 (RFC 7748) of one secret with many peers.
//!
//! On processors with AVX-512 IFMA, [`Secret::agree_all`] takes eight peers at a time. Everything else is left to
//! aws-lc. The results are the same, and neither way branches on the secret or looks anything up by it.
//!
//! ```
//! use x25519_batch::Secret;
//!
//! let [server, alice, bob] = [1, 2, 3].map(|byte| Secret::new(&[byte; 32]));
//! let low_order = [0; 32];
//! let shared = server.agree_all(&[alice.public(), low_order, bob.public()]);
//! assert_eq!(shared, [alice.agree(&server.public()), None, bob.agree(&server.public())]);
//! ```

#[cfg(target_arch = "x86_64")]
mod ifma;

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use zeroize::Zeroizing;

/// A public key: the u-coordinate of a point. Any 32 bytes will do.
pub type Point = [u8; 32];

/// What two parties agree on. It is never all zeros.
pub type Shared = Zeroizing<[u8; 32]>;

/// A secret key.
pub struct Secret {
    single: PrivateKey,
    #[cfg(target_arch = "x86_64")]
    vector: Option<ifma::Scalar>,
}

impl Secret {
    /// The key whose scalar is `secret`, which must be 32 random bytes.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self {
            single: PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are an X25519 key"),
            #[cfg(target_arch = "x86_64")]
            vector: ifma::Scalar::new(secret),
        }
    }

    /// Its public half.
    pub fn public(&self) -> Point {
        let public = self.single.compute_public_key().expect("every X25519 key has a public half");
        public.as_ref().try_into().expect("it has 32 bytes")
    }

    /// `None` if `peer` has low order, which makes the result zero whatever the secret.
    pub fn agree(&self, peer: &Point) -> Option<Shared> {
        let keep = |shared: &[u8]| shared.try_into().map(Zeroizing::new).map_err(drop);
        agreement::agree(&self.single, UnparsedPublicKey::new(&X25519, peer), (), keep).ok()
    }

    /// What [`agree`](Self::agree) gives for each of `peers`, in order.
    ///
    /// Read the results in place: one that is moved out leaves a copy behind that is not zeroed.
    pub fn agree_all(&self, peers: &[Point]) -> Vec<Option<Shared>> {
        let mut shared = Vec::with_capacity(peers.len());
        #[cfg(target_arch = "x86_64")]
        if let Some(scalar) = &self.vector {
            scalar.agree_all(ifma::worthwhile(peers), &mut shared);
        }
        let rest = &peers[shared.len()..];
        shared.extend(rest.iter().map(|peer| self.agree(peer)));
        shared
    }
}
