//! What an operator might write in the log: false calibrations, absurd numbers and awkward ranges.

use std::collections::BTreeSet;

use privacy::{Accountant, Budget, Calibration, Charge, Fraction, MAX_VARIANCE, Noise, PrivacyError, Terms};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HALF: Fraction = Fraction::new(1, 2).unwrap();
const TINY: Fraction = Fraction::new(1, u32::MAX).unwrap();

fn terms() -> Terms {
    let budget = Budget { epsilon: 4.0, delta: 1e-9 };
    Terms { budget, days: 28, max_cohorts: 1, k: 100, caps: vec![1, 3], weights: vec![HALF, HALF] }
}

#[test]
fn any_noise_will_do_but_the_gate_and_the_threshold_must_hold() {
    let check = |change: fn(&mut Calibration)| {
        let mut claimed = terms().calibrate(HALF, 2).unwrap();
        change(&mut claimed);
        terms().check(HALF, 2, &claimed)
    };
    assert_eq!(check(|c| c.variances[1] += 1), Ok(()));
    assert_eq!(check(|c| c.threshold += 1), Ok(()));
    assert_eq!(check(|c| c.variances = vec![1, 1]), Ok(()));
    assert_eq!(check(|c| c.variances[0] = 0), Err(PrivacyError::NoNoise { column: 0 }));
    assert_eq!(check(|c| c.variances[1] = 0), Err(PrivacyError::NoNoise { column: 1 }));
    assert_eq!(check(|c| c.variances[1] = MAX_VARIANCE + 1), Err(PrivacyError::TooMuchNoise { column: 1 }));
    assert_eq!(check(|c| c.variances.truncate(1)), Err(PrivacyError::Columns));
    assert_eq!(check(|c| c.threshold -= 1), Err(PrivacyError::LowThreshold));
    assert_eq!(check(|c| c.gate -= 1), Err(PrivacyError::WrongGate));
    // These two look cautious, but each eats the margin between the gate and the threshold.
    assert_eq!(check(|c| c.variances[0] *= 2), Err(PrivacyError::LowThreshold));
    assert_eq!(check(|c| c.gate = c.threshold), Err(PrivacyError::WrongGate));
}

#[test]
fn no_budget_is_large_enough_to_go_without_noise() {
    let terms = Terms { budget: Budget { epsilon: f64::MAX, delta: 0.5 }, ..terms() };
    let exact = Calibration::exact(terms.k, 1, 2);
    assert_eq!(terms.check(HALF, 1, &exact), Err(PrivacyError::NoNoise { column: 0 }));
}

#[test]
fn unusable_terms_are_named() {
    let error = |change: fn(&mut Terms)| {
        let mut terms = terms();
        change(&mut terms);
        terms.calibrate(HALF, 2).unwrap_err()
    };
    assert_eq!(error(|t| t.budget.epsilon = f64::NAN), PrivacyError::Budget);
    assert_eq!(error(|t| t.budget.epsilon = f64::INFINITY), PrivacyError::Budget);
    assert_eq!(error(|t| t.budget.delta = 0.0), PrivacyError::Budget);
    assert_eq!(error(|t| t.budget.delta = 1.0), PrivacyError::Budget);
    assert_eq!(error(|t| t.days = 1), PrivacyError::TooManyDays { touched: 2, days: 1 });
    let long = Terms { days: 400, ..terms() };
    assert_eq!(long.calibrate(HALF, 29), Err(PrivacyError::TooManyDays { touched: 29, days: 28 }));
    assert_eq!(error(|t| t.k = 0), PrivacyError::Zero("k"));
    assert_eq!(error(|t| t.k = u64::MAX), PrivacyError::HugeK);
    assert_eq!(error(|t| t.caps[0] = 2), PrivacyError::UploadCap);
    assert_eq!(error(|t| t.caps[1] = u32::MAX), PrivacyError::TooMuchNoise { column: 1 });
    assert_eq!(error(|t| t.caps.push(1)), PrivacyError::Columns);
    assert_eq!(error(|t| t.weights[0] = Fraction::ONE), PrivacyError::Weights);
}

#[test]
fn extreme_terms_give_an_error_or_a_calibration_that_checks() {
    let floats =
        [f64::NAN, f64::INFINITY, -1.0, 0.0, 5e-324, 1e-300, 1e-9, 0.5, 1.0 - 1e-16, 4.0, 1e30, f64::MAX];
    let (counts, shares) = ([0, 1, 1, 28, u32::MAX], [TINY, HALF, HALF, Fraction::ONE]);
    let (mut rng, mut noise, mut usable) = (ChaCha8Rng::seed_from_u64(0), Noise::from_seed([0; 32]), 0);
    for _ in 0..200_000 {
        let [epsilon, delta] = [(); 2].map(|()| *floats.choose(&mut rng).unwrap());
        let [days, touched, max_cohorts, cap] = [(); 4].map(|()| *counts.choose(&mut rng).unwrap());
        let [share, first, second] = [(); 3].map(|()| *shares.choose(&mut rng).unwrap());
        let (budget, k) = (Budget { epsilon, delta }, *[0, 1, 1 << 60, u64::MAX].choose(&mut rng).unwrap());
        assert!(budget.rho() >= 0.0 && Budget::from_rho(epsilon, delta).epsilon >= 0.0, "{budget:?}");

        let terms = Terms { budget, days, max_cohorts, k, caps: vec![1, cap], weights: vec![first, second] };
        assert!(terms.check(share, touched, &Calibration::exact(k, touched, 2)).is_err());
        if let Ok(calibration) = terms.calibrate(share, touched) {
            assert_eq!(terms.check(share, touched, &calibration), Ok(()), "{terms:?}");
            assert_eq!(calibration.release(&[calibration.gate - 1, u64::MAX], &mut noise), None);
            usable += 1;
        }
    }
    assert!(usable > 500, "only {usable} of the terms were usable");
}

#[test]
fn an_exact_release_withholds_below_k_and_malformed_rows() {
    let (exact, noise) = (Calibration::exact(10, 2, 2), &mut Noise::from_seed([0; 32]));
    assert_eq!(exact.release(&[18, 5], noise), None);
    assert_eq!(exact.release(&[19, 5], noise), Some(vec![19, 5]));
    assert_eq!(exact.release(&[19, u64::MAX], noise), Some(vec![19, 1 << 62]));
    assert_eq!(exact.release(&[19, 5, 5], noise), None);
    assert_eq!(Calibration::exact(0, 0, 0).release(&[], noise), None);
    assert_eq!(Calibration { variances: vec![0, u64::MAX], ..exact }.release(&[19, 5], noise), None);
}

#[test]
fn a_withheld_cohort_draws_as_much_noise_as_a_released_one() {
    let calibration = terms().calibrate(HALF, 1).unwrap();
    let after = |first: [u64; 2]| {
        let mut noise = Noise::from_seed([0; 32]);
        calibration.release(&first, &mut noise);
        calibration.release(&[9_000, 9_000], &mut noise).unwrap()
    };
    assert_eq!(after([0, 0]), after([9_000, 9_000]));
}

#[test]
fn fractions_decode_through_the_constructor() {
    assert_eq!("2/4".parse(), Ok(HALF));
    assert_eq!("1".parse(), Ok(Fraction::ONE));
    for text in ["", "0/1", "1/0", "3/2", "-1/2", "0.5", "1/2/3", "1/4294967296"] {
        assert!(serde_json::from_value::<Fraction>(text.into()).is_err(), "{text}");
    }
    assert_eq!(serde_json::to_value(HALF).unwrap(), "1/2");
    assert_eq!(postcard::to_stdvec(&HALF).unwrap(), [1, 2]);
    assert_eq!(postcard::from_bytes(&[1, 2]), Ok(HALF));
    for bytes in [[0, 1], [1, 0], [3, 2], [2, 4]] {
        assert!(postcard::from_bytes::<Fraction>(&bytes).is_err(), "{bytes:?}");
    }
}

#[test]
fn sums_are_exact_and_overflow_counts_as_too_much() {
    let ninths = [Fraction::new(1, 9).unwrap(); 9];
    assert!(Fraction::sum_is_at_most_one(ninths));
    assert!(!Fraction::sum_is_at_most_one(ninths.into_iter().chain([TINY])));
    assert!(!Fraction::sum_is_at_most_one((0..3).map(|i| Fraction::new(1, u32::MAX - i).unwrap())));
}

#[test]
fn four_billion_windows_cost_no_more_than_a_few() {
    let mut accountant = Accountant::new(u32::MAX);
    assert_eq!(accountant.charge(0..u32::MAX, HALF), Charge::Accepted);
    assert_eq!(accountant.charge(u32::MAX - 1..u32::MAX, HALF), Charge::Accepted);
    assert_eq!(accountant.charge(1..u32::MAX, TINY), Charge::Refused);
    assert_eq!(accountant.charge(u32::MAX..u32::MAX, TINY), Charge::Refused);
}

#[test]
fn the_accountant_agrees_with_a_counter_for_each_window() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..2_000 {
        let (mut accountant, mut twelfths, mut released) = (Accountant::new(10), [0; 10], BTreeSet::new());
        for _ in 0..40 {
            let (start, end, share) =
                (rng.random_range(0..12), rng.random_range(0..12), rng.random_range(1..7));
            let expected = match twelfths.get_mut(start as usize..end as usize) {
                _ if released.contains(&(start, end)) => Charge::Replayed,
                Some(spent) if start < end && spent.iter().all(|spent| spent + share <= 12) => {
                    spent.iter_mut().for_each(|spent| *spent += share);
                    released.insert((start, end));
                    Charge::Accepted
                }
                _ => Charge::Refused,
            };
            assert_eq!(accountant.charge(start..end, Fraction::new(share, 12).unwrap()), expected);
        }
    }
}
