//! One replica's file: who it is, its secrets, and where it dials the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use configuration::{
    Configuration, Document,
    v0_1::{Directory, LedgerFile, Powers},
};
use platform::Seed;
use protocol::{Endorsers, GroupId, PublicKey, Trust, Weight};
use replica::Machine;
use serde::{Deserialize, Serialize};
use tlog::Signer;
use transport::{Callers, Client, Identity, Party, RoleToken};
use witness_client::{Keeper, LogKey, Seat, StockWitness, Witness};

use crate::state::State;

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
    /// Release 0.1's setting, which no longer has any effect.
    pub checkpoint_every_bytes: Option<u64>,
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
    /// Where this replica dials the first groups. The configuration says which groups there are.
    pub groups: Vec<Group>,
    /// For a node's address in the configuration, the one that this machine dials in its place.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    /// The deployment's roots of trust.
    pub trust: Trust,
    /// The configuration that the deployment begins with. It is not read once the log has one.
    pub first_config: Option<Document>,
    /// Release 0.1's setting. It and the four below are read only to make the first version of the configuration.
    pub tokens: Option<bool>,
    /// Release 0.1's.
    pub gateway: Option<PublicKey>,
    /// Release 0.1's.
    pub gateway_replaces: Option<Vec<PublicKey>>,
    /// Release 0.1's.
    pub endorsers: Option<Endorsers>,
    /// Release 0.1's.
    pub powers: Option<Powers>,
}

/// A group of aggregators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// Its number.
    pub id: GroupId,
    /// Its first share of uploads, in a file from release 0.1.
    pub weight: Option<Weight>,
    /// Where each replica's `listen_host` is dialled.
    pub addresses: Vec<String>,
}

impl Config {
    /// What it proves at `listen`. The log's key is for callers whose tokens it may no longer know.
    pub fn identity(&self) -> Identity {
        self.callers.identity_with(Some(*self.log_seed.bytes()), self.token.plain_text())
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

    pub(crate) fn is_majority(&self, machines: usize) -> bool {
        machines > self.machines.len() / 2
    }

    /// Whether release 0.1 wrote this file, and it still has the settings that an import needs.
    pub(crate) fn is_from_0_1(&self) -> bool {
        self.first_config.is_none() && self.endorsers.is_some()
    }

    /// What a log that has no configuration is to begin with.
    pub(crate) fn first_version(&self, state: &State, directory: &Directory) -> Option<Configuration> {
        let logged = &mut state.config.current().clone();
        directory.withdrawals().into_iter().for_each(|withdrawal| logged.withdraw(withdrawal));
        if let Some(document) = self.first_config.clone() {
            return Some(Configuration { document, ..logged.clone() });
        }
        let group = |group: &Group| {
            let (weight, hosts) = (group.weight.unwrap_or_default(), group.addresses.clone());
            (group.id, configuration::Group { weight, hosts, partials: Vec::new() })
        };
        let file = LedgerFile {
            tokens: self.tokens.unwrap_or(false),
            gateway: self.gateway,
            gateway_replaces: self.gateway_replaces.as_deref().unwrap_or_default(),
            groups: self.groups.iter().map(group).collect(),
            endorsers: self.own_endorsers(logged)?,
        };
        Some(directory.import(file, logged, &state.catalog))
    }

    /// Those that release 0.1 would heed by this file, if it names any.
    pub(crate) fn own_endorsers(&self, config: &Configuration) -> Option<Endorsers> {
        Some(self.powers.clone().unwrap_or_default().endorsers(self.endorsers.clone()?, &config.revoked))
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

    pub(crate) fn keeper_clients(&self) -> Result<Vec<Keeper>> {
        let (policy, key) = (&self.trust.ledger, LogKey::new(&self.log_seed));
        let client = |seat: &Seat| {
            Keeper::new(
                seat.client(self.token.plain_text())
                    .with_token(key.token_for(&seat.key, self.token.plain_text())),
                seat,
                policy.log.clone(),
            )
        };
        Ok(self.seats()?.iter().map(client).collect())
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
            let client = Client::to(key.public_key(), self.token.plain_text())
                .with_token(LogKey::new(&self.log_seed).token_for(key, self.token.plain_text()));
            clients.push(Witness::new(client, address, key.clone(), policy.log.clone()));
        }
        Ok(clients)
    }
}
