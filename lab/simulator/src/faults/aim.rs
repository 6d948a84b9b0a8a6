//! When a fault strikes, and whom.
//!
//! Elections, changes of membership and releases take milliseconds, so a fault at a random time would seldom land in
//! one. Some faults therefore wait for a line in the log, or for a slot to close.

use std::{thread::sleep, time::Duration};

use rand::RngExt;

use super::{Faults, Peers};
use crate::{kernel::wait_for_line, pick, pick_ms};

/// Parts of lines that are logged in the middle of something delicate.
const CUES: [&str; 7] = [
    "leads its group",
    "the leader on",
    "joining generation",
    "the voters are now",
    "promised a new generation",
    "starts from the log of",
    "released",
];

/// Longer than a silent voter keeps its vote.
const WAIT_FOR_A_CUE: Duration = Duration::from_millis(3500);

impl Faults<'_> {
    /// Waits for the moment of the next fault, and returns its target.
    pub(super) fn aim(&mut self, focus: Peers) -> usize {
        // The same is drawn whatever happens, so that a seed keeps its later faults when the code changes.
        let (cue, timing) = (pick(&mut self.random, &CUES), self.random.random_range(0..8));
        let pause = pick_ms(&mut self.random, &[0, 20, 100, 300, 600, 1000, 3500]);
        let aftermath = pick_ms(&mut self.random, &[1, 10, 50, 250]).mul_f64(self.random.random());
        let (choice, anyone) = (self.random.random_range(0..8), self.random.random::<u32>() as usize);

        let mut speaker = None;
        match (timing, self.system.until_next_close()) {
            (0 | 1, _) => {
                let machine = wait_for_line(cue, pause.max(WAIT_FOR_A_CUE / (1 + 3 * timing)));
                speaker = self.hosts.iter().position(|host| Some(host.machine) == machine);
                sleep(aftermath);
            }
            (2, Some(until_close)) => sleep(until_close + 2 * aftermath),
            _ => sleep(pause),
        }

        let peers = self.among(speaker.map_or(focus, |speaker| self.hosts[speaker].server.peers));
        let leader = || {
            let name = self.system.leader(self.hosts[peers[0]].server.peers)?;
            self.hosts.iter().position(|host| host.server.name == name)
        };
        match choice {
            0 => Some(anyone % self.hosts.len()),
            1..=3 => speaker.or_else(leader),
            _ => None,
        }
        .unwrap_or(peers[anyone % peers.len()])
    }
}
