//! Reference values from OpenDP and mpmath, each within the tolerance that the file states for its kind.

use privacy::{Accountant, Budget, Charge, Fraction, Noise, Terms, epsilon_from_rho, rho_from_epsilon};
use serde::de::DeserializeOwned;
use serde_json::Value;

#[test]
fn every_row_holds() {
    let file: Value = serde_json::from_str(include_str!("data/dp-accounting.json")).unwrap();
    let rows: Vec<Value> = read(&file["rows"]);
    assert_eq!(rows.len(), 25);
    for row in rows {
        println!("row {}", row["id"]);
        let check = match row["kind"].as_str().unwrap() {
            "rho_from_epsilon" => rho,
            "epsilon_from_rho" => epsilon,
            "tail_margin" => tail_margin,
            "release" => release,
            "sampler_cdf" => sampler_cdf,
            "accountant" => accountant,
            other => panic!("no check for rows of kind {other}"),
        };
        check(&row["inputs"], &row["expect"]);
    }
}

fn rho(inputs: &Value, expect: &Value) {
    let ours = rho_from_epsilon(read(&inputs["epsilon"]), read(&inputs["delta_conversion"]));
    assert_between(0.99, ours / number(&expect["rho"]), 1.0 + 1e-9);
}

fn epsilon(inputs: &Value, expect: &Value) {
    let ours = epsilon_from_rho(read(&inputs["rho"]), read(&inputs["delta_conversion"]));
    assert_between(1.0 - 1e-9, ours / number(&expect["epsilon"]), 1.01);
}

/// Reached through a one-day, one-column job, whose δ₀ is δ/2.
fn tail_margin(inputs: &Value, expect: &Value) {
    let variance = number(&inputs["variance"]);
    let budget = Budget { epsilon: 1.0, delta: 2.0 * number(&inputs["delta0"]) };
    let terms = Terms { budget, days: 1, max_cohorts: 1, k: 1, caps: vec![1], weights: vec![Fraction::ONE] };
    let ours = terms.with_variances(Fraction::ONE, 1, [variance].into_iter()).unwrap();
    assert_eq!(ours.variances, [variance as u64]);
    let margin = (ours.threshold - terms.k) as f64;
    assert_between(number(&expect["t_exact"]), margin, number(&expect["t_closed_form"]) + 1.0);
}

fn release(inputs: &Value, expect: &Value) {
    let terms = Terms {
        budget: Budget { epsilon: read(&inputs["epsilon"]), delta: read(&inputs["delta"]) },
        days: read(&inputs["days"]),
        max_cohorts: read(&inputs["max_cohorts"]),
        k: read(&inputs["k"]),
        caps: read(&inputs["caps"]),
        weights: inputs["weights"].as_array().unwrap().iter().map(fraction).collect(),
    };
    let (share, days_touched) = (fraction(&inputs["share"]), read(&inputs["days_touched"]));
    let ours = terms.calibrate(share, days_touched).unwrap();
    assert_eq!(terms.check(share, days_touched, &ours), Ok(()));
    assert_between(0.99, terms.budget.rho() / number(&expect["rho"]), 1.0 + 1e-9);

    // Stricter than the file's tolerance, and it follows that our δ₀ is no larger than the row's.
    assert_eq!(ours.variances, read::<Vec<u64>>(&expect["variance"]));
    assert_eq!(ours.gate, expect["gate"]);
    assert_eq!(ours.threshold, expect["threshold_closed_form"]);
    assert!(ours.threshold >= read(&expect["threshold_exact"]));
    let margin = (ours.threshold - terms.k * u64::from(days_touched)) as f64;
    assert!((-margin * margin / (2.0 * ours.variances[0] as f64)).exp() <= number(&expect["delta0"]));
}

fn sampler_cdf(inputs: &Value, expect: &Value) {
    let (mut noise, variance) = (Noise::from_seed([1; 32]), read(&inputs["variance"]));
    let draws: Vec<i64> = (0..1_000_000).map(|_| noise.gaussian(variance).unwrap()).collect();
    for (at, cdf) in read::<Vec<i64>>(&inputs["at"]).into_iter().zip(read::<Vec<f64>>(&expect["cdf"])) {
        let share = draws.iter().filter(|&&z| z <= at).count() as f64 / draws.len() as f64;
        let tolerance = 5.0 * (cdf * (1.0 - cdf) / draws.len() as f64).sqrt();
        assert_between(cdf - tolerance, share, cdf + tolerance);
    }
}

fn accountant(inputs: &Value, expect: &Value) {
    let mut accountant =
        Accountant::new(read::<u32>(&inputs["days"]) * read::<u32>(&inputs["windows_per_day"]));
    let outcomes = inputs["requests"].as_array().unwrap().iter().map(|request| {
        let windows = read(&request["first"])..read::<u32>(&request["last"]) + 1;
        match accountant.charge(windows, fraction(&request["share"])) {
            Charge::Accepted => "accept",
            Charge::Replayed => "replay",
            Charge::Refused => "refuse",
        }
    });
    assert_eq!(outcomes.collect::<Value>(), expect["outcomes"]);
}

#[track_caller]
fn assert_between(low: f64, value: f64, high: f64) {
    assert!(low <= value && value <= high, "{value} is outside {low}..={high}");
}

fn read<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap()
}

fn number(value: &Value) -> f64 {
    read(value)
}

fn fraction(value: &Value) -> Fraction {
    Fraction::new(read(&value[0]), read(&value[1])).unwrap()
}
