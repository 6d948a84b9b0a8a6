//! Which apps take part in a rollout.

use protocol::{Hash, Slot};
use query::{
    Schema,
    rollout::{Request, jobs},
};
use question::Stage;

#[test]
fn apps_in_the_field_skip_all_of_a_rollout_if_their_schema_cannot_hold_the_candidates_version() {
    let shipped: Schema = Schema::EXAMPLE.parse().unwrap();
    let widened: Schema = Schema::EXAMPLE.replacen("to = 16\n", "to = 32\n", 1).parse().unwrap();
    let sql = [
        "COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings",
        "COUNTIF(warnings_seen > 0) / COUNT(*) AS warned FROM check_ins",
    ]
    .map(|it| format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {it}"));
    for model in [16, 17] {
        let stage = Stage { candidate: Hash::default(), percent: 10 };
        let request = Request { name: "trial", sql: &sql, higher_is_better: &[], model, stage };
        for job in jobs(&request, &widened, Slot(24 * 21_915).into()).unwrap() {
            let answer = [&shipped, &widened].map(|it| it.can_answer(&job, &job.question.parse().unwrap()));
            assert_eq!(answer, [model == 16, true], "{} for model {model}", job.name);
        }
    }
}
