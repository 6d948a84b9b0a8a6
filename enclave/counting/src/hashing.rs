//! SHA-256 of a message whose length is secret.
//!
//! The ledger is charged for the hash of a release's encoding, whose length would show how many cohorts passed and
//! how large their numbers are. So the message is given in pieces of a public number and secret lengths, and each piece
//! costs one run of the compression function, whose result is kept only if a block was full. TLS libraries hash records
//! with secret padding in the same way. The digest is plain SHA-256.

use constant_time::{Mask, min};
use protocol::Hash;
use sha2::block_api::compress256;
use zeroize::Zeroizing;

/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

#[derive(Clone)]
pub(crate) struct Hasher {
    state: [u32; 8],
    /// The block that is being filled, and one word for what spills over. Unused bytes are zero.
    block: Zeroizing<[u64; 9]>,
    /// The bytes so far.
    length: u64,
}

impl Hasher {
    pub fn new() -> Self {
        Self { state: INITIAL_STATE, block: Zeroizing::default(), length: 0 }
    }

    /// Appends `bytes`, whose number is public.
    pub fn bytes(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|byte| self.append((*byte).into(), 1));
    }

    /// Appends `number` as postcard encodes it, if `is_wanted`: seven bits to a byte, least significant first, with the
    /// top bit set in every byte but the last.
    pub fn varint(&mut self, number: u64, is_wanted: Mask) {
        let (mut words, mut lengths, mut is_needed) = ([0; 2], [0u64; 2], is_wanted);
        for byte in 0..10 {
            let rest = number >> (7 * byte);
            let more_follow = Mask::new(rest > 0x7f);
            words[byte / 8] |= is_needed.keep(rest & 0x7f | more_follow.keep(0x80)) << (8 * (byte % 8));
            lengths[byte / 8] = lengths[byte / 8].wrapping_add(is_needed.keep(1));
            is_needed = is_needed & more_follow;
        }
        self.append(words[0], lengths[0]);
        self.append(words[1], lengths[1]);
    }

    pub fn finish(mut self) -> Hash {
        let bits = self.length << 3;
        self.append(0x80, 1);
        let mut zeros = 56u64.wrapping_sub(self.length) & 63;
        for _ in 0..8 {
            let now = min(zeros, 8);
            self.append(0, now);
            zeros = zeros.wrapping_sub(now);
        }
        self.append(bits.swap_bytes(), 8);
        Hash(self.state.map(u32::to_be_bytes).as_flattened().try_into().expect("eight words are 32 bytes"))
    }

    /// Appends the lowest `length` bytes of `word`, from 0 to 8 of them. Its other bytes must be zero.
    fn append(&mut self, word: u64, length: u64) {
        let (filled, shift) = (self.length & 63, (self.length & 7) << 3);
        let (low, high) = (word << shift, word >> 1 >> (63 ^ shift));
        for at in 0..8 {
            let is_here = Mask::new(filled >> 3 == at as u64);
            self.block[at] |= is_here.keep(low);
            self.block[at + 1] |= is_here.keep(high);
        }
        self.length = self.length.wrapping_add(length);

        let is_full = Mask::new(filled.wrapping_add(length) >= 64);
        let (mut next, block) = (self.state, self.block.map(u64::to_le_bytes));
        compress256(&mut next, block.as_flattened().as_chunks().0);
        for (word, next) in self.state.iter_mut().zip(next) {
            *word = is_full.select(next.into(), (*word).into()) as u32;
        }
        let spilled = std::mem::take(&mut self.block[8]);
        self.block.iter_mut().for_each(|word| *word = (!is_full).keep(*word));
        self.block[0] |= spilled;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_is_that_of_the_wanted_varints_at_every_length() {
        let numbers = (0..200).map(|n: u32| u64::MAX.unbounded_shr(n * 11 % 65));
        for count in 0..200 {
            let (mut hasher, mut message) = (Hasher::new(), Vec::new());
            for (at, number) in numbers.clone().take(count).enumerate() {
                let is_wanted = at % 3 != count % 3;
                hasher.varint(number, Mask::new(is_wanted));
                message.extend(if is_wanted { protocol::encode(&number) } else { vec![] });
            }
            assert_eq!(hasher.finish(), Hash::of(&message));
        }
    }
}
