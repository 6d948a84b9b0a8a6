//! Weeks of an app's life, through the SDK's own calls, against servers in memory.

mod downloads;
mod mishaps;
mod rows;
mod runs;
mod stops;
mod work_queue;

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    path::PathBuf,
    sync::{Arc, Mutex},
};

use phone::{CHECK_INS, Config, Destination, Expr, Limits, Question, WARNINGS, coverage::day_column};
use protocol::{Counter, Job, RunLength, Slots};
use tempfile::TempDir;

use crate::{
    Cancellation, DailyWork, Deployment, Https, HttpsError, Request, Response, Tally, Value,
    recording::tests::deployment_texts,
    schedule::{DAY, LONGEST_RETRY, set_clock},
    store::lock,
    test_app::is_fetch,
    vault_in_folder,
    world::{FIRST_DAY, HOUR, World, job},
};

const START: u64 = FIRST_DAY.0 as u64 * DAY + 10 * HOUR;
const SCHEMA: &str = r#"column = [
    { name = "n", of = "phone", from = 0, to = 99 },
    { name = "link", of = "warnings", domains = true, optional = true },
    { name = "action", of = "warnings", values = ["none", "trusted", "blocked", "reported"] },
]"#;

/// What befalls a request.
#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    NoConnection,
    LostRequest,
    LostResponse,
    KilledBefore,
    KilledAfter,
    StoppedBefore,
    StoppedAfter,
}

type Network = Box<dyn FnMut(&str) -> Option<Mishap> + Send>;

struct Servers {
    world: World,
    network: Network,
    /// The time and the path of each request that arrived.
    seen: Vec<(u64, String)>,
    /// Those of earlier releases send every file whole.
    serves_ranges: bool,
    /// Of the latest run, if the system can stop runs.
    cancellation: Option<Arc<Cancellation>>,
}

impl Https for Mutex<Servers> {
    fn send(&self, Request { path, body, range, .. }: Request) -> Result<Response, HttpsError> {
        let Servers { world, network, seen, serves_ranges, cancellation } = &mut *lock(self);
        let (mishap, why) = (network(&path), String::new());
        let mut answer = None;
        if matches!(mishap, None | Some(Mishap::LostResponse | Mishap::KilledAfter | Mishap::StoppedAfter)) {
            seen.push((world.time, path.clone()));
            let to = if is_fetch(&path) { Destination::Issuer } else { Destination::Front };
            answer = world.serve(&phone::Request {
                to,
                body: body.map(Into::into),
                ..phone::Request::get(path, 0)
            });
        }
        match (mishap, answer) {
            (None, Some(file)) if *serves_ranges && range.is_some() => {
                Ok(downloads::part_of(&file, &range.unwrap()))
            }
            (Some(Mishap::StoppedBefore | Mishap::StoppedAfter), _) => {
                cancellation.as_ref().unwrap().cancel();
                Err(HttpsError::NoResponse { why })
            }
            (None, Some(body)) => Ok(Response {
                status: if hint::Conflict::parse(&body).is_some() { 409 } else { 200 },
                body: body.into(),
            }),
            (Some(Mishap::NoConnection), _) => Err(HttpsError::NotSent { why }),
            (Some(Mishap::KilledBefore | Mishap::KilledAfter), _) => {
                resume_unwind(Box::new(Mishap::KilledBefore))
            }
            _ => Err(HttpsError::NoResponse { why }),
        }
    }
}

/// One account on one device. The first job counts its warnings, and the second the days that its uploads cover.
struct Life {
    device: TempDir,
    servers: Arc<Mutex<Servers>>,
    clock_error: i64,
    schema: String,
    /// When `do_daily_work` was called.
    runs: Vec<u64>,
    warnings: u64,
    days_lost: u32,
}

impl Life {
    /// It has never been opened.
    fn installed(days_per_token: RunLength) -> Self {
        let days: Vec<_> = (1..=7).map(|days_ago| day_column(days_ago, false)).collect();
        let coverage =
            days.iter().fold(Question::of(CHECK_INS), |it, day| it.selecting(day, Expr::column(day)));
        let jobs = [exact(Question::of(WARNINGS), &[WARNINGS.into()]), exact(coverage, &days)];
        let world = World::with_runs_of(days_per_token, jobs).with_tokens();
        let (network, seen) = (Box::new(|_: &str| None), Vec::new());
        let servers = Servers { world, network, seen, serves_ranges: false, cancellation: None };
        let servers = Arc::new(Mutex::new(servers));
        // A busy disk would take minutes over so many syncs.
        let device = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        set_clock(START);
        Self {
            device,
            servers,
            clock_error: 0,
            schema: SCHEMA.into(),
            runs: Vec::new(),
            warnings: 0,
            days_lost: 0,
        }
    }

    /// It has had its first run.
    fn new() -> Self {
        let mut life = Self::installed(RunLength::DEFAULT);
        life.opt_in();
        life.run_at(START);
        life
    }

    /// The system can stop its later runs, and its servers send files in parts.
    fn stoppable(self) -> Self {
        let mut servers = lock(&self.servers);
        (servers.cancellation, servers.serves_ranges) = (Some(Arc::default()), true);
        drop(servers);
        self
    }

    fn opt_in(&self) {
        let tally = self.open();
        tally.opt_in().unwrap();
        tally.describe([("n".into(), Value::Integer { integer: 0 })].into());
    }

    fn path(&self, name: &str) -> PathBuf {
        self.device.path().join(name)
    }

    fn open(&self) -> Tally {
        let mut deployment = Deployment::new(deployment_texts().clone()).unwrap();
        let World { trust, endorsers, .. } = &lock(&self.servers).world;
        deployment.config = Config::disclosing(trust.clone(), endorsers.clone(), Limits::for_tests())
            .unhidden()
            .persistent()
            .inquiring();
        let [folder, vault] = ["app", "vault"].map(|name| self.path(name).display().to_string());
        let vault = Some(vault_in_folder(vault));
        Tally::new(folder, deployment.into(), self.schema.clone(), self.servers.clone(), false, vault)
            .unwrap()
    }

    fn set_network(&self, network: impl FnMut(&str) -> Option<Mishap> + Send + 'static) {
        lock(&self.servers).network = Box::new(network);
    }

    /// From now on, `mishap` befalls the requests whose paths have this `start`, and no others.
    fn befall(&self, start: &'static str, mishap: Option<Mishap>) {
        self.set_network(move |path| mishap.filter(|_| path.starts_with(start)));
    }

    fn go_to(&self, time: u64) {
        let world = &mut lock(&self.servers).world;
        assert!(time >= world.time);
        world.time = time;
        world.pass(0);
        set_clock(time.strict_add_signed(self.clock_error));
    }

    fn warn(&mut self, tally: &Tally) {
        tally.record_warning([("link".into(), Value::Name { name: "private.example".into() })].into());
        tally.flush().unwrap();
        self.warnings += u64::from(!tally.is_opted_out());
    }

    /// Launches the app, which records a warning and does its daily work. `None` if it was killed.
    fn run_at(&mut self, time: u64) -> Option<DailyWork> {
        self.go_to(time);
        self.runs.push(time);
        let holders = Arc::strong_count(&self.servers);
        let tally = self.open();
        self.warn(&tally);
        let cancellation = lock(&self.servers).cancellation.as_mut().map(|it| {
            *it = Arc::default();
            it.clone()
        });
        let run = || tally.do_daily_work(Some(self.servers.clone()), false, 20, None, cancellation);
        let work = catch_unwind(AssertUnwindSafe(run));
        drop(tally);
        // For any request that a stop has left behind.
        while Arc::strong_count(&self.servers) > holders {
            std::thread::yield_now();
        }
        let work = work.inspect_err(|panic| assert!(panic.is::<Mishap>())).ok()?;
        self.days_lost += work.check_in.as_ref().map_or(0, |it| it.days_lost);
        assert!((1..=2 * DAY).contains(&work.seconds_until_next_run));
        Some(work)
    }

    fn times_of(&self, start: &str) -> Vec<u64> {
        lock(&self.servers).seen.iter().filter(|(_, path)| path.starts_with(start)).map(|it| it.0).collect()
    }

    /// Each job's total. No day may have two uploads.
    fn totals(&self) -> [u64; 2] {
        let (world, mut by_day) = (&lock(&self.servers).world, BTreeMap::new());
        for upload in world.posts() {
            let day = protocol::Upload::parse(&upload).unwrap().header.slot.day();
            assert_eq!(by_day.entry(day).or_insert(upload.clone()), &upload);
        }
        [0, 1].map(|job| by_day.values().flat_map(|it| world.read(it).remove(job)).flat_map(|it| it.1).sum())
    }

    /// How many warnings were neither counted nor are held. It panics if any was counted twice.
    fn missing_warnings(&self) -> u64 {
        let held = self.open().store.phone().events_for_next_upload().count() as u64;
        self.warnings.checked_sub(self.totals()[0] + held).expect("a warning was counted twice")
    }

    /// The times at which the issuer saw the account close to an upload.
    fn matches(&self) -> BTreeSet<u64> {
        let uploads = self.times_of("/v1/upload");
        let is_close = |fetch: &u64| uploads.iter().any(|upload| upload.abs_diff(*fetch) <= LONGEST_RETRY);
        self.times_of("/v1/tokens").into_iter().filter(is_close).collect()
    }
}

/// A job with no noise.
fn exact(question: Question, counters: &[String]) -> Job {
    let (slots, base) = (Slots::starting(FIRST_DAY.slots().start, 200 * 24), job(&counters[0]));
    let counters = counters.iter().map(|name| Counter { name: name.clone(), cap: 1000 }).collect();
    Job { question: question.text(), counters, slots, budget: None, max_cohorts: 1, ..base }
        .calibrated()
        .unwrap()
}

fn days_of(times: &[u64]) -> BTreeSet<u64> {
    times.iter().map(|time| time / DAY).collect()
}

/// That hour of the life's `day`.
fn at(day: u64, hour: u64) -> u64 {
    (START / DAY + day) * DAY + hour * HOUR
}
