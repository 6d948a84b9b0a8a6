//! Which of a job's releases an export holds, and by which dimensions a release is read.

use percent_encoding::percent_decode_str;
use protocol::{CheckedJob, Job, Slots};
use transport::Problem;

use super::{ReleaseReport, sum};

/// Releases of one length from each job. They never overlap, so an export's rows can be summed.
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
    let bad = |why: &dyn ToString| Problem::bad_request("bad_query", why.to_string());
    if query.is_empty() {
        return Ok(report);
    }
    let list = query.strip_prefix("by=").filter(|list| !list.contains('&'));
    let list =
        list.ok_or_else(|| bad(&"the only parameter is `by`, which lists dimensions with commas between"))?;
    let names = list.split(',').filter(|name| !name.is_empty());
    let by: Vec<_> = names.map(|name| percent_decode_str(name).decode_utf8_lossy().into_owned()).collect();
    sum(&[(job, &report)], Some(&by)).map_err(|why| bad(&why))
}

impl Selection {
    /// Whether the release of `job` that covers `slots` is chosen.
    pub fn includes(self, job: &Job, slots: Slots) -> bool {
        let kind = job.releases.iter().find(|kind| self.hours.is_none_or(|hours| hours == kind.length));
        let is_of_kind = kind.is_some_and(|kind| {
            slots.start.0.wrapping_sub(job.slots.start.0).is_multiple_of(kind.length)
                && slots == Slots::starting(slots.start, kind.length).within(job.slots)
        });
        is_of_kind && (self.from.unwrap_or(0)..self.to.unwrap_or(u32::MAX)).contains(&slots.start.0)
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
