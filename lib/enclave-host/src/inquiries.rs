//! Answering a phone that asks whether a closed slot holds its upload. The enclave has no part in it.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use digests::{Digest, Inquiry, List, Proof};
use ledger_client::Ledger;
use protocol::{Catalog, Closing, PublicKey, Slot, encode};
use tokio::{task::spawn_blocking, time::timeout};
use transport::Problem;

use crate::Setback;

/// Each takes 18 bytes for an upload.
const LISTS_IN_MEMORY: usize = 8;
const WAIT_FOR_TURN: Duration = Duration::from_secs(2);

type Recent = VecDeque<((PublicKey, Slot), Arc<List>)>;

/// Where a host keeps its log and its digests.
pub trait Archive: Sync {
    /// Looks at the witnessed log.
    fn read_log<T>(&self, read: impl FnOnce(&Catalog) -> T) -> Result<T, Setback>;

    /// Digests that include every one of the `uploads` that the slot's frozen close counted, or `None` if some are gone for good.
    /// With them comes the number of those that were told `saved`.
    fn digests(
        &self,
        key: PublicKey,
        slot: Slot,
        uploads: u64,
    ) -> impl Future<Output = Result<Option<(Vec<Digest>, u64)>, Setback>> + Send;
}

/// The lists that were last asked about.
#[derive(Default)]
pub struct Inquiries {
    recent: Mutex<Recent>,
    /// Anyone can ask, so only one list is read and hashed at a time.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Inquiries {
    /// The body for a front that asks at `path`: a proof whose entry is witnessed, or none if there never will be one.
    pub async fn answer(
        &self,
        archive: &impl Archive,
        ledger: &Ledger,
        path: &str,
    ) -> Result<Vec<u8>, Problem> {
        let inquiry =
            Inquiry::parse(path).ok_or_else(|| Problem::bad_request("malformed", "that is no inquiry"))?;
        let proof = self.prove(archive, ledger, inquiry).await;
        Ok(encode(&proof.map_err(|why| Problem::unavailable("no_verdict_yet", why))?))
    }

    async fn prove(
        &self,
        archive: &impl Archive,
        ledger: &Ledger,
        Inquiry { key, slot, prefix, .. }: Inquiry,
    ) -> Result<Option<Proof>, Setback> {
        let (closing, time) = archive.read_log(|log| (log.closing(&key, slot), log.position().time()))?;
        let list = match closing.ok_or("the slot's close is not witnessed")? {
            Closing::Unused | Closing::Frozen { uploads: 0, .. } => Some(List::new(Vec::new(), 0).into()),
            Closing::Frozen { uploads, .. } if digests::are_kept(slot.day(), time) => {
                self.list(archive, key, slot, uploads).await?
            }
            Closing::Frozen { .. } | Closing::Lost => None,
        };
        let Some(proof) = list.map(|list| list.prove(prefix)) else { return Ok(None) };
        let entry = proof.entry(key, slot);
        if archive.read_log(|log| log.index_of(&entry.id()).is_none())? {
            ledger.append(&[entry]).await?;
        }
        Ok(Some(proof))
    }

    async fn list(
        &self,
        archive: &impl Archive,
        key: PublicKey,
        slot: Slot,
        uploads: u64,
    ) -> Result<Option<Arc<List>>, Setback> {
        let at_hand =
            || self.recent().iter().find(|(name, _)| *name == (key, slot)).map(|(_, list)| list.clone());
        if let Some(list) = at_hand() {
            return Ok(Some(list));
        }
        let turn = timeout(WAIT_FOR_TURN, self.turn.clone().lock_owned()).await?;
        if let Some(list) = at_hand() {
            return Ok(Some(list));
        }
        let Some((digests, saved)) = archive.digests(key, slot, uploads).await? else { return Ok(None) };
        let (list, _turn) = spawn_blocking(move || (Arc::new(List::new(digests, saved)), turn)).await?;
        let mut recent = self.recent();
        recent.push_front(((key, slot), list.clone()));
        recent.truncate(LISTS_IN_MEMORY);
        Ok(Some(list))
    }

    fn recent(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().expect("no holder panics")
    }
}
