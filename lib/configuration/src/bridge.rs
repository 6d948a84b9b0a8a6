//! Telling what only the bridge can run: the last release with Raft, and with the importer of release 0.1.

use crate::Document;

/// The commit of that release.
pub const BRIDGE: &str = "2163fe1d";

/// A deployment still has what the words name. The message gives the way on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0}, so this release cannot run the deployment. Install the bridge, which is commit {BRIDGE} and is in bridge/ beside this \
     release's packages. With it: (1) restart every machine, and rotate the roles' tokens if `tally migrate` says so; (2) make \
     nodes with `tally upgrade`; (3) give `tally group remove` for each Raft group when `tally migrate` says that you can; (4) \
     give `tally migrate --finish`, and `tally machine update` on each machine. See \"From Raft to nodes\" in CHANGELOG.md"
)]
pub struct NeedsBridge(pub String);

impl Document {
    /// Nodes would take a Raft group for a shard, and log its counts as lost. So nobody may act on a document that fails this.
    pub fn require_bridged(&self) -> Result<(), NeedsBridge> {
        if let Some((id, _)) = self.groups.iter().find(|(_, group)| !group.hosts.is_empty()) {
            return Err(NeedsBridge(format!("group {id} in the configuration runs Raft")));
        }
        match self.imported.is_empty() {
            true => Ok(()),
            false => Err(NeedsBridge("the configuration has the fronts' settings of release 0.1".into())),
        }
    }
}
