//! Witnesses and keepers choose the words of their errors, and must not fill our disk with them.

use std::time::{Duration, Instant};

/// How many characters of such an error are kept.
pub(crate) const MAX_QUOTED: usize = 300;
/// How long after a stall was logged a change in its words may be. It doubles each time, up to the longest.
const FIRST_QUIET: Duration = Duration::from_secs(5);
const LONGEST_QUIET: Duration = Duration::from_secs(600);

/// What has been logged of one kind of stall. Witnesses choose some of its words, and may change them at every try.
#[derive(Default)]
pub(crate) struct Complaints {
    last: Option<(String, Instant)>,
    quiet: Duration,
}

impl Complaints {
    /// Whether `words` are to be logged at `now`.
    pub fn is_due(&mut self, words: &str, now: Instant) -> bool {
        let is_due = self.last.as_ref().is_none_or(|(last, at)| last != words && now - *at >= self.quiet);
        if is_due {
            self.last = Some((words.to_owned(), now));
            self.quiet = (2 * self.quiet).clamp(FIRST_QUIET, LONGEST_QUIET);
        }
        is_due
    }
}
