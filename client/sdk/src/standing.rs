//! What the [`Timetable`] needs from the phone and its folder.

use std::io;

use phone::{Config, Phone};

use crate::{
    folder::Folder,
    schedule::{DAY, now},
    timetable::{Standing, Timetable},
};

const FILE: &str = "timetable";

impl Standing {
    pub fn of(phone: &Phone<Folder>, config: &Config, has_issuer: bool) -> Self {
        Self {
            is_opted_out: phone.is_opted_out(),
            pending_since: phone.pending_since().map(|time| time / DAY),
            has_issuer,
            stock: phone.token_stock(now()),
            days_per_token: config.trust().days_per_token.days(),
        }
    }
}

impl Timetable {
    /// `None` if it is missing, damaged or unreadable.
    pub fn read(folder: &Folder) -> Option<Self> {
        Self::from_file(&folder.read(FILE).ok()??)
    }

    pub fn write(self, folder: &Folder) -> io::Result<()> {
        folder.replace(FILE, &self.to_file())
    }

    /// Begins one anew, from what the phone's state shows.
    pub fn of(phone: &Phone<Folder>, folder: &Folder) -> Self {
        let last_read = phone.checkpoint().map(|(_, time)| time / DAY);
        let last_seen = phone.last_day().map(|day| day.0.into()).or(last_read);
        let mut timetable = match last_seen.filter(|day| *day < now() / DAY) {
            // In earlier formats, only the daily work wrote the file.
            Some(day) => Self::resumed(day, folder.names(|name| name == FILE).is_ok_and(|it| !it.is_empty())),
            None => Self::new(now(), phone.last_day().is_none()),
        };
        // A pending upload may have been in a shared run.
        timetable.last_shared = phone.pending_since().map_or(0, |time| time / DAY);
        timetable
    }

    /// When to run again, after a run whose check-in `is_done`, or is not. `wait` is as [`until_ledgers_midnight`].
    pub fn next_run_after(&self, is_done: bool, standing: Standing, wait: impl FnOnce() -> u64) -> u64 {
        let must_wait = is_done && !standing.is_opted_out && self.done_through < now() / DAY;
        let wait = if must_wait { wait() } else { 0 };
        self.next_run(standing, now() + wait)
    }
}

/// How long a check-in would be in vain, because the ledger is still in the day of the last upload. Its time may be standing
/// still, and then leap, so this leaves half of the phone's day for more tries.
pub(crate) fn until_ledgers_midnight(phone: &Phone<Folder>) -> u64 {
    let used_until = phone.last_day().map_or(0, |day| day.slots().end.time());
    let wait = phone.checkpoint().map_or(0, |(_, time)| used_until.saturating_sub(time));
    wait.min((DAY - now() % DAY) / 2)
}
