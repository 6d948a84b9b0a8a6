//! A release as people and programs read it. The front's `openapi.yaml` describes the same documents.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{CohortKey, Hash, Job, Slot, Slots};
use query::{ByClass, Caveat, Interval};
use question::{Measure, Value, domain_name};
use serde::{Deserialize, Serialize};

use crate::{Answers, Lack, Measurement};

/// A release's numbers, with their names and their errors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseReport {
    /// The job's id.
    pub job: Hash,
    /// What it covers.
    pub slots: Slots,
    /// In how many of those hours phones did not answer the job: it was not on offer, or phones with the default
    /// limits declined it. The totals are of the uploads that phones made for it, and are not scaled up.
    pub hours_missed: u32,
    /// What it is from.
    #[serde(default)]
    pub coverage: Coverage,
    /// What else the numbers may lack, which their intervals do not cover. A change of the schema can add to these.
    pub caveats: Vec<Caveat>,
    /// The share of its check-ins that answered, from 0 to 1, in the hours that it did not miss. Its numbers are about those
    /// phones, and each count's upper end allows for the rest. `None` if it is not known.
    #[serde(default)]
    pub answered: Option<Interval>,
    /// What its rows' `rates` are for each 1,000 of.
    #[serde(default)]
    pub per: Per,
    /// Whether each phone counts once a day in its rates, averages and percentiles. Otherwise each row does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub per_phone: bool,
    /// The share of phones whose SDK can answer the job, from 0 to 1. `None` if it is not known.
    #[serde(default)]
    pub can_answer: Option<Interval>,
    /// The hash that the ledger's entry gives for the raw release.
    pub numbers: Hash,
    /// What each row's labels are.
    pub dimensions: Vec<String>,
    /// What each row's estimates are: `uploads`, then the job's counters. A count that phones send under two caps is
    /// estimated from both, and its wide total as released then comes last.
    pub columns: Vec<Column>,
    /// A cohort appears only if its noisy count of uploads reaches this.
    pub threshold: u64,
    /// Whether that holds for each class of its percentiles' values, and not for the cohort as a whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_classes: bool,
    /// What each row's measures are: the rates, averages, percentiles and arithmetic that the job selected.
    pub measures: Vec<Measure>,
    /// How many of the job's cohorts are not among the rows. Their counts are unknown, not zero. `None` for a job that
    /// groups by domains, of which there is no list.
    pub withheld: Option<u64>,
    /// Whether the rows are sorted as the job's `ORDER BY` says. Otherwise they are in the order of their cohorts.
    #[serde(default)]
    pub is_ordered: bool,
    /// The cohorts that were released.
    pub rows: Vec<LabelledRow>,
    /// The subtotals of a `ROLLUP` that were released. Each has labels only for its first few dimensions, and covers
    /// every value of the rest. Phones counted them directly, so they include the cohorts that were withheld.
    pub totals: Vec<LabelledRow>,
    /// The cohorts and subtotals that were released, and that the job's `HAVING` or `LIMIT` leaves out of the two lists above.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<LabelledRow>,
}

/// One number that every released cohort has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Of the noise in it. For a count that is estimated from two totals, it is the wide one's, and the estimate's is less.
    pub standard_deviation: f64,
    /// Whether it is there only for a measure or an estimate, and was not selected itself.
    pub is_part: bool,
}

/// One released cohort.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LabelledRow {
    /// Its number in the raw release, or that of one of its percentiles' classes. A domain has none: its key spells it.
    pub cohort: Option<u64>,
    /// Its key there, if it has other labels beside a domain.
    #[serde(skip)]
    pub(crate) key_beside: Option<CohortKey>,
    /// Its totals for each of its percentiles' classes, if it has those.
    #[serde(skip)]
    pub(crate) by_class: Option<ByClass>,
    /// Its totals, if one is too large for its estimate to hold.
    #[serde(skip)]
    pub(crate) beyond_64_bits: Option<Vec<f64>>,
    /// Its value in each dimension.
    pub labels: Vec<Value>,
    /// One for each column.
    pub estimates: Vec<Estimate>,
    /// One for each measure. `None` where the noise hides whether there is anything to divide by, and for an estimate
    /// for each hour in a release that has missed hours.
    pub measures: Vec<Option<Interval>>,
    /// The places of those that are [only lower bounds](Self::is_lower_bound).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub measures_at_least: Vec<usize>,
    /// What its numbers leave out. They are whole if it is nothing.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lacks: BTreeSet<Lack>,
    /// How many cohorts of its releases a sum's row lacks, if they can be counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cohorts_withheld: Option<u64>,
    /// About how many of its uploads were over even the wide caps, if there surely were some.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub beyond_bounds: Option<u64>,
    /// Whether the phones that did not [answer](ReleaseReport::answered) would add much to it, beside its noise.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub partial: bool,
    /// The share of its region's check-ins that answered, if something sets that apart from the [fleet's](ReleaseReport::answered).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answered: Option<Interval>,
    /// Those of the phones that answered in its own region, if it has one and they are measured.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phone_days: Option<Interval>,
    /// How many of the report's [`Per`] it is from. `None` if that is not known, or if the job missed some hours.
    #[serde(default)]
    pub divisor: Option<Interval>,
    /// For each [selected count](ReleaseReport::counts), its estimate for 1,000 of those. Empty if there is no divisor.
    #[serde(default)]
    pub rates: Vec<Rate>,
    /// The [phone-days or check-ins](Coverage::denominator) of its region, if it has one and they are phone-days, and otherwise
    /// of the whole fleet. `None` if they are not known, or if the job missed some hours.
    #[serde(default)]
    pub base: Option<Interval>,
    /// For each [selected count](ReleaseReport::counts), its estimate for 1,000 of those. Empty if there is no base.
    #[serde(default)]
    pub per_1000: Vec<Rate>,
}

/// A count for each 1,000 phone-days or check-ins.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rate {
    /// With its 95% interval.
    #[serde(flatten)]
    pub interval: Interval,
    /// Whether it is only a lower bound.
    pub at_least: bool,
}

/// What a release is from. After an outage there is less of it, and counts for each 1,000 stay comparable.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// All the uploads of its hours, as the operator's hosts logged them.
    pub check_ins: u64,
    /// Those of the same hours a day earlier, or as many days earlier as the release is long. It is 0 in a sum of releases.
    pub check_ins_before: u64,
    /// The time that the uploads of the phones that answered cover, if that is measured.
    pub phone_days: Option<Interval>,
    /// What the counts for each 1,000 are of.
    pub denominator: Denominator,
    /// The share of phones whose app has all that the job reads, if that is known.
    pub has_schema: Option<Interval>,
    /// How many of the check-ins are of hours whose share that answered was not measured.
    #[serde(default)]
    pub check_ins_unmeasured: u64,
    /// How many of its hours are [unverified](Caveat::Unverified).
    #[serde(default)]
    pub hours_unverified: u32,
    /// By how many hours each upload holds [more time](query::backlog) than usual. It is 0 unless that is notable, and in a
    /// sum it is that of the release where it is most.
    #[serde(default)]
    pub extra_hours: f64,
    /// What gives the phone-days of its hours, in order.
    #[serde(skip)]
    pub measurements: Vec<Measurement>,
    /// The check-ins of each hour, so that a sum has none twice.
    #[serde(skip)]
    pub hourly: BTreeMap<Slot, u64>,
    /// Those of the hours that its job missed.
    #[serde(skip)]
    pub check_ins_missed: u64,
    /// Whether its job gets a day [only after its actions](query::days::awaits_actions).
    #[serde(skip)]
    pub awaits_actions: bool,
    /// Whether what its job reads has grown since that was made. Apps that have the job's schema then drop the newer values that it covers.
    #[serde(skip)]
    pub has_grown: bool,
    /// Whether all that answered its job have every value that it reads, and the share that did is measured.
    #[serde(skip)]
    pub has_no_older_apps: bool,
    /// How many check-ins answered its job.
    #[serde(skip)]
    pub answers: Answers,
}

/// What a job's rates are for each 1,000 of, in releases of every length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Per {
    /// Days of one phone each, in the row's own region.
    RegionPhoneDays,
    /// The same in the whole fleet, whichever phones the row is about.
    FleetPhoneDays,
    /// Uploads, whatever time each covers.
    #[default]
    CheckIns,
}

impl Per {
    /// That of `job`. A sum over its regions has the fleet's.
    pub fn of(job: &Job) -> Self {
        match (query::coverage::matters_to(job), query::coverage::is_by_region(job)) {
            (true, true) => Self::RegionPhoneDays,
            (true, false) => Self::FleetPhoneDays,
            (false, _) => Self::CheckIns,
        }
    }

    /// Its name in JSON and in exports.
    pub fn code(self) -> &'static str {
        match self {
            Self::RegionPhoneDays => "region_phone_days",
            Self::FleetPhoneDays => "fleet_phone_days",
            Self::CheckIns => "check_ins",
        }
    }
}

/// What counts are divided by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Denominator {
    /// Uploads, whatever time each covers.
    #[default]
    CheckIns,
    /// Days of one phone each.
    PhoneDays,
}

impl Denominator {
    /// Its name in JSON and in exports.
    pub fn code(self) -> &'static str {
        match self {
            Self::CheckIns => "check_ins",
            Self::PhoneDays => "phone_days",
        }
    }
}

impl ReleaseReport {
    /// The places among its columns of the counts that the job selected, or of `uploads` if it has no other column.
    pub fn counts(&self) -> impl Iterator<Item = usize> {
        (usize::from(self.columns.len() > 1)..self.columns.len()).filter(|at| !self.columns[*at].is_part)
    }
}

impl LabelledRow {
    /// Its key in the raw release.
    pub fn key(&self) -> Option<CohortKey> {
        match (self.cohort, &self.labels[..]) {
            (Some(number), _) => Some(number.into()),
            (None, [Value::Name(domain)]) => domain_name::pack(domain),
            _ => self.key_beside,
        }
    }
}

/// A count. The interval holds the true total at least 95 times in 100, except for the uploads of a
/// cohort near the threshold, which is likelier to appear when its noise is high.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    /// Noise can make it negative.
    pub value: i64,
    /// The interval's lower end.
    pub low: i64,
    /// Its upper end.
    pub high: i64,
    /// Whether it is only a lower bound. The interval is then for the part that was counted.
    #[serde(default)]
    pub at_least: bool,
}
