//! How soon outbreaks are found, and how often where there are none. The job, what a phone counts, the noise, the threshold,
//! the estimates and the test are the real ones. How many phones of each kind check in is drawn, from fixed seeds.
//!
//! `RUNS=40 cargo nextest run --workspace --lib --no-capture alerts::tests` prints the figures.

use std::{f64::consts::TAU, ops::Range};

use phone::{Columns, Config, Event, Limits, MemoryStorage, Phone};
use privacy::Noise;
use protocol::{CheckedJob, Endorsers, Entry, Release, Row, encode};
use query::Schema;
use question::Question;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Binomial, Distribution, LogNormal, Poisson};

use super::*;
use crate::{Context, ReleaseReport, label};

mod limits;

const EXAMPLE: &str = include_str!("../../../../examples/alerts/outbreaks.sql");
/// A midnight.
const FIRST: u32 = 22_000 * 24;
/// From the end of a release's hour until it is out.
const RELEASE_DELAY: f64 = 1.1;

fn compile(sql: &str) -> Result<CheckedJob, String> {
    let job = query::compile("a", sql, &Schema::EXAMPLE.parse().unwrap(), Slot(FIRST));
    Ok(job.map_err(|why| format!("{why:?}"))?.check_for(false).unwrap())
}

fn runs() -> Range<u64> {
    0..std::env::var("RUNS").map_or(1, |it| it.parse().unwrap())
}

fn report(job: &CheckedJob, slots: Slots, rows: Vec<Row>, context: Context) -> ReleaseReport {
    let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
    let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
    label(job, &domains, &release, Hash::default(), context).unwrap()
}

/// What a real phone adds to each column of `job`, if it was warned so many hours before its upload.
fn counted(job: &CheckedJob, hours_ago: u64) -> Vec<u64> {
    let ledger =
        tlog::Policy { log: tlog::Signer::log("log", &[0; 32]).vkey(), witnesses: Vec::new(), quorum: 0 };
    let trust = protocol::Trust {
        deployment: "test".into(),
        no_noise_jobs: false,
        days_per_token: protocol::RunLength::ONE_DAY,
        vendor: Default::default(),
        chip_endorsers: Default::default(),
        ledger,
    };
    let config = Config::new(trust, Endorsers::default(), Limits::default());
    let (mut phone, now) = (Phone::open(config, MemoryStorage::default()).unwrap(), Slot(FIRST + 12).time());
    phone.opt_in().unwrap();
    phone.describe(Columns::default().name("region", "NG")).unwrap();
    phone.record(Event::new("warnings", Columns::default()).at(now - 3600 * hours_ago)).unwrap();
    let cohorts = phone.try_job(&encode(&Entry::Job(Job::clone(job))), now).unwrap();
    let counts = job.counters.iter().map(|counter| cohorts[0].counts.iter().find(|it| it.0 == counter.name));
    [1].into_iter().chain(counts.map(|it| it.map_or(0, |it| it.1))).collect()
}

/// 2% of phones are warned in a day. That swings by 60% over the day, is 15% more at weekends, and varies by 10% between days.
#[derive(Default)]
struct Fleet {
    /// The phones of each region.
    regions: Vec<f64>,
    days: u32,
    /// In which hours warnings are so many times as common.
    outbreak: (Range<u32>, f64),
    /// The uploads of these hours all come in the next.
    outage: Range<u32>,
    /// A tenth of the phones can answer before these hours, and all after them.
    update: Range<u32>,
}

impl Fleet {
    /// Every alert, with hours that count from the first.
    fn alerts(&self, seed: u64) -> Vec<(Vec<Value>, u32, Option<u32>)> {
        let first = compile(EXAMPLE).unwrap();
        let second = Job { slots: Slots::starting(first.slots.end, first.slots.len()), ..Job::clone(&first) };
        let by_age = Vec::from_iter((0..=6).map(|age| counted(&first, age)));
        let terms = [first, second.check_for(false).unwrap()];
        let watcher = Watcher::new(&terms[0], &terms, Slot(FIRST)).unwrap();
        let (mut dice, mut noise) = (ChaCha8Rng::seed_from_u64(seed), Noise::from_seed([seed as u8; 32]));
        let (levels, mut all) =
            (Vec::from_iter(self.regions.iter().map(|_| self.levels(&mut dice))), Vec::new());
        for hour in (6..24 * self.days).filter(|hour| !self.outage.contains(hour)) {
            let (job, slots) = (&terms[hour as usize / (24 * 28)], Slots::starting(Slot(FIRST + hour), 1));
            let (calibration, mut rows) = (job.scheduled(slots).unwrap().calibration, Vec::new());
            let hours = if hour == self.outage.end { 1 + self.outage.len() } else { 1 };
            let updated = (f64::from(hour) - f64::from(self.update.start)) / self.update.len().max(1) as f64;
            for (cohort, (phones, levels)) in (0u64..).zip(self.regions.iter().zip(&levels)) {
                let mean = phones * updated.clamp(0.1, 1.0) * hours as f64 / 24.0;
                let (mut left, mut exact) = (Poisson::new(mean).unwrap().sample(&mut dice) as u64, [0; 3]);
                // Each phone goes by its newest warning. Half of the upload's own hour has passed.
                for (age, adds) in by_age.iter().enumerate() {
                    let level = levels[hour as usize - age] * if age == 0 { 0.5 } else { 1.0 };
                    let chance = if age + 1 == by_age.len() { 1.0 } else { 1.0 - (-level).exp() };
                    let these = Binomial::new(left, chance).unwrap().sample(&mut dice);
                    left -= these;
                    exact.iter_mut().zip(adds).for_each(|(total, adds)| *total += these * adds);
                }
                rows.extend(
                    calibration
                        .release(&exact, &mut noise)
                        .map(|values| Row { cohort: cohort.into(), values }),
                );
            }
            all.extend(watcher.read(&report(job, slots, rows, Context::default())));
        }
        let oldest_first = watcher.alerts(&all).alerts.into_iter().rev();
        oldest_first
            .map(|it| (it.labels, it.slots.start.0 - FIRST, it.ended.map(|it| it.0 - FIRST)))
            .collect()
    }

    /// One region's warnings for each phone, in each hour.
    fn levels(&self, dice: &mut ChaCha8Rng) -> Vec<f64> {
        let (phase, (during, rise)) = (dice.random::<f64>(), &self.outbreak);
        let of_day =
            |day| LogNormal::new(0.0, 0.1).unwrap().sample(dice) * if day % 7 > 4 { 1.15 } else { 1.0 };
        let days = Vec::from_iter((0..self.days).map(of_day));
        let level = |hour: u32| {
            let rhythm = 1.0 + 0.6 * (TAU * (f64::from(hour) / 24.0 + phase)).sin();
            0.02 / 24.0 * rhythm * days[hour as usize / 24] * if during.contains(&hour) { *rise } else { 1.0 }
        };
        (0..24 * self.days).map(level).collect()
    }
}

/// The alerts of daily releases in which each of `rates` in turn is that of 100,000 check-ins. The last has these `caveats`.
fn of_days(alert: &str, column: &str, rates: &[f64], caveats: &[Caveat]) -> Vec<Alert> {
    let sql = format!(
        "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, alert = {alert}) \
         COUNTIF({column} > 0) / COUNT(*) AS warned FROM check_ins"
    );
    let job = compile(&sql).unwrap();
    let (watcher, warned) = (Watcher::new(&job, [], Slot(FIRST)).unwrap(), counted(&job, 0));
    let quiet =
        Vec::from_iter([1].into_iter().chain(
            job.counters.iter().map(|it| {
                u64::from(!job.question.parse::<Question>().unwrap().select.contains_key(&it.name))
            }),
        ));
    let read = |(day, rate): (usize, &f64)| {
        let total = |(a, b): (&u64, &u64)| (1e5 * (rate * *a as f64 + (1.0 - rate) * *b as f64)) as i64;
        let rows = vec![Row { cohort: 0u64.into(), values: warned.iter().zip(&quiet).map(total).collect() }];
        let mut report =
            report(&job, Slots::starting(Slot(FIRST + 24 * day as u32), 24), rows, Context::default());
        report.caveats = if day + 1 == rates.len() { caveats.into() } else { Vec::new() };
        watcher.read(&report)
    };
    watcher.alerts(&Vec::from_iter(rates.iter().enumerate().filter_map(read))).alerts
}

#[test]
fn outbreaks_are_found_within_hours() {
    for (phones, rise, aim) in [(1.1e6, 10.0, 5.0), (1.1e6, 3.0, 8.0), (6.6e6, 3.0, 6.0), (1.1e5, 10.0, 12.0)]
    {
        let fleet =
            Fleet { regions: vec![phones; 101], days: 10, outbreak: (200..240, rise), ..Fleet::default() };
        let firsts = |seed| {
            let during = fleet.alerts(seed).into_iter().filter(|it| it.1 >= 200);
            BTreeMap::from_iter(during.rev().map(|(labels, hour, _)| (labels, hour))).into_values()
        };
        let mut delays =
            Vec::from_iter(runs().flat_map(firsts).map(|hour| f64::from(hour + 1 - 200) + RELEASE_DELAY));
        delays.sort_by(f64::total_cmp);
        delays.resize(fleet.regions.len() * runs().count(), f64::INFINITY);
        let (median, most) = (delays[delays.len() / 2], delays[delays.len() * 9 / 10]);
        println!("{rise} times among {phones} phones: median {median} h, 90% within {most} h");
        assert!(median <= aim);
    }
}

#[test]
fn rhythms_give_at_most_two_false_alerts_in_28_days_and_an_outage_or_an_update_gives_none() {
    let harmonic: f64 = (1..=240).map(|rank| 1.0 / f64::from(rank)).sum();
    let regions = (1..=240).map(|rank| 40e6 / harmonic / f64::from(rank)).collect();
    let fleet = Fleet { regions, days: 4 + 28, outage: 484..490, update: 150..198, ..Fleet::default() };
    let found = Vec::from_iter(runs().map(|seed| Vec::from_iter(fleet.alerts(seed).iter().map(|it| it.1))));
    println!("the hours of each run's false alerts: {found:?}");
    let is_upset = |hour: &u32| (484..490 + 24).contains(hour) || fleet.update.contains(hour);
    assert!(found.iter().all(|run| run.len() <= 2 && !run.iter().any(is_upset)));
}

#[test]
fn an_outbreak_is_one_alert_which_ends_with_it_or_once_it_is_the_new_level() {
    for (end, over) in [(250, 250..270), (24 * 21, 200 + 3 * 24..200 + 8 * 24)] {
        let fleet = Fleet { regions: vec![6.6e6], days: 21, outbreak: (200..end, 10.0), ..Fleet::default() };
        let found = fleet.alerts(0);
        assert!(matches!(found[..], [(_, _, Some(at))] if over.contains(&at)), "{found:?}");
    }
}

#[test]
fn a_limit_needs_no_baseline_and_is_passed_only_beyond_the_noise() {
    let days = |alert: &str, rates: &[f64]| {
        let found = of_days(alert, "warnings_recent", rates, &[]);
        Vec::from_iter(found.iter().map(|it| ((it.slots.start.0 - FIRST) / 24, it.ended.is_some())))
    };
    assert_eq!(days("'warned > 20%'", &[0.25]), [(0, false)]);
    assert_eq!(days("'warned > 0.2'", &[0.1, 0.201, 0.199, 0.25, 0.25, 0.1]), [(3, true)]);
    assert_eq!(days("'Warned <= 5 %, warned > .2'", &[0.1, 0.03]), [(1, false)]);
    let text = &of_days("'warned > 20%'", "warnings_recent", &[0.25], &[Caveat::Partial])[0].text;
    assert!(
        text.starts_with("a: warned is over 20% for all phones. It was 25% (24.")
            && text.ends_with("marked partial."),
        "{text}"
    );
}

#[test]
fn a_release_whose_marks_explain_a_rise_raises_no_alert() {
    let count =
        |caveats: &[Caveat]| of_days("TRUE", "warnings_seen", &[0.02, 0.02, 0.02, 0.02, 0.08], caveats).len();
    assert_eq!([count(&[]), count(&[Caveat::AfterOutage]), count(&[Caveat::Unverified])], [1, 0, 1]);
}

#[test]
fn a_domain_is_new_once_it_is_well_over_the_threshold_unless_it_was_there_last_week() {
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, alert = TRUE) link_domain, COUNT(*) AS uploads FROM warnings GROUP BY 1";
    let job = compile(sql).unwrap();
    let (watcher, mut all) = (Watcher::new(&job, [], Slot(FIRST)).unwrap(), Vec::new());
    // In thresholds, on each day.
    let domains = [
        ("always.com", [3, 3, 3, 3, 3, 3, 9, 3]),
        ("flickers.com", [0, 0, 0, 0, 0, 1, 0, 1]),
        ("grows.com", [0, 0, 0, 0, 1, 3, 9, 0]),
    ];
    for day in 0..8 {
        let slots = Slots::starting(Slot(FIRST + 24 * day as u32), 24);
        let threshold = job.scheduled(slots).unwrap().calibration.threshold as i64;
        let rows = domains.iter().filter(|it| it.1[day] > 0).map(|(domain, days)| Row {
            cohort: question::domain_name::pack(domain).unwrap(),
            values: vec![days[day] * threshold],
        });
        all.extend(watcher.read(&report(&job, slots, rows.collect(), Context::default())));
        assert_eq!(watcher.alerts(&all).has_baseline, day >= 4);
    }
    let found = watcher.alerts(&all).alerts.into_iter().map(|it| (it.labels, it.slots.start, it.ended));
    let grows = vec![Value::Name("grows.com".into())];
    assert_eq!(Vec::from_iter(found), [(grows, Slot(FIRST + 24 * 5), Some(Slot(FIRST + 24 * 8)))]);
}

#[test]
fn an_alert_that_cannot_be_had_is_refused_with_what_would_work() {
    for (from, to, hint) in [
        ("'1h'", "'7d'", "give a limit"),
        (" / COUNT(*)", "", "no rate to watch"),
        ("alert = TRUE", "alert = 3", "give TRUE"),
        ("alert = TRUE", "alert = 'warned > 20'", "20%"),
        ("alert = TRUE", "alert = 'warned > nan'", "cannot be read"),
        ("alert = TRUE", "alert = 'wraned rises'", "use warned"),
    ] {
        let why = compile(&EXAMPLE.replace(from, to)).err().unwrap();
        assert!(why.contains(hint), "{why}");
    }
    let weekly = EXAMPLE.replace("'1h'", "'7d'").replace("alert = TRUE", "alert = 'warned > 1%'");
    assert!(Watcher::new(&compile(&weekly).unwrap(), [], Slot(FIRST)).is_some());
    assert!(
        Watcher::new(&compile(&EXAMPLE.replace("alert = TRUE", "alert = FALSE")).unwrap(), [], Slot(FIRST))
            .is_none()
    );
}

#[test]
fn the_phones_that_lack_recent_warnings_are_measured() {
    let edition = |sql: &str| query::coverage::edition(&compile(sql).unwrap());
    assert_eq!([edition(EXAMPLE), edition(&EXAMPLE.replace("warnings_recent", "warnings_seen"))], [3, 1]);
    let job = compile(EXAMPLE).unwrap();
    let rolls = query::rolls::lacking(&job, Slot(FIRST).day(), &Schema::EXAMPLE.parse().unwrap(), &[]);
    assert!(rolls.iter().any(|it| query::rolls::demands(it).is_some_and(|it| it.edition == 3)));
}

#[test]
fn a_limit_is_watched_in_a_lead_ins_hours_and_a_rise_is_not() {
    let is_watched = |alert: &str| {
        let job = compile(&EXAMPLE.replace("'1h'", "'1d'").replace("alert = TRUE", alert)).unwrap();
        let notes = Notes { lead_in_hours: Some(5), ..Notes::of(&job) }.text();
        let job = Job { notes, ..Job::clone(&job) }.check_for(false).unwrap();
        let lead_in = query::lead_in::of(&job).unwrap().check_for(false).unwrap();
        let watcher = Watcher::new(&job, [&lead_in], Slot(FIRST)).unwrap();
        let hour = report(&lead_in, Slots::starting(Slot(FIRST - 1), 1), Vec::new(), Context::default());
        watcher.wants(&lead_in, hour.slots) && watcher.alerts(&watcher.read(&hour)).unwatched.is_empty()
    };
    assert_eq!(["alert = 'warned > 1%'", "alert = TRUE"].map(is_watched), [true, false]);
}

#[test]
fn any_text_as_an_alert_is_refused_or_names_a_measure() {
    let pieces = ["warned", "warned", " rises", ">", "<", "=", "%", ",", " ", "0.2", "1e999", "-", "é", "5"];
    let (mut dice, mut accepted) = (ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..600 {
        let rest = String::from_iter(
            (0..dice.random_range(0..4)).map(|_| pieces[dice.random_range(0..pieces.len())]),
        );
        if let Ok(job) = compile(&EXAMPLE.replace("alert = TRUE", &format!("alert = 'warned{rest}'"))) {
            assert!(Notes::of(&job).alerts.iter().all(|it| it.of == "warned"), "{rest}");
            accepted += 1;
        }
    }
    assert!(accepted > 0);
}
