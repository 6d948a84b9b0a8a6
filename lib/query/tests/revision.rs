//! Jobs that were logged before the compiler's faults were mended.
//!
//! A front of `0a02a54c` compiled those in `first-revision.jsonl`. Each line says whether its job is right, wrong, or right
//! in a form that wrong ones have too.

use protocol::Job;
use query::{Caveat, Schema, compile};
use question::Notes;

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
        let today = today.map(|it| Job { notes: Notes::of(&it).logged_as(Notes::of(&logged)).text(), ..it });
        assert_eq!(today == Ok(logged), verdict != "wrong", "{sql}");
    }
}
