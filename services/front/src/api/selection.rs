//! Which of a job's releases an export holds, and by which dimensions a release is read.

use percent_encoding::percent_decode_str;
use protocol::{CheckedJob, Job, Slot, Slots};
use query::days::{ByDay, MAX_DAYS_AGO};
use transport::Problem;

use super::{Period, PeriodSum, ReleaseReport, sum};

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

/// The report that a release's query string asks for: with `by=a,b`, its cohorts are added up by those dimensions.
pub fn summed_by(query: &str, job: &CheckedJob, report: ReleaseReport) -> Result<ReleaseReport, Problem> {
    match SumQuery::parse(query) {
        _ if query.is_empty() => Ok(report),
        Ok(query) if query.selection == Selection::default() => query.of([(job, &report)].into_iter()),
        _ => Err(Problem::bad_request(
            "bad_query",
            "the only parameter is `by`, which lists dimensions with commas between",
        )),
    }
}

/// Which releases to add up, and which dimensions to keep.
pub struct SumQuery {
    /// The releases.
    pub selection: Selection,
    by: Option<Vec<String>>,
}

impl SumQuery {
    /// From a query string, which has an export's parameters and `by`.
    pub fn parse(query: &str) -> Result<Self, Problem> {
        let mut pairs: Vec<_> = query.split('&').collect();
        let by = pairs.iter().position(|it| it.starts_with("by=")).map(|at| {
            let names = pairs.remove(at)["by=".len()..].split(',').filter(|name| !name.is_empty());
            names.map(|name| percent_decode_str(name).decode_utf8_lossy().into_owned()).collect()
        });
        Ok(Self { selection: Selection::parse(&pairs.join("&"))?, by })
    }

    /// The sums of the selected `releases` for each `period`.
    pub fn per<'a>(
        &self,
        period: Period,
        releases: impl Iterator<Item = (&'a CheckedJob, &'a ReleaseReport)>,
    ) -> Result<Vec<PeriodSum>, Problem> {
        period
            .sums(&releases.collect::<Vec<_>>(), self.by.as_deref(), self.selection)
            .map_err(|why| Problem::bad_request("bad_query", why))
    }

    /// The sum of the selected `releases`.
    pub fn of<'a>(
        &self,
        releases: impl Iterator<Item = (&'a CheckedJob, &'a ReleaseReport)>,
    ) -> Result<ReleaseReport, Problem> {
        sum(&releases.collect::<Vec<_>>(), self.by.as_deref(), self.selection)
            .map_err(|why| Problem::bad_request("bad_query", why))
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
        let has_day =
            |days_ago: u32| self.starts().contains(Slot(slots.start.0.saturating_sub(24 * days_ago)));
        is_of_kind
            && match (has_day(0), (1..=MAX_DAYS_AGO).any(has_day)) {
                (by_upload, by_event) if by_upload == by_event || ByDay::of(job).is_none() => by_upload,
                (_, by_event) => by_event,
            }
    }

    pub(crate) fn starts(self) -> Slots {
        Slots { start: Slot(self.from.unwrap_or(0)), end: Slot(self.to.unwrap_or(u32::MAX)) }
    }

    /// Whether `job` has releases of the chosen length.
    pub(crate) fn suits(self, job: &Job) -> bool {
        self.hours.is_none_or(|hours| job.releases.iter().any(|kind| kind.length == hours))
    }

    /// The selection in an export's query string.
    pub fn parse(query: &str) -> Result<Self, Problem> {
        let bad = || {
            Problem::bad_request("bad_query", "the parameters are `hours`, `from` and `to`, each a number")
        };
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

    pub(crate) fn no_such_length(job: &Job) -> Problem {
        let lengths: Vec<_> = job.releases.iter().map(|kind| kind.length.to_string()).collect();
        Problem::not_found(
            "unknown_release",
            format!("this job's releases are {} hours long", lengths.join(" or ")),
        )
    }

    pub(super) fn query(self) -> String {
        let pairs = [("hours", self.hours), ("from", self.from), ("to", self.to)].into_iter();
        pairs.filter_map(|(name, number)| Some(format!("{name}={}", number?))).collect::<Vec<_>>().join("&")
    }
}
