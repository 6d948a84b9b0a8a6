//! A browser's daily work, by the same [`Timetable`] as an app's.
//!
//! A run does one task. A page has no second thread for a [shared run](crate::timetable::Task::Both), and needs none while it stays open.

use std::io;

use phone::{Destination, Fate, Phone, Refusal, Request, Response, Step};
use protocol::Slot;
use serde_json::{Value as Json, json};

use super::Browser;
use crate::{
    CheckIn, Outcome, TallyError,
    folder::Folder,
    schedule::{DAY, now},
    standing::until_ledgers_midnight,
    steps,
    timetable::{self, Standing, Timetable, Tries},
};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Task {
    CheckIn,
    FetchTokens,
    /// Dates a new installation that fetches no token, so that its second day is not taken for its first.
    Refresh,
}

/// The task that is under way.
pub(super) struct Exchange {
    task: Task,
    day: u64,
    /// If it is part of the daily work, whether the page has given an account.
    run: Option<bool>,
    requests: Vec<Request>,
    fates: Vec<(Slot, Fate)>,
}

impl Browser {
    pub(super) fn begin_run(&mut self, has_issuer: bool) -> Result<Json, TallyError> {
        self.change_timetable(|it| it.begin_run(now()))?;
        let (timetable, standing) = (self.timetable(), self.standing(has_issuer));
        let is_undated = !standing.is_opted_out && !self.phone.knows_an_offer();
        let task = match timetable.due_task(standing, now()) {
            Some(timetable::Task::FetchTokens) => Task::FetchTokens,
            Some(_) => Task::CheckIn,
            None if is_undated && timetable.may_download(false, now()) => Task::Refresh,
            None => return self.end_run(has_issuer, false, json!({})),
        };
        self.change_timetable(|it| match task {
            Task::CheckIn => {}
            Task::FetchTokens => {
                it.put_off_check_in(standing, now());
                it.fetch.add(now());
            }
            Task::Refresh => it.download.add(now()),
        })?;
        self.begin(task, Some(has_issuer))
    }

    pub(super) fn begin(&mut self, task: Task, run: Option<bool>) -> Result<Json, TallyError> {
        self.phone.note_running(now())?;
        let begin: steps::Begin = match task {
            Task::CheckIn => Phone::check_in,
            Task::FetchTokens => Phone::fetch_tokens,
            Task::Refresh => Phone::refresh,
        };
        if task == Task::CheckIn {
            self.change_timetable(|it| it.begin_check_in(now()))?;
        }
        let exchange = Exchange { task, day: now() / DAY, run, requests: Vec::new(), fates: Vec::new() };
        self.step(exchange, None, |phone| begin(phone, now()))
    }

    /// `response` gives that to the request in each place, unless it is certain that none left.
    pub(super) fn resume(
        &mut self,
        response: Option<impl Fn(usize) -> Response>,
        is_stopped: bool,
        failure: Option<String>,
    ) -> Result<Json, TallyError> {
        let exchange = self.exchange.take().expect("the page resumes only what it has begun");
        self.bar_the_other_task(&exchange)?;
        let responses = response.map(|response| (0..exchange.requests.len()).map(response).collect());
        self.step(exchange, failure, |phone| steps::resume(phone, responses, is_stopped))
    }

    /// Returns the requests to make, or else what the task did.
    fn step(
        &mut self,
        mut exchange: Exchange,
        failure: Option<String>,
        take: impl FnOnce(&mut Phone<Folder>) -> Result<Step, Refusal>,
    ) -> Result<Json, TallyError> {
        match steps::take(&mut self.phone, &Folder, &mut exchange.fates, take) {
            Ok(Step::Send(requests)) => {
                let answer = json!({ "requests": Vec::from_iter(requests.iter().map(to_json)) });
                exchange.requests = requests;
                self.bar_the_other_task(&exchange)?;
                self.exchange = Some(exchange);
                Ok(answer)
            }
            Ok(Step::Done(outcome)) => self.end_task(&exchange, Ok(outcome), failure),
            Err(refusal) => self.end_task(&exchange, Err(refusal), failure),
        }
    }

    /// Both before the requests and after them, since the page may be closed in between.
    fn bar_the_other_task(&self, Exchange { task, requests, .. }: &Exchange) -> io::Result<()> {
        self.change_timetable(|it| match task {
            Task::CheckIn => it.fetch.bar(now()),
            _ if requests.iter().any(|it| it.to == Destination::Issuer) => it.check_in.bar(now()),
            _ => {}
        })
    }

    fn end_task(
        &mut self,
        &Exchange { task, day, run, .. }: &Exchange,
        result: Result<phone::Outcome, Refusal>,
        failure: Option<String>,
    ) -> Result<Json, TallyError> {
        let done_through = steps::done_through(&result, &self.phone, day);
        let days_lost = if task == Task::CheckIn { self.phone.losses() } else { 0 };
        if days_lost > 0 {
            self.phone.forget_losses(days_lost)?;
        }
        let ended = CheckIn::new(result, days_lost, failure);
        let is_over = ended.outcome != Outcome::Retry;
        self.change_timetable(|it| match task {
            Task::CheckIn => it.done_through = done_through.unwrap_or(it.done_through),
            Task::FetchTokens if is_over && run.is_some() => it.fetch.use_up(now()),
            Task::Refresh if ended.outcome == Outcome::Done => it.download = Tries::default(),
            _ => {}
        })?;
        let Some(has_issuer) = run else { return Ok(json!({ "done": ended })) };
        match task {
            Task::CheckIn => {
                self.end_run(has_issuer, ended.outcome == Outcome::Done, json!({ "checkIn": ended }))
            }
            Task::FetchTokens => self.end_run(has_issuer, false, json!({ "tokens": ended })),
            Task::Refresh => self.end_run(has_issuer, false, json!({})),
        }
    }

    fn end_run(&self, has_issuer: bool, has_checked_in: bool, mut work: Json) -> Result<Json, TallyError> {
        let standing = self.standing(has_issuer);
        if self.timetable().check_in.is_barred(now()) {
            self.change_timetable(|it| it.put_off_check_in(standing, now()))?;
        }
        let next =
            self.timetable().next_run_after(has_checked_in, standing, || until_ledgers_midnight(&self.phone));
        work["secondsUntilNextRun"] = next.saturating_sub(now()).into();
        Ok(json!({ "done": work }))
    }

    /// As a phone that can ask for no token early, since only such a token is fetched in a shared run.
    fn standing(&self, has_issuer: bool) -> Standing {
        let mut standing = Standing::of(&self.phone, &self.config, has_issuer);
        standing.stock.can_grow = false;
        standing
    }

    fn timetable(&self) -> Timetable {
        Timetable::read(&Folder).unwrap_or_else(|| Timetable::of(&self.phone, &Folder))
    }

    pub(super) fn change_timetable(&self, change: impl FnOnce(&mut Timetable)) -> io::Result<()> {
        let mut timetable = self.timetable();
        change(&mut timetable);
        timetable.write(&Folder)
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
