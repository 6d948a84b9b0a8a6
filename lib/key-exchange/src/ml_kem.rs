//! ML-KEM-768's encapsulation (FIPS 203) to many keys at once: 32 with AVX-512, and 16 with AVX2.
//!
//! No branch and no address depends on a secret, and nothing divides. The algorithm is written once, in `lanes`, and compiled
//! over each kind of vector. See `journal/ml-kem-in-lanes.md`.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

use zeroize::Zeroizing;

/// The length of an encapsulation key.
pub const KEY_BYTES: usize = 1184;
/// The length of a ciphertext.
pub const CIPHERTEXT_BYTES: usize = 1088;

/// An encapsulation key.
pub type Key = [u8; KEY_BYTES];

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
    /// How many there are.
    pub count: usize,
    is_available: fn() -> bool,
    encapsulate: Encapsulate,
    wipe_stack: fn(),
}

/// Appends the results for at most [`Lanes::count`] keys and their messages.
type Encapsulate = unsafe fn(&[&Key], &[[u8; 32]], &mut Vec<Option<Encapsulated>>);

impl Lanes {
    /// Each kind that this processor has, the quickest first. With none, a library must do the work.
    pub fn supported() -> impl Iterator<Item = Self> {
        let all: &[Self] = &[
            #[cfg(target_arch = "x86_64")]
            avx512::lanes::LANES,
            #[cfg(target_arch = "x86_64")]
            avx2::lanes::LANES,
        ];
        all.iter().copied().filter(|lanes| (lanes.is_available)())
    }

    /// Encapsulates to each of `keys` with the one of `messages` in the same place, which must be 32 fresh random bytes.
    /// `None` for a key that fails the modulus check. Panics unless there are as many messages as keys.
    ///
    /// Read the results in place: one that is moved out leaves a copy behind that is not zeroed.
    #[allow(unsafe_code)]
    pub fn encapsulate_all(self, keys: &[&Key], messages: &[[u8; 32]]) -> Vec<Option<Encapsulated>> {
        assert_eq!(keys.len(), messages.len(), "each key needs a message of its own");
        let mut results = Vec::with_capacity(keys.len());
        for (keys, messages) in keys.chunks(self.count).zip(messages.chunks(self.count)) {
            // SAFETY: `supported` has found the features that this function is compiled for.
            unsafe { (self.encapsulate)(keys, messages, &mut results) };
        }
        (self.wipe_stack)();
        results
    }
}
