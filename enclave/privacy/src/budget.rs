//! Conversion between the (ε, δ) that a job publishes and the ρ (zero-concentrated DP) that adds up.
//!
//! For every order α > 1, ρ-zCDP implies (ε, δ)-DP with
//!
//! ```text
//! ε = αρ + ln(1 − 1/α) − ln(αδ)/(α − 1)
//! ```
//!
//! (Canonne, Kamath and Steinke, *The Discrete Gaussian for Differential Privacy*, section 2.3). Since every
//! order is sound, an imprecise search for the best one can only add noise.

use serde::{Deserialize, Serialize};

/// The most that all of a job's releases together may reveal about one phone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    /// Positive and finite.
    pub epsilon: f64,
    /// Between 0 and 1. Half pays for the conversion to ρ, and half for withholding small cohorts.
    pub delta: f64,
}

impl Budget {
    /// The budget that `rho` amounts to at this `delta`.
    pub fn from_rho(rho: f64, delta: f64) -> Self {
        Self { epsilon: epsilon_from_rho(rho, delta / 2.0), delta }
    }

    /// The ρ that the noise may spend. Infinite for an invalid budget, which so exceeds every limit.
    pub fn rho(&self) -> f64 {
        if is_probability(self.delta) {
            rho_from_epsilon(self.epsilon, self.delta / 2.0)
        } else {
            f64::INFINITY
        }
    }
}

/// The largest ρ that implies (`epsilon`, `delta_conversion`)-DP.
///
/// Invalid arguments give infinity. NaN would slip through a caller's `if total > limit`.
pub fn rho_from_epsilon(epsilon: f64, delta_conversion: f64) -> f64 {
    if !(epsilon > 0.0 && epsilon.is_finite() && is_probability(delta_conversion)) {
        return f64::INFINITY;
    }
    let order = Order::search(delta_conversion, |order| order.epsilon(order.best_rho()) > epsilon);
    ((epsilon - order.epsilon(0.0)) / order.alpha()).max(0.0)
}

/// The smallest ε for which `rho` implies (ε, `delta_conversion`)-DP. Invalid arguments give infinity.
pub fn epsilon_from_rho(rho: f64, delta_conversion: f64) -> f64 {
    if !(rho >= 0.0 && is_probability(delta_conversion)) {
        return f64::INFINITY;
    }
    Order::search(delta_conversion, |order| order.best_rho() > rho).epsilon(rho).max(0.0)
}

fn is_probability(value: f64) -> bool {
    value > 0.0 && value < 1.0
}

/// The conversion at one order α and one δ.
struct Order {
    /// α − 1, which keeps its precision when α is close to 1.
    excess: f64,
    /// ln(1/αδ).
    surprise: f64,
}

impl Order {
    /// Bisects on ln(α − 1). The optimum is flat, so these steps leave an error near 1e-13, far inside the
    /// slack that verifiers allow.
    fn search(delta: f64, is_too_low: impl Fn(&Self) -> bool) -> Self {
        let ln_delta = libm::log(delta);
        let between = |low: f64, high: f64| {
            let excess = (low * high).sqrt();
            Self { excess, surprise: -ln_delta - libm::log1p(excess) }
        };
        let (mut low, mut high) = (1e-12, 1e18);
        for _ in 0..28 {
            let middle = between(low, high);
            if is_too_low(&middle) {
                low = middle.excess;
            } else {
                high = middle.excess;
            }
        }
        between(low, high)
    }

    fn alpha(&self) -> f64 {
        1.0 + self.excess
    }

    fn epsilon(&self, rho: f64) -> f64 {
        self.alpha() * rho - libm::log1p(self.excess.recip()) + self.surprise / self.excess
    }

    /// The ρ for which this order is the best one (dε/dα = 0). It falls as α grows, and its ε with it.
    fn best_rho(&self) -> f64 {
        self.surprise / (self.excess * self.excess)
    }
}
