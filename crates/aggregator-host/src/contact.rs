//! Whether fronts have been able to commit through this replica without a break. It is measured on the host's
//! clock, which is safe because closing a slot early or late never harms privacy.

use std::time::{Duration, Instant};

/// So much service without a refusal ends a spell of them.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);
/// The most service that one contact shows. The rest of a silence is none, so a front that stalls ends no spell.
const CONTACT_SHOWS: Duration = Duration::from_secs(1);

pub(crate) struct Contact {
    /// A shorter silence, such as an election, is no outage. Fronts speak four times a second.
    outage_after: Duration,
    /// Since when the leader's own proposals have been failing. If they cannot be committed, neither can uploads.
    failing_since: Option<Instant>,
    /// The latest spell in which phones were turned away, although there was a quorum. `None` once it has ended.
    refusals: Option<Spell>,
    last_heard: Instant,
    /// When a front last said that phones cannot reach it.
    heard_shut: Option<Instant>,
    /// When the last outage ended.
    resumed: Option<Instant>,
}

struct Spell {
    first: Instant,
    last: Instant,
    served_since: Duration,
}

impl Contact {
    pub fn new(outage_after: Duration, now: Instant) -> Self {
        Self {
            outage_after,
            failing_since: None,
            refusals: None,
            last_heard: now,
            heard_shut: None,
            resumed: None,
        }
    }

    /// Forgets all that came before `now`.
    pub fn restart(&mut self, now: Instant) {
        *self = Self::new(self.outage_after, now);
    }

    /// Notes that a front could commit at `now`.
    pub fn note(&mut self, now: Instant) {
        if self.is_lost(now) {
            self.resumed = Some(now);
        }
        if let Some(spell) = &mut self.refusals {
            spell.served_since += CONTACT_SHOWS.min(now - self.last_heard.max(spell.last));
        }
        self.refusals.take_if(|spell| spell.served_since > REFUSAL_LASTS);
        self.last_heard = now;
    }

    /// Notes that a front says, at `now`, that phones cannot reach it.
    pub fn note_shut(&mut self, now: Instant) {
        self.heard_shut = Some(now);
    }

    /// Notes that some batch was committed. While a front says that phones are shut out, it may be a stranger's.
    pub fn note_commit(&mut self, now: Instant) {
        if self.heard_shut.is_none_or(|then| now - then > REFUSAL_LASTS) {
            self.note(now);
        }
    }

    /// Notes how a proposal of the leader's own ended. Fronts may be heard although nothing can be committed.
    pub fn note_proposal(&mut self, committed: bool, now: Instant) {
        if committed {
            self.failing_since = None;
        } else if now - *self.failing_since.get_or_insert(now) > self.outage_after {
            self.resumed = Some(now);
        }
    }

    /// Notes that some front's phones can get no receipt at `now`. A long spell of that is an outage, even if other
    /// uploads are committed meanwhile.
    pub fn note_refusal(&mut self, now: Instant) {
        let first = self.refusals.as_ref().map_or(now, |spell| spell.first);
        self.refusals = Some(Spell { first, last: now, served_since: Duration::ZERO });
        if now - first > self.outage_after {
            self.resumed = Some(now);
        }
    }

    pub fn is_lost(&self, now: Instant) -> bool {
        now - self.last_heard > self.outage_after
            || self.refusals.as_ref().is_some_and(|spell| spell.last - spell.first > self.outage_after)
    }

    /// Whether any moment from `then` until `now` was in an outage.
    pub fn was_lost_since(&self, then: Instant, now: Instant) -> bool {
        self.is_lost(now) || self.resumed > Some(then)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_silence_is_an_outage_even_if_it_is_over_before_anyone_asks() {
        let start = Instant::now();
        let (at, mut contact) =
            (|second| start + Duration::from_secs(second), Contact::new(Duration::from_secs(3), start));
        contact.note(at(2));
        assert!(!contact.was_lost_since(at(0), at(4)) && contact.was_lost_since(at(0), at(6)));
        contact.note(at(60));
        assert!(!contact.is_lost(at(60)) && contact.was_lost_since(at(2), at(60)));
        assert!(!contact.was_lost_since(at(61), at(62)));
    }

    #[test]
    fn a_spell_of_refusals_is_ended_by_service_and_not_by_silence() {
        let start = Instant::now();
        let at = |quarter: u64| start + Duration::from_millis(250 * quarter);
        for is_served_between in [false, true] {
            let mut contact = Contact::new(Duration::from_secs(20), start);
            for quarter in 0..100 {
                if !(40..56).contains(&quarter) {
                    contact.note_refusal(at(quarter));
                    contact.note(at(quarter));
                } else if is_served_between || quarter == 55 {
                    // After a stall, a commit may be noticed before a front is heard.
                    contact.note_commit(at(quarter));
                }
            }
            assert_eq!(contact.is_lost(at(99)), !is_served_between);
            (100..110).for_each(|quarter| contact.note(at(quarter)));
            assert!(!contact.is_lost(at(110)));
        }
    }
}
