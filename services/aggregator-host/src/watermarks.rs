//! The leader's part in rollback detection. A group whose disks were all restored from a backup cannot tell by itself, so it
//! keeps its watermark outside: in its [register](crate::register) at the witnesses, and now and then in the ledger, which
//! still shows a long rollback if the witnesses have lost their disks too.

use std::time::Duration;

use protocol::Entry;

use crate::{
    node::{Node, Setback},
    state::{Command, State},
};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Tells the state when its generation has taken over the register, and makes way for another replica if this one cannot
/// reach the witnesses. Runs until dropped.
pub(crate) async fn take_over(node: &Node) {
    let mut duty = node.replica.duty("keep its watermark at the witnesses");
    loop {
        if node.awaits_witnesses() {
            duty.failed(format_args!("too few have stored it{}", node.register.troubles()));
        } else {
            duty.done();
        }
        if let Ok(Some(watermark)) = node.replica.read(State::watermark_to_take_over) {
            node.register.send(watermark);
            if node.register.is_taken_over_by(watermark.generation) {
                _ = node.replica.propose(Command::TookOverRegister(watermark.generation)).await;
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Clears each judgement, so that the witness which showed the evidence can be taken over. Runs until dropped.
pub(crate) async fn clear_judgements(node: &Node) {
    loop {
        if let Ok(Some(watermark)) = node.replica.read(State::judgement_to_clear) {
            node.register.clear(&node.replica, watermark).await;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Logs each watermark that the state calls for. Runs until dropped, which is when this replica stops leading.
pub(crate) async fn log(node: &Node) {
    loop {
        if let Err(why) = log_if_due(node).await {
            tracing::debug!("the watermark is not logged yet: {why}");
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn log_if_due(node: &Node) -> Result<(), Setback> {
    let mut entries = Vec::new();
    // A copy that is shut out goes on moving its watermark, but acknowledges nothing, and the later copy must not take that for a
    // rollback. A first watermark is no evidence, and is logged before the witnesses may hold any.
    if let Some(due) = node.replica.read(State::watermark_to_log)?
        && (due.watermark.batches == 0 || node.register.store(&node.replica, due.watermark).await)
    {
        entries.push(Entry::Watermark(due));
    }
    let is_logged =
        |entry: &Entry| node.replica.read(|state| state.catalog().index_of(&entry.id()).is_some());
    // The enclave opens nothing until it has read its own nonce back, or has had the time from a peer that did.
    let nonce = Entry::Nonce(node.keyring.nonce);
    if !node.keyring.is_fresh() && !is_logged(&nonce)? {
        entries.push(nonce);
    }
    let Some(last) = entries.last() else { return Ok(()) };
    node.ledger.append(&entries).await?;
    // The watermark moves on meanwhile, and a second one would be due until the state has read this one back.
    while !is_logged(last)? {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}
