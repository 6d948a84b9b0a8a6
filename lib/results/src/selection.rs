//! Which of a job's releases an export holds, and by which dimensions a release is read.

use percent_encoding::percent_decode_str;
use protocol::{CheckedJob, Job, Slot, Slots};
use query::days::{ByDay, MAX_DAYS_AGO};

use crate::{Period, PeriodSum, Presented, ReleaseReport, ReleaseSummary, presented::Comparison, sum};

/// Why what was asked of some releases makes no sense.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadQuery(String);

impl BadQuery {
    pub(crate) fn new(why: impl ToString) -> Self {
        Self(why.to_string())
    }
}

impl From<BadQuery> for transport::Problem {
    fn from(why: BadQuery) -> Self {
        Self::bad_request("bad_query", why)
    }
}

/// Releases of one length from each job. They never overlap, so an export's rows can be summed.
///
/// If a job counts by the day of the event, `from` and `to` choose those days, and so every release with an instalment of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// Their length. By default, each job's shortest.
    pub hours: Option<u32>,
    /// Only those that start in this slot or later.
    pub from: Option<u32>,
    /// Only those that start before this slot.
    pub to: Option<u32>,
}

/// Where the page begins that a list's query string asks for. `None` if it asks for the whole list.
pub fn page_start(query: &str) -> Result<Option<Slot>, BadQuery> {
    let from = query.split('&').find(|pair| pair.starts_with("from=")).unwrap_or_default();
    Ok(Selection::parse(from)?.from.map(Slot))
}

/// The report that a release's query string asks for: with `by=a,b`, its cohorts are added up by those dimensions.
pub fn summed_by(query: &str, job: &CheckedJob, report: ReleaseReport) -> Result<Presented, BadQuery> {
    match SumQuery::parse(query)? {
        query if query.selection != Selection::default() => {
            Err(BadQuery::new("the only parameters are `by` and `compare`"))
        }
        SumQuery { by: None, compare, .. } => Presented::new(job, report, compare.as_ref(), None),
        query => query.of([(job, &report)].into_iter(), &[]),
    }
}

/// Which releases to add up, which dimensions to keep, and which of their values to compare.
pub struct SumQuery {
    /// The releases.
    pub selection: Selection,
    by: Option<Vec<String>>,
    compare: Option<Comparison>,
}

impl SumQuery {
    /// From a query string, which has an export's parameters, `by` and `compare`.
    pub fn parse(query: &str) -> Result<Self, BadQuery> {
        let mut pairs: Vec<_> = query.split('&').collect();
        let mut take = |key: &str| {
            pairs.iter().position(|it| it.starts_with(key)).map(|at| &pairs.remove(at)[key.len()..])
        };
        let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let by =
            take("by=").map(|names| names.split(',').filter(|name| !name.is_empty()).map(decoded).collect());
        let compare = take("compare=").map(|text| Comparison::parse(&decoded(text))).transpose()?;
        Ok(Self { selection: Selection::parse(&pairs.join("&"))?, by, compare })
    }

    /// The sum of the selected `releases`, of which the rest are `not_out`.
    pub fn of<'a>(
        &self,
        releases: impl Iterator<Item = (&'a CheckedJob, &'a ReleaseReport)>,
        not_out: &[ReleaseSummary],
    ) -> Result<Presented, BadQuery> {
        let releases: Vec<_> = releases.collect();
        let by = |names| sum(&releases, not_out, names, self.selection).map_err(BadQuery::new);
        let cohorts = self.compare.as_ref().map(|_| by(None)).transpose()?;
        let sum = by(self.by.as_deref())?;
        Presented::new(releases[0].0, sum, self.compare.as_ref(), cohorts.as_ref())
    }

    /// The same for each `period`.
    pub fn per<'a>(
        &self,
        period: Period,
        releases: impl Iterator<Item = (&'a CheckedJob, &'a ReleaseReport)>,
        not_out: &[ReleaseSummary],
    ) -> Result<Vec<PeriodSum<Presented>>, BadQuery> {
        let mut sums = Vec::new();
        for part in period.divide(&Vec::from_iter(releases), not_out, self.selection) {
            let PeriodSum { period, is_whole, summed, sum } =
                part.sum(self.by.as_deref()).map_err(BadQuery::new)?;
            let cohorts = self.compare.as_ref().map(|_| part.sum(None)).transpose().map_err(BadQuery::new)?;
            let cohorts = cohorts.and_then(|it| it.sum);
            let present =
                |sum| Presented::new(part.releases[0].0, sum, self.compare.as_ref(), cohorts.as_ref());
            sums.push(PeriodSum { period, is_whole, summed, sum: sum.map(present).transpose()? });
        }
        Ok(sums)
    }
}

/// What an export holds.
#[derive(Clone, Debug, Default)]
pub struct ExportQuery {
    /// The releases.
    pub selection: Selection,
    /// The dimensions to keep, if each release's cohorts are to be added up over the others.
    pub by: Option<Vec<String>>,
}

impl ExportQuery {
    /// From a query string.
    pub fn parse(query: &str) -> Result<Self, BadQuery> {
        match SumQuery::parse(query)? {
            SumQuery { selection, by, compare: None } => Ok(Self { selection, by }),
            _ => Err(BadQuery::new("an export has no differences; give `compare` to a sum")),
        }
    }
}

impl From<Selection> for ExportQuery {
    fn from(selection: Selection) -> Self {
        Self { selection, by: None }
    }
}

impl Selection {
    /// Whether the release of `job` that covers `slots` is chosen.
    pub fn includes(self, job: &Job, slots: Slots) -> bool {
        let kind = job.releases.iter().find(|kind| self.hours.is_none_or(|hours| hours == kind.length));
        let is_of_kind = kind.is_some_and(|kind| {
            slots.start.0.wrapping_sub(job.slots.start.0).is_multiple_of(kind.length)
                && slots == Slots::starting(slots.start, kind.length).within(job.slots)
        });
        is_of_kind
            && self.suits(job)
            && match [false, true].map(|is_by_day| self.has_start(slots.start, is_by_day)) {
                [by_upload, by_event] if by_upload == by_event || ByDay::of(job).is_none() => by_upload,
                [_, by_event] => by_event,
            }
    }

    /// Whether `from` and `to` choose a release with this `start`, of a job that `is_by_day` of the event or is not.
    pub fn has_start(self, start: Slot, is_by_day: bool) -> bool {
        let mut days_ago = if is_by_day { 1..=MAX_DAYS_AGO } else { 0..=0 };
        days_ago.any(|days| self.starts().contains(Slot(start.0.saturating_sub(24 * days))))
    }

    pub(crate) fn starts(self) -> Slots {
        Slots { start: Slot(self.from.unwrap_or(0)), end: Slot(self.to.unwrap_or(u32::MAX)) }
    }

    /// Whether `job` has releases of the chosen length. For a lead-in, that is by default its job's shortest.
    pub fn suits(self, job: &Job) -> bool {
        let hours = self.hours.or_else(|| Some(question::Notes::of(job).leads_into?.hours));
        hours.is_none_or(|hours| job.releases.iter().any(|kind| kind.length == hours))
    }

    /// The selection in an export's query string.
    pub fn parse(query: &str) -> Result<Self, BadQuery> {
        let bad = || BadQuery::new("the parameters are `hours`, `from` and `to`, each a number");
        let mut selection = Self::default();
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let (parameter, number) = match pair.split_once('=') {
                Some(("hours", number)) => (&mut selection.hours, number),
                Some(("from", number)) => (&mut selection.from, number),
                Some(("to", number)) => (&mut selection.to, number),
                _ => return Err(bad()),
            };
            if parameter.replace(number.parse().map_err(|_| bad())?).is_some() {
                return Err(bad());
            }
        }
        Ok(selection)
    }

    /// As a query string.
    pub fn query(self) -> String {
        let pairs = [("hours", self.hours), ("from", self.from), ("to", self.to)].into_iter();
        pairs.filter_map(|(name, number)| Some(format!("{name}={}", number?))).collect::<Vec<_>>().join("&")
    }
}
