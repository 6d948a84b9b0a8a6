//! Nothing that the operator can observe of a phone follows from its warnings (P7).
//!
//! Real time is too noisy to compare exactly, so these phones live by a clock that ticks whenever their thread allocates
//! or frees memory, and for each byte that they store. Handling a warning does both. So work on the warnings that is left
//! outside a fixed time moves the requests that follow it, and the comparison fails.

#![allow(unsafe_code, reason = "an allocator is unsafe to implement")]

#[path = "phone/issuer.rs"]
mod issuer;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "phone/world.rs"]
mod world;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::{Cell, RefCell},
    hint::black_box,
    io,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use phone::{
    Action, Change, Clock, Columns, Config, Excess, Expr, File, Limits, MAX_WARNINGS, MemoryStorage, Phone,
    Question, Request, Storage, WARNINGS, Warning, WarningId,
};
use privacy::Budget;
use protocol::{Dimension, Domain, Job, Slot, Verdict};
use rustix::time::{ClockId, clock_gettime};
use world::{Sections, World, drop_receipts, drop_tokens, job_with};

thread_local! {
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// What an allocation costs.
    static TICK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// What a look at the clock costs. Counting looks once for each row of each job.
    static GLANCE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// How much of each fixed time was left to wait out.
    static SPARE: RefCell<Vec<Duration>> = const { RefCell::new(Vec::new()) };
    /// The bytes that the thread has allocated and not freed, and the most that this has been.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
    static SEEN: RefCell<Vec<Event>> = const { RefCell::new(Vec::new()) };
}

#[global_allocator]
static ALLOCATOR: Ticking = Ticking;

struct Ticking;

/// A disk whose writes the operator sees, with their sizes.
struct Disk(MemoryStorage);

/// When something happened, what it was, and how many bytes it had.
type Event = (Duration, String, usize);

// SAFETY: both calls are passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Ticking {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        hold(layout.size().cast_signed());
        NOW.set(NOW.get() + TICK.get());
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        hold(-layout.size().cast_signed());
        NOW.set(NOW.get() + TICK.get());
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(memory, layout) }
    }
}

impl Clock for Ticking {
    fn now(&self) -> Duration {
        NOW.set(NOW.get() + GLANCE.get());
        NOW.get()
    }

    fn sleep_until(&self, time: Duration) {
        meanwhile(|| SPARE.with_borrow_mut(|spare| spare.push(time.saturating_sub(NOW.get()))));
        NOW.set(NOW.get().max(time));
    }
}

impl Storage for Disk {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        self.0.read(file)
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        see(file.name(), bytes.len());
        NOW.set(NOW.get() + Duration::from_nanos(bytes.len() as u64));
        self.0.write(file, bytes)
    }

    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> io::Result<()> {
        see("a block", bytes.len());
        self.0.overwrite(file, offset, bytes)
    }
}

fn hold(bytes: isize) {
    HELD.set((HELD.get().0 + bytes, HELD.get().1.max(HELD.get().0 + bytes)));
}

/// Stops the phone's clock for the operator's own work.
fn meanwhile<T>(work: impl FnOnce() -> T) -> T {
    let tick = TICK.replace(Duration::ZERO);
    let result = work();
    TICK.set(tick);
    result
}

fn see(what: &str, bytes: usize) {
    meanwhile(|| SEEN.with_borrow_mut(|seen| seen.push((NOW.get(), what.into(), bytes))));
}

/// More jobs than a phone takes on.
fn heavy_jobs() -> Vec<Job> {
    let negligible = Some(Budget { epsilon: 0.3, delta: 1e-13 });
    (0..80).map(|number| job_with(&number.to_string(), |job| job.budget = negligible)).collect()
}

/// The phone wakes, fetches tokens, is set up, checks in, loses its receipt and tries again. Returns what the operator saw of
/// that, and what the aggregator saw.
fn a_day(world: World, warnings: Vec<Warning>, glance: Duration) -> (Vec<Event>, Sections) {
    a_day_at(Duration::from_micros(1), world, warnings, glance)
}

/// The same on a phone that takes `tick` for each allocation.
fn a_day_at(
    tick: Duration,
    world: World,
    warnings: Vec<Warning>,
    glance: Duration,
) -> (Vec<Event>, Sections) {
    a_day_with_events(tick, world, warnings.into_iter().map(Into::into).collect(), glance)
}

fn a_day_with_events(
    tick: Duration,
    mut world: World,
    mut events: Vec<phone::Event>,
    glance: Duration,
) -> (Vec<Event>, Sections) {
    let config = Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::default())
        .with_clock(Arc::new(Ticking))
        .first_installation();
    let mut phone = Phone::open(config.clone(), Disk(MemoryStorage::default())).unwrap();
    let latest = events.split_off(events.len().saturating_sub(60));
    phone.record_events(events).unwrap();
    // Blinding a token allocates more or less by chance, so the requests are made now, and sent again below.
    world.fetch_tokens_via(&mut phone, drop_tokens).unwrap_err();
    // These stay in the change log, which the phone must replay when it wakes.
    latest.into_iter().for_each(|event| _ = phone.record_events(vec![event]).unwrap());
    let (disk, now) = (phone.into_storage(), world.time);

    let mut answer = |request: &Request| {
        see(&request.path, request.body.as_ref().map_or(0, Bytes::len));
        meanwhile(|| world.serve(request))
    };
    SEEN.take();
    NOW.set(Duration::ZERO);
    SPARE.take();
    TICK.set(tick);
    GLANCE.set(glance);
    let mut phone = Phone::open(config, disk).unwrap();
    see("opened", 0);
    phone.fetch_tokens_with(now, &mut answer).unwrap();
    see("stocked", 0);
    phone.describe(Columns::default().name("region", "PT")).unwrap();
    phone.name_domains(false).unwrap();
    phone.check_in_with(now, |request| drop_receipts(request, answer(request))).unwrap_err();
    see("failed", 0);
    let outcome = phone.check_in_with(now, &mut answer).unwrap();
    see("answered", 0);
    phone.refresh_with(now, &mut answer).unwrap();
    see("refreshed", 0);
    TICK.set(Duration::ZERO);
    assert!(matches!(outcome, phone::Outcome::Answered { verdict: Verdict::Saved, .. }));
    (SEEN.take(), world.read(world.posts().last().unwrap()))
}

fn many(padding: usize) -> Vec<Warning> {
    let columns = |n| Columns::default().integer("n", n as i64 % 100).name("note", &"x".repeat(padding));
    (0..MAX_WARNINGS).map(columns).map(Warning::new).collect()
}

/// What the aggregator saw of a phone with these warnings, which the operator could not tell from one with none.
fn hidden(warnings: Vec<Warning>, glance: Duration) -> Sections {
    let world = World::new(heavy_jobs()).with_tokens();
    // The first run pays for whatever is set up once in a process.
    a_day(world.clone(), Vec::new(), glance);
    let ((quiet, _), (warned, sections)) =
        (a_day(world.clone(), Vec::new(), glance), a_day(world, warnings, glance));
    assert_eq!(quiet.iter().zip(&warned).find(|(quiet, warned)| quiet != warned), None);
    assert_eq!(quiet.len(), warned.len());
    sections
}

#[test]
fn requests_and_writes_have_the_same_times_and_sizes_with_no_warnings_and_with_the_most() {
    for padding in [0, 900] {
        let sections = hidden(many(padding), Duration::ZERO);
        assert_eq!(sections[0].len(), 4, "the warnings were counted");
        assert!(sections.last().unwrap().is_empty(), "the offer is more than the phone takes on");
    }
}

#[test]
fn jobs_by_whole_days_count_a_full_store_of_yesterdays_warnings_in_the_time_of_none() {
    let question = Question { whole_days: true, ..Question::of(WARNINGS) }.text();
    let jobs = heavy_jobs().into_iter().map(|job| Job { question: question.clone(), ..job });
    let world = World::new(jobs).with_tokens();
    // Each of these is due for all four cursors.
    let hour = Some(Slot::at(world.time - 24 * world::HOUR));
    let day = |micros, warnings: Vec<Warning>| {
        let events = warnings.into_iter().map(|warning| phone::Event { hour, ..warning.into() }).collect();
        a_day_with_events(Duration::from_micros(micros), world.clone(), events, Duration::ZERO)
    };
    // The first run pays for whatever is set up once in a process.
    day(1, Vec::new());
    for (micros, padding) in [(1, 0), (1, 900), (5, 0), (15, 0), (40, 0)] {
        let (seen, sections) = day(micros, many(padding));
        assert!(seen == day(micros, Vec::new()).0, "at {micros} µs for each allocation");
        assert!(micros > 1 || sections[0].len() == 4, "the warnings were not counted");
    }
}

#[test]
fn jobs_with_steps_go_through_a_full_store_in_the_time_and_the_size_of_none() {
    // The last step is never taken, so each job looks at every row.
    let step = |n| question::Step {
        from: WARNINGS.into(),
        filter: Some(Expr::column("n").between(Some(n), None)),
        new_day: false,
    };
    let question = Question { steps: [0, 50, 99, 100].map(step).into(), ..Question::of(question::STEPS) };
    let question = question.selecting("n", Expr::column(question::STEP)).text();
    let world = World::new(heavy_jobs().into_iter().map(|job| Job { question: question.clone(), ..job }))
        .with_tokens();
    let hour = Some(Slot::at(world.time - 24 * world::HOUR));
    let day = |micros, glance, warnings: Vec<Warning>| {
        let events = warnings.into_iter().map(|warning| phone::Event { hour, ..warning.into() }).collect();
        a_day_with_events(Duration::from_micros(micros), world.clone(), events, Duration::from_millis(glance))
    };
    // The first run pays for whatever is set up once in a process.
    day(1, 0, Vec::new());
    for (micros, glance, padding) in [(1, 0, 0), (1, 0, 900), (15, 0, 0), (1, 1, 0)] {
        let (seen, sections) = day(micros, glance, many(padding));
        assert!(seen == day(micros, glance, Vec::new()).0, "at {micros} µs for each allocation");
        assert_eq!(sections[0].len(), if glance == 0 { 3 } else { 0 });
    }
}

#[test]
fn a_phone_too_slow_to_count_its_warnings_sends_an_empty_record_at_the_same_time() {
    assert!(hidden(many(0), Duration::from_millis(1)).iter().all(Vec::is_empty));
}

/// A phone has `warnings` on its first day and one more on each later day. It is too slow to count on the days that are `slow`.
/// Returns what the operator saw, and the warnings that each upload counted.
fn days_of_overruns(mut world: World, warnings: Vec<Warning>, slow: [bool; 4]) -> (Vec<Event>, [u64; 4]) {
    let config = Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::for_tests());
    let config = config.with_clock(Arc::new(Ticking)).first_installation();
    let mut phone = Phone::open(config, Disk(MemoryStorage::default())).unwrap();
    phone.record_all(warnings).unwrap();
    let mut seen = Vec::new();
    let counted = slow.map(|is_slow| {
        let now = world.time;
        SEEN.take();
        NOW.set(Duration::ZERO);
        GLANCE.set(Duration::from_millis(is_slow.into()));
        let serve = |request: &Request| {
            see(&request.path, request.body.as_ref().map_or(0, Bytes::len));
            world.serve(request)
        };
        phone.check_in_with(now, serve).unwrap();
        seen.extend(SEEN.take());
        let counted = world.read(world.posts().last().unwrap())[0].iter().map(|cell| cell.1[0]).sum();
        world.pass(24);
        phone.record(world::warning(1)).unwrap();
        counted
    });
    (seen, counted)
}

#[test]
fn a_count_that_overruns_keeps_its_rows_for_one_more_upload_and_no_request_shows_it() {
    let world = World::new([job_with("a", |job| (job.counters[0].cap, job.budget) = (1000, None))]);
    let full = || vec![world::warning(1); 900];
    for (slow, expected) in [
        ([true, false, false, false], [0, 901, 1, 1]),
        ([true, true, true, false], [0, 0, 1, 1]),
        ([false, true, false, false], [900, 1, 1, 1]),
    ] {
        let (seen, counted) = days_of_overruns(world.clone(), full(), slow);
        assert_eq!(counted, expected, "{slow:?}");
        assert_eq!(seen, days_of_overruns(world.clone(), Vec::new(), slow).0, "{slow:?}");
    }
}

#[test]
fn jobs_are_admitted_only_while_phones_have_time_to_count_them() {
    let jobs = heavy_jobs();
    let fit = |count: usize| Limits::default().would_accept(&jobs[count], &jobs[..count]);
    let answered = hidden(many(0), Duration::ZERO).iter().filter(|cells| !cells.is_empty()).count();
    assert!(matches!((fit(answered - 1), fit(answered)), (Ok(()), Err(Excess::Work { .. }))));
}

/// Every phone declines it, so it adds nothing to the time that is allowed for counting.
fn declined_job(number: usize) -> Job {
    job_with(&format!("{number:064}"), |job| {
        (job.dimensions, job.counters, job.max_cohorts) = (Vec::new(), Vec::new(), 1);
        job.budget = Some(Budget { epsilon: 8.0, delta: 1e-9 });
    })
}

#[test]
fn declined_jobs_use_up_none_of_any_fixed_time() {
    let spare = |declined: usize| {
        let jobs = heavy_jobs().into_iter().take(3).chain((0..declined).map(declined_job));
        a_day(World::new(jobs).with_tokens(), many(0), Duration::ZERO);
        SPARE.take()
    };
    // The first run pays for whatever is set up once in a process.
    spare(0);
    assert_eq!(spare(0), spare(1900));
}

#[test]
fn an_offer_that_is_too_long_for_the_log_is_refused() {
    let mut world = World::new((0..2100).map(declined_job));
    assert_eq!(world.refusal(&mut world.phone()), "malformed");
}

#[test]
fn a_rollup_is_charged_for_each_level_of_subtotals() {
    let job = |rollup| {
        job_with("deep", |job| {
            let slow = Expr::Or(vec![Expr::column("absent"); 300]);
            job.question = Question { rollup, ..Question::of(WARNINGS) }.selecting("warnings", slow).text();
            let domain = Domain::Range { first: 1, count: 2 };
            job.dimensions =
                (0..63).map(|n| Dimension { column: format!("d{n}"), domain: domain.clone() }).collect();
            job.max_cohorts = 1;
        })
    };
    assert_eq!(Limits::default().would_accept(&job(false), []), Ok(()));
    assert!(matches!(Limits::default().would_accept(&job(true), []), Err(Excess::Work { .. })));
}

#[test]
fn a_slow_processor_does_not_overrun_only_when_it_has_many_warnings() {
    let world = World::new(heavy_jobs()).with_tokens();
    let seen =
        |micros, warnings| a_day_at(Duration::from_micros(micros), world.clone(), warnings, Duration::ZERO).0;
    seen(1, Vec::new());
    for micros in [5, 15, 40] {
        assert!(seen(micros, Vec::new()) == seen(micros, many(0)), "at {micros} µs for each allocation");
    }
}

#[test]
fn the_last_warnings_are_written_at_the_same_time_and_in_the_same_size_as_none() {
    let config = World::new([]).config().with_clock(Arc::new(Ticking));
    let [_, none, most] = [Vec::new(), Vec::new(), many(0)].map(|warnings| {
        let record = |warning: Warning| Change::Record(WarningId(0), warning.into());
        let changes: Vec<_> = warnings.into_iter().map(record).collect();
        let mut phone = Phone::open(config.clone(), Disk(MemoryStorage::default())).unwrap();
        SEEN.take();
        NOW.set(Duration::ZERO);
        TICK.set(Duration::from_micros(1));
        phone.apply_in_fixed_time(&changes).unwrap();
        see("written", 0);
        TICK.set(Duration::ZERO);
        assert_eq!(phone.events().count(), changes.len());
        SEEN.take()
    });
    assert_eq!(none, most);
}

/// As many changes as the SDK queues.
const MAX_QUEUED: u64 = 10_000;

/// Warnings with these ids, of which there are so many `kinds`.
fn records(ids: Range<u64>, kinds: u64) -> Vec<Change> {
    let warning = |id| Warning::new(Columns::default().integer("n", (id % kinds) as i64).name("note", "x"));
    ids.map(|id| Change::Record(WarningId(id), warning(id).into())).collect()
}

/// What a full store has taken in, and a full queue for it: different rows, equal rows, and actions on rows that are shared.
fn full_stores_and_queues() -> [(Vec<Change>, Vec<Change>); 3] {
    let act = |id| Change::Act(WarningId(id), Action::Reported);
    [
        (records(0..1000, u64::MAX), records(1000..1000 + MAX_QUEUED, u64::MAX)),
        (records(0..1000, 1000), records(1000..1000 + MAX_QUEUED, 1000)),
        (records(0..25_000, 1), (0..MAX_QUEUED).map(act).collect()),
    ]
}

#[test]
fn a_full_queue_is_written_to_a_full_store_at_the_same_time_as_nothing_to_an_empty_one() {
    let config = World::new([]).config().with_clock(Arc::new(Ticking));
    let write = |(stored, queued): (Vec<Change>, Vec<Change>)| {
        let mut phone = Phone::open(config.clone(), Disk(MemoryStorage::default())).unwrap();
        phone.apply(stored).unwrap();
        SEEN.take();
        NOW.set(Duration::ZERO);
        TICK.set(Duration::from_micros(1));
        phone.apply_in_fixed_time(&queued).unwrap();
        see("written", 0);
        TICK.set(Duration::ZERO);
        SEEN.take()
    };
    // The first run pays for whatever is set up once in a process.
    write(Default::default());
    for (case, full) in full_stores_and_queues().into_iter().enumerate() {
        assert_eq!(write(full), write(Default::default()), "case {case}");
    }
}

#[test]
fn a_row_that_makes_way_is_copied_once_and_encoded_once() {
    let allocations = |work: &mut dyn FnMut()| {
        NOW.set(Duration::ZERO);
        TICK.set(Duration::from_micros(1));
        work();
        TICK.set(Duration::ZERO);
        NOW.get().as_micros()
    };
    let [(stored, queued), ..] = full_stores_and_queues();
    let mut phone = World::new([]).phone();
    phone.apply(stored.clone()).unwrap();
    let least = allocations(&mut || {
        stored.iter().chain(&queued).for_each(|it| drop(black_box(protocol::encode(&black_box(it.clone())))));
    });
    let taken = allocations(&mut || phone.apply_in_fixed_time(&queued).unwrap());
    assert!(taken <= least + least / 20, "{taken} against {least}");
}

#[test]
fn an_upload_is_written_again_before_a_retry_only_if_no_write_since_the_restart_has_held_it() {
    let mut world = World::new([world::job("a")]);
    let mut phone = Phone::open(world.config(), Disk(MemoryStorage::default())).unwrap();
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
    let writes = [(); 2].map(|()| {
        SEEN.take();
        drop(phone.check_in(world.time).unwrap());
        SEEN.take().len()
    });
    assert_eq!(writes, [1, 0]);
}

/// A search or a shift of the rows allocates nothing, so the ticking clock would miss one for each action.
#[test]
fn a_full_queue_of_actions_takes_little_more_of_the_processor_than_one_of_rows() {
    let ran = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let [rows, _, actions] = full_stores_and_queues().map(|(stored, queued)| {
        let mut full = World::new([]).phone();
        full.apply(stored).unwrap();
        let once = |_| {
            let (mut phone, before) = (full.clone(), ran());
            phone.apply_in_fixed_time(&queued).unwrap();
            ran() - before
        };
        (0..5).map(once).min().unwrap()
    });
    assert!(actions < 4 * rows, "{actions:?} against {rows:?}");
}

#[test]
fn a_slow_disk_does_not_show_whether_there_were_warnings_to_write() {
    let config = World::new([]).config().with_clock(Arc::new(Ticking));
    for write in [10, 90, 200, 900, 3000].map(Duration::from_millis) {
        let make_writes = |count: u32| NOW.set(NOW.get() + write * count);
        let ends = [0, 1, 2].map(|count| {
            NOW.set(Duration::ZERO);
            config.in_fixed_time_on_disk(
                Duration::from_millis(300),
                || make_writes(count),
                || make_writes(1),
            );
            NOW.get()
        });
        assert_eq!(ends, [ends[0]; 3], "with {write:?} for each write");
    }
}

/// The clock of a thread that the system stalls once.
struct Stalling {
    stall: Range<Duration>,
    /// The time by the clock, and that for which the thread has run.
    times: Mutex<(Duration, Duration)>,
}

impl Stalling {
    fn run_for(&self, length: Duration) {
        let (now, ran) = &mut *self.times.lock().unwrap();
        let is_stalled = (*now..*now + length).contains(&self.stall.start);
        *now += length + if is_stalled { self.stall.end - self.stall.start } else { Duration::ZERO };
        *ran += length;
    }
}

impl Clock for Stalling {
    fn now(&self) -> Duration {
        self.times.lock().unwrap().0
    }

    fn sleep_until(&self, time: Duration) {
        let time = time.max(self.now());
        self.times.lock().unwrap().0 = if self.stall.contains(&time) { self.stall.end } else { time };
    }

    fn processor_time(&self) -> Duration {
        self.times.lock().unwrap().1
    }

    fn spin_until(&self, time: Duration) {
        self.run_for(time.saturating_sub(self.processor_time()));
    }
}

/// Demands that `step` ends at the same time with 1 ms of work and with 20, whenever a stall begins and however long it lasts.
fn assert_stalls_show_nothing(step: impl Fn(&Config, &dyn Fn())) {
    let (config, ms) = (World::new([]).config(), Duration::from_millis);
    for (begins, lasts) in
        [0, 10, 50, 150].into_iter().flat_map(|at| (0..6400).step_by(10).map(move |it| (at, it)))
    {
        let [short, long] = [1, 20].map(|work| {
            let clock = Arc::new(Stalling { stall: ms(begins)..ms(begins + lasts), times: Mutex::default() });
            step(&config.clone().with_clock(clock.clone()), &|| clock.run_for(ms(work)));
            clock.now()
        });
        assert_eq!(short, long, "the stall showed the work: {lasts} ms, from {begins} ms on");
    }
}

#[test]
fn a_stall_in_the_middle_of_a_step_does_not_show_how_long_its_work_took() {
    assert_stalls_show_nothing(|config, work| config.in_fixed_time(Duration::from_millis(100), |_| work()));
}

/// It runs for a little at each look, and is stalled for five seconds at one of them.
struct StalledAtALook(Stalling);

impl Clock for StalledAtALook {
    fn now(&self) -> Duration {
        self.0.run_for(Duration::from_millis(1));
        self.0.now()
    }

    fn sleep_until(&self, time: Duration) {
        self.0.sleep_until(time);
    }

    fn processor_time(&self) -> Duration {
        self.0.processor_time()
    }
}

#[test]
fn a_stall_at_any_moment_of_a_check_in_costs_no_warning() {
    let world = World::new([world::job("a")]);
    let check_in = |stall: Range<Duration>| {
        let clock = Arc::new(StalledAtALook(Stalling { stall, times: Mutex::default() }));
        let config = world.config().with_clock(clock.clone()).first_installation();
        let mut phone = Phone::open(config, MemoryStorage::default()).unwrap();
        phone.record_all(vec![world::warning(7); 3]).unwrap();
        (world.clone().collect(&mut phone), clock.0.now())
    };
    let (whole, lasts) = check_in(Duration::MAX..Duration::MAX);
    assert_eq!(whole, [[(7, vec![3])]]);
    for begins in (0..lasts.as_millis() as u64).map(Duration::from_millis) {
        assert_eq!(check_in(begins..begins + Duration::from_secs(5)).0, whole, "stalled at {begins:?}");
    }
}

#[test]
fn a_phone_too_slow_to_count_its_warnings_tells_its_owner_so() {
    let mut world = World::new([world::job("a")]);
    let config = Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::default());
    let config = config.with_clock(Arc::new(Ticking)).first_installation();
    let mut phone = Phone::open(config, MemoryStorage::default()).unwrap();
    phone.record_all(many(0)).unwrap();
    GLANCE.set(Duration::from_millis(100));
    world.check_in_via(&mut phone, drop_receipts).unwrap_err();
    assert!(world.read(&world.posts()[0])[0].is_empty());
    let answers = phone.disclosure().unwrap().read().unwrap().answers;
    assert!(answers[0].declined.as_ref().is_some_and(|why| why.contains("in time")));
}

#[test]
fn a_real_phone_keeps_its_thread_running_for_the_whole_of_a_fixed_time() {
    let (world, time) = (World::new([]), Duration::from_millis(20));
    let ran = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (config, before) = (Config::new(world.trust, world.endorsers, Limits::default()), ran());
    config.in_fixed_time(time, |_| ());
    assert!(ran() - before >= time);
}

/// Another thread is writing a warning as the step begins, or is not. A wait for it uses none of this thread's time.
/// The disk stalls, and with `stops_app` so does the app. With `takes_turns`, the disk makes one write at a time.
fn assert_stalls_hide_a_write(stops_app: bool, takes_turns: bool) {
    let (config, ms) = (World::new([]).config(), Duration::from_millis);
    let stalls =
        [0, 10, 50, 150].into_iter().flat_map(|at| (0..6400).step_by(10).map(move |it| ms(at)..ms(at + it)));
    for stall in stalls {
        let end_of_write = |start: Duration, length: Duration| {
            let is_held_up = start < stall.end && stall.start < start + length;
            start + length + if is_held_up { stall.end - stall.start.max(start) } else { Duration::ZERO }
        };
        let ends = [0, 1, 20, 90].map(|left_to_write| {
            let stall = if stops_app { stall.clone() } else { Duration::ZERO..Duration::ZERO };
            let clock = Arc::new(Stalling { stall, times: Mutex::default() });
            let written = end_of_write(Duration::ZERO, ms(left_to_write));
            let free = if takes_turns { written } else { Duration::ZERO };
            config.clone().with_clock(clock.clone()).in_fixed_time_on_disk(
                ms(400),
                || clock.sleep_until(written),
                || clock.sleep_until(end_of_write(clock.now().max(free), ms(20))),
            );
            clock.now()
        });
        assert_eq!(ends, [ends[0]; 4], "the stall showed the write: {stall:?}, of the app: {stops_app}");
    }
}

#[test]
fn a_stall_of_the_app_or_the_disk_does_not_show_whether_a_write_was_under_way() {
    for (stops_app, takes_turns) in [(true, false), (false, false), (true, true)] {
        assert_stalls_hide_a_write(stops_app, takes_turns);
    }
}

#[test]
#[should_panic(expected = "the stall showed the write")]
fn known_issue_k20d_a_stall_of_a_disk_on_which_writes_take_turns_does_not_show_one_that_was_under_way() {
    assert_stalls_hide_a_write(false, true);
}

#[test]
fn a_long_list_takes_little_more_memory_than_its_bytes() {
    let list = protocol::encode(&(0..400_000).map(|n| format!("{n:05x}")).collect::<Vec<_>>());
    let mut world = World::new([]);
    let domain = Domain::Listed { blob: world.blob(&list), count: 400_000, bytes: list.len() as u64 };
    let listed = job_with("listed", |job| job.dimensions[0].domain = domain);
    world.offer.jobs = vec![world.log(protocol::Entry::Job(listed))];
    world.publish();
    let mut phone = world.phone();
    world.refresh(&mut phone).unwrap();
    let storage = phone.into_storage();

    let times_the_list = |bytes: isize| bytes as f64 / list.len() as f64;
    HELD.set((0, 0));
    let mut phone = Phone::open(world.config(), storage.clone()).unwrap();
    assert!(times_the_list(HELD.get().0) < 1.2, "opening keeps {} bytes", HELD.get().0);
    phone.record(Warning::new(Columns::default().name("n", "12345"))).unwrap();
    assert_eq!(world.collect(&mut phone), [[(0x12345, vec![1])]]);
    assert!(times_the_list(HELD.get().1) < 5.0, "a check-in takes {} bytes", HELD.get().1);
}

#[test]
fn an_app_that_cannot_read_a_question_looks_like_one_that_answers_it() {
    // Of one length, as if they were one job before two versions of the app.
    let [known, unknown] = ["select", "future"].map(|member| {
        let question = format!(r#"{{"from":"warnings","{member}":{{}}}}"#);
        let world = World::new([job_with("a", |job| job.question = question)]).with_tokens();
        let warnings = vec![Warning::new(Columns::default().integer("n", 1)); MAX_WARNINGS];
        a_day_at(Duration::ZERO, world, warnings, Duration::ZERO)
    });
    assert_ne!(known.1, unknown.1);
    assert_eq!(known.0, unknown.0);
}
