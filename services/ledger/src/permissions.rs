//! What each role may write to the ledger. No I/O. `server.rs` says which routes a role may call at all.
//!
//! The operator may write anything. Every other role may write only what its own work calls for, so that whoever
//! breaks into a front or the issuer cannot offer keys, lose slots, spend budgets or grant roles.

use aws_lc_rs::hmac;
use ledger_client::{Directory, DirectoryCopy, Visibility};
use platform::Seed;
use protocol::{Catalog, Entry, Hash, decode, encode};
use transport::Party;

/// Whether `caller` may append `entry`. Only the ledger's own leader logs keys and offers, and jobs have their own route.
pub(crate) fn may_append(caller: Party, entry: &[u8]) -> bool {
    caller == Party::Operator
        || decode(entry).is_ok_and(|entry| match entry {
            Entry::Build(_) | Entry::Model(_) | Entry::Endorsement(_) => caller == Party::Front,
            Entry::Close(_) | Entry::Release(_) | Entry::Watermark(_) | Entry::Nonce(_) => {
                caller == Party::Aggregator
            }
            Entry::Chip(_) | Entry::Job(_) | Entry::Key(_) | Entry::Offer(_) | Entry::Withdrawal(_) => false,
        })
}

/// Whether `caller` may store a blob on `shelf`. Fronts give back releases too, when the ledger has lost them.
pub(crate) fn may_store(caller: Party, shelf: Visibility) -> bool {
    matches!((caller, shelf), (Party::Operator | Party::Front, _) | (Party::Aggregator, Visibility::Private))
}

/// Whether `caller` may make `changes` to the directory.
pub(crate) fn may_amend(caller: Party, changes: &Directory, catalog: &Catalog) -> bool {
    // Each case picks out what is allowed, so a field that is added to the directory is the operator's alone.
    let allowed = match caller {
        Party::Operator => return true,
        Party::Issuer => Directory {
            issuers: changes.issuers.clone(),
            issuer_seeds: changes.issuer_seeds.clone(),
            issuer_accounts: changes.issuer_accounts.clone(),
            ..Directory::default()
        },
        Party::Front => {
            let jobs = changes.retired.iter().filter(|id| catalog.jobs().contains_key(id));
            Directory { retired: jobs.copied().collect(), ..Directory::default() }
        }
        Party::Ledger | Party::Aggregator | Party::Monitor => return false,
    };
    allowed == *changes
}

/// Makes and checks the tags of [`DirectoryCopy`]s. It comes from the configuration, so it outlives every disk.
pub(crate) struct CopyKey(hmac::Key);

impl CopyKey {
    pub fn new(peer_seed: &Seed) -> Self {
        let key = Hash::of_parts(&[b"tally directory copies v1\n", peer_seed.bytes()]);
        Self(hmac::Key::new(hmac::HMAC_SHA256, &key.0))
    }

    pub fn copy(&self, directory: Directory) -> DirectoryCopy {
        DirectoryCopy { tag: hmac::sign(&self.0, &encode(&directory)).as_ref().to_vec(), directory }
    }

    /// The directory in `copy`, if this ledger made it.
    pub fn check(&self, copy: DirectoryCopy) -> Option<Directory> {
        hmac::verify(&self.0, &encode(&copy.directory), &copy.tag).is_ok().then_some(copy.directory)
    }
}
