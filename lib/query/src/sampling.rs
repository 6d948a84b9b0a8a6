//! The form of a job on events that gives no bounds of its own.
//!
//! A phone [draws](question::Sample) one cohort, and sends each count under a narrow cap and under a wide one. The
//! narrow total has little noise, and the wide total shows what the narrow one lost. The guesses about the fleet only
//! set the caps, and so how wide the intervals are. See journal/right-answers-by-default.md.

use std::{collections::BTreeSet, num::NonZeroU64};

use privacy::MAX_VARIANCE;
use protocol::{Counter, Job, JobError, ReleaseKind};
use question::{CHECK_INS, Expr, Formula, Notes, Pair, Question, Sample, Term};

use crate::{
    Fleet, Schema,
    aggregate::{Count, MAX_CAP, unused},
    counters::MAX_COUNTERS,
    forecast::{Cohorts, Forecast},
    plan::Outlook,
    revision::Rules,
    weighted::Weighted,
};

/// The parts of a job's ρ. The counters of one kind divide theirs equally.
#[derive(Clone, Copy)]
pub(crate) struct Shares {
    uploads: f64,
    /// Or mean.
    narrow: f64,
    wide: f64,
    cut: f64,
}

const USUAL: Shares = Shares { uploads: 0.30, narrow: 0.35, wide: 0.30, cut: 0.05 };
/// For a job with many small cohorts. The noise on `uploads` sets how large a cohort must be to appear.
const FOR_SMALL_COHORTS: Shares = Shares { uploads: 0.60, narrow: 0.20, wide: 0.17, cut: 0.03 };
/// The mean of `COUNT(*)` is the largest, so it has this part of another mean's share.
const FOR_PHONES: f64 = 1.0 / 3.0;
/// The share of its rows that a job must be expected to release, to keep the usual shares.
const ENOUGH_RELEASED: f64 = 0.95;

/// Caps, as multiples of the mean of a count that is not zero.
const NARROWEST: f64 = 1.3;
const WIDEST_NARROW: f64 = 4.0;
pub(crate) const WIDE: f64 = 16.0;
/// A percentile has the noise of all its buckets, and each bucket has only some of a phone's rows.
const WIDE_IN_BUCKETS: f64 = 8.0;
/// In a job whose counters may have units, a larger cap gets one. Rounding to it adds far less than the noise does.
const MOST_UNITS: u32 = 1024;
/// About the share of a heavy tail that a cap of that mean cuts off. The loss falls in inverse proportion to the cap.
const TAIL: f64 = 0.1;
/// Phones round each column's price up, so variances are this much above the exact ones.
const ROUNDING: f64 = 1.001;

/// A job whose counters are still those that its SQL names, with what goes into its texts.
#[derive(Clone)]
pub(crate) struct Draft<'a> {
    pub job: Job,
    pub question: Question,
    pub notes: Notes,
    /// One for each counter.
    pub counts: &'a [(String, Count)],
    /// The names that a new counter cannot have.
    pub taken: &'a [String],
    pub is_typical: bool,
    /// Whether its large counters have units even if they could do without.
    pub has_units: bool,
    pub rules: Rules,
}

/// Whether some number of a job weighs one count against another, and so can be off either way if their caps cut them.
pub(crate) fn compares_counts(notes: &Notes) -> bool {
    let compares = |term: &Term| {
        let counts = term
            .nodes()
            .into_iter()
            .filter_map(|it| if let Term::Count(at @ 1..) = it { Some(at) } else { None });
        BTreeSet::from_iter(counts).len() > 1 && !term.rises_with_counts(&|_| true)
    };
    notes.measures.iter().any(|it| matches!(it.formula, Formula::Ratio { .. } | Formula::Percentile { .. }))
        || notes.terms().any(compares)
}

/// Whether a job does so, and sends each count under one cap whose cut nothing measures. Only earlier compilers made such jobs.
pub(crate) fn cuts_unevenly(question: &Question, notes: &Notes) -> bool {
    question.from != CHECK_INS
        && question.sample.as_ref().is_some_and(|it| it.cut.is_none() && it.mean.is_empty())
        && compares_counts(notes)
}

impl Draft<'_> {
    /// The calibrated job.
    pub fn sampled(mut self, schema: &Schema) -> Result<Job, JobError> {
        self.job.counters.iter_mut().for_each(|counter| counter.cap = 1);
        let guesses = Weighted::guess(&self.job, &self.question, schema, &Fleet::default());
        if self.notes.per_phone {
            return self.per_phone(&guesses, schema);
        }
        if !self.has_percentile()
            && 2 * self.counts.len() < MAX_COUNTERS
            && let Some(job) = self.clone().in_pairs(&guesses, schema)?
        {
            return Ok(job);
        }
        match self.rules == Rules::Present && compares_counts(&self.notes) {
            true => self.only_wide(&guesses, schema),
            false => self.singly(&guesses, schema),
        }
    }

    fn has_percentile(&self) -> bool {
        self.notes.measures.iter().any(|it| matches!(it.formula, Formula::Percentile { .. }))
    }

    /// Each counter of the draft becomes the wide one, so measures keep their columns. `None` if, by earlier rules, a
    /// wide cap would need more noise than aggregators can draw.
    fn in_pairs(mut self, guesses: &[Weighted], schema: &Schema) -> Result<Option<Job>, JobError> {
        let sample = self.add_counters();
        let (shares, unit, cohorts) = self.divide_budget(sample, schema)?;
        let outlook = Outlook::of(&unit, main_kind(&unit), &Fleet::default());
        let middling = outlook.median_rows(&cohorts);
        for (wide, guess) in guesses.iter().enumerate() {
            let narrow = self.counts.len() + wide;
            // This makes the noise equal to what a heavy tail would lose, in a cohort of middling size.
            let balanced = (TAIL * guess.mean * guess.per_row * middling / outlook.noise(1 + narrow)).sqrt();
            let rows = balanced.clamp(NARROWEST * guess.mean, WIDEST_NARROW * guess.mean).round();
            self.set_cap(narrow, self.amount(wide, rows), &unit);
            self.set_cap(wide, self.amount(wide, WIDE * guess.mean), &unit);
            let least = self.amount(wide, WIDEST_NARROW * guess.mean).min(MAX_CAP.into());
            if self.rules < Rules::Present && !self.has_units && least > self.job.counters[wide].cap.into() {
                return Ok(None);
            }
            let ratio = (100.0 * guess.ratio_to(rows)).round() / 100.0;
            self.notes.pairs.push(Pair { wide: 1 + wide, narrow: 1 + narrow, ratio });
        }
        let is_halved = self.is_typical;
        self.finished(shares, is_halved).map(Some)
    }

    /// For a job that has no room for pairs, and [compares counts](compares_counts). Every cap holds the same number of rows, so
    /// a phone with no more is cut in no count, and `cut` counts the others.
    fn only_wide(mut self, guesses: &[Weighted], schema: &Schema) -> Result<Job, JobError> {
        let cut = self.add_counter("cut".into(), &Expr::ONE);
        let sample = Sample { cut: Some(self.job.counters[cut].name.clone()), ..Sample::default() };
        let (shares, unit, _) = self.divide_budget(sample, schema)?;
        let rows = if self.has_percentile() { WIDE_IN_BUCKETS } else { WIDE }
            * guesses.iter().map(|it| it.mean).fold(1.0, f64::max);
        (0..cut).for_each(|at| self.set_cap(at, self.amount(at, rows), &unit));
        self.finished(shares, false)
    }

    /// For any other that has no room for them. Its counts are lower bounds.
    fn singly(mut self, guesses: &[Weighted], schema: &Schema) -> Result<Job, JobError> {
        let (shares, unit, _) = self.divide_budget(Sample::default(), schema)?;
        for (at, guess) in guesses.iter().enumerate() {
            self.set_cap(at, self.amount(at, WIDEST_NARROW * guess.mean), &unit);
        }
        // Or else the caps would favour some values over others.
        for measure in &self.notes.measures {
            let Formula::Percentile { buckets, .. } = &measure.formula else { continue };
            let widest = buckets.iter().map(|column| self.job.counters[column - 1].cap).fold(1, u32::max);
            buckets.iter().for_each(|column| self.job.counters[column - 1].cap = widest);
        }
        self.finished(shares, false)
    }

    /// Gives the question its `sample`. With the shares come the job, whose caps are still 1, and its forecast.
    pub(crate) fn divide_budget(
        &mut self,
        sample: Sample,
        schema: &Schema,
    ) -> Result<(Shares, Job, Vec<Cohorts>), JobError> {
        self.question.sample = Some(sample);
        self.job.question = self.question.text();
        let (fleet, usual) = (Fleet::default(), self.calibrated(USUAL, false)?);
        let cohorts = Forecast::of(&self.job, &self.question, schema, &fleet).cohorts;
        if Outlook::of(&usual, main_kind(&usual), &fleet).share_released(&cohorts) >= ENOUGH_RELEASED {
            return Ok((USUAL, usual, cohorts));
        }
        Ok((FOR_SMALL_COHORTS, self.calibrated(FOR_SMALL_COHORTS, false)?, cohorts))
    }

    /// Adds a narrow counter for each count, and then `cut`.
    fn add_counters(&mut self) -> Sample {
        let counts = self.counts;
        let mut add = |name: String, adds: &Expr| {
            let at = self.add_counter(name, adds);
            self.job.counters[at].name.clone()
        };
        let narrow = counts.iter().map(|(name, it)| add(format!("{name}_narrow"), &it.adds)).collect();
        Sample { narrow, cut: Some(add("cut".into(), &Expr::ONE)), ..Sample::default() }
    }

    /// Adds one that nobody selected, and returns its place.
    pub(crate) fn add_counter(&mut self, name: String, adds: &Expr) -> usize {
        let name = self.new_part(name);
        self.question.select.extend((*adds != Expr::ONE).then(|| (name.clone(), adds.clone())));
        self.job.counters.push(Counter { name, cap: 1 });
        self.job.counters.len() - 1
    }

    /// A name like this one that is free, for a counter that nobody selected.
    pub(crate) fn new_part(&mut self, name: String) -> String {
        let name = unused(name, self.taken.iter().chain(self.job.counters.iter().map(|it| &it.name)));
        self.notes.parts.insert(name.clone());
        name
    }

    /// The most that so many `rows` add to a `count`. A schema seldom says how their values are spread.
    pub(crate) fn amount(&self, count: usize, rows: f64) -> u64 {
        (rows.round() * self.counts[count].1.most_per_row as f64) as u64
    }

    /// Has a `counter` hold `amount`, in a unit if it must. Earlier rules held only as much as they could without. In the `unit`
    /// job, every cap is 1.
    pub(crate) fn set_cap(&mut self, counter: usize, amount: u64, unit: &Job) {
        let is_too_large = amount > largest_cap(unit, counter).min(MAX_CAP).into();
        let has_unit = self.has_units || is_too_large && self.rules == Rules::Present;
        match self.question.sample.as_mut().filter(|_| has_unit) {
            Some(sample) => {
                hold_in_units(&mut self.job.counters[counter], sample, amount, largest_cap(unit, counter))
            }
            None => {
                self.job.counters[counter].cap =
                    amount.min(largest_cap(unit, counter).min(MAX_CAP).into()) as u32
            }
        }
    }

    pub(crate) fn finished(mut self, shares: Shares, is_halved: bool) -> Result<Job, JobError> {
        (self.job.question, self.job.notes) = (self.question.text(), self.notes.text());
        self.calibrated(shares, is_halved)
    }

    /// With noise at which a phone can reach every cap on every day, unless it is to be halved on the narrow counters.
    fn calibrated(&self, shares: Shares, is_halved: bool) -> Result<Job, JobError> {
        let sample = self.question.sample.clone().unwrap_or_default();
        let wide = self.job.counters.iter().filter(|it| sample.is_wide(it)).count() as f64;
        let part = |name: &String| if self.question.select.contains_key(name) { 1.0 } else { FOR_PHONES };
        let for_means = if wide == 0.0 { 1.0 - shares.uploads } else { shares.narrow };
        let for_each_mean = for_means / sample.mean.iter().map(part).sum::<f64>();
        let noise = |counter: &Counter| {
            let cap = f64::from(counter.cap);
            match &sample {
                it if it.is_cut(counter) => cap / shares.cut.sqrt(),
                it if it.is_mean(counter) => cap / (for_each_mean * part(&counter.name)).sqrt(),
                it if it.is_narrow(counter) => {
                    cap / (shares.narrow / wide).sqrt() / if is_halved { 2.0 } else { 1.0 }
                }
                it if it.cut.is_none() => cap / ((1.0 - shares.uploads) / wide).sqrt(),
                it if it.is_only_wide() => cap / ((shares.wide + shares.narrow) / wide).sqrt(),
                _ => cap / (shares.wide / wide).sqrt(),
            }
        };
        let relative: Vec<_> =
            [shares.uploads.sqrt().recip()].into_iter().chain(self.job.counters.iter().map(noise)).collect();
        with_relative_noise(&self.job, &relative)
    }
}

/// Gives `counter` a cap of at `most` so many units, and a unit with which that holds `amount`.
fn hold_in_units(counter: &mut Counter, sample: &mut Sample, amount: u64, most: u32) {
    let unit = amount.div_ceil(most.clamp(1, MOST_UNITS).into()).max(1);
    counter.cap = amount.div_ceil(unit) as u32;
    sample.unit.extend(NonZeroU64::new(unit).filter(|_| unit > 1).map(|it| (counter.name.clone(), it)));
}

/// `job`, which is on check-ins, with units in which its counters hold these `amounts`. A phone has one row to draw from.
pub(crate) fn in_units(mut job: Job, question: &Question, amounts: &[u64]) -> Result<Job, JobError> {
    job.counters.iter_mut().for_each(|counter| counter.cap = 1);
    let (unit, mut sample) = (job.clone().calibrated()?, Sample::default());
    for (at, (counter, amount)) in job.counters.iter_mut().zip(amounts).enumerate() {
        hold_in_units(counter, &mut sample, *amount, largest_cap(&unit, at));
    }
    let question = Question { sample: Some(sample), ..question.clone() }.text();
    Job { question, notes: Notes { one_cohort: true, ..Notes::of(&job) }.text(), ..job }.calibrated()
}

/// `job`, with each column's noise so many times that of a column which has a cap of 1 and all of ρ.
pub(crate) fn with_relative_noise(job: &Job, relative: &[f64]) -> Result<Job, JobError> {
    // There each column has an equal share. The noise on `uploads` then gives that of a column with all of ρ.
    let unit = job.counters.iter().map(|it| Counter { cap: 1, ..it.clone() }).collect();
    let mut releases = Job { counters: unit, ..job.clone() }.calibrated()?.releases;
    let columns = job.columns() as f64;
    for (at, kind) in releases.iter_mut().enumerate() {
        for (days, calibration) in &mut kind.calibrations {
            let whole = (ROUNDING * calibration.variances[0] as f64 * kind.share.to_f64() / columns).sqrt();
            let noise: Vec<_> = relative.iter().map(|it| it * whole).collect();
            *calibration = job.clone().with_noise(&noise)?.releases[at].calibrations[days].clone();
        }
    }
    Ok(Job { releases, ..job.clone() })
}

/// The largest cap of a `counter` whose noise aggregators can draw, from the job in which its cap is 1.
fn largest_cap(unit: &Job, counter: usize) -> u32 {
    let calibrations = unit.releases.iter().flat_map(|kind| kind.calibrations.values());
    let variance = calibrations.map(|it| it.variances[1 + counter]).fold(1, u64::max);
    (MAX_VARIANCE / variance).isqrt() as u32
}

/// The kind of release that the caps are chosen for: the one with most of the budget, and of those the longest.
pub(crate) fn main_kind(job: &Job) -> &ReleaseKind {
    let by_share = |a: &&ReleaseKind, b: &&ReleaseKind| a.share.to_f64().total_cmp(&b.share.to_f64());
    job.releases.iter().max_by(by_share).expect("a calibrated job has releases")
}
