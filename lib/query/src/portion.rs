//! Parts of a privacy budget. Epsilons do not add up, so these are parts of ρ and of delta.

use phone::Limits;
use privacy::Budget;

/// The share of what a phone allows that is divided among jobs. The rest is for those that measure who answered them.
const DIVIDED: f64 = 0.95;

/// That of a job of so many `days`, at which `parts` such jobs fit in what a phone allows.
pub(crate) fn epsilon(parts: u32, days: u32, delta: f64) -> f64 {
    let rho = DIVIDED * Limits::default().max_daily_rho * f64::from(days) / f64::from(parts);
    rounded_down(Budget::from_rho(rho, delta).epsilon)
}

/// At most this `share` of `whole`.
pub(crate) fn of(whole: Budget, share: f64) -> Budget {
    let delta = rounded_down(share * whole.delta);
    Budget { epsilon: rounded_down(Budget::from_rho(share * whole.rho(), delta).epsilon), delta }
}

/// To four digits, since people read these numbers.
fn rounded_down(number: f64) -> f64 {
    const MORE_THAN_ROUNDING_ADDS: f64 = 6e-4;
    format!("{:.3e}", number * (1.0 - MORE_THAN_ROUNDING_ADDS)).parse().expect("a float reads back")
}
