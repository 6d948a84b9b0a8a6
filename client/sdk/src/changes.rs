//! From what an app records to what the phone keeps, by the schema.

use phone::{Change, ColumnError, Columns, Event, Schema, Value, WARNINGS, Warning, WarningId};

use crate::schedule::now;

/// What the user did about a warning.
#[derive(Clone, Copy, Debug, PartialEq, serde::Deserialize, uniffi::Enum)]
#[serde(rename_all = "camelCase")]
pub enum Action {
    /// Said that the sender can be trusted.
    Trusted,
    /// Blocked the sender.
    Blocked,
    /// Reported the message.
    Reported,
}

/// As much of a row as the schema allows, and why that is not all of it.
pub(crate) struct Checked {
    pub change: Option<Change>,
    pub refusal: Option<String>,
}

pub(crate) fn description(schema: &Schema, given: &[(String, Value)]) -> Checked {
    // The old description is no longer true, and later rows must not be labelled with it.
    let allowed = || Some(schema.allowed_description(given));
    Checked::of("the phone's description", schema.check_description(given), allowed, Change::Describe)
}

pub(crate) fn event(
    schema: &Schema,
    id: WarningId,
    table: &str,
    given: &[(String, Value)],
    phone: &Columns,
) -> Checked {
    let change = |columns| {
        let event = if table == WARNINGS { Warning::new(columns).into() } else { Event::new(table, columns) };
        Change::Record(id, event.at(now()))
    };
    // The phone still checks in, and must not pass for one that saw nothing.
    let allowed = || schema.allowed_event(table, given, phone);
    Checked::of(&format!("a row of {table}"), schema.check_event(table, given, phone), allowed, change)
}

pub(crate) fn action(warning: WarningId, action: Action) -> Checked {
    Checked { change: Some(Change::Act(warning, action.into())), refusal: None }
}

impl Checked {
    fn of(
        what: &str,
        whole: Result<Columns, ColumnError>,
        allowed: impl FnOnce() -> Option<Columns>,
        change: impl FnOnce(Columns) -> Change,
    ) -> Self {
        let refusal = whole.as_ref().err().map(|why| format!("{what} was refused: {why}"));
        Self { change: whole.ok().or_else(allowed).map(change), refusal }
    }
}

impl From<Action> for phone::Action {
    fn from(action: Action) -> Self {
        match action {
            Action::Trusted => Self::Trusted,
            Action::Blocked => Self::Blocked,
            Action::Reported => Self::Reported,
        }
    }
}
