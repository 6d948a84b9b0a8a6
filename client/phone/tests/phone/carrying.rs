//! An upload that is not counted costs the phone none of its events, and no event counts twice.

use std::time::Duration;

use phone::{Fate, MemoryStorage, Outcome, Phone, Refusal, Step};
use protocol::{Slot, Verdict};

use crate::{
    metering::two_uploads,
    world::{World, drop_receipts, job, job_with, warning},
};

const SAVED: Fate = Fate::Answered(Verdict::Saved);
const REFUSED: Fate = Fate::Answered(Verdict::Refused);

/// A phone that has recorded the warning 1.
fn warned(world: &World) -> Phone<MemoryStorage> {
    let mut phone = Phone::open(world.config().persistent(), MemoryStorage::default()).unwrap();
    phone.record(warning(1)).unwrap();
    phone
}

fn restarted(world: &World, phone: Phone<MemoryStorage>) -> Phone<MemoryStorage> {
    Phone::open(world.config().persistent(), phone.into_storage()).unwrap()
}

/// Checks in, gets `verdict`, and goes on to the next day. Returns the cohorts that the first job was told.
fn a_day(world: &mut World, phone: &mut Phone<MemoryStorage>, verdict: Verdict) -> Vec<u64> {
    world.verdict = verdict;
    world.check_in(phone).unwrap();
    let told = world.read(world.posts().last().unwrap()).remove(0);
    world.verdict = Verdict::Saved;
    world.pass(24);
    told.into_iter().map(|(cohort, _)| cohort).collect()
}

/// A check-in in which the app cannot connect for an upload, but for the attempts that `leave`, whose receipts are lost.
fn without_signal(world: &mut World, phone: &mut Phone<MemoryStorage>, leave: &[usize]) -> Refusal {
    let (mut step, mut attempts) = (phone.check_in(world.time), 0..);
    while let Ok(Step::Send(requests)) = step {
        step = if requests[0].body.is_some() && !leave.contains(&attempts.next().unwrap()) {
            phone.resume_unsent()
        } else {
            phone.resume(requests.iter().map(|it| drop_receipts(it, world.serve(it))).collect())
        };
    }
    step.unwrap_err()
}

#[test]
fn a_lost_upload_is_sent_again_within_the_same_check_in() {
    let mut world = World::new([job("a")]);
    let mut posts = 0;
    let outcome = world.check_in_via(&mut warned(&world), |request, response| {
        posts += usize::from(request.body.is_some());
        response.filter(|_| posts == 0 || posts == 3)
    });
    assert!(matches!(outcome, Ok(Outcome::Answered { verdict: Verdict::Saved, .. })));
    assert_eq!(world.posts(), vec![world.posts()[0].clone(); 3]);
    let pauses = world.requests.iter().filter(|it| it.body.is_some()).map(|it| it.pause);
    assert!(pauses.eq([0, 1, 3].map(Duration::from_secs)));
}

#[test]
fn a_late_verdict_decides_whether_todays_upload_in_the_same_check_in_carries_the_events() {
    for (verdict, carried) in [(Verdict::Refused, true), (Verdict::Saved, false), (Verdict::Closed, false)] {
        let mut world = World::new([job("a")]);
        let (mut phone, yesterday) = (warned(&world), Slot::at(world.time));
        world.check_in_via(&mut phone, drop_receipts).unwrap_err();
        let late = phone.pending().cloned();
        phone.record(warning(2)).unwrap();
        // The last hour in which its key lives.
        world.pass(37);
        world.check_in_via(&mut phone, drop_receipts).unwrap_err();

        let (mut phone, today) = (restarted(&world, phone), Slot::at(world.time));
        let outcome = phone.check_in_with(world.time, |request| {
            world.verdict = if request.body == late { verdict } else { Verdict::Saved };
            world.serve(request)
        });
        assert_eq!(outcome.unwrap(), Outcome::Answered { verdict: Verdict::Saved, slot: today });
        assert_eq!(phone.fates(), [(yesterday, Fate::Answered(verdict)), (today, SAVED)]);
        let both = [(1, vec![1]), (2, vec![1])];
        assert_eq!(world.read(world.posts().last().unwrap()), [&both[usize::from(!carried)..]]);
        world.pass(24);
        assert_eq!(world.collect(&mut phone), [[]]);
    }
}

#[test]
fn a_receipt_ends_the_check_in_if_the_phones_clock_alone_says_that_a_new_day_has_begun() {
    let mut world = World::new([job("a")]);
    let (mut phone, slot) = (warned(&world), Slot::at(world.time));
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    let outcome = phone.check_in_with(world.time + 20 * 3600, |request| world.serve(request));
    assert_eq!(outcome.unwrap(), Outcome::Answered { verdict: Verdict::Saved, slot });
}

#[test]
fn a_refused_upload_uses_up_its_day_and_the_next_is_charged_again() {
    let mut world = World::new([two_uploads(0, 28)]);
    let mut phone = warned(&world);
    world.verdict = Verdict::Refused;
    world.check_in(&mut phone).unwrap();
    assert_eq!(world.refusal(&mut phone), "day-used");
    world.pass(24);
    assert_eq!(a_day(&mut world, &mut phone, Verdict::Refused), [1]);
    assert_eq!(phone.events().count(), 1);
    assert!(a_day(&mut world, &mut phone, Verdict::Saved).is_empty(), "the budget pays for two uploads");
}

#[test]
fn an_event_is_in_at_most_eight_uploads() {
    let mut world = World::new([job_with("a", |job| job.max_cohorts = 9)]);
    let (mut phone, first) = (warned(&world), Slot::at(world.time));
    for newest in 1..=8 {
        assert_eq!(a_day(&mut world, &mut phone, Verdict::Refused), Vec::from_iter(1..=newest));
        phone.record(warning(newest as i64 + 1)).unwrap();
    }
    assert_eq!(phone.fates(), [(first.plus(7 * 24), REFUSED), (first, Fate::Abandoned)]);
    assert_eq!(phone.held_uploads(), Vec::from_iter((1..8).map(|day| first.plus(day * 24))));
    assert_eq!(a_day(&mut world, &mut phone, Verdict::Saved), Vec::from_iter(2..=9));
    assert_eq!((phone.held_uploads().len(), phone.events().count()), (0, 0));
}

#[test]
fn an_event_is_carried_however_long_the_phone_stays_away() {
    for days in [7, 8, 20] {
        let mut world = World::new([job("a")]);
        let mut phone = warned(&world);
        a_day(&mut world, &mut phone, Verdict::Refused);
        phone.record(warning(2)).unwrap();
        world.pass(24 * (days - 1));
        assert_eq!((a_day(&mut world, &mut phone, Verdict::Saved), phone.losses()), (vec![1, 2], 0));
        assert!(a_day(&mut world, &mut phone, Verdict::Saved).is_empty());
    }
}

#[test]
fn an_upload_that_never_left_is_not_one_of_an_events_eight() {
    // Whether each day's upload leaves, to be refused.
    for (days, is_kept) in
        [("---------", true), ("-+--++++++--", true), ("+-+-++++++", false), ("--++++++++", false)]
    {
        let mut world = World::new([job("a")]);
        let mut phone = warned(&world);
        for day in days.chars() {
            if day == '+' {
                assert_eq!(a_day(&mut world, &mut phone, Verdict::Refused), [1], "{days}");
            } else {
                without_signal(&mut world, &mut phone, &[]);
                world.pass(24);
            }
            phone = restarted(&world, phone);
        }
        assert_eq!(a_day(&mut world, &mut phone, Verdict::Saved).len(), usize::from(is_kept), "{days}");
        assert_eq!(phone.losses() == 0, is_kept, "{days}");
    }
}

#[test]
fn an_event_counts_though_seven_uploads_in_a_row_were_refused() {
    let mut world = World::new([job("a")]);
    let mut phone = warned(&world);
    (0..7).for_each(|_| drop(a_day(&mut world, &mut phone, Verdict::Refused)));
    assert_eq!(a_day(&mut world, &mut phone, Verdict::Saved), [1], "the warning was given up");
}

#[test]
#[should_panic(expected = "the oldest made way")]
fn known_issue_kd11_a_phone_holds_any_number_of_different_rows() {
    let mut phone = World::new([]).phone();
    phone.record_all((0..1001).map(warning).collect()).unwrap();
    assert_eq!(phone.events().count(), 1001, "the oldest made way");
}

#[test]
fn events_are_carried_without_a_verdict_only_if_no_attempt_ever_left() {
    for leaves in [None, Some(0), Some(2), Some(3), Some(5)] {
        let mut world = World::new([job("a")]);
        let (mut phone, slot) = (warned(&world), Slot::at(world.time));
        // Each check-in makes three attempts.
        for first in [0, 3] {
            let leave = Vec::from_iter(leaves.and_then(|attempt: usize| attempt.checked_sub(first)));
            assert_eq!(without_signal(&mut world, &mut phone, &leave).code(), "unanswered");
            phone = restarted(&world, phone);
        }
        let old = phone.pending().cloned();
        world.pass(72);
        world.check_in_via(&mut phone, |request, response| response.filter(|_| request.body != old)).unwrap();
        let (fate, cells) = if leaves.is_none() { (Fate::Unsent, 1) } else { (Fate::Expired, 0) };
        assert_eq!(phone.fates()[0], (slot, fate), "{leaves:?}");
        assert_eq!(world.read(world.posts().last().unwrap())[0].len(), cells, "{leaves:?}");
        assert_eq!(world.posts().contains(&old.unwrap()), leaves.is_some());
    }
}

#[test]
fn an_upload_may_have_left_if_the_app_was_killed_during_an_attempt() {
    let mut world = World::new([job("a")]);
    let mut phone = warned(&world);
    without_signal(&mut world, &mut phone, &[]);
    let Ok(Step::Send(requests)) = phone.check_in(world.time) else { panic!() };
    world.serve(&requests[0]);
    let mut phone = restarted(&world, phone);
    world.pass(24);
    assert_eq!(world.collect(&mut phone), [[]], "the warning counted twice");
}

#[test]
fn sealed_events_that_made_way_are_counted_as_dropped_only_if_their_upload_did_not_count() {
    for (verdict, dropped) in [(Verdict::Saved, 0), (Verdict::Refused, 200)] {
        let mut world = World::new([job("a")]);
        let mut phone = world.phone();
        phone.record_all((0..600).map(warning).collect()).unwrap();
        world.check_in_via(&mut phone, drop_receipts).unwrap_err();
        phone.record_all((600..1200).map(warning).collect()).unwrap();
        let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
        world.verdict = verdict;
        world.check_in(&mut phone).unwrap();
        assert_eq!(phone.dropped_events(), dropped);
    }
}

#[test]
fn a_phone_keeps_its_events_while_the_ledger_shows_the_present_hour_as_lost() {
    let mut world = World::new([job("a")]);
    let (mut phone, key) = (warned(&world), world.key());
    let slots = protocol::Slots::starting(Slot::at(world.time), 1);
    let close = protocol::Close { key: key.terms.public, slots, closing: protocol::Closing::Lost };
    world.publish_key(key);
    world.log(protocol::Entry::Close(close));
    let outcome = phone.check_in_with(world.time, |request| match request.path.strip_prefix("/v1/view/") {
        Some(since) => Some(world.fronts_view(since.parse().unwrap())),
        None => world.serve(request),
    });
    assert_eq!((outcome.unwrap_err().code(), phone.last_day()), ("out-of-date", None));
    world.pass(1);
    assert_eq!(world.collect(&mut phone), [[(1, vec![1])]]);
}
