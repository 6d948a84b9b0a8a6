//! When a job's releases fall, and how much noise each gets.
//!
//! Nobody asks for a release: the job's entry fixes them all. Each kind tiles the job's slots from the first.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use privacy::{Calibration, Fraction, METER_DAYS, Terms};
use serde::{Deserialize, Serialize};

use crate::{CheckedJob, Job, JobError, Slot, Slots, job::require};

const MAX_KINDS: usize = 4;

/// Releases of one length, back to back. The last is cut short at the job's end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseKind {
    /// Slots in each release: a multiple of the job's window.
    pub length: u32,
    /// The share of the budget that each spends in its windows.
    pub share: Fraction,
    /// The derived integers, by the number of days that a release touches. They are logged, not recomputed,
    /// because floating point differs between machines.
    pub calibrations: BTreeMap<u32, Calibration>,
}

/// One release that a job will have.
#[derive(Clone, Copy, Debug)]
pub struct Scheduled<'a> {
    /// What it covers.
    pub slots: Slots,
    /// What it spends.
    pub share: Fraction,
    /// Its noise and thresholds.
    pub calibration: &'a Calibration,
}

impl ReleaseKind {
    /// A kind whose integers [`Job::calibrated`] will fill in.
    pub fn new(length: u32, share: Fraction) -> Self {
        Self { length, share, calibrations: BTreeMap::new() }
    }

    /// The ranges that touch `during`, in a job that runs for the slots `job`.
    fn ranges(&self, job: Slots, during: Slots) -> impl Iterator<Item = Slots> {
        let (length, during) = (self.length, during.within(job));
        let first = during.start.0 - (during.start.0 - job.start.0) % length;
        let end = if during.is_empty() { first } else { during.end.0 };
        (first..end)
            .step_by(length as usize)
            .map(move |start| Slots::starting(Slot(start), length).within(job))
    }

    fn days_touched(&self, job: Slots) -> BTreeSet<u32> {
        self.ranges(job, job).map(Slots::days_touched).collect()
    }
}

impl Job {
    /// Derives the integers for the worst case, in which a phone reaches every bound on every day.
    pub fn calibrated(self) -> Result<Self, JobError> {
        self.with_noise(&[])
    }

    /// Derives them from each column's standard deviation in a release that has the whole budget, `uploads` first.
    /// With none given, it is [`calibrated`](Self::calibrated).
    pub fn with_noise(mut self, noise: &[f64]) -> Result<Self, JobError> {
        self.check_shape()?;
        let (terms, margin) = (self.terms(), self.pace_margin());
        for kind in &mut self.releases {
            kind.calibrations.clear();
            for days in kind.days_touched(self.slots) {
                let chosen = noise.iter().map(|sd| sd * sd / kind.share.to_f64());
                let calibration = match &terms {
                    Some(terms) if noise.is_empty() => {
                        let least = terms.calibrate(kind.share, days)?.variances;
                        terms.with_variances(
                            kind.share,
                            days,
                            least.into_iter().map(|it| it as f64 * margin),
                        )?
                    }
                    Some(terms) => terms.with_variances(kind.share, days, chosen)?,
                    None => Calibration::exact(self.k, days, 1 + self.counters.len()),
                };
                kind.calibrations.insert(days, calibration);
            }
        }
        Ok(self)
    }

    /// By how much the dearest 28 days of a phone that answers daily can exceed their share of its total. The job's shape must
    /// be sound.
    ///
    /// A meter holds a longer job to that share. The i-th section in a release costs 2i − 1 times the first, so 28 days can hold the
    /// dear end of a release of m days without its cheap start. That adds at most the cost of m/4 average days.
    pub fn pace_margin(&self) -> f64 {
        let longest = self.releases.iter().flat_map(|kind| kind.days_touched(self.slots)).max().unwrap_or(1);
        let is_uneven = self.slots.days_touched() > METER_DAYS && longest > 1;
        if is_uneven { 1.0 + f64::from(longest) / f64::from(4 * METER_DAYS) } else { 1.0 }
    }

    pub(crate) fn check_schedule(&self) -> Result<(), JobError> {
        require((1..=MAX_KINDS).contains(&self.releases.len()), "a job needs 1 to 4 kinds of release")?;
        let window = self.releases[0].length;
        require(
            window > 0 && self.slots.len().is_multiple_of(window),
            "a job must run for a whole number of its shortest release",
        )?;
        require(
            self.releases.is_sorted_by(|a, b| a.length < b.length && b.length.is_multiple_of(window)),
            "kinds of release must be listed shortest first, and each must be a multiple of the shortest",
        )?;
        require(
            Fraction::sum_is_at_most_one(self.releases.iter().map(|kind| kind.share)),
            "the shares of a job's kinds of release must add up to at most 1",
        )
    }

    pub(crate) fn check_calibrations(&self) -> Result<(), JobError> {
        let terms = self.terms();
        for kind in &self.releases {
            let complete = kind.calibrations.keys().eq(&kind.days_touched(self.slots));
            require(complete, "the job's derived integers do not match its releases")?;
            for (&days, claimed) in &kind.calibrations {
                match &terms {
                    Some(terms) => terms.check(kind.share, days, claimed)?,
                    None => require(
                        *claimed == Calibration::exact(self.k, days, 1 + self.counters.len()),
                        "the job's derived integers do not match its k",
                    )?,
                }
            }
        }
        Ok(())
    }

    /// Every column gets an equal part of the budget.
    fn terms(&self) -> Option<Terms> {
        let caps: Vec<u32> = [1].into_iter().chain(self.counters.iter().map(|counter| counter.cap)).collect();
        let weight = Fraction::new(1, caps.len() as u32).expect("there is at least one column");
        Some(Terms {
            budget: self.budget?,
            days: self.slots.days_touched(),
            max_cohorts: self.max_cohorts,
            k: self.k,
            weights: vec![weight; caps.len()],
            caps,
        })
    }
}

impl CheckedJob {
    /// All the job's releases, by first slot and then by length.
    pub fn schedule(&self) -> Vec<Scheduled<'_>> {
        self.schedule_during(self.slots)
    }

    /// The slots of the same releases as [`Self::schedule_during`] gives, but quickly, and perhaps more than once each.
    pub fn ranges_during(&self, during: Slots) -> impl Iterator<Item = Slots> {
        self.releases.iter().flat_map(move |kind| kind.ranges(self.slots, during))
    }

    /// Those of the job's releases that cover any of `during`.
    pub fn schedule_during(&self, during: Slots) -> Vec<Scheduled<'_>> {
        let mut all = BTreeMap::new();
        for kind in &self.releases {
            for slots in kind.ranges(self.slots, during) {
                // A longer kind's last release, cut short, can coincide with a shorter kind's.
                let calibration = &kind.calibrations[&slots.days_touched()];
                all.entry(slots).or_insert(Scheduled { slots, share: kind.share, calibration });
            }
        }
        all.into_values().collect()
    }

    /// The release that covers exactly `slots`, if the schedule has one.
    pub fn scheduled(&self, slots: Slots) -> Option<Scheduled<'_>> {
        self.schedule_during(Slots::starting(slots.start, 1))
            .into_iter()
            .find(|release| release.slots == slots)
    }

    /// The window that holds `slot`, if the job runs then. Counts are kept by window.
    pub fn window_at(&self, slot: Slot) -> Option<Slots> {
        let start = || Slot(slot.0 - (slot.0 - self.slots.start.0) % self.window());
        self.slots.contains(slot).then(|| Slots::starting(start(), self.window()))
    }

    /// The numbers of the windows that make up `slots`, if it is whole windows of this job.
    pub fn windows_in(&self, slots: Slots) -> Option<Range<u32>> {
        let number = |slot: Slot| {
            let offset = slot.0 - self.slots.start.0;
            offset.is_multiple_of(self.window()).then(|| offset / self.window())
        };
        if slots.is_empty() || !self.slots.covers(slots) {
            return None;
        }
        Some(number(slots.start)?..number(slots.end)?)
    }

    /// Slots in each window.
    pub fn window(&self) -> u32 {
        self.releases[0].length
    }
}
