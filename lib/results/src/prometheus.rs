//! Releases in Prometheus's text format.
//!
//! A [`ReleaseReport`] holds only released numbers, so nothing else can reach the page. A withheld cohort has no series.

use std::{cmp::Reverse, collections::BTreeSet, fmt::Write};

use protocol::{CheckedJob, Hash, Job, Release, Slots};
use query::Interval;
use question::Value;

use crate::{Context, LabelledRow, Limit, Rate, ReleaseReport, SizedCaveat, full_name, label};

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
/// Each metric's name and help, in the order of the page.
const METRICS: [(&str, &str); 31] = [
    ("result", "A number of the job's newest release of that many hours."),
    ("result_low", "The lower end of its 95% interval."),
    ("result_high", "The upper end of its 95% interval."),
    ("result_at_least", "Is 1 for each count that is only a lower bound."),
    ("result_rate", "A count for each 1,000 of what its column's name says."),
    ("result_rate_low", "The lower end of its 95% interval."),
    ("result_rate_high", "The upper end of its 95% interval."),
    ("result_rate_at_least", "Is 1 for each that is only a lower bound."),
    ("result_per_1000", "Deprecated. A count for each 1,000 phone-days or check-ins."),
    ("result_per_1000_low", "The lower end of its 95% interval."),
    ("result_per_1000_high", "The upper end of its 95% interval."),
    ("result_per_1000_at_least", "Is 1 for each that is only a lower bound."),
    ("result_partial", "Is 1 for each cohort to which the phones that did not answer would add much."),
    (
        "result_region_answered_ratio",
        "The share of a cohort's region that answered, where it differs from the fleet's.",
    ),
    (
        "result_region_covered_seconds",
        "The time that the uploads of a cohort's region cover. A phone-day is 86,400.",
    ),
    (
        "result_per_phone",
        "Is 1 if each phone counts once a day in the job's rates, averages and percentiles.",
    ),
    ("result_end_seconds", "When the hours that the release covers ended."),
    ("result_threshold", "Cohorts with fewer uploads than this, after noise, are withheld."),
    ("result_missed_slots", "Hours of the release in which phones did not answer the job."),
    ("result_check_ins", "All the uploads of the hours that the release covers."),
    ("result_cohorts_omitted", "Released cohorts that are left off this page, which has only the largest."),
    (
        "result_covered_seconds",
        "The time that the uploads cover, if that is measured. A phone-day is 86,400.",
    ),
    ("result_answered_ratio", "The share of check-ins that answered the job, if that is known."),
    ("result_answered_ratio_low", "The lower end of its 95% interval."),
    ("result_answered_ratio_high", "The upper end of its 95% interval."),
    (
        "result_can_answer_ratio",
        "Deprecated. The share of phones whose SDK can answer the job, if that is known.",
    ),
    ("result_caveat", "Is 1 for each thing that the numbers may lack, and their intervals do not cover."),
    ("result_largest_caveat", "Is 1 for the caveat that the release's headline names."),
    ("result_caveat_size_ratio", "The share of the release that a caveat concerns, if that is measured."),
    ("result_limit_low", "The least value of a column that the job adds up. Lower ones are taken as this."),
    ("result_limit_high", "Its greatest value. Higher ones are taken as this."),
];
const SECONDS_IN_A_DAY: f64 = 86_400.0;

/// One release's lines for each metric. The format wants all of a metric's lines together, whichever release they are of.
pub struct Samples([String; METRICS.len()]);

/// How one job's results are labelled on the page.
pub struct Charted {
    /// The labels of its dimensions.
    pub dimensions: Vec<String>,
    /// The `column` of each number that it selects, and whether that is a share.
    pub columns: Vec<(String, bool)>,
}

impl Charted {
    /// Those of `job`. `None` if it has no release.
    pub fn of(job: &CheckedJob) -> Option<Self> {
        let slots = Slots::starting(job.slots.start, job.releases.first()?.length).within(job.slots);
        let empty = Release { salt: Hash::default(), job: job.id(), slots, rows: Vec::new() };
        let report = label(job, &[], &empty, Hash::default(), Context::default())?;
        let (mut taken, selected) = (BTreeSet::new(), Vec::from_iter(report.counts()));
        let counts = report.columns.iter().enumerate().filter(|(_, it)| !it.is_part);
        let counts = counts.map(|(at, it)| (selected.contains(&at), &it.name, false));
        let all = counts.chain(report.measures.iter().map(|it| (true, &it.name, it.formula.is_rate())));
        let named = all
            .map(|(is_selected, name, is_share)| (is_selected, (unused(name.clone(), &mut taken), is_share)));
        let columns = named.filter_map(|(is_selected, column)| is_selected.then_some(column)).collect();
        Some(Self { dimensions: label_names(&report.dimensions), columns })
    }
}

impl Samples {
    /// Of a release of `job`, from whose result so many small cohorts were `dropped`.
    pub fn of(job: &Job, report: &ReleaseReport, dropped: usize) -> Self {
        let mut samples = Self(Default::default());
        let release = format!("name={},hours=\"{}\"", quoted(&job.name), report.slots.len());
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
            samples.add_row(&cohort, report, row);
        }
        samples.add_release(&release, report, dropped + rows.len().saturating_sub(MAX_COHORTS));
        for Limit { column, range, .. } in Limit::of(job) {
            let Some(query::Ends { from, to }) = range else { continue };
            samples.add(
                "result_limit_low",
                &format!("{release},column={}", quoted(&column)),
                [from as f64, to as f64],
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

    /// `cohort` has the row's labels.
    fn add_row(&mut self, cohort: &str, report: &ReleaseReport, row: &LabelledRow) {
        let counts = report.columns.iter().zip(&row.estimates).filter(|(column, _)| !column.is_part);
        let counts = counts.map(|(column, it)| {
            (column.name.clone(), Rate { interval: it.interval(), at_least: it.at_least })
        });
        let measures =
            report.measures.iter().zip(&row.measures).enumerate().filter_map(|(at, (measure, it))| {
                Some((measure, Rate { interval: (*it)?, at_least: row.measures_at_least.contains(&at) }))
            });
        self.add_columns(
            "result",
            cohort,
            "",
            counts.chain(measures.clone().map(|(it, number)| (it.name.clone(), number))),
        );

        let names = || report.counts().map(|at| &report.columns[at].name);
        let rates = names().map(|it| report.per.name_of(it)).zip(row.rates.iter().copied());
        let hourly =
            measures.filter(|(it, _)| full_name(it) != it.name).map(|(it, rate)| (full_name(it), rate));
        self.add_columns("result_rate", cohort, "", rates.chain(hourly));
        let denominator = format!(",denominator={}", quoted(report.coverage.denominator.code()));
        self.add_columns(
            "result_per_1000",
            cohort,
            &denominator,
            names().cloned().zip(row.per_1000.iter().copied()),
        );

        self.add("result_partial", cohort, row.partial.then_some(1.0));
        self.add("result_region_answered_ratio", cohort, row.answered.map(|it| it.value));
        self.add(
            "result_region_covered_seconds",
            cohort,
            row.phone_days.map(|it| it.value * SECONDS_IN_A_DAY),
        );
        row.caveats().for_each(|caveat| self.add("result_caveat", &with_caveat(cohort, caveat), [1.0]));
    }

    /// Gives each number's value and ends, and then 1 if it is only a lower bound. Its column's label comes between the others.
    fn add_columns(
        &mut self,
        first: &str,
        before: &str,
        after: &str,
        numbers: impl Iterator<Item = (String, Rate)>,
    ) {
        let mut taken = BTreeSet::new();
        for (name, Rate { interval, at_least }) in numbers {
            let labels = format!("{before},column={}{after}", quoted(&unused(name, &mut taken)));
            self.add(first, &labels, with_ends(interval).into_iter().chain(at_least.then_some(1.0)));
        }
    }

    /// `release` has its labels.
    fn add_release(&mut self, release: &str, report: &ReleaseReport, cohorts_omitted: usize) {
        for (metric, number) in [
            ("result_end_seconds", report.slots.end.time()),
            ("result_threshold", report.threshold),
            ("result_missed_slots", report.hours_missed.into()),
            ("result_check_ins", report.coverage.check_ins),
            ("result_cohorts_omitted", cohorts_omitted as u64),
        ] {
            self.add(metric, release, [number as f64]);
        }
        self.add(
            "result_covered_seconds",
            release,
            report.coverage.phone_days.map(|it| it.value * SECONDS_IN_A_DAY),
        );
        self.add("result_per_phone", release, report.per_phone.then_some(1.0));
        self.add("result_answered_ratio", release, report.answered.into_iter().flat_map(with_ends));
        self.add("result_can_answer_ratio", release, report.can_answer.map(|share| share.value));
        for caveat in &report.caveats {
            self.add("result_caveat", &with_caveat(release, &caveat.to_string()), [1.0]);
        }
        for (place, SizedCaveat { name, size, .. }) in report.headline().caveats.into_iter().enumerate() {
            self.add("result_largest_caveat", &with_caveat(release, &name), (place == 0).then_some(1.0));
            self.add("result_caveat_size_ratio", &with_caveat(release, &name), size);
        }
    }

    /// Adds a line for each of `values`, to the metric called `first` and those after it.
    fn add(&mut self, first: &str, labels: &str, values: impl IntoIterator<Item = f64>) {
        let metrics = self.0.iter_mut().zip(METRICS).skip_while(|(_, (name, _))| *name != first);
        for ((lines, (name, _)), value) in metrics.zip(values) {
            _ = writeln!(lines, "tally_{name}{{{labels}}} {value}");
        }
    }
}

fn with_ends(Interval { value, low, high }: Interval) -> [f64; 3] {
    [value, low, high]
}

fn with_caveat(labels: &str, caveat: &str) -> String {
    format!("{labels},caveat={}", quoted(caveat))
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
