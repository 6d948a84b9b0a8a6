//! What a row lacks, and the marks that its numbers get for it. Every row of every release and sum comes through here. No I/O.

use query::{Caveat, Interval, coverage};
use serde::{Deserialize, Serialize};

use super::{report::Columns, silent::Cause};
use crate::api::{Denominator, Estimate, LabelledRow, Rate, ReleaseReport};

/// Something that a row's numbers leave out, or may, and that their intervals do not cover. Its counts are then lower
/// bounds, and its rates, averages and percentiles are of the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lack {
    /// In which phones did not answer, which are unverified, or whose release is not out.
    Hours,
    /// That were withheld, and belong in this sum.
    Cohorts,
    /// That the schema gained after the job was made.
    Values,
    /// That skip the job, or hold back from it.
    Phones,
    /// Of a day, which are still to come or were not measured.
    Instalments,
    /// That bounds cut off. Only the counts that have those bounds lack them.
    Events,
}

impl Lack {
    /// What every row lacks, in a result that has `caveat`.
    fn of(caveat: &Caveat) -> Option<Self> {
        match caveat {
            Caveat::Bounded => Some(Self::Events),
            Caveat::Unverified => Some(Self::Hours),
            Caveat::OlderSdks | Caveat::DomainsOff | Caveat::WipedMeters | Caveat::MayHoldBack => {
                Some(Self::Phones)
            }
            // Only some rows lack these, or one column does.
            Caveat::Unlisted { .. }
            | Caveat::WithheldCohorts
            | Caveat::SilentPhones
            | Caveat::MissingReleases { .. }
            | Caveat::PartialUploads
            | Caveat::Outgrown { .. } => None,
            // These are about what the counts are divided by.
            Caveat::CoveragePending | Caveat::AfterOutage => None,
            // Its numbers may be wrong either way.
            Caveat::MayBeMiscompiled | Caveat::LateActions | Caveat::InflatedUploads => None,
            // These say what would follow if the schema had grown or phones were at their limit. Healthy jobs have them too.
            Caveat::SharedLimit | Caveat::OlderApps | Caveat::MayBeOutgrown => None,
        }
    }
}

impl ReleaseReport {
    /// Gives `row` what it lacks, which is its `own`, what the caveats say and any silent phones that its intervals do not allow
    /// for. Then divides its counts by its `base`.
    pub(super) fn finish(
        &self,
        row: &mut LabelledRow,
        columns: &Columns,
        base: Option<Interval>,
        own: &[(Lack, bool)],
    ) {
        let mut silent = self.coverage.silent.allowance(row, columns);
        if self.caveats.iter().any(|it| Lack::of(it) == Some(Lack::Phones)) {
            // Its intervals are for the phones that answered.
            silent.allowed.clear();
        }
        silent.widen(row, columns, &self.columns);
        let own = own
            .iter()
            .copied()
            .chain([(Lack::Events, row.beyond_bounds.is_some()), (Lack::Phones, !silent.lacked.is_empty())]);
        let own = own.filter_map(|(lack, is_lacking)| is_lacking.then_some(lack));
        row.lacks = self.caveats.iter().filter_map(Lack::of).chain(own).collect();
        row.base = base.filter(|it| it.low > 0.0 && !self.caveats.contains(&Caveat::CoveragePending));
        let is_low = silent.lacked.contains(&Cause::App) || row.lacks.iter().any(|it| self.is_in_base(*it));
        let base = row.base.map(|it| match self.coverage.denominator {
            Denominator::CheckIns => it,
            Denominator::PhoneDays => silent.with_days(it),
        });
        let rate = |count: Estimate| {
            let interval = coverage::per_thousand(count.interval(), base?)?;
            Some(Rate { interval, at_least: count.at_least || is_low })
        };
        row.per_1000 = self.counts().filter_map(|at| rate(row.estimates[at])).collect();
        let is_low = row.lacks.iter().any(|it| *it != Lack::Events);
        row.estimates.iter_mut().for_each(|count| count.at_least |= is_low);
    }

    /// Whether a base has the phones whose events the counts `lack`, so that counts for each 1,000 are too low as well.
    fn is_in_base(&self, lack: Lack) -> bool {
        match lack {
            Lack::Cohorts | Lack::Values => true,
            // Phones with an older SDK skip the job that measures phone-days, too.
            Lack::Phones => {
                let has_days = |it: &Caveat| Lack::of(it) == Some(Lack::Phones) && *it != Caveat::OlderSdks;
                self.coverage.denominator == Denominator::CheckIns || self.caveats.iter().any(has_days)
            }
            Lack::Hours | Lack::Instalments | Lack::Events => false,
        }
    }
}
