//! Which front gets the next request.
//!
//! Fronts take turns. A turn is a run of requests, so that they share writes however many fronts there are. A front
//! that answers later than most gets shorter turns: with equal shares, the slowest would be everybody's limit.
//! Nothing here depends on who sent a request.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

/// The requests in a whole turn, and in the turn of a very late front, which must show when it is well again.
const LONGEST_TURN: f64 = 128.0;
const SHORTEST_TURN: f64 = 16.0;
/// When requests are few, a turn ends after this.
const TURN_TIME: Duration = Duration::from_millis(50);
/// A front's turn is halved for each of these by which it answers later than the median front.
const HALVED_BY: Duration = Duration::from_millis(3);
/// No answer counts as later than this, so that one stall is soon forgotten.
const LATEST: Duration = Duration::from_millis(150);
/// How far each turn's answers move a front's usual delay.
const NEWS: f64 = 0.25;

/// Shares out requests among fronts, which are numbered from 0.
pub struct Turns(Mutex<Rota>);

struct Rota {
    fronts: Vec<Delays>,
    current: usize,
    requests_left: u32,
    began: Instant,
}

#[derive(Clone, Default)]
struct Delays {
    usual: Option<Duration>,
    /// Of the answers since its last turn began.
    total: Duration,
    answers: u32,
}

impl Turns {
    /// There must be a front.
    pub fn new(fronts: usize) -> Self {
        let (current, fronts) = (fronts - 1, vec![Delays::default(); fronts]);
        Self(Mutex::new(Rota { fronts, current, requests_left: 0, began: Instant::now() }))
    }

    /// The front for a request that is made `now`.
    pub fn take(&self, now: Instant) -> usize {
        let mut rota = self.0.lock().expect("no holder panics");
        if rota.requests_left == 0 || now.saturating_duration_since(rota.began) >= TURN_TIME {
            rota.begin_next(now);
        }
        rota.requests_left -= 1;
        rota.current
    }

    /// Notes how long `front` took over an upload, or with `None` that it failed any request, however quickly.
    pub fn note(&self, front: usize, took: Option<Duration>) {
        let delays = &mut self.0.lock().expect("no holder panics").fronts[front];
        delays.total += took.map_or(LATEST, |took| took.min(LATEST));
        delays.answers += 1;
    }
}

impl Rota {
    fn begin_next(&mut self, now: Instant) {
        self.current = (self.current + 1) % self.fronts.len();
        let usual = self.fronts[self.current].settle();
        // Not the quickest, which may only be refusing at once inside the encapsulation, and must not gain by that.
        let mut known: Vec<_> = self.fronts.iter().filter_map(|front| front.usual).collect();
        known.sort_unstable();
        let median = known.get(known.len() / 2);
        let later_by =
            usual.zip(median).map_or(Duration::ZERO, |(usual, median)| usual.saturating_sub(*median));
        let requests = LONGEST_TURN / later_by.div_duration_f64(HALVED_BY).exp2();
        (self.requests_left, self.began) = (requests.max(SHORTEST_TURN) as u32, now);
    }
}

impl Delays {
    /// Takes the latest answers into the usual delay, and returns it.
    fn settle(&mut self) -> Option<Duration> {
        if let Some(mean) = self.total.checked_div(self.answers) {
            let usual = self.usual.map_or(mean, |usual| usual.mul_f64(1.0 - NEWS) + mean.mul_f64(NEWS));
            *self = Self { usual: Some(usual), ..Self::default() };
        }
        self.usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The length of each front's turn, once they have long answered in so many milliseconds.
    fn settled(turns: &Turns, delays_ms: [Option<u64>; 3]) -> [usize; 3] {
        let now = Instant::now();
        let send = |_| {
            let front = turns.take(now);
            turns.note(front, delays_ms[front].map(Duration::from_millis));
            front
        };
        let (taken, mut lengths): (Vec<_>, _) = ((0..30_000).map(send).collect(), [0; 3]);
        // The last turn may not be over.
        for turn in taken.chunk_by(PartialEq::eq).rev().skip(1).take(3) {
            lengths[turn[0]] = turn.len().next_multiple_of(2);
        }
        lengths
    }

    #[test]
    fn a_front_that_is_late_or_failing_gets_shorter_turns_until_it_is_well() {
        let turns = Turns::new(3);
        assert_eq!(settled(&turns, [Some(30), Some(30), Some(33)]), [128, 128, 64]);
        assert_eq!(settled(&turns, [Some(30), Some(900), Some(30)]), [128, 16, 128]);
        assert_eq!(settled(&turns, [None, Some(30), Some(30)]), [16, 128, 128]);
        assert_eq!(settled(&turns, [Some(80); 3]), [128; 3]);
    }

    #[test]
    fn a_front_gains_nothing_by_answering_at_once() {
        assert_eq!(settled(&Turns::new(3), [Some(0), Some(30), Some(30)]), [128; 3]);
    }

    #[test]
    fn rare_requests_go_to_each_front_in_turn() {
        let (turns, start) = (Turns::new(3), Instant::now());
        assert_eq!([0, 1, 2, 3].map(|request| turns.take(start + request * TURN_TIME)), [0, 1, 2, 0]);
    }
}
