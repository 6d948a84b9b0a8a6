//! The daily work of a phone that the system runs once a week.

use std::{
    sync::{Arc, Condvar, Mutex},
    time::Duration,
};

use protocol::RunLength;

use crate::{
    DailyWork,
    app::block_on,
    device::Device,
    limit::Limit,
    run::Run,
    schedule::{DAY, now, set_clock},
    test_app::{is_fetch, open},
    timetable::Timetable,
    world::World,
};

/// Runs in a row of a phone that lacks the token for the day after tomorrow, and has been run only once a week.
fn lone_runs<const N: usize>(
    spare_seconds: u64,
    gate: impl Fn(&str) -> bool + Send + Sync + 'static,
) -> [DailyWork; N] {
    // The last day but one of a run.
    set_clock(20_014 * DAY + DAY / 2);
    let (_folder, tally, servers) = open(World::with_runs_of(RunLength::DEFAULT, []).with_tokens());
    let withheld = format!("/v1/tokens/{}", now() / DAY + 2);
    *servers.1.lock().unwrap() = Arc::new(move |path| path != withheld);
    assert_eq!(tally.fetch_tokens(servers.clone()).code, "unissued");

    *servers.1.lock().unwrap() = Arc::new(gate);
    std::array::from_fn(|_| {
        let mut session = tally.session().unwrap();
        session.change_timetable(|it| *it = Timetable::new(now() - 7 * DAY, false)).unwrap();
        session.issuer = Some(servers.clone());
        let run = Run { always_update_model: false, spare: Duration::from_secs(spare_seconds) };
        let work = block_on(run.on(&session));
        assert!(work.problem.as_ref().is_none_or(|it| !it.contains("folder")), "{:?}", work.problem);
        work
    })
}

fn lone_run(spare_seconds: u64, gate: impl Fn(&str) -> bool + Send + Sync + 'static) -> DailyWork {
    let [work] = lone_runs(spare_seconds, gate);
    work
}

fn codes(work: DailyWork) -> [String; 2] {
    [work.check_in, work.tokens].map(|it| it.map(|it| it.code).unwrap_or_default())
}

#[test]
fn the_days_only_run_checks_in_whatever_the_issuer_says() {
    assert_eq!(codes(lone_run(1, |_| true)), ["saved", "stocked"]);
    assert_eq!(codes(lone_run(1, |path| !is_fetch(path))), ["saved", "unissued"]);
    assert_eq!(codes(lone_run(1, is_fetch)), ["unreachable", "stocked"]);
}

#[test]
fn an_upload_never_goes_out_in_two_shared_runs() {
    let runs = lone_runs(1, |path| !is_fetch(path) && path != "/v1/upload");
    assert_eq!(runs.map(codes), [["unanswered", "unissued"], ["unanswered", ""]]);
}

#[test]
fn runs_are_shared_again_once_the_upload_has_its_receipt() {
    let uploads = Mutex::new(0..);
    let runs = lone_runs(1, move |path| {
        !is_fetch(path) && (path != "/v1/upload" || uploads.lock().unwrap().next() > Some(0))
    });
    assert_eq!(runs.map(|work| work.tokens.is_some()), [true, false, true]);
}

#[test]
fn a62_neither_server_can_move_the_others_request_in_a_shared_run() {
    for (held, awaited) in [("/v1/tokens", "/v1/upload"), ("/v1/view", "/v1/tokens")] {
        let (has_come, changed) = (Mutex::new(false), Condvar::new());
        let work = lone_run(1, move |path| {
            let mut has_come = has_come.lock().unwrap();
            *has_come |= path.starts_with(awaited);
            changed.notify_all();
            let must_wait = |has_come: &mut bool| path.starts_with(held) && !*has_come;
            !changed.wait_timeout_while(has_come, Duration::from_mins(1), must_wait).unwrap().1.timed_out()
        });
        assert_eq!(codes(work), ["saved", "stocked"], "{awaited} waited for {held}");
    }
}

#[test]
fn the_days_last_run_spends_its_spare_time_on_getting_a_verdict() {
    let uploads = Mutex::new(0..);
    let work = lone_run(20, move |path| path != "/v1/upload" || uploads.lock().unwrap().next() > Some(0));
    assert_eq!(codes(work)[0], "saved");
}

#[test]
fn a_fetch_leaves_in_time_for_the_deadline_and_is_spread_over_what_that_allows() {
    let latest = |spare, deadline: Option<u64>| {
        let (spare, limit) =
            (Duration::from_secs(spare), &Limit::new(deadline.map(Duration::from_secs), None));
        (0..1000).map(|_| super::draw_delay(spare, limit.time_left())).max().unwrap().as_secs_f64()
    };
    for (spare, deadline, most) in [(20, 24, 18.0), (300, 30, 24.0), (20, 4, 1.0), (20, 0, 0.0)] {
        assert!(latest(spare, Some(deadline)) <= most, "{spare} spare seconds of {deadline}");
    }
    for (spare, deadline, most) in
        [(300, None, 300.0), (300, Some(9000), 300.0), (90_000, Some(9006), 9000.0)]
    {
        assert!(
            (0.9 * most..=most).contains(&latest(spare, deadline)),
            "{spare} spare seconds of {deadline:?}"
        );
    }
}
