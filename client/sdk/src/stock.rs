//! Whether a fetch of tokens would make any request, kept where it can be read without the phone's lock.
//!
//! That lock must be taken in a fixed time, with padded writes (P7), which was all the cost of most days' fetches. Nothing here
//! depends on what was recorded. See `journal/a-cheaper-day.md`.

use std::sync::Mutex;

use phone::{Outcome, Phone};

use crate::{
    folder::Folder,
    schedule::{DAY, now},
    store::lock,
};

/// The days on which a fetch has nothing to do, each with what it would say.
#[derive(Default)]
pub(crate) struct Stock(Mutex<Vec<(u64, Outcome)>>);

impl Stock {
    /// Call this under the phone's lock, after anything that may take a token away or make one due.
    pub fn note(&self, phone: &Phone<Folder>) {
        let idle = |time| Some((time / DAY, phone.idle_fetch(time)?));
        *lock(&self.0) = [now(), now() + DAY].into_iter().filter_map(idle).collect();
    }

    pub fn forget(&self) {
        lock(&self.0).clear();
    }

    pub fn idle_fetch(&self) -> Option<Outcome> {
        lock(&self.0).iter().find(|(day, _)| *day == now() / DAY).map(|(_, outcome)| *outcome)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use phone::Step;

    use super::*;
    use crate::{
        Tally,
        test_app::{Servers, is_fetch, open},
        timetable::Timetable,
        world::World,
    };

    fn daily_fetch(tally: &Tally, servers: &Arc<Servers>) -> String {
        tally.folder.save_timetable(Timetable::new(now())).unwrap();
        tally.do_daily_work(Some(servers.clone()), false, 20, None, None).tokens.unwrap().code
    }

    #[test]
    fn a_fetch_writes_no_state_unless_it_needs_a_token() {
        let (parent, tally, servers) = open(World::new([]).with_tokens());
        let written = || parent.path().join("tally/state").metadata().unwrap().modified().unwrap();
        let fetches = || servers.0.lock().unwrap().requests.drain(..).filter(|it| is_fetch(&it.path)).count();
        for _ in 0..2 {
            assert!(daily_fetch(&tally, &servers) == "stocked" && fetches() > 0);
            let before = written();
            assert!(daily_fetch(&tally, &servers) == "stocked" && fetches() == 0);
            assert_eq!(written(), before);

            tally.opt_out().unwrap();
            assert_eq!(daily_fetch(&tally, &servers), "opted-out");
            tally.opt_in().unwrap();
        }
    }

    #[test]
    fn a_fetch_is_idle_exactly_if_it_would_make_no_request() {
        let mut world = World::new([]).with_tokens();
        let (mut phone, mut idle) = (world.phone(), 0);
        for turn in 0..60 {
            let foreseen = phone.idle_fetch(world.time);
            let step = phone.fetch_tokens(world.time).unwrap();
            assert_eq!(foreseen, if let Step::Done(outcome) = step { Some(outcome) } else { None });
            idle += usize::from(foreseen.is_some());
            world.fetch_tokens_via(&mut phone, |_, response| response.filter(|_| turn % 5 != 3)).ok();
            world.check_in(&mut phone).ok();
            world.pass(if turn == 30 { 24 * 9 } else { 8 });
        }
        assert!((10..50).contains(&idle), "{idle}");
    }
}
