//! Reading and changing the deployment's configuration.

use configuration::{Change, Configuration, Swap, Unreadable, from_wire, to_wire};
use http::Method;
use serde::{Deserialize, Serialize};
use tlog::Hash;
use transport::Problem;

use crate::{Basis, Ledger, LedgerError, basis::MOVED_ON};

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
    /// The ledger may run an earlier release, which serves what this one must not act on.
    fn decode(answer: &[u8]) -> Result<Self, LedgerError> {
        let reading: Self = from_wire(answer)?;
        reading.configuration.document.require_bridged().map_err(Unreadable::from)?;
        Ok(reading)
    }

    /// Fails if the configuration may be an old one.
    pub fn require_confirmed(&self) -> Result<(), Problem> {
        self.doubt.as_ref().map_or(Ok(()), |why| Err(Problem::unavailable("unchecked", why)))
    }
}

impl Ledger {
    /// The configuration, confirmed or not.
    pub async fn reading(&self) -> Result<Reading, LedgerError> {
        Reading::decode(&self.confirmed(Method::GET, "/v1/config", Vec::new()).await?)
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
        let held: Configuration =
            from_wire(&self.confirmed(Method::GET, "/v1/config/held", Vec::new()).await?)?;
        held.document.require_bridged().map_err(Unreadable::from)?;
        Ok(held)
    }

    /// Returns true once `swap` is witnessed. False, and nothing has changed, if another version came first. After an
    /// error it may have taken effect or not, and a repeat says which. Only the operator may.
    pub async fn swap(&self, swap: &Swap) -> Result<bool, LedgerError> {
        let body = configuration::to_wire_in(swap.document.format(), swap);
        Ok(from_wire(&self.confirmed(Method::PUT, "/v1/config", body).await?)?)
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

    /// Asks for a named change. A retirement is witnessed when this returns. The others are only committed, since those
    /// who ask for them must be able to start while the witnesses do not cosign.
    pub async fn change(&self, change: &Change) -> Result<Reading, LedgerError> {
        Reading::decode(&self.confirmed(Method::POST, "/v1/config/changes", to_wire(change)).await?)
    }

    /// The same, while the `basis` holds. False, and nothing has changed, if it does not. What outdated it is then witnessed.
    pub async fn change_on(&self, basis: Basis, change: &Change) -> Result<bool, LedgerError> {
        match self.confirmed(Method::POST, &basis.added_to("/v1/config/changes"), to_wire(change)).await {
            Err(LedgerError::Refused(problem)) if problem.code == MOVED_ON => Ok(false),
            answer => answer.map(|_| true),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_raft_group_from_an_earlier_ledger_is_not_taken_for_a_shard() {
        let mut reading = Reading::default();
        reading.configuration.document.groups.entry(protocol::GroupId(0)).or_default();
        Reading::decode(&to_wire(&reading)).unwrap();
        reading.configuration.document.groups.values_mut().for_each(|it| it.hosts.push("replica:1".into()));
        assert!(matches!(
            Reading::decode(&to_wire(&reading)),
            Err(LedgerError::Unreadable(Unreadable::Older(_)))
        ));
    }
}
