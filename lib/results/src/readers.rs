//! Who may read the results of a name.

use protocol::Catalog;
use question::Notes;

/// Among a job's readers, it stands for every token.
pub const EVERYONE: &str = "*";

/// The notes that speak for the jobs of this `name`. A job that lists no readers keeps those of the job before it.
pub fn newest_notes(catalog: &Catalog, name: &str) -> Notes {
    let mut newest_first = catalog.jobs_named(name).iter().rev().map(|job| Notes::of(job));
    let notes = newest_first.next().unwrap_or_default();
    // Only a team's jobs have readers, and a name never loses its team.
    let earlier = || newest_first.take_while(|it| !it.team.is_empty()).find_map(|it| it.readers);
    let readers = notes.readers.or_else(earlier).filter(|readers| !readers.contains(EVERYONE));
    Notes { readers, ..notes }
}
