//! The Montgomery ladder of RFC 7748, section 5, with a scalar and a point in each lane, and one inversion for a
//! whole batch.

/// Defines `multiply` over the `LANES`, `Factor`, `Product` and `Choice` of the module that calls it.
///
/// A trait's safe methods cannot ask for processor features, so with a trait every step would be `unsafe`. With a
/// macro, the compiler checks that `$features` covers each instruction.
macro_rules! define_multiply {
    ($features:literal) => {
        /// The curve's (A - 2) / 4.
        const A24: u32 = 121_665;

        /// Appends the product of each of `pairs` to `results`, and then the public key of each of `scalars`. It is
        /// never inlined, so that its caller can wipe its stack.
        ///
        /// An inversion costs a fifth of a ladder, so the batch shares one (Montgomery's trick): each `x / z` is
        /// `x` times the `z`s before it, over the product of the `z`s up to and including its own.
        #[inline(never)]
        #[target_feature(enable = $features)]
        fn multiply(pairs: &[crate::Pair], scalars: &[[u8; 32]], results: &mut Vec<Option<crate::Shared>>) {
            let (pairs, scalars) = (pairs.chunks(LANES), scalars.chunks(LANES));
            let counts = pairs.clone().map(<[_]>::len).chain(scalars.clone().map(<[_]>::len));
            let mut fractions = zeroize::Zeroizing::new(Vec::with_capacity(pairs.len() + scalars.len()));
            let mut product = Factor::small(1);
            // No clamped scalar is a multiple of the base point's order.
            for [x, z] in
                pairs.map(|it| without_infinity(&ladder(it))).chain(scalars.map(|it| from_table(it)))
            {
                fractions.push([x.times(&product).carry(), z]);
                product = product.times(&z).carry();
            }

            let mut inverse = invert(&product);
            for [x, z] in fractions.iter_mut().rev() {
                *x = x.times(&inverse).carry();
                inverse = inverse.times(z).carry();
            }

            for ([x, _], count) in fractions.iter().zip(counts) {
                for bytes in &x.encode()[..count] {
                    // Only a peer of low order gives zero, whatever the scalar, so this branch reveals nothing.
                    results.push((super::curve::zero_bit(bytes) == 0).then(|| (*bytes).into()));
                }
            }
        }

        /// Each scalar times its point, as a fraction `x / z`. The names are the RFC's.
        ///
        /// The RFC swaps the two points before each step. Their sum comes out the same either way round, so it is
        /// enough to choose which of them is doubled.
        #[target_feature(enable = $features)]
        fn ladder(pairs: &[crate::Pair]) -> [Factor; 2] {
            let (mut swaps, mut points) = ([[0; LANES]; 4], [[0; 32]; LANES]);
            for (lane, (scalar, point)) in pairs.iter().enumerate() {
                for (words, word) in swaps.iter_mut().zip(super::curve::swaps(scalar)) {
                    words[lane] = word;
                }
                points[lane] = **point;
            }

            let x1 = Factor::decode(&points);
            let (mut x2, mut z2) = (Product::small(1), Product::small(0));
            let (mut x3, mut z3) = (x1.times(&Factor::small(1)), Product::small(1));
            for t in (0..255).rev() {
                let swap = Choice::from_bit(&swaps[t / 64], t % 64);
                // In this order, no multiplication waits for the one just before it.
                let (c, d) = (x3.plus(&z3), x3.minus(&z3));
                let (a, b) = (x2.plus(&z2), x2.minus(&z2));
                let (aa, bb) = (swap.pick(&a, &c).square(), swap.pick(&b, &d).square());
                let (da, cb) = (d.times(&a), c.times(&b));
                let e = aa.minus(&bb);
                let aa_plus_a24_e = aa.plus_multiple(A24, &e);
                x2 = aa.carry().times(&bb.carry());
                let difference_squared = da.minus(&cb).square();
                z2 = e.times(&aa_plus_a24_e);
                z3 = difference_squared.carry().times(&x1);
                x3 = da.plus(&cb).square();
            }
            // A clamped scalar is even, so the RFC's last swap never happens.
            [x2.carry(), z2.carry()]
        }

        /// Turns `x / 0` into `0 / 1`, which is the RFC's result for it. Otherwise one peer of low order would
        /// zero the shared product, and with it the results of honest peers.
        #[target_feature(enable = $features)]
        fn without_infinity([x, z]: &[Factor; 2]) -> [Factor; 2] {
            let infinite = Choice::from_bit(&z.encode().each_ref().map(super::curve::zero_bit), 0);
            [infinite.pick(x, &Factor::small(0)), infinite.pick(z, &Factor::small(1))]
        }

        /// The power p - 2, which is the inverse of anything but zero. `ones_n` is the power 2^n - 1.
        #[target_feature(enable = $features)]
        fn invert(one: &Factor) -> Factor {
            let two = one.square().carry();
            let nine = square_then_times(two, 2, one);
            let eleven = nine.times(&two).carry();
            let ones_5 = square_then_times(eleven, 1, &nine);
            let ones_10 = square_then_times(ones_5, 5, &ones_5);
            let ones_20 = square_then_times(ones_10, 10, &ones_10);
            let ones_40 = square_then_times(ones_20, 20, &ones_20);
            let ones_50 = square_then_times(ones_40, 10, &ones_10);
            let ones_100 = square_then_times(ones_50, 50, &ones_50);
            let ones_200 = square_then_times(ones_100, 100, &ones_100);
            let ones_250 = square_then_times(ones_200, 50, &ones_50);
            // (2^250 - 1) * 2^5 + 11 = 2^255 - 21
            square_then_times(ones_250, 5, &eleven)
        }

        #[target_feature(enable = $features)]
        fn square_then_times(mut power: Factor, squarings: u32, other: &Factor) -> Factor {
            for _ in 0..squarings {
                power = power.square().carry();
            }
            power.times(other).carry()
        }
    };
}
pub(super) use define_multiply;

/// Bit `t` says whether step `t` swaps, which is when bits `t` and `t + 1` of the clamped `scalar` differ.
pub(super) fn swaps(scalar: &[u8; 32]) -> [u64; 4] {
    let [a, b, c, d] = words(scalar);
    let (a, d) = (a & !7, d & u64::MAX >> 1 | 1 << 62);
    [a ^ (a >> 1 | b << 63), b ^ (b >> 1 | c << 63), c ^ (c >> 1 | d << 63), d ^ d >> 1]
}

/// One if all of `bytes` are zero, or else zero. It reads them all either way.
pub(super) fn zero_bit(bytes: &[u8; 32]) -> u64 {
    let [a, b, c, d] = words(bytes);
    u64::from(std::hint::black_box(a | b | c | d) == 0)
}

/// A little-endian number's words, the lowest first.
pub(super) fn words(bytes: &[u8; 32]) -> [u64; 4] {
    std::array::from_fn(|i| u64::from_le_bytes(bytes.as_chunks().0[i]))
}
