//! Which of the two daily tasks is due. No I/O.
//!
//! The issuer knows the account and a check-in names nobody, so the times of the two must say nothing of each other. Each
//! has a random moment of its own. But a phone that has been asleep or offline finds both overdue at once, so whenever
//! a server has seen one task, the other is moved to a random later moment if it would have followed soon.
//!
//! Some systems wake an app only at times of their own, such as once a night. Such a phone would often wake before its moment,
//! and next on the day after. So a run that comes late takes the day's check-in, if the next run is likely to fall tomorrow.
//! The fetch then waits for a spare run. If none comes before the token is nearly needed, the two [share one](crate::shared_run).

use phone::Shortage;
use protocol::{decode, encode};
use serde::{Deserialize, Serialize};

use crate::schedule::{DAY, LONGEST_RETRY, next_check_in, random_below, seconds_until_retry};

/// A task that is moved goes to a random moment within this many seconds.
const SPREAD: u64 = 6 * 3600;
/// About an hour's worth. An issuer may refuse for weeks, as it does an account's second phone.
const TOKEN_TRIES_A_DAY: u32 = 8;

/// The longest wait that is asked for, so that a system which wakes the app only once or twice a day is always seen to be late.
const LONGEST_WAIT: u64 = 8 * 3600;
/// A run is late if it comes this long after the time that was asked for.
const LATE: u64 = 3600;
/// The first byte of the file. Format 1 had none, and began with a byte over 127.
const FORMAT: u8 = 2;

/// A daily task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Task {
    FetchTokens,
    CheckIn,
    /// The two side by side. Its ending is the check-in's, and the fetch is tried again as if it had failed.
    Both,
}

/// How a task ended.
#[derive(Clone, Copy)]
pub(crate) struct Ending {
    pub needs_retry: bool,
    /// Whether it may have reached its server. On most days a fetch of tokens has nothing to ask the issuer.
    pub was_seen: bool,
}

/// When each task is next due. Nothing in it follows from what the phone recorded.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Timetable {
    tokens: Timer,
    check_in: Timer,
    /// Set while the check-in has been moved or is being retried. No token is fetched meanwhile, so that an issuer which
    /// keeps failing cannot move the check-in for ever, and so that a sealed upload is retried before it expires.
    check_in_goes_first: bool,
    /// In Unix seconds.
    last_run: u64,
    /// How many runs in a row, up to the latest, were each the first of their day and likely to be its last.
    lone_runs: u8,
    /// Whether this run came late, and is likely to be the day's last.
    #[serde(skip)]
    is_last_chance: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Timer {
    /// In Unix seconds.
    due: u64,
    /// In a row.
    failures: u32,
}

impl Timetable {
    /// A new phone fetches its first token at once, and checks in on the next day.
    pub fn new(now: u64) -> Self {
        Self {
            tokens: Timer::at(now),
            check_in: Timer::at(next_check_in(now)),
            check_in_goes_first: false,
            last_run: now,
            lone_runs: 0,
            is_last_chance: false,
        }
    }

    pub fn from_file(file: &[u8]) -> Option<Self> {
        if let Some(body) = file.strip_prefix(&[FORMAT]) {
            return decode(body).ok();
        }
        let (tokens, check_in, check_in_goes_first) = decode(file).ok()?;
        Some(Self { tokens, check_in, check_in_goes_first, ..Self::new(0) })
    }

    pub fn to_file(self) -> Vec<u8> {
        encode(&(FORMAT, self))
    }

    /// The timetable once a run has begun.
    pub fn woken(mut self, now: u64) -> Self {
        let likely_next = now + now.saturating_sub(self.last_run);
        let is_late = now > self.next_run() + LATE;
        let is_last_chance = is_late && likely_next / DAY > now / DAY;
        // The day's last run will be the check-in's, so an earlier one takes the fetch.
        let timer = if is_last_chance { &mut self.check_in } else { &mut self.tokens };
        if is_late && timer.due / DAY == now / DAY {
            timer.due = timer.due.min(now);
        }
        let is_lone = is_last_chance && self.last_run / DAY < now / DAY;
        let lone_runs = if is_lone { self.lone_runs.saturating_add(1) } else { 0 };
        Self { last_run: now, lone_runs, is_last_chance, ..self }
    }

    /// Whether the day is likely to have no check-in unless this run makes it.
    pub fn is_last_chance(&self, now: u64) -> bool {
        self.is_last_chance && self.check_in.due <= now
    }

    /// What such a run begins with.
    pub fn first_task(&self, shortage: Shortage) -> Option<Task> {
        // One lone run says little: any phone has one after a day without a network.
        if shortage.is_near && self.lone_runs > 1 {
            return Some(Task::Both);
        }
        (!shortage.is_today).then_some(Task::CheckIn)
    }

    /// Whether it was made by a clock that has since been set back, and so would leave the phone idle for too long.
    pub fn is_from_the_future(&self, now: u64) -> bool {
        self.tokens.due.max(self.check_in.due) > now + 2 * DAY
    }

    pub fn due_task(&self, now: u64) -> Option<Task> {
        if self.tokens.due <= now && !self.check_in_goes_first {
            return Some(Task::FetchTokens);
        }
        (self.check_in.due <= now).then_some(Task::CheckIn)
    }

    /// When the app should next run.
    pub fn next_run(&self) -> u64 {
        let due =
            if self.check_in_goes_first { self.check_in.due } else { self.check_in.due.min(self.tokens.due) };
        due.min(self.last_run.saturating_add(LONGEST_WAIT))
    }

    /// The timetable once `task` has ended.
    pub fn after(mut self, task: Task, Ending { needs_retry, was_seen }: Ending, now: u64) -> Self {
        match task {
            Task::FetchTokens => {
                self.tokens.restart(needs_retry && self.tokens.failures + 1 < TOKEN_TRIES_A_DAY, now);
                self.check_in_goes_first = was_seen && self.check_in.move_if_near(now);
            }
            Task::CheckIn => {
                self.check_in.restart(needs_retry, now);
                self.check_in_goes_first = needs_retry;
                self.tokens.move_if_near(now);
            }
            Task::Both => {
                self = self.after(Task::CheckIn, Ending { needs_retry, was_seen }, now);
                // The issuer chose when this run ended, so no retry may follow soon.
                self.check_in.move_if_near(now);
            }
        }
        self
    }

    pub fn with_check_in_due(self, now: u64) -> Self {
        Self { check_in: Timer::at(now), check_in_goes_first: true, ..self }
    }
}

impl Timer {
    fn at(due: u64) -> Self {
        Self { due, failures: 0 }
    }

    fn restart(&mut self, is_retry: bool, now: u64) {
        let failures = self.failures.saturating_add(1);
        *self = if is_retry {
            Self { due: now + seconds_until_retry(failures), failures }
        } else {
            Self::at(next_check_in(now))
        };
    }

    /// Returns whether it moved.
    fn move_if_near(&mut self, now: u64) -> bool {
        let is_near = self.due <= now + LONGEST_RETRY;
        if is_near {
            self.due = now + LONGEST_RETRY + 1 + random_below(SPREAD);
        }
        is_near
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, collections::BTreeSet};

    use super::{Task::*, *};

    const START: u64 = 20_000 * DAY;
    const DAYS: u64 = 320;
    const SAVED: Ending = Ending { needs_retry: false, was_seen: true };
    const FAILED: Ending = Ending { needs_retry: true, was_seen: true };

    /// The times at which servers saw each task. `wake` turns the time asked for into the time that the system grants.
    fn live(wake: impl Fn(u64) -> u64, ending: impl Fn(Task, u64) -> Ending) -> Vec<(u64, Task)> {
        // Such a phone never puts its check-in first, and never shares a run.
        let has_no_token = |_| Shortage { is_today: true, is_near: false };
        live_with(has_no_token, wake, ending)
    }

    fn live_with(
        shortage: impl Fn(u64) -> Shortage,
        wake: impl Fn(u64) -> u64,
        ending: impl Fn(Task, u64) -> Ending,
    ) -> Vec<(u64, Task)> {
        let (mut timetable, mut seen, mut now) = (Timetable::new(START), Vec::new(), START);
        while now < START + DAYS * DAY {
            timetable = Timetable::from_file(&timetable.to_file()).unwrap().woken(now);
            let mut first = timetable.first_task(shortage(now)).filter(|_| timetable.is_last_chance(now));
            while let Some(task) = first.take().or(timetable.due_task(now)) {
                let ending = ending(task, now);
                seen.extend(ending.was_seen.then_some((now, task)));
                timetable = timetable.after(task, ending, now);
            }
            assert!(timetable.next_run() > now && !timetable.is_from_the_future(now));
            now = wake(timetable.next_run());
        }
        for pair in seen.windows(2).filter(|pair| pair[0].1 != pair[1].1) {
            assert!(pair[1].0 - pair[0].0 > LONGEST_RETRY, "{pair:?} can be matched by their times");
        }
        seen
    }

    /// The same for a phone that needs a token for each 16 days, whose issuer answers on the days on which it `is_up`. Each
    /// check-in is listed only if it had a token.
    fn live_on_tokens(wake: impl Fn(u64) -> u64, is_up: impl Fn(u64) -> bool) -> Vec<(u64, Task)> {
        let (unpaid_from, due) = (Cell::new(START / DAY), Cell::new(0));
        let shortage = |now| Shortage {
            is_today: unpaid_from.get() <= now / DAY,
            is_near: unpaid_from.get() <= now / DAY + 3,
        };
        live_with(shortage, wake, |task, now| {
            let (is_paid, asks) = (!shortage(now).is_today, task != CheckIn && due.get() <= now / DAY);
            let is_served = asks && (now == START || is_up(now / DAY));
            if is_served {
                unpaid_from.update(|day| day + 16);
                due.set(unpaid_from.get() - 3 - random_below(13));
            }
            match task {
                FetchTokens => Ending { needs_retry: asks && !is_served, was_seen: asks },
                CheckIn | Both => Ending { was_seen: is_paid, ..SAVED },
            }
        })
    }

    /// Wakes a phone once in each `period`, at `hour`, whatever it asks for.
    fn at(hour: u64, period: u64) -> impl Fn(u64) -> u64 {
        let now = Cell::new(START + hour * 3600 % period + 1800 - period);
        move |_| {
            now.update(|now| now + period);
            now.get()
        }
    }

    fn a_token_every_16_days(task: Task, now: u64) -> Ending {
        Ending { was_seen: task == CheckIn || (now / DAY).is_multiple_of(16), ..SAVED }
    }

    fn days_with(wanted: Task, seen: &[(u64, Task)]) -> u64 {
        seen.iter()
            .filter(|(_, task)| *task == wanted)
            .map(|(time, _)| time / DAY)
            .collect::<BTreeSet<_>>()
            .len() as u64
    }

    #[test]
    fn a_phone_that_wakes_on_time_checks_in_daily_at_any_hour() {
        let seen = live(|asked| asked, a_token_every_16_days);
        assert_eq!(seen[0], (START, FetchTokens));
        assert!(days_with(CheckIn, &seen) >= DAYS - 5);
        assert!(seen.iter().map(|(time, _)| time % DAY / 3600).collect::<BTreeSet<_>>().len() >= 22);
    }

    #[test]
    fn a_phone_without_a_token_that_is_woken_only_each_night_never_does_both_in_one_night() {
        let seen = live(|asked| asked / DAY * DAY + DAY - 1, a_token_every_16_days);
        assert_eq!(days_with(FetchTokens, &seen), DAYS / 16);
        assert!(days_with(CheckIn, &seen) >= DAYS - DAYS / 16 - 1);
    }

    /// The days with a check-in of a phone that runs once in each `period`, at `hour`, whatever it asks for.
    fn days_when_woken_at(hour: u64, period: u64, ending: impl Fn(Task, u64) -> Ending) -> u64 {
        days_with(CheckIn, &live(at(hour, period), ending))
    }

    #[test]
    fn a_phone_that_is_woken_at_fixed_hours_checks_in_on_every_day_after_its_first() {
        let has_tokens = |task, _| Ending { was_seen: task == CheckIn, ..SAVED };
        for (hour, period) in (0..24).flat_map(|hour| [(hour, DAY), (hour, DAY / 2)]) {
            assert_eq!(
                days_when_woken_at(hour, period, has_tokens),
                DAYS - 1,
                "at {hour}:30, every {period} s"
            );
        }
    }

    #[test]
    fn a_phone_without_a_token_that_is_woken_once_a_day_misses_only_the_days_on_which_the_issuer_sees_it() {
        for hour in 0..24 {
            let days = days_when_woken_at(hour, DAY, a_token_every_16_days);
            assert!(days >= DAYS - DAYS / 16, "{days} days at {hour}:30");
        }
    }

    #[test]
    fn s10_a_phone_that_is_woken_once_a_day_checks_in_on_the_days_of_its_fetches_even_if_they_fail() {
        // The second issuer answers only on the last day that can help.
        for (is_up, tries) in [((|_| true) as fn(u64) -> bool, 1), (|day| day % 16 == 15, 3)] {
            for hour in 0..24 {
                let seen = live_on_tokens(at(hour, DAY), is_up);
                assert_eq!(days_with(CheckIn, &seen) + days_with(Both, &seen), DAYS - 1, "at {hour}:30");
                assert_eq!(days_with(Both, &seen), tries * DAYS / 16);
            }
        }
    }

    #[test]
    fn a_phone_that_has_a_second_run_in_a_day_never_shares_one() {
        for hour in 0..12 {
            let seen = live_on_tokens(at(hour, DAY / 2), |day| day % 16 >= 13);
            assert_eq!((days_with(CheckIn, &seen), days_with(Both, &seen)), (DAYS - 1, 0), "at {hour}:30");
        }
        let is_often_offline =
            |asked: u64| if (asked / DAY).is_multiple_of(5) { asked + 2 * DAY } else { asked };
        assert_eq!(days_with(Both, &live_on_tokens(is_often_offline, |_| true)), 0);
    }

    #[test]
    fn a_run_that_is_on_time_or_early_does_not_bring_the_check_in_forward() {
        for _ in 0..1000 {
            let mut timetable = Timetable::new(START);
            let due = timetable.check_in.due;
            while timetable.next_run() < due {
                let now = timetable.next_run() + random_below(2 * LATE) - LATE;
                timetable = timetable.woken(now);
                assert_eq!(timetable.check_in.due, due);
                timetable = timetable.after(FetchTokens, Ending { was_seen: false, ..SAVED }, now);
            }
        }
    }

    #[test]
    fn a_timetable_of_format_1_keeps_its_times() {
        let file = encode(&((START + 5, 0u32), (START + 9, 3u32), true));
        let timetable = Timetable::from_file(&file).unwrap();
        assert_eq!([START + 8, START + 9].map(|now| timetable.due_task(now)), [None, Some(CheckIn)]);
    }

    #[test]
    fn an_issuer_that_always_fails_is_asked_a_few_times_a_day_and_does_not_stop_check_ins() {
        let issuer_fails = |task, _| if task == FetchTokens { FAILED } else { SAVED };
        let seen = live(|asked| asked, issuer_fails);
        let fetches = seen.iter().filter(|(_, task)| *task == FetchTokens).count() as u64;
        assert!(fetches <= DAYS * u64::from(TOKEN_TRIES_A_DAY) && days_with(CheckIn, &seen) > DAYS * 9 / 10);
        let dozing = live(|asked| asked.next_multiple_of(4 * 3600), issuer_fails);
        assert!(days_with(CheckIn, &dozing) > DAYS / 2);
    }

    #[test]
    fn a_phone_that_comes_back_online_retries_its_upload_soon_and_fetches_later() {
        let is_offline = |now: u64| now / DAY % 4 < 2;
        let seen = live(|asked| asked, |_, now| if is_offline(now) { FAILED } else { SAVED });
        for pair in seen.windows(2).filter(|pair| pair[0].1 == CheckIn && is_offline(pair[0].0)) {
            assert!(pair[1].1 == CheckIn && pair[1].0 - pair[0].0 <= LONGEST_RETRY, "{pair:?}");
        }
        assert!(days_with(FetchTokens, &seen) >= DAYS / 4);
    }

    #[test]
    fn a_timetable_from_a_clock_that_was_a_year_ahead_is_noticed() {
        assert!(Timetable::new(START + 365 * DAY).is_from_the_future(START));
    }
}
