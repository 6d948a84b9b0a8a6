//! Polynomials from seeds: the secret noise, and the public matrix.

use super::{
    super::{GROUP, accept, add, and, splat, subtract},
    keccak::{SHAKE128, SHAKE256, absorb, hash, permute},
    layout::{Word, gather, scatter, turn},
    ring::{Poly, shift_right},
};

/// A block of SHAKE128, with room to read a whole vector from any of its bytes.
pub(crate) type Block = [u8; 256];
/// Coefficients of two bytes, with room for a block's and a whole vector after the 256 that are wanted.
pub(crate) type Kept = [u8; 2 * (256 + 112 + 32)];

vectorised! {
    /// Adds SamplePolyCBD (algorithm 8) of PRF(`seed`, `number`), whose coefficients are from -2 to 2.
    pub(super) fn add_noise(poly: &mut Poly, seed: &[Word], number: usize, groups: usize) {
        let words = hash::<16>(SHAKE256, seed, &[number as u8], groups);
        for (word, sixteen) in words.into_iter().zip(poly.as_chunks_mut::<16>().0) {
            for (bits, four) in turn(word).into_iter().zip(sixteen.as_chunks_mut::<4>().0) {
                let sums = add(and(bits, splat(0x5555)), and(shift_right(bits, 1), splat(0x5555)));
                let sum = |at| and(shift_right(sums, 2 * at), splat(3));
                for (at, coefficient) in four.iter_mut().enumerate() {
                    *coefficient = add(*coefficient, subtract(sum(2 * at), sum(2 * at + 1)));
                }
            }
        }
    }

    /// SampleNTT (algorithm 7), for one `row` and `column`. Its time depends on `rho`, which is part of the public key.
    pub(super) fn matrix_entry(rho: &[Word], row: usize, column: usize, groups: usize, entry: &mut Poly) {
        let words = entry.as_chunks_mut::<4>().0;
        let (mut blocks, mut kept): ([Block; GROUP], [Kept; GROUP]) = ([[0; _]; _], [[0; _]; _]);
        for group in 0..groups {
            let (mut state, mut counts) = (absorb(SHAKE128, rho, &[column as u8, row as u8], group), [0; GROUP]);
            loop {
                scatter(|at| state[at], SHAKE128.rate, &mut blocks);
                for ((block, kept), count) in blocks.iter().zip(&mut kept).zip(&mut counts) {
                    *count = accept(block, kept, *count);
                }
                if counts == [256; GROUP] {
                    break;
                }
                permute(&mut state);
            }
            gather(kept.each_ref().map(|numbers| &numbers[..]), words, group);
        }
        for word in words {
            *word = turn(*word);
        }
    }
}
