//! SQL that would not mean here what it means in BigQuery is refused by name.

use protocol::{Job, Slot};
use query::{Schema, SqlError, compile};

fn job(rest: &str) -> Result<Job, SqlError> {
    let sql =
        format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 3, max_groups_contributed = 1) {rest}");
    compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0))
}

#[track_caller]
fn assert_refused(selected: &str, words: &str) {
    let outcome = job(&format!("{selected} FROM warnings GROUP BY ALL")).map(drop);
    assert!(outcome.as_ref().is_err_and(|it| it.to_string().contains(words)), "{selected}: {outcome:?}");
}

#[test]
fn no_backslash_is_dropped_from_a_string() {
    for escape in [r"\_", r"\%", r"\u00e9", r"\x41", r"\101", r"\000", r"\Z", r"\v"] {
        for quote in ["'", "\""] {
            let named = format!("the escape {}", &escape[..2]);
            assert_refused(&format!("COUNTIF(sender NOT LIKE {quote}%{escape}g{quote})"), &named);
            assert_refused(&format!(r"IF(score > 7, {quote}\\{escape}{quote}, 'low')"), &named);
        }
    }
    let labelled = job(r"IF(score > 7, 'it\'s \\_', 'low') AS k FROM warnings GROUP BY k").unwrap();
    assert_eq!(labelled.dimensions[0].domain, protocol::Domain::Names(vec![r"it's \_".into(), "low".into()]));
}

#[test]
fn arithmetic_that_must_be_exact_is_not_done_in_floating_point() {
    for kind in ["NUMERIC", "DECIMAL", "BIGNUMERIC"] {
        assert_refused(&format!("COUNTIF(TRUNC(CAST(confidence AS {kind}) / 1000, 2) >= 0.57)"), kind);
        assert_refused(&format!("COUNT(*) * TRUNC(CAST(570 AS {kind}) / 1000, 2)"), kind);
    }
    assert_refused("MOD(score * 9007199254740993, 10)", "cannot be worked out");
    assert_refused("COUNTIF(MOD(score, 0.1) < 0.05 OR score > 7)", "cannot be worked out");
    for (cast, plain) in [
        ("CAST(100 AS NUMERIC) * COUNT(*)", "100 * COUNT(*)"),
        ("AVG(CAST(score AS NUMERIC))", "AVG(score)"),
        ("CAST(COUNTIF(score > 7) AS NUMERIC) / COUNT(*)", "COUNTIF(score > 7) / COUNT(*)"),
    ] {
        let [cast, plain] = [cast, plain].map(|it| job(&format!("{it} AS m FROM warnings")).unwrap());
        assert_eq!(cast, plain);
    }
}

#[test]
fn fractions_that_would_be_sorted_as_text_are_refused() {
    for key in [
        "IF(sender = 'group', score / 2, 10 + score / 4)",
        "CASE sender WHEN 'group' THEN score / 2 ELSE (IF(score > 6, 10 + score / 4, 20 + score / 4)) END",
        "COALESCE(DIV(confidence, 100) / 2, 10 + score / 4)",
    ] {
        assert_refused(key, "is not a whole number");
    }
    job("IF(sender = 'group', score / 2, score / 4) FROM warnings GROUP BY 1").unwrap();
}

#[test]
fn a_failure_in_a_row_that_lacks_a_column_is_not_taken_for_null() {
    assert_refused("COUNTIF(IEEE_DIVIDE(900, IFNULL(confidence, 0)) > 1)", "if confidence is NULL");
}

#[test]
fn the_rest_of_a_number_is_not_taken_for_an_alias() {
    assert_refused("COUNT(*) / 1_000", "is not a number");
    assert_refused("COUNT(*) / 10k", "is not a number");
}

#[test]
fn a_sum_of_no_values_cannot_be_told_from_zero() {
    assert_refused("IFNULL(SUM(confidence), 5)", "a SUM of no values");
    assert_refused("IF(SUM(IF(score > 7, 1, NULL)) IS NULL, 1, 2)", "a SUM of no values");
    assert_refused("IFNULL(SUM(confidence) / COUNT(*), -1)", "a SUM of no values");
    assert_refused("IFNULL(COUNT(*) - SUM(confidence), 0)", "a SUM of no values");
    job("IFNULL(ROUND(2 * SUM(confidence) / COUNT(*)), 0), IFNULL(1 + IFNULL(SUM(confidence), 0), 5) FROM warnings").unwrap();
    job("IFNULL(SUM(confidence), 0), IFNULL(SUM(score), 5) FROM warnings").unwrap();
}
