//! Whose a name is, and who may read its results.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{Catalog, CheckedJob};
use question::Notes;

/// Among a job's readers, it stands for every token.
pub const EVERYONE: &str = "*";

/// What the jobs of one name say together. One job's notes cannot tell, so this is made only from them all.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Audience {
    /// Empty if it has none.
    pub team: String,
    /// The other teams that may read its results. `None` if all may.
    pub readers: Option<BTreeSet<String>>,
}

impl Audience {
    /// That of the jobs with this `name`.
    pub fn of(catalog: &Catalog, name: &str) -> Self {
        Self::among(catalog.jobs_named(name).iter())
    }

    /// That of these `namesakes`, oldest first. A job that lists no readers keeps those of the job before it.
    pub fn among<'a>(namesakes: impl DoubleEndedIterator<Item = &'a Arc<CheckedJob>>) -> Self {
        let mut newest_first = namesakes.rev();
        let newest = newest_first.next().map(|job| Notes::of(job)).unwrap_or_default();
        // Only a team's jobs have readers. A name never loses its team, not even to a term from a ledger that knew of no teams.
        let earlier = newest_first.filter(|job| job.notes.contains("team")).map(|job| Notes::of(job));
        let mut earlier = earlier.filter(|it| !it.team.is_empty()).peekable();
        let team =
            Some(newest.team).filter(|it| !it.is_empty()).or_else(|| Some(earlier.peek()?.team.clone()));
        let readers = newest.readers.or_else(|| earlier.find_map(|it| it.readers));
        Self { team: team.unwrap_or_default(), readers: readers.filter(|it| !it.contains(EVERYONE)) }
    }
}
