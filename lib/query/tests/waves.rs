//! An interval holds for each cohort, however unlike the others it is.
//!
//! The counting and the draw are the phones', and the noise has the aggregators' variances. All of it is seeded. With
//! `--nocapture` it prints the figures in journal/intervals-for-each-cohort.md.

use protocol::{CheckedJob, Slot};
use query::{Estimator, Interval, Schema, Total, compile};
use question::{Notes, Question, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

const RELEASES: usize = 1000;
const IN_THE_WAVE: usize = 10;
const CALM: usize = 4;

/// Its action.
struct Warning(Value);

impl question::Row for &Warning {
    fn get(&self, _: &str) -> Option<&Value> {
        Some(&self.0)
    }
}

/// What a cohort sends, whose `phones` have `mean` warnings each and none over 12. That is under the wide caps, so the wide
/// totals are the truth. `trusts` gives the chance that a phone with so many warnings overrules one.
fn cohort(job: &CheckedJob, phones: usize, mean: f64, trusts: fn(usize) -> f64) -> Vec<f64> {
    let (question, mut dice) = (job.question.parse::<Question>().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let mut sums = vec![0.0; job.columns()];
    for _ in 0..phones {
        let count = 1 + (1..12).take_while(|_| !dice.random_bool(1.0 / mean)).count();
        let action = |_| if dice.random_bool(trusts(count)) { "trusted" } else { "none" };
        let warnings: Vec<_> = (0..count).map(action).map(|it| Warning(Value::Name(it.into()))).collect();
        let sent = [1].into_iter().chain(question.cells(job, warnings.iter(), &(), || 0)[0].counts.clone());
        sums.iter_mut().zip(sent).for_each(|(sum, it)| *sum += f64::from(it));
    }
    sums
}

/// The count and the rate of each cohort in the `wave`, in many releases.
fn released(job: &CheckedJob, calm: &[f64], wave: &[f64]) -> Vec<[Option<Interval>; 2]> {
    let (variances, mut dice) = (&job.releases[0].calibrations[&1].variances, ChaCha8Rng::seed_from_u64(2));
    let mut noisy = |(exact, &variance): (&f64, &u64)| Total {
        value: exact + (variance as f64).sqrt() * dice.sample::<f64, _>(StandardNormal),
        variance: variance as f64,
        cap: 1.0,
    };
    let (rate, mut found) = (Notes::of(job).measures.pop(), Vec::new());
    for _ in 0..RELEASES {
        let exact = [wave; IN_THE_WAVE].into_iter().chain([calm; CALM]);
        let rows: Vec<Vec<_>> = exact.map(|it| it.iter().zip(variances).map(&mut noisy).collect()).collect();
        let estimator = Estimator::new(job, rows.iter().map(|row| (0, row.clone())));
        found.extend(rows[..IN_THE_WAVE].iter().map(|row| {
            let row = estimator.row(0, row);
            [Some(row.counts[1]), rate.as_ref().and_then(|it| row.measure(&it.formula, job.slots, &[]))]
        }));
    }
    found
}

/// The share of the intervals that hold `truth`, and their median width as a share of it. An unknown rate claims nothing.
fn judged(intervals: impl Iterator<Item = Option<Interval>>, truth: f64) -> (f64, f64) {
    let intervals: Vec<_> = intervals.flatten().collect();
    let mut widths: Vec<_> = intervals.iter().map(|it| (it.high - it.low) / truth).collect();
    widths.sort_by(f64::total_cmp);
    assert!(intervals.len() > RELEASES * IN_THE_WAVE / 2, "most are known");
    let held = intervals.iter().filter(|it| (it.low..=it.high).contains(&truth)).count();
    (held as f64 / intervals.len() as f64, widths[widths.len() / 2])
}

/// The least share that holds, of the counts or else the rates, over waves of many sizes.
fn worst(selected: &str, trusts: fn(usize) -> f64) -> f64 {
    let mut worst = 1f64;
    for epsilon in [1.0, 3.2] {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = {epsilon}) {selected} FROM warnings"
        );
        let job = compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
        let job = job.check_for(false).unwrap();
        let (calm, at) = (cohort(&job, 20_000, 1.5, |_| 0.15), Notes::of(&job).measures.len());
        let waves =
            [(600, 5.0), (1000, 3.0), (1000, 4.0), (2000, 3.0), (5000, 3.0), (3000, 50.0), (30_000, 3.0)];
        for (phones, mean) in waves.into_iter().chain([(1000, 1.0), (1000, 1.5), (20_000, 1.5)]) {
            let wave = cohort(&job, phones, mean, trusts);
            let found = released(&job, &calm, &wave).into_iter().map(|it| it[at]);
            let (held, width) = judged(found, [wave[1], wave[2] / wave[1]][at]);
            println!(
                "epsilon {epsilon}, {phones} x {mean}: {held:.3} hold, and are {width:.2} of the truth wide"
            );
            worst = worst.min(held);
        }
    }
    worst
}

const WITH_RATE: &str = "COUNT(*) AS n, COUNTIF(action = 'trusted') / n AS overruled";

#[test]
fn a_count_holds_in_a_wave_of_any_size() {
    assert!(worst("COUNT(*) AS n", |_| 0.15) >= 0.937);
}

#[test]
fn a_rate_holds_where_the_busy_phones_raise_it() {
    assert!(worst(WITH_RATE, |warnings| if warnings > 3 { 0.9 } else { 0.15 }) >= 0.937);
}

#[test]
fn a_rate_holds_where_the_busy_phones_lower_it() {
    assert!(worst(WITH_RATE, |warnings| if warnings > 3 { 0.02 } else { 0.6 }) >= 0.937);
}
