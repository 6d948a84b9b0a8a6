//! A node's own file. The other nodes, and the shards, are in the deployment's logged configuration.

use std::{collections::BTreeMap, path::PathBuf};

use platform::Seed;
use protocol::Endorsement;
use segment::NodeId;
use serde::{Deserialize, Serialize};
use transport::{Callers, RoleToken};
use witness_client::Seat;

/// The usual [`NodeConfig::reserve_bytes`].
pub const RESERVE_BYTES: u64 = 1 << 30;
/// The usual [`NodeConfig::silence_ms`].
pub const SILENCE_MS: u64 = 60_000;

/// Who a node is, its secrets, and where the ledger and the keepers are.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Its number in the configuration, under which segments name it and its store.
    pub id: NodeId,
    /// This machine's name.
    pub machine: String,
    /// Shown to peers, who refuse a chip that too few endorsers vouch for. The ledger logs them too, and gives back newer ones.
    #[serde(default)]
    pub chip_endorsements: Vec<Endorsement>,
    /// For its store, its sealed keys, and its copies of the log and the configuration.
    pub folder: PathBuf,
    /// Where fronts and the ledger reach it (see [`protocol::service`]), and other nodes reach its store.
    pub listen_host: String,
    /// Where other hosts ask its enclaves for keys and partial aggregates.
    pub listen_partials: String,
    /// The ledger's proposers.
    pub ledger: Vec<String>,
    /// For an address in the configuration, the one that this machine dials in its place.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    /// Where each witness is dialled, by its name in the ledger's policy. They are the keepers, unless `keepers` names others.
    #[serde(default)]
    pub witnesses: BTreeMap<String, String>,
    /// If there are any, they hold segments' registers in place of the witnesses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<Seat>,
    /// The aggregators' token, for calling the ledger and other nodes.
    pub token: RoleToken,
    /// Who may call `listen_host`.
    pub callers: Callers,
    /// The secret by which the hosts of all the deployment's aggregators know each other. It protects no phone's counts.
    pub peer_seed: Seed,
    /// Signs ballots and votes. All of a deployment's nodes have the same, and the keepers have its public key.
    pub ballot_seed: Seed,
    /// New batches are refused once they would leave less than this free, so that there is room to count the old ones.
    pub reserve_bytes: u64,
    /// How long another node may be silent before this one does its work. It decides nothing about safety.
    pub silence_ms: u64,
}

impl NodeConfig {
    /// What to dial for an `address` in the configuration.
    pub fn dialled<'a>(&'a self, address: &'a str) -> &'a str {
        self.dial.get(address).map_or(address, String::as_str)
    }
}
