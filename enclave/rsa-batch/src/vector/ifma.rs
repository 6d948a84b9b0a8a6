//! Eight lanes, with limbs of 52 bits. IFMA multiplies the low 52 bits of two lanes, and adds the low or the high 52 bits of
//! the product to a third.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_madd52hi_epu64 as add_high,
    _mm512_madd52lo_epu64 as add_low, _mm512_set1_epi64 as splat, _mm512_srli_epi64 as shift_right,
};

const BITS: u32 = 52;

super::define_vector!(Ifma(__m512i), BITS, "avx512ifma");

/// A limb of the sum gathers at most 4 `N` terms of 52 bits and one carry, so it cannot overflow.
#[target_feature(enable = "avx512ifma")]
fn multiply<const N: usize>(
    a: &[Ifma; N],
    b: Option<&[Ifma; N]>,
    m: &[Ifma; N],
    minus_inverse: Ifma,
) -> [Ifma; N] {
    let mut sum = [splat(0); N];
    for &Ifma(b) in b.unwrap_or(a) {
        // Adds a b + q m, where q makes the lowest limb zero, and drops that limb.
        let lowest = add_low(sum[0], a[0].0, b);
        let q = add_low(splat(0), lowest, minus_inverse.0);
        for at in 0..N - 1 {
            let with_b = add_high(add_low(sum[at + 1], a[at + 1].0, b), a[at].0, b);
            sum[at] = add_high(add_low(with_b, m[at + 1].0, q), m[at].0, q);
        }
        sum[N - 1] = add_high(add_high(splat(0), a[N - 1].0, b), m[N - 1].0, q);
        sum[0] = add(sum[0], shift_right::<BITS>(add_low(lowest, m[0].0, q)));
    }
    let (mut result, mut carry) = ([Ifma(splat(0)); N], splat(0));
    for (limb, sum) in result.iter_mut().zip(sum) {
        let sum = add(sum, carry);
        (limb.0, carry) = (and(sum, splat((1 << BITS) - 1)), shift_right::<BITS>(sum));
    }
    result
}
