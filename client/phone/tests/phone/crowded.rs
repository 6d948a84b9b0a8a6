//! An offer of 200 jobs: what it costs a phone in time and in bytes.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use phone::{
    Action, Clock, Columns, Config, Excess, Expr, Limits, MAX_WARNINGS, MemoryStorage, Phone, Question,
    Request, Schema, WARNINGS, Warning,
};
use privacy::Budget;
use protocol::{Counter, Dimension, Domain, Entry, Job, Slot};
use query::Circumstances;
use question::Sample;

use crate::world::{FIRST_DAY, HOUR, World, job_with};

/// As a front logs them: those that earlier phones have no room for are of a later edition.
fn ordinary_jobs(count: u32) -> Vec<Job> {
    let circumstances = Circumstances { parts: count.max(100), ..FIRST_DAY.slots().start.into() };
    let (schema, mut work) = (Schema::EXAMPLE.parse().unwrap(), 0);
    let compile = |sql| query::compile_in(circumstances, "", sql, &schema).unwrap();
    let kinds = Vec::from_iter(include_str!("../../../../lib/query/tests/ordinary.sql").lines().map(compile));
    let numbered = |(number, job): (u32, &Job)| {
        let job = Job { name: format!("ordinary-job-{number}"), ..job.clone() };
        work += phone::work(&job);
        if work > Limits::default().max_work { of_latest_edition(job) } else { job }
    };
    (0..count).zip(kinds.iter().cycle()).map(numbered).collect()
}

fn of_latest_edition(job: Job) -> Job {
    Job { question: Question { least_edition: Some(3), ..job.question.parse().unwrap() }.text(), ..job }
}

/// The processor's time is real. Sleeping and spinning take none.
struct Skipping {
    began: Instant,
    skipped: Mutex<Duration>,
    /// How long each fixed time still had to run when its work was done.
    spare: Mutex<Vec<Duration>>,
}

impl Clock for Skipping {
    fn now(&self) -> Duration {
        self.began.elapsed() + *self.skipped.lock().unwrap()
    }

    fn sleep_until(&self, time: Duration) {
        let left = time.saturating_sub(self.now());
        *self.skipped.lock().unwrap() += left;
    }

    fn spin_until(&self, time: Duration) {
        let left = time.saturating_sub(self.now());
        *self.skipped.lock().unwrap() += left;
        self.spare.lock().unwrap().push(left);
    }
}

/// Only waiting and spinning take time, so the phone is of ordinary speed on any machine.
#[derive(Default)]
struct Ideal {
    now: Mutex<Duration>,
    busy: Mutex<Duration>,
}

impl Clock for Ideal {
    fn now(&self) -> Duration {
        *self.now.lock().unwrap()
    }

    fn sleep_until(&self, time: Duration) {
        *self.now.lock().unwrap() = time;
    }

    fn spin_until(&self, time: Duration) {
        *self.busy.lock().unwrap() += time - self.now();
        self.sleep_until(time);
    }
}

fn phone_with(world: &World, clock: Arc<dyn Clock>, rows: impl Fn(usize) -> Columns) -> Phone<MemoryStorage> {
    let config = Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::default());
    let mut phone =
        Phone::open(config.with_clock(clock).first_installation(), MemoryStorage::default()).unwrap();
    phone.name_domains(true).unwrap();
    let hour = Some(Slot::at(world.time - 5 * HOUR));
    let action = |number: usize| [Action::Reported, Action::Trusted][number % 2];
    let event =
        |number| phone::Event { hour, ..Warning { columns: rows(number), action: action(number) }.into() };
    phone.record_events((0..MAX_WARNINGS).map(event).collect()).unwrap();
    phone
}

fn described() -> Columns {
    let columns = Columns::default().integer("model_version", 4).integer("app_version", 6);
    columns.name("platform", "ios").name("language", "other").name("region", "ZW")
}

/// A row of the example schema, with the values that come last in their lists.
fn ordinary_row(number: usize) -> Columns {
    let category = ["download", "internal", "other"][number % 3];
    let columns = described().name("link_category", category).name("sender", "contact");
    columns.integer("score", 9).integer("confidence", 500 + number as i64 % 500)
}

#[test]
fn a_phone_answers_200_jobs_within_five_seconds() {
    let (jobs, clock) = (ordinary_jobs(200), Arc::new(Ideal::default()));
    let mut world = World::new(jobs.clone());
    let mut phone = phone_with(&world, clock.clone(), ordinary_row);
    phone.describe(described()).unwrap();
    let (began, was_busy) = (clock.now(), *clock.busy.lock().unwrap());
    let sections = world.collect(&mut phone);
    let (lasted, busy) = (clock.now() - began, *clock.busy.lock().unwrap() - was_busy);
    println!(
        "busy for {busy:?} of {lasted:?}, with an effort of {}",
        jobs.iter().map(phone::effort).sum::<u64>()
    );
    assert!(lasted <= Duration::from_secs(5), "{lasted:?}");
    for (job, cells) in jobs.iter().zip(sections) {
        // The phone has no reports of scams, no warnings of the last hour, and too many for that job's cohorts.
        let has_nothing = ["scam_reports", "hours_ago", r#""warnings_seen"},null,20"#]
            .iter()
            .any(|it| job.question.contains(it));
        assert_eq!(cells.is_empty(), has_nothing, "{}", job.question);
    }
}

#[test]
fn jobs_that_earlier_phones_can_read_keep_to_those_phones_limit() {
    let limits = Limits::default();
    let jobs = ordinary_jobs(100);
    let first_later = jobs.iter().position(|it| question::names_edition(&it.question)).unwrap();
    let question = Question { least_edition: None, ..jobs[first_later].question.parse().unwrap() }.text();
    let readable = Job { question, ..jobs[first_later].clone() };
    assert!(matches!(limits.would_accept(&readable, &jobs[..first_later]), Err(Excess::Work { .. })));
    assert_eq!(limits.would_accept(&jobs[99], &jobs[..99]), Ok(()));
}

/// The bytes of a check-in's requests and responses, and how many entries it asked for.
fn moved(world: &mut World, phone: &mut Phone<MemoryStorage>) -> (usize, usize) {
    let (mut bytes, mut entries, now) = (0, 0, world.time);
    let serve = |request: &Request| {
        let since = request.path.strip_prefix("/v1/view/").map(|it| it.parse().unwrap());
        let response = since.map(|it| world.fronts_view(it)).or_else(|| world.serve(request));
        entries += usize::from(request.path.starts_with("/v1/entry/"));
        bytes += request.path.len() + request.body.iter().chain(&response).map(|it| it.len()).sum::<usize>();
        response
    };
    phone.check_in_with(now, serve).unwrap();
    (bytes, entries)
}

#[test]
fn a_returning_phone_fetches_only_the_jobs_that_are_new() {
    let mut jobs = ordinary_jobs(200);
    let last = jobs.pop().unwrap();
    let mut world = World::new(jobs).with_tokens();
    let mut phone = world.phone();
    let mut next_day = |world: &mut World| {
        // Each job's releases are logged, and make the proofs longer.
        world.pad(&world.time.to_string(), 1000);
        world.pass(24);
        world.fetch_tokens_via(&mut phone, |_, it| it).unwrap();
        moved(world, &mut phone)
    };
    let first = next_day(&mut world);
    let id = world.log(Entry::Job(last.clone()));
    world.offer.jobs.insert(0, id);
    let (changed, usual) = (next_day(&mut world), next_day(&mut world));
    println!("bytes and entries: at first {first:?}, with one job more {changed:?}, and then {usual:?}");
    assert!(usual.0 <= 12_500 && usual.1 == 0, "{usual:?}");
    assert!(changed.0 < usual.0 + protocol::encode(&last).len() + 1024 && changed.1 == 0, "{changed:?}");
}

/// As many of `job` as a phone takes on.
fn as_many_as_fit(job: Job) -> Vec<Job> {
    let job = Job { budget: Some(Budget { epsilon: 0.05, delta: 1e-13 }), ..of_latest_edition(job) };
    let job = job.calibrated().unwrap();
    let fit = (Limits::default().max_effort / phone::effort(&job)).min(500);
    (0..fit).map(|number| Job { name: number.to_string(), ..job.clone() }).collect()
}

/// It gives the figures in `journal/room-for-200-jobs.md`.
#[test]
#[ignore = "it measures speed"]
fn the_share_of_its_fixed_time_that_counting_takes() {
    let shaped = |change: &dyn Fn(&mut Job)| {
        as_many_as_fit(job_with("", |job| {
            job.question = Question { sample: Some(Sample::default()), ..Question::of(WARNINGS) }.text();
            (job.max_cohorts, job.dimensions[0].domain) = (1, Domain::Range { first: 0, count: 1000 });
            change(job);
        }))
    };
    let filtered = |test: Expr| Question::of(WARNINGS).filtered(test).text();
    let names = |count| Vec::from_iter((0..count).map(|it| format!("{it:03}")));
    let shapes = [
        ("200 ordinary jobs", ordinary_jobs(200)),
        ("a cohort for each row", shaped(&|_| ())),
        ("a long filter", shaped(&|job| job.question = filtered(Expr::And(vec![Expr::column("n"); 3300])))),
        (
            "a long IN",
            shaped(&|job| {
                let listed = names(1000);
                job.question =
                    filtered(Expr::column("s").is_one_of(&Vec::from_iter(listed.iter().map(|it| &**it))));
            }),
        ),
        (
            "many names",
            shaped(&|job| {
                job.dimensions[0] = Dimension { column: "s".into(), domain: Domain::Names(names(1000)) }
            }),
        ),
        (
            "16 counters",
            shaped(&|job| {
                job.counters = names(16).into_iter().map(|name| Counter { name, cap: 1 }).collect()
            }),
        ),
        (
            "a rollup",
            shaped(&|job| {
                (job.question, job.max_cohorts) =
                    (Question { rollup: true, ..Question::of(WARNINGS) }.text(), 2);
            }),
        ),
        (
            "domains",
            shaped(&|job| job.dimensions[0] = Dimension { column: "d".into(), domain: Domain::Opaque }),
        ),
    ];
    for (shape, jobs) in shapes {
        let (skipped, spare) = Default::default();
        let (world, clock) =
            (World::new(jobs.clone()), Arc::new(Skipping { began: Instant::now(), skipped, spare }));
        let row = |number: usize| {
            let domain = format!("{}{number}.example", "x".repeat(50));
            ordinary_row(number).name("d", &domain).name("s", "zzz").integer("n", 1000 - number as i64)
        };
        let spare = |rows: &dyn Fn(usize) -> Columns| {
            let mut phone = phone_with(&world, clock.clone(), rows);
            clock.spare.lock().unwrap().clear();
            world.clone().collect(&mut phone);
            clock.spare.lock().unwrap().iter().copied().max().unwrap()
        };
        let effort = jobs.iter().map(phone::effort).sum();
        let (spare, allowed) = (
            (0..5).map(|_| spare(&row)).filter(|it| *it < phone::counting_time(effort)).max().unwrap(),
            phone::counting_time(effort),
        );
        let used = allowed - spare;
        println!(
            "{shape}: {} jobs, effort {effort}, {used:.0?} of {allowed:.0?}, {:.1}%",
            jobs.len(),
            100.0 * used.div_duration_f64(allowed)
        );
    }
}
