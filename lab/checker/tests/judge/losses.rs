//! A loss of disks excuses what those disks held and nothing else, and `closed` is said only of a closed slot.

use checker::history::*;

use crate::{allowed, breaks, broken, caught, excused, run::*, saw};

/// In slot 5 of the first window. The disks are back an hour later.
const LOSS_MS: u64 = 400;

fn lose_group(run: &mut Run, group: u32) {
    run.fault(LOSS_MS, "wipe-disk", true);
    find!(run, Fault, |it| it.at_ms == LOSS_MS).groups_lost = vec![group];
    run.add(Event::Undone(Undone { at_ms: LOSS_MS + HOUR_MS, began_ms: LOSS_MS }));
}

/// Has group 0 log these slots as lost, before its other closes. A client sees that entry at `seen_ms`.
fn report_lost(run: &mut Run, start: u32, end: u32, seen_ms: u64) {
    let close = Logged::Close { public: "key".into(), slots: Slots { start, end }, closing: "lost".into() };
    log_early(run, close, seen_ms);
}

fn report_lost_after_the_charges(run: &mut Run, window: usize) {
    run.log(Logged::Close { public: "key".into(), slots: WINDOWS[window], closing: "lost".into() });
}

/// Puts `logged` before all closes and releases, and before whatever was put there earlier.
fn log_early(run: &mut Run, logged: Logged, seen_ms: u64) {
    run.log(Logged::Malformed);
    let entries = run.0.iter_mut().filter_map(|event| match event {
        Event::Entry(entry) => Some(&mut entry.logged),
        _ => None,
    });
    entries.skip(OPENING).fold(logged, |moved, place| std::mem::replace(place, moved));
    run.0.insert(1, checkpoint(seen_ms as u32, OPENING + 1));
    run.add(saw(None, seen_ms as u32, None));
    find!(run, Saw, |it| it.shown == seen_ms as u32).at_ms = seen_ms;
}

#[test]
fn a_group_may_lose_only_the_slots_that_had_begun_when_it_came_back() {
    let lose = |group, end, window| {
        move |run: &mut Run| {
            lose_group(run, group);
            report_lost(run, 0, end, 8 * HOUR_MS);
            run.answer(EXACT, window, &Reply::Lost);
        }
    };
    excused("since group 0 lost most of its disks at 400 ms", lose(0, 9, 0));
    // A later window, whether or not the group said on the ledger that it had lost that too.
    caught(&["releases-arrive"], lose(0, 9, 1));
    caught(&["releases-arrive"], lose(0, 24, 1));
    // The group that reports the loss is not the one that suffered it.
    caught(&["releases-arrive"], lose(1, 9, 0));
    // The group never reported any loss.
    caught(&["releases-arrive"], |run| {
        lose_group(run, 0);
        run.answer(EXACT, 0, &Reply::Lost);
    });
    // It reported one before it had suffered any.
    caught(&["releases-arrive"], |run| {
        lose_group(run, 0);
        report_lost(run, 0, 2, 2 * HOUR_MS);
        run.answer(EXACT, 0, &Reply::Lost);
    });
}

#[test]
fn after_a_loss_an_upload_to_a_slot_that_was_not_collected_must_count_nowhere() {
    let judge = |has_a_loss| {
        let mut run = Run::clean();
        run.answer(SERIAL, 0, &Reply::NotCollected);
        if has_a_loss {
            lose_group(&mut run, 0);
        }
        let judgement = run.judge();
        let mut checks = judgement.promises.iter().flat_map(|promise| &promise.checks);
        let finds_it_counted = checks.any(|it| it.check == "exact-totals" && it.violations > 0);
        (judgement.gaps.iter().any(|gap| gap.contains("have no receipt")), finds_it_counted)
    };
    // The other jobs' totals hold one upload that got no receipt.
    assert_eq!([judge(false), judge(true)], [(true, false), (false, true)]);
}

#[test]
fn a_second_report_of_the_same_loss_excuses_no_further_slot() {
    for front_was_cut_off in [false, true] {
        caught(&["releases-arrive"], |run| {
            lose_group(run, 0);
            if front_was_cut_off {
                run.fault(LOSS_MS - 1, "isolate", false);
                find!(run, Fault, |it| it.at_ms == LOSS_MS - 1).nodes = vec!["front-1".into()];
                run.add(Event::Undone(Undone { at_ms: 14 * HOUR_MS, began_ms: LOSS_MS - 1 }));
            }
            // Neither report names a slot that began after the fault and before the second report.
            report_lost(run, 7, 15, 14 * HOUR_MS);
            report_lost(run, 0, 7, 7 * HOUR_MS - 20);
            run.answer(EXACT, 1, &Reply::Lost);
        });
    }
}

#[test]
fn only_a_group_may_lose_numbers_and_only_those_that_were_already_made() {
    // With no group, the disks are the ledger's.
    let lose = |groups_lost: &'static [u32], at_ms, window, reply| {
        move |run: &mut Run| {
            run.fault(at_ms, "wipe-disk", true);
            find!(run, Fault, |it| it.at_ms == at_ms).groups_lost = groups_lost.into();
            report_lost_after_the_charges(run, window);
            run.answer(EXACT, window, &reply);
        }
    };
    excused("since group 0 lost most of its disks at 990 ms", lose(&[0], 990, 0, Reply::Pending));
    caught(&["releases-arrive"], lose(&[0], 990, 0, Reply::Lost));
    // The release is due at 975 ms.
    excused("was charged and never came", lose(&[0], 975, 0, Reply::Pending));
    caught(&["releases-arrive"], lose(&[0], 974, 0, Reply::Pending));
    for reply in [Reply::Pending, Reply::Lost] {
        caught(&["releases-arrive"], lose(&[], 990, 0, reply.clone()));
        for groups_lost in [&[][..], &[0]] {
            caught(&["releases-arrive"], lose(groups_lost, 990, 1, reply.clone()));
            caught(&["releases-arrive"], lose(groups_lost, 900, 0, reply.clone()));
            caught(&["releases-arrive"], lose(groups_lost, 5000, 0, reply.clone()));
        }
    }
}

#[test]
fn a_release_that_is_merely_stuck_is_not_excused_by_a_loss() {
    let stuck = |group, report: fn(&mut Run), reply| {
        move |run: &mut Run| {
            run.fault(990, "wipe-disk", true);
            find!(run, Fault, |it| it.at_ms == 990).groups_lost = vec![group];
            report(run);
            run.answer(EXACT, 0, &reply);
        }
    };
    let reported = |run: &mut Run| report_lost_after_the_charges(run, 0);
    excused("was charged and never came", stuck(0, reported, Reply::Pending));
    // The group never said that it had lost these hours, or the loss was another group's.
    caught(&["releases-arrive"], stuck(0, |_| {}, Reply::Pending));
    caught(&["releases-arrive"], stuck(0, |run| report_lost_after_the_charges(run, 1), Reply::Pending));
    caught(&["releases-arrive"], stuck(1, reported, Reply::Pending));
    // The hours were lost before the entry was logged, so it was never charged, and should have been called lost.
    caught(&["releases-arrive"], stuck(0, |run| report_lost(run, 0, 9, 995), Reply::Pending));
    // A second report does not make that entry a charge.
    let reported_twice = |run: &mut Run| {
        report_lost(run, 0, 9, 995);
        report_lost_after_the_charges(run, 0);
    };
    caught(&["releases-arrive"], stuck(0, reported_twice, Reply::Pending));
    // Nor does the report of a second loss.
    caught(&["releases-arrive"], |run| {
        lose_group(run, 0);
        stuck(0, |run| report_lost(run, 0, 9, 8 * HOUR_MS), Reply::Pending)(run);
        reported(run);
    });
    // No front ever answered.
    caught(&["releases-arrive"], |run| {
        stuck(0, reported, Reply::Failed("unavailable".into()))(run);
        run.0.retain(|event| !matches!(event, Event::Asked(it) if it.reply == Reply::Pending && !it.early));
    });
}

#[test]
fn only_the_loss_of_the_group_that_drew_a_release_lets_it_stay_pending() {
    let beside = |group, build: &'static str| {
        move |run: &mut Run| {
            run.fault(990, "wipe-disk", true);
            find!(run, Fault, |it| it.at_ms == 990).groups_lost = vec![0];
            let (public, slots) = (String::from("another"), WINDOWS[0]);
            let its = find!(run, Key, |it| it.key == 0).clone();
            let readers = vec![build.into()];
            run.add(Event::Key(Key { key: 1, public: public.clone(), group: Some(group), readers, ..its }));
            let place = run.0.iter().filter(|event| matches!(event, Event::Entry(_))).count();
            run.log(Logged::Key { public: public.clone(), group, slots });
            let (keys, jobs) = (vec![id(place)], vec![id(2 + EXACT as usize)]);
            run.log(Logged::Offer {
                slots,
                builds: vec![],
                endorsements: vec![],
                keys,
                jobs,
                models: vec![],
            });
            run.log(Logged::Close { public, slots, closing: "frozen".into() });
            report_lost_after_the_charges(run, 0);
            run.answer(EXACT, 0, &Reply::Pending);
        }
    };
    // For this release, group 0's hash is below group 1's, and above group 128's.
    excused("was charged and never came", beside(1, "v1"));
    caught(&["releases-arrive"], beside(128, "v1"));
    excused("was charged and never came", beside(128, "v2"));
}

#[test]
fn no_rollback_excuses_an_acknowledged_upload_that_is_missing_from_a_release() {
    for action in ["restore-old-disk", "wipe-disk"] {
        let is_caught_by = |check, spoil: fn(&mut Run)| {
            let mut run = Run::clean();
            spoil(&mut run);
            run.fault(31, "kill", false);
            find!(run, Fault, |it| it.at_ms == 31).nodes = vec!["front-1".into()];
            run.fault(30, action, true);
            find!(run, Fault, |it| it.at_ms == 30).groups_lost = vec![0];
            let entry = find!(run, Entry, |it| matches!(it.logged, Logged::Close { .. }));
            entry.logged =
                Logged::Close { public: "key".into(), slots: WINDOWS[0], closing: "unconfirmed".into() };
            let mut checks = run.judge().promises.into_iter().flat_map(|promise| promise.checks);
            checks.any(|it| it.check == check && it.violations > 0)
        };
        let unlist = |run: &mut Run| run.rows(SERIAL, 0).retain(|(serial, _)| *serial != 100);
        assert!(is_caught_by("acknowledged-counted", unlist), "{action}");

        // The other jobs' totals must hold every acknowledged upload, and agree with the list about the rest.
        assert!(!is_caught_by("exact-totals", |_| {}), "{action}");
        assert!(is_caught_by("exact-totals", |run| run.rows(EXACT, 0)[7].1[0] -= 1), "{action}");
        let unlist = |run: &mut Run| run.rows(SERIAL, 0).retain(|(serial, _)| *serial != UNSURE_COUNTED);
        assert!(is_caught_by("exact-totals", unlist), "{action}");
    }
}

#[test]
fn totals_are_still_bounded_where_the_list_of_uploads_is_lost() {
    let lose_the_list = |run: &mut Run| {
        lose_group(run, 0);
        report_lost(run, 0, 9, 8 * HOUR_MS);
        run.answer(SERIAL, 0, &Reply::Lost);
    };
    allowed(lose_the_list);
    caught(&["exact-totals"], |run| {
        lose_the_list(run);
        run.rows(EXACT, 0)[50].1[0] -= 2;
    });
}

#[test]
fn noise_is_drawn_twice_only_by_a_group_that_lost_its_first_draw() {
    let draw_twice = |groups_lost: Vec<u32>, window: usize| {
        move |run: &mut Run| {
            run.fault(990, "wipe-disk", true);
            find!(run, Fault, |it| it.at_ms == 990).groups_lost = groups_lost;
            run.log(release_entry(NOISY, WINDOWS[window], 99));
        }
    };
    excused("has 2 entries", draw_twice(vec![0], 0));
    caught(&["charged-once"], draw_twice(vec![0], 1));
    caught(&["charged-once"], draw_twice(vec![], 0));
}

#[test]
fn a_loss_excuses_one_later_draw_of_a_release_that_its_group_had_a_part_in() {
    let draw_again = |group, lost_ms, times: u64| {
        move |run: &mut Run| {
            run.fault(lost_ms, "wipe-disk", true);
            find!(run, Fault, |it| it.at_ms == lost_ms).groups_lost = vec![group];
            (0..times).for_each(|_| run.log(release_entry(NOISY, WINDOWS[0], 99)));
            let size = run.0.iter().filter(|event| matches!(event, Event::Entry(_))).count();
            run.0.insert(1, checkpoint(995, size));
            run.add(saw(None, 995, None));
            find!(run, Saw, |it| it.shown == 995).at_ms = 995;
        }
    };
    excused("has 2 entries", draw_again(0, 990, 1));
    caught(&["charged-once"], draw_again(1, 990, 1));
    caught(&["charged-once"], draw_again(0, 996, 1));
    caught(&["charged-once"], draw_again(0, 990, 2));
}

fn told_closed_at(run: &mut Run, done_ms: u64) {
    let attempt = find!(run, Attempt, |it| it.answer == Answer::Closed);
    (attempt.sent_ms, attempt.done_ms) = (done_ms - 1, done_ms);
}

#[test]
fn closed_is_said_only_once_the_grace_is_over_or_the_slot_is_lost() {
    // The upload's slot is the first, so it is due after two hours.
    allowed(|run| told_closed_at(run, 2 * HOUR_MS));
    caught(&["closed-was-true"], |run| told_closed_at(run, HOUR_MS + 1));

    let lose_at_once = |run: &mut Run, groups_lost| {
        run.fault(20, "wipe-disk", true);
        find!(run, Fault, |it| it.at_ms == 20).groups_lost = groups_lost;
        report_lost(run, 0, 1, 40);
        told_closed_at(run, 30);
    };
    excused("slot 0 closed before it was due", |run| lose_at_once(run, vec![0]));
    caught(&["closed-was-true"], |run| lose_at_once(run, vec![1]));
    caught(&["closed-was-true"], |run| lose_at_once(run, vec![]));
}

#[test]
fn a_good_token_is_refused_only_once_the_grace_is_over_and_only_if_it_is_not_counted() {
    let refuse = |serial, done_ms| {
        move |run: &mut Run| {
            let attempt = find!(run, Attempt, |it| it.answer == Answer::Closed && it.serial == serial);
            (attempt.answer, attempt.sent_ms, attempt.done_ms) = (Answer::Refused, done_ms - 1, done_ms);
        }
    };
    allowed(refuse(UNSURE_DROPPED, 2 * HOUR_MS));
    caught(&["good-tokens-accepted"], refuse(UNSURE_DROPPED, HOUR_MS + 1));
    caught(&["good-tokens-accepted"], refuse(UNSURE_COUNTED, 2 * HOUR_MS));
}

#[test]
fn a_key_that_was_lost_and_came_back_may_call_closed_the_slots_that_were_logged_as_unused() {
    let lose_again = |run: &mut Run, group, at_ms| {
        run.fault(at_ms, "restore-old-disk", true);
        find!(run, Fault, |it| it.at_ms == at_ms).groups_lost = vec![group];
    };
    let close_only = |closing: &'static str, logged_ms, groups_lost: Vec<u32>, lost_ms, slot: u32| {
        move |run: &mut Run| {
            run.fault(lost_ms, "wipe-disk", true);
            find!(run, Fault, |it| it.at_ms == lost_ms).groups_lost = groups_lost.clone();
            let slots = Slots { start: slot, end: slot + 1 };
            log_early(run, Logged::Close { public: "key".into(), slots, closing: closing.into() }, logged_ms);
            let serial = find!(run, Attempt, |it| it.answer == Answer::Closed).serial;
            find!(run, Sealed, |it| it.serial == serial).slot = 1;
            told_closed_at(run, 100);
        }
    };
    // Old disks bring the key back after slot 1 has begun, and just before the answer.
    let close = |closing, logged_ms, groups_lost, lost_ms, slot| {
        let close = close_only(closing, logged_ms, groups_lost, lost_ms, slot);
        move |run: &mut Run| {
            close(run);
            lose_again(run, 0, 100);
        }
    };
    let give_up = |groups_lost, lost_ms, slot| close("unused", 110, groups_lost, lost_ms, slot);
    excused("slot 1 closed before it was due", give_up(vec![0], 20, 1));
    // Another group's loss, no group's, and another slot.
    caught(&["closed-was-true"], give_up(vec![1], 20, 1));
    caught(&["closed-was-true"], give_up(vec![], 20, 1));
    caught(&["closed-was-true"], give_up(vec![0], 20, 2));
    // The key was logged after the loss, and the slot had begun before it.
    caught(&["closed-was-true"], give_up(vec![0], 2, 1));
    caught(&["closed-was-true"], give_up(vec![0], HOUR_MS + 1, 1));
    // The loss came after the answer, or after the close.
    caught(&["closed-was-true"], |run| {
        give_up(vec![0], 50, 1)(run);
        told_closed_at(run, 40);
    });
    // No old disks came back, or another group's did, or they came after the answer.
    for again in [None, Some((1, 100)), Some((0, 101))] {
        caught(&["closed-was-true"], |run| {
            close_only("unused", 110, vec![0], 20, 1)(run);
            again.into_iter().for_each(|(group, at_ms)| lose_again(run, group, at_ms));
        });
    }
    caught(&["closed-was-true"], close("unused", 40, vec![0], 50, 1));
    // The group kept the key, and froze the slot early.
    caught(&["closed-was-true"], close("frozen", 110, vec![0], 20, 1));
}

#[test]
fn a_slot_that_was_called_closed_is_closed_on_the_ledger_and_takes_nothing_new() {
    caught(&["closed-was-true", "closed-before-release"], |run| {
        find!(run, Entry, |it| matches!(it.logged, Logged::Close { .. })).logged = Logged::Malformed;
    });
    let mut run = Run::clean();
    let attempt = find!(run, Attempt, |it| it.serial == 100);
    (attempt.sent_ms, attempt.done_ms) = (990, 995);
    breaks(&run, &["closed-was-true"]);
}

/// Shard 0 saves a token's first use in slot 5, at `first_ms`, and its second in slot 12. `closes` are its first, in order.
fn spend_twice(run: &mut Run, first_ms: u64, closes: &[(&str, u32, u32)], counts_again: bool) {
    const SECOND: u64 = STUFFED + 1;
    find!(run, Start, |_it| true).shards = vec![0];
    let first = find!(run, Sealed, |it| it.serial == STUFFED);
    (first.slot, first.at_ms) = (5, first_ms);
    let contents = Contents::Cells(vec![(SERIAL, SECOND, 0), (EXACT, 56, 1)]);
    let second = Sealed { serial: SECOND, slot: 12, at_ms: 12 * HOUR_MS, contents, ..first.clone() };
    let attempt = find!(run, Attempt, |it| it.serial == STUFFED);
    attempt.answer = Answer::Saved;
    let attempt = Attempt { serial: SECOND, sent_ms: second.at_ms, done_ms: second.at_ms, ..attempt.clone() };
    let cheated = Cheated { serial: SECOND, token: BadToken::Spent, spent_by: Some(STUFFED) };
    let place = run.0.iter().position(|event| matches!(event, Event::Cheated(_))).unwrap();
    run.0.splice(place..=place, [Event::Sealed(second), Event::Attempt(attempt), Event::Cheated(cheated)]);
    for (window, serial) in [(0, STUFFED), (1, SECOND)].into_iter().take(1 + usize::from(counts_again)) {
        run.rows(SERIAL, window).push((serial, vec![1]));
        let (_, values) = run.rows(EXACT, window).iter_mut().find(|(cohort, _)| *cohort == 56).unwrap();
        values.iter_mut().for_each(|value| *value += 1);
    }
    for (order, &(closing, start, end)) in (0..).zip(closes.iter().rev()) {
        let close =
            Logged::Close { public: "key".into(), slots: Slots { start, end }, closing: closing.into() };
        log_early(run, close, 8 * HOUR_MS + order);
    }
}

#[test]
fn a_shard_counts_a_token_again_exactly_if_lost_disks_took_it_from_that_count() {
    let judge = |first_ms, closes: &[_], is_forgotten: bool, has_a_loss| {
        for counts_again in [false, true] {
            let wrong: &[_] = match (is_forgotten, counts_again) {
                (true, false) => &["acknowledged-counted", "exact-totals"],
                (false, true) => &["bad-tokens-refused", "exact-totals"],
                _ => &[],
            };
            let mut run = Run::clean();
            if has_a_loss {
                lose_group(&mut run, 0);
            }
            spend_twice(&mut run, first_ms, closes, counts_again);
            let judgement = run.judge();
            let mut found = broken(&judgement, |_| true);
            // These records serve releases of the lost slots, so that both uses can be seen.
            found.retain(|check| {
                ["acknowledged-counted", "bad-tokens-refused", "exact-totals"].contains(check)
            });
            assert_eq!(Vec::from_iter(found), wrong, "{closes:?}, {counts_again}: {judgement}");
        }
    };
    let (before, after) = (LOSS_MS - 1, LOSS_MS + 1);
    let (counted, lost, second) = (("frozen", 0, 7), ("lost", 5, 7), ("frozen", 7, 13));
    judge(before, &[counted, lost, second], true, true);
    // The first use came after the restore, in a slot that was lost as a whole.
    judge(after, &[lost, second], true, true);
    // No disks were lost.
    judge(before, &[counted, lost, second], false, false);
    // The loss was logged only after the second use's slot had been counted.
    judge(before, &[counted, second, lost], false, true);
    // A later checkpoint has the token, or its own does.
    judge(before, &[counted, ("lost", 5, 6), second], false, true);
    judge(before, &[counted, ("lost", 6, 7), second], false, true);
    // A slot that was counted without it has no token to pass on.
    judge(before, &[("lost", 5, 6), ("frozen", 6, 7), second], true, true);
}

#[test]
fn of_a_tokens_two_uses_just_the_one_whose_slot_was_closed_first_counts() {
    let (earlier, later) = (("frozen", 0, 7), ("frozen", 7, 13));
    for (closes, right) in [([earlier, later], [true, false]), ([later, earlier], [false, true])] {
        for counted @ [first, second] in [[true, false], [false, true], [true, true], [false, false]] {
            let mut run = Run::clean();
            spend_twice(&mut run, 5 * HOUR_MS, &closes, second);
            run.rows(SERIAL, 0).retain(|(serial, _)| first || *serial != STUFFED);
            let checks = ["acknowledged-counted", "bad-tokens-refused"];
            let is_right = !broken(&run.judge(), |_| true).iter().any(|check| checks.contains(check));
            assert_eq!(is_right, counted == right, "{closes:?}, {counted:?}");
        }
    }
}

#[test]
fn disks_that_were_lost_before_a_tokens_slot_began_do_not_excuse_its_second_use() {
    let mut run = Run::clean();
    run.fault(10, "wipe-disk", true);
    find!(run, Fault, |it| it.at_ms == 10).groups_lost = vec![0];
    run.add(Event::Undone(Undone { at_ms: 20, began_ms: 10 }));
    spend_twice(&mut run, LOSS_MS, &[("lost", 5, 7), ("frozen", 7, 13)], true);
    report_lost(&mut run, 0, 1, HOUR_MS);
    assert!(broken(&run.judge(), |_| true).contains("bad-tokens-refused"));
}
