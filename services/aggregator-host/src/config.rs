//! How the host of an aggregator is configured.

use std::{collections::BTreeMap, path::PathBuf};

use platform::Seed;
use protocol::{Endorsement, GroupId};
use replica::Machine;
use serde::{Deserialize, Serialize};
use transport::{Callers, RoleToken};
use witness_client::{Seat, WatermarkKey};

/// Where things are. The enclave is told none of it but its group.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    /// The group that this replica belongs to.
    pub group: GroupId,
    /// This machine's name.
    pub machine: String,
    /// The group's machines, with their `listen_peers` ports.
    pub machines: Vec<Machine>,
    /// Shown to peers, who refuse a chip that too few endorsers vouch for. The ledger logs them too, and gives back newer ones.
    #[serde(default)]
    pub chip_endorsements: Vec<Endorsement>,
    /// For the sealed log and checkpoints.
    pub folder: PathBuf,
    /// Where fronts and the ledger reach it: see [`protocol::service`].
    pub listen_host: String,
    /// Where the group's other replicas reach it.
    pub listen_peers: String,
    /// Where other hosts ask its enclave for keys and partial aggregates.
    pub listen_partials: String,
    /// The ledger's replicas.
    pub ledger: Vec<String>,
    /// The `listen_partials` ports of every group so far, this one included. Later ones are found in the deployment's configuration.
    pub groups: BTreeMap<GroupId, Vec<String>>,
    /// The aggregators' token, for calling the ledger.
    pub token: RoleToken,
    /// The secret by which the hosts of all the deployment's aggregators know each other. It protects no phone's counts.
    pub peer_seed: Seed,
    /// Where each witness is dialled, by its name in the ledger's policy. They keep the group's watermark.
    /// One that is not Tally's own program keeps none, and may have `none` for its address.
    pub witnesses: BTreeMap<String, String>,
    /// If there are any, they keep the watermark in place of the witnesses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<Seat>,
    /// Signs that watermark. It is here and not in `folder`, so that it outlives the disk.
    pub watermark_key: WatermarkKey,
    /// Who may call `listen_host`.
    pub callers: Callers,
    /// How much log is written between checkpoints.
    pub checkpoint_every_bytes: u64,
    /// Version 0.1 wrote this, and it has no effect.
    #[serde(default, skip_serializing)]
    pub outage_after_ms: u64,
    /// Nor has this.
    #[serde(default, skip_serializing)]
    pub standstill_after_ms: u64,
}
