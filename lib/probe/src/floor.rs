//! From answered probes to the slots that may close.

use std::time::Duration;

use protocol::Slot;

const PROBES_AN_HOUR: u32 = 60;
/// A few may fail, as in an election, without delaying any release.
const NEEDED_AN_HOUR: u32 = 55;
/// So many answers span a whole hour, even if the first was late and the second followed it at once.
const SPAN_AN_HOUR: u32 = PROBES_AN_HOUR + 2;
/// About what a probe takes on a busy machine.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);

/// How often a prober probes, and how many answers make a slot's grace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    /// From the start of one probe of a group to the start of the next.
    pub every: Duration,
    needed: usize,
    span: usize,
}

/// One prober's answered probes of one group. To lose them, as in a restart, only delays closes.
#[derive(Clone, Default)]
pub struct Answers {
    /// The slot that phones were shown at each, latest first. No floor depends on more than are kept.
    shown: Vec<Slot>,
}

impl Pace {
    /// For an hour that really lasts so long. Only a test's is shorter than an hour, and if it is very short it has fewer probes.
    pub fn for_hour_of(length: Duration) -> Self {
        let every = SHORTEST_PAUSE.max(length / PROBES_AN_HOUR);
        let needed = (length * NEEDED_AN_HOUR / PROBES_AN_HOUR).as_millis() / every.as_millis();
        let probes = length.as_millis().div_ceil(every.as_millis()).min(PROBES_AN_HOUR.into()) as u32;
        let span = SPAN_AN_HOUR - PROBES_AN_HOUR + probes;
        Self { every, needed: (needed as usize).clamp(1, NEEDED_AN_HOUR as usize), span: span as usize }
    }
}

impl Answers {
    /// Notes the answer to a probe that was sent after a view of the slot `shown`.
    pub fn note(&mut self, shown: Slot) {
        self.shown.insert(self.shown.partition_point(|other| *other > shown), shown);
        self.shown.truncate(SPAN_AN_HOUR as usize);
    }

    /// Every slot before this one has been followed by a whole hour of answers, or by a next slot that missed only a few.
    pub fn floor(&self, pace: Pace) -> Slot {
        let Some(&an_hour_back) = self.shown.get(pace.span - 1) else { return Slot(0) };
        let is_served = |slot: Slot| self.shown.iter().filter(|shown| **shown == slot).count() >= pace.needed;
        let next = Slot(an_hour_back.0 + 1);
        if is_served(next) { next } else { an_hour_back }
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
        assert_eq!(due_at(|minute| (minute, !(70..75).contains(&minute))), 120);
        assert_eq!(due_at(|minute| (minute, !(70..76).contains(&minute))), 127);
    }

    #[test]
    fn without_service_a_slot_is_due_a_day_after_its_end() {
        assert_eq!(due_at(|minute| (minute, minute < 30)), 25 * 60);
    }

    #[test]
    fn a_slot_gets_all_its_answers_however_an_outage_divides_them() {
        assert_eq!(due_at(|minute| (minute, !(30..390).contains(&minute))), 390 + 61);
        assert_eq!(due_at(|minute| (minute, !(80..440).contains(&minute))), 440 + 41);
    }

    /// As when a front crashes soon after each start.
    #[test]
    fn a_moment_of_service_does_not_hide_an_outage() {
        assert_eq!(due_at(|minute| (minute, minute >= 240 || minute % 17 == 0)), 240 + 50);
    }

    #[test]
    fn one_sick_front_of_two_delays_a_close_by_about_an_hour() {
        assert_eq!(due_at(|minute| (minute, minute % 2 == 0)), 182);
    }

    /// Phones go on sealing for the slot in which time stopped.
    #[test]
    fn answers_during_a_standstill_of_witnessed_time_are_no_grace() {
        assert_eq!(due_at(|minute| (if minute < 210 { minute.min(30) } else { minute }, true)), 210 + 61);
    }

    /// A probe that hung is answered when service returns, and the next may follow it at once.
    #[test]
    fn an_outage_leaves_a_whole_hour_to_retry_in_however_fast_the_clock_runs() {
        for hour in [3_600_000, 20_000, 15_000, 4000, 3100, 1000, 400].map(Duration::from_millis) {
            let (mut answers, pace) = (Answers::default(), Pace::for_hour_of(hour));
            (0..100).for_each(|_| answers.note(WATCHED));
            answers.note(Slot(WATCHED.0 + 7));
            let pauses = (0..100).find(|_| {
                answers.note(Slot(WATCHED.0 + 7));
                answers.floor(pace) > WATCHED
            });
            let grace = pace.every * pauses.unwrap();
            assert!(
                (hour..=hour + pace.every).contains(&(grace + Duration::from_micros(1))),
                "{grace:?} of {hour:?}"
            );
        }
    }

    #[test]
    fn an_old_view_does_not_lower_the_floor() {
        let (mut answers, pace) = (Answers::default(), Pace::for_hour_of(HOUR));
        [9, 3].into_iter().for_each(|shown| (0..62).for_each(|_| answers.note(Slot(shown))));
        assert_eq!(answers.floor(pace), Slot(9));
    }

    #[test]
    fn a_short_hour_has_fewer_probes() {
        let pace = |ms| Pace::for_hour_of(Duration::from_millis(ms));
        let paces = [3_600_000, 20_000, 4000, 0].map(pace).map(|pace| (pace.every.as_millis(), pace.needed));
        assert_eq!(paces, [(60_000, 55), (333, 55), (250, 14), (250, 1)]);
    }
}
