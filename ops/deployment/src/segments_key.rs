//! The key by which keepers know the aggregators' segments.

use anyhow::{Context, Result};
use platform::Seed;
use protocol::Hash;

use crate::{Deployment, files::read};

pub(crate) const SEGMENTS_KEY: &str = "public/segments-key.txt";

/// It follows from the secret that all aggregators' hosts share, so a deployment of any age has it.
pub(crate) fn segments_seed(peer_seed: &Seed) -> Seed {
    Seed::from(Hash::of_parts(&[b"tally segments key v1\n", peer_seed.bytes()]).0)
}

pub(crate) fn segments_key(peer_seed: &Seed) -> Hash {
    register::PublicKey::of(segments_seed(peer_seed).bytes()).into()
}

impl Deployment {
    /// `None` if this copy of `public/` lacks it.
    pub(crate) fn segments_key(&self) -> Result<Option<Hash>> {
        let path = self.path().join(SEGMENTS_KEY);
        if !path.exists() {
            return Ok(None);
        }
        read(&path)?.trim().parse().map(Some).with_context(|| format!("{} holds no key", path.display()))
    }
}
