//! Whose a name is, and who may read its results.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{Catalog, CheckedJob, Hash};
use question::{LeadsInto, Notes};
use serde::Deserialize;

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
        Self::among(catalog.jobs_named(name))
    }

    /// That of these `namesakes`, oldest first. A job that lists no readers keeps those of the job before it.
    pub fn among(namesakes: &[Arc<CheckedJob>]) -> Self {
        let newest_first = namesakes.iter().enumerate().rev();
        let mut written =
            newest_first.filter(|(at, job)| !is_echo(job, &namesakes[..*at])).map(|(_, job)| Notes::of(job));
        let newest = written.next().unwrap_or_default();
        // Only a team's jobs have readers, and a name never loses its team, not even to notes that cannot be read.
        let mut earlier = written.filter(|it| !it.team.is_empty()).peekable();
        let is_unreadable = newest.team.is_empty() && newest.readers.is_some();
        let team = if is_unreadable {
            earlier.peek().map(|it| it.team.clone()).unwrap_or_default()
        } else {
            newest.team
        };
        let readers =
            newest.readers.or_else(|| earlier.take_while(|_| !team.is_empty()).find_map(|it| it.readers));
        Self { team, readers: readers.filter(|it| !it.contains(EVERYONE)) }
    }
}

/// Whether `job` is a term or a lead-in that says nothing new of this. It copies one of the `earlier` jobs, whose word a later one
/// may have replaced. A ledger that knew of no teams left that word out.
fn is_echo(job: &CheckedJob, earlier: &[Arc<CheckedJob>]) -> bool {
    /// A name has many terms, and these are far quicker to read than all their notes.
    #[derive(Deserialize)]
    struct Said {
        team: Option<String>,
        readers: Option<BTreeSet<String>>,
        renewal_of: Option<Hash>,
        leads_into: Option<LeadsInto>,
    }
    let said = |job: &CheckedJob| serde_json::from_str::<Said>(&job.notes).ok();
    let Some(Said { team, readers, renewal_of, leads_into }) = said(job) else { return false };
    let origin = renewal_of.or(leads_into.map(|it| it.job));
    let Some(at) = origin.and_then(|id| earlier.iter().rposition(|it| it.id() == id)) else { return false };
    // A term that takes a retired successor's place is there by its team's wish, and brings its word back.
    let is_resumed = earlier[at + 1..].iter().any(|it| it.slots.start >= job.slots.start);
    let is_same = |it: Said| it.team.is_none() || (&it.team, &it.readers) == (&team, &readers);
    team.is_none() || !is_resumed && said(&earlier[at]).is_some_and(is_same)
}
