//! What the compiler makes, changed at random. The tests of the commands log these too.

use protocol::{CheckedJob, Hash, Job, Slot};
use query::{Schema, rollout};
use question::Stage;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

pub const START: Slot = Slot(21_915 * 24);
const RATE: &str = "COUNTIF(action = 'trusted') / COUNT(*) AS overruled";

pub fn compiled(schema: &Schema) -> Vec<Job> {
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
    // It lends the others the notes that only fronts and the ledger write.
    let id = protocol::Entry::Job(jobs[0].clone()).id();
    let notes = json!({
        "renews": true, "renewal_of": id, "amends": id, "lead_in_hours": 3, "leads_into": { "job": id, "hours": 6 },
        "pauses": ["odd"], "team": "some", "readers": [], "one_part_in": 100, "least_schema": 1,
    });
    jobs.extend(std::iter::repeat_n(Job { notes: notes.to_string(), ..jobs[0].clone() }, 4));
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

/// One of these `jobs` with a few changes, if the log would take it.
pub fn odd(jobs: &[Job], dice: &mut ChaCha8Rng) -> Option<CheckedJob> {
    let (mut job, other) = (jobs.choose(dice)?.clone(), jobs.choose(dice)?);
    for _ in 0..dice.random_range(1..=3) {
        match dice.random_range(0..10) {
            0 => job.counters.truncate(dice.random_range(0..3)),
            1 => job.dimensions.clone_from(&other.dimensions),
            2 | 3 => job.question = changed(&job.question, &other.question, dice),
            _ => job.notes = changed(&job.notes, &other.notes, dice),
        }
    }
    job.clone().check_for(false).or_else(|_| job.calibrated()?.check_for(false)).ok()
}
