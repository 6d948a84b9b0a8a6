//! Four lanes, with limbs of 28 bits. AVX2 multiplies the low 32 bits of two lanes, and gives all 64 of the product.
//!
//! Products are summed in *columns*, of which column `c` has the weight of limb `c`. One gathers at most 2 `N` terms of
//! 56 bits and one carry, so it cannot overflow with fewer than 128 limbs.

use std::arch::x86_64::{
    __m256i, _mm256_add_epi64 as add, _mm256_and_si256 as and, _mm256_mul_epu32 as times,
    _mm256_set1_epi64x as splat, _mm256_srli_epi64 as shift_right,
};

const BITS: i32 = 28;
/// So many limbs of one factor, and as many columns, fit in the registers.
const BLOCK: usize = 6;

super::define_vector!(Avx2(__m256i), BITS, "avx2");

#[target_feature(enable = "avx2")]
fn multiply<const N: usize>(
    a: &[Avx2; N],
    b: Option<&[Avx2; N]>,
    m: &[Avx2; N],
    minus_inverse: Avx2,
) -> [Avx2; N] {
    let (mut columns, in_blocks) = (
        [[splat(0); N]; 2],
        const {
            assert!(N < 128);
            N - N % BLOCK
        },
    );
    let columns = columns.as_flattened_mut();
    (0..in_blocks).step_by(BLOCK).for_each(|at| add_products::<BLOCK, N>(columns, at, a, b));
    (in_blocks..N).for_each(|at| add_products::<1, N>(columns, at, a, b));
    (0..in_blocks).step_by(BLOCK).for_each(|at| clear::<BLOCK, N>(&mut columns[at..], m, minus_inverse));
    (in_blocks..N).for_each(|at| clear::<1, N>(&mut columns[at..], m, minus_inverse));
    let (mut result, mut carry) = ([Avx2(splat(0)); N], splat(0));
    for (limb, column) in result.iter_mut().zip(&columns[N..]) {
        let sum = add(*column, carry);
        (limb.0, carry) = (and(sum, splat((1 << BITS) - 1)), shift_right::<BITS>(sum));
    }
    result
}

/// Adds the products with `K` limbs of `a`, from `at` on. A square takes each pair of limbs once, and doubles it.
#[inline]
#[target_feature(enable = "avx2")]
fn add_products<const K: usize, const N: usize>(
    columns: &mut [__m256i],
    at: usize,
    a: &[Avx2; N],
    b: Option<&[Avx2; N]>,
) {
    let mut block = a[at..].first_chunk::<K>().expect("it is in range").map(|limb| limb.0);
    if let Some(b) = b {
        return add_block(&mut columns[at..], block, b);
    }
    let (limbs, own) = (block, &mut columns[2 * at..][..2 * K]);
    for i in 0..K {
        block[i] = add(limbs[i], limbs[i]);
        own[2 * i] = add(own[2 * i], times(limbs[i], limbs[i]));
        (i + 1..K).for_each(|j| own[i + j] = add(own[i + j], times(block[i], limbs[j])));
    }
    add_block(&mut columns[2 * at + K..], block, &a[at + K..]);
}

/// Adds the multiple of `m` that makes the first `K` columns zero, and carries out of them.
#[inline]
#[target_feature(enable = "avx2")]
fn clear<const K: usize, const N: usize>(columns: &mut [__m256i], m: &[Avx2; N], minus_inverse: Avx2) {
    let (mut q, own) = ([splat(0); K], &mut columns[..2 * K]);
    for i in 0..K {
        q[i] = and(times(own[i], minus_inverse.0), splat((1 << BITS) - 1));
        (0..K).for_each(|j| own[i + j] = add(own[i + j], times(q[i], m[j].0)));
        own[i + 1] = add(own[i + 1], shift_right::<BITS>(own[i]));
    }
    add_block(&mut columns[K..], q, &m[K..]);
}

/// Adds `block` times `limbs`. Each column is read and written once, since the unfinished ones stay in registers.
#[inline]
#[target_feature(enable = "avx2")]
fn add_block<const K: usize>(columns: &mut [__m256i], block: [__m256i; K], limbs: &[Avx2]) {
    let ((finished, rest), mut unfinished) = (columns.split_at_mut(limbs.len()), [splat(0); K]);
    for (column, limb) in finished.iter_mut().zip(limbs) {
        *column = add(*column, add(unfinished[0], times(block[0], limb.0)));
        (1..K).for_each(|k| unfinished[k - 1] = add(unfinished[k], times(block[k], limb.0)));
    }
    rest[..K - 1].iter_mut().zip(unfinished).for_each(|(column, sum)| *column = add(*column, sum));
}
