//! One phone's eight weeks.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use phone::{HOURS_AGO, Limits, Meter, Squares};
use protocol::{Day, Slot};
use query::{Crowd, DrawnRow, Fleet, Schema};
use question::{CHECK_INS, Row, Value, WARNINGS};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{check_ins::CheckIns, totals::Series};

pub const FIRST_DAY: Day = Day(21_000);
pub const DAYS: u32 = 56;
/// The days whose releases are made.
pub const REPORTED: Range<u32> = 28..DAYS;
/// In the first wave, half of the tenth largest region's phones are warned on each of these days.
const REGIONAL_WAVE: (&str, Range<u32>) = ("PK", 30..40);
/// In the second, the largest category of link is three times as common in these hours.
pub const CATEGORY_WAVE: (&str, Range<u32>) = ("shortener", 24 * 48 + 10..24 * 49 + 10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Every phone has the same daily chance of an event.
    Even,
    /// Each has a lasting chance of its own, and a tenth of the phones have 33% of the events.
    Uneven,
    /// The same, with 58%.
    Skewed,
    /// Even, with two waves.
    Wave,
}

pub struct World {
    pub kind: Kind,
    pub series: Vec<Series>,
    /// How many phones had any warnings, by day.
    pub warned: Vec<AtomicU32>,
    crowd: Crowd,
    /// The share of phones that have any rows in a day, by table.
    shares: BTreeMap<String, f64>,
    limits: Limits,
}

impl World {
    pub fn new(
        kind: Kind,
        crowd: Crowd,
        schema: &Schema,
        fleet: &Fleet,
        series: Vec<Series>,
        limits: Limits,
    ) -> Self {
        let share = |it: &Series| (it.question.from.clone(), fleet.rows_of(schema, &it.question.from).0);
        let shares = series.iter().filter(|it| it.question.from != CHECK_INS).map(share).collect();
        let zeros = |count| (0..count).map(|_| AtomicU32::new(0)).collect();
        Self { kind, series, warned: zeros(DAYS), crowd, shares, limits }
    }

    /// Lives so many phones, and returns the most ρ that one of them was charged in any 28 days.
    pub fn live(&self, phones: u64, seed: u64, shows_progress: bool) -> f64 {
        let (mut dice, mut most) = (ChaCha8Rng::seed_from_u64(seed), 0);
        let on_check_ins = self.series.iter().filter(|series| series.question.from == CHECK_INS);
        let mut check_ins: Vec<_> = on_check_ins.map(CheckIns::new).collect();
        for phone in 0..phones {
            if shows_progress && phone % phones.div_ceil(10) == 0 {
                eprintln!("{}%", 100 * phone / phones);
            }
            let charges = self.one_life(&mut check_ins, &mut dice);
            most = charges.windows(28).map(|days| days.iter().sum()).fold(most, u64::max);
        }
        check_ins.into_iter().for_each(CheckIns::finish);
        most as f64 / 2f64.powi(40)
    }

    /// Returns each day's charges.
    fn one_life(&self, check_ins: &mut [CheckIns<'_>], dice: &mut ChaCha8Rng) -> [u64; DAYS as usize] {
        let (phone, busyness) = (self.crowd.description(dice), self.busyness(dice));
        let (mut meter, mut charges) = (Meter::default(), [0; DAYS as usize]);
        let mut warnings = [0; DAYS as usize];
        let is_in_region = self.kind == Kind::Wave && is(&phone, "region", REGIONAL_WAVE.0);
        for day in 0..DAYS {
            let mut hour = None;
            for (table, share) in &self.shares {
                let is_in_wave = is_in_region && REGIONAL_WAVE.1.contains(&day) && table == WARNINGS;
                let chance = if is_in_wave { 0.5 } else { (share * busyness).min(1.0) };
                let draw = |dice: &mut ChaCha8Rng| {
                    dice.random_bool(chance).then(|| self.crowd.events(&phone, table, dice))
                };
                let mut rows = draw(dice).unwrap_or_default();
                // Two more draws, kept only where they fall within the wave, make exactly three times as many.
                if self.kind == Kind::Wave && table == WARNINGS && 24 * day + 24 > CATEGORY_WAVE.1.start {
                    let now = *hour.get_or_insert_with(|| 24 * day + dice.random_range(0..24));
                    let more = [draw(dice), draw(dice)].into_iter().flatten().flatten();
                    rows.extend(more.filter(|row| is_in_category_wave(row, now)));
                }
                if !rows.is_empty() {
                    let now = *hour.get_or_insert_with(|| 24 * day + dice.random_range(0..24));
                    if table == WARNINGS {
                        self.warned[day as usize].fetch_add(1, Relaxed);
                        warnings[day as usize] = rows.len();
                    }
                    charges[day as usize] += self.upload(&mut meter, table, &rows, now, dice);
                }
            }
        }
        check_ins.iter_mut().for_each(|job| job.add(&phone, &warnings));
        charges
    }

    fn upload(
        &self,
        meter: &mut Meter,
        table: &str,
        rows: &[DrawnRow<'_>],
        hour: u32,
        dice: &mut ChaCha8Rng,
    ) -> u64 {
        meter.forget_before(slot(hour));
        let mut charged = 0;
        for series in self.series.iter().filter(|series| series.question.from == table) {
            let chosen = series.question.cells(&series.job, rows.iter(), &(), || dice.random());
            if chosen.is_empty() {
                continue;
            }
            let (tariff, mut sent) = (&series.tariffs[hour as usize], chosen.clone());
            let mut paid = meter.pay(tariff, &Squares::of(&series.job, &sent), &self.limits);
            if paid.is_err() {
                // This leaves what the phone can still afford, and does not say what that costs.
                meter.clone().admit(tariff, &mut sent, &self.limits);
                paid = meter.pay(tariff, &Squares::of(&series.job, &sent), &self.limits);
            }
            series.add(hour, rows, &chosen, &sent);
            charged += paid.unwrap_or(0);
        }
        charged
    }

    /// What multiplies this phone's chances: a gamma variable with a mean of 1.
    fn busyness(&self, dice: &mut ChaCha8Rng) -> f64 {
        let exponential = -(1.0 - dice.random::<f64>()).ln();
        match self.kind {
            Kind::Even | Kind::Wave => 1.0,
            Kind::Uneven => exponential,
            // Jöhnk's method, for a shape of 1/4.
            Kind::Skewed => loop {
                let (x, y) = (dice.random::<f64>().powi(4), dice.random::<f64>().powf(4.0 / 3.0));
                if 0.0 < x + y && x + y <= 1.0 {
                    break 4.0 * exponential * x / (x + y);
                }
            },
        }
    }
}

/// Hours are counted from the first day's midnight.
pub fn slot(hour: u32) -> Slot {
    FIRST_DAY.slots().start.plus(hour)
}

fn is(row: &DrawnRow<'_>, column: &str, name: &str) -> bool {
    matches!(Row::get(&row, column), Some(Value::Name(its)) if its == name)
}

fn is_in_category_wave(row: &DrawnRow<'_>, now: u32) -> bool {
    let Some(&Value::Integer(ago)) = Row::get(&row, HOURS_AGO) else { return false };
    is(row, "link_category", CATEGORY_WAVE.0) && CATEGORY_WAVE.1.contains(&now.saturating_sub(ago as u32))
}
