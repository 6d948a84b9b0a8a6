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
    io,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use phone::{
    Clock, Columns, Config, Excess, File, Limits, MAX_WARNINGS, MemoryStorage, Phone, Request, Storage,
    Warning,
};
use privacy::Budget;
use protocol::{Job, Verdict};
use world::{Sections, World, drop_receipts, drop_tokens, job_with};

thread_local! {
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// What an allocation costs.
    static TICK: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// What a look at the clock costs. Counting looks once for each row of each job.
    static GLANCE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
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
        NOW.set(NOW.get() + TICK.get());
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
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
fn a_day(mut world: World, warnings: Vec<Warning>, glance: Duration) -> (Vec<Event>, Sections) {
    let config = Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::default())
        .with_clock(Arc::new(Ticking));
    let mut phone = Phone::open(config.clone(), Disk(MemoryStorage::default())).unwrap();
    let (earlier, latest) = warnings.split_at(warnings.len().saturating_sub(60));
    phone.record_all(earlier.into()).unwrap();
    // Blinding a token allocates more or less by chance, so the requests are made now, and sent again below.
    world.fetch_tokens_via(&mut phone, drop_tokens).unwrap_err();
    // These stay in the change log, which the phone must replay when it wakes.
    latest.iter().for_each(|warning| _ = phone.record(warning.clone()).unwrap());
    let (disk, now) = (phone.into_storage(), world.time);

    let mut answer = |request: &Request| {
        see(&request.path, request.body.as_ref().map_or(0, Bytes::len));
        meanwhile(|| world.serve(request))
    };
    SEEN.take();
    NOW.set(Duration::ZERO);
    TICK.set(Duration::from_micros(1));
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
fn a_phone_too_slow_to_count_its_warnings_sends_an_empty_record_at_the_same_time() {
    assert!(hidden(many(0), Duration::from_millis(1)).iter().all(Vec::is_empty));
}

#[test]
fn jobs_are_admitted_only_while_phones_have_time_to_count_them() {
    let jobs = heavy_jobs();
    let fit = |count: usize| Limits::default().would_accept(&jobs[count], &jobs[..count]);
    let answered = hidden(many(0), Duration::ZERO).iter().filter(|cells| !cells.is_empty()).count();
    assert!(matches!((fit(answered - 1), fit(answered)), (Ok(()), Err(Excess::Work { .. }))));
}
