//! Releases in Prometheus's text format. No I/O.
//!
//! A [`ReleaseReport`] holds only released numbers, so nothing else can reach the page. A withheld cohort has no series.

use std::{cmp::Reverse, collections::BTreeSet, fmt::Write};

use question::Value;

use super::{LabelledRow, Rate, ReleaseReport};

/// Of one release. Every cohort is several series, which Prometheus keeps in memory.
const MAX_COHORTS: usize = 1000;
/// The labels that mean something already, here or to Prometheus and the shipped rules.
const TAKEN_LABELS: [&str; 11] = [
    "name",
    "hours",
    "column",
    "subtotal",
    "caveat",
    "denominator",
    "job",
    "instance",
    "node",
    "alertname",
    "severity",
];
/// Each metric's name and help. The first eight are for each number, and the rest for the release as a whole.
const METRICS: [(&str, &str); 16] = [
    ("result", "A number of the job's newest release of that many hours."),
    ("result_low", "The lower end of its 95% interval."),
    ("result_high", "The upper end of its 95% interval."),
    ("result_at_least", "Is 1 for each count that is only a lower bound."),
    ("result_per_1000", "A count for each 1,000 phone-days or check-ins."),
    ("result_per_1000_low", "The lower end of its 95% interval."),
    ("result_per_1000_high", "The upper end of its 95% interval."),
    ("result_per_1000_at_least", "Is 1 for each that is only a lower bound."),
    ("result_end_seconds", "When the hours that the release covers ended."),
    ("result_threshold", "Cohorts with fewer uploads than this, after noise, are withheld."),
    ("result_missed_slots", "Hours of the release in which phones did not answer the job."),
    ("result_check_ins", "All the uploads of the hours that the release covers."),
    ("result_cohorts_omitted", "Released cohorts that are left off this page, which has only the largest."),
    (
        "result_covered_seconds",
        "The time that the uploads cover, if that is measured. A phone-day is 86,400.",
    ),
    ("result_can_answer_ratio", "The share of phones whose SDK can answer the job, if that is known."),
    ("result_caveat", "Is 1 for each thing that the numbers may lack, and their intervals do not cover."),
];

/// One release's lines for each metric. The format wants all of a metric's lines together, whichever release they are of.
pub struct Samples([String; METRICS.len()]);

impl Samples {
    /// Of a release of the job called `name`, from whose result so many small cohorts were `dropped`.
    pub fn of(name: &str, report: &ReleaseReport, dropped: usize) -> Self {
        let mut samples = Self(Default::default());
        let release = format!("name={},hours=\"{}\"", quoted(name), report.slots.len());
        let dimensions = label_names(&report.dimensions);
        let mut rows: Vec<_> = report.totals.iter().chain(&report.rows).collect();
        rows.sort_by_key(|row| Reverse(row.estimates[0].value));
        for row in rows.iter().take(MAX_COHORTS) {
            let mut cohort = release.clone();
            for (dimension, value) in dimensions.iter().zip(&row.labels) {
                _ = match value {
                    Value::Name(name) => write!(cohort, ",{dimension}={}", quoted(name)),
                    Value::Integer(number) => write!(cohort, ",{dimension}=\"{number}\""),
                };
            }
            if row.labels.len() < dimensions.len() {
                cohort += ",subtotal=\"true\"";
            }
            if row.beyond_bounds.is_some() {
                samples.add(METRICS.len() - 1, &format!("{cohort},caveat=\"beyond_bounds\""), &[1.0]);
            }
            let mut taken = BTreeSet::new();
            for (column, numbers) in numbers(report, row) {
                let column = unused(column.to_owned(), &mut taken);
                samples.add(0, &format!("{cohort},column={}", quoted(&column)), &numbers);
            }
            let mut taken = BTreeSet::new();
            for (at, Rate { interval: it, at_least }) in report.counts().zip(&row.per_1000) {
                let column = unused(report.columns[at].name.clone(), &mut taken);
                let numbers: Vec<_> =
                    [it.value, it.low, it.high].into_iter().chain(at_least.then_some(1.0)).collect();
                let (column, denominator) = (quoted(&column), quoted(report.coverage.denominator.code()));
                samples.add(4, &format!("{cohort},column={column},denominator={denominator}"), &numbers);
            }
        }
        let about_the_release = [
            report.slots.end.time(),
            report.threshold,
            report.hours_missed.into(),
            report.coverage.check_ins,
            (dropped + rows.len().saturating_sub(MAX_COHORTS)) as u64,
        ];
        samples.add(8, &release, &about_the_release.map(|number| number as f64));
        let covered = report.coverage.phone_days.map(|days| days.value * 86_400.0);
        samples.add(METRICS.len() - 3, &release, covered.as_slice());
        samples.add(METRICS.len() - 2, &release, report.can_answer.map(|share| share.value).as_slice());
        for caveat in &report.caveats {
            samples.add(
                METRICS.len() - 1,
                &format!("{release},caveat={}", quoted(&caveat.to_string())),
                &[1.0],
            );
        }
        samples
    }

    /// The whole page for `releases`.
    pub fn page(releases: &[impl AsRef<Self>]) -> String {
        let metric = |(at, (name, help)): (usize, &(&str, &str))| {
            let heading = format!("# HELP tally_{name} {help}\n# TYPE tally_{name} gauge\n");
            releases.iter().fold(heading, |page, release| page + &release.as_ref().0[at])
        };
        METRICS.iter().enumerate().map(metric).collect()
    }

    /// Adds a line for each of `values`, to the metrics from number `first` on.
    fn add(&mut self, first: usize, labels: &str, values: &[f64]) {
        for ((lines, (name, _)), value) in self.0.iter_mut().zip(METRICS).skip(first).zip(values) {
            _ = writeln!(lines, "tally_{name}{{{labels}}} {value}");
        }
    }
}

/// The value and the interval of each column that the job selected, and then 1 if it is only a lower bound.
fn numbers<'a>(report: &'a ReleaseReport, row: &'a LabelledRow) -> impl Iterator<Item = (&'a str, Vec<f64>)> {
    let counts = report.columns.iter().zip(&row.estimates).filter(|(column, _)| !column.is_part);
    let counts = counts.map(|(column, it)| {
        let numbers = [it.value, it.low, it.high].into_iter().chain(it.at_least.then_some(1));
        (&*column.name, numbers.map(|it| it as f64).collect())
    });
    let measures = report.measures.iter().zip(&row.measures);
    counts.chain(measures.enumerate().filter_map(|(at, (measure, it))| {
        let at_least = row.measures_at_least.contains(&at).then_some(1.0);
        it.map(|it| (&*measure.name, [it.value, it.low, it.high].into_iter().chain(at_least).collect()))
    }))
}

/// One malformed or repeated label would make Prometheus drop the page, and with it every other job's results.
fn label_names(dimensions: &[String]) -> Vec<String> {
    let mut taken = BTreeSet::from(TAKEN_LABELS.map(str::to_owned));
    let label_name = |dimension: &String| {
        let mut name = dimension.replace(|c: char| !c.is_ascii_alphanumeric(), "_");
        if !name.starts_with(|c: char| c.is_ascii_alphabetic()) {
            name.insert_str(0, "by_");
        }
        unused(name, &mut taken)
    };
    dimensions.iter().map(label_name).collect()
}

/// As in exports, a name that is taken gains an underscore.
fn unused(mut name: String, taken: &mut BTreeSet<String>) -> String {
    while !taken.insert(name.clone()) {
        name.push('_');
    }
    name
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_can_break_the_page() {
        let dimensions = ["region", "name", "name_", "__name__", "7 days", "région"].map(str::to_owned);
        assert_eq!(
            label_names(&dimensions),
            ["region", "name_", "name__", "by___name__", "by_7_days", "r_gion"]
        );
        assert_eq!(quoted("a\"} 1\n\\"), r#""a\"} 1\n\\""#);
    }
}
