//! Anything can be logged, and a panic over an entry would come again at every start. So this changes what the compiler makes
//! at random, and works out all that a front or a command does from what the log would take. It is seeded.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use protocol::{CheckedJob, CohortKey, Day, Hash, Job, Release, Row, Slot};
use query::{Caveat, Schema, lead_in, rollout, rolls};
use question::{Notes, Stage, domain_name};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::{
    Charted, Context, Evidence, Export, Format, Presented, Samples, Selection, StageReport, Watcher,
    held_back, label, sum,
};

const START: Slot = Slot(21_915 * 24);
const RATE: &str = "COUNTIF(action = 'trusted') / COUNT(*) AS overruled";

fn compiled(schema: &Schema) -> Vec<Job> {
    let sql = |options: &str, what: &str| {
        format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.5, days = 2{options}) {what}")
    };
    let by = |keys: &str, numbers: &str| format!("{keys}, {numbers} FROM warnings GROUP BY {keys}");
    let own = [
        sql("", &format!("{RATE} FROM warnings")),
        sql(", per = 'phone', alert = 'overruled > 20%'", &by("platform", &format!("COUNT(*) AS n, {RATE}"))),
        sql(", noise = 'typical', alert = TRUE", &by("sender", RATE)),
        sql("", &by("event_date", &format!("COUNT(*) AS n, {RATE}"))),
        sql("", &by("link_domain, region", "COUNT(*) AS n")),
        sql("", &format!("platform, sender, {RATE} FROM warnings GROUP BY ROLLUP(platform, sender)")),
        sql(
            "",
            &(by(
                "sender",
                &format!("COUNT(*) AS n, 100 * COUNTIF(action = 'reported') / n - 1 AS m, {RATE}"),
            ) + " HAVING n > 5 ORDER BY m LIMIT 3"),
        ),
        sql(
            "",
            "platform, AVG(warnings_seen) AS mean, APPROX_QUANTILES(warnings_seen, 100)[OFFSET(50)] AS median FROM check_ins GROUP BY 1",
        ),
    ];
    let mut jobs = Vec::from_iter(own.iter().map(|it| query::compile("odd", it, schema, START).expect(it)));
    let examples = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/jobs")).unwrap();
    let mut examples =
        Vec::from_iter(examples.map(|it| std::fs::read_to_string(it.unwrap().path()).unwrap()));
    examples.sort();
    jobs.extend(examples.iter().map(|it| query::compile("odd", it, schema, START).expect(it)));
    let stage = Stage { candidate: Hash([1; 32]), percent: 50 };
    let request = rollout::Request { name: "odd", sql: &own[..1], higher_is_better: &[], model: 2, stage };
    jobs.extend(rollout::jobs(&request, schema, START.into()).unwrap());
    jobs
}

/// The JSON pointer of each value within `value`.
fn places(value: &Value, at: &str, all: &mut Vec<String>) {
    let inner: Vec<_> = match value {
        Value::Object(members) => members.iter().map(|(name, it)| (name.clone(), it)).collect(),
        Value::Array(items) => {
            items.iter().enumerate().take(6).map(|(at, it)| (at.to_string(), it)).collect()
        }
        _ => Vec::new(),
    };
    for (name, it) in inner {
        all.push(format!("{at}/{name}"));
        places(it, &format!("{at}/{name}"), all);
    }
}

/// `text`, which is JSON, with one value changed, or with a member of the `other` one's.
fn changed(text: &str, other: &str, dice: &mut ChaCha8Rng) -> String {
    let [mut whole, other] = [text, other].map(|it| serde_json::from_str(it).unwrap_or(json!({})));
    let mut all = Vec::new();
    places(&whole, "", &mut all);
    let members = Vec::from_iter(other.as_object().into_iter().flatten());
    match all.choose(dice).and_then(|at| whole.pointer_mut(at)).filter(|_| dice.random_bool(0.8)) {
        Some(Value::Bool(it)) => *it = !*it,
        Some(it @ Value::Number(_)) => {
            let ends = [
                json!(-1),
                json!(0.5),
                json!(1e300),
                json!(u32::MAX),
                json!(i64::MAX),
                json!(i64::MIN),
                json!(u64::MAX),
            ];
            *it = if dice.random_bool(0.6) {
                json!(dice.random_range(0..8))
            } else {
                ends.choose(dice).unwrap().clone()
            };
        }
        Some(Value::String(it)) => {
            *it = ["", "uploads", "n", "overruled", "platform", "region", "hours_ago"]
                .choose(dice)
                .unwrap()
                .to_string()
        }
        Some(Value::Array(items)) => match dice.random_range(0..4) {
            0 => items.clear(),
            1 => items.reverse(),
            2 => items.extend(items.first().cloned()),
            _ => drop(items.pop()),
        },
        Some(Value::Object(members)) => members.retain(|_, _| dice.random_bool(0.7)),
        _ => members.choose(dice).into_iter().for_each(|(name, it)| whole[name.as_str()] = (*it).clone()),
    }
    whole.to_string()
}

fn read_all(job: &CheckedJob, schema: &Schema, dice: &mut ChaCha8Rng) {
    _ = (
        question::sentence(job),
        Charted::of(job),
        held_back::forecast(job, schema),
        Notes::of(job).shown_dimensions(job),
    );
    _ = (
        lead_in::of(job),
        lead_in::whole_budget(job),
        admission::quota::Holding::new(Arc::new(job.clone()), job.slots, true),
    );
    _ = (rolls::Class::of(job, schema, 0), query::respondents::job_for(job, Day(START.0 / 24), schema));
    let caveats =
        Vec::from_iter(Caveat::outgrown(job, schema).into_iter().chain(Caveat::miscompiled(job, schema)));
    let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
    let cohorts: Vec<CohortKey> = match job.is_opaque() {
        true => [domain_name::pack("a.example"), domain_name::pack_numbered("a.example", 1)]
            .into_iter()
            .flatten()
            .collect(),
        false => (0..job.cohorts().min(12)).map(CohortKey::from).collect(),
    };
    let schedule = job.schedule().into_iter().filter(|it| it.slots.len() == job.window()).take(2);
    let mut reports = Vec::new();
    for slots in schedule.map(|it| it.slots) {
        let mut row = |cohort| Row {
            cohort,
            values: (0..job.columns()).map(|_| dice.random_range(-50..50_000)).collect(),
        };
        let release = Release {
            salt: Hash::default(),
            job: job.id(),
            slots,
            rows: cohorts.iter().copied().map(&mut row).collect(),
        };
        let mut context = Context { caveats: caveats.clone(), ..Context::default() };
        context.coverage.check_ins = 1_000_000;
        reports.extend(label(job, &domains, &release, Hash::default(), context));
    }
    let mut export = Export::new([job].into_iter(), Selection::default()).unwrap();
    for report in &reports {
        _ = (
            Samples::page(&[Arc::new(Samples::of(job, report, 0))]),
            Presented::of(job, report.clone()),
            export.add(job, report.clone()),
        );
    }
    _ = export.finish(&[]).map(|table| table.write(Format::Csv));
    let releases = Vec::from_iter(reports.iter().map(|it| (job, it)));
    for kept in [None, Some(&[][..])] {
        _ = sum(&releases, &[], kept, Selection::default()).map(|it| Presented::of(job, it));
    }
    if let Some(watcher) = Watcher::new(job, job.slots.end) {
        watcher.alerts(&Vec::from_iter(reports.iter().filter_map(|it| watcher.read(it))));
    }
    // As a stage, and as the rate of any.
    let evidence = |names: Vec<String>| {
        Evidence::from_iter(
            names
                .into_iter()
                .map(|it| (it, (Vec::from_iter(reports.iter().map(|it| (job, it.clone()))), Vec::new()))),
        )
    };
    StageReport::of(job, None, &evidence(StageReport::sources(job, None).into_keys().collect()));
}

#[test]
fn no_job_that_the_log_takes_makes_its_readers_panic() {
    let schema: Schema = Schema::EXAMPLE.parse().unwrap();
    let (jobs, mut panics, mut taken) = (compiled(&schema), BTreeMap::new(), 0);
    let seeds: u64 = std::env::var("SEEDS").map_or(1500, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut job, other) = (jobs.choose(dice).unwrap().clone(), jobs.choose(dice).unwrap());
        for _ in 0..dice.random_range(1..=3) {
            match dice.random_range(0..10) {
                0 => job.counters.truncate(dice.random_range(0..3)),
                1 => job.dimensions.clone_from(&other.dimensions),
                2 | 3 => job.question = changed(&job.question, &other.question, dice),
                _ => job.notes = changed(&job.notes, &other.notes, dice),
            }
        }
        let Ok(job) = job.clone().check_for(false).or_else(|_| job.calibrated()?.check_for(false)) else {
            continue;
        };
        taken += 1;
        if let Err(why) = catch_unwind(AssertUnwindSafe(|| read_all(&job, &schema, dice))) {
            let why =
                why.downcast_ref::<String>().cloned().or(why.downcast_ref::<&str>().map(|it| it.to_string()));
            panics.entry(why).or_insert((seed, job.notes.clone()));
        }
    }
    assert!(panics.is_empty() && 2 * taken > seeds, "of {taken} jobs: {panics:#?}");
}
