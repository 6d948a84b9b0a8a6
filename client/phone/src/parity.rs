//! A block of parity, with which any one damaged block of the state can be put right.

use zeroize::Zeroizing;

use crate::change_log::BLOCK_BYTES;

/// The exclusive or of the blocks of `bytes`.
pub(crate) fn of(bytes: &[u8]) -> Zeroizing<[u8; BLOCK_BYTES]> {
    let mut parity = Zeroizing::new([0; BLOCK_BYTES]);
    bytes.chunks(BLOCK_BYTES).for_each(|block| flip(&mut *parity, block));
    parity
}

/// Takes each block of `bytes` in turn for the damaged one, until that gives bytes of which `is_whole` holds.
pub(crate) fn repair(bytes: &mut [u8], parity: &[u8], is_whole: impl Fn(&[u8]) -> bool) {
    let mut damage = of(bytes);
    flip(&mut *damage, parity);
    for start in (0..bytes.len()).step_by(BLOCK_BYTES) {
        flip(&mut bytes[start..], &*damage);
        if is_whole(bytes) {
            return;
        }
        flip(&mut bytes[start..], &*damage);
    }
}

pub(crate) fn flip(bytes: &mut [u8], bits: &[u8]) {
    bytes.iter_mut().zip(bits).for_each(|(byte, bits)| *byte ^= bits);
}
