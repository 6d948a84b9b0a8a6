//! Whether a rollout's candidate is better, from the releases of one stage.
//!
//! The interval is a confidence sequence (Robbins's normal mixture), so it may be read after every day, and acted on at any.
//! See journal/rollouts.md.

use serde::{Deserialize, Serialize};

use crate::{
    Interval, Total,
    rollout::{NARROW, REPEATS, Rate, SHARES, WIDE},
};

/// How often equal models may ever be told apart by the narrow rate, and by the wide one.
const NARROW_RISK: f64 = 0.04;
const WIDE_RISK: f64 = 0.01;
/// By how many standard deviations an arm's size may miss its share.
const SIZE_TOLERANCE: f64 = 4.0;

/// One release of a stage.
#[derive(Clone, Debug)]
pub struct StageDay {
    /// Phones join on a stage's first day, so it has their arms and hardly any rows.
    pub is_first: bool,
    /// The fewest uploads with which an arm is released.
    pub threshold: u64,
    /// The columns of the control and of the candidate, unless they were withheld.
    pub arms: [Option<Vec<Total>>; 2],
}

/// What the days so far say of the candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Chance could explain the difference.
    Undecided,
    /// It is better.
    Better,
    /// It is worse, if only on busy phones.
    Worse,
    /// On some day an arm had too few check-ins, so the arms cannot be compared.
    Unbalanced,
}

/// How a stage stood after one of its days.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// By all the days up to this.
    pub verdict: Verdict,
    /// This day's, in the control and in the candidate. `None` if they were withheld.
    pub check_ins: [Option<i64>; 2],
    /// In the same order, over all the days. `None` while noise hides whether an arm has rows.
    pub rates: Option<[f64; 2]>,
    /// The candidate's less the control's. At least 19 times in 20, the truth is within it on every day.
    pub difference: Option<Interval>,
}

/// One for each of the `days` of a stage in which `percent` of phones run the candidate.
pub fn readings(percent: u8, higher_is_better: bool, days: &[StageDay]) -> Vec<Reading> {
    let (mut whole, mut is_unbalanced) = (Vec::new(), false);
    let read = |day: &StageDay| {
        is_unbalanced |= day.is_unbalanced(f64::from(percent) / 100.0);
        if let [Some(control), Some(candidate)] = &day.arms
            && !day.is_first
            && [control.len(), candidate.len()] == [SHARES.len(); 2]
        {
            whole.push([control.clone(), candidate.clone()]);
        }
        let (narrow, wide) = (compare(&whole, NARROW, NARROW_RISK), compare(&whole, WIDE, WIDE_RISK));
        let gain = |(_, it): (_, Interval)| match higher_is_better {
            true => it,
            false => Interval { value: -it.value, low: -it.high, high: -it.low },
        };
        let verdict = match [narrow, wide].map(|it| it.map(gain)) {
            _ if is_unbalanced => Verdict::Unbalanced,
            gains if gains.iter().flatten().any(|it| it.high < 0.0) => Verdict::Worse,
            [Some(narrow), Some(wide)] if narrow.low > 0.0 && wide.value > 0.0 => Verdict::Better,
            _ => Verdict::Undecided,
        };
        let (rates, difference) = narrow.unzip();
        Reading { verdict, check_ins: day.sizes().map(|it| Some(it?.value as i64)), rates, difference }
    };
    days.iter().map(read).collect()
}

impl StageDay {
    fn sizes(&self) -> [Option<Total>; 2] {
        self.arms.each_ref().map(|arm| arm.as_ref()?.first().copied())
    }

    /// The same phones return each day, so sizes are not summed over days.
    fn is_unbalanced(&self, share: f64) -> bool {
        let sizes = self.sizes();
        [(0, 1.0 - share), (1, share)].into_iter().any(|(arm, share)| {
            let Some(other) = sizes[1 - arm] else { return false };
            let own = sizes[arm].map_or(self.threshold as f64, |it| it.value);
            let variance = (own + other.value) * share * (1.0 - share)
                + other.variance * (share.powi(2) + (1.0 - share).powi(2));
            share * (own + other.value) - own > SIZE_TOLERANCE * variance.sqrt()
        })
    }
}

/// Each arm's `rate` over these `days`, and their difference.
fn compare(days: &[[Vec<Total>; 2]], rate: Rate, risk: f64) -> Option<([f64; 2], Interval)> {
    let sum = |arm: usize, column: usize| Total::sum(days.iter().map(|day| day[arm][column]));
    let both = |column| Total::sum([0, 1].into_iter().map(|arm| sum(arm, column)));
    let (t, repeats) = (days.len() as f64, both(REPEATS));
    // At worst a phone treats all its rows alike, on every day. This is the mean number of days of a row's phone.
    let returns = 1.0 + 2.0 * (repeats.value + repeats.variance.sqrt()) / both(NARROW.rows).value.max(1.0);
    let alike = f64::from(rate.cap) * returns.min(t).max(1.0);
    let of_arm = |arm: usize| {
        let (hits, rows) = (sum(arm, rate.hits), sum(arm, rate.rows));
        let r = (hits.value / rows.value).clamp(0.0, 1.0);
        let noise = (hits.variance + r * r * rows.variance) / rows.value.powi(2);
        (rows.value > 4.0 * rows.variance.sqrt()).then_some((r, noise + alike * r * (1.0 - r) / rows.value))
    };
    let (control, candidate) = of_arm(0).zip(of_arm(1))?;
    let boundary = ((1.0 + 1.0 / t) * libm::log((1.0 + t) / (risk * risk))).sqrt();
    let (value, margin) = (candidate.0 - control.0, boundary * (control.1 + candidate.1).sqrt());
    Some(([control.0, candidate.0], Interval { value, low: value - margin, high: value + margin }))
}
