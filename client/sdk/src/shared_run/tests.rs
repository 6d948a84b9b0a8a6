//! The daily work of a phone that the system runs once a day.

use std::{
    sync::{Arc, Condvar, Mutex},
    time::Duration,
};

use phone::{Destination, Schema};
use protocol::Slot;
use tempfile::TempDir;

use crate::{
    DailyWork, Deployment, Https, HttpsError, Request, Response, Tally,
    daily_work::Run,
    recording::tests::deployment_texts,
    schedule::{DAY, now},
    timetable::Timetable,
    vault_in_folder,
    world::{HOUR, World},
};

/// Both servers. Its function sees each request first, and says whether to answer it.
struct Servers(Mutex<World>, Mutex<Arc<Gate>>);
type Gate = dyn Fn(&str) -> bool + Send + Sync;

impl Https for Servers {
    fn send(&self, request: Request) -> Result<Response, HttpsError> {
        let gate = self.1.lock().unwrap().clone();
        let to = if is_fetch(&request.path) { Destination::Issuer } else { Destination::Front };
        let request =
            phone::Request { to, body: request.body.map(Into::into), ..phone::Request::get(request.path, 0) };
        let body = gate(&request.path).then(|| self.0.lock().unwrap().serve(&request)).flatten();
        Ok(Response { status: if body.is_some() { 200 } else { 503 }, body: body.unwrap_or_default().into() })
    }
}

fn is_fetch(path: &str) -> bool {
    path.starts_with("/v1/tokens")
}

/// One run of a phone that lacks the token for the day after tomorrow, and has been run only once a day.
fn lone_run(spare_seconds: u64, gate: impl Fn(&str) -> bool + Send + Sync + 'static) -> DailyWork {
    let mut world = World::new([]).with_tokens();
    world.pass((now() - world.time) / HOUR);
    let mut deployment = Deployment::new(deployment_texts().clone()).unwrap();
    deployment.config = world.config();
    let withheld = format!("/v1/tokens/{}", Slot::at(world.time).day().0 + 2);
    let servers = Arc::new(Servers(world.into(), Mutex::new(Arc::new(move |path| path != withheld))));
    let parent = TempDir::new().unwrap();
    let [folder, vault] = ["tally", "vault"].map(|name| parent.path().join(name).display().to_string());
    let (schema, vault) = (Schema::EXAMPLE.into(), Some(vault_in_folder(vault)));
    let tally = Tally::new(folder, deployment.into(), schema, servers.clone(), false, vault).unwrap();
    tally.opt_in().unwrap();
    assert_eq!(tally.fetch_tokens(servers.clone()).code, "unissued");
    tally.save_timetable(Timetable::new(now() - 2 * DAY).woken(now() - DAY)).unwrap();

    *servers.1.lock().unwrap() = Arc::new(gate);
    let (mut work, spare) = (DailyWork::default(), Duration::from_secs(spare_seconds));
    tally
        .do_due_tasks(Run { issuer: Some(&*servers), always_update_model: false, spare }, &mut work)
        .unwrap();
    work
}

fn codes(work: DailyWork) -> [String; 2] {
    [work.check_in, work.tokens].map(|it| it.map(|it| it.code).unwrap_or_default())
}

#[test]
fn s10_the_days_only_run_checks_in_whatever_the_issuer_says() {
    assert_eq!(codes(lone_run(1, |_| true)), ["saved", "stocked"]);
    assert_eq!(codes(lone_run(1, |path| !is_fetch(path))), ["saved", "unissued"]);
    assert_eq!(codes(lone_run(1, is_fetch)), ["unreachable", "stocked"]);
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
