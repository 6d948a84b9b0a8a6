//! The phones' side of a trial: from one phone's rows to the record that it would seal, with the truth kept beside it.

use std::{collections::BTreeMap, iter::once, slice, sync::Arc};

use anyhow::{Context, Result};
use foldhash::{HashMap, HashMapExt};
use front::api::move_long_lists_out;
use phone::{Admitted, Limits, Meter, Tariff};
use protocol::{Cell, CheckedJob, CohortKey, Counter, Domain, Hash, Job, Layout, Slot, Slots};
use question::{Expr, Formula, Lists, Notes, Question, Row, Sample, Touched};
use rand::{RngExt, rngs::SmallRng};

/// Uploads with more rows than this are seldom alike.
const MAX_ALIKE_ROWS: usize = 2;
const MAX_KINDS: usize = 1 << 16;

/// A job, as phones hold it.
pub struct TrialJob {
    pub job: Arc<CheckedJob>,
    pub question: Question,
    /// The values of each dimension, including the lists that are too long for the job's entry.
    pub domains: Vec<Domain>,
    pub layout: Layout,
    /// The length of the release that is to be made, in hours.
    pub hours: u32,
    /// What each of the job's percentiles is of, by its place among the measures.
    percentiles: Vec<(usize, Expr)>,
    /// How many of the job's cohorts make one row of its result. It is 1 unless its percentiles are in classes.
    classes: u64,
    /// Whether each counter counts the rows that pass a test. A phone's own counts are then the true ones, until it caps them.
    only_counts: bool,
    lists: LongLists,
    /// What the meter charges in each hour of the job.
    tariffs: Vec<Tariff>,
}

/// The place of each name in each long list.
struct LongLists(HashMap<Hash, HashMap<String, u64>>);

/// What some phones sent into one release, and what they really saw.
pub struct Uploads {
    pub release: Slots,
    /// The records that are not empty, end to end.
    pub records: Vec<u8>,
    /// The columns of each [row](TrialJob::row_of), with no bounds, meter, unit or noise.
    pub truth: HashMap<CohortKey, Vec<f64>>,
    /// For each row and percentile, the weight of the events that had each value. The job itself counts only buckets of values.
    values: BTreeMap<(CohortKey, usize, i64), f64>,
    /// For each cohort and column, the mean over phones' draws of what they send. Empty if they draw nothing.
    pub means: HashMap<CohortKey, Vec<f64>>,
    /// Each column's total over all cohorts, after the job's bounds. It is the mean, if phones draw.
    pub within_bounds: Vec<f64>,
    /// The part of that which the meters let through.
    pub sent: Vec<f64>,
    coins: SmallRng,
    /// First uploads that wait to be sent together, by all that decides what they send, with how many there are.
    alike: HashMap<Vec<u64>, (Slot, Vec<Touched>, u32)>,
}

impl TrialJob {
    /// `hours` chooses among the job's kinds of release. The default is the longest.
    pub fn new(mut job: Job, hours: Option<u32>) -> Result<Self> {
        let domains: Vec<_> = job.dimensions.iter().map(|dimension| dimension.domain.clone()).collect();
        move_long_lists_out(&mut job);
        Limits::default().would_accept(&job, []).context("phones would refuse this job")?;
        let lengths: Vec<_> = job.releases.iter().map(|kind| kind.length).collect();
        let hours = lengths.iter().copied().rfind(|length| hours.is_none_or(|hours| hours == *length));
        let hours = hours
            .with_context(|| format!("--hours must be one of the job's lengths of release: {lengths:?}"))?;

        let places = |names: &[String]| names.iter().cloned().zip(0..).collect();
        let lists = job.dimensions.iter().zip(&domains).filter_map(|pair| match (&pair.0.domain, pair.1) {
            (Domain::Listed { blob, .. }, Domain::Names(names)) => Some((*blob, places(names))),
            _ => None,
        });
        let lists = LongLists(lists.collect());
        let job = Arc::new(job.check_for(false)?);
        let question: Question = job.question.parse()?;
        let percentiles = percentiles(&job, &question);
        let mut adds = job.counters.iter().filter_map(|counter| question.select.get(&counter.name));
        let is_test = |it: &Expr| {
            matches!(it, Expr::In(..) | Expr::Between(..) | Expr::Not(_) | Expr::And(_) | Expr::Or(_))
        };
        let only_counts = percentiles.is_empty() && !question.has_means() && adds.all(is_test);
        Ok(Self {
            percentiles,
            only_counts,
            classes: Notes::of(&job).classes.map_or(1, |it| it.positions()),
            question,
            layout: Layout::new(vec![job.clone()]).context("the job's uploads would be too large")?,
            tariffs: job.slots.iter().filter_map(|slot| Tariff::of(&job, slot)).collect(),
            job,
            domains,
            hours,
            lists,
        })
    }

    /// The release of the chosen length that holds `slot`.
    pub fn release_at(&self, slot: Slot) -> Slots {
        let start = slot.0 - (slot.0 - self.job.slots.start.0) % self.hours;
        Slots::starting(Slot(start), self.hours).within(self.job.slots)
    }

    /// For a phone that draws this cohort with this `chance`, the mean of what it adds to each column.
    fn mean(&self, sample: &Sample, cohort: &Touched, chance: f64) -> Vec<f64> {
        let sent = |(at, counter)| (query::mean_sent(&self.job, sample, cohort, chance, at), counter);
        let counts: Vec<(_, &Counter)> = self.job.counters.iter().enumerate().map(sent).collect();
        // A count that is a fraction above its cap is rounded up so often, and one coin rounds all of them.
        let excesses =
            counts.iter().filter(|(_, it)| sample.is_wide(it)).map(|([kept, whole], _)| whole - kept);
        let cut = excesses.fold(0.0, f64::max).min(chance);
        let means = counts.iter().map(|([kept, _], it)| if sample.is_cut(it) { cut } else { *kept });
        once(chance).chain(means).collect()
    }

    /// The key of the row of the result that has `cohort`. If that has classes, it is the key of the first.
    pub fn row_of(&self, cohort: CohortKey) -> CohortKey {
        cohort.number().filter(|_| self.classes > 1).map_or(cohort, |it| (it - it % self.classes).into())
    }

    /// A column to which every row adds 1.
    pub fn every_row(&self) -> Option<usize> {
        self.job.counters.iter().position(|it| !self.question.select.contains_key(&it.name)).map(|at| 1 + at)
    }

    /// What a 1 in a release's `column` stands for.
    pub fn unit(&self, column: usize) -> f64 {
        column.checked_sub(1).map_or(1.0, |at| self.question.unit_of(&self.job.counters[at]) as f64)
    }

    /// Whether `cohort` is one of a `ROLLUP`'s subtotals, whose rows are in other cohorts too.
    pub fn is_subtotal(&self, cohort: CohortKey) -> bool {
        let last = self.domains.last().filter(|_| self.question.rollup);
        last.zip(cohort.number()).is_some_and(|(last, number)| (number + 1).is_multiple_of(last.size()))
    }
}

impl Uploads {
    pub fn none(job: &TrialJob, release: Slots) -> Self {
        let zeros = vec![0.0; job.job.columns()];
        Self {
            release,
            records: Vec::new(),
            truth: HashMap::new(),
            values: BTreeMap::new(),
            means: HashMap::new(),
            within_bounds: zeros.clone(),
            sent: zeros,
            coins: rand::make_rng(),
            alike: HashMap::new(),
        }
    }

    /// Has the phone with this `meter` upload `rows` in `slot`. An upload before the release only runs the meter down.
    pub fn add<R>(&mut self, trial: &TrialJob, meter: &mut Meter, slot: Slot, rows: &[R])
    where
        for<'a> &'a R: Row,
    {
        let touched = self.touched(trial, slot, rows);
        self.send(trial, meter, slot, touched, 1);
    }

    /// As [`Self::add`], for a phone that makes no other upload. Call [`Self::flush`] after the last.
    pub fn add_only<R>(&mut self, trial: &TrialJob, slot: Slot, rows: &[R])
    where
        for<'a> &'a R: Row,
    {
        let touched = self.touched(trial, slot, rows);
        let TrialJob { question, .. } = trial;
        let is_rounded = question.has_units() || question.has_means() && rows.len() > 1;
        let is_drawn = question.sample.is_some() && touched.len() > 1 || is_rounded;
        if is_drawn || rows.len() > MAX_ALIKE_ROWS {
            return self.send(trial, &mut Meter::default(), slot, touched, 1);
        }
        let mut kind = Vec::with_capacity(1 + touched.len() * (4 + trial.job.columns()));
        kind.push(slot.0.into());
        for Touched { cell, counted_rows, .. } in &touched {
            kind.extend(cell.cohort.0);
            kind.extend(cell.counts.iter().chain([counted_rows]).map(|it| u64::from(*it)));
        }
        self.alike.entry(kind).or_insert((slot, touched, 0)).2 += 1;
        if self.alike.len() == MAX_KINDS {
            self.flush(trial);
        }
    }

    pub fn flush(&mut self, trial: &TrialJob) {
        for (slot, touched, phones) in std::mem::take(&mut self.alike).into_values() {
            self.send(trial, &mut Meter::default(), slot, touched, phones);
        }
    }

    /// The cohorts that `rows` fall in. If `slot` is in the release, they are added to the truth.
    fn touched<R>(&mut self, trial: &TrialJob, slot: Slot, rows: &[R]) -> Vec<Touched>
    where
        for<'a> &'a R: Row,
    {
        let touched = trial.question.touched(&trial.job, rows.iter(), &trial.lists);
        match (self.release.contains(slot), trial.only_counts) {
            (false, _) => {}
            (true, false) => self.add_truth(trial, rows, &touched),
            (true, true) => {
                for Touched { cell, .. } in &touched {
                    let sums =
                        self.truth.entry(cell.cohort).or_insert_with(|| vec![0.0; trial.job.columns()]);
                    sums.iter_mut()
                        .zip(once(&1).chain(&cell.counts))
                        .for_each(|(sum, count)| *sum += f64::from(*count));
                }
            }
        }
        touched
    }

    /// For so many `phones`, which have equal meters and need no coins to differ.
    fn send(&mut self, trial: &TrialJob, meter: &mut Meter, slot: Slot, touched: Vec<Touched>, phones: u32) {
        let TrialJob { job, question, .. } = trial;
        let is_counted = self.release.contains(slot);
        let mut bounded: Vec<(_, Vec<f64>)> = Vec::new();
        if let Some(sample) = question.sample.as_ref().filter(|_| is_counted) {
            bounded.extend(
                query::chances(&touched).map(|(it, chance)| (it.cell.cohort, trial.mean(sample, it, chance))),
            );
        }
        let mut cells = question.choose(job, touched, || self.coins.random());
        for Cell { cohort, counts } in cells.iter().filter(|_| is_counted && question.sample.is_none()) {
            let capped = counts.iter().zip(&job.counters).map(|(count, counter)| counter.cap.min(*count));
            bounded.push((*cohort, once(1).chain(capped).map(f64::from).collect()));
        }
        let admitted = meter.admit(
            &trial.tariffs[(slot.0 - job.slots.start.0) as usize],
            &mut cells,
            &Limits::default(),
        );
        for (cohort, mut columns) in bounded {
            columns.iter_mut().for_each(|it| *it *= f64::from(phones));
            self.add_bounded(trial, cohort, columns, admitted);
        }
        if is_counted && !cells.is_empty() {
            let record = trial.layout.pack(|_| std::mem::take(&mut cells));
            (0..phones).for_each(|_| self.records.extend_from_slice(&record));
        }
    }

    /// Accounts for what one upload adds to each column of `cohort`, of which the meter `admitted` some.
    fn add_bounded(
        &mut self,
        trial: &TrialJob,
        cohort: CohortKey,
        mut columns: Vec<f64>,
        admitted: Admitted,
    ) {
        let (sample, is_subtotal) = (trial.question.sample.as_ref(), trial.is_subtotal(cohort));
        if !is_subtotal {
            add(&mut self.within_bounds, &columns);
        }
        match admitted {
            Admitted::Whole => {}
            Admitted::WithoutNarrow => {
                let counts = columns[1..].iter_mut().zip(&trial.job.counters);
                counts
                    .filter(|(_, it)| sample.is_some_and(|sample| sample.is_narrow(it)))
                    .for_each(|(count, _)| *count = 0.0);
            }
            Admitted::Nothing(_) => return,
        }
        if !is_subtotal {
            add(&mut self.sent, &columns);
        }
        if sample.is_some() {
            self.means.entry(cohort).and_modify(|sums| add(sums, &columns)).or_insert(columns);
        }
    }

    /// Each row is counted alone, so that no limit on a phone's rows applies. Together they have touched `all` these cohorts.
    fn add_truth<R>(&mut self, trial: &TrialJob, rows: &[R], all: &[Touched])
    where
        for<'a> &'a R: Row,
    {
        let TrialJob { job, question, lists, percentiles, .. } = trial;
        let (mut named, sample) = (Vec::new(), question.sample.as_ref());
        for row in rows {
            for touched in question.touched(job, slice::from_ref(row).iter(), lists) {
                let cohort = &trial.row_of(touched.cell.cohort);
                let rivals = all.iter().filter(|it| it.level == touched.level).map(|it| it.counted_rows);
                let weight = if question.has_means() { f64::from(rivals.sum::<u32>()).recip() } else { 1.0 };
                let sums = self.truth.entry(*cohort).or_insert_with(|| vec![0.0; job.columns()]);
                if !named.contains(cohort) {
                    named.push(*cohort);
                    sums[0] += 1.0;
                }
                let counters = sums[1..].iter_mut().zip(&job.counters);
                for (sum, counter) in
                    counters.filter(|(_, it)| !sample.is_some_and(|sample| sample.is_cut(it)))
                {
                    let adds =
                        question.select.get(&counter.name).map_or(1.0, |it| query::without_bounds(it, &row));
                    *sum += if sample.is_some_and(|it| it.is_mean(counter)) { adds * weight } else { adds };
                }
                for (measure, value) in
                    percentiles.iter().filter_map(|(at, of)| Some((*at, of.integer(&row, 0)?)))
                {
                    *self.values.entry((*cohort, measure, value)).or_default() += weight;
                }
            }
        }
    }

    /// The least value that the share `quantile` of a cohort's rows do not exceed.
    pub fn true_percentile(&self, cohort: CohortKey, measure: usize, quantile: f64) -> Option<f64> {
        let mut values = self.values.range((cohort, measure, i64::MIN)..=(cohort, measure, i64::MAX));
        let mut left = quantile * values.clone().map(|(_, rows)| rows).sum::<f64>();
        values.find_map(|((.., value), rows)| {
            left -= *rows;
            (left <= 0.0).then_some(*value as f64)
        })
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.records.extend(other.records);
        add(&mut self.within_bounds, &other.within_bounds);
        add(&mut self.sent, &other.sent);
        other.values.into_iter().for_each(|(key, rows)| *self.values.entry(key).or_default() += rows);
        for (all, others) in [(&mut self.truth, other.truth), (&mut self.means, other.means)] {
            for (cohort, more) in others {
                all.entry(cohort).and_modify(|sums| add(sums, &more)).or_insert(more);
            }
        }
        self
    }
}

fn add(sums: &mut [f64], more: &[f64]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += *more);
}

/// Each bucket of a percentile counts the rows in which some expression lies between two ends. This finds that expression.
fn percentiles(job: &Job, question: &Question) -> Vec<(usize, Expr)> {
    fn tested(bucket: &Expr) -> Option<Expr> {
        match bucket {
            Expr::First(_, test) => tested(test),
            Expr::Or(tests) => tested(tests.first()?),
            Expr::Between(value, ..) => Some(Expr::clone(value)),
            _ => None,
        }
    }
    let of = |formula: &Formula| match formula {
        Formula::Percentile { buckets, .. } => {
            tested(question.select.get(&job.counters[buckets.first()? - 1].name)?)
        }
        _ => None,
    };
    Notes::of(job).measures.iter().enumerate().filter_map(|(at, it)| Some((at, of(&it.formula)?))).collect()
}

impl Lists for LongLists {
    fn position(&self, blob: &Hash, name: &str) -> Option<u64> {
        self.0.get(blob)?.get(name).copied()
    }
}
