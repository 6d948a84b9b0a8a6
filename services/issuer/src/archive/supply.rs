//! Keeps every keeper supplied with the issuers' key and the manifest's chunks.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::Result;
use tokio::time::{Instant, sleep, timeout};
use transport::Bytes;
use witness_client::{ChunkName, Error, MAX_SHELF_BYTES, Manifest, NO_ISSUER, Shelf};

use super::{Archive, CHECK_EVERY, RETRY_PAUSE};
use crate::MAX_QUOTED;

const WARN_EVERY: Duration = Duration::from_secs(60);
/// In percent of what a keeper takes.
const NEARLY_FULL: u64 = 75;

pub struct Keeper {
    pub(super) shelf: Shelf,
    address: String,
    /// Whether it had every chunk when it was last asked.
    is_whole: AtomicBool,
}

impl Keeper {
    pub fn new(shelf: Shelf, address: String) -> Self {
        Self { shelf, address, is_whole: false.into() }
    }

    pub(super) async fn insist(&self, name: ChunkName, bytes: &Bytes) {
        while self.shelf.put(name, bytes.clone()).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl Archive {
    /// How much of what a keeper takes the chunks need, in percent.
    fn fullness(&self) -> u64 {
        100 * ChunkName::total_bytes(&self.manifest.borrow().chunks) / MAX_SHELF_BYTES
    }

    /// For `tally status`: who lacks chunks, and whether all will soon be full.
    pub fn problems(&self) -> impl Iterator<Item = String> {
        let lacking = self.keepers.iter().filter(|keeper| !keeper.is_whole.load(Relaxed));
        let lacking = Vec::from_iter(lacking.map(|keeper| &*keeper.address));
        let copies = format!("its register has no whole copy at {}; its log says why", lacking.join(", "));
        let fullness = self.fullness();
        let room = format!(
            "its register takes {fullness}% of the room at each keeper, and tokens stop once that is full"
        );
        (!lacking.is_empty()).then_some(copies).into_iter().chain((fullness >= NEARLY_FULL).then_some(room))
    }

    /// Each keeper has its own loop, so a frozen one delays nothing.
    pub(super) async fn supply(&self, keeper: &Keeper) -> Result<Infallible> {
        let (mut manifests, mut held, mut quiet_until) = (self.manifests(), BTreeSet::new(), Instant::now());
        loop {
            let manifest = manifests.borrow_and_update().clone();
            let outcome = self.restock(keeper, &mut held, &manifest).await?;
            keeper.is_whole.store(outcome.is_ok(), Relaxed);
            let Err(why) = outcome else {
                _ = timeout(CHECK_EVERY, manifests.changed()).await;
                continue;
            };
            // A keeper chooses how often it fails, and with what words. It must not fill our disk with them.
            if Instant::now() >= quiet_until {
                quiet_until = Instant::now() + WARN_EVERY;
                let why = why.to_string();
                tracing::warn!("{} takes no copy of the register: {why:.MAX_QUOTED$}", keeper.address);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The outer error is our own disk's.
    async fn restock(
        &self,
        keeper: &Keeper,
        held: &mut BTreeSet<ChunkName>,
        manifest: &Manifest,
    ) -> Result<Result<(), Error>> {
        if let Err(why) = self.take_stock(&keeper.shelf, held, manifest.first_run).await {
            return Ok(Err(why));
        }
        for name in manifest.chunks.difference(held) {
            if let Some(bytes) = self.fetch(*name).await?
                && let Err(why) = keeper.shelf.put(*name, bytes).await
            {
                return Ok(Err(why));
            }
        }
        Ok(Ok(()))
    }

    async fn take_stock(
        &self,
        shelf: &Shelf,
        held: &mut BTreeSet<ChunkName>,
        first_run: u32,
    ) -> Result<(), Error> {
        match shelf.update(held).await {
            Err(Error::Refused(problem)) if problem.code == NO_ISSUER => {
                shelf.introduce(&self.certificate).await?;
                shelf.update(held).await?;
            }
            outcome => outcome?,
        }
        if held.first().is_some_and(|oldest| oldest.run < first_run) {
            shelf.forget_before(first_run).await?;
        }
        Ok(())
    }
}
