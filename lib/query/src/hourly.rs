//! Estimating the present: how many events phones see in an hour, from the phones that have uploaded so far.
//!
//! Each phone uploads at a random moment of each UTC day. So the uploads of one hour hold a known share of the events of
//! each earlier hour, and a count of events by their `hours_ago`, divided by that share, estimates all of that hour's.
//! Releases give it for 1,000 phones, so that it does not depend on how many uploaded.

use phone::{HOURS_AGO, MAX_HOURS_AGO};
use protocol::{Job, Slot, Slots};
use question::{Expr, Formula, Measure, Question, Row, Value};

use crate::{Interval, Total, Z_95};

/// The share by which an estimate may be off because phones do not quite keep their schedule.
const OFF_SCHEDULE: f64 = 0.05 / 0.95;

/// An event of which only the age is known.
struct Aged(Value);

/// A measure `NAME_per_hour` for each of the first `selected` counters of a job that filters or groups by `hours_ago`.
/// There are none if the ages that a cohort holds cannot be told from the job alone.
pub(crate) fn measures(job: &Job, question: &Question, selected: usize) -> Vec<Measure> {
    let reads_age = |expr: &Expr| expr.columns().any(|column| column == HOURS_AGO);
    let (mut tests, mut terms) = (Vec::new(), Vec::from_iter(&question.filter));
    while let Some(term) = terms.pop() {
        match term {
            Expr::And(inner) => terms.extend(inner),
            test if reads_age(test) => tests.push(test),
            _ => {}
        }
    }
    let dimension = question.dimension_of(job, HOURS_AGO);
    let is_mixed = tests.iter().any(|test| test.columns().any(|column| column != HOURS_AGO))
        || question.select.iter().any(|(name, expr)| {
            reads_age(expr) && question.dimension_with(job, HOURS_AGO).is_none_or(|it| it.column != *name)
        });
    if is_mixed || (tests.is_empty() && dimension.is_none()) {
        return Vec::new();
    }
    let passes = |age: &u32| {
        tests.iter().all(|test| test.holds(&Aged(Value::Integer((*age).into())), 0) == Some(true))
    };
    let hours_ago: Vec<_> = (0..=MAX_HOURS_AGO).filter(passes).collect();
    let measure = |column: usize| Measure {
        name: format!("{}_per_hour", job.counters[column - 1].name),
        formula: Formula::Hourly { column, hours_ago: hours_ago.clone(), dimension },
    };
    (1..=selected).map(measure).collect()
}

/// How many phones make so many `check_ins` in `slots`, if they keep their schedule.
pub fn phones_behind(check_ins: u64, slots: Slots) -> f64 {
    check_ins as f64 * 24.0 / f64::from(slots.len())
}

/// The events in an hour of the phones [behind](phones_behind) a release, from a `count` of those that were `hours_ago` old when they were uploaded in `slots`.
/// `None` if phones that keep to their schedule upload no such events.
pub(crate) fn per_hour(count: Total, slots: Slots, hours_ago: &[u32]) -> Option<Interval> {
    // The shares are the same on every day, and a release can have a great many rows.
    let in_hour = |hour: u32| {
        let share: f64 = hours_ago.iter().map(|age| share_uploaded(slots.start.plus(hour), *age)).sum();
        share * f64::from((slots.len() - hour).div_ceil(24))
    };
    let hours: f64 = (0..slots.len().min(24)).map(in_hour).sum();
    // Which phones upload in these hours is chance. At worst each of them has as many events as the bound allows.
    let margin = Z_95 * (count.variance + count.cap * count.value.max(0.0)).sqrt();
    let margin = margin + OFF_SCHEDULE * count.value.max(0.0);
    let [value, low, high] = [0.0, -margin, margin].map(|by| (count.value + by).max(0.0) / hours);
    (hours > 0.0).then_some(Interval { value, low, high })
}

/// Whether `formula` is an estimate for each hour that could be off by more than its interval allows, in the row with these
/// `labels`, if phones did not keep their schedule on the day before an upload.
pub fn rests_on_backlog(formula: &Formula, slots: Slots, labels: &[Value]) -> bool {
    let Formula::Hourly { hours_ago, dimension, .. } = formula else { return false };
    let label = dimension.and_then(|at| labels.get(at));
    let ages = hours_ago.iter().filter(|age| label.is_none_or(|it| *it == Value::Integer((**age).into())));
    let pairs = ages.flat_map(|age| (0..slots.len().min(24)).map(move |hour| (slots.start.plus(hour), *age)));
    let before_midnight = pairs.clone().filter(|(slot, age)| *age > slot.0 % 24).count();
    before_midnight as f64 / 24.0
        > OFF_SCHEDULE * pairs.map(|(slot, age)| share_uploaded(slot, age)).sum::<f64>()
}

/// Of the events of the hour that is `age` hours before `slot`, the share that is uploaded in `slot`.
fn share_uploaded(slot: Slot, age: u32) -> f64 {
    let hour_of_day = f64::from(slot.0 % 24) - f64::from(age);
    // One phone in 24 uploads in the slot. This is the chance that it has the event by then, and did not send it yesterday.
    let is_waiting = match age {
        0 => 0.5,
        _ => ((hour_of_day + 24.5) / 24.0).clamp(0.0, 1.0),
    };
    is_waiting / 24.0
}

impl Row for Aged {
    fn get(&self, _: &str) -> Option<&Value> {
        Some(&self.0)
    }
}
