//! Integers beyond their columns' ranges, from the app's call to the aggregator.

use phone::{CHECK_INS, Config, Event, Limits, MemoryStorage, Phone, Schema, Value};

use crate::world::{World, job_with};

fn schema(most_ms: i64) -> Schema {
    let text = format!(
        "table = [{{ name = 'scans' }}]
         column = [{{ name = 'ms', of = 'scans', from = 10, to = {most_ms} }},
                   {{ name = 'drift', of = 'scans', from = -3, to = 3, optional = true }},
                   {{ name = 'memory', of = 'phone', from = 1, to = 8 }}]"
    );
    text.parse().unwrap()
}

fn compiled(what: &str, schema: &Schema) -> World {
    let options = "epsilon = 1, max_groups_contributed = 1";
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {what}");
    let asked = query::compile("a", &sql, schema, protocol::Slot(0)).unwrap();
    World::new([job_with("a", |job| {
        (job.question, job.counters, job.dimensions) = (asked.question, asked.counters, asked.dimensions);
        (job.notes, job.budget) = (asked.notes, None);
    })])
}

/// What a phone with 12 of memory sends, after a scan with each of `values` as both its time and its drift.
fn sent(world: &mut World, app: &Schema, values: &[i64]) -> Vec<u64> {
    let config = Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::for_tests());
    let config = config.unhidden().with_schema(app.clone());
    let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
    phone.describe(app.allowed_description(&[("memory".into(), Value::Integer(12))])).unwrap();
    for value in values {
        let given = ["ms", "drift"].map(|name| (name.into(), Value::Integer(*value)));
        assert!(app.check_event("scans", &given, phone.description()).is_err(), "the app is not told");
        phone
            .record(Event::new("scans", app.allowed_event("scans", &given, phone.description()).unwrap()))
            .unwrap();
    }
    // The value outlasts a restart.
    let mut phone = Phone::open(config, phone.into_storage()).unwrap();
    world.collect(&mut phone)[0].pop().map(|cell| cell.1).unwrap_or_default()
}

fn answer(what: &str, values: &[i64]) -> Vec<u64> {
    sent(&mut compiled(what, &schema(5000)), &schema(5000), values)
}

#[test]
fn each_of_280_phones_counts_its_slow_scan() {
    let mut world = compiled("COUNT(*) AS scans, COUNTIF(ms > 1000) AS slow FROM scans", &schema(5000));
    let sent = Vec::from_iter((0..280).map(|_| sent(&mut world, &schema(5000), &[40, 7300])));
    assert_eq!([0, 1].map(|at| sent.iter().map(|counts| counts[at]).sum::<u64>()), [560, 280]);
}

#[test]
fn comparisons_see_the_true_value() {
    for (test, passing) in [
        ("ms > 1000", 1),
        ("ms < 100", 2),
        ("ms <= 5000", 2),
        ("ms BETWEEN 10 AND 5000", 1),
        ("ms <> 5000", 3),
        ("ms IS NOT NULL", 3),
        ("COALESCE(ms, 0) >= 5000", 1),
        ("memory >= 7 AND memory <> 8", 3),
    ] {
        assert_eq!(answer(&format!("COUNTIF({test}) AS n FROM scans"), &[-5, 40, 7300]), [passing], "{test}");
        assert_eq!(
            answer(&format!("COUNT(*) AS n FROM scans WHERE {test}"), &[-5, 40, 7300]),
            [passing],
            "{test}"
        );
    }
}

#[test]
fn sums_averages_percentiles_and_their_functions_take_the_nearest_end() {
    for what in [
        "SUM(ms)",
        "SUM(IF(ms > 100, ms, 1))",
        "SUM(COALESCE(ms, 1))",
        "SUM(ms) / COUNT(*)",
        "AVG(ms)",
        "AVG(ms, contribution_bounds_per_row => (100, 1000))",
        "PERCENTILE_CONT(ms, 0.5)",
        "SUM(LEAST(ms, 100))",
        "AVG(DIV(ms, 100))",
        "PERCENTILE_CONT(DIV(ms, 100), 0.5)",
    ] {
        for (beyond, end) in [(7300, 5000), (i64::MAX, 5000), (4, 10), (i64::MIN, 10)] {
            let what = format!("{what} AS a FROM scans");
            let found = answer(&what, &[beyond, 400]);
            assert!(
                !found.is_empty() && found == answer(&what, &[end, 400]),
                "{what} of {beyond}: {found:?}"
            );
        }
    }
    assert_eq!(answer("SUM(ms) AS a FROM scans", &[7300, 4]), [5010]);
    assert_eq!(answer("SUM(drift) AS a FROM scans", &[7300, -7300, i64::MIN]), [3, 6]);
    assert_eq!(answer(&format!("SUM(memory) AS a FROM {CHECK_INS}"), &[]), [8]);
}

#[test]
fn a_value_has_its_own_cohort_or_else_that_of_the_others() {
    let what = "ms, COUNT(*) AS n FROM scans GROUP BY ms";
    assert_eq!(answer(what, &[7300, 4, i64::MAX, 40]), [3]);
    assert_eq!(sent(&mut compiled(what, &schema(8000)), &schema(5000), &[7300, 7301]), [1]);
}

#[test]
fn the_range_is_the_jobs_whatever_the_apps_is() {
    let what = "SUM(ms) AS a FROM scans";
    assert_eq!(sent(&mut compiled(what, &schema(800)), &schema(500), &[730, 900]), [1530]);
    assert_eq!(sent(&mut compiled(what, &schema(500)), &schema(800), &[730, 900]), [1000]);
}

/// An app skips a job with a test that lies wholly beyond its range, and these tables have steps there.
#[test]
fn a_phone_answers_a_job_that_compares_two_columns() {
    assert_eq!(answer("COUNTIF(memory > drift) AS n FROM scans", &[2, -7300]), [2]);
    assert_eq!(answer("COUNTIF(ms <= 2 * 4000) AS n FROM scans", &[7300, 9000]), [1]);
}

/// This is how earlier releases logged it.
#[test]
fn a_logged_test_of_a_function_holds_for_a_value_beyond_the_range() {
    let mut world = World::new([job_with("a", |job| {
        let adds = phone::Expr::column("ms").between(Some(1100), Some(5000));
        job.question = phone::Question::of("scans").selecting(&job.counters[0].name, adds).text();
        job.notes = r#"{"ranges":{"ms":[10,5000]},"compiler":2}"#.into();
        job.dimensions.clear();
    })]);
    assert_eq!(sent(&mut world, &schema(5000), &[7300]), [1]);
}
