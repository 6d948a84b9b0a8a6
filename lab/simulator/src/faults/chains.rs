//! Rounds in which nothing is repaired for a long time. The other rounds have at most eight faults, start every stopped
//! server whenever a disk is replaced, and ask for service only once everything has been repaired.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use rand::RngExt;

use super::{Faults, kinds::Fault};
use crate::{
    kernel::{DiskHealth, Random, Stop, kernel},
    pick, pick_ms,
};

const LINKS: usize = 60;

impl Faults<'_> {
    /// Machines leave and return one by one. Only a fixed minority of them ever loses its disk.
    pub(super) fn play_a_long_chain(
        &mut self,
        replicas: &[usize],
        deadline: Duration,
        random: &mut Random,
    ) -> Result<()> {
        let mut away: Vec<usize> = Vec::new();
        for _ in 0..LINKS {
            if kernel().now >= deadline {
                break;
            }
            self.back_up();
            // Whoever has been away longest returns, often just as another leaves.
            let stay_away =
                pick(random, &[0, replicas.len() / 2 - 1, replicas.len() / 2 - 1, replicas.len() / 2]);
            while away.len() > stay_away {
                self.bring_back(away.remove(0))?;
            }
            let target = pick(random, replicas);
            let how = pick(random, &[Stop::Kill, Stop::PowerCut]);
            match random.random_range(0..10) {
                0 => self.isolate(target, random),
                // Its peers take it for ended, and so remove it within seconds while its process runs on.
                1..=2 => {
                    self.isolate(target, random);
                    kernel().rejecting.insert(self.hosts[target].machine);
                }
                3 => self.strike(Fault::Pause, target)?,
                4..=6 => self.stop(&[target], how),
                7 => self.crash_soon(target, random.random_range(0..30), how),
                8 => self.strike(Fault::CutOneWay, target)?,
                _ => self.strike(Fault::SlowDisk, target)?,
            }
            away.retain(|other| *other != target);
            away.push(target);
            if random.random_ratio(1, 4) {
                let victim = self.spare_disk(pick(random, replicas), random);
                self.stop(&[victim], how);
                self.replace_disk(pick(random, &[Fault::EmptyDisk, Fault::OldDisk]), victim, random);
                if !away.contains(&victim) {
                    self.start_server(victim)?;
                }
            }
            sleep(pick_ms(random, &[0, 50, 300, 1500, 4200, 4200]));
        }
        Ok(())
    }

    /// Ends the faults of one server, and starts it.
    pub(super) fn bring_back(&mut self, host: usize) -> Result<()> {
        eprintln!("FAULT {} is back", self.hosts[host].server.name);
        let machine = self.hosts[host].machine;
        kernel().cuts.retain(|(from, to)| ![*from, *to].contains(&machine));
        kernel().rejecting.remove(&machine);
        kernel().resume(machine);
        kernel().machines[machine].slowest_sync = self.usual_sync;
        kernel().machines[machine].crash_countdown = None;
        kernel().machines[machine].starved_for = None;
        kernel().machines[machine].disk_health = DiskHealth::Good;
        self.start_server(host)
    }
}
