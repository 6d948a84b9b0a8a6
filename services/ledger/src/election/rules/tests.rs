use super::*;

const TICK: Duration = Duration::from_millis(100);

/// Three proposers, and keepers that give the registers to whoever has asked last.
struct World {
    now: Instant,
    proposers: [Election; 3],
    hears: fn(usize, usize) -> bool,
    reaches_keepers: [bool; 3],
    holder: Option<usize>,
    ballot: u64,
}

impl World {
    fn settled() -> Self {
        let now = Instant::now();
        let proposers = [0, 1, 2].map(|rank| Election::new(rank, 3, now));
        let mut world =
            Self { now, proposers, hears: |_, _| true, reaches_keepers: [true; 3], holder: None, ballot: 0 };
        world.run(5);
        world
    }

    /// For how many ticks each was the holder.
    fn run(&mut self, seconds: u32) -> [u32; 3] {
        let mut held = [0; 3];
        for _ in 0..10 * seconds {
            self.now += TICK;
            (0..3).for_each(|rank| self.step(rank));
            self.holder.inspect(|rank| held[*rank] += 1);
        }
        held
    }

    fn step(&mut self, rank: usize) {
        let standing = self.proposers[rank].step(self.now);
        if standing.leader == Some(rank) && self.reaches_keepers[rank] {
            if self.holder != Some(rank) {
                self.ballot += 1;
                self.holder.replace(rank).inspect(|last| self.proposers[*last].resign(0, self.now));
            }
            self.proposers[rank].confirm(self.ballot, self.now);
        }
        for other in (0..3).filter(|other| *other != rank && (self.hears)(*other, rank)) {
            self.proposers[other].hear(rank, standing.clone(), true, self.now);
        }
    }

    fn in_touch(&mut self) -> [bool; 3] {
        self.proposers.each_mut().map(|it| it.step(self.now).is_in_touch)
    }
}

#[test]
fn the_next_in_rank_takes_over_after_a_seconds_silence_and_stays_when_the_first_returns() {
    let mut world = World::settled();
    assert_eq!((world.holder, world.ballot, world.in_touch()), (Some(0), 1, [true; 3]));
    (world.hears, world.reaches_keepers[0]) = (|a, b| a != 0 && b != 0, false);
    assert!(world.run(5)[1] >= 38);
    assert_eq!(world.in_touch(), [false, true, true]);
    world.hears = |_, _| true;
    world.run(1);
    world.reaches_keepers[0] = true;
    world.run(60);
    assert_eq!((world.holder, world.ballot, world.in_touch()), (Some(1), 2, [true; 3]));
}

#[test]
fn one_that_cannot_hear_the_holder_leaves_it_alone_while_a_peer_can() {
    let mut world = World::settled();
    world.hears = |a, b| a + b != 1;
    world.run(60);
    assert_eq!((world.ballot, world.in_touch()), (1, [true, false, true]));
}

#[test]
fn a_rival_that_hears_nobody_leaves_the_registers_to_the_majority_most_of_the_time() {
    let mut world = World::settled();
    world.hears = |a, b| a != 2 && b != 2;
    let held = world.run(100);
    assert!((1..150).contains(&held[2]), "{held:?}");
}

#[test]
fn a_holder_that_fails_in_a_duty_stays_until_another_has_really_taken_over() {
    let mut world = World::settled();
    (world.proposers[0].failures, world.reaches_keepers[1]) = (1, false);
    assert_eq!(world.run(5), [50, 0, 0]);
    world.proposers[1].failures = 1;
    world.run(2);
    assert_eq!((world.holder, world.in_touch()), (Some(2), [true; 3]));
}

#[test]
fn a_fault_that_all_share_passes_the_lead_on_ever_more_slowly() {
    let mut world = World::settled();
    let mut take_overs = || {
        let before = world.ballot;
        for _ in 0..60 {
            (0..3).for_each(|rank| world.proposers[rank].failures = (world.holder == Some(rank)).into());
            world.run(10);
        }
        world.ballot - before
    };
    let (early, late) = (take_overs(), take_overs());
    assert!(early > late && (3..=7).contains(&late), "{early} in ten minutes, and then {late}");
}

#[test]
fn a_proposer_that_stood_aside_in_a_common_outage_replaces_a_leader_that_fails_afterwards() {
    let (now, failing) =
        (Instant::now(), Standing { leader: Some(0), ballot: Some(2), ..Standing::default() });
    let mut election = Election::new(1, 3, now);
    [0, 2].into_iter().for_each(|rank| election.miss(rank));
    assert_eq!(election.step(now).leader, Some(1));
    election.failures = 1;
    election.hear(0, failing, true, now);
    assert_eq!(election.step(now).leader, Some(0));
    election.failures = 0;
    assert_eq!(election.step(now).leader, Some(0), "it stands aside while the outage lasts");
    election.note_progress();
    assert_eq!(election.step(now).leader, Some(1));
}
