//! Outbreaks, with names and in words. Fronts and readers both work them out here, each from releases that it has checked. No I/O.

use std::collections::BTreeSet;

use jiff::Timestamp;
use protocol::{CheckedJob, Domain, Hash, Job, Release, Slot, Slots, encode};
use query::outbreaks::{HISTORY_HOURS, History, LISTED_HOURS, Outbreak, Watch};
use question::{Notes, Question, Value};
use serde::{Deserialize, Serialize};

use super::{JobSummary, Selection};
use crate::engineers::{report::labels, sums::asks_the_same};

/// A job that asks for alerts, and those of the last week.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watched {
    /// The job's name.
    pub job: String,
    /// The end of its newest release that is out.
    pub until: Option<Slot>,
    /// Whether that release could have raised an alert. It takes four days of releases before it.
    pub has_baseline: bool,
    /// Newest first.
    pub alerts: Vec<Alert>,
}

/// One outbreak. It is also the body of a call to the webhook.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    /// Of its job's name, its cohort and its UTC day. Every front gives the same.
    pub id: Hash,
    /// The job's name.
    pub job: String,
    /// What was found.
    pub kind: AlertKind,
    /// What the labels are.
    pub dimensions: Vec<String>,
    /// The cohort's value in each dimension.
    pub labels: Vec<Value>,
    /// The release that raised it.
    pub slots: Slots,
    /// The end of the first release by which it was over.
    pub ended: Option<Slot>,
    /// About how many check-ins showed it, until it was raised.
    pub observed: i64,
    /// How many are usual. For a domain, it is the threshold that it used to be under.
    pub expected: i64,
    /// All that in a sentence.
    pub text: String,
}

/// The kinds of [`Alert`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    /// A cohort's rate is well above its baseline.
    Rise,
    /// Many phones name a domain that few did last week.
    NewDomain,
}

/// Takes in the releases of a name's jobs.
pub(crate) struct Watcher {
    /// The name's present job.
    job: CheckedJob,
    watch: Watch,
    history: History,
    now: Slot,
    until: Option<Slot>,
}

/// The names among `jobs` that may have had an alert in the last week.
pub(crate) fn watched_names(jobs: &[JobSummary], now: Slot) -> BTreeSet<&str> {
    jobs.iter().filter(|it| it.alerts && now < it.slots.end.plus(LISTED_HOURS)).map(|it| &*it.name).collect()
}

impl Watcher {
    /// `None` if `job` has no alerts.
    pub fn new(job: &CheckedJob, now: Slot) -> Option<Self> {
        let watch = Watch::of(job)?;
        Some(Self { job: job.clone(), watch, history: History::new(watch), now, until: None })
    }

    /// The releases that it needs.
    pub fn selection(&self) -> Selection {
        Selection { from: Some(self.now.0.saturating_sub(HISTORY_HOURS)), ..Selection::default() }
    }

    /// Whether the releases of this job of the name can be held against those of the present one.
    pub fn takes(&self, job: &Job) -> bool {
        let shortest = |job: &Job| job.releases.first().map(|kind| kind.length);
        asks_the_same(&self.job, job) && shortest(&self.job) == shortest(job)
    }

    /// Adds a release of a job that it [takes](Self::takes).
    pub fn add(&mut self, job: &CheckedJob, release: &Release) {
        self.history.add(job, release);
        self.until = self.until.max(Some(release.slots.end));
    }

    /// `domains` are the present job's, with any lists fetched.
    pub fn finish(self, domains: &[Domain]) -> Watched {
        let recent = self.history.outbreaks().filter(|it| self.now < it.found_in.end.plus(LISTED_HOURS));
        let mut alerts = Vec::from_iter(recent.filter_map(|it| self.describe(it, domains)));
        alerts.sort_by_key(|it| std::cmp::Reverse((it.slots, it.observed)));
        Watched {
            job: self.job.name.clone(),
            until: self.until,
            has_baseline: self.history.has_baseline(),
            alerts,
        }
    }

    fn describe(&self, outbreak: Outbreak, domains: &[Domain]) -> Option<Alert> {
        let Outbreak { cohort, found_in: slots, ended, .. } = outbreak;
        let rollup = self.job.question.parse().is_ok_and(|it: Question| it.rollup);
        let (job, labels) = (self.job.name.clone(), labels(&self.job, domains, cohort, rollup)?);
        let dimensions = Vec::from_iter(self.job.dimensions.iter().map(|it| it.column.clone()));
        let named =
            Vec::from_iter(dimensions.iter().zip(&labels).map(|(name, value)| format!("{name} {value}")));
        let cohort = if named.is_empty() { "all phones".into() } else { named.join(", ") };
        let [observed, expected] = [outbreak.observed, outbreak.expected].map(|it| it.round() as i64);
        let time = Timestamp::from_second(slots.end.time() as i64).ok()?.strftime("%Y-%m-%d %H:%M UTC");
        let (kind, text) = match self.watch {
            Watch::Rate { .. } => {
                let rate = Notes::of(&self.job).measures.into_iter().next()?.name;
                (
                    AlertKind::Rise,
                    format!(
                        "{job}: {rate} has risen for {cohort}. It was about {observed} check-ins by {time}, where about {expected} are usual."
                    ),
                )
            }
            Watch::NewDomains => (
                AlertKind::NewDomain,
                format!(
                    "{job}: {cohort} is new. About {observed} uploads named it in the release that ended at {time}."
                ),
            ),
        };
        let id = Hash::of(&encode(&(&job, &cohort, slots.start.day())));
        Some(Alert { id, job, kind, dimensions, labels, slots, ended, observed, expected, text })
    }
}
