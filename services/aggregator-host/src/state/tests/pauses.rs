//! How long one step holds the state, and so keeps uploads from being applied.
//!
//! `tools/bars pause` runs the measurement, in the release profile. It reads the processor time of the whole process, which
//! is the host's and the enclave's together.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use counting::Block;
use privacy::Fraction;
use protocol::{
    CheckedJob, Counter, Domain, Header, Job, Layout, ReleaseKind, ServerCost, Slots, UploadId, encode,
    service::MAX_BATCH_UPLOADS,
};
use rand::Rng;
use replica::StateMachine;
use rustix::time::{ClockId, clock_gettime};

use super::{
    broken_chip::{BrokenChip, Records},
    group::Group,
    world::*,
};
use crate::state::Command;

const LONGEST_PAUSE: Duration = Duration::from_millis(10);
/// A round that lacked one upload of being full, and then took the largest batch.
const LARGEST_ROUND: usize = 1023 + MAX_BATCH_UPLOADS;
/// As many as an outage can leave open before the day's last.
const OPEN_SLOTS: u32 = 23;
/// Phones answer fewer jobs than this, however small they are.
const MOST_JOBS: usize = 100;

/// A job with so many `cohorts`, or else with opaque ones. It is released each hour of the day.
fn shaped(cohorts: Option<u64>, caps: &[u32], max_cohorts: u32) -> Job {
    let counter = |(number, cap): (usize, &u32)| Counter { name: number.to_string(), cap: *cap };
    let mut job = Job {
        counters: caps.iter().enumerate().map(counter).collect(),
        max_cohorts,
        k: 100,
        slots: TODAY.slots(),
        releases: vec![ReleaseKind::new(1, Fraction::ONE)],
        ..job(1)
    };
    job.dimensions[0].domain = cohorts.map_or(Domain::Opaque, |count| Domain::Range { first: 0, count });
    job
}

/// Offers as many copies of `job` as are admitted.
fn offer_all_copies(job: &Job, world: &mut World, group: &mut Group) -> Vec<Arc<CheckedJob>> {
    let (key, mut jobs) = (world.log_key_of(group, &[]), Vec::new());
    let is_admitted = |jobs: &[Arc<CheckedJob>]| {
        jobs.iter().map(|job| job.server_cost()).sum::<ServerCost>().check().is_ok()
            && Layout::new(jobs.into()).is_some()
            && jobs.len() <= MOST_JOBS
    };
    while is_admitted(&jobs) {
        jobs.push(world.log_job(Job { name: jobs.len().to_string(), ..job.clone() }));
    }
    jobs.pop();
    world.log_offer(&[key], &jobs.iter().map(|job| &**job).collect::<Vec<_>>());
    jobs
}

/// The commands for a round with so many new uploads under each header, all of which say `record`.
fn round(
    world: &World,
    group: &Group,
    uploads: impl IntoIterator<Item = (Header, usize)>,
    record: &[u8],
) -> Vec<Command> {
    let copies = uploads.into_iter().flat_map(|(header, uploads)| vec![world.seal(&header, record); uploads]);
    with_new_ids(&group.chip, &group.open(&copies.collect::<Vec<_>>()).0, record)
}

/// The same `commands`, with a new id for each upload.
fn with_new_ids(chip: &BrokenChip, commands: &[Command], record: &[u8]) -> Vec<Command> {
    let renew = |records: &mut Records| {
        let mut bytes = records.bytes.to_vec();
        let uploads = bytes.chunks_mut(size_of::<UploadId>() + record.len());
        uploads.for_each(|upload| rand::rng().fill_bytes(&mut upload[..size_of::<UploadId>()]));
        records.bytes = bytes.into();
    };
    commands.iter().map(|command| chip.forge(command, |all| all.iter_mut().for_each(renew))).collect()
}

#[test]
fn under_the_heaviest_offer_a_command_counts_one_block_and_the_totals_are_exact() {
    let mut world = World::new();
    let mut group = world.group(0);
    let jobs = offer_all_copies(&shaped(Some(16_000), &[5], 4), &mut world, &mut group);
    group.follow(&world);
    let headers = [0, 1, 2].map(|slot| world.header(&group, slot));
    let commands =
        round(&world, &group, headers.map(|header| (header, 700)), &world.record(&headers[0], &[(7, 2)]));
    assert_eq!(commands.len(), 6);
    commands.into_iter().for_each(|command| _ = group.apply(command));

    world.pass(2);
    group.follow(&world);
    group.apply(group.closing());
    assert!(group.state.has_leftovers());
    // A leader that takes over now may log the closes first. It must not release short.
    group.log_closes(&mut world);
    group.follow(&world);
    let mut group = group.copy();
    assert_eq!(group.due().len(), 3 * jobs.len());
    assert!(
        group.due().iter().all(|due| group.draft(due, &[]).is_ok() == (due.slots == hour(0))),
        "closing counted one slot's leftovers"
    );
    world.settle(std::slice::from_mut(&mut group));
    for (job, number) in jobs.iter().flat_map(|job| [0, 1, 2].map(|number| (job, number))) {
        assert_eq!(world.released(job, hour(number)).unwrap(), [(7, [700, 1400])].into());
    }
}

#[test]
fn an_ordinary_round_is_one_command() {
    let (world, [group], _) = World::collecting(job(4000));
    let headers = [0, 1, 2].map(|slot| world.header(&group, slot));
    let record = world.record(&headers[0], &[]);
    assert_eq!(round(&world, &group, headers.into_iter().zip([3, 20, 1000]), &record).len(), 1);
}

/// The longest that each kind of step has taken.
#[derive(Default)]
struct Stopwatch(BTreeMap<&'static str, Duration>);

impl Stopwatch {
    fn time<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let now = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
        let (start, done) = (now(), work());
        let (taken, longest) = (now() - start, self.0.entry(step).or_default());
        *longest = taken.max(*longest);
        done
    }

    /// A replica decodes a command while it holds the state, so that is timed too.
    fn apply(&mut self, step: &'static str, group: &mut Group, commands: impl IntoIterator<Item = Command>) {
        for bytes in commands.into_iter().map(|command| encode(&command)) {
            self.time(step, || group.state.apply(postcard::from_bytes(&bytes).unwrap()).unwrap());
        }
    }

    fn follow(&mut self, group: &mut Group, world: &World) {
        let news = world.news(group.state.catalog().position(), 3).unwrap();
        self.apply("follow", group, [news]);
    }

    fn print(&self, name: &str) -> Duration {
        let steps = self.0.iter().map(|(step, time)| format!("{step} {:.2}", time.as_secs_f64() * 1e3));
        println!("{name:<46} {}", steps.collect::<Vec<_>>().join(", "));
        self.0.values().copied().max().unwrap_or_default()
    }
}

/// The worst day: every slot is open with a block all but full, rounds are as large as they can be, a snapshot is being
/// written meanwhile, and then all the slots close at once.
fn worst_day(mut world: World, group: &mut Group) -> Stopwatch {
    let mut watch = Stopwatch::default();
    watch.follow(group, &world);
    let headers: Vec<_> = (0..OPEN_SLOTS).map(|slot| world.header(group.id, slot)).collect();
    let record = vec![0x55; world.catalog.offer(&headers[0].offer).unwrap().layout().bytes()];
    let in_every_slot =
        |uploads| round(&world, group, headers.iter().map(|header| (*header, uploads)), &record);
    let [all_but_one, one, half] = [Block::RECORDS - 1, 1, Block::RECORDS / 2].map(in_every_slot);
    let largest = round(&world, group, [(headers[0], LARGEST_ROUND)], &record);
    let chip = group.chip.clone();
    let renewed = |commands: &[Command]| with_new_ids(&chip, commands, &record);
    for _ in 0..3 {
        watch.apply("count", group, renewed(&all_but_one));
        let _being_written = watch.time("snapshot", || group.state.checkpoint());
        watch.apply("count", group, renewed(&one));
        watch.apply("count", group, renewed(&largest));
    }
    watch.apply("count", group, half);
    world.pass(OPEN_SLOTS - 1);
    watch.follow(group, &world);
    let _being_written = watch.time("snapshot", || group.state.checkpoint());
    let closing = group.closing();
    watch.apply("close", group, [closing]);
    while group.state.has_leftovers() {
        watch.apply("close", group, [Command::CountLeftovers]);
    }
    group.log_closes(&mut world);
    watch.follow(group, &world);
    assert!(!watch.time("list releases", || group.due()).is_empty());
    watch
}

/// The worst month: a job with a release of four weeks keeps every day's key alive, beside as many hourly jobs as phones take.
fn worst_month() -> Stopwatch {
    let (mut world, mut watch) = (World::new(), Stopwatch::default());
    let (mut group, half) = (world.group(0), Fraction::new(1, 2).unwrap());
    let hourly = Job { slots: Slots::starting(slot(0), 28 * 24), ..shaped(Some(1), &[], 1) };
    let longest =
        Job { releases: [1, 28 * 24].map(|hours| ReleaseKind::new(hours, half)).into(), ..hourly.clone() };
    let jobs =
        (1..MOST_JOBS).map(|number| Job { name: number.to_string(), ..hourly.clone() }).chain([longest]);
    let jobs: Vec<_> = jobs.map(|job| world.log_job(job)).collect();
    jobs.iter().map(|job| job.server_cost()).sum::<ServerCost>().check().unwrap();
    for day in 0..28 {
        world.day = slot(24 * day).day();
        let key = world.log_key_of(&mut group, &[]);
        world.log_offer(&[key], &jobs.iter().map(|job| &**job).collect::<Vec<_>>());
        watch.follow(&mut group, &world);
        let headers: Vec<_> = (24 * day..24 * day + 24).map(|slot| (world.header(&group, slot), 1)).collect();
        let record = world.record(&headers[0].0, &[]);
        let commands = round(&world, &group, headers, &record);
        watch.apply("count", &mut group, commands);
        watch.time("snapshot", || group.state.checkpoint());
        watch.time("list releases", || group.due());
        world.pass(24 * day + 23);
        world.settle(std::slice::from_mut(&mut group));
    }
    watch
}

#[test]
#[ignore = "a measurement, which needs the release profile and 4 GB"]
fn the_longest_pause() {
    let (world, [mut filled], _) = World::collecting(shaped(Some(4000), &[5], 4));
    let (header, mut watch) = (world.header(&filled, 0), Stopwatch::default());
    let record = world.record(&header, &[]);
    let largest = round(&world, &filled, [(header, LARGEST_ROUND)], &record);
    while (filled.state.remembered_ids() as u64) < protocol::REFERENCE_FLEET {
        let commands = with_new_ids(&filled.chip, &largest, &record);
        watch.apply("count", &mut filled, commands);
    }
    watch.time("snapshot", || filled.state.checkpoint());
    let mut longest = watch.print("one job, while 40 million ids arrive");
    filled.shelve();

    for (name, job) in [
        ("one cohort", shaped(Some(1), &[], 1)),
        ("one cohort, 16 wide counters", shaped(Some(1), &[65_535; 16], 1)),
        ("the longest records", shaped(Some(1), &[65_535; 16], 12)),
        ("64 cohorts in each upload", shaped(Some(64), &[1], 64)),
        ("1,400 cohorts, 64 in each upload", shaped(Some(1400), &[1], 64)),
        ("4,000 cohorts, 16 in each upload", shaped(Some(4000), &[5], 16)),
        ("16,000 cohorts", shaped(Some(16_000), &[5], 4)),
        ("100,000 cohorts, no counter", shaped(Some(100_000), &[], 1)),
        ("large, a million cohorts", shaped(Some(1_000_000), &[], 1)),
        ("large, opaque keys", shaped(None, &[], 1)),
    ] {
        let (mut world, mut group) = (world.fork(), filled.copy());
        let jobs = offer_all_copies(&job, &mut world, &mut group);
        longest = longest.max(worst_day(world, &mut group).print(&format!("{} jobs of {name}", jobs.len())));
        // Waiting for this keeps the freeing of a table out of the next measurement.
        group.ask::<()>(aggregator::Request::DropState(group.state.enclave_state().unwrap()));
    }
    longest = longest.max(worst_month().print("100 jobs, for four weeks"));
    println!("longest pause: {:.2} ms", longest.as_secs_f64() * 1e3);
    assert!(longest < LONGEST_PAUSE);
}
