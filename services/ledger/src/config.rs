//! One replica's configuration.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use ledger_client::PowersConfig;
use platform::Seed;
use protocol::{Endorsers, GroupId, PublicKey, Trust, Weight};
use replica::Machine;
use serde::{Deserialize, Serialize};
use tlog::Signer;
use transport::{Callers, Client, Party, RoleToken};
use witness_client::{Keeper, LogKey, Seat, StockWitness, Witness};

/// Everything that one ledger replica needs. Addresses are `host:port`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This machine's name: one of `machines`.
    pub machine: String,
    /// Where its log and checkpoints are kept.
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
    /// How much log it writes between checkpoints of its state.
    pub checkpoint_every_bytes: u64,
    /// Whether an upload counts only with an anonymous token. Then no day is offered without the issuer's key.
    // Off unless it is written, since with no issuer no day would be offered. Turn it on where there is an issuer, as
    // `tally init` does by default. It holds each account to one upload a day. How much skew that prevents was not
    // measured. See journal/spending-tokens.md.
    #[serde(default)]
    pub tokens: bool,
    /// The fronts' key for Oblivious HTTP, which offers are to name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway: Option<PublicKey>,
    /// The keys that came before that one. If the log's newest is not among them, then this file is the older.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateway_replaces: Vec<PublicKey>,
    /// The ledger's own token, for calling aggregators.
    pub token: RoleToken,
    /// Who may call it.
    pub callers: Callers,
    /// The secret of the log's key, `trust.ledger.log`.
    pub log_seed: Seed,
    /// A secret that the replicas share, by which they know each other and seal their files.
    pub peer_seed: Seed,
    /// The secrets of any trial endorsers. The ledger renews their endorsements for them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trial_endorsers: Vec<Seed>,
    /// Where each witness is dialled, by its name in `trust.ledger`.
    pub witnesses: BTreeMap<String, String>,
    /// In place of those, the witnesses that only cosign. They need `keepers`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stock_witnesses: Vec<StockWitness>,
    /// Where entries are left before they are signed. If there are none, that is at the witnesses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keepers: Vec<Seat>,
    /// Every replica, this one included, and where this one dials its `listen_peers`.
    pub machines: Vec<Machine>,
    /// The first groups whose keys are offered to phones. The directory adds to them, weighs and drains them.
    pub groups: Vec<Group>,
    /// The deployment's roots of trust.
    pub trust: Trust,
    /// Whose endorsements a build needs before phones are offered it.
    pub endorsers: Endorsers,
    /// By this the ledger remembers which of them were taken out here.
    pub powers: PowersConfig,
}

/// A group of aggregators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// Its number.
    pub id: GroupId,
    /// Its share of uploads, until the directory gives it another.
    #[serde(default)]
    pub weight: Weight,
    /// Where each replica's `listen_host` is dialled.
    pub addresses: Vec<String>,
}

impl Config {
    /// Finds the mistakes that would otherwise show only as a ledger that never gets anywhere.
    pub(crate) fn check(&self) -> Result<()> {
        self.trust.ledger.check()?;
        ensure!(
            self.signer().vkey() == self.trust.ledger.log,
            "`log_seed` is not the secret of the log's key in `trust`; is it from another deployment?"
        );
        let mut seen = BTreeSet::new();
        for Group { id, addresses, .. } in &self.groups {
            ensure!(seen.insert(id), "group {id} is in `groups` twice; remove one");
            ensure!(!addresses.is_empty(), "add the addresses of group {id} to `groups`");
        }
        Ok(())
    }

    pub(crate) fn aggregator_client(&self) -> Client {
        Client::plain().with_token(self.token.shown_to(Party::Aggregator))
    }

    pub(crate) fn signer(&self) -> Signer {
        Signer::log(self.trust.ledger.log.name(), self.log_seed.bytes())
    }

    pub(crate) fn keeper_clients(&self) -> Result<Vec<Keeper>> {
        let (policy, key) = (&self.trust.ledger, LogKey::new(&self.log_seed));
        let client = |seat: &Seat| {
            Keeper::new(Client::plain().with_token(key.token_for(&seat.key)), seat, policy.log.clone())
        };
        Ok(Seat::all(&self.keepers, policy, &self.witnesses)?.iter().map(client).collect())
    }

    pub(crate) fn witness_clients(&self) -> Result<Vec<Witness>> {
        let policy = &self.trust.ledger;
        let mut clients = Vec::new();
        for key in &policy.witnesses {
            if let Some(stock) = self.stock_witnesses.iter().find(|stock| stock.key == *key) {
                ensure!(!self.keepers.is_empty(), "stock witnesses keep nothing, so add `keepers`");
                clients.push(Witness::stock(stock, policy.log.clone())?);
                continue;
            }
            let address = self.witnesses.get(key.name());
            let address = address.with_context(|| format!("add {}'s address to `witnesses`", key.name()))?;
            let client = Client::plain().with_token(LogKey::new(&self.log_seed).token_for(key));
            clients.push(Witness::new(client, address, key.clone(), policy.log.clone()));
        }
        Ok(clients)
    }
}
