//! Where a replica finds what its enclave needs for a release.

use std::path::Path;

use aggregator::api::{PartialId, Sealed, SealingKeyId, Source, StateId};
use bytes::Bytes;
use enclave_host::{
    peers::Pass,
    preparing::{self, Due, Sources},
};
use protocol::{CheckedKey, GroupId, Hash, ReleaseEntry};

use crate::node::{Node, Setback};

/// Returns the release's entry and its sealed numbers.
pub(crate) async fn prepare(node: &Node, due: &Due) -> Result<(ReleaseEntry, Sealed), Setback> {
    preparing::prepare(&node.enclave, due, &OfReplica { node, state: due.state }).await
}

struct OfReplica<'a> {
    node: &'a Node,
    /// The state that is preparing the release.
    state: StateId,
}

impl Sources for OfReplica<'_> {
    async fn own_partial(&self, key: &CheckedKey, id: PartialId) -> Result<Option<Source>, Setback> {
        let is_here = key.group == self.node.group
            && self.node.replica.read(|it| it.holder_of_partial(id))? == Some(self.state);
        Ok(is_here.then_some(Source::Here))
    }

    async fn own_chunk(&self, key: &CheckedKey, name: Hash) -> Result<Option<Bytes>, Setback> {
        Ok(if key.group == self.node.group { self.node.sealed_chunk(name).await? } else { None })
    }

    async fn addresses(&self, key: &CheckedKey) -> Result<Vec<String>, Setback> {
        if key.group == self.node.group { Ok(Vec::new()) } else { self.node.replicas_of(key.group).await }
    }

    fn prefer(&self, group: GroupId, address: &str) {
        self.node.prefer(group, address);
    }

    fn pass(&self) -> &Pass {
        &self.node.pass
    }

    fn sealing_key(&self) -> Result<SealingKeyId, Setback> {
        Ok(self.node.replica.read(|state| state.sealing_key())?.ok_or("there is no sealing key")?)
    }

    fn scratch(&self) -> (&Path, u64) {
        (&self.node.folder, self.node.spare_bytes)
    }

    fn report_lack_of_room(&self, problem: &str) {
        if self.node.lack_of_room.send_replace(Some(problem.to_owned())).is_none() {
            tracing::warn!("{problem}");
        }
    }
}
