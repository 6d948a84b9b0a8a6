//! Encapsulation, as algorithms 14 and 17 of FIPS 203 have it, with one operation in each lane.
//!
//! Hashing has 64-bit lanes, so the operations fall into four *groups*, each of as many as a vector has of those. Operation `l`
//! of group `g` is 64-bit lane `l` of vector `g` of a [`Word`], and 16-bit lane `4l + g` of a coefficient.

mod keccak;
mod layout;
mod ring;
mod sample;

use std::array;

use self::{
    keccak::{SHA3_256, SHA3_512, hash},
    layout::{BYTES, Word, ZERO, gather, scatter},
    ring::{Poly, add_message, add_product, compress, decode, inverse_ntt, ntt, unreduced_lanes},
    sample::{add_noise, matrix_entry},
};
#[allow(unused_imports, reason = "not every kind of vector needs them all")]
pub(super) use self::{
    layout::{from_bytes, to_bytes},
    ring::Q,
    sample::{Block, Kept},
};
use super::{GROUP, Vector, is_available, or};
use crate::ml_kem::{CIPHERTEXT_BYTES, Encapsulated, KEY_BYTES, Key, Lanes};

/// The rank.
const K: usize = 3;

/// More than this code uses when it is optimised. All its secrets are there.
const STACK_BYTES: usize = 4096 * BYTES;

pub(crate) const LANES: Lanes =
    Lanes { count: 4 * GROUP, is_available, encapsulate, wipe_stack: zeroize::zeroize_stack::<STACK_BYTES> };

vectorised! {
    /// It is never inlined, so that its caller can wipe its stack.
    #[inline(never)]
    fn encapsulate(keys: &[&Key], messages: &[[u8; 32]], results: &mut Vec<Option<Encapsulated>>) {
        let groups = keys.len().div_ceil(GROUP);
        let (mut key, mut seed) = ([[ZERO; 4]; KEY_BYTES / 8], [[ZERO; 4]; 8]);
        for group in 0..groups {
            // Spare lanes repeat the last operation.
            let places: [usize; GROUP] = array::from_fn(|lane| (GROUP * group + lane).min(keys.len() - 1));
            gather(places.map(|at| &keys[at][..]), &mut key, group);
            gather(places.map(|at| &messages[at][..]), &mut seed[..4], group);
        }
        seed[4..].copy_from_slice(&hash::<4>(SHA3_256, &key, &[], groups));
        let derived = hash::<8>(SHA3_512, &seed, &[], groups);
        let (shared, coins) = derived.split_at(4);
        let mut ciphertext = [[ZERO; 4]; CIPHERTEXT_BYTES / 8];
        let invalid = to_bytes(encrypt(&key, &seed[..4], coins, groups, &mut ciphertext));

        let (mut ciphertexts, mut secrets) = ([[0; CIPHERTEXT_BYTES]; GROUP], [[0; 32]; GROUP]);
        for (group, keys) in keys.chunks(GROUP).enumerate() {
            scatter(|at| ciphertext[at][group], ciphertext.len(), &mut ciphertexts);
            scatter(|at| shared[at][group], shared.len(), &mut secrets);
            for lane in 0..keys.len() {
                let result = || Encapsulated { ciphertext: ciphertexts[lane], shared: secrets[lane].into() };
                results.push((invalid[2 * (4 * lane + group)] == 0).then(result));
            }
        }
    }

    /// K-PKE.Encrypt. Returns ones in the 16-bit lanes whose keys fail the modulus check.
    fn encrypt(key: &[Word], message: &[Word], coins: &[Word], groups: usize, ciphertext: &mut [Word]) -> Vector {
        let ((t, rho), (u, v)) = (key.split_at(K * 4 * 12), ciphertext.split_at_mut(K * 4 * 10));
        let (mut y, mut sum, mut factor): ([Poly; K], Poly, Poly) = ([[ZERO; 256]; K], [ZERO; 256], [ZERO; 256]);
        for (j, y) in y.iter_mut().enumerate() {
            add_noise(y, coins, j, groups);
            ntt(y);
        }
        for (i, u) in u.chunks_mut(4 * 10).enumerate() {
            for (j, y) in y.iter().enumerate() {
                matrix_entry(rho, j, i, groups, &mut factor);
                add_product(&mut sum, &factor, y);
            }
            inverse_ntt(&mut sum);
            add_noise(&mut sum, coins, K + i, groups);
            compress::<10>(&sum, u);
            sum.fill(ZERO);
        }
        let mut invalid = ZERO;
        for (t, y) in t.chunks(4 * 12).zip(&y) {
            decode::<12>(t, &mut factor);
            invalid = or(invalid, unreduced_lanes(&factor));
            add_product(&mut sum, &factor, y);
        }
        inverse_ntt(&mut sum);
        add_noise(&mut sum, coins, 2 * K, groups);
        decode::<1>(message, &mut factor);
        add_message(&mut sum, &factor);
        compress::<4>(&sum, v);
        invalid
    }
}
