//! The key by which keepers know the aggregators' segments.

use anyhow::{Context, Result, ensure};
use platform::{Seed, replace_public_file};
use protocol::Hash;

use crate::{
    Deployment, Operator, Placement, Role,
    extend::Editing,
    files::{edit, read},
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
    /// Release 0.1 gave the key to nobody. This writes it into the folders of the operator's own keepers, and then into `public/`.
    pub(crate) fn publish_segments_key(&self, editing: &Editing) -> Result<Hash> {
        let key = segments_key(&editing.common_to_hosts()?.peer_seed);
        if self.segments_key()?.is_some() {
            return Ok(key);
        }
        for node in editing.topology.own_nodes() {
            let (path, segments_key) = (self.machine(&node.machine).config(node.role), Some(key));
            match node.role {
                // It was handed to another party.
                _ if !path.try_exists()? => {}
                Role::Witness => edit(&path, |old| Ok(witness::Config { segments_key, ..old }))?,
                Role::Keeper => edit(&path, |old| Ok(keeper::Config { segments_key, ..old }))?,
                _ => {}
            }
        }
        replace_public_file(self.path().join(SEGMENTS_KEY), format!("{key}\n").as_bytes())?;
        Ok(key)
    }

    /// Fails unless every keeper runs with the key, since one without it could not copy the others' registers when it next starts.
    pub(crate) async fn ready_keepers(&self, editing: &Editing) -> Result<()> {
        let (topology, key) = (&editing.topology, self.publish_segments_key(editing)?);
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

    /// A deployment that release 0.1 made has published none until its tokens are rotated, or it first needs one.
    pub(crate) fn segments_key(&self) -> Result<Option<Hash>> {
        let path = self.path().join(SEGMENTS_KEY);
        if !path.exists() {
            return Ok(None);
        }
        read(&path)?.trim().parse().map(Some).with_context(|| format!("{} holds no key", path.display()))
    }
}
