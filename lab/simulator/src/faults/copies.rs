//! Rounds in which copies of nodes run beside them, as after a trial of a restore, or a virtual machine's botched move.

use std::{path::Path, thread::sleep, time::Duration};

use anyhow::Result;
use rand::RngExt;

use super::{Faults, Server};
use crate::{
    kernel::{MachineId, Random, Stop, kernel},
    pick, pick_ms,
};

const UNTIL_COPIES_LISTEN: Duration = Duration::from_millis(50);
const HANDS_OVER_WITHIN: Duration = Duration::from_secs(5);

impl Faults<'_> {
    /// Some servers reach one node, and some its twin. That is one bad disk, whichever of the two is kept, so nothing may be lost.
    pub(super) fn run_a_twin(&mut self, node: usize, random: &mut Random) -> Result<()> {
        self.back_up();
        sleep(pick_ms(random, &[0, 300, 2000]));
        let twin = self.start_a_copy(node);
        let mut misled = self.everyone();
        misled.retain(|host| *host != node && random.random());
        self.mislead(&misled);
        sleep(pick_ms(random, &[500, 2000, 5000]));
        kernel().remove_copies();
        self.stop(&[node], Stop::Kill);
        if random.random() {
            let server = &self.hosts[node].server;
            let data = Path::new(&folder_of(twin)).join(server.data.strip_prefix(&server.folder)?);
            self.hosts[node].backups.push(kernel().back_up(&data));
            self.restore_backup(node, self.hosts[node].backups.len() - 1, "gets its twin's disk");
        }
        Ok(())
    }

    /// One front sends its uploads to a copy of the whole triple, which is then thrown away. If it had the time to hand them over,
    /// nothing may be lost. Otherwise they may be reported lost, but no release may be short.
    pub(super) fn run_a_copy_of(&mut self, nodes: &[usize], random: &mut Random) {
        self.back_up();
        sleep(pick_ms(random, &[0, 300, 2000]));
        nodes.iter().for_each(|node| _ = self.start_a_copy(*node));
        let lasts = pick(
            random,
            &[Duration::from_millis(100), Duration::from_secs(1), HANDS_OVER_WITHIN, HANDS_OVER_WITHIN],
        );
        if lasts < HANDS_OVER_WITHIN {
            self.note_a_lost_majority(nodes);
        }
        let mut fronts = self.everyone();
        fronts.retain(|host| self.hosts[*host].server.name.starts_with("front"));
        self.mislead(&[pick(random, &fronts)]);
        sleep(lasts);
        kernel().remove_copies();
    }

    /// From its last backup.
    fn start_a_copy(&mut self, node: usize) -> MachineId {
        self.record("restore-old-disk", &[node], "has a copy running beside it");
        let host = &self.hosts[node];
        let (Server { name, folder, data, main, .. }, mut kernel) = (host.server.clone(), kernel());
        let machine = kernel.add_machine(&format!("copy of {name}"));
        let (its_folder, files) = (folder_of(machine), kernel.back_up(&folder));
        let data =
            Path::new(&its_folder).join(data.strip_prefix(&folder).expect("its data is in its folder"));
        kernel.restore(machine, its_folder.as_ref(), &files);
        kernel.restore(machine, &data, host.backups.last().expect("it was backed up"));
        kernel.make_a_copy(machine);
        kernel.start(machine, move || main(its_folder.as_ref()));
        machine
    }

    fn mislead(&mut self, hosts: &[usize]) {
        sleep(UNTIL_COPIES_LISTEN);
        self.record("partition", hosts, "reach the copies");
        hosts.iter().for_each(|host| kernel().send_to_copies(self.hosts[*host].machine));
    }
}

fn folder_of(copy: MachineId) -> String {
    format!("/copy-{copy}")
}
