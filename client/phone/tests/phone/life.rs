//! A phone's ordinary days.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use phone::{Action, Columns, Config, Limits, MemoryStorage, Outcome, Phone, Step, Storage};
use protocol::{Entry, Slot, Verdict};

use crate::world::{World, drop_receipts, job, job_with, warning};

#[test]
fn a_returning_phone_needs_one_get_one_post_and_under_6_kb() {
    let mut world = World::new((0..20).map(|n| job(&n.to_string())));
    world.pad_to(20_000);
    let mut phone = world.phone();
    world.collect(&mut phone);
    world.pad("a day's closes and releases", 600);
    world.pass(24);

    let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
    (world.requests, world.bytes_served) = (Vec::new(), 0);
    world.collect(&mut phone);
    let paths: Vec<_> = world.requests.iter().map(|request| request.path.as_str()).collect();
    assert_eq!(paths, ["/v1/view/20000", "/v1/upload"]);
    let bytes = world.bytes_served + world.posts()[0].len();
    assert!(bytes < 6000, "{bytes} bytes");
}

#[test]
fn missing_entries_are_asked_for_together_and_only_once() {
    let mut world = World::new([job("a"), job("b")]);
    let mut phone = world.phone();
    let Step::Send(view) = phone.refresh(world.time).unwrap() else { panic!() };
    let Step::Send(entries) = phone.resume(vec![world.serve(&view[0])]).unwrap() else { panic!() };
    assert_eq!(entries.len(), 6, "the build, the chip, two endorsements and two jobs");
    let done = phone.resume(entries.iter().map(|request| world.serve(request)).collect());
    assert_eq!(done.unwrap(), Step::Done(Outcome::Refreshed));
    assert_eq!(phone.resume(vec![None]).unwrap_err().code(), "out-of-step");

    let added = world.log(Entry::Job(job("c")));
    world.offer.jobs.push(added);
    world.publish();
    world.requests.clear();
    assert_eq!(world.collect(&mut phone).len(), 3);
    assert_eq!(world.requests.len(), 3);
    assert!(world.requests[1].path.contains(&added.to_string()));
}

#[test]
fn one_upload_a_day_and_later_warnings_wait_for_the_next() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    let sealed = phone.record(warning(1)).unwrap();
    assert_eq!(world.collect(&mut phone), [[(1, vec![1])]]);
    assert!(!phone.record_action(sealed, Action::Blocked).unwrap());

    phone.record(warning(2)).unwrap();
    world.pass(13);
    assert_eq!(world.refusal(&mut phone), "day-used");
    world.pass(1);
    assert_eq!(world.collect(&mut phone), [[(2, vec![1])]]);
}

#[test]
fn a_retry_needs_no_view() {
    let mut world = World::new([job("a")]);
    let (mut phone, slot) = (world.phone(), Slot::at(world.time));
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    world.pass(30);
    world.requests.clear();
    assert_eq!(world.check_in(&mut phone).unwrap(), Outcome::Answered { verdict: Verdict::Saved, slot });
    assert_eq!(world.requests.len(), 1);
    world.collect(&mut phone);
}

#[test]
fn closed_counts_are_never_sealed_again() {
    let mut world = World::new([job("a")]);
    let (mut phone, slot) = (world.phone(), Slot::at(world.time));
    phone.record(warning(1)).unwrap();
    world.verdict = Verdict::Closed;
    assert_eq!(world.check_in(&mut phone).unwrap(), Outcome::Answered { verdict: Verdict::Closed, slot });
    world.verdict = Verdict::Saved;
    assert_eq!(world.refusal(&mut phone), "day-used");
    world.pass(24);
    assert_eq!(world.collect(&mut phone), [[]]);
}

#[test]
fn a_pending_upload_is_kept_for_a_day_of_witnessed_time_and_is_resent_before_it_is_discarded() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.pass(13);
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    let at_23 = phone.pending().unwrap().clone();

    world.pass(24);
    world.time += 3599;
    let far_future = u64::MAX;
    phone.check_in_with(far_future, |request| drop_receipts(request, world.serve(request))).unwrap_err();
    assert_eq!(phone.pending(), Some(&at_23));

    world.time += 1;
    world.pass(0);
    phone.refresh_with(world.time, |request| world.serve(request)).unwrap();
    assert_eq!(phone.pending(), Some(&at_23));

    // A clock that is still in the day before does not keep the phone from moving on.
    let mut resent = false;
    let outcome = phone.check_in_with(world.time - 36 * 3600, |request| {
        resent |= request.body == Some(at_23.clone());
        world.serve(request).filter(|_| request.body != Some(at_23.clone()))
    });
    assert!(resent);
    assert_eq!(outcome.unwrap(), Outcome::Answered { verdict: Verdict::Saved, slot: Slot::at(world.time) });
}

#[test]
fn of_two_offered_models_with_one_version_the_phone_lists_only_the_one_that_it_loads() {
    let mut world = World::new([job("a")]);
    let mut twins = [b"one", b"two"].map(|weights| (world.log_model(1, weights), weights));
    world.offer.models = twins.map(|(id, _)| id).into();
    world.publish();
    let mut phone = world.phone();
    world.refresh(&mut phone).unwrap();
    twins.sort();
    for listed in phone.models() {
        let downloaded = |name: &str, _: &_| Some(world.blobs[&listed.files[name]].to_vec());
        assert_eq!(phone.load_model(1, downloaded).unwrap().files()["weights"], twins[0].1);
    }
    assert_eq!(phone.models().len(), 1);
}

#[test]
fn opting_out_wipes_all_but_the_checkpoint_and_the_day() {
    let mut world = World::new([job("a")]);
    world.offer.models = vec![world.log_model(1, b"weights")];
    world.publish();
    let mut phone = world.phone();
    phone.describe(Columns::default().name("region", "Atlantis")).unwrap();
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    phone.record(warning(1)).unwrap();
    let mut fork = world.clone();
    fork.cosigners = 1;
    fork.refresh(&mut phone).unwrap_err();
    assert_eq!(phone.evidence().unwrap().len(), 1);

    let Step::Send(under_way) = phone.check_in(world.time).unwrap() else { panic!() };
    phone.opt_out().unwrap();
    assert_eq!(phone.resume(vec![world.serve(&under_way[0])]).unwrap_err().code(), "out-of-step");
    phone.describe(Columns::default().name("region", "Atlantis")).unwrap();
    phone.record(warning(2)).unwrap();

    // Its files are those of a phone that never had anything to say.
    let mut silent = world.phone();
    world.collect(&mut silent);
    silent.opt_out().unwrap();
    let (mut storage, mut silent) = (phone.into_storage(), silent.into_storage());
    for file in [phone::File::State, phone::File::Checkpoint, phone::File::Entries, phone::File::Evidence] {
        assert_eq!(storage.read(file).unwrap(), silent.read(file).unwrap());
    }

    let mut phone = Phone::open(world.config(), storage).unwrap();
    assert!(phone.is_opted_out() && phone.pending().is_none() && phone.models().is_empty());
    assert_eq!(phone.checkpoint(), Some((&world.checkpoint(), world.time)));
    assert_eq!(world.refusal(&mut phone), "opted-out");
    world.refresh(&mut phone).unwrap();
    assert_eq!(phone.models().len(), 1);

    phone.opt_in().unwrap();
    assert_eq!(world.refusal(&mut phone), "day-used");
    world.pass(24);
    assert_eq!(world.collect(&mut phone), [[]]);
}

#[test]
fn p7_requests_and_sizes_do_not_depend_on_what_was_counted() {
    let mut world = World::new([job("a"), job_with("refused", |job| job.k = 1)]);
    let blob = world.blob(&protocol::encode(&["x", "y"].to_vec()));
    let listed = job_with("listed", |job| {
        job.dimensions[0].domain = protocol::Domain::Listed { blob, count: 2, bytes: 5 }
    });
    let listed = world.log(Entry::Job(listed));
    world.offer.jobs.push(listed);
    world.publish();

    let trace = |warnings: Vec<phone::Warning>| {
        let (mut world, mut phone) = (world.clone(), world.phone());
        phone.record_all(warnings).unwrap();
        world.collect(&mut phone);
        world
            .requests
            .into_iter()
            .map(|request| (request.path, request.body.map(|body| body.len())))
            .collect::<Vec<_>>()
    };
    let busy = (0..50).map(warning).chain([phone::Warning::new(Columns::default().name("n", "y"))]);
    let quiet = trace(vec![]);
    assert_eq!(trace(busy.collect()), quiet);
    assert!(quiet.contains(&(format!("/v1/blobs/{blob}"), None)));
}

#[test]
fn simulated_phones_share_bytes_but_not_what_they_have_seen_proven() {
    let mut world = World::new([job("a")]);
    let config = Config::shared(world.trust.clone(), world.endorsers.clone(), Limits::for_tests());
    let open = || Phone::open(config.clone(), MemoryStorage::default()).unwrap();
    let (mut first, mut second) = (open(), open());
    world.collect(&mut first);

    let hide_entries = |request: &phone::Request, response: phone::Response| {
        response.filter(|_| !request.path.contains("entry"))
    };
    assert_eq!(world.refusal_via(&mut second, hide_entries), "unreachable");
    world.collect(&mut second);
    let (mut first, mut second) = (first.into_storage(), second.into_storage());
    for file in [phone::File::Checkpoint, phone::File::Entries] {
        assert_eq!(first.read(file).unwrap().unwrap().as_ptr(), second.read(file).unwrap().unwrap().as_ptr());
    }

    // A remembered signature vouches for its own message only.
    let relabel =
        crate::world::edit_view(|view| view.checkpoint = view.checkpoint.replacen("\n7\n", "\n8\n", 1));
    assert_eq!(world.refusal_via(&mut open(), relabel), "unwitnessed");
}

#[test]
fn a_view_that_is_refused_as_early_binds_the_phone_to_its_history_but_not_to_its_time() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    let mut fork = world.clone();
    world.pad("ours", 3);
    fork.pad("theirs", 3);

    let mut ahead = world.clone();
    ahead.time += 365 * 24 * crate::world::HOUR;
    let early = phone.check_in_with(world.time, |request| drop_receipts(request, ahead.serve(request)));
    assert!(phone.pending().is_some(), "a time that is not believed expires nothing");
    assert_eq!(early.unwrap_err().code(), "early");

    let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
    assert_eq!(fork.refresh(&mut phone).unwrap_err().code(), "fork");
    world.check_in(&mut phone).unwrap();
    world.pass(24);
    world.collect(&mut phone);
}

/// A device that sleeps for three hours in one of the phone's pauses. Only its wall clock runs meanwhile.
struct Suspending {
    pauses_to_go: std::sync::atomic::AtomicI64,
}

impl phone::Clock for Suspending {
    fn now(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep_until(&self, _: Duration) {
        self.pauses_to_go.fetch_sub(1, Relaxed);
    }

    fn wall_time(&self) -> Duration {
        Duration::from_hours(if self.pauses_to_go.load(Relaxed) < 0 { 3 } else { 0 })
    }
}

#[test]
fn a_phone_that_is_suspended_before_it_seals_keeps_its_warnings() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    phone.record(warning(1)).unwrap();
    world.refresh(&mut phone).unwrap();
    let storage = phone.into_storage();
    // The pauses before the write are those for counting and for encoding the state.
    for pause in [0, 1] {
        let (mut world, clock) = (world.clone(), Arc::new(Suspending { pauses_to_go: i64::MAX.into() }));
        let mut phone = Phone::open(world.config().with_clock(clock.clone()), storage.clone()).unwrap();
        clock.pauses_to_go.store(pause, Relaxed);
        assert_eq!(world.refusal(&mut phone), "out-of-date");
        world.pass(3);
        assert_eq!(world.collect(&mut phone), [[(1, vec![1])]]);
    }
}

#[test]
fn an_upload_to_a_key_that_is_gone_is_given_up_once_the_log_has_lost_its_slot() {
    use protocol::{Close, Closing, GroupId, Slot, Slots, Upload};

    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.pass(12);
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    let stuck = phone.pending().unwrap().clone();
    let (key, slot) = (Upload::parse(&stuck).unwrap().header.key, Slot::at(world.time));
    world.pass(4);
    let frozen = Closing::Frozen { mark: Default::default(), uploads: 0 };

    // Returns whether the phone makes the next day's upload, though its last one is never answered.
    let goes_on = |closings: &[(i32, Closing)], is_replaced: bool| {
        let (mut world, mut phone) = (world.clone(), phone.clone());
        for (hours_later, closing) in closings {
            let slots = Slots::starting(Slot(slot.0.strict_add_signed(*hours_later)), 1);
            world.log(Entry::Close(Close { key, slots, closing: *closing }));
        }
        if is_replaced {
            let terms = protocol::KeyTerms { group: GroupId(1), ..world.key().terms };
            world.publish_key(world.quoted(terms, crate::world::BUILD));
        }
        let outcome =
            phone.check_in_with(world.time, |request| match request.path.strip_prefix("/v1/view/") {
                Some(since) => Some(world.fronts_view(since.parse().unwrap())),
                None => world.serve(request).filter(|_| request.body.as_ref() != Some(&stuck)),
            });
        assert_eq!(outcome.is_ok(), phone.pending().is_none());
        outcome.is_ok()
    };
    assert!(goes_on(&[(-1, frozen), (0, Closing::Lost), (1, Closing::Unused)], false), "its group was wiped");
    assert!(goes_on(&[(0, Closing::Unused)], false), "its key was lost beforehand");
    assert!(!goes_on(&[(0, frozen), (1, Closing::Lost)], false), "its group may still have a verdict");
    assert!(!goes_on(&[(-1, frozen), (0, frozen), (1, frozen)], true), "so may one that has left the offer");
    assert!(!goes_on(&[(-1, frozen)], true), "its slot is still open");
    assert!(!goes_on(&[(-1, Closing::Lost), (1, Closing::Unused)], false), "its slot is still open");

    let close = Entry::Close(Close { key, slots: Slots::starting(slot, 1), closing: Closing::Lost });
    let entry = bytes::Bytes::from(protocol::encode(&close));
    let mut unlogged = crate::world::edit_view(|view| {
        view.entries.push(protocol::ProvenEntry { entry: entry.clone(), ..view.offer.clone() });
    });
    let refusal = world.check_in_via(&mut phone, |request, it| unlogged(request, drop_receipts(request, it)));
    assert_eq!((refusal.unwrap_err().code(), phone.pending()), ("unanswered", Some(&stuck)));
}
