//! One call for all of a phone's background work. It keeps the [`Timetable`] on disk, so the app needs only one timer.

use std::{io, sync::Arc, time::Duration};

use phone::{Advice, Phone, Refusal};

use crate::{
    Cancellation, CheckIn, Https, Outcome, Tally, TallyError,
    limit::Limit,
    schedule::{DAY, LONGEST_RETRY, now},
    session::{BUSY, Session},
    standing::until_ledgers_midnight,
    timetable::{Standing, Task, Timetable, Tries},
};

/// The least time that a run is taken to have. It fits in a background task on iOS.
const MIN_SPARE_SECONDS: u32 = 20;
/// Between the first two rounds of tries in a run.
const ROUND_PAUSE: Duration = Duration::from_secs(3);

/// What the app allows one run.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub issuer: Option<&'a Arc<dyn Https>>,
    pub always_update_model: bool,
    pub spare: Duration,
    pub limit: &'a Limit,
}

/// What one run did. None of it depends on what the phone counted, so it may go into the app's own metrics.
#[derive(Default, uniffi::Record)]
pub struct DailyWork {
    /// When to run again, which is by the end of the next UTC day. A day's first run checks in, so only that time spreads
    /// a fleet's uploads over the day. Once a day is enough.
    pub seconds_until_next_run: u64,
    /// How the check-in ended, if it was due. If the outcome is `Report`, tell the app's maker.
    pub check_in: Option<CheckIn>,
    /// How the fetch of tokens ended, if it was due.
    pub tokens: Option<CheckIn>,
    /// Anything else that failed, such as a model's download, for logs. It will be tried again.
    pub problem: Option<String>,
}

#[uniffi::export]
impl Tally {
    /// Makes the day's check-in, or else fetches tokens if they are due, with retries. It then downloads the newest model.
    /// It blocks on the network, and never throws.
    ///
    /// Call it from a background task, at the first launch and then whenever it says, and never because of a warning.
    /// `issuer` is as for `fetch_tokens`. Leave it out if the deployment has no issuer, or nobody is signed in.
    ///
    /// Unless the user has opted in, it makes no request. With `always_update_model`, it then keeps the model fresh all the same.
    ///
    /// `spare_seconds` is how long the system lets a run wait, and is at least 20. The day's first check-in spends them on
    /// retries. A phone that has no spare run also uses them to set a fetch of tokens apart from its upload.
    ///
    /// The run stops after `deadline_seconds`, or when `cancellation` is cancelled, and the next carries on with nothing lost. It
    /// leaves any request at once, but takes a few seconds to finish its present step. With either, `Https` is called on other threads.
    // `always_update_model` is off by default, since a phone that reads the ledger and never uploads shows the relay that its
    // user has opted out. Turn it on if the app goes on warning such users, and they have agreed to its downloads. It gains
    // them each new model within a day. See journal/consent-and-formats.md.
    #[uniffi::method(default(issuer = None, always_update_model = false, spare_seconds = 20, deadline_seconds = None, cancellation = None))]
    pub fn do_daily_work(
        &self,
        issuer: Option<Arc<dyn Https>>,
        always_update_model: bool,
        spare_seconds: u32,
        deadline_seconds: Option<u32>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> DailyWork {
        let spare = Duration::from_secs(spare_seconds.max(MIN_SPARE_SECONDS).into());
        let limit = &Limit::new(deadline_seconds.map(|it| Duration::from_secs(it.into())), cancellation);
        let run = Run { issuer: issuer.as_ref(), always_update_model, spare, limit };
        let mut work = DailyWork::default();
        work.seconds_until_next_run = match self.do_due_tasks(run, &mut work) {
            Ok(next_run) => next_run.saturating_sub(now()),
            Err(error) => {
                work.problem = Some(TallyError::from(error).to_string());
                LONGEST_RETRY
            }
        };
        work.check_in.iter().for_each(|it| self.note_reported(it));
        work
    }

    /// For the app's tests: has the next `do_daily_work` check in, instead of waiting for its random moment.
    pub fn test_make_check_in_due(&self) -> Result<(), TallyError> {
        let session = self.session().ok_or(TallyError::InUse)?;
        Ok(self.change_timetable(&session, |it| it.make_check_in_due(now()))?)
    }
}

impl Tally {
    /// Returns when to run again. Each task is written down before it begins, since the app may be killed during it.
    pub(crate) fn do_due_tasks(&self, run: Run, work: &mut DailyWork) -> io::Result<u64> {
        let Some(session) = &self.session_within(run.limit) else {
            work.problem = Some(BUSY.into());
            return Ok(now() + LONGEST_RETRY);
        };
        self.flush_for(session);
        let before = self.timetable(session);
        // A pending upload can leave even from a full disk.
        self.change_timetable(session, |it| it.begin_run(now())).ok();
        let (mut standing, is_first) = (self.standing(run), before.awaits_first_check_in(now()));
        // Each is tried once. Both are only if the first reached no server that bars the second.
        while !run.limit.is_reached() {
            let untried = Standing { has_issuer: standing.has_issuer && work.tokens.is_none(), ..standing };
            match self.timetable(session).due_task(untried, now()) {
                Some(Task::FetchTokens) => {
                    self.change_timetable(session, |it| it.put_off_check_in(standing, now()))?;
                    self.begin_fetch(session, standing)?;
                    let fetched = self.exchange(session, run.issuer, Phone::fetch_tokens);
                    self.end_fetch(session, work.tokens.insert(CheckIn::of(fetched, 0, session)))?;
                }
                Some(Task::Both) => {
                    let last_sealed = self.phone_in_fixed_time().last_day();
                    self.change_timetable(session, |it| it.last_shared = now() / DAY)?;
                    self.begin_fetch(session, standing)?;
                    let (checked_in, fetched) = self
                        .fetch_tokens_beside(session, run, || self.check_in_task(session, run, is_first))?;
                    work.check_in = Some(checked_in);
                    if self.phone_in_fixed_time().last_day() == last_sealed
                        && standing.pending_since.is_none()
                    {
                        // No upload was beside the fetch, so the day's one shared run is still to be had.
                        self.change_timetable(session, |it| it.last_shared = before.last_shared)?;
                    }
                    self.end_fetch(session, work.tokens.insert(fetched))?;
                }
                Some(Task::CheckIn) if work.check_in.is_none() => {
                    work.check_in = Some(self.check_in_task(session, run, is_first))
                }
                _ => break,
            }
            standing = self.standing(run);
        }
        if self.timetable(session).check_in.is_barred(now()) {
            self.change_timetable(session, |it| it.put_off_check_in(standing, now()))?;
        }
        // Last, since it can outlast the run.
        if (run.always_update_model || !standing.is_opted_out)
            && self.timetable(session).may_download(work.check_in.is_some(), now())
        {
            self.download_task(session, run, work)?;
        }
        // A run that is stopped before its first request has had no network either.
        if !session.has_network.get().unwrap_or_else(|| !run.limit.is_reached()) {
            self.change_timetable(session, |it| it.forget_run(before, now()))?;
        }
        let is_done = work.check_in.as_ref().is_some_and(|it| it.outcome == Outcome::Done);
        Ok(self
            .timetable(session)
            .next_run_after(is_done, standing, || until_ledgers_midnight(&self.phone_in_fixed_time())))
    }

    fn standing(&self, run: Run) -> Standing {
        Standing::of(&self.phone_in_fixed_time(), &self.config, run.issuer.is_some())
    }

    fn begin_fetch(&self, session: &Session, standing: Standing) -> io::Result<()> {
        if self.timetable(session).wants_token_early(standing) {
            self.phone_in_fixed_time().hasten_tokens().map_err(io::Error::other)?;
        }
        self.change_timetable(session, |it| it.fetch.add(now()))
    }

    fn end_fetch(&self, session: &Session, fetched: &CheckIn) -> io::Result<()> {
        if fetched.outcome == Outcome::Retry {
            Ok(())
        } else {
            self.change_timetable(session, |it| it.fetch.use_up(now()))
        }
    }

    /// The day's first goes on trying for its spare time, since the next run may come too late.
    fn check_in_task(&self, session: &Session, run: Run, is_first: bool) -> CheckIn {
        let until = now() + if is_first { run.spare.as_secs() } else { 0 };
        let mut pause = ROUND_PAUSE;
        self.upload(session, |why| {
            let may_pass =
                why.advice() == Advice::Retry && !matches!(why, Refusal::NoToken | Refusal::Storage(_));
            let tries_again = may_pass && pause < run.spare && now() + pause.as_secs() < until;
            if tries_again {
                session.waiting(|| run.limit.sleep(pause));
                pause *= 2;
            }
            tries_again && !run.limit.is_reached()
        })
    }

    fn download_task(&self, session: &Session, run: Run, work: &mut DailyWork) -> io::Result<()> {
        self.change_timetable(session, |it| it.download.add(now()))?;
        let has_tried_the_ledger = [&work.check_in, &work.tokens]
            .into_iter()
            .flatten()
            .any(|it| it.code != Refusal::OptedOut.code());
        let (is_opted_out, is_behind) = {
            let phone = self.phone_in_fixed_time();
            let is_of_today = phone.checkpoint().is_some_and(|(_, time)| time / DAY >= now() / DAY);
            (phone.is_opted_out(), !phone.knows_an_offer() || phone.is_opted_out() && !is_of_today)
        };
        session.is_for_models.set(run.always_update_model);
        // This also dates a new installation that fetches no token, so that its second day is not taken for its first.
        let refreshed = if is_behind && !has_tried_the_ledger { self.refresh(session) } else { Ok(()) };
        // A check-in will say what is wrong with the ledger.
        let is_news = refreshed.is_ok() || is_opted_out;
        let downloaded = refreshed.and_then(|()| self.download_model(session, None, false));
        session.is_for_models.set(false);
        match downloaded {
            Ok(_) => self.change_timetable(session, |it| it.download = Tries::default())?,
            Err(why) => {
                work.problem = is_news.then(|| why.to_string());
                // Its retries follow on from a check-in, so none may bring a fetch.
                self.change_timetable(session, |it| {
                    it.fetch.bar(now());
                    // Another try would only download again what it cannot store.
                    if matches!(why, TallyError::Storage(_)) {
                        it.download.use_up(now());
                    }
                })?;
            }
        }
        Ok(())
    }

    pub(crate) fn timetable(&self, session: &Session) -> Timetable {
        let timetable = session.timetable.get().or_else(|| Timetable::read(&self.folder));
        let timetable = timetable.unwrap_or_else(|| Timetable::of(&self.phone_in_fixed_time(), &self.folder));
        session.timetable.set(Some(timetable));
        timetable
    }

    /// The session goes by the change even if it cannot be written.
    pub(crate) fn change_timetable(
        &self,
        session: &Session,
        change: impl FnOnce(&mut Timetable),
    ) -> io::Result<()> {
        let mut timetable = self.timetable(session);
        change(&mut timetable);
        session.timetable.set(Some(timetable));
        timetable.write(&self.folder)
    }
}
