//! From a [`Topology`] to folders, and from folders to processes.
//!
//! [`init`] writes a [`Deployment`]:
//!
//! ```text
//! public/          for phones, auditors and witnesses: trust.toml, policy.txt, ca.pem, fronts.txt, issuer.txt,
//!                  relays.txt, witnesses.toml, endorsers.toml, schema.toml
//! admin/           for the operator: topology.toml, the tokens, the keys of the vendor, the TLS authority
//!                  and any trial endorsers
//! machines/NAME/   for that machine alone: its roles' configurations and keys, data/ and logs/
//! log-cache/       the log's entries, as readers of releases have fetched them. It may be deleted
//! ```
//!
//! A machine's folder names nothing outside itself, so it can be copied to its host. There each [`Node`] runs as
//! a [`Process`]. A [`Cluster`] runs them all on this host:
//!
//! ```no_run
//! # use deployment::*;
//! # async fn example(folder: &std::path::Path) -> anyhow::Result<()> {
//! let loopback = Loopback::reserve()?;
//! let topology = Topology::local(Shape::default(), &loopback.address());
//! let deployment = init(&topology, folder, Options { no_noise_jobs: true, ..Options::default() })?;
//! let cluster = Cluster::start(deployment, Binaries::current()?)?;
//! cluster.wait_until_ready(std::time::Duration::from_secs(60)).await?;
//! cluster.process("ledger-1")?.kill();
//! # Ok(())
//! # }
//! ```
//!
//! A [`Survey`] changes one that is running: it adds, drains and upgrades groups, and retires builds and models.

mod authority;
mod bridge;
mod change;
mod chips;
mod cluster;
mod configure;
mod endorsers;
mod extend;
mod files;
mod folder;
mod gateway;
mod giving_up;
mod host;
mod init;
mod issuers;
mod kernel;
mod links;
mod loopback;
mod lost_releases;
mod moves;
mod node;
mod outside_witness;
mod probes;
mod process;
mod public_lists;
mod rebuild;
mod regions;
mod replace;
mod role_tokens;
mod segments_key;
mod status;
mod survey;
mod switch;
mod topology;
mod triples;
mod update;

pub use self::node::{Core, Node, Role, Service};
pub use bridge::require_bridged;
pub use chips::admit_chip;
pub use cluster::Cluster;
pub use files::read_toml;
pub use folder::{Deployment, MachineFolder};
pub use gateway::{add_gateway_key, offer_gateway_key, retire_gateway_keys};
pub use host::NODE_FILE;
pub use init::{Dial, Link, Options, init};
pub use issuers::add_issuer;
pub use kernel::Usage;
pub use loopback::Loopback;
pub use moves::{move_machine, require_known_moves, require_unmoved};
pub use outside_witness::{
    join_as_witness, make_witness_key, plain_text_at_witnesses, stock_witnesses, witness_addresses,
};
pub use process::{Binaries, Process};
pub use replace::replace_machine;
pub use role_tokens::{add_role_tokens, retire_role_tokens, switch_role_tokens};
pub use status::{FrontStatus, NodeStatus, Operator};
pub use survey::{Group, Phase, Survey, lacks_group};
pub use topology::{AggregatorPort, Machine, Placement, Port, Shape, Topology, check_endorsers};
pub use triples::{NO_NUMBER, require_runs_on_nodes};
pub use update::update_machine;
