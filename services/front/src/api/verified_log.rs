//! A reader's own copy of the log, from which it works out a release's marks.

use std::{fs, path::PathBuf, sync::Arc};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use log_copy::{TilePath, decode_bundle};
use protocol::{Advance, Catalog, LogUpdate, Trust};
use tlog::{Ed25519, TILE_WIDTH, TileId};
use tokio::sync::{Mutex, MutexGuard};

use super::{Client, Error, verifying::refused};

/// How many bundles of entries are fetched at once.
const PARALLEL_FETCHES: usize = 8;
/// The most bytes of new entries held in memory before they have been checked.
const MAX_UNCHECKED_BYTES: usize = 4 << 30;

/// The entries that the witnesses have cosigned, as far as they have been read. Clones share them.
#[derive(Clone)]
pub struct VerifiedLog {
    pub(super) trust: Arc<Trust>,
    catalog: Arc<Mutex<Catalog>>,
    cache: PathBuf,
}

impl VerifiedLog {
    /// Fetches nothing yet. `trust` must not come from the front.
    ///
    /// Full bundles of entries are kept in the folder `cache`, if it can be written, so that each is fetched only once.
    /// They are checked whenever they are read.
    pub fn new(trust: Trust, cache: PathBuf) -> Self {
        let trust = Arc::new(trust);
        Self { catalog: Arc::new(Mutex::new(Catalog::new(trust.clone()))), trust, cache }
    }

    pub(super) async fn catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().await
    }

    /// Reads up to the front's checkpoint. This goes on if the caller gives up, so that a long log is read in the end.
    pub(super) async fn catch_up(&self, client: &Client) -> Result<(), Error> {
        let (log, client) = (self.clone(), client.clone());
        let mut catalog = self.catalog.clone().lock_owned().await;
        let reading = tokio::spawn(async move {
            let note = String::from_utf8_lossy(&client.log_file("checkpoint").await?).into_owned();
            let head = log.trust.ledger.verify(&note, &Ed25519);
            let size = head.map_err(|_| refused("its log is not witnessed"))?.checkpoint().size;
            if size >= catalog.position().size() {
                let advance = match log.read(&client, &catalog, &note, size, true).await {
                    // The cache may be damaged, or hold what a front has lied about.
                    Err(Error::Unattested(_)) => log.read(&client, &catalog, &note, size, false).await?,
                    outcome => outcome?,
                };
                catalog.advance(advance);
            }
            Ok(())
        });
        reading.await.expect("reading the log does not panic")
    }

    /// The entries that `catalog` lacks, checked against the checkpoint `note`, which is of `size` entries.
    async fn read(
        &self,
        client: &Client,
        catalog: &Catalog,
        note: &str,
        size: u64,
        use_cache: bool,
    ) -> Result<Advance, Error> {
        let (known, forged) = (catalog.position().size(), || refused("its log is not the witnessed one"));
        let ids = TileId::all(size).take_while(|id| id.level == 0).filter(|id| id.range().end > known);
        let fetches: Vec<_> = ids.map(|id| self.bundle(client, id, use_cache)).collect();
        let mut bundles = stream::iter(fetches).buffered(PARALLEL_FETCHES);
        let (mut entries, mut held) = (Vec::new(), 0);
        while let Some((id, bundle)) = bundles.try_next().await? {
            held += bundle.len();
            if held > MAX_UNCHECKED_BYTES {
                return Err(refused("its log is too large to check"));
            }
            let all = decode_bundle(&bundle).map_err(|_| forged())?;
            let new = id.range().zip(all).filter(|(index, _)| *index >= known);
            entries.extend(new.map(|(_, entry)| bundle.slice_ref(entry)));
        }
        let update = LogUpdate { checkpoint: note.to_owned(), size, entries };
        Ok(catalog.position().clone().check(update, &self.trust.ledger).map_err(|_| forged())?.0)
    }

    async fn bundle(&self, client: &Client, id: TileId, use_cache: bool) -> Result<(TileId, Bytes), Error> {
        let (file, is_full) = (self.cache.join(id.index.to_string()), id.width == TILE_WIDTH);
        if is_full
            && use_cache
            && let Ok(bundle) = fs::read(&file)
        {
            return Ok((id, bundle.into()));
        }
        let bundle = client.log_file(TilePath::Entries(id)).await?;
        if is_full {
            fs::create_dir_all(&self.cache).and_then(|()| fs::write(file, &bundle)).ok();
        }
        Ok((id, bundle))
    }
}
