//! Writes that hold only while the log is as their writer saw it.

use protocol::{Catalog, Entry, Withdrawal, decode};
use transport::Problem;

/// The code of the ledger's refusal of a change whose [`Basis`] no longer holds.
pub(crate) const MOVED_ON: &str = "moved_on";

/// How far a front had read when it decided on a write. It must take this before it looks at anything that the write rests on.
///
/// It travels in a request's query, which a ledger of an earlier release passes over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis {
    /// The number of entries from which it knew the jobs and the models.
    pub log: u64,
    /// The number from which it knew the configuration and what is retired.
    pub configuration: u64,
}

impl Basis {
    /// Whether `catalog` has nothing of those kinds that the front did not know of.
    pub fn holds_in(self, catalog: &Catalog) -> bool {
        let first = self.log.min(self.configuration);
        let is_news = |(index, entry): (u64, &bytes::Bytes)| match decode(entry) {
            Ok(Entry::Job(_) | Entry::Model(_)) => index >= self.log,
            Ok(Entry::Config(_) | Entry::Withdrawal(Withdrawal::Retired(_))) => index >= self.configuration,
            _ => false,
        };
        catalog.entries().get(first as usize..).is_some_and(|since| !(first..).zip(since).any(is_news))
    }

    /// The ledger's answer if it does not.
    pub fn refusal() -> Problem {
        let detail = "jobs or the configuration have changed since that was decided";
        Problem::new(http::StatusCode::CONFLICT, MOVED_ON, detail)
    }

    /// `path`, with this as its query.
    pub fn added_to(self, path: &str) -> String {
        format!("{path}?read={},{}", self.log, self.configuration)
    }

    /// The one in a request's `query`, if that has any.
    pub fn in_query(query: Option<&str>) -> Result<Option<Self>, Problem> {
        let parse = |query: &str| {
            let (log, configuration) = query.strip_prefix("read=")?.split_once(',')?;
            Some(Self { log: log.parse().ok()?, configuration: configuration.parse().ok()? })
        };
        let malformed = || Problem::bad_request("malformed", "the query must be read=SIZE,SIZE");
        query.map(|query| parse(query).ok_or_else(malformed)).transpose()
    }
}
