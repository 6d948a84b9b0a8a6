//! Exports of jobs that share a name.

use super::*;

#[test]
fn a_front_cannot_add_a_namesakes_rows_to_an_export_by_calling_their_hours_missed() {
    let namesake = impostor_named("census");
    let operator = released(&[census(), namesake.clone()]);
    let (api, liar) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), LyingFront::start(&operator));
    let [honest, mut other] = [census(), namesake].map(|job| wait(api.releases(id(&job))).unwrap()[0]);
    other.hours_missed = other.slots.len();
    liar.lie("/api/jobs/census/releases", json!([honest, other]).to_string());
    let (_, text) = liar.run(&["release", "export", "census"]);
    assert!(!text.contains("54321"), "the hour is exported twice");
    assert!(text.contains("one name and the same hours"), "{text}");
}

#[test]
fn two_namesakes_that_missed_the_same_hour_do_not_share_another_in_an_export() {
    // Both begin an hour before the first offer.
    let jobs = [census(), impostor_named("census")].map(|mut job| {
        (job.slots, job.releases[0].length) = (Slots::starting(Slot(DAY.slots().start.0 - 1), 2), 2);
        job.calibrated().unwrap()
    });
    let operator = released(&jobs);
    let (api, liar) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), LyingFront::start(&operator));
    let listed = jobs.map(|job| wait(api.releases(id(&job))).unwrap()[0]);
    assert_eq!(listed.map(|it| it.hours_missed), [1, 1]);
    let (_, text) = liar.run(&["release", "export", "census"]);
    assert!(!text.contains("54321"), "the hour is exported twice: {text}");
    assert!(text.contains("one name and the same hours"), "{text}");
}

#[test]
fn a_namesake_that_was_retired_after_phones_answered_both_does_not_share_that_hour_in_an_export() {
    let jobs = [census(), impostor_named("census")];
    let operator = Setup { jobs: jobs.to_vec(), ..Setup::default() }.start();
    operator.group().save(&operator.uploads([1]));
    let ledger = operator.cluster.deployment().ledger().unwrap();
    persist("the retirement", || wait(ledger.edit(|config| _ = config.retired.insert(id(&jobs[1])))));
    until("an offer without it", || !operator.offer().jobs.contains(&id(&jobs[1])));
    operator.end_first_hour();
    jobs.iter().for_each(|job| drop(operator.release(job, job.slots).ok().unwrap()));
    let (api, liar) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), LyingFront::start(&operator));
    let listed = jobs.map(|job| wait(api.releases(id(&job))).unwrap()[0]);
    assert_eq!(listed.map(|it| it.hours_missed), [0, 1]);
    liar.lie("/api/jobs/census/releases", json!(listed).to_string());
    let (_, text) = liar.run(&["release", "export", "census"]);
    assert!(!text.contains("54321"), "the hour is exported twice: {text}");
    assert!(text.contains("one name and the same hours"), "{text}");
}

#[test]
fn a_namesake_that_took_a_retired_jobs_place_is_exported_with_it() {
    let (operator, jobs) = (Operator::start(), [census(), impostor_named("census")]);
    operator.group().save(&operator.uploads([1]));
    let api = operator.cluster.deployment().api(api::Role::Reader).unwrap();
    let ledger = operator.cluster.deployment().ledger().unwrap();
    persist("the retirement", || wait(ledger.edit(|config| _ = config.retired.insert(id(&jobs[0])))));
    operator.append(&[Entry::Job(jobs[1].clone())]);
    until("an offer with it", || operator.offer().jobs.contains(&id(&jobs[1])));
    operator.end_first_hour();
    jobs.iter().for_each(|job| drop(operator.release(job, job.slots).ok().unwrap()));
    let (liar, listed) =
        (LyingFront::start(&operator), jobs.map(|job| wait(api.releases(id(&job))).unwrap()[0]));
    liar.lie("/api/jobs/census/releases", json!(listed).to_string());
    let (is_shown, text) = liar.run(&["release", "export", "census"]);
    assert!(is_shown && text.contains(&id(&census()).to_string()), "{text}");
}
