//! Giving a machine a new address. Other machines' configurations keep the old one, and are told where to dial
//! instead by a [`MOVES_FILE`].

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, bail, ensure};
use platform::{replace_file, replace_public_file};
use serde_json::json;
use transport::{MOVES_FILE, Whereabouts};

use crate::{
    Deployment, Machine, Node, NodeStatus, Operator, Role, Service, Topology,
    authority::Authority,
    extend::Editing,
    files::edit,
    folder::{CA_KEY, MOVES, WITNESSES},
};

/// Each `host:port` that was left, and where its service is now. Then their [serial](Whereabouts::serial).
pub(crate) struct Moves(BTreeMap<String, String>);

/// Has the machine `name` listen at `address`, on the same ports, and writes the move into every machine's folder.
pub fn move_machine(deployment: &Deployment, name: &str, address: &str) -> Result<()> {
    let (mut editing, mut moves) = (Editing::begin(deployment)?, Moves::read(deployment)?);
    let machine = editing.topology.machines.iter_mut().find(|machine| machine.name == name);
    let machine = machine.with_context(|| format!("there is no machine named {name}"))?;
    let mut left = Vec::new();
    for node in machine.nodes() {
        // A move that was cut short may have listed it somewhere else already.
        let old = node.address(Service::Main);
        left.push(Vec::from_iter(moves.0.get(&old).cloned().into_iter().chain([old])));
        for &service in node.role.services() {
            moves.add(node.address(service), node.address_on(address, service))?;
        }
    }
    machine.address = address.to_owned();
    let machine = machine.clone();
    editing.topology.check()?;

    if machine.witness_key.is_none() {
        machine.nodes().iter().try_for_each(|node| listen_anew(deployment, &machine, node))?;
        replace_file(deployment.machine(name).description(), toml::to_string_pretty(&machine)?.as_bytes())?;
    }
    moves.write(deployment, &editing.topology)?;
    let plain_text = crate::plain_text_at_witnesses(&deployment.path().join(WITNESSES))?;
    deployment.publish_witnesses(&editing.topology, plain_text)?;
    machine.nodes().iter().zip(&left).try_for_each(|(node, left)| deployment.relist(node, left))?;
    // Commit point. All the above is done again if it is not reached.
    editing.save()
}

/// Fails if a machine, other than those `named`, has moved and the topology does not know it. To write this folder's moves
/// would then undo that one. Machines' folders may tell, and so may the ledger's running replicas.
pub async fn require_known_moves(deployment: &Deployment, named: &[String]) -> Result<()> {
    let mut nodes = deployment.topology()?.nodes();
    nodes.retain(|node| !named.contains(&node.machine));
    let ledgers = Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Ledger).cloned());
    require_unmoved(deployment, &nodes, &Operator::new(deployment)?.patient_statuses(&ledgers).await)
}

/// The same for all `nodes`, by the `answers` that they have given.
pub fn require_unmoved(
    deployment: &Deployment,
    nodes: &[Node],
    answers: &[Result<NodeStatus>],
) -> Result<()> {
    let known = Moves::read(deployment)?;
    nodes.iter().try_for_each(|node| known.require_in_place(deployment, node, answers))
}

impl Moves {
    fn require_in_place(
        &self,
        deployment: &Deployment,
        node: &Node,
        answers: &[Result<NodeStatus>],
    ) -> Result<()> {
        let own = Self::at(&deployment.machine(&node.machine).path().join(MOVES_FILE))?;
        let files = answers.iter().flatten().map(|status| &status.moves).chain([&own.0]);
        // A machine that moves keeps its ports, so any other line leads to a proxy or a tunnel.
        let address = node.address(Service::Main);
        let is_move = |new: &&String| new.rsplit(':').next() == address.rsplit(':').next();
        // If it has left that address too, it has moved back, and the other file is the old one.
        match files
            .filter_map(|moves| moves.get(&address).filter(is_move))
            .find(|new| !self.0.contains_key(*new))
        {
            Some(new) => bail!(
                "{} has moved to {new}, so `admin/` is an old copy; use the newest, or copy a running machine's {MOVES_FILE} into \
                 admin/, and correct that address in admin/topology.toml",
                node.machine
            ),
            None => Ok(()),
        }
    }

    /// The operator's own copy comes last, so that a command which is interrupted writes them all again.
    fn write(&self, deployment: &Deployment, topology: &Topology) -> Result<()> {
        let folders = topology.machines.iter().map(|machine| deployment.machine(&machine.name));
        for folder in folders.filter(|folder| folder.path().exists()) {
            replace_public_file(folder.path().join(MOVES_FILE), self.text().as_bytes())?;
        }
        replace_public_file(deployment.path().join(MOVES), self.text().as_bytes())
    }

    pub fn read(deployment: &Deployment) -> Result<Self> {
        Self::at(&deployment.path().join(MOVES))
    }

    fn at(path: &Path) -> Result<Self> {
        let lines = Whereabouts::load(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self(lines.lines().iter().cloned().collect()))
    }

    pub fn text(&self) -> String {
        self.0.iter().map(|(old, new)| format!("{old} {new}\n")).collect()
    }

    /// Whether a call to one of `node`'s ports would be sent elsewhere.
    pub fn diverts(&self, node: &Node) -> bool {
        node.role.services().iter().any(|service| self.0.contains_key(&node.address(*service)))
    }

    /// A dial follows one line, so earlier moves are brought up to date.
    fn add(&mut self, old: String, new: String) -> Result<()> {
        ensure!(
            self.0.get(&new).is_none_or(|now| *now == old),
            "another machine has moved away from {new}, and is still dialled there; choose another address"
        );
        self.0.values_mut().filter(|now| **now == old).for_each(|now| now.clone_from(&new));
        self.0.insert(old, new);
        self.0.retain(|old, new| old != new);
        Ok(())
    }
}

fn listen_anew(deployment: &Deployment, machine: &Machine, node: &Node) -> Result<()> {
    let (folder, at) = (deployment.machine(&machine.name), |service| machine.listens_at(node, service));
    let path = folder.config(node.role);
    if matches!(node.role, Role::Front | Role::Issuer | Role::Relay) {
        let key = fs::read_to_string(deployment.path().join(CA_KEY)).context(CA_KEY)?;
        Authority::with_key(&deployment.trust()?.deployment, &key)?.issue(node, &folder)?;
    }
    match node.role {
        Role::Witness => edit(&path, |old| Ok(witness::Config { listen: at(Service::Main), ..old })),
        Role::Keeper => edit(&path, |old| Ok(keeper::Config { listen: at(Service::Main), ..old })),
        Role::Ledger => edit(&path, |old| {
            Ok(ledger::Config { listen: at(Service::Main), listen_peers: at(Service::Peers), ..old })
        }),
        Role::Front => edit(&path, |old| {
            let (listen, listen_status) = (at(Service::Main), at(Service::Status));
            Ok(front::Config { listen, listen_status, ..old })
        }),
        Role::Issuer => edit(&path, |old| {
            let (listen, listen_status) = (at(Service::Main), at(Service::Status));
            Ok(issuer::Config { listen, listen_status, ..old })
        }),
        Role::Relay => edit(&path, |old| {
            let (listen, listen_status) = (at(Service::Main), at(Service::Status));
            Ok(relay::Config { listen, listen_status, ..old })
        }),
        Role::Aggregator => folder
            .edit_host(json!({ "listen_host": at(Service::Main), "listen_partials": at(Service::Partials) })),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_old_address_leads_to_the_newest_and_to_no_other_machine() {
        let mut moves = Moves(BTreeMap::new());
        let mut add = |old: &str, new: &str| moves.add(old.into(), new.into()).map(|()| moves.text()).ok();
        add("a:1", "b:1");
        assert_eq!(add("b:1", "c:1").unwrap(), "a:1 c:1\nb:1 c:1\n");
        assert_eq!(add("other:1", "a:1"), None);
        assert_eq!(add("c:1", "a:1").unwrap(), "b:1 a:1\nc:1 a:1\n");
    }
}
