//! How large a job's cohorts will be, given guesses about the fleet. It is worked out, not simulated, so a plan
//! is instant and the same each time.
//!
//! Columns are taken to be independent. A phone that sees warnings sees a geometric number of them; they share
//! the columns that describe the phone, and draw the others afresh.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Condition, Job, Rows, Test};
use serde::{Deserialize, Serialize};

use crate::{Column, Schema, Subject};

/// Values, and cohorts, whose sizes differ by less than this are treated as one band.
const BAND_WIDTH: f64 = 0.03;
/// Rarer cohorts than this share one band. None would be released.
const RAREST: f64 = 1e-12;

/// Guesses about the phones. The default is the fleet that Tally was designed for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fleet {
    /// How many check in each day, evenly around the clock.
    pub phones: u64,
    /// The share of them, from 0 to 1, that saw a warning.
    pub warned: f64,
    /// The mean number of warnings on a phone that saw any.
    pub warnings_each: f64,
    /// A column's nth value is 1/n^skew as common as its first, unless the schema says what to expect.
    pub skew: f64,
}

/// A guess that cannot be true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FleetError(&'static str);

/// A day of a job.
pub(crate) struct Forecast {
    pub cohorts: Vec<Cohorts>,
    /// The share of the job's rows that its bounds let phones report.
    pub within_bounds: f64,
}

/// Cohorts of about the same size.
pub(crate) struct Cohorts {
    pub count: f64,
    /// That name each of them in a day.
    pub uploads: f64,
    /// In each of them in a day, before any bound.
    pub rows: f64,
}

/// `count` values, or combinations of values, each with the chance `each`.
#[derive(Clone, Copy)]
struct Band {
    each: f64,
    count: f64,
}

impl Default for Fleet {
    fn default() -> Self {
        Self { phones: 40_000_000, warned: 0.02, warnings_each: 1.5, skew: 1.0 }
    }
}

impl Fleet {
    pub(crate) fn check(&self) -> Result<(), FleetError> {
        let rules = [
            (self.phones > 0, "a fleet needs at least one phone"),
            (
                0.0 < self.warned && self.warned <= 1.0,
                "the share of phones warned must be above 0 and at most 1",
            ),
            (
                (1.0..=100.0).contains(&self.warnings_each),
                "a warned phone must see 1 to 100 warnings on average",
            ),
            ((0.0..=4.0).contains(&self.skew), "the skew must be from 0 (even) to 4"),
        ];
        rules.into_iter().try_for_each(|(holds, rule)| holds.then_some(()).ok_or(FleetError(rule)))
    }

    /// The chance that a warning is followed by another.
    fn again(&self) -> f64 {
        1.0 - 1.0 / self.warnings_each
    }
}

impl Forecast {
    pub fn of(job: &Job, schema: &Schema, fleet: &Fleet) -> Self {
        let (mut by_phone, mut by_row) = (vec![Band::CERTAIN], vec![Band::CERTAIN]);
        for column in schema.columns(job.rows) {
            let mut bands = counted_values(column, job, fleet);
            if !job.dimensions.iter().any(|dimension| dimension.column == column.name) {
                bands = vec![Band { each: total(&bands, |each| each), count: 1.0 }];
            }
            let side = if column.of == Subject::Warning { &mut by_row } else { &mut by_phone };
            *side = cross(side, &bands);
        }
        let (phones, again) = match job.rows {
            Rows::Warnings => (fleet.phones as f64 * fleet.warned, fleet.again()),
            Rows::CheckIns => (fleet.phones as f64, 0.0),
        };
        // Of a phone's rows, count those in a part whose chance is `part`: how many are expected, up to `cap`?
        let up_to = |cap: u32, part: f64| {
            let any = part / (1.0 - again + again * part);
            any * (1.0 - (again * any).powf(cap.into())) / (1.0 - again * any)
        };
        let (passing, touched) = (total(&by_row, |each| each), total(&by_row, |each| up_to(1, each)));
        // The cohorts that a phone touches are about geometric in number too. It names only so many of them.
        let named = if total(&by_row, |_| 1.0) <= job.max_cohorts.into() {
            1.0
        } else {
            1.0 - (1.0 - ratio(up_to(1, passing), touched)).powf(job.max_cohorts.into())
        };
        let cap = job.counters.iter().map(|counter| counter.cap).max().unwrap_or(u32::MAX);
        let cohorts = by_phone.iter().flat_map(|phone| {
            by_row.iter().map(move |row| Cohorts {
                count: phone.count * row.count,
                uploads: phones * phone.each * up_to(1, row.each) * named,
                rows: phones * phone.each * row.each / (1.0 - again),
            })
        });
        Self {
            cohorts: cohorts.collect(),
            within_bounds: ratio(named * total(&by_row, |each| up_to(cap, each)), passing / (1.0 - again)),
        }
    }
}

impl Band {
    const CERTAIN: Self = Self { each: 1.0, count: 1.0 };
}

/// Zero if there is no whole.
pub(crate) fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

fn total(bands: &[Band], of: impl Fn(f64) -> f64) -> f64 {
    bands.iter().map(|band| band.count * of(band.each)).sum()
}

/// Every pairing, merged back into bands so that 2^63 cohorts take no longer than a thousand.
fn cross(left: &[Band], right: &[Band]) -> Vec<Band> {
    let mut merged = BTreeMap::<i64, (f64, f64)>::new();
    for (a, b) in left.iter().flat_map(|a| right.iter().map(move |b| (a, b))) {
        let (each, count) = (a.each * b.each, a.count * b.count);
        let (chance, all) = merged.entry((each.max(RAREST).ln() / BAND_WIDTH).round() as i64).or_default();
        (*chance, *all) = (*chance + each * count, *all + count);
    }
    merged.into_values().map(|(chance, count)| Band { each: chance / count, count }).collect()
}

/// The values of `column` with which a row can count: it must pass the job's filter and some counter's.
fn counted_values(column: &Column, job: &Job, fleet: &Fleet) -> Vec<Band> {
    let (mut everything, mut counted) = (0.0, Vec::new());
    let cuts: Vec<u64> = cuts(column, job).into_iter().collect();
    for run in cuts.windows(2) {
        let (place, count) = (run[0], (run[1] - run[0]) as f64);
        let each = weight(column, place as f64 + (count - 1.0) / 2.0, fleet);
        let value = column.values.value(column.values.ends().0.saturating_add_unsigned(place));
        let passes =
            |filter: &[Condition]| filter.iter().all(|it| it.column != column.name || it.holds(Some(&value)));
        everything += each * count;
        if passes(&job.filter)
            && (job.counters.is_empty() || job.counters.iter().any(|it| passes(&it.filter)))
        {
            counted.push(Band { each, count });
        }
    }
    counted.into_iter().map(|band| Band { each: ratio(band.each, everything), ..band }).collect()
}

fn weight(column: &Column, place: f64, fleet: &Fleet) -> f64 {
    match column.of {
        Subject::CheckIn if place == 0.0 => 1.0 - fleet.warned,
        Subject::CheckIn => fleet.warned * (1.0 - fleet.again()) * fleet.again().powf(place - 1.0),
        _ if column.expect.is_empty() => (place + 1.0).powf(-fleet.skew),
        _ => column.expect.get(place as usize).copied().unwrap_or(0.0),
    }
}

/// Places that split a column into runs whose values are about as common, and fare the same in every test.
fn cuts(column: &Column, job: &Job) -> BTreeSet<u64> {
    let (size, first) = (column.values.size(), column.values.ends().0);
    let wider = |place: &u64| place.checked_add(1 + (*place as f64 * BAND_WIDTH) as u64);
    let mut cuts: BTreeSet<u64> = std::iter::successors(Some(0), wider).collect();
    cuts.extend(0..=column.expect.len() as u64);
    let conditions = job.filter.iter().chain(job.counters.iter().flat_map(|counter| &counter.filter));
    for condition in conditions.filter(|condition| condition.column == column.name) {
        let numbers = match &condition.test {
            Test::In(values) | Test::NotIn(values) => {
                values.iter().filter_map(|it| column.values.number(it)).collect()
            }
            Test::Between(low, high) => vec![*low, *high],
        };
        let places =
            numbers.into_iter().filter(|number| *number >= first).map(|number| number.abs_diff(first));
        cuts.extend(places.flat_map(|place| [place, place.saturating_add(1)]));
    }
    cuts.into_iter().filter(|place| *place < size).chain([size]).collect()
}
