//! What follows from a `ROLLUP`'s levels: the grouping sets that phones do not count, and the rows that make each set add up to
//! its total. See journal/reading-a-quarter.md. No I/O.

use std::collections::BTreeMap;

use protocol::CheckedJob;
use query::Interval;
use question::{Notes, Value};

use super::{report::Columns, sums::add};
use crate::api::{Estimate, LabelledRow, ReleaseReport, Selection};

/// Rows to join a report's `totals`, and its `rest`.
#[derive(Default)]
pub(super) struct Subtotals {
    summed: Vec<LabelledRow>,
    rest: Vec<LabelledRow>,
}

impl LabelledRow {
    /// Its value in the dimension at this place. `None` if it covers them all.
    pub fn label(&self, dimension: usize) -> Option<&Value> {
        self.dimensions().zip(&self.labels).find(|(at, _)| *at == dimension).map(|(_, label)| label)
    }

    /// The places of the dimensions that its labels are in.
    pub fn dimensions(&self) -> impl Iterator<Item = usize> {
        (0..self.labels.len()).map(|at| self.grouped_by.get(at).copied().unwrap_or(at))
    }
}

impl Subtotals {
    /// For `report`, which is the sum of `releases` in every dimension, before its clauses.
    pub fn of(report: &ReleaseReport, releases: &[(&CheckedJob, &ReleaseReport)]) -> Self {
        let (job, dimensions) = (releases[0].0, report.dimensions.len());
        if !Columns::of(job).rollup || job.is_opaque() {
            return Self::default();
        }
        let notes = Notes::of(job);
        let sets = match &notes.grouping_sets[..] {
            [] => (0..=dimensions).rev().map(|kept| Vec::from_iter(0..kept)).collect(),
            sets => sets.to_vec(),
        };
        let sum = |kept: &[usize], set: &[usize]| {
            add(releases, kept, depth(set), Selection::default()).map_or(Vec::new(), |it| it.rows)
        };
        let (mut summed, mut rest) = (Vec::new(), Vec::new());
        for set in sets.iter().filter(|set| set.len() < depth(set)) {
            summed
                .extend(sum(set, set).into_iter().map(|row| LabelledRow { grouped_by: set.clone(), ..row }));
        }
        let rows_of = |set: &[usize]| {
            let all = report.every_row().chain(&summed);
            Vec::from_iter(all.filter(|row| row.dimensions().eq(set.iter().copied())))
        };
        // Rows that `HAVING` or `LIMIT` has thinned out add up to nothing.
        for set in sets.iter().filter(|set| !set.is_empty() && !notes.leaves_rows_out()) {
            let (above, mut parts) = (total_of(set, &sets), BTreeMap::<_, Vec<_>>::new());
            for row in rows_of(set) {
                let labels = Vec::from_iter(above.iter().filter_map(|at| row.label(*at).cloned()));
                parts.entry(labels).or_default().push(row);
            }
            let sums = BTreeMap::from_iter(sum(above, set).into_iter().map(|it| (it.labels, it.estimates)));
            rest.extend(rows_of(above).into_iter().map(|total| {
                let parts = parts.get(&total.labels).map_or(&[][..], Vec::as_slice);
                let estimate = |(at, whole): (usize, &Estimate)| {
                    let shown = parts.iter().map(|it| it.estimates[at].value).fold(0, i64::saturating_add);
                    sums.get(&total.labels).map_or(*whole, |sum| whole.less(shown, sum[at]))
                };
                LabelledRow {
                    cohort: None,
                    rest_of: set.iter().copied().filter(|at| !above.contains(at)).collect(),
                    estimates: total.estimates.iter().enumerate().map(estimate).collect(),
                    measures: Vec::new(),
                    base: None,
                    per_1000: Vec::new(),
                    ..total.clone()
                }
            }));
        }
        Self { summed, rest }
    }

    pub fn add_to(self, report: &mut ReleaseReport) {
        report.totals.extend(self.summed);
        report.rest = self.rest;
    }
}

/// How many labels the rows have from which `set` is best added up.
pub(super) fn depth(set: &[usize]) -> usize {
    set.last().map_or(0, |last| last + 1)
}

/// The set whose rows those of `set` add up to: the largest within it, by choice one that phones count, or else the grand total.
fn total_of<'a>(set: &[usize], sets: &'a [Vec<usize>]) -> &'a [usize] {
    let within = sets.iter().filter(|it| it.len() < set.len() && it.iter().all(|at| set.contains(at)));
    within.max_by_key(|it| (it.len(), it.len() == depth(it))).map_or(&[], Vec::as_slice)
}

impl Estimate {
    /// What is left of it after rows whose values add up to `shown`. Their errors are not independent, so the interval goes by
    /// their `sum` as it is estimated in one piece.
    fn less(self, shown: i64, sum: Self) -> Self {
        let (value, Interval { low, high, .. }) =
            (self.value.saturating_sub(shown), self.interval().minus(sum.interval()));
        Self { value, low: value.min(low.floor() as i64), high: value.max(high.ceil() as i64), ..self }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{CohortKey, Hash, Release, Row, Slot, Slots};
    use question::Question;

    use super::*;
    use crate::api::{Context, label, sum};

    struct Warning([Value; 2]);

    impl question::Row for &Warning {
        fn get(&self, column: &str) -> Option<&Value> {
            ["platform", "region"].iter().position(|it| *it == column).map(|at| &self.0[at])
        }
    }

    /// The counting is the phones', and the noise the aggregators'. Small regions are withheld, and have busier phones.
    #[test]
    fn each_set_and_its_rest_add_up_to_the_total_and_the_rests_interval_holds_the_truth() {
        let schema: query::Schema = query::Schema::EXAMPLE.parse().unwrap();
        let value =
            |name, at| schema.columns("warnings").find(|it| it.name == name).unwrap().values.value(at);
        for groups in [
            "ROLLUP (platform, region)",
            "GROUPING SETS ((region), (platform), ())",
            "CUBE (region, platform)",
        ] {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 2) COUNT(*) AS n FROM warnings GROUP BY {groups}"
            );
            let job = query::compile("a", &sql, &schema, Slot(0)).unwrap().check_for(false).unwrap();
            let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
            let question = job.question.parse::<Question>().unwrap();
            let (mut exact, mut truth) = (BTreeMap::<CohortKey, Vec<u64>>::new(), Vec::new());
            for (platform, region) in (0..80).map(|at| (at % 2, at / 2)) {
                let warning = Warning([value("platform", platform), value("region", region)]);
                let (phones, mut events) =
                    (400_000 / (1 + 2 * platform as u64) / (1 + region as u64).pow(2), 0);
                for (each, phones) in
                    [(1, phones), (2, phones / 3), (7, phones / if region > 9 { 8 } else { 20 })]
                {
                    events += each as i64 * phones as i64;
                    for cell in question.cells(&job, std::iter::repeat_n(&warning, each), &(), || 0) {
                        let counts =
                            cell.counts.iter().zip(&job.counters).map(|(count, it)| *count.min(&it.cap));
                        let sums = exact.entry(cell.cohort).or_insert(vec![0; job.columns()]).iter_mut();
                        sums.zip([1].into_iter().chain(counts))
                            .for_each(|(sum, it)| *sum += phones * u64::from(it));
                    }
                }
                truth.push((warning, events));
            }
            let truth_of = |row: &LabelledRow| -> i64 {
                let is_in = |it: &Warning| row.dimensions().all(|at| row.label(at) == Some(&it.0[at]));
                truth.iter().filter(|it| is_in(&it.0)).map(|it| it.1).sum()
            };
            let mut noise = privacy::Noise::from_seed([5; 32]);
            let reports = Vec::from_iter((0..200).map(|day| {
                let slots = Slots::starting(Slot(24 * (day % 28)), 24);
                let calibration = job.scheduled(slots).unwrap().calibration;
                let row = |(cohort, sums): (&CohortKey, &Vec<u64>)| {
                    Some(Row { cohort: *cohort, values: calibration.release(sums, &mut noise)? })
                };
                let release = Release {
                    salt: Hash::default(),
                    job: job.id(),
                    slots,
                    rows: exact.iter().filter_map(row).collect(),
                };
                let context = Context { can_answer: Some(query::coverage::ALL), ..Context::default() };
                label(&job, &domains, &release, Hash::default(), context).unwrap()
            }));
            let week = Vec::from_iter(reports[..7].iter().map(|it| (&job, it)));
            let (week, mut held) = (sum(&week, None, Selection::default()).unwrap(), Vec::new());
            for (report, rest) in
                reports.iter().chain([&week]).flat_map(|it| it.rest.iter().map(move |row| (it, row)))
            {
                let under = |more: &[usize]| {
                    Vec::from_iter(report.rows.iter().chain(&report.totals).filter(|row| {
                        (0..2).all(|at| {
                            if more.contains(&at) {
                                row.label(at).is_some()
                            } else {
                                row.label(at) == rest.label(at)
                            }
                        })
                    }))
                };
                let (total, parts, found) = (under(&[])[0], under(&rest.rest_of), rest.estimates[1]);
                let shown: i64 = parts.iter().map(|it| it.estimates[1].value).sum();
                assert_eq!(shown + found.value, total.estimates[1].value, "{groups}");
                // A row that is a sum stands only for those of its cohorts that were released.
                let covered = |row: &&LabelledRow| match row.cohort {
                    Some(_) => truth_of(row),
                    None => {
                        report.every_row().filter(|it| it.labels.get(1) == row.label(1)).map(truth_of).sum()
                    }
                };
                let lacking = covered(&total) - parts.iter().map(covered).sum::<i64>();
                held.extend((report.slots.len() == 24).then(|| (found.low..=found.high).contains(&lacking)));
            }
            let holding = held.iter().filter(|it| **it).count();
            println!("{groups}: {holding} of {} hold", held.len());
            assert!(
                held.len() >= 400 && 100 * holding >= 93 * held.len() && !week.rest.is_empty(),
                "{groups}"
            );
        }
    }
}
