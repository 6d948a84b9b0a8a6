//! What a serving node must still do before the deployment can spare another machine.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use serde::{Deserialize, Serialize};

use crate::Node;

const HELLO_TIMEOUT: Duration = Duration::from_secs(2);

/// The answer to `GET` [`Settling::PATH`]. The node asks the keepers anew for it, so no earlier restart can be missed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Settling {
    /// The keepers that its segment names, and whose processes still answer.
    pub keepers: BTreeSet<String>,
    /// Those that answer, and that it does not name. They count for nothing until the node has opened another.
    pub unnamed_keepers: BTreeSet<String>,
    /// The machines of its triple whose stores it does not name, and that are not lost.
    pub unnamed_stores: BTreeSet<String>,
    /// Whatever else is under way, in words that follow "it waits for".
    pub chore: Option<String>,
}

impl Settling {
    /// On the host port.
    pub const PATH: &str = "/v1/settling";
}

pub(crate) async fn serve(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let stamps = node.keepers.ask_all(&register::Request::Hello, HELLO_TIMEOUT).await;
    let (open, mut settling) = (node.writing.open(), Settling::default());
    if let Some(open) = &open {
        for ((name, stamp), named) in node.keeper_names.iter().zip(stamps).zip(&open.keepers) {
            match stamp {
                Some(stamp) if Some(stamp.process) == *named => settling.keepers.insert(name.clone()),
                Some(_) => settling.unnamed_keepers.insert(name.clone()),
                None => continue,
            };
        }
        let document = &node.configuration.borrow().clone().document;
        let triple = document.triple_of(node.config.id.0).into_iter().flat_map(|(_, it)| &it.nodes);
        let is_unnamed = |id| !document.lost_nodes.contains(id) && open.stores.iter().all(|it| it.0 != *id);
        settling.unnamed_stores =
            triple.filter(|(id, _)| is_unnamed(*id)).map(|(_, it)| it.machine.clone()).collect();
    }
    let has_earlier = |open: &segment::Open| {
        let log = node.log.borrow();
        log.segments.unsealed().any(|it| it.open().writer == open.writer && it.id() != open.segment)
    };
    let chores = [
        (node.keys.are_spreading(), "its triple to hold every logged key"),
        (node.copies.is_copy.borrow().is_none(), "the ledger to reach its triple"),
        (open.as_ref().is_some_and(has_earlier), "the seal of its last segment"),
    ];
    settling.chore = chores.into_iter().find_map(|(is_due, what)| is_due.then(|| what.to_owned()));
    ([(CONTENT_TYPE, "application/json")], serde_json::json!(settling).to_string())
}
