//! The nodes: their numbers, their files, and their places in the configuration.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use configuration::{Document, Triple};
use futures_util::future::join_all;
use node::NodeConfig;
use protocol::{GroupId, Hash, Slot};
use segment::{NodeId, Record, Round};
use serde_json::json;
use transport::{Client, Party};

use crate::{
    Deployment, MachineFolder, Node, NodeStatus, Operator, Phase, Role, Service, Survey, Topology,
    host::Common, segments_key::segments_seed, survey::persist,
};

/// Group 2's nodes are 2001 and so on. So two copies of `admin/` cannot give out one number.
const NUMBERS_PER_GROUP: u32 = 1000;
/// Under a test's clock an hour lasts seconds, and disks are small.
const TEST_SILENCE_MS: u64 = 3000;
const TEST_RESERVE_BYTES: u64 = 4 << 20;

/// In the file of a node that is still to be given its number. No node has it.
pub const NO_NUMBER: NodeId = NodeId(0);

const LIST_TIMEOUT: Duration = Duration::from_secs(10);

const ONLY_IF_GONE: &str = "Run `tally machine lost` only for a disk that is gone for good, since that loses the releases which need it";

/// What to tell an operator of a drained group whose `machines` are [silent](Phase::Silent).
pub fn may_keep_counts(machines: &[String]) -> String {
    let machines = machines.join(", ");
    format!(
        "may keep other groups' counts, and there is no answer from {machines}: start them. {ONLY_IF_GONE}"
    )
}

/// The triples as they were first made.
pub(crate) fn triples_of(topology: &Topology) -> Result<BTreeMap<GroupId, Triple>> {
    let mut triples = BTreeMap::<_, Triple>::new();
    for node in topology.nodes().into_iter().filter(|node| node.role == Role::Aggregator) {
        let group = node.group.expect("an aggregator has a group");
        let (host, partials) = (node.address(Service::Main), node.address(Service::Partials));
        let triple = triples.entry(group).or_default();
        let id = next_number(group, triple)?;
        triple.nodes.insert(id, configuration::Node { machine: node.machine, host, partials });
    }
    Ok(triples)
}

/// The file of a new `node`, which dials every other where it listens.
pub(crate) fn node_config(
    topology: &Topology,
    node: &Node,
    listen: impl Fn(Service) -> String,
    Common { ledger, witnesses, keepers, token, callers, peer_seed }: Common,
    has_test_clock: bool,
) -> Result<NodeConfig> {
    let (_, id) = find(&triples_of(topology)?, &node.machine)?;
    Ok(NodeConfig {
        id: NodeId(id),
        machine: node.machine.clone(),
        chip_endorsements: Vec::new(),
        folder: MachineFolder::relative_data(node.role),
        listen_host: listen(Service::Main),
        listen_partials: listen(Service::Partials),
        dial: BTreeMap::new(),
        ballot_seed: segments_seed(&peer_seed),
        reserve_bytes: if has_test_clock { TEST_RESERVE_BYTES } else { node::RESERVE_BYTES },
        silence_ms: if has_test_clock { TEST_SILENCE_MS } else { node::SILENCE_MS },
        ledger,
        witnesses,
        keepers,
        token,
        callers,
        peer_seed,
    })
}

/// Fails if `binary` is of release 0.1. Every later enclave has these words, with which it refuses that release's requests.
pub fn require_runs_on_nodes(binary: &[u8]) -> Result<()> {
    const WORDS: &[u8] = b"a node's enclave does not answer that";
    ensure!(
        binary.windows(WORDS.len()).any(|bytes| bytes == WORDS),
        "build {} is too old to run on nodes; give `tally upgrade` a newer one. Nothing was changed",
        Hash::of(binary).short()
    );
    Ok(())
}

impl Deployment {
    /// Logs that the store on `machine` is gone for good, so that no seal or count waits for it.
    pub async fn declare_node_lost(&self, machine: &str) -> Result<()> {
        self.configure(|config| {
            config.document.lost_nodes.insert(find(&config.document.triples, machine)?.1);
            Ok(())
        })
        .await
    }

    /// Declares the node on `machine` lost, and gives its successor a new number, in the configuration and then in its folder.
    /// So the old machine can never speak for the new one.
    pub async fn renumber_lost_node(&self, machine: &str) -> Result<()> {
        let id = self.configure(|config| renumber(&mut config.document, machine)).await?;
        self.machine(machine).edit_host(json!({ "id": id }))
    }
}

impl MachineFolder {
    /// Keeps its node from starting until it is [renumbered](Deployment::renumber_lost_node).
    pub fn withhold_number(&self) -> Result<()> {
        self.edit_host(json!({ "id": NO_NUMBER }))
    }

    /// Whether that has been done.
    pub fn awaits_number(&self) -> Result<bool> {
        Ok(self.read_host::<NodeConfig>()?.id == NO_NUMBER)
    }
}

impl Survey {
    /// Where `group` stands once the log needs nothing of it. Its triple may keep another shard's counts, or a draft, as it does
    /// after that shard's own triple was down. Each store must deny that, since the others may have lost their disks.
    pub(crate) async fn phase_of_stores(&self, group: GroupId) -> Result<Phase> {
        let document = &self.config.document;
        let client = Client::holding(self.deployment.operator_token()?.shown_to(Party::Aggregator));
        let is_needed = |file| {
            node::is_draft(&file)
                || node::shard_of(&file).is_some_and(|it| self.home_of(it) != group && document.is_shard(it))
        };
        let stores = self.writers_of(group)?.into_iter().filter_map(|node| {
            let (_, id) = find(&document.triples, &node.machine).ok()?;
            let store =
                store::Remote::new(client.clone(), NodeId(id), node.address(Service::Main), LIST_TIMEOUT);
            (self.has_another_shard(group) && !document.lost_nodes.contains(&id))
                .then_some(async move { (node.machine, store.list_files().await) })
        });
        let mut machines = Vec::new();
        for (machine, files) in join_all(stores).await {
            match files.map(|files| files.into_iter().any(is_needed)) {
                Ok(true) => return Ok(Phase::Storing),
                Ok(false) => {}
                Err(_) => machines.push(machine),
            }
        }
        Ok(if machines.is_empty() { Phase::Finished } else { Phase::Silent { machines } })
    }

    /// Waits until each node of the removed `group` has said that it takes nothing more, unless there is no other shard to give it any.
    pub(crate) async fn wait_until_closed(&self, group: GroupId) -> Result<()> {
        let (document, mut nodes) = (&self.config.document, self.writers_of(group)?);
        let is_member = |node: &Node| document.nodes().any(|(_, it)| it.machine == node.machine);
        nodes.retain(|node| is_member(node) && self.has_another_shard(group));
        let operator = Operator::new(&self.deployment)?;
        persist(|| async {
            for (Node { machine, .. }, status) in nodes.iter().zip(operator.statuses(&nodes).await) {
                ensure!(
                    status.is_ok_and(|status| status.is_closed),
                    "{machine} may still take other groups' uploads or counts; have it run this release. \
                     {ONLY_IF_GONE}"
                );
            }
            Ok(())
        })
        .await
    }

    /// One that was drained before it gave a key has no uploads, and can get none.
    fn has_another_shard(&self, group: GroupId) -> bool {
        let may_have_uploads = |shard| {
            !self.config.drained.contains(&shard) || self.keys_of(self.home_of(shard)).next().is_some()
        };
        self.config.document.shards().any(|shard| self.home_of(shard) != group && may_have_uploads(shard))
    }

    /// Whether `group` has a node that serves. A shard's key shows nothing of that, since any node gives it.
    pub(crate) async fn has_started(&self, group: GroupId) -> Result<bool> {
        let writers = self.writers_of(group)?;
        let statuses = Operator::new(&self.deployment)?.statuses(&writers).await;
        Ok(statuses.iter().flatten().any(|status| status.takes_uploads()))
    }

    /// What those of the nodes of `groups` say that answer.
    pub(crate) async fn statuses_of(&self, groups: &BTreeSet<GroupId>) -> Result<Vec<NodeStatus>> {
        let mut nodes = self.deployment.topology()?.nodes();
        nodes.retain(|node| node.group.is_some_and(|group| groups.contains(&group)));
        Ok(Operator::new(&self.deployment)?.patient_statuses(&nodes).await.into_iter().flatten().collect())
    }

    fn writers_of(&self, group: GroupId) -> Result<Vec<Node>> {
        let nodes = self.deployment.topology()?.nodes().into_iter();
        Ok(nodes.filter(|node| node.group == Some(group)).collect())
    }

    /// Whether a segment on the triple of `group` may hold uploads that some shard has not counted.
    pub(crate) fn stores_uncounted_uploads(&self, group: GroupId) -> Result<bool> {
        let document = &self.config.document;
        let Some(triple) = document.triples.get(&group) else { return Ok(false) };
        let keys = self.catalog.keys().filter(|key| document.is_shard(key.group));
        let unclosed = keys.flat_map(|key| {
            key.slots.iter().filter(|slot| self.catalog.closing(&key.public, *slot).is_none())
        });
        let first_unclosed = unclosed.min();
        // The last triple goes on opening segments, to which nobody can upload.
        if first_unclosed.is_none() && document.shards().all(|shard| self.config.drained.contains(&shard)) {
            return Ok(false);
        }
        let first_unclosed = u64::from(first_unclosed.unwrap_or(Slot(u32::MAX)).0);
        let mut open = BTreeSet::new();
        for entry in self.catalog.entries() {
            for record in Round::decode(entry)?.into_iter().flat_map(|round| round.records) {
                match record {
                    Record::Open(new)
                        if new.stores.iter().any(|store| triple.nodes.contains_key(&store.0)) =>
                    {
                        open.insert(new.segment);
                    }
                    Record::Seal(segment, tip) => {
                        // The first batch is empty.
                        let is_uncounted =
                            tip.is_some_and(|tip| tip.end.length > 1 && tip.end.slot >= first_unclosed);
                        if open.remove(&segment) && is_uncounted {
                            return Ok(true);
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(!open.is_empty())
    }
}

fn renumber(document: &mut Document, machine: &str) -> Result<u32> {
    let (group, old) = find(&document.triples, machine)?;
    document.lost_nodes.insert(old);
    let triple = document.triples.get_mut(&group).expect("it was just found");
    let new = next_number(group, triple)?;
    let node = triple.nodes.remove(&old).expect("it was just found");
    triple.nodes.insert(new, node);
    Ok(new)
}

fn find(triples: &BTreeMap<GroupId, Triple>, machine: &str) -> Result<(GroupId, u32)> {
    let in_triple = |(group, triple): (&GroupId, &Triple)| {
        triple.nodes.iter().find(|(_, node)| node.machine == machine).map(|(id, _)| (*group, *id))
    };
    triples.iter().find_map(in_triple).with_context(|| format!("the configuration has no node on {machine}"))
}

fn next_number(group: GroupId, triple: &Triple) -> Result<u32> {
    let last = triple.nodes.keys().last().copied().or(group.0.checked_mul(NUMBERS_PER_GROUP));
    let next = last.and_then(|last| last.checked_add(1)).unwrap_or_default();
    ensure!(next % NUMBERS_PER_GROUP != 0, "group {group} has no number left for another node");
    Ok(next)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shape;

    #[test]
    fn a_replaced_nodes_number_is_lost_and_never_given_again() {
        let topology = Topology::local(Shape { groups: 2, ..Shape::default() }, "::1");
        let mut document = Document { triples: triples_of(&topology).unwrap(), ..Document::default() };
        document.lost_nodes.insert(1003);
        assert_eq!([(); 2].map(|()| renumber(&mut document, "aggregator-1-3").unwrap()), [1004, 1005]);
        assert_eq!(document.lost_nodes, [1003, 1004].into());
        assert_eq!(Vec::from_iter(document.nodes().map(|(id, _)| id)), [1, 2, 3, 1001, 1002, 1005]);
    }
}
