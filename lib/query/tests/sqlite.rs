//! Random jobs, counted by the phones' own code and by SQLite, on a fleet in which a few phones pass every bound.
//!
//! SQLite is given the rows and the rules of `docs/jobs.md`, in SQL, and nothing that the compiler made.

mod python;

use std::collections::BTreeMap;

use protocol::{Domain, Slot};
use query::{Schema, Total, compile, estimate};
use question::{Notes, Question, Value};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

const JOBS: usize = 300;
const PHONES: usize = 200;
const COLUMNS: [&str; 5] = ["platform", "sender", "action", "score", "confidence"];
const SQLITE: &str = "
import json, sqlite3, sys
rows, jobs = json.load(sys.stdin)
db = sqlite3.connect(':memory:')
db.execute('CREATE TABLE warnings (phone, platform, sender, action, score, confidence)')
db.executemany('INSERT INTO warnings VALUES (?, ?, ?, ?, ?, ?)', rows)
json.dump([[row for query in job for row in db.execute(query)] for job in jobs], sys.stdout)
";

/// One value for each of [`COLUMNS`].
struct Row([Option<Value>; 5]);

/// The numbers of each cohort, by its labels: `uploads`, and then each aggregate.
type Answer = BTreeMap<String, Vec<Option<f64>>>;

/// One aggregate, in a job's SQL and in SQLite's.
struct Aggregate {
    asked: String,
    /// One phone's part of it in one cohort, as `(top, bottom)`. `nth` is a row's place among the phone's in that cohort.
    parts: (String, String),
    is_count: bool,
}

struct Job {
    filter: String,
    keys: Vec<&'static str>,
    rollup: bool,
    max_groups: u32,
    aggregates: Vec<Aggregate>,
}

impl question::Row for &Row {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0[COLUMNS.iter().position(|it| *it == column)?].as_ref()
    }
}

fn phone(dice: &mut ChaCha8Rng) -> Vec<Row> {
    let name =
        |names: &[&str], dice: &mut ChaCha8Rng| Some(Value::Name((*names.choose(dice).unwrap()).into()));
    let (platform, most) = (name(&["android", "ios"], dice), if dice.random_bool(0.1) { 40 } else { 3 });
    let rows = dice.random_range(1..=most);
    let row = |_| {
        Row([
            platform.clone(),
            name(&["contact", "stranger", "group"], dice),
            name(&["trusted", "blocked", "reported", "none"], dice),
            Some(Value::Integer(dice.random_range(5..=9))),
            dice.random_bool(0.7).then(|| Value::Integer(dice.random_range(500..1000))),
        ])
    };
    (0..rows).map(row).collect()
}

fn test(dice: &mut ChaCha8Rng, depth: u32) -> String {
    let simple = [
        "platform = 'ios'",
        "sender <> 'contact'",
        "action IN ('blocked', 'reported')",
        "score >= 7",
        "score NOT BETWEEN 6 AND 8",
        "confidence > 700",
        "confidence IS NULL",
        "confidence IS NOT NULL",
        "CASE sender WHEN 'group' THEN action END IS NULL",
        "COALESCE(confidence, 600) < 650.5",
        "score <= 7.5",
        "6.5 < score",
        "score BETWEEN 5.5 AND 8.5",
        "ABS(score - 7) * 2 = 4.0",
        "ROUND(confidence / 100.0) >= 8",
        "CASE sender WHEN 'group' THEN score WHEN 'contact' THEN 9 END = 9",
    ];
    match dice.random_range(0..if depth == 0 { 1 } else { 4 }) {
        0 => (*simple.choose(dice).unwrap()).into(),
        1 => format!("NOT ({})", test(dice, depth - 1)),
        2 => format!("({} AND {})", test(dice, depth - 1), test(dice, depth - 1)),
        _ => format!("({} OR {})", test(dice, depth - 1), test(dice, depth - 1)),
    }
}

/// A count or a sum: as it is asked for, what a row adds, its cap, and how many rows that holds in full.
fn count(dice: &mut ChaCha8Rng) -> (String, String, u32, u32) {
    let test = test(dice, 1);
    let (call, adds, most) = match dice.random_range(0..7) {
        5 => ("COUNT(confidence".into(), "confidence IS NOT NULL".into(), 1),
        6 => ("SUM(10 - score".into(), "10 - score".into(), 5),
        0 => ("COUNT(*".into(), "1".into(), 1),
        1 => ("SUM(score".into(), "score".into(), 9),
        2 => ("SUM(confidence".into(), "confidence".into(), 999),
        _ => (format!("COUNTIF({test}"), test, 1),
    };
    let cap = dice.random_range(most..=5 * most);
    (format!("{call}, contribution_bounds_per_group => (0, {cap}))"), adds, cap, cap / most)
}

fn aggregate(dice: &mut ChaCha8Rng) -> Aggregate {
    let first = |rows: u32, adds: &str| format!("TOTAL(CASE WHEN nth <= {rows} THEN {adds} END)");
    let ((asked, adds, cap, rows), (under, under_adds, _, under_rows)) = (count(dice), count(dice));
    let (column, rows_averaged) = (*["score", "confidence"].choose(dice).unwrap(), dice.random_range(1..=4));
    let rows = rows.min(under_rows);
    match dice.random_range(0..5) {
        0 | 1 => {
            Aggregate { asked, parts: (format!("MIN({cap}, TOTAL({adds}))"), "0".into()), is_count: true }
        }
        2 | 3 => Aggregate {
            asked: format!("{asked} / {under}"),
            parts: (first(rows, &adds), first(rows, &under_adds)),
            is_count: false,
        },
        _ => Aggregate {
            asked: format!("AVG({column}, max_rows_contributed => {rows_averaged})"),
            parts: (first(rows_averaged, column), first(rows_averaged, &format!("{column} IS NOT NULL"))),
            is_count: false,
        },
    }
}

impl Job {
    fn random(dice: &mut ChaCha8Rng) -> Self {
        let keys =
            ["platform", "sender", "score", "CASE WHEN confidence >= 800 THEN 'sure' ELSE 'other' END"];
        let count = dice.random_range(1..=2);
        // A phone keeps the cohorts with most rows that add to some counter. With this one, that is all rows.
        let all = Aggregate {
            asked: "COUNT(*)".into(),
            parts: ("MIN(3, COUNT(*))".into(), "0".into()),
            is_count: true,
        };
        Self {
            filter: test(dice, 2),
            keys: keys.sample(dice, count).copied().collect(),
            rollup: dice.random_bool(0.3),
            max_groups: dice.random_range(1..=3),
            aggregates: [all].into_iter().chain((0..3).map(|_| aggregate(dice))).collect(),
        }
    }

    fn sql(&self) -> String {
        let keys = listed(self.keys.len(), |at| format!("{} AS k{at}", self.keys[at]));
        let aggregates =
            listed(self.aggregates.len(), |at| format!("{} AS a{at}", self.aggregates[at].asked));
        let groups = listed(self.keys.len(), |at| format!("k{at}"));
        format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 8, days = 1, noise = 'worst case', max_groups_contributed = {}) \
             {keys}, {aggregates} FROM warnings WHERE {} GROUP BY {}",
            self.max_groups,
            self.filter,
            if self.rollup { format!("ROLLUP ({groups})") } else { groups }
        )
    }

    /// One for the cohorts, and one for each level of subtotals.
    fn for_sqlite(&self) -> Vec<String> {
        let (all, keys) = (&self.aggregates, self.keys.len());
        let parts =
            listed(all.len(), |at| format!("{} AS t{at}, {} AS b{at}", all[at].parts.0, all[at].parts.1));
        let numbers = listed(all.len(), |at| {
            if all[at].is_count { format!("TOTAL(t{at})") } else { format!("TOTAL(t{at}) / TOTAL(b{at})") }
        });
        let level = |kept: usize| {
            let label: String = self.keys[..kept].iter().map(|key| format!(" || ({key}) || ' '")).collect();
            format!(
                "WITH passing AS (SELECT *, rowid AS seen, ''{label} AS label FROM warnings WHERE {}),
                 placed AS (SELECT *, ROW_NUMBER() OVER (PARTITION BY phone, label ORDER BY seen) AS nth FROM passing),
                 cells AS (SELECT label, {parts}, ROW_NUMBER() OVER (PARTITION BY phone ORDER BY COUNT(*) DESC, MIN(seen)) AS rank
                           FROM placed GROUP BY phone, label)
                 SELECT label, COUNT(*), {numbers} FROM cells WHERE rank <= {} GROUP BY label",
                self.filter, self.max_groups
            )
        };
        (if self.rollup { 0 } else { keys }..=keys).map(level).collect()
    }

    /// `None` if no row could pass one of its tests, for which a job is refused.
    fn counted_by(&self, phones: &[Vec<Row>], schema: &Schema) -> Option<Answer> {
        let job = match compile("a", &self.sql(), schema, Slot(0)) {
            Err(error) if error.message.starts_with("no row could pass") => return None,
            job => job.unwrap_or_else(|error| panic!("{error}: {}", self.sql())).check_for(false).unwrap(),
        };
        let (question, mut totals) = (job.question.parse::<Question>().unwrap(), BTreeMap::new());
        for cell in phones.iter().flat_map(|rows| question.cells(&job, rows.iter(), &(), rand::random)) {
            let counts = cell.counts.iter().zip(&job.counters).map(|(count, it)| *count.min(&it.cap));
            let sums = totals
                .entry(cell.cohort)
                .or_insert(vec![Total { value: 0.0, variance: 0.0, cap: 0.0 }; job.columns()]);
            sums.iter_mut()
                .zip([1].into_iter().chain(counts))
                .for_each(|(sum, it)| sum.value += f64::from(it));
        }
        let measures = Notes::of(&job).measures;
        let row = |(cohort, sums): (protocol::CohortKey, Vec<Total>)| {
            let places = job.dimensions.iter().zip(job.positions(cohort.number().unwrap()));
            let label = places.map(|(dimension, at)| match &dimension.domain {
                domain if self.rollup && at + 1 == domain.size() => String::new(),
                Domain::Names(names) => format!("{} ", names[at as usize]),
                Domain::Range { first, .. } => format!("{} ", first + at as i64),
                _ => unreachable!("the schema lists every value"),
            });
            let number = |name: String| match job.counters.iter().position(|it| it.name == name) {
                Some(counter) => Some(sums[1 + counter].value),
                None => {
                    let measure = measures.iter().find(|it| it.name == name).unwrap();
                    estimate(&measure.formula, &sums, job.slots, &[]).map(|it| it.value)
                }
            };
            let numbers = (0..self.aggregates.len()).map(|at| number(format!("a{at}")));
            (label.collect(), [Some(sums[0].value)].into_iter().chain(numbers).collect())
        };
        Some(totals.into_iter().map(row).collect())
    }
}

fn listed(count: usize, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(", ")
}

fn ask_sqlite(phones: &[Vec<Row>], jobs: &[Job]) -> Vec<Answer> {
    let cell = |value: &Option<Value>| match value {
        Some(Value::Name(name)) => json!(name),
        Some(Value::Integer(integer)) => json!(integer),
        None => Json::Null,
    };
    let rows = phones.iter().enumerate().flat_map(|(phone, rows)| {
        rows.iter().map(move |row| [json!(phone)].into_iter().chain(row.0.iter().map(cell)).collect::<Json>())
    });
    let input = json!([rows.collect::<Json>(), jobs.iter().map(Job::for_sqlite).collect::<Json>()]);
    let answers: Vec<Vec<Vec<Json>>> = python::run(SQLITE, &input);
    let row = |row: Vec<Json>| (row[0].as_str().unwrap().into(), row[1..].iter().map(Json::as_f64).collect());
    answers.into_iter().map(|rows| rows.into_iter().map(row).collect()).collect()
}

#[test]
fn every_number_of_a_random_job_is_what_sqlite_finds_within_the_same_bounds() {
    let (mut dice, schema) = (ChaCha8Rng::seed_from_u64(1), Schema::EXAMPLE.parse().unwrap());
    let phones: Vec<_> = (0..PHONES).map(|_| phone(&mut dice)).collect();
    let jobs: Vec<_> = (0..JOBS).map(|_| Job::random(&mut dice)).collect();
    let mut compared = 0;
    for (job, truth) in jobs.iter().zip(ask_sqlite(&phones, &jobs)) {
        let Some(found) = job.counted_by(&phones, &schema) else { continue };
        let is_same = |(ours, theirs): (&Option<f64>, &Option<f64>)| {
            ours.zip(*theirs).map_or(ours == theirs, |(ours, theirs)| (ours - theirs).abs() <= 1e-9 * theirs)
        };
        assert!(
            found.keys().eq(truth.keys())
                && found.values().flatten().zip(truth.values().flatten()).all(is_same),
            "{}\nphones: {found:?}\nSQLite: {truth:?}",
            job.sql()
        );
        compared += found.values().flatten().count();
    }
    assert!(compared > 5000, "only {compared} numbers were compared");
}

/// Here no count is of every row, so the counters decide which cohorts a phone keeps.
#[test]
fn no_measure_changes_a_count_of_a_random_job_unless_the_job_is_refused() {
    let (mut dice, schema) = (ChaCha8Rng::seed_from_u64(2), Schema::EXAMPLE.parse().unwrap());
    let phones: Vec<_> = (0..PHONES).map(|_| phone(&mut dice)).collect();
    let (mut refused, mut compared) = (0, 0);
    for _ in 0..JOBS {
        let mut job = Job::random(&mut dice);
        job.aggregates.remove(0);
        job.aggregates.sort_by_key(|it| !it.is_count);
        let counts = job.aggregates.iter().filter(|it| it.is_count).count();
        if compile("a", &job.sql(), &schema, Slot(0)).is_err_and(|it| it.message.contains("would lower it")) {
            refused += 1;
            continue;
        }
        let only_counts = |mut answer: Answer| {
            answer.values_mut().for_each(|numbers| *numbers = numbers[1..=counts].to_vec());
            answer.retain(|_, numbers| numbers.iter().any(|it| *it != Some(0.0)));
            answer
        };
        let Some(beside) = job.counted_by(&phones, &schema).filter(|_| (1..3).contains(&counts)) else {
            continue;
        };
        let sql = job.sql();
        job.aggregates.truncate(counts);
        assert_eq!(only_counts(beside), only_counts(job.counted_by(&phones, &schema).unwrap()), "{sql}");
        compared += 1;
    }
    assert!(refused > 50 && compared > 50, "{refused} were refused, and {compared} compared");
}
