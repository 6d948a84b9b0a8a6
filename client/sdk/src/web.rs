//! Tally in a browser. Nothing here can wait, so `web/index.ts` makes the requests, and keeps the files in IndexedDB.
//!
//! **It stores all that a call has written, in one transaction, before it acts on the call's answer.** If it cannot, it throws this
//! phone away and opens the stored one. So a write counts as durable here, and a reload is a crash between two calls.

pub(crate) mod host;
mod tasks;

use std::collections::{BTreeMap, HashMap};

use phone::{Change, Config, Phone, Response, Schema, WarningId};
use serde::Deserialize;
use serde_json::{Value as Json, json};

use self::tasks::{Exchange, Task};
use crate::{
    Action, Deployment, TallyError, Verification, changes, folder::Folder, history, page_clock::PageClock,
    schedule::now, steps::tidy_history,
};

/// What a page opens Tally with.
#[derive(Deserialize)]
pub(crate) struct Settings {
    deployment: HashMap<String, String>,
    schema: String,
    encapsulate: bool,
    sandbox: bool,
}

/// What it can then ask. The methods of `web/index.ts` say what each means.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(crate) enum Call {
    Record(Vec<Row>),
    OptIn,
    OptOut,
    IsOptedOut,
    NameDomains(bool),
    History,
    Verification,
    Evidence,
    CheckIn,
    FetchTokens { account: String },
    DoDailyWork { account: Option<String> },
    Resume { may_have_left: bool, is_stopped: bool, failure: Option<String> },
    TestBackdateInstallation,
    TestMakeCheckInDue,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Row {
    Description(BTreeMap<String, Json>),
    Event(u64, String, BTreeMap<String, Json>),
    Action(u64, Action),
}

pub(crate) struct Browser {
    phone: Phone<Folder>,
    config: Config,
    schema: Schema,
    exchange: Option<Exchange>,
}

impl Browser {
    /// Also returns where the servers are.
    pub fn open(settings: Settings) -> Result<(Self, Json), TallyError> {
        let deployment = Deployment::new(settings.deployment)?;
        let deployment = if settings.sandbox { deployment.test_sandbox()? } else { deployment };
        let (config, schema) = deployment.configure(&settings.schema, settings.encapsulate)?;
        let clock = std::sync::Arc::new(PageClock::new(host::Worker));
        let config = config.with_clock(clock).blind_to_restores().without_models();
        let mut phone = Phone::open(config.clone(), Folder)?;
        if deployment.is_sandbox {
            phone.backdate_installation()?;
        }
        // A browser counts as on only while the page is open.
        phone.note_running(now())?;
        tidy_history(&phone, &Folder)?;
        let addresses = json!({ "front": deployment.servers(), "issuer": deployment.issuer_addresses() });
        Ok((Self { phone, config, schema, exchange: None }, addresses))
    }

    /// `response` gives that to the request in this place of the last answer.
    pub fn answer(&mut self, call: Call, response: impl Fn(usize) -> Response) -> Result<Json, TallyError> {
        match call {
            Call::Record(rows) => return self.record(rows),
            // A page may repeat either choice whenever it is opened.
            Call::OptIn if !self.phone.is_opted_out() => {}
            Call::NameDomains(on) if on == self.phone.names_domains() => {}
            Call::OptIn => self.phone.opt_in().and_then(|()| self.phone.note_running(now()))?,
            Call::OptOut => {
                history::wipe(&Folder)?;
                self.phone.opt_out()?;
            }
            Call::IsOptedOut => return Ok(json!(self.phone.is_opted_out())),
            Call::NameDomains(on) => {
                self.phone.name_domains(on)?;
                tidy_history(&self.phone, &Folder)?;
            }
            Call::History => return Ok(json!(history::read(&Folder))),
            Call::Verification => return Ok(json!(self.phone.facts().map(Verification::from))),
            Call::Evidence => return Ok(json!(self.phone.evidence()?)),
            Call::CheckIn => return self.begin(Task::CheckIn, None),
            Call::FetchTokens { account } => {
                self.phone.name_account(&account);
                return self.begin(Task::FetchTokens, None);
            }
            Call::DoDailyWork { account } => {
                account.iter().for_each(|it| self.phone.name_account(it));
                return self.begin_run(account.is_some());
            }
            Call::Resume { may_have_left, is_stopped, failure } => {
                return self.resume(may_have_left.then_some(response), is_stopped, failure);
            }
            Call::TestBackdateInstallation => self.phone.backdate_installation()?,
            Call::TestMakeCheckInDue => self.change_timetable(|it| it.make_check_in_due(now()))?,
        }
        Ok(Json::Null)
    }

    /// Returns why each row that the schema refused was refused.
    fn record(&mut self, rows: Vec<Row>) -> Result<Json, TallyError> {
        let (mut description, mut changes, mut refusals) =
            (self.phone.description().clone(), Vec::new(), Vec::new());
        for row in rows.into_iter().filter(|_| !self.phone.is_opted_out()) {
            let checked = match row {
                Row::Description(columns) => changes::description(&self.schema, &to_pairs(columns)),
                Row::Event(id, table, columns) => {
                    changes::event(&self.schema, WarningId(id), &table, &to_pairs(columns), &description)
                }
                Row::Action(id, action) => changes::action(WarningId(id), action),
            };
            if let Some(Change::Describe(columns)) = &checked.change {
                description = columns.clone();
            }
            changes.extend(checked.change);
            refusals.extend(checked.refusal);
        }
        self.phone.apply(changes)?;
        Ok(json!(refusals))
    }
}

/// A value of any other type, such as a fraction, becomes a name that no schema allows.
fn to_pairs(columns: BTreeMap<String, Json>) -> Vec<(String, phone::Value)> {
    let value = |given: Json| match (given.as_i64(), given) {
        (Some(integer), _) => phone::Value::Integer(integer),
        (_, Json::String(name)) => phone::Value::Name(name),
        _ => phone::Value::Name(String::new()),
    };
    columns
        .into_iter()
        .filter(|(_, given)| !given.is_null())
        .map(|(column, given)| (column, value(given)))
        .collect()
}
