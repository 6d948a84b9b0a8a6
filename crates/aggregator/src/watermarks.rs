//! Rollback detection. A group whose disks were all restored from a backup cannot tell by itself, so it keeps its
//! watermark in two places outside: with every front, and now and then in the ledger.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{body::Body, extract::State};
use protocol::{
    Entry, Watermark, encode,
    service::{MAX_WATERMARKS, Reminder},
};
use transport::Problem;

use crate::{
    host_api::{read, unavailable},
    node::{Node, Setback},
    state::Command,
};

/// Room for [`MAX_WATERMARKS`], the front's id and their number.
const MAX_REMINDER_BYTES: usize = size_of::<Watermark>() * (MAX_WATERMARKS + 1);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Takes a front's reminder, and answers with a watermark that stands for all those in it. Nothing is proposed
/// unless the reminder is news.
pub(crate) async fn hear_front(State(node): State<Arc<Node>>, body: Body) -> Result<Vec<u8>, Problem> {
    let reminder: Reminder = read(body, MAX_REMINDER_BYTES).await?;
    let reading = node.replica.read(|state| (state.is_news(&reminder), state.watermark()));
    let (is_news, mut ours) = reading.map_err(unavailable)?;
    if node.replica.status().in_touch {
        node.contact().note(Instant::now());
    }
    if is_news {
        // This replica may only be behind, so the decision is made in the log's order.
        ours = node.replica.propose(Command::HearFront(reminder)).await.map_err(unavailable)?.watermark;
    }
    Ok(encode(&ours))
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
    let Some(entry) = node.replica.read(|state| state.watermark_to_log())? else { return Ok(()) };
    let entry = Entry::Watermark(entry);
    node.ledger.append(std::slice::from_ref(&entry)).await?;
    // The watermark moves on meanwhile, and a second one would be due until the state has read this one back.
    while node.replica.read(|state| state.catalog().index_of(&entry.id()).is_none())? {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}
