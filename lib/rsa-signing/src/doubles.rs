//! Montgomery arithmetic on four numbers of 1,024 bits at once, with AVX2's fused multiply-add of doubles.
//!
//! A number is 22 limbs, each a whole number of either sign, and limb `i` weighs U^`i`, where U is 2^47. R is U^22. A limb
//! is at most U/2 + 2^6 in size. Nothing is approximate: the only operations that round are those that add to [`ROUNDER`],
//! and their error is then recovered exactly.
//!
//! No branch and no address depends on a number. Every double is a whole number below 2^101 in size, or 1/U, so none is
//! subnormal, infinite or NaN, which are the values that processors take longer over. See `journal/rsa-in-doubles.md`.

#![allow(unsafe_code)]

#[cfg(test)]
mod tests;

use std::{
    arch::x86_64::{
        __m256d, _mm256_add_pd as add, _mm256_fmadd_pd as multiply_add, _mm256_fmsub_pd as multiply_subtract,
        _mm256_mul_pd as scale, _mm256_set1_pd as splat, _mm256_sub_pd as subtract,
    },
    array::from_fn,
    mem::transmute,
};

use rsa_batch::{Avx2, Moduli, Vector};

use crate::{
    Half,
    powers::{Powers, power_by},
};

const BITS: usize = 47;
const LIMBS: usize = 22;
/// How many limbs the same number has as [`Avx2`]'s integers. Their R is four times ours.
const INTEGER_LIMBS: usize = 37;
const U: f64 = (1u64 << BITS) as f64;
/// Doubles near this are U apart. So adding it to less than 2^51 U rounds to a multiple of U.
const ROUNDER: f64 = (3u64 << 51) as f64 * U;
/// So many columns' sums fit in the registers.
const BLOCK: usize = 6;

type Limbs = [__m256d; LIMBS];
type Block = [__m256d; BLOCK];
type Integers = [Avx2; INTEGER_LIMBS];

/// A modulus m for each lane. There is one only if the processor has the instructions.
pub(crate) struct Doubles {
    m: Limbs,
    /// -1/m, modulo R.
    minus_inverse: Limbs,
}

impl Powers<Avx2, INTEGER_LIMBS> for Doubles {
    fn new(primes: &[&Half; 2]) -> Option<Self> {
        let is_available = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
        // SAFETY: the processor has the features that this function is compiled for.
        is_available.then(|| unsafe { Self::of(&Moduli::load(primes)) })
    }

    fn power(
        &self,
        primes: &Moduli<Avx2, INTEGER_LIMBS>,
        base_r: &Integers,
        exponents: &[Half; 2],
    ) -> Integers {
        // SAFETY: `new` has found them.
        unsafe { self.raise(&primes.times(&Moduli::load(&[&[1]]), &primes.r_squared), base_r, exponents) }
    }
}

/// Repeats `$body` with the constant `$name` set to each number: a loop that is sure to be unrolled.
macro_rules! unrolled {
    ($name:ident in $($number:literal)* => $body:expr) => {
        $({
            const $name: usize = $number;
            $body;
        })*
    };
}

impl Doubles {
    /// `m` must be odd, and below 2^1024.
    #[target_feature(enable = "avx2,fma")]
    fn of(m: &Integers) -> Self {
        let (m, mut minus_inverse) = (from_integers(m), [splat(0.0); LIMBS]);
        minus_inverse[0] = splat(1.0);
        let mut half = Room::new().half;
        // Each step of Newton's doubles the number of bits that are right.
        for _ in 0..=(LIMBS * BITS).ilog2() {
            let mut factor = lower_product(&m, &minus_inverse, &mut half);
            factor[0] = add(factor[0], splat(2.0));
            minus_inverse = lower_product(&minus_inverse, &factor, &mut half);
        }
        Self { m, minus_inverse }
    }

    /// All three numbers are in the integers' Montgomery form, and below 8m.
    #[target_feature(enable = "avx2,fma")]
    fn raise(&self, one_r: &Integers, base_r: &Integers, exponents: &[Half; 2]) -> Integers {
        let quarter_of_r = from_fn(|at| splat(if at == LIMBS - 1 { U / 4.0 } else { 0.0 }));
        let mut room = Room::new();
        let [one, base] =
            [one_r, base_r].map(|x| bits(self.times(&from_integers(x), Some(&quarter_of_r), &mut room)));
        let times = |a: &_, b: Option<&_>| bits(self.times(doubles(a), b.map(doubles), &mut room));
        let power = power_by(times, &one, &base, exponents);
        // It is within m of zero, so adding m makes it positive.
        to_integers(&from_fn(|at| scale(add(doubles(&power)[at], self.m[at]), splat(4.0))))
    }

    /// ab/R modulo m. With no `b`, it squares `a`. The result is within ab/R and a little over m/2 of zero, and so within m
    /// if both factors are within 16m.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn times(&self, a: &Limbs, b: Option<&Limbs>, room: &mut Room) -> Limbs {
        if let Some(b) = b {
            columns::<false>(a, b, -2, &mut room.product);
        } else {
            room.twice.iter_mut().zip(a).for_each(|(twice, limb)| *twice = add(*limb, *limb));
            columns::<true>(a, &room.twice, -2, &mut room.product);
        }
        self.reduce(room)
    }

    /// Adds the multiple qm that makes the product divisible by R, and divides. The whole of q is found at once, so no
    /// multiplication waits for the one before.
    ///
    /// The lower half of the sum need not be computed. Its last column is within 2^6 of a multiple of U, since the
    /// columns below add no more than that to it, and so rounding it gives exactly what the lower half carries.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    fn reduce(&self, Room { product, half, .. }: &mut Room) -> Limbs {
        let product = &product.as_flattened()[2..];
        let q = lower_product(&carry(splat(0.0), |at| product[at]), &self.minus_inverse, half);
        // Column 20 is there only for what it carries.
        columns::<false>(&q, &self.m, 20, half);
        let sum = |at: usize| add(product[at], half.as_flattened()[at - 20]);
        carry(sum(LIMBS - 1), |at| sum(LIMBS + at))
    }
}

/// What a multiplication works in. To clear it for each would take an eighth longer.
struct Room {
    /// The columns from -2 on, so that a block ends with the lower half.
    product: [Block; 8],
    half: [Block; 4],
    twice: [__m256d; LIMBS + BLOCK],
}

impl Room {
    #[target_feature(enable = "avx2,fma")]
    fn new() -> Self {
        let zero = splat(0.0);
        Self { product: [[zero; _]; _], half: [[zero; _]; _], twice: [zero; _] }
    }
}

/// ab modulo R.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn lower_product(a: &Limbs, b: &Limbs, room: &mut [Block; 4]) -> Limbs {
    columns::<false>(a, b, -2, room);
    carry(splat(0.0), |at| room.as_flattened()[2 + at])
}

/// Fills `blocks` with the columns of ab, from `first` on. The first lacks what the one below would carry. For a square,
/// `first` is even, and `b` is twice `a` with a block of zeros on top.
///
/// It is loops, and is never inlined, so that all of a power's code stays in the processor's cache of instructions.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn columns<const IS_SQUARE: bool>(a: &Limbs, b: &[__m256d], first: isize, blocks: &mut [Block]) {
    const TOP: isize = LIMBS as isize - 1;
    assert!(b.len() >= LIMBS);
    let mut carried = splat(0.0);
    for (block, at) in blocks.iter_mut().zip((first..).step_by(BLOCK)) {
        let mut sums = Sums { high: [splat(ROUNDER); BLOCK], low: [splat(0.0); BLOCK] };
        // Limb i of `a` meets limb `at` + k - i of `b` in column k. A square takes only the pairs in which that is higher.
        let rows = &a[..if IS_SQUARE { at / 2 } else { at + 1 }.clamp(0, TOP + 1) as usize];
        // First the rows that run off the top of `b` within the block, then the whole ones, then those that begin in it.
        if at >= TOP - 4 {
            unrolled!(T in 0 1 2 3 4 => if let Some(limb) = rows.get((at - TOP + T as isize) as usize) {
                sums.gain::<0>(*limb, &b[LIMBS - 1 - T..LIMBS]);
            });
        }
        let whole = rows.get((at - TOP + 5).max(0) as usize..).unwrap_or_default();
        if !whole.is_empty() {
            let others = &b[at as usize + 1 - rows.len()..][..whole.len() + BLOCK - 1];
            for (limb, others) in whole.iter().rev().zip(others.windows(BLOCK)) {
                sums.gain::<0>(*limb, others);
            }
        }
        if IS_SQUARE {
            unrolled!(T in 0 1 2 => {
                let i = (at / 2 + T as isize) as usize;
                if let Some(limb) = a.get(i) {
                    sums.gain::<{ 2 * T }>(*limb, &[*limb]);
                    sums.gain::<{ 2 * T + 1 }>(*limb, &b[i + 1..][..BLOCK - 2 * T - 1]);
                }
            });
        } else if at < TOP {
            unrolled!(T in 1 2 3 4 5 => if let Some(limb) = a.get((at + T as isize) as usize) {
                sums.gain::<T>(*limb, &b[..BLOCK - T]);
            });
        }
        unrolled!(K in 0 1 2 3 4 5 => {
            block[K] = add(sums.low[K], carried);
            carried = multiply_subtract(sums.high[K], splat(1.0 / U), splat(ROUNDER / U));
        });
    }
}

/// Sums of products of limbs. Each column is `high - ROUNDER`, a multiple of U that it carries to the next, plus `low`.
///
/// It has at most 22 products of at most 1.01 U^2/4, or 11 of twice that. So `high` stays within 2^50 U of its rounder.
/// Each product adds at most U/2 to `low`, and so a column with what is carried to it is less than 17U.
struct Sums {
    high: Block,
    low: Block,
}

impl Sums {
    /// Adds `a` times each of `b` to the columns from `FIRST` on: the high part takes what it can, and the low part what
    /// was rounded away.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn gain<const FIRST: usize>(&mut self, a: __m256d, b: &[__m256d]) {
        unrolled!(K in 0 1 2 3 4 5 => if let Some(b) = b.get(K.wrapping_sub(FIRST)) {
            let high = multiply_add(a, load(b), self.high[K]);
            self.low[K] = add(self.low[K], multiply_add(a, load(b), subtract(self.high[K], high)));
            self.high[K] = high;
        });
    }
}

/// Turns each `column`, and the one `below` the first, which are less than 64U in size, into limbs. What the last
/// carries is dropped. Rounding leaves at most U/2, to which the column below adds at most 2^6.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn carry(below: __m256d, column: impl Fn(usize) -> __m256d) -> Limbs {
    let round = |column| subtract(add(column, splat(ROUNDER)), splat(ROUNDER));
    let (mut limbs, mut carried) = ([splat(0.0); LIMBS], round(below));
    for (at, limb) in limbs.iter_mut().enumerate() {
        let (column, high) = (column(at), round(column(at)));
        (*limb, carried) = (multiply_add(carried, splat(1.0 / U), subtract(column, high)), high);
    }
    limbs
}

/// `x` must be below R/4.
#[target_feature(enable = "avx2,fma")]
fn from_integers(x: &Integers) -> Limbs {
    let lanes: [[i64; LIMBS]; 4] =
        from_fn(|lane| regroup(x.map(|it| it.lane(lane).cast_signed()), Avx2::BITS, BITS));
    // SAFETY: the types have the same size, and any bits are a valid vector.
    carry(splat(0.0), |at| unsafe { transmute::<[f64; 4], __m256d>(lanes.map(|limbs| limbs[at] as f64)) })
}

/// `x` must be positive, and each of its limbs below 2^51 in size.
fn to_integers(x: &Limbs) -> Integers {
    // SAFETY: the types have the same size, and any bits are valid doubles.
    let x = unsafe { transmute::<&Limbs, &[[f64; 4]; LIMBS]>(x) };
    // Doubles that are one apart have bits that are one apart. A cast would compare the value with its range.
    let whole =
        |limb: f64| (limb + ROUNDER / U).to_bits().wrapping_sub((ROUNDER / U).to_bits()).cast_signed();
    let lanes: [[i64; INTEGER_LIMBS]; 4] =
        from_fn(|lane| regroup(x.map(|it| whole(it[lane])), BITS, Avx2::BITS));
    from_fn(|at| Avx2::from_fn(|lane| lanes[lane][at].cast_unsigned()))
}

/// As the table of powers holds them.
fn bits(x: Limbs) -> [Avx2; LIMBS] {
    // SAFETY: the types have the same size, and any bits are valid in both.
    unsafe { transmute(x) }
}

fn doubles(x: &[Avx2; LIMBS]) -> &Limbs {
    // SAFETY: likewise, and they have the same alignment.
    unsafe { transmute(x) }
}

/// The same number, from limbs of either sign that are `from` bits apart, in limbs of `to` bits.
fn regroup<const FROM: usize, const TO: usize>(limbs: [i64; FROM], from: usize, to: usize) -> [i64; TO] {
    let (mut limbs, mut pending, mut bits) = (limbs.into_iter(), 0i128, 0);
    from_fn(|_| {
        while bits < to {
            pending = pending.wrapping_add(i128::from(limbs.next().unwrap_or(0)) << bits);
            bits += from;
        }
        let limb = pending as i64 & ((1 << to) - 1);
        (pending, bits) = (pending >> to, bits - to);
        limb
    })
}

/// Reads `limb` from memory every time. Otherwise the compiler keeps it in a register, and spills a column.
#[inline]
fn load(limb: &__m256d) -> __m256d {
    // SAFETY: a reference is valid and aligned.
    unsafe { std::ptr::read_volatile(limb) }
}
