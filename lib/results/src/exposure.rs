//! The phone-days of the phones that answered a job, and their share of each region.
//!
//! Coverage has the time of every phone that it counts. A row takes the part of that time which its region's respondents have,
//! and every measuring release is a bound on that part. Hours that coverage does not measure go by the job's roll alone. See
//! journal/the-share-of-a-region.md.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use protocol::Slots;
use query::{Interval, Total, coverage::Census, days::MAX_DAYS_AGO, respondents::Demands};
use question::Value;

use crate::{
    answers::{Answers, is_too_few},
    bounds::{Bounds, exactly, greatest, is_above, minus, ratio, smallest},
};

/// All the phones of coverage are taken to have answered, unless so many standard deviations of them are not shown to.
const SURE: f64 = 4.0;
/// Where nothing measures it better, an absent phone's check-in is taken to cover up to so much more or less time than another's.
const UNLIKE: f64 = 0.5;
/// The most phone-days that one check-in reports.
const MOST_DAYS: f64 = MAX_DAYS_AGO as f64 + 1.0;

/// What measures some hours of one day, for one job.
#[derive(Clone, Debug, PartialEq)]
pub struct Measurement {
    pub(crate) slots: Slots,
    pub(crate) answers: Answers,
    pub(crate) demands: Demands,
    /// Whether phones may be answering that still report too old a schema, as they do for up to two days after an update,
    /// and with an earlier SDK if its size is beyond 32 bits.
    pub(crate) may_lag: bool,
    /// The release of coverage for the day that has these hours.
    pub(crate) day: Option<Arc<Census>>,
    /// The releases of the job's own roll, each with all the check-ins of its hours.
    pub(crate) of_fleet: Vec<(u64, Arc<Census>)>,
    /// The same, of its roll by region.
    pub(crate) of_regions: Vec<(u64, Arc<Census>)>,
}

/// Some phone-days, before they are added up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Days {
    pub bounds: Bounds,
    /// Up to so many more are of phones that [lag](Measurement::may_lag).
    lagging: f64,
    /// Up to so many of the check-ins behind them are in no release that measures time.
    unseen: f64,
    /// So many of the most are of phones that are not shown to have answered.
    in_doubt: f64,
}

/// The phone-days that a row's counts are from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PhoneDays {
    pub interval: Interval,
    /// A rate's lower end divides by so many more.
    pub lagging: f64,
    /// Whether next to none are shown to be of phones that answered. These are then the most that can be.
    pub is_only_most: bool,
}

/// What a roll has of one region, or of the fleet.
#[derive(Default)]
struct Rolled {
    uploads: Total,
    days: Total,
    /// All the check-ins of the hours in which it was released.
    measured: u64,
    /// The most that answered in the other hours.
    unseen: Total,
}

impl Measurement {
    /// Some `parts`, in order and with no hour twice. Those that make up a day of coverage become one.
    pub(crate) fn joined<'a>(parts: impl Iterator<Item = &'a Self>) -> Vec<Self> {
        let mut parts = Vec::from_iter(parts);
        parts.sort_by_key(|it| (it.slots.start, Reverse(it.slots.end)));
        parts.dedup_by(|later, earlier| later.slots.start < earlier.slots.end);
        let whole_day = |parts: &[&Self]| {
            let day = parts.iter().find_map(|it| it.day.clone())?;
            (parts.iter().map(|it| it.slots.len()).sum::<u32>() == day.slots.len()).then(|| Self {
                slots: day.slots,
                answers: Answers::sum(parts.iter().map(|it| &it.answers)),
                day: Some(day),
                of_fleet: parts.iter().flat_map(|it| it.of_fleet.clone()).collect(),
                of_regions: parts.iter().flat_map(|it| it.of_regions.clone()).collect(),
                ..*parts[0]
            })
        };
        let days = parts.chunk_by(|a, b| a.slots.start.day() == b.slots.start.day());
        days.flat_map(|it| {
            whole_day(it).map_or_else(|| it.iter().copied().cloned().collect(), |day| vec![day])
        })
        .collect()
    }

    /// The release of coverage for just these hours.
    pub(crate) fn coverage(&self) -> Option<&Census> {
        self.day.as_deref().filter(|it| it.slots == self.slots)
    }

    /// Whether the job's own roll has counted all of these hours.
    pub(crate) fn has_roll(&self) -> bool {
        self.rolled(None).measured == self.answers.check_ins()
    }

    /// Those of the one day that was `days_ago`, in a `region` or in the whole fleet.
    pub(crate) fn of_day(&self, region: Option<&Value>, days_ago: u32, awaits_actions: bool) -> Days {
        let measured = self.coverage().and_then(|day| {
            let (share, row) = self.share_of_time(day, region)?;
            Some(share.of(day.of_day(row, days_ago, awaits_actions)?))
        });
        measured.unwrap_or_else(|| {
            let most = self.most_check_ins(region);
            let likely = if days_ago == 1 { most.value } else { 0.0 };
            Days {
                bounds: Bounds { least: exactly(0.0), likely, most },
                unseen: most.value,
                ..Days::default()
            }
        })
    }

    /// Those of a `region` or of the fleet, and all the check-ins of the hours in which they are measured.
    fn days(&self, region: Option<&Value>) -> (Days, u64) {
        let check_ins = self.answers.check_ins();
        let of_coverage = self.coverage().and_then(|day| {
            let (share, row) = self.share_of_time(day, region)?;
            Some((share.of(day.phone_days(row)?), check_ins))
        });
        of_coverage.unwrap_or_else(|| {
            let (Rolled { days, measured, unseen, .. }, fleet) = (self.rolled(region), self.rolled(None));
            let absent = (fleet.measured as f64 / fleet.uploads.value.max(1.0) - 1.0).max(0.0);
            let lagging = f64::from(self.may_lag) * absent * days.value.max(0.0);
            let unseen = unseen.interval().high.min(self.most_check_ins(region).interval().high);
            (Days { bounds: Bounds::at(days), lagging, unseen, in_doubt: 0.0 }, measured)
        })
    }

    /// The most check-ins that a `region` can have had, if coverage does not give their number.
    fn most_check_ins(&self, region: Option<&Value>) -> Total {
        let withheld = self.coverage().and_then(|it| it.withheld(region));
        smallest(withheld.into_iter().chain([exactly(self.answers.check_ins() as f64)]))
    }

    /// The part that the respondents of a `region` have of the time in one row of coverage, and that row. It is the fleet's if
    /// coverage lacks the region.
    fn share_of_time<'a>(
        &self,
        day: &Census,
        region: Option<&'a Value>,
    ) -> Option<(Days, Option<&'a Value>)> {
        let rolled = self.rolled(region);
        let is_whole = rolled.measured > 0 && rolled.unseen.value == 0.0;
        let (share, row) = match self.share_of_check_ins(day, region) {
            Some(share) => (share, region),
            None if is_whole => (Bounds::at(ratio(rolled.uploads, counted(day, None)?)), None),
            None => return None,
        };
        let unlike = |share: Total, sign: f64| Total {
            value: share.value + sign * UNLIKE * (share.value * (1.0 - share.value)).max(0.0),
            ..share
        };
        let by_check_ins =
            Bounds { least: unlike(share.least, -1.0), most: unlike(share.most, 1.0), ..share };
        let all = day.phone_days(row).filter(|it| is_whole && it.value > 0.0);
        let by_hours = all.map(|all| Bounds::at(ratio(rolled.days, all)));
        let width = |it: &Bounds| it.interval().high - it.interval().low;
        let mut bounds = by_hours.filter(|it| width(it) < width(&by_check_ins)).unwrap_or(by_check_ins);
        bounds.least.value *= 1.0 - self.answers.share_in_doubt();
        // Those that have domains off skip the job whatever their schema.
        let without = day.most_without_schema(row, self.demands.schema).zip(counted(day, row));
        let lagging = (1.0 - bounds.most.value).min(without.map_or(1.0, |(it, all)| it.value / all.value));
        let lagging = if self.may_lag && row == region { lagging.max(0.0) } else { 0.0 };
        Some((Days { bounds, lagging, unseen: 0.0, in_doubt: bounds.most.value - bounds.least.value }, row))
    }

    /// The share that answered, of the check-ins that coverage counts in a `region` or in the whole fleet.
    fn share_of_check_ins(&self, day: &Census, region: Option<&Value>) -> Option<Bounds> {
        let (all, own, [least, most]) = (counted(day, None)?, counted(day, region)?, self.answers.counts());
        let (absent, one) = (minus(all, least), exactly(1.0));
        if absent.value <= SURE * absent.variance.sqrt() {
            return Some(Bounds::at(one));
        }
        let (rolled, schema) = (self.rolled(region), self.demands.schema);
        let without = day.most_without_schema(region, schema);
        let without = without.filter(|_| !self.demands.go_beyond_schema() && least.value > 0.0);
        let rest = |absent| minus(one, ratio(absent, own));
        // All of the fleet's absent may be in this region.
        let lower = [rest(absent)].into_iter().chain(without.map(rest));
        let lower = greatest(lower.chain((rolled.measured > 0).then(|| ratio(rolled.uploads, own))));
        let lower = if lower.value > 0.0 { lower } else { exactly(0.0) };
        let of_roll = Total::sum([rolled.uploads, rolled.unseen].into_iter());
        let upper = [most, of_roll].into_iter().chain(day.most_with_schema(region, schema));
        let upper = smallest(upper.map(|it| ratio(it, own)).chain([one]));
        let likely = match rolled.measured > 0 && rolled.unseen.value == 0.0 {
            true => rolled.uploads.value / own.value,
            false if is_above(all, most) => least.value / all.value,
            false => 1.0,
        };
        let likely = likely.min(upper.value).max(lower.value).min(1.0);
        Some(Bounds {
            least: Total { value: lower.value.min(likely), ..lower },
            likely,
            most: Total { value: upper.value.max(likely), ..upper },
        })
    }

    /// The same of a `region` that coverage withholds or does not list, in a fleet that has this share. All that it does not list
    /// are in its total and in none of its rows, so their absent are known together. Any one of them may have them all.
    fn share_by_roll(&self, region: &Value, of_fleet: Bounds) -> Option<Bounds> {
        let day = self.coverage().filter(|_| of_fleet.least.value < 1.0)?;
        let own = Some(self.rolled(Some(region))).filter(|it| it.measured > 0 && it.uploads.value > 0.0);
        let absent = minus(counted(day, None)?, self.answers.counts()[0]);
        let with = |own: Total, absent: Total| ratio(own, Total::sum([own, absent].into_iter()));
        if day.lists(region) {
            return Some(Bounds {
                least: smallest([with(own?.uploads, absent), of_fleet.least]),
                ..of_fleet
            });
        }
        let one = exactly(1.0);
        let Some(Rolled { uploads: own, unseen, .. }) = own else {
            return Some(Bounds { least: exactly(0.0), most: one, ..of_fleet });
        };
        let regions = self.of_regions.iter().flat_map(|(_, roll)| roll.regions());
        let others = BTreeSet::from_iter(regions.filter(|it| *it != region && !day.lists(it)));
        let answered = Total::sum(others.iter().map(|it| self.rolled(Some(it)).uploads).chain([own]));
        let [fewest, all] = day.unlisted()?;
        let at_most = |absent: Total| Total { value: absent.value.max(0.0), ..absent };
        // Its own noise is in the last ratio twice over, which errs on the wide side.
        let least = greatest([with(own, at_most(absent)), with(own, at_most(minus(all, answered)))]);
        let most = match others.is_empty() && fewest.value > 0.0 {
            true => smallest([ratio(Total::sum([own, unseen].into_iter()), fewest), one]),
            false => one,
        };
        let likely = (answered.value / all.value.max(1.0)).min(most.value).max(least.value).min(1.0);
        Some(Bounds { least, likely, most: Total { value: most.value.max(likely), ..most } })
    }

    fn rolled(&self, region: Option<&Value>) -> Rolled {
        let (mut all, mut rest) = (Rolled::default(), self.answers.check_ins());
        let add = |sum: &mut Total, more| *sum = Total::sum([*sum, more].into_iter());
        for (check_ins, roll) in if region.is_some() { &self.of_regions } else { &self.of_fleet } {
            if let Some((uploads, days)) = roll.uploads(region).zip(roll.phone_days(region)) {
                add(&mut all.uploads, uploads);
                add(&mut all.days, days);
                all.measured = all.measured.saturating_add(*check_ins);
            } else if let Some(most) = roll.withheld(region) {
                add(&mut all.unseen, most);
            } else {
                continue;
            }
            rest = rest.saturating_sub(*check_ins);
        }
        add(&mut all.unseen, exactly(rest as f64));
        all
    }
}

impl Days {
    pub fn plus(self, other: Self) -> Self {
        Self {
            bounds: self.bounds.plus(other.bounds),
            lagging: self.lagging + other.lagging,
            unseen: self.unseen + other.unseen,
            in_doubt: self.in_doubt + other.in_doubt,
        }
    }

    /// `None` if more of them are guessed than measured.
    pub fn finish(self) -> Option<PhoneDays> {
        let Bounds { likely, most, .. } = self.bounds;
        let is_only_most = most.value > 0.0 && is_too_few(1.0 - self.in_doubt / most.value);
        let interval = if is_only_most { most.interval() } else { self.bounds.interval() };
        let is_measured = self.unseen == 0.0 || 2.0 * self.unseen <= likely;
        is_measured.then_some(PhoneDays { interval, lagging: self.lagging, is_only_most })
    }

    /// The same, with an upper end that reaches that of `all`.
    pub fn reaching(self, all: Self) -> Option<PhoneDays> {
        let mut found = Self { unseen: all.unseen, ..self }.finish()?;
        found.interval.high = found.interval.high.max(all.bounds.interval().high);
        Some(found)
    }

    /// This share of a `whole`.
    fn of(self, whole: Total) -> Self {
        let (lagging, in_doubt) = (self.lagging * whole.value.max(0.0), self.in_doubt * whole.value);
        Self { bounds: self.bounds.of(whole), lagging, in_doubt, ..self }
    }
}

/// Those of a `region`, or of the whole fleet, in the hours of some `parts`. Hours that are too quiet to be measured are taken to
/// be like the others, and the interval allows for anything that so few check-ins can hold.
pub(crate) fn phone_days(parts: &[Measurement], region: Option<&Value>) -> Option<PhoneDays> {
    let each = Vec::from_iter(parts.iter().map(|it| (it.days(region), it.answers.check_ins())));
    let mut sum = each.iter().map(|it| it.0.0).fold(Days::default(), Days::plus);
    let measured: f64 = each.iter().map(|it| it.0.1 as f64).sum();
    let for_each_check_in = sum.bounds.likely.max(0.0) / measured;
    for ((Days { unseen, .. }, measured), check_ins) in each {
        sum.bounds.likely += unseen.min(for_each_check_in * check_ins.saturating_sub(measured) as f64);
    }
    let mut found = sum.finish().filter(|_| measured > 0.0)?;
    found.interval.high += MOST_DAYS * sum.unseen;
    Some(found)
}

/// The share of a `region`'s check-ins that answered in the hours of some `parts`, if that of the whole `fleet` did. Phones that
/// skip coverage too are taken to be spread like the rest. `None` unless something sets it apart from the fleet's.
pub(crate) fn share_in(parts: &[Measurement], region: &Value, fleet: Interval) -> Option<Interval> {
    let (mut all, mut own, mut check_ins) = (Bounds::default(), Bounds::default(), 0.0);
    for part in parts {
        let share = |region| part.coverage().and_then(|day| part.share_of_check_ins(day, region));
        let (of_fleet, weight) =
            (share(None).unwrap_or(Bounds::at(exactly(1.0))), part.answers.check_ins() as f64);
        all = all.plus(of_fleet.of(exactly(weight)));
        let of_region = share(Some(region)).or_else(|| part.share_by_roll(region, of_fleet));
        own = own.plus(of_region.unwrap_or(of_fleet).of(exactly(weight)));
        check_ins += weight;
    }
    let counted = |share: f64, of: Total| (share / of.value).min(check_ins.recip());
    let Interval { value, low, high } = own.interval();
    let value = value * counted(fleet.value, all.least);
    (own != all && all.least.value > 0.0).then(|| Interval {
        value,
        low: (low * counted(fleet.low, all.least)).clamp(0.0, value),
        high: (high * counted(fleet.high, all.most)).min(1.0).max(value),
    })
}

/// The check-ins that coverage counts in a `region` or in the whole fleet.
fn counted(day: &Census, region: Option<&Value>) -> Option<Total> {
    day.uploads(region).filter(|it| it.value > 0.0)
}
