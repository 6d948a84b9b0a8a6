//! What a result calls its numbers. One that is divided by something has that in its name, in releases of every length.

use question::{Formula, Measure, Term};

use crate::{Per, ReleaseReport};

/// What it means for a result to be [per phone](ReleaseReport::per_phone).
pub const PER_PHONE: &str = "Per phone: in rates, averages and percentiles each phone counts once a day, and its rows share \
                             that weight. Counts are of all rows.";

impl ReleaseReport {
    /// What follows the number of uploads under which a cohort is withheld, in a sentence.
    pub fn threshold_applies(&self) -> &'static str {
        if self.has_classes { " in each class of their percentiles' values" } else { "" }
    }

    /// What a table for people calls one of its measures.
    pub fn heading_of(&self, measure: &Measure) -> String {
        let is_weighted = match &measure.formula {
            Formula::Ratio { .. } | Formula::Percentile { .. } => true,
            Formula::Arithmetic(term) => {
                query::divides_counts(term) && !self.caveats.contains(&query::Caveat::MayBeMiscompiled)
                    || term.nodes().iter().any(|it| matches!(it, Term::Measure(_)))
            }
            Formula::Hourly { .. } => false,
        };
        full_name(measure) + if self.per_phone && is_weighted { " (per phone)" } else { "" }
    }
}

impl Per {
    /// The name of the column that has `count` for each 1,000 of this.
    pub fn name_of(self, count: &str) -> String {
        format!("{count}_per_1000_{}", self.code())
    }

    /// What it comes to in rows that each have a region, or do not.
    pub(crate) fn in_rows(self, has_region: bool) -> Self {
        if self == Self::RegionPhoneDays && !has_region { Self::FleetPhoneDays } else { self }
    }
}

/// The name of a report's `measure`. An estimate for each hour is divided by all the fleet's phones, whatever its cohort.
pub fn full_name(Measure { name, formula }: &Measure) -> String {
    match formula {
        Formula::Hourly { .. } => format!("{name}_fleet_phones"),
        _ => name.clone(),
    }
}
