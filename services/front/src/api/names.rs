//! What a result calls its numbers. One that is divided by something has that in its name, in releases of every length.

use question::{Formula, Measure};

use super::Per;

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
