//! What a row lacks, and the marks that its numbers get for it. Every row of every release and sum comes through here.

use std::collections::BTreeMap;

use query::{Caveat, Interval, coverage};
use question::{Formula, Value};
use serde::{Deserialize, Serialize};

use crate::{
    Coverage, Denominator, Estimate, LabelledRow, Per, Rate, ReleaseReport,
    answers::{are_notable_in, is_partial, is_too_few, reaches, says_who_answered},
    exposure::PhoneDays,
    report::Columns,
};

/// Something that a row's numbers leave out, or may, and that their intervals do not cover. Its counts are then lower
/// bounds, and its rates, averages and percentiles are of the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lack {
    /// In which phones did not answer, which are unverified, or whose release is not out.
    Hours,
    /// That were withheld, and belong in this sum.
    Cohorts,
    /// That the job does not list. Earlier jobs and SDKs have no cohort for those.
    Values,
    /// That skip the job, or hold back from it.
    Phones,
    /// Of a day, which are still to come or were not measured.
    Instalments,
    /// That bounds cut off. Only the counts that have those bounds lack them.
    Events,
    /// More of one part of a rate, an average or a percentile than of another.
    Parts,
}

impl Lack {
    /// If tables star a row's rates, averages and percentiles for it, the caveat that stands for the star in other formats. Those
    /// numbers may be off either way.
    pub fn star(self) -> Option<&'static str> {
        match self {
            Self::Cohorts => Some("lacks:cohorts"),
            Self::Values => Some("lacks:values"),
            Self::Instalments => Some("lacks:instalments"),
            Self::Parts => Some("lacks:parts"),
            Self::Hours | Self::Phones | Self::Events => None,
        }
    }

    /// What every row lacks, in a result that has `caveat`.
    fn of(caveat: &Caveat) -> Option<Self> {
        match caveat {
            Caveat::Bounded => Some(Self::Events),
            Caveat::UnevenBounds => Some(Self::Parts),
            Caveat::Unverified => Some(Self::Hours),
            Caveat::OlderSdks | Caveat::DomainsOff | Caveat::WipedMeters | Caveat::MayHoldBack => {
                Some(Self::Phones)
            }
            // Only some rows lack these, or one column does.
            Caveat::Unlisted { .. }
            | Caveat::WithheldCohorts
            | Caveat::MissingReleases { .. }
            | Caveat::PartialUploads
            | Caveat::Outgrown { .. } => None,
            // Intervals allow for these, unless too few answered.
            Caveat::Partial | Caveat::Unmeasured => None,
            // These are about what the counts are divided by.
            Caveat::CoveragePending | Caveat::AfterOutage => None,
            // Its numbers may be wrong either way.
            Caveat::MayBeMiscompiled
            | Caveat::LateActions
            | Caveat::OffMidnight
            | Caveat::InflatedUploads => None,
            // It is whole, as a number of phones in releases.
            Caveat::RepeatedPhones => None,
            // These say what would follow if the schema had grown or phones were at their limit. Healthy jobs have them too.
            Caveat::SharedLimit | Caveat::OlderApps | Caveat::MayBeOutgrown => None,
        }
    }
}

/// The time that a row's counts are from.
#[derive(Clone, Copy)]
pub(crate) struct Exposure {
    /// Those of its region if it has one, and otherwise of the fleet.
    pub phone_days: Option<PhoneDays>,
    /// The share of its region that answered, if that differs from the fleet's.
    pub answered: Option<Interval>,
    pub has_region: bool,
    /// Whether its events are those of the report's check-ins, so that it can be divided by them.
    pub is_of_check_ins: bool,
}

/// The phone-days and the share of each region of one report, or of its fleet. Many rows have one region.
#[derive(Default)]
pub(crate) struct Regions(BTreeMap<Option<Value>, (Option<PhoneDays>, Option<Interval>)>);

impl Regions {
    pub fn get(
        &mut self,
        coverage: &Coverage,
        region: Option<&Value>,
    ) -> (Option<PhoneDays>, Option<Interval>) {
        let work_out = || (coverage.phone_days_of(region), coverage.answered_in(region));
        *self.0.entry(region.cloned()).or_insert_with(work_out)
    }
}

impl LabelledRow {
    /// The names of the caveats that it has by itself.
    pub(crate) fn caveats(&self) -> impl Iterator<Item = &'static str> {
        self.beyond_bounds
            .map(|_| "beyond_bounds")
            .into_iter()
            .chain(self.lacks.iter().filter_map(|it| it.star()))
    }
}

impl ReleaseReport {
    /// The share of the result that one of its caveats concerns, if that is known.
    pub fn size_of(&self, caveat: &Caveat) -> Option<f64> {
        let of_hours = |hours: u32| Some((f64::from(hours) / f64::from(self.slots.len())).min(1.0));
        match caveat {
            Caveat::Partial => self.answered.map(|it| 1.0 - it.value),
            Caveat::Unmeasured => {
                Some((self.coverage.check_ins_unmeasured as f64 / self.coverage.check_ins as f64).min(1.0))
            }
            Caveat::MissingReleases { hours, .. } => of_hours(*hours),
            Caveat::Unverified => of_hours(self.coverage.hours_unverified),
            Caveat::AfterOutage => Some(self.coverage.extra_hours.abs() / 24.0),
            _ => None,
        }
    }

    /// Says who answered, by its coverage.
    pub(crate) fn set_answered(&mut self) {
        let answers = &self.coverage.answers;
        if answers.is_in_use() {
            self.caveats.retain(|it| !says_who_answered(it));
            self.caveats.extend(answers.caveats(self.caveats.contains(&Caveat::CoveragePending)));
        }
        (self.answered, self.coverage.check_ins_unmeasured) = (answers.share(), answers.unmeasured());
    }

    /// Gives `row` what it lacks, which is its `own` and what the caveats say. Then divides its counts by its `exposure`, and
    /// has their upper ends allow for the phones that did not answer.
    pub(crate) fn finish(
        &self,
        row: &mut LabelledRow,
        columns: &Columns,
        exposure: Exposure,
        own: &[(Lack, bool)],
    ) {
        row.answered = exposure.answered;
        let (least, share) =
            (self.coverage.answers.least_share(row.answered), row.answered.or(self.answered));
        let own = own
            .iter()
            .copied()
            .chain([(Lack::Events, row.beyond_bounds.is_some()), (Lack::Phones, is_too_few(least))]);
        let own = own.filter_map(|(lack, is_lacking)| is_lacking.then_some(lack));
        row.lacks = self.caveats.iter().filter_map(Lack::of).chain(own).collect();
        self.divide(row, exposure, least);

        for (formula, found) in columns.formulas().zip(&mut row.measures) {
            // It is for each 1,000 phones that checked in.
            if let (Formula::Hourly { .. }, Some(found), false) = (formula, found, is_too_few(least)) {
                found.high /= least;
            }
        }
        for at in columns.counts() {
            let count = &mut row.estimates[at];
            count.high = count.high.max(reaches(count.interval(), least).high.ceil() as i64);
            row.partial |= share.is_some_and(|it| are_notable_in(count.interval(), it));
        }
        // Nothing else would show that the absent may all be of this region.
        row.partial |= exposure.has_region && row.phone_days.is_none() && share.is_some_and(is_partial);
        // A share that is no better than the fleet's keeps the fleet's mark, however wide its own margin.
        row.partial |= row.answered.zip(self.answered).is_some_and(|(own, fleet)| {
            is_partial(fleet) && (own.value < fleet.low || own.high <= fleet.high && own.low < fleet.low)
        });
        let is_low = row.lacks.iter().any(|it| !matches!(it, Lack::Events | Lack::Parts));
        row.estimates.iter_mut().for_each(|count| count.at_least |= is_low);
    }

    /// At `least` this share of the row's check-ins answered.
    fn divide(&self, row: &mut LabelledRow, exposure: Exposure, least: f64) {
        let Exposure { phone_days, has_region, is_of_check_ins, .. } = exposure;
        let is_known = |it: &Interval| it.low > 0.0 && !self.caveats.contains(&Caveat::CoveragePending);
        let check_ins =
            is_of_check_ins.then(|| Interval::exactly(self.coverage.check_ins as f64)).filter(is_known);
        let phone_days = phone_days.filter(|it| is_known(&it.interval));
        // These are in neither the counts nor the share, and are in what the counts are divided by.
        let is_low = row.lacks.contains(&Lack::Cohorts)
            || row.lacks.contains(&Lack::Values)
            || self.caveats.contains(&Caveat::MayHoldBack)
            || self.caveats.contains(&Caveat::DomainsOff);
        let rates = |divisor: Option<Interval>, least: f64| {
            let rate = |count: Estimate| {
                let interval = coverage::per_thousand(reaches(count.interval(), least), divisor?)?;
                Some(Rate {
                    interval,
                    at_least: count.at_least || count.high == i64::MAX || is_low || is_too_few(least),
                })
            };
            Vec::from_iter(self.counts().filter_map(|at| rate(row.estimates[at])))
        };
        let with_lagging =
            phone_days.map(|it| Interval { high: it.interval.high + it.lagging, ..it.interval });
        let is_only_most = phone_days.is_some_and(|it| it.is_only_most);
        let by_days = (phone_days.map(|it| it.interval), rates(with_lagging, f64::from(!is_only_most)));
        let by_check_ins = (check_ins, rates(check_ins, least));
        row.phone_days = by_days.0.filter(|_| has_region && !is_only_most);
        (row.base, row.per_1000) = match self.coverage.denominator {
            Denominator::CheckIns if is_of_check_ins => by_check_ins.clone(),
            _ => by_days.clone(),
        };
        (row.divisor, row.rates) = if self.per == Per::CheckIns { by_check_ins } else { by_days };
    }
}
