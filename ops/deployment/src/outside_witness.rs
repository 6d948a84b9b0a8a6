//! A witness that another party runs. Its seed is made on its own machine and never leaves it: the operator is
//! given a public key, and the party is given `public/`.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, absolute},
};

use anyhow::{Context, Result, ensure};
use platform::Seed;
use serde::{Deserialize, Serialize};
use tlog::{Signer, VerifierKey};
use transport::PlainText;
use witness_client::StockWitness;

use crate::{
    Deployment, Machine, MachineFolder, Role, Service, files::write_toml, folder::WITNESSES, read_toml,
    topology::check_name,
};

const KEY: &str = "witness-key.toml";

/// What the witnesses must know of each other, and auditors of them.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Witnesses {
    pub segments_key: Option<protocol::Hash>,
    pub issuer: Option<witness_client::IssuerTerms>,
    #[serde(default, skip_serializing_if = "PlainText::is_tolerated")]
    pub plain_text: PlainText,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub machine: Vec<Machine>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stock_witness: Vec<StockWitness>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Key {
    name: String,
    seed: Seed,
}

/// Where each witness listens, by its name, from a deployment's `public/witnesses.toml` at `path`.
pub fn witness_addresses(path: &Path) -> Result<BTreeMap<String, String>> {
    let Witnesses { machine: machines, .. } = read_toml(path)?;
    let nodes = machines.iter().flat_map(Machine::nodes);
    Ok(nodes.map(|node| (node.machine.clone(), node.address(Service::Main))).collect())
}

/// The stock witnesses in the same file.
pub fn stock_witnesses(path: &Path) -> Result<Vec<StockWitness>> {
    Ok(read_toml::<Witnesses>(path)?.stock_witness)
}

/// Whether, by the same file, some may still be of release 0.1.
pub fn plain_text_at_witnesses(path: &Path) -> Result<PlainText> {
    Ok(read_toml::<Witnesses>(path)?.plain_text)
}

/// Makes a witness's key in `folder`, and returns its public half, for the topology's `witness_key`.
pub fn make_witness_key(folder: &Path, name: &str) -> Result<VerifierKey> {
    check_name(name)?;
    let (path, key) = (absolute(folder)?.join(KEY), Key { name: name.to_owned(), seed: Seed::generate() });
    ensure!(!path.exists(), "{} holds a key already, and keys are never replaced", folder.display());
    write_toml(&path, &key).map(|()| key.public())
}

/// Makes `folder`, where the key is, that of a machine which witnesses `deployment`. It reads only `public/`.
pub fn join_as_witness(folder: &Path, deployment: &Deployment) -> Result<()> {
    let folder = MachineFolder { path: absolute(folder)? };
    let key: Key = read_toml(&folder.path().join(KEY)).context("first run `tally witness keygen`")?;
    let policy = deployment.trust()?.ledger;
    policy.check()?;
    ensure!(
        policy.witnesses.contains(&key.public()),
        "this deployment does not name your key; its topology must say: witness_key = \"{}\"",
        key.public()
    );
    let Witnesses { machine: machines, plain_text, .. } = read_toml(&deployment.path().join(WITNESSES))?;
    let nodes: Vec<_> = machines.iter().flat_map(Machine::nodes).collect();
    let own = machines.iter().zip(&nodes).find(|(machine, _)| machine.name == key.name);
    let (machine, node) = own.with_context(|| format!("{WITNESSES} gives no address for {}", key.name))?;
    let settings = deployment.keeper_settings()?;
    let settings = settings
        .with_context(|| format!("release 0.1 wrote {WITNESSES}; ask for it again after `tally migrate`"))?;
    let config = witness::Config {
        listen: machine.listens_at(node, Service::Main),
        folder: MachineFolder::relative_data(Role::Witness),
        clock_plan: None,
        peers: nodes.iter().map(|node| (node.machine.clone(), node.address(Service::Main))).collect(),
        name: key.name,
        seed: key.seed,
        segments_key: Some(settings.segments_key),
        issuer: settings.issuer,
        plain_text,
        policy,
    };
    // Both follow from the key and from `public/`, so joining again, after an address has changed, loses nothing.
    for old in [folder.config(Role::Witness), folder.description()].iter().filter(|old| old.exists()) {
        fs::remove_file(old)?;
    }
    write_toml(&folder.config(Role::Witness), &config)?;
    write_toml(&folder.description(), machine)
}

impl Key {
    fn public(&self) -> VerifierKey {
        Signer::witness(&self.name, self.seed.bytes()).vkey()
    }
}
