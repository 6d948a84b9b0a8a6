//! Why a proposer cannot answer, and what its callers are told.

use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use transport::Problem;

/// The ledger cannot answer now. A command that was proposed may still take effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unavailable {
    #[error("this replica is still catching up; try another, or again shortly")]
    CatchingUp,
    #[error("the ledger has no leader with a quorum of keepers; try again shortly")]
    NoHolder,
    #[error(transparent)]
    Obstructed(Obstacle),
}

/// Why a leader takes no entries, in words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Obstacle {
    /// Somebody has yet to answer.
    #[error("{0}")]
    Waiting(String),
    /// Going on could fork the log.
    #[error("{0}")]
    Refusing(String),
}

pub(crate) fn unavailable(error: Unavailable) -> Problem {
    Problem::unavailable("unavailable", error)
}

pub(crate) fn not_witnessed() -> Problem {
    let detail =
        "the entries are not witnessed yet; send them again, and if this lasts look at the witnesses";
    Problem::unavailable("not_witnessed", detail)
}

/// Keeps long work off the threads that answer requests.
pub(crate) async fn in_background<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Problem> {
    spawn_blocking(work).await.map_err(|_| Problem::unavailable("stopping", "this replica is stopping"))
}
