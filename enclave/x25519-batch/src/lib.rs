//! X25519 (RFC 7748) with many peers at once: under one secret ([`Secret::agree_all`]), or under a fresh one for
//! each ([`exchange_all`]).
//!
//! Peers are taken eight at a time on processors with AVX-512 IFMA, and four at a time on those with AVX2 and FMA.
//! Everything else is left to aws-lc. The results are the same, and no way branches on a secret or looks anything up
//! by it.
//!
//! ```
//! use x25519_batch::Secret;
//!
//! let [server, alice, bob] = [1, 2, 3].map(|byte| Secret::new(&[byte; 32]));
//! let low_order = [0; 32];
//! let shared = server.agree_all(&[alice.public(), low_order, bob.public()]);
//! assert_eq!(shared, [alice.agree(&server.public()), None, bob.agree(&server.public())]);
//! ```

mod vector;

use std::{cell::LazyCell, iter::zip};

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use zeroize::Zeroizing;

use vector::Vectors;

/// A public key: the u-coordinate of a point. Any 32 bytes will do.
pub type Point = [u8; 32];

/// What two parties agree on. It is never all zeros.
pub type Shared = Zeroizing<[u8; 32]>;

/// A scalar, and the point to multiply by it.
type Pair<'a> = (&'a [u8; 32], &'a Point);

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
/// Any number will do, since what would not pay in vectors is done singly. Two peers pay with IFMA, and three with
/// AVX2. Multiples of four are cheapest: against 34 to 36 µs for one alone, each then costs 7 to 13 with IFMA
/// and 17 to 22 with AVX2. Read the results in place, as for [`Secret::agree_all`].
pub fn exchange_all(secrets: &[[u8; 32]], peers: &[Point]) -> Vec<Option<Exchange>> {
    Backend::quickest().exchange_all(secrets, peers)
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
        Backend::quickest().agree_all(self, peers)
    }
}

/// A way to work through a batch. All give the same results, so only tests and benchmarks need to choose one.
#[derive(Clone, Copy)]
pub struct Backend(Option<&'static Vectors>);

impl Backend {
    /// Those that this processor can run, the quickest first. The last is aws-lc alone.
    pub fn supported() -> impl Iterator<Item = Self> {
        Vectors::supported().map(Some).chain([None]).map(Self)
    }

    fn quickest() -> Self {
        Self(Vectors::supported().next())
    }

    /// What it runs on.
    pub fn name(self) -> &'static str {
        self.0.map_or("aws-lc", |vectors| vectors.name)
    }

    /// See [`Secret::agree_all`].
    pub fn agree_all(self, secret: &Secret, peers: &[Point]) -> Vec<Option<Shared>> {
        let mut shared = Vec::with_capacity(peers.len());
        if let Some(vectors) = self.0 {
            let together = &peers[..vectors.worthwhile(peers.len())];
            vectors.multiply(together.iter().map(|peer| (&**secret.scalar, peer)), &[], &mut shared);
        }
        let rest = &peers[shared.len()..];
        shared.extend(rest.iter().map(|peer| secret.agree(peer)));
        shared
    }

    /// See [`exchange_all`].
    pub fn exchange_all(self, secrets: &[[u8; 32]], peers: &[Point]) -> Vec<Option<Exchange>> {
        assert_eq!(secrets.len(), peers.len(), "each peer needs a secret of its own");
        // The shared secrets of the first `together` peers, and then every public key.
        let (mut results, mut together) = (Vec::with_capacity(2 * peers.len()), 0);
        if let Some(vectors) = self.0 {
            together = vectors.worthwhile(peers.len());
            // With no ladder to share an inversion with, aws-lc is quicker.
            let scalars = if together == 0 { &[] } else { secrets };
            vectors.multiply(zip(&secrets[..together], peers), scalars, &mut results);
        }
        let (shared, publics) = results.split_at(together);
        let exchange = |at: usize| {
            let alone = LazyCell::new(|| Secret::new(&secrets[at]));
            let shared = if at < together { shared[at].clone() } else { alone.agree(&peers[at]) }?;
            let public = if at < publics.len() { **publics[at].as_ref()? } else { alone.public() };
            Some(Exchange { public, shared })
        };
        (0..peers.len()).map(exchange).collect()
    }
}
