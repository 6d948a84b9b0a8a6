//! A reader's own copy of the log, from which it works out a release's marks.

use std::{fs, path::PathBuf, sync::Arc};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use log_copy::{LogCopy, TILE_WIDTH, TileId, TilePath, decode_bundle};
use protocol::{Advance, Catalog, CheckedEndorsement, Endorsement, Hash, LogUpdate, Trust, encode};
use tlog::Ed25519;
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
    copy: Arc<Mutex<LogCopy>>,
    cache: PathBuf,
    /// The hash of the list that was last served, and the genuine ones in it.
    endorsements: Arc<std::sync::Mutex<(Hash, Vec<CheckedEndorsement>)>>,
}

impl VerifiedLog {
    /// Fetches nothing yet. `trust` must not come from the front.
    ///
    /// Entries are kept in the folder `cache`, if it can be written, so that each is fetched only once.
    /// They are checked whenever they are read.
    pub fn new(trust: Trust, cache: PathBuf) -> Self {
        let trust = Arc::new(trust);
        Self {
            copy: Arc::new(Mutex::new(LogCopy::new(trust.clone()))),
            trust,
            cache,
            endorsements: Arc::default(),
        }
    }

    /// Those of `served` that are signed for this deployment. A page of the console asks fifty times, about years of them.
    pub(super) fn genuine(&self, served: Vec<Endorsement>) -> Vec<CheckedEndorsement> {
        let (hash, digest) = (Hash::of(&encode(&served)), self.trust.digest());
        let mut last = self.endorsements.lock().expect("no holder panics");
        if last.0 != hash {
            *last = (hash, served.into_iter().filter_map(|it| it.check(&digest, &Ed25519).ok()).collect());
        }
        last.1.clone()
    }

    pub(super) async fn copy(&self) -> MutexGuard<'_, LogCopy> {
        self.copy.lock().await
    }

    /// Reads up to the front's checkpoint. This goes on if the caller gives up, so that a long log is read in the end.
    pub(super) async fn catch_up(&self, client: &Client) -> Result<(), Error> {
        let (log, client) = (self.clone(), client.clone());
        let mut copy = self.copy.clone().lock_owned().await;
        let reading = tokio::spawn(async move {
            let note = String::from_utf8_lossy(&client.log_file("checkpoint").await?).into_owned();
            let head = log.trust.ledger.verify(&note, &Ed25519);
            let size = head.map_err(|_| refused("its log is not witnessed"))?.checkpoint().size;
            if copy.note.is_empty() || copy.require_sound().is_err() {
                let saved = LogCopy::open(&log.cache, &log.trust)
                    .map_err(|why| Error::Garbled(format!("{why:#}")))?;
                *copy = saved.map_or_else(|| LogCopy::new(log.trust.clone()), |(copy, ())| copy);
            }
            if size >= copy.tree.size() {
                let (advance, witnessed) = match log.read(&client, &copy.catalog, &note, size, true).await {
                    // The cache may be damaged, or hold what a front has lied about.
                    Err(Error::Unattested(_)) => log.read(&client, &copy.catalog, &note, size, false).await?,
                    outcome => outcome?,
                };
                copy.advance(advance, &witnessed);
                log.save(&mut copy);
            }
            Ok(())
        });
        reading.await.expect("reading the log does not panic")
    }

    /// Replaces old bundles with volumes, which need not be replayed.
    fn save(&self, copy: &mut LogCopy) {
        let bundles = |copy: &LogCopy| copy.entries().on_disk() / u64::from(TILE_WIDTH);
        let first = bundles(copy);
        if copy.is_worth_saving() && copy.save(&self.cache, &(), |_| true).is_ok_and(|it| copy.shed(&it)) {
            (first..bundles(copy)).for_each(|index| _ = fs::remove_file(self.cache.join(index.to_string())));
        }
    }

    /// The entries that `catalog` lacks, checked against the checkpoint `note`, which is of `size` entries.
    async fn read(
        &self,
        client: &Client,
        catalog: &Catalog,
        note: &str,
        size: u64,
        use_cache: bool,
    ) -> Result<(Advance, tlog::Witnessed), Error> {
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
        catalog.position().clone().check(update, &self.trust.ledger).map_err(|_| forged())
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
