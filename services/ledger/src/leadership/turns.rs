//! Letting only one proposer at a time call stock witnesses, which take one request a second from the whole ledger.
//!
//! Proposers that cannot hear one another still share the keepers, so they take turns by the head's register.

use std::{sync::Arc, time::Duration};

use register::{Name, Read, TakeOver, Vote};
use tokio::time::sleep;

use super::registers::{CONFIRM_EVERY, Deposed, Registers};
use crate::{election::elector::Elector, errors::Obstacle, log::local::LocalLog};

/// A holder that shows no life for so long is taken to be gone.
const SILENCE: Duration = CONFIRM_EVERY.saturating_mul(4);

#[derive(Clone)]
pub(crate) struct Turns {
    pub elector: Arc<Elector>,
    pub has_stock_witnesses: bool,
}

impl Turns {
    /// Whether the holder must change the head at each commit, for a peer that may be running and cannot hear it.
    pub fn must_show_life(&self) -> bool {
        self.has_stock_witnesses
            && self.elector.standing().is_fit
            && self.elector.heard_peers().len() < self.elector.peers.len()
    }

    /// A holder that the keepers have not confirmed lately may have been outbid, and must leave stock witnesses alone.
    pub async fn until_confirmed(&self) {
        _ = self.elector.standings().wait_for(|it| !self.has_stock_witnesses || it.ballot.is_some()).await;
    }

    /// For one that is to lead. Returns once no other proposer is calling the witnesses.
    pub async fn wait_for_the_last_holder(
        &self,
        registers: &Registers,
        log: &LocalLog,
    ) -> Result<(), Deposed> {
        if !self.has_stock_witnesses {
            return Ok(());
        }
        let mut seen = last_vote(registers).await?;
        if seen.is_none() {
            return Ok(());
        }
        while !self.elector.hears_a_majority() {
            let waiting =
                "this replica hears too few of the others, and waits to see whether one of them leads";
            self.elector.explain(Obstacle::Waiting(waiting.to_owned()));
            sleep(SILENCE).await;
            let latest = last_vote(registers).await?;
            if std::mem::replace(&mut seen, latest) == latest {
                break;
            }
        }
        // A holder that still runs finds itself outbid at its next commit.
        let caller =
            registers.keepers.caller(Name::Log).with_list(log.read_copy(|state| state.chain.clone()));
        registers.wait(&mut registers.keepers.take_over(caller), TakeOver::outcome).await?;
        sleep(CONFIRM_EVERY * 3 / 2).await;
        Ok(())
    }
}

async fn last_vote(registers: &Registers) -> Result<Option<Vote>, Deposed> {
    let mut reading = registers.keepers.drive(registers.keepers.caller(Name::Head).read());
    Ok(registers.wait(&mut reading, Read::outcome).await?.vote)
}
