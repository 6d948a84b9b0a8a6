//! Alerts, with names and in words. Fronts and readers both work them out here, each from the reports of releases that it has
//! checked, so an alert rests on the estimates and the marks that a reader is shown.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use jiff::Timestamp;
use protocol::{Hash, Job, Slot, Slots, encode};
use query::{
    Caveat, Interval,
    alerts::{self, Episode, HISTORY_HOURS, LISTED_HOURS, Reading, Track},
    lead_in,
};
use question::{CHECK_INS, Notes, Question, Value, Watch, When};
use serde::{Deserialize, Serialize};

use crate::{LabelledRow, ReleaseReport, Selection, sums::asks_the_same};

/// Of each release, the largest are watched. It bounds the memory that a job's history takes.
const MAX_COHORTS: usize = 1000;

/// A job that asks for alerts, and those of the last week.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watched {
    /// The job's name.
    pub job: String,
    /// The end of its newest release that could be used.
    pub until: Option<Slot>,
    /// Whether that release could have raised each kind of alert. A rise or a new domain takes four days of releases before it.
    pub has_baseline: bool,
    /// Newest first.
    pub alerts: Vec<Alert>,
}

/// One cohort's. It is also the body of a call to the webhook.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// Of its job's name, its condition, its cohort and its UTC day. Every front gives the same.
    pub id: Hash,
    /// The job's name.
    pub job: String,
    /// The condition that was met.
    pub watch: Watch,
    /// What the labels are.
    pub dimensions: Vec<String>,
    /// The cohort's value in each dimension. A subtotal has fewer.
    pub labels: Vec<Value>,
    /// The release that raised it.
    pub slots: Slots,
    /// The end of the first release by which it was over.
    pub ended: Option<Slot>,
    /// The number, as that release shows it.
    pub observed: Interval,
    /// The baseline, the limit, or the threshold that a domain used to be under.
    pub against: f64,
    /// That release's.
    pub caveats: Vec<Caveat>,
    /// All that in a sentence.
    pub text: String,
}

/// The job that stands for a name, which has alerts.
pub struct Watcher {
    job: Job,
    watches: Vec<Watch>,
    now: Slot,
}

/// What a [`Watcher`] needs of one release.
pub struct Readings {
    slots: Slots,
    threshold: f64,
    caveats: Vec<Caveat>,
    dimensions: Vec<String>,
    /// Each cohort's labels, and its number for each watch.
    cohorts: Vec<(Vec<Value>, Vec<Option<Interval>>)>,
}

impl Watcher {
    /// `None` if `job` has no alerts.
    pub fn new(job: &Job, now: Slot) -> Option<Self> {
        let watches = Notes::of(job).alerts;
        (!watches.is_empty()).then(|| Self { job: job.clone(), watches, now })
    }

    /// The releases that it needs: the shortest, and a lead-in's if it takes those too.
    pub fn selections(&self) -> impl Iterator<Item = Selection> + use<> {
        let shortest =
            Selection { from: Some(self.now.0.saturating_sub(HISTORY_HOURS)), ..Selection::default() };
        let has_other_lead_in = lead_in::hours(&self.job).is_some() && self.job.releases[0].length > 1;
        let hourly =
            (has_other_lead_in && self.has_only_limits()).then_some(Selection { hours: Some(1), ..shortest });
        [shortest].into_iter().chain(hourly)
    }

    /// A limit is the same for releases of any length, and a baseline is not.
    fn has_only_limits(&self) -> bool {
        self.watches.iter().all(|it| matches!(it.when, When::Above(_) | When::Below(_)))
    }

    /// Whether the releases of this job of the name can be held against those of the present one.
    pub fn takes(&self, job: &Job) -> bool {
        let shortest = |job: &Job| job.releases.first().map(|kind| kind.length);
        asks_the_same(&self.job, job) && (self.has_only_limits() || shortest(&self.job) == shortest(job))
    }

    /// Those of a release of a job that it [takes](Self::takes). `None` if the release's marks say that its numbers may be off.
    pub fn read(&self, report: &ReleaseReport) -> Option<Readings> {
        // More time in each upload changes a share of the check-ins, and no rate among events.
        let is_of_check_ins = || self.job.question.parse().is_ok_and(|it: Question| it.from == CHECK_INS);
        let misleads =
            |it: &Caveat| *it == Caveat::Unverified || *it == Caveat::AfterOutage && is_of_check_ins();
        if report.caveats.iter().any(misleads) || report.hours_missed >= report.slots.len() {
            return None;
        }
        let number = |row: &LabelledRow, watch: &Watch| match watch.when {
            When::NewDomain => row.estimates.first().map(|it| Interval {
                value: it.value as f64,
                low: it.low as f64,
                high: it.high as f64,
            }),
            _ => {
                let at = report.measures.iter().position(|it| it.name == watch.of)?;
                (*row.measures.get(at)?).filter(|_| !row.measures_at_least.contains(&at))
            }
        };
        let mut rows = Vec::from_iter(report.rows.iter().chain(&report.totals).chain(&report.left_out));
        rows.sort_by_key(|row| Reverse(row.estimates.first().map(|it| it.value)));
        let cohort =
            |row: &LabelledRow| (row.labels.clone(), self.watches.iter().map(|it| number(row, it)).collect());
        Some(Readings {
            slots: report.slots,
            threshold: report.threshold as f64,
            caveats: report.caveats.clone(),
            dimensions: report.dimensions.clone(),
            cohorts: rows.into_iter().take(MAX_COHORTS).map(cohort).collect(),
        })
    }

    /// The alerts that these releases raise. They may come in any order, and any may be missing.
    pub fn alerts<'a>(&self, releases: impl IntoIterator<Item = &'a Readings>) -> Watched {
        let releases = BTreeMap::from_iter(releases.into_iter().map(|it| (it.slots.start, it)));
        let starts = BTreeSet::from_iter(releases.keys().copied());
        let (mut found, mut has_baseline) = (Vec::new(), true);
        for (at, watch) in self.watches.iter().enumerate() {
            let mut tracks = BTreeMap::<&[Value], Track>::new();
            for &Readings { slots, threshold, ref cohorts, .. } in releases.values().copied() {
                for (labels, interval) in cohorts.iter().filter_map(|(labels, all)| Some((labels, all[at]?)))
                {
                    tracks
                        .entry(labels)
                        .or_default()
                        .insert(slots.start, Reading { slots, interval, threshold });
                }
            }
            let mut all = tracks.values().cloned().chain([Track::new()]);
            has_baseline &= all.any(|track| alerts::has_baseline(watch.when, &track, &starts));
            for (labels, track) in &tracks {
                let episodes = alerts::episodes(watch.when, track, &starts).into_iter();
                let recent = episodes.filter(|it| self.now < it.seen_until.plus(LISTED_HOURS));
                found.extend(
                    recent.map(|it| self.describe(watch, labels, it, releases[&it.found.slots.start])),
                );
            }
        }
        found.sort_by_key(|it| Reverse(it.slots));
        let until = releases.values().map(|it| it.slots.end).max();
        Watched { job: self.job.name.clone(), until, has_baseline, alerts: found }
    }

    fn describe(&self, watch: &Watch, labels: &[Value], episode: Episode, release: &Readings) -> Alert {
        let (Episode { found: Reading { slots, interval, .. }, against, ended, .. }, job) =
            (episode, &self.job.name);
        let named = release.dimensions.iter().zip(labels).map(|(name, value)| format!("{name} {value}"));
        let cohort = if labels.is_empty() { "all phones".into() } else { Vec::from_iter(named).join(", ") };
        let measures = Notes::of(&self.job).shown_measures();
        let is_rate = measures.iter().any(|it| it.name == watch.of && it.formula.is_rate());
        let [value, low, high, other] =
            [interval.value, interval.low, interval.high, against].map(|it| in_words(it, is_rate));
        let time = Timestamp::from_second(slots.end.time() as i64)
            .unwrap_or_default()
            .strftime("%Y-%m-%d %H:%M UTC");
        let (name, was) =
            (&watch.of, format!("{value} ({low} to {high}) in the release that ended at {time}"));
        let mut text = match watch.when {
            When::Rises => {
                format!("{job}: {name} has risen for {cohort}. It was {was}, where {other} is usual.")
            }
            When::Above(_) => format!("{job}: {name} is over {other} for {cohort}. It was {was}."),
            When::Below(_) => format!("{job}: {name} is under {other} for {cohort}. It was {was}."),
            When::NewDomain => format!("{job}: {cohort} is new. Its uploads were {was}."),
        };
        if !release.caveats.is_empty() {
            let marks = Vec::from_iter(release.caveats.iter().map(Caveat::to_string));
            text += &format!(" That release is marked {}.", marks.join(", "));
        }
        Alert {
            id: Hash::of(&encode(&(job, name, format!("{:?}", watch.when), &cohort, slots.start.day()))),
            job: job.clone(),
            watch: watch.clone(),
            dimensions: release.dimensions.clone(),
            labels: labels.into(),
            slots,
            ended,
            observed: interval,
            against,
            caveats: release.caveats.clone(),
            text,
        }
    }
}

/// To three digits, or to the unit.
fn in_words(number: f64, is_rate: bool) -> String {
    let (number, unit) = if is_rate { (100.0 * number, "%") } else { (number, "") };
    let scale = 10_f64.powi((2 - number.abs().max(1e-6).log10().floor() as i32).max(0));
    format!("{}{unit}", (number * scale).round() / scale)
}

#[cfg(test)]
mod tests;
