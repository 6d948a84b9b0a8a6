//! What `lanes` needs of vectors of 512 bits.

use std::arch::x86_64::{
    __m512i as Vector, _mm512_add_epi16 as add, _mm512_and_si512 as and, _mm512_andnot_si512 as and_not,
    _mm512_cmplt_epi16_mask, _mm512_maskz_compress_epi16, _mm512_min_epu16 as min_unsigned,
    _mm512_mulhi_epi16 as high, _mm512_mulhi_epu16 as high_unsigned, _mm512_mullo_epi16 as low,
    _mm512_or_si512 as or, _mm512_permutexvar_epi8, _mm512_set1_epi16 as splat, _mm512_set1_epi32,
    _mm512_set1_epi64 as splat_64, _mm512_shuffle_i64x2, _mm512_sll_epi16 as left,
    _mm512_sllv_epi64 as left_64, _mm512_srai_epi16 as right_signed, _mm512_srl_epi16 as right,
    _mm512_srlv_epi16, _mm512_srlv_epi64 as right_64, _mm512_sub_epi16 as subtract,
    _mm512_unpackhi_epi64 as odd_64, _mm512_unpacklo_epi64 as even_64, _mm512_xor_si512 as xor,
};

/// Compiles each function for the features that [`is_available`] looks for.
macro_rules! vectorised {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,popcnt")] $function)*
    };
}

#[allow(clippy::duplicate_mod, reason = "it is compiled once for each kind of vector")]
#[path = "lanes/mod.rs"]
pub(super) mod lanes;

/// How many 64-bit lanes a vector has.
const GROUP: usize = 8;

/// The two bytes that hold each of 32 numbers of twelve bits.
const PAIRS: Vector = {
    let (mut places, mut at) = ([0; 64], 0);
    while at < 64 {
        places[at] = (at / 2 * 3 / 2 + at % 2) as u8;
        at += 1;
    }
    lanes::from_bytes(places)
};

/// A block holds three and a half vectors of candidates: where each begins, and its lanes.
const PARTS: [(usize, u32); 4] = [(0, u32::MAX), (48, u32::MAX), (96, u32::MAX), (144, 0xffff)];

fn is_available() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("popcnt")
}

vectorised! {
    /// Of eight rows of eight 64-bit numbers.
    #[inline]
    fn transpose(rows: [Vector; GROUP]) -> [Vector; GROUP] {
        let mut next = rows;
        for pair in 0..4 {
            next[pair] = even_64(rows[2 * pair], rows[2 * pair + 1]);
            next[pair + 4] = odd_64(rows[2 * pair], rows[2 * pair + 1]);
        }
        for _ in 0..2 {
            let rows = next;
            for pair in 0..4 {
                next[pair] = _mm512_shuffle_i64x2::<0b10_00_10_00>(rows[2 * pair], rows[2 * pair + 1]);
                next[pair + 4] = _mm512_shuffle_i64x2::<0b11_01_11_01>(rows[2 * pair], rows[2 * pair + 1]);
            }
        }
        next
    }

    /// Adds to the `count` numbers in `kept` those of the block's 112 candidates that are below q, up to 256 in all.
    #[inline]
    fn accept(block: &lanes::Block, kept: &mut lanes::Kept, mut count: usize) -> usize {
        for (start, places) in PARTS {
            let bytes = lanes::from_bytes(*block[start..].first_chunk().expect("there is room"));
            let pairs = _mm512_permutexvar_epi8(PAIRS, bytes);
            let candidates = and(_mm512_srlv_epi16(pairs, _mm512_set1_epi32(4 << 16)), splat(0xfff));
            let accepted = _mm512_cmplt_epi16_mask(candidates, splat(lanes::Q)) & places;
            let packed = _mm512_maskz_compress_epi16(accepted, candidates);
            kept[2 * count..][..64].copy_from_slice(&lanes::to_bytes(packed));
            count += accepted.count_ones() as usize;
        }
        count.min(256)
    }
}
