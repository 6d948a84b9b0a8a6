//! Arithmetic modulo p = 2^255 - 19 on four numbers at once, with AVX2's fused multiply-add of doubles.
//!
//! A number is the plain sum of six doubles, its limbs. Limb `i` is a whole multiple, of either sign, of `UNIT[i]`.
//! Nothing is approximate: a double holds any multiple of a unit up to 2^53 units, and the only operations that
//! round are those that add a [`ROUNDER`], whose error is then recovered exactly.
//!
//! Two types hold the bounds that this needs: multiplying [`Factor`]s gives a [`Product`], and adding `Product`s
//! gives a `Factor`. Nothing else compiles, so each function's bounds can be checked by reading it alone.
//!
//! No branch and no address depends on a number's value. Every double is zero or between 2^-255 and 2^310 in size, so
//! none is subnormal, infinite or NaN, which are the values that processors take longer over.

#[cfg(test)]
mod tests;

use std::{
    arch::x86_64::{
        __m256d, _mm256_add_pd as add, _mm256_blendv_pd as blend, _mm256_castpd_ps, _mm256_castps_pd,
        _mm256_castsi256_pd, _mm256_fmadd_pd as multiply_add, _mm256_fmsub_pd as multiply_subtract,
        _mm256_mul_pd as scale, _mm256_permutevar8x32_ps, _mm256_set1_epi64x, _mm256_set1_pd as splat,
        _mm256_setr_epi64x, _mm256_sllv_epi64, _mm256_sub_pd as subtract,
    },
    array::from_fn,
    hint::black_box,
    mem::transmute,
};

use zeroize::Zeroize;

use super::{Vectors, base, curve};

pub(super) const VECTORS: Vectors = Vectors {
    name: "AVX2",
    available: || is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma"),
    multiply,
    lanes: LANES,
    fewest_peers: 3,
};

curve::define_multiply!("avx2,fma");
base::define_from_table!("avx2,fma");

const LANES: usize = 4;

/// The bit at which each limb starts: 42.5 i, rounded up. So `START[i] + START[j]` is at least `START[i + j]`.
const START: [usize; 7] = [0, 43, 85, 128, 170, 213, 255];

/// `UNIT[i]` is 2^`START[i]`.
const UNIT: [f64; 7] = powers_of_two(1.0);

/// Doubles near `ROUNDER[i]` are `UNIT[i]` apart. So adding it to less than 2^51 such units rounds to whole ones.
const ROUNDER: [f64; 7] = powers_of_two((3u64 << 51) as f64);

/// Multiplying a multiple of 2^255 by this leaves it the same modulo p.
const WRAP: f64 = 19.0 / UNIT[6];

type Limbs = [__m256d; 6];

/// Numbers whose limb `i` is at most 1.01 `UNIT[i + 1]` in size.
#[derive(Clone, Copy)]
struct Factor(Limbs);

/// Numbers whose limb `i` is at most 0.501 `UNIT[i + 1]` in size.
#[derive(Clone, Copy)]
struct Product(Limbs);

/// The sign bit of each lane.
#[derive(Clone, Copy)]
struct Choice(__m256d);

/// The array of `$body` for each limb: a loop that is sure to be unrolled.
macro_rules! each_limb {
    ($i:ident => $body:expr) => {
        each_limb!($i in [0 1 2 3 4 5] => $body)
    };
    ($i:ident in [$($n:literal)*] => $body:expr) => {
        [$({ let $i: usize = $n; $body }),*]
    };
}

impl Factor {
    /// `n` in every lane.
    #[target_feature(enable = "avx2,fma")]
    fn small(n: u32) -> Self {
        Self(Product::small(n).0)
    }

    /// Little-endian numbers, without their top bits.
    fn decode(numbers: &[[u8; 32]; LANES]) -> Self {
        let limb = |bytes: &[u8; 32], i: usize| {
            let first = (START[i] / 8).min(24);
            let word = u64::from_le_bytes(from_fn(|at| bytes[first + at]));
            (word >> (START[i] - 8 * first) & mask(i) as u64) as f64 * UNIT[i]
        };
        Self(from_doubles(from_fn(|i| from_fn(|lane| limb(&numbers[lane], i)))))
    }

    /// Each number in little-endian bytes, below p.
    fn encode(&self) -> [[u8; 32]; LANES] {
        let limbs = to_doubles(self.0);
        // Doubles that are one unit apart have bits that are one apart.
        let units = |limb: f64, i: usize| (limb + ROUNDER[i]).to_bits() as i64 - ROUNDER[i].to_bits() as i64;
        from_fn(|lane| {
            let [a, b, c, d, e, f] =
                canonical(from_fn(|i| units(limbs[i][lane], i))).map(|limb| limb as u128);
            let halves =
                [a | b << START[1] | c << START[2], d | e << (START[4] - 128) | f << (START[5] - 128)];
            from_fn(|at| halves[at / 16].to_le_bytes()[at % 16])
        })
    }

    /// For each lane, the one of the eight `numbers` that it `wants`. They are all read, and chosen among in registers.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn look_up(numbers: &[Self; 2], wants: &[u64; LANES]) -> Self {
        // A limb is moved as two halves.
        let [a, b, c, d] = wants.map(|lane| (lane << 1 | lane << 33 | 1 << 32).cast_signed());
        let halves = black_box(_mm256_setr_epi64x(a, b, c, d));
        let moved = |from: &Self| {
            Self(
                each_limb!(i => _mm256_castps_pd(_mm256_permutevar8x32_ps(_mm256_castpd_ps(from.0[i]), halves))),
            )
        };
        Choice::from_bit(wants, 2).pick(&moved(&numbers[0]), &moved(&numbers[1]))
    }

    /// Inlined, this is quicker on an idle core and slower on one that is shared with a second thread.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    fn times(&self, other: &Self) -> Product {
        let (a, b) = (&self.0, &other.0);
        let wrapped = each_limb!(j => scale(b[j], splat(WRAP)));
        let mut columns = Columns::new();
        each_limb!(i => each_limb!(k => {
            columns.gain(k, a[i], || load(if i <= k { &b[k - i] } else { &wrapped[k + 6 - i] }))
        }));
        columns.carry()
    }

    /// The same columns as [`times`](Self::times), from 21 products in place of 36.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn square(&self) -> Product {
        let a = &self.0;
        let wrapped = each_limb!(j => scale(a[j], splat(WRAP)));
        let mut columns = Columns::new();
        each_limb!(j in [5 4 3 2 1 0] => each_limb!(i => if i <= j {
            let first = if i == j { a[i] } else { add(a[i], a[i]) };
            columns.gain((i + j) % 6, first, || if i + j < 6 { a[j] } else { wrapped[j] });
        }));
        columns.carry()
    }
}

impl Product {
    /// `n` in every lane.
    #[target_feature(enable = "avx2,fma")]
    fn small(n: u32) -> Self {
        Self(each_limb!(i => splat(if i == 0 { n.into() } else { 0.0 })))
    }

    /// A product has been carried already.
    fn carry(&self) -> Factor {
        Factor(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn plus(&self, other: &Self) -> Factor {
        Factor(each_limb!(i => add(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn minus(&self, other: &Self) -> Factor {
        Factor(each_limb!(i => subtract(self.0[i], other.0[i])))
    }

    /// `self + n * other`, for `n` below 2^24. Each limb gains at most half of the next unit, and 2^29 of its own.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn plus_multiple(&self, n: u32, other: &Factor) -> Factor {
        let n = splat(n.into());
        let high = each_limb!(i => {
            subtract(multiply_add(other.0[i], n, splat(ROUNDER[i + 1])), splat(ROUNDER[i + 1]))
        });
        Factor(move_up(each_limb!(i => add(self.0[i], multiply_subtract(other.0[i], n, high[i]))), high))
    }
}

/// Sums of products of limbs. Column `k` is `high[k] - ROUNDER[k + 1]`, a multiple of `UNIT[k + 1]`, plus `low[k]`.
///
/// A product of limbs is at most 1.03 * 2^43 of those units, and a column has six, of which up to five are wrapped
/// and so 19 times as large. That is below 2^50 units, so `high[k]` stays near its rounder. Each product adds at
/// most half of such a unit to `low[k]`.
struct Columns {
    high: Limbs,
    low: Limbs,
}

impl Columns {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn new() -> Self {
        // Adding to minus zero changes nothing at all, so the compiler leaves it out.
        Self { high: each_limb!(k => splat(ROUNDER[k + 1])), low: [splat(-0.0); 6] }
    }

    /// Adds `a * b()` to column `k`: the high part takes what it can, and the low part what was rounded away.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn gain(&mut self, k: usize, a: __m256d, b: impl Fn() -> __m256d) {
        let high = multiply_add(a, b(), self.high[k]);
        self.low[k] = add(self.low[k], multiply_add(a, b(), subtract(self.high[k], high)));
        self.high[k] = high;
    }

    /// The last column has nothing wrapped, so each limb is below 2^51 of its units once the high parts have moved
    /// up. Rounding leaves at most half of the next unit, to which the limb below adds less than 2^14 units.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn carry(&self) -> Product {
        let limbs = move_up(self.low, each_limb!(k => subtract(self.high[k], splat(ROUNDER[k + 1]))));
        let high = each_limb!(k => subtract(add(limbs[k], splat(ROUNDER[k + 1])), splat(ROUNDER[k + 1])));
        Product(move_up(each_limb!(k => subtract(limbs[k], high[k])), high))
    }
}

impl Choice {
    /// Bit `bit` of each of `words`. It is hidden from the compiler, which might otherwise branch on it.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn from_bit(words: &[u64; LANES], bit: usize) -> Self {
        let [a, b, c, d] = words.map(u64::cast_signed);
        let signs = _mm256_sllv_epi64(_mm256_setr_epi64x(a, b, c, d), _mm256_set1_epi64x(63 - bit as i64));
        Self(_mm256_castsi256_pd(black_box(signs)))
    }

    /// Reads both, whichever it picks.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn pick(self, if_zero: &Factor, if_one: &Factor) -> Factor {
        Factor(each_limb!(i => blend(if_zero.0[i], if_one.0[i], self.0)))
    }
}

impl Zeroize for Factor {
    fn zeroize(&mut self) {
        self.0.zeroize();
    }
}

/// Adds each of `high`, a multiple of the next limb's unit, to that limb of `low`. The last wraps round.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn move_up(low: Limbs, high: Limbs) -> Limbs {
    each_limb!(i => if i == 0 { multiply_add(high[5], splat(WRAP), low[0]) } else { add(low[i], high[i - 1]) })
}

/// The limbs of the number below p, from those of a factor. Both are counted in their units.
fn canonical(mut limbs: [i64; 6]) -> [i64; 6] {
    // Carries from the bottom up, and returns the multiple of 2^255 that fell off the top.
    let ripple = |limbs: &mut [i64; 6], mut carry: i64| {
        for (i, limb) in limbs.iter_mut().enumerate() {
            let sum = *limb + carry;
            (*limb, carry) = (sum & mask(i), sum >> (START[i + 1] - START[i]));
        }
        carry
    };
    // With 2p added, the number is positive and below 2^257. So `top` is 0 to 3, and what is left is below 2p.
    let top = ripple(&mut limbs, -2 * 19) + 2;
    // At most one p has to go: exactly when adding 19 reaches 2^255. Subtracting p is adding 19 and dropping that bit.
    let too_big = ripple(&mut limbs.clone(), 19 * top + 19);
    ripple(&mut limbs, 19 * (top + too_big));
    limbs
}

/// As many ones as limb `i` has bits.
const fn mask(i: usize) -> i64 {
    (1 << (START[i + 1] - START[i])) - 1
}

/// `first` times 2 to the power of each of [`START`].
const fn powers_of_two(first: f64) -> [f64; 7] {
    let (mut powers, mut i) = ([first; 7], 0);
    while i < 6 {
        powers[i + 1] = powers[i] * (mask(i) + 1) as f64;
        i += 1;
    }
    powers
}

/// Reads `limb` from memory every time. Otherwise the compiler keeps it in a register, and spills a column.
#[inline]
#[allow(unsafe_code)]
fn load(limb: &__m256d) -> __m256d {
    // SAFETY: a reference is valid and aligned.
    unsafe { std::ptr::read_volatile(limb) }
}

#[allow(unsafe_code)]
fn from_doubles(doubles: [[f64; LANES]; 6]) -> Limbs {
    // SAFETY: the types have the same size, and any bits are a valid vector.
    unsafe { transmute(doubles) }
}

#[allow(unsafe_code)]
fn to_doubles(limbs: Limbs) -> [[f64; LANES]; 6] {
    // SAFETY: the types have the same size, and any bits are valid doubles.
    unsafe { transmute(limbs) }
}
