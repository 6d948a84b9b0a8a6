//! Running the enclave's errands while it prepares a release: finding partial aggregates and chunks, and storing a sort's tiles.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::Arc};

use aggregator::{
    Request,
    api::{Ask, PartialId, Sealed, Source, StateId},
};
use bytes::Bytes;
use protocol::{GroupId, Hash, PublicKey, ReleaseEntry};
use tokio::task::spawn_blocking;

use crate::{
    enclave::{Step, out_of_turn},
    node::{Node, Setback},
    peers::{Peer, Wanted},
    state::Due,
};

/// A large job's cells are sorted in this much of the enclave's memory, and through the disk if there are more.
const SORT_MEMORY_BYTES: usize = 32 << 20;
/// Syncing as we go keeps the Raft log's own fsync from queueing behind a gigabyte of tiles.
const BYTES_PER_SYNC: usize = 8 << 20;

/// Returns the release's entry and its sealed numbers.
pub(crate) async fn prepare(node: &Node, due: &Due) -> Result<(ReleaseEntry, Sealed), Setback> {
    let Due { state, slots, .. } = *due;
    let request =
        Request::PrepareRelease { state, job: due.job.id(), slots, sort_memory_bytes: SORT_MEMORY_BYTES };
    let mut call = node.enclave.begin(request)?;
    let (mut search, mut peer, mut scratch) = (Search::default(), None::<Peer>, ScratchFile::default());
    loop {
        match call.next().await? {
            Step::Done(prepared) => return Ok(prepared),
            Step::Ask(Ask::Connect(id)) => {
                let source;
                (source, peer) = search.next(node, state, group_of(due, id.key)?, id).await?;
                call.answer(&source)?;
            }
            Step::Ask(Ask::Chunk(key, name)) => {
                call.answer(&fetch_chunk(node, group_of(due, key)?, name).await?)?
            }
            Step::Ask(Ask::Room(bytes)) => {
                let (folder, spare) = (node.folder.clone(), node.spare_bytes);
                if let Some(lack) =
                    spawn_blocking(move || lack_of_room(&folder, bytes.saturating_add(spare))).await?
                {
                    let problem = format!("it cannot sort a release of job {}: {lack}", due.job.id().short());
                    if node.lack_of_room.send_replace(Some(problem.clone())).is_none() {
                        tracing::warn!("{problem}");
                    }
                    return Err(problem.into());
                }
                call.answer(&())?
            }
            Step::Ask(Ask::WriteTile(place, tile)) => {
                call.answer(&scratch.write(node, place, tile).await?)?
            }
            Step::Ask(Ask::ReadTile(place)) => call.answer(&scratch.read(place).await?)?,
            Step::Ask(Ask::SealingKey) => call
                .answer(&node.replica.read(|state| state.sealing_key())?.ok_or("there is no sealing key")?)?,
            Step::Ask(ask) => peer.as_mut().ok_or_else(out_of_turn)?.answer(&call, ask).await?,
        }
    }
}

/// Why `folder` cannot take so many more `bytes`, if it cannot. A sort that filled the disk would end the replica.
fn lack_of_room(folder: &Path, bytes: u64) -> Option<String> {
    let free = rustix::fs::statvfs(folder).map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize)).ok()?;
    let (needed_mb, free_mb) = (bytes.div_ceil(1 << 20), free >> 20);
    (free < bytes).then(|| {
        format!("that needs {needed_mb} MiB of disk, and {free_mb} are free; give this group larger disks")
    })
}

fn group_of(due: &Due, key: PublicKey) -> Result<GroupId, Setback> {
    Ok(due.keys.iter().find(|it| it.public == key).ok_or("the release's keys have changed")?.group)
}

/// The places in which a partial aggregate has not been looked for yet.
#[derive(Default)]
struct Search {
    wanted: Option<PartialId>,
    untried: Vec<String>,
    has_reached_one: bool,
}

impl Search {
    async fn next(
        &mut self,
        node: &Node,
        state: StateId,
        group: GroupId,
        id: PartialId,
    ) -> Result<(Source, Option<Peer>), Setback> {
        let is_first_try = self.wanted.replace(id) != Some(id);
        if group == node.group {
            let is_here = is_first_try && node.replica.read(|it| it.holder_of_partial(id))? == Some(state);
            return Ok((if is_here { Source::Here } else { Source::Nowhere }, None));
        }
        if is_first_try {
            (self.untried, self.has_reached_one) = (node.replicas_of(group).await?, false);
        }
        while !self.untried.is_empty() {
            let address = self.untried.remove(0);
            match Peer::dial(&address, node.pass, Wanted::Partial(id)).await {
                Ok(peer) => {
                    node.prefer(group, &address);
                    self.has_reached_one = true;
                    return Ok((Source::Peer, Some(peer)));
                }
                Err(why) if self.untried.is_empty() && !self.has_reached_one => {
                    return Err(format!(
                        "group {group} gave no partial; the last replica asked was {address}: {why}"
                    )
                    .into());
                }
                Err(_) => {}
            }
        }
        // Only the enclave knows why it refused what it was given.
        Ok((Source::Nowhere, None))
    }
}

async fn fetch_chunk(node: &Node, group: GroupId, name: Hash) -> Result<Bytes, Setback> {
    if group == node.group {
        return Ok(node
            .sealed_chunk(name)
            .await?
            .ok_or("this replica does not hold a chunk of the partial")?);
    }
    let mut failure = io::Error::other("it has no replica");
    for address in node.replicas_of(group).await? {
        match async { Peer::dial(&address, node.pass, Wanted::Chunk(name)).await?.read_chunk().await }.await {
            Ok(chunk) => {
                node.prefer(group, &address);
                return Ok(chunk);
            }
            Err(why) => failure = why,
        }
    }
    Err(format!("group {group} gave no chunk of its partial: {failure}").into())
}

/// A file with no name, so that nothing of it outlives the sort.
#[derive(Default)]
struct ScratchFile {
    /// Made at the first write. Most releases are sorted in memory.
    file: Option<Arc<File>>,
    /// All of a sort's tiles are as long.
    tile_bytes: usize,
    unsynced_bytes: usize,
}

impl ScratchFile {
    async fn write(&mut self, node: &Node, place: usize, tile: Bytes) -> io::Result<()> {
        self.tile_bytes = tile.len();
        self.unsynced_bytes += tile.len();
        let must_sync = self.unsynced_bytes >= BYTES_PER_SYNC;
        if must_sync {
            self.unsynced_bytes = 0;
        }
        let (file, folder) = (self.file.take(), node.folder.clone());
        let written = spawn_blocking(move || {
            let file = match file {
                Some(file) => file,
                None => Arc::new(tempfile::NamedTempFile::new_in(folder)?.into_file()),
            };
            file.write_all_at(&tile, (place * tile.len()) as u64)?;
            if must_sync {
                file.sync_data()?;
            }
            io::Result::Ok(file)
        });
        self.file = Some(written.await??);
        Ok(())
    }

    async fn read(&self, place: usize) -> io::Result<Bytes> {
        let (file, length) = (self.file.clone().ok_or_else(out_of_turn)?, self.tile_bytes);
        spawn_blocking(move || {
            let mut tile = vec![0; length];
            file.read_exact_at(&mut tile, (place * length) as u64)?;
            Ok(tile.into())
        })
        .await?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sort_is_not_begun_without_room_for_it() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(lack_of_room(folder.path(), 0), None);
        assert!(lack_of_room(folder.path(), 1 << 60).unwrap().contains("needs 1099511627776 MiB"));
    }
}
