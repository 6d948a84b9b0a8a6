//! Copying chunks from the other keepers. A keeper is not ready until it has those that the issuer's register names, so all can be
//! replaced in turn while no issuer runs. The issuer has signed that list, so a lying peer can add nothing to it.

use anyhow::Result;
use register::{Name, Server};
use transport::Bytes;
use witness_client::{ChunkName, Error, Manifest, NO_SUCH_CHUNK, Shelf};

use super::Chunks;

impl Chunks {
    /// Returns whether it now has them all, apart from those that every peer says that it lacks too.
    pub async fn refill(&self, peers: &[Shelf], registers: &Server) -> Result<bool> {
        let entries = registers.entries(Name::ISSUER)?;
        let mut wanted =
            Vec::from_iter(entries.iter().filter_map(|it| Manifest::of_entry(it)).flat_map(|it| it.chunks));
        if wanted.is_empty() {
            return Ok(true);
        }
        let held = self.folder().await?.names();
        wanted.retain(|name| !held.contains(name));
        let (mut answering, mut has_all) = (peers.to_vec(), true);
        for name in wanted {
            match fetch(&mut answering, name).await {
                Some(bytes) => self.keep(name, bytes).await?,
                None => has_all &= answering.len() == peers.len(),
            }
        }
        Ok(has_all)
    }
}

/// It drops each peer that fails, so that a slow one costs one timeout and not thousands.
async fn fetch(peers: &mut Vec<Shelf>, name: ChunkName) -> Option<Bytes> {
    for place in (0..peers.len()).rev() {
        match peers[place].get(name).await {
            Ok(bytes) => return Some(bytes),
            Err(Error::Refused(problem)) if problem.code == NO_SUCH_CHUNK => {}
            Err(_) => drop(peers.remove(place)),
        }
    }
    None
}
