//! What a run does, and when to ask for the next. No I/O.
//!
//! **Any run may be the day's last**, so none puts off what it could do. The time that it asks for is only a wish: the check-in's
//! moment is random because the app is asked to come at a random moment, and at no earlier one that day.
//!
//! The issuer knows the account and a check-in names nobody, so once a server has seen one of the two, the other is barred for
//! a while. A run therefore does one, and the check-in goes first if it has a token. Only a phone whose tokens are low, and
//! that has had no spare run for the fetch, shares one. See `journal/a-timetable-that-guesses-nothing.md`.

use phone::Stock;
use protocol::{Hash, decode, encode};
use serde::{Deserialize, Serialize};

use crate::schedule::{DAY, LONGEST_RETRY, next_check_in, random_below, seconds_until_retry};

/// A bar lasts for a random time from [`LONGEST_RETRY`] up to this, so that its end is no server's choice.
pub(crate) const LONGEST_BAR: u64 = 3600;
/// For fetches, and for downloads. An issuer may refuse for weeks, as it does an account's second phone.
const TRIES_A_DAY: u32 = 8;
/// A check-in that has failed so often in a day makes way for a fetch that cannot wait.
const TRIES_BEFORE_YIELDING: u32 = 4;
/// Tokens are low with a week's left, so a phone that is run once a week has a run in which they are.
const LOW_DAYS: u32 = phone::coverage::MAX_DAYS_AGO;
/// For so many days a fetch waits for a spare run.
const SPARE_DAYS: u32 = 2;
/// A phone that the issuer keeps without a token gives a run to reading the ledger, for its model, after so many days.
const DAYS_WITHOUT_READING: u64 = 3;
/// The first byte of the file.
const FORMAT: u8 = 3;

/// A daily task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Task {
    FetchTokens,
    CheckIn,
    /// The two [side by side](crate::shared_run).
    Both,
}

/// How the phone stands. None of it follows from what it recorded.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub is_opted_out: bool,
    /// The day on which an upload was sealed that awaits its verdict.
    pub pending_since: Option<u64>,
    /// Whether the app has given an issuer.
    pub has_issuer: bool,
    pub stock: Stock,
    pub days_per_token: u32,
}

/// What has been done. Times are in Unix seconds, and days are counted from then, by the phone's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Timetable {
    pub check_in: Tries,
    pub fetch: Tries,
    pub download: Tries,
    /// The last day that needs no check-in any more.
    pub done_through: u64,
    /// The day since which the check-in has waited for a fetch. It then goes first, so that an issuer cannot starve it.
    put_off_since: Option<u64>,
    /// The last day with a run, and how many days that came after the one before.
    last_run: (u64, u64),
    /// An app that keeps its own timers has none.
    has_runs: bool,
    /// The last day with a run that could have been given to a fetch, and the last with one that was shared.
    last_spare: u64,
    pub last_shared: u64,
}

/// One task's attempts.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Tries {
    day: u64,
    count: u32,
    barred_until: u64,
}

impl Timetable {
    /// A new phone first checks in on its second day, since on its first it could answer no running job.
    pub fn new(now: u64, is_new_phone: bool) -> Self {
        Self {
            check_in: Tries::default(),
            fetch: Tries::default(),
            download: Tries::default(),
            done_through: (now / DAY).saturating_sub((!is_new_phone).into()),
            put_off_since: None,
            last_run: (now / DAY, 0),
            has_runs: false,
            last_spare: 0,
            last_shared: 0,
        }
    }

    /// For a phone that has no timetable, and last uploaded, or else read the ledger, on an earlier `day`.
    pub fn resumed(day: u64, has_runs: bool) -> Self {
        Self { has_runs, ..Self::new(day * DAY, true) }
    }

    /// `None` if it is damaged, or of an earlier format. Those held only wishes.
    pub fn from_file(file: &[u8]) -> Option<Self> {
        let (body, _) = file.split_last_chunk().filter(|(body, checksum)| Hash::of(body).0 == **checksum)?;
        decode(body.strip_prefix(&[FORMAT])?).ok()
    }

    pub fn to_file(self) -> Vec<u8> {
        let body = encode(&(FORMAT, self));
        [&body[..], &Hash::of(&body).0].concat()
    }

    /// A run has begun. Whatever lies ahead of it is from a clock that has been set back.
    pub fn begin_run(&mut self, now: u64) {
        let today = now / DAY;
        self.has_runs = true;
        if self.last_run.0 != today {
            self.last_run = (today, today.saturating_sub(self.last_run.0));
        } else if self.done_through >= today && self.check_in.today(now) > 0 && !self.fetch.is_barred(now) {
            self.last_spare = today;
        }
        if self.done_through > today {
            self.done_through = today.saturating_sub(1);
        }
        for tries in [&mut self.check_in, &mut self.fetch] {
            tries.barred_until = tries.barred_until.min(now + LONGEST_BAR);
        }
    }

    /// No request of the run that found the timetable as `before` has left the phone. So it was neither spare nor shared, and
    /// uses up no task's last try. Its tries only lengthen the wait for the next.
    pub fn forget_run(&mut self, before: Self, now: u64) {
        (self.last_run, self.last_spare, self.last_shared) =
            (before.last_run, before.last_spare, before.last_shared);
        self.fetch.barred_until = before.fetch.barred_until;
        // Otherwise only the issuer was tried, which may have turned the connection away to choose the upload's moment.
        if self.check_in.today(now) > before.check_in.today(now) {
            (self.check_in.barred_until, self.put_off_since) =
                (before.check_in.barred_until, before.put_off_since);
        }
        for (tries, earlier) in [(&mut self.fetch, before.fetch), (&mut self.download, before.download)] {
            tries.count = tries.count.min(earlier.today(now).max(TRIES_A_DAY - 1));
        }
    }

    pub fn due_task(&self, standing: Standing, now: u64) -> Option<Task> {
        if self.must_share(standing, now) {
            Some(Task::Both)
        } else if self.owes_check_in(standing, now) && !self.fetch_goes_first(standing, now) {
            (!self.check_in.is_barred(now)).then_some(Task::CheckIn)
        } else {
            (self.owes_fetch(standing, now) && !self.fetch.is_barred(now)).then_some(Task::FetchTokens)
        }
    }

    /// When the app should next run. On a later day, that is only ever the check-in's moment.
    pub fn next_run(&self, standing: Standing, now: u64) -> u64 {
        let midnight = (now / DAY + 1) * DAY;
        let wish = |tries: &Tries| match tries.barred_until {
            end if end > now => end + random_below(midnight.saturating_sub(end).max(1)),
            _ => now + seconds_until_retry(tries.today(now)),
        };
        let task = if self.owes_check_in(standing, now) && !self.fetch_goes_first(standing, now) {
            Some(wish(&self.check_in))
        } else {
            self.owes_fetch(standing, now).then(|| wish(&self.fetch))
        };
        let retry = (1..TRIES_A_DAY).contains(&self.download.today(now));
        let download = retry.then(|| wish(&self.download).max(self.check_in.barred_until));
        let wishes =
            task.into_iter().chain(download).filter(|time| *time < midnight || standing.is_pending());
        wishes.min().unwrap_or_else(|| next_check_in(now).max(self.check_in.barred_until))
    }

    /// Whether no check-in has been tried today, or only in runs that have been [forgotten](Self::forget_run).
    pub fn awaits_first_check_in(&self, now: u64) -> bool {
        self.check_in.today(now) == 0 || self.last_run.0 != now / DAY
    }

    /// The front may see a check-in now.
    pub fn begin_check_in(&mut self, now: u64) {
        self.check_in.add(now);
        self.put_off_since = None;
    }

    /// Notes it if the check-in could be made, but for a fetch.
    pub fn put_off_check_in(&mut self, standing: Standing, now: u64) {
        if self.owes_check_in(standing, now) {
            self.put_off_since.get_or_insert(now / DAY);
        }
    }

    /// Whether a fetch that the app asks for would follow a run's check-in, or put off one that has waited already.
    pub fn objects_to_a_fetch(&self, now: u64) -> bool {
        let is_overdue = is_long_gap((now / DAY).saturating_sub(self.last_run.0.max(self.done_through)));
        self.has_runs && (self.fetch.is_barred(now) || is_overdue)
            || self.put_off_since.is_some_and(|day| day < now / DAY)
    }

    pub fn may_download(&self, has_checked_in: bool, now: u64) -> bool {
        (has_checked_in || !self.check_in.is_barred(now)) && self.download.today(now) < TRIES_A_DAY
    }

    pub fn make_check_in_due(&mut self, now: u64) {
        let check_in = Tries { day: now / DAY, count: 1, barred_until: 0 };
        *self = Self { check_in, fetch: self.fetch, put_off_since: Some(0), ..Self::new(now, false) };
    }

    /// One that cannot upload still tries once a day, which tells the app why, and reads the ledger.
    pub fn owes_check_in(&self, standing: Standing, now: u64) -> bool {
        let can_upload = !standing.is_opted_out && !standing.stock.is_out;
        let is_untried = self.check_in.today(now) == 0 || self.put_off_since.is_some();
        standing.is_pending() || self.done_through < now / DAY && (can_upload || is_untried)
    }

    fn owes_fetch(&self, standing: Standing, now: u64) -> bool {
        let is_wanted = standing.stock.is_due || self.wants_token_early(standing);
        standing.has_issuer && !standing.is_opted_out && is_wanted && self.fetch.today(now) < TRIES_A_DAY
    }

    fn is_fetch_urgent(&self, standing: Standing, now: u64) -> bool {
        self.owes_fetch(standing, now) && standing.stock.days <= self.low_days(standing)
    }

    fn fetch_goes_first(&self, standing: Standing, now: u64) -> bool {
        let (check_ins, fetches) = (self.check_in.today(now), self.fetch.today(now));
        let has_its_turn = if standing.stock.days == 0 && !standing.is_pending() {
            self.put_off_since.is_none_or(|day| day.abs_diff(now / DAY) < DAYS_WITHOUT_READING)
        } else {
            fetches == 0 && self.put_off_since.is_none() && check_ins >= TRIES_BEFORE_YIELDING
        };
        self.is_fetch_urgent(standing, now) && has_its_turn
    }

    /// An issuer that refuses a daily phone gets one shared run when its tokens become low, and two as they end.
    /// No upload is in two shared runs: bytes that went out beside two fetches would be known as the account's.
    fn must_share(&self, standing: Standing, now: u64) -> bool {
        let since = |day: u64| day.abs_diff(now / DAY);
        let is_free =
            since(self.last_shared) > 0 && !self.check_in.is_barred(now) && !self.fetch.is_barred(now);
        // The last shared run may have lasted past its midnight.
        let is_unshared = |sealed: u64| (self.last_shared + 2..now / DAY).contains(&sealed);
        let can_upload = self.owes_check_in(standing, now)
            && standing.stock.days > 0
            && standing.pending_since.is_none_or(is_unshared);
        let is_its_turn = standing.stock.days <= SPARE_DAYS
            || is_long_gap(self.last_run.1)
            || since(self.last_shared) > self.low_days(standing).into();
        let has_no_spare = since(self.last_spare) > SPARE_DAYS.into();
        has_no_spare
            && is_its_turn
            && is_free
            && can_upload
            && standing.stock.can_grow
            && self.is_fetch_urgent(standing, now)
    }

    /// Whether the next token is wanted before it is due, so that a spare run can fetch it before they are low.
    pub fn wants_token_early(&self, standing: Standing) -> bool {
        standing.stock.can_grow && standing.stock.days <= self.low_days(standing) + SPARE_DAYS
    }

    /// Tokens are also low once they would not last for two more gaps like the last, since any one run may be late or fail.
    fn low_days(&self, Standing { days_per_token, .. }: Standing) -> u32 {
        let two_gaps = (2 * self.last_run.1).min(days_per_token.into()) as u32;
        (days_per_token / 2).clamp(SPARE_DAYS, LOW_DAYS).max(two_gaps)
    }
}

impl Standing {
    fn is_pending(self) -> bool {
        self.pending_since.is_some()
    }
}

impl Tries {
    pub fn today(&self, now: u64) -> u32 {
        if self.day == now / DAY { self.count } else { 0 }
    }

    pub fn add(&mut self, now: u64) {
        (self.day, self.count) = (now / DAY, self.today(now).saturating_add(1));
    }

    /// No more are to be made today.
    pub fn use_up(&mut self, now: u64) {
        (self.day, self.count) = (now / DAY, TRIES_A_DAY);
    }

    /// The other task's server has just seen the phone, or is about to.
    pub fn bar(&mut self, now: u64) {
        self.barred_until = now + LONGEST_BAR - random_below(LONGEST_BAR - LONGEST_RETRY);
    }

    pub fn is_barred(&self, now: u64) -> bool {
        now < self.barred_until
    }
}

/// Whether two gaps of so many `days` are more than an upload covers.
fn is_long_gap(days: u64) -> bool {
    2 * days > LOW_DAYS.into()
}
