//! Recording against a disk that hangs, fails and loses power.

use std::{
    fs, mem,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock, Weak, atomic::AtomicUsize},
    thread,
    time::{Duration, Instant},
};

use ::deployment::{Options, Shape, Topology, init};
use phone::Schema;
use power_cut::{Disk, Survivors, Syncs};
use tempfile::TempDir;

use super::*;
use crate::{Deployment, Https, HttpsError, Request, Response, deployment_files, queue::MAX_QUEUED};

const SCANS: &str = "links_scanned";
/// What [`scores`] gives for a warning that has none.
const NO_SCORE: i64 = -1;

/// Calls a function for each request, and never answers.
struct Unreachable(Box<dyn Fn() + Send + Sync>);

impl Https for Unreachable {
    fn send(&self, _: Request) -> Result<Response, HttpsError> {
        self.0();
        Err(HttpsError::NoResponse { why: "no route".into() })
    }
}

struct Handset {
    parent: TempDir,
    disk: Disk,
}

impl Handset {
    fn new() -> Self {
        let parent = TempDir::new().unwrap();
        Self { disk: Disk::holding(&parent.path().join("tally")).unwrap(), parent }
    }

    fn folder(&self) -> PathBuf {
        self.parent.path().join("tally")
    }

    /// The writer inherits the disk from the thread that opens the folder. The user of a new phone opts in.
    fn open_with(&self, on_request: impl Fn() + Send + Sync + 'static) -> Tally {
        let is_new = !self.folder().join("state").exists();
        let tally = self.open_unasked(on_request);
        if is_new {
            self.run(|| tally.opt_in()).unwrap();
        }
        tally
    }

    fn open_unasked(&self, on_request: impl Fn() + Send + Sync + 'static) -> Tally {
        let (folder, https) =
            (self.folder().display().to_string(), Arc::new(Unreachable(Box::new(on_request))));
        let vault = Some(crate::vault_in_folder(format!("{folder}-vault")));
        let mut tally = self
            .run(|| Tally::new(folder, deployment(), Schema::EXAMPLE.into(), https, false, vault))
            .unwrap();
        // So that the number of a task's writes does not depend on the machine's speed.
        tally.flush_interval = Duration::from_hours(1);
        tally
    }

    fn open(&self) -> Tally {
        self.open_with(|| ())
    }

    fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.disk.run(work).unwrap()
    }

    /// The scores of the warnings that a power cut would leave. Nothing that `tally` writes as it closes is synced.
    fn cut_power(&self, tally: Tally) -> Vec<i64> {
        self.disk.set_syncs(Syncs::Fail);
        drop(tally);
        self.disk.lose_unsynced(Survivors::Nothing).unwrap();
        scores(&self.open())
    }
}

fn deployment() -> Arc<Deployment> {
    Arc::new(Deployment::new(deployment_texts().clone()).unwrap())
}

pub fn deployment_texts() -> &'static HashMap<String, String> {
    static MADE: OnceLock<HashMap<String, String>> = OnceLock::new();
    let make = || {
        let folder = TempDir::new().unwrap();
        let made = init(
            &Topology::local(Shape::default(), "127.0.0.1"),
            folder.path().join("made"),
            Options::default(),
        );
        let public = made.unwrap().path().join("public");
        let read = |name: String| (name.clone(), fs::read_to_string(public.join(name)).unwrap());
        deployment_files().into_iter().map(read).collect()
    };
    MADE.get_or_init(make)
}

fn columns(text: &str) -> HashMap<String, Value> {
    let column = |pair: &str| {
        let (column, text) = pair.split_once('=').unwrap();
        (
            column.into(),
            text.parse().map_or(Value::Name { name: text.into() }, |integer| Value::Integer { integer }),
        )
    };
    text.split_whitespace().map(column).collect()
}

fn describe(tally: &Tally, region: &str) {
    tally.describe(columns(&format!(
        "model_version=2 app_version=6 platform=ios language=pt region={region}"
    )));
}

fn warn(tally: &Tally, score: i64) -> u64 {
    tally.record_warning(columns(&format!(
        "link_category=download sender=group score={score} link_domain=a.b.example"
    )))
}

fn scores(tally: &Tally) -> Vec<i64> {
    let score = |row: Row| match row.columns.get("score") {
        Some(Value::Integer { integer }) => *integer,
        Some(other) => panic!("{other:?}"),
        None => NO_SCORE,
    };
    tally.test_rows(WARNINGS.into()).unwrap().into_iter().map(score).collect()
}

fn errors(tally: &Tally) -> Vec<(RecordingErrorKind, u64)> {
    tally.recording_errors().iter().map(|error| (error.kind, error.count)).collect()
}

fn contents(folder: &Path) -> Vec<Option<Vec<u8>>> {
    let mut files: Vec<_> =
        fs::read_dir(folder).unwrap().map(|file| fs::read(file.unwrap().path()).ok()).collect();
    files.sort();
    files
}

#[track_caller]
pub fn wait_until(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn recording_returns_while_the_disk_hangs_and_counts_what_it_has_no_room_for() {
    let handset = Handset::new();
    let tally = Arc::new(handset.open());
    handset.disk.set_syncs(Syncs::Hang);
    describe(&tally, "PT");
    wait_until(|| tally.store.with_queue(|queue| queue.is_empty()));

    let app = tally.clone();
    let flood = move || (0..MAX_QUEUED).for_each(|_| app.record_action(warn(&app, 7), Action::Blocked));
    let flooding = thread::spawn(move || handset.run(flood));
    wait_until(|| flooding.is_finished());
    assert_eq!(errors(&tally), [(RecordingErrorKind::QueueFull, MAX_QUEUED as u64)]);
    describe(&tally, "BR");
    assert!(tally.store.with_queue(|queue| matches!(queue.take().pop(), Some(Change::Describe(_)))));
    // Closing would wait for the disk.
    mem::forget(tally);
}

#[test]
fn rows_reach_the_disk_unasked_and_in_order() {
    let handset = Handset::new();
    let tally = handset.open();
    describe(&tally, "PT");
    let first = warn(&tally, 5);
    describe(&tally, "BR");
    warn(&tally, 6);
    tally.record_action(first, Action::Trusted);
    tally.record_action(first, Action::Reported);
    wait_until(|| tally.store.with_queue(|queue| queue.is_empty()));
    // The writer holds the phone until its write has ended.
    drop(tally.store.phone());
    assert_eq!(handset.cut_power(tally), [5, 6]);

    let rows = handset.open().test_rows(WARNINGS.into()).unwrap();
    assert_eq!(rows[0].columns["region"], Value::Name { name: "PT".into() });
    assert_eq!(rows[1].columns["region"], Value::Name { name: "BR".into() });
    assert_eq!((rows[0].action, rows[1].action), (Some(Action::Reported), None));
}

#[test]
fn what_many_threads_recorded_before_a_flush_survives_a_power_cut() {
    let handset = Handset::new();
    let tally = handset.open();
    describe(&tally, "PT");
    let record = |score| {
        (0..200).for_each(|_| _ = warn(&tally, score));
        handset.run(|| tally.flush()).unwrap();
    };
    thread::scope(|scope| (5..=9).for_each(|score| drop(scope.spawn(move || record(score)))));
    let mut kept = handset.cut_power(tally);
    kept.sort_unstable();
    assert_eq!(kept, (5..=9).flat_map(|score| [score; 200]).collect::<Vec<_>>());
}

#[test]
fn rows_outlast_a_failing_disk_and_are_then_written_once() {
    let handset = Handset::new();
    let tally = handset.open();
    handset.disk.set_syncs(Syncs::Fail);
    describe(&tally, "PT");
    for score in 5..=7 {
        warn(&tally, score);
        assert!(matches!(handset.run(|| tally.flush()), Err(TallyError::Storage(_))));
    }
    assert!(matches!(errors(&tally)[..], [(RecordingErrorKind::WriteFailed, 3..)]));
    handset.disk.set_syncs(Syncs::Work);
    handset.run(|| tally.flush()).unwrap();
    assert_eq!(handset.cut_power(tally), [5, 6, 7]);
}

#[test]
fn equal_rows_beyond_the_limit_are_all_kept_and_different_ones_are_counted_as_they_are_dropped() {
    let handset = Handset::new();
    let tally = handset.open();
    describe(&tally, "PT");
    (0..1500).for_each(|row| _ = warn(&tally, 5 + row % 5));
    drop(tally);
    let tally = handset.open();
    assert_eq!(scores(&tally).len(), 1500);

    tally.name_domains(true).unwrap();
    for row in 0..1200 {
        tally.record_warning(columns(&format!(
            "link_category=download sender=group score=9 link_domain={row}.example"
        )));
    }
    tally.flush().unwrap();
    let kept = tally.store.phone().events().count() as u64;
    assert_eq!((kept, errors(&tally)), (1000, vec![(RecordingErrorKind::StoreFull, 1700)]));
}

#[test]
fn closing_writes_what_is_left() {
    let handset = Handset::new();
    let tally = handset.open();
    mem::forget(tally.store.pause_writer());
    describe(&tally, "PT");
    warn(&tally, 8);
    drop(tally);
    assert_eq!(scores(&handset.open()), [8]);
}

#[test]
fn an_opt_out_erases_rows_that_were_not_written_yet_and_their_errors() {
    let handset = Handset::new();
    let tally = handset.open();
    let pause = tally.store.pause_writer();
    describe(&tally, "PT");
    warn(&tally, 5);
    warn(&tally, 99);
    handset.run(|| tally.opt_out()).unwrap();
    describe(&tally, "PT");
    warn(&tally, 6);
    warn(&tally, 99);
    handset.run(|| tally.opt_in()).unwrap();
    assert!(tally.test_description().unwrap().is_empty());
    describe(&tally, "PT");
    warn(&tally, 7);
    drop(pause);
    assert_eq!(scores(&tally), [7]);
}

#[test]
fn a_domain_is_kept_only_if_the_user_had_agreed_when_it_was_recorded() {
    let handset = Handset::new();
    let tally = handset.open();
    let _pause = tally.store.pause_writer();
    let have_domains = || {
        let rows = tally.test_rows(WARNINGS.into()).unwrap();
        rows.iter().map(|row| row.columns.contains_key("link_domain")).collect::<Vec<_>>()
    };
    describe(&tally, "PT");
    warn(&tally, 5);
    tally.name_domains(true).unwrap();
    warn(&tally, 6);
    assert_eq!(have_domains(), [false, true]);
    warn(&tally, 7);
    tally.name_domains(false).unwrap();
    tally.name_domains(true).unwrap();
    assert_eq!(have_domains(), [false; 3]);
}

#[test]
fn a_refused_row_is_counted_and_fails_the_apps_test() {
    let handset = Handset::new();
    let tally = handset.open();
    describe(&tally, "PT");
    warn(&tally, 4);
    warn(&tally, 10);
    warn(&tally, 5);
    assert_eq!(errors(&tally), [(RecordingErrorKind::Refused, 2)]);
    let complaint = tally.test_rows(SCANS.into()).err().unwrap().to_string();
    assert_eq!(complaint, "a row of warnings was refused: score must be an integer from 5 to 9");
    (0..500).for_each(|number| tally.record_event(format!("table_{number}"), HashMap::new()));
    assert!(errors(&tally).len() < 200 && errors(&tally).iter().map(|(_, count)| count).sum::<u64>() == 502);
    drop(tally);
    assert_eq!(scores(&handset.open()), [4, 10, 5]);
}

#[test]
fn p7_a_check_in_first_writes_what_was_recorded_and_then_nothing_until_it_ends() {
    let handset = Handset::new();
    let (app, seen) = (Arc::new(OnceLock::<Weak<Tally>>::new()), Arc::new(Mutex::new(Vec::new())));
    let (folder, app_in_request, seen_in_request) = (handset.folder(), app.clone(), seen.clone());
    let tally = Arc::new(handset.open_with(move || {
        let (tally, before) = (app_in_request.get().unwrap().upgrade().unwrap(), contents(&folder));
        warn(&tally, 6);
        // Only a writer that was not paused would use this time.
        thread::sleep(Duration::from_millis(500));
        seen_in_request
            .lock()
            .unwrap()
            .push((tally.store.phone().events().count(), contents(&folder) == before));
    }));
    app.set(Arc::downgrade(&tally)).unwrap();

    let pause = tally.store.pause_writer();
    describe(&tally, "PT");
    warn(&tally, 5);
    tally.check_in();
    drop(pause);
    wait_until(|| tally.store.phone().events().count() == 2);
    assert_eq!(tally.check_in().detail, "the front did not answer (no route)");
    assert_eq!(*seen.lock().unwrap(), [(1, true), (2, true)]);
    wait_until(|| tally.store.phone().events().count() == 3);
}

/// A stall holds up whoever waits for the disk, so every phone must wait for it as often.
#[test]
fn p7_a_check_in_makes_the_same_writes_however_many_warnings_wait_for_the_disk() {
    let [none, one, many] = [0, 1, 500].map(|warnings| {
        let handset = Handset::new();
        let tally = handset.open();
        describe(&tally, "PT");
        handset.run(|| tally.flush()).unwrap();
        mem::forget(tally.store.pause_writer());
        (0..warnings).for_each(|_| _ = warn(&tally, 5));
        let before = handset.disk.syncs_asked();
        handset.run(|| tally.check_in());
        let syncs = handset.disk.syncs_asked() - before;
        let mut sizes: Vec<_> = contents(&handset.folder()).iter().flatten().map(Vec::len).collect();
        sizes.sort_unstable();
        assert_eq!(handset.cut_power(tally).len(), warnings);
        (syncs, sizes)
    });
    assert_eq!([&one, &many], [&none; 2]);
}

#[test]
fn p7_a_flush_in_the_middle_of_a_check_in_writes_only_once_that_has_ended() {
    let handset = Handset::new();
    let tally = handset.open();
    describe(&tally, "PT");
    handset.run(|| tally.flush()).unwrap();
    thread::scope(|threads| {
        let session = tally.session().unwrap();
        let before = handset.disk.syncs_asked();
        handset.run(|| tally.flush()).expect("with nothing to write, it returns at once");
        warn(&tally, 5);
        let flushing = threads.spawn(|| handset.run(|| tally.flush()));
        // Only a flush that did not wait would use this time.
        thread::sleep(Duration::from_millis(500));
        assert_eq!((handset.disk.syncs_asked(), flushing.is_finished()), (before, false));
        drop(session);
        flushing.join().unwrap().unwrap();
    });
    assert_eq!(handset.cut_power(tally), [5]);
}

/// Checks in, and calls `during` from within `Https.send`. Returns how many syncs that made, and the warnings that outlast a power cut.
fn check_in_with(during: impl Fn(&Tally) + Send + Sync + 'static) -> (usize, Vec<i64>) {
    let (handset, app) = (Handset::new(), Arc::new(OnceLock::<Weak<Tally>>::new()));
    let app_in_request = app.clone();
    let tally =
        Arc::new(handset.open_with(move || during(&app_in_request.get().unwrap().upgrade().unwrap())));
    app.set(Arc::downgrade(&tally)).unwrap();
    describe(&tally, "PT");
    handset.run(|| tally.flush()).unwrap();
    let checking_in = thread::spawn(move || {
        // Only the check-in may write.
        mem::forget(tally.store.pause_writer());
        let before = handset.disk.syncs_asked();
        handset.run(|| tally.check_in());
        (handset.disk.syncs_asked() - before, handset.cut_power(Arc::into_inner(tally).unwrap()))
    });
    wait_until(|| checking_in.is_finished());
    checking_in.join().unwrap()
}

#[test]
fn p7_a_flush_from_within_a_request_returns_and_makes_the_same_writes_with_a_warning_as_without() {
    let (syncs, _) = check_in_with(|tally| tally.flush().unwrap());
    let warned = check_in_with(|tally| {
        warn(tally, 5);
        tally.flush().unwrap();
    });
    assert_eq!(warned, (syncs, vec![5]));
}

#[test]
fn a_flush_for_which_a_request_waits_on_another_thread_gives_up_and_writes_nothing() {
    let ended = check_in_with(|tally| {
        warn(tally, 5);
        let flush = || tally.flush_within(Duration::from_millis(50));
        let flushed = thread::scope(|threads| threads.spawn(flush).join().unwrap());
        assert!(matches!(flushed, Err(TallyError::Storage(_))));
        assert!(!tally.store.with_queue(|queue| queue.is_empty()), "the row must wait for the writer");
    });
    assert_eq!(ended, check_in_with(|_| ()));
}

#[test]
#[cfg(target_os = "linux")]
fn rows_that_pile_up_on_a_full_disk_still_go_into_the_change_log_in_order() {
    let handset = Handset::new();
    let tally = handset.open();
    describe(&tally, "PT");
    handset.run(|| tally.flush()).unwrap();
    // The next try at a new state file finds no room, and then removes this link.
    let fill_disk = || std::os::unix::fs::symlink("/dev/full", handset.folder().join("state.new")).ok();
    // Far more rows than fit in one block wait for a task to end.
    let pile_up =
        || (0..100).map(|row| 5 + row % 5).inspect(|score| _ = warn(&tally, *score)).collect::<Vec<_>>();
    let pause = tally.store.pause_writer();
    let mut recorded = pile_up();
    while !tally.store.with_queue(|queue| queue.is_empty()) {
        fill_disk();
        handset
            .run(|| tally.store.flush_some(&mut tally.store.phone()))
            .expect("the change log needs no room");
    }
    recorded.extend(pile_up());
    fill_disk();
    drop(pause);
    handset.run(|| tally.flush()).unwrap();
    assert_eq!(handset.cut_power(tally), recorded);
}

#[test]
fn p7_a_warning_that_cannot_be_written_does_not_change_a_check_in() {
    let handset = Handset::new();
    let tally = handset.open();
    handset.disk.set_syncs(Syncs::Fail);
    let quiet = handset.run(|| tally.check_in());
    describe(&tally, "PT");
    warn(&tally, 5);
    assert_eq!(handset.run(|| tally.check_in()).detail, quiet.detail);
}

#[test]
fn a_phone_that_has_opted_out_opens_without_writing() {
    let handset = Handset::new();
    let tally = handset.open();
    handset.run(|| tally.opt_out()).unwrap();
    drop(tally);
    handset.disk.set_syncs(Syncs::Fail);
    assert!(handset.open().is_opted_out());
}

#[test]
fn a_phone_records_nothing_and_makes_no_request_until_it_opts_in_nor_after_it_opts_out() {
    let (handset, requests) = (Handset::new(), Arc::new(AtomicUsize::new(0)));
    let counted = requests.clone();
    let tally = handset.open_unasked(move || _ = counted.fetch_add(1, Relaxed));
    let issuer = || Arc::new(Unreachable(Box::new(|| panic!("the issuer was called"))));
    let daily_requests = |always_update_model| {
        tally.test_make_check_in_due().unwrap();
        tally.do_daily_work(Some(issuer()), always_update_model, 0, None, None);
        requests.swap(0, Relaxed)
    };
    let assert_is_silent = || {
        describe(&tally, "PT");
        warn(&tally, 5);
        assert!(tally.is_opted_out() && scores(&tally).is_empty());
        assert_eq!([tally.check_in().code, tally.fetch_tokens(issuer()).code], ["opted-out"; 2]);
        assert_eq!([daily_requests(false), daily_requests(true)], [0, 1]);
    };
    assert_is_silent();
    tally.opt_in().unwrap();
    assert_eq!(daily_requests(false), 1);
    tally.opt_out().unwrap();
    assert_is_silent();
}

#[test]
fn a_history_or_a_timetable_that_cannot_be_read_is_begun_anew() {
    let handset = Handset::new();
    let tally = handset.open();
    for name in ["history", "timetable"] {
        // A link to itself, which no read can follow.
        std::os::unix::fs::symlink(name, handset.folder().join(name)).unwrap();
    }
    assert_eq!(tally.do_daily_work(None, false, 0, None, None).problem, None);
    let sent = phone::Disclosure { slot: protocol::Slot(1), readers: Vec::new(), answers: Vec::new() };
    crate::history::add(&tally.folder, &sent.padded(0)).unwrap();
    assert_eq!(tally.history().unwrap().len(), 1);
}

#[test]
fn a_refused_description_does_not_leave_later_rows_with_the_old_one() {
    let handset = Handset::new();
    let tally = handset.open();
    describe(&tally, "PT");
    tally.describe(columns("model_version=new app_version=6 platform=ios language=pt region=BR"));
    warn(&tally, 5);
    drop(tally);
    let tally = handset.open();
    assert_eq!(scores(&tally), [5]);
    assert!(
        tally
            .test_rows(WARNINGS.into())
            .unwrap()
            .iter()
            .all(|row| !row.columns.contains_key("model_version"))
    );
    assert_eq!(
        tally.test_description().unwrap(),
        columns("app_version=6 platform=ios language=pt region=BR")
    );
}

/// Such a phone still checks in, so without its rows it would pass for one that saw nothing.
#[test]
fn a_phone_that_the_schema_cannot_describe_keeps_its_rows_without_the_unknown_columns() {
    let handset = Handset::new();
    let tally = handset.open();
    warn(&tally, 5);
    tally.describe(columns("model_version=new app_version=6 platform=ios language=pt region=BR"));
    warn(&tally, 6);
    tally.record_warning(columns("model_version=new link_category=download sender=group score=7"));
    // The row's own column is wrong.
    tally.record_warning(columns("link_category=download sender=group score=high"));
    // This one must not be given the description's version.
    describe(&tally, "PT");
    tally.record_warning(columns("model_version=new link_category=download sender=group score=8"));
    assert_eq!(errors(&tally).iter().map(|it| it.1).sum::<u64>(), 6);
    drop(tally);

    let tally = handset.open();
    assert_eq!(scores(&tally), [5, 6, 7, NO_SCORE, 8]);
    let rows = tally.test_rows(WARNINGS.into()).unwrap();
    assert!(rows.iter().all(|row| !row.columns.contains_key("model_version")));
    assert_eq!(rows[2].columns["region"], Value::Name { name: "BR".into() });
}

/// A newer model may give a value that an old app's schema lacks. A plain count has no caveat, so it must have the row.
#[test]
fn a_row_is_kept_without_the_columns_that_the_schema_does_not_allow() {
    let handset = Handset::new();
    let tally = handset.open();
    describe(&tally, "PT");
    let phone = "app_version=6 platform=ios language=pt region=PT link_category=download";
    let cases = [
        ("sender=group score=10", "model_version=2 sender=group score=10"),
        ("sender=robot score=7", "model_version=2 score=7"),
        ("sender=group", "model_version=2 sender=group"),
        ("sender=group score=7 colour=red action=blocked", "model_version=2 sender=group score=7"),
        // It must not be given the description's version.
        ("sender=group score=7 model_version=new", "sender=group score=7"),
    ];
    let record = |given| tally.record_warning(columns(&format!("link_category=download {given}")));
    tally.record_action(cases.map(|(given, _)| record(given))[0], Action::Trusted);
    assert_eq!(errors(&tally), [(RecordingErrorKind::Refused, 1); 5]);
    drop(tally);

    let rows = handset.open().test_rows(WARNINGS.into()).unwrap();
    assert_eq!(rows.len(), cases.len(), "a count of warnings would be short");
    for (row, (given, kept)) in rows.iter().zip(cases) {
        assert_eq!(row.columns, columns(&format!("{phone} {kept}")), "{given}");
    }
    assert_eq!((rows[0].action, rows[3].action), (Some(Action::Trusted), None));
}

#[test]
fn a_session_that_has_lasted_too_long_makes_no_more_requests() {
    let handset = Handset::new();
    let tally = handset.open();
    let session = tally.session().unwrap();
    session.use_up_patience();
    let ended = crate::app::block_on(crate::tasks::check_in(&session, std::time::Duration::ZERO));
    assert_eq!(ended.detail, "the front did not answer (the server is too slow)");
}

/// The fetch stalls at its first request, as it would at the issuer's.
#[test]
fn a_check_in_does_not_wait_for_a_fetch_of_tokens() {
    let ((report, stalled), (release, released)) =
        (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
    let (handset, released) = (Handset::new(), Mutex::new(released));
    let tally = handset.open_with(move || {
        _ = report.send(());
        _ = released.lock().unwrap().recv_timeout(Duration::from_secs(20));
    });
    thread::scope(|threads| {
        threads.spawn(|| tally.fetch_tokens(Arc::new(Unreachable(Box::new(|| ())))));
        stalled.recv().unwrap();
        let check_in = tally.check_in();
        drop(release);
        assert!(check_in.outcome == crate::Outcome::Retry && check_in.code == "busy", "{}", check_in.code);
    });
}

#[test]
fn p7_every_task_begins_with_the_wait_that_allows_for_a_slow_disk() {
    let handset = Handset::new();
    let tally = handset.open();
    let _pause = tally.store.pause_writer();
    describe(&tally, "PT");
    warn(&tally, 5);
    assert!(tally.update_model(None).is_err());
    assert_eq!(tally.store.phone().events().count(), 1, "that wait writes what was recorded");
}

#[test]
fn a_check_in_does_not_wait_for_a_row_that_is_being_checked() {
    let handset = Handset::new();
    let tally = Arc::new(handset.open());
    let app = tally.clone();
    tally.enqueue(|_| {
        let checking_in = thread::spawn(move || app.check_in().code);
        wait_until(|| checking_in.is_finished());
        assert_eq!(checking_in.join().unwrap(), "unreachable");
        Checked { change: Some(Change::Describe(Columns::default())), refusal: None }
    });
}

#[test]
fn a_task_that_is_begun_within_a_request_says_busy() {
    check_in_with(|tally| {
        let issuer = Arc::new(Unreachable(Box::new(|| ())));
        assert_eq!([tally.check_in().code, tally.fetch_tokens(issuer).code], ["busy"; 2]);
        assert!(
            tally.do_daily_work(None, false, 0, None, None).problem.is_some()
                && tally.update_model(None).is_err()
        );
    });
}

#[test]
fn a_row_can_be_flushed_while_a_server_is_slow() {
    let (handset, gate) = (Handset::new(), Arc::new(Mutex::new(())));
    let (in_request, held, requests) = (gate.clone(), gate.lock().unwrap(), Arc::new(AtomicUsize::new(0)));
    let counted = requests.clone();
    let mut tally = handset.open_with(move || {
        counted.fetch_add(1, Relaxed);
        drop(in_request.lock());
    });
    tally.flush_interval = Duration::from_millis(100);
    thread::scope(|threads| {
        let _held = held;
        threads.spawn(|| handset.run(|| tally.check_in()));
        wait_until(|| requests.load(Relaxed) > 0);
        describe(&tally, "PT");
        warn(&tally, 5);
        tally.flush_within(Duration::from_mins(2)).unwrap();
        assert_eq!(tally.store.phone().events().count(), 1);
    });
}

#[test]
fn a_description_that_changes_nothing_is_not_written() {
    let handset = Handset::new();
    describe(&handset.open(), "PT");
    let tally = handset.open();
    let _pause = tally.store.pause_writer();
    describe(&tally, "PT");
    assert!(tally.store.with_queue(|queue| queue.is_empty()));
}

#[test]
fn turning_domains_off_is_not_lost_while_they_are_being_turned_on() {
    let handset = Handset::new();
    let tally = handset.open();
    thread::scope(|threads| {
        let (_phone, before) = (tally.store.phone(), handset.disk.syncs_asked());
        threads.spawn(|| handset.run(|| tally.name_domains(true)).unwrap());
        wait_until(|| handset.disk.syncs_asked() > before);
        let has_withdrawn = tally.withdrawals.watch();
        let turning_off = threads.spawn(|| tally.name_domains(false).unwrap());
        wait_until(|| has_withdrawn() || turning_off.is_finished());
    });
    assert!(!tally.names_domains());
}
