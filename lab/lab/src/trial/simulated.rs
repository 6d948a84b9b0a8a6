//! A trial's simulated fleet. Its rows are drawn by [`Crowd`], from the same guesses that `tally job plan` uses.
//!
//! The release that is made is the last of the job's first 28 days, because that is when phones' meters hold back most.
//! So each phone that has rows for it first lives through the earlier days.

use std::{thread, time::Instant};

use phone::{Action, MAX_WARNINGS, Meter};
use privacy::METER_DAYS;
use protocol::{Day, Slot, Slots};
use query::{Crowd, DrawnRow, Fleet, Schema, Walks};
use question::{CHECK_INS, Row, Value};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::{
    phones::{TrialJob, Uploads},
    report::{Kind, Report, Source},
};

/// Bounds the memory of a trial, and the time that counting takes after the deadline.
const MAX_RECORDS_BYTES: usize = 32 << 20;
/// The same for the cohorts whose truth is kept.
const MAX_COHORTS: usize = 1 << 20;

/// A schema guesses only at the action that a warning ends with. This is the chance that its user also took another that
/// the column `action` does not show, for each such pair.
const ALSO_TOOK: [(Action, Action, f64); 3] = [
    (Action::Reported, Action::Blocked, 0.5),
    (Action::Trusted, Action::Blocked, 0.1),
    (Action::Trusted, Action::Reported, 0.1),
];

/// How much of the machine a simulation may use.
#[derive(Clone, Copy)]
pub struct Effort {
    pub threads: usize,
    pub deadline: Instant,
}

struct Simulation<'a> {
    job: &'a TrialJob,
    crowd: &'a Crowd,
    walks: Walks<'a>,
    release: Slots,
    /// Of phones that have rows in the job's table on any one day.
    share: f64,
    /// Those of the built-in columns such as `was_blocked` that the job reads.
    evers: Vec<(&'static str, Action)>,
}

/// A row, and which of those columns are 1 although its `action` is another.
struct Acted<'a> {
    row: &'a DrawnRow<'a>,
    also: Vec<&'static str>,
}

/// Simulates the whole fleet, or as much of it as `effort` allows.
pub fn upload(job: &TrialJob, schema: &Schema, fleet: &Fleet, effort: Effort) -> (Uploads, Source) {
    let whole_releases = (job.job.slots.len().min(24 * METER_DAYS) / job.hours).max(1);
    let release = job.release_at(job.job.slots.start.plus((whole_releases - 1) * job.hours));
    // Listing a million domains takes time, so a column's rare values are drawn only if the job reads one as wide.
    let read = job.question.columns(&job.job);
    let sizes =
        schema.columns_for(&job.question).filter(|it| read.contains(&*it.name)).map(|it| it.values.size());
    let values = sizes.fold(MAX_WARNINGS as u64 + 1, u64::max).min(Crowd::MOST_VALUES);
    let (share, _) = fleet.rows_of(schema, &job.question.from);
    let (crowd, evers) = (&Crowd::with_commonest(values, schema, fleet), evers(job, schema));
    let walks = Walks::new(crowd, &job.question, schema, fleet);
    let simulation = &Simulation { job, crowd, walks, release, share, evers };

    let threads = effort.threads as u64;
    let parts: Vec<_> = thread::scope(|scope| {
        let start = |part| {
            let phones = fleet.phones / threads + u64::from(part < fleet.phones % threads);
            scope.spawn(move || simulation.run(phones, part, effort))
        };
        let running: Vec<_> = (0..threads).map(start).collect();
        running.into_iter().map(|part| part.join().expect("a simulation does not panic")).collect()
    });
    let simulated = parts.iter().map(|(_, phones)| phones).sum();
    let uploads =
        parts.into_iter().map(|(uploads, _)| uploads).fold(Uploads::none(job, release), Uploads::merge);
    (uploads, Source::Simulated { fleet: fleet.phones, phones: simulated })
}

/// Says what the simulation made up beyond the schema's guesses, and which counts it has not tested.
pub fn notes(job: &TrialJob, schema: &Schema, report: &Report) -> Vec<String> {
    let mut notes = Vec::new();
    if !evers(job, schema).is_empty() {
        let guess = |(last, other, chance): (Action, Action, f64)| {
            format!("{:.0}% of those who {} had also {}", 100.0 * chance, last.name(), other.name())
        };
        let guesses = ALSO_TOOK.map(guess).join(", ");
        notes.push(format!(
            "The schema guesses at one action for each warning. Of the simulated users, {guesses}."
        ));
    }
    if job.question.steps.len() > 1 {
        notes.push(
            "A simulated phone's events of one day come in any order, and its tables have nothing to do with each other. So this \
             shows the noise, and not how many phones would take a later step."
                .into(),
        );
    }
    let is_zero = |at: usize| report.rows.iter().all(|row| row.numbers[at].truth.is_none_or(|it| it == 0.0));
    let columns = report.columns.iter().enumerate();
    let untested =
        columns.filter(|(at, it)| it.kind != Kind::Measure && !report.rows.is_empty() && is_zero(*at));
    notes.extend(untested.map(|(_, column)| {
        format!(
            "The truth of {} is 0 in every row, so this trial does not test it. The schema's guesses may rule it out, or make \
             it too rare. Try the job on your own events, with --events.",
            column.name
        )
    }));
    notes
}

fn evers(job: &TrialJob, schema: &Schema) -> Vec<(&'static str, Action)> {
    let read = job.question.columns(&job.job);
    let is_built_in = |name| schema.columns(&job.question.from).any(|it| it.name == name && it.is_built_in());
    Action::EVER.into_iter().filter(|(name, _)| read.contains(name) && is_built_in(*name)).collect()
}

impl Simulation<'_> {
    /// Simulates up to `phones`, and says how many that was.
    fn run(&self, phones: u64, seed: u64, effort: Effort) -> (Uploads, u64) {
        let (mut dice, mut uploads) = (SmallRng::seed_from_u64(seed), Uploads::none(self.job, self.release));
        // A record is sorted as whole words, however few bits it has.
        let words = self.job.job.max_cohorts as usize * 8;
        let record_bytes = self.job.layout.bytes();
        let most_bytes = MAX_RECORDS_BYTES / effort.threads / record_bytes.max(words) * record_bytes;
        for done in 1..=phones {
            let live = if self.job.question.has_steps() { Self::walk } else { Self::live };
            let had_rows = live(self, &mut dice, &mut uploads);
            // Most phones have no rows, and take less time than a look at the clock.
            let should_look = had_rows || done.is_multiple_of(1 << 16);
            let is_full =
                uploads.records.len() >= most_bytes || uploads.truth.len() >= MAX_COHORTS / effort.threads;
            if should_look && (is_full || Instant::now() >= effort.deadline) {
                return (uploads, done);
            }
        }
        (uploads, phones)
    }

    /// One phone, from the job's first day to the end of the release. Returns whether it had rows for the release.
    fn live(&self, dice: &mut SmallRng, uploads: &mut Uploads) -> bool {
        let Self { job, crowd, release, share, .. } = self;
        // An even fleet would flatter the meter.
        let chance = Fleet::lasting_chance(*share, dice);
        let upload_with_rows = |day, dice: &mut SmallRng| {
            dice.random_bool(chance).then(|| Day(day).slots().start.plus(dice.random_range(0..24)))
        };
        let days = release.start.day().0..=Slot(release.end.0 - 1).day().0;
        let mut slots: Vec<_> = days.filter_map(|day| upload_with_rows(day, dice)).collect();
        if !slots.iter().any(|slot| release.contains(*slot)) {
            return false;
        }
        let (table, mut meter) = (&job.question.from, Meter::default());
        // A job on check_ins compiles only if every phone can afford it every day, so its earlier days do not matter.
        if table != CHECK_INS {
            let earlier = job.job.slots.start.day().0..release.start.day().0;
            slots.splice(..0, earlier.filter_map(|day| upload_with_rows(day, dice)));
        }
        let phone = crowd.description(dice);
        for slot in slots.into_iter().filter(|slot| job.job.slots.contains(*slot)) {
            if table == CHECK_INS {
                uploads.add(job, &mut meter, slot, crowd.phone(dice).rows(CHECK_INS));
            } else {
                let rows = crowd.events(&phone, table, dice);
                uploads.add(
                    job,
                    &mut meter,
                    slot,
                    &Vec::from_iter(rows.iter().map(|row| self.act(row, dice))),
                );
            }
        }
        true
    }

    /// The same for a job with steps. Every phone can afford that every day, so earlier releases do not matter.
    fn walk(&self, dice: &mut SmallRng, uploads: &mut Uploads) -> bool {
        let mut meter = Meter::default();
        let rows = self.walks.walk(self.release.len() / 24, dice, |day, rows| {
            uploads.add(self.job, &mut meter, self.release.start.plus(24 * day), rows);
        });
        rows > 0
    }

    fn act<'a>(&self, row: &'a DrawnRow<'a>, dice: &mut SmallRng) -> Acted<'a> {
        let ended_with =
            |last: Action| matches!(row.get(Action::COLUMN), Some(Value::Name(it)) if it == last.name());
        let mut also_took = |action: Action| {
            let pair = ALSO_TOOK.iter().find(|(last, other, _)| *other == action && ended_with(*last));
            pair.is_some_and(|(.., chance)| dice.random_bool(*chance))
        };
        let also =
            self.evers.iter().filter(|(_, action)| also_took(*action)).map(|(name, _)| *name).collect();
        Acted { row, also }
    }
}

impl Row for &Acted<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        if self.also.contains(&column) { Some(&Value::Integer(1)) } else { self.row.get(column) }
    }
}
