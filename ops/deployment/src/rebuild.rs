//! Making new machines for a group that the log has and no folder does, as after a restore from before it was added.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledger_client::Visibility;
use protocol::{GroupId, Hash};
use serde_json::json;
use tokio::time::timeout;
use transport::Bytes;

use crate::{Group, Survey, survey::persist};

const DIAL_TIMEOUT: Duration = Duration::from_secs(4);

impl Survey {
    /// Gives the group `id` folders with empty disks, at its logged addresses, unless the topology has it already. They are
    /// in these `regions`, in the order of their names, or else in those of other machines at their addresses.
    pub async fn rebuild_group(&mut self, id: GroupId, regions: &[String]) -> Result<Group> {
        let mut editing = self.begin_change().await?;
        if let Ok(group) = self.group(id) {
            return Ok(group);
        }
        self.require_no_further_shard(id)?;
        let document = &self.config.document;
        let listed =
            document.groups.get(&id).with_context(|| format!("the configuration has no group {id}"))?;
        let mut nodes =
            Vec::from_iter(document.triples.get(&id).into_iter().flat_map(|triple| &triple.nodes));
        nodes.sort_by_key(|(_, node)| &node.machine);
        let (mut addresses, mut ports) = (Vec::new(), Vec::new());
        for host in nodes.iter().map(|(_, node)| &node.host) {
            ensure!(
                !matches!(timeout(DIAL_TIMEOUT, transport::connect(host)).await, Ok(Ok(_))),
                "{host} still answers, so group {id} is not lost; bring its machines into this folder, as docs/changing.md says"
            );
            let (address, port) = host.rsplit_once(':').with_context(|| format!("{host} has no port"))?;
            let region = regions.get(addresses.len()).map(|region| format!("{region}/")).unwrap_or_default();
            addresses.push(region + address.trim_matches(['[', ']']));
            ports.push(port.parse()?);
        }

        let binary = self.binary_of(id).await?;
        let mut topology = editing.with_group(id, listed.weight, &addresses, Hash::of(&binary))?;
        let replicas =
            topology.machines.iter_mut().filter_map(|it| it.aggregator.as_mut()).filter(|it| it.group == id);
        replicas.zip(ports).for_each(|(replica, port)| replica.port = port);
        topology.check()?;
        let beside = self.groups()?.into_iter().find(|group| {
            group
                .machines
                .iter()
                .map(|it| &it.address[..])
                .eq(addresses.iter().filter_map(|it| it.rsplit('/').next()))
        });
        editing.grow_to(topology, &binary, beside.map(|group| group.id))?;
        for (number, node) in nodes {
            self.deployment.machine(&node.machine).edit_host(json!({ "id": number }))?;
        }
        self.group(id)
    }

    /// What the group ran. If it never gave a key, the serving build will do.
    async fn binary_of(&self, id: GroupId) -> Result<Bytes> {
        let Some(build) = self.keys_of(id).max_by_key(|key| key.slots.start).map(|key| key.build()) else {
            return Ok(self.newest_serving_group().await?.1);
        };
        persist(|| self.ledger.blob(Visibility::Public, &build)).await?.with_context(|| {
            format!(
                "the ledger lacks the binary of build {}; publish it again with `tally build publish`",
                build.short()
            )
        })
    }
}
