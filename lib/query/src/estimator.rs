//! From the noisy totals of a release's rows to its counts and measures. Every form of a release gets them from here.
//!
//! A [sampled](crate::sampling) job has two totals for each count. The wide one is unbiased and noisy. The narrow one is
//! precise and too low, by a ratio that all the rows measure together. A row's estimate weighs its own wide total against
//! its narrow one times that ratio (empirical Bayes). So large cohorts go by their own measurement, and small ones by the
//! pooled ratio. See journal/right-answers-by-default.md. A cohort may be unlike the others, so its interval also holds
//! all that [its own totals](crate::paired) allow. In a job [per phone](crate::per_phone), a count's mean is its narrow total.

use std::collections::BTreeMap;

use protocol::{Job, Slots};
use question::{Formula, Notes, Pair, Question, Value};

use crate::{Interval, Total, estimate, noise::affords_every_cap, paired::Paired, percentile_beside};

/// The variance of the compiler's guess at a ratio. For a mean, whose ratio can be far above 1, it is relative.
const GUESS_VARIANCE: f64 = 0.09;
/// A cohort's own ratio differs from the pooled one by about this much, and this share of the pooled one's excess over 1.
const LEAST_SPREAD: f64 = 0.01;
const SPREAD_PER_EXCESS: f64 = 0.8;
/// Wide totals so many times the guess mean that many phones sent no narrow counts.
const FAR_ABOVE_GUESS: f64 = 1.5;
/// Phones that leave their narrow counts out may have so many times as many rows as the others.
const BUSIER: f64 = 1.5;
/// Standard deviations beyond which a sign begins to widen an interval, and beyond which noise explains nothing. More are
/// needed to mark a row, since a release has many.
const LIKELY: f64 = 2.0;
const SURE: f64 = 3.5;
const SURE_OF_CUT: f64 = 4.0;
/// What the wide cap may cut off unseen, as a share of a count and of a rate.
const UNSEEN_IN_COUNT: f64 = 0.01;
const UNSEEN_IN_RATE: f64 = 0.005;
/// Phones that are over a wide cap are taken to be over it by at most so many times the cap, on average.
const BEYOND_CAP: f64 = 4.0;

/// What the rows of one release, or of one sum of releases, show together.
pub struct Estimator {
    /// `None` for a job whose phones draw nothing.
    sampled: Option<Sampled>,
    /// For each level of subtotals.
    pools: BTreeMap<usize, Pool>,
}

/// One row, estimated.
pub struct Estimated {
    /// Each column's count. In place of a wide total is the estimate of the count that no cap has cut.
    pub counts: Vec<Interval>,
    /// How many uploads were over a wide cap, if there surely were some here, or in the cohorts that are like this one.
    pub beyond_bounds: Option<f64>,
    totals: Vec<Total>,
    /// For each column whose cut is measured, what those uploads have lost if their tail is a power law.
    lost: BTreeMap<usize, f64>,
    /// By the column of the wide total.
    pairs: BTreeMap<usize, Paired>,
}

/// The parts that the columns of a sampled job play.
struct Sampled {
    pairs: Vec<Pair>,
    cut: Option<usize>,
    /// The wide columns, if that measures their cut and they are in no pair.
    only_wide: Vec<usize>,
    /// Of each column, for one upload.
    caps: Vec<f64>,
    /// The mean ones, each with whether phones round what they send there.
    means: Vec<(usize, bool)>,
    /// The narrow columns that, added up, have at least 1 from each upload that sent them.
    of_all_rows: Vec<usize>,
    /// Whether a phone can have several cohorts to draw from.
    is_drawn: bool,
    /// Whether its cohorts are a rollout's arms. The chance of which phones are in which then stays the same on every day.
    has_arms: bool,
    /// Whether the job's own budget can make phones leave the narrow counts out.
    is_rationed: bool,
}

/// What the rows of one level show.
struct Pool {
    /// One for each pair. `None` if the narrow totals are of no use.
    ratios: Vec<Option<Ratio>>,
    /// How many narrow rows each upload should have.
    rows_per_upload: f64,
    /// How many of those the level as a whole lacks.
    missing_per_upload: f64,
    /// The share of uploads that were over a wide cap, in the rows that have too few of them to show it alone.
    cut_per_upload: Option<Total>,
}

/// Of a true total to a narrow one.
#[derive(Clone, Copy)]
struct Ratio {
    value: f64,
    variance: f64,
}

impl Estimator {
    /// `rows` are all that were released, each with the number of dimensions that it rolls up, and a total for each of
    /// the job's columns.
    pub fn new(job: &Job, rows: impl Iterator<Item = (usize, Vec<Total>)>) -> Self {
        let sampled = Sampled::of(job);
        let mut levels = BTreeMap::<_, Vec<_>>::new();
        if sampled.as_ref().is_some_and(|it| !it.pairs.is_empty() || !it.only_wide.is_empty()) {
            rows.for_each(|(level, row)| levels.entry(level).or_default().push(row));
        }
        let pool = |(level, rows): (_, Vec<_>)| Some((level, sampled.as_ref()?.pool(&rows)));
        Self { pools: levels.into_iter().filter_map(pool).collect(), sampled }
    }

    /// For one of those rows.
    pub fn row(&self, level: usize, row: &[Total]) -> Estimated {
        self.sum(level, row, 0)
    }

    /// For one that is a sum, whose parts showed so many uploads to be `beyond_bounds`. The others' noise may hide those.
    pub fn sum(&self, level: usize, row: &[Total], beyond_bounds: u64) -> Estimated {
        let (mut totals, mut counts) = (row.to_vec(), row.iter().map(|it| it.interval()).collect::<Vec<_>>());
        let (mut lost, mut pairs) = (BTreeMap::new(), BTreeMap::new());
        let Some(job) = &self.sampled else {
            return Estimated { counts, beyond_bounds: None, totals, lost, pairs };
        };
        let with_the_draw = if job.is_drawn { Total::interval_with_chance } else { Total::interval };
        if job.pairs.is_empty() {
            for column in 1..row.len() {
                totals[column].cap = job.caps[column];
                counts[column] = with_the_draw(totals[column]);
            }
        }
        for &(column, is_rounded) in &job.means {
            totals[column].cap = job.caps[column];
            counts[column] =
                if is_rounded { Total::interval_with_chance } else { with_the_draw }(totals[column]);
        }
        if job.has_arms {
            totals.iter_mut().zip(row).for_each(|(total, whole)| total.cap = whole.cap);
        }
        let pool = self.pools.get(&level);
        let in_parts =
            Total { value: 1.0, variance: SURE_OF_CUT.powi(-2), cap: 1.0 }.scaled(beyond_bounds as f64);
        let surely_cut = job.cuts(row, pool).find(is_surely_cut).or((beyond_bounds > 0).then_some(in_parts));
        let beyond_bounds = surely_cut.map(|it| it.value);
        let likely_beyond =
            job.cuts(row, pool).map(|it| it.value - LIKELY * it.variance.sqrt()).fold(0.0, f64::max);
        let caps_lost = beyond_bounds.map_or(0.0, |it| it * job.caps_lost(row, it));
        let caps_unseen = BEYOND_CAP * surely_cut.map_or(likely_beyond / 2.0, |it| it.interval().high);
        let unseen = |column: usize, total: Total| {
            UNSEEN_IN_COUNT * total.value.max(0.0) + caps_unseen * job.caps[column]
        };
        for &column in &job.only_wide {
            lost.insert(column, caps_lost * job.caps[column]);
            counts[column].high += unseen(column, row[column]);
        }
        for (at, pair) in job.pairs.iter().enumerate() {
            let total = job.count(at, row, pool);
            lost.insert(pair.wide, caps_lost * job.caps[pair.wide]);
            let unseen = unseen(pair.wide, total);
            let [wide, narrow] = [pair.wide, pair.narrow].map(|at| Total { cap: job.caps[at], ..row[at] });
            let own = Paired::new(wide, narrow);
            let count = own.around(with_the_draw(total), with_the_draw);
            pairs.insert(pair.wide, own);
            (totals[pair.wide], counts[pair.wide]) = (total, own.allowing_for(unseen, count, with_the_draw));
        }
        Estimated { counts, beyond_bounds, totals, lost, pairs }
    }
}

impl Estimated {
    /// As [`estimate`], from the estimated counts.
    pub fn measure(&self, formula: &Formula, slots: Slots, labels: &[Value]) -> Option<Interval> {
        let found = estimate(formula, &self.totals, slots, labels)?;
        if let Formula::Hourly { column, .. } = formula
            && let Some(own) = self.pairs.get(column)
        {
            let of = |total| estimate(formula, &vec![total; 1 + column], slots, labels).unwrap_or(found);
            return Some(own.around(found, of));
        }
        if let Formula::Percentile { buckets, .. } = formula
            && let Some(lost) = buckets.first().and_then(|it| self.lost.get(it))
        {
            let rows: f64 = buckets.iter().map(|it| self.totals[*it].value).sum();
            return percentile_beside(lost / rows, formula, |it| estimate(it, &self.totals, slots, labels));
        }
        let &Formula::Ratio { numerator, denominator, offset, most_per_row } = formula else {
            return Some(found);
        };
        let Some(lost) = self.lost.get(&numerator).zip(self.lost.get(&denominator)) else {
            return Some(found);
        };
        let (least, per_row) = (offset as f64, most_per_row.map_or(f64::INFINITY, f64::from));
        let own = match self.pairs.get(&numerator).zip(self.pairs.get(&denominator)) {
            Some((above, below)) => above.over(*below, most_per_row)?.plus(Interval::exactly(least)),
            None => found,
        };
        let found = found.reaching(own);
        let unseen = UNSEEN_IN_RATE * (found.value - least);
        // The rows that the caps cut may all add nothing to the numerator, or all add the most that a row can.
        let [above, below] = [lost.0, lost.1].map(|it| it / self.totals[denominator].value);
        let above = most_per_row.map_or(above, |most| above.max(f64::from(most) * below));
        let low = found.low - (found.low - least) * below / (1.0 + below);
        let high = found.high + above * (1.0 - (found.high - least) / per_row) / (1.0 + above / per_row);
        Some(Interval { low: (low - unseen).max(least), high: (high + unseen).min(least + per_row), ..found })
    }
}

impl Sampled {
    fn of(job: &Job) -> Option<Self> {
        let (question, notes) = (job.question.parse::<Question>().ok()?, Notes::of(job));
        let sample = question.sample.as_ref()?;
        let narrow = notes.pairs.iter().map(|pair| pair.narrow);
        let is_plain = |column: &usize| !question.select.contains_key(&job.counters[column - 1].name);
        let caps = job.counters.iter().map(|it| f64::from(it.cap) * sample.unit_of(it) as f64);
        let means = (1..).zip(&job.counters).filter(|(_, it)| sample.is_mean(it));
        Some(Self {
            means: means.map(|(column, _)| (column, !is_plain(&column))).collect(),
            cut: job.counters.iter().position(|counter| sample.is_cut(counter)).map(|at| 1 + at),
            only_wide: (1..)
                .zip(&job.counters)
                .filter(|(_, it)| sample.is_only_wide() && sample.is_wide(it))
                .map(|it| it.0)
                .collect(),
            caps: [1.0].into_iter().chain(caps).collect(),
            of_all_rows: narrow.clone().find(is_plain).map_or_else(|| narrow.collect(), |it| vec![it]),
            is_drawn: !notes.one_cohort,
            has_arms: question.rollout.is_some(),
            is_rationed: !affords_every_cap(job),
            pairs: notes.pairs,
        })
    }

    fn pool(&self, rows: &[Vec<Total>]) -> Pool {
        let sum: Vec<_> =
            (0..self.caps.len()).map(|column| Total::sum(rows.iter().map(|row| row[column]))).collect();
        // Only where phones ration them are fewer narrow rows than other cohorts' a sign that some are missing.
        let usual = if self.is_rationed { self.all_rows(&sum).value / sum[0].value.max(1.0) } else { 1.0 };
        // Noise can hide from each small row what their sum shows.
        let mut pool = Pool {
            ratios: Vec::new(),
            rows_per_upload: usual.max(1.0),
            missing_per_upload: 0.0,
            cut_per_upload: self.cut_per_upload(rows),
        };
        pool.missing_per_upload = self.missing_rows(&sum, &pool) / sum[0].value.max(1.0);
        let ratio = |pair: &Pair| {
            let (most, narrow, wide) = (FAR_ABOVE_GUESS * pair.ratio, sum[pair.narrow], sum[pair.wide]);
            let noise = (wide.variance + most.powi(2) * narrow.variance).sqrt();
            let rows: Vec<_> =
                rows.iter().map(|row| (self.narrow(pair, row, &pool), row[pair.wide])).collect();
            let variance = GUESS_VARIANCE * if self.means.is_empty() { 1.0 } else { pair.ratio.powi(2) };
            // Every phone sends its means.
            (!self.means.is_empty() || wide.value - most * narrow.value <= SURE * noise)
                .then(|| Ratio::pooled(&rows, Ratio { value: pair.ratio, variance }))
        };
        Pool { ratios: self.pairs.iter().map(ratio).collect(), ..pool }
    }

    /// Those phones may be in all cohorts alike, which the large ones show best, or else in the many small ones. So rows
    /// are weighed by their uploads and then equally, and the clearest sign counts. Rows that show it alone speak for the
    /// others only if those together could have as large a share.
    fn cut_per_upload(&self, rows: &[Vec<Total>]) -> Option<Total> {
        let column = self.cut?;
        let share = |rows: &[&Vec<Total>], power: i32| {
            let weight = |row: &[Total]| row[0].value.powi(power);
            let uploads: f64 = rows.iter().map(|row| weight(row) * row[0].value).sum();
            Total::sum(rows.iter().map(|row| row[column].scaled(weight(row) / uploads)))
        };
        let all: Vec<_> = rows.iter().filter(|row| row[0].value > 0.0).collect();
        let quiet: Vec<_> = all.iter().copied().filter(|row| !is_surely_cut(&row[column])).collect();
        let (in_quiet, in_all) = (share(&quiet, 1), share(&all, 1));
        let is_alike = in_all.value <= in_quiet.value + LIKELY * in_quiet.variance.sqrt();
        let signs = [in_quiet, share(&quiet, 0)].into_iter().chain(is_alike.then_some(in_all));
        let clarity = |it: &Total| it.value / it.variance.sqrt();
        signs.filter(|it| it.value > 0.0).max_by(|a, b| clarity(a).total_cmp(&clarity(b)))
    }

    /// How many of the uploads of `row` were over a wide cap: by its own count, and then by the pooled share, unless its
    /// own count rules that out.
    fn cuts(&self, row: &[Total], pool: Option<&Pool>) -> impl Iterator<Item = Total> + use<> {
        let own = self.cut.map(|column| row[column]);
        let pooled = pool.and_then(|pool| Some(pool.cut_per_upload?.scaled(row[0].value)));
        let fits = |it: &Total| {
            own.is_some_and(|own| (1.0..=own.value + SURE * own.variance.sqrt()).contains(&it.value))
        };
        own.into_iter().chain(pooled.filter(fits))
    }

    /// How many times its wide cap each of the `cut` uploads of `row` lost, if their counts follow a power law. Its exponent
    /// is the one that puts as much between the two caps as the totals show.
    fn caps_lost(&self, row: &[Total], cut: f64) -> f64 {
        let exponent = |&Pair { narrow, wide, .. }: &Pair| {
            let between = (row[wide].value - row[narrow].value).max(0.0) / (cut * self.caps[wide]);
            let span = (self.caps[wide] / self.caps[narrow]).max(2.0).ln();
            (0..20).fold(1.0, |exponent: f64, _| (exponent * between).ln_1p() / span)
        };
        self.pairs.iter().map(exponent).fold(BEYOND_CAP.recip(), f64::max).recip()
    }

    /// The estimate from the pair numbered `at`. Its `cap` is what a typical one of its events shares an upload with.
    fn count(&self, at: usize, row: &[Total], pool: Option<&Pool>) -> Total {
        let pair @ &Pair { narrow, wide, .. } = &self.pairs[at];
        let pooled =
            pool.and_then(|pool| Some(pool.ratios[at]?.estimate(self.narrow(pair, row, pool), row[wide])));
        // No truth is under its narrow total, however unlucky the wide one is. A floor at that total itself would bias the
        // estimates of cohorts that no cap cuts: see journal/a-floor-under-estimates.md.
        let total = pooled.unwrap_or(row[wide]);
        let total = Total { value: total.value.max(row[narrow].interval().low), ..total };
        let (within, beyond) = (row[narrow].value.max(0.0), (total.value - row[narrow].value).max(0.0));
        let clumped = self.caps[narrow] * within + self.caps[wide] / 2.0 * beyond;
        Total { cap: (clumped / total.value.max(1.0)).min(self.caps[wide]), ..total }
    }

    /// The narrow total of `pair`, with a variance that also allows for the uploads which seem to have left it out. Their
    /// phones may only be quieter than the others, and nothing but the wide total can tell.
    fn narrow(&self, pair: &Pair, row: &[Total], pool: &Pool) -> Total {
        let size = |total: Total| total.value.max(0.0).hypot(total.variance.sqrt()).max(1.0);
        let narrow = row[pair.narrow];
        let missing = BUSIER * self.missing_rows(row, pool) * size(narrow) / size(self.all_rows(row));
        Total { variance: narrow.variance + missing.powi(2), ..narrow }
    }

    /// How many narrow rows the uploads of `row` lack, beyond what noise may explain.
    fn missing_rows(&self, row: &[Total], pool: &Pool) -> f64 {
        if !self.means.is_empty() {
            return 0.0;
        }
        let (uploads, rows) = (row[0], self.all_rows(row));
        let shortfall = (pool.rows_per_upload * uploads.value - rows.value).max(0.0);
        let variance = pool.rows_per_upload.powi(2) * uploads.variance + rows.variance;
        let explained = if self.is_rationed { variance } else { LIKELY.powi(2) * variance };
        let own = (shortfall.powi(2) - explained).max(0.0).sqrt();
        own.max(pool.missing_per_upload * uploads.value)
    }

    fn all_rows(&self, row: &[Total]) -> Total {
        Total::sum(self.of_all_rows.iter().map(|column| row[*column]))
    }
}

fn is_surely_cut(cut: &Total) -> bool {
    cut.value > SURE_OF_CUT * cut.variance.sqrt()
}

impl Ratio {
    /// From each row's narrow and wide total, by weighted least squares, with the compiler's `guess` as a prior.
    fn pooled(rows: &[(Total, Total)], guess: Self) -> Self {
        // The weights depend on the answer, and three rounds settle it.
        let mut ratio = guess;
        for _ in 0..3 {
            let (mut precision, mut sum) = (1.0 / guess.variance, guess.value / guess.variance);
            for (narrow, wide) in rows {
                let size = narrow.value.max(0.0);
                let variance =
                    wide.variance + ratio.value.powi(2) * narrow.variance + (ratio.spread() * size).powi(2);
                precision += size * size / variance.max(1.0);
                sum += size * wide.value / variance.max(1.0);
            }
            ratio = Self { value: (sum / precision).max(1.0), variance: 1.0 / precision };
        }
        ratio
    }

    fn spread(self) -> f64 {
        LEAST_SPREAD + SPREAD_PER_EXCESS * (self.value - 1.0)
    }

    fn estimate(self, narrow: Total, wide: Total) -> Total {
        let expected = self.value * narrow.value;
        let relative = self.variance + self.spread().powi(2);
        let variance = self.value.powi(2) * narrow.variance + narrow.value.max(0.0).powi(2) * relative;
        // A wide total that is higher than noise explains shows that this cohort is unlike the others. It cannot be far
        // lower, since it holds all that the narrow one does.
        let variance = variance.max((wide.value - expected).max(0.0).powi(2) - SURE.powi(2) * wide.variance);
        let weight = if variance > 0.0 { variance / (variance + wide.variance) } else { 0.0 };
        Total { value: expected + weight * (wide.value - expected), variance: weight * wide.variance, ..wide }
    }
}
