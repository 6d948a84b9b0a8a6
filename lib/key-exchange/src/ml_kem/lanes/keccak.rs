//! SHA-3 and SHAKE (FIPS 202) of one input in each 64-bit lane, all of one length.

use super::{
    super::{Vector, and_not, left_64, or, right_64, splat_64 as splat, xor},
    layout::{Word, ZERO},
};

pub(super) const SHA3_256: Function = Function { rate: 17, padding: 0x06 };
pub(super) const SHA3_512: Function = Function { rate: 9, padding: 0x06 };
pub(super) const SHAKE128: Function = Function { rate: 21, padding: 0x1f };
pub(super) const SHAKE256: Function = Function { rate: 17, padding: 0x1f };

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
const ROTATIONS: [i64; 25] = {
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

/// Repeats `$body` with `$name` set to each number: a loop that is sure to be unrolled.
macro_rules! unrolled {
    ($name:ident in $($number:literal)* => $body:expr) => {
        $({
            let $name: usize = $number;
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
        let mut other = [ZERO; 25];
        for [first, second] in ROUND_CONSTANTS.as_chunks().0 {
            round(state, &mut other, *first);
            round(&other, state, *second);
        }
    }

    /// Each row is finished before the next is begun, so that few vectors are in use at once.
    #[inline(never)]
    fn round(from: &State, to: &mut State, constant: u64) {
        let rotate = |x, bits: i64| or(left_64(x, splat(bits)), right_64(x, splat(64 - bits)));
        let (mut parities, mut theta, mut row) = ([ZERO; 5], [ZERO; 5], [ZERO; 5]);
        unrolled!(x in 0 1 2 3 4 => {
            parities[x] = xor(xor(xor(from[x], from[x + 5]), from[x + 10]), xor(from[x + 15], from[x + 20]));
        });
        unrolled!(x in 0 1 2 3 4 => theta[x] = xor(parities[(x + 4) % 5], rotate(parities[(x + 1) % 5], 1)));
        // Otherwise the compiler keeps the words that it has just read, and spills them.
        let from = std::hint::black_box(from);
        unrolled!(y in 0 1 2 3 4 => {
            // θ, ρ and π, and then χ.
            unrolled!(x in 0 1 2 3 4 => {
                let at = (x + 3 * y) % 5 + 5 * x;
                row[x] = rotate(xor(from[at], theta[at % 5]), ROTATIONS[at]);
            });
            unrolled!(x in 0 1 2 3 4 => to[x + 5 * y] = xor(row[x], and_not(row[(x + 1) % 5], row[(x + 2) % 5])));
        });
        to[0] = xor(to[0], splat(constant as i64));
    }
}
