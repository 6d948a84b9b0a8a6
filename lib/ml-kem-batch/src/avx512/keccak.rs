//! SHA-3 and SHAKE (FIPS 202) of eight inputs of one length at once.

use std::arch::x86_64::{
    _mm512_rol_epi64 as rotate, _mm512_set1_epi64 as splat, _mm512_ternarylogic_epi64 as logic,
    _mm512_xor_si512 as xor,
};

use super::layout::{Vector, Word, ZERO};

pub(super) const SHA3_256: Function = Function { rate: 17, padding: 0x06 };
pub(super) const SHA3_512: Function = Function { rate: 9, padding: 0x06 };
pub(super) const SHAKE128: Function = Function { rate: 21, padding: 0x1f };
pub(super) const SHAKE256: Function = Function { rate: 17, padding: 0x1f };

/// The truth tables of `a ^ b ^ c` and of `a ^ !b & c`.
const PARITY: i32 = 0x96;
const CHI: i32 = 0xd2;

/// Algorithms 5 and 6.
const ROUND_CONSTANTS: [u64; 24] = {
    let (mut constants, mut register, mut t) = ([0; 24], 1u64, 0);
    while t < 24 * 7 {
        constants[t / 7] |= (register & 1) << ((1 << (t % 7)) - 1);
        register = ((register << 1) ^ ((register >> 7) * 0x71)) & 0xff;
        t += 1;
    }
    constants
};

/// Algorithm 2.
const ROTATIONS: [i32; 25] = {
    let (mut rotations, mut x, mut y, mut t) = ([0; 25], 1, 0, 0);
    while t < 24 {
        rotations[x + 5 * y] = (t + 1) * (t + 2) / 2 % 64;
        (x, y, t) = (y, (2 * x + 3 * y) % 5, t + 1);
    }
    rotations
};

pub(super) type State = [Vector; 25];

#[derive(Clone, Copy)]
pub(super) struct Function {
    /// In words.
    pub rate: usize,
    /// The first byte after the input.
    padding: u8,
}

/// Repeats `$body` with the constant `$name` set to each number, since a rotation's amount must be a constant.
macro_rules! unrolled {
    ($name:ident in $($number:literal)* => $body:expr) => {
        $({
            const $name: usize = $number;
            $body;
        })*
    };
}

vectorised! {
    /// The first `WORDS` of the output, which must fit in one block, for each of the first `groups`.
    #[inline]
    pub(super) fn hash<const WORDS: usize>(
        function: Function,
        input: &[Word],
        suffix: &[u8],
        groups: usize,
    ) -> [Word; WORDS] {
        let mut output = [[ZERO; 4]; WORDS];
        for group in 0..groups {
            for (word, vector) in output.iter_mut().zip(absorb(function, input, suffix, group)) {
                word[group] = vector;
            }
        }
        output
    }

    /// The state after one group's `input` and then `suffix`, which all share, and which is shorter than a word.
    #[inline]
    pub(super) fn absorb(function: Function, input: &[Word], suffix: &[u8], group: usize) -> State {
        let (mut state, mut at) = ([ZERO; 25], 0);
        for word in input {
            state[at] = xor(state[at], word[group]);
            at += 1;
            if at == function.rate {
                permute(&mut state);
                at = 0;
            }
        }
        let last = suffix.iter().rfold(i64::from(function.padding), |word, byte| word << 8 | i64::from(*byte));
        state[at] = xor(state[at], splat(last));
        state[function.rate - 1] = xor(state[function.rate - 1], splat(i64::MIN));
        permute(&mut state);
        state
    }

    /// Keccak-f\[1600\]. Word `x + 5y` is the standard's lane `(x, y)`.
    pub(super) fn permute(state: &mut State) {
        let mut a = *state;
        for constant in ROUND_CONSTANTS {
            let (mut parities, mut rotated, mut b) = ([ZERO; 5], [ZERO; 5], a);
            for x in 0..5 {
                parities[x] = logic::<PARITY>(logic::<PARITY>(a[x], a[x + 5], a[x + 10]), a[x + 15], a[x + 20]);
                rotated[x] = rotate::<1>(parities[x]);
            }
            // θ, ρ and π.
            unrolled!(AT in 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 => {
                let (x, y) = (AT % 5, AT / 5);
                let mixed = logic::<PARITY>(a[AT], parities[(x + 4) % 5], rotated[(x + 1) % 5]);
                b[y + 5 * ((2 * x + 3 * y) % 5)] = rotate::<{ ROTATIONS[AT] }>(mixed);
            });
            for row in [0, 5, 10, 15, 20] {
                for x in 0..5 {
                    a[row + x] = logic::<CHI>(b[row + x], b[row + (x + 1) % 5], b[row + (x + 2) % 5]);
                }
            }
            a[0] = xor(a[0], splat(constant as i64));
        }
        *state = a;
    }
}
