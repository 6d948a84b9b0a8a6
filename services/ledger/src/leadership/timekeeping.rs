//! Which cosignatures to publish, judged by the times that they state. No I/O.
//!
//! Witnessed time is the median of the published cosignatures, and can never be taken back. So the ledger publishes
//! no time that is far ahead of its own clock, and leaves out a witness that disagrees with the rest if it can.

use std::time::Instant;

use platform::{ClockReading, describe_offset};
use witness_client::Cosignature;

/// How many seconds a unanimous quorum may be ahead of the ledger's clock, besides the tolerance of clocks. The sum is
/// less than an hour, which is the error of a wrong time zone.
const MAX_LEAD: u64 = 15 * 60;

/// One witness's cosignature.
#[derive(Clone)]
pub(crate) struct Answer {
    pub witness: String,
    pub cosignature: Cosignature,
}

/// What the witnesses' times are held against.
#[derive(Clone, Copy)]
pub(crate) struct Reference {
    pub last_witnessed: u64,
    /// Read after the answers came. It bounds a quorum that agrees.
    pub clock: ClockReading,
    /// The latest time that most of the running proposers' clocks have reached. It bounds a quorum that does not.
    pub agreed: u64,
    /// See [`Reckoning`].
    pub reckoned: u64,
    /// The latest time that needs no word from the operator.
    pub credible: u64,
}

/// The time by dead reckoning: one that the witnesses and the ledger agreed on, and what has really passed since. It stands
/// in for a clock that is slow. The time last witnessed would not do, since each lead would then allow a greater one.
pub(crate) struct Reckoning {
    time: f64,
    at: Instant,
}

/// A quorum whose time may be published.
pub(crate) struct Choice {
    /// Its cosignatures, ready to append to the note.
    pub lines: String,
    /// Whether its clocks all agree, and are hardly ahead of ours. If not, a witness that has yet to answer may make a
    /// better quorum.
    pub is_best: bool,
}

/// Why no quorum's time may be published.
#[derive(Debug, thiserror::Error)]
pub(crate) enum WrongClocks {
    #[error("the witnesses' clocks are behind the time last witnessed ({0}): set them right")]
    Behind(String),
    #[error("the witnesses' clocks are ahead of this replica's ({0}): set right whichever is wrong")]
    Ahead(String),
    #[error(
        "the clocks are over a day ahead of the time last witnessed ({0}), which can never be taken back: set them right, \
         or if the deployment was really off for so long, run `tally confirm-date` with today's date"
    )]
    Unconfirmed(String),
}

impl Reference {
    /// The best `quorum` of `answers`, of which there are at least that many.
    pub fn choose(self, mut answers: Vec<Answer>, quorum: usize) -> Result<Choice, WrongClocks> {
        answers.sort_by_key(Answer::time);
        let median = |quorum: &[Answer]| quorum[(quorum.len() - 1) / 2].time();
        let is_unanimous =
            |quorum: &[Answer]| quorum[quorum.len() - 1].time() - quorum[0].time() <= self.clock.tolerance;
        // Two wrong clocks are enough for the median of a divided quorum, so most proposers must bear that out.
        let now = self.clock.time.max(self.reckoned);
        let latest = self.agreed.saturating_add(self.clock.tolerance);
        let latest_if_unanimous = now.saturating_add(MAX_LEAD + self.clock.tolerance);
        let latest_for = |it: &[Answer]| if is_unanimous(it) { latest_if_unanimous } else { latest };

        let allowed =
            answers.windows(quorum).filter(|it| (self.last_witnessed..=latest_for(it)).contains(&median(it)));
        if let Some(best) = allowed.min_by_key(|it| (!is_unanimous(it), median(it).abs_diff(now))) {
            if median(best) > self.credible {
                return Err(WrongClocks::Unconfirmed(describe(best.iter(), self.last_witnessed)));
            }
            let lines = best.iter().map(|answer| &*answer.cosignature.line).collect();
            let is_best = is_unanimous(best) && median(best).saturating_sub(now) <= self.clock.tolerance / 5;
            return Ok(Choice { lines, is_best });
        }
        Err(if answers.windows(quorum).any(|it| median(it) > latest_for(it)) {
            WrongClocks::Ahead(describe(answers.iter().filter(|it| it.time() > latest), self.agreed))
        } else {
            let behind = answers.iter().filter(|it| it.time() < self.last_witnessed);
            WrongClocks::Behind(describe(behind, self.last_witnessed))
        })
    }
}

impl Reckoning {
    /// It was `time` at the instant `now`.
    pub fn from(time: u64, now: Instant) -> Self {
        Self { time: time as f64, at: now }
    }

    /// The time, if `speed` seconds of it have passed for each real one since the last look.
    pub fn at(&mut self, now: Instant, speed: f64) -> u64 {
        *self = Self { time: self.time + (now - self.at).as_secs_f64() * speed, at: now };
        self.time as u64
    }

    /// Notes a time that was just `witnessed`, as far as our `own` clock bears it out. Returns how much of it is borne out.
    pub fn correct(&mut self, witnessed: u64, own: u64) -> u64 {
        self.time = self.time.max(witnessed.min(own) as f64);
        witnessed.min(self.time as u64)
    }
}

impl Answer {
    fn time(&self) -> u64 {
        self.cosignature.time
    }
}

/// Each witness by name, and how far its time is from `time`.
fn describe<'a>(answers: impl Iterator<Item = &'a Answer>, time: u64) -> String {
    let offset = |answer: &Answer| describe_offset(answer.time().wrapping_sub(time).cast_signed());
    let mut each: Vec<_> =
        answers.map(|answer| format!("{} is {}", answer.witness, offset(answer))).collect();
    each.sort();
    each.join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_900_000_000;
    const MONTH: i64 = 30 * 86_400;

    /// The witnesses chosen, by letter, when each clock is wrong by so much and a time was witnessed `age` ago.
    fn choose(witnesses: &[i64], own: i64, age: i64) -> Result<String, String> {
        let at = |error| NOW.saturating_add_signed(error);
        let answer = |(letter, error): (char, &i64)| Answer {
            witness: letter.into(),
            cosignature: Cosignature { line: letter.into(), time: at(*error) },
        };
        let clock = ClockReading { time: at(own), wall: at(own), doubted_jump: 0, tolerance: 300 };
        let reference = Reference {
            last_witnessed: at(-age),
            clock,
            agreed: at(own),
            reckoned: at(-age),
            credible: u64::MAX,
        };
        let choice = reference.choose(('a'..).zip(witnesses).map(answer).collect(), 3);
        choice.map(|choice| choice.lines).map_err(|why| why.to_string())
    }

    #[test]
    fn a_witness_that_disagrees_is_left_out_even_if_our_own_clock_shares_its_error() {
        for error in [MONTH, -MONTH] {
            for own in [0, error, -error] {
                assert_eq!(choose(&[error, 0, 1, 2], own, 300).unwrap(), "bcd");
            }
        }
    }

    #[test]
    fn two_right_witnesses_and_our_own_clock_outvote_two_wrong_ones() {
        assert_eq!(choose(&[0, 0, MONTH, MONTH], 0, 300).unwrap(), "abc");
        assert_eq!(choose(&[-MONTH, -MONTH, 0, 0], 0, 300).unwrap(), "bcd");
        assert_eq!(choose(&[0, 0, 900, 900], 0, 300).unwrap(), "abc");
    }

    #[test]
    fn nothing_is_published_while_most_witnesses_are_wrong() {
        let ahead = choose(&[0, 3600, MONTH, MONTH], 0, 300).unwrap_err();
        assert!(ahead.contains("(b is 60 minutes ahead, c is 30 days ahead, d is 30 days ahead)"), "{ahead}");
        let behind = choose(&[-MONTH, -MONTH, -MONTH, 0], 0, 300).unwrap_err();
        assert!(behind.contains("c is 30 days behind)"), "{behind}");
    }

    #[test]
    fn witnesses_that_gain_a_little_in_every_round_never_get_far_ahead() {
        let (start, clock) =
            (Instant::now(), ClockReading { time: NOW, wall: NOW, doubted_jump: 0, tolerance: 300 });
        for fast in 2..=4 {
            let (mut reckoning, mut last_witnessed) = (Reckoning::from(NOW, start), NOW);
            for lead in (1..90).map(|round| 240 * round) {
                let answer = |n| {
                    let time = NOW + if n < fast { lead } else { 0 };
                    Answer { witness: String::new(), cosignature: Cosignature { line: String::new(), time } }
                };
                let reference = Reference {
                    last_witnessed,
                    clock,
                    agreed: NOW,
                    reckoned: reckoning.at(start, 1.0),
                    credible: u64::MAX,
                };
                if reference.choose((0..3).map(answer).collect(), 3).is_ok() {
                    last_witnessed = NOW + lead;
                    reckoning.correct(last_witnessed, NOW);
                }
            }
            assert!(last_witnessed <= NOW + 20 * 60, "{fast} took it {} s ahead", last_witnessed - NOW);
        }
    }

    #[test]
    fn a_month_may_pass_at_once_only_if_our_own_clock_says_so_too() {
        assert!(choose(&[0; 4], 0, MONTH).is_ok());
        assert!(choose(&[0; 4], -MONTH, MONTH).is_err());
    }
}
