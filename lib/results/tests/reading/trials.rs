//! Trials of a rollout on a made-up fleet. The counting is the phones' own, the noise the aggregators', and the verdict a front's.
//!
//! Each kind of day that a phone can have is counted once, with many coins. Phones are then drawn in classes, so 40 million cost no
//! more than 40. They keep their class, their habits and their arm from day to day.

use std::collections::BTreeMap;

use protocol::{CheckedJob, Hash, Release, Slot, Slots};
use query::{
    Schema,
    rollout::{Request, RolloutError, jobs},
};
use question::{CHECK_INS, Question, Stage, Value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Binomial;
use results::{Context, Evidence, ReleaseReport, StageReport, label};

pub const START: Slot = Slot(24 * 21_915);
/// The aim, and three guards that have nothing to do with it, which is the worst case for false alarms.
pub const RATES: [&str; 4] = [
    "COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings",
    "COUNTIF(warned = 'no') / COUNT(*) AS missed FROM scam_reports",
    "COUNTIF(score = 5) / COUNT(*) AS unsure FROM warnings",
    "COUNTIF(warnings_seen > 0) / COUNT(*) AS warned FROM check_ins",
];
const RATE: f64 = 0.15;
const MOST_ROWS: u32 = 24;
const COINS: u64 = 360;

/// Some phones: their share of the fleet, their chance of any event on a day, and their mean number if they have any.
type Class = (f64, f64, f64);
/// The schema's guess for warnings.
pub const EVEN: &[Class] = &[(1.0, 0.02, 1.5)];
/// As many phones have events each day, but half of them are from a fiftieth of the fleet, and have more.
pub const RETURNING: &[Class] = &[(0.98, 0.0102, 1.5), (0.02, 0.5, 3.0)];

/// The counts that a phone may send in a day, `uploads` first, each with its chance.
type Answers = Vec<(Vec<u64>, f64)>;
/// The share of a class that has each habit, and its answers.
type Habits = Vec<(f64, Answers)>;

#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub phones: u64,
    pub percent: u8,
    pub classes: &'static [Class],
    /// Whether all of a user's rows are hits or none is, which is the worst case. Otherwise each is decided anew.
    pub has_habits: bool,
    /// What the candidate adds to each rate of events.
    pub changes: [f64; 4],
    /// The share of the candidate's phones that still check in.
    pub survivors: f64,
    pub days: u32,
}

pub const TENTH: Trial = Trial {
    phones: 40_000_000,
    percent: 10,
    classes: EVEN,
    has_habits: false,
    changes: [0.0; 4],
    survivors: 1.0,
    days: 28,
};

/// A row that every rate counts, or that none does.
struct Row([Value; 4]);

/// The jobs of a trial, and what each kind of phone tells each in either arm.
pub struct Prepared {
    trial: Trial,
    /// The stage is the last.
    pub jobs: Vec<CheckedJob>,
    /// By job, arm and class.
    answers: Vec<[Vec<Habits>; 2]>,
}

impl question::Row for &Row {
    fn get(&self, column: &str) -> Option<&Value> {
        ["action", "warned", "score", "warnings_seen"]
            .iter()
            .position(|it| *it == column)
            .map(|at| &self.0[at])
    }
}

/// Each of `rates` is the options after epsilon, and what is selected.
pub fn compiled(rates: &[(&str, &str)], percent: u8) -> Result<Vec<CheckedJob>, RolloutError> {
    let sql = |(options, what): &(_, _)| {
        format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {what}")
    };
    let (sql, stage) = (Vec::from_iter(rates.iter().map(sql)), Stage { candidate: Hash::default(), percent });
    let request = Request { name: "trial", sql: &sql, higher_is_better: &[], model: 2, stage };
    let jobs = jobs(&request, &Schema::EXAMPLE.parse().unwrap(), START.into())?;
    Ok(jobs.into_iter().map(|it| it.check_for(false).unwrap()).collect())
}

/// What a phone with so many `rows` and `hits` sends to `job`.
fn counted(job: &CheckedJob, rows: u32, hits: u32) -> BTreeMap<Vec<u64>, f64> {
    let row = |is_hit: bool| {
        let name = |hit: &str, miss: &str| Value::Name(if is_hit { hit } else { miss }.into());
        Row([
            name("trusted", "none"),
            name("no", "yes"),
            Value::Integer(6 - i64::from(is_hit)),
            Value::Integer(rows.into()),
        ])
    };
    let question = job.question.parse::<Question>().unwrap().for_counting(job);
    let table =
        Vec::from_iter((0..if question.from == CHECK_INS { 1 } else { rows }).map(|at| row(at < hits)));
    let (touched, mut sent) = (question.touched(job, table.iter(), &()), BTreeMap::new());
    for coin in (0..COINS).map(|at| u64::MAX / COINS * at + u64::MAX / COINS / 2) {
        for cell in question.choose(job, touched.clone(), || coin) {
            let counts =
                cell.counts.iter().zip(&job.counters).map(|(count, it)| u64::from(*count).min(it.cap.into()));
            *sent.entry([1].into_iter().chain(counts).collect()).or_default() += 1.0 / COINS as f64;
        }
    }
    sent
}

/// Of a phone of this class, each of whose rows is a hit at this `rate`. `days` has what is `counted` for each number of rows and hits.
fn answers(days: &[Vec<BTreeMap<Vec<u64>, f64>>], (_, chance, mean): Class, rate: f64) -> Answers {
    let (mut all, mut of_hits) = (BTreeMap::<_, f64>::new(), vec![1.0]);
    for (rows, by_hits) in days.iter().enumerate() {
        let of_rows =
            if rows == 0 { 1.0 - chance } else { chance / mean * (1.0 - 1.0 / mean).powi(rows as i32 - 1) };
        for (sent, weight) in by_hits.iter().zip(&of_hits) {
            sent.iter()
                .for_each(|(counts, it)| *all.entry(counts.clone()).or_default() += of_rows * weight * it);
        }
        let padded = [&[0.0][..], &of_hits, &[0.0]].concat();
        of_hits = padded.windows(2).map(|it| it[0] * rate + it[1] * (1.0 - rate)).collect();
    }
    all.into_iter().collect()
}

/// How many of so many `phones` have each of these `chances`.
fn split(mut phones: u64, chances: impl Iterator<Item = f64>, dice: &mut ChaCha8Rng) -> Vec<u64> {
    let mut left = 1.0f64;
    let draw = |chance: f64| {
        let drawn = dice.sample(Binomial::new(phones, (chance / left.max(1e-12)).clamp(0.0, 1.0)).unwrap());
        (phones, left) = (phones - drawn, left - chance);
        drawn
    };
    chances.map(draw).collect()
}

impl Trial {
    pub fn prepare(self) -> Prepared {
        let jobs = compiled(&RATES.map(|it| ("", it)), self.percent).unwrap();
        let of_job = |(at, job): (usize, &CheckedJob)| {
            let days = Vec::from_iter(
                (0..=MOST_ROWS).map(|rows| Vec::from_iter((0..=rows).map(|hits| counted(job, rows, hits)))),
            );
            [RATE, RATE + self.changes.get(at).unwrap_or(&0.0)].map(|rate| {
                let habits =
                    if self.has_habits { vec![(rate, 1.0), (1.0 - rate, 0.0)] } else { vec![(1.0, rate)] };
                let of_class = |class: &Class| {
                    habits.iter().map(|(share, rate)| (*share, answers(&days, *class, *rate))).collect()
                };
                self.classes.iter().map(of_class).collect()
            })
        };
        Prepared { trial: self, answers: jobs.iter().enumerate().map(of_job).collect(), jobs }
    }
}

impl Prepared {
    /// The releases of one trial, each labelled in the `context` for its job's place and its day.
    pub fn releases(&self, seed: u64, context: impl Fn(usize, u32) -> Context) -> Evidence<&CheckedJob> {
        let (Trial { phones, percent, classes, survivors, days, .. }, dice) =
            (self.trial, &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut noise, share) = (privacy::Noise::from_seed(dice.random()), f64::from(percent) / 100.0);
        let of_class = |class: &Class| {
            split((phones as f64 * class.0) as u64, [1.0 - share, share * survivors].into_iter(), dice)
        };
        let (sizes, mut evidence) = (Vec::from_iter(classes.iter().map(of_class)), Evidence::new());
        for (at, (job, answers)) in self.jobs.iter().zip(&self.answers).enumerate() {
            let is_stage = at + 1 == self.jobs.len();
            let arms = [0, 1].map(|arm| {
                let mut kinds = Vec::new();
                for (sizes, habits) in sizes.iter().zip(&answers[arm]) {
                    kinds.extend(
                        split(sizes[arm], habits.iter().map(|it| it.0), dice)
                            .into_iter()
                            .zip(habits.iter().map(|it| &it.1)),
                    );
                }
                kinds
            });
            let release = |day: u32| {
                let slots = Slots::starting(START.plus(24 * day), 24);
                // Phones join on the first day, and have no rows from their arm yet.
                let rows =
                    (0..).zip(&arms).filter(|_| is_stage || day > 0).filter_map(|(arm, kinds): (u64, _)| {
                        let values = job
                            .scheduled(slots)?
                            .calibration
                            .release(&totals(job, kinds, dice), &mut noise)?;
                        Some(protocol::Row { cohort: arm.into(), values })
                    });
                (
                    job,
                    labelled(
                        job,
                        Release { salt: Hash::default(), job: job.id(), slots, rows: rows.collect() },
                        context(at, day),
                    ),
                )
            };
            let series = if is_stage { job.id().to_string() } else { job.name.clone() };
            evidence.insert(series, ((0..days).map(release).collect(), Vec::new()));
        }
        evidence
    }

    pub fn judge(&self, evidence: &Evidence<&CheckedJob>) -> StageReport {
        StageReport::of(self.jobs.last().unwrap(), None, evidence).unwrap()
    }
}

/// What so many phones of each of these `kinds` send to `job` in a day.
fn totals(job: &CheckedJob, kinds: &[(u64, &Answers)], dice: &mut ChaCha8Rng) -> Vec<u64> {
    let mut totals = vec![0; job.columns()];
    for (phones, answers) in kinds {
        for (phones, (counts, _)) in
            split(*phones, answers.iter().map(|it| it.1), dice).into_iter().zip(*answers)
        {
            totals.iter_mut().zip(counts).for_each(|(total, count)| *total += phones * count);
        }
    }
    totals
}

fn labelled(job: &CheckedJob, release: Release, context: Context) -> ReleaseReport {
    label(job, &[job.dimensions[0].domain.clone()], &release, Hash::default(), context).unwrap()
}
