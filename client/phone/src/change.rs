//! One thing that the app recorded, as a value, so that many can wait in a queue and then be written together.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Action, Columns, Config, Event, WarningId, state::State};

/// What [`Phone::apply`](crate::Phone::apply) takes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    /// Sets the columns that describe the phone.
    Describe(Columns),
    /// Adds an event as it is. It must have the phone's columns already.
    Record(WarningId, Event),
    /// Sets what the user did about a warning. It has no effect once the phone no longer holds that warning.
    Act(WarningId, Action),
}

impl Change {
    pub(crate) fn wipe_domains(&mut self, config: &Config) {
        if let Self::Record(_, event) = self {
            event.wipe_domains(config);
        }
    }

    pub(crate) fn apply_all(changes: Vec<Self>, state: &mut State) {
        let mut actions = BTreeMap::<_, Vec<_>>::new();
        for change in changes {
            match change {
                Self::Describe(columns) => state.columns = columns,
                Self::Record(id, event) => state.rows.push(id, event),
                Self::Act(warning, action) => actions.entry(warning).or_default().push(action),
            }
        }
        state.rows.act(actions);
    }
}
