//! What the operator's processes may ask on the host port: see [`protocol::service`].

use std::sync::Arc;

use axum::{
    Router,
    extract::{Path, State},
    middleware::from_fn_with_state,
    routing::get,
};
use protocol::{
    encode,
    service::{LOG_PATH, STATUS_PATH},
};
use transport::{Party, health_routes};

use crate::{
    Node, health,
    membership::{refuse_files_while_leaving, refuse_lost_callers},
};

/// The ledger passes on the calls of [copies](crate::copies).
const STORES_CALLERS: &[Party] = &[Party::Aggregator, Party::Ledger];
const ENTRIES_PER_PAGE: usize = 64;

pub(crate) fn router(node: &Arc<Node>) -> Router {
    let callers = &node.config.callers;
    let for_fronts = crate::intake::routes().route(STATUS_PATH, get(health::status));
    let for_the_ledger = crate::keys::routes()
        .route(&format!("{LOG_PATH}/{{from}}"), get(entries))
        .route(&format!("{LOG_PATH}/checkpoint"), get(checkpoint));
    Router::new()
        .merge(callers.guard(&[Party::Front], for_fronts))
        .merge(callers.guard(&[Party::Ledger], for_the_ledger))
        .merge(crate::counter::routes(callers))
        .merge(callers.guard(STORES_CALLERS, crate::copies::routes(node.config.id)))
        .merge(callers.guard(&[Party::Aggregator], crate::keys::routes_of_builds()))
        .with_state(node.clone())
        .merge(store::routes(node.store.clone(), node.config.id, callers, STORES_CALLERS))
        .merge(health_routes(node.clone(), Some(callers)))
        .layer(from_fn_with_state(node.clone(), refuse_files_while_leaving))
        .layer(from_fn_with_state(node.clone(), refuse_lost_callers))
}

/// For a ledger that has lost them.
async fn entries(State(node): State<Arc<Node>>, Path(from): Path<usize>) -> Vec<u8> {
    encode(&Vec::from_iter(node.log.borrow().catalog.entries().iter().skip(from).take(ENTRIES_PER_PAGE)))
}

async fn checkpoint(State(node): State<Arc<Node>>) -> String {
    node.log.borrow().note.clone()
}
