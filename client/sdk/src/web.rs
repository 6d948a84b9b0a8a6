//! Tally in a browser. Nothing here can wait, so `web/index.ts` makes the requests, and keeps the files in IndexedDB.
//!
//! **It stores all that a call has written, in one transaction, before it acts on the call's answer.** If it cannot, it throws this
//! phone away and opens the stored one. So a write counts as durable here, and a reload is a crash between two calls.

pub(crate) mod host;

use std::collections::{BTreeMap, HashMap};

use phone::{
    Change, Destination, Fate, Phone, Refusal, Request, Response, Schema, Shortage, Step, WarningId,
};
use protocol::Slot;
use serde::Deserialize;
use serde_json::{Value as Json, json};

use crate::{
    Action, CheckIn, Deployment, Outcome, Preview, TallyError, changes,
    folder::Folder,
    history,
    page_clock::PageClock,
    schedule::now,
    steps,
    timetable::{Ending, Task, Timetable},
};

/// What a page opens Tally with.
#[derive(Deserialize)]
pub(crate) struct Settings {
    deployment: HashMap<String, String>,
    schema: String,
    encapsulate: bool,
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
    Evidence,
    CheckIn,
    FetchTokens,
    BeginPreview,
    TakePreview,
    DoDailyWork { has_issuer: bool },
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
    folder: Folder,
    schema: Schema,
    exchange: Exchange,
}

/// The check-in or the fetch of tokens that is under way.
#[derive(Default)]
struct Exchange {
    requests: Vec<Request>,
    fates: Vec<(Slot, Fate)>,
    has_asked_issuer: bool,
    /// Why the last request that failed did so.
    failure: Option<String>,
    /// If it is part of the daily work.
    scheduled: Option<(Timetable, Task)>,
}

impl Browser {
    /// Also returns where the servers are.
    pub fn open(settings: Settings) -> Result<(Self, Json), TallyError> {
        let deployment = Deployment::new(settings.deployment)?;
        let (config, schema) = deployment.configure(&settings.schema, settings.encapsulate)?;
        let clock = std::sync::Arc::new(PageClock::new(host::Worker));
        let phone = Phone::open(config.with_clock(clock).blind_to_restores().without_models(), Folder)?;
        let addresses = json!({ "front": deployment.servers(), "issuer": deployment.issuer_addresses() });
        Ok((Self { phone, folder: Folder, schema, exchange: Exchange::default() }, addresses))
    }

    /// `response` gives that to the request in this place of the last answer.
    pub fn answer(&mut self, call: Call, response: impl Fn(usize) -> Response) -> Result<Json, TallyError> {
        match call {
            Call::Record(rows) => return self.record(rows),
            Call::OptIn => self.phone.opt_in()?,
            Call::OptOut => {
                history::wipe(&self.folder)?;
                self.phone.opt_out()?;
            }
            Call::IsOptedOut => return Ok(json!(self.phone.is_opted_out())),
            Call::NameDomains(on) => self.phone.name_domains(on)?,
            Call::History => return Ok(json!(history::read(&self.folder))),
            Call::Evidence => return Ok(json!(self.phone.evidence()?)),
            Call::CheckIn => return self.begin(Phone::check_in, None),
            Call::FetchTokens => return self.begin(Phone::fetch_tokens, None),
            Call::BeginPreview => return self.begin(Phone::begin_preview, None),
            Call::TakePreview => {
                let counted =
                    self.phone.take_preview(now()).map_err(|why| TallyError::Unverified(why.to_string()))?;
                return Ok(json!(Preview::from(counted)));
            }
            Call::DoDailyWork { has_issuer } => return self.begin_due_task(has_issuer),
            Call::Resume { may_have_left, is_stopped, failure } => {
                self.exchange.failure = failure;
                let requests = std::mem::take(&mut self.exchange.requests);
                let responses = may_have_left.then(|| (0..requests.len()).map(response).collect());
                return self.step(is_stopped, |phone| steps::resume(phone, &requests, responses, is_stopped));
            }
            Call::TestBackdateInstallation => self.phone.backdate_installation()?,
            Call::TestMakeCheckInDue => {
                self.folder.save_timetable(self.folder.load_timetable().with_check_in_due(now()))?
            }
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

    fn begin_due_task(&mut self, has_issuer: bool) -> Result<Json, TallyError> {
        let timetable = self.folder.load_timetable().woken(now());
        let lacks_token =
            has_issuer && self.phone.pending().is_none() && self.phone.token_shortage(now()).is_today;
        // Never near, since the two tasks cannot share a run here. The fetch then takes one of its own when the token is needed.
        let first = timetable.first_task(Shortage { is_today: lacks_token, is_near: false });
        match first.filter(|_| timetable.is_last_chance(now())).or(timetable.due_task(now())) {
            None => self.end_run(timetable, json!({})),
            Some(Task::FetchTokens) if !has_issuer => {
                let skipped = Ending { needs_retry: false, was_seen: false };
                self.end_run(timetable.after(Task::FetchTokens, skipped, now()), json!({}))
            }
            Some(task) => {
                self.folder.save_timetable(timetable.after(
                    task,
                    Ending { needs_retry: true, was_seen: true },
                    now(),
                ))?;
                self.begin(
                    if task == Task::FetchTokens { Phone::fetch_tokens } else { Phone::check_in },
                    Some((timetable, task)),
                )
            }
        }
    }

    fn begin(
        &mut self,
        begin: steps::Begin,
        scheduled: Option<(Timetable, Task)>,
    ) -> Result<Json, TallyError> {
        self.exchange = Exchange { scheduled, ..Exchange::default() };
        self.step(false, |phone| begin(phone, now()))
    }

    fn step(
        &mut self,
        is_stopped: bool,
        take: impl FnOnce(&mut Phone<Folder>) -> Result<Step, Refusal>,
    ) -> Result<Json, TallyError> {
        let result = match steps::take(&mut self.phone, &self.folder, &mut self.exchange.fates, take) {
            Ok(Step::Send(requests)) => {
                self.exchange.has_asked_issuer |= requests.iter().any(|it| it.to == Destination::Issuer);
                self.exchange.requests = requests;
                return Ok(json!({ "requests": Vec::from_iter(self.exchange.requests.iter().map(to_json)) }));
            }
            Ok(Step::Done(outcome)) => Ok(outcome),
            Err(refusal) => Err(refusal),
        };
        let lacks_token = matches!(result, Err(Refusal::NoToken));
        let result = CheckIn::new(result, &self.exchange.fates, is_stopped, |why| {
            steps::explain(why, self.exchange.failure.take())
        });
        let Some((timetable, task)) = self.exchange.scheduled else { return Ok(json!({ "done": result })) };
        let ending = Ending {
            needs_retry: result.outcome == Outcome::Retry && !lacks_token,
            was_seen: self.exchange.has_asked_issuer,
        };
        let name = if task == Task::FetchTokens { "tokens" } else { "checkIn" };
        self.end_run(timetable.after(task, ending, now()), json!({ name: result }))
    }

    fn end_run(&self, timetable: Timetable, mut work: Json) -> Result<Json, TallyError> {
        self.folder.save_timetable(timetable)?;
        work["secondsUntilNextRun"] = timetable.next_run().saturating_sub(now()).into();
        Ok(json!({ "done": work }))
    }
}

fn to_json(request: &Request) -> Json {
    json!({
        "to": if request.to == Destination::Issuer { "issuer" } else { "front" },
        "path": request.path,
        "body": request.body.as_deref(),
        "contentType": request.content_type(),
        "maxResponseBytes": request.max_response_bytes,
        "pauseMs": request.pause.as_millis() as u64,
    })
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
