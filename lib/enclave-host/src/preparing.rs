//! Running the enclave's errands while it prepares a release: finding partial aggregates and chunks, and storing a sort's tiles.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::Arc};

use aggregator::{
    Request,
    api::{Ask, PartialId, Sealed, SealingKeyId, Source, StateId},
};
use bytes::Bytes;
use protocol::{CheckedJob, CheckedKey, GroupId, Hash, PublicKey, ReleaseEntry, Slots};
use tokio::task::spawn_blocking;

use crate::{
    Enclave, Setback, Step, out_of_turn,
    peers::{Pass, Peer, Wanted},
};

/// A large job's cells are sorted in this much of the enclave's memory, and through the disk if there are more.
const SORT_MEMORY_BYTES: usize = 32 << 20;
/// Syncing as we go keeps the store's own fsync from queueing behind a gigabyte of tiles.
const BYTES_PER_SYNC: usize = 8 << 20;

/// A release that is ready to be drafted.
pub struct Due {
    /// The enclave's state by whose catalog it is due.
    pub state: StateId,
    /// Its job.
    pub job: Arc<CheckedJob>,
    /// What it covers.
    pub slots: Slots,
    /// The keys whose partials it sums.
    pub keys: Vec<Arc<CheckedKey>>,
}

/// Where a host finds what its enclave needs for one release.
pub trait Sources: Sync {
    /// Where the enclave itself holds the partial `id` of `key`, if it does. That state must last until the next call.
    fn own_partial(
        &self,
        key: &CheckedKey,
        id: PartialId,
    ) -> impl Future<Output = Result<Option<Source>, Setback>> + Send;

    /// A sealed chunk of that partial, if this host has it.
    fn own_chunk(
        &self,
        key: &CheckedKey,
        name: Hash,
    ) -> impl Future<Output = Result<Option<Bytes>, Setback>> + Send;

    /// The other hosts that may have the partials of `key`, in the order in which to ask them.
    fn addresses(&self, key: &CheckedKey) -> impl Future<Output = Result<Vec<String>, Setback>> + Send;

    /// Notes that the host at `address` has answered for `group`, and is to be asked first next time.
    fn prefer(&self, group: GroupId, address: &str);

    /// What to show those hosts.
    fn pass(&self) -> &Pass;

    /// The key under which to seal the draft.
    fn sealing_key(&self) -> Result<SealingKeyId, Setback>;

    /// The folder in which a sort may keep its tiles, and the bytes that it must leave free there.
    fn scratch(&self) -> (&Path, u64);

    /// Tells the operator that a sort cannot begin.
    fn report_lack_of_room(&self, problem: &str);
}

/// Returns the release's entry and its sealed numbers.
pub async fn prepare(
    enclave: &Enclave,
    due: &Due,
    sources: &impl Sources,
) -> Result<(ReleaseEntry, Sealed), Setback> {
    let Due { state, slots, .. } = *due;
    let (folder, spare_bytes) = sources.scratch();
    let request =
        Request::PrepareRelease { state, job: due.job.id(), slots, sort_memory_bytes: SORT_MEMORY_BYTES };
    let mut call = enclave.begin(request)?;
    let (mut search, mut peer, mut scratch) = (Search::default(), None::<Peer>, ScratchFile::default());
    loop {
        match call.next().await? {
            Step::Done(prepared) => return Ok(prepared),
            Step::Ask(Ask::Connect(id)) => {
                let source;
                (source, peer) = search.next(sources, due.key(id.key)?, id).await?;
                call.answer(&source)?;
            }
            Step::Ask(Ask::Chunk(key, name)) => {
                call.answer(&fetch_chunk(sources, due.key(key)?, name).await?)?
            }
            Step::Ask(Ask::Room(bytes)) => {
                let (folder, bytes) = (folder.to_owned(), bytes.saturating_add(spare_bytes));
                if let Some(lack) = spawn_blocking(move || lack_of_room(&folder, bytes)).await? {
                    let problem = format!("it cannot sort a release of job {}: {lack}", due.job.id().short());
                    sources.report_lack_of_room(&problem);
                    return Err(problem.into());
                }
                call.answer(&())?
            }
            Step::Ask(Ask::WriteTile(place, tile)) => {
                call.answer(&scratch.write(folder, place, tile).await?)?
            }
            Step::Ask(Ask::ReadTile(place)) => call.answer(&scratch.read(place).await?)?,
            Step::Ask(Ask::SealingKey) => call.answer(&sources.sealing_key()?)?,
            Step::Ask(ask) => peer.as_mut().ok_or_else(out_of_turn)?.answer(&call, ask).await?,
        }
    }
}

/// Why `folder` cannot take so many more `bytes`, if it cannot. A sort that filled the disk would end the node.
fn lack_of_room(folder: &Path, bytes: u64) -> Option<String> {
    let free = rustix::fs::statvfs(folder).map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize)).ok()?;
    let (needed_mb, free_mb) = (bytes.div_ceil(1 << 20), free >> 20);
    (free < bytes).then(|| {
        format!("that needs {needed_mb} MiB of disk, and {free_mb} are free; give this group larger disks")
    })
}

impl Due {
    fn key(&self, public: PublicKey) -> Result<&CheckedKey, Setback> {
        Ok(self.keys.iter().find(|it| it.public == public).ok_or("the release's keys have changed")?)
    }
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
        sources: &impl Sources,
        key: &CheckedKey,
        id: PartialId,
    ) -> Result<(Source, Option<Peer>), Setback> {
        let group = key.group;
        if self.wanted.replace(id) != Some(id) {
            self.untried.clear();
            if let Some(source) = sources.own_partial(key, id).await? {
                return Ok((source, None));
            }
            (self.untried, self.has_reached_one) = (sources.addresses(key).await?, false);
        }
        while !self.untried.is_empty() {
            let address = self.untried.remove(0);
            match Peer::dial(&address, sources.pass(), Wanted::Partial(id)).await {
                Ok(peer) => {
                    sources.prefer(group, &address);
                    self.has_reached_one = true;
                    return Ok((Source::Peer, Some(peer)));
                }
                Err(why) if self.untried.is_empty() && !self.has_reached_one => {
                    return Err(format!(
                        "group {group} gave no partial; the last node asked was {address}: {why}"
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

async fn fetch_chunk(sources: &impl Sources, key: &CheckedKey, name: Hash) -> Result<Bytes, Setback> {
    if let Some(chunk) = sources.own_chunk(key, name).await? {
        return Ok(chunk);
    }
    let group = key.group;
    let mut failure = io::Error::other("no other host holds it");
    for address in sources.addresses(key).await? {
        match async { Peer::dial(&address, sources.pass(), Wanted::Chunk(name)).await?.read_bytes().await }
            .await
        {
            Ok(chunk) => {
                sources.prefer(group, &address);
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
    async fn write(&mut self, folder: &Path, place: usize, tile: Bytes) -> io::Result<()> {
        self.tile_bytes = tile.len();
        self.unsynced_bytes += tile.len();
        let must_sync = self.unsynced_bytes >= BYTES_PER_SYNC;
        if must_sync {
            self.unsynced_bytes = 0;
        }
        let (file, folder) = (self.file.take(), folder.to_owned());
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
