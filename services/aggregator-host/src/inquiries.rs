//! Where a replica finds the digests that phones ask about.

use digests::Digest;
use enclave_host::{Archive, Setback};
use protocol::{Catalog, PublicKey, Slot, decode};

use crate::{
    node::Node,
    state::{CloseStatus, Digests},
};

impl Archive for Node {
    fn read_log<T>(&self, read: impl FnOnce(&Catalog) -> T) -> Result<T, Setback> {
        Ok(self.replica.read(|state| read(state.catalog()))?)
    }

    async fn digests(
        &self,
        key: PublicKey,
        slot: Slot,
        uploads: u64,
    ) -> Result<Option<(Vec<Digest>, u64)>, Setback> {
        // If the ledger has another close than ours, another copy of the group counted the slot.
        let list = self.replica.read(|state| {
            state
                .digests
                .of(key, slot, uploads)
                .filter(|_| state.close_status(&key, slot) == CloseStatus::Confirmed)
        })?;
        let Some(mut list) = list else { return Ok(None) };
        for page in list.pages {
            let page = match self.replica.read(|state| state.digests.page_in_memory(page))? {
                Some(page) => page,
                None => self
                    .replica
                    .read_part(Digests::role_of(page))
                    .await?
                    .ok_or("a page is not on the disk")?,
            };
            list.newest.extend(decode::<Vec<Digest>>(&page)?);
        }
        Ok(Some((list.newest, uploads)))
    }
}
