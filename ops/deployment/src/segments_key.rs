//! The key by which keepers know the aggregators' segments.

use anyhow::{Context, Result, ensure};
use platform::Seed;
use protocol::Hash;

use crate::{
    Deployment, Operator, Placement, Role,
    extend::Editing,
    files::read,
};

pub(crate) const SEGMENTS_KEY: &str = "public/segments-key.txt";

/// It follows from the secret that all aggregators' hosts share, so a deployment of any age has it.
pub(crate) fn segments_seed(peer_seed: &Seed) -> Seed {
    Seed::from(Hash::of_parts(&[b"tally segments key v1\n", peer_seed.bytes()]).0)
}

pub(crate) fn segments_key(peer_seed: &Seed) -> Hash {
    register::PublicKey::of(segments_seed(peer_seed).bytes()).into()
}

impl Deployment {
    /// Fails unless every keeper runs with the key, since one without it could not copy the others' registers when it next starts.
    pub(crate) async fn ready_keepers(&self, editing: &Editing) -> Result<()> {
        let (topology, key) = (&editing.topology, segments_key(&editing.common_to_hosts()?.peer_seed));
        let role = if topology.placement() == Placement::AtWitnesses { Role::Witness } else { Role::Keeper };
        let keepers = Vec::from_iter(topology.nodes().into_iter().filter(|node| node.role == role));
        let answers = keepers.iter().zip(Operator::new(self)?.patient_statuses(&keepers).await);
        let unready =
            answers.filter(|(_, answer)| !answer.as_ref().is_ok_and(|it| it.segments_key == Some(key)));
        let unready = Vec::from_iter(unready.map(|(node, _)| node.name.as_str()));
        ensure!(
            unready.is_empty(),
            "every {role} must be running with the aggregators' key, and these are not: {}. Put this line first in the \
             {role}.toml of each that lacks it, restart them one at a time, and try again:\n  segments_key = \"{key}\"",
            unready.join(", ")
        );
        Ok(())
    }

    /// `None` if this copy of `public/` lacks it.
    pub(crate) fn segments_key(&self) -> Result<Option<Hash>> {
        let path = self.path().join(SEGMENTS_KEY);
        if !path.exists() {
            return Ok(None);
        }
        read(&path)?.trim().parse().map(Some).with_context(|| format!("{} holds no key", path.display()))
    }
}
