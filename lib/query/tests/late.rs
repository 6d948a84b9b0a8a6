//! Which jobs say that they miss late actions.

use protocol::{Job, Slot};
use query::{Caveat, Fleet, Schema, SqlError, compile, plan};

fn job(rest: &str) -> Result<Job, SqlError> {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {rest}");
    compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0))
}

fn is_marked(rest: &str) -> bool {
    let job = job(rest).unwrap();
    let is_marked = Caveat::of(&job).contains(&Caveat::LateActions);
    let plan = plan(&job, &Schema::EXAMPLE.parse().unwrap(), &Fleet::default()).unwrap();
    assert_eq!(plan.to_string().contains("COUNTIF(was_reported)"), is_marked, "{rest}");
    is_marked
}

#[test]
fn a_job_is_marked_if_an_action_can_lower_a_count_or_move_a_warning() {
    for rest in [
        "action, COUNT(*) FROM warnings GROUP BY 1",
        "was_reported, COUNT(*) FROM warnings GROUP BY 1",
        "COUNTIF(action = 'none') FROM warnings",
        "COUNTIF(action = 'trusted') FROM warnings",
        "COUNTIF(NOT was_blocked AND score BETWEEN 7 AND 7 AND sender <> 'group') FROM warnings",
        "SUM(IF(was_reported, 0, score)) FROM warnings",
        "COUNT(*) FROM warnings WHERE was_reported AND NOT was_blocked",
        "COUNT(*) AS uploads FROM warnings WHERE action = 'blocked'",
        "SAFE_DIVIDE(COUNTIF(was_reported), COUNT(*, contribution_bounds_per_group => (0, 2))) FROM warnings",
    ] {
        assert!(is_marked(rest), "{rest}");
    }
}

#[test]
fn a_job_whose_counts_can_only_rise_is_not() {
    for rest in [
        "sender, COUNT(*) FROM warnings GROUP BY 1",
        "COUNT(*) - COUNTIF(action <> 'none') FROM warnings",
        "region, COUNTIF(was_reported) / COUNT(*), COUNTIF(was_blocked OR score > 7) FROM warnings GROUP BY 1",
        "COUNT(*) FROM warnings WHERE action <> 'none' AND sender = 'group'",
        "SUM(IF(was_reported, score, 0)), COUNT(IF(was_blocked, 1, NULL)) FROM warnings",
        "was_blocked, COUNT(*) FROM warnings WHERE was_blocked GROUP BY 1",
    ] {
        assert!(!is_marked(rest), "{rest}");
    }
}

#[test]
fn arithmetic_on_uploads_is_refused_beside_actions() {
    for rest in [
        "COUNTIF(was_reported) / uploads FROM warnings",
        "COUNT(*) - uploads FROM warnings WHERE action <> 'none'",
        "region, COUNTIF(was_blocked) AS n FROM warnings GROUP BY 1 HAVING n / uploads > 2",
    ] {
        assert!(job(rest).is_err_and(|it| it.message.contains("counts a phone again")), "{rest}");
    }
    job("COUNT(*) / uploads FROM warnings").unwrap();
    job("region, COUNTIF(was_blocked) FROM warnings GROUP BY 1 HAVING uploads > 500").unwrap();
}
