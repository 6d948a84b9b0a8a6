//! What the releases of the measuring jobs show of who answered another job.
//!
//! One that demands more of a phone than the job does counts the least that can have answered, and one that demands less counts
//! the most. So a job names none of them, and any that is in the log will serve.

use std::{ops::RangeInclusive, sync::Arc};

use privacy::METER_DAYS;
use protocol::{Catalog, CheckedJob, Day, Job, Release, Slot, Slots};
use query::{
    Caveat, Interval, Schema, Total,
    coverage::{self, Census},
    respondents::{BySchema, Demands},
};
use question::Notes;

use crate::{
    answers::Answers,
    bounds::minus,
    coverage::uploads_in,
    exposure::Measurement,
    sources::{Source, Sources, is_ample},
};

/// A count by schema is taken to withhold at most so many cohorts. That bears only on the share's upper end.
const WITHHELD_SCHEMAS: f64 = 8.0;

/// What a job asks of a phone.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub demands: Demands,
    /// Its first slot.
    pub start: Slot,
    pub is_by_region: bool,
    /// Whether another job was made for a smaller schema, so that there have been apps with one.
    pub follows_older: bool,
}

/// The releases that measure some hours of one day.
pub(crate) struct Period {
    pub slots: Slots,
    pub check_ins: u64,
    /// That of coverage, if they are the whole day.
    pub census: Option<Source>,
    /// All of one job.
    pub rolls: Sources,
}

/// The hours of a release that are in one day.
pub(crate) struct Part {
    pub own: Period,
    /// The last whole day before their end, if they are not that day. Hours that have no measurement take its share, and that of
    /// their own day once it is out.
    pub last_day: Option<Period>,
    /// Those of the job's own roll by region, if it groups by that.
    pub regions: Sources,
    /// Whether coverage is about to measure these very hours.
    pub awaits_census: bool,
}

/// The releases at hand, read for one job.
pub(crate) struct Reading<'a> {
    pub asked: Asked,
    pub releases: &'a [Release],
    /// At most this share of phones skip the job for good since their meters were wiped, once it is over 28 days old.
    pub wiped: Option<f64>,
}

impl Asked {
    /// `schema` is the newest that the reader knows of.
    pub fn by(catalog: &Catalog, job: &CheckedJob, schema: Option<&Schema>) -> Self {
        let made = |job: &Job| match Notes::of(job) {
            Notes { schema_size, renewal_of: None, .. } => schema_size,
            _ => None,
        };
        let mut demands = Demands::of(job, schema);
        let sizes = || catalog.jobs().values().filter_map(|it| Some((made(&it.job)?, &it.job)));
        // An earlier compiler named no schema in a job on check-ins. Schemas only grow, so that of a job made since is enough.
        if demands.schema > 0 && Notes::of(job).schema_size.is_none() {
            let earlier = |id: &_| Notes::of(&catalog.jobs().get(id)?.job).renewal_of;
            let first =
                std::iter::successors(Some(job.id()), earlier).last().and_then(|it| catalog.index_of(&it));
            let since = sizes().filter(|it| catalog.index_of(&it.1.id()) > first);
            demands.schema = since.map(|it| it.0).fold(demands.schema, i64::min);
        }
        let follows_older = demands.schema > 0
            && sizes().any(|(size, older)| size < demands.schema && older.slots.start <= job.slots.start);
        Self { demands, start: job.slots.start, is_by_region: coverage::is_by_region(job), follows_older }
    }

    /// The job's start, if it is over 28 days old in `slots`. A phone whose meter was wiped since may then skip it, and answer
    /// younger jobs.
    pub fn since(self, slots: Slots) -> Option<Slot> {
        long_since(self.start, slots)
    }

    /// Whether `job` is a roll of the very phones that answer, but for any with an older SDK.
    pub fn is_met_by(self, job: &Job) -> bool {
        Demands::of_roll(job) == Some(self.demands.of_their_roll())
    }

    /// Whether a measuring `job` counts in `slots` the phones that answer with wiped meters. Those skip a long one for good.
    pub fn has_wiped_phones_in(self, job: &Job, slots: Slots) -> bool {
        long_since(job.slots.start, slots).is_none_or(|it| self.start <= it)
    }
}

impl Part {
    /// For those `slots`, given the releases of `coverage` that are near them.
    pub fn of(catalog: &Catalog, asked: Asked, coverage: &Sources, slots: Slots) -> Self {
        let period = |slots: Slots, census| Period {
            slots,
            check_ins: uploads_in(catalog, slots),
            census,
            rolls: Sources::of_rolls(catalog, slots, asked),
        };
        let (mut own, regions) = (period(slots, None), Sources::of_regions(catalog, slots, asked));
        let is_measured = own.rolls.check_ins() == own.check_ins;
        // Later days change nothing, and nor does the rest of this one if these hours are measured.
        let census = coverage.latest(if is_measured { slots.end } else { slots.start.day().slots().end });
        let yesterday = Day(slots.start.day().0.saturating_sub(1)).slots();
        let last_day = census.as_ref().map_or(yesterday, |it| it.entry.slots);
        if last_day == slots {
            own.census = census;
            return Self { own, last_day: None, regions, awaits_census: false };
        }
        let mut last_day = period(last_day, census);
        if is_measured {
            last_day.rolls = Sources::default();
        }
        let awaits_census = coverage.coming.get(&slots) == Some(&true);
        Self { own, last_day: Some(last_day), regions, awaits_census }
    }

    /// The releases that it is worked out from.
    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        let periods = [&self.own].into_iter().chain(&self.last_day);
        periods.flat_map(|it| it.census.iter().chain(&it.rolls.charged)).chain(&self.regions.charged)
    }

    /// The release of coverage that these hours go by.
    pub fn census(&self) -> Option<&Source> {
        self.last_day.as_ref().unwrap_or(&self.own).census.as_ref()
    }
}

impl Reading<'_> {
    /// Whether a release that measures `part` is still to come, or is out and not at hand.
    pub fn awaits(&self, part: &Part) -> bool {
        let Period { census, rolls, .. } = &part.own;
        let is_lacking = |it: &Source| it.among(self.releases).is_none() && !it.may_be_lost;
        let awaits = |it: &Sources| !it.coming.is_empty() || it.charged.iter().any(is_lacking);
        part.awaits_census || awaits(rolls) || awaits(&part.regions) || census.iter().any(is_lacking)
    }

    fn answers(&self, part: &Part) -> Answers {
        let since = self.asked.since(part.own.slots);
        let unknown = |rest| Answers::unknown(rest, None);
        let answers = self.of_period(&part.own, since, |rest| match &part.last_day {
            Some(day) => self.of_period(day, since, unknown).lent_to(rest),
            None => unknown(rest),
        });
        let Demands { edition, domains, .. } = self.asked.demands;
        let has_census = part.census().is_some_and(|it| it.census(self.releases).is_some());
        let doubts = [
            (Caveat::DomainsOff, domains),
            (Caveat::WipedMeters, since.is_some() && self.wiped.is_none()),
            (Caveat::OlderSdks, edition > if has_census { Demands::OF_COVERAGE.edition } else { 1 }),
        ];
        let mut doubts = Vec::from_iter(doubts.into_iter().filter(|it| it.1).map(|it| it.0));
        if doubts.is_empty() && (edition > 1 || self.asked.follows_older) {
            doubts.push(Caveat::Unmeasured);
        }
        answers.doubting(doubts)
    }

    /// What gives the phone-days of `part`.
    pub fn measurement(&self, part: &Part) -> Measurement {
        let (Asked { demands, follows_older, .. }, slots) = (self.asked, part.own.slots);
        let read = |source: &Source| Some((source.uploads, Arc::new(source.census(self.releases)?)));
        let own = |all: &Sources| {
            all.charged.iter().filter(|it| self.asked.is_met_by(&it.job)).filter_map(read).collect()
        };
        Measurement {
            slots,
            answers: self.answers(part),
            demands,
            // A roll for domains or for a later SDK lacks many phones for that reason, so there it takes a sign that older apps exist.
            may_lag: demands.schema > 0 && (follows_older || !demands.go_beyond_schema())
                || demands.schema > query::LARGEST_IN_EARLIER_SDKS,
            day: part.census().filter(|it| it.entry.slots.covers(slots)).and_then(read).map(|it| it.1),
            of_fleet: own(&part.own.rolls),
            of_regions: own(&part.regions),
        }
    }

    /// The share of the check-ins of `part` whose app has a schema of one of these `sizes`, of those that have a newer SDK. A
    /// roll cannot tell that its apps' schemas are not larger still.
    pub fn with_schema(&self, part: &Part, sizes: RangeInclusive<i64>) -> Option<Interval> {
        let count = |it: &Source| match BySchema::of(&it.job, it.among(self.releases)?) {
            Some(counts) => Some(counts.within(sizes.clone())),
            None if Demands::of_roll(&it.job)?.schema < *sizes.start() => None,
            None => it.census(self.releases)?.uploads(None),
        };
        let counts = part.own.rolls.charged.iter().map(count).collect::<Option<Vec<_>>>()?;
        let newer = part.census().and_then(|it| it.census(self.releases)?.share(it.uploads));
        let all = part.own.check_ins as f64 * newer.map_or(1.0, |it| it.high);
        coverage::share(Total::sum(counts.into_iter()).interval(), all)
    }

    /// The check-ins that its rolls do not cover are the `rest`.
    fn of_period(&self, period: &Period, since: Option<Slot>, rest: impl Fn(u64) -> Answers) -> Answers {
        let count = |source| self.counted_by(source, since);
        let rolls = Answers::sum(&Vec::from_iter(period.rolls.charged.iter().filter_map(count)));
        let all = Answers::sum([&rolls, &rest(period.check_ins.saturating_sub(rolls.check_ins()))]);
        period.census.iter().filter_map(count).fold(all, Answers::narrowed_by)
    }

    /// `None` if its release is not at hand, or shows nothing.
    fn counted_by(&self, source: &Source, since: Option<Slot>) -> Option<Answers> {
        let (job, slots, check_ins) = (&source.job, source.entry.slots, source.uploads);
        let (release, scheduled) = (source.among(self.releases)?, job.scheduled(slots)?);
        let (demands, threshold) = (self.asked.demands, scheduled.calibration.threshold as f64);
        // Phones with an older SDK skip every measuring job.
        let misses_none = demands.edition > 1 && self.asked.has_wiped_phones_in(job, slots);
        let (least, most) = if let Some(counts) = BySchema::of(job, release) {
            let (enough, older) = (counts.within(demands.schema..), counts.within(..demands.schema));
            let others = Total { value: check_ins as f64 - older.value, ..older };
            let shown = Total { value: enough.value + WITHHELD_SCHEMAS * threshold, ..enough };
            (Some(enough), Some(if misses_none && shown.value < others.value { shown } else { others }))
        } else {
            let own = Demands::of_roll(job).unwrap_or(Demands::OF_COVERAGE);
            let (least, most) = match Census::of(job, release).and_then(|it| Some((it.uploads(None)?, it))) {
                Some((all, _)) if own.include(demands) => (Some(all), all),
                Some((all, census)) => {
                    let without = census
                        .most_without_schema(None, demands.schema)
                        .filter(|_| !demands.go_beyond_schema());
                    (without.map(|it| minus(all, it)), all)
                }
                None if is_ample(&scheduled, check_ins) => {
                    let variance = scheduled.calibration.variances[0] as f64;
                    (Some(Total::default()), Total { value: threshold, variance, cap: 1.0 })
                }
                None => return None,
            };
            (least, (misses_none && demands.include(own)).then_some(most))
        };
        let answers =
            least.map_or(Answers::unknown(check_ins, most), |it| Answers::between(check_ins, it, most));
        Some(if since.is_some_and(|it| it < job.slots.start) { answers.less(self.wiped) } else { answers })
    }
}

fn long_since(start: Slot, slots: Slots) -> Option<Slot> {
    (slots.start.day().0 >= start.day().0 + METER_DAYS).then_some(start)
}
