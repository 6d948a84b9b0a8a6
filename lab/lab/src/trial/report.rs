//! What a trial found. `--json` prints it, and the console draws it.

use std::{cmp::Reverse, collections::BTreeSet};

use anyhow::{Context, Result};
use protocol::{CohortKey, Hash, Row};
use query::{
    Caveat, Interval, Released, Total,
    days::{self, ByDay},
};
use question::{Formula, Notes, Term, Value};
use results::{LabelledRow, Limit, ReleaseReport, label_rows};
use serde::Serialize;

use super::{
    events::Account,
    phones::{TrialJob, Uploads},
    release::{self, Outcome},
    words,
};

/// Of the withheld cohorts, which can number millions, the report lists only the largest.
const MAX_WITHHELD_ROWS: usize = 100;

#[derive(Serialize)]
pub struct Report {
    pub name: String,
    /// Who answered, and the largest caveat.
    pub headline: String,
    pub source: Source,
    /// How many times each phone was counted. The noise and the thresholds are never scaled.
    pub scale: f64,
    /// The length of the release.
    pub hours: u32,
    /// The day of the job on which it ends, from 1.
    pub day: u32,
    /// A cohort is released only if its noisy count of uploads reaches this.
    pub threshold: u64,
    pub dimensions: Vec<String>,
    /// What the job selects.
    pub columns: Vec<Column>,
    /// In the order of their cohorts, or else the largest first.
    pub rows: Vec<Cohort>,
    /// Whether they are sorted by the job's `ORDER BY` instead.
    pub is_ordered: bool,
    pub cohorts_released: usize,
    /// Of those that had any rows.
    pub cohorts_withheld: usize,
    /// Of those that were released, by the job's `HAVING` or `LIMIT`.
    pub cohorts_left_out: usize,
    pub shares: Shares,
    /// Whether the job has bounds of its own, which its author can raise.
    #[serde(skip)]
    pub has_bounds: bool,
    /// As [`ReleaseReport::threshold_applies`].
    #[serde(skip)]
    pub threshold_applies: &'static str,
    /// How the job counts by the day of the event, if it does.
    #[serde(skip)]
    pub by_day: Option<ByDay>,
    /// Where the numbers came from and how they were scaled, in sentences.
    pub notes: Vec<String>,
}

/// Where the events came from.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Source {
    /// So many `phones` were simulated, of the whole `fleet`.
    Simulated { fleet: u64, phones: u64 },
    File {
        #[serde(flatten)]
        account: Account,
        #[serde(skip)]
        scale: f64,
        /// The uploads in the release, whether or not any of their rows counted.
        #[serde(skip)]
        check_ins: u64,
    },
}

#[derive(Serialize)]
pub struct Column {
    pub name: String,
    /// The same, with any denominator that the name leaves out.
    pub heading: String,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Count,
    /// From 0 to 1.
    Rate,
    /// An average, a percentile, or any other ratio.
    Measure,
}

#[derive(Serialize)]
pub struct Cohort {
    /// Its value in each dimension. A subtotal of a `ROLLUP` has fewer.
    pub labels: Vec<Value>,
    /// What a real release would call it, if it is a domain that phones abbreviate.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub released_as: Option<String>,
    pub is_withheld: bool,
    /// How many uploads truly had rows in it.
    pub uploads: u64,
    /// About how many of those were over even the wide caps, if the release shows that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub beyond_bounds: Option<u64>,
    /// One for each column.
    pub numbers: Vec<Number>,
}

#[derive(Serialize)]
pub struct Number {
    /// With its 95% interval. `None` if it is withheld, or if the noise hides what to divide by.
    pub released: Option<Interval>,
    /// Whether that is only a lower bound.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub at_least: bool,
    /// With no bounds, meter or noise. `None` if there is nothing to divide by.
    #[serde(rename = "true")]
    pub truth: Option<f64>,
}

/// What became of one count's true total. The four shares add up to 1, unless that total is 0.
#[derive(Serialize)]
pub struct Shares {
    pub column: String,
    /// Whether that is a measure, so that the total is of the rows from which it is worked out.
    #[serde(skip)]
    pub is_measure: bool,
    pub released: f64,
    pub cut_by_bounds: f64,
    pub held_back_by_meters: f64,
    pub in_withheld_cohorts: f64,
}

impl Report {
    /// Makes the release, and sets it beside the truth.
    pub fn new(trial: &TrialJob, uploads: Uploads, source: Source) -> Result<Self> {
        let scale = match source {
            Source::Simulated { fleet, phones } => fleet as f64 / phones as f64,
            Source::File { scale, .. } => scale,
        };
        let outcome = release::make(trial, &uploads, scale)?;
        let released: BTreeSet<_> = outcome.release.rows.iter().map(|row| trial.row_of(row.cohort)).collect();
        let mut withheld: Vec<_> =
            uploads.truth.keys().copied().filter(|it| !released.contains(it)).collect();
        withheld.sort_by_key(|cohort| (Reverse(uploads.truth[cohort][0] as u64), *cohort));

        let check_ins = match source {
            Source::Simulated { fleet, .. } => fleet * u64::from(uploads.release.len()) / 24,
            Source::File { check_ins, .. } => (check_ins as f64 * scale) as u64,
        };
        let coverage = results::Coverage { check_ins, ..Default::default() };
        let context =
            results::Context { can_answer: Some(query::coverage::ALL), coverage, ..Default::default() };
        // A front names the cohorts, works out the intervals and applies the job's clauses.
        let label = |shown: &[Row]| {
            label_rows(&trial.job, &trial.domains, &outcome.release, shown, Hash::default(), context.clone())
                .context("the release does not fit its job")
        };
        let (mut labelled, notes) = (label(&outcome.release.rows)?, Notes::of(&trial.job));
        // Here every phone answers, with the job's own schema.
        labelled.answered = Some(query::coverage::ALL);
        labelled.caveats.retain(|it| ![Caveat::OlderApps, Caveat::MayBeOutgrown].contains(it));
        // A withheld cohort goes through it only to be named. It has no numbers by which it could pass a clause.
        let listed = withheld.iter().take(if notes.leaves_rows_out() { 0 } else { MAX_WITHHELD_ROWS });
        let blank = |cohort: &CohortKey| Row { cohort: *cohort, values: vec![0; trial.job.columns()] };
        let blanks = label(&BTreeSet::from_iter(listed).into_iter().map(blank).collect::<Vec<_>>())?;
        let shown = labelled.rows.iter().chain(&labelled.totals).chain(blanks.every_row());
        let keyed = shown.map(|row| Some((trial.row_of(row.key()?), row)));
        let mut keyed: Vec<_> = keyed.collect::<Option<_>>().context("a cohort has no name")?;
        if !labelled.is_ordered {
            keyed.sort_by_key(|(key, _)| *key);
        }
        let cohort = |(key, row)| {
            Cohort::new((&labelled, &notes), row, (&uploads, key), scale, !released.contains(&key))
        };
        let rows = keyed.into_iter().map(cohort).collect();

        let counts = selected_counts(&labelled).map(|at| &labelled.columns[at].name);
        let counts =
            counts.map(|name| Column { name: name.clone(), heading: name.clone(), kind: Kind::Count });
        let measures = labelled.measures.iter().map(|it| Column {
            name: it.name.clone(),
            heading: labelled.heading_of(it),
            kind: if it.formula.is_rate() { Kind::Rate } else { Kind::Measure },
        });
        let shares = Shares::of(trial, &uploads, &outcome, &labelled);
        let headline = labelled.headline_given(|caveat| match caveat {
            Caveat::Bounded => Some(shares.cut_by_bounds),
            Caveat::MayHoldBack => Some(shares.held_back_by_meters),
            _ => None,
        });
        let mut report = Self {
            name: trial.job.name.clone(),
            headline: headline.to_string(),
            source,
            scale,
            hours: uploads.release.len(),
            day: (uploads.release.end.0 - trial.job.slots.start.0).div_ceil(24),
            threshold: labelled.threshold,
            dimensions: labelled.dimensions.clone(),
            columns: counts.chain(measures).collect(),
            rows,
            is_ordered: labelled.is_ordered,
            cohorts_released: released.len(),
            cohorts_withheld: withheld.len(),
            cohorts_left_out: labelled.left_out.len(),
            shares,
            has_bounds: trial.question.sample.is_none(),
            threshold_applies: labelled.threshold_applies(),
            by_day: ByDay::of(&trial.job),
            notes: Vec::new(),
        };
        if trial.job.is_opaque() {
            report.sort_by_size();
        }
        report.notes = words::notes(&report);
        report.notes.extend(Limit::of(&trial.job).iter().map(Limit::explanation));
        report.notes.extend(labelled.per_phone.then(|| results::PER_PHONE.into()));
        if trial.job.is_opaque() {
            report.spell_out_domains();
        }
        report.date_as_in_file();
        // Only a count can say "at least".
        if labelled.caveats.contains(&Caveat::Bounded) && !labelled.measures.is_empty() {
            report.notes.push(Caveat::Bounded.explanation());
        }
        let is_hourly = labelled.measures.iter().any(|it| matches!(it.formula, Formula::Hourly { .. }));
        if is_hourly && matches!(report.source, Source::File { .. }) {
            report.notes.push(words::PER_HOUR_FROM_A_FILE.into());
        }
        Ok(report)
    }

    /// A trial's job starts tomorrow, whenever the file's events happened.
    fn date_as_in_file(&mut self) {
        if let (Some(by_day), Source::File { account: Account { slots: Some(slots), .. }, .. }) =
            (self.by_day, &self.source)
        {
            self.rows.iter_mut().for_each(|it| it.labels[by_day.dimension] = days::label(slots.start.day()));
        }
    }

    /// Names each domain as the user's file does, so that it can be looked up there.
    fn spell_out_domains(&mut self) {
        let Source::File { account, .. } = &self.source else { return };
        for cohort in &mut self.rows {
            if let [Value::Name(name), ..] = &mut cohort.labels[..] {
                cohort.released_as =
                    account.long_domains.get(name).map(|whole| std::mem::replace(name, whole.clone()));
            }
        }
        self.notes.extend(self.rows.iter().find_map(|cohort| {
            let (short, whole) = (cohort.released_as.as_ref()?, &cohort.labels[0]);
            Some(format!("Domains are spelt as in the file. A real release abbreviates those that do not fit: {whole} is {short} there."))
        }));
    }

    /// Lists no more than `rows` cohorts.
    pub fn keep_largest(&mut self, rows: usize) {
        if self.rows.len() > rows {
            self.sort_by_size();
            self.rows.truncate(rows);
        }
    }

    /// Unless the job has an order of its own.
    fn sort_by_size(&mut self) {
        if !self.is_ordered {
            self.rows.sort_by_key(|cohort| Reverse(cohort.uploads));
        }
    }
}

impl Cohort {
    fn new(
        (release, notes): (&ReleaseReport, &Notes),
        row: &LabelledRow,
        (uploads, key): (&Uploads, CohortKey),
        scale: f64,
        is_withheld: bool,
    ) -> Self {
        let truth: Vec<_> = uploads.truth[&key].iter().map(|sum| sum * scale).collect();
        let counts = selected_counts(release).map(|at| {
            ((Some(row.estimates[at].interval()), Some(truth[at].round())), row.estimates[at].at_least)
        });
        let exact: Vec<_> = truth.iter().map(|&value| Total { value, variance: 0.0, cap: 0.0 }).collect();
        let true_measure = |at: usize| {
            match &notes.measures[at].formula {
                Formula::Percentile { quantile, .. } => uploads.true_percentile(key, at, *quantile),
                // An estimate would keep within the bounds.
                Formula::Ratio { numerator, denominator, offset, .. } => {
                    let (above, below) = (truth[*numerator], truth[*denominator]);
                    (below > 0.0).then(|| *offset as f64 + above / below)
                }
                formula => query::estimate(formula, &exact, release.slots, &row.labels).map(|it| {
                    1000.0 * it.value / query::phones_behind(release.coverage.check_ins.max(1), release.slots)
                }),
            }
        };
        let true_row = Released {
            dimensions: &release.dimensions,
            labels: &row.labels,
            count: &|at| truth.get(at).copied().map(Interval::exactly),
            measure: &|name| {
                true_measure(notes.measures.iter().position(|it| it.name == name)?).map(Interval::exactly)
            },
        };
        let measures =
            row.measures.iter().copied().zip(release.measures.iter().map(|it| match &it.formula {
                Formula::Arithmetic(term) => true_row.work_out(term).map(|it| it.value),
                formula => true_measure(notes.measures.iter().position(|it| it.formula == *formula)?),
            }));
        let measures = measures.zip((0..).map(|at| row.measures_at_least.contains(&at)));
        let number = |((released, truth), at_least): ((Option<_>, _), bool)| {
            let released = released.filter(|_| !is_withheld);
            Number { released, at_least: at_least && released.is_some(), truth }
        };
        let numbers = counts.chain(measures).map(number).collect();
        Self {
            labels: row.labels.clone(),
            released_as: None,
            is_withheld,
            uploads: truth[0].round() as u64,
            beyond_bounds: row.beyond_bounds.filter(|_| !is_withheld),
            numbers,
        }
    }
}

impl Shares {
    fn of(trial: &TrialJob, uploads: &Uploads, outcome: &Outcome, labelled: &ReleaseReport) -> Self {
        let (column, is_measure, places) = Self::subject(labelled, trial, &Notes::of(&trial.job));
        let total = |sums: &[f64]| places.iter().map(|at| sums[*at] * trial.unit(*at)).sum::<f64>();
        let truth = uploads.truth.iter().filter(|(cohort, _)| !trial.is_subtotal(**cohort));
        let truth = truth.flat_map(|(_, sums)| places.iter().map(|at| sums[*at])).sum::<f64>();
        let released = outcome.before_noise.iter().filter(|(cohort, _)| !trial.is_subtotal(*cohort));
        let released = released.map(|(_, totals)| total(totals)).sum::<f64>();
        let (within_bounds, sent) = (total(&uploads.within_bounds), total(&uploads.sent));
        // Sums of fractions that should be equal can differ in their last bits.
        let share = |part: f64| part.max(0.0) / truth.max(1.0);
        Self {
            column,
            is_measure,
            released: share(released),
            cut_by_bounds: share(truth - within_bounds),
            held_back_by_meters: share(within_bounds - sent),
            in_withheld_cohorts: share(sent - released),
        }
    }

    /// What the shares are of: the first count that the job selects, or else the counts behind its first measure. `uploads` is
    /// the last resort, since a phone that draws one of its cohorts makes up for the others in every count but that.
    fn subject(labelled: &ReleaseReport, trial: &TrialJob, notes: &Notes) -> (String, bool, Vec<usize>) {
        let count = |at: usize| (labelled.columns[at].name.clone(), false, vec![at]);
        let measure = || {
            let first = labelled.measures.first()?;
            Some((first.name.clone(), true, counts_behind(&first.formula, (trial, notes))?))
        };
        selected_counts(labelled).next().map(count).or_else(measure).unwrap_or_else(|| count(0))
    }
}

/// The places of the counts that together have all the rows from which `formula` is worked out, or its first operand is.
fn counts_behind(formula: &Formula, (trial, notes): (&TrialJob, &Notes)) -> Option<Vec<usize>> {
    match formula {
        Formula::Ratio { denominator: at, .. } | Formula::Hourly { column: at, .. } => Some(vec![*at]),
        // Those of a class are cumulative, and none has its last bucket.
        Formula::Percentile { .. } if notes.classes.is_some() => Some(vec![trial.every_row()?]),
        Formula::Percentile { buckets, .. } => Some(buckets.clone()),
        Formula::Arithmetic(term) => term.nodes().into_iter().find_map(|operand| match operand {
            Term::Count(at @ 1..) => Some(vec![*at]),
            Term::Measure(name) => {
                counts_behind(&notes.measures.iter().find(|it| it.name == *name)?.formula, (trial, notes))
            }
            _ => None,
        }),
    }
}

/// The places of the counts that the SQL selects. Every release counts `uploads`, which is shown if nothing else is.
fn selected_counts(release: &ReleaseReport) -> impl Iterator<Item = usize> {
    let first = usize::from(release.columns.len() > 1);
    (first..release.columns.len()).filter(|at| !release.columns[*at].is_part)
}
