//! A test is never a number, and text is never a column. Each mistake is refused, and what was meant gives the right count.

use protocol::{Job, Slot};
use query::{SqlError, compile, plan};
use question::{Question, Value};

const SCHEMA: &str = "table = [{ name = 'taps' }]
column = [
  { name = 'screen', of = 'taps', values = ['chat', 'camera', 'settings'] },
  { name = 'tries', of = 'taps', from = 0, to = 20 },
  { name = 'ms', of = 'taps', from = 0, to = 20000 },
  { name = 'long', of = 'taps', from = 0, to = 1 },
]";
const TAPS: [(&str, i64, i64); 9] = [
    ("chat", 0, 40),
    ("chat", 1, 300),
    ("camera", 2, 1200),
    ("camera", 5, 2500),
    ("camera", 6, 4000),
    ("settings", 9, 7000),
    ("settings", 12, 9000),
    ("settings", 15, 15000),
    ("settings", 20, 18000),
];
/// Every place that takes a test of one row.
const ON_ROWS: [&str; 10] = [
    "COUNT(*) FROM taps WHERE ?",
    "COUNT(*) FROM taps WHERE ms > 5 AND NOT (?)",
    "COUNTIF(?) FROM taps",
    "COUNTIF(?) / COUNT(*) FROM taps",
    "SUM(IF(?, tries, 0)) FROM taps",
    "CASE WHEN ? THEN 'a' ELSE 'b' END AS k, COUNT(*) FROM taps GROUP BY k",
    "COUNT(*) FROM taps GROUP BY ROLLUP (IF(?, 'a', 'b'))",
    "COUNT(*) FROM taps GROUP BY (screen, IF(?, 'a', 'b'))",
    "screen, COUNT(*) FROM taps GROUP BY 1 HAVING COUNTIF(?) > 5",
    "screen, COUNT(*) FROM taps GROUP BY 1 ORDER BY COUNTIF(?)",
];
/// Every place that takes a test of a released row.
const ON_TOTALS: [&str; 3] = [
    "screen, tries, COUNT(*) AS n FROM taps GROUP BY 1, 2 HAVING ?",
    "screen, tries, COUNT(*) AS n FROM taps GROUP BY 1, 2 ORDER BY IF(?, n, 0)",
    "screen, tries, COUNT(*) AS n, CASE WHEN ? THEN n END FROM taps GROUP BY 1, 2",
];

struct Tap([Value; 4]);

impl question::Row for Tap {
    fn get(&self, column: &str) -> Option<&Value> {
        Some(&self.0[["screen", "tries", "ms", "long"].iter().position(|it| *it == column)?])
    }
}

fn tap((screen, tries, ms): (&str, i64, i64)) -> Tap {
    Tap([
        Value::Name(screen.into()),
        Value::Integer(tries),
        Value::Integer(ms),
        Value::Integer((ms > 5000).into()),
    ])
}

fn job(rest: &str) -> Result<Job, SqlError> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {rest}");
    compile("a", &sql, &SCHEMA.parse().unwrap(), Slot(0))
}

/// What `rows` add to the first counter.
fn count(rest: &str, rows: &[(&str, i64, i64)]) -> u32 {
    let job = job(rest).unwrap().check_for(false).unwrap();
    let touched = job.question.parse::<Question>().unwrap().touched(&job, rows.iter().copied().map(tap), &());
    touched.iter().map(|it| it.cell.counts[0]).sum()
}

#[track_caller]
fn assert_refused(rest: &str, words: &str) {
    let outcome = job(rest).map(drop);
    assert!(outcome.as_ref().is_err_and(|it| it.to_string().contains(words)), "{rest}: {outcome:?}");
}

/// Each mistake has `#` for a number, with the words that refuse it, what was meant, and how many taps pass that.
const MISTAKES: [(&str, &str, &str, u32); 17] = [
    ("3 < # < 7", "chain of comparisons", "3 < # AND # < 7", 2),
    ("7 >= # >= 5", "chain of comparisons", "# BETWEEN 5 AND 7", 2),
    ("# = 5 = 1", "chain of comparisons", "(# = 5) = TRUE", 1),
    ("1 < # <> 5", "chain of comparisons", "1 < # AND # <> 5", 6),
    ("# BETWEEN 1 AND 5 < 3", "chain of comparisons", "# BETWEEN 1 AND 2", 2),
    ("(3 < #) < 7", "is a test", "CAST(3 < # AS INT64) < 1", 3),
    ("(# > 5) = 1", "is a test", "CAST(# > 5 AS INT64) = 1", 5),
    ("(# > 5) IN (1, 2)", "is a test", "(# > 5) IN (TRUE)", 5),
    ("(# > 5) BETWEEN 1 AND 2", "is a test", "(# > 5) IS TRUE", 5),
    ("# = TRUE", "is a test", "# = 1", 1),
    ("# = 0 OR 1", "1 is not a test", "# IN (0, 1)", 2),
    ("# = (0 OR 1)", "0 is not a test", "# = 0 OR # = 1", 2),
    ("# > 5 AND 1", "1 is not a test", "# > 5 AND TRUE", 5),
    ("NOT LEAST(#, 1)", "is not a test", "NOT LEAST(#, 1) = 1", 1),
    ("(# > 5) + (# > 9) > 1", "is a test", "IF(# > 5, 1, 0) + IF(# > 9, 1, 0) > 1", 3),
    ("ABS(# > 5) > 0", "is a test", "ABS(#) > 5", 5),
    ("IF(# > 5, # > 9, 2) = 1", "is a test", "IF(# > 5, # > 9, FALSE)", 3),
];

#[test]
fn a_test_is_no_number_and_a_number_no_test_in_any_clause() {
    for (mistake, words, meant, right) in MISTAKES {
        let places = ON_ROWS.map(|it| (it, "tries")).into_iter();
        let of_totals =
            ["n", "tries", "COUNT(*)", "uploads"].into_iter().flat_map(|n| ON_TOTALS.map(|it| (it, n)));
        for (place, number) in places.chain(of_totals) {
            assert_refused(&place.replace('?', &mistake.replace('#', number)), words);
        }
        let meant = meant.replace('#', "tries");
        for place in ["COUNT(*) FROM taps WHERE ?", "COUNTIF(?) FROM taps"] {
            assert_eq!(count(&place.replace('?', &meant), &TAPS), right, "{meant}");
        }
    }
}

#[test]
fn an_aggregate_takes_a_test_only_by_countif_or_a_cast() {
    for selected in
        ["SUM(?)", "AVG(?)", "COUNT(?)", "PERCENTILE_CONT(?, 0.5)", "APPROX_QUANTILES(?, 2)[OFFSET(1)]"]
    {
        assert_refused(&format!("{} FROM taps", selected.replace('?', "tries > 5")), "is a test");
    }
    assert_refused("(COUNT(*) > 5) * SUM(tries) FROM taps", "is a test");
    assert_refused("COUNT(*) > 5 AS many, 2 * many FROM taps", "many is a test");
    assert_refused("tries > 5 AS many, COUNT(*) FROM taps GROUP BY 1 HAVING many < 7", "many is a test");
    assert_refused("screen, COUNT(*) FROM taps GROUP BY 1 HAVING COUNT(*)", "is not a test");
    for selected in ["SUM(CAST(tries > 5 AS INT64))", "COUNT(CASE WHEN tries > 5 THEN TRUE END)"] {
        assert_eq!(count(&format!("{selected} FROM taps"), &TAPS), 5, "{selected}");
    }
    job("tries > 5 AS tries, COUNT(*) FROM taps GROUP BY tries > 5").unwrap();
    job("tries > 5 AS many, COUNT(*) FROM taps GROUP BY 1 HAVING many OR COUNT(*) > 9 ORDER BY NOT many")
        .unwrap();
}

#[test]
fn a_column_of_0_and_1_is_a_test_and_a_number() {
    for selected in ["COUNTIF(long)", "COUNTIF(long = TRUE)", "COUNTIF(long = (tries >= 0))", "SUM(long)"] {
        assert_eq!(count(&format!("{selected} FROM taps"), &TAPS), 4, "{selected}");
    }
    assert_refused("COUNTIF(0 < tries = long) FROM taps", "chain of comparisons");
}

#[test]
fn a_column_in_double_quotes_is_refused_in_any_clause() {
    let tests =
        [r#""screen" <> 'chat'"#, r#""SCREEN" IS NOT NULL"#, r#""scren" <> 'chat'"#, "'screen' <> 'chat'"];
    for test in tests.into_iter().chain([r#"LENGTH("screen") > tries"#, r#""screen" NOT IN ('chat')"#]) {
        for place in ON_ROWS.into_iter().chain(ON_TOTALS) {
            assert_refused(
                &place.replace('?', test),
                "is text here, and not a column; write a column with no",
            );
        }
    }
    for rest in [
        r#""screen", COUNT(*) FROM taps GROUP BY 1"#,
        r#""screen" AS s, COUNT(*) FROM taps GROUP BY ALL"#,
        r#"COUNT(*) FROM taps GROUP BY "scren""#,
        r#"COUNT("ms") FROM taps"#,
        r#"COUNT('ms') FROM taps"#,
        r#"screen, COUNT(*) AS taps FROM taps GROUP BY 1 ORDER BY "taps" DESC LIMIT 1"#,
        r#"screen, COUNT(*) AS chat FROM taps GROUP BY 1 ORDER BY "chat""#,
        r#"screen, COUNT(*) FROM taps GROUP BY 1 ORDER BY 'count'"#,
        r#"IF(long, "screen", 'none') AS s, COUNT(*) FROM taps GROUP BY 1"#,
    ] {
        assert_refused(rest, "is text here");
    }
    assert_eq!(count("COUNT(*) FROM taps WHERE `screen` <> 'chat'", &TAPS), 7);
    assert_eq!(count(r#"COUNTIF(screen = "chat") AS chat FROM taps"#, &TAPS), 2);
    assert_eq!(count(r#""v1" AS v, COUNT(*) FROM taps WHERE 'all' = 'all' OR long GROUP BY 1"#, &TAPS), 9);
}

#[test]
fn comparisons_see_an_integer_beyond_its_range_and_functions_take_the_nearest_end() {
    let (above, below) = (("chat", 0, 73_000), ("chat", 0, -5));
    for (test, passing) in [
        ("ms > 1000", [1, 0]),
        ("ms <= 20000", [0, 1]),
        ("ms BETWEEN 0 AND 20000", [0, 0]),
        ("DIV(ms, 100) > 10", [1, 0]),
        ("NOT ms / 1000 > 1", [0, 1]),
        ("ms * 2 < 100 OR ms * 2 > 900", [1, 1]),
    ] {
        let rest = format!("COUNTIF({test}) FROM taps");
        assert_eq!([above, below].map(|row| count(&rest, &[row])), passing, "{test}");
    }
    assert_eq!(count("SUM(DIV(ms, 1000)) FROM taps", &[above, below]), 20);
    for key in ["ms / 1000 > 1", "RANGE_BUCKET(ms, [100, 1000])", "DIV(ms, 1000)"] {
        let rest = format!("{key} AS k, COUNT(*) FROM taps GROUP BY 1");
        assert_eq!(count(&rest, &[("chat", 0, 73_000), ("chat", 0, -7300)]), 2, "{key}");
    }

    let job = job("AVG(ms), COUNTIF(tries > 3 AND screen LIKE 'c%') FROM taps").unwrap();
    let plan = plan(&job, &SCHEMA.parse().unwrap(), &Default::default()).unwrap();
    assert_eq!(plan.limits, [("ms".into(), (0, 20_000)), ("tries".into(), (0, 20))].into());
    assert!(plan.to_string().contains("ms beyond 0 to 20000"), "{plan}");
}
