//! What the log, the schema and the coverage job's releases add to a release. Fronts, readers and auditors all work it out here,
//! each from releases that it has checked itself.

use std::{collections::BTreeMap, sync::Arc};

use privacy::METER_DAYS;

use protocol::{Catalog, CheckedJob, Day, Job, Release, ReleaseEntry, Slot, Slots};
use query::{
    Caveat, Interval, Schema, Total, backlog,
    coverage::{self, Census},
    days::awaits_actions,
};
use question::{Notes, Value};

use super::{
    releases::charged,
    silent::{Cause, Silent},
};
use crate::api::{Coverage, Denominator};

/// An older measurement says too little about who can answer.
const FRESH_HOURS: u32 = 7 * 24;
/// A reader fetches and checks one more release for each.
const MAX_GROWTHS: usize = 8;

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
#[derive(Default)]
pub struct Logged {
    context: Context,
    /// One for each day of the release, if its counts can be given by the phone-day.
    days: Vec<Source>,
    /// For each day that the release touches, the last that ends by then, so that its shares do not change with later days.
    /// There are none unless every day has one.
    shares: Vec<Source>,
    /// One for the end of each 28 days of the job before. A phone whose meter was wiped in them answers nothing then. Later
    /// it answers a newer term of the measuring job, but with an older SDK never this job.
    earlier: Vec<Option<Source>>,
    /// Whether every day of the release is measured, but not all of those releases are charged yet.
    is_pending: bool,
    /// The check-ins of each day that the release touches.
    check_ins: Vec<u64>,
    /// One for the day before the first job of each newer schema. No app had that schema yet.
    before_growth: Vec<Source>,
    /// Whether an earlier job was made for a smaller schema, so that there have been apps with one.
    follows_older_schema: bool,
}

/// A charged release of a job that measures coverage.
#[derive(Clone)]
struct Source {
    job: Arc<CheckedJob>,
    entry: ReleaseEntry,
    /// All the uploads of its hours, by the log.
    uploads: u64,
    /// Whether its numbers are gone, unless they were stored.
    may_be_lost: bool,
}

impl Logged {
    /// For the release of `job` over `slots`. `schema` is the newest that the reader knows of.
    pub fn of(catalog: &Catalog, job: &CheckedJob, slots: Slots, schema: Option<&Schema>) -> Self {
        let jobs = catalog.jobs().values().map(|logged| &*logged.job);
        let mut caveats = Vec::from_iter(Caveat::shared_limit(job, slots, jobs));
        caveats.extend(schema.into_iter().flat_map(|schema| Caveat::outgrown(job, schema)));
        caveats.extend(Caveat::domains_off(job, schema));
        caveats.extend(ledger_client::unverified::is_any_of(catalog, slots).then_some(Caveat::Unverified));
        let earlier = Slots::starting(
            Slot(slots.start.0.saturating_sub(slots.len().next_multiple_of(24))),
            slots.len(),
        );
        let missed = admission::missed_slots(catalog, &job.id(), slots);
        let in_missed = missed.iter().map(|slot| uploads_in(catalog, Slots::starting(*slot, 1)));
        let coverage = Coverage {
            check_ins_missed: in_missed.fold(0, u64::saturating_add),
            check_ins: uploads_in(catalog, slots),
            check_ins_before: uploads_in(catalog, earlier),
            hourly: hourly_uploads(catalog, slots).collect(),
            is_after_outage: is_after_outage(catalog, slots),
            awaits_actions: awaits_actions(job, schema),
            has_grown: schema.is_some_and(|it| Some(it.size()) > Notes::of(job).schema_size),
            ..Coverage::default()
        };
        let context = Context { hours_missed: missed.len() as u32, caveats, can_answer: None, coverage };
        if !coverage::matters_to(job) {
            return Self { context, ..Self::default() };
        }
        let (sources, coming) = Source::around(catalog, slots);
        let of_day = |day: Slots| sources.iter().rfind(|it| it.entry.slots == day).cloned();
        let latest = |day: u32, sources: &[Source]| {
            let end = Day(day).slots().end.min(slots.end);
            let ended = |it: &&Source| it.entry.slots.end <= end;
            sources.iter().rfind(ended).filter(|it| end <= it.entry.slots.end.plus(FRESH_HOURS)).cloned()
        };
        let whole = || slots.iter().step_by(24).map(|start| Slots::starting(start, 24));
        let days = whole().map(of_day).collect::<Option<Vec<_>>>();
        let touched = slots.start.day().0..slots.start.day().0 + slots.days_touched();
        let earlier = (job.slots.start.day().0 + METER_DAYS..touched.end).step_by(METER_DAYS as usize);
        let last_before = |day: u32| latest(day, &Source::around(catalog, Day(day).slots()).0);
        let (schemas, own) = (schemas_before(catalog, slots.end), Notes::of(job).schema_size);
        let newer = schemas.iter().rev().take_while(|it| Some(*it.0) > own).take(MAX_GROWTHS);
        Self {
            context,
            shares: touched
                .clone()
                .map(|day| latest(day, &sources))
                .collect::<Option<_>>()
                .unwrap_or_default(),
            check_ins: touched.map(|day| uploads_in(catalog, Day(day).slots().within(slots))).collect(),
            before_growth: newer.filter_map(|(_, day)| last_before(day.0.checked_sub(1)?)).collect(),
            follows_older_schema: schemas.keys().any(|size| Some(*size) < own),
            is_pending: days.is_none() && whole().all(|day| coming.contains(&day) || of_day(day).is_some()),
            days: days.unwrap_or_default(),
            earlier: earlier.map(|day| last_before(day - 1)).collect(),
        }
    }

    /// The releases that [`with`](Self::with) wants.
    pub fn wanted(&self) -> Vec<ReleaseEntry> {
        let sources = self.days.iter().chain(&self.shares).chain(self.earlier.iter().flatten());
        let mut entries: Vec<_> = sources.chain(&self.before_growth).map(|it| it.entry).collect();
        entries.sort_by_key(|it| (it.slots, it.job));
        entries.dedup();
        entries
    }

    /// Completed from those `releases`. If one is lacking, counts are lower bounds. They are given by the check-in only if
    /// their phone-days will never be known.
    pub fn with(self, releases: &[Release], job: &Job) -> Context {
        let release = |Source { entry, .. }: &Source| {
            releases.iter().find(|it| (it.job, it.slots) == (entry.job, entry.slots))
        };
        let census = |source: &Source| Census::of(&source.job, release(source)?);
        let share = |source: &Source| census(source)?.share(source.uploads);
        let Self {
            mut context,
            days,
            shares,
            earlier,
            is_pending,
            check_ins,
            before_growth,
            follows_older_schema,
        } = self;
        context.can_answer = least(shares.iter().map(share));
        context.coverage.has_schema = least(shares.iter().map(|it| census(it)?.share_with_schema_of(job)));
        let before = Vec::from_iter(before_growth.iter().filter_map(census));
        let silent = &mut context.coverage.silent;
        let size = Notes::of(job).schema_size.filter(|_| Caveat::depends_on_apps(job));
        for (at, check_ins) in check_ins.into_iter().enumerate().filter(|it| it.1 > 0) {
            let own = shares.get(at).and_then(census);
            own.iter().for_each(|own| silent.add_skipping(Cause::Sdk, own, shares[at].uploads, check_ins));
            if size.is_some_and(|it| !silent.add_old_apps(it, own.as_ref(), &before, check_ins)) {
                silent.has_uncounted_apps |= follows_older_schema;
            }
        }
        let less =
            |left: Interval, it: &Option<Source>| Some(left.minus(coverage::ALL.minus(share(it.as_ref()?)?)));
        if !earlier.iter().try_fold(coverage::ALL, less).is_some_and(coverage::is_nearly_all) {
            context.caveats.push(Caveat::WipedMeters);
        } else {
            for (census, source) in earlier.iter().flatten().filter_map(|it| Some((census(it)?, it))) {
                silent.add_skipping(Cause::App, &census, source.uploads, context.coverage.check_ins);
            }
        }
        if is_pending || days.iter().any(|it| release(it).is_none() && !it.may_be_lost) {
            context.caveats.push(Caveat::CoveragePending);
            context.coverage.denominator = Denominator::PhoneDays;
        }
        let days =
            days.iter().map(|day| census(day).filter(|it| it.phone_days(None).is_some()).map(Arc::new));
        context.coverage.measure(days.collect::<Option<_>>().unwrap_or_default());
        context
    }
}

impl Source {
    /// Those that end within `slots`, or not long before their start, in order. With them come the slots of those that are
    /// still to be charged.
    fn around(catalog: &Catalog, slots: Slots) -> (Vec<Self>, Vec<Slots>) {
        let near = Slots { start: Slot(slots.start.0.saturating_sub(FRESH_HOURS)), ..slots };
        let (mut sources, mut coming) = (Vec::new(), Vec::new());
        let jobs = catalog.jobs().values().filter(|it| it.job.slots.overlaps(near));
        for logged in jobs.filter(|it| coverage::is_measured_by(&it.job)) {
            for release in logged.job.schedule_during(near).iter().filter(|it| it.slots.end <= slots.end) {
                match charged(catalog.standing(logged, release)) {
                    _ if admission::hours_missed(catalog, &logged.job.id(), release.slots) > 0 => {}
                    Ok(entry) if !entry.is_too_large => sources.push(Self {
                        job: logged.job.clone(),
                        entry,
                        uploads: uploads_in(catalog, entry.slots),
                        may_be_lost: catalog.draft_is_lost(&entry),
                    }),
                    Err(standing) if !standing.is_final() => coming.push(release.slots),
                    _ => {}
                }
            }
        }
        sources.sort_by_key(|it| (it.entry.slots.end, it.job.counters.len()));
        (sources, coming)
    }
}

impl Coverage {
    /// Of several releases together. A retired job's last one may share hours with its replacement's first.
    pub(super) fn sum<'a>(parts: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let mut sum = Self { has_schema: least(parts.clone().map(|it| it.has_schema)), ..Self::default() };
        sum.silent = Silent::sum(parts.clone().map(|it| &it.silent));
        for part in parts.clone() {
            sum.is_after_outage |= part.is_after_outage;
            let shared = part.hourly.iter().filter_map(|(hour, count)| sum.hourly.insert(*hour, *count));
            sum.check_ins = shared.fold(part.check_ins, u64::saturating_sub).saturating_add(sum.check_ins);
        }
        if let [only] = parts.clone().collect::<Vec<_>>()[..] {
            sum.check_ins_before = only.check_ins_before;
        }
        if parts.clone().all(|it| it.denominator == Denominator::PhoneDays) {
            sum.denominator = Denominator::PhoneDays;
        }
        if parts.clone().all(|it| !it.censuses.is_empty()) {
            let days: BTreeMap<_, _> =
                parts.flat_map(|it| &it.censuses).map(|it| (it.slots, it.clone())).collect();
            sum.measure(days.into_values().collect());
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

    fn measure(&mut self, censuses: Vec<Arc<Census>>) {
        if !censuses.is_empty() {
            (self.censuses, self.denominator) = (censuses, Denominator::PhoneDays);
            self.phone_days = self.base(None);
        }
    }

    /// The phone-days that one instalment of a job by day stands for, if this is the coverage of its release.
    pub(super) fn of_instalment(&self, region: Option<&Value>, days_ago: u32) -> Option<Total> {
        self.sent(region, days_ago, self.awaits_actions)
    }

    /// The same, for a job that `awaits_actions` or does not.
    pub(super) fn sent(&self, region: Option<&Value>, days_ago: u32, awaits_actions: bool) -> Option<Total> {
        let none = (self.check_ins == 0).then(|| Total::sum([].into_iter()));
        none.or_else(|| self.censuses.first()?.of_day(region, days_ago, awaits_actions))
    }
}

/// The size of each schema that a job was made for which began before `end`, with the day on which the first such began.
fn schemas_before(catalog: &Catalog, end: Slot) -> BTreeMap<i64, Day> {
    let mut firsts = BTreeMap::new();
    for job in catalog.jobs().values().map(|it| &it.job).filter(|it| it.slots.start < end) {
        let (Some(size), day) = (Notes::of(job).schema_size, job.slots.start.day()) else { continue };
        firsts.entry(size).and_modify(|first| *first = day.min(*first)).or_insert(day);
    }
    firsts
}

/// The least of some shares, if all are known.
pub(super) fn least(shares: impl Iterator<Item = Option<Interval>>) -> Option<Interval> {
    shares.collect::<Option<Vec<_>>>()?.into_iter().min_by(|a, b| a.value.total_cmp(&b.value))
}

/// How many uploads the log has for `slots`.
pub(super) fn uploads_in(catalog: &Catalog, slots: Slots) -> u64 {
    hourly_uploads(catalog, slots).map(|(_, uploads)| uploads).fold(0, u64::saturating_add)
}

fn hourly_uploads(catalog: &Catalog, slots: Slots) -> impl Iterator<Item = (Slot, u64)> {
    let hours = catalog.uploads_until(slots.end, u64::MAX).take_while(move |(slot, _)| *slot >= slots.start);
    hours.filter(move |(slot, _)| *slot < slots.end)
}

/// Each day that `slots` touch counts by its uploads in them.
fn is_after_outage(catalog: &Catalog, slots: Slots) -> bool {
    let (first, days) = (slots.start.day().0, slots.days_touched());
    let Some(earliest) = first.checked_sub(backlog::USUAL_DAYS + 1) else { return false };
    let before = Slots::starting(Day(earliest).slots().start, 24 * (backlog::USUAL_DAYS + days));
    let mut uploads = vec![[0; 24]; before.days_touched() as usize];
    for (slot, count) in hourly_uploads(catalog, before) {
        uploads[(slot.day().0 - earliest) as usize][slot.0 as usize % 24] = count;
    }
    let extra =
        (first..).zip(uploads.windows(backlog::USUAL_DAYS as usize + 1)).filter_map(|(day, before)| {
            let (yesterday, earlier) = before.split_last()?;
            Some(
                backlog::extra_hours(yesterday, earlier)
                    * uploads_in(catalog, Day(day).slots().within(slots)) as f64,
            )
        });
    extra.sum::<f64>().abs() > backlog::NOTABLE_HOURS * uploads_in(catalog, slots) as f64
}
