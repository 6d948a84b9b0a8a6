//! From SQL to intervals, through the phones' own counting and the aggregators' own noise.
//!
//! `cargo test --test measures -- --nocapture` prints the figures in `journal/intervals.md`.

use std::collections::BTreeMap;

use privacy::Noise;
use protocol::{CheckedJob, CohortKey, Slot};
use query::{Estimated, Estimator, Interval, Schema, Total, compile};
use question::{Notes, Question, Value, domain_name};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Binomial, Distribution};

/// A job, and the exact totals of one of its releases.
struct Release {
    job: CheckedJob,
    question: Question,
    totals: BTreeMap<CohortKey, Vec<u64>>,
}

struct Row(Vec<(&'static str, Value)>);

impl question::Row for &Row {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.iter().find(|(name, _)| *name == column).map(|(_, value)| value)
    }
}

impl Release {
    fn of(sql: &str) -> Self {
        let vectors: serde_json::Value =
            serde_json::from_str(include_str!("../../../docs/protocol-vectors.json")).unwrap();
        let trust = serde_json::from_value(vectors["trust"]["value"].clone()).unwrap();
        let schema: Schema = Schema::EXAMPLE.parse().unwrap();
        let job = compile("a", sql, &schema, Slot(0)).unwrap().check(&trust).unwrap();
        Self { question: job.question.parse().unwrap(), job, totals: BTreeMap::new() }
    }

    fn selecting(what: &str) -> Self {
        Self::of(&format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 3, max_groups_contributed = 1) {what}"
        ))
    }

    /// An example, with the bounds and the lower noise that its author can ask for.
    fn bounded(example: &str) -> Self {
        Self::of(&example.replace("OPTIONS (", "OPTIONS (max_groups_contributed = 1, noise = 'typical', "))
    }

    /// Adds the uploads of this many `phones`, which all have these rows.
    fn add(&mut self, phones: u64, rows: &[Row]) {
        for cell in
            self.question.cells(&self.job, rows.iter(), &(), rand::random).into_iter().filter(|_| phones > 0)
        {
            let counts = cell.counts.iter().zip(&self.job.counters).map(|(count, it)| *count.min(&it.cap));
            let totals = self.totals.entry(cell.cohort).or_insert(vec![0; self.job.columns()]);
            totals
                .iter_mut()
                .zip([1].into_iter().chain(counts))
                .for_each(|(sum, it)| *sum += phones * u64::from(it));
        }
    }

    /// The rows of the job's shortest kind of release. The totals start again from nothing.
    fn release(&mut self, dice: &mut ChaCha8Rng) -> BTreeMap<CohortKey, Vec<Total>> {
        let (calibration, mut noise) =
            (&self.job.releases[0].calibrations[&1], Noise::from_seed(dice.random()));
        let caps = || [1].into_iter().chain(self.job.counters.iter().map(|counter| counter.cap));
        let total = |((value, &variance), cap): ((i64, &u64), u32)| Total {
            value: value as f64,
            variance: variance as f64,
            cap: cap.into(),
        };
        let row = |(cohort, exact): (_, Vec<u64>)| {
            let values = calibration.release(&exact, &mut noise)?;
            Some((cohort, values.into_iter().zip(&calibration.variances).zip(caps()).map(total).collect()))
        };
        std::mem::take(&mut self.totals).into_iter().filter_map(row).collect()
    }

    /// The measures of each cohort that is released.
    fn measures(&mut self, dice: &mut ChaCha8Rng) -> Vec<Vec<Option<Interval>>> {
        let rows = self.release(dice);
        let measures = Notes::of(&self.job).measures;
        let of = |row: &Estimated| {
            measures.iter().map(|it| row.measure(&it.formula, self.job.slots, &[])).collect()
        };
        estimated(&self.job, &rows).iter().map(of).collect()
    }

    /// Adds about this many warned `phones`. They have 1.5 warnings on average, and each trusts a link with the chance
    /// `rate`. If they are `stubborn`, each does the same about all its warnings, which is the worst case for an interval.
    fn warn(&mut self, model: i64, phones: u64, rate: f64, stubborn: bool, dice: &mut ChaCha8Rng) {
        for warnings in 1..=6 {
            for trusted in 0..1u32 << warnings {
                let ones = trusted.count_ones() as i32;
                let chance = match (stubborn, ones) {
                    (false, _) => rate.powi(ones) * (1.0 - rate).powi(warnings - ones),
                    (true, 0) => 1.0 - rate,
                    (true, _) => rate * f64::from(ones == warnings),
                };
                let action = |at: i32| name(if trusted >> at & 1 == 1 { "trusted" } else { "blocked" });
                let row = |at| {
                    let phone = [("model_version", Value::Integer(model)), ("platform", name("android"))];
                    Row([("action", action(at))].into_iter().chain(phone).collect())
                };
                let rows: Vec<_> = (0..warnings).map(row).collect();
                self.add(some_of(phones, chance * 2.0 / 3f64.powi(warnings), dice), &rows);
            }
        }
    }
}

fn estimated(job: &CheckedJob, rows: &BTreeMap<CohortKey, Vec<Total>>) -> Vec<Estimated> {
    let estimator = Estimator::new(job, rows.values().map(|row| (0, row.clone())));
    rows.values().map(|row| estimator.row(0, row)).collect()
}

fn name(name: &str) -> Value {
    Value::Name(name.into())
}

/// How many phones do something, if `phones` times `share` are expected to. They are drawn from a much larger fleet.
fn some_of(phones: u64, share: f64, dice: &mut ChaCha8Rng) -> u64 {
    Binomial::new(50 * phones, share / 50.0).unwrap().sample(dice)
}

/// The share of the intervals that hold `truth`, and their mean half-width. Nearly every trial must have given one.
fn coverage(intervals: &[Option<Interval>], truth: f64) -> (f64, f64) {
    let known: Vec<_> = intervals.iter().flatten().collect();
    assert!(known.len() * 10 >= intervals.len() * 9, "only {} trials gave an interval", known.len());
    let mean =
        |of: &dyn Fn(&Interval) -> f64| known.iter().map(|it| of(it)).sum::<f64>() / known.len() as f64;
    assert!(known.iter().all(|it| it.low <= it.value && it.value <= it.high));
    (mean(&|it| f64::from(it.low <= truth && truth <= it.high)), mean(&|it| (it.high - it.low) / 2.0))
}

const TRIALS: usize = 3000;

#[test]
fn a_rates_interval_covers_the_truth_in_small_cohorts_and_large() {
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    let mut job = Release::selecting("COUNTIF(action = 'trusted') / COUNT(*) AS rate FROM warnings");
    for (phones, rate, stubborn) in [
        (600, 0.15, true),
        (3000, 0.002, true),
        (3000, 0.99, false),
        (40_000, 0.5, true),
        (480_000, 0.15, true),
    ] {
        let trial = |_| {
            job.warn(4, phones, rate, stubborn, &mut dice);
            job.measures(&mut dice).first()?[0]
        };
        let (covered, margin) = coverage(&(0..TRIALS).map(trial).collect::<Vec<_>>(), rate);
        println!("rate {rate} among {phones} phones: covered {covered:.3}, ±{:.2} points", 100.0 * margin);
        assert!(covered >= 0.94, "{phones} phones at {rate}: {covered}");
    }
}

#[test]
fn with_bounds_the_example_trial_gives_the_largest_models_rate_to_a_fifth_of_a_point_and_tells_two_models_apart()
 {
    let mut dice = ChaCha8Rng::seed_from_u64(2);
    let mut job = Release::bounded(include_str!("../../../examples/jobs/new-model-trial.sql"));
    // Of 800,000 warned phones a day, the schema expects a quarter to run model 3, and three fifths model 4.
    let trial = |_| {
        job.warn(3, 200_000, 0.155, true, &mut dice);
        job.warn(4, 480_000, 0.15, true, &mut dice);
        let [old, new] = [0, 1].map({
            let rows = job.measures(&mut dice);
            move |model| rows[model][0].unwrap()
        });
        (Some(new), Some(new.minus(old)))
    };
    let (rates, differences): (Vec<_>, Vec<_>) = (0..TRIALS).map(trial).unzip();
    let ((covered, margin), (both_covered, both_margin)) =
        (coverage(&rates, 0.15), coverage(&differences, -0.005));
    println!(
        "model 4: covered {covered:.3}, ±{:.3} points; less model 3: {both_covered:.3}, ±{:.3}",
        100.0 * margin,
        100.0 * both_margin
    );
    assert!(covered >= 0.94 && both_covered >= 0.94 && margin <= 0.002 && both_margin < 0.005);
}

/// Each phone has one row, so this interval has no slack, and a month of the fleet is too few releases to judge it.
#[test]
fn the_interval_of_the_share_of_phones_warned_covers_the_truth() {
    let mut dice = ChaCha8Rng::seed_from_u64(7);
    let mut job = Release::of(include_str!("../../../examples/jobs/warning-rate.sql"));
    for phones in [2_000_000, 24_000_000] {
        let trial = |_| {
            let warned = Binomial::new(phones, 0.02).unwrap().sample(&mut dice);
            for (phones, seen) in [(warned, 1), (phones - warned, 0)] {
                job.add(
                    phones,
                    &[Row(vec![
                        ("model_version", Value::Integer(4)),
                        ("warnings_seen", Value::Integer(seen)),
                    ])],
                );
            }
            job.measures(&mut dice)[0][0]
        };
        let (covered, _) = coverage(&(0..20_000).map(trial).collect::<Vec<_>>(), 0.02);
        println!("the share warned among {phones} phones: covered {covered:.4}");
        assert!(covered >= 0.94, "{phones} phones: {covered}");
    }
}

#[test]
fn intervals_of_percentiles_and_averages_cover_the_truth() {
    let mut dice = ChaCha8Rng::seed_from_u64(3);
    let example = include_str!("../../../examples/jobs/confidence-by-model.sql");
    let mean = "AVG(confidence) AS mean FROM warnings";
    let mut bounded = [Release::bounded(example), Release::selecting(mean)];
    let mut sampled =
        [example, &format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 3) {mean}")].map(Release::of);
    // A lumpy spread, whose median and tenth percentile lie just inside a bucket, where they are hardest to place.
    let spread = [(500, 0.06), (561, 0.041), (562, 0.099), (700, 0.298), (750, 0.202), (990, 0.3)];
    let mean = spread.iter().map(|(value, share)| *value as f64 * share).sum();
    for (phones, is_bounded) in
        [(5000, true), (40_000, true), (480_000, true), (40_000, false), (480_000, false)]
    {
        let [percentiles, average] = if is_bounded { &mut bounded } else { &mut sampled };
        let trial = |_| {
            for (value, share, warnings) in
                spread.iter().flat_map(|&(value, share)| [1, 2, 5].map(|rows| (value, share, rows)))
            {
                let row = |_| {
                    Row(vec![("confidence", Value::Integer(value)), ("model_version", Value::Integer(4))])
                };
                let (phones, rows) =
                    (some_of(phones, share / 3.0, &mut dice), (0..warnings).map(row).collect::<Vec<_>>());
                percentiles.add(phones, &rows);
                average.add(phones, &rows);
            }
            [percentiles.measures(&mut dice), average.measures(&mut dice)].concat().concat()
        };
        let trials: Vec<_> = (0..TRIALS).map(trial).collect();
        for (at, (what, truth)) in
            [("median", 750.0), ("tenth percentile", 561.0), ("mean", mean)].into_iter().enumerate()
        {
            let (covered, margin) =
                coverage(&trials.iter().map(|trial| trial[at]).collect::<Vec<_>>(), truth);
            println!("{what} among {phones} phones: covered {covered:.3}, ±{margin:.1}");
            assert!(
                covered >= 0.94 && (phones < 480_000 || margin < 100.0),
                "{what}, {phones}: {covered}, ±{margin}"
            );
        }
    }
}

#[test]
fn a_ratio_of_unrelated_counts_may_pass_one_and_is_unknown_without_a_denominator() {
    let mut dice = ChaCha8Rng::seed_from_u64(4);
    let mut job =
        Release::selecting("COUNTIF(action = 'blocked') / COUNTIF(action = 'trusted') AS odds FROM warnings");
    let mut trials = |rate| {
        let trial = |_| {
            job.warn(4, 20_000, rate, true, &mut dice);
            job.measures(&mut dice)[0][0]
        };
        (0..TRIALS).map(trial).collect::<Vec<_>>()
    };
    assert!(coverage(&trials(0.2), 4.0).0 >= 0.94);
    assert!(trials(0.0).iter().flatten().count() < TRIALS / 20);
}

#[test]
fn a_domain_that_900_phones_name_in_a_day_is_found_and_one_that_99_name_never_is() {
    let mut dice = ChaCha8Rng::seed_from_u64(5);
    let mut job = Release::of(include_str!("../../../examples/jobs/new-scam-domains.sql"));
    let warning = |domain| [Row(vec![("link_domain", name(domain)), ("link_category", name("lookalike"))])];
    let (releases_a_day, mut days_found) = (24 / u64::from(job.job.window()), 0);
    for _ in 0..TRIALS {
        let (mut left, mut found) = (900, Vec::new());
        for later in (1..=releases_a_day).rev() {
            let now = Binomial::new(left, 1.0 / later as f64).unwrap().sample(&mut dice);
            left -= now;
            job.add(now, &warning("wave.top"));
            // The worst case: all 99 fall into one release.
            job.add(99, &warning("rare.top"));
            found.extend(job.release(&mut dice).into_keys().map(|key| domain_name::unpack(key).unwrap()));
        }
        assert!(found.iter().all(|domain| domain == "wave.top"), "{found:?}");
        days_found += usize::from(!found.is_empty());
    }
    println!("900 phones: found on {days_found} of {TRIALS} days");
    assert!(days_found * 100 >= TRIALS * 99);
}

#[test]
fn a_wave_that_triples_a_large_category_is_plain_within_four_hours() {
    let mut dice = ChaCha8Rng::seed_from_u64(6);
    let mut job = Release::of(include_str!("../../../examples/jobs/waves-by-category.sql"));
    // An hour's uploads are a 24th of 40 million phones, which see 0.03 warnings a day; a quarter are of lookalikes.
    let usual = 40_000_000.0 / 24.0 * 0.03 / 24.0 * 0.25;
    // The wave starts on the hour T. The release of the hour T + 1 is due at T + 3.
    let mut hour = |times: f64| {
        for (hours_ago, expected) in
            [(0, usual / 2.0 * times), (1, usual * times), (2, usual), (3, usual), (9, 10.0 * usual)]
        {
            let row =
                Row(vec![("link_category", name("lookalike")), ("hours_ago", Value::Integer(hours_ago))]);
            job.add(some_of(expected as u64, 1.0, &mut dice), &[row]);
        }
        let rows = job.release(&mut dice);
        estimated(&job.job, &rows).first().map(|row| row.counts[1].value)
    };
    let (calm, wave): (Vec<_>, Vec<_>) = (0..200).map(|_| (hour(1.0), hour(3.0).unwrap())).unzip();
    assert!(
        calm.iter().flatten().count() >= 190,
        "a calm hour is released too, or there is nothing to compare with"
    );
    let (busiest_calm, least_wave) =
        (calm.into_iter().flatten().fold(0.0, f64::max), wave.into_iter().fold(f64::MAX, f64::min));
    println!("the busiest of 200 calm hours: {busiest_calm}; the quietest of 200 waves: {least_wave}");
    assert!(job.job.window() == 1 && least_wave > 1.5 * busiest_calm);
}

#[test]
fn measures_share_counters_with_each_other_and_with_what_is_selected() {
    let counters = |what: &str| {
        Release::selecting(what).job.counters.iter().map(|it| (it.name.clone(), it.cap)).collect::<Vec<_>>()
    };
    let shared = "COUNT(*) AS n, COUNTIF(action = 'trusted') AS t, t / n AS a, AVG(IF(score > 7, 1, 0)) AS b, SUM(score) AS s FROM warnings";
    assert_eq!(
        counters(shared),
        [("n", 3), ("t", 3), ("s", 27), ("a_numerator", 3), ("b_numerator", 3)]
            .map(|(name, cap)| (name.into(), cap))
    );
    assert_eq!(
        counters("PERCENTILE_CONT(score, 0.5) AS a, PERCENTILE_CONT(score, 0.9) AS b FROM warnings").len(),
        5
    );
    assert_eq!(counters("COUNT(*) AS n, PERCENTILE_CONT(confidence, 0.5) AS a FROM warnings").len(), 16);
    assert_eq!(counters("AVG(CAST(warnings_seen > 0 AS INT64)) AS a FROM check_ins")[0].1, 1);
}
