//! How far one reading is beyond a limit. See journal/limits-and-intervals.md.

use question::{Watch, When};

use super::{ALARM_FOR_LIMIT, Reading, SLACK};
use crate::{Interval, Z_95};

/// With so many times the variance of the noise, an interval is as wide as it takes to pass a limit in one release.
pub const NOISE_FOR_A_LIMIT: f64 = (ALARM_FOR_LIMIT + SLACK) * (ALARM_FOR_LIMIT + SLACK) / (Z_95 * Z_95);

/// Whether `number` meets the condition of `watch`, which is a limit.
pub fn is_met(watch: &Watch, number: f64) -> bool {
    match watch.when {
        When::Above(limit) => number > limit || watch.or_equal && number == limit,
        When::Below(limit) => number < limit || watch.or_equal && number == limit,
        When::Rises | When::NewDomain => false,
    }
}

/// By how many standard errors `reading` meets the limit of `watch`.
///
/// An interval that lies all on one side of the limit goes by the side that faces it, since the other says nothing about the
/// limit. One that holds the limit goes by its longer side, since the other may stop at an end of the number's range.
pub(super) fn errors(watch: &Watch, reading: &Reading) -> f64 {
    let (limit, sign) = match watch.when {
        When::Above(limit) => (limit, 1.0),
        When::Below(limit) => (limit, -1.0),
        When::Rises | When::NewDomain => return 0.0,
    };
    let ends_that_meet = |it: Interval| [it.low, it.high].map(|end| is_met(watch, end));
    let Interval { value, low, high } = reading.interval;
    let by_longer_side = sign * (value - limit) / reading.standard_error();
    let by_facing_side = || match (value - limit.clamp(low, high)).abs() {
        0.0 => f64::INFINITY,
        side => Z_95 * (value - limit).abs() / side,
    };
    match (ends_that_meet(reading.interval), reading.percentile) {
        ([false, false], _) => -by_facing_side(),
        ([true, true], None) => by_facing_side(),
        // A percentile's ends are edges of buckets, so their distance from it is no measure of the noise.
        ([true, true], Some(wider)) if ends_that_meet(wider) == [true; 2] => f64::INFINITY,
        ([true, true], Some(_)) => by_longer_side.max(Z_95),
        _ => by_longer_side,
    }
}
