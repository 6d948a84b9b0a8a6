//! Letting only one proposer at a time call stock witnesses, which take one request a second from the whole ledger.
//!
//! Proposers that cannot hear one another still share the keepers, so they take turns by the head's register.

use std::time::Duration;

use register::{Name, Read, TakeOver, Vote};
use tokio::time::sleep;

use crate::{
    election::Obstacle,
    holder::{CONFIRM_EVERY, Deposed, with_keepers},
    node::Node,
};

/// A holder that shows no life for so long is taken to be gone.
const SILENCE: Duration = CONFIRM_EVERY.saturating_mul(4);

/// Whether the holder must change the head at each commit, for a peer that may be running and cannot hear it.
pub(crate) fn must_show_life(node: &Node) -> bool {
    !node.stock_witnesses.is_empty() && node.standing().is_fit && node.heard_peers().len() < node.peers.len()
}

/// A holder that the keepers have not confirmed lately may have been outbid, and must leave stock witnesses alone.
pub(crate) async fn until_confirmed(node: &Node) {
    _ = node.standings().wait_for(|it| node.stock_witnesses.is_empty() || it.ballot.is_some()).await;
}

/// For one that is to lead. Returns once no other proposer is calling the witnesses.
pub(crate) async fn wait_for_the_last_holder(node: &Node) -> Result<(), Deposed> {
    if node.stock_witnesses.is_empty() {
        return Ok(());
    }
    let mut seen = last_vote(node).await?;
    if seen.is_none() {
        return Ok(());
    }
    while !node.hears_a_majority() {
        let waiting = "this replica hears too few of the others, and waits to see whether one of them leads";
        node.explain(Obstacle::Waiting(waiting.to_owned()));
        sleep(SILENCE).await;
        let latest = last_vote(node).await?;
        if std::mem::replace(&mut seen, latest) == latest {
            break;
        }
    }
    // A holder that still runs finds itself outbid at its next commit.
    with_keepers(
        node,
        &mut node
            .keepers
            .take_over(node.keepers.caller(Name::Log).with_list(node.read_copy(|state| state.chain.clone()))),
        TakeOver::outcome,
    )
    .await?;
    sleep(CONFIRM_EVERY * 3 / 2).await;
    Ok(())
}

async fn last_vote(node: &Node) -> Result<Option<Vote>, Deposed> {
    let mut reading = node.keepers.drive(node.keepers.caller(Name::Head).read());
    Ok(with_keepers(node, &mut reading, Read::outcome).await?.vote)
}
