//! The draw of one cohort. Coins are tried on an even grid, so means are exact.

use std::collections::BTreeMap;

use privacy::Fraction;
use protocol::{CheckedJob, Counter, Dimension, Domain, Job, ReleaseKind, Slot, Slots};
use question::{Expr, Question, Sample, Value};

/// Divides every number of rows that is used here.
const GRID: u64 = 420;

/// Its kind, from 0 to 2, and its size.
struct Row([Value; 2]);

impl question::Row for &Row {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.get(usize::from(column == "size"))
    }
}

fn job(wide_cap: u32, rollup: bool) -> (CheckedJob, Question) {
    let sample = Sample { narrow: vec!["narrow".into()], cut: Some("cut".into()), ..Sample::default() };
    let question = Question { rollup, sample: Some(sample), ..Question::of("t") }
        .selecting("narrow", Expr::column("size"))
        .selecting("wide", Expr::column("size"));
    let counters = [("narrow", 2), ("wide", wide_cap), ("cut", 1)];
    let job = Job {
        name: String::new(),
        question: question.text(),
        notes: String::new(),
        dimensions: vec![Dimension { column: "kind".into(), domain: Domain::Range { first: 0, count: 4 } }],
        counters: counters.map(|(name, cap)| Counter { name: name.into(), cap }).into(),
        max_cohorts: 1 + u32::from(rollup),
        k: 50,
        slots: Slots::starting(Slot(0), 24),
        budget: None,
        releases: vec![ReleaseKind::new(24, Fraction::ONE)],
    };
    (job.calibrated().unwrap().check_for(true).unwrap(), question)
}

/// For each cohort, the mean of each counter over all coins.
fn means((job, question): &(CheckedJob, Question), rows: &[[i64; 2]]) -> BTreeMap<u64, [f64; 3]> {
    let rows: Vec<_> = rows.iter().map(|row| Row(row.map(Value::Integer))).collect();
    let grid = || (0..GRID).map(|step| step * (u64::MAX / GRID) + u64::MAX / GRID / 2);
    let mut sums = BTreeMap::<u64, [u32; 3]>::new();
    for coins in grid().flat_map(|first| grid().map(move |second| [first, second])) {
        let mut coins = coins.into_iter().cycle();
        let cells = question.cells(job, rows.iter(), &(), || coins.next().unwrap());
        assert!(cells.len() <= job.max_cohorts as usize);
        for cell in cells {
            let sum = sums.entry(cell.cohort.number().unwrap()).or_default();
            sum.iter_mut().zip(&cell.counts).for_each(|(sum, count)| *sum += count);
        }
    }
    sums.into_iter().map(|(at, sum)| (at, sum.map(|it| f64::from(it) / (GRID * GRID) as f64))).collect()
}

fn wide(means: BTreeMap<u64, [f64; 3]>) -> Vec<(u64, f64)> {
    means.into_iter().map(|(cohort, [_, wide, _])| (cohort, wide)).collect()
}

#[test]
fn every_cohort_gets_its_true_total_on_average() {
    let rows = [[0, 1], [1, 2], [0, 1], [0, 3], [2, 5], [1, 1], [0, 2], [1, 0]];
    assert_eq!(wide(means(&job(100, false), &rows)), [(0, 7.0), (1, 3.0), (2, 5.0)]);
}

#[test]
fn each_level_of_a_rollup_is_drawn_by_itself() {
    let rows = [[0, 1], [1, 2], [0, 1], [9, 4]];
    assert_eq!(wide(means(&job(100, true), &rows)), [(0, 2.0), (1, 2.0), (3, 8.0)]);
}

#[test]
fn cut_says_whether_a_wide_count_lost_anything() {
    let job = job(6, false);
    assert_eq!(means(&job, &[[0, 6]])[&0], [2.0, 6.0, 0.0]);
    assert_eq!(means(&job, &[[0, 7]])[&0], [2.0, 6.0, 1.0]);
    // The weight of 2 takes the first cohort over its cap.
    assert_eq!(means(&job, &[[0, 4], [1, 1]]), [(0, [1.0, 3.0, 0.5]), (1, [1.0, 1.0, 0.0])].into());
    assert_eq!(means(&job, &[[0, i64::MAX], [0, i64::MAX], [1, 1]])[&0][2], 2.0 / 3.0);
}

#[test]
fn cut_makes_no_row_count() {
    assert!(means(&job(6, false), &[[0, 0]]).is_empty());
}

#[test]
fn the_coins_taken_do_not_depend_on_the_rows() {
    let (job, question) = job(6, true);
    for count in [0, 1, 50] {
        let rows: Vec<_> = (0..count).map(|at| Row([at % 3, 1].map(Value::Integer))).collect();
        let mut taken = 0;
        question.cells(&job, rows.iter(), &(), || {
            taken += 1;
            0
        });
        assert_eq!(taken, 4);
    }
}

#[test]
fn a_sample_fits_only_if_each_name_is_a_counter_with_one_role() {
    let (job, _) = job(6, false);
    let fits = |text: &str| serde_json::from_str::<Sample>(text).unwrap().fits(&job);
    assert!(fits("{}") && fits(r#"{"narrow":["narrow","wide"],"cut":"cut"}"#));
    assert!(serde_json::from_str::<Sample>(r#"{"unit":{"wide":0}}"#).is_err());
    for text in [
        r#"{"narrow":["cut"],"cut":"cut"}"#,
        r#"{"narrow":["narrow","narrow"]}"#,
        r#"{"narrow":["uploads"]}"#,
        r#"{"cut":"other"}"#,
        r#"{"mean":["narrow"],"narrow":["narrow"]}"#,
        r#"{"mean":["cut"],"cut":"cut"}"#,
        r#"{"unit":{"cut":2},"cut":"cut"}"#,
        r#"{"unit":{"other":2}}"#,
    ] {
        assert!(!fits(text), "{text}");
    }
}

/// A job of `sample`, whose counters `narrow` and `wide` have this `cap`.
fn with_sample(sample: &str, cap: u32) -> (CheckedJob, Question) {
    let (job, question) = job(cap, false);
    let mut job = Job::clone(&job);
    job.counters[0].cap = cap;
    (
        job.check_for(true).unwrap(),
        Question { sample: Some(serde_json::from_str(sample).unwrap()), ..question },
    )
}

#[test]
fn in_a_mean_counter_a_phones_rows_share_a_weight_of_one() {
    let job = with_sample(r#"{"mean":["narrow"],"cut":"cut"}"#, 20);
    let found = means(&job, &[[0, 1], [1, 2], [0, 3], [0, 3], [2, 5]]);
    assert_eq!(found, [(0, [1.4, 7.0, 0.0]), (1, [0.4, 2.0, 0.0]), (2, [1.0, 4.0, 0.2])].into());
    assert_eq!(
        means(&with_sample(r#"{"mean":["narrow","wide"],"cut":"cut"}"#, 2), &[[0, 9]])[&0],
        [2.0, 2.0, 0.0]
    );
}

#[test]
fn a_count_in_units_is_right_on_average_beyond_32_bits() {
    const UNIT: i64 = 7_000_000_000;
    let job =
        with_sample(r#"{"mean":["narrow"],"cut":"cut","unit":{"narrow":7000000000,"wide":7000000000}}"#, 20);
    let found = means(&job, &[[0, UNIT], [1, UNIT / 7], [0, 3 * UNIT / 2]]);
    assert_eq!(found, [(0, [2.5 / 3.0, 2.5, 0.0]), (1, [1.0 / 21.0, 1.0 / 7.0, 0.0])].into());
    // Aggregators pass over a cell of zeros, so the meter is not asked to pay for one.
    assert!(job.1.cells(&job.0, [&Row([0, 1].map(Value::Integer))].into_iter(), &(), || 0).is_empty());
}
