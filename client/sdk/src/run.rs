//! One run of the daily work, on any [`Device`]. It keeps the [`Timetable`](crate::timetable::Timetable) on disk, so the app needs only one timer.

use std::{io, time::Duration};

use phone::{Phone, Refusal};

use crate::{
    CheckIn, Outcome, TallyError,
    device::Device,
    schedule::{DAY, LONGEST_RETRY, now},
    shared_run::{draw_delay, fetch_tokens_beside},
    standing::until_ledgers_midnight,
    tasks,
    timetable::{LONGEST_BAR, Standing, Task, Tries},
};

/// The least time that a run is taken to have. It fits in a background task on iOS.
pub(crate) const MIN_SPARE: Duration = Duration::from_secs(20);

/// What the app allows one run.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    pub always_update_model: bool,
    pub spare: Duration,
}

/// What one run did. None of it depends on what the phone counted, so it may go into the app's own metrics.
#[derive(Default, serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct DailyWork {
    /// When to run again, which is by the end of the next UTC day. A day's first run checks in, so only that time spreads
    /// a fleet's uploads over the day. Once a day is enough.
    pub seconds_until_next_run: u64,
    /// How the check-in ended, if it was due. If the outcome is `Report`, tell the app's maker.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub check_in: Option<CheckIn>,
    /// How the fetch of tokens ended, if it was due.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens: Option<CheckIn>,
    /// Anything else that failed, such as a model's download, for logs. It will be tried again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
}

impl Run {
    pub async fn on(self, device: &impl Device) -> DailyWork {
        let mut work = DailyWork::default();
        work.seconds_until_next_run = match self.do_due_tasks(device, &mut work).await {
            Ok(next_run) => next_run.saturating_sub(now()),
            Err(error) => {
                work.problem = Some(TallyError::from(error).to_string());
                LONGEST_RETRY
            }
        };
        work.check_in.iter().for_each(|it| tasks::note_reported(device, it));
        work
    }

    /// Returns when to run again. Each task is written down before it begins, since the app may be killed during it.
    async fn do_due_tasks(self, device: &impl Device, work: &mut DailyWork) -> io::Result<u64> {
        device.flush();
        let before = device.timetable();
        // A pending upload can leave even from a full disk.
        device.change_timetable(|it| it.begin_run(now())).ok();
        let mut standing = standing_of(device);
        // The day's first check-in goes on trying for its spare time, since the next run may come too late.
        let spare = if before.awaits_first_check_in(now()) { self.spare } else { Duration::ZERO };
        if let Some(moment) = device.cut_off_fetch() {
            if !standing.is_opted_out && moment.abs_diff(now()) < LONGEST_BAR {
                self.go_on_sharing(device, moment, spare, work).await?;
                standing = standing_of(device);
            }
            device.forget_cut_off_fetch();
        }
        // Each is tried once. Both are only if the first reached no server that bars the second.
        while !device.is_stopped() {
            let untried = Standing { has_issuer: standing.has_issuer && work.tokens.is_none(), ..standing };
            match device.timetable().due_task(untried, now()) {
                Some(Task::FetchTokens) => {
                    device.change_timetable(|it| it.put_off_check_in(standing, now()))?;
                    begin_fetch(device, standing)?;
                    let fetched = tasks::exchange(device, true, Phone::fetch_tokens).await;
                    end_fetch(device, work.tokens.insert(CheckIn::of(fetched, 0, device)))?;
                }
                Some(Task::Both) => {
                    let last_sealed = device.phone().last_day();
                    device.change_timetable(|it| it.last_shared = now() / DAY)?;
                    begin_fetch(device, standing)?;
                    let delay = draw_delay(self.spare, device.time_left());
                    let (checked_in, fetched) =
                        fetch_tokens_beside(device, delay, tasks::check_in(device, spare)).await?;
                    work.check_in = Some(checked_in);
                    if device.phone().last_day() == last_sealed && standing.pending_since.is_none() {
                        // No upload was beside the fetch, so the day's one shared run is still to be had.
                        device.change_timetable(|it| it.last_shared = before.last_shared)?;
                    }
                    end_fetch(device, work.tokens.insert(fetched))?;
                }
                Some(Task::CheckIn) if work.check_in.is_none() => {
                    work.check_in = Some(tasks::check_in(device, spare).await)
                }
                _ => break,
            }
            standing = standing_of(device);
        }
        if device.timetable().check_in.is_barred(now()) {
            device.change_timetable(|it| it.put_off_check_in(standing, now()))?;
        }
        // Last, since it can outlast the run.
        if (self.always_update_model || !standing.is_opted_out)
            && device.timetable().may_download(work.check_in.is_some(), now())
        {
            self.download(device, work).await?;
        }
        // A run that is stopped before its first request has had no network either.
        if !device.notes().has_network.get().unwrap_or_else(|| !device.is_stopped()) {
            device.change_timetable(|it| it.forget_run(before, now()))?;
        }
        let is_done = work.check_in.as_ref().is_some_and(|it| it.outcome == Outcome::Done);
        Ok(device.timetable().next_run_after(is_done, standing, || until_ledgers_midnight(&device.phone())))
    }

    /// The bars of a shared run that was cut off do not hold up its own two tasks. If its fetch's `moment` has passed, that may have left.
    async fn go_on_sharing(
        self,
        device: &impl Device,
        moment: u64,
        spare: Duration,
        work: &mut DailyWork,
    ) -> io::Result<()> {
        let is_owed = device.timetable().owes_check_in(standing_of(device), now());
        let check_in = async { if is_owed { Some(tasks::check_in(device, spare).await) } else { None } };
        let delay = Duration::from_secs(moment.saturating_sub(now()));
        if delay.is_zero() || delay > self.spare || !device.has_issuer() {
            work.check_in = check_in.await;
            return Ok(());
        }
        let fetched;
        (work.check_in, fetched) = fetch_tokens_beside(device, delay, check_in).await?;
        end_fetch(device, work.tokens.insert(fetched))
    }

    async fn download(self, device: &impl Device, work: &mut DailyWork) -> io::Result<()> {
        device.change_timetable(|it| it.download.add(now()))?;
        let has_tried_the_ledger = [&work.check_in, &work.tokens]
            .into_iter()
            .flatten()
            .any(|it| it.code != Refusal::OptedOut.code());
        let (is_opted_out, is_behind) = {
            let phone = device.phone();
            let is_of_today = phone.checkpoint().is_some_and(|(_, time)| time / DAY >= now() / DAY);
            (phone.is_opted_out(), !phone.knows_an_offer() || phone.is_opted_out() && !is_of_today)
        };
        device.notes().is_for_models.set(self.always_update_model);
        // This also dates a new installation that fetches no token, so that its second day is not taken for its first.
        let refreshed =
            if is_behind && !has_tried_the_ledger { tasks::refresh(device).await } else { Ok(()) };
        // A check-in will say what is wrong with the ledger.
        let is_news = refreshed.is_ok() || is_opted_out;
        let downloaded = refreshed.and_then(|()| device.download_model());
        device.notes().is_for_models.set(false);
        let Err(why) = downloaded else {
            return device.change_timetable(|it| it.download = Tries::default());
        };
        work.problem = is_news.then(|| why.to_string());
        // Its retries follow on from a check-in, so none may bring a fetch.
        device.change_timetable(|it| {
            it.fetch.bar(now());
            // Another try would only download again what it cannot store.
            if matches!(why, TallyError::Storage(_)) {
                it.download.use_up(now());
            }
        })
    }
}

fn standing_of(device: &impl Device) -> Standing {
    Standing::of(&device.phone(), device.config(), device.has_issuer())
}

fn begin_fetch(device: &impl Device, standing: Standing) -> io::Result<()> {
    if device.timetable().wants_token_early(standing) {
        device.phone().hasten_tokens().map_err(io::Error::other)?;
    }
    device.change_timetable(|it| it.fetch.add(now()))
}

fn end_fetch(device: &impl Device, fetched: &CheckIn) -> io::Result<()> {
    if fetched.outcome == Outcome::Retry {
        Ok(())
    } else {
        device.change_timetable(|it| it.fetch.use_up(now()))
    }
}
