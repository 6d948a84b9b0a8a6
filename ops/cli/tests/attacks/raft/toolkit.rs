//! What an operator can do only to a Raft group.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use aggregator_host::HostConfig;
use deployment::{Core, MachineFolder, Role, Service, read_toml};

use crate::toolkit::{
    files::{Files, read},
    *,
};

const BLOCK: usize = 4096;
/// The number and the length in the clear, and two tags.
const RECORD_OVERHEAD: usize = 8 + 2 * 16;

pub fn setup() -> Setup {
    Setup { core: Core::Raft, ..Setup::default() }
}

impl Operator {
    /// Rolls the first group back. Its watermark is hidden, or the witnesses would tell it what it has lost.
    pub fn roll_back_unseen(&self, disks: &[Files]) {
        self.roll_back(disks);
        self.group().hide_watermark();
    }
}

impl Group {
    /// From its next start it uses a new register at the witnesses, so that they cannot tell it what it has lost.
    pub fn hide_watermark(&self) {
        let machine = MachineFolder::at(self.replicas[0].machines.join("ledger-1")).unwrap();
        let ledger: ledger::Config = read_toml(&machine.config(Role::Ledger)).unwrap();
        let key = witness_client::WatermarkKey::generate(&ledger.log_seed);
        self.replicas
            .iter()
            .for_each(|replica| replica.edit_raft_host(|host| host.watermark_key = key.clone()));
    }

    /// Launches it, and waits until all three vote.
    pub fn start_voting(&self) {
        self.launch();
        self.replicas.iter().for_each(|replica| {
            replica.wait_for("three voters", |status| {
                let own: replica::Status = serde_json::from_value(status["replica"].clone()).unwrap();
                let votes = matches!(own.role, replica::Role::Leader | replica::Role::Follower);
                votes && own.voters.len() == 3 && own.waiting_for.is_none() && !status["open_ids"].is_null()
            });
        });
    }

    /// From its next start, it takes a checkpoint after every command.
    pub fn checkpoint_always(&self) {
        self.replicas
            .iter()
            .for_each(|replica| replica.edit_raft_host(|host| host.checkpoint_every_bytes = 1));
    }
}

impl Replica {
    pub fn is_raft(&self) -> bool {
        self.process.node().core == Some(Core::Raft)
    }

    pub fn raft_host(&self) -> HostConfig {
        self.read_host()
    }

    /// It takes effect at its next start.
    pub fn edit_raft_host(&self, edit: impl FnOnce(&mut HostConfig)) {
        self.rewrite_host(edit);
    }

    /// Has a clone listen at its own address, and take `peers` for its group.
    pub fn regroup(&self, peers: &[Self]) {
        self.edit_raft_host(|host| {
            (host.listen_host, host.listen_peers) =
                (self.address(Service::Main), self.address(Service::Peers));
            host.listen_partials = self.address(Service::Partials);
            host.groups
                .insert(host.group, peers.iter().map(|peer| peer.address(Service::Partials)).collect());
            host.machines
                .iter_mut()
                .zip(peers)
                .for_each(|(to, peer)| to.address = peer.address(Service::Peers));
        });
    }

    /// How often it has refused its disk.
    pub fn disks_refused(&self) -> usize {
        self.output().matches("this replica's data cannot be used").count()
    }
}

pub fn is_segment(path: &Path) -> bool {
    path.starts_with("sealed/log") && !path.ends_with("head")
}

pub fn is_part(path: &Path) -> bool {
    path.starts_with("sealed/checkpoint") && !path.file_name().unwrap().to_string_lossy().contains("manifest")
}

/// Where each record of a log segment lies, and its exact length.
pub fn records(segment: &[u8]) -> Vec<(Range<usize>, usize)> {
    let field = |at: usize| Some(u32::from_le_bytes(*segment.get(at..)?.first_chunk()?) as usize);
    let (mut records, mut at) = (Vec::new(), 0);
    while let Some(length) = field(at + 4).filter(|_| field(at) == Some(records.len())) {
        let end = at + (RECORD_OVERHEAD + length).next_multiple_of(BLOCK);
        records.push((at..end, length));
        at = end;
    }
    records
}

/// Waits until a replica's checkpoint is at rest with `count` parts, and returns their names and sizes. The five that say
/// what the enclave's other parts are do not count: its manifest, and its lists of keys, of days, of one key's tables and of the census's cells.
pub fn checkpoint_parts(data: &Path, count: usize) -> BTreeMap<PathBuf, usize> {
    let count = count + 5;
    let written = |path: &Path| fs::metadata(data.join(path)).and_then(|file| file.modified()).ok();
    let mut before = BTreeMap::new();
    find(&format!("a checkpoint of {count} parts"), || {
        let parts = read(data).into_iter().filter(|(path, _)| is_part(path));
        let parts: BTreeMap<_, _> = parts.map(|(path, bytes)| (path, bytes.len())).collect();
        let manifest = written("sealed/checkpoint/manifest".as_ref());
        let whole = parts.len() == count && parts.keys().all(|part| written(part) <= manifest);
        (std::mem::replace(&mut before, parts.clone()) == parts && whole).then_some(parts)
    })
}
