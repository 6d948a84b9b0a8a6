//! Tally in a browser. Nothing here can wait, so `web/index.ts` makes the requests, and keeps the files in IndexedDB.
//!
//! **It stores all that a call has written, in one transaction, before it acts on the call's answer.** If it cannot, it throws this
//! phone away and opens the stored one. So a write counts as durable here, and a reload is a crash between two calls.
//!
//! Other tabs write too, even between two steps of a task. If they have written only the state, the page has that read again, and the
//! task goes on. After anything else it opens the stored phone, which has no task.

pub(crate) mod host;
mod schemas;
mod tab;

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    mem,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use phone::{Change, Config, File, Phone, Refusal, Schema, WarningId};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use self::tab::{Reply, Tab, Task};
use crate::{
    Action, CheckIn, Deployment, TallyError, Verification, changes,
    device::Device,
    folder::Folder,
    history,
    page_clock::PageClock,
    run::{MIN_SPARE, Run},
    schedule::now,
    steps::tidy_history,
    tasks,
};

/// What a page opens Tally with.
#[derive(Clone, Deserialize)]
pub(crate) struct Settings {
    deployment: HashMap<String, String>,
    schema: String,
    encapsulate: bool,
    sandbox: bool,
}

/// What it can then ask. The methods of `web/index.ts` say what most of them mean.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(crate) enum Call {
    Record(Vec<Row>),
    OptIn,
    IsOptedOut,
    NameDomains,
    History,
    Verification,
    Evidence,
    CheckIn { has_waited: bool },
    FetchTokens { account: String },
    DoDailyWork { account: Option<String> },
    Resume(Reply),
    RereadState,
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
    settings: Settings,
    phone: Rc<RefCell<Phone<Folder>>>,
    config: Config,
    /// The page's own.
    schema: Schema,
    /// Whether the phone counts by [a newer one](schemas).
    is_outdated: bool,
    has_issuer: bool,
    task: Option<Task>,
    /// How many of the rows that have made way the page has been told of.
    told_of_drops: u64,
}

impl Browser {
    /// Also returns where the servers are.
    pub fn open(settings: Settings) -> Result<(Self, Json), TallyError> {
        let deployment = Deployment::new(settings.deployment.clone())?;
        let deployment = if settings.sandbox { deployment.test_sandbox()? } else { deployment };
        let (config, schema) = deployment.configure(&settings.schema, settings.encapsulate)?;
        let config = config.with_clock(Arc::new(PageClock::new(host::Worker))).blind_to_restores();
        let newer = schemas::newer_than(&schema)?;
        let is_outdated = newer.is_some();
        let config = newer.into_iter().fold(config.without_models(), Config::with_schema);
        let mut phone = open_as_the_user_chose(&config)?;
        if deployment.is_sandbox {
            phone.backdate_installation()?;
        }
        let addresses = json!({ "front": deployment.servers(), "issuer": deployment.issuer_addresses() });
        let (phone, has_issuer) = (Rc::new(phone.into()), !deployment.issuer_addresses().is_empty());
        let browser =
            Self { settings, phone, config, schema, is_outdated, has_issuer, task: None, told_of_drops: 0 };
        browser.note_running()?;
        Ok((browser, addresses))
    }

    /// What the page must know after every call.
    pub fn news(&mut self) -> Json {
        let phone = self.phone.borrow();
        let dropped = phone.dropped_events();
        let untold = dropped.saturating_sub(mem::replace(&mut self.told_of_drops, dropped));
        json!({ "dropped": untold, "namesDomains": phone.names_domains() })
    }

    pub fn answer(&mut self, call: Call) -> Result<Json, TallyError> {
        let is_opted_out = self.phone.borrow().is_opted_out();
        match call {
            Call::Record(rows) => return self.record(rows),
            // A page may repeat either choice whenever it is opened.
            Call::OptIn if !is_opted_out => {}
            Call::NameDomains if self.phone.borrow().names_domains() => {}
            Call::OptIn => {
                self.phone.borrow_mut().opt_in()?;
                self.note_running()?;
                return Ok(json!(true));
            }
            Call::NameDomains => self.phone.borrow_mut().name_domains(true)?,
            Call::IsOptedOut => return Ok(json!(is_opted_out)),
            Call::History => return Ok(json!(history::read(&Folder))),
            Call::Verification => return Ok(json!(self.phone.borrow().facts().map(Verification::from))),
            Call::Evidence => return Ok(json!(self.phone.borrow_mut().evidence()?)),
            Call::CheckIn { has_waited } => {
                return self.begin(None, async move |tab| {
                    // The issuer knows the account, and by holding back its answer it could choose the moment of the upload.
                    if has_waited && tab.timetable().check_in.is_barred(now()) {
                        return CheckIn::busy(tasks::BUSY);
                    }
                    let check_in = tasks::check_in(tab, Duration::ZERO).await;
                    tasks::note_reported(tab, &check_in);
                    check_in
                });
            }
            Call::FetchTokens { account } => {
                return self.begin(Some(account), async |tab| tasks::fetch_tokens(tab).await);
            }
            Call::DoDailyWork { account } => {
                let run = Run { always_update_model: false, spare: MIN_SPARE };
                return self.begin(account, async move |tab| run.on(tab).await);
            }
            Call::Resume(reply) => return Ok(self.go_on(Some(reply))),
            Call::RereadState => self.phone.borrow_mut().reread_state()?,
            Call::TestBackdateInstallation => self.phone.borrow_mut().backdate_installation()?,
            Call::TestMakeCheckInDue => self.tab(false).change_timetable(|it| it.make_check_in_due(now()))?,
        }
        Ok(Json::Null)
    }

    /// A browser counts as on only while a page is open. Nothing is stored before the user has agreed.
    fn note_running(&self) -> Result<(), TallyError> {
        let mut phone = self.phone.borrow_mut();
        if !self.is_outdated && !phone.is_opted_out() {
            schemas::store(&self.settings.schema)?;
        }
        Ok(phone.note_running(now())?)
    }

    fn tab(&self, has_account: bool) -> Tab {
        Tab::new(self.phone.clone(), self.config.clone(), self.has_issuer && has_account)
    }

    fn begin<T: Serialize>(
        &mut self,
        account: Option<String>,
        work: impl AsyncFnOnce(&Tab) -> T + 'static,
    ) -> Result<Json, TallyError> {
        if self.is_outdated {
            self.count_as_an_old_tab()?;
        }
        account.iter().for_each(|it| self.phone.borrow_mut().name_account(it));
        self.task = Some(Task::new(self.tab(account.is_some()), work));
        Ok(self.go_on(None))
    }

    /// The site may have taken its update back. So once the newer schema's rows are counted, the phone goes by this tab's again.
    fn count_as_an_old_tab(&mut self) -> Result<(), TallyError> {
        if self.phone.borrow().has_rows_beyond(&self.schema) {
            return Ok(self.phone.borrow_mut().apply_by(&self.schema, Vec::new(), now())?);
        }
        schemas::store(&self.settings.schema)?;
        *self = Self::open(self.settings.clone())?.0;
        Ok(())
    }

    fn go_on(&mut self, reply: Option<Reply>) -> Json {
        let Some(task) = self.task.take() else {
            let why = if self.phone.borrow().is_opted_out() { Refusal::OptedOut } else { Refusal::Stopped };
            return json!({ "ended": CheckIn::new(Err(why), 0, None) });
        };
        let step;
        (step, self.task) = task.go_on(reply);
        step
    }

    /// Returns why each row that the schema refused was refused.
    fn record(&mut self, rows: Vec<Row>) -> Result<Json, TallyError> {
        let mut phone = self.phone.borrow_mut();
        let (mut description, mut changes, mut refusals) =
            (phone.description().clone(), Vec::new(), Vec::new());
        for row in rows.into_iter().filter(|_| !phone.is_opted_out()) {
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
        if self.is_outdated { phone.apply_by(&self.schema, changes, now()) } else { phone.apply(changes) }?;
        Ok(json!(refusals))
    }
}

/// A page withdraws a consent by deleting its mark, which takes neither a turn nor any room. The rest follows here.
fn open_as_the_user_chose(config: &Config) -> Result<Phone<Folder>, TallyError> {
    let is_missing = |file: File| Folder.read(file.name()).map(|it| it.is_none());
    if is_missing(File::OptOut)? && !is_missing(File::State)? {
        Folder.replace(File::OptOut.name(), &[])?;
    }
    let mut phone = Phone::open(config.clone(), Folder)?;
    if phone.is_opted_out() {
        history::wipe(&Folder)?;
    } else if phone.names_domains() && is_missing(File::NoDomains)? {
        phone.name_domains(false)?;
    }
    tidy_history(&phone, &Folder)?;
    Ok(phone)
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
