//! Changing jobs and rollouts only in the state that the change was decided on.
//!
//! A caller may name what it has [`Seen`], and the front checks that. The front in turn gives the ledger the [`Basis`] of its own
//! decision, and decides again if the log has moved on.

use axum::extract::FromRequestParts;
use configuration::Change;
use http::request::Parts;
use ledger_client::Basis;
use protocol::{Catalog, Hash};
use query::verdict::Verdict;
use question::Notes;
use results::RolloutState;
use serde::de::{DeserializeOwned, value::StrDeserializer};
use transport::{Problem, StatusCode};

use super::{ASKING, Shared, ledger_down, starting};

const CHANGED: &str = "changed";

/// What a job may be logged only while it holds. It is looked at again for each try.
pub(super) type Premise<'a> = &'a (dyn Fn() -> Result<(), Problem> + Sync);

/// What a request's query says that its caller saw. Whatever it leaves out may be anything.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Seen {
    /// The newest job of the name, or a rollout's last stage.
    pub job: Option<Hash>,
    pub state: Option<RolloutState>,
    pub verdict: Option<Verdict>,
}

impl<S: Sync> FromRequestParts<S> for Seen {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Problem> {
        let mut seen = Self::default();
        // Other parameters have always been ignored.
        for parameter in request.uri.query().unwrap_or_default().split('&') {
            match parameter.split_once('=').unwrap_or((parameter, "")) {
                ("seen", id) => seen.job = Some(id.parse().map_err(|_| bad("seen", "a job's whole id"))?),
                ("state", word) => {
                    seen.state = Some(word_of(word).ok_or_else(|| bad("state", "a rollout's"))?)
                }
                ("verdict", word) => {
                    seen.verdict = Some(word_of(word).ok_or_else(|| bad("verdict", "a rollout's"))?)
                }
                _ => {}
            }
        }
        Ok(seen)
    }
}

impl Seen {
    /// Refuses a change to the jobs of this `name` if somebody has created or amended one since. Terms and lead-ins come by themselves.
    pub fn require_newest(&self, catalog: &Catalog, name: &str) -> Result<(), Problem> {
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

fn word_of<T: DeserializeOwned>(word: &str) -> Option<T> {
    T::deserialize(StrDeserializer::<serde::de::value::Error>::new(word)).ok()
}

fn bad(parameter: &str, expected: &str) -> Problem {
    Problem::bad_request("bad_query", format!("`{parameter}` must be {expected}"))
}
