//! What an engineer is told about bounds and meters, against what the phones' own code does.

use phone::{Limits, Meter, Squares, Tariff};
use protocol::{CheckedJob, Slot, Slots};
use query::{Crowd, Fleet, HeldBack, Schema, Total, Turnout, compile, plan};
use question::{Question, WARNINGS};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn job(sql: &str) -> (CheckedJob, Question, Schema) {
    let schema: Schema = Schema::EXAMPLE.parse().unwrap();
    let job = compile("a", sql, &schema, Slot(0)).unwrap().check_for(false).unwrap();
    let question = job.question.parse().unwrap();
    (job, question, schema)
}

#[test]
fn a_plan_says_what_the_bounds_cut_from_the_count_that_loses_most() {
    // What is selected; the warnings on each warned phone; and the count that loses most, with the share that is kept.
    // A warned phone has a geometric number of warnings, so with a mean of m, a cap of c keeps 1 - (1 - 1/m)^c of them.
    for (what, warnings_each, counter, kept) in [
        ("SUM(score) AS scores, COUNT(*) AS n FROM warnings", 4.0, "n", 1.0 - 0.75f64.powi(3)),
        (
            "SUM(score) AS scores, COUNT(*, contribution_bounds_per_group => (0, 1)) AS n FROM warnings",
            1.5,
            "n",
            2.0 / 3.0,
        ),
        ("platform, COUNT(*) AS n FROM warnings GROUP BY ROLLUP (platform)", 4.0, "n", 1.0 - 0.75f64.powi(3)),
        (
            "COUNT(*) AS phones, SUM(warnings_seen, contribution_bounds_per_group => (0, 1)) AS n FROM check_ins",
            4.0,
            "n",
            0.25,
        ),
    ] {
        let (job, _, schema) = job(&format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {what}"));
        let plan = plan(&job, &schema, &Fleet { warnings_each, ..Fleet::default() }).unwrap();
        assert!(
            (plan.share_within_bounds - kept).abs() < 0.05,
            "{what}: {kept} is kept, and the plan says:\n{plan}"
        );
        assert_eq!(plan.most_cut.as_deref(), Some(counter));
        assert!(plan.to_string().contains("To count more"), "{plan}");
    }
}
