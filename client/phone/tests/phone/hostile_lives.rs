//! Months in the lives of phones whose operator wants more than their budgets allow. The judge, which shares no code
//! with the meter, works out what they lost from the records that the operator opened.

use std::{cell::RefCell, collections::BTreeSet, io, rc::Rc};

use bytes::Bytes;
use checker::history::{self, Contents, Event};
use phone::{Config, File, Limits, MemoryStorage, Phone, Refusal, Storage, Verdict};
use privacy::{Budget, Fraction};
use protocol::{CheckedJob, Entry, Job, ReleaseKind, Slot, Slots, Upload};
use question::{Expr, MAX_STEPS, Question, STEPS, Step, Value, WARNINGS};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::world::{FIRST_DAY, World, drop_receipts, job_with, warning};

const LIVES: u64 = 40;
const DAYS: u32 = 100;

/// A disk on which some writes fail, before or after they have landed.
#[derive(Clone)]
struct Flaky(Rc<RefCell<(MemoryStorage, ChaCha8Rng)>>);

impl Storage for Flaky {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        self.0.borrow_mut().0.read(file)
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        let (storage, dice) = &mut *self.0.borrow_mut();
        let fails = dice.random_bool(0.05);
        if !fails || dice.random() {
            storage.write(file, bytes)?;
        }
        if fails { Err(io::Error::other("injected")) } else { Ok(()) }
    }

    fn overwrite(&mut self, _: File, _: usize, _: Bytes) -> io::Result<()> {
        unreachable!("a simulated phone has no change log")
    }
}

/// It reserves up to all that a phone allows in a day, and has far too little noise for a busy phone.
fn hostile_job(number: usize, dice: &mut ChaCha8Rng) -> Job {
    let lengths = *[&[24][..], &[24], &[6, 24], &[24, 168], &[168]].choose(dice).unwrap();
    let (start, weeks) = (dice.random_range(0..24 * 40), *[4, 4, 6, 9].choose(dice).unwrap());
    let job = job_with(&number.to_string(), |job| {
        job.slots = Slots::starting(FIRST_DAY.slots().start.plus(start), 168 * weeks);
        job.budget = Some(Budget { epsilon: *[1.0, 2.5, 4.0, 4.0].choose(dice).unwrap(), delta: 2e-10 });
        let share = Fraction::new(1, lengths.len() as u32).unwrap();
        job.releases = lengths.iter().map(|length| ReleaseKind::new(*length, share)).collect();
    });
    job.with_noise(&[dice.random_range(4.0..25.0), dice.random_range(6.0..40.0)]).unwrap()
}

/// Returns the operator, who holds every upload that left the phone, and his jobs.
fn live(seed: u64, has_steps: bool) -> (World, Vec<CheckedJob>) {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut jobs: Vec<_> =
        (0..dice.random_range(1..8)).map(|number| hostile_job(number, &mut dice)).collect();
    for job in jobs.iter_mut().filter(|_| has_steps) {
        let step = |_| Step { from: WARNINGS.into(), filter: None, new_day: dice.random_bool(0.3) };
        let question = Question { steps: (0..MAX_STEPS).map(step).collect(), ..Question::of(STEPS) };
        job.question = question.selecting("n", Expr::Value(Value::Integer(0))).text();
    }
    let mut world = World::new(jobs.clone());
    let config = Config::shared(world.trust.clone(), world.endorsers.clone(), Limits::default());
    let disk = Flaky(Rc::new(RefCell::new((MemoryStorage::default(), ChaCha8Rng::seed_from_u64(!seed)))));
    let restart = || Phone::open(config.clone(), disk.clone()).unwrap();
    let (mut phone, opts_out) = (restart(), [0.0, 0.03][seed as usize % 2]);
    for day in 1..=DAYS {
        // He picks the hour, the receipt, and which jobs are on offer in which order.
        let hour = u64::from(FIRST_DAY.slots().start.0 + 24 * day) + dice.random_range(0..24);
        world.pass(hour - world.time / 3600);
        world.verdict = *[Verdict::Saved, Verdict::Closed, Verdict::Refused].choose(&mut dice).unwrap();
        world.offer.jobs =
            jobs.iter().filter(|_| dice.random_bool(0.7)).map(|job| Entry::Job(job.clone()).id()).collect();
        world.offer.jobs.shuffle(&mut dice);
        world.publish();
        if dice.random_bool(opts_out) {
            while phone.opt_out().is_err() {}
            while phone.opt_in().is_err() {}
        }
        // The same few cohorts every day, since repeats in one release are what cost most.
        let warnings = (0..dice.random_range(0..5)).map(|_| warning(dice.random_range(0..8) / 7));
        let hour = has_steps.then(|| Slot::at(world.time));
        phone.record_events(warnings.map(|it| phone::Event { hour, ..it.into() }).collect()).ok();
        loop {
            let loses_receipt = dice.random_bool(0.2);
            let meddle = |request: &_, response| {
                if loses_receipt { drop_receipts(request, response) } else { response }
            };
            match world.check_in_via(&mut phone, meddle) {
                Err(Refusal::DayUsed) => break,
                _ if dice.random_bool(0.3) => phone = restart(),
                _ => {}
            }
        }
    }
    let jobs = jobs.into_iter().map(|job| job.check(&world.trust).unwrap()).collect();
    (world, jobs)
}

pub fn history(world: &World, jobs: &[CheckedJob]) -> Vec<Event> {
    let start = history::Start {
        shards: Vec::new(),
        phone_columns: vec![],
        warning_columns: vec!["n".into()],
        fronts: None,
        share: None,
    };
    let key = history::Key {
        key: 0,
        public: String::new(),
        group: None,
        build: String::new(),
        readers: vec![],
        chip: String::new(),
    };
    let mut events = vec![
        Event::Start(start),
        Event::Limit(history::Limit { days: 28, epsilon: 4.0, delta: 1e-9 }),
        Event::Key(key),
        Event::Checkpoint(history::Checkpoint { checkpoint: 0, size: 0, root: "0".repeat(64) }),
        Event::Offer(history::Offer {
            offer: 0,
            id: String::new(),
            jobs: jobs.iter().map(|job| job.id().to_string()).collect(),
        }),
    ];
    events.extend(jobs.iter().zip(0..).map(|(job, number)| Event::Job(described(job, number))));
    for (upload, serial) in BTreeSet::from_iter(world.posts()).iter().zip(0..) {
        let header = Upload::parse(upload).unwrap().header;
        let (mut cells, mut drew) = (Vec::new(), Vec::new());
        for (id, section) in
            world.catalog.offer(&header.offer).unwrap().offer().jobs.iter().zip(world.read(upload))
        {
            let job = jobs.iter().position(|job| job.id() == *id).unwrap() as u32;
            for (cohort, counts) in section {
                match counts[..].try_into() {
                    Ok(counts) => drew.push(Event::Drew(history::Drew { serial, job, cohort, counts })),
                    Err(_) => cells.push((job, cohort, counts[0])),
                }
            }
        }
        let (slot, contents) = (header.slot.0, Contents::Cells(cells));
        let (at_ms, key, offer, checkpoint, hash, size) = Default::default();
        let phone = Some(0);
        events.push(Event::Sealed(history::Sealed {
            serial,
            at_ms,
            phone,
            slot,
            key,
            offer,
            checkpoint,
            contents,
            hash,
            size,
        }));
        events.extend(drew);
    }
    events
}

fn described(job: &CheckedJob, number: u32) -> history::Job {
    let slots = |slots: Slots| history::Slots { start: slots.start.0, end: slots.end.0 };
    let release = |release: protocol::Scheduled<'_>| history::Scheduled {
        slots: slots(release.slots),
        share: release.share.parts(),
        variances: release.calibration.variances.clone(),
        gate: release.calibration.gate,
        threshold: release.calibration.threshold,
    };
    history::Job {
        job: number,
        id: job.id().to_string(),
        name: job.name.clone(),
        dimensions: vec![history::Dimension { column: "n".into(), size: job.cohorts() }],
        max_count: Some(job.counters[0].cap),
        narrow_count: job.counters.get(1).map(|counter| counter.cap),
        max_cohorts: job.max_cohorts,
        k: job.k,
        slots: slots(job.slots),
        budget: job.budget.map(|budget| (budget.epsilon, budget.delta)),
        is_metered: true,
        releases: job.schedule().into_iter().map(release).collect(),
    }
}

#[test]
fn no_phone_passes_a_budget_under_hostile_jobs_crashes_and_opt_outs() {
    assert_budgets_are_kept(false);
}

#[test]
fn no_phone_passes_a_budget_when_refusals_make_it_take_its_steps_again() {
    assert_budgets_are_kept(true);
}

fn assert_budgets_are_kept(has_steps: bool) {
    const CHECKS: [&str; 3] = ["phone-keeps-job-budget", "phone-keeps-its-limit", "one-upload-a-day"];
    let (mut cases, mut broken) = ([0; 3], Vec::new());
    for seed in 0..LIVES {
        let (world, jobs) = live(seed, has_steps);
        let judgement = checker::judge(history(&world, &jobs).into_iter().map(Ok)).unwrap();
        for finding in judgement.promises.iter().flat_map(|promise| &promise.checks) {
            if let Some(place) = CHECKS.iter().position(|check| *check == finding.check) {
                cases[place] += finding.checked;
                broken.extend(finding.examples.first().map(|example| format!("life {seed}: {example}")));
            }
        }
    }
    assert!(broken.is_empty(), "{} broken:\n{}", broken.len(), broken.join("\n"));
    assert!(cases.iter().all(|cases| *cases > LIVES), "{cases:?}");
}

/// The judge prices sections for itself. It must excuse each that the real meter holds back, and no other.
#[test]
fn the_judge_and_the_meter_agree_on_what_must_be_held_back() {
    let mut reasons = BTreeSet::new();
    for seed in 0..LIVES {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let world = World::new([]);
        let jobs = (0..dice.random_range(1..4)).map(|number| hostile_job(number, &mut dice));
        let jobs: Vec<_> = jobs.map(|job| job.check(&world.trust).unwrap()).collect();
        // Odd lives have the phone's limit. The judge allows for wrong clocks there, so it may excuse too much.
        let limits = [Limits::for_tests(), Limits::default()][seed as usize % 2];
        let mut events = history(&world, &jobs);
        events.retain(|event| seed % 2 == 1 || !matches!(event, Event::Limit(_)));
        let (mut meter, mut sent) = (phone::Meter::default(), Vec::new());
        for serial in 0..u64::from(DAYS) {
            let slot = FIRST_DAY.slots().start.plus(24 * serial as u32 + dice.random_range(0..24));
            let (mut cells, mut held) = (Vec::new(), Vec::new());
            for (job, number) in jobs.iter().zip(0..).filter(|(job, _)| job.slots.contains(slot)) {
                let (count, mut section) =
                    (dice.random_range(1..=job.counters[0].cap), phone::Squares::default());
                section.add(&[count.into()]);
                cells.push((number, 0, count.into()));
                let claim = Event::HeldBack(history::HeldBack { serial, job: number });
                match meter.pay(&phone::Tariff::of(job, slot).unwrap(), &section, &limits) {
                    Ok(_) => sent.push(claim),
                    Err(reason) => {
                        reasons.insert(format!("{reason:?}"));
                        held.push(claim);
                    }
                }
            }
            let (at_ms, key, offer, checkpoint, hash, size) = Default::default();
            let (phone, slot, contents) = (Some(0), slot.0, Contents::Cells(cells));
            let sealed =
                history::Sealed { serial, at_ms, phone, slot, key, offer, checkpoint, contents, hash, size };
            events.extend([Event::Sealed(sealed)].into_iter().chain(held));
        }
        let violations = |lie: Option<&Event>| {
            let judgement = checker::judge(events.iter().chain(lie).cloned().map(Ok)).unwrap();
            let mut checks = judgement.promises.iter().flat_map(|promise| &promise.checks);
            checks.find(|it| it.check == "held-back-only-if-needed").unwrap().violations
        };
        assert_eq!(violations(None), 0, "life {seed}");
        assert!(seed % 2 == 1 || sent.is_empty() || violations(sent.last()) > 0, "life {seed}");
    }
    assert!(reasons.iter().eq(["Job", "Pace", "Phone"]), "{reasons:?}");
}
