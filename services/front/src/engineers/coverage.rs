//! What the log, the schema and the coverage job's releases add to a release. Fronts, readers and auditors all work it out here,
//! each from releases that it has checked itself.

use std::sync::Arc;

use protocol::{Catalog, CheckedJob, Day, Job, Release, ReleaseEntry, Slot, Slots};
use query::{
    Caveat, Interval, Schema, Total, backlog,
    coverage::{self, Census},
    days::ByDay,
};
use question::Value;

use super::create::Neighbours;
use crate::api::{Coverage, Denominator};

const NAME: &str = "coverage";
/// An older measurement says too little about who can answer.
const FRESH_HOURS: u32 = 7 * 24;

/// What a release's own numbers do not say.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Context {
    /// See [`ReleaseReport::hours_missed`](crate::api::ReleaseReport::hours_missed).
    pub hours_missed: u32,
    /// Those that do not follow from the job alone.
    pub caveats: Vec<Caveat>,
    /// The share of phones whose SDK has sampled questions, if that is measured.
    pub can_answer: Option<Interval>,
    /// What the release is from.
    pub coverage: Coverage,
}

/// The part of a [`Context`] that the log gives, and where to read the rest.
pub struct Logged {
    context: Context,
    /// One for each day of the release, if its counts can be given by the phone-day.
    days: Vec<Source>,
    /// The last that ends by the end of the release, so that its shares do not change with later days.
    latest: Option<Source>,
}

/// A charged release of a job that measures coverage.
#[derive(Clone)]
struct Source {
    job: Arc<CheckedJob>,
    entry: ReleaseEntry,
    /// All the uploads of its hours, by the log.
    uploads: u64,
}

impl Logged {
    /// For the release of `job` over `slots`. `schema` is the newest that the reader knows of.
    pub fn of(catalog: &Catalog, job: &CheckedJob, slots: Slots, schema: Option<&Schema>) -> Self {
        let jobs = catalog.jobs().values().map(|logged| &*logged.job);
        let mut caveats = Vec::from_iter(Caveat::shared_limit(job, slots, jobs));
        caveats.extend(schema.into_iter().flat_map(|schema| Caveat::outgrown(job, schema)));
        let earlier = Slots::starting(
            Slot(slots.start.0.saturating_sub(slots.len().next_multiple_of(24))),
            slots.len(),
        );
        let coverage = Coverage {
            check_ins: uploads_in(catalog, slots),
            check_ins_before: uploads_in(catalog, earlier),
            extra_hours: extra_hours(catalog, slots),
            ..Coverage::default()
        };
        let hours_missed = admission::hours_missed(catalog, &job.id(), slots);
        let sources = if coverage::matters_to(job) { Source::around(catalog, slots) } else { Vec::new() };
        let of_day =
            |start: Slot| sources.iter().rfind(|it| it.entry.slots == Slots::starting(start, 24)).cloned();
        let days = slots.iter().step_by(24).map(of_day).collect::<Option<_>>();
        Self {
            context: Context { hours_missed, caveats, can_answer: None, coverage },
            days: days.filter(|_| coverage::is_by_phone_day(job)).unwrap_or_default(),
            latest: sources.last().filter(|it| slots.end <= it.entry.slots.end.plus(FRESH_HOURS)).cloned(),
        }
    }

    /// The releases that [`with`](Self::with) wants.
    pub fn wanted(&self) -> Vec<ReleaseEntry> {
        let mut entries: Vec<_> = self.days.iter().chain(&self.latest).map(|it| it.entry).collect();
        entries.dedup();
        entries
    }

    /// Completed from those `releases`. If one is lacking, counts are lower bounds, or are given by the check-in.
    pub fn with(self, releases: &[Release], job: &Job) -> Context {
        let census = |Source { job, entry, .. }: &Source| {
            Census::of(job, releases.iter().find(|it| (it.job, it.slots) == (entry.job, entry.slots))?)
        };
        let Self { mut context, days, latest } = self;
        if let Some((source, census)) = latest.as_ref().and_then(|it| Some((it, census(it)?))) {
            context.can_answer = census.share(source.uploads);
            context.coverage.has_schema = census.share_with_schema_of(job);
        }
        let days =
            days.iter().map(|day| census(day).filter(|it| it.phone_days(None).is_some()).map(Arc::new));
        context.coverage.measure(days.collect::<Option<_>>().unwrap_or_default());
        context
    }
}

impl Source {
    /// Those that end within `slots`, or not long before their end, in order.
    fn around(catalog: &Catalog, slots: Slots) -> Vec<Self> {
        let is_near = |entry: &&ReleaseEntry| {
            (entry.slots.end..=entry.slots.end.plus(FRESH_HOURS.max(slots.len()))).contains(&slots.end)
        };
        let is_whole = |entry: &&ReleaseEntry| {
            !catalog.draft_is_lost(entry) && admission::hours_missed(catalog, &entry.job, entry.slots) == 0
        };
        let mut sources = Vec::new();
        for logged in catalog.jobs().values() {
            let mut near = logged.releases.values().filter(is_near).peekable();
            if near.peek().is_some() && coverage::is_measured_by(&logged.job) {
                let source = |&entry: &ReleaseEntry| Self {
                    job: logged.job.clone(),
                    entry,
                    uploads: uploads_in(catalog, entry.slots),
                };
                sources.extend(near.filter(is_whole).map(source));
            }
        }
        sources.sort_by_key(|it| (it.entry.slots.end, it.job.counters.len()));
        sources
    }
}

impl Coverage {
    /// Of several releases together.
    pub(super) fn sum<'a>(parts: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let mut sum = Self {
            check_ins: parts.clone().map(|it| it.check_ins).fold(0, u64::saturating_add),
            extra_hours: mean(parts.clone().map(|it| (it.extra_hours, it.check_ins))),
            has_schema: least(parts.clone().map(|it| it.has_schema)),
            ..Self::default()
        };
        if let [only] = parts.clone().collect::<Vec<_>>()[..] {
            sum.check_ins_before = only.check_ins_before;
        }
        if parts.clone().all(|it| !it.censuses.is_empty()) {
            sum.measure(parts.flat_map(|it| it.censuses.clone()).collect());
        }
        sum
    }

    /// What the counts of a `region`, or of the whole fleet, are divided by.
    pub(super) fn base(&self, region: Option<&Value>) -> Option<Interval> {
        if self.censuses.is_empty() {
            return Some(coverage::ALL.scaled(self.check_ins as f64));
        }
        let days = self.censuses.iter().map(|it| it.phone_days(region));
        Some(Total::sum(days.collect::<Option<Vec<_>>>()?.into_iter()).interval())
    }

    /// Whether its uploads hold notably more or less time than usual.
    pub(super) fn is_after_outage(&self) -> bool {
        self.extra_hours.abs() > backlog::NOTABLE_HOURS
    }

    /// Whether that base is only a lower bound.
    pub(super) fn may_lack_days(&self, region: Option<&Value>) -> bool {
        coverage::may_lack_days(self.censuses.iter().map(|it| &**it), region)
    }

    fn measure(&mut self, censuses: Vec<Arc<Census>>) {
        if !censuses.is_empty() {
            (self.censuses, self.denominator) = (censuses, Denominator::PhoneDays);
            self.phone_days = self.base(None);
        }
    }

    /// The phone-days that one instalment of a job `by_day` stands for, if this is the coverage of its release.
    pub(super) fn of_instalment(
        &self,
        by_day: ByDay,
        region: Option<&Value>,
        days_ago: u32,
    ) -> Option<Total> {
        self.censuses.first()?.of_day(region, days_ago, by_day.awaits_actions)
    }
}

/// The least of some shares, if all are known.
pub(super) fn least(shares: impl Iterator<Item = Option<Interval>>) -> Option<Interval> {
    shares.collect::<Option<Vec<_>>>()?.into_iter().min_by(|a, b| a.value.total_cmp(&b.value))
}

/// How many uploads the log has for `slots`.
pub(super) fn uploads_in(catalog: &Catalog, slots: Slots) -> u64 {
    let hours = catalog.uploads_until(slots.end, u64::MAX).take_while(|(slot, _)| *slot >= slots.start);
    hours.filter(|(slot, _)| *slot < slots.end).map(|(_, uploads)| uploads).fold(0, u64::saturating_add)
}

/// See [`Coverage::extra_hours`].
fn extra_hours(catalog: &Catalog, slots: Slots) -> f64 {
    let (first, days) = (slots.start.day().0, slots.days_touched());
    let Some(earliest) = first.checked_sub(backlog::USUAL_DAYS + 1) else { return 0.0 };
    let mut uploads = vec![[0; 24]; (backlog::USUAL_DAYS + days) as usize];
    let hours = catalog.uploads_until(Slot(24 * (first + days - 1) - 1), u64::MAX);
    for (slot, count) in hours.take_while(|(slot, _)| slot.day().0 >= earliest) {
        uploads[(slot.day().0 - earliest) as usize][slot.0 as usize % 24] = count;
    }
    mean((first..).zip(uploads.windows(backlog::USUAL_DAYS as usize + 1)).filter_map(|(day, before)| {
        let (yesterday, earlier) = before.split_last()?;
        Some((backlog::extra_hours(yesterday, earlier), uploads_in(catalog, Day(day).slots().within(slots))))
    }))
}

/// Of numbers with their weights.
fn mean(numbers: impl Iterator<Item = (f64, u64)>) -> f64 {
    let add = |(sum, all), (number, weight): (f64, u64)| (sum + number * weight as f64, all + weight as f64);
    let (sum, all): (f64, f64) = numbers.fold((0.0, 0.0), add);
    sum / all.max(1.0)
}

impl Neighbours {
    /// The job that measures coverage, if `job` needs it and the deployment has none for its present schema that will go on.
    /// It follows one for an earlier schema when that one's term ends.
    pub(super) fn coverage_for(&self, job: &Job) -> Option<Arc<CheckedJob>> {
        let schema: Schema = coverage::matters_to(job).then(|| (self.schema)())??;
        let measuring = self.renewing.iter().filter(|it| coverage::is_measured_by(it));
        let present = measuring.map(|it| (question::Notes::of(it).schema_size, it)).max_by_key(|it| it.0);
        let (mut name, mut start) = (NAME.to_owned(), self.earliest.min(job.slots.start).max(self.now));
        match present {
            Some((size, _)) if size >= Some(schema.size()) => return None,
            Some((_, earlier)) if earlier.slots.end < self.earliest => return None,
            Some((_, earlier)) => (name, start) = (earlier.name.clone(), earlier.slots.end),
            None => {
                let is_a_teams = |name: &str| self.team_of(name).is_some_and(|team| !team.is_empty());
                while name == job.name || is_a_teams(&name) || self.jobs.iter().any(|it| it.name == name) {
                    name.push('_');
                }
            }
        }
        // One that was retired cannot be logged again, but a first one can start a day later.
        let days = (start.0.div_ceil(24)..).take(present.map_or(usize::MAX, |_| 1));
        let mut terms = days
            .map_while(|day| coverage::job(&name, Day(day).slots().start, &schema).check(self.trust()).ok());
        terms.find(|term| !self.retired.contains(&term.id())).map(Arc::new)
    }
}
