//! Multiples of the base point, with a scalar in each lane, from a table of points on edwards25519 (RFC 7748, section 4.1).
//!
//! A clamped scalar is 8 times a number of 63 hexadecimal digits. Digit `n` in place `i` contributes 8 `n` 16^`i`, which is
//! (2`n` - 15) + 15 times 4 16^`i`. So each place needs only the eight odd multiples up to 15, and their negatives, and the
//! sum of all the fifteens is where the sum starts. No digit is a special case. See `journal/public-keys-in-lanes.md`.

/// Defines `from_table` over what `define_multiply` needs, and `Factor::look_up`.
macro_rules! define_from_table {
    ($features:literal) => {
        /// The extended coordinates X, Y, Z and T of Hisil, Wong, Carter and Dawson (2008).
        #[derive(Clone, Copy)]
        struct Sum([Product; 4]);

        /// A point that is ready to be added: (y + x) / 2, (y - x) / 2 and dxy.
        type Term = [Factor; 3];

        struct Table {
            start: Sum,
            /// For each place, and each part of a term, that of the eight odd multiples, one in each lane.
            places: Vec<[[Factor; 8 / LANES]; 3]>,
        }

        /// The public key of each of at most `LANES` scalars, as a fraction.
        #[target_feature(enable = $features)]
        fn from_table(scalars: &[[u8; 32]]) -> [Factor; 2] {
            static TABLE: std::sync::OnceLock<Table> = std::sync::OnceLock::new();
            let Table { start, places } = TABLE.get_or_init(|| Table::new());
            let mut sum = *start;
            for (place, parts) in places.iter().enumerate() {
                let (mut digits, mut sizes) = ([0; LANES], [0; LANES]);
                for (lane, scalar) in scalars.iter().enumerate() {
                    digits[lane] = super::base::digit(scalar, place);
                    // 7 for the digits 0 and 15, down to 0 for 7 and 8.
                    sizes[lane] = (digits[lane] ^ (digits[lane] >> 3).wrapping_sub(1)) & 7;
                }
                sum = sum.plus_or_minus(&term_at(parts, &sizes), Choice::from_bit(&digits, 3));
            }
            let [_, y, z, _] = &sum.0;
            [z.plus(y), z.minus(y)]
        }

        #[inline]
        #[target_feature(enable = $features)]
        fn term_at([a, b, c]: &[[Factor; 8 / LANES]; 3], sizes: &[u64; LANES]) -> Term {
            [Factor::look_up(a, sizes), Factor::look_up(b, sizes), Factor::look_up(c, sizes)]
        }

        impl Sum {
            /// The formula holds for any two points, equal ones too. A point's negative has the opposite x.
            #[target_feature(enable = $features)]
            fn plus_or_minus(&self, [y_plus_x, y_minus_x, dxy]: &Term, is_plus: Choice) -> Self {
                let [x, y, z, t] = &self.0;
                let c = t.carry().times(dxy);
                let a = y.minus(x).times(&is_plus.pick(y_plus_x, y_minus_x));
                let b = y.plus(x).times(&is_plus.pick(y_minus_x, y_plus_x));
                let (less, more) = (z.minus(&c), z.plus(&c));
                let (f, g) = (is_plus.pick(&more, &less), is_plus.pick(&less, &more));
                let (e, h) = (b.minus(&a), b.plus(&a));
                Self([e.times(&f), g.times(&h), f.times(&g), e.times(&h)])
            }
        }

        impl Table {
            /// It takes a few milliseconds, and holds no secret.
            #[target_feature(enable = $features)]
            fn new() -> Self {
                let (one, plus) = (Factor::small(1), Choice::from_bit(&[1; LANES], 0));
                let ratio = |above: &Factor, below| above.times(&invert(&Factor::small(below)));
                let d = ratio(&Product::small(0).minus(&Product::small(A24)), A24 + 1).carry();
                let term = |Sum([x, y, z, t]): &Sum| {
                    let half_inverse = invert(&z.plus(z));
                    [y.plus(x), y.minus(x), t.plus(t).times(&d).carry()]
                        .map(|it| it.times(&half_inverse).carry())
                };
                let plus_times = |sum: Sum, term: Term, times| {
                    (0..times).fold(sum, |sum, _| sum.plus_or_minus(&term, plus))
                };

                let (x, y) = (Factor::decode(&[super::base::X; LANES]), ratio(&Factor::small(4), 5));
                let base = term(&Sum([x.times(&one), y, Product::small(1), x.times(&y.carry())]));
                let neutral = Sum([0, 1, 1, 0].map(|n| Product::small(n)));
                let nothing = term(&neutral);
                let mut multiples: [Sum; 8 / LANES] = std::array::from_fn(|vector| {
                    (0..60).fold(neutral, |sum, so_far| {
                        let lacks = |lane| u64::from(so_far < 4 * (2 * (LANES * vector + lane) + 1));
                        let lacks = Choice::from_bit(&std::array::from_fn(lacks), 0);
                        plus_times(sum, [0, 1, 2].map(|part| lacks.pick(&nothing[part], &base[part])), 1)
                    })
                });
                let mut table = Self { start: neutral, places: Vec::new() };
                for _ in 0..63 {
                    let terms = multiples.each_ref().map(term);
                    let parts = [0, 1, 2].map(|part| terms.map(|term| term[part]));
                    table.start = plus_times(table.start, term_at(&parts, &[7; LANES]), 1);
                    table.places.push(parts);
                    multiples = std::array::from_fn(|at| plus_times(multiples[at], terms[at], 15));
                }
                table
            }
        }
    };
}
pub(super) use define_from_table;

/// The base point's x, in little-endian bytes. Its y is 4/5.
pub(super) const X: [u8; 32] = [
    0x1a, 0xd5, 0x25, 0x8f, 0x60, 0x2d, 0x56, 0xc9, 0xb2, 0xa7, 0x25, 0x95, 0x60, 0xc7, 0x2c, 0x69, 0x5c,
    0xdc, 0xd6, 0xfd, 0x31, 0xe2, 0xa4, 0xc0, 0xfe, 0x53, 0x6e, 0xcd, 0xd3, 0x36, 0x69, 0x21,
];

/// Four bits of the clamped `scalar`, from bit 3 + 4 `place` up.
pub(super) fn digit(scalar: &[u8; 32], place: usize) -> u64 {
    let (byte, bit) = ((3 + 4 * place) / 8, (3 + 4 * place) % 8);
    let pair = u64::from(scalar[byte]) | scalar.get(byte + 1).map_or(0, |next| u64::from(*next) << 8);
    pair >> bit & 15 | if place == 62 { 8 } else { 0 }
}
