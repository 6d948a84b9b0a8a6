//! Drawn SQL on drawn rows with integers beyond their ranges, counted by the phones' own code and by SQLite.
//!
//! SQLite is given the rule of `docs/jobs.md`, and nothing that the compiler made: a comparison sees a value as it is, and
//! whatever else is worked out from it takes the nearer end.

mod python;

use protocol::{CheckedJob, Domain, Job, Slot};
use query::{Limit, Schema, compile};
use question::{Question, Value};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

const JOBS: usize = 1500;
const ROWS: usize = 300;
/// Each is optional.
const COLUMNS: [(&str, i64, i64); 4] =
    [("ms", 10, 5000), ("tries", 1, 5), ("drift", -6, 6), ("flagged", 0, 1)];
const SQLITE: &str = "
import json, sqlite3, sys
rows, queries = json.load(sys.stdin)
db = sqlite3.connect(':memory:')
db.execute('CREATE TABLE scans (ms, tries, drift, flagged)')
db.executemany('INSERT INTO scans VALUES (?, ?, ?, ?)', rows)
json.dump([list(db.execute(query + ' ORDER BY rowid')) for query in queries], sys.stdout)
";

struct Row([Option<Value>; 4]);

/// An expression in a job's SQL, and in SQLite's.
#[derive(Clone)]
struct Both(String, String);

/// Draws the expressions of one job.
struct Drawing<'a> {
    dice: &'a mut ChaCha8Rng,
    /// Those that it may read. A table has room for few.
    columns: &'a [usize],
}

impl question::Row for &Row {
    fn get(&self, column: &str) -> Option<&Value> {
        self.0[COLUMNS.iter().position(|it| it.0 == column)?].as_ref()
    }
}

fn schema() -> Schema {
    let column = |(name, from, to)| {
        format!("{{ name = '{name}', of = 'scans', from = {from}, to = {to}, optional = true }}")
    };
    format!("table = [{{ name = 'scans' }}]\ncolumn = [{}]", COLUMNS.map(column).join(", ")).parse().unwrap()
}

fn job(rest: &str) -> Result<CheckedJob, query::SqlError> {
    let options = "epsilon = 1, max_groups_contributed = 1";
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {rest}");
    compile("a", &sql, &schema(), Slot(0)).map(|it| it.check_for(false).unwrap())
}

fn row(dice: &mut ChaCha8Rng) -> Row {
    Row(std::array::from_fn(|at| {
        let (_, from, to) = COLUMNS[at];
        let by = *[1, 1, 2, 3, 7, 40, 2300, 1 << 40, i64::MAX - 5000].choose(dice).unwrap();
        let within = [from, to, dice.random_range(from..=to), dice.random_range(from..=to)];
        let beyond = [from - by, to + by];
        let value = if dice.random_bool(0.6) { &beyond[..] } else { &within };
        dice.random_bool(0.92).then(|| Value::Integer(*value.choose(dice).unwrap()))
    }))
}

/// With each `?` replaced by one of the `parts`, in order.
fn fill(ours: &str, theirs: &str, parts: &[Both]) -> Both {
    let filled = |form: &str, side: fn(&Both) -> &str| {
        parts.iter().fold(form.into(), |it: String, part| it.replacen('?', side(part), 1))
    };
    Both(filled(ours, |it| &it.0), filled(theirs, |it| &it.1))
}

impl Drawing<'_> {
    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(self.dice).unwrap()
    }

    /// Near an end of one of the columns.
    fn constant(&mut self) -> Both {
        let (_, from, to) = COLUMNS[self.pick(self.columns)];
        let number = self.pick(&[from, to, (from + to) / 2]) + self.pick(&[0, 0, 0, 1, -1, 3, 2300]);
        let text = match self.dice.random_range(0..6) {
            0 => format!("({} + 1)", number - 1),
            1 => format!("({} * 0.5)", 2 * number + 1),
            _ => number.to_string(),
        };
        Both(text.clone(), text)
    }

    fn number(&mut self, depth: u32, is_compared: bool) -> Both {
        let (name, from, to) = COLUMNS[self.pick(self.columns)];
        if depth == 0 || self.dice.random_bool(0.3) {
            return Both(
                name.into(),
                if is_compared { name.into() } else { format!("MIN(MAX({name}, {from}), {to})") },
            );
        }
        let (ours, theirs) = self.pick(&[
            ("IF(?, ?, 2)", "IIF(?, ?, 2)"),
            ("CASE WHEN ? THEN 3 ELSE ? END", "IIF(?, 3, ?)"),
            ("COALESCE(?, 0)", "COALESCE(?, 0)"),
            ("CAST(? AS INT64)", "(?)"),
            ("DIV(?, 1000)", "(? / 1000)"),
            ("DIV(?, 2)", "(? / 2)"),
            ("LEAST(?, 3)", "MIN(?, 3)"),
            ("SIGN(? - 2)", "MAX(-1, MIN(1, ? - 2))"),
            ("ABS(?)", "ABS(?)"),
            ("MOD(?, 2)", "(? % 2)"),
            ("(2 * ?)", "(2 * ?)"),
        ]);
        let chooses = ours.starts_with(['I', 'C']);
        let test = (ours.matches('?').count() == 2).then(|| self.test(depth - 1));
        let operand = self.number(depth - 1, is_compared && chooses);
        fill(ours, theirs, &Vec::from_iter(test.into_iter().chain([operand])))
    }

    fn test(&mut self, depth: u32) -> Both {
        let same = |form: &str, parts: &[Both]| fill(form, form, parts);
        let other = |it: &mut Self| match it.columns.len() > 1 && it.dice.random_bool(0.5) {
            true => it.number(depth.min(1), true),
            false => it.constant(),
        };
        match self.dice.random_range(0..if depth == 0 { 7 } else { 10 }) {
            0 if self.columns.contains(&3) => {
                let form = self.pick(&[
                    "flagged",
                    "(flagged IS TRUE)",
                    "COALESCE(flagged, FALSE)",
                    "CAST(flagged AS BOOL)",
                ]);
                Both(form.into(), format!("({} <> 0)", form.replace("BOOL", "INTEGER")))
            }
            0..=3 => {
                let form = format!("(? {} ?)", self.pick(&["=", "<>", "<", "<=", ">", ">="]));
                same(&form, &[self.number(depth, true), other(self)])
            }
            4 => same("(? BETWEEN ? AND ?)", &[self.number(depth, true), self.constant(), other(self)]),
            5 => fill("(? IS DISTINCT FROM ?)", "(? IS NOT ?)", &[self.number(depth, true), other(self)]),
            6 => same("(? IS NULL)", &[self.number(depth, true)]),
            7 => same("(NOT ?)", &[self.test(depth - 1)]),
            _ => same(self.pick(&["(? AND ?)", "(? OR ?)"]), &[self.test(depth - 1), self.test(depth - 1)]),
        }
    }

    /// What follows `SELECT`, and a query that gives each row's label and what it adds. That is NULL if it adds nothing.
    fn job(&mut self) -> Both {
        let Both(filter, their_filter) =
            if self.dice.random_bool(0.3) { self.test(1) } else { Both("TRUE".into(), "1".into()) };
        let (zero, one) = (Both("0".into(), "0".into()), Both("COUNT(*)".into(), "1".into()));
        let (key, adds) = match self.dice.random_range(0..5) {
            0 | 1 => (zero, fill("COUNTIF(?)", "?", &[self.test(2)])),
            2 => (zero, fill("SUM(?)", "?", &[self.number(2, false)])),
            3 => (fill("COALESCE(ABS(?), 0)", "COALESCE(ABS(?), 0)", &[self.number(2, false)]), one),
            _ => (fill("IF(?, 1, 0)", "IIF(?, 1, 0)", &[self.test(2)]), one),
        };
        Both(
            format!("{} AS k, {} AS n FROM scans WHERE {filter} GROUP BY k", key.0, adds.0),
            format!("SELECT {}, IIF({their_filter}, {}, 0) FROM scans", key.1, adds.1),
        )
    }
}

/// The label of the cohort that `row` alone adds to, and its `n`.
fn counted(job: &CheckedJob, question: &Question, row: &Row) -> Option<(i64, i64)> {
    let cell = question.cells(job, [row].into_iter(), &(), || 0).pop()?;
    let Domain::Range { first, .. } = job.dimensions[0].domain else { panic!("every key is a number") };
    let count = |at: usize| Some(query::Interval::exactly(cell.counts[at - 1].into()));
    let released = query::Released { dimensions: &[], labels: &[], count: &count, measure: &|_| None };
    // A sum that may be negative is a difference of counters.
    let n = question::Notes::of(job).derived.first().map_or(count(1), |(_, term)| released.work_out(term));
    Some((first + cell.cohort.number()? as i64, n?.value as i64)).filter(|(_, n)| *n != 0)
}

#[test]
fn drawn_sql_finds_what_sqlite_does_in_rows_beyond_their_ranges_and_names_each_limit() {
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    let rows = Vec::from_iter((0..ROWS).map(|_| row(&mut dice)));
    let mut jobs = Vec::new();
    for _ in 0..JOBS {
        let columns = *[&[0][..], &[1], &[3], &[0, 1], &[1, 2], &[1, 2, 3]].choose(&mut dice).unwrap();
        let Both(ours, theirs) = Drawing { dice: &mut dice, columns }.job();
        jobs.extend(job(&ours).ok().map(|job| (job, ours, theirs)));
    }
    let cell = |value: &Option<Value>| if let Some(Value::Integer(it)) = value { Some(*it) } else { None };
    let cells = Vec::from_iter(rows.iter().map(|row| row.0.each_ref().map(cell)));
    let truths: Vec<Vec<(i64, Option<i64>)>> =
        python::run(SQLITE, &json!([cells, Vec::from_iter(jobs.iter().map(|it| &it.2))]));
    let mut wrong = Vec::new();
    for ((job, sql, _), truths) in jobs.iter().zip(truths) {
        let logged: Question = job.question.parse().unwrap();
        let question = logged.for_counting(job);
        let mistakes = rows.iter().zip(&cells).zip(truths).filter_map(|((row, cells), (label, adds))| {
            let (found, truth) =
                (counted(job, &question, row), adds.filter(|it| *it != 0).map(|it| (label, it)));
            (found != truth).then(|| format!("{sql}\n  of {cells:?} is {found:?}, and not {truth:?}"))
        });
        wrong.extend(mistakes.take(1));
        let limits = Limit::of(job);
        let is_named = |column: &&str| limits.iter().any(|it| it.column == *column);
        assert!(logged.columns(job).iter().all(is_named), "{sql}: {limits:?}");
    }
    assert!(
        wrong.is_empty(),
        "{} of {} jobs are wrong:\n{}",
        wrong.len(),
        jobs.len(),
        wrong[..wrong.len().min(12)].join("\n")
    );
    assert!(jobs.len() > JOBS / 2, "only {} jobs were not refused", jobs.len());
}

fn explained(job: &Job) -> String {
    Vec::from_iter(Limit::of(job).iter().map(Limit::explanation)).join("\n")
}

#[test]
fn a_result_names_each_column_of_integers_that_the_app_gives_and_what_its_job_does_beyond_the_range() {
    let shown =
        |rest: &str| Vec::from_iter(Limit::of(&job(rest).unwrap()).iter().map(Limit::to_string)).join(" ");
    assert_eq!(shown("COUNTIF(ms > 1000), SUM(tries) FROM scans WHERE hours_ago < 5"), "ms tries:1..5");
    assert_eq!(shown("COUNTIF(scans_seen > 1) FROM check_ins"), "");
    for (rest, words, has_them) in [
        ("COUNTIF(ms > 1000) FROM scans", "earlier versions of the SDK drop a value of ms", true),
        ("COUNTIF(tries > drift) FROM scans", "A comparison with another column", false),
        ("SUM(tries), SUM(drift) FROM scans", "A comparison with another column", false),
        ("COUNTIF(flagged = 1) FROM scans", "Only 1 passes", true),
        ("COUNTIF(flagged) FROM scans", "Only 1 passes", false),
        ("SUM(ms) FROM scans WHERE ms BETWEEN 10 AND 5000", "Replace the job", false),
    ] {
        assert_eq!(explained(&job(rest).unwrap()).contains(words), has_them, "{rest}");
    }
}

/// A front of `259f7c71` or of `2163fe1d` logged each job of `beyond.jsonl`. Beside it is what a scan of 7,300 ms should add.
#[test]
fn a_logged_function_takes_the_nearer_end_or_else_its_result_says_that_it_may_not() {
    let scan = Row([Some(7300), Some(7), Some(0), Some(0)].map(|it| it.map(Value::Integer)));
    for line in include_str!("beyond.jsonl").lines() {
        let (sql, wanted, logged): (String, Option<(i64, i64)>, Job) = serde_json::from_str(line).unwrap();
        assert!(query::recompile(&logged, &sql, &schema()).any(|it| it == logged), "{sql}");
        let is_marked = explained(&logged).contains("may misjudge");
        let logged = logged.check_for(false).unwrap();
        let found =
            counted(&logged, &logged.question.parse::<Question>().unwrap().for_counting(&logged), &scan);
        // Its job is also that of `ms BETWEEN 1100 AND 5000`.
        let is_ambiguous = sql.contains("COUNTIF(DIV(ms, 100) > 10) AS n, SUM(ms");
        assert!(found == wanted || is_ambiguous && is_marked, "{sql}: {found:?}");
    }
}

#[test]
fn two_columns_are_compared_as_they_are_however_far_beyond_their_ranges() {
    for (test, ms, tries, drift) in [
        ("tries > drift", 10, 20, 15),
        ("tries = drift", 10, 900, 900),
        ("tries >= ms", 4000, 4000, 0),
        ("ms BETWEEN tries AND 9000", 7300, 7000, 0),
        ("COALESCE(drift, 0) < IF(ms > 10, tries, 0)", 11, 41, 40),
    ] {
        let job = job(&format!("0 AS k, COUNTIF({test}) AS n FROM scans GROUP BY k")).unwrap();
        let scan = Row([Some(ms), Some(tries), Some(drift), None].map(|it| it.map(Value::Integer)));
        let question = job.question.parse::<Question>().unwrap();
        assert_eq!(counted(&job, &question.for_counting(&job), &scan), Some((0, 1)), "{test}");
        assert_eq!(question.edition(), 3, "{test}");
    }
}

#[test]
fn a_table_that_cannot_follow_a_column_is_refused_with_a_form_that_works() {
    let counting = |test: &str| job(&format!("COUNTIF({test}) FROM scans"));
    let far = Vec::from_iter((1..20).map(|it| (10 * it).to_string())).join(", ");
    for (refused, advised) in [
        ("tries IS DISTINCT FROM drift".into(), "COALESCE(tries, 0) <> COALESCE(drift, 0)"),
        ("ABS(IF(tries > drift, -1, 0)) = 1".into(), "IF(tries > drift, 1, 0) = 1"),
        ("tries > DIV(ms, 100) * 0.5".into(), "tries > DIV(ms, 200)"),
        (
            format!("ABS(IF(tries IN (1, {far}), -1, 0)) = 1"),
            "tries = 1 OR tries BETWEEN 10 AND 10 OR tries BETWEEN 20 AND 20",
        ),
    ] {
        let refusal = counting(&refused).unwrap_err();
        assert!(refusal.message.contains("beyond its range"), "{refusal}");
        counting(advised).unwrap();
    }
    let refusal = counting("IF(tries <> 100, tries, 0) >= drift").unwrap_err();
    assert!(refusal.hint.contains("= and <> take only a number in its range"), "{refusal}");
    counting("IF(tries <> 1, tries, 0) >= drift").unwrap();
    let question: Question = counting("tries - drift > 0").unwrap().question.parse().unwrap();
    assert!(question.edition() < 3, "earlier SDKs answer arithmetic, which takes the nearer ends");
}

/// `two-columns.job` is what `tally sdk job` of `734a743d` made of this SQL.
#[test]
fn a_logged_table_of_two_columns_is_found_again_and_says_what_it_may_miss() {
    let Ok(protocol::Entry::Job(logged)) = protocol::decode(include_bytes!("two-columns.job")) else {
        panic!("it is a job")
    };
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) COUNTIF(tries > drift) AS n FROM scans";
    assert!(query::recompile(&logged, sql, &schema()).any(|it| it == logged));
    assert!(explained(&logged).contains("A comparison with another column"));
}

#[test]
fn a_plan_forecasts_a_comparison_of_columns_as_it_does_their_difference() {
    let released = |test: &str| {
        let job = job(&format!("tries, COUNT(*) FROM scans WHERE tries IS NOT NULL AND {test} GROUP BY 1"))
            .unwrap();
        query::plan(&job, &schema(), &query::Fleet::default()).unwrap().releases[0].cohorts_released
    };
    assert!(
        released("drift > tries") > 4.0
            && (released("drift > tries") - released("drift - tries > 0")).abs() < 0.1
    );
}
