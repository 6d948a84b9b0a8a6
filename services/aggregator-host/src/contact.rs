//! Whether fronts have been able to commit through this replica. It is measured on the host's clock, which is safe because
//! closing a slot early or late never harms privacy.
//!
//! It is a leaky bucket. Each moment without service adds to a *deficit*, whatever its cause, and each moment of service takes as
//! much away. An outage is a deficit that overflows. So breaks that are each too short for an outage still add up to one.

use std::time::{Duration, Instant};

/// How long a contact, or a refusal, speaks for. Fronts speak four times a second.
const CONTACT_SHOWS: Duration = Duration::from_secs(1);
/// How long a front's word that phones cannot reach it holds.
const SHUT_LASTS: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Contact {
    /// The most deficit that there can be. A shorter break, such as an election, is no outage by itself.
    outage_after: Duration,
    deficit: Duration,
    phase: Phase,
    /// The moment up to which `deficit` and `phase` have been worked out.
    counted_to: Instant,
    /// Since when the leader's own proposals have been failing, and the deficit then. If they cannot be committed, neither can uploads.
    failing_since: Option<(Instant, Duration)>,
    last_heard: Instant,
    /// When phones were last turned away, although there was a quorum.
    last_refusal: Option<Instant>,
    /// When a front last said that phones cannot reach it.
    heard_shut: Option<Instant>,
    /// The last moment that was in an outage.
    lost_until: Option<Instant>,
    /// The group's state has been told of every outage until then. Only a leader moves it, since a follower cannot tell
    /// whether its leader saw what it saw.
    recorded_to: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Sound,
    /// In an outage, which the first service ends.
    Out,
    /// That outage has ended, but some of its deficit is left.
    Recovering,
    /// The deficit overflowed again meanwhile. This outage lasts until none is left, since each resumption costs an entry in the ledger.
    Relapsed,
}

impl Contact {
    pub fn new(outage_after: Duration, now: Instant) -> Self {
        Self {
            outage_after,
            deficit: Duration::ZERO,
            phase: Phase::Sound,
            counted_to: now,
            failing_since: None,
            last_heard: now,
            last_refusal: None,
            heard_shut: None,
            lost_until: None,
            recorded_to: now,
        }
    }

    /// Forgets all that came before `now`.
    pub fn restart(&mut self, now: Instant) {
        *self = Self::new(self.outage_after, now);
    }

    /// Takes on the `deficit` that an earlier leader recorded, which this replica may not have been there to see.
    pub fn inherit(&mut self, deficit: Duration, now: Instant) {
        self.count_to(now);
        self.deficit = self.deficit.max(deficit.min(self.outage_after));
    }

    /// Notes that a front could commit at `now`.
    pub fn note(&mut self, now: Instant) {
        self.count_to(now);
        self.last_heard = self.counted_to;
    }

    /// Notes that a front says, at `now`, that phones cannot reach it.
    pub fn note_shut(&mut self, now: Instant) {
        self.heard_shut = Some(now);
    }

    /// Notes that some batch was committed. While a front says that phones are shut out, it may be a stranger's.
    pub fn note_commit(&mut self, now: Instant) {
        if self.heard_shut.is_none_or(|then| now - then > SHUT_LASTS) {
            self.note(now);
        }
    }

    /// Notes how a proposal of the leader's own ended. Fronts may be heard although nothing can be committed.
    pub fn note_proposal(&mut self, committed: bool, now: Instant) {
        self.count_to(now);
        if committed {
            self.failing_since = None;
        } else {
            let (since, deficit) = *self.failing_since.get_or_insert((now, self.deficit));
            self.lack((deficit + (now - since)).saturating_sub(self.deficit), now);
        }
    }

    /// Notes that some front's phones can get no receipt at `now`. That is no service, even if other uploads are committed meanwhile.
    pub fn note_refusal(&mut self, now: Instant) {
        self.count_to(now);
        self.last_refusal = Some(self.counted_to);
    }

    pub fn deficit(&self, now: Instant) -> Duration {
        self.at(now).deficit
    }

    pub fn is_lost(&self, now: Instant) -> bool {
        let is_recent = |then: Instant| now - then < CONTACT_SHOWS;
        match self.at(now).phase {
            Phase::Sound | Phase::Recovering => false,
            Phase::Out => !is_recent(self.last_heard) || self.last_refusal.is_some_and(is_recent),
            Phase::Relapsed => true,
        }
    }

    /// Whether there has been an outage that the group's state may not know of, however long ago.
    pub fn has_outage_to_record(&self, now: Instant) -> bool {
        self.was_lost_since(self.recorded_to, now)
    }

    /// Notes that the group's state has been told of all that was known at `then`.
    pub fn note_recorded(&mut self, then: Instant) {
        self.recorded_to = then;
    }

    /// Whether any moment from `then` until `now` was in an outage.
    fn was_lost_since(&self, then: Instant, now: Instant) -> bool {
        self.is_lost(now) || self.at(now).lost_until > Some(then)
    }

    fn at(&self, now: Instant) -> Self {
        let mut later = self.clone();
        later.count_to(now);
        later
    }

    /// Nothing has been heard since `counted_to`. So first the last refusal runs out, then the last contact, and the rest is silence.
    fn count_to(&mut self, now: Instant) {
        let (from, now) = (self.counted_to, now.max(self.counted_to));
        let refused_to = self.last_refusal.map_or(from, |then| (then + CONTACT_SHOWS).clamp(from, now));
        let served_to = (self.last_heard + CONTACT_SHOWS).clamp(refused_to, now);
        self.lack(refused_to - from, refused_to);
        self.serve(served_to - refused_to, refused_to);
        let is_long_silence = now - self.last_heard > self.outage_after;
        self.lack(if is_long_silence { Duration::MAX } else { now - served_to }, now);
        self.counted_to = now;
    }

    fn lack(&mut self, time: Duration, until: Instant) {
        self.deficit = self.deficit.saturating_add(time);
        if self.deficit > self.outage_after {
            self.deficit = self.outage_after;
            self.lost_until = self.lost_until.max(Some(until));
            self.phase = match self.phase {
                Phase::Sound | Phase::Out => Phase::Out,
                Phase::Recovering | Phase::Relapsed => Phase::Relapsed,
            };
        }
    }

    fn serve(&mut self, time: Duration, from: Instant) {
        if time.is_zero() {
            return;
        }
        if self.phase == Phase::Relapsed {
            self.lost_until = self.lost_until.max(Some(from + time.min(self.deficit)));
        }
        self.deficit = self.deficit.saturating_sub(time);
        self.phase = match self.phase {
            _ if self.deficit.is_zero() => Phase::Sound,
            Phase::Out => Phase::Recovering,
            phase => phase,
        };
    }
}

/// Notices when witnessed time stands still. Phones then go on sealing for one slot, which for them has not ended. So when the
/// time leaps, that slot has had none of its grace.
pub(crate) struct Standstill {
    after: Duration,
    /// The witnessed time that this replica holds, and when it first saw that.
    latest: Option<(u64, Instant)>,
}

impl Standstill {
    pub fn new(after: Duration) -> Self {
        Self { after, latest: None }
    }

    /// Notes the witnessed `time` at `now`. Returns whether it stands still.
    pub fn note(&mut self, time: u64, now: Instant) -> bool {
        self.latest.take_if(|(latest, _)| *latest != time);
        now - self.latest.get_or_insert((time, now)).1 > self.after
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

    /// What a replica hears of the fronts, four times a second.
    #[derive(Clone, Copy, PartialEq)]
    enum Heard {
        Service,
        Refusals,
        Nothing,
    }

    /// Whether a leader sees an outage at each of its looks during these `stretches`, each of so many seconds, if a minute is one.
    fn looks(stretches: &[(Heard, u32)]) -> Vec<bool> {
        let mut now = Instant::now();
        let (mut contact, mut looks) = (Contact::new(Duration::from_secs(60), now), Vec::new());
        for &(heard, seconds) in stretches {
            for _ in 0..4 * seconds {
                let last_look = now;
                now += Duration::from_millis(250);
                if heard == Heard::Refusals {
                    contact.note_refusal(now);
                }
                if heard != Heard::Nothing {
                    contact.note(now);
                }
                looks.push(contact.was_lost_since(last_look, now));
            }
        }
        looks
    }

    fn is_an_outage(stretches: &[(Heard, u32)]) -> bool {
        looks(stretches).contains(&true)
    }

    #[test]
    fn silences_and_refusals_add_up_to_an_outage() {
        assert!(is_an_outage(&[(Heard::Nothing, 40), (Heard::Refusals, 40)]));
        assert!(is_an_outage(&[(Heard::Refusals, 40), (Heard::Nothing, 40)]));
    }

    /// As when the only front that names an unknown offer stalls, beside a healthy one.
    #[test]
    fn a_moment_of_service_does_not_hide_an_outage() {
        for lack in [Heard::Refusals, Heard::Nothing] {
            assert!(is_an_outage(&[(lack, 50), (Heard::Service, 4), (lack, 50)]));
        }
    }

    #[test]
    fn short_breaks_with_as_much_service_between_them_are_no_outage() {
        for lack in [Heard::Refusals, Heard::Nothing] {
            assert!(!is_an_outage(&[(lack, 50), (Heard::Service, 55)].repeat(100)));
        }
    }

    /// As when a front crashes soon after each start.
    #[test]
    fn outages_with_little_service_between_them_are_one_until_service_has_made_up_for_them() {
        for lack in [Heard::Refusals, Heard::Nothing] {
            let mut stretches = [(lack, 65), (Heard::Service, 4)].repeat(50);
            let counted = looks(&stretches).iter().filter(|is_lost| !**is_lost).count() / 4;
            assert!(counted < 75, "{counted} s were taken for service");
            stretches.push((Heard::Service, 60));
            assert_eq!(looks(&stretches).last(), Some(&false));
        }
    }

    /// Time stands still for three hours, and the replica restarts every nine minutes.
    #[test]
    #[should_panic(expected = "the restarts hid the standstill")]
    fn known_issue_v6j_a_standstill_is_seen_although_the_replica_keeps_restarting() {
        let (start, minutes) = (Instant::now(), |count: u64| Duration::from_secs(60 * count));
        let is_seen_in = |life: u64| {
            let mut standstill = Standstill::new(minutes(10));
            (0..=9).any(|minute| standstill.note(7, start + minutes(9 * life + minute)))
        };
        assert!((0..20).any(is_seen_in), "the restarts hid the standstill");
    }
}
