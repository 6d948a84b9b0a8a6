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

use std::iter::zip;

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use zeroize::Zeroizing;

/// A public key: the u-coordinate of a point. Any 32 bytes will do.
pub type Point = [u8; 32];

/// What two parties agree on. It is never all zeros.
pub type Shared = Zeroizing<[u8; 32]>;

/// A scalar, and the point to multiply by it.
type Pair<'a> = (&'a [u8; 32], &'a Point);

/// The point whose multiples are public keys.
const BASE: Point = {
    let mut nine = [0; 32];
    nine[0] = 9;
    nine
};

/// Our side of a key exchange whose secret is used once.
pub struct Exchange {
    /// For the peer.
    pub public: Point,
    /// What the peer will also find.
    pub shared: Shared,
}

/// Answers each of `peers` with the one of `secrets` in the same place, which must be 32 fresh random bytes.
/// `None` for a peer of low order. Panics unless there are as many secrets as peers.
///
/// Any number will do, since what would not pay in vectors is done singly. With IFMA, two peers already pay, and
/// multiples of four are cheapest. Read the results in place, as for [`Secret::agree_all`].
pub fn exchange_all(secrets: &[[u8; 32]], peers: &[Point]) -> Vec<Option<Exchange>> {
    assert_eq!(secrets.len(), peers.len(), "each peer needs a secret of its own");
    let mut results = Vec::with_capacity(2 * peers.len());
    #[cfg(target_arch = "x86_64")]
    {
        let together = zip(secrets, peers).take(ifma::worthwhile(peers.len(), 2));
        let pairs = together.flat_map(|(secret, peer)| [(secret, &BASE), (secret, peer)]);
        ifma::multiply(&pairs.collect::<Vec<_>>(), &mut results);
    }
    for (secret, peer) in zip(secrets, peers).skip(results.len() / 2) {
        let secret = Secret::new(secret);
        results.extend([Some(secret.public().into()), secret.agree(peer)]);
    }
    let exchange = |[public, shared]: &[Option<Shared>; 2]| {
        Some(Exchange { public: **public.as_ref()?, shared: shared.clone()? })
    };
    results.as_chunks().0.iter().map(exchange).collect()
}

/// A secret key.
pub struct Secret {
    single: PrivateKey,
    /// Boxed, so that moving the key leaves no copies.
    scalar: Box<Zeroizing<[u8; 32]>>,
}

impl Secret {
    /// The key whose scalar is `secret`, which must be 32 random bytes.
    pub fn new(secret: &[u8; 32]) -> Self {
        let mut scalar = Box::new(Zeroizing::new([0; 32]));
        scalar.copy_from_slice(secret);
        Self {
            single: PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are an X25519 key"),
            scalar,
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
        {
            let together = &peers[..ifma::worthwhile(peers.len(), 1)];
            ifma::multiply(
                &together.iter().map(|peer| (&**self.scalar, peer)).collect::<Vec<_>>(),
                &mut shared,
            );
        }
        let rest = &peers[shared.len()..];
        shared.extend(rest.iter().map(|peer| self.agree(peer)));
        shared
    }
}
