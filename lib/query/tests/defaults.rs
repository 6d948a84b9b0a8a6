//! Jobs with the default options give the truth about all events, on fleets that are unlike the schema's guesses.
//!
//! The counting, the draw and the meter are the phones', and the noise is the aggregators'. With `--nocapture` it prints
//! the figures in docs/benchmarks.md.

use std::collections::BTreeMap;

use phone::{Admitted, Limits, Meter, Tariff};
use privacy::Noise;
use protocol::{CheckedJob, CohortKey, Job, Slot};
use query::{Caveat, Estimator, Interval, Schema, Total, compile, without_bounds};
use question::{Formula, Notes, Question, Value};
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Gamma, Geometric, LogNormal, Poisson, Zeta};

/// So many phones are made up, and each stands for several that draw for themselves.
const PHONES: usize = 40_000;
const RELEASES: usize = 40;
const ACTIONS: [&str; 4] = ["none", "trusted", "blocked", "reported"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// As the schema guesses.
    Guessed,
    /// A power law of warnings. The busiest users stop reacting.
    Bursts,
    /// Each region and each model has its own number of warnings.
    Clumps,
    /// A small fleet, in which one phone in 25 is in spam groups.
    Groups,
    /// Model 4 is overruled less than model 3, except on a few phones where it misfires every day.
    Misfiring,
}

struct Warning([Value; 4]);

struct Phone {
    region: usize,
    warnings: Vec<Warning>,
    is_odd: bool,
}

struct Fleet {
    phones: Vec<Phone>,
    copies: u32,
}

/// One day of a job.
struct Day {
    job: CheckedJob,
    sent: BTreeMap<CohortKey, Vec<u64>>,
    /// Each cohort's level of subtotals, and then its events and what they add to each counter.
    truth: BTreeMap<CohortKey, (usize, Vec<f64>)>,
}

/// One released number.
struct Number {
    cohort: CohortKey,
    found: Interval,
    truth: f64,
    /// Whether it is the first count of a plain job.
    is_count: bool,
    /// Whether its cohort has 50,000 events, and a twentieth of the job's.
    is_large: bool,
    is_beyond_bounds: bool,
}

impl question::Row for &Warning {
    fn get(&self, column: &str) -> Option<&Value> {
        ["region", "model_version", "action", "score"]
            .iter()
            .position(|it| *it == column)
            .map(|at| &self.0[at])
    }
}

fn schema() -> Schema {
    Schema::EXAMPLE.parse().unwrap()
}

fn job(options: &str, what: &str) -> CheckedJob {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {what}");
    compile("a", &sql, &schema(), Slot(0)).unwrap().check_for(false).unwrap()
}

impl Fleet {
    fn new(kind: Kind) -> Self {
        let (dice, schema) = (&mut ChaCha8Rng::seed_from_u64(1), schema());
        let regions = &schema.columns("warnings").find(|it| it.name == "region").unwrap().values;
        let pick = |weights: &[f64]| WeightedIndex::new(weights).unwrap();
        let by_size = pick(&(1..=250).map(|rank| 1.0 / f64::from(rank)).collect::<Vec<_>>());
        let busyness: Vec<f64> =
            LogNormal::new(0.0, 0.4).unwrap().sample_iter(&mut *dice).take(250).collect();
        let phone = |_| {
            let models =
                if kind == Kind::Misfiring { [0.0, 0.0, 50.0, 50.0] } else { [5.0, 10.0, 25.0, 60.0] };
            let (region, model) = (by_size.sample(dice), pick(&models).sample(dice));
            let is_odd = match kind {
                Kind::Groups => dice.random_bool(0.04),
                Kind::Misfiring => model == 3 && dice.random_bool(0.06),
                _ => false,
            };
            let beyond_one =
                |mean: f64, dice: &mut ChaCha8Rng| 1 + Poisson::new(mean + 1e-9).unwrap().sample(dice) as u64;
            let count = match kind {
                Kind::Bursts => (Zeta::new(3.0).unwrap().sample(dice) as u64).min(1000),
                Kind::Clumps => {
                    let own = Gamma::new(0.8, 2.2).unwrap().sample(dice);
                    beyond_one(own * busyness[region] * [2.0, 1.3, 1.0, 0.7][model], dice)
                }
                Kind::Groups if is_odd => 3 + beyond_one(Gamma::new(3.0, 3.0).unwrap().sample(dice), dice),
                Kind::Misfiring if is_odd => 2,
                _ => 1 + Geometric::new(1.0 / 1.5).unwrap().sample(dice),
            };
            let actions = pick(&match kind {
                _ if is_odd => [10.0, 80.0, 5.0, 5.0],
                Kind::Misfiring if model == 3 => [57.0, 13.0, 20.0, 10.0],
                Kind::Bursts | Kind::Clumps => [25.0 * count as f64, 30.0, 20.0, 25.0],
                _ => [55.0, 15.0, 20.0, 10.0],
            });
            let warning = |_| {
                let score = if count > 3 { dice.random_range(5..=7) } else { dice.random_range(5..=9) };
                let action = Value::Name(ACTIONS[actions.sample(dice)].into());
                Warning([
                    regions.value(region as i64),
                    Value::Integer(1 + model as i64),
                    action,
                    Value::Integer(score),
                ])
            };
            Phone { region, warnings: (0..count).map(warning).collect(), is_odd }
        };
        let copies = match kind {
            Kind::Groups => 4,
            Kind::Clumps => 12,
            _ => 20,
        };
        Self { phones: (0..PHONES).map(phone).collect(), copies }
    }

    fn day(&self, job: CheckedJob) -> Day {
        self.day_without_narrow(job, |_, _| false)
    }

    /// The copies of a phone for which `lacks_narrow` holds answer as new installations do.
    fn day_without_narrow(&self, job: CheckedJob, lacks_narrow: impl Fn(&Phone, u32) -> bool) -> Day {
        let (question, mut coins) = (job.question.parse::<Question>().unwrap(), ChaCha8Rng::seed_from_u64(2));
        let new = Tariff::of(&job, Slot(0)).unwrap().for_new_installation().unwrap();
        let (mut sent, mut truth) = (BTreeMap::new(), BTreeMap::new());
        for phone in &self.phones {
            for warning in &phone.warnings {
                for touched in question.touched(&job, [warning].into_iter(), &()) {
                    let (_, sums) =
                        truth.entry(touched.cell.cohort).or_insert((touched.level, vec![0.0; job.columns()]));
                    sums[0] += f64::from(self.copies);
                    for (sum, counter) in sums[1..].iter_mut().zip(&job.counters) {
                        let amount =
                            question.select.get(&counter.name).map_or(1.0, |it| without_bounds(it, &warning));
                        *sum += f64::from(self.copies) * amount;
                    }
                }
            }
            let touched = question.touched(&job, phone.warnings.iter(), &());
            for copy in 0..self.copies {
                let mut cells = question.choose(&job, touched.clone(), || coins.random());
                if lacks_narrow(phone, copy) {
                    assert_eq!(
                        Meter::default().admit(&new, &mut cells, &Limits::default()),
                        Admitted::WithoutNarrow
                    );
                }
                for cell in cells {
                    let counts = cell.counts.iter().zip(&job.counters).map(|(count, it)| *count.min(&it.cap));
                    let sums: &mut Vec<u64> = sent.entry(cell.cohort).or_insert(vec![0; job.columns()]);
                    sums.iter_mut()
                        .zip([1].into_iter().chain(counts))
                        .for_each(|(sum, it)| *sum += u64::from(it));
                }
            }
        }
        Day { job, sent, truth }
    }
}

impl Day {
    /// Many releases of the job's longest kind, each of so many `days` like this one. Each has its selected counts and
    /// its quotients, and the share of the events that are in its cohorts.
    fn releases(&self, days: u32) -> Vec<(Vec<Number>, f64)> {
        let (job, notes, mut noise) = (&self.job, Notes::of(&self.job), Noise::from_seed([3; 32]));
        let calibration = &job.releases.last().unwrap().calibrations[&days];
        let events =
            |cohort: &CohortKey| if self.truth[cohort].0 == 0 { self.truth[cohort].1[0] } else { 0.0 };
        let all_events: f64 = self.truth.keys().map(events).sum();
        let release = |_| {
            let noisy = |(cohort, sums): (&CohortKey, &Vec<u64>)| {
                let exact: Vec<_> = sums.iter().map(|sum| sum * u64::from(days)).collect();
                let values = calibration.release(&exact, &mut noise)?.into_iter().zip(&calibration.variances);
                let total = |(value, variance): (i64, &u64)| Total {
                    value: value as f64,
                    variance: *variance as f64,
                    cap: 1.0,
                };
                Some((*cohort, values.map(total).collect::<Vec<_>>()))
            };
            let rows: Vec<_> = self.sent.iter().filter_map(noisy).collect();
            let estimator =
                Estimator::new(job, rows.iter().map(|(cohort, row)| (self.truth[cohort].0, row.clone())));
            let mut numbers = Vec::new();
            for (cohort, row) in &rows {
                let (level, truth) = &self.truth[cohort];
                let (estimated, is_large) =
                    (estimator.row(*level, row), truth[0] >= (0.05 * all_events).max(50_000.0));
                let is_beyond_bounds = estimated.beyond_bounds.is_some();
                let number = |found, truth, is_count| Number {
                    cohort: *cohort,
                    found,
                    truth,
                    is_count,
                    is_large,
                    is_beyond_bounds,
                };
                let selected =
                    (1..job.columns()).filter(|at| !notes.parts.contains(&job.counters[at - 1].name));
                numbers.extend(
                    selected.map(|at| number(estimated.counts[at], f64::from(days) * truth[at], at == 1)),
                );
                numbers.extend(notes.measures.iter().filter_map(|measure| {
                    let Formula::Ratio { numerator, denominator, offset, .. } = measure.formula else {
                        return None;
                    };
                    let found = estimated.measure(&measure.formula, job.slots, &[])?;
                    Some(number(found, offset as f64 + truth[numerator] / truth[denominator], false))
                }));
            }
            (numbers, rows.iter().map(|(cohort, _)| events(cohort)).sum::<f64>() / all_events)
        };
        (0..RELEASES).map(release).collect()
    }

    fn numbers(&self, days: u32) -> Vec<Number> {
        self.releases(days).into_iter().flat_map(|(numbers, _)| numbers).collect()
    }
}

impl Number {
    fn holds(&self) -> bool {
        (self.found.low..=self.found.high).contains(&self.truth)
    }

    fn error(&self) -> f64 {
        (self.found.value / self.truth - 1.0).abs()
    }

    fn half_width(&self) -> f64 {
        (self.found.high - self.found.low) / 2.0 / self.truth
    }
}

fn share_holding<'a>(numbers: impl Iterator<Item = &'a Number> + Clone) -> f64 {
    numbers.clone().filter(|it| it.holds()).count() as f64 / numbers.count() as f64
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

/// Judges six jobs on one fleet, and returns the median half-width of their large counts.
fn judge(kind: Kind) -> f64 {
    let (fleet, mut numbers, mut released) = (Fleet::new(kind), Vec::new(), Vec::new());
    for what in [
        "action, COUNT(*) AS n FROM warnings GROUP BY 1",
        "region, COUNT(*) AS n, COUNTIF(action = 'reported') AS r FROM warnings GROUP BY 1",
        "score, COUNT(*) AS n, COUNTIF(action = 'trusted') / n AS t FROM warnings GROUP BY 1",
        "model_version, COUNT(*) AS n FROM warnings WHERE action <> 'none' GROUP BY 1",
        "action, SUM(score) AS s, AVG(score) AS m FROM warnings GROUP BY 1",
        "model_version, action, COUNT(*) AS n FROM warnings GROUP BY ROLLUP (1, 2)",
    ] {
        let (own, shares): (Vec<_>, Vec<_>) =
            fleet.day(job("epsilon = 1", what)).releases(1).into_iter().unzip();
        // A sum's caps allow for the greatest values, and each level of a `ROLLUP` pays for itself. So those have more
        // noise than a plain count, and only their intervals are judged.
        let plain = |it: Number| Number {
            is_count: it.is_count && !what.contains("ROLLUP") && !what.contains("SUM"),
            ..it
        };
        numbers.extend(own.into_iter().flatten().map(plain));
        released.extend(shares);
    }
    let large = || numbers.iter().filter(|it| it.is_large);
    let (held, held_if_large) = (share_holding(numbers.iter()), share_holding(large()));
    let released = released.iter().sum::<f64>() / released.len() as f64;
    let worst = large().filter(|it| it.is_count).map(Number::error).fold(0.0, f64::max);
    let width = median(large().filter(|it| it.is_count).map(Number::half_width));
    println!(
        "{kind:?}: {held:.3} hold, and {held_if_large:.3} of the large; {released:.3} released; large counts are at \
             most {worst:.3} off, ±{width:.4}"
    );
    assert!(held >= 0.93 && held_if_large >= 0.85 && released >= 0.95 && worst <= 0.15);
    width
}

#[test]
fn counts_sums_rates_averages_and_subtotals_are_of_all_events_on_any_fleet() {
    for kind in [Kind::Guessed, Kind::Bursts, Kind::Clumps, Kind::Groups] {
        // The aim is 6%. The smallest fleet may miss it by a fifth of a point, since its large cohorts are barely large.
        assert!(judge(kind) <= if kind == Kind::Groups { 0.062 } else { 0.06 });
    }
}

#[test]
fn the_example_trial_names_the_better_model_though_the_other_misfires_only_on_busy_phones() {
    let (fleet, example) =
        (Fleet::new(Kind::Misfiring), include_str!("../../../examples/jobs/new-model-trial.sql"));
    for sql in [example, &example.replace("days = 7", "days = 7, noise = 'typical'")] {
        let job = compile("a", sql, &schema(), Slot(0)).unwrap().check_for(false).unwrap();
        // With less noise, the phones on which it misfires have used up their narrow counts.
        let day = fleet.day_without_narrow(job, |phone, _| phone.is_odd && sql != example);
        // Each model has a count and then two rates.
        let differences: Vec<_> =
            day.releases(1).iter().map(|(it, _)| it[4].found.minus(it[1].found)).collect();
        let right = differences.iter().filter(|it| it.low > 0.0).count();
        assert!(20 * right >= 19 * RELEASES && differences.iter().all(|it| it.high > 0.0), "{differences:?}");
        assert!(share_holding(day.numbers(1).iter()) >= 0.93);
    }
}

#[test]
fn a_rate_over_28_days_is_much_sharper_than_over_one() {
    let what = "model_version, COUNTIF(action = 'trusted') / COUNT(*) AS rate FROM warnings GROUP BY 1";
    for fleet in [Kind::Guessed, Kind::Clumps].map(Fleet::new) {
        let [day, month] = [1, 28].map(|days| {
            let numbers = fleet.day(job(&format!("epsilon = 1, releases = '{days}d'"), what)).numbers(days);
            assert!(share_holding(numbers.iter()) >= 0.93, "{days} days");
            median(numbers.iter().map(Number::half_width))
        });
        assert!(month <= 0.45 * day, "±{month} against ±{day}");
    }
}

#[test]
fn new_installations_widen_intervals_and_lower_no_count() {
    let (fleet, what) = (Fleet::new(Kind::Guessed), "region, COUNT(*) AS n FROM warnings GROUP BY 1");
    // In every so many regions, so many of each 20 phones are new.
    for (step, new) in [(1, 20), (1, 10), (1, 4), (10, 20), (10, 10), (10, 5), (10, 2)] {
        let is_new = |phone: &Phone, copy| phone.region % step == step - 1 && copy < new;
        let numbers =
            fleet.day_without_narrow(job("epsilon = 2, noise = 'typical'", what), is_new).numbers(1);
        let theirs = numbers.iter().filter(|it| it.cohort.number().unwrap() as usize % step == step - 1);
        let (held, in_all) = (share_holding(theirs), share_holding(numbers.iter()));
        println!("{new} in 20 are new in each {step} regions: {held:.3} hold there, and {in_all:.3} in all");
        assert!(held >= 0.93 && in_all >= 0.93);
    }
}

#[test]
fn many_phones_beyond_the_wide_cap_mark_their_cohort_and_no_other() {
    let mut fleet = Fleet::new(Kind::Guessed);
    for phone in fleet.phones.iter_mut().filter(|phone| phone.region == 19).take(50) {
        phone.warnings = (0..100).map(|_| Warning(phone.warnings[0].0.clone())).collect();
    }
    let numbers = fleet.day(job("epsilon = 1", "region, COUNT(*) AS n FROM warnings GROUP BY 1")).numbers(1);
    let (burst, others): (Vec<_>, Vec<_>) = numbers.iter().partition(|it| it.cohort == 19.into());
    assert!(burst.len() == RELEASES && burst.iter().all(|it| it.is_beyond_bounds));
    assert!(share_holding(burst.into_iter()) >= 0.9);
    assert!(others.iter().filter(|it| it.is_beyond_bounds).count() * 1000 <= others.len());
}

#[test]
fn a_marked_count_holds_up_to_five_times_the_wide_cap_and_is_a_lower_bound_beyond() {
    for (phones, each) in [(20, 60), (20, 120), (50, 120), (50, 1000)] {
        let mut fleet = Fleet::new(Kind::Guessed);
        for phone in fleet.phones.iter_mut().filter(|phone| phone.region == 19).take(phones) {
            phone.warnings = (0..each).map(|_| Warning(phone.warnings[0].0.clone())).collect();
        }
        let numbers =
            fleet.day(job("epsilon = 1", "region, COUNT(*) AS n FROM warnings GROUP BY 1")).numbers(1);
        let marked = numbers.iter().filter(|it| it.cohort == 19.into() && it.is_beyond_bounds);
        let held = share_holding(marked.clone());
        println!(
            "{} phones with {each}: {} of {RELEASES} are marked, and {held:.2} of those hold",
            20 * phones,
            marked.clone().count()
        );
        assert!(marked.clone().all(|it| it.found.low <= it.truth) && (held >= 0.93 || each > 120));
    }
}

/// A fleet in which every hundredth phone has 80 warnings, and overrules them all.
fn with_floods() -> Fleet {
    let mut fleet = Fleet::new(Kind::Guessed);
    for phone in fleet.phones.iter_mut().step_by(100) {
        let [region, model, _, score] = phone.warnings[0].0.clone();
        let warning = [region, model, Value::Name("trusted".into()), score];
        phone.warnings = (0..80).map(|_| Warning(warning.clone())).collect();
    }
    fleet
}

#[test]
fn phones_beyond_the_wide_cap_are_seen_though_each_cohort_has_too_few_to_show() {
    let mut fleet = with_floods();
    // Forty regions of one size.
    let regions = schema().columns("warnings").find(|it| it.name == "region").unwrap().values.clone();
    for (at, phone) in fleet.phones.iter_mut().enumerate() {
        phone.warnings.iter_mut().for_each(|it| it.0[0] = regions.value(at as i64 / 1000));
    }
    let what = "region, COUNT(*) AS n, COUNTIF(action = 'trusted') / n AS t FROM warnings GROUP BY 1";
    let numbers = fleet.day(job("epsilon = 1", what)).numbers(1);
    let (held, marked) = (share_holding(numbers.iter()), numbers.iter().filter(|it| it.is_beyond_bounds));
    assert!(held >= 0.93, "{held} hold");
    assert!(10 * marked.count() >= 9 * numbers.len());
}

#[test]
fn rates_and_averages_allow_for_what_is_beyond_the_wide_cap() {
    let what = "model_version, COUNTIF(action = 'trusted') / COUNT(*) AS t, AVG(score) AS m FROM warnings GROUP BY 1";
    let held = share_holding(with_floods().day(job("epsilon = 1", what)).numbers(1).iter());
    assert!(held >= 0.93, "{held} hold");
}

#[test]
fn every_cap_is_affordable_every_day_and_typical_noise_costs_only_the_narrow_counts() {
    let many: String =
        (5..13).map(|at| format!("COUNTIF(confidence > {}) AS c{at}, ", 40 * at + 320)).collect();
    let shapes =
        ["days = 1", "releases = '6h 1/6, 1d 5/6'", "releases = '1w'", "days = 84, releases = '1d, 4w'"];
    for (shape, epsilon) in
        shapes.into_iter().flat_map(|shape| [0.1, 1.0, 3.0].map(|epsilon| (shape, epsilon)))
    {
        for (what, is_paired) in [
            (
                "sender, action, COUNT(*) AS n, COUNTIF(score > 7) / n AS m FROM warnings GROUP BY ROLLUP (1, 2)",
                true,
            ),
            ("PERCENTILE_CONT(confidence, 0.5) AS m FROM warnings", false),
            (&format!("{many} FROM warnings"), false),
        ] {
            for noise in ["worst case", "typical"] {
                let job = job(&format!("epsilon = {epsilon}, {shape}, noise = '{noise}'"), what);
                let (counts, mut meter): (Vec<_>, _) =
                    (job.counters.iter().map(|it| it.cap).collect(), Meter::default());
                let answers = (0..job.slots.len() / 24).map(|day| {
                    let cell = |cohort: u32| protocol::Cell {
                        cohort: u64::from(cohort).into(),
                        counts: counts.clone(),
                    };
                    let mut cells = (0..job.max_cohorts).map(cell).collect();
                    meter.admit(&Tariff::of(&job, Slot(24 * day)).unwrap(), &mut cells, &Limits::for_tests())
                });
                let answers: Vec<_> = answers.collect();
                let is_rationed = is_paired && noise == "typical";
                assert!(answers.iter().all(|it| !matches!(it, Admitted::Nothing(_))), "{shape}: {what}");
                assert_eq!(
                    answers.contains(&Admitted::WithoutNarrow),
                    is_rationed,
                    "{epsilon}, {shape}: {what}"
                );
                assert_eq!(Notes::of(&job).text(), job.notes, "a renewal keeps them");
                let caveats = Caveat::of(&job);
                assert!(
                    !caveats.contains(&Caveat::MayHoldBack)
                        && caveats.contains(&Caveat::Bounded) == what.starts_with(&many)
                );
            }
        }
    }
}

#[test]
fn narrow_counts_never_take_the_pace_that_a_long_jobs_wide_counts_need() {
    let dice = &mut ChaCha8Rng::seed_from_u64(4);
    for (days, releases) in [(60, "20d"), (84, "4w"), (90, "9d"), (84, "1d, 3w"), (65, "13d"), (60, "30h")] {
        let options = format!("epsilon = 2, noise = 'typical', days = {days}, releases = '{releases}'");
        let job = job(&options, "COUNT(*) AS n FROM warnings");
        let tariffs = Vec::from_iter((0..days).map(|day| Tariff::of(&job, Slot(24 * day)).unwrap()));
        let mut whole = 0;
        for _ in 0..300 {
            // It is quiet at first, and then about as busy on every day.
            let (mut meter, quiet, usual) =
                (Meter::default(), dice.random_range(0..20), dice.random_range(10..=26));
            for (day, tariff) in tariffs.iter().enumerate().skip(quiet) {
                let count = usual + dice.random_range(0..2);
                let counts = vec![count, count, (count > job.counters[0].cap).into()];
                let mut cells = vec![protocol::Cell { cohort: 0.into(), counts }];
                let sent = meter.admit(tariff, &mut cells, &Limits::for_tests());
                assert!(!matches!(sent, Admitted::Nothing(_)), "{options}: {count} on day {day}: {sent:?}");
                whole += u32::from(sent == Admitted::Whole);
            }
        }
        println!("{options}: narrow counts are sent on {:.1} days", f64::from(whole) / 300.0);
        assert!(whole >= 300 * days / 7, "{options}: {whole}");
    }
}

#[test]
fn a_job_is_marked_as_bounded_if_its_bounds_can_cut_what_nothing_measures() {
    for (options, what, is_sampled, is_bounded) in [
        ("", "sender, COUNT(*) AS n FROM warnings GROUP BY 1", true, false),
        ("", "COUNT(*) AS n, PERCENTILE_CONT(score, 0.5) AS m FROM warnings", true, false),
        (
            "",
            &format!(
                "{}COUNT(*) FROM warnings",
                Vec::from_iter((1..8).map(|it| format!("COUNTIF(score > {it}), "))).concat()
            ),
            true,
            true,
        ),
        (", max_groups_contributed = 1", "COUNT(*) AS n FROM warnings", false, true),
        (", noise = 50", "COUNT(*) AS n FROM warnings", false, true),
        ("", "COUNT(*, noise => 50) AS n FROM warnings", false, true),
        (
            "",
            "SAFE_DIVIDE(COUNTIF(score > 7), (COUNT(*, contribution_bounds_per_group => (0, 2)))) AS r FROM warnings",
            false,
            true,
        ),
        ("", "AVG(score, max_rows_contributed => 2) AS m FROM warnings", false, true),
        ("", "sender, COUNT(*) AS uploads FROM warnings GROUP BY 1", false, true),
        ("", "region, COUNT(*) AS uploads FROM warnings GROUP BY 1", false, false),
        (
            "",
            "region, COUNT(*) AS n, SUM(warnings_seen) AS s, AVG(app_version) AS m FROM check_ins GROUP BY 1",
            false,
            false,
        ),
        ("", "SUM(warnings_seen, contribution_bounds_per_group => (0, 5)) AS s FROM check_ins", false, true),
    ] {
        let job = job(&format!("epsilon = 1{options}"), what);
        let found = (
            job.question.parse::<Question>().unwrap().sample.is_some(),
            Caveat::of(&job).contains(&Caveat::Bounded),
        );
        assert_eq!(found, (is_sampled, is_bounded), "{options}: {what}");
    }
}

#[test]
fn a_sum_too_large_for_a_wide_cap_gets_a_unit_and_holds_as_many_rows() {
    let form = |epsilon: f64| {
        let job = job(&format!("epsilon = {epsilon}, releases = '1w'"), "AVG(confidence) AS m FROM warnings");
        let unit = job.question.parse::<Question>().unwrap().unit_of(&job.counters[0]);
        let rows = u64::from(job.counters[0].cap) * unit / 499;
        assert!((20..=25).contains(&rows), "at epsilon {epsilon} it holds {rows} rows");
        (unit > 1, Caveat::of(&job).contains(&Caveat::Bounded))
    };
    assert_eq!([4.0, 1.0, 0.2].map(form), [(false, false), (true, false), (true, false)]);
}

#[test]
fn the_compilers_own_counters_take_no_name_that_the_job_uses() {
    let job = job(
        "epsilon = 1",
        "sender AS cut, COUNT(*) AS n, COUNTIF(score > 7) AS n_narrow FROM warnings GROUP BY 1",
    );
    let names: Vec<_> = job.counters.iter().map(|it| it.name.as_str()).collect();
    assert_eq!(names, ["n", "n_narrow", "n_narrow_", "n_narrow_narrow", "cut_"]);
    assert!(job.question.parse::<Question>().unwrap().sample.unwrap().fits(&job));
}

#[test]
fn notes_cannot_pass_a_job_off_as_one_that_measures_its_loss() {
    let paired =
        job("epsilon = 1, noise = 'typical'", "COUNT(*) AS n, COUNTIF(score > 7) AS high FROM warnings");
    let (question, mut swapped) = (paired.question.parse::<Question>().unwrap(), Notes::of(&paired));
    (swapped.pairs[0].narrow, swapped.pairs[1].narrow) = (swapped.pairs[1].narrow, swapped.pairs[0].narrow);
    let undrawn = Job { question: Question { sample: None, ..question }.text(), ..Job::clone(&paired) };
    for job in [undrawn, Job { notes: swapped.text(), ..Job::clone(&paired) }] {
        assert!(Caveat::of(&job).starts_with(&[Caveat::Bounded, Caveat::MayHoldBack]), "{job:?}");
    }
}

/// See journal/bugs/kd14-a-few-very-busy-phones.md.
#[test]
#[should_panic(expected = "short, and unmarked")]
fn known_issue_kd14_a_count_with_a_few_very_busy_phones_holds_or_is_marked() {
    let mut fleet = Fleet::new(Kind::Guessed);
    for phone in fleet.phones.iter_mut().filter(|phone| phone.region == 19).take(5) {
        phone.warnings = (0..100).map(|_| Warning(phone.warnings[0].0.clone())).collect();
    }
    let numbers = fleet.day(job("epsilon = 1", "region, COUNT(*) AS n FROM warnings GROUP BY 1")).numbers(1);
    let unmarked = numbers.iter().filter(|it| it.cohort == 19.into() && !it.is_beyond_bounds);
    assert!(10 * unmarked.filter(|it| !it.holds()).count() <= RELEASES, "short, and unmarked");
}

/// No reader can tell the two fleets apart, so no upper end short of the larger truth holds for both.
#[test]
#[should_panic(expected = "the upper end is too low")]
fn known_issue_jn5_a_marked_counts_upper_end_holds_however_busy_its_phones_are() {
    let [calmer, busier] = [25, 1000].map(|each| {
        let mut fleet = Fleet::new(Kind::Guessed);
        for phone in fleet.phones.iter_mut().filter(|phone| phone.region == 19).take(50) {
            phone.warnings = (0..each).map(|_| Warning(phone.warnings[0].0.clone())).collect();
        }
        fleet.day(job("epsilon = 1", "region, COUNT(*) AS n FROM warnings GROUP BY 1"))
    });
    assert_eq!(calmer.sent, busier.sent);
    let numbers = busier.numbers(1);
    assert!(
        share_holding(numbers.iter().filter(|it| it.cohort == 19.into())) >= 0.9,
        "the upper end is too low"
    );
}

/// See journal/numbers-that-no-release-holds.md.
#[test]
#[should_panic(expected = "it skips the job")]
fn known_issue_k4_a_new_installation_answers_a_running_job_that_has_less_noise() {
    let job = job("epsilon = 1, noise = 20", "COUNT(*) AS n FROM warnings");
    assert!(Tariff::of(&job, Slot(48)).unwrap().for_new_installation().is_some(), "it skips the job");
}
