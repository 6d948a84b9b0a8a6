//! Arithmetic modulo p = 2^255 - 19 on four numbers at once, in ten limbs of 25.5 bits, with AVX2's integers.

use std::{
    arch::x86_64::{
        __m256i, _mm256_add_epi64 as add, _mm256_and_si256 as and, _mm256_blendv_epi8, _mm256_cmpgt_epi64,
        _mm256_mul_epu32 as mul, _mm256_set1_epi64x as splat, _mm256_setr_epi64x,
        _mm256_slli_epi64 as shift_left, _mm256_sllv_epi64, _mm256_srli_epi64 as shift_right,
        _mm256_sub_epi64 as subtract,
    },
    array::from_fn,
    hint::black_box,
    mem::transmute,
};

use zeroize::Zeroize;

use super::{Vectors, curve};

pub(super) const VECTORS: Vectors = Vectors {
    name: "AVX2 integers",
    available: || is_x86_feature_detected!("avx2"),
    multiply,
    lanes: LANES,
    makes_public_keys: false,
};

curve::define_multiply!("avx2");

const LANES: usize = 4;
const START: [usize; 11] = [0, 26, 51, 77, 102, 128, 153, 179, 204, 230, 255];

type Limbs = [__m256i; 10];

/// Limbs of up to 3.01 times their width's range, so that 19 times one fits 32 bits.
#[derive(Clone, Copy)]
struct Factor(Limbs);

/// Limbs of up to 1.01 times their width's range.
#[derive(Clone, Copy)]
struct Product(Limbs);

#[derive(Clone, Copy)]
struct Choice(__m256i);

macro_rules! each_limb {
    ($i:ident => $body:expr) => {
        each_limb!($i in [0 1 2 3 4 5 6 7 8 9] => $body)
    };
    ($i:ident in [$($n:literal)*] => $body:expr) => {
        [$({ let $i: usize = $n; $body }),*]
    };
}

/// Hides a value's origin, or the compiler turns 32-bit multiplications into 64-bit ones.
#[inline]
#[allow(unsafe_code)]
#[target_feature(enable = "avx2")]
fn opaque(mut x: __m256i) -> __m256i {
    // SAFETY: there is no instruction.
    unsafe { std::arch::asm!("/* {0} */", inout(ymm_reg) x, options(pure, nomem, nostack, preserves_flags)) };
    x
}

impl Factor {
    #[target_feature(enable = "avx2")]
    fn small(n: u32) -> Self {
        Self(Product::small(n).0)
    }

    #[allow(unsafe_code)]
    fn decode(numbers: &[[u8; 32]; LANES]) -> Self {
        let limb = |bytes: &[u8; 32], i: usize| {
            let first = (START[i] / 8).min(24);
            u64::from_le_bytes(from_fn(|at| bytes[first + at])) >> (START[i] - 8 * first) & mask(i) as u64
        };
        // SAFETY: the types have the same size, and any bits are a valid vector.
        Self(unsafe {
            transmute::<[[u64; LANES]; 10], Limbs>(from_fn(|i| from_fn(|lane| limb(&numbers[lane], i))))
        })
    }

    #[allow(unsafe_code)]
    fn encode(&self) -> [[u8; 32]; LANES] {
        // SAFETY: the types have the same size, and any bits are valid integers.
        let words: [[i64; LANES]; 10] = unsafe { transmute(self.0) };
        let ripple = |limbs: &mut [i64; 10], mut carry: i64| {
            for (i, limb) in limbs.iter_mut().enumerate() {
                let sum = *limb + carry;
                (*limb, carry) = (sum & mask(i), sum >> (START[i + 1] - START[i]));
            }
            carry
        };
        from_fn(|lane| {
            let mut limbs = words.map(|limb| limb[lane]);
            let top = ripple(&mut limbs, 0);
            let too_big = ripple(&mut limbs.clone(), 19 * top + 19);
            ripple(&mut limbs, 19 * (top + too_big));
            let mut halves = [0u128; 2];
            (0..10).for_each(|i| halves[i / 5] |= (limbs[i] as u128) << (START[i] % 128));
            from_fn(|at| halves[at / 16].to_le_bytes()[at % 16])
        })
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn times(&self, other: &Self) -> Product {
        let (a, b) = (&self.0, &other.0);
        let wrapped = each_limb!(j => opaque(mul(b[j], splat(19))));
        let mut columns = [splat(0); 10];
        each_limb!(i => each_limb!(k => {
            let first = if i % 2 == 1 && k % 2 == 0 { add(a[i], a[i]) } else { a[i] };
            columns[k] = opaque(add(columns[k], mul(first, load(if i <= k { &b[k - i] } else { &wrapped[k + 10 - i] }))));
        }));
        Product(carry(columns))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn square(&self) -> Product {
        let a = &self.0;
        let wrapped = each_limb!(j => opaque(mul(a[j], splat(19))));
        let mut columns = [splat(0); 10];
        each_limb!(i => each_limb!(j => if i <= j {
            let first = if i == j { a[i] } else { add(a[i], a[i]) };
            let first = if i % 2 == 1 && j % 2 == 1 { add(first, first) } else { first };
            let k = (i + j) % 10;
            columns[k] = opaque(add(columns[k], mul(first, load(if i + j < 10 { &a[j] } else { &wrapped[j] }))));
        }));
        Product(carry(columns))
    }
}

impl Product {
    #[target_feature(enable = "avx2")]
    fn small(n: u32) -> Self {
        Self(each_limb!(i => splat(if i == 0 { n.into() } else { 0 })))
    }

    fn carry(&self) -> Factor {
        Factor(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn plus(&self, other: &Self) -> Factor {
        Factor(each_limb!(i => opaque(add(self.0[i], other.0[i]))))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn minus(&self, other: &Self) -> Factor {
        Factor(each_limb!(i => {
            opaque(subtract(add(self.0[i], splat(2 * (mask(i) - if i == 0 { 18 } else { 0 }))), other.0[i]))
        }))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn plus_multiple(&self, n: u32, other: &Factor) -> Factor {
        Factor(carry(each_limb!(i => add(self.0[i], mul(other.0[i], splat(n.into()))))))
    }
}

impl Choice {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn from_bit(words: &[u64; LANES], bit: usize) -> Self {
        let [a, b, c, d] = words.map(u64::cast_signed);
        let signs = _mm256_sllv_epi64(_mm256_setr_epi64x(a, b, c, d), splat(63 - bit as i64));
        Self(black_box(_mm256_cmpgt_epi64(splat(0), signs)))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn pick(self, if_zero: &Factor, if_one: &Factor) -> Factor {
        Factor(each_limb!(i => _mm256_blendv_epi8(if_zero.0[i], if_one.0[i], self.0)))
    }
}

impl Zeroize for Factor {
    fn zeroize(&mut self) {
        self.0.zeroize();
    }
}

/// Two chains of carries, interleaved.
#[inline]
#[target_feature(enable = "avx2")]
fn carry(mut limbs: Limbs) -> Limbs {
    each_limb!(i in [0 4 1 5 2 6 3 7 4 8 9 0] => {
        let high = if i % 2 == 0 { shift_right::<26>(limbs[i]) } else { shift_right::<25>(limbs[i]) };
        limbs[i] = and(limbs[i], splat(mask(i)));
        let high = if i == 9 { add(opaque(add(high, add(high, high))), shift_left::<4>(high)) } else { high };
        limbs[(i + 1) % 10] = add(limbs[(i + 1) % 10], high);
    });
    each_limb!(i => opaque(limbs[i]))
}

#[inline]
#[allow(unsafe_code)]
fn load(limb: &__m256i) -> __m256i {
    // SAFETY: a reference is valid and aligned.
    unsafe { std::ptr::read_volatile(limb) }
}

const fn mask(i: usize) -> i64 {
    (1 << (START[i + 1] - START[i])) - 1
}
