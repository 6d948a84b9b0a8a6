//! Parts of a privacy budget. Epsilons do not add up, so these are parts of ρ and of delta.

use phone::Limits;
use privacy::Budget;

/// The share of what a phone allows that is divided among jobs. The rest is for those that measure who answered them.
const DIVIDED: f64 = 0.95;
/// The digits of a number that people read.
const SHOWN: i32 = 4;
/// Those of a part. They are more, so that the parts of a budget add up to it as it is shown.
const KEPT: i32 = 7;

/// That of a job of so many `days`, at which `parts` such jobs fit in what a phone allows.
pub(crate) fn epsilon(parts: u32, days: u32, delta: f64) -> f64 {
    let rho = DIVIDED * Limits::default().max_daily_rho * f64::from(days) / f64::from(parts);
    rounded(Budget::from_rho(rho, delta).epsilon, SHOWN - 1, f64::floor)
}

/// At most this `share` of `whole`.
pub(crate) fn of(whole: Budget, share: f64) -> Budget {
    scaled(whole, share, |it| rounded(it, KEPT, f64::floor))
}

/// At least so many `times` a `part`, to be shown.
pub(crate) fn times(part: Budget, times: f64) -> Budget {
    scaled(part, times, |it| rounded(it, SHOWN, f64::ceil))
}

fn scaled(budget: Budget, by: f64, round: impl Fn(f64) -> f64) -> Budget {
    let delta = round(by * budget.delta);
    Budget { epsilon: round(Budget::from_rho(by * budget.rho(), delta).epsilon), delta }
}

/// To so many significant `digits`. It goes through text, so that it prints with no more than those.
fn rounded(number: f64, digits: i32, to_whole: fn(f64) -> f64) -> f64 {
    let exponent = (libm::log10(number).floor() as i32).saturating_add(1 - digits);
    let whole = to_whole(number / libm::pow(10.0, exponent.into()));
    format!("{whole}e{exponent}").parse().unwrap_or(number)
}
