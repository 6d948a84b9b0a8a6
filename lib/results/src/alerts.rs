//! Alerts, with names and in words. Fronts and readers both work them out here, each from the reports of releases that it has
//! checked, so an alert rests on the estimates and the marks that a reader is shown.

mod reading;
mod words;

use std::{cmp::Reverse, collections::BTreeMap};

use protocol::{CheckedJob, Hash, Job, Slot, Slots};
use query::{
    Caveat, Interval,
    alerts::{self, Episode, HISTORY_HOURS, LISTED_HOURS, Releases, Track},
};
use question::{Formula, Notes, Value, Watch, When};
use serde::{Deserialize, Serialize};

pub use self::reading::Readings;
use crate::{Selection, sums::asks_the_same};

/// A job that asks for alerts, and those of the last week.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watched {
    /// The job's name.
    pub job: String,
    /// The end of its newest release that could be used.
    pub until: Option<Slot>,
    /// Whether that release could have raised each kind of alert. A rise or a new domain takes four days of releases before it.
    pub has_baseline: bool,
    /// A sentence for each condition that its newest release could not settle, in some cohort or in all.
    #[serde(default)]
    pub unwatched: Vec<String>,
    /// Why a reader refused any of its releases. The alerts are from the others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refused: Vec<String>,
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

/// The jobs of one name, of which some have alerts. Each release is held to the conditions of its own job.
pub struct Watcher {
    name: String,
    present: Hash,
    jobs: BTreeMap<Hash, Term>,
    conditions: Vec<Condition>,
    now: Slot,
}

/// One job of the name.
struct Term {
    job: Job,
    /// The places of the conditions that it has.
    own: Vec<usize>,
    /// Those, and the ones for which its releases make a baseline.
    read_for: Vec<usize>,
}

/// One watch, of all the jobs that have it and that ask the same.
struct Condition {
    watch: Watch,
    /// The first of those.
    job: Hash,
    /// Of the number. `None` for a new domain.
    formula: Option<Formula>,
    /// How long a release must be, unless the condition means the same for any.
    hours: Option<u32>,
}

impl Condition {
    fn new(watch: Watch, job: &CheckedJob, notes: &Notes) -> Self {
        let formula = notes.shown_measures().into_iter().find(|it| it.name == watch.of).map(|it| it.formula);
        let is_for_any = is_limit(&watch) && !formula.as_ref().is_some_and(alerts::grows_with_the_hours);
        let hours = notes.leads_into.map_or(shortest(job), |it| it.hours);
        Self { watch, job: job.id(), formula, hours: (!is_for_any).then_some(hours) }
    }

    fn suits(&self, slots: Slots) -> bool {
        self.hours.is_none_or(|hours| hours == slots.len())
    }
}

fn is_limit(watch: &Watch) -> bool {
    matches!(watch.when, When::Above(_) | When::Below(_))
}

fn shortest(job: &Job) -> u32 {
    job.releases.first().map_or(0, |kind| kind.length)
}

impl Watcher {
    /// Whether `job` ran recently enough to matter.
    pub fn is_recent(job: Slots, now: Slot) -> bool {
        now < job.end.plus(HISTORY_HOURS)
    }

    /// Of the `present` job of a name and any `others` that have had it. `None` if no recent one has alerts.
    pub fn new<'a>(
        present: &'a CheckedJob,
        others: impl IntoIterator<Item = &'a CheckedJob>,
        now: Slot,
    ) -> Option<Self> {
        let others = others.into_iter().filter(|it| Self::is_recent(it.slots, now));
        let all = BTreeMap::from_iter(others.chain([present]).map(|it| (it.id(), it)));
        let (mut conditions, mut jobs) = (Vec::<Condition>::new(), BTreeMap::new());
        for (&id, job) in &all {
            let (notes, mut own) = (Notes::of(job), Vec::new());
            for new in notes.alerts.iter().map(|it| Condition::new(it.clone(), job, &notes)) {
                let known = conditions.iter().position(|it| {
                    (&it.watch, it.hours) == (&new.watch, new.hours) && asks_the_same(all[&it.job], job)
                });
                own.push(known.unwrap_or(conditions.len()));
                conditions.extend(known.is_none().then_some(new));
            }
            jobs.insert(id, Term { job: Job::clone(job), own, read_for: Vec::new() });
        }
        for Term { job, own, read_for } in jobs.values_mut() {
            let is_baseline = |it: &Condition| !is_limit(&it.watch) && asks_the_same(all[&it.job], job);
            read_for
                .extend((0..conditions.len()).filter(|at| own.contains(at) || is_baseline(&conditions[*at])));
        }
        (!conditions.is_empty()).then(|| Self {
            name: present.name.clone(),
            present: present.id(),
            jobs,
            conditions,
            now,
        })
    }

    /// The ids of the present job and of all. Readings hold for as long as these do.
    pub fn jobs(&self) -> Vec<Hash> {
        [self.present].into_iter().chain(self.jobs.keys().copied()).collect()
    }

    /// Whether it needs the release of `job` over `slots`.
    pub fn wants(&self, job: &CheckedJob, slots: Slots) -> bool {
        let from = Some(self.now.0.saturating_sub(HISTORY_HOURS));
        self.jobs.contains_key(&job.id())
            && slots.end <= self.now
            && Selection { hours: Some(shortest(job)), from, to: None }.includes(job, slots)
    }

    /// The alerts that these releases raise. They may come in any order, and any may be missing.
    pub fn alerts<'a>(&self, releases: impl IntoIterator<Item = &'a Readings>) -> Watched {
        let mut releases = Vec::from_iter(releases);
        releases.sort_by_key(|it| (it.slots, it.job));
        let mut watched = Watched::without_releases(&self.name);
        watched.until = releases.iter().map(|it| it.slots.end).max();
        watched.has_baseline = watched.until.is_some();
        for at in 0..self.conditions.len() {
            self.judge(at, &releases, &mut watched);
        }
        watched.alerts.sort_by_key(|it| (Reverse(it.slots), it.watch.of.clone(), it.labels.clone(), it.id));
        watched
    }

    /// Whether `watched` is worth listing: the present job has alerts, or an earlier one raised some.
    pub fn lists(&self, watched: &Watched) -> bool {
        !(self.jobs[&self.present].own.is_empty() && watched.alerts.is_empty() && watched.refused.is_empty())
    }

    /// Adds to `watched` what `all` the releases, in order, show of one condition.
    fn judge(&self, at: usize, all: &[&Readings], watched: &mut Watched) {
        let condition = &self.conditions[at];
        let has_it = |it: &Readings| self.jobs[&it.job].own.contains(&at);
        let read =
            BTreeMap::from_iter(all.iter().filter(|it| it.was_read_for(at)).map(|it| (it.slots.start, *it)));
        let releases = Releases::from_iter(read.iter().map(|(start, it)| (*start, it.slots)));
        let mut tracks = BTreeMap::<&[Value], Track>::new();
        for (labels, reading) in read.values().flat_map(|it| it.of(at)) {
            tracks.entry(labels).or_default().insert(reading.slots.start, reading);
        }
        if self.jobs[&self.present].own.contains(&at) {
            let mut each = tracks.values().cloned().chain([Track::new()]);
            watched.has_baseline &= is_limit(&condition.watch)
                || each.any(|track| alerts::has_baseline(condition.watch.when, &track, &releases));
            watched
                .unwatched
                .extend(all.last().and_then(|it| it.doubt(at)).map(|it| words::unwatched(condition, it)));
        }
        for (labels, track) in &tracks {
            for episode in alerts::episodes(&condition.watch, track, &releases) {
                let (start, until) = (episode.found.slots.start, episode.seen_until);
                if self.now < until.plus(LISTED_HOURS) && read.range(start..until).any(|(_, it)| has_it(it)) {
                    // It is also over once the name has gone on without this condition.
                    let later = all.iter().filter(|it| until <= it.slots.start);
                    let dropped = later.rev().take_while(|it| !has_it(it)).last().map(|it| it.slots.end);
                    let episode = Episode { ended: episode.ended.or(dropped), ..episode };
                    watched.alerts.push(words::alert(&self.name, condition, labels, episode, read[&start]));
                }
            }
        }
    }
}

impl Watched {
    /// That of a `name` of which no release was read.
    pub fn without_releases(name: &str) -> Self {
        let (until, has_baseline, unwatched, refused, alerts) = Default::default();
        Self { job: name.into(), until, has_baseline, unwatched, refused, alerts }
    }
}

#[cfg(test)]
mod tests;
