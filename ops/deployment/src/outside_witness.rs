//! A witness that another party runs. Its seed is made on its own machine and never leaves it: the operator is
//! given a public key, and the party is given `public/`.

use std::{
    collections::BTreeMap,
    path::{Path, absolute},
};

use anyhow::{Context, Result, ensure};
use platform::{Seed, replace_file};
use serde::{Deserialize, Serialize};
use tlog::{Signer, VerifierKey};
use transport::PlainText;
use witness_client::StockWitness;

use crate::{
    Deployment, Machine, MachineFolder, Role, Service, Topology, files::write_toml, folder::WITNESSES,
    read_toml, segments_key::SEGMENTS_KEY, topology::check_name,
};

const KEY: &str = "witness-key.toml";

/// What the witnesses must know of each other, and auditors of them.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Witnesses {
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

/// Whether, by the same file, some may still lack TLS.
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
    // All else follows from the key and from `public/`. To join again, after an address has changed, must not part it from its data.
    let path = folder.config(Role::Witness);
    let earlier = path.try_exists()?.then(|| read_toml::<witness::Config>(&path)).transpose()?;
    // An old copy of `public/` must not bring plain text back.
    let has_refused = earlier.as_ref().is_some_and(|earlier| !earlier.plain_text.is_tolerated());
    let segments_key = deployment.segments_key()?.or(earlier.as_ref().and_then(|it| it.segments_key));
    ensure!(
        segments_key.is_some(),
        "{} is missing, and without it this witness would refuse every aggregator. Ask the operator for the whole of \
         public/",
        deployment.path().join(SEGMENTS_KEY).display()
    );
    // Only the party knows that a peer is no keeper.
    let vacant =
        earlier.iter().flat_map(|it| it.peers.clone()).filter(|(_, address)| address == register::VACANT);
    let peers =
        nodes.iter().map(|node| (node.machine.clone(), node.address(Service::Main))).chain(vacant).collect();
    let config = witness::Config {
        plain_text: if has_refused { PlainText::Refused } else { plain_text },
        listen: machine.listens_at(node, Service::Main),
        folder: earlier.map_or(MachineFolder::relative_data(Role::Witness), |earlier| earlier.folder),
        clock_plan: None,
        peers,
        name: key.name,
        seed: key.seed,
        segments_key,
        policy,
    };
    replace_file(path, toml::to_string_pretty(&config)?.as_bytes())?;
    replace_file(folder.description(), toml::to_string_pretty(machine)?.as_bytes())
}

impl Witnesses {
    pub(crate) fn text(topology: &Topology, plain_text: PlainText) -> Result<String> {
        let witnesses = topology.machines.iter().filter(|machine| machine.witness.is_some());
        let witnesses = witnesses.map(|all| Machine {
            region: None,
            keeper: None,
            ledger: None,
            aggregator: None,
            front: None,
            issuer: None,
            relay: None,
            ..all.clone()
        });
        let stock_witness = topology.stock_witnesses.clone();
        Ok(toml::to_string_pretty(&Self { plain_text, machine: witnesses.collect(), stock_witness })?)
    }
}

impl Key {
    fn public(&self) -> VerifierKey {
        Signer::witness(&self.name, self.seed.bytes()).vkey()
    }
}
