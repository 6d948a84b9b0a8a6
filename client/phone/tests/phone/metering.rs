//! The meter's rules, one at a time. `docs/meter-vectors.json` holds the exact charges, for other phones to check.

use std::{env, fs};

use bytes::Bytes;
use phone::{Config, File, Limits, MemoryStorage, Meter, Phone, Squares, Storage, Tariff, Verdict};
use privacy::{Budget, Fraction};
use protocol::{Entry, Job, ReleaseKind, Slot, Slots};
use serde_json::{Value, json};

use crate::world::{FIRST_DAY, HOUR, World, drop_receipts, job_with, warning};

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/meter-vectors.json");

/// A section: the job's number, the day and hour counted from the first, and each cell's count.
type Step<'a> = (usize, u32, u32, &'a [u64]);

fn slot(day: u32, hour: u32) -> Slot {
    FIRST_DAY.slots().start.plus(24 * day + hour)
}

fn metered(epsilon: f64, start: Slot, days: u32, lengths: &[u32], noise: [f64; 2]) -> Job {
    let mut job = job_with(&format!("{epsilon} {start:?}"), |job| {
        (job.slots, job.budget) = (Slots::starting(start, 24 * days), Some(Budget { epsilon, delta: 2e-11 }));
        let share = Fraction::new(1, lengths.len() as u32).unwrap();
        job.releases = lengths.iter().map(|length| ReleaseKind::new(*length, share)).collect();
    });
    job.counters[0].cap = 10_000;
    job.with_noise(&noise).unwrap()
}

/// Its budget of ρ = 0.0118 buys two uploads of one warning, at 0.005 each.
pub fn two_uploads(first_day: u32, days: u32) -> Job {
    metered(1.0, slot(first_day, 0), days, &[24], [10.0, 1000.0])
}

/// Takes the steps on a new meter, and demands these outcomes.
fn case(about: &str, jobs: &[Job], steps: &[Step<'_>], outcomes: &str) -> Value {
    let trust = World::new([]).trust;
    let (mut meter, mut written) = (Meter::default(), Vec::new());
    for (&(job, day, hour, counts), expected) in steps.iter().zip(outcomes.split(' ')) {
        let mut squares = Squares::default();
        counts.iter().for_each(|count| squares.add(&[*count]));
        meter.forget_before(slot(day, hour));
        let tariff = Tariff::of(&jobs[job].clone().check(&trust).unwrap(), slot(day, hour)).unwrap();
        let paid = meter.pay(&tariff, &squares, &Limits::default());
        let outcome = paid.map_or_else(|limit| format!("{limit:?}").to_lowercase(), |_| "sent".into());
        assert_eq!(outcome, expected, "{about} Day {day}");
        written.push(json!({"job": job, "slot": slot(day, hour), "counts": counts, "outcome": outcome, "charge": paid.ok()}));
    }
    assert_eq!(written.len(), steps.len());
    let terms = |job: &Job| json!({"slots": job.slots, "budget": job.budget, "releases": job.releases});
    json!({"about": about, "jobs": jobs.iter().map(terms).collect::<Value>(), "steps": written})
}

#[test]
fn the_vectors_are_what_the_meter_charges() {
    let cases = [
        case(
            "A dear section is held back, a cheaper one still fits, and an empty one is free.",
            &[metered(3.2, slot(0, 0), 28, &[6, 24], [6.5, 12.0])],
            &[
                (0, 0, 5, &[1]),
                (0, 1, 5, &[4]),
                (0, 2, 5, &[3]),
                (0, 3, 5, &[1]),
                (0, 4, 5, &[1]),
                (0, 5, 5, &[]),
            ],
            "sent sent job sent job sent",
        ),
        case(
            "Uploads to one release cost 1, 3 and 5 times the price. The next release starts again.",
            &[metered(1.0, slot(0, 0), 28, &[168], [25.0, 50.0])],
            &[(0, 0, 0, &[1]), (0, 3, 9, &[1]), (0, 6, 23, &[1]), (0, 7, 0, &[1]), (0, 8, 0, &[1])],
            "sent sent sent sent job",
        ),
        case(
            "A day that straddles midnight can hold two uploads, and each cohort is paid for.",
            &[metered(3.0, slot(0, 9), 28, &[24], [20.0, 20.0])],
            &[(0, 0, 23, &[1]), (0, 1, 8, &[1]), (0, 2, 9, &[1, 1, 2])],
            "sent sent sent",
        ),
        case(
            "A renewed job meets the phone's limit until the first charge is 28 days old.",
            &[0, 28].map(|day| metered(4.0, slot(day, 0), 28, &[24], [3.0, 1000.0])),
            &[
                (0, 25, 0, &[1]),
                (0, 26, 0, &[1]),
                (0, 27, 0, &[1]),
                (1, 28, 0, &[1]),
                (1, 52, 23, &[1]),
                (1, 53, 0, &[1]),
            ],
            "sent sent sent phone phone sent",
        ),
        case(
            "A long job is paced, and then ends at its budget.",
            &[two_uploads(0, 60)],
            &[(0, 0, 0, &[1]), (0, 27, 0, &[1]), (0, 28, 0, &[1]), (0, 59, 0, &[1])],
            "sent pace sent job",
        ),
        case(
            "This price is 2^65 before it is divided, which is zero in 64 bits.",
            &[metered(3.0, slot(0, 0), 28, &[24], [10.0, 1024.0])],
            &[(0, 0, 0, &[8192])],
            "job",
        ),
    ];
    let text = format!("[\n{}\n]\n", cases.map(|case| case.to_string()).join(",\n"));
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(VECTORS, &text).unwrap();
    }
    assert!(
        fs::read_to_string(VECTORS).unwrap() == text,
        "run this with UPDATE_VECTORS=1, and read the change"
    );
}

/// Records one warning, checks in and goes on to the next day. Returns which of the offer's jobs were told of it.
fn a_day(world: &mut World, phone: &mut Phone<MemoryStorage>) -> Vec<bool> {
    phone.record(warning(1)).unwrap();
    world.check_in(phone).unwrap();
    let told = world.read(world.posts().last().unwrap()).iter().map(|cells| !cells.is_empty()).collect();
    world.pass(24);
    told
}

#[test]
fn no_receipt_brings_a_refund_and_holding_back_changes_nothing_that_the_operator_sees() {
    let mut world = World::new([two_uploads(0, 28)]);
    let config =
        Config::disclosing(world.trust.clone(), world.endorsers.clone(), Limits::default()).unhidden();
    let mut phone = Phone::open(config, MemoryStorage::default()).unwrap();
    for verdict in [Verdict::Closed, Verdict::Refused] {
        world.verdict = verdict;
        assert_eq!(a_day(&mut world, &mut phone), [true]);
    }
    phone.record(warning(1)).unwrap();
    assert_eq!(world.check_in_via(&mut phone, drop_receipts).unwrap_err().code(), "unanswered");
    let posts = world.posts();
    assert_eq!((world.read(&posts[2]), posts[2].len()), (vec![vec![]], posts[0].len()));
    assert!(phone.disclosure().unwrap().read().unwrap().answers[0].held_back, "the owner is told");
}

#[test]
fn what_was_held_back_is_not_kept_for_a_job_that_could_afford_it() {
    let mut world = World::new([two_uploads(0, 28), two_uploads(3, 28)]);
    let mut phone = world.phone();
    assert_eq!([(); 3].map(|()| a_day(&mut world, &mut phone)[0]), [true, true, false]);
    assert_eq!(world.collect(&mut phone), [[], []]);
}

#[test]
fn a_job_that_leaves_the_offer_and_comes_back_has_the_same_total() {
    let mut world = World::new([two_uploads(0, 28)]);
    let mut phone = world.phone();
    assert_eq!([(); 2].map(|()| a_day(&mut world, &mut phone)), [[true], [true]]);
    let jobs = std::mem::take(&mut world.offer.jobs);
    world.publish();
    a_day(&mut world, &mut phone);
    world.offer.jobs = jobs;
    world.publish();
    assert_eq!(a_day(&mut world, &mut phone), [false]);
}

#[test]
fn after_an_opt_out_a_phone_is_silent_for_28_days_and_then_answers_only_newer_jobs() {
    let mut world = World::new([0, 1].map(|day| metered(1.0, slot(day, 0), 60, &[24], [100.0, 100.0])));
    let mut phone = world.phone();
    assert_eq!(a_day(&mut world, &mut phone), [true, false]);
    phone.opt_out().unwrap();
    phone.opt_in().unwrap();
    assert!((1..28).all(|_| a_day(&mut world, &mut phone) == [false, false]));
    assert_eq!(a_day(&mut world, &mut phone), [false, true]);
}

#[test]
fn twenty_eight_days_after_an_opt_out_a_phone_answers_an_older_job_whose_noise_covers_the_worst_case() {
    let mut job = metered(1.0, slot(0, 0), 60, &[24], [1.0, 1.0]);
    job.counters[0].cap = 1;
    let mut world = World::new([job.calibrated().unwrap()]);
    let mut phone = world.phone();
    assert_eq!(a_day(&mut world, &mut phone), [true]);
    phone.opt_out().unwrap();
    phone.opt_in().unwrap();
    assert!((1..28).all(|_| a_day(&mut world, &mut phone) == [false]));
    assert!((28..60).all(|_| a_day(&mut world, &mut phone) == [true]));
}

#[test]
fn noise_for_the_worst_case_holds_nothing_back() {
    for (epsilon, start, lengths) in [(0.02, 0, &[24][..]), (1.0, 9, &[6, 24]), (4.0, 0, &[24, 168])] {
        let mut job = metered(epsilon, slot(0, start), 28, lengths, [1.0, 1.0]);
        job.counters[0].cap = 1;
        let mut world = World::new([]);
        world.offer.jobs = vec![world.log(Entry::Job(job.calibrated().unwrap()))];
        world.publish();
        let mut phone = world.phone();
        for _ in 0..28 {
            phone.record_all([1, 2, 3, 4].map(warning).into()).unwrap();
            assert_eq!(world.collect(&mut phone)[0].len(), 4);
            world.pass(24);
        }
    }
}

#[test]
fn the_default_limit_is_epsilon_4_at_delta_1e_9() {
    let limits = Limits::default();
    let epsilon = Budget::from_rho(limits.max_rho(), 28.0 * limits.max_daily_delta).epsilon;
    assert!((3.999..=4.0).contains(&epsilon), "{epsilon}");
}

/// A job of 28 days and epsilon 4. One warning costs ρ = 0.125, so the job and the phone's limit each afford one upload.
fn one_upload(first_day: u32) -> Job {
    metered(4.0, slot(first_day, 0), 28, &[24], [2.0, 1000.0])
}

/// Records one warning and checks in with the phone's clock at `now`. Returns how many jobs were told of it.
fn told_at(world: &mut World, phone: &mut Phone<MemoryStorage>, now: u64) -> usize {
    phone.record(warning(1)).unwrap();
    phone.check_in_with(now, |request| world.serve(request)).unwrap();
    world.read(world.posts().last().unwrap()).iter().filter(|cells| !cells.is_empty()).count()
}

#[test]
fn a_stale_view_does_not_fit_two_budgets_into_28_days() {
    for (hours_slow, opts_out) in [(0, false), (0, true), (30, false)] {
        let mut world = World::new([one_upload(0), one_upload(28)]);
        let mut phone = world.phone();
        // The view is of day 0 at 23:00, and is as old as the phone's clock allows. It is really day 2, or day 3.
        world.pass(13);
        let (now, really) = (world.time + 35 * HOUR, world.time + (35 + hours_slow) * HOUR);
        assert_eq!(told_at(&mut world, &mut phone, now), 1);
        if opts_out {
            phone.opt_out().unwrap();
            phone.opt_in().unwrap();
        }
        // From now on the views are honest, and come at the same time of day.
        world.pass(35 + hours_slow + 24 * 25);
        let mut days = (0..7).map(|_| {
            let (now, day) = (world.time - hours_slow * HOUR, (world.time - really) / (24 * HOUR));
            let told = told_at(&mut world, &mut phone, now);
            world.pass(24);
            (day, told)
        });
        assert_eq!(days.find(|(_, told)| *told > 0), Some((28, 1)), "{hours_slow} hours slow, {opts_out}");
    }
}

#[test]
fn noise_for_the_worst_case_keeps_a_long_job_within_its_pace() {
    let trust = World::new([]).trust;
    let schedules: [&[u32]; 6] = [&[24], &[6, 24], &[72], &[24, 168], &[24, 240], &[24, 648]];
    for (lengths, days, start) in schedules.into_iter().flat_map(|lengths| {
        [30, 33, 60, 90, 363].into_iter().flat_map(move |days| [0, 9].map(|start| (lengths, days, start)))
    }) {
        let mut job = metered(1.0, slot(0, start), days, lengths, [1.0, 1.0]);
        (job.counters[0].cap, job.max_cohorts) = (2, 1);
        let job = job.calibrated().unwrap().check(&trust).unwrap();
        let (mut meter, mut section) = (Meter::default(), Squares::default());
        section.add(&[2]);
        for day in 0..days {
            meter.forget_before(slot(day, 12));
            let paid = meter.pay(&Tariff::of(&job, slot(day, 12)).unwrap(), &section, &Limits::default());
            assert!(
                paid.is_ok(),
                "{paid:?} on day {day} of {days}, with releases of {lengths:?} from hour {start}"
            );
        }
    }
}

/// A real phone with empty storage, which cannot know whether it has had the app before.
pub fn install(world: &World) -> Phone<MemoryStorage> {
    let mut phone = Phone::open(real_config(world), MemoryStorage::default()).unwrap();
    phone.opt_in().unwrap();
    phone
}

pub fn real_config(world: &World) -> Config {
    let config = Config::new(world.trust.clone(), world.endorsers.clone(), Limits::default());
    config.with_clock(std::sync::Arc::new(crate::change_log::Stopped))
}

#[test]
fn installing_the_app_again_gives_a_running_job_no_second_budget() {
    let mut world = World::new([two_uploads(1, 28), two_uploads(8, 28)]);
    let mut told = [0; 2];
    for _installation in 0..3 {
        let mut phone = install(&world);
        for day in 0..7 {
            a_day(&mut world, &mut phone)
                .into_iter()
                .zip(&mut told)
                .for_each(|(is, told)| *told += u32::from(is));
            if day == 0 {
                phone = Phone::open(world.config(), phone.into_storage()).unwrap();
            }
        }
    }
    assert_eq!(told, [2, 2], "each job is paid for by the last installation that came before it");
}

/// Files that came back from a backup. They are copies until the state is next replaced.
pub struct Restored(pub MemoryStorage, pub bool);

impl Storage for Restored {
    fn read(&mut self, file: File) -> std::io::Result<Option<Bytes>> {
        self.0.read(file)
    }

    fn write(&mut self, file: File, bytes: Bytes) -> std::io::Result<()> {
        self.1 &= file != File::State;
        self.0.write(file, bytes)
    }

    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> std::io::Result<()> {
        self.0.overwrite(file, offset, bytes)
    }

    fn holds_a_copy(&mut self) -> std::io::Result<bool> {
        Ok(self.1)
    }
}

#[test]
fn a_folder_that_is_restored_from_a_backup_gives_no_job_a_second_budget() {
    for case in ["restarts", "opts out", "lacks its state"] {
        // The second job begins after the backup, and within 28 days of the first one's uploads.
        let mut world = World::new([one_upload(4), one_upload(12)]);
        let (mut phone, config) = (install(&world), world.config());
        assert_eq!(a_day(&mut world, &mut phone), [false; 2]);
        let mut backup = phone.clone().into_storage();
        let told = (0..6).filter(|_| a_day(&mut world, &mut phone)[0]).count();
        assert_eq!(told, 1);

        if case == "lacks its state" {
            backup.write(File::State, Bytes::new()).unwrap();
        }
        let mut restored = Phone::open(config.clone(), Restored(backup, case != "lacks its state")).unwrap();
        if case == "opts out" {
            restored.opt_out().unwrap();
        }
        restored.opt_in().unwrap();
        let mut restored = Phone::open(config, restored.into_storage().0).unwrap();
        let days: Vec<_> = (7..38).map(|_| a_day(&mut world, &mut restored)).collect();
        assert!(days.iter().all(|told| !told[0]), "the restored phone that {case} paid again");
        assert_eq!(days.iter().position(|told| told[1]), Some(28), "if it {case}");
    }
}

/// As when a virtual machine goes back to a snapshot. Nothing on the phone differs from a week in which it was switched off.
#[test]
#[should_panic(expected = "the restored phone paid again")]
fn known_issue_k4c_a_phone_whose_whole_disk_is_rolled_back_gives_no_job_a_second_budget() {
    let mut world = World::new([two_uploads(1, 28)]);
    let mut phone = install(&world);
    assert_eq!(a_day(&mut world, &mut phone), [false]);
    let mut restored = phone.clone();
    let mut told = |phone: &mut _| (0..4).filter(|_| a_day(&mut world, phone)[0]).count();
    assert_eq!(told(&mut phone), 2);
    assert_eq!(told(&mut restored), 0, "the restored phone paid again");
}

#[test]
fn neither_a_stale_view_nor_an_opt_out_makes_a_new_installation_older_than_a_job() {
    let mut world = World::new([two_uploads(1, 28)]);
    let mut phone = install(&world);
    phone.refresh_with(world.time + 35 * HOUR, |request| world.serve(request)).unwrap();
    phone.opt_out().unwrap();
    phone.opt_in().unwrap();
    world.pass(48);
    assert_eq!(a_day(&mut world, &mut phone), [false]);
}

#[test]
fn a_new_installation_answers_a_running_job_from_its_second_day_if_the_noise_covers_the_worst_case() {
    let answers = |change: &dyn Fn(&mut Job)| {
        let mut job = job_with("daily and weekly", |job| {
            job.releases =
                [24, 168].map(|length| ReleaseKind::new(length, Fraction::new(1, 2).unwrap())).into();
        });
        change(&mut job);
        // Whatever is changed, the threshold must not be what keeps the phone from answering.
        job.releases
            .iter_mut()
            .flat_map(|kind| kind.calibrations.values_mut())
            .for_each(|it| it.threshold *= 2);
        let mut world = World::new([job]);
        let mut phone = install(&world);
        [(); 2].map(|()| a_day(&mut world, &mut phone)[0])
    };
    assert_eq!(answers(&|_| ()), [false, true]);
    for (kind, days, column) in [(0, 1, 0), (0, 1, 1), (1, 7, 0), (1, 7, 1)] {
        let less = |job: &mut Job| {
            let variance = &mut job.releases[kind].calibrations.get_mut(&days).unwrap().variances[column];
            *variance -= *variance / 10_000;
        };
        assert_eq!(answers(&less), [false; 2], "column {column} of {days} days has too little noise");
    }
    assert_eq!(answers(&|job| job.budget.as_mut().unwrap().epsilon *= 0.999), [false; 2]);
    assert_eq!(answers(&|job| job.counters[0].cap += 1), [false; 2]);
    assert_eq!(answers(&|job| job.max_cohorts += 1), [false; 2]);
}

#[test]
fn an_upload_on_the_day_of_the_first_view_leaves_the_rows_for_the_jobs_that_it_must_skip() {
    for has_newer_job in [false, true] {
        let newer =
            has_newer_job.then(|| job_with("newer", |job| job.slots = Slots::starting(slot(1, 11), 48)));
        let mut world = World::new([job_with("running", |_| ())].into_iter().chain(newer));
        let mut phone = install(&world);
        phone.record(phone::Event::from(warning(1)).at(world.time)).unwrap();
        world.pass(24);
        world.refresh(&mut phone).unwrap();
        world.pass(2);
        assert!(world.collect(&mut phone).iter().all(Vec::is_empty));
        world.pass(24);
        assert!(world.collect(&mut phone).iter().all(|cells| *cells == [(1, vec![1])]));
    }
}
