//! Runs that are stopped. A request that is held up stays so until the run has returned, so none of this goes by the clock.

use std::{cell::Cell, collections::HashMap, sync::Barrier};

use super::*;
use crate::{
    DailyWork, Outcome, Tally,
    test_app::{Servers, open},
    world::World,
};

thread_local! {
    /// This thread's run is cancelled once it has looked at its limit so many more times.
    pub static LOOKS_LEFT: Cell<Option<u32>> = const { Cell::new(None) };
}

pub(super) fn note_look(cancellation: &Cancellation) {
    if LOOKS_LEFT.replace(LOOKS_LEFT.get().and_then(|left| left.checked_sub(1))) == Some(0) {
        cancellation.cancel();
    }
}

fn run(tally: &Tally, seconds: Option<u32>, cancellation: Option<Arc<Cancellation>>) -> DailyWork {
    tally.test_make_check_in_due().unwrap();
    tally.do_daily_work(None, false, 20, seconds, cancellation)
}

/// A run that is cancelled while the first request whose path begins with `held` is under way. That request gets no answer.
fn cancelled_at(held: &'static str, tally: &Tally, servers: &Servers) -> DailyWork {
    let (cancellation, has_returned) = (Arc::new(Cancellation::new()), Arc::new(Barrier::new(2)));
    let for_gate = (cancellation.clone(), has_returned.clone());
    *servers.1.lock().unwrap() = Arc::new(move |path| {
        if path.starts_with(held) {
            for_gate.0.cancel();
            for_gate.1.wait();
        }
        !path.starts_with(held)
    });
    let work = run(tally, None, Some(cancellation));
    has_returned.wait();
    *servers.1.lock().unwrap() = Arc::new(|_| true);
    work
}

fn code(work: DailyWork) -> String {
    work.check_in.unwrap().code
}

#[test]
fn a_run_that_is_cancelled_during_any_request_returns_without_it_and_loses_nothing() {
    for held in ["/v1/view", "/v1/upload"] {
        let (_folder, tally, servers) = open(World::new([]));
        tally.record_event("links_scanned".into(), HashMap::new());
        let work = cancelled_at(held, &tally, &servers);
        assert!(
            work.seconds_until_next_run <= 60 && work.check_in.as_ref().unwrap().outcome == Outcome::Retry
        );
        assert_eq!(code(work), "stopped");

        let phone = tally.store.phone();
        let pending = phone.pending().cloned();
        assert_eq!(pending.is_some(), held == "/v1/upload");
        assert_eq!(if pending.is_some() { phone.sealed_events().count() } else { phone.events().count() }, 1);
        drop(phone);
        assert_eq!(code(run(&tally, Some(3600), None)), "saved");
        let sent = servers.0.lock().unwrap().requests.iter().find_map(|it| it.body.clone());
        assert!(pending.is_none() || sent == pending);
    }
}

#[test]
fn a_deadline_ends_a_run_whose_request_never_would() {
    let (_folder, tally, servers) = open(World::new([]));
    let held = Arc::new(Mutex::new(()));
    let (for_gate, _until_the_end) = (held.clone(), held.lock());
    *servers.1.lock().unwrap() = Arc::new(move |_| for_gate.lock().is_ok());
    let work = run(&tally, Some(1), None);
    assert!(work.seconds_until_next_run <= 60 && work.check_in.is_none_or(|it| it.code == "stopped"));
    Limit::new(Some(Duration::from_millis(10)), None).sleep(Duration::MAX);
}

#[test]
fn a_run_with_no_time_makes_no_request_even_behind_another_task() {
    let (_folder, tally, servers) = open(World::new([]));
    let work = run(&tally, Some(0), None);
    assert!(work.check_in.is_none() && (1..=30).contains(&work.seconds_until_next_run));
    let session = tally.session();
    assert!(tally.do_daily_work(None, false, 20, Some(0), None).check_in.is_none());
    drop(session);
    assert!(servers.0.lock().unwrap().requests.is_empty());
    assert_eq!(code(tally.do_daily_work(None, false, 20, None, None)), "saved");
}

#[test]
fn a_stop_during_a_models_download_leaves_the_upload_saved() {
    let mut world = World::new([]);
    world.offer.models = vec![world.log_model(1, b"weights")];
    let (_folder, tally, servers) = open(world);
    let work = cancelled_at("/v1/blobs", &tally, &servers);
    assert!(work.problem.as_ref().is_some_and(|it| it.contains(STOPPED)));
    assert_eq!(code(work), "saved");
    assert_eq!(tally.update_model(None).unwrap().version, 1);
}

/// Otherwise the flush would wait for the task, and a second task for the first, which both wait for the request.
#[test]
fn p7_a_requests_own_thread_is_known_to_be_within_the_task() {
    let (_folder, tally, servers) = open(World::new([]));
    let tally = Arc::new(tally);
    let app = Arc::downgrade(&tally);
    let (caller, (note, notes)) = (thread::current().id(), mpsc::channel());
    *servers.1.lock().unwrap() = Arc::new(move |_| {
        let app = app.upgrade().unwrap();
        app.record_event("links_scanned".into(), HashMap::new());
        // From any other thread, this would have to wait for the task's next write.
        let is_written_at_once = app.flush_within(Duration::ZERO).is_ok();
        // A run that waited for the task would look at its limit, and so be cancelled.
        let cancellation = Arc::new(Cancellation::new());
        LOOKS_LEFT.set(Some(0));
        let is_refused =
            app.do_daily_work(None, false, 20, None, Some(cancellation.clone())).problem.is_some();
        let has_not_waited = !*lock(&cancellation.is_cancelled);
        note.send([thread::current().id() != caller, is_written_at_once, is_refused, has_not_waited]).is_ok()
    });
    assert_eq!(code(run(&tally, Some(3600), None)), "saved");
    assert_eq!(Vec::from_iter(notes.try_iter()), vec![[true; 4]; servers.0.lock().unwrap().requests.len()]);
}
