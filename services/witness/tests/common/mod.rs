//! The keys and trees that the tests share.

use merkle_tree::Tree;
use tlog::{Checkpoint, Ed25519, Hash, Policy, Signed, Signer};

pub const ORIGIN: &str = "example.com/log";
pub const LOG_SEED: [u8; 32] = [100; 32];

pub fn log() -> Signer {
    Signer::log(ORIGIN, &LOG_SEED)
}

pub fn signer(index: usize) -> Signer {
    Signer::witness(&format!("w{index}"), &[index as u8; 32])
}

pub fn policy() -> Policy {
    Policy { log: log().vkey(), witnesses: (0..4).map(|index| signer(index).vkey()).collect(), quorum: 3 }
}

/// One history of the log. The operator holds the log's key, so he can sign any of them.
#[derive(Clone)]
pub struct Branch(Tree);

impl Branch {
    pub fn main() -> Self {
        Self::fork_after(u64::MAX)
    }

    /// Shares its first `common` entries with the main branch, and no others.
    pub fn fork_after(common: u64) -> Self {
        let entry = |index| if index < common { format!("{index}") } else { format!("{index} of {common}") };
        Self((0..1_000).map(|index| Hash::leaf(entry(index).as_bytes())).collect())
    }

    pub fn at(&self, size: u64) -> Signed {
        let checkpoint = Checkpoint { origin: ORIGIN.into(), size, root: self.0.root(size).unwrap() };
        Signed::verify(&log().sign(&checkpoint), &log().vkey(), &Ed25519).unwrap()
    }

    pub fn proof(&self, old: u64, size: u64) -> Vec<Hash> {
        self.0.consistency(old, size).unwrap()
    }
}
