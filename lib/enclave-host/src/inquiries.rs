//! Answering a phone that asks whether a closed slot holds its upload. The enclave has no part in it.

use digests::{Inquiry, List, Proof};
use ledger_client::Ledger;
use protocol::{Catalog, Closing, PublicKey, Slot, encode};
use transport::Problem;

use crate::{Lists, Pages, Setback};

/// Where a host keeps its log and its digests.
pub trait Archive: Sync {
    /// Looks at the witnessed log.
    fn read_log<T>(&self, read: impl FnOnce(&Catalog) -> T) -> Result<T, Setback>;

    /// The list that the slot's frozen close names, or `None` if it is gone for good.
    fn pages(
        &self,
        key: PublicKey,
        slot: Slot,
    ) -> impl Future<Output = Result<Option<impl Pages>, Setback>> + Send;
}

/// What a host remembers between inquiries.
#[derive(Default)]
pub struct Inquiries(Lists);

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
        let proof = match closing.ok_or("the slot's close is not witnessed")? {
            Closing::Unused | Closing::Frozen { uploads: 0, .. } => {
                Some(List::new(Vec::new(), 0).prove(prefix))
            }
            Closing::Frozen { .. } if digests::are_kept(slot.day(), time) => {
                match archive.pages(key, slot).await? {
                    Some(pages) => self.0.prove(&pages, prefix).await?,
                    None => None,
                }
            }
            Closing::Frozen { .. } | Closing::Lost => None,
        };
        let Some(proof) = proof else { return Ok(None) };
        let entry = proof.entry(key, slot);
        if archive.read_log(|log| log.index_of(&entry.id()).is_none())? {
            ledger.append(&[entry]).await?;
        }
        Ok(Some(proof))
    }
}
