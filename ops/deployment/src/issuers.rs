//! What issuers need for their register at the keepers, and adding a standby.

use std::fs;

use anyhow::{Context, Result, ensure};
use issuer::RegisterConfig;
use platform::Seed;
use protocol::Hash;
use tlog::{Policy, VerifierKey};
use transport::MOVES_FILE;
use witness_client::{IssuerCertificate, Seat};

use crate::{
    Deployment, Machine, Node, Port, Role, Service,
    authority::Authority,
    extend::Editing,
    files::{SECRET, edit, write, write_toml},
    folder::CA_KEY,
    moves::Moves,
    read_toml,
};

impl Deployment {
    /// Gives each issuer's file from an earlier release its register, into which the issuer imports that release's lines. Returns
    /// the machines whose files it has changed.
    pub fn give_issuers_a_register(&self) -> Result<Vec<String>> {
        let mut changed = Vec::new();
        for node in self.topology()?.nodes().into_iter().filter(|node| node.role == Role::Issuer) {
            let path = self.machine(&node.machine).config(node.role);
            // Its own start says what is wrong with a file that cannot be read.
            if read_toml::<issuer::Config>(&path).is_ok_and(|config| config.register.is_none()) {
                let ledger = self.ledgers_file()?;
                let register = register_config(&ledger.log_seed, &ledger.trust.ledger, &ledger.keepers);
                let register = Some(RegisterConfig { imports: true, ..register });
                edit(&path, |old| Ok(issuer::Config { register, ..old }))?;
                changed.push(node.machine);
            }
        }
        Ok(changed)
    }
}

/// Makes the machine `name` at `[REGION/]ADDRESS`, with one more issuer, and has every issuer's file name all the others.
pub fn add_issuer(deployment: &Deployment, name: &str, place: &str) -> Result<()> {
    deployment.give_issuers_a_register()?;
    let (mut editing, moves) = (Editing::begin(deployment)?, Moves::read(deployment)?);
    let mut issuers =
        Vec::from_iter(editing.topology.nodes().into_iter().filter(|node| node.role == Role::Issuer));
    let first = issuers.first().context("this deployment has no issuer, and that is chosen for its life")?;
    let settings: issuer::Config = read_toml(&deployment.machine(&first.machine).config(Role::Issuer))?;
    let (region, address) = editing.topology.locate(place)?;
    let here = || editing.topology.machines.iter().filter(|machine| machine.address == address);
    let after = |node: Node| node.port.saturating_add(node.role.services().len() as u16);
    let machine = Machine {
        name: name.to_owned(),
        address: address.clone(),
        region,
        listen: here().find_map(|machine| machine.listen.clone()),
        issuer: Some(Port { port: here().flat_map(Machine::nodes).map(after).max().unwrap_or(first.port) }),
        ..Machine::default()
    };
    let (node, folder) = (machine.nodes().remove(0), deployment.machine(name));
    ensure!(
        !moves.diverts(&node),
        "another machine has moved away from {address}, and is still dialled there; choose another address"
    );
    editing.topology.machines.push(machine.clone());
    editing.topology.check()?;

    // A folder that the topology does not name has never run.
    if folder.path().exists() && !folder.data(Role::Issuer).exists() {
        fs::remove_dir_all(folder.path())?;
    }
    write_toml(&folder.description(), &machine)?;
    write(&folder.path().join(MOVES_FILE), SECRET, moves.text())?;
    folder.set_tokens_serial(deployment.machine(&first.machine).tokens_serial()?)?;
    let key = fs::read_to_string(deployment.path().join(CA_KEY)).context(CA_KEY)?;
    let config = issuer::Config {
        listen: machine.listens_at(&node, Service::Main),
        listen_status: machine.listens_at(&node, Service::Status),
        certificates: Authority::with_key(&deployment.trust()?.deployment, &key)?.issue(&node, &folder)?,
        ..settings
    };
    write_toml(&folder.config(Role::Issuer), &config)?;
    issuers.push(node.clone());
    for issuer in &issuers {
        let other_issuers =
            issuers.iter().filter(|it| *it != issuer).map(|it| it.address(Service::Status)).collect();
        edit(&deployment.machine(&issuer.machine).config(Role::Issuer), |old| {
            Ok(issuer::Config { other_issuers, ..old })
        })?;
    }
    deployment.list_issuer(&node)?;
    // Commit point. All the above is done again if it is not reached.
    editing.save()
}

/// `keepers` is empty if the witnesses keep the register.
pub(crate) fn register_config(log_seed: &Seed, policy: &Policy, keepers: &[Seat]) -> RegisterConfig {
    let (seed, certificate) = IssuerCertificate::derive(log_seed);
    let bytes = |key: &VerifierKey| Hash(*key.public_key());
    let keepers = match keepers {
        [] => policy.witnesses.iter().map(bytes).collect(),
        _ => keepers.iter().map(|seat| bytes(&seat.key)).collect(),
    };
    RegisterConfig { seed, certificate, keepers, imports: false, chunk_every_bytes: None }
}
