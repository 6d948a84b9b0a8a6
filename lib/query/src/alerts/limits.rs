//! How far one reading is beyond a limit. See journal/limits-and-intervals.md.

use question::{Classes, Formula, Watch, When};

use super::{ALARM_FOR_LIMIT, Reading, SLACK};
use crate::{ByClass, Interval, Total, Z_95};

/// Whether `number` meets the condition of `watch`, which is a limit.
pub fn is_met(watch: &Watch, number: f64) -> bool {
    match watch.when {
        When::Above(limit) => number > limit || watch.or_equal && number == limit,
        When::Below(limit) => number < limit || watch.or_equal && number == limit,
        When::Rises | When::NewDomain => false,
    }
}

/// Whether more of a percentile's values meet the limit of `watch` than noise alone would give. `None` for any other `formula`.
pub fn has_values_beyond(
    watch: &Watch,
    formula: &Formula,
    totals: &[Total],
    classes: Option<(&ByClass, &Classes)>,
) -> Option<bool> {
    let Formula::Percentile { buckets, edges, .. } = formula else { return None };
    let (edges, is_upper) = (classes.map_or(edges, |it| &it.1.edges), matches!(watch.when, When::Above(_)));
    let may_meet = |ends: &[i64]| is_met(watch, ends[0] as f64) || is_met(watch, ends[1] as f64 - 1.0);
    let edge = edges.windows(2).take_while(|it| may_meet(it) != is_upper).count();
    let own = || buckets.iter().map(|at| totals.get(*at).copied().unwrap_or_default());
    let sides = match classes {
        Some((by_class, _)) => by_class.split(buckets, edge),
        None => [Total::sum(own().take(edge)), Total::sum(own().skip(edge))],
    };
    let beyond = sides[usize::from(is_upper)];
    Some(beyond.value > (ALARM_FOR_LIMIT + SLACK) * beyond.variance.sqrt())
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
    let Interval { value, low, high } = reading.interval;
    let by_longer_side = sign * (value - limit) / reading.standard_error();
    let by_facing_side = || match (value - if limit <= low { low } else { high }).abs() {
        0.0 => f64::INFINITY,
        side => Z_95 * (value - limit).abs() / side,
    };
    match ([low, high].map(|end| is_met(watch, end)), reading.has_values_beyond) {
        ([false, false], _) => -by_facing_side(),
        ([true, true], None) => by_facing_side(),
        // A percentile's ends are edges of buckets, so their distance from it is no measure of the noise.
        ([true, true], Some(true)) => f64::INFINITY,
        ([true, true], Some(false)) => by_longer_side.max(Z_95),
        _ => by_longer_side,
    }
}
