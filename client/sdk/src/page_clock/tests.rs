//! A phone in a page whose time is made up.

use std::sync::Arc;

use phone::{Clock, MemoryStorage, Phone};

use super::*;
use crate::world::{World, job, warning};

const MS: Duration = Duration::from_millis(1);
const HOUR: Duration = Duration::from_hours(1);

/// Its time moves on by `gap` before each reading, which is given the reading's number.
struct MadeUp<F> {
    gap: F,
    tick: Duration,
    state: Mutex<(u32, Duration)>,
}

impl<F: Fn(u32) -> Duration + Send + Sync> Page for MadeUp<F> {
    fn now(&self) -> Duration {
        let (readings, time) = &mut *self.state.lock().unwrap();
        *readings += 1;
        *time += (self.gap)(*readings);
        *time - Duration::from_nanos((time.as_nanos() % self.tick.as_nanos()) as u64)
    }

    fn wall_time(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep(&self, time: Duration) {
        self.state.lock().unwrap().1 += time;
    }
}

fn clock(tick: Duration, gap: impl Fn(u32) -> Duration + Send + Sync + 'static) -> Arc<dyn Clock> {
    Arc::new(PageClock::new(MadeUp { gap, tick, state: Mutex::default() }))
}

/// Whether a phone with 999 different warnings, of which `job` counts some, sends any.
fn sends_its_warnings(clock: Arc<dyn Clock>) -> bool {
    let mut world = World::new([job("a")]);
    let mut phone = Phone::open(world.config().with_clock(clock), MemoryStorage::default()).unwrap();
    phone.record_all((1..1000).map(warning).collect()).unwrap();
    phone.check_in_with(world.time, |it| world.serve(it)).unwrap();
    !world.read(world.posts().last().unwrap())[0].is_empty()
}

#[test]
fn a_stall_counts_for_one_gap_however_coarse_the_clock() {
    for tick in [MS / 10, MS, 100 * MS] {
        let clock = clock(tick, |reading| if reading == 30_000 { HOUR } else { MS / 100 });
        clock.spin_until(1000 * MS);
        assert!((clock.now() - HOUR).abs_diff(1000 * MS) <= tick + MS, "{tick:?}");
    }
}

#[test]
fn a_tab_that_is_frozen_while_it_counts_loses_no_rows() {
    assert!(sends_its_warnings(clock(MS / 10, |reading| if reading % 100 == 0 { HOUR } else { MS / 100 })));
}

/// Each rehearsal takes one gap, so the phone seems to be of ordinary speed.
#[test]
fn p7_counting_that_would_overrun_is_cut_off() {
    assert!(!sends_its_warnings(clock(MS / 10, |_| MS)));
}

#[test]
fn p7_a_stall_holds_up_a_tab_with_no_rows_as_long_as_one_with_many() {
    for stall in (0..400).step_by(10) {
        let [idle, busy] = [0, 2000].map(|rows| {
            let clock = clock(MS / 10, move |reading| if reading == 50 { stall * MS } else { MS / 10 });
            let config = World::new([]).config().with_clock(clock.clone());
            config.in_fixed_time(400 * MS, |_| (0..rows).for_each(|_| _ = clock.now()));
            clock.now()
        });
        assert!(idle.abs_diff(busy) < MS, "a stall of {stall} ms: {idle:?} and {busy:?}");
    }
}
