//! What a release is from: the phones that can answer its job, and the time that their uploads cover.
//!
//! Nothing in a job's own releases shows either. So one more job counts them, on every check-in, and the ledger has the number
//! of all uploads. See journal/measuring-coverage.md.

use std::collections::BTreeMap;

use phone::{
    Action,
    coverage::{HOURS_COVERED, MAX_DAYS_AGO, MAX_HOURS_COVERED, SCHEMA_SIZE, day_column},
};
use privacy::{Budget, Fraction};
use protocol::{
    CheckedJob, CohortKey, Counter, Dimension, Domain, Job, Release, ReleaseKind, Row, Slot, Slots,
};
use question::{CHECK_INS, Expr, Notes, Question, Sample, Value};

use crate::{Interval, Schema, Total, Values, respondents, rolls, sampling::with_relative_noise};

/// The column of the phone by which coverage is measured, if the schema has it.
pub const REGION: &str = "region";
/// The job lists the regions in its entry.
const MAX_REGIONS_BYTES: usize = 8 << 10;
/// Or it has a range of at most so many numbers.
const MAX_REGIONS: u64 = 2048;
/// It takes 2% of what a phone allows.
const BUDGET: Budget = Budget { epsilon: 0.62, delta: 1e-12 };
pub(crate) const THRESHOLD: u64 = 100;
const TERM_HOURS: u32 = 28 * 24;
/// The parts of its ρ. The counters of one kind divide theirs equally.
const FOR_UPLOADS: f64 = 0.35;
const FOR_HOURS: f64 = 0.25;
const FOR_SCHEMA: f64 = 0.15;
const FOR_DAYS: f64 = 0.25;
/// Counts are whole if at least this share can answer, and at least the second share surely can.
const NEARLY_ALL: f64 = 0.99;
const SURELY: f64 = 0.98;
/// A count of phone-days that is within so many standard deviations of zero is taken for noise.
const SURE: f64 = 3.5;
/// The counter of the check-ins whose app has another schema than the job was made for.
const OTHER_SCHEMA: &str = "other_schema";

/// The share for a job that every version of the SDK can read.
pub const ALL: Interval = Interval { value: 1.0, low: 1.0, high: 1.0 };

/// One release of a job that measures coverage, or of a roll.
#[derive(Clone, Debug, PartialEq)]
pub struct Census {
    /// Its hours.
    pub slots: Slots,
    /// The names of each row's totals, after the first.
    counters: Vec<String>,
    fleet: Option<Vec<Total>>,
    /// Each that the job lists, with `None` if it was withheld.
    regions: BTreeMap<Value, Option<Vec<Total>>>,
    /// The most check-ins that a withheld row has.
    threshold: Total,
    schema_size: Option<i64>,
}

/// The job that measures it, from the midnight `start` on.
pub fn job(name: &str, start: Slot, schema: &Schema) -> Job {
    let notes = Notes {
        owner: admission::pauses::DEPLOYMENT.into(),
        description: "Which phones can answer other jobs, and the time that their uploads cover".into(),
        renews: true,
        schema_size: Some(schema.size()),
        ..Notes::default()
    };
    let dimensions = Vec::from_iter(regions(schema));
    let mut question = Question { rollup: !dimensions.is_empty(), ..of_every_check_in() };
    let (mut counters, mut noise) = (Vec::new(), vec![FOR_UPLOADS.sqrt().recip()]);
    for (counter, adds, share) in self::counters(schema.size()) {
        if adds.columns().all(|column| schema.fills_in(column)) {
            noise.push(f64::from(counter.cap) / share.sqrt());
            question = question.selecting(&counter.name, adds);
            counters.push(counter);
        }
    }
    let job = Job {
        name: name.into(),
        question: question.text(),
        notes: notes.text(),
        max_cohorts: 1 + dimensions.len() as u32,
        dimensions,
        counters,
        k: THRESHOLD,
        slots: Slots::starting(Slot(0), TERM_HOURS),
        budget: Some(BUDGET),
        releases: vec![ReleaseKind::new(24, Fraction::ONE)],
    };
    // The noise is the same from any midnight. Whether a term can start at this one is for the job's check to say.
    Job {
        slots: Slots::starting(start, TERM_HOURS),
        ..with_relative_noise(&job, &noise).expect("the job is sound")
    }
}

/// Whether `job` measures it as [`job`]'s do: daily, in small fleets too, and with a term that a successor can wait for.
pub fn is_term(job: &Job) -> bool {
    job.k <= THRESHOLD
        && job.slots.len() <= TERM_HOURS
        && job.releases.iter().all(|it| it.length == 24)
        && is_measured_by(job)
}

/// Whether `job` measures it. The first such jobs had no counters, and measure only who can answer.
pub fn is_measured_by(job: &Job) -> bool {
    let is_by_region = match &job.dimensions[..] {
        [] => false,
        [Dimension { column, domain: Domain::Names(_) | Domain::Range { .. } }] if column == REGION => true,
        _ => return false,
    };
    job.question.parse().is_ok_and(|asked: Question| {
        asked.from == CHECK_INS && asked.sample.is_some() && {
            let known = counters(Notes::of(job).schema_size.unwrap_or_default());
            let select = known.filter(|it| job.counters.contains(&it.0)).map(|(it, adds, _)| (it.name, adds));
            let question = Question { rollup: is_by_region, select: select.collect(), ..of_every_check_in() };
            question.select.len() == job.counters.len() && question == asked
        }
    })
}

/// Whether `job` measures it, counts [respondents], or is one of the [rolls].
pub fn is_measuring(job: &Job) -> bool {
    is_measured_by(job) || respondents::tells_apart(job, None) || rolls::demands(job).is_some()
}

/// The [edition](Question::edition) of the language that a phone must have to answer `job`, unless that measures others. Phones
/// with the first skip the job that measures coverage.
pub fn edition(job: &Job) -> u32 {
    match job.question.parse().map_or(1, |it: Question| it.edition()) {
        later @ 3.. if !is_measuring(job) => later,
        _ => 1 + u32::from(needs_second_edition(job)),
    }
}

/// Whether some phones may be too old to answer `job`.
pub fn needs_newer_sdk(job: &Job) -> bool {
    edition(job) > 1
}

fn needs_second_edition(job: &Job) -> bool {
    let is_newer = |column: &&str| {
        Action::EVER.iter().any(|it| it.0 == *column)
            || counters(0).any(|(_, adds, _)| adds.columns().any(|it| it == *column))
    };
    let reads_newer = |it: Question| it.columns(job).iter().any(is_newer);
    matters_to(job) || job.question.parse().is_ok_and(reads_newer) && !is_measuring(job)
}

/// Whether the phones that answer `job` are those whose phone-days are measured.
pub fn matters_to(job: &Job) -> bool {
    job.question
        .parse()
        .is_ok_and(|it: Question| (it.sample.is_some() || it.whole_days) && it.from != CHECK_INS)
}

/// Whether `job` groups by [`REGION`].
pub fn is_by_region(job: &Job) -> bool {
    job.question.parse().is_ok_and(|it: Question| it.dimension_of(job, REGION).is_some())
}

/// Whether so few phones are left out that a count needs no mark.
pub fn is_nearly_all(share: Interval) -> bool {
    share.value >= NEARLY_ALL && share.low >= SURELY
}

/// The sum of some counts of phone-days. Most late days have none, so their noise is kept out of all but the upper end.
pub fn sum(counts: impl Iterator<Item = Total> + Clone) -> Interval {
    let (sure, all) = (Total::sum(counts.clone().filter(is_sure)).interval(), Total::sum(counts).interval());
    Interval { high: all.high.max(sure.high), ..sure }
}

/// `count` for each 1,000 of `base`, if the two are independent. `None` if noise hides whether there is any base.
///
/// No rate is below zero. A count that is shows no more than a count of zero would.
pub fn per_thousand(count: Interval, base: Interval) -> Option<Interval> {
    let (events, below, above) = (count.value.max(0.0), count.value - count.low, count.high - count.value);
    let value = events / base.value;
    // As in Fieller's interval, the least rate `r` for which `events − r · base` is within the two margins together.
    let (excess, more) = (events.powi(2) - below.powi(2), base.high - base.value);
    let low = match excess > 0.0 {
        true => excess / (events * base.value + (more * excess.sqrt()).hypot(below * base.value)),
        false => 0.0,
    };
    let high = value + above.hypot(value * (base.value - base.low)) / base.low;
    let low = if below == 0.0 && more == 0.0 { value } else { low.min(value) };
    (base.low > 0.0).then(|| Interval { value, low, high }.scaled(1000.0))
}

impl Census {
    /// From a `release` of a roll, or of a job that [measures](is_measured_by) coverage. `None` if too few phones answered.
    pub fn of(job: &CheckedJob, release: &Release) -> Option<Self> {
        let calibration = job.scheduled(release.slots)?.calibration;
        let total = |(&value, &variance): (&i64, &u64)| Total {
            value: value as f64,
            variance: variance as f64,
            cap: 1.0,
        };
        let rows = release.rows.iter().filter(|row| row.values.len() == job.columns());
        let totals = |row: &Row| Vec::from_iter(row.values.iter().zip(&calibration.variances).map(total));
        let mut rows: BTreeMap<_, _> = rows.map(|row| (row.cohort, totals(row))).collect();
        let listed = listed_regions(job);
        let fleet = match job.is_opaque() {
            false => Some(rows.remove(&(listed.len() as u64).into())?),
            true if listed.is_empty() => Some(rows.remove(&rolls::any_domain()?)?),
            true => None,
        };
        Some(Self {
            slots: release.slots,
            counters: job.counters.iter().map(|it| it.name.clone()).collect(),
            fleet,
            regions: listed.into_iter().map(|(cohort, label)| (label, rows.remove(&cohort))).collect(),
            threshold: total((&calibration.threshold.try_into().ok()?, calibration.variances.first()?)),
            schema_size: Notes::of(job).schema_size,
        })
    }

    /// The share of all `uploads` that answered.
    pub fn share(&self, uploads: u64) -> Option<Interval> {
        share(self.uploads(None)?.interval(), uploads as f64)
    }

    /// The check-ins that answered, in a `region` or in the whole fleet.
    pub fn uploads(&self, region: Option<&Value>) -> Option<Total> {
        self.row(region).map(|row| row[0])
    }

    /// The regions that it lists.
    pub fn regions(&self) -> impl Iterator<Item = &Value> {
        self.regions.keys()
    }

    /// Whether it lists `region`.
    pub fn lists(&self, region: &Value) -> bool {
        self.regions.contains_key(region)
    }

    /// The least and the most that answered in the regions that it does not list.
    pub fn unlisted(&self) -> Option<[Total; 2]> {
        let released = self.regions.values().flatten().map(|row| row[0].scaled(-1.0));
        let most = Total::sum(released.chain([self.uploads(None)?]));
        let withheld = self.regions.values().filter(|it| it.is_none()).count() as f64;
        Some([Total { value: most.value - withheld * self.threshold.interval().high, ..most }, most])
    }

    /// The most that answered in a `region` that it lists and has withheld.
    pub fn withheld(&self, region: Option<&Value>) -> Option<Total> {
        self.regions.get(region?)?.is_none().then_some(self.threshold)
    }

    /// Those that answered and may have a schema of less than this `size`. `None` if a smaller one was measured.
    pub fn most_without_schema(&self, region: Option<&Value>, size: i64) -> Option<Total> {
        self.with_other_schema(region).filter(|_| self.schema_size >= Some(size))
    }

    /// Those that answered and may have a schema of at least this `size`. `None` unless a smaller one was measured.
    pub fn most_with_schema(&self, region: Option<&Value>, size: i64) -> Option<Total> {
        self.with_other_schema(region).filter(|_| self.schema_size.is_some_and(|it| it < size))
    }

    /// The share of those that answered whose app has the schema that `job` was made for. `None` if another schema was measured.
    pub fn share_with_schema_of(&self, job: &Job) -> Option<Interval> {
        let is_measured = self.schema_size.is_some() && self.schema_size == Notes::of(job).schema_size;
        let others = self.with_other_schema(None).filter(|_| is_measured)?;
        let Interval { value, low, high } = share(others.interval(), self.uploads(None)?.value)?;
        Some(Interval { value: 1.0 - value, low: 1.0 - high, high: 1.0 - low })
    }

    /// The phone-days that the uploads cover, in a `region` or in the whole fleet.
    pub fn phone_days(&self, region: Option<&Value>) -> Option<Total> {
        let row = self.row(region)?;
        let hours = row[self.column(HOURS_COVERED)?];
        let hours =
            Total { value: hours.value - row[0].value, variance: hours.variance + row[0].variance, ..hours };
        Some(hours.scaled(1.0 / 24.0))
    }

    /// The phone-days of the one day that was `days_ago`, in a `region` or in the whole fleet.
    pub fn of_day(&self, region: Option<&Value>, days_ago: u32, awaits_actions: bool) -> Option<Total> {
        Some(self.row(region)?[self.column(&day_column(days_ago, awaits_actions))?])
    }

    fn with_other_schema(&self, region: Option<&Value>) -> Option<Total> {
        Some(self.row(region)?[self.column(OTHER_SCHEMA)?])
    }

    fn row(&self, region: Option<&Value>) -> Option<&[Total]> {
        region.map_or(Some(&self.fleet), |it| self.regions.get(it))?.as_deref()
    }

    fn column(&self, name: &str) -> Option<usize> {
        self.counters.iter().position(|it| it == name).map(|at| 1 + at)
    }
}

/// Whether a `count` of phone-days is more than noise.
pub fn is_sure(count: &Total) -> bool {
    count.value > SURE * count.variance.sqrt()
}

/// `count` as a share of `all`. Noise that takes it beyond none or all shows no more than a count of exactly that would.
pub fn share(count: Interval, all: f64) -> Option<Interval> {
    let beyond = count.value - count.value.min(all).max(0.0);
    let [value, low, high] =
        [count.value, count.low, count.high].map(|it| ((it - beyond) / all).clamp(0.0, 1.0));
    (all > 0.0).then_some(Interval { value, low, high })
}

/// An SDK from before questions had a `sample` skips it.
pub(crate) fn of_every_check_in() -> Question {
    Question { sample: Some(Sample::default()), ..Question::of(CHECK_INS) }
}

/// The counter of the time that uploads cover, and what a check-in adds to it.
pub(crate) fn hours_covered() -> (Counter, Expr) {
    // A cell of zeros is not sent, so each check-in adds one hour too many.
    let adds = Expr::Clamp(Expr::column(HOURS_COVERED).into(), -1, MAX_HOURS_COVERED.into());
    (Counter { name: HOURS_COVERED.into(), cap: MAX_HOURS_COVERED + 1 }, adds)
}

/// Each counter, what a check-in adds to it, and its share of ρ.
fn counters(schema_size: i64) -> impl Iterator<Item = (Counter, Expr, f64)> {
    let (hours, adds_hours) = hours_covered();
    let is_other = Expr::Not(Expr::column(SCHEMA_SIZE).between(Some(schema_size), Some(schema_size)).into());
    let days = [false, true]
        .into_iter()
        .flat_map(|awaits| (1..=MAX_DAYS_AGO).map(move |days| day_column(days, awaits)));
    let day = |name: String| {
        let adds = Expr::Clamp(Expr::column(&name).into(), 0, 1);
        (Counter { name, cap: 1 }, adds, FOR_DAYS / f64::from(2 * MAX_DAYS_AGO))
    };
    [(hours, adds_hours, FOR_HOURS), (Counter { name: OTHER_SCHEMA.into(), cap: 1 }, is_other, FOR_SCHEMA)]
        .into_iter()
        .chain(days.map(day))
}

/// The values of a `domain` of regions, in order. `None` if they are too many to be measured apart.
pub(crate) fn values(domain: &Domain) -> Option<Vec<Value>> {
    match *domain {
        Domain::Names(ref names) => Some(names.iter().cloned().map(Value::Name).collect()),
        Domain::Range { first, count: count @ 1..=MAX_REGIONS } => {
            Some((first..=i64::MAX).take(count as usize).map(Value::Integer).collect())
        }
        _ => None,
    }
}

/// The regions that a measuring `job` lists, each with its cohort.
pub fn listed_regions(job: &Job) -> Vec<(CohortKey, Value)> {
    if job.is_opaque() {
        return rolls::regions_as_domains(job);
    }
    let mut all = job.dimensions.first().and_then(|it| values(&it.domain)).unwrap_or_default();
    // It stands for all the others.
    all.pop();
    (0u64..).map(CohortKey::from).zip(all).collect()
}

/// The regions that [`job`] measures apart, if it can. The last value stands for all the others.
pub fn regions(schema: &Schema) -> Option<Dimension> {
    let domain = match &schema.columns(CHECK_INS).find(|it| it.name == REGION)?.values {
        Values::Names(names) => {
            let bytes: usize = names.iter().map(|name| 1 + name.len()).sum();
            (bytes <= MAX_REGIONS_BYTES && !names.iter().any(|it| it == "(all)"))
                .then(|| Domain::Names(names.iter().cloned().chain(["(all)".into()]).collect()))
        }
        all @ Values::Range { from, .. } => {
            (all.size() < MAX_REGIONS).then(|| Domain::Range { first: *from, count: all.size() + 1 })
        }
        Values::Domains => None,
    };
    Some(Dimension { column: REGION.into(), domain: domain? })
}
