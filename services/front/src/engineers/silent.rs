//! The few phones that checked in and did not answer. No I/O.
//!
//! Under 1% of them earn no mark, but all may belong to one small cohort, and they tell no job which. So the upper end of
//! each whole count allows for all of them. See journal/bug-an22-old-phones-in-one-cohort.md.

use question::Value;

use super::{instalments::UNSEEN_PHONES_AT_MOST, report::Columns};
use crate::api::{Denominator, LabelledRow, ReleaseReport};

impl ReleaseReport {
    /// Raises the upper ends of `row`. Together, the rows of its level have so many `uploads`.
    pub(super) fn allow_for_silent_phones(
        &self,
        row: &mut LabelledRow,
        region: Option<&Value>,
        uploads: f64,
        columns: &Columns,
    ) {
        let (Some(answering), check_ins @ 1.0..) = (self.can_answer, self.coverage.check_ins as f64) else {
            return;
        };
        let own = row.estimates[0].value.max(1) as f64;
        let answers = |share: f64| (share * answering.value * check_ins).max(1.0);
        let in_region = region.and_then(|it| self.coverage.share_in(it)).map(|it| own / answers(it));
        let share_with_rows = (uploads / answers(1.0)).max(in_region.unwrap_or(0.0));
        let with_schema = self.coverage.has_schema.map_or(1.0, |it| it.value);
        let silent = (1.0 - answering.low * with_schema) * check_ins;
        let more = silent * UNSEEN_PHONES_AT_MOST * share_with_rows.min(1.0) / own;
        for (at, count) in row.estimates.iter_mut().enumerate() {
            if !count.at_least && columns.is_in_result(at) {
                count.high = count.high.saturating_add((more * count.value.max(0) as f64).ceil() as i64);
            }
        }
        for (column, found) in columns.hourly(&mut row.measures) {
            if let Some(found) = found.as_mut().filter(|_| !row.estimates[column].at_least) {
                found.high += more * found.value;
            }
        }
        // Only those with an old app are in the phone-days.
        if self.coverage.denominator == Denominator::CheckIns || with_schema < 1.0 {
            for rate in row.per_1000.iter_mut().filter(|it| !it.at_least) {
                rate.interval.high += more * rate.interval.value.max(0.0);
            }
        }
    }
}
