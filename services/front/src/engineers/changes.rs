//! Changing jobs and rollouts only in the state that the change was decided on.
//!
//! A caller may name what it has [`Seen`], and the front checks that. The front in turn gives the ledger the [`Basis`] of its own
//! decision, and decides again if the log has moved on.

use configuration::Change;
use ledger_client::Basis;
use protocol::Catalog;
use question::Notes;
use transport::{Problem, StatusCode};

use super::{ASKING, Shared, ledger_down, starting};
use crate::api::Seen;

const CHANGED: &str = "changed";

/// A condition for logging a job. It is looked at again for each try.
pub(super) type Premise<'a> = &'a (dyn Fn() -> Result<(), Problem> + Sync);

impl Seen {
    /// Refuses a change to the jobs of this `name` if somebody has created or amended one since. Terms and lead-ins come by themselves.
    pub(super) fn require_newest(&self, catalog: &Catalog, name: &str) -> Result<(), Problem> {
        let Some(id) = self.job else { return Ok(()) };
        let namesakes = catalog.jobs_named(name);
        let since = namesakes.iter().rposition(|it| it.id() == id).map(|at| &namesakes[at + 1..]);
        match since.is_some_and(|since| since.iter().all(|it| Notes::of(it).made_from().is_some())) {
            true => Ok(()),
            false => Err(changed(&format!("another job has been logged under the name {name}"))),
        }
    }
}

impl Shared {
    /// How far this front has read. There is none until the ledger has confirmed the configuration, and so no decision.
    pub(super) fn basis(&self) -> Result<Basis, Problem> {
        let configuration = self.groups.settings.confirmed_size().ok_or_else(starting)?;
        self.read(|catalog| Ok(Basis { log: catalog.position().size(), configuration }))
    }

    /// False, and nothing has changed, if the log has moved on from the `basis`. The caller then catches up, and decides again.
    pub(super) async fn change(&self, basis: Basis, change: Change) -> Result<bool, Problem> {
        let _turn = ASKING.acquire().await;
        self.ledger.change_on(basis, &change).await.map_err(ledger_down)
    }
}

/// The refusal of a change that was decided before `what` happened.
pub(super) fn changed(what: &str) -> Problem {
    let detail = format!("nothing was done, since {what} in the meantime; look at it again");
    Problem::new(StatusCode::CONFLICT, CHANGED, detail)
}

pub(super) fn is_changed(problem: &Problem) -> bool {
    problem.code == CHANGED
}
