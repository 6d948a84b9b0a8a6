//! A log with four honest witnesses. The host may append anything, and may show any checkpoint that they ever cosigned.

use bytes::Bytes;
use protocol::{Entry, Hash, LogUpdate, ReleaseEntry, decode, encode};
use tlog::{Checkpoint, Policy, Signer, Tree};

pub const QUORUM: usize = 3;

#[derive(Clone)]
pub struct Ledger {
    pub entries: Vec<Bytes>,
    pub time: u64,
}

/// A checkpoint, and all the entries that it covers.
#[derive(Clone)]
pub struct Cosigned {
    note: String,
    pub ledger: Ledger,
}

impl Ledger {
    pub fn policy() -> Policy {
        Policy { log: log().vkey(), witnesses: witnesses().map(|it| it.vkey()).collect(), quorum: QUORUM }
    }

    pub fn append(&mut self, entry: Entry) -> Hash {
        self.entries.push(encode(&entry).into());
        entry.id()
    }

    pub fn cosigned_by(&self, count: usize) -> Cosigned {
        let tree: Tree = self.entries.iter().map(|entry| Hash::leaf(entry)).collect();
        let head =
            Checkpoint { origin: "log".into(), size: tree.size(), root: tree.root(tree.size()).unwrap() };
        let cosignatures: String = witnesses().take(count).map(|it| it.cosign(&head, self.time)).collect();
        Cosigned { note: log().sign(&head) + &cosignatures, ledger: self.clone() }
    }

    /// The first entry that releases the same range of the same job as `release`.
    pub fn first_for_range_of(&self, release: &ReleaseEntry) -> Option<ReleaseEntry> {
        self.entries.iter().find_map(|entry| match decode(entry) {
            Ok(Entry::Release(it)) if (it.job, it.slots) == (release.job, release.slots) => Some(it),
            _ => None,
        })
    }

    /// A history that never was, in which `release` came first for its range.
    pub fn rewritten_for(&self, release: ReleaseEntry) -> Self {
        let mut forged = self.clone();
        let first = self.first_for_range_of(&release).map(|first| encode(&Entry::Release(first)));
        match forged.entries.iter_mut().find(|entry| Some(&entry[..]) == first.as_deref()) {
            Some(entry) => *entry = encode(&Entry::Release(release)).into(),
            None => _ = forged.append(Entry::Release(release)),
        }
        forged
    }
}

impl Cosigned {
    /// For an enclave that holds the first `known` entries.
    pub fn update_after(&self, known: u64) -> LogUpdate {
        let entries = self.ledger.entries.iter().skip(known as usize).cloned().collect();
        LogUpdate { checkpoint: self.note.clone(), size: self.ledger.entries.len() as u64, entries }
    }
}

fn log() -> Signer {
    Signer::log("log", &[0; 32])
}

fn witnesses() -> impl Iterator<Item = Signer> {
    (1..=4).map(|number| Signer::witness(&format!("witness{number}"), &[number; 32]))
}
