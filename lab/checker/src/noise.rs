//! Whether the errors are the noise that the jobs published: no less, no more, unbiased and independent.
//!
//! A cohort near the threshold is seen only when its noise is high. So each error is first turned into a score
//! that is standard normal *given that the cohort was released*, and the tests are on those.

use std::collections::{BTreeMap, HashMap};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    comparison::Errors,
    findings::{Check, Findings},
    history::Slots,
    statistics::{Gaussian, Pairs, Sample, Trials},
    totals::NARROW,
};

/// The chance that honest noise fails any test here, shared equally among them.
const FALSE_ALARM: f64 = 5e-7;
/// Each job is compared with so many of those after it, which keeps a run of thousands of jobs quick.
const NEIGHBOURS: usize = 32;
const COLUMNS: [&str; 4] = ["uploads", "counters", "narrow counters", "cuts"];

/// One release's scores, by cohort and column.
type Scores = BTreeMap<(u64, usize), f64>;

/// One job's releases, each with its slots.
struct Series<'a> {
    name: &'a str,
    releases: Vec<(Slots, Scores)>,
}

/// A check, its surprise, and what to say if that is too great.
type Test = (Check, f64, String);

pub fn judge(errors: &[Errors], findings: &mut Findings) {
    // Any fixed stream will do: it only has to be independent of the servers' noise.
    let mut dither = ChaCha8Rng::seed_from_u64(0);
    let mut tests = Vec::new();
    let jobs = errors.chunk_by(|a, b| a.release.job.job == b.release.job.job);
    let jobs: Vec<_> = jobs.map(|releases| score(releases, &mut dither, &mut tests)).collect();

    for (column, what) in COLUMNS.into_iter().enumerate() {
        // Noise is calibrated by the days that a release touches, so a mistake may affect only one number of days.
        let (mut pooled, mut by_days) = (Sample::default(), BTreeMap::<u32, Sample>::new());
        for job in &jobs {
            let mut own = Sample::default();
            for (slots, scores) in &job.releases {
                let alike = by_days.entry(slots.days_touched()).or_default();
                for (_, z) in scores.iter().filter(|(at, _)| at.1 == column) {
                    [&mut own, &mut pooled, alike].into_iter().for_each(|sample| sample.add(*z));
                }
            }
            test_shape(&own, &format!("the {what} of \"{}\"", job.name), &mut tests);
        }
        test_shape(&pooled, &format!("the {what} of all jobs"), &mut tests);
        for (days, sample) in by_days.iter().filter(|_| by_days.len() > 1) {
            test_shape(sample, &format!("the {what} of releases that touch {days} days"), &mut tests);
        }
    }
    for (place, job) in jobs.iter().enumerate() {
        test_within(job, &mut tests);
        jobs[place + 1..].iter().take(NEIGHBOURS).for_each(|other| test_between(job, other, &mut tests));
    }

    let limit = (tests.len() as f64 / FALSE_ALARM).ln();
    for (check, surprise, example) in &tests {
        findings.case(*check, *surprise < limit, || example.clone());
    }
}

/// Scores one job's errors, and tests that about as many cohorts cleared the threshold as should have.
fn score<'a>(releases: &[Errors<'a>], dither: &mut ChaCha8Rng, tests: &mut Vec<Test>) -> Series<'a> {
    let mut series = Series { name: &releases[0].release.job.name, releases: Vec::new() };
    let (mut tables, mut shown) = (HashMap::new(), Trials::default());
    for Errors { release, cohorts } in releases {
        let variances = &release.terms.variances;
        for variance in variances {
            tables.entry(*variance).or_insert_with(|| Gaussian::new(*variance));
        }
        let mut scores = Scores::new();
        for cohort in cohorts {
            shown.add(tables[&variances[0]].tail(cohort.floor), cohort.errors.is_some());
            for (column, error) in cohort.errors.iter().flatten().enumerate() {
                let floor = if column == 0 { cohort.floor } else { i64::MIN };
                let z = tables[&variances[column]].normal_score(*error, floor, dither.random());
                scores.insert((cohort.cohort, column), z);
            }
        }
        series.releases.push((release.terms.slots, scores));
    }
    if shown.expected > 0.0 {
        let Trials { happened, expected, .. } = shown;
        let example =
            format!("\"{}\" released {happened} cohorts, where {expected:.1} were likely", series.name);
        tests.push((Check::WithheldByChance, shown.surprise(), example));
    }
    series
}

fn test_shape(sample: &Sample, what: &str, tests: &mut Vec<Test>) {
    if sample.count > 0.0 {
        let errors = format!("{} errors in {what}", sample.count);
        let bias = format!("{errors} average {:+.2} standard deviations", sample.mean());
        let spread = format!("{errors} have {:.3} times the published variance", sample.mean_square());
        tests.push((Check::NoiseUnbiased, sample.bias_surprise(), bias));
        tests.push((Check::NoiseSpread, sample.spread_surprise(), spread));
    }
}

/// A cohort's neighbouring columns; neighbouring cohorts; and the same cohort in one release and the next.
fn test_within(job: &Series, tests: &mut Vec<Test>) {
    let [mut columns, mut cohorts, mut releases, mut caps] = [Pairs::default(); 4];
    for (_, scores) in &job.releases {
        for ((cohort, column), counter) in scores.iter().filter(|(at, _)| at.1 > 0) {
            let pairs = if *column == NARROW { &mut caps } else { &mut columns };
            pairs.add(scores[&(*cohort, column - 1)], *counter);
        }
        for column in 0..COLUMNS.len() {
            let all: Vec<f64> = scores.iter().filter(|(at, _)| at.1 == column).map(|(_, z)| *z).collect();
            all.as_chunks().0.iter().for_each(|[x, y]| cohorts.add(*x, *y));
        }
    }
    for [(_, first), (_, second)] in job.releases.as_chunks().0 {
        pair_up(first, second, &mut releases);
    }
    for (pairs, what) in
        [(columns, "columns"), (caps, "counters"), (cohorts, "cohorts"), (releases, "releases")]
    {
        test_pairs(&pairs, &format!("two {what} of \"{}\"", job.name), tests);
    }
}

/// The same cohort and column, in releases that begin together.
fn test_between(one: &Series, other: &Series, tests: &mut Vec<Test>) {
    let mut unpaired: BTreeMap<u32, &Scores> =
        other.releases.iter().rev().map(|(slots, it)| (slots.start, it)).collect();
    let mut pairs = Pairs::default();
    for (slots, first) in &one.releases {
        unpaired.remove(&slots.start).into_iter().for_each(|second| pair_up(first, second, &mut pairs));
    }
    test_pairs(&pairs, &format!("\"{}\" and \"{}\"", one.name, other.name), tests);
}

fn pair_up(first: &Scores, second: &Scores, pairs: &mut Pairs) {
    first.iter().filter_map(|(at, x)| Some((*x, *second.get(at)?))).for_each(|(x, y)| pairs.add(x, y));
}

fn test_pairs(pairs: &Pairs, what: &str, tests: &mut Vec<Test>) {
    if pairs.firsts.count > 0.0 {
        let (count, slope) = (pairs.firsts.count, pairs.slope());
        let example = format!("the noise of {what} is linked: slope {slope:+.2} over {count} pairs");
        tests.push((Check::NoiseIndependent, pairs.surprise(), example));
    }
}
