//! Fields of bits in a run of words, least significant first. Positions and lengths are public; values are secret.

/// Reads little-endian `bytes` into `words`, and fills the rest of them with zeros.
pub(crate) fn load(words: &mut [u64], bytes: &[u8]) {
    for (at, word) in words.iter_mut().enumerate() {
        *word = word_at(bytes, 8 * at);
    }
}

/// The little-endian word that begins at byte `at`. Missing bytes count as zero.
#[inline]
pub(crate) fn word_at(bytes: &[u8], at: usize) -> u64 {
    let rest = bytes.get(at..).unwrap_or_default();
    match rest.first_chunk() {
        Some(whole) => u64::from_le_bytes(*whole),
        None => rest.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte)),
    }
}

/// Appends `words` to `bytes`, little-endian.
pub(crate) fn store(words: &[u64], bytes: &mut Vec<u8>) {
    words.iter().for_each(|word| bytes.extend_from_slice(&word.to_le_bytes()));
}

/// The 1 to 64 `bits` that begin at bit `at`.
#[inline]
pub(crate) fn get(words: &[u64], at: usize, bits: usize) -> u64 {
    let pair = u128::from(words[at / 64]) | u128::from(words.get(at / 64 + 1).copied().unwrap_or(0)) << 64;
    (pair >> (at % 64)) as u64 & u64::MAX >> (64 - bits)
}

/// Sets the bits of `value` from bit `at` on.
#[inline]
pub(crate) fn set(words: &mut [u64], at: usize, value: u64) {
    let pair = u128::from(value) << (at % 64);
    words[at / 64] |= pair as u64;
    if let Some(next) = words.get_mut(at / 64 + 1) {
        *next |= (pair >> 64) as u64;
    }
}
