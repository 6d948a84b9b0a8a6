//! Attacks on the real calibration and release code, and planted bugs to show that the attacks bite.
//!
//! The job lasts two days. Half of its budget goes to a release of each day, half to one of both days.
//! In one world the target phone sends every cap on both days; in the other it sends empty uploads.
//! An audit can refute the claim, but never prove it.

use privacy::{Budget, Calibration, Fraction, MAX_VARIANCE, Noise, Terms};

const HALF: Fraction = Fraction::new(1, 2).unwrap();
/// The days that each release touches, which is also how many of the target's uploads it holds.
const RELEASES: [u32; 3] = [1, 1, 2];
/// Runs in each world. The estimate of ρ then has a standard error near 1.2%.
const RUNS: usize = 100_000;
/// The operator's own uploads, which lift a cohort far above the threshold.
const FAKES: u64 = 1_000;

#[test]
fn the_real_mechanism_passes() {
    assert_eq!(audit(None), []);
}

#[test]
fn ignoring_the_days_touched_is_caught() {
    assert_eq!(audit(Some(Bug::OneDayAssumed)), [Finding::WrongRho, Finding::BelowK, Finding::GateLeaks]);
}

#[test]
fn a_threshold_without_its_margin_is_caught() {
    assert_eq!(audit(Some(Bug::NoMargin)), [Finding::GateLeaks]);
}

#[test]
fn half_the_variance_is_caught() {
    assert!(audit(Some(Bug::HalfVariance)).contains(&Finding::WrongRho));
}

#[test]
fn noise_shared_between_cohorts_is_caught() {
    assert!(audit(Some(Bug::SharedNoise)).contains(&Finding::EpsilonExceeded));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    OneDayAssumed,
    NoMargin,
    HalfVariance,
    SharedNoise,
}

#[derive(Debug, PartialEq)]
enum Finding {
    /// The measured ρ is over 5% from the published one.
    WrongRho,
    /// An attacker tells the worlds apart better than the published ε allows.
    EpsilonExceeded,
    /// A cohort of k − 1 phones appeared.
    BelowK,
    /// A cohort that one phone lifted over the gate appears more often than δ pays for.
    GateLeaks,
}

fn audit(bug: Option<Bug>) -> Vec<Finding> {
    let terms = terms(1e-6);
    let mut game = Game::new(&terms, bug);
    let (pilot, absent, present) = (game.play(false, 2_000), game.play(false, RUNS), game.play(true, RUNS));
    let rho = estimate_rho(&absent.alone, &present.alone);
    let epsilon = f64::max(
        least_epsilon(&pilot.alone, &absent.alone, &present.alone, terms.budget.delta),
        least_epsilon(&pilot.compared, &absent.compared, &present.compared, terms.budget.delta),
    );
    let (lifted, allowed) = lifted_cohort_appears(bug);
    println!(
        "{bug:?}: ρ = {rho:.4}, ε ≥ {epsilon:.2}, a lifted cohort appears {lifted} (allowed: {allowed})"
    );
    let findings = [
        (Finding::WrongRho, (rho / terms.budget.rho() - 1.0).abs() > 0.05),
        (Finding::EpsilonExceeded, epsilon > terms.budget.epsilon),
        (Finding::BelowK, too_few_phones_appear(&terms, bug)),
        (Finding::GateLeaks, lifted > allowed),
    ];
    findings.into_iter().filter_map(|(finding, found)| found.then_some(finding)).collect()
}

fn terms(delta: f64) -> Terms {
    let (budget, weights) = (Budget { epsilon: 4.0, delta }, vec![Fraction::new(1, 5).unwrap(); 5]);
    Terms { budget, days: 2, max_cohorts: 1, k: 10, caps: vec![1, 3, 3, 3, 3], weights }
}

fn calibrate(terms: &Terms, days_touched: u32, bug: Option<Bug>) -> Calibration {
    let mut calibration = terms.calibrate(HALF, days_touched).unwrap();
    match bug {
        Some(Bug::OneDayAssumed) => calibration = terms.calibrate(HALF, 1).unwrap(),
        Some(Bug::NoMargin) => calibration.threshold = terms.k * u64::from(days_touched),
        Some(Bug::HalfVariance) => calibration.variances.iter_mut().for_each(|variance| *variance /= 2),
        Some(Bug::SharedNoise) | None => {}
    }
    calibration
}

struct Game<'a> {
    terms: &'a Terms,
    calibrations: [Calibration; 3],
    bug: Option<Bug>,
    seeds_used: u64,
}

/// Two attackers' scores for each run. Higher means that the target seems present.
#[derive(Default)]
struct Scores {
    /// The likelihood ratio of the target's cohort: the best test, if the noise is as promised.
    alone: Vec<f64>,
    /// The same, minus that of a cohort of fakes only: it cancels any noise that the two share.
    compared: Vec<f64>,
}

impl<'a> Game<'a> {
    fn new(terms: &'a Terms, bug: Option<Bug>) -> Self {
        Self { terms, calibrations: RELEASES.map(|days| calibrate(terms, days, bug)), bug, seeds_used: 0 }
    }

    fn play(&mut self, present: bool, runs: usize) -> Scores {
        let mut scores = Scores::default();
        for _ in 0..runs {
            let (mut target, mut control) = (0.0, 0.0);
            for (release, uploads) in RELEASES.into_iter().enumerate() {
                self.seeds_used += 1;
                let mut noise = seeded(self.seeds_used);
                target += self.score(release, if present { uploads } else { 0 }, &mut noise);
                if self.bug == Some(Bug::SharedNoise) {
                    noise = seeded(self.seeds_used);
                }
                control += self.score(release, 0, &mut noise);
            }
            scores.alone.push(target);
            scores.compared.push(target - control);
        }
        scores
    }

    /// Releases a cohort of the fakes and `uploads` of the target's, and weighs each column by its evidence.
    fn score(&self, release: usize, uploads: u32, noise: &mut Noise) -> f64 {
        let (calibration, caps) = (&self.calibrations[release], &self.terms.caps);
        let exact: Vec<u64> = caps.iter().map(|cap| FAKES + u64::from(cap * uploads)).collect();
        let noisy = calibration.release(&exact, noise).unwrap();
        let weight = |column: usize| {
            f64::from(caps[column] * RELEASES[release]) / calibration.variances[column] as f64
        };
        noisy.into_iter().enumerate().map(|(column, value)| value as f64 * weight(column)).sum()
    }
}

fn seeded(number: u64) -> Noise {
    let mut seed = [0; 32];
    seed[..8].copy_from_slice(&number.to_le_bytes());
    Noise::from_seed(seed)
}

fn estimate_rho(absent: &[f64], present: &[f64]) -> f64 {
    let ((low, low_variance), (high, high_variance)) = (moments(absent), moments(present));
    (high - low).powi(2) / (low_variance + high_variance)
}

/// A lower bound on ε from guessing "present" above a cut, which is fixed beforehand from the pilot's runs.
fn least_epsilon(pilot: &[f64], absent: &[f64], present: &[f64], delta: f64) -> f64 {
    let (mean, variance) = moments(pilot);
    let above = |scores: &[f64]| scores.iter().filter(|&&score| score > mean + 3.0 * variance.sqrt()).count();
    let true_positives = 1.0 - highest_rate(present.len() - above(present), present.len());
    ((true_positives - delta) / highest_rate(above(absent), absent.len())).ln()
}

fn moments(values: &[f64]) -> (f64, f64) {
    let count = values.len() as f64;
    let mean = values.iter().sum::<f64>() / count;
    (mean, values.iter().map(|value| (value - mean).powi(2)).sum::<f64>() / count)
}

/// Clopper and Pearson's upper bound on a rate, at 99.9% confidence.
fn highest_rate(hits: usize, trials: usize) -> f64 {
    let chance_of_so_few = |rate: f64| {
        let mut ln_mass = trials as f64 * (-rate).ln_1p();
        let mut total = ln_mass.exp();
        for hit in 1..=hits {
            ln_mass += ((trials - hit + 1) as f64 / hit as f64 * rate / (1.0 - rate)).ln();
            total += ln_mass.exp();
        }
        total
    };
    let halve = |(low, high): (f64, f64), _| {
        let middle = low.midpoint(high);
        if chance_of_so_few(middle) > 0.001 { (middle, high) } else { (low, middle) }
    };
    (0..30).fold((0.0, 1.0), halve).1
}

/// k − 1 phones upload on every day, and the noise is so wide that the threshold is passed half the time.
fn too_few_phones_appear(terms: &Terms, bug: Option<Bug>) -> bool {
    [1, 2].into_iter().any(|days| {
        let loud = Calibration { variances: vec![MAX_VARIANCE; 5], ..calibrate(terms, days, bug) };
        appearance_rate(&loud, (terms.k - 1) * u64::from(days), 1_000) > 0.0
    })
}

/// How often the largest cohort that one phone can lift over the gate appears, and how often it may.
/// δ is raised until the allowance is large enough to see.
fn lifted_cohort_appears(bug: Option<Bug>) -> (f64, f64) {
    let terms = terms(0.08);
    let rate = |days: u32| appearance_rate(&calibrate(&terms, days, bug), terms.k * u64::from(days), 20_000);
    (rate(1).max(rate(2)), HALF.to_f64() * (terms.budget.delta / 2.0) / f64::from(terms.days))
}

fn appearance_rate(calibration: &Calibration, uploads: u64, runs: u32) -> f64 {
    let mut noise = seeded(0);
    (0..runs).filter_map(|_| calibration.release(&[uploads; 5], &mut noise)).count() as f64 / f64::from(runs)
}
