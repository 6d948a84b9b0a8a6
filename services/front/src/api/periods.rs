//! Adding releases up by calendar weeks and months, in UTC. No I/O.

use std::str::FromStr;

use jiff::{Timestamp, tz::TimeZone};
use protocol::{CheckedJob, Day, Slot, Slots};
use serde::{Deserialize, Serialize};

use super::{ReleaseReport, Selection, SumError, sum};

/// A length of the calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Period {
    /// From Monday.
    Week,
    /// From the first.
    Month,
}

/// The sum of the releases that start in one week or month.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeriodSum {
    /// The week or month.
    pub period: Slots,
    /// Whether the sum has all its hours, and no others.
    pub is_whole: bool,
    /// Its `slots` and `hours_missed` say which it has.
    pub sum: ReleaseReport,
}

impl Period {
    /// One [`sum`] for each period that has any of `releases`, which are in order.
    pub fn sums(
        self,
        releases: &[(&CheckedJob, &ReleaseReport)],
        by: Option<&[String]>,
        selection: Selection,
    ) -> Result<Vec<PeriodSum>, SumError> {
        // A job by the day of the event first tells of a day in the next day's release.
        let days = releases
            .iter()
            .map(|(_, it)| it.slots.start.day())
            .flat_map(|day| [Day(day.0.saturating_sub(1)), day]);
        let mut sums = Vec::new();
        for period in std::collections::BTreeSet::from_iter(days.filter_map(|day| self.around(day))) {
            let (from, to) =
                (selection.starts().start.max(period.start), selection.starts().end.min(period.end));
            let within = Selection { from: Some(from.0), to: Some(to.0), ..selection };
            let releases =
                Vec::from_iter(releases.iter().copied().filter(|(job, it)| within.includes(job, it.slots)));
            match sum(&releases, by, within) {
                Ok(sum) => sums.push(PeriodSum {
                    period,
                    is_whole: sum.slots == period && sum.hours_missed == 0,
                    sum,
                }),
                Err(SumError::Nothing) => {}
                Err(other) => return Err(other),
            }
        }
        Ok(sums)
    }

    fn around(self, day: Day) -> Option<Slots> {
        let date =
            Timestamp::from_second(day.slots().start.time() as i64).ok()?.to_zoned(TimeZone::UTC).date();
        let (gone, days) = match self {
            Self::Week => (date.weekday().to_monday_zero_offset(), 7),
            Self::Month => (date.day() - 1, date.days_in_month()),
        };
        Some(Slots::starting(Slot(24 * day.0.checked_sub(gone as u32)?), 24 * days as u32))
    }
}

impl FromStr for Period {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "week" => Ok(Self::Week),
            "month" => Ok(Self::Month),
            _ => Err("the periods are week and month"),
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Hash, Release, Row};

    use super::*;
    use crate::api::{Context, label};

    /// Wednesday, 30 January 2030.
    const START: Day = Day(21_915 + 29);

    #[test]
    fn each_release_is_in_one_period_whose_noise_grows_with_their_number() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, days = 40) COUNT(*) AS uploads FROM check_ins";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), START.slots().start);
        let job = job.unwrap().check_for(false).unwrap();
        let report = |day| {
            let (slots, rows) =
                (Day(START.0 + day).slots(), vec![Row { cohort: 0.into(), values: vec![1000] }]);
            label(
                &job,
                &[],
                &Release { salt: Hash::default(), job: job.id(), slots, rows },
                Hash::default(),
                Context::default(),
            )
            .unwrap()
        };
        // The release of 2 March is lost.
        let reports = Vec::from_iter((0..34).filter(|day| *day != 31).map(report));
        let releases = Vec::from_iter(reports.iter().map(|it| (&job, it)));
        let days_in_each = |period: Period, from| {
            let sums = period.sums(&releases, None, Selection { from, ..Selection::default() }).unwrap();
            Vec::from_iter(sums.iter().map(|PeriodSum { is_whole, sum, .. }| {
                let (count, noise) = (sum.rows[0].estimates[0], reports[0].columns[0].standard_deviation);
                let margin = query::Z_95 * noise * (count.value as f64 / 1000.0).sqrt();
                assert_eq!(count.high - count.value, margin.ceil() as i64);
                (count.value / 1000, *is_whole)
            }))
        };
        assert_eq!(days_in_each(Period::Month, None), [(2, false), (28, true), (3, false)]);
        assert_eq!(
            days_in_each(Period::Week, None),
            [(5, false), (7, true), (7, true), (7, true), (6, false), (1, false)]
        );
        assert_eq!(days_in_each(Period::Month, Some(24 * (START.0 + 3))), [(27, false), (3, false)]);
    }
}
