//! The estimate of the present, against phones that keep the SDK's schedule.

use protocol::{Slot, Slots};
use query::{Schema, Total, compile, estimate};
use question::{Formula, Notes, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn formulas(what: &str) -> Vec<(String, Formula)> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, noise = 'worst case') {what}");
    let job = compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
    Notes::of(&job).measures.into_iter().map(|measure| (measure.name, measure.formula)).collect()
}

#[test]
fn a_count_gets_an_hourly_estimate_only_if_the_ages_in_each_cohort_are_known() {
    let hourly = |hours_ago: &[u32], dimension| {
        vec![("n_per_hour".to_owned(), Formula::Hourly { column: 1, hours_ago: hours_ago.into(), dimension })]
    };
    let recent = "COUNT(*) AS n FROM warnings WHERE score > 7 AND hours_ago <= 2 AND hours_ago <> 1";
    assert_eq!(formulas(recent), hourly(&[0, 2], None));
    let by_age = "sender, hours_ago AS age, COUNT(*) AS n FROM warnings WHERE hours_ago < 2 GROUP BY ALL";
    assert_eq!(formulas(by_age), hourly(&[0, 1], Some(1)));
    for what in [
        "COUNT(*) AS n FROM warnings",
        "COUNT(*) AS n FROM warnings WHERE hours_ago <= 1 OR score > 7",
        "COUNTIF(hours_ago = 0) AS n FROM warnings WHERE hours_ago <= 1",
        "IF(hours_ago > 3, 1, 0) AS old, COUNT(*) AS n FROM warnings WHERE hours_ago < 9 GROUP BY ALL",
    ] {
        assert_eq!(formulas(what), [], "{what}");
    }
}

#[test]
fn the_estimate_covers_the_fleet_s_hourly_count_at_every_age_and_hour_of_the_day() {
    const EACH_HOUR: u32 = 60_000;
    // Each event is on a phone of its own, which uploads at a random moment of each day. These are the third day's uploads.
    let (mut dice, mut counts) = (ChaCha8Rng::seed_from_u64(1), [[0.0; 49]; 24]);
    for hour in (0..72).flat_map(|hour| std::iter::repeat_n(hour, EACH_HOUR as usize)) {
        let time = f64::from(hour) + dice.random::<f64>();
        let mut uploads = (hour / 24..).map(|day| 24.0 * (f64::from(day) + dice.random::<f64>()));
        let uploaded = uploads.find(|upload| *upload > time).unwrap() as u32;
        if uploaded / 24 == 2 {
            counts[uploaded as usize % 24][(uploaded - hour) as usize] += 1.0;
        }
    }
    let total =
        |value| [Total { value: 0.0, variance: 0.0, cap: 1.0 }, Total { value, variance: 0.0, cap: 1.0 }];
    let covers = |it: query::Interval| (it.low..=it.high).contains(&EACH_HOUR.into());

    let (_, by_age) = formulas("hours_ago, COUNT(*) AS n FROM warnings GROUP BY ALL").remove(0);
    let (mut covered, mut all) = (0, 0);
    for (hour, age) in (0..24).flat_map(|hour| (0..49).map(move |age| (hour, age))) {
        let (slots, count) = (Slots::starting(Slot(48 + hour as u32), 1), counts[hour][age]);
        let found = estimate(&by_age, &total(count), slots, &[Value::Integer(age as i64)]);
        assert_eq!(found.is_some(), count > 0.0, "at {hour}:00, {age} hours ago");
        (covered, all) =
            (covered + usize::from(found.is_some_and(covers)), all + usize::from(found.is_some()));
    }
    assert!(covered * 100 >= all * 94, "{covered} of {all}");

    let (_, recent) = formulas("COUNT(*) AS n FROM warnings WHERE hours_ago <= 1").remove(0);
    let count = counts[..6].iter().map(|ages| ages[0] + ages[1]).sum();
    let found = estimate(&recent, &total(count), Slots::starting(Slot(48), 6), &[]).unwrap();
    assert!((found.value / f64::from(EACH_HOUR) - 1.0).abs() < 0.025, "{found:?}");
}
