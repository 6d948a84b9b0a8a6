//! What a group can tell a ledger that has lost its disks, and those who read from it. All of it is in the log.

use std::sync::Arc;

use axum::extract::{Path, State};
use bytes::Bytes;
use protocol::{encode, service::Unpublished};
use transport::Problem;

use crate::{host_api::unavailable, node::Node};

const ENTRIES_PER_PAGE: usize = 64;

pub(crate) async fn entries(
    State(node): State<Arc<Node>>,
    Path(from): Path<usize>,
) -> Result<Vec<u8>, Problem> {
    let page = node.replica.read(|state| -> Vec<Bytes> {
        state.catalog().entries().iter().skip(from).take(ENTRIES_PER_PAGE).cloned().collect()
    });
    Ok(encode(&page.map_err(unavailable)?))
}

pub(crate) async fn checkpoint(State(node): State<Arc<Node>>) -> Result<String, Problem> {
    node.replica.read(|state| state.witnessed.clone()).map_err(unavailable)
}

pub(crate) async fn unpublished(State(node): State<Arc<Node>>) -> Result<Vec<u8>, Problem> {
    let unpublished = node.replica.read(|state| Unpublished {
        log_size: state.catalog().position().size(),
        numbers: state
            .charged_releases()
            .map(|draft| draft.entry.numbers)
            .chain(state.kept_numbers())
            .collect(),
    });
    Ok(encode(&unpublished.map_err(unavailable)?))
}
