//! What each node proves in TLS, and how the operator knows that.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use platform::{Seed, replace_file};
use protocol::Hash;
use serde::Deserialize;
use transport::{Callers, Identity, RoleToken, ServerKey};

use crate::{Deployment, Node, Role, files::edit, read_toml};

/// The public keys of the keepers that run alone, and of the relays.
pub(crate) const SERVER_KEYS: &str = "admin/server-keys.toml";

/// The part of a role's file that makes its identity.
#[derive(Deserialize)]
struct Tokens {
    token: RoleToken,
    callers: Callers,
}

impl Deployment {
    /// The key of a node that is [sent no token](Role::is_outside). A relay from release 0.1 has none until tokens are rotated.
    pub fn server_key(&self, node: &Node) -> Result<Option<ServerKey>> {
        let key = if node.role == Role::Witness {
            let policy = self.trust()?.ledger;
            policy.witnesses.iter().find(|key| key.name() == node.machine).map(|key| key.public_key().into())
        } else {
            self.server_keys()?.get(&place(node)).map(|key| (&key.0).into())
        };
        let needs_none =
            || anyhow::Ok(node.role == Role::Relay && self.operator_token()?.plain_text().is_tolerated());
        ensure!(key.is_some() || needs_none()?, "{SERVER_KEYS} lacks the key of {}", node.name);
        Ok(key)
    }

    /// Gives a relay from release 0.1 its key. It may be repeated.
    pub(crate) fn give_relay_a_key(&self, node: &Node) -> Result<()> {
        let mut keys = self.server_keys()?;
        edit(&self.machine(&node.machine).config(node.role), |mut config: relay::Config| {
            keys.extend([server_key_entry(node, config.status_seed.get_or_insert_with(Seed::generate))]);
            Ok(config)
        })?;
        replace_file(self.path.join(SERVER_KEYS), toml::to_string_pretty(&keys)?.as_bytes())
    }

    fn server_keys(&self) -> Result<BTreeMap<String, Hash>> {
        let path = self.path.join(SERVER_KEYS);
        if path.exists() { read_toml(&path) } else { Ok(BTreeMap::new()) }
    }

    /// The identity of `node`, from its machine's folder, for a server that is to pass for it.
    pub fn identity(&self, node: &Node) -> Result<Identity> {
        let folder = self.machine(&node.machine);
        let path = folder.config(node.role);
        let of = |tokens: Tokens| tokens.callers.identity(tokens.token.plain_text());
        Ok(match node.role {
            Role::Witness => read_toml::<witness::Config>(&path)?.identity(),
            Role::Keeper => read_toml::<keeper::Config>(&path)?.identity(),
            Role::Relay => read_toml::<relay::Config>(&path)?.identity().context("this relay has no key")?,
            Role::Aggregator => of(folder.read_host()?),
            Role::Ledger | Role::Front | Role::Issuer => of(read_toml(&path)?),
        })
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
