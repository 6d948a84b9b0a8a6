//! The private part of a phone's storage. It is one file, so that warnings turn into an upload and use up the
//! day and its token in one atomic step.

use protocol::Day;
use serde::{Deserialize, Serialize};

use crate::{Columns, Warning, WarningId, tokens::Tokens, upload::Pending};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub opted_out: bool,
    /// The witnessed day of the last upload sealed. Nothing ever clears it.
    pub last_day: Option<Day>,
    pub pending: Option<Pending>,
    pub columns: Columns,
    /// Oldest first.
    pub warnings: Vec<(WarningId, Warning)>,
    pub tokens: Tokens,
}
