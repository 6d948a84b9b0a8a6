//! A rollout's verdict, on simulated releases with the noise of the compiled stage.
//!
//! Phones are drawn in classes, so 40 million cost no more than 40. They keep their habits and their arm from day to day.

use protocol::{Hash, Job, Slot};
use query::{
    Schema, Total, compile,
    rollout::{StageError, first_stage},
    verdict::{StageDay, Verdict, readings},
};
use question::{Aim, Stage};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Binomial, StandardNormal};

const OVERRULED: &str = "COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings";
const RATE: f64 = 0.15;
const TRIALS: usize = 1000;

/// Some phones: their share of the fleet, their chance of any warning on a day, and their mean number if they have any.
type Kind = (f64, f64, f64);
/// The schema's guess.
const EVEN: &[Kind] = &[(1.0, 0.02, 1.5)];
/// As many phones are warned each day, but half of them are from a fiftieth of the fleet, and have more warnings.
const RETURNING: &[Kind] = &[(0.98, 0.0102, 1.5), (0.02, 0.5, 3.0)];

#[derive(Clone, Copy)]
struct Trial {
    phones: u64,
    percent: u8,
    kinds: &'static [Kind],
    /// Whether each user trusts all warnings or none, which is the worst case. Otherwise each warning is decided anew.
    has_habits: bool,
    /// What the candidate adds to the rate.
    change: f64,
    /// The share of the candidate's phones that still check in.
    survivors: f64,
    days: usize,
}

const TENTH: Trial = Trial {
    phones: 40_000_000,
    percent: 10,
    kinds: EVEN,
    has_habits: false,
    change: 0.0,
    survivors: 1.0,
    days: 28,
};

fn stage(options: &str, what: &str, percent: u8) -> Result<Job, StageError> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {what}");
    let job = compile("trial", &sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
    first_stage(
        &job,
        Stage { candidate: Hash::default(), percent },
        Aim { model: 2, higher_is_better: false },
    )
}

fn some(of: u64, chance: f64, dice: &mut ChaCha8Rng) -> u64 {
    dice.sample(Binomial::new(of, chance).unwrap())
}

impl Trial {
    /// The share of trials that had one of these `verdicts` by each day.
    fn reaching(self, verdicts: &[Verdict]) -> Vec<f64> {
        let (job, mut dice) = (stage("", OVERRULED, self.percent).unwrap(), ChaCha8Rng::seed_from_u64(1));
        let first = |_| {
            let days = readings(self.percent, false, &self.releases(&job, &mut dice));
            days.iter().position(|it| verdicts.contains(&it.verdict))
        };
        let firsts = Vec::from_iter((0..TRIALS).filter_map(first));
        (0..self.days)
            .map(|day| firsts.iter().filter(|it| **it <= day).count() as f64 / TRIALS as f64)
            .collect()
    }

    fn releases(self, job: &Job, dice: &mut ChaCha8Rng) -> Vec<StageDay> {
        let mut totals = [(); 2].map(|()| vec![[0; 7]; self.days]);
        for &kind in self.kinds {
            let all = (self.phones as f64 * kind.0) as u64;
            let chosen = some(all, f64::from(self.percent) / 100.0, dice);
            let arms = [(all - chosen, RATE), (some(chosen, self.survivors, dice), RATE + self.change)];
            for ((phones, rate), totals) in arms.into_iter().zip(&mut totals) {
                let trusting = if self.has_habits { some(phones, rate, dice) } else { 0 };
                live(trusting, kind, 1.0, job, totals, dice);
                live(phones - trusting, kind, if self.has_habits { 0.0 } else { rate }, job, totals, dice);
            }
        }
        let calibration = job.releases[0].calibrations.values().next().unwrap();
        let mut release = |totals: [u64; 7]| {
            let noisy = totals.iter().zip(&calibration.variances).map(|(&total, &variance)| {
                let (variance, noise) = (variance as f64, dice.sample::<f64, _>(StandardNormal));
                Total { value: total as f64 + noise * variance.sqrt(), variance, cap: 0.0 }
            });
            Some(Vec::from_iter(noisy)).filter(|it| it[0].value >= calibration.threshold as f64)
        };
        let day = |day| StageDay {
            is_first: day == 0,
            threshold: calibration.threshold,
            arms: totals.each_ref().map(|arm: &Vec<_>| release(arm[day])),
        };
        (0..self.days).map(day).collect()
    }
}

/// Adds to each day's `totals` what so many `phones` send, if each trusts a warning at this `rate`.
fn live(
    phones: u64,
    (_, chance, mean): Kind,
    rate: f64,
    job: &Job,
    totals: &mut [[u64; 7]],
    dice: &mut ChaCha8Rng,
) {
    let [narrow, wide] = [2, 4].map(|at| u64::from(job.counters[at].cap));
    let mut by_earlier_days = vec![0; totals.len()];
    by_earlier_days[0] = phones;
    for (day, totals) in totals.iter_mut().enumerate() {
        (totals[0], totals[1]) = (totals[0] + phones, totals[1] + phones);
        // How many phones have a first row, a second, and so on.
        let mut rows = vec![0; wide as usize];
        for earlier in (0..day).rev() {
            let mut left = some(by_earlier_days[earlier], chance, dice);
            by_earlier_days[earlier] -= left;
            by_earlier_days[earlier + 1] += left;
            for row in &mut rows[..narrow as usize] {
                (*row, totals[2]) = (*row + left, totals[2] + left * earlier as u64);
                left = some(left, 1.0 - 1.0 / mean, dice);
            }
        }
        for at in 0..rows.len() {
            let is_narrow = u64::from((at as u64) < narrow);
            if is_narrow == 0 {
                rows[at] = some(rows[at - 1], 1.0 - 1.0 / mean, dice);
            }
            let hits = some(rows[at], rate, dice);
            totals[3..]
                .iter_mut()
                .zip([is_narrow * hits, is_narrow * rows[at], hits, rows[at]])
                .for_each(|(sum, more)| *sum += more);
        }
    }
}

#[test]
fn equal_models_seldom_get_a_winner_though_they_are_read_daily() {
    for (phones, percent) in [(40_000_000, 1), (40_000_000, 10), (40_000_000, 50), (200_000, 50)] {
        for (kinds, has_habits) in [(EVEN, false), (RETURNING, true)] {
            let trial = Trial { phones, percent, kinds, has_habits, ..TENTH };
            let wrong = trial.reaching(&[Verdict::Better, Verdict::Worse, Verdict::Unbalanced])[27];
            println!("{percent}% of {phones}, returning with habits {has_habits}: {wrong}");
            assert!(wrong <= 0.05);
        }
    }
}

#[test]
fn half_a_point_is_found_on_a_tenth_of_the_fleet() {
    for has_habits in [false, true] {
        for (change, verdict) in [(-0.005, Verdict::Better), (0.005, Verdict::Worse)] {
            let found = Trial { change, has_habits, days: 14, ..TENTH }.reaching(&[verdict]);
            println!("{verdict:?}, habits {has_habits}: {} in 7 days, {} in 14", found[6], found[13]);
            assert!(found[6] >= 0.8 && found[13] >= 0.95);
        }
    }
}

#[test]
fn returning_phones_delay_a_verdict_and_never_turn_it_round() {
    for change in [-0.005, -0.01] {
        let trial = Trial { change, kinds: RETURNING, has_habits: true, days: 14, ..TENTH };
        let found = trial.reaching(&[Verdict::Better]);
        println!("{change}: {} in 7 days, {} in 14", found[6], found[13]);
        assert!(trial.reaching(&[Verdict::Worse])[13] <= 0.01 && (change > -0.01 || found[6] >= 0.8));
    }
}

#[test]
fn a_bad_model_is_caught_on_a_hundredth_of_the_fleet() {
    let first = Trial { percent: 1, days: 7, ..TENTH };
    let found = Trial { change: 0.05, ..first }.reaching(&[Verdict::Worse]);
    println!("five points: {found:?}");
    assert!(found[6] >= 0.9);
    for survivors in [0.0, 0.98] {
        assert_eq!(Trial { survivors, change: -0.05, ..first }.reaching(&[Verdict::Unbalanced])[0], 1.0);
    }
}

#[test]
fn only_one_rate_of_events_with_daily_releases_can_judge() {
    assert!(Stage::of(&stage(", days = 7", OVERRULED, 1).unwrap().check_for(false).unwrap()).is_some());
    for what in [
        "COUNT(*) AS n FROM warnings",
        "AVG(score) AS m FROM warnings",
        "COUNTIF(platform = 'ios') / COUNT(*) AS r FROM check_ins",
        &format!("COUNTIF(score = 9) AS n, {OVERRULED}"),
        &format!("platform, {OVERRULED} GROUP BY platform"),
    ] {
        assert!(matches!(stage("", what, 1), Err(StageError::NotOneRate)), "{what}");
    }
    for options in [
        ", days = 1",
        ", days = 29",
        ", releases = '6h'",
        ", renew = TRUE",
        ", start = '1970-01-01T05:00:00Z'",
    ] {
        assert!(matches!(stage(options, OVERRULED, 1), Err(StageError::Schedule)), "{options}");
    }
    assert!([0, 100].iter().all(|it| matches!(stage("", OVERRULED, *it), Err(StageError::Percent))));
}
