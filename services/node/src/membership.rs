//! Keeping out a machine that was replaced, removed or declared lost, and that runs all the same.
//!
//! It does nothing once its own configuration says so. That copy may be old, so its peers refuse its calls too.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use configuration::Configuration;
use segment::NodeId;
use transport::{Method, Problem, StatusCode};

use crate::Node;

/// The number of the node that makes a call. It guards against accidents, and proves nothing.
pub(crate) const CALLER_HEADER: &str = "tally-node";
const GONE: &str = "was replaced, removed or declared lost";

impl Node {
    /// Whether its configuration names it, and not as lost.
    pub(crate) fn is_member(&self) -> bool {
        names(&self.configuration.borrow(), self.config.id)
    }

    /// Whether its configuration says that it is lost. A new machine is neither lost nor a member, until it has read one.
    pub(crate) fn is_lost(&self) -> bool {
        self.configuration.borrow().document.lost_nodes.contains(&self.config.id.0)
    }

    /// If it is no member, why not, in words that follow "it waits for".
    pub(crate) fn lacks_membership(&self) -> Option<String> {
        if self.is_lost() {
            let machine = &self.config.machine;
            return Some(format!(
                "an operator, since it {GONE}: stop it, and if it has no successor, run `tally machine replace {machine}`"
            ));
        }
        (!self.is_member()).then(|| "the ledger, to give it a configuration that names it".to_owned())
    }
}

pub(crate) fn names(configuration: &Configuration, node: NodeId) -> bool {
    configuration.document.nodes().any(|(id, _)| id == node.0)
}

/// Whether the triple of `node` is being removed.
pub(crate) fn is_leaving(Configuration { document, .. }: &Configuration, node: NodeId) -> bool {
    document.triple_of(node.0).is_some_and(|(triple, _)| document.removed.contains(&triple))
}

/// It looks again after the write. So each file that it has confirmed is in any listing that follows its word that it is closed.
pub(crate) async fn refuse_files_while_leaving(
    State(node): State<Arc<Node>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let is_file = request.method() == Method::PUT && request.uri().path().contains("/files/");
    let check = || match is_file && is_leaving(&node.configuration.borrow(), node.config.id) {
        true => Err(Problem::new(StatusCode::FORBIDDEN, "leaving", "this node's triple is being removed")),
        false => Ok(()),
    };
    check()?;
    let response = next.run(request).await;
    check().map(|()| response)
}

pub(crate) async fn refuse_lost_callers(
    State(node): State<Arc<Node>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let caller = request.headers().get(CALLER_HEADER).and_then(|text| text.to_str().ok()?.parse().ok());
    match caller.filter(|id: &u32| node.configuration.borrow().document.lost_nodes.contains(id)) {
        Some(id) => {
            Err(Problem::new(StatusCode::FORBIDDEN, "replaced", format!("node {id} {GONE}: stop it")))
        }
        None => Ok(next.run(request).await),
    }
}
