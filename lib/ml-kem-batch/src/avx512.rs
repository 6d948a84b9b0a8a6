//! Encapsulation, as algorithms 14 and 17 of FIPS 203 have it, with one operation in each lane.
//!
//! Hashing has 64-bit lanes, so the operations fall into four *groups* of eight. Operation `8g + l` is 64-bit lane `l` of
//! vector `g` of a [`Word`], and 16-bit lane `4l + g` of a coefficient.

/// Compiles each function for the features that [`is_available`] looks for.
macro_rules! vectorised {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,popcnt")] $function)*
    };
}

mod keccak;
mod layout;
mod ring;
mod sample;

use std::array;

use self::{
    keccak::{SHA3_256, SHA3_512, hash},
    layout::{Word, ZERO, gather, scatter},
    ring::{Poly, add_message, add_product, compress, decode, inverse_ntt, ntt, unreduced_lanes},
    sample::{add_noise, matrix_entry},
};
use crate::{CIPHERTEXT_BYTES, Encapsulated, KEY_BYTES, Key};

/// The rank.
const K: usize = 3;

pub(crate) fn is_available() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("popcnt")
}

vectorised! {
    /// It is never inlined, so that its caller can wipe its stack.
    #[inline(never)]
    pub(crate) fn encapsulate(keys: &[&Key], messages: &[[u8; 32]], results: &mut Vec<Option<Encapsulated>>) {
        let groups = keys.len().div_ceil(8);
        let (mut key, mut seed) = ([[ZERO; 4]; KEY_BYTES / 8], [[ZERO; 4]; 8]);
        for group in 0..groups {
            // Spare lanes repeat the last operation.
            let places: [usize; 8] = array::from_fn(|lane| (8 * group + lane).min(keys.len() - 1));
            gather(places.map(|at| &keys[at][..]), &mut key, group);
            gather(places.map(|at| &messages[at][..]), &mut seed[..4], group);
        }
        seed[4..].copy_from_slice(&hash::<4>(SHA3_256, &key, &[], groups));
        let derived = hash::<8>(SHA3_512, &seed, &[], groups);
        let (shared, coins) = derived.split_at(4);
        let mut ciphertext = [[ZERO; 4]; CIPHERTEXT_BYTES / 8];
        let invalid = encrypt(&key, &seed[..4], coins, groups, &mut ciphertext);

        let (mut ciphertexts, mut secrets) = ([[0; CIPHERTEXT_BYTES]; 8], [[0; 32]; 8]);
        for (group, keys) in keys.chunks(8).enumerate() {
            scatter(|at| ciphertext[at][group], ciphertext.len(), &mut ciphertexts);
            scatter(|at| shared[at][group], shared.len(), &mut secrets);
            for lane in 0..keys.len() {
                let result = || Encapsulated { ciphertext: ciphertexts[lane], shared: secrets[lane].into() };
                results.push((invalid >> (4 * lane + group) & 1 == 0).then(result));
            }
        }
    }

    /// K-PKE.Encrypt. Returns the 16-bit lanes whose keys fail the modulus check.
    fn encrypt(key: &[Word], message: &[Word], coins: &[Word], groups: usize, ciphertext: &mut [Word]) -> u32 {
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
        let mut invalid = 0;
        for (t, y) in t.chunks(4 * 12).zip(&y) {
            decode::<12>(t, &mut factor);
            invalid |= unreduced_lanes(&factor);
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
