//! ML-KEM-768 (FIPS 203) for up to 32 keys at once, on processors with AVX-512. Elsewhere [`Lanes::detect`] gives
//! `None`, and the caller uses its ordinary library.
//!
//! No branch and no address depends on a secret, and nothing divides. See `journal/ml-kem-in-lanes.md`.

#[cfg(target_arch = "x86_64")]
mod avx512;

use zeroize::{Zeroizing, zeroize_stack};

/// The length of an encapsulation key.
pub const KEY_BYTES: usize = 1184;
/// The length of a ciphertext.
pub const CIPHERTEXT_BYTES: usize = 1088;
/// So many operations cost little more than one does.
pub const LANES: usize = 32;

/// More than the vector code uses when it is optimised. All its secrets are there.
const STACK_BYTES: usize = 256 << 10;

type Key = [u8; KEY_BYTES];

/// What one encapsulation gives.
pub struct Encapsulated {
    /// For the key's owner.
    pub ciphertext: [u8; CIPHERTEXT_BYTES],
    /// What the owner will also find.
    pub shared: Zeroizing<[u8; 32]>,
}

/// Vector code that this processor can run.
#[derive(Clone, Copy)]
pub struct Lanes {
    encapsulate: Encapsulate,
}

/// Appends the results for at most [`LANES`] keys and their messages.
type Encapsulate = unsafe fn(&[&Key], &[[u8; 32]], &mut Vec<Option<Encapsulated>>);

impl Lanes {
    /// `None` if the processor lacks the instructions.
    pub fn detect() -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        if avx512::is_available() {
            return Some(Self { encapsulate: avx512::encapsulate });
        }
        None
    }

    /// Encapsulates to each of `keys` with the one of `messages` in the same place, which must be 32 fresh random bytes.
    /// `None` for a key that fails the modulus check. Panics unless there are as many messages as keys.
    ///
    /// Read the results in place: one that is moved out leaves a copy behind that is not zeroed.
    #[allow(unsafe_code)]
    pub fn encapsulate_all(self, keys: &[&Key], messages: &[[u8; 32]]) -> Vec<Option<Encapsulated>> {
        assert_eq!(keys.len(), messages.len(), "each key needs a message of its own");
        let mut results = Vec::with_capacity(keys.len());
        for (keys, messages) in keys.chunks(LANES).zip(messages.chunks(LANES)) {
            // SAFETY: `detect` has found the features that this function is compiled for.
            unsafe { (self.encapsulate)(keys, messages, &mut results) };
        }
        zeroize_stack::<STACK_BYTES>();
        results
    }
}
