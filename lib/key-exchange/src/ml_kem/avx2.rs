//! What `lanes` needs of vectors of 256 bits.

use std::arch::x86_64::{
    __m128i, __m256i as Vector, _mm_and_si128, _mm_blend_epi16, _mm_cmplt_epi16, _mm_movemask_epi8,
    _mm_packs_epi16, _mm_set1_epi16, _mm_shuffle_epi8, _mm_srli_epi16, _mm256_add_epi16 as add,
    _mm256_and_si256 as and, _mm256_andnot_si256 as and_not, _mm256_min_epu16 as min_unsigned,
    _mm256_mulhi_epi16 as high, _mm256_mulhi_epu16 as high_unsigned, _mm256_mullo_epi16 as low,
    _mm256_or_si256 as or, _mm256_permute2x128_si256, _mm256_set1_epi16 as splat,
    _mm256_set1_epi64x as splat_64, _mm256_sll_epi16 as left, _mm256_sllv_epi64 as left_64,
    _mm256_srai_epi16 as right_signed, _mm256_srl_epi16 as right, _mm256_srlv_epi64 as right_64,
    _mm256_sub_epi16 as subtract, _mm256_unpackhi_epi64 as odd_64, _mm256_unpacklo_epi64 as even_64,
    _mm256_xor_si256 as xor,
};

/// Compiles each function for the features that [`is_available`] looks for.
macro_rules! vectorised {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx2,popcnt")] $function)*
    };
}

#[allow(clippy::duplicate_mod, reason = "it is compiled once for each kind of vector")]
#[path = "lanes/mod.rs"]
pub(super) mod lanes;

/// How many 64-bit lanes a vector has.
const GROUP: usize = 4;

/// For each set of eight 16-bit lanes, the shuffle that moves those to the front.
static PACKINGS: [[u8; 16]; 256] = {
    let (mut packings, mut set) = ([[0; 16]; 256], 0);
    while set < 256 {
        let (mut rest, mut at) = (set, 0);
        while rest != 0 {
            packings[set][at] = 2 * rest.trailing_zeros() as u8;
            packings[set][at + 1] = packings[set][at] + 1;
            (rest, at) = (rest & (rest - 1), at + 2);
        }
        set += 1;
    }
    packings
};

fn is_available() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")
}

vectorised! {
    /// Of four rows of four 64-bit numbers.
    #[inline]
    fn transpose([a, b, c, d]: [Vector; GROUP]) -> [Vector; GROUP] {
        let (a, b, c, d) = (even_64(a, b), odd_64(a, b), even_64(c, d), odd_64(c, d));
        let (lower, upper) = (|x, y| _mm256_permute2x128_si256::<0x20>(x, y), |x, y| _mm256_permute2x128_si256::<0x31>(x, y));
        [lower(a, c), lower(b, d), upper(a, c), upper(b, d)]
    }

    /// Adds to the `count` numbers in `kept` those of the block's 112 candidates that are below q, up to 256 in all.
    #[inline]
    #[allow(unsafe_code)]
    fn accept(block: &lanes::Block, kept: &mut lanes::Kept, mut count: usize) -> usize {
        // SAFETY: the types have the same size, and any bits are a valid vector.
        let load = |bytes: [u8; 16]| unsafe { std::mem::transmute::<[u8; 16], __m128i>(bytes) };
        let pairs = load([0, 1, 1, 2, 3, 4, 4, 5, 6, 7, 7, 8, 9, 10, 10, 11]);
        for part in 0..14 {
            let pairs = _mm_shuffle_epi8(load(*block[12 * part..].first_chunk().expect("there is room")), pairs);
            let candidates = _mm_and_si128(_mm_blend_epi16::<0xaa>(pairs, _mm_srli_epi16::<4>(pairs)), _mm_set1_epi16(0xfff));
            let are_below = _mm_cmplt_epi16(candidates, _mm_set1_epi16(lanes::Q));
            let accepted = _mm_movemask_epi8(_mm_packs_epi16(are_below, are_below)) as u8;
            let packed = _mm_shuffle_epi8(candidates, load(PACKINGS[usize::from(accepted)]));
            // SAFETY: the types have the same size, and any bits are valid bytes.
            kept[2 * count..][..16].copy_from_slice(&unsafe { std::mem::transmute::<__m128i, [u8; 16]>(packed) });
            count += accepted.count_ones() as usize;
        }
        count.min(256)
    }
}
