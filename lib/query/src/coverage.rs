//! What a release is from: the phones that can answer its job, and the time that their uploads cover.
//!
//! Nothing in a job's own releases shows either. So one more job counts them, on every check-in, and the ledger has the number
//! of all uploads. See journal/measuring-coverage.md.

use std::collections::BTreeMap;

use phone::coverage::{HOURS_COVERED, MAX_DAYS_AGO, MAX_HOURS_COVERED, SCHEMA_SIZE, day_column};
use privacy::{Budget, Fraction};
use protocol::{CheckedJob, Counter, Dimension, Domain, Job, Release, ReleaseKind, Slot, Slots};
use question::{CHECK_INS, Expr, Notes, Question, Sample, Value};

use crate::{Interval, Schema, Total, Values, sampling::with_relative_noise};

/// The column of the phone by which coverage is measured, if the schema has it.
pub const REGION: &str = "region";
/// The job lists the regions in its entry.
const MAX_REGIONS_BYTES: usize = 8 << 10;
/// It takes 2% of what a phone allows.
const BUDGET: Budget = Budget { epsilon: 0.62, delta: 1e-12 };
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

/// One release of a job that measures coverage.
#[derive(Clone, Debug, PartialEq)]
pub struct Census {
    /// The names of each row's totals, after the first.
    counters: Vec<String>,
    fleet: Vec<Total>,
    /// `None` if the job has no regions.
    regions: Option<BTreeMap<Value, Vec<Total>>>,
    schema_size: Option<i64>,
}

/// The job that measures it, from the midnight `start` on.
pub fn job(name: &str, start: Slot, schema: &Schema) -> Job {
    let notes = Notes {
        owner: "tally".into(),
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
        k: 100,
        slots: Slots::starting(start, 28 * 24),
        budget: Some(BUDGET),
        releases: vec![ReleaseKind::new(24, Fraction::ONE)],
    };
    with_relative_noise(&job, &noise).expect("the job is sound")
}

/// Whether `job` measures it. The first such jobs had no counters, and measure only who can answer.
pub fn is_measured_by(job: &Job) -> bool {
    let is_by_region = match &job.dimensions[..] {
        [] => false,
        [Dimension { column, domain: Domain::Names(_) }] if column == REGION => true,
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

/// Whether some phones may be too old to answer `job`. They are the ones that skip the measuring job.
pub fn matters_to(job: &Job) -> bool {
    is_by_phone_day(job) || Notes::of(job).reads_newer_columns
}

/// Whether the counts of `job` grow with the time that uploads cover, and can be divided by it.
pub fn is_by_phone_day(job: &Job) -> bool {
    job.question
        .parse()
        .is_ok_and(|it: Question| (it.sample.is_some() || it.whole_days) && it.from != CHECK_INS)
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

/// Whether over 1% of the uploads of some `days` may hold events of more time than they say. An app that is not run without a
/// network knows of an offline day only if that had an event, so one with no sign of yesterday may have been on all along.
/// And one that has been away for a week may have been away for longer than it can count.
pub fn may_lack_days<'a>(days: impl Iterator<Item = &'a Census> + Clone, region: Option<&Value>) -> bool {
    let uploads = Total::sum(days.clone().filter_map(|it| Some(it.row(region)?[0])));
    let carrying = |days_ago| Total::sum(days.clone().filter_map(|it| it.of_day(region, days_ago, false)));
    let silent = Total::sum([uploads, carrying(1).scaled(-1.0)].into_iter());
    [silent, carrying(MAX_DAYS_AGO)]
        .iter()
        .any(|it| is_sure(it) && it.value > (1.0 - NEARLY_ALL) * uploads.value)
}

/// `count` for each 1,000 of `base`, if the two are independent. `None` if noise hides whether there is any base.
pub fn per_thousand(count: Interval, base: Interval) -> Option<Interval> {
    let value = count.value / base.value;
    let low = value - (count.value - count.low).hypot(value * (base.high - base.value)) / base.value;
    let high = value + (count.high - count.value).hypot(value * (base.value - base.low)) / base.low;
    (base.low > 0.0).then(|| Interval { value, low, high }.scaled(1000.0))
}

impl Census {
    /// From a `release` of a job that [measures](is_measured_by) coverage. `None` if too few phones answered.
    pub fn of(job: &CheckedJob, release: &Release) -> Option<Self> {
        let variances = &job.scheduled(release.slots)?.calibration.variances;
        let total = |(&value, &variance): (&i64, &u64)| Total {
            value: value as f64,
            variance: variance as f64,
            cap: 1.0,
        };
        let rows = release.rows.iter().filter(|row| row.values.len() == job.columns());
        let mut rows: BTreeMap<_, Vec<_>> = rows
            .map(|row| (row.cohort.number(), row.values.iter().zip(variances).map(total).collect()))
            .collect();
        let names = match job.dimensions.first().map(|it| &it.domain) {
            Some(Domain::Names(names)) => Some(names.split_last()?.1),
            _ => None,
        };
        let fleet = rows.remove(&Some(names.map_or(0, |it| it.len() as u64)))?;
        let region = |(at, name): (u64, &String)| Some((Value::Name(name.clone()), rows.remove(&Some(at))?));
        Some(Self {
            counters: job.counters.iter().map(|it| it.name.clone()).collect(),
            fleet,
            regions: names.map(|names| (0..).zip(names).filter_map(region).collect()),
            schema_size: Notes::of(job).schema_size,
        })
    }

    /// The share of all `uploads` that answered.
    pub fn share(&self, uploads: u64) -> Option<Interval> {
        share(self.fleet[0].interval(), uploads as f64)
    }

    /// The share of those whose app has the schema that `job` was made for. `None` if another schema was measured.
    pub fn share_with_schema_of(&self, job: &Job) -> Option<Interval> {
        let is_measured = self.schema_size.is_some() && self.schema_size == Notes::of(job).schema_size;
        let others = self.fleet[self.column(OTHER_SCHEMA).filter(|_| is_measured)?];
        let Interval { value, low, high } = share(others.interval(), self.fleet[0].value)?;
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
        let column = self.column(&day_column(days_ago, awaits_actions))?;
        let Some((region, regions)) = region.zip(self.regions.as_ref()) else {
            return Some(self.fleet[column]);
        };
        // A region that was withheld had next to no uploads.
        let Some(row) = regions.get(region) else { return Some(Total { value: 0.0, ..self.fleet[column] }) };
        // Where noise hides a region's own count, it is taken to be as late as the fleet.
        let (own, pooled) = (row[column], self.fleet[column].scaled(row[0].value / self.fleet[0].value));
        let is_alike = (own.value - pooled.value).abs() < SURE * own.variance.sqrt();
        Some(if is_alike && !is_sure(&own) { pooled } else { own })
    }

    fn row(&self, region: Option<&Value>) -> Option<&Vec<Total>> {
        region.zip(self.regions.as_ref()).map_or(Some(&self.fleet), |(it, all)| all.get(it))
    }

    fn column(&self, name: &str) -> Option<usize> {
        self.counters.iter().position(|it| it == name).map(|at| 1 + at)
    }
}

fn is_sure(count: &Total) -> bool {
    count.value > SURE * count.variance.sqrt()
}

fn share(Interval { value, low, high }: Interval, all: f64) -> Option<Interval> {
    let [value, low, high] = [value, low, high].map(|count| (count / all).clamp(0.0, 1.0));
    (all > 0.0).then_some(Interval { value, low, high })
}

/// An SDK from before questions had a `sample` skips it.
fn of_every_check_in() -> Question {
    Question { sample: Some(Sample::default()), ..Question::of(CHECK_INS) }
}

/// Each counter, what a check-in adds to it, and its share of ρ.
fn counters(schema_size: i64) -> impl Iterator<Item = (Counter, Expr, f64)> {
    // A cell of zeros is not sent, so each check-in adds one hour too many.
    let hours = Expr::Clamp(Expr::column(HOURS_COVERED).into(), -1, MAX_HOURS_COVERED.into());
    let is_other = Expr::Not(Expr::column(SCHEMA_SIZE).between(Some(schema_size), Some(schema_size)).into());
    let days = [false, true]
        .into_iter()
        .flat_map(|awaits| (1..=MAX_DAYS_AGO).map(move |days| day_column(days, awaits)));
    let day = |name: String| {
        let adds = Expr::Clamp(Expr::column(&name).into(), 0, 1);
        (Counter { name, cap: 1 }, adds, FOR_DAYS / f64::from(2 * MAX_DAYS_AGO))
    };
    [
        (Counter { name: HOURS_COVERED.into(), cap: MAX_HOURS_COVERED + 1 }, hours, FOR_HOURS),
        (Counter { name: OTHER_SCHEMA.into(), cap: 1 }, is_other, FOR_SCHEMA),
    ]
    .into_iter()
    .chain(days.map(day))
}

fn regions(schema: &Schema) -> Option<Dimension> {
    let Values::Names(names) = &schema.columns(CHECK_INS).find(|it| it.name == REGION)?.values else {
        return None;
    };
    let domain = Domain::Names(names.iter().cloned().chain(["(all)".into()]).collect());
    let bytes: usize = names.iter().map(|name| 1 + name.len()).sum();
    (bytes <= MAX_REGIONS_BYTES && !names.iter().any(|it| it == "(all)"))
        .then(|| Dimension { column: REGION.into(), domain })
}
