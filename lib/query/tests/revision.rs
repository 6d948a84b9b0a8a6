//! Jobs that were logged before the compiler's faults were mended.
//!
//! A front of `0a02a54c` compiled those in `first-revision.jsonl`. Each line says whether its job is right, wrong, or right
//! in a form that wrong ones have too.

use protocol::Job;
use query::{Caveat, Schema, compile};
use question::Notes;

#[test]
fn a_job_that_the_first_compiler_may_have_misread_says_so_and_no_other_does() {
    let is_marked = |job: &Job| Caveat::of(job).contains(&Caveat::MayBeMiscompiled);
    for line in include_str!("first-revision.jsonl").lines() {
        let (verdict, sql, logged): (String, String, Job) = serde_json::from_str(line).unwrap();
        assert_eq!(is_marked(&logged), verdict != "right", "{sql}");
        let today = compile("a", &sql, &Schema::EXAMPLE.parse().unwrap(), logged.slots.start);
        assert!(!today.as_ref().is_ok_and(is_marked), "{sql}");
        // Creating a job again must find the logged one, unless that is wrong.
        let today = today.map(|it| Job { notes: Notes::of(&it).logged_as(Notes::of(&logged)).text(), ..it });
        assert_eq!(today == Ok(logged), verdict != "wrong", "{sql}");
    }
}
