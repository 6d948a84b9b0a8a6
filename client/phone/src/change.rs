//! One thing that the app recorded, as a value, so that many can wait in a queue and then be written together.

use serde::{Deserialize, Serialize};

use crate::{Action, Columns, Config, Event, WARNINGS, WarningId, state::State};

/// What [`Phone::apply`](crate::Phone::apply) takes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    /// Sets the columns that describe the phone.
    Describe(Columns),
    /// Adds an event as it is. It must have the phone's columns already.
    Record(WarningId, Event),
    /// Sets what the user did about a warning. It has no effect once that warning has been sealed or dropped.
    Act(WarningId, Action),
}

impl Change {
    pub(crate) fn wipe_domains(&mut self, config: &Config) {
        if let Self::Record(_, event) = self {
            event.wipe_domains(config);
        }
    }

    pub(crate) fn apply_to(self, state: &mut State) {
        match self {
            Self::Describe(columns) => state.columns = columns,
            Self::Record(id, event) => state.events.push((id, event)),
            Self::Act(warning, action) => {
                let named = state.events.iter_mut().rfind(|(id, it)| *id == warning && it.table == WARNINGS);
                if let Some((_, event)) = named {
                    event.set_action(action);
                }
            }
        }
    }
}
