//! Adding a group to a deployment's folder, and taking one out. The ledger is not told here.

use std::{
    collections::BTreeMap,
    fs::{self, File},
};

use anyhow::{Context, Result};
use protocol::{GroupId, Hash, Weight};
use serde::de::DeserializeOwned;
use serde_json::json;
use transport::{MOVES_FILE, Party};

use crate::{
    AggregatorPort, Core, Deployment, Machine, MachineFolder, Node, Role, Service, Topology,
    chips::{ChipMaker, EndorsedChip},
    files::{PROGRAM, SECRET, write, write_toml},
    folder::TOPOLOGY,
    host::Common,
    moves::Moves,
    triples::node_config,
};

/// The right to change the topology and the groups, which one command has at a time.
pub(crate) struct Editing {
    deployment: Deployment,
    pub topology: Topology,
    _lock: File,
}

impl Editing {
    pub fn begin(deployment: &Deployment) -> Result<Self> {
        let admin = deployment.path().join("admin");
        let lock = File::open(&admin).with_context(|| format!("cannot read {}", admin.display()))?;
        lock.lock().with_context(|| format!("cannot lock {}", admin.display()))?;
        Ok(Self { deployment: deployment.clone(), topology: deployment.topology()?, _lock: lock })
    }

    /// The same, without blocking other tasks, one of which may have the right.
    pub async fn when_free(deployment: &Deployment) -> Result<Self> {
        let deployment = deployment.clone();
        tokio::task::spawn_blocking(move || Self::begin(&deployment)).await?
    }

    /// Makes a machine of `group` at each of `addresses`, on ports above any in use there. Each gets its own copy of
    /// `binary`. It gets a new chip, unless it runs `beside` another group's machines and so on their chips.
    pub fn add_group(
        &mut self,
        group: GroupId,
        weight: Weight,
        addresses: &[String],
        binary: &[u8],
        beside: Option<GroupId>,
    ) -> Result<()> {
        self.grow_to(self.with_group(group, weight, addresses, Hash::of(binary))?, binary, beside)
    }

    /// The same for the machines that `topology` has after all of ours.
    pub fn grow_to(&mut self, topology: Topology, binary: &[u8], beside: Option<GroupId>) -> Result<()> {
        let is_host = |machine: &&Machine| machine.aggregator.is_some_and(|it| Some(it.group) == beside);
        let hosts: Vec<_> = self
            .topology
            .machines
            .iter()
            .filter(is_host)
            .map(|it| self.deployment.machine(&it.name))
            .collect();
        let before = self.topology.machines.len();
        self.topology = topology;
        let maker = ChipMaker::of(&self.deployment)?;
        for (place, machine) in self.topology.machines[before..].iter().enumerate() {
            let chip = hosts.get(place).map_or_else(|| Ok(maker.make()), MachineFolder::chip)?;
            self.write_folder(machine, binary, chip, maker.clock_plan.is_some())?;
        }
        // Commit point. Folders that the topology does not name have never run, and are made again.
        self.save()
    }

    /// The topology as it would be with that group, or why it cannot be.
    pub fn with_group(
        &self,
        group: GroupId,
        weight: Weight,
        addresses: &[String],
        build: Hash,
    ) -> Result<Topology> {
        let mut topology = self.topology.clone();
        let moves = Moves::read(&self.deployment)?;
        for (number, place) in (1..).zip(addresses) {
            let (region, ref address) = topology.locate(place)?;
            let here = || topology.machines.iter().filter(|machine| machine.address == *address);
            let after = |node: Node| node.port.saturating_add(node.role.services().len() as u16);
            let usual = topology.machines.iter().find_map(|machine| Some(machine.aggregator?.port));
            let port = here().flat_map(Machine::nodes).map(after).max().or(usual).unwrap_or_default();
            let mut machine = Machine {
                name: format!("aggregator-{group}-{number}"),
                address: address.clone(),
                region,
                listen: here().find_map(|machine| machine.listen.clone()),
                aggregator: Some(AggregatorPort { group, port, core: Core::Segments }),
                build: Some(build),
                ..Machine::default()
            };
            while moves.diverts(&machine.nodes()[0]) {
                machine.aggregator.iter_mut().for_each(|at| at.port = at.port.wrapping_add(1));
            }
            topology.machines.push(machine);
        }
        topology.weights.insert(group, weight);
        topology.check()?;
        Ok(topology)
    }

    /// Takes the aggregator off each of the group's machines, and returns them. Their data is left where it is.
    pub fn remove_group(&mut self, group: GroupId) -> Result<Vec<Machine>> {
        let mut changed = Vec::new();
        for machine in &mut self.topology.machines {
            if machine.aggregator.take_if(|aggregator| aggregator.group == group).is_some() {
                changed.push(machine.clone());
            }
        }
        self.topology.weights.remove(&group);
        self.topology.machines.retain(|machine| !machine.nodes().is_empty());
        self.topology.check()?;
        for machine in &changed {
            let folder = self.deployment.machine(&machine.name);
            platform::create_folder(folder.path())?;
            platform::replace_file(folder.description(), toml::to_string_pretty(machine)?.as_bytes())?;
        }
        self.save().map(|()| changed)
    }

    pub fn save(&self) -> Result<()> {
        let text = toml::to_string_pretty(&self.topology)?;
        platform::replace_file(self.deployment.path().join(TOPOLOGY), text.as_bytes())
    }

    /// The settings of any aggregator's host that has them, for the secrets that they all share.
    fn any_host<T: DeserializeOwned>(&self) -> Option<T> {
        let mut machines = self.topology.machines.iter().filter(|machine| machine.aggregator.is_some());
        machines.find_map(|machine| self.deployment.machine(&machine.name).read_host().ok())
    }

    pub fn common_to_hosts(&self) -> Result<Common> {
        self.any_host().context("no aggregator's folder is here; put one back under machines/, and try again")
    }

    fn write_folder(
        &self,
        machine: &Machine,
        binary: &[u8],
        chip: EndorsedChip,
        has_test_clock: bool,
    ) -> Result<()> {
        let (deployment, nodes) = (&self.deployment, self.topology.nodes());
        let (folder, node) = (deployment.machine(&machine.name), &machine.nodes()[0]);
        if folder.path().exists() && !folder.data(Role::Aggregator).exists() {
            fs::remove_dir_all(folder.path())?;
        }
        let listen = |service| machine.listens_at(node, service);
        let ledger = nodes.iter().filter(|node| node.role == Role::Ledger);
        let witnesses = nodes.iter().filter(|node| node.role == Role::Witness);
        let (operator, fellow) = (deployment.operator_token()?, self.common_to_hosts()?);
        // While the roles' tokens are being rotated, the others accept a second set.
        let mut callers = operator.callers_of(Party::Aggregator);
        callers.extend(fellow.callers);
        let common = Common {
            ledger: ledger.map(|node| node.address(Service::Main)).collect(),
            witnesses: witnesses.map(|node| (node.machine.clone(), node.address(Service::Main))).collect(),
            token: operator.for_role(Party::Aggregator),
            callers,
            ..fellow
        };
        let host = json!(node_config(&self.topology, node, listen, common, has_test_clock)?);
        let chip = chip.install(&folder, &deployment.trust()?, host)?;
        write_toml(&folder.config(node.role), &chip)?;
        write_toml(&folder.description(), machine)?;
        write(&folder.path().join(MOVES_FILE), SECRET, Moves::read(deployment)?.text())?;
        write(&folder.own_build(), PROGRAM, binary)
    }
}

/// Every group, with its first weight.
pub(crate) fn groups_of(topology: &Topology) -> BTreeMap<GroupId, configuration::Group> {
    let entry = |id| {
        (id, configuration::Group { weight: topology.weight(id), hosts: Vec::new(), partials: Vec::new() })
    };
    topology.shards().into_iter().map(entry).collect()
}

/// The groups that are home to a shard of `document`, and that `topology` lacks.
pub(crate) fn unknown_groups(
    topology: &Topology,
    document: &configuration::Document,
) -> impl Iterator<Item = GroupId> {
    let known = groups_of(topology);
    document.groups.keys().map(|shard| document.home_of(*shard)).filter(move |id| !known.contains_key(id))
}
