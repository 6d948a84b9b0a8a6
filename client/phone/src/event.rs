//! What the app records. None of it has `Debug` output.

use protocol::Slot;
use question::{Value, WARNINGS, domain_name};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::Config;

/// The most rows that a phone holds of the warnings, or of any other table. Beyond it equal events share a row, and only if
/// that is not enough do the oldest make way.
pub const MAX_WARNINGS: usize = 1000;
/// The most that all rows take up in the state file. Beyond it the same happens, to the largest table.
pub const MAX_WARNINGS_BYTES: usize = 256 << 10;
/// The most that one set of columns takes up. A column that would exceed it is left out.
pub const MAX_COLUMNS_BYTES: usize = 1024;

/// The column of a check-in that says how many warnings it carries, so that one job can give a rate and its
/// denominator.
pub const WARNINGS_SEEN: &str = "warnings_seen";
/// The column of a check-in that counts those of them that are at most [`RECENT_HOURS`] old.
pub const WARNINGS_RECENT: &str = "warnings_recent";
/// By [`HOURS_AGO`].
pub const RECENT_HOURS: u32 = 3;
/// The column of an event that says how many hours before the hour of the upload it happened.
pub const HOURS_AGO: &str = "hours_ago";
/// What that column holds for any event that is older still.
pub const MAX_HOURS_AGO: u32 = 48;

/// Named values, such as a region or a model's version. A job says which it groups and filters by.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Columns(Vec<(String, Value)>);

/// Something that happened on the phone: one row of one of the schema's tables.
#[derive(Clone, Serialize, Deserialize)]
pub struct Event {
    /// Which table.
    pub table: String,
    /// What is known about it.
    pub columns: Columns,
    /// The hour in which it happened, by the phone's clock. Without one, its [`HOURS_AGO`] is NULL.
    pub hour: Option<Slot>,
}

/// An [`Event`] of the table `warnings`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Warning {
    /// What is known about it. Never the link itself.
    pub columns: Columns,
    /// What the user did next. Jobs see it as the column `action`.
    pub action: Action,
}

/// What the user did about a warning.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Nothing, so far.
    None,
    /// Said that the sender can be trusted.
    Trusted,
    /// Blocked the sender.
    Blocked,
    /// Reported the message.
    Reported,
}

/// Every [`Action`] that the user has taken on one warning, a bit each.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Actions(u8);

/// All that the user had done about a warning at some time, and what its column held then.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Reaction {
    pub actions: Actions,
    column: Actions,
}

/// Names a recorded event, so that a warning's action can follow later. It never leaves the phone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WarningId(pub u64);

impl Columns {
    /// With `column` set to a name.
    pub fn name(self, column: &str, name: &str) -> Self {
        self.with(column, Value::Name(name.into()))
    }

    /// With `column` set to an integer.
    pub fn integer(self, column: &str, integer: i64) -> Self {
        self.with(column, Value::Integer(integer))
    }

    /// With `column` set to the registrable domain of `link`, if it has one. The rest of the link is not kept.
    pub fn domain(self, column: &str, link: &str) -> Self {
        domain_name::registrable(link)
            .into_iter()
            .fold(self, |it, domain| it.with(column, Value::Name(domain)))
    }

    /// With `column` set to `value`, if that fits in [`MAX_COLUMNS_BYTES`].
    pub fn with(mut self, column: &str, value: Value) -> Self {
        self.0.retain(|(name, _)| name != column);
        let used: usize = self.0.iter().map(|(name, value)| size(name, value)).sum();
        if used + size(column, &value) <= MAX_COLUMNS_BYTES {
            self.0.push((column.into(), value));
        }
        self
    }

    /// What `column` holds.
    pub fn get(&self, column: &str) -> Option<&Value> {
        self.0.iter().find_map(|(name, value)| (name == column).then_some(value))
    }

    /// Wipes the columns that are `unwanted`.
    pub(crate) fn remove(&mut self, unwanted: impl Fn(&str) -> bool) {
        drop(Self(self.0.extract_if(.., |(name, _)| unwanted(name)).collect()));
    }

    /// With the columns of `defaults` that these lack.
    pub(crate) fn or(self, defaults: &Self) -> Self {
        defaults.0.iter().fold(self, |columns, (name, value)| match columns.get(name) {
            Some(_) => columns,
            None => columns.with(name, value.clone()),
        })
    }
}

impl<S: AsRef<str>> FromIterator<(S, Value)> for Columns {
    fn from_iter<I: IntoIterator<Item = (S, Value)>>(pairs: I) -> Self {
        pairs.into_iter().fold(Self::default(), |columns, (name, value)| columns.with(name.as_ref(), value))
    }
}

impl Drop for Columns {
    fn drop(&mut self) {
        for (_, value) in &mut self.0 {
            match value {
                Value::Name(name) => name.zeroize(),
                Value::Integer(integer) => integer.zeroize(),
            }
        }
    }
}

impl Event {
    /// An event whose time is not known.
    pub fn new(table: &str, columns: Columns) -> Self {
        Self { table: table.into(), columns, hour: None }
    }

    /// The same, at this time by the phone's clock, in Unix seconds. Only the hour is kept.
    pub fn at(self, time: u64) -> Self {
        Self { hour: Some(Slot::at(time)), ..self }
    }

    pub(crate) fn wipe_domains(&mut self, config: &Config) {
        if let Some(schema) = config.schema() {
            self.columns.remove(|column| schema.holds_domains(column));
        }
    }

    fn action(&self) -> Option<Action> {
        let Value::Name(name) = self.columns.get(Action::COLUMN)? else { return None };
        Action::ALL.into_iter().find(|action| action.name() == name)
    }

    fn set_action(&mut self, action: Action) {
        // Not by `with`: the action is kept even if the app's own columns have used up their room.
        self.columns.remove(|column| column == Action::COLUMN);
        self.columns.0.push((Action::COLUMN.into(), Value::Name(action.name().into())));
    }
}

impl From<Warning> for Event {
    fn from(Warning { columns, action }: Warning) -> Self {
        let mut event = Self::new(WARNINGS, columns);
        event.set_action(action);
        event
    }
}

/// The column of a check-in that says how many events of `table` it carries.
pub(crate) fn seen_column(table: &str) -> String {
    format!("{table}_seen")
}

impl WarningId {
    /// A name for an event that is about to be recorded. The first random number in a process is slow to draw, so a real
    /// phone must draw one when it starts, whether or not it will record anything (P7).
    pub fn random() -> Self {
        Self(u64::from_le_bytes(*crate::random()))
    }
}

impl Warning {
    /// A warning on which the user has not acted yet.
    pub fn new(columns: Columns) -> Self {
        Self { columns, action: Action::None }
    }
}

impl Action {
    /// The column in which jobs find it.
    pub const COLUMN: &str = "action";
    /// The columns that hold 1 if the user ever took this action, whatever else they did, and otherwise 0.
    pub const EVER: [(&str, Self); 2] = [("was_blocked", Self::Blocked), ("was_reported", Self::Reported)];
    /// All the columns that follow from actions.
    pub const COLUMNS: [&str; 3] = [Self::COLUMN, Self::EVER[0].0, Self::EVER[1].0];
    /// Every action.
    pub const ALL: [Self; 4] = [Self::Trusted, Self::Blocked, Self::Reported, Self::None];

    /// Its value in that column.
    pub fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Trusted => "trusted",
            Self::Blocked => "blocked",
            Self::Reported => "reported",
        }
    }
}

impl Actions {
    /// The bit which says that no upload need wait for more.
    const FINAL: u8 = 1 << 7;

    /// Those that `event` was recorded with.
    pub fn of(event: &Event) -> Self {
        Self(event.action().map_or(0, |action| 1 << action as u8))
    }

    /// Adds `action`, and sets the column of `event`. That holds the latest, but a report outranks a block that follows it.
    pub fn add(&mut self, action: Action, event: &mut Event) {
        self.0 |= 1 << action as u8;
        if (event.action(), action) != (Some(Action::Reported), Action::Blocked) {
            event.set_action(action);
        }
    }

    pub fn reaction(self, event: &Event) -> Reaction {
        Reaction { actions: self, column: Self::of(event) }
    }

    pub fn has(self, action: Action) -> bool {
        self.0 & 1 << action as u8 != 0
    }

    pub fn make_final(&mut self) {
        self.0 |= Self::FINAL;
    }

    pub fn is_final(self) -> bool {
        self.0 & Self::FINAL != 0
    }
}

impl Reaction {
    pub fn column(self) -> Option<Value> {
        Action::ALL.into_iter().find(|it| self.column.has(*it)).map(|it| Value::Name(it.name().into()))
    }
}

/// At least the length of a column's encoding.
fn size(column: &str, value: &Value) -> usize {
    const FRAMING: usize = 13;
    FRAMING + column.len() + if let Value::Name(name) = value { name.len() } else { 0 }
}
