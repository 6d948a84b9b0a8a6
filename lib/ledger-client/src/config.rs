//! Reading and changing the deployment's configuration.

use configuration::{Change, Configuration, Swap, from_wire, to_wire, v0_1::DirectoryCopy};
use http::Method;
use serde::{Deserialize, Serialize};
use tlog::Hash;
use transport::Problem;

use crate::{Ledger, LedgerError};

/// The configuration, with all that any replica had acknowledged before it was asked for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// As the ledger's log has it.
    pub configuration: Configuration,
    /// How many entries that log has.
    pub log_size: u64,
    /// The size and time of its newest witnessed checkpoint.
    pub witnessed: Option<(u64, u64)>,
    /// Why that log may have been rolled back, until a quorum has said that it was not. Meanwhile the configuration is
    /// good for finding groups, and not for judging tokens.
    pub doubt: Option<String>,
}

impl Reading {
    /// Fails if the configuration may be an old one.
    pub fn require_confirmed(&self) -> Result<(), Problem> {
        self.doubt.as_ref().map_or(Ok(()), |why| Err(Problem::unavailable("unchecked", why)))
    }
}

impl Ledger {
    /// The configuration, confirmed or not.
    pub async fn reading(&self) -> Result<Reading, LedgerError> {
        Ok(from_wire(&self.confirmed(Method::GET, "/v1/config", Vec::new()).await?)?)
    }

    /// The current configuration.
    pub async fn configuration(&self) -> Result<Configuration, LedgerError> {
        let reading = self.reading().await?;
        reading.require_confirmed()?;
        Ok(reading.configuration)
    }

    /// The texts of the schemas that the configuration has had, oldest first, each with the version that brought it.
    pub async fn schemas(&self) -> Result<Vec<(protocol::Hash, String)>, LedgerError> {
        Ok(from_wire(&self.confirmed(Method::GET, "/v1/config/schema-versions", Vec::new()).await?)?)
    }

    /// Some replica's copy, with no wait for the keepers. It may be old. Only the operator may ask.
    pub async fn held_configuration(&self) -> Result<Configuration, LedgerError> {
        Ok(from_wire(&self.confirmed(Method::GET, "/v1/config/held", Vec::new()).await?)?)
    }

    /// Returns true once `swap` is witnessed. False, and nothing has changed, if another version came first. After an
    /// error it may have taken effect or not, and a repeat says which. Only the operator may.
    pub async fn swap(&self, swap: &Swap) -> Result<bool, LedgerError> {
        Ok(from_wire(&self.confirmed(Method::PUT, "/v1/config", to_wire(swap)).await?)?)
    }

    /// Reads the configuration, makes `edit` and [swaps](Self::swap) it, again if another version comes first. For an edit
    /// that cannot fail, and is harmless to repeat after an error.
    pub async fn edit(&self, edit: impl Fn(&mut Configuration)) -> Result<(), LedgerError> {
        loop {
            let current = self.configuration().await?;
            let mut edited = current.clone();
            edit(&mut edited);
            if self.swap(&current.swap_for(edited, Hash(rand::random()))).await? {
                return Ok(());
            }
        }
    }

    /// Gives the import a front's copy of release 0.1's settings. A replica forgets it when it restarts.
    pub async fn give_back(&self, copy: &DirectoryCopy) -> Result<(), LedgerError> {
        self.post("/v1/directory/copies", protocol::encode(copy)).await.map(drop)
    }

    /// Has an import that waits for such copies take these, and go on without any more. Only the operator may.
    pub async fn give_last_copies(&self, copies: &[DirectoryCopy]) -> Result<(), LedgerError> {
        self.post("/v1/directory/lost", protocol::encode(&copies)).await.map(drop)
    }

    /// Asks for a named change. A retirement is witnessed when this returns. The others are only committed, since those
    /// who ask for them must be able to start while the witnesses do not cosign.
    pub async fn change(&self, change: &Change) -> Result<Reading, LedgerError> {
        Ok(from_wire(&self.confirmed(Method::POST, "/v1/config/changes", to_wire(change)).await?)?)
    }
}
