//! What the log, the schema and the coverage job's releases add to a release. Fronts, readers and auditors all work it out here,
//! each from releases that it has checked itself.

use std::{collections::BTreeMap, sync::Arc};

use privacy::METER_DAYS;
use protocol::{Catalog, CheckedJob, Day, Job, Release, ReleaseEntry, Slot, Slots};
use query::{
    Caveat, Interval, Schema, Total, backlog,
    coverage::{self, Census},
    days::awaits_actions,
    respondents::Respondents,
};
use question::{Notes, Value};

use super::{
    silent::{Cause, Silent, is_likely, is_shown},
    sources::{Needed, Source, Sources},
};
use crate::api::{Coverage, Denominator};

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
    /// Whether every day of the release is measured, but not all of those releases are charged yet.
    is_pending: bool,
    /// One for each day that the release touches.
    parts: Vec<Part>,
    /// See [`Sources::of_earlier_terms`].
    earlier: Vec<Option<Source>>,
    needed: Option<Needed>,
}

/// The hours of a release that are in one day.
struct Part {
    slots: Slots,
    check_ins: u64,
    /// The last release of coverage that ends by then, so that later days change nothing.
    census: Option<Source>,
    /// Whether one of these very hours is about to take its place.
    awaits_census: bool,
    respondents: Sources,
    /// See [`Sources::are_too_early`].
    is_too_early: bool,
    /// Whether the job is over 28 days old by then.
    is_late: bool,
}

impl Logged {
    /// For the release of `job` over `slots`. `schema` is the newest that the reader knows of.
    pub fn of(catalog: &Catalog, job: &CheckedJob, slots: Slots, schema: Option<&Schema>) -> Self {
        let jobs = catalog.jobs().values().map(|logged| &*logged.job);
        let mut caveats = Vec::from_iter(Caveat::shared_limit(job, slots, jobs));
        caveats.extend(schema.into_iter().flat_map(|schema| Caveat::outgrown(job, schema)));
        caveats.extend(schema.and_then(|schema| Caveat::miscompiled(job, schema)));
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
        let has_days = coverage::matters_to(job);
        if !coverage::needs_newer_sdk(job) && !Caveat::can_be_whole(job) {
            return Self { context, ..Self::default() };
        }
        let sources = Sources::of_coverage(catalog, slots);
        let of_day = |day: Slots| sources.charged.iter().rfind(|it| it.entry.slots == day).cloned();
        let whole = || slots.iter().step_by(24).map(|start| Slots::starting(start, 24));
        let days = whole().map(of_day).collect::<Option<Vec<_>>>();
        let is_pending =
            days.is_none() && whole().all(|day| sources.coming.contains_key(&day) || of_day(day).is_some());
        let touched = slots.start.day().0..slots.start.day().0 + slots.days_touched();
        let needed = Needed::by(catalog, job, slots.end);
        let part = |day: u32| {
            let (slots, is_late) =
                (Day(day).slots().within(slots), day >= job.slots.start.day().0 + METER_DAYS);
            let (size, since) = (needed.map(|it| it.size), is_late.then_some(job.slots.start));
            let respondents = match needed {
                Some(Needed { is_enough: false, .. }) => Sources::default(),
                _ => Sources::of_respondents(catalog, slots, size, since),
            };
            let (check_ins, census) = (uploads_in(catalog, slots), sources.latest(slots.end));
            let awaits_census = sources.coming.get(&slots) == Some(&true) && of_day(slots).is_none();
            let is_too_early = respondents.charged.is_empty() && Sources::are_too_early(catalog, job, slots);
            Part { slots, check_ins, census, awaits_census, respondents, is_too_early, is_late }
        };
        Self {
            context,
            days: days.filter(|_| has_days).unwrap_or_default(),
            is_pending: is_pending && has_days,
            earlier: match has_days {
                true => Sources::of_earlier_terms(catalog, job, Day(touched.end)),
                false => Vec::new(),
            },
            parts: touched.map(part).collect(),
            needed,
        }
    }

    /// The releases that [`with`](Self::with) wants.
    pub fn wanted(&self) -> Vec<ReleaseEntry> {
        let parts = self.parts.iter().flat_map(|it| it.census.iter().chain(&it.respondents.charged));
        let sources = self.days.iter().chain(parts).chain(self.earlier.iter().flatten());
        let mut entries: Vec<_> = sources.map(|it| it.entry).collect();
        entries.sort_by_key(|it| (it.slots, it.job));
        entries.dedup();
        entries
    }

    /// Completed from those `releases`. If one is lacking, counts are lower bounds. They are given by the check-in only if
    /// their phone-days will never be known.
    pub fn with(self, releases: &[Release], job: &Job) -> Context {
        let Self { mut context, days, mut is_pending, parts, earlier, needed } = self;
        let found = Vec::from_iter(parts.iter().map(|it| it.measure(releases, job, needed)));
        context.can_answer = least(found.iter().map(|it| it.can_answer));
        context.coverage.has_schema = least(found.iter().map(|it| it.has_schema));
        let silent = &mut context.coverage.silent;
        if coverage::matters_to(job) || Caveat::can_be_whole(job) {
            *silent = Silent::sum(found.iter().map(|it| &it.silent));
        }
        let maybe_wiped = found.iter().map(|it| it.maybe_wiped).fold(0, u64::saturating_add);
        let earlier = Vec::from_iter(
            earlier
                .iter()
                .filter(|_| maybe_wiped > 0)
                .map(|it| it.as_ref().and_then(|source| Some((source.census(releases)?, source.uploads)))),
        );
        let less = |left: Interval, it: &Option<(Census, u64)>| {
            let (census, uploads) = it.as_ref()?;
            Some(left.minus(coverage::ALL.minus(census.share(*uploads)?)))
        };
        if earlier.iter().try_fold(coverage::ALL, less).is_some_and(coverage::is_nearly_all) {
            for (census, uploads) in earlier.iter().flatten() {
                silent.add_skipping(Cause::App, census, *uploads, maybe_wiped);
            }
        } else {
            context.caveats.push(Caveat::WipedMeters);
        }
        is_pending |= days.iter().any(|it| it.among(releases).is_none() && !it.may_be_lost);
        if is_pending {
            context.coverage.denominator = Denominator::PhoneDays;
        }
        if is_pending || found.iter().any(|it| it.is_pending) {
            context.caveats.push(Caveat::CoveragePending);
        }
        let days = days
            .iter()
            .map(|day| day.census(releases).filter(|it| it.phone_days(None).is_some()).map(Arc::new));
        context.coverage.measure(days.collect::<Option<_>>().unwrap_or_default());
        context
    }
}

#[cfg(test)]
impl Logged {
    /// For the release of `job` over one day, if the log has only this `census` and this count of the day's `respondents`.
    pub(super) fn measured_by(job: &Job, context: Context, census: Source, respondents: Source) -> Self {
        let (slots, check_ins) = (respondents.entry.slots, respondents.uploads);
        let size = Notes::of(job).schema_size.filter(|_| Caveat::depends_on_apps(job));
        let is_ample = super::sources::is_ample(&respondents.job.scheduled(slots).unwrap(), check_ins);
        Self {
            context,
            days: Vec::from_iter((census.entry.slots == slots).then(|| census.clone())),
            parts: vec![Part {
                slots,
                check_ins,
                census: Some(census),
                awaits_census: false,
                respondents: Sources {
                    charged: Vec::from_iter(is_ample.then_some(respondents)),
                    ..Sources::default()
                },
                is_too_early: false,
                is_late: false,
            }],
            needed: size.map(|size| Needed { size, is_enough: true, follows_older: true }),
            ..Self::default()
        }
    }
}

/// What is known of the check-ins of a [`Part`].
struct Found {
    silent: Silent,
    can_answer: Option<Interval>,
    has_schema: Option<Interval>,
    /// So many are from after the job's 28th day, and no job that is as old has counted their respondents.
    maybe_wiped: u64,
    /// Whether a release that measures it is needed, and is not at hand.
    is_pending: bool,
}

impl Part {
    /// A census of these very hours is enough if it shows one schema. Otherwise they go by their respondents, and only the
    /// hours that have no such count go by the census's shares.
    fn measure(&self, releases: &[Release], job: &Job, needed: Option<Needed>) -> Found {
        let census = self.census.as_ref().and_then(|it| Some((it.census(releases)?, it.uploads)));
        let own = census.as_ref().filter(|it| it.0.slots == self.slots);
        let others =
            census.as_ref().zip(needed).and_then(|(it, needed)| it.0.share_maybe_older_than(needed.size));
        let is_enough =
            own.is_some() && !self.is_late && (needed.is_none() || others.is_some_and(|it| !is_likely(it)));
        let (mut counted, mut is_pending) = (Respondents::default(), false);
        if !is_enough {
            is_pending = !self.respondents.coming.is_empty();
            for source in &self.respondents.charged {
                match source.among(releases) {
                    Some(release) => counted.add(&source.job, release, source.uploads),
                    None => is_pending |= !source.may_be_lost,
                }
            }
        }
        let (mut silent, rest) = (Silent::default(), self.check_ins.saturating_sub(counted.check_ins));
        if counted.check_ins > 0 {
            let all = counted.all_but(|size| needed.is_none_or(|it| size >= it.size));
            let skipping = own.and_then(|(census, uploads)| census.share_skipping(*uploads));
            let skipping = skipping.map(|it| it.scaled(-(counted.check_ins as f64)));
            silent.add(Cause::App, self.slots, Total::sum([all].into_iter().chain(skipping)));
        }
        if let Some((census, uploads)) = &census {
            silent.add_skipping(
                Cause::Sdk,
                census,
                *uploads,
                if own.is_some() { self.check_ins } else { rest },
            );
            others.iter().for_each(|it| silent.add(Cause::App, census.slots, it.scaled(rest as f64)));
        }
        silent.has_uncounted_apps = is_pending
            || self.is_too_early && own.is_none()
            || rest > 0 && others.is_none() && needed.is_some_and(|it| it.follows_older);

        // A few hours' respondents are often too few to show either that nearly all have something, or that some lack it.
        let share = |lacking: Total| {
            let all = counted.check_ins as f64;
            let share = coverage::share(Total { value: all - lacking.value, ..lacking }.interval(), all)?;
            (own.is_none() && (is_shown(lacking) || rest == 0 && coverage::is_nearly_all(share)))
                // Those that seem to lack it may be in withheld cohorts.
                .then_some(Interval { high: 1.0, ..share })
        };
        let size = Notes::of(job).schema_size.filter(|_| needed.is_some());
        let is_as_old = self.respondents.charged.iter().all(|it| it.job.slots.start <= job.slots.start);
        Found {
            silent,
            can_answer: share(counted.all_but(|_| true))
                .or_else(|| census.as_ref().and_then(|it| it.0.share(it.1))),
            has_schema: size
                .and_then(|size| share(counted.all_but(|it| it == size)))
                .or_else(|| census.as_ref()?.0.share_with_schema_of(job)),
            maybe_wiped: u64::from(self.is_late) * if is_as_old { rest } else { self.check_ins },
            is_pending: is_pending || self.awaits_census,
        }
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
