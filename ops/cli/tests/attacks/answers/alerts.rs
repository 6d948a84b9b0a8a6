//! Alerts, beside a release that the reader refuses.

use question::{Notes, Operation, Term, Watch, When};

use super::*;

fn with_a_limit(name: &str) -> Job {
    let doubled = Operation::Add.of([Term::Count(1), Term::Count(1)]);
    let alerts = vec![Watch { of: "doubled".into(), when: When::Above(1.0), or_equal: false }];
    let notes = Notes { derived: vec![("doubled".into(), doubled)], alerts, ..Notes::default() };
    edited(|job| (job.name, job.notes) = (name.into(), notes.text()))
}

#[test]
fn a_release_that_is_refused_is_named_and_hides_no_other_jobs_alert() {
    let jobs = ["first", "second"].map(with_a_limit);
    let operator = released(&jobs);
    let (liar, Slots { start, end }) = (LyingFront::start(&operator), jobs[0].slots);
    until("both alerts", || liar.run(&["alerts"]).1.matches("FIRING").count() == 2);

    liar.lie(&format!("/api/jobs/{}/releases/{}/{}/raw", id(&jobs[0]), start.0, end.0), "not a release");
    let (is_whole, text) = liar.run(&["alerts"]);
    assert!(text.contains("FIRING  second: doubled is over 1"), "{text}");
    assert!(
        !is_whole && text.contains("Refused: ") && text.contains("releases of first were refused"),
        "{text}"
    );
}
