//! Jobs that were logged before the compiler's faults were mended.
//!
//! A front of `0a02a54c` compiled those in `first-revision.jsonl`. Each line says whether its job is right, wrong, right
//! in a form that wrong ones have too, or wrong with no trace of that.

use protocol::Job;
use query::{Caveat, Schema, compile};
use question::Notes;

fn logged() -> impl Iterator<Item = (String, String, Job)> {
    include_str!("first-revision.jsonl").lines().map(|line| serde_json::from_str(line).unwrap())
}

fn is_marked(job: &Job) -> bool {
    Caveat::of(job).contains(&Caveat::MayBeMiscompiled)
}

/// Each is the very job that other SQL rightly compiles to. See journal/jobs-that-were-compiled-wrongly.md.
#[test]
#[should_panic(expected = "wrong, and unmarked")]
fn known_issue_an32_a_job_whose_mistake_left_no_trace_is_marked() {
    let traceless = Vec::from_iter(logged().filter(|it| it.0 == "traceless"));
    for (_, sql, logged) in &traceless {
        let other = sql.replace("COALESCE(SUM(confidence > 700), -1)", "COUNTIF(confidence > 700)");
        let right = compile("a", &other, &Schema::EXAMPLE.parse().unwrap(), logged.slots.start).unwrap();
        assert_eq!(Job { notes: Notes::of(&right).logged_as(Notes::of(logged)).text(), ..right }, *logged);
    }
    assert!(traceless.iter().any(|it| is_marked(&it.2)), "wrong, and unmarked");
}

#[test]
fn a_job_that_the_first_compiler_may_have_misread_says_so_and_no_other_does() {
    for (verdict, sql, logged) in logged().filter(|it| it.0 != "traceless") {
        assert_eq!(is_marked(&logged), verdict != "right", "{sql}");
        let today = compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), logged.slots.start);
        assert!(!today.as_ref().is_ok_and(is_marked), "{sql}");
        // Creating a job again must find the logged one, unless that is wrong.
        let today = today.map(|it| Job { notes: Notes::of(&it).logged_as(Notes::of(&logged)).text(), ..it });
        assert_eq!(today == Ok(logged), verdict != "wrong", "{sql}");
    }
}
