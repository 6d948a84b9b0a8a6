//! The discrete Gaussian, drawn exactly: integers only, so there is no rounding for an attacker to read.
//!
//! These are algorithms 1 to 3 of Canonne, Kamath and Steinke, *The Discrete Gaussian for Differential
//! Privacy* (arXiv:2004.00010). They do not run in constant time.

use chacha20::ChaCha20Rng;
use chacha20::rand_core::{Rng, SeedableRng};

/// The largest variance that can be drawn: a standard deviation of about a million.
pub const MAX_VARIANCE: u64 = 1 << 40;

/// A stream of noise. Whoever knows it can undo a release, so it cannot be printed or cloned, and its key
/// is wiped on drop.
pub struct Noise(ChaCha20Rng);

impl Noise {
    /// The seed must be secret and serve one release: the same noise on two sets of counts reveals their
    /// exact difference.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ChaCha20Rng::from_seed(seed))
    }

    /// Draws z with probability proportional to exp(−z²/2·variance); `None` above [`MAX_VARIANCE`].
    /// Variance 0 gives 0 and leaves the stream alone.
    pub fn gaussian(&mut self, variance: u64) -> Option<i64> {
        if variance == 0 || variance > MAX_VARIANCE {
            return (variance == 0).then_some(0);
        }
        let scale = variance.isqrt() + 1;
        let denominator = 2 * u128::from(variance) * u128::from(scale).pow(2);
        loop {
            // Keep z with probability exp(−(|z| − σ²/t)²/2σ²), where t is the scale. The product saturates
            // only millions of standard deviations out, where nothing is ever drawn or kept.
            let z = self.laplace(scale);
            let distance = z.unsigned_abs().saturating_mul(scale).abs_diff(variance);
            if self.exp_coin(u128::from(distance).pow(2), denominator) {
                return Some(z);
            }
        }
    }

    /// Draws z with probability proportional to exp(−|z|/scale).
    fn laplace(&mut self, scale: u64) -> i64 {
        loop {
            let remainder = self.below(scale.into());
            if !self.small_exp_coin(remainder, scale.into()) {
                continue;
            }
            let mut magnitude = remainder as i64;
            while self.small_exp_coin(1, 1) {
                magnitude = magnitude.saturating_add_unsigned(scale);
            }
            // Zero has two signs, and would otherwise come up twice as often as it should.
            match self.below(2) {
                0 => return magnitude,
                _ if magnitude > 0 => return -magnitude,
                _ => {}
            }
        }
    }

    /// True with probability exp(−numerator/denominator).
    fn exp_coin(&mut self, numerator: u128, denominator: u128) -> bool {
        (0..numerator / denominator).all(|_| self.small_exp_coin(1, 1))
            && self.small_exp_coin(numerator % denominator, denominator)
    }

    /// The same for a ratio γ of at most 1. Round k goes on with probability γ/k, so the chance of stopping
    /// in an odd round is the series of exp(−γ).
    fn small_exp_coin(&mut self, numerator: u128, denominator: u128) -> bool {
        let mut round = 1;
        while self.below(denominator * round) < numerator {
            round += 1;
        }
        round % 2 == 1
    }

    /// Uniform below `bound`, which is at least 1. By rejection, because a remainder would be biased.
    fn below(&mut self, bound: u128) -> u128 {
        let bits = u128::BITS - (bound - 1).leading_zeros();
        loop {
            let words = (0..bits.div_ceil(32)).fold(0, |high, _| high << 32 | u128::from(self.0.next_u32()));
            let candidate = words & ((1 << bits) - 1);
            if candidate < bound {
                return candidate;
            }
        }
    }
}
