//! Rates per phone, and sums in units. The counting and the draw are the phones', and the noise has the aggregators' variances.
//!
//! All of it is seeded. With `--nocapture` it prints the figures in journal/rates-per-phone.md.

use std::collections::BTreeMap;

use protocol::{CheckedJob, CohortKey, Job, Slot};
use query::{Caveat, Crowd, Estimated, Estimator, Fleet, Interval, Schema, SqlError, Total, compile, plan};
use question::{Notes, Question, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{LogNormal, StandardNormal};

const SCHEMA: &str = include_str!("../../../examples/questions/schema.toml");
const WITH_BYTES: &str = "table = [{ name = 'fetches', expect = { share = 0.05, each = 6 } }]
    column = [{ name = 'bytes', of = 'fetches', from = 0, to = 100000000 },
              { name = 'change', of = 'fetches', from = -5000000, to = 5000000 },
              { name = 'nanoseconds', of = 'fetches', from = -4000000000000000000, to = 4000000000000000000 },
              { name = 'disk', of = 'phone', from = 0, to = 500000000000 }]";
const PER_PHONE: &str = ", per = 'phone'";

/// Its action, its category or its bytes, whichever is asked for.
struct Event([Value; 2]);

impl question::Row for &Event {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0.get(usize::from(column == "category"))
    }
}

fn compiled(schema: &str, options: &str, what: &str) -> Result<Job, SqlError> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {what}");
    compile("a", &sql, &schema.parse().unwrap(), Slot(0))
}

fn job(schema: &str, options: &str, what: &str) -> (CheckedJob, Question) {
    let job = compiled(schema, options, what).unwrap();
    let question = job.question.parse().unwrap();
    (job.check_for(false).unwrap(), question)
}

/// Each cohort's totals, from so many `copies` of each of some `phones`.
fn sent<'a, R: 'a>(
    (job, question): &(CheckedJob, Question),
    phones: impl IntoIterator<Item = &'a Vec<R>>,
    copies: f64,
    coins: &mut ChaCha8Rng,
) -> BTreeMap<CohortKey, Vec<f64>>
where
    &'a R: question::Row,
{
    let mut sums = BTreeMap::new();
    for cell in phones.into_iter().flat_map(|rows| question.cells(job, rows.iter(), &(), || coins.random())) {
        let counts = cell.counts.iter().zip(&job.counters).map(|(count, it)| it.cap.min(*count));
        let sums: &mut Vec<f64> = sums.entry(cell.cohort).or_insert(vec![0.0; job.columns()]);
        sums.iter_mut()
            .zip([1].into_iter().chain(counts))
            .for_each(|(sum, it)| *sum += copies * f64::from(it));
    }
    sums
}

/// The rows of a release that has these `exact` totals, and so many standard deviations of `noise` on each.
fn estimated(
    (job, question): &(CheckedJob, Question),
    exact: &[&Vec<f64>],
    mut noise: impl FnMut() -> f64,
) -> Vec<Estimated> {
    let counters = job.counters.iter().map(|it| (it.cap, question.unit_of(it)));
    let variances = &job.releases[0].calibrations[&1].variances;
    let columns = Vec::from_iter([(1, 1)].into_iter().chain(counters).zip(variances));
    let mut totals = |row: &Vec<f64>| {
        Vec::from_iter(row.iter().zip(&columns).map(|(value, &((cap, unit), variance))| {
            let variance = *variance as f64;
            Total { value: value + variance.sqrt() * noise(), variance, cap: cap.into() }
                .in_full(unit, row[0])
        }))
    };
    let rows = Vec::from_iter(exact.iter().map(|it| totals(it)));
    let estimator = Estimator::new(job, rows.iter().map(|row| (0, row.clone())));
    rows.iter().map(|row| estimator.row(0, row)).collect()
}

fn first_measure(job: &Job, row: &Estimated) -> Option<Interval> {
    row.measure(&Notes::of(job).measures[0].formula, job.slots, &[])
}

fn holds(interval: Interval, truth: f64) -> bool {
    (interval.low..=interval.high).contains(&truth)
}

#[test]
fn a_rate_per_phone_is_narrower_than_one_with_tuned_bounds() {
    let (schema, fleet) = (SCHEMA.parse::<Schema>().unwrap(), Fleet::default());
    let (crowd, dice) = (Crowd::with_commonest(1001, &schema, &fleet), &mut ChaCha8Rng::seed_from_u64(1));
    // The canary, the largest cohort and one arm.
    for (table, cohort, what) in [
        (
            "warnings",
            1,
            "model_version, COUNTIF(action = 'trusted') / COUNT(*), COUNTIF(action = 'reported') / COUNT(*) \
             FROM warnings WHERE model_version IN (3, 4) GROUP BY 1",
        ),
        (
            "scam_reports",
            2 * 7,
            "model_version, category, COUNT(*), COUNTIF(was_warned = 0) / COUNT(*) FROM scam_reports GROUP BY 1, 2",
        ),
        (
            "warnings",
            1,
            "arm, COUNT(*), COUNTIF(was_blocked = 1) / COUNT(*) FROM warnings WHERE arm <> 'none' GROUP BY 1",
        ),
    ] {
        let phones = Vec::from_iter((0..20_000).map(|_| crowd.events(&crowd.description(dice), table, dice)));
        let copies = fleet.phones as f64 * fleet.rows_of(&schema, table).0 / phones.len() as f64;
        let [by_rows, tuned, per_phone] = ["", ", max_groups_contributed = 1", PER_PHONE].map(|options| {
            let job = job(SCHEMA, options, what);
            let row = &estimated(&job, &[&sent(&job, &phones, copies, dice)[&cohort.into()]], || 0.0)[0];
            first_measure(&job.0, row).map(|it| 50.0 * (it.high - it.low)).unwrap()
        });
        println!("±{by_rows:.2} points by rows, ±{tuned:.2} tuned, ±{per_phone:.2} per phone: {what}");
        assert!(per_phone <= 0.8 * tuned, "{what}");
    }
}

/// A wave's phones have up to 12 warnings, in two categories, and the busy ones overrule far more. If each of its 20,000 intervals
/// holds 95 times in 100, under 94% do with a chance of less than one in a billion.
#[test]
fn a_rate_per_phone_and_the_count_beside_it_hold_in_a_wave_of_any_size() {
    let what = "category, COUNT(*) AS n, COUNTIF(action = 'trusted') / n FROM warnings GROUP BY 1";
    let (job, dice) = (job(SCHEMA, PER_PHONE, what), &mut ChaCha8Rng::seed_from_u64(2));
    let phone = |mean: f64, dice: &mut ChaCha8Rng| {
        let count = 1 + (1..12).take_while(|_| !dice.random_bool(1.0 / mean)).count();
        Vec::from_iter((0..count).map(|_| {
            let action =
                if dice.random_bool(if count > 3 { 0.9 } else { 0.15 }) { "trusted" } else { "none" };
            Event(
                [action, if dice.random_bool(0.9) { "shortener" } else { "lookalike" }]
                    .map(|it| Value::Name(it.into())),
            )
        }))
    };
    let calm = Vec::from_iter((0..20_000).map(|_| phone(1.5, dice)));
    let calm = sent(&job, &calm, 1.0, dice).remove(&0.into()).unwrap();
    let formula = Notes::of(&job.0).measures.remove(0).formula;
    for (phones, mean) in [(1000, 1.0), (1000, 5.0), (2000, 3.0), (3000, 50.0), (10_000, 1.5), (10_000, 3.0)]
    {
        let wave = Vec::from_iter((0..phones).map(|_| phone(mean, dice)));
        let weight = |is_wanted: fn(&[String; 2]) -> bool| {
            let count = |rows: &Vec<Event>| {
                rows.iter().filter(|it| is_wanted(&it.0.each_ref().map(Value::to_string))).count()
            };
            wave.iter()
                .map(|rows| [count(rows) as f64, count(rows) as f64 / rows.len() as f64])
                .fold([0.0; 2], |a, b| [a[0] + b[0], a[1] + b[1]])
        };
        let ([count, all], [_, trusted]) =
            (weight(|it| it[1] == "shortener"), weight(|it| *it == ["trusted", "shortener"]));
        let mut held = [0; 2];
        for _ in 0..20 {
            let drawn = sent(&job, &wave, 1.0, dice).remove(&0.into()).unwrap();
            for _ in 0..1000 {
                let row = &estimated(&job, &[&drawn, &calm, &calm], || dice.sample(StandardNormal))[0];
                held[0] += u32::from(holds(row.counts[1], count));
                held[1] += u32::from(
                    row.measure(&formula, job.0.slots, &[]).is_none_or(|it| holds(it, trusted / all)),
                );
            }
        }
        println!("{phones} x {mean}: {held:?} of 20,000 counts and rates hold");
        assert!(held.iter().all(|it| *it >= 18_800));
    }
}

#[test]
fn a_rate_per_phone_means_the_same_whatever_else_is_selected() {
    let rate = "COUNTIF(action = 'reported') / COUNTIF(action <> 'none') AS r";
    let rows = |actions: &[&str]| {
        Vec::from_iter(actions.iter().map(|it| Event([0; 2].map(|_| Value::Name((*it).into())))))
    };
    let kinds = [rows(&["reported", "none", "none", "none"]), rows(&["blocked"])];
    for others in ["", ", COUNT(*)", ", COUNTIF(action = 'none')"] {
        let job = job(SCHEMA, PER_PHONE, &format!("{rate}{others} FROM warnings"));
        let exact = sent(&job, kinds.iter().cycle().take(20_000), 100.0, &mut ChaCha8Rng::seed_from_u64(3));
        let found = first_measure(&job.0, &estimated(&job, &[&exact[&0.into()]], || 0.0)[0]).unwrap();
        // Rounding has a standard deviation of 0.003 here.
        assert!((found.value - 0.2).abs() < 0.02, "{others}: {found:?}");
        assert!(
            !Caveat::of(&job.0).contains(&Caveat::Bounded)
                && Caveat::of(&job.0).contains(&Caveat::LateActions)
        );
    }
}

#[test]
fn no_estimate_is_under_its_own_narrow_total() {
    let (job, dice) = (job(SCHEMA, "", "COUNT(*) AS n FROM warnings"), &mut ChaCha8Rng::seed_from_u64(4));
    for truth in [1000.0, 5730.0, 30_000.0] {
        let (exact, mut errors) = (vec![truth, truth, truth, 0.0], Vec::new());
        let mut under = 0;
        for _ in 0..20_000 {
            let row = &estimated(&job, &[&exact], || dice.sample(StandardNormal))[0];
            under += u32::from(row.counts[1].value < row.counts[2].low);
            errors.push(row.counts[1].value / truth - 1.0);
        }
        let mean = |power| errors.iter().map(|it| it.powi(power)).sum::<f64>() / errors.len() as f64;
        println!(
            "{truth}: {under} are under, the bias is {:.4} and the error {:.4}",
            mean(1),
            mean(2).sqrt()
        );
        assert_eq!(under, 0);
    }
}

#[test]
fn the_plan_gives_both_widths_where_per_phone_would_halve_one() {
    let planned = |options, what| {
        plan(&compiled(SCHEMA, options, what).unwrap(), &SCHEMA.parse().unwrap(), &Fleet::default()).unwrap()
    };
    for what in [
        "arm, COUNT(*), COUNTIF(was_blocked = 1) / COUNT(*) AS r FROM warnings WHERE arm <> 'none' GROUP BY 1",
        "region, 1000 * SUM(warnings_seen) / SUM(scans_seen) AS r FROM check_ins GROUP BY 1",
        "category, AVG(score) AS r FROM warnings GROUP BY 1",
    ] {
        let [by_rows, per_phone] = ["", PER_PHONE].map(|options| planned(options, what));
        let (advised, own) =
            (by_rows.widths[0].margin_per_phone.unwrap(), per_phone.widths[0].margin.unwrap());
        assert!(
            (advised / own - 1.0).abs() < 0.02 && 2.0 * own < by_rows.widths[0].margin.unwrap(),
            "{what}"
        );
        let [by_rows, per_phone] = [by_rows, per_phone].map(|it| it.to_string());
        assert!(
            by_rows.contains("With per = 'phone' in its options, the largest cohort would have r ±"),
            "{by_rows}"
        );
        assert!(!per_phone.contains("With per") && per_phone.contains("expect r ±"), "{per_phone}");
    }
    let capped = planned(PER_PHONE, "SUM(warnings_seen) / SUM(scans_seen) FROM check_ins");
    assert_eq!(Vec::from_iter(capped.daily_caps), [("scans_seen".into(), 96), ("warnings_seen".into(), 24)]);
    // That is what the plan suggests for another cap.
    let own = job(SCHEMA, PER_PHONE, "SUM(LEAST(scans_seen, 500)) FROM check_ins").0;
    assert!(own.counters[0].cap == 500 && !Caveat::of(&own).contains(&Caveat::Bounded));
}

#[test]
fn sql_that_earlier_sdks_can_answer_gets_no_newer_form_unasked() {
    for (schema, what, edition) in [
        (SCHEMA, "COUNT(*), AVG(LEAST(latency_ms, 100)) FROM scans", 2),
        // Without a unit, its sum could not hold as many rows as its count.
        (SCHEMA, "COUNT(*), AVG(latency_ms) FROM scans", 3),
        (SCHEMA, "SUM(score * 100000), PERCENTILE_CONT(score, 0.5) FROM warnings", 2),
        (SCHEMA, "AVG(latency_ms), PERCENTILE_CONT(latency_ms, 0.5) FROM scans", 3),
        (SCHEMA, "AVG(LEAST(latency_ms, 100)), PERCENTILE_CONT(latency_ms, 0.5) FROM scans", 2),
        (SCHEMA, "PERCENTILE_CONT(scans_seen, 0.5) FROM check_ins", 1),
        (SCHEMA, "PERCENTILE_CONT(latency_ms, 0.5) FROM scans", 3),
        (WITH_BYTES, "SUM(bytes) FROM fetches", 3),
    ] {
        assert_eq!(query::coverage::edition(&compiled(schema, "", what).unwrap()), edition, "{what}");
    }
}

#[test]
fn a_sum_of_bytes_and_its_averages_need_no_scaling_by_hand() {
    let (sizes, dice) = (LogNormal::new(2e6f64.ln(), 1.2).unwrap(), &mut ChaCha8Rng::seed_from_u64(5));
    let bytes = Vec::from_iter((0..50_000).map(|_| {
        let count = 1 + (1..100).take_while(|_| dice.random_bool(5.0 / 6.0)).count();
        Vec::from_iter((0..count).map(|_| dice.sample(sizes).min(1e8) as i64))
    }));
    let phones = Vec::from_iter(
        bytes.iter().map(|all| Vec::from_iter(all.iter().map(|it| Event([*it; 2].map(Value::Integer))))),
    );
    let (sum, rows) = (bytes.iter().flatten().sum::<i64>() as f64, bytes.iter().flatten().count() as f64);
    let per_phone =
        bytes.iter().map(|it| it.iter().sum::<i64>() as f64 / it.len() as f64).sum::<f64>() / 50_000.0;
    for (options, average) in [("", sum / rows), (PER_PHONE, per_phone)] {
        let job = job(WITH_BYTES, options, "SUM(bytes), AVG(bytes) FROM fetches");
        let row = &estimated(&job, &[&sent(&job, &phones, 40.0, dice)[&0.into()]], || 0.0)[0];
        for (found, truth) in [(row.counts[1], 40.0 * sum), (first_measure(&job.0, row).unwrap(), average)] {
            let (error, margin) = (found.value / truth - 1.0, (found.high - found.low) / 2.0 / truth);
            println!("{options}: off by {error:.4}, ±{margin:.4}");
            // Rounding has a standard deviation of under 0.1%.
            assert!(error.abs() < 0.02 && margin < 0.06, "{options}: {found:?} for {truth}");
        }
        assert!(!Caveat::of(&job.0).contains(&Caveat::Bounded));
    }
}

#[test]
fn the_hint_for_a_large_sum_or_average_leads_to_a_job() {
    for what in [
        "SUM(bytes) / COUNT(*), SUM(bytes / 1000), AVG(bytes * 8) FROM fetches",
        "SUM(change), AVG(change) FROM fetches",
        "SUM(LEAST(bytes, 20000000)) FROM fetches",
        "SUM(disk), AVG(disk) FROM check_ins",
    ] {
        for options in ["", PER_PHONE, ", releases = '1h, 1w'", ", noise = 'typical'"] {
            let job = compiled(WITH_BYTES, options, what).unwrap();
            assert!(
                job.question.parse::<Question>().unwrap().fits(&job) && job.check_for(false).is_ok(),
                "{what}"
            );
        }
    }
    for (options, function, bounds) in [
        (", max_groups_contributed = 1", "SUM", ""),
        (", noise = 50", "AVG", ""),
        ("", "SUM", ", contribution_bounds_per_group => (0, 1000000)"),
        ("", "AVG", ", contribution_bounds_per_row => (0, 1000000)"),
        ("", "AVG", ", contribution_bounds_per_group => (0, 65535)"),
    ] {
        let refusal =
            compiled(WITH_BYTES, options, &format!("{function}(bytes{bounds}) FROM fetches")).unwrap_err();
        assert!(
            refusal.hint.starts_with("leave out the job's bounds, noise and max_groups_contributed"),
            "{refusal}"
        );
        compiled(WITH_BYTES, "", &format!("{function}(bytes) FROM fetches")).unwrap();
    }
    for function in ["SUM", "AVG"] {
        let refusal = compiled(WITH_BYTES, "", &format!("{function}(nanoseconds) FROM fetches")).unwrap_err();
        assert_eq!(refusal.hint, "keep the values within 1000000000000 of zero, with LEAST and GREATEST");
        compiled(
            WITH_BYTES,
            "",
            &format!("{function}(GREATEST(LEAST(nanoseconds, 1000000000000), -1000000000000)) FROM fetches"),
        )
        .unwrap();
    }
}

#[test]
fn what_cannot_be_per_phone_is_refused_with_a_hint_that_works() {
    let eight = Vec::from_iter((50..58).map(|score| format!("COUNTIF(score = {score})"))).join(", ");
    for (options, what) in [
        (", noise = 'typical'", "AVG(score) FROM warnings"),
        (", max_groups_contributed = 2", "AVG(score) FROM warnings"),
        ("", &format!("{eight} FROM warnings")),
        ("", "region, PERCENTILE_CONT(score, 0.5) FROM warnings GROUP BY ROLLUP (region)"),
        ("", "PERCENTILE_CONT(score, 0.5), PERCENTILE_CONT(app_version, 0.5) FROM warnings"),
    ] {
        let refusal = compiled(SCHEMA, &format!("{PER_PHONE}{options}"), what).unwrap_err();
        assert!(refusal.hint.starts_with("leave out") && refusal.hint.contains("per = 'phone'"), "{refusal}");
        compiled(SCHEMA, options, what).unwrap();
    }
    assert_eq!(
        compiled(SCHEMA, ", per = 'day'", "COUNT(*) FROM warnings").unwrap_err().hint,
        "give 'phone' or 'row'"
    );
}
