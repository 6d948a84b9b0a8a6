//! One call for all of a phone's background work. It keeps the [`Timetable`] on disk, so the app needs only one timer.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use phone::{Phone, Refusal, Shortage};

use crate::{
    Cancellation, CheckIn, Https, HttpsError, Outcome, Request, Response, Tally, TallyError,
    limit::{Limit, Limited},
    schedule::{LONGEST_RETRY, now, seconds_until_retry},
    session::Session,
    timetable::{Ending, Task},
};

/// The least time that a run is taken to have. It fits in a background task on iOS.
const MIN_SPARE_SECONDS: u32 = 20;
/// Between two rounds of tries in the day's last run.
const ROUND_PAUSE: Duration = Duration::from_secs(3);

/// What the app allows one run.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub issuer: Option<&'a dyn Https>,
    pub always_update_model: bool,
    pub spare: Duration,
    pub limit: &'a Limit,
}

/// What one run did. None of it depends on what the phone counted, so it may go into the app's own metrics.
#[derive(Default, uniffi::Record)]
pub struct DailyWork {
    /// When to run again, which is within eight hours. Sooner does no harm, and once a day is enough.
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
    /// Does whichever is due of the daily check-in and the fetch of tokens, each at a random time of its own, with
    /// retries. After a check-in it downloads the newest model. It blocks on the network, and never throws.
    ///
    /// Call it from a background task, at the first launch and then whenever it says, and never because of a warning.
    /// `issuer` is as for `fetch_tokens`. Leave it out if the deployment has no issuer, or nobody is signed in.
    ///
    /// Unless the user has opted in, it makes no request. With `always_update_model`, it then keeps the model fresh all the same.
    ///
    /// `spare_seconds` is how long the system lets a run wait, and is at least 20. Only a run that is likely to be the day's last
    /// uses them: to go on asking for its receipt, and to set a fetch of tokens apart from its upload. A deadline shortens them.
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
        let issuer = issuer.map(|https| Limited { https, limit, store: &self.store });
        let run = Run { issuer: issuer.as_ref().map(|it| it as _), always_update_model, spare, limit };
        let mut work = DailyWork::default();
        work.seconds_until_next_run = match self.do_due_tasks(run, &mut work) {
            Ok(seconds) => seconds,
            Err(error) => {
                work.problem = Some(TallyError::from(error).to_string());
                LONGEST_RETRY
            }
        };
        work
    }

    /// For the app's tests: has the next `do_daily_work` check in, instead of waiting for its random moment.
    pub fn test_make_check_in_due(&self) -> Result<(), TallyError> {
        let _session = self.session();
        Ok(self.folder.save_timetable(self.folder.load_timetable().with_check_in_due(now()))?)
    }
}

impl Tally {
    /// Returns the seconds until the next run.
    pub(crate) fn do_due_tasks(&self, run: Run, work: &mut DailyWork) -> io::Result<u64> {
        let Some(session) = self.session_within(run.limit) else { return Ok(seconds_until_retry(1)) };
        let mut timetable = self.folder.load_timetable().woken(now());
        // If this fails, the next run only seems later than it is.
        self.folder.save_timetable(timetable).ok();
        let (mut first, mut until) = (None, Instant::now());
        if timetable.is_last_chance(now()) {
            first =
                timetable.first_task(run.issuer.map(|_| self.token_shortage(&session)).unwrap_or_default());
            until += run.spare;
        }
        while let Some(task) = first.take().or(timetable.due_task(now())) {
            if run.limit.is_reached() {
                return Ok(seconds_until_retry(1));
            }
            // If the app is killed during the task, the next run finds that a server saw it and that it needs a retry.
            self.folder.save_timetable(timetable.after(
                task,
                Ending { needs_retry: true, was_seen: true },
                now(),
            ))?;
            let ending = match task {
                Task::FetchTokens => self.fetch_tokens_task(&session, run.issuer, work),
                Task::CheckIn => self.check_in_task(&session, run.always_update_model, until, work),
                Task::Both => {
                    let check_in = || self.check_in_task(&session, run.always_update_model, until, work);
                    let (ending, fetched) = self.fetch_tokens_beside(&session, run, check_in);
                    work.tokens = Some(fetched);
                    ending
                }
            };
            timetable = timetable.after(task, ending, now());
            self.folder.save_timetable(timetable)?;
        }
        Ok(timetable.next_run().saturating_sub(now()))
    }

    fn token_shortage(&self, session: &Session) -> Shortage {
        session.has_flushed.set(true);
        let phone = self.flush_in_fixed_time().0;
        // The fetch waits for a pending upload to end. Bytes that went out beside two fetches would be known as the account's.
        if phone.pending().is_some() { Shortage::default() } else { phone.token_shortage(now()) }
    }

    fn fetch_tokens_task(
        &self,
        session: &Session,
        issuer: Option<&dyn Https>,
        work: &mut DailyWork,
    ) -> Ending {
        let Some(issuer) = issuer else { return Ending { needs_retry: false, was_seen: false } };
        let issuer = Watched { https: issuer, was_asked: AtomicBool::new(false) };
        // Those have been reported with a check-in.
        session.fates.take();
        let fetch = || self.exchange(session, Some(&issuer), Phone::fetch_tokens);
        let result = self.stock.idle_fetch().map_or_else(fetch, Ok);
        let result = work.tokens.insert(CheckIn::of(result, session));
        Ending { needs_retry: result.outcome == Outcome::Retry, was_seen: issuer.was_asked.into_inner() }
    }

    fn check_in_task(
        &self,
        session: &Session,
        always_update_model: bool,
        until: Instant,
        work: &mut DailyWork,
    ) -> Ending {
        let result = self.upload_until(session, until);
        // A phone without a token waits for tomorrow. If it kept trying, it would upload just after each fetch.
        let lacks_token = matches!(result, Err(Refusal::NoToken));
        let has_opted_out = matches!(result, Err(Refusal::OptedOut));
        let needs_retry =
            work.check_in.insert(CheckIn::of(result, session)).outcome == Outcome::Retry && !lacks_token;
        if !needs_retry && (always_update_model || !has_opted_out) {
            session.is_for_models.set(always_update_model);
            // A check-in has just read the ledger, unless the user has opted out.
            let refreshed = if has_opted_out { self.refresh(session) } else { Ok(()) };
            let downloaded = refreshed.and_then(|()| self.download_model(session, None));
            session.is_for_models.set(false);
            work.problem = downloaded.err().map(|why| why.to_string());
        }
        Ending { needs_retry, was_seen: true }
    }

    /// Checks in, and goes on sending an upload that has no receipt, since the next run may come too late for its verdict.
    fn upload_until(&self, session: &Session, until: Instant) -> Result<phone::Outcome, Refusal> {
        let (mut result, mut pause) = (self.upload(session), ROUND_PAUSE);
        while matches!(result, Err(Refusal::Unanswered)) && Instant::now() + pause < until {
            session.limit.sleep(pause);
            if session.limit.is_reached() {
                break;
            }
            let earlier = session.fates.take();
            result = self.exchange(session, None, Phone::check_in);
            session.fates.borrow_mut().extend(earlier);
            pause *= 2;
        }
        result
    }
}

/// Notes whether any request was made.
struct Watched<'a> {
    https: &'a dyn Https,
    was_asked: AtomicBool,
}

impl Https for Watched<'_> {
    fn send(&self, request: Request) -> Result<Response, HttpsError> {
        self.was_asked.store(true, Relaxed);
        self.https.send(request)
    }
}
