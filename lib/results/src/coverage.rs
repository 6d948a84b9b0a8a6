//! What the log, the schema and the coverage job's releases add to a release. Fronts, readers and auditors all work it out here,
//! each from releases that it has checked itself.

use std::{collections::BTreeSet, ops::RangeInclusive};

use protocol::{Catalog, CheckedJob, Closing, Day, Job, Release, ReleaseEntry, Slot, Slots};
use query::{Caveat, Interval, Total, backlog, coverage, days::awaits_actions};
use question::{Notes, Value};

use crate::{
    Coverage, Denominator,
    answers::Answers,
    exposure::{self, Measurement, PhoneDays},
    growth::Schemas,
    measured::{Asked, Part, Reading},
    sources::{Source, Sources},
};

/// What a release's own numbers do not say.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Context {
    /// See [`ReleaseReport::hours_missed`](crate::ReleaseReport::hours_missed).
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
    pub(crate) context: Context,
    /// `None` if its job is one of those that measure.
    pub(crate) asked: Option<Asked>,
    /// One for each day that the release touches.
    pub(crate) parts: Vec<Part>,
    /// Whether it is of whole days that are all measured, but not all of those releases are charged yet.
    pub(crate) awaits_days: bool,
    /// See [`Sources::of_earlier_terms`].
    pub(crate) earlier: Vec<Option<Source>>,
    /// See [`Schemas::with_all_values`].
    pub(crate) sizes: Option<RangeInclusive<i64>>,
}

impl Logged {
    /// For the release of `job` over `slots`.
    pub fn of(catalog: &Catalog, job: &CheckedJob, slots: Slots, schemas: Option<&Schemas>) -> Self {
        let schema = schemas.map(|it| &it.present);
        let in_force = schemas.map(|all| (all, all.at(catalog, job, slots)));
        // A phone's meter remembers 28 days, and its clock may be a few days out.
        let metered = Slot(slots.start.0.saturating_sub(2 * 24 * privacy::METER_DAYS));
        let jobs = catalog.jobs_during(Slots { start: metered, end: slots.end.plus(24) }).map(|job| &**job);
        let was_offered = |job: &CheckedJob, day: Day| admission::was_offered(catalog, job.id(), day.slots());
        let mut caveats = Vec::from_iter(Caveat::shared_limit(job, slots, jobs, was_offered));
        caveats.extend(in_force.into_iter().flat_map(|(all, it)| all.outgrown(job, it)));
        caveats.extend(schema.and_then(|schema| Caveat::miscompiled(job, schema)));
        caveats.extend(Caveat::domains_off(job, schema));
        let is_unverified =
            |it: &Slot| ledger_client::unverified::is_any_of(catalog, Slots::starting(*it, 1));
        let hours_unverified = slots.iter().filter(is_unverified).count() as u32;
        caveats.extend((hours_unverified > 0).then_some(Caveat::Unverified));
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
            hours_unverified,
            extra_hours: extra_hours(catalog, slots),
            awaits_actions: awaits_actions(job, schema),
            has_grown: in_force.is_some_and(|(all, it)| all.has_grown(job, it)),
            has_schema: in_force
                .filter(|(all, it)| all.has_only_grown_elsewhere(job, it))
                .map(|_| coverage::ALL),
            ..Coverage::default()
        };
        let context = Context { hours_missed: missed.len() as u32, caveats, can_answer: None, coverage };
        if coverage::is_measuring(job) {
            return Self { context, ..Self::default() };
        }
        let (asked, sources) = (Asked::by(catalog, job, schema), Sources::of_coverage(catalog, slots));
        let touched = slots.start.day().0..slots.start.day().0 + slots.days_touched();
        let part = |day: u32| Part::of(catalog, asked, &sources, Day(day).slots().within(slots));
        let parts = Vec::from_iter(touched.clone().map(part));
        let is_coming = |it: &Part| it.own.census.is_none() && sources.coming.contains_key(&it.own.slots);
        Self {
            context,
            asked: Some(asked),
            awaits_days: parts.iter().any(is_coming)
                && parts.iter().all(|it| it.own.census.is_some() || is_coming(it)),
            earlier: match coverage::matters_to(job) {
                true => Sources::of_earlier_terms(catalog, job, Day(touched.end)),
                false => Vec::new(),
            },
            parts,
            sizes: schemas.and_then(|it| it.with_all_values(job)),
        }
    }

    /// The releases that [`with`](Self::with) wants.
    pub fn wanted(&self) -> Vec<ReleaseEntry> {
        let sources = self.parts.iter().flat_map(Part::sources).chain(self.earlier.iter().flatten());
        let mut entries: Vec<_> = sources.map(|it| it.entry).collect();
        entries.sort_by_key(|it| (it.slots, it.job));
        entries.dedup();
        entries
    }

    /// Completed from those `releases`. Counts are given by the check-in only if their phone-days will never be known.
    pub fn with(self, releases: &[Release], job: &Job) -> Context {
        let Self { mut context, asked, parts, awaits_days, earlier, sizes } = self;
        let Some(asked) = asked else { return context };
        let skipping = |it: &Option<Source>| {
            let source = it.as_ref()?;
            Some(1.0 - source.census(releases)?.share(source.uploads)?.low)
        };
        let reading = Reading { asked, releases, wiped: earlier.iter().map(skipping).sum() };
        let (has_days, coverage) = (coverage::matters_to(job), &mut context.coverage);
        coverage.measurements = parts.iter().map(|it| reading.measurement(it)).collect();
        coverage.answers = Answers::sum(coverage.measurements.iter().map(|it| &it.answers));

        // Its counts are lower bounds whoever answered, so it waits for nothing, and states its share once that is known.
        if !coverage::needs_newer_sdk(job) && !Caveat::can_be_whole(job) {
            coverage.answers = std::mem::take(&mut coverage.answers).only_stated();
            return context;
        }

        let census = |part: &Part| part.census().and_then(|it| Some((it.census(releases)?, it.uploads)));
        context.can_answer = least(parts.iter().map(|it| census(it).and_then(|it| it.0.share(it.1))));
        let sizes = sizes.or(Notes::of(job).schema_size.map(|it| asked.demands.schema..=it));
        let has_schema = |part: &Part| match part.own.check_ins {
            0 => Some(coverage::ALL),
            _ => (sizes.clone().and_then(|sizes| reading.with_schema(part, sizes)))
                .filter(|it| coverage::is_nearly_all(*it))
                .or_else(|| census(part)?.0.share_with_schema_of(job)),
        };
        // A roll then leaves out just the older apps, so the share that answered says how many there are.
        let do_older_skip =
            !coverage.has_grown && sizes.as_ref().is_some_and(|it| *it.start() <= asked.demands.schema);
        coverage.has_no_older_apps = do_older_skip && coverage.measurements.iter().all(Measurement::has_roll);
        coverage.has_schema = coverage.has_schema.or_else(|| least(parts.iter().map(has_schema)));

        let is_pending = has_days && awaits_days || parts.iter().any(|it| reading.awaits(it));
        let is_daily = awaits_days || parts.iter().all(|it| it.own.census.is_some());
        coverage.phone_days = coverage.of_fleet().filter(|_| has_days);
        if has_days && is_daily && (is_pending || coverage.phone_days_of(None).is_some()) {
            coverage.denominator = Denominator::PhoneDays;
        }
        context.caveats.extend(is_pending.then_some(Caveat::CoveragePending));
        context
    }
}

impl Coverage {
    /// Of several releases together. A retired job's last one may share hours with its replacement's first.
    pub(crate) fn sum<'a>(parts: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let mut sum = Self { has_schema: least(parts.clone().map(|it| it.has_schema)), ..Self::default() };
        sum.answers = Answers::sum(parts.clone().map(|it| &it.answers));
        for part in parts.clone() {
            sum.hours_unverified = sum.hours_unverified.saturating_add(part.hours_unverified);
            if part.extra_hours.abs() > sum.extra_hours.abs() {
                sum.extra_hours = part.extra_hours;
            }
            let shared = part.hourly.iter().filter_map(|(hour, count)| sum.hourly.insert(*hour, *count));
            sum.check_ins = shared.fold(part.check_ins, u64::saturating_sub).saturating_add(sum.check_ins);
        }
        let asked = parts.clone().map(Self::asked).fold(0, u64::saturating_add);
        sum.check_ins_missed = sum.check_ins.saturating_sub(asked);
        if let [only] = parts.clone().collect::<Vec<_>>()[..] {
            sum.check_ins_before = only.check_ins_before;
        }
        if parts.clone().all(|it| !it.measurements.is_empty() || it.check_ins == 0) {
            sum.measurements = Measurement::joined(parts.clone().flat_map(|it| &it.measurements));
        }
        if parts.clone().all(|it| it.denominator == Denominator::PhoneDays) {
            sum.denominator = Denominator::PhoneDays;
        }
        if sum.denominator == Denominator::PhoneDays || parts.clone().any(|it| it.phone_days.is_some()) {
            sum.phone_days = sum.of_fleet();
        }
        sum
    }

    /// The check-ins of the hours that its job did not miss.
    pub(crate) fn asked(&self) -> u64 {
        self.check_ins.saturating_sub(self.check_ins_missed)
    }

    /// Those of the phones that answered in a `region`, or in the whole fleet, if they are measured.
    pub(crate) fn phone_days_of(&self, region: Option<&Value>) -> Option<PhoneDays> {
        exposure::phone_days(&self.measurements, region)
    }

    /// The share of a `region`'s check-ins that answered, if something sets that apart from the fleet's.
    pub(crate) fn answered_in(&self, region: Option<&Value>) -> Option<Interval> {
        exposure::share_in(&self.measurements, region?, self.answers.share()?)
    }

    fn of_fleet(&self) -> Option<Interval> {
        self.phone_days_of(None).map(|it| it.interval)
    }

    /// Whether its uploads hold notably [more or less time](backlog) than usual.
    pub(crate) fn is_after_outage(&self) -> bool {
        self.extra_hours != 0.0
    }

    /// The phone-days of the phones that answered which one instalment of a job by day stands for, if this is the coverage of its
    /// release.
    pub(crate) fn of_instalment(&self, region: Option<&Value>, days_ago: u32) -> Option<exposure::Days> {
        let none = (self.check_ins == 0).then(exposure::Days::default);
        none.or_else(|| Some(self.measurements.first()?.of_day(region, days_ago, self.awaits_actions)))
    }

    /// Those of all the phones that coverage counts, for a job that `awaits_actions` or does not.
    pub(crate) fn sent(&self, region: Option<&Value>, days_ago: u32, awaits_actions: bool) -> Option<Total> {
        let none = (self.check_ins == 0).then(Total::default);
        none.or_else(|| {
            let day = self.measurements.first()?.coverage()?;
            let of = |region| day.of_day(region, days_ago, awaits_actions);
            // A region that was withheld had next to no uploads.
            of(region).or_else(|| day.withheld(region).and(of(None)).map(|it| Total { value: 0.0, ..it }))
        })
    }
}

/// The least of some shares, if all are known.
pub(crate) fn least(shares: impl Iterator<Item = Option<Interval>>) -> Option<Interval> {
    shares.collect::<Option<Vec<_>>>()?.into_iter().min_by(|a, b| a.value.total_cmp(&b.value))
}

/// How many uploads the log has for `slots`.
pub(crate) fn uploads_in(catalog: &Catalog, slots: Slots) -> u64 {
    hourly_uploads(catalog, slots).map(|(_, uploads)| uploads).fold(0, u64::saturating_add)
}

fn hourly_uploads(catalog: &Catalog, slots: Slots) -> impl Iterator<Item = (Slot, u64)> {
    let hours = catalog.uploads_until(slots.end, u64::MAX).take_while(move |(slot, _)| *slot >= slots.start);
    hours.filter(move |(slot, _)| *slot < slots.end)
}

/// See [`Coverage::extra_hours`]. Each day that `slots` touch counts by its uploads in them.
fn extra_hours(catalog: &Catalog, slots: Slots) -> f64 {
    let (first, days) = (slots.start.day().0, slots.days_touched());
    let Some(earliest) = first.checked_sub(backlog::USUAL_DAYS + 1) else { return 0.0 };
    let before = Slots::starting(Day(earliest).slots().start, 24 * (backlog::USUAL_DAYS + days));
    let mut uploads = vec![[0; 24]; before.days_touched() as usize];
    for (slot, count) in hourly_uploads(catalog, before) {
        uploads[(slot.day().0 - earliest) as usize][slot.0 as usize % 24] = count;
    }
    let lost = lost_slots(catalog, before);
    let extra =
        (first..).zip(uploads.windows(backlog::USUAL_DAYS as usize + 1)).filter_map(|(day, before)| {
            let (&(mut yesterday), earlier) = before.split_last()?;
            let midnight = Day(day - 1).slots().start;
            backlog::fill_in(&mut yesterday, earlier, |hour| lost.contains(&midnight.plus(hour as u32)));
            Some(
                backlog::extra_hours(&yesterday, earlier)
                    * uploads_in(catalog, Day(day).slots().within(slots)) as f64,
            )
        });
    let mean = extra.sum::<f64>() / uploads_in(catalog, slots) as f64;
    if mean.abs() > backlog::NOTABLE_HOURS { mean } else { 0.0 }
}

/// Those of `slots` that some group has lost. Nodes log a key's losses one slot at a time, and may release later days meanwhile,
/// so the open slots of a key that has lost one count too.
fn lost_slots(catalog: &Catalog, slots: Slots) -> BTreeSet<Slot> {
    let mut lost = BTreeSet::new();
    for key in catalog.keys().filter(|key| key.slots.overlaps(slots)) {
        let closing = |slot: &Slot| catalog.closing(&key.public, *slot);
        let since = key.slots.iter().skip_while(|it| closing(it) != Some(Closing::Lost));
        lost.extend(since.filter(|it| matches!(closing(it), Some(Closing::Lost) | None)));
    }
    lost
}
