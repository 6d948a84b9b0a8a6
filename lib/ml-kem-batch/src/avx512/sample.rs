//! Polynomials from seeds: the secret noise, and the public matrix.

use std::arch::x86_64::{
    _mm512_add_epi16 as add, _mm512_and_si512 as and, _mm512_cmplt_epi16_mask, _mm512_maskz_compress_epi16,
    _mm512_permutexvar_epi8, _mm512_set1_epi16 as splat, _mm512_set1_epi32, _mm512_srlv_epi16,
    _mm512_sub_epi16 as subtract,
};

use super::{
    keccak::{SHAKE128, SHAKE256, absorb, hash, permute},
    layout::{Vector, Word, from_bytes, gather, scatter, to_bytes, turn},
    ring::{Poly, Q, shift_right},
};

/// The two bytes that hold each of 32 numbers of twelve bits.
const PAIRS: Vector = {
    let (mut places, mut at) = ([0; 64], 0);
    while at < 64 {
        places[at] = (at / 2 * 3 / 2 + at % 2) as u8;
        at += 1;
    }
    from_bytes(places)
};

/// A block of SHAKE128 holds three and a half vectors of candidates: where each begins, and its lanes.
const PARTS: [(usize, u32); 4] = [(0, u32::MAX), (48, u32::MAX), (96, u32::MAX), (144, 0xffff)];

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
        // Both have room for a whole vector after their last number.
        let (mut blocks, mut kept) = ([[0; 256]; 8], [[0; 2 * (256 + 32)]; 8]);
        for group in 0..groups {
            let (mut state, mut counts) = (absorb(SHAKE128, rho, &[column as u8, row as u8], group), [0; 8]);
            loop {
                scatter(|at| state[at], SHAKE128.rate, &mut blocks);
                for ((block, kept), count) in blocks.iter().zip(&mut kept).zip(&mut counts) {
                    for (start, lanes) in PARTS {
                        let bytes = from_bytes(*block[start..].first_chunk().expect("there is room"));
                        let pairs = _mm512_permutexvar_epi8(PAIRS, bytes);
                        let candidates = and(_mm512_srlv_epi16(pairs, _mm512_set1_epi32(4 << 16)), splat(0xfff));
                        let accepted = _mm512_cmplt_epi16_mask(candidates, splat(Q)) & lanes;
                        let packed = to_bytes(_mm512_maskz_compress_epi16(accepted, candidates));
                        kept[2 * *count..][..64].copy_from_slice(&packed);
                        *count = (*count + accepted.count_ones() as usize).min(256);
                    }
                }
                if counts == [256; 8] {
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
