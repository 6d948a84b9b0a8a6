//! Fronts show the bookmarks that they were given, so that a group which was rolled back finds out.

use std::sync::Arc;

use axum::{body::Body, extract::State};
use protocol::{
    encode,
    service::{Bookmark, MAX_BOOKMARKS},
};
use transport::Problem;

use crate::{
    host_api::{read, unavailable},
    node::Node,
    state::Command,
};

/// Room for [`MAX_BOOKMARKS`], and their number.
const MAX_BYTES: usize = size_of::<Bookmark>() * MAX_BOOKMARKS + 1;

/// Answers with a bookmark that stands for all those shown. Nothing is proposed unless one of them is news.
pub(crate) async fn compare(State(node): State<Arc<Node>>, body: Body) -> Result<Vec<u8>, Problem> {
    let mut shown: Vec<Bookmark> = read(body, MAX_BYTES).await?;
    let reading = node.replica.read(|state| {
        shown.retain(|shown| !state.accounts_for(*shown));
        state.bookmark()
    });
    let mut ours = reading.map_err(unavailable)?;
    if !shown.is_empty() {
        // This replica may only be behind, so the decision is made in the log's order.
        ours = node.replica.propose(Command::Compare(shown)).await.map_err(unavailable)?.bookmark;
    }
    Ok(encode(&ours))
}
