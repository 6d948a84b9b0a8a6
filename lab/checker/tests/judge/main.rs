//! A clean history passes, and each way of spoiling it is caught by the check that is meant to, and no other.

mod losses;
mod run;
mod shares;

use std::collections::BTreeSet;

use checker::{Judgement, history::*};
use run::*;

fn broken(judgement: &Judgement, under: impl Fn(&str) -> bool) -> BTreeSet<&'static str> {
    let checks = judgement.promises.iter().filter(|it| under(it.promise)).flat_map(|it| &it.checks);
    checks.filter(|found| found.violations > 0).map(|found| found.check).collect()
}

#[track_caller]
fn breaks(run: &Run, checks: &[&'static str]) {
    let judgement = run.judge();
    assert_eq!(broken(&judgement, |_| true), checks.iter().copied().collect(), "{judgement}");
    assert_eq!(judgement.ok(), checks.is_empty(), "{judgement}");
}

#[track_caller]
fn caught(checks: &[&'static str], spoil: impl FnOnce(&mut Run)) {
    let mut run = Run::clean();
    spoil(&mut run);
    breaks(&run, checks);
}

#[track_caller]
fn allowed(change: impl FnOnce(&mut Run)) {
    caught(&[], change);
}

fn saw(phone: Option<u32>, shown: u32, refused: Option<&str>) -> Event {
    Event::Saw(Saw { at_ms: 50, phone, held: None, shown, refused: refused.map(Into::into) })
}

#[test]
fn a_clean_history_passes_and_exercises_every_check() {
    let mut run = Run::clean();
    run.fault(0, "isolate", false);
    run.fault(0, "kill", false);
    let mut file = Vec::new();
    run.0.iter().for_each(|event| event.write(&mut file).unwrap());
    let judgement = checker::judge(read(&file[..])).unwrap();
    assert!(judgement.ok(), "{judgement}");
    assert!(!judgement.to_string().contains("not exercised"), "{judgement}");
}

#[test]
fn an_acknowledged_upload_must_count_once() {
    caught(&["acknowledged-counted"], |run| drop(run.rows(SERIAL, 0).remove(0)));
    caught(&["never-counted-twice"], |run| run.rows(SERIAL, 0)[0].1 = vec![2]);
    caught(&["only-sent-counted"], |run| run.rows(SERIAL, 1).insert(0, (RETRIED, vec![1])));
    caught(&["only-sent-counted"], |run| run.rows(SERIAL, 1).push((1 << 30, vec![1])));
}

#[test]
fn an_upload_without_a_receipt_counts_in_every_job_or_in_none() {
    caught(&["exact-totals"], |run| drop(run.rows(SERIAL, 0).remove(UNSURE_COUNTED as usize)));
    caught(&["exact-totals"], |run| run.rows(SERIAL, 0).insert(2, (UNSURE_DROPPED, vec![1])));
    caught(&["only-sent-counted", "exact-totals"], |run| {
        run.0.retain(|event| !matches!(event, Event::Attempt(it) if it.serial == UNSURE_COUNTED));
    });
}

#[test]
fn only_real_uploads_get_receipts_and_only_their_own() {
    caught(&["receipts-authentic"], |run| {
        find!(run, Attempt, |it| it.serial == RETRIED).answer = Answer::Forged
    });
    caught(&["junk-refused"], |run| find!(run, Junk, |it| it.kind == "garbage").status = Some(200));
}

fn count_stuffed(run: &mut Run) {
    run.rows(SERIAL, 0).push((STUFFED, vec![1]));
    let row = run.rows(EXACT, 0).iter_mut().find(|(cohort, _)| *cohort == 56).unwrap();
    row.1.iter_mut().for_each(|value| *value += 1);
}

#[test]
fn only_an_upload_with_a_good_token_of_its_own_counts() {
    caught(&["bad-tokens-refused", "acknowledged-counted"], |run| {
        find!(run, Attempt, |it| it.serial == STUFFED).answer = Answer::Saved
    });
    caught(&["bad-tokens-refused", "exact-totals"], count_stuffed);
    caught(&["good-tokens-accepted"], |run| {
        find!(run, Attempt, |it| it.serial == UNSURE_DROPPED).answer = Answer::Refused
    });
}

#[test]
fn a_shard_may_call_both_uses_of_a_token_saved_but_counts_exactly_one() {
    const SECOND: u64 = STUFFED + 1;
    // Both uses hold the same cells, so only the list of serial numbers tells which counted.
    let counting = |listed: &'static [u64], change: fn(&mut Run)| {
        move |run: &mut Run| {
            find!(run, Start, |_it| true).shards = vec![0];
            let first = find!(run, Sealed, |it| it.serial == STUFFED).clone();
            let attempt = find!(run, Attempt, |it| it.serial == STUFFED);
            attempt.answer = Answer::Saved;
            let attempt = Attempt { serial: SECOND, ..attempt.clone() };
            let contents = Contents::Cells(vec![(SERIAL, SECOND, 0), (EXACT, 56, 1)]);
            let place = run.0.iter().position(|event| matches!(event, Event::Cheated(_))).unwrap();
            run.0[place] =
                Event::Cheated(Cheated { serial: SECOND, token: BadToken::Spent, spent_by: Some(STUFFED) });
            let second =
                [Event::Sealed(Sealed { serial: SECOND, contents, ..first }), Event::Attempt(attempt)];
            run.0.splice(place..place, second);
            for serial in listed {
                count_stuffed(run);
                run.rows(SERIAL, 0).last_mut().unwrap().0 = *serial;
            }
            change(run);
        }
    };
    allowed(counting(&[STUFFED], |_| {}));
    allowed(counting(&[SECOND], |_| {}));
    caught(&["bad-tokens-refused"], counting(&[STUFFED, SECOND], |_| {}));
    caught(&["acknowledged-counted"], counting(&[], |_| {}));

    let added_later: fn(&mut Run) = |run| find!(run, Key, |_it| true).group = Some(1);
    allowed(counting(&[SECOND], added_later));
    caught(&["bad-tokens-refused"], counting(&[STUFFED, SECOND], added_later));
    caught(&["acknowledged-counted"], counting(&[], added_later));

    let an_hour_later: fn(&mut Run) = |run| find!(run, Sealed, |it| it.serial == SECOND).slot += 1;
    let refused: fn(&mut Run) = |run| find!(run, Attempt, |it| it.serial == SECOND).answer = Answer::Refused;
    for change in [an_hour_later, refused] {
        allowed(counting(&[STUFFED], change));
        caught(&["acknowledged-counted", "bad-tokens-refused"], counting(&[SECOND], change));
    }
    let disks_lost_but_no_slot: fn(&mut Run) = |run| {
        run.fault(12, "wipe-disk", true);
        find!(run, Fault, |it| it.majority_of_disks_lost).groups_lost = vec![0];
        find!(run, Sealed, |it| it.serial == SECOND).slot += 1;
    };
    caught(&["bad-tokens-refused", "exact-totals"], counting(&[STUFFED, SECOND], disks_lost_but_no_slot));
    let no_shard: fn(&mut Run) = |run| find!(run, Start, |_it| true).shards = vec![1];
    let forged: fn(&mut Run) = |run| find!(run, Cheated, |_it| true).token = BadToken::Forged;
    for change in [no_shard, forged] {
        caught(&["acknowledged-counted", "bad-tokens-refused"], counting(&[STUFFED], change));
    }
}

#[test]
fn a_token_counts_again_only_with_the_group_that_forgot_it_and_on_its_own_day() {
    // It was spent with group 0 at 10 ms, and its second upload was answered at 15 ms.
    let counted_again = |change: fn(&mut Run)| {
        move |run: &mut Run| {
            run.fault(12, "wipe-disk", true);
            loss(run).groups_lost = vec![0];
            count_stuffed(run);
            change(run);
        }
    };
    fn loss(run: &mut Run) -> &mut Fault {
        find!(run, Fault, |it| it.majority_of_disks_lost)
    }
    fn send_to_group(run: &mut Run, group: u32) {
        let other = Key { key: 1, group: Some(group), ..find!(run, Key, |it| it.key == 0).clone() };
        run.0.insert(1, Event::Key(other));
        find!(run, Sealed, |it| it.serial == STUFFED).key = 1;
    }
    allowed(counted_again(|_| {}));
    allowed(counted_again(|run| send_to_group(run, 0)));
    let unexcused: [fn(&mut Run); 8] = [
        // The ledger lost its disks, or another group did.
        |run| loss(run).groups_lost = vec![],
        |run| loss(run).groups_lost = vec![1],
        // Before the first use, or after the second.
        |run| loss(run).at_ms = 9,
        |run| loss(run).at_ms = 16,
        // It was never good with the group that took it, whatever that has lost.
        |run| {
            loss(run).groups_lost = vec![0, 1];
            send_to_group(run, 1);
        },
        |run| find!(run, Cheated, |it| it.serial == STUFFED).token = BadToken::Forged,
        |run| find!(run, Cheated, |it| it.serial == STUFFED).spent_by = None,
        // It was another day's.
        |run| {
            let first = find!(run, Sealed, |it| it.serial == STUFFED).clone();
            let place = run.0.iter().position(|event| matches!(event, Event::Cheated(_))).unwrap();
            run.0.insert(place, Event::Sealed(Sealed { serial: STUFFED + 1, slot: SLOTS_PER_DAY, ..first }));
            find!(run, Cheated, |it| it.serial == STUFFED).spent_by = Some(STUFFED + 1);
        },
    ];
    for change in unexcused {
        caught(&["bad-tokens-refused", "exact-totals"], counted_again(change));
    }
}

#[test]
fn a_second_token_is_caught_even_after_the_issuer_loses_its_disk() {
    let after = |action, at_ms| {
        move |run: &mut Run| {
            run.fault(at_ms, action, false);
            find!(run, Fault, |it| it.at_ms == at_ms).nodes = vec!["issuer-1".into()];
            run.add(issued(100, 2, 2));
        }
    };
    caught(&["one-token-a-day"], |run| run.add(issued(100, 1, 2)));
    caught(&["one-token-a-day"], after("kill", 50));
    caught(&["one-token-a-day"], after("wipe-disk", 1));
    caught(&["one-token-a-day"], after("wipe-disk", 200));
    caught(&["one-token-a-day"], after("wipe-disk", 50));
}

#[test]
fn every_release_must_come() {
    for reply in [Reply::Pending, Reply::Lost, Reply::NotCollected, Reply::Unaffordable] {
        caught(&["releases-arrive"], |run| run.answer(EXACT, 0, &reply));
    }
}

fn lose_disks(run: &mut Run, at_ms: u64, every_disk: bool) {
    run.fault(at_ms, "wipe-disk", true);
    find!(run, Fault, |it| it.majority_of_disks_lost).every_disk_lost = every_disk;
}

#[track_caller]
fn excused(what: &str, change: impl FnOnce(&mut Run)) {
    let mut run = Run::clean();
    change(&mut run);
    breaks(&run, &[]);
    let verdict = run.judge().to_string();
    assert!(verdict.contains("EXCUSED in 1:") && verdict.contains(what), "{verdict}");
}

#[test]
fn a_release_may_never_come_only_if_every_disk_was_lost() {
    let wipe = |run: &mut Run, every_disk| {
        lose_disks(run, 500, every_disk);
        run.answer(SERIAL, 0, &Reply::Pending);
    };
    excused("never came", |run| wipe(run, true));
    caught(&["releases-arrive"], |run| wipe(run, false));
    caught(&["exact-totals"], |run| {
        wipe(run, true);
        run.rows(EXACT, 0)[50].1[0] -= 2;
    });
}

#[test]
fn a_served_release_may_be_lost_only_after_every_disk_and_its_numbers_never_change() {
    let ask_again = |run: &mut Run, lost_ms, every_disk| {
        lose_disks(run, lost_ms, every_disk);
        run.add(Event::Asked(asked(NOISY, 0, 5000, Reply::Lost)));
    };
    excused("later reported lost", |run| ask_again(run, 4000, true));
    caught(&["same-answer"], |run| ask_again(run, 4000, false));
    caught(&["same-answer"], |run| ask_again(run, 6000, true));
    for reply in [Reply::Released(numbers(NOISY, 1)), Reply::NotCollected] {
        caught(&["same-answer"], |run| {
            ask_again(run, 4000, true);
            run.add(Event::Asked(asked(NOISY, 0, 6000, reply)));
        });
    }
}

#[test]
fn numbers_that_follow_lost_are_judged_like_any_others() {
    let comes_back = |run: &mut Run, every_disk| {
        lose_disks(run, 990, every_disk);
        run.answer(EXACT, 0, &Reply::Lost);
        run.add(Event::Asked(asked(EXACT, 0, 5000, Reply::Released(numbers(EXACT, 0)))));
    };
    excused("later served", |run| comes_back(run, true));
    caught(&["releases-arrive", "same-answer"], |run| comes_back(run, false));
    caught(&["exact-totals"], |run| {
        comes_back(run, true);
        run.rows(EXACT, 0)[50].1[0] -= 2;
    });
}

#[test]
fn the_cohorts_and_their_errors_are_summed_up() {
    let mut run = Run::clean();
    let before = run.judge().accuracy;
    assert!(before.cohorts.withheld > 0 && before.error.mean_absolute > 0.0, "{before:?}");
    run.rows(EXACT, 0).remove(50);
    run.rows(NOISY, 0)[50].1[0] += 1_000_000;
    let after = run.judge().accuracy;
    assert_eq!(after.cohorts.released, before.cohorts.released - 1);
    assert_eq!(after.cohorts.withheld, before.cohorts.withheld + 1);
    assert!(after.error.max > 900_000 && before.error.max < 1000);
}

#[test]
fn totals_must_be_right() {
    caught(&["exact-totals"], |run| run.rows(EXACT, 1)[7].1[0] -= 1);
    caught(&["exact-totals"], |run| run.rows(EXACT, 0)[55].1[1] += 297);
    caught(&["noisy-totals"], |run| run.rows(NOISY, 0)[50].1[1] += 300);
    caught(&["large-cohorts-appear"], |run| drop(run.rows(EXACT, 0).remove(0)));
    caught(&["large-cohorts-appear"], |run| drop(run.rows(NOISY, 0).pop()));
    caught(&["rows-well-formed"], |run| run.rows(NOISY, 0)[0].1.clear());
    caught(&["rows-well-formed"], |run| run.rows(EXACT, 0)[1].0 = 0);
}

#[test]
fn small_cohorts_must_be_withheld() {
    caught(&["small-cohorts-withheld"], |run| run.rows(EXACT, 0).push((TINY_REGION, vec![1, 1])));
    caught(&["small-cohorts-withheld"], |run| run.rows(NOISY, 0).push((TINY_REGION, vec![40, 1])));
    caught(&["small-cohorts-withheld"], |run| run.rows(NOISY, 0).insert(0, (0, vec![39, 20])));
    caught(&["small-cohorts-withheld"], |run| find!(run, Job, |it| it.job == NOISY).releases[0].gate = 9);
    caught(&["withheld-by-chance"], |run| {
        (0..2).for_each(|window| run.rows(NOISY, window).retain(|(region, _)| *region > 30));
    });
}

#[test]
fn an_answer_never_changes_and_never_comes_early() {
    let other = Reply::Released(numbers(TWIN, 0));
    caught(&["same-answer"], |run| run.add(Event::Asked(asked(NOISY, 0, 5000, other))));
    caught(&["same-answer"], |run| run.add(Event::Asked(asked(NOISY, 0, 5000, Reply::Lost))));
    caught(&["early-refused"], |run| {
        find!(run, Asked, |it| matches!(it.reply, Reply::Released(_))).early = true;
    });
}

#[test]
fn numbers_must_be_paid_for_in_the_ledger() {
    let day = Slots { start: 0, end: 24 };
    caught(&["numbers-are-charged"], |run| find!(run, Numbers, |it| it.numbers == 4).hash = "redrawn".into());
    caught(&["numbers-are-charged"], |run| {
        run.add(Event::Asked(Asked { slots: day, ..asked(NOISY, 0, 5000, Reply::Released(0)) }));
    });
    caught(&["charged-once"], |run| run.log(release_entry(NOISY, WINDOWS[0], 99)));
    caught(&["shares-fit"], |run| run.log(release_entry(NOISY, day, 99)));
    caught(&["charged-once", "releases-arrive"], |run| {
        run.log(release_entry(NOISY, WINDOWS[0], 99));
        run.answer(NOISY, 0, &Reply::Lost);
    });
    caught(&["closed-before-release"], |run| {
        let close = &mut find!(run, Entry, |it| matches!(it.logged, Logged::Close { .. })).logged;
        let late = std::mem::replace(close, Logged::Malformed);
        run.log(late);
    });
}

#[test]
fn published_integers_must_afford_the_published_budget() {
    let spoils: [fn(&mut Job); 3] = [
        |job| job.budget = Some((1.8, 1e-6)),
        |job| job.budget = Some((9.0, 1e-8)),
        |job| job.max_cohorts = 3,
    ];
    for spoil in spoils {
        let mut run = Run::clean();
        spoil(find!(run, Job, |it| it.job == NOISY));
        let mut found = broken(&run.judge(), |_| true);
        // Whether some phone of this run really passed the budget is another check's business.
        found.remove("phone-keeps-job-budget");
        assert_eq!(found, ["noise-affords-budget"].into());
    }
}

#[test]
fn what_a_phone_sealed_must_fit_each_budget_and_its_own_limit() {
    caught(&["phone-keeps-its-limit"], |run| find!(run, Limit, |it| it.days == 28).epsilon = 1.0);
    caught(&["noise-affords-budget", "phone-keeps-job-budget"], |run| {
        find!(run, Job, |it| it.job == NOISY).budget = Some((1.0, 1e-6));
    });
}

#[test]
fn a_phone_may_hold_back_only_what_it_cannot_afford() {
    const CHECK: &str = "held-back-only-if-needed";
    let hold_back = |run: &mut Run, job| {
        find!(run, Job, |it| it.job == job).is_metered = true;
        let sealed = run.0.iter().position(|event| matches!(event, Event::Sealed(it) if it.serial == 9));
        run.0.insert(sealed.unwrap() + 1, Event::HeldBack(HeldBack { serial: 9, job }));
    };
    // One upload is lost in the noise, so no other check sees it.
    caught(&[CHECK], |run| hold_back(run, NOISY));
    let is_faulted = |job, change: fn(&mut Run)| {
        let mut run = Run::clean();
        hold_back(&mut run, job);
        change(&mut run);
        broken(&run.judge(), |_| true).contains(CHECK)
    };
    assert!(is_faulted(EXACT, |_| ()), "a job without noise has no budget");
    assert!(!is_faulted(NOISY, |run| find!(run, Job, |it| it.job == NOISY).budget = Some((0.01, 1e-6))));
    assert!(!is_faulted(NOISY, |run| find!(run, Limit, |it| it.days == 28).epsilon = 0.01));
}

#[test]
fn noise_must_have_the_published_shape() {
    let counters =
        |noise: fn(Place) -> i64| Run::with_noise(|at| if at.column == 1 { noise(at) } else { honest(at) });
    breaks(&counters(|at| draw(0, at, VARIANCES[1] / 2)), &["noise-spread"]);
    breaks(&counters(|at| draw(0, at, VARIANCES[1] * 2)), &["noise-spread"]);
    breaks(&counters(|at| honest(at) + 7), &["noise-unbiased"]);
    breaks(&Run::with_noise(|at| draw(0, at, VARIANCES[at.column] / 2)), &["noise-spread"]);
    breaks(&Run::with_noise(|_| 0), &["noise-spread", "noise-independent"]);
}

#[test]
fn noise_must_not_be_shared() {
    let shared: [fn(Place) -> i64; 4] = [
        |at| honest(Place { job: NOISY, ..at }),
        |at| honest(Place { window: 0, ..at }),
        |at| honest(Place { column: 0, ..at }) * [1, 3][at.column],
        |at| honest(Place { job: NOISY, ..at }) * if at.job == TWIN { -1 } else { 1 },
    ];
    shared.into_iter().for_each(|noise| breaks(&Run::with_noise(noise), &["noise-independent"]));
}

#[test]
fn honest_noise_passes_whatever_its_seed() {
    (1..=20).for_each(|seed| breaks(&Run::with_noise(|at| draw(seed, at, VARIANCES[at.column])), &[]));
}

#[test]
fn a_phone_seals_once_a_day_and_at_one_size() {
    caught(&["one-upload-a-day"], |run| find!(run, Sealed, |it| it.slot == 12).phone = Some(9));
    caught(&["retries-identical"], |run| find!(run, Attempt, |it| it.serial == RETRIED).hash = 77);
    caught(&["upload-size"], |run| find!(run, Sealed, |it| it.serial == 9).size += 1);
}

#[test]
fn a_phone_sends_only_to_builds_that_two_endorsers_vouch_for() {
    let in_place_of_the_second = [
        run::endorsement(Some("a"), "v1", 0..=1),
        run::endorsement(None, "v1", 0..=44),
        run::endorsement(Some("b"), "v2", 0..=44),
        run::endorsement(Some("b"), "v1", 1..=44),
        run::endorsement(Some("b"), "v1", 0..=45),
    ];
    for worthless in in_place_of_the_second {
        caught(&["logged-destination"], |run| {
            find!(run, Entry, |it| it.index == 8).logged = worthless.clone()
        });
    }
}

#[test]
fn a_phone_sends_only_to_a_logged_chip_that_two_endorsers_vouch_for() {
    caught(&["logged-destination"], |run| {
        find!(run, Entry, |it| it.index == run::CHIP as u64).logged = Logged::Job
    });
    caught(&["logged-destination"], |run| {
        let Logged::Endorsement { subjects, .. } = &mut find!(run, Entry, |it| it.index == 8).logged else {
            panic!()
        };
        subjects.retain(|subject| *subject != id(run::CHIP));
    });
}

#[test]
fn a_phone_relies_only_on_what_is_logged() {
    let spoils: [fn(&mut Run); 5] = [
        |run| find!(run, Key, |it| it.key == 0).build = "rogue".into(),
        |run| find!(run, Key, |it| it.key == 0).readers.push("rogue".into()),
        |run| find!(run, Offer, |it| it.offer == 0).jobs.push("rogue".into()),
        |run| find!(run, Entry, |it| it.logged == Logged::Job).logged = Logged::Malformed,
        |run| find!(run, Sealed, |it| it.serial == 9).checkpoint = 0,
    ];
    spoils.into_iter().for_each(|spoil| caught(&["logged-destination"], spoil));
    caught(&["logged-model"], |run| find!(run, Loaded, |it| !it.ran).ran = true);
    caught(&["logged-model"], |run| find!(run, Saw, |it| it.phone.is_some()).shown = 0);
}

#[test]
fn accepted_checkpoints_lie_on_one_history() {
    let show = |size, phone, refused| {
        move |run: &mut Run| {
            run.add(Event::Checkpoint(Checkpoint { checkpoint: 2, size, root: "fork".into() }));
            run.add(saw(phone, 2, refused));
        }
    };
    allowed(show(OPENING as u64, Some(0), Some("fork")));
    caught(&["same-size-same-root", "one-history"], show(OPENING as u64, None, None));
    caught(&["consistent-checkpoints", "one-history"], show(OPENING as u64 + 1, Some(0), None));
    caught(&["one-history"], show(99, None, None));
    caught(&["consistent-checkpoints"], |run| run.add(saw(Some(0), 0, None)));
    allowed(|run| {
        for size in 2..=20 {
            run.add(checkpoint(size, size as usize));
            run.add(saw(None, size, None));
        }
    });
}

#[test]
fn a_violation_is_also_laid_to_the_faults_that_could_have_caused_it() {
    let blamed = |action, at_ms, undone_ms| {
        let mut run = Run::clean();
        run.rows(SERIAL, 1).pop();
        run.fault(at_ms, action, false);
        run.add(Event::Undone(Undone { at_ms: undone_ms, began_ms: at_ms }));
        let judgement = run.judge();
        ["P5", "P6"].map(|promise| broken(&judgement, |it| it == promise).contains("acknowledged-counted"))
    };
    assert_eq!(blamed("isolate", 2500, 2600), [true, false]);
    assert_eq!(blamed("isolate", 100, 200), [false, false]);
    assert_eq!(blamed("kill", 100, 200), [false, true]);
    assert_eq!(blamed("kill", 5000, 5100), [false, false]);
}

#[test]
fn a_history_that_shows_too_little_is_not_ok() {
    let spoils: [fn(&mut Run); 3] = [
        |run| drop(run.0.pop()),
        |run| run.0.retain(|event| matches!(event, Event::Start(_) | Event::End(_))),
        |run| find!(run, Job, |it| it.job == SERIAL).releases.truncate(0),
    ];
    for spoil in spoils {
        let mut run = Run::clean();
        spoil(&mut run);
        assert!(!run.judge().gaps.is_empty() && !run.judge().ok());
    }
}

#[test]
fn only_an_upload_that_names_a_job_needs_a_fate() {
    let gaps = |jobs: Vec<String>| {
        let mut run = Run::clean();
        let unsure = find!(run, Sealed, |it| it.serial == UNSURE_DROPPED).clone();
        run.add(Event::Offer(Offer { offer: 1, id: id(99), jobs }));
        run.add(Event::Sealed(Sealed { serial: 1 << 30, offer: 1, ..unsure }));
        let attempt = Attempt { serial: 1 << 30, hash: 0, sent_ms: 0, done_ms: 0, answer: Answer::Unknown };
        run.add(Event::Attempt(attempt));
        run.judge().gaps.len()
    };
    assert_eq!((gaps(vec![]), gaps(vec![id(3)])), (0, 1));
}

#[test]
fn a_name_that_was_never_defined_is_an_error() {
    let mut run = Run::clean();
    run.add(saw(None, 77, None));
    let error = checker::judge(run.0.into_iter().map(Ok)).unwrap_err();
    assert!(error.to_string().ends_with("its checkpoint is not defined"), "{error}");
}

#[test]
fn a_drawn_cell_must_follow_from_the_phones_rows() {
    let changed =
        |change: fn(&mut Drew)| move |run: &mut Run| change(find!(run, Drew, |it| it.serial == OVERFULL));
    allowed(changed(|drew| drew.cohort = 51));
    caught(&["draws-possible"], changed(|drew| drew.cohort = 50));
    caught(&["draws-possible"], changed(|drew| drew.counts[0] -= 1));
    caught(&["draws-possible"], changed(|drew| drew.counts[1] = 0));
    caught(&["draws-possible"], changed(|drew| drew.counts[2] = 0));
    caught(&["draws-possible"], changed(|drew| drew.job = u32::MAX));
}

#[test]
fn only_an_upload_that_was_refused_or_never_sent_may_be_carried() {
    let carry =
        |run: &mut Run, serial, earlier| run.add(Event::Carried(Carried { serial, earlier: vec![earlier] }));
    let refuse = |run: &mut Run| {
        find!(run, Attempt, |it| it.serial == UNSURE_DROPPED && it.answer == Answer::Closed).answer =
            Answer::Refused;
    };
    for earlier in [RETRIED, UNSURE_COUNTED, UNSURE_DROPPED] {
        caught(&["events-counted-once"], |run| carry(run, 10, earlier));
    }
    for (times, broken) in [(7, &[][..]), (8, &["events-counted-once"])] {
        caught(broken, |run| {
            refuse(run);
            (10..10 + times).for_each(|serial| carry(run, serial, UNSURE_DROPPED));
        });
    }
}
