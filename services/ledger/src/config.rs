//! One replica's file: who it is, its secrets, and where it dials the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use configuration::Document;
use platform::Seed;
use protocol::{GroupId, Trust};
use serde::{Deserialize, Serialize};
use tlog::Signer;
use transport::{Callers, Client, Identity, Party, RoleToken};
use witness_client::{LogKey, Seat, StockWitness, Witness};

use crate::Machine;

/// Everything that one ledger replica needs. Addresses are `host:port`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This machine's name: one of `machines`.
    pub machine: String,
    /// Where its copy of the log and its blobs are kept.
    pub folder: PathBuf,
    /// Where it serves the interface of `ledger-client`, and its status.
    pub listen: String,
    /// Where it listens to the other replicas.
    pub listen_peers: String,
    /// A simulation's [`ClockPlan`](platform::ClockPlan). Without one, time is the machine's own.
    // Off by default, since whoever writes the plan sets this clock. Set it only in a test, which can then play days in
    // seconds. That gain was not measured. See journal/fleet.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_plan: Option<PathBuf>,
    /// How long an hour is taken to last, for the pace of its probes. It otherwise follows the clock.
    // Off by default, since a shorter hour shortens slots' grace after an outage. Set it only in a test that moves its clock by
    // hand, and needs that grace to last more than a second. It gains nothing else. See journal/probes.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probe_hour_ms: Option<u64>,
    /// The ledger's own token, for calling aggregators.
    pub token: RoleToken,
    /// Who may call it.
    pub callers: Callers,
    /// The secret of the log's key, `trust.ledger.log`.
    pub log_seed: Seed,
    /// A secret that the replicas share, by which they know each other and encrypt the configuration.
    pub peer_seed: Seed,
    /// The secrets of any trial endorsers. The ledger renews their endorsements for them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trial_endorsers: Vec<Seed>,
    /// Where each witness is dialled, by its name in `trust.ledger`.
    pub witnesses: BTreeMap<String, String>,
    /// In place of those, the witnesses that only cosign. They need `keepers`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stock_witnesses: Vec<StockWitness>,
    /// Where entries are committed before they are signed. If there are none, that is at the witnesses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<Seat>,
    /// Every replica, this one included, and where this one dials its `listen_peers`.
    pub machines: Vec<Machine>,
    /// Where this replica asks for the log's entries if it has lost even the configuration.
    pub groups: Vec<Group>,
    /// For a node's address in the configuration, the one that this machine dials in its place.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    /// The deployment's roots of trust.
    pub trust: Trust,
    /// The configuration that the deployment begins with. It is not read once the log has one.
    pub first_config: Option<Document>,
}

/// A shard, and the nodes that serve it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// Its number.
    pub id: GroupId,
    /// Where each node's `listen_host` is dialled.
    pub addresses: Vec<String>,
}

impl Config {
    /// What it proves at `listen`. The log's key is for callers whose tokens it may no longer know.
    pub fn identity(&self) -> Identity {
        self.callers.identity_with(Some(*self.log_seed.bytes()))
    }

    /// Finds the mistakes that would otherwise show only as a ledger that never gets anywhere.
    pub(crate) fn check(&self) -> Result<()> {
        self.trust.ledger.check()?;
        ensure!(
            self.signer().vkey() == self.trust.ledger.log,
            "`log_seed` is not the secret of the log's key in `trust`; is it from another deployment?"
        );
        let names = BTreeSet::from_iter(self.machines.iter().map(|machine| &machine.name));
        ensure!(
            names.len() == self.machines.len() && names.contains(&self.machine),
            "`machines` must list each of the ledger's machines once, and {} among them",
            self.machine
        );
        let mut seen = BTreeSet::new();
        for Group { id, addresses, .. } in &self.groups {
            ensure!(seen.insert(id), "group {id} is in `groups` twice; remove one");
            ensure!(!addresses.is_empty(), "add the addresses of group {id} to `groups`");
        }
        Ok(())
    }

    /// A machine's place in the order of their names.
    pub(crate) fn rank_of(&self, name: &str) -> usize {
        self.machines.iter().filter(|machine| *machine.name < *name).count()
    }

    pub(crate) fn rank(&self) -> usize {
        self.rank_of(&self.machine)
    }

    pub(crate) fn aggregator_client(&self) -> Client {
        Client::holding(self.token.shown_to(Party::Aggregator)).allowing_for_narrow_lines()
    }

    pub(crate) fn signer(&self) -> Signer {
        Signer::log(self.trust.ledger.log.name(), self.log_seed.bytes())
    }

    pub(crate) fn seats(&self) -> Result<Vec<Seat>> {
        Seat::all(&self.keepers, &self.trust.ledger, &self.witnesses)
    }

    pub(crate) fn witness_clients(&self) -> Result<Vec<Witness>> {
        let policy = &self.trust.ledger;
        let mut clients = Vec::new();
        for key in &policy.witnesses {
            if let Some(stock) = self.stock_witnesses.iter().find(|stock| stock.key == *key) {
                let has_enough_of_ours = self.stock_witnesses.len() + policy.quorum <= policy.witnesses.len();
                ensure!(
                    !self.keepers.is_empty() || has_enough_of_ours,
                    "stock witnesses keep nothing, so add `keepers`"
                );
                clients.push(Witness::stock(stock, policy.log.clone())?);
                continue;
            }
            let address = self.witnesses.get(key.name());
            let address = address.with_context(|| format!("add {}'s address to `witnesses`", key.name()))?;
            let client = Client::to(key.public_key())
                .with_token(LogKey::new(&self.log_seed).token_for(key, self.token.plain_text()));
            clients.push(Witness::new(client, address, key.clone(), policy.log.clone()));
        }
        Ok(clients)
    }
}
