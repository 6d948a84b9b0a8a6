//! Jobs that were logged before the compiler's faults were mended.
//!
//! A front of `0a02a54c` compiled those in `first-revision.jsonl`, and one of `259f7c71` those in `second-revision.jsonl`.
//! Each line says whether its job is right, wrong, or right
//! in a form that wrong ones have too.

use protocol::{Job, Slot};
use query::{Caveat, Schema, compile, recompile};

fn logged() -> impl Iterator<Item = (String, String, Job)> {
    include_str!("first-revision.jsonl").lines().map(|line| serde_json::from_str(line).unwrap())
}

fn is_marked(job: &Job) -> bool {
    let by_schema = Caveat::miscompiled(job, &Schema::EXAMPLE.parse().unwrap());
    Caveat::of(job).into_iter().chain(by_schema).any(|it| it == Caveat::MayBeMiscompiled)
}

#[test]
fn a_job_that_the_first_compiler_may_have_misread_says_so_and_no_other_does() {
    for (verdict, sql, logged) in logged() {
        assert_eq!(is_marked(&logged), verdict != "right", "{sql}");
        let today = compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), logged.slots.start);
        assert!(!today.as_ref().is_ok_and(is_marked), "{sql}");
        // Creating a job again must find the logged one, unless that is wrong.
        let is_found = recompile(&logged, &sql, &Schema::EXAMPLE.parse().unwrap()).any(|it| it == logged);
        assert_eq!(is_found, verdict != "wrong", "{sql}");
    }
}

#[test]
fn so_does_one_that_the_second_misread_and_the_others_are_found_again() {
    let schema = Schema::EXAMPLE.parse().unwrap();
    for line in include_str!("second-revision.jsonl").lines() {
        let (verdict, sql, logged): (String, String, Job) = serde_json::from_str(line).unwrap();
        assert_eq!(is_marked(&logged), verdict == "wrong", "{sql}");
        assert_eq!(Caveat::of(&logged).contains(&Caveat::InflatedUploads), sql.contains("uploads"), "{sql}");
        match &*verdict {
            "wrong" => assert!(compile("a", &sql, &schema, logged.slots.start).is_err(), "{sql}"),
            _ => assert!(recompile(&logged, &sql, &schema).any(|it| it == logged), "{sql}"),
        }
    }
}

#[test]
fn a_new_job_that_has_the_form_of_a_wrong_one_is_not_marked() {
    for rest in ["COUNT(*) FROM warnings WHERE TRUE", "SUM(score) FROM warnings WHERE score BETWEEN 0 AND 10"]
    {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) {rest}");
        assert!(
            !is_marked(&compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap()),
            "{rest}"
        );
    }
}
