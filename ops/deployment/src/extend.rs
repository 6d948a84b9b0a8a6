//! Adding a group to a deployment's folder, and taking one out. The ledger is not told here.

use std::{
    collections::BTreeMap,
    fs::{self, File},
};

use aggregator_host::HostConfig;
use anyhow::{Context, Result};
use protocol::{GroupId, Hash, Weight};
use serde::de::DeserializeOwned;
use serde_json::json;
use transport::{MOVES_FILE, Party};
use witness_client::WatermarkKey;

use crate::{
    AggregatorPort, Core, Deployment, Machine, MachineFolder, Node, Options, Role, Service, Topology,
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
        core: Core,
        addresses: &[String],
        binary: &[u8],
        beside: Option<GroupId>,
    ) -> Result<()> {
        self.grow_to(self.with_group(group, weight, core, addresses, Hash::of(binary))?, binary, beside)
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
        core: Core,
        addresses: &[String],
        build: Hash,
    ) -> Result<Topology> {
        let mut topology = self.topology.clone();
        let moves = Moves::read(&self.deployment)?;
        for (number, address) in (1..).zip(addresses) {
            let here = || topology.machines.iter().filter(|machine| machine.address == *address);
            let after = |node: Node| node.port.saturating_add(node.role.services().len() as u16);
            let usual = topology.machines.iter().find_map(|machine| Some(machine.aggregator?.port));
            let port = here().flat_map(Machine::nodes).map(after).max().or(usual).unwrap_or_default();
            let mut machine = Machine {
                name: format!("aggregator-{group}-{number}"),
                address: address.clone(),
                listen: here().find_map(|machine| machine.listen.clone()),
                aggregator: Some(AggregatorPort { group, port, core }),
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

    /// That of the other Raft hosts, which include those of a new group that are written already. The first of all gets a new one.
    fn watermark_key(&self, node: &Node) -> Result<WatermarkKey> {
        if let Some(HostConfig { watermark_key, .. }) = self.any_host() {
            return Ok(watermark_key);
        }
        let ledgers = self.topology.nodes().into_iter().filter(|it| it.role == Role::Ledger);
        let mut files = ledgers.map(|it| self.deployment.machine(&it.machine).config(Role::Ledger));
        let file = files.find(|file| file.exists()).with_context(|| {
            format!("{} needs the folder of a ledger replica, or of an aggregator that runs Raft; put one back under machines/", node.machine)
        })?;
        Ok(WatermarkKey::generate(&crate::read_toml::<ledger::Config>(&file)?.log_seed))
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
        let core = node.core.expect("an aggregator has a core");
        let host = match core {
            Core::Raft => {
                json!(replica_config(&self.topology, node, listen, common, self.watermark_key(node)?))
            }
            Core::Segments => json!(node_config(&self.topology, node, listen, common, has_test_clock)?),
        };
        let chip = chip.install(&folder, &deployment.trust()?, core, host)?;
        write_toml(&folder.config(node.role), &chip)?;
        write_toml(&folder.description(), machine)?;
        write(&folder.path().join(MOVES_FILE), SECRET, Moves::read(deployment)?.text())?;
        write(&folder.own_build(), PROGRAM, binary)
    }
}

/// The file of a new replica, which dials every other where it listens.
pub(crate) fn replica_config(
    topology: &Topology,
    node: &Node,
    listen: impl Fn(Service) -> String,
    Common { ledger, witnesses, keepers, token, callers, peer_seed }: Common,
    watermark_key: WatermarkKey,
) -> HostConfig {
    let peer = |to: &Node| replica::Machine { name: to.machine.clone(), address: to.address(Service::Peers) };
    let groups = groups_of(topology).into_iter().filter(|(_, at)| !at.hosts.is_empty());
    HostConfig {
        group: node.group.expect("an aggregator has a group"),
        machine: node.machine.clone(),
        machines: topology.nodes().iter().filter(|other| other.is_peer_of(node)).map(peer).collect(),
        chip_endorsements: Vec::new(),
        folder: MachineFolder::relative_data(node.role),
        listen_host: listen(Service::Main),
        listen_peers: listen(Service::Peers),
        listen_partials: listen(Service::Partials),
        groups: groups.map(|(id, at)| (id, at.partials)).collect(),
        checkpoint_every_bytes: Options::default().checkpoint_every_bytes,
        outage_after_ms: 0,
        standstill_after_ms: 0,
        ledger,
        witnesses,
        keepers,
        token,
        callers,
        peer_seed,
        watermark_key,
    }
}

/// Where every group listens, unless it is a shard, and its first weight.
pub(crate) fn groups_of(topology: &Topology) -> BTreeMap<GroupId, configuration::Group> {
    let nodes = topology.nodes();
    let of = |group, service| {
        let replicas = nodes.iter().filter(|node| node.group == Some(group) && !node.writes_segments());
        replicas.map(|node| node.address(service)).collect()
    };
    let entry = |id| {
        let (hosts, partials) = (of(id, Service::Main), of(id, Service::Partials));
        (id, configuration::Group { weight: topology.weight(id), hosts, partials })
    };
    nodes.iter().filter_map(|node| node.group).map(entry).collect()
}
