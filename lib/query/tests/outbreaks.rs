//! How soon outbreaks are found, and how often where there are none. The job, its noise, its threshold and the test for outbreaks
//! are the real ones. The counts are drawn for whole regions, from fixed seeds.
//!
//! `RUNS=20 make one IN=outbreaks FLAGS=--no-capture` prints the figures.

use std::{f64::consts::TAU, ops::Range};

use privacy::Noise;
use protocol::{CheckedJob, Hash, Release, Row, Slot, Slots};
use query::{
    Schema,
    outbreaks::{History, Outbreak, Watch},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Binomial, Distribution, LogNormal, Poisson};

const EXAMPLE: &str = include_str!("../../../examples/alerts/outbreaks.sql");
/// From the end of a release's hour until it is out.
const RELEASE_DELAY: f64 = 1.1;

fn compile(sql: &str) -> Result<CheckedJob, String> {
    let job = query::compile("a", sql, &Schema::EXAMPLE.parse().unwrap(), Slot(0))
        .map_err(|why| format!("{why:?}"))?;
    Ok(job.check_for(false).unwrap())
}

fn runs() -> Range<u64> {
    0..std::env::var("RUNS").map_or(1, |it| it.parse().unwrap())
}

/// 2% of phones are warned in a day. That swings by 60% over the day, is 15% more at weekends, and varies by 10% between days.
struct Fleet {
    /// The phones of each region.
    regions: Vec<f64>,
    days: u32,
    /// In which hours warnings are so many times as common.
    outbreak: (Range<u32>, f64),
    /// The uploads of these hours all come in the next.
    outage: Range<u32>,
}

impl Fleet {
    fn outbreaks(&self, seed: u64) -> Vec<Outbreak> {
        let first = compile(EXAMPLE).unwrap();
        let Some(watch @ Watch::Rate { numerator, .. }) = Watch::of(&first) else { panic!("it has no rate") };
        let second =
            protocol::Job { slots: Slots::starting(first.slots.end, first.slots.len()), ..(*first).clone() };
        let (mut history, terms) = (History::new(watch), [first, second.check_for(false).unwrap()]);
        let (mut dice, mut noise) = (ChaCha8Rng::seed_from_u64(seed), Noise::from_seed([seed as u8; 32]));
        let levels = Vec::from_iter(self.regions.iter().map(|_| self.levels(&mut dice)));
        for hour in (3..24 * self.days).filter(|hour| !self.outage.contains(hour)) {
            let (job, slots) = (&terms[hour as usize / (24 * 28)], Slots::starting(Slot(hour), 1));
            let (calibration, mut rows) = (job.scheduled(slots).unwrap().calibration, Vec::new());
            let hours = if hour == self.outage.end { 1 + self.outage.len() } else { 1 };
            for (cohort, (phones, levels)) in (0u64..).zip(self.regions.iter().zip(&levels)) {
                let all = Poisson::new(phones * hours as f64 / 24.0).unwrap().sample(&mut dice) as u64;
                let recent = &levels[hour as usize - 3..=hour as usize];
                let chance = 1.0 - (recent[3] / 2.0 - recent.iter().sum::<f64>()).exp();
                let mut exact = [all; 3];
                exact[numerator] = Binomial::new(all, chance).unwrap().sample(&mut dice);
                rows.extend(
                    calibration
                        .release(&exact, &mut noise)
                        .map(|values| Row { cohort: cohort.into(), values }),
                );
            }
            history.add(job, &Release { salt: Hash::default(), job: job.id(), slots, rows });
        }
        history.outbreaks().collect()
    }

    /// One region's warnings for each phone, in each hour.
    fn levels(&self, dice: &mut ChaCha8Rng) -> Vec<f64> {
        let (phase, (during, rise)) = (dice.random::<f64>(), &self.outbreak);
        let days = Vec::from_iter((0..self.days).map(|day| {
            LogNormal::new(0.0, 0.1).unwrap().sample(dice) * if day % 7 > 4 { 1.15 } else { 1.0 }
        }));
        let level = |hour: u32| {
            let rhythm = 1.0 + 0.6 * (TAU * (f64::from(hour) / 24.0 + phase)).sin();
            0.02 / 24.0 * rhythm * days[hour as usize / 24] * if during.contains(&hour) { *rise } else { 1.0 }
        };
        (0..24 * self.days).map(level).collect()
    }
}

#[test]
fn outbreaks_are_found_within_hours() {
    for (phones, rise, aim) in
        [(1.1e6, 10.0, 5.0), (1.1e6, 3.0, 8.0), (6.6e6, 3.0, 6.0), (3.3e5, 3.0, 16.0), (1.1e5, 10.0, 10.0)]
    {
        let fleet = Fleet { regions: vec![phones; 101], days: 10, outbreak: (200..240, rise), outage: 0..0 };
        let found = runs().flat_map(|seed| {
            let mut found = fleet.outbreaks(seed);
            found.retain(|it| it.found_in.start.0 >= 200);
            found.dedup_by_key(|it| it.cohort);
            found
        });
        let mut delays = Vec::from_iter(found.map(|it| f64::from(it.found_in.end.0 - 200) + RELEASE_DELAY));
        delays.sort_by(f64::total_cmp);
        delays.resize(fleet.regions.len() * runs().count(), f64::INFINITY);
        let (median, most) = (delays[delays.len() / 2], delays[delays.len() * 9 / 10]);
        println!("{rise} times among {phones} phones: median {median} h, 90% within {most} h");
        assert!(median <= aim);
    }
}

#[test]
fn rhythms_give_at_most_two_false_alerts_in_28_days_and_an_outage_gives_none() {
    let harmonic: f64 = (1..=250).map(|rank| 1.0 / f64::from(rank)).sum();
    let regions = (1..=250).map(|rank| 40e6 / harmonic / f64::from(rank)).collect();
    let fleet = Fleet { regions, days: 4 + 28, outbreak: (0..0, 1.0), outage: 484..490 };
    let found = Vec::from_iter(
        runs().map(|seed| Vec::from_iter(fleet.outbreaks(seed).iter().map(|it| it.found_in.start.0))),
    );
    println!("the hours of each run's false alerts: {found:?}");
    assert!(found.iter().all(|run| run.len() <= 2 && !run.iter().any(|hour| (484..490 + 24).contains(hour))));
}

#[test]
fn an_outbreak_is_one_alert_which_ends_with_it_or_once_it_is_the_new_level() {
    for (end, over) in [(250, 250..270), (24 * 21, 200 + 3 * 24..200 + 8 * 24)] {
        let fleet = Fleet { regions: vec![6.6e6], days: 21, outbreak: (200..end, 10.0), outage: 0..0 };
        let found = fleet.outbreaks(0);
        assert!(
            matches!(found[..], [Outbreak { ended: Some(Slot(at)), .. }] if over.contains(&at)),
            "{found:?}"
        );
    }
}

#[test]
fn a_domain_is_new_once_it_is_well_over_the_threshold_unless_it_was_there_last_week() {
    let job = compile("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, alert = TRUE) link_domain, COUNT(*) AS uploads FROM warnings GROUP BY 1").unwrap();
    let mut history = History::new(Watch::of(&job).unwrap());
    let key = |domain| question::domain_name::pack(domain).unwrap();
    // In thresholds, on each day.
    let domains = [
        ("always.com", [3, 3, 3, 3, 3, 3, 9, 3]),
        ("grows.com", [0, 0, 0, 0, 1, 3, 9, 0]),
        ("flickers.com", [0, 0, 0, 0, 0, 1, 0, 1]),
    ];
    for day in 0..8 {
        let slots = Slots::starting(Slot(24 * day as u32), 24);
        let threshold = job.scheduled(slots).unwrap().calibration.threshold as i64;
        let rows = domains
            .iter()
            .filter(|it| it.1[day] > 0)
            .map(|(domain, days)| Row { cohort: key(domain), values: vec![days[day] * threshold] });
        history.add(&job, &Release { salt: Hash::default(), job: job.id(), slots, rows: rows.collect() });
        assert_eq!(history.has_baseline(), day >= 4);
    }
    let found = Vec::from_iter(history.outbreaks().map(|it| (it.cohort, it.found_in.start, it.ended)));
    assert_eq!(found, [(key("grows.com"), Slot(24 * 5), Some(Slot(24 * 8)))]);
}

#[test]
fn a_job_that_cannot_be_watched_is_told_what_it_lacks() {
    for (from, to, hint) in [
        ("'1h'", "'6h'", "releases = '1h'"),
        ("region", "region, language", "1,000 cohorts"),
        (" / COUNT(*)", "", "select one rate"),
    ] {
        let why = compile(&EXAMPLE.replace(from, to)).err().unwrap();
        assert!(why.contains(hint), "{why}");
    }
}

#[test]
fn who_can_answer_is_measured_for_every_column_that_version_0_1_did_not_fill_in() {
    let is_measured = |schema: &str, what: &str| {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, max_groups_contributed = 1) {what}"
        );
        query::coverage::matters_to(&query::compile("a", &sql, &schema.parse().unwrap(), Slot(0)).unwrap())
    };
    let blocked = "COUNTIF(was_blocked = 1) AS n FROM warnings";
    for (what, expected) in [
        ("COUNTIF(warnings_recent > 0) AS n FROM check_ins", true),
        ("COUNT(*) AS uploads FROM check_ins WHERE hours_covered > 24", true),
        ("day_1_covered, COUNT(*) AS uploads FROM check_ins GROUP BY 1", true),
        (blocked, true),
        ("COUNTIF(warnings_seen > 0) AS n FROM check_ins", false),
        ("COUNTIF(action = 'blocked') AS n FROM warnings", false),
        ("COUNTIF(hours_ago > 3) AS n FROM warnings", false),
    ] {
        assert_eq!(is_measured(Schema::EXAMPLE, what), expected, "{what}");
    }
    let with_its_own = Schema::EXAMPLE.replace("\"score\"", "\"was_blocked\"");
    assert!(!is_measured(&with_its_own, &blocked.replace("= 1", "= 7")));
}
