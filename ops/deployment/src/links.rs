//! What each node proves in TLS, and how the operator knows that.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use issuer::KeeperCredential;
use platform::{Seed, replace_file};
use protocol::{Day, Hash};
use serde::Deserialize;
use tlog::{Policy, VerifierKey};
use transport::{Callers, Identity, PlainText, ServerKey};
use witness_client::{LogKey, Seat};

use crate::{Deployment, Node, Role, Topology, files::edit, read_toml};

/// The public keys of the keepers that run alone, and of the relays.
pub(crate) const SERVER_KEYS: &str = "admin/server-keys.toml";

/// The part of a role's file that makes its identity.
#[derive(Deserialize)]
struct Tokens {
    callers: Callers,
}

impl Deployment {
    /// The key of a node that is [sent no token](Role::is_outside). In a folder from a release without TLS, only witnesses
    /// have one until tokens are rotated. A relay whose folder had been handed to another party by then never gets one.
    pub fn server_key(&self, node: &Node) -> Result<Option<ServerKey>> {
        let key = if node.role == Role::Witness {
            let policy = self.trust()?.ledger;
            policy.witnesses.iter().find(|key| key.name() == node.machine).map(|key| key.public_key().into())
        } else {
            self.server_keys()?.get(&place(node)).map(|key| (&key.0).into())
        };
        ensure!(
            key.is_some() || node.role == Role::Relay || self.operator_token()?.plain_text().is_tolerated(),
            "{SERVER_KEYS} lacks the key of {}",
            node.name
        );
        Ok(key)
    }

    /// The operator's copy of the first replica's.
    pub(crate) fn ledgers_file(&self) -> Result<ledger::Config> {
        let replica = self.topology()?.nodes().into_iter().find(|node| node.role == Role::Ledger);
        read_toml(&self.machine(&replica.context("there is no ledger")?.machine).config(Role::Ledger))
    }

    /// Tells our programs from the one stock witness that the topology of a deployment from release 0.1 may name.
    pub(crate) fn runs_tally(&self) -> Result<impl Fn(&Node) -> bool + use<>> {
        let stock = self.ledgers_file()?.stock_witnesses;
        Ok(move |node: &Node| {
            node.role != Role::Witness || stock.iter().all(|it| it.key.name() != node.machine)
        })
    }

    /// Lists the keys that a folder from a release without TLS lacks, and first gives each relay one.
    pub(crate) fn list_server_keys(&self, topology: &Topology) -> Result<()> {
        let mut keys = self.server_keys()?;
        let unlisted =
            Vec::from_iter(topology.own_nodes().into_iter().filter(|it| !keys.contains_key(&place(it))));
        for node in &unlisted {
            let path = self.machine(&node.machine).config(node.role);
            match node.role {
                Role::Keeper => {
                    keys.extend([server_key_entry(node, &read_toml::<keeper::Config>(&path)?.seed)])
                }
                Role::Relay if path.try_exists()? => edit(&path, |mut config: relay::Config| {
                    keys.extend([server_key_entry(
                        node,
                        config.status_seed.get_or_insert_with(Seed::generate),
                    )]);
                    Ok(config)
                })?,
                _ => {}
            }
        }
        replace_file(self.path.join(SERVER_KEYS), toml::to_string_pretty(&keys)?.as_bytes())
    }

    /// Has the issuer call its keepers over TLS alone, with tokens that have never travelled without.
    pub(crate) fn give_keeper_credentials(&self, topology: &Topology, ledger: &ledger::Config) -> Result<()> {
        topology.nodes().iter().filter(|node| node.role == Role::Issuer).try_for_each(|node| {
            let path = self.machine(&node.machine).config(node.role);
            let keeper_credentials =
                keeper_credentials(&ledger.log_seed, &ledger.trust.ledger, &ledger.keepers);
            edit(&path, |old| Ok(issuer::Config { keeper_credentials, ..old }))
        })
    }

    /// Has the issuer refuse the tags that follow from its first tokens, for every run that it cannot have opened by tomorrow.
    pub(crate) fn end_old_tags(&self, topology: &Topology, today: Day) -> Result<()> {
        topology.nodes().iter().filter(|node| node.role == Role::Issuer).try_for_each(|node| {
            edit(&self.machine(&node.machine).config(node.role), |mut config: issuer::Config| {
                let unopened = Day(today.0 + issuer::days_published_ahead(config.trust.days_per_token));
                config.old_tags_before.get_or_insert(unopened);
                Ok(config)
            })
        })
    }

    /// Has witnesses and keepers refuse plain text, and the tokens that travelled so. Other parties' learn it from `public/`.
    pub(crate) fn refuse_plain_text(&self, topology: &Topology) -> Result<()> {
        let plain_text = PlainText::Refused;
        for node in topology.own_nodes() {
            let path = self.machine(&node.machine).config(node.role);
            match node.role {
                // It was handed to another party.
                _ if !path.try_exists()? => {}
                Role::Witness => edit(&path, |old| Ok(witness::Config { plain_text, ..old }))?,
                Role::Keeper => edit(&path, |old| Ok(keeper::Config { plain_text, ..old }))?,
                _ => {}
            }
        }
        self.publish_witnesses(topology, plain_text)
    }

    fn server_keys(&self) -> Result<BTreeMap<String, Hash>> {
        let path = self.path.join(SERVER_KEYS);
        if path.exists() { read_toml(&path) } else { Ok(BTreeMap::new()) }
    }

    /// The identity of the node whose first port is at `address`.
    pub fn identity_at(&self, address: &str) -> Result<Identity> {
        let node =
            self.topology()?.nodes().into_iter().find(|it| it.address(crate::Service::Main) == address);
        self.identity(&node.with_context(|| format!("no node listens at {address}"))?)
    }

    /// The identity of `node`, from its machine's folder, for a server that is to pass for it.
    pub fn identity(&self, node: &Node) -> Result<Identity> {
        let folder = self.machine(&node.machine);
        let path = folder.config(node.role);
        let of = |tokens: Tokens| tokens.callers.identity();
        Ok(match node.role {
            Role::Witness => read_toml::<witness::Config>(&path)?.identity(),
            Role::Keeper => read_toml::<keeper::Config>(&path)?.identity(),
            Role::Relay => read_toml::<relay::Config>(&path)?.identity().context("this relay has no key")?,
            Role::Aggregator => of(folder.read_host()?),
            Role::Ledger => read_toml::<ledger::Config>(&path)?.identity(),
            Role::Front | Role::Issuer => of(read_toml(&path)?),
        })
    }
}

/// For the issuer. `keepers` is empty if the witnesses keep its lines.
pub(crate) fn keeper_credentials(
    log_seed: &Seed,
    policy: &Policy,
    keepers: &[Seat],
) -> Vec<KeeperCredential> {
    let log = LogKey::new(log_seed);
    let credential = |key: &VerifierKey| KeeperCredential {
        key: Hash(*key.public_key()),
        token: log.issuer_token_for(key, PlainText::Refused),
    };
    match keepers {
        [] => policy.witnesses.iter().map(credential).collect(),
        _ => keepers.iter().map(|seat| credential(&seat.key)).collect(),
    }
}

/// The line of [`SERVER_KEYS`] for a node whose secret is `seed`.
pub(crate) fn server_key_entry(node: &Node, seed: &Seed) -> (String, Hash) {
    (place(node), register::PublicKey::of(seed.bytes()).into())
}

/// Unlike a node's name, this stays when its machine loses another role.
fn place(node: &Node) -> String {
    format!("{}/{}", node.machine, node.role)
}
