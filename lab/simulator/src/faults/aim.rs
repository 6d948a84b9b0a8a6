//! When a fault strikes, and whom.
//!
//! Seals, counts and releases take milliseconds, so a fault at a random time would seldom land in
//! one. Some faults therefore wait for a line in the log, for a change to a folder, or for a slot to close.

use std::{thread::sleep, time::Duration};

use rand::RngExt;

use super::{Faults, Peers};
use crate::{
    kernel::{Random, wait_for_any_line},
    pick, pick_ms,
};

/// Parts of lines that are logged in the middle of something delicate.
pub(super) const CUES: [&str; 13] = [
    // A segment opens, and so the last is about to be sealed. Or a store is being refilled.
    "names batches/",
    "names batches/",
    // A checkpoint, a draft or a release's numbers are being stored.
    "names files/",
    "names files/",
    "names files/",
    "counted",
    "counted",
    "released",
    "removes batches/",
    "removes files/",
    "names keyring-",
    "started node",
    "this proposer now leads",
];

/// A line that is logged in the middle of a node's start.
pub(super) const CUE_OF_A_START: &str = "started node";

/// Longer than a silent node is waited for.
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
                speaker = self.await_cue(&[cue], pause.max(WAIT_FOR_A_CUE / (1 + 3 * timing)));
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

    /// Waits for about `usual`, or until just after one of `cues`. In that case it usually names the server that is at work.
    pub(super) fn await_the_moment(
        &self,
        cues: &[&'static str],
        usual: Duration,
        random: &mut Random,
    ) -> Option<usize> {
        let (limit, names_it) = (usual.mul_f64(random.random_range(0.0..2.0)), random.random_ratio(2, 3));
        let aftermath = pick_ms(random, &[0, 5, 40]).mul_f64(random.random());
        let at_work = self.await_cue(cues, limit)?;
        sleep(aftermath);
        names_it.then_some(at_work)
    }

    fn await_cue(&self, cues: &[&'static str], limit: Duration) -> Option<usize> {
        let (machine, cue) = wait_for_any_line(cues.to_vec(), limit)?;
        let host = self.hosts.iter().position(|host| host.machine == machine)?;
        eprintln!("CUE from {}: {cue}", self.hosts[host].server.name);
        Some(host)
    }
}
