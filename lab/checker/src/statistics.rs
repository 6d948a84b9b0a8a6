//! Tests of noise whose chance of a false alarm is bounded at any sample size.
//!
//! Each returns its *surprise* s: honest noise looks that odd with probability at most e^−s.

use std::f64::consts::{LN_2, SQRT_2};

use statrs::function::erf::erfc_inv;

/// Honest noise strays this far with probability under 2e^(−9²/2) = 5e-18, so even 10^10 numbers raise a false
/// alarm less than once in ten million runs.
pub const FAR_SIGMAS: f64 = 9.0;

/// The largest variance that gets a table, of some 200 MB. No release may have more.
const MAX_VARIANCE: u64 = 1 << 40;
/// Far enough beyond [`FAR_SIGMAS`] that what a table leaves out is nothing beside any tail that is looked up.
const TABLE_SIGMAS: f64 = 12.0;

/// The discrete Gaussian, as a table.
pub struct Gaussian {
    reach: i64,
    /// P[Z ≥ z], for z from −`reach` to `reach` + 1.
    tails: Vec<f64>,
}

impl Gaussian {
    pub fn new(variance: u64) -> Self {
        let variance = variance.clamp(1, MAX_VARIANCE) as f64;
        let reach = (TABLE_SIGMAS * variance.sqrt()).ceil() as i64;
        let (mut tails, mut sum) = (vec![0.0], 0.0);
        for z in (-reach..=reach).rev() {
            sum += (-((z * z) as f64) / (2.0 * variance)).exp();
            tails.push(sum);
        }
        Self { reach, tails: tails.iter().rev().map(|tail| tail / sum).collect() }
    }

    /// P[Z ≥ `z`].
    pub fn tail(&self, z: i64) -> f64 {
        self.tails[(z.clamp(-self.reach, self.reach + 1) + self.reach) as usize]
    }

    /// Turns a draw `z`, seen only because it was at least `floor`, into a standard normal one. `dither` is
    /// uniform in [0, 1), and spreads each integer over its share of the line.
    pub fn normal_score(&self, z: i64, floor: i64, dither: f64) -> f64 {
        let (above, from) = (self.tail(z.saturating_add(1)), self.tail(z));
        let beyond = (above + dither * (from - above)) / self.tail(floor).max(f64::MIN_POSITIVE);
        SQRT_2 * erfc_inv(2.0 * beyond.clamp(1e-15, 1.0 - 1e-15))
    }
}

/// Sums of what should be independent standard normal draws.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub count: f64,
    sum: f64,
    squares: f64,
}

impl Sample {
    pub fn add(&mut self, z: f64) {
        self.count += 1.0;
        self.sum += z;
        self.squares += z * z;
    }

    pub fn mean(&self) -> f64 {
        self.sum / self.count
    }

    pub fn mean_square(&self) -> f64 {
        self.squares / self.count
    }

    pub fn bias_surprise(&self) -> f64 {
        self.sum * self.mean() / 2.0 - LN_2
    }

    /// By the Chernoff bound on a chi-squared sum, on both sides.
    pub fn spread_surprise(&self) -> f64 {
        let ratio = self.mean_square();
        self.count * (ratio - 1.0 - ratio.ln()) / 2.0 - LN_2
    }
}

/// Sums of what should be pairs of independent standard normal draws, no draw in two pairs.
#[derive(Clone, Copy, Default)]
pub struct Pairs {
    pub firsts: Sample,
    products: f64,
    differences: Sample,
}

impl Pairs {
    pub fn add(&mut self, x: f64, y: f64) {
        self.firsts.add(x);
        self.products += x * y;
        self.differences.add((x - y) / SQRT_2);
    }

    /// How much of the second draw follows the first.
    pub fn slope(&self) -> f64 {
        self.products / self.firsts.squares
    }

    /// The greater of two tests. The slope sees a weak link in many pairs. Differences that are too small see
    /// shared noise in few.
    pub fn surprise(&self) -> f64 {
        let linked = self.products * self.slope() / 2.0 - LN_2;
        // Measured against the draws too, or noise that is merely too small would be called shared.
        let close = self.differences.mean_square() < self.firsts.mean_square().min(1.0) / 2.0;
        let shared = if close { self.differences.spread_surprise() } else { 0.0 };
        linked.max(shared) - LN_2
    }
}

/// Independent events, each with its own chance.
#[derive(Clone, Copy, Default)]
pub struct Trials {
    pub happened: f64,
    pub expected: f64,
    pub variance: f64,
}

impl Trials {
    pub fn add(&mut self, chance: f64, happened: bool) {
        self.happened += f64::from(u8::from(happened));
        self.expected += chance;
        self.variance += chance * (1.0 - chance);
    }

    /// By Bernstein's inequality.
    pub fn surprise(&self) -> f64 {
        let miss = (self.happened - self.expected).abs();
        miss * miss / (2.0 * (self.variance + miss / 3.0)).max(f64::MIN_POSITIVE) - LN_2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Integrates over every draw and a grid of dithers, so nothing here is random.
    #[test]
    fn scores_are_standard_normal_wherever_the_threshold_cuts() {
        for (variance, floor) in [(1, i64::MIN), (1, 1), (34, -3), (34, 20), (702, 0)] {
            let gaussian = Gaussian::new(variance);
            let (mut mean, mut square) = (0.0, 0.0);
            for z in floor.max(-300)..300 {
                let weight = (gaussian.tail(z) - gaussian.tail(z + 1)) / gaussian.tail(floor) / 1000.0;
                for step in 0..1000 {
                    let score = gaussian.normal_score(z, floor, (f64::from(step) + 0.5) / 1000.0);
                    (mean, square) = (mean + weight * score, square + weight * score * score);
                }
            }
            assert!(mean.abs() < 1e-3 && (square - 1.0).abs() < 1e-3, "{variance} {floor}: {mean} {square}");
        }
    }
}
