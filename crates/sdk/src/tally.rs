//! The one object that an app holds, and its calls that need no network.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use phone::{ColumnError, Columns, Config, Event, Limits, Phone, Schema, WARNINGS, Warning, WarningId};
use protocol::Trust;

use crate::{Https, TallyError, Upload, folder::Folder, history, schedule::now};

/// How long a step of a check-in waits for the phone, which another thread may be using to record a warning.
const HANDOVER_TIME: Duration = Duration::from_millis(150);

/// Tally on one phone. Any thread may call it. Every call may wait for the disk, so keep them off the main thread.
#[derive(uniffi::Object)]
pub struct Tally {
    /// Never held while the network is awaited, so that warnings and opt-outs do not wait for it.
    phone: Mutex<Phone<Folder>>,
    /// Held while waiting for `phone`, so that a thread which records many warnings cannot keep a check-in waiting.
    turn: Mutex<()>,
    config: Config,
    /// Held for a whole exchange with the front, since a phone has one at a time.
    https: Mutex<Arc<dyn Https>>,
    pub(crate) folder: Folder,
    schema: Schema,
}

/// What one column holds.
#[derive(uniffi::Enum)]
pub enum Value {
    /// Such as a region.
    Name {
        /// As the deployment's schema spells it.
        name: String,
    },
    /// Such as a model's version.
    Integer {
        /// Within the schema's range.
        integer: i64,
    },
}

/// What the user did about a warning.
#[derive(uniffi::Enum)]
pub enum Action {
    /// Said that the sender can be trusted.
    Trusted,
    /// Blocked the sender.
    Blocked,
    /// Reported the message.
    Reported,
}

#[uniffi::export]
impl Tally {
    /// Opens `folder`, which must be private to the app and left out of backups. `trust`, `endorsers` and `schema` are
    /// the texts of the deployment's `public/trust.toml`, `public/endorsers.toml` and `public/schema.toml`: ship them in
    /// the app, and never download them.
    #[uniffi::constructor]
    pub fn new(
        folder: String,
        trust: String,
        endorsers: String,
        schema: String,
        https: Arc<dyn Https>,
    ) -> Result<Self, TallyError> {
        Self::open(folder, config(&trust, &endorsers)?, &schema, https)
    }

    /// The same, where `https` goes to a relay, which hides the phone's address from the operator. Never have `https`
    /// fall back to a front. With `encapsulate`, uploads leave only by Oblivious HTTP, so that the relay cannot tell a
    /// retry or read a receipt's verdict. That costs the servers more.
    #[uniffi::constructor(default(encapsulate = false))]
    pub fn through_relay(
        folder: String,
        trust: String,
        endorsers: String,
        schema: String,
        https: Arc<dyn Https>,
        encapsulate: bool,
    ) -> Result<Self, TallyError> {
        let config = config(&trust, &endorsers)?;
        Self::open(folder, if encapsulate { config.encapsulating() } else { config }, &schema, https)
    }

    /// Sets the columns that describe the phone, such as its region. Later warnings take any that they lack.
    /// It throws, and changes nothing, if a column is unknown or missing, or holds what the schema does not allow.
    pub fn describe(&self, columns: HashMap<String, Value>) -> Result<(), TallyError> {
        let columns = self.schema.check_description(&to_pairs(columns))?;
        Ok(self.phone_in_fixed_time().describe(columns)?)
    }

    /// Keeps a warning for the next upload, and returns a number for it that never leaves the phone.
    /// It throws, and keeps nothing, if a column is unknown or missing, or holds what the schema does not allow.
    pub fn record_warning(&self, columns: HashMap<String, Value>) -> Result<u64, TallyError> {
        let mut phone = self.phone();
        let columns = self.check(&phone, WARNINGS, columns)?;
        Ok(phone.record(Event::from(Warning::new(columns)).at(now()))?.0)
    }

    /// The same for a row of any other of the schema's tables, such as a link that was scanned.
    pub fn record_event(&self, table: String, columns: HashMap<String, Value>) -> Result<(), TallyError> {
        if table == WARNINGS {
            return self.record_warning(columns).map(drop);
        }
        let mut phone = self.phone();
        let columns = self.check(&phone, &table, columns)?;
        Ok(phone.record(Event::new(&table, columns).at(now())).map(drop)?)
    }

    /// Says whether this phone may report the domains of links, such as `example.com`. Ask the user first. While it is
    /// off, as it is at first and after an opt-out, a column of domains is not kept and jobs that read one get no answer.
    pub fn name_domains(&self, on: bool) -> Result<(), TallyError> {
        Ok(self.phone_in_fixed_time().name_domains(on)?)
    }

    /// Whether it may.
    pub fn names_domains(&self) -> bool {
        self.phone().names_domains()
    }

    /// Sets what the user did about a warning. Returns false if the warning has been sent or dropped already.
    pub fn record_action(&self, warning: u64, action: Action) -> Result<bool, TallyError> {
        let action = match action {
            Action::Trusted => phone::Action::Trusted,
            Action::Blocked => phone::Action::Blocked,
            Action::Reported => phone::Action::Reported,
        };
        Ok(self.phone().record_action(WarningId(warning), action)?)
    }

    /// Stops recording and uploading, and wipes the warnings and the history. If it throws, call it again.
    /// It also forgets which models are logged, so update the model afterwards.
    pub fn opt_out(&self) -> Result<(), TallyError> {
        let mut phone = self.phone();
        phone.opt_out()?;
        Ok(history::wipe(&self.folder)?)
    }

    /// Takes part again; describe the phone afterwards. A new phone takes part from the start.
    pub fn opt_in(&self) -> Result<(), TallyError> {
        Ok(self.phone().opt_in()?)
    }

    /// Whether the user has opted out.
    pub fn is_opted_out(&self) -> bool {
        self.phone().is_opted_out()
    }

    /// The last 30 uploads, newest first, to show to the user.
    pub fn history(&self) -> Result<Vec<Upload>, TallyError> {
        Ok(history::read(&self.folder)?)
    }

    /// Checkpoints that the log should not have signed, each a JSON document for `tally audit evidence`.
    /// They say nothing of what the phone counted.
    pub fn evidence(&self) -> Result<Vec<String>, TallyError> {
        let as_json = |evidence| serde_json::to_string(evidence).expect("strings and hashes always encode");
        Ok(self.phone().evidence()?.iter().map(as_json).collect())
    }
}

impl Tally {
    fn open(folder: String, config: Config, schema: &str, https: Arc<dyn Https>) -> Result<Self, TallyError> {
        let schema = schema.parse::<Schema>().map_err(|error| TallyError::Schema(error.to_string()))?;
        let (folder, config) = (Folder::claim(folder.into())?, config.with_schema(schema.clone()));
        let phone = Phone::open(config.clone(), folder.clone())?;
        if phone.is_opted_out() {
            // The app may have been killed in the middle of opting out.
            history::wipe(&folder)?;
        }
        Ok(Self { phone: phone.into(), turn: Mutex::new(()), config, https: https.into(), folder, schema })
    }

    fn check(
        &self,
        phone: &Phone<Folder>,
        table: &str,
        given: HashMap<String, Value>,
    ) -> Result<Columns, ColumnError> {
        match self.schema.check_event(table, &to_pairs(given), phone.description()) {
            // A phone that has opted out keeps no description, and records nothing.
            Err(ColumnError::Undescribed(_)) if phone.is_opted_out() => Ok(Columns::default()),
            checked => checked,
        }
    }

    /// A phone believes only what it has written, so one that panicked is as good as one that crashed.
    pub(crate) fn phone(&self) -> MutexGuard<'_, Phone<Folder>> {
        let _turn = self.turn.lock().unwrap_or_else(PoisonError::into_inner);
        self.phone.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The same, for a caller whose timing the operator can see. He can also send the user a link during a check-in, so a
    /// pause for the lock must not tell him whether that link was recorded as a warning.
    pub(crate) fn phone_in_fixed_time(&self) -> MutexGuard<'_, Phone<Folder>> {
        self.config.in_fixed_time(HANDOVER_TIME, |_| self.phone())
    }

    pub(crate) fn https(&self) -> MutexGuard<'_, Arc<dyn Https>> {
        self.https.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn config(trust: &str, endorsers: &str) -> Result<Config, TallyError> {
    let trust: Trust = toml::from_str(trust).map_err(|error| TallyError::Trust(error.message().into()))?;
    trust.ledger.check().map_err(|error| TallyError::Trust(error.to_string()))?;
    let endorsers = toml::from_str(endorsers)
        .map_err(|error| TallyError::Trust(format!("in the endorsers: {}", error.message())))?;
    Ok(Config::disclosing(trust, endorsers, Limits::default()))
}

fn to_pairs(columns: HashMap<String, Value>) -> Vec<(String, phone::Value)> {
    let pair = |(column, value)| match value {
        Value::Name { name } => (column, phone::Value::Name(name)),
        Value::Integer { integer } => (column, phone::Value::Integer(integer)),
    };
    columns.into_iter().map(pair).collect()
}
