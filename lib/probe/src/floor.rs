//! From answered probes to the slots that may close.

use std::time::Duration;

use protocol::Slot;

const PROBES_AN_HOUR: u32 = 60;
/// A few may fail, as in an election, without delaying any release.
const NEEDED_AN_HOUR: u32 = 55;
/// About what a probe takes on a busy machine.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);

/// How often a prober probes, and how many answers make a slot's grace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    /// From the start of one probe of a group to the start of the next.
    pub every: Duration,
    needed: usize,
}

/// One prober's answered probes of one group. To lose them, as in a restart, only delays closes.
#[derive(Clone, Default)]
pub struct Answers {
    /// The slot that phones were shown at each, latest first. No floor depends on more than are kept.
    shown: Vec<Slot>,
}

impl Pace {
    /// For an hour that really lasts so long. Only a test's is shorter than an hour. If it is very short it has fewer probes, whose
    /// answers span the whole of it.
    pub fn for_hour_of(length: Duration) -> Self {
        let every = SHORTEST_PAUSE.max(length / PROBES_AN_HOUR);
        // The first answer may be to a probe that waited out an outage, and the second may follow it at once.
        let needed = 2 + length.as_millis().div_ceil(every.as_millis());
        Self { every, needed: (needed as usize).min(NEEDED_AN_HOUR as usize) }
    }
}

impl Answers {
    /// Notes the answer to a probe that was sent after a view of the slot `shown`.
    pub fn note(&mut self, shown: Slot) {
        self.shown.insert(self.shown.partition_point(|other| *other > shown), shown);
        self.shown.truncate(NEEDED_AN_HOUR as usize);
    }

    /// Every slot before this one has been followed by enough answers.
    pub fn floor(&self, pace: Pace) -> Slot {
        self.shown.get(pace.needed - 1).copied().unwrap_or(Slot(0))
    }
}

/// At this witnessed `time`, a group with this `floor` may close every slot before the one returned.
pub fn first_not_due(time: u64, floor: Slot) -> Slot {
    floor.clamp(Slot::first_not_overdue(time), Slot::first_not_due(time))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    /// The slot whose close is watched. Its first minute is minute 0.
    const WATCHED: Slot = Slot(1000);

    /// The minute in which it becomes due. For each minute, `story` gives the witnessed minute, and whether a probe is answered.
    fn due_at(story: impl Fn(u64) -> (u64, bool)) -> u64 {
        let mut answers = Answers::default();
        let is_due = |minute: &u64| {
            let (witnessed, is_answered) = story(*minute);
            let time = WATCHED.time() + 60 * witnessed;
            if is_answered {
                answers.note(Slot::at(time));
            }
            first_not_due(time, answers.floor(Pace::for_hour_of(HOUR))) > WATCHED
        };
        (0..).find(is_due).unwrap()
    }

    #[test]
    fn a_slot_is_due_an_hour_after_its_end_if_all_but_a_few_probes_are_answered() {
        assert_eq!(due_at(|minute| (minute, true)), 120);
        assert_eq!(due_at(|minute| (minute, !(70..76).contains(&minute))), 120);
        assert_eq!(due_at(|minute| (minute, !(70..77).contains(&minute))), 121);
    }

    #[test]
    fn without_service_a_slot_is_due_a_day_after_its_end() {
        assert_eq!(due_at(|minute| (minute, minute < 30)), 25 * 60);
    }

    #[test]
    fn a_slot_gets_all_its_answers_however_an_outage_divides_them() {
        assert_eq!(due_at(|minute| (minute, !(30..390).contains(&minute))), 390 + 54);
        assert_eq!(due_at(|minute| (minute, !(80..440).contains(&minute))), 440 + 34);
    }

    /// As when a front crashes soon after each start.
    #[test]
    fn a_moment_of_service_does_not_hide_an_outage() {
        assert_eq!(due_at(|minute| (minute, minute >= 240 || minute % 17 == 0)), 240 + 43);
    }

    #[test]
    fn one_sick_front_of_two_delays_a_close_by_under_an_hour() {
        assert_eq!(due_at(|minute| (minute, minute % 2 == 0)), 168);
    }

    /// Phones go on sealing for the slot in which time stopped.
    #[test]
    fn answers_during_a_standstill_of_witnessed_time_are_no_grace() {
        assert_eq!(due_at(|minute| (if minute < 210 { minute.min(30) } else { minute }, true)), 210 + 54);
    }

    #[test]
    fn an_old_view_does_not_lower_the_floor() {
        let (mut answers, pace) = (Answers::default(), Pace::for_hour_of(HOUR));
        [9, 3].into_iter().for_each(|shown| (0..55).for_each(|_| answers.note(Slot(shown))));
        assert_eq!(answers.floor(pace), Slot(9));
    }

    #[test]
    fn a_short_hour_has_fewer_probes() {
        let pace = |ms| Pace::for_hour_of(Duration::from_millis(ms));
        let paces = [3_600_000, 20_000, 4000, 0].map(pace).map(|pace| (pace.every.as_millis(), pace.needed));
        assert_eq!(paces, [(60_000, 55), (333, 55), (250, 18), (250, 2)]);
    }

    #[test]
    fn a_short_hour_gives_no_less_grace_after_an_outage_than_a_real_one() {
        let least_minutes = |length: Duration| {
            let (mut answers, pace) = (Answers::default(), Pace::for_hour_of(length));
            let mut pauses_before_each_answer = [0].into_iter().chain(0..);
            let pauses = pauses_before_each_answer.find(|_| {
                answers.note(WATCHED.plus(1));
                answers.floor(pace) > WATCHED
            });
            (60 * pauses.unwrap() * pace.every).as_millis() / length.as_millis()
        };
        assert_eq!(least_minutes(HOUR), 53);
        for ms in (60..30_000).step_by(60) {
            assert!(least_minutes(Duration::from_millis(ms)) >= 53, "an hour of {ms} ms");
        }
    }
}
