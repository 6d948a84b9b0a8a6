//! The calls with which an app records, and those with which its tests see what it recorded.
//!
//! A call that records checks its row against the schema and puts it in the queue. It does no I/O and cannot fail, so
//! an app can make it from any thread. What goes wrong is counted instead.

use std::{collections::HashMap, sync::atomic::Ordering::Relaxed, time::Duration};

use phone::{Change, ColumnError, Columns, Event, WARNINGS, WarningId};

use crate::{
    Action, RecordingError, RecordingErrorKind, Tally, TallyError,
    changes::{self, Checked},
    history,
    https::is_within_a_request,
    schedule::now,
};

/// How long a flush waits for a task to end. It is less than a request is given, since the request may be waiting for the flush.
const FLUSH_PATIENCE: Duration = Duration::from_secs(20);

/// What one column holds.
#[derive(Debug, PartialEq, uniffi::Enum)]
pub enum Value {
    /// Such as a region.
    Name {
        /// As the deployment's schema spells it.
        name: String,
    },
    /// Such as a model's version.
    Integer {
        /// One that is beyond the schema's range is kept, and counted among the recording errors.
        integer: i64,
    },
}

/// An event that waits for an upload.
#[derive(uniffi::Record)]
pub struct Row {
    /// Its own columns, and those of the phone.
    pub columns: HashMap<String, Value>,
    /// What the user did about it, if it is a warning and they have done anything.
    pub action: Option<Action>,
}

#[uniffi::export]
impl Tally {
    /// Sets the columns that describe the phone, such as its region. Later events take any that they lack.
    /// A description that the schema does not allow is counted among the recording errors, and the columns that it got wrong
    /// are unknown until the next. An integer is kept even beyond its range.
    pub fn describe(&self, columns: HashMap<String, Value>) {
        let given = to_pairs(columns);
        self.enqueue(|_| changes::description(&self.schema, &given));
    }

    /// Keeps a warning for the next upload, and returns a number for it that never leaves the phone.
    /// A row that the schema does not allow is counted among the recording errors. It is kept without its wrong columns,
    /// but with any integer that is only beyond its range.
    pub fn record_warning(&self, columns: HashMap<String, Value>) -> u64 {
        self.record(WARNINGS, columns).0
    }

    /// The same for a row of any other of the schema's tables, such as a link that was scanned.
    pub fn record_event(&self, table: String, columns: HashMap<String, Value>) {
        self.record(&table, columns);
    }

    /// Adds to what the user did about a warning. It counts for a week, but a job that groups by the action hears of it only within
    /// three hours. A report outranks a block.
    pub fn record_action(&self, warning: u64, action: Action) {
        self.enqueue(|_| changes::action(WarningId(warning), action));
    }

    /// Returns once everything that was recorded before the call would survive a power cut. A thread of Tally's own
    /// begins to write each row at once, so only an app that is about to exit needs this. If a row waits while another
    /// thread has Tally talk to a server, this waits until that has ended. It throws if that takes 20 seconds,
    /// and in a forked child, which cannot record.
    pub fn flush(&self) -> Result<(), TallyError> {
        self.flush_within(FLUSH_PATIENCE)
    }

    /// What has gone wrong in recording since the folder was opened. **Never send it anywhere**, nor log it where a
    /// server can read it: it follows from what the user saw.
    pub fn recording_errors(&self) -> Vec<RecordingError> {
        if self.store.is_forked() {
            let (message, count) = (TallyError::InUse.to_string(), self.forked_rows.load(Relaxed));
            return Vec::from_iter((count > 0).then_some(RecordingError {
                kind: RecordingErrorKind::Forked,
                message,
                count,
            }));
        }
        self.store.with_queue(|queue| queue.errors())
    }

    /// For the app's tests: the rows of `table` that some job has yet to count, oldest first. It throws if there has
    /// been any recording error, so that no test can pass over a row that was refused.
    pub fn test_rows(&self, table: String) -> Result<Vec<Row>, TallyError> {
        self.schema
            .table(&table)
            .ok_or_else(|| TallyError::Recording(ColumnError::Table(table.clone()).to_string()))?;
        let mut phone = self.store.phone();
        self.store.flush(&mut phone)?;
        self.fail_on_recording_errors()?;
        let row =
            |event: &Event| Row { columns: self.to_map(&table, &event.columns), action: action_of(event) };
        Ok(phone.events().filter(|event| event.table == table).map(row).collect())
    }

    /// For the app's tests: what a job would be told of the rows so far, a line for each cohort. `job` is the file that
    /// `tally sdk job` writes. It needs no server. It throws if the phone would skip the job, or after any recording error.
    pub fn test_counts(&self, job: Vec<u8>) -> Result<Vec<String>, TallyError> {
        let mut phone = self.store.phone();
        self.store.flush(&mut phone)?;
        self.fail_on_recording_errors()?;
        let skipped = |why| TallyError::Recording(format!("this phone would skip the job: {why}"));
        Ok(phone.try_job(&job, now()).map_err(skipped)?.iter().map(history::counts).collect())
    }

    /// For the app's tests: has this phone answer the jobs that are already running. **Never call it in a released app**,
    /// where it would give those jobs a second privacy budget after each reinstall or restore.
    pub fn test_backdate_installation(&self) -> Result<(), TallyError> {
        Ok(self.store.phone().backdate_installation()?)
    }

    /// For the app's tests: has the next check-in count the warnings so far for every job, without waiting three hours for
    /// what the user does about them.
    pub fn test_settle_warnings(&self) -> Result<(), TallyError> {
        let mut phone = self.store.phone();
        self.store.flush(&mut phone)?;
        Ok(phone.settle_warnings()?)
    }

    /// For the app's tests: the phone's description. It throws if there has been any recording error.
    pub fn test_description(&self) -> Result<HashMap<String, Value>, TallyError> {
        self.fail_on_recording_errors()?;
        Ok(self.store.with_queue(|queue| self.to_map(phone::CHECK_INS, queue.description())))
    }
}

impl Tally {
    pub(crate) fn flush_within(&self, patience: Duration) -> Result<(), TallyError> {
        if self.store.is_forked() {
            return Err(TallyError::InUse);
        }
        if self.store.is_paused_by_caller() || is_within_a_request() {
            // The call comes from within `Https.send`, so the operator sees how long it takes.
            return Ok(self.flush_in_fixed_time().1?);
        }
        let busy = "Tally is talking to a server, and will write the rows when that has ended";
        Ok(self.store.flush_after_pauses(patience).ok_or_else(|| TallyError::Storage(busy.into()))??)
    }

    fn record(&self, table: &str, columns: HashMap<String, Value>) -> WarningId {
        let (id, given) = (WarningId(self.next_id.fetch_add(1, Relaxed)), to_pairs(columns));
        self.enqueue(|description| changes::event(&self.schema, id, table, &given, description));
        id
    }

    /// Queues the change that `check` makes, given the phone's description, or else counts why that was refused, and queues
    /// whatever part of it is allowed.
    fn enqueue(&self, check: impl FnOnce(&Columns) -> Checked) {
        if self.store.is_forked() {
            self.forked_rows.fetch_add(1, Relaxed);
            return;
        }
        let description =
            self.store.with_queue(|queue| (!queue.is_opted_out()).then(|| queue.description().clone()));
        let Some(description) = description else { return };
        // Outside the lock, since the sender of a link chooses how long this takes.
        let Checked { change, refusal } = check(&description);
        self.store.with_queue(|queue| {
            // A phone that has opted out keeps no trace of what the app tried to record.
            if let Some(message) = refusal.filter(|_| !queue.is_opted_out()) {
                queue.count_error(RecordingErrorKind::Refused, message);
            }
            // An app describes the phone at each launch, and on a full disk every write uses up a block of the change log.
            let is_news =
                |change: &Change| !matches!(change, Change::Describe(it) if it == queue.description());
            change.filter(is_news).into_iter().for_each(|change| queue.push(change));
        });
    }

    fn fail_on_recording_errors(&self) -> Result<(), TallyError> {
        let messages: Vec<_> = self.recording_errors().into_iter().map(|error| error.message).collect();
        if messages.is_empty() { Ok(()) } else { Err(TallyError::Recording(messages.join("\n"))) }
    }

    fn to_map(&self, table: &str, columns: &Columns) -> HashMap<String, Value> {
        let given_by_the_app = self.schema.columns(table).filter(|column| !column.is_built_in());
        given_by_the_app
            .filter_map(|it| Some((it.name.clone(), columns.get(&it.name)?.clone().into())))
            .collect()
    }
}

fn action_of(event: &Event) -> Option<Action> {
    let phone::Value::Name(name) = event.columns.get(phone::Action::COLUMN)? else { return None };
    [Action::Trusted, Action::Blocked, Action::Reported]
        .into_iter()
        .find(|it| phone::Action::from(*it).name() == name)
}

fn to_pairs(columns: HashMap<String, Value>) -> Vec<(String, phone::Value)> {
    let pair = |(column, value)| match value {
        Value::Name { name } => (column, phone::Value::Name(name)),
        Value::Integer { integer } => (column, phone::Value::Integer(integer)),
    };
    columns.into_iter().map(pair).collect()
}

impl From<phone::Value> for Value {
    fn from(value: phone::Value) -> Self {
        match value {
            phone::Value::Name(name) => Self::Name { name },
            phone::Value::Integer(integer) => Self::Integer { integer },
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
