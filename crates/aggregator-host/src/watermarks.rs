//! Rollback detection. A group whose disks were all restored from a backup cannot tell by itself, so it keeps its
//! watermark in two places outside: with every front, and now and then in the ledger.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{body::Body, extract::State};
use protocol::{
    Entry, Watermark, encode,
    service::{MAX_WATERMARKS, Reminder, ReminderAnswer},
};
use transport::Problem;

use crate::{
    host_api::{read, unavailable},
    node::{Node, Setback},
    state::Command,
};

/// Room for [`MAX_WATERMARKS`], and for the rest.
const MAX_REMINDER_BYTES: usize = size_of::<Watermark>() * (MAX_WATERMARKS + 1);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Takes a front's reminder. Nothing is proposed unless it is news.
pub(crate) async fn hear_front(State(node): State<Arc<Node>>, body: Body) -> Result<Vec<u8>, Problem> {
    let reminder: Reminder = read(body, MAX_REMINDER_BYTES).await?;
    let reading = node.replica.read(|state| {
        let accounted_for = reminder.watermarks.iter().all(|shown| state.accounts_for(*shown));
        (accounted_for, state.has_noted(reminder.front), state.watermark())
    });
    let (accounted_for, is_noted, mut watermark) = reading.map_err(unavailable)?;
    let time = node.replica.read(|state| state.catalog().position().time()).map_err(unavailable)?;
    let has_quorum = node.replica.has_quorum();
    if has_quorum && reminder.serves_phones {
        node.contact().note(Instant::now());
    }
    let command = Command::HearFront(reminder);
    if !accounted_for {
        // This replica may only be behind, so the decision is made in the log's order.
        watermark = node.replica.propose(command).await.map_err(unavailable)?.watermark;
    } else if !is_noted && has_quorum {
        // The front must not wait for this, or it would take slow disks for a dead replica. It will remind us again.
        tokio::spawn(async move { node.replica.propose(command).await });
    }
    Ok(encode(&ReminderAnswer { watermark, has_quorum, time }))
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
    let mut entries =
        Vec::from_iter(node.replica.read(|state| state.watermark_to_log())?.map(Entry::Watermark));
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
