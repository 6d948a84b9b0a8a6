//! Which line of a run's register a request takes. No I/O. See `journal/a-token-for-a-new-handset.md`.
//!
//! A blind token cannot be revoked, so a new handset needs a second one for each run that the last can have fetched. An account
//! therefore has one spare line in each run. Whatever the account service says, it never gets more than those two tokens.

use protocol::{Day, RunLength};

use crate::{accounts::Account, calendar::days_open_ahead};

/// A place in the register, which holds one request. Each has the account's name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Line<'a> {
    Own(&'a [u8]),
    Spare(&'a [u8]),
}

impl<'a> Line<'a> {
    /// It does not depend on what the register holds, so a handset always comes back to the line that has its request. In runs
    /// that opened after the replacement, the new handset takes the own line again. An old one that is still let in then has no
    /// line to itself.
    pub fn of(account: &'a Account, run: Day, length: RunLength) -> Self {
        match account.handset_replaced {
            Some(day) if run.0 <= day.0 + days_open_ahead(length) => Self::Spare(&account.name),
            _ => Self::Own(&account.name),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_handset_has_the_spare_line_for_all_that_the_last_can_hold_and_the_own_line_soon_after() {
        for length in [RunLength::ONE_DAY, RunLength::DEFAULT] {
            for day in 21_000..21_032 {
                let account = Account { name: "zoe".into(), handset_replaced: Some(Day(day)) };
                let line = |run| Line::of(&account, run, length);
                // The old handset's clock may be in the next day.
                let mut held = length.runs_offered(Day(day)).chain(length.runs_offered(Day(day + 1)));
                assert!(held.all(|run| line(run) == Line::Spare(b"zoe")));
                assert_eq!(line(length.run_of(Day(day + 2 * length.days() + 2))), Line::Own(b"zoe"));
            }
        }
    }
}
