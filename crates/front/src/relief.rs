//! When a follower should open a batch in the leader's place. No I/O.
//!
//! Opening is most of a group's work, and any replica can do it. The leader does it for the least, so it gets every
//! batch until it is half busy. Beyond that it is relieved by followers that are less busy than it is. So a group can
//! use all its machines, and a leader on a slow one is left with little but ordering. See `journal/relieving-the-leader.md`.

/// A leader that is no busier than this needs no relief.
const AT_EASE: f32 = 0.5;
/// A leader that is busier than both that and a follower by this much gives that follower all its turns.
const FULL_RELIEF: f32 = 0.25;

/// One follower's part in it.
#[derive(Default)]
pub struct Relief {
    /// The part of a batch that it has been due, and has not had.
    owed: f32,
}

impl Relief {
    /// Whether the follower, whose turn it is, takes this batch. The arguments say how busy each is, from 0 to 1.
    pub fn takes_turn(&mut self, leader: f32, follower: f32) -> bool {
        let due = self.owed + ((leader - follower.max(AT_EASE)) / FULL_RELIEF).clamp(0.0, 1.0);
        self.owed = due.fract();
        due >= 1.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How busy each machine settles, leader first, if opening everything would keep it as busy as `alone` says.
    fn settle(alone: [f32; 3]) -> [f32; 3] {
        let (mut busy, mut sum, mut reliefs) = ([0.0; 3], [0.0; 3], <[Relief; 3]>::default());
        for follower in [1, 2].repeat(500) {
            let opener = if reliefs[follower].takes_turn(busy[0], busy[follower]) { follower } else { 0 };
            busy = busy.map(|busy| 0.9 * busy);
            busy[opener] += 0.1 * alone[opener];
            sum = [0, 1, 2].map(|machine| sum[machine] + busy[machine] / 1000.0);
        }
        sum
    }

    #[test]
    fn a_leader_at_ease_opens_everything() {
        assert_eq!(settle([0.49, 0.1, 0.1])[1..], [0.0; 2]);
    }

    #[test]
    fn no_machine_is_overrun_while_the_group_has_room() {
        for alone in [[2.0, 2.0, 2.0], [5.0, 1.0, 1.0], [1.2, 5.0, 1.2]] {
            let busy = settle(alone);
            assert!(busy.iter().all(|busy| *busy < 0.85), "{alone:?} settled at {busy:?}");
        }
    }
}
