//! Random expressions, with NULL in every position, worked out by what the compiler makes of them and by SQLite.

use std::{
    io::Write,
    process::{Command, Stdio},
};

use protocol::{Job, Slot};
use query::{Interval, Released, compile, without_bounds};
use question::{Formula, Notes, Question, Value};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

const SCHEMA: &str = "column = [
  { name = 'a', of = 'warning', from = 0, to = 4, optional = true },
  { name = 'b', of = 'warning', from = -2, to = 2, optional = true },
  { name = 'c', of = 'warning', from = 0, to = 3 },
  { name = 's', of = 'warning', values = ['x_y', 'xzy', '5%'], optional = true },
]";
const SQLITE: &str = "
import json, sqlite3, sys
rows, queries = json.load(sys.stdin)
db = sqlite3.connect(':memory:')
db.execute('CREATE TABLE warnings (a, b, c, s)')
db.executemany('INSERT INTO warnings VALUES (?, ?, ?, ?)', rows)
json.dump([[row[0] for row in db.execute(query)] for query in queries], sys.stdout)
";

/// In a form, `#` stands for a number and `?` for a test. SQLite's spelling follows `~`, if it differs.
struct Grammar {
    numbers: &'static [&'static str],
    tests: &'static [&'static str],
    /// Besides [`NUMBERS`] and [`TESTS`].
    more_numbers: &'static [&'static str],
    more_tests: &'static [&'static str],
}

const NUMBERS: &[&str] = &[
    "(# + #)",
    "(# - # * #)",
    "(- #)",
    "ABS(#)",
    "IF(?, #, #) ~ IIF(?, #, #)",
    "CASE WHEN ? THEN # END",
    "CASE WHEN ? THEN # WHEN ? THEN # ELSE # END",
    "COALESCE(#, 0)",
    "IFNULL(#, 3)",
    "NULLIF(#, #)",
    "LEAST(#, #) ~ MIN(#, #)",
    "GREATEST(#, #) ~ MAX(#, #)",
    "CAST(? AS INT64)",
];
const TESTS: &[&str] = &[
    "# < #",
    "# >= #",
    "# = #",
    "# <> #",
    "# BETWEEN # AND #",
    "# NOT BETWEEN # AND #",
    "# IN (#, #)",
    "# NOT IN (#, #)",
    "# IS NULL",
    "# IS NOT NULL",
    "(?) IS NULL",
    "NOT ?",
    "NOT (?)",
    "? AND ?",
    "? OR ?",
];
const ON_ROWS: Grammar = Grammar {
    numbers: &["a", "a", "b", "b", "c", "0", "1", "2", "NULL"],
    tests: &[
        "a > 1",
        "b <= 0",
        "s <> 'x_y'",
        "s LIKE 'x_y'",
        r"s LIKE '%\\_%' ~ s LIKE '%\_%' ESCAPE '\'",
        r"s NOT LIKE '%\\%' ~ s NOT LIKE '%\%' ESCAPE '\'",
    ],
    more_numbers: &[
        "COALESCE(#, #, #)",
        "CASE # WHEN # THEN # ELSE # END",
        "DIV(#, 2) ~ (CAST(# AS INT) / 2)",
        "MOD(#, 3) ~ (# % 3)",
        "ROUND(SAFE_DIVIDE(#, #)) ~ ROUND(1.0 * # / #)",
    ],
    more_tests: &["(?) IS TRUE", "(?) IS NOT FALSE", "# IS DISTINCT FROM # ~ # IS NOT #"],
};
/// No count is zero. A quotient by one that is would be taken for a number that the noise hides.
const ON_AGGREGATES: Grammar = Grammar {
    numbers: &["COUNT(*)", "COUNT(a)", "COUNTIF(a > c)", "SUM(b)", "ROUND(AVG(a))", "c", "0", "2", "NULL"],
    tests: &["c > 1", "c = 0", "COUNTIF(a > c) > 50"],
    more_numbers: &[
        "ROUND(SAFE_DIVIDE(#, c)) ~ ROUND(1.0 * # / c)",
        "ROUND(SAFE_DIVIDE(#, IF(?, COUNT(a), 0))) ~ ROUND(1.0 * # / IIF(?, COUNT(a), 0))",
        "ROUND(# / NULLIF(COUNT(*), 0)) ~ ROUND(1.0 * # / COUNT(*))",
    ],
    more_tests: &[],
};

impl Grammar {
    /// A number or a test, as a job has it and as SQLite does.
    fn draw(&self, kind: char, depth: u32, dice: &mut ChaCha8Rng) -> [String; 2] {
        let forms = match (kind, depth == 0) {
            ('#', true) => self.numbers.to_vec(),
            ('#', false) => [NUMBERS, self.more_numbers].concat(),
            (_, true) => self.tests.to_vec(),
            (_, false) => [TESTS, self.more_tests].concat(),
        };
        let form = *forms.choose(dice).unwrap();
        let spellings = <[_; 2]>::from(form.split_once(" ~ ").unwrap_or((form, form)));
        let holes = spellings[0].chars().filter(|it| "#?".contains(*it));
        let parts: Vec<_> = holes.map(|it| self.draw(it, dice.random_range(0..depth), dice)).collect();
        [0, 1].map(|side| {
            let parts = parts.iter().map(|it| it[side].as_str()).chain([""]);
            spellings[side].split(['#', '?']).zip(parts).flat_map(<[_; 2]>::from).collect()
        })
    }
}

struct Row([Option<Value>; 4]);

impl question::Row for Row {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0["abcs".find(column)?].as_ref()
    }
}

fn every_row() -> Vec<Row> {
    let numbers = |from, to| (from..=to).map(|it| Some(Value::Integer(it)));
    let mut rows = Vec::new();
    for a in numbers(0, 4).chain([None]) {
        for b in numbers(-2, 2).chain([None]) {
            for s in [Some("x_y"), Some("xzy"), Some("5%"), None] {
                let s = s.map(|it| Value::Name(it.into()));
                rows.extend(numbers(0, 3).map(|c| Row([a.clone(), b.clone(), c, s.clone()])));
            }
        }
    }
    rows
}

/// The first column of each query.
fn ask_sqlite(rows: &[Row], queries: impl Iterator<Item = String>) -> Vec<Vec<Option<f64>>> {
    let cell = |value: &Option<Value>| match value {
        Some(Value::Integer(integer)) => json!(integer),
        other => json!(other.as_ref().map(Value::to_string)),
    };
    let rows: Json = rows.iter().map(|row| row.0.iter().map(cell).collect::<Json>()).collect();
    let mut python = Command::new("python3");
    let mut python =
        python.args(["-c", SQLITE]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let input = json!([rows, queries.collect::<Json>()]).to_string();
    python.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    serde_json::from_slice(&python.wait_with_output().unwrap().stdout).unwrap()
}

/// The jobs that select `selected` with a random expression in it, each with that expression's two spellings.
fn accepted(grammar: &Grammar, kind: char, selected: &str, groups: &str) -> Vec<(Job, [String; 2])> {
    const DRAWN: usize = 2000;
    let (mut dice, schema) = (ChaCha8Rng::seed_from_u64(1), SCHEMA.parse().unwrap());
    let attempt = |_| {
        let drawn = grammar.draw(kind, 4, &mut dice);
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 8, days = 1, max_groups_contributed = 4) \
             {} AS x FROM warnings GROUP BY {groups}",
            selected.replace(kind, &drawn[0])
        );
        Some((compile("a", &sql, &schema, Slot(0)).ok()?, drawn))
    };
    let jobs: Vec<_> = (0..DRAWN).filter_map(attempt).collect();
    assert!(jobs.len() > DRAWN / 3, "only {} of {DRAWN} were accepted", jobs.len());
    jobs
}

fn assert_none(differing: &[&String], of: usize) {
    let shortest = differing.iter().min_by_key(|it| it.len());
    assert!(differing.is_empty(), "{} of {of} differ, such as {shortest:?}", differing.len());
}

#[test]
fn phones_find_what_sqlite_does_in_every_row() {
    let rows = every_row();
    for (kind, ours, theirs) in [('?', "COUNTIF(?)", "(?) IS TRUE"), ('#', "IFNULL(#, -9)", "IFNULL(#, -9)")]
    {
        let jobs = accepted(&ON_ROWS, kind, ours, "ALL");
        let queries =
            jobs.iter().map(|(_, [_, it])| format!("SELECT {} FROM warnings", theirs.replace(kind, it)));
        let mut differing = Vec::new();
        for ((job, [sql, _]), truth) in jobs.iter().zip(ask_sqlite(&rows, queries)) {
            let question: Question = job.question.parse().unwrap();
            let value = |row| question.select.get("x").map_or(1.0, |it| without_bounds(it, row));
            differing.extend(rows.iter().map(|row| Some(value(row))).ne(truth).then_some(sql));
        }
        assert_none(&differing, jobs.len());
    }
}

/// The job's `x` in the cohort `c`, or else in the grand total, with no noise and no bounds.
fn exactly(job: &Job, rows: &[Row], c: Option<i64>) -> Option<f64> {
    let (question, notes) = (job.question.parse::<Question>().unwrap(), Notes::of(job));
    let labels = Vec::from_iter(c.map(Value::Integer));
    let rows = rows.iter().filter(|row| c.is_none() || row.0[2].as_ref() == labels.first());
    let total = |column: usize| -> f64 {
        let adds = question.select.get(&job.counters[column - 1].name);
        rows.clone().map(|row| adds.map_or(1.0, |it| without_bounds(it, row))).sum()
    };
    let measure = |name: &str| match notes.measures.iter().find(|it| it.name == name)?.formula {
        Formula::Ratio { numerator, denominator, offset, .. } => {
            Some(Interval::exactly(offset as f64 + total(numerator) / total(denominator)))
        }
        _ => None,
    };
    let count = |column| Some(Interval::exactly(total(column)));
    let row = Released { dimensions: &["c".into()], labels: &labels, count: &count, measure: &measure };
    let found = notes.derived.first().map_or_else(|| measure("x").or(count(1)), |(_, it)| row.work_out(it));
    found.map(|it| it.value)
}

#[test]
fn arithmetic_on_aggregates_is_sqlites_in_every_cohort_and_in_the_total() {
    let (rows, jobs) = (every_row(), accepted(&ON_AGGREGATES, '#', "c, 0 * COUNT(*) + #", "ROLLUP (c)"));
    let query = |(_, [_, it]): &(Job, [String; 2])| {
        let total = it.replace("a > c", "a > real_c");
        format!(
            "SELECT * FROM (SELECT {it} FROM warnings GROUP BY c ORDER BY c) \
             UNION ALL SELECT 0 * COUNT(*) + {total} FROM (SELECT a, b, c AS real_c, NULL AS c FROM warnings)"
        )
        .replace("COUNTIF", "SUM")
    };
    let mut differing = Vec::new();
    for ((job, [sql, _]), truth) in jobs.iter().zip(ask_sqlite(&rows, jobs.iter().map(query))) {
        let found = (0..=3).map(Some).chain([None]).map(|c| exactly(job, &rows, c));
        differing.extend(found.ne(truth).then_some(sql));
    }
    assert_none(&differing, jobs.len());
}
