//! Proof that no node has a thing. A loss, or a phone's final "no list", needs that.
//!
//! A node's own configuration may be old, or may name nobody, and so lack the very node that has the thing.

use std::sync::Arc;

use configuration::Configuration;
use segment::NodeId;

use crate::{Node, node::Setback};

/// The thing, or proof that it is gone. Whoever cannot tell gives an error instead.
pub(crate) type Sought<T> = Result<T, Nowhere>;

/// Every node of a configuration that the ledger then confirmed has said that it lacks the thing. Only a [`Roll`] makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Nowhere(());

/// The nodes to ask, which are all that have not been declared lost.
pub(crate) struct Roll(Arc<Configuration>);

impl Roll {
    pub fn of(node: &Node) -> Self {
        Self(node.configuration.borrow().clone())
    }

    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &configuration::Node)> {
        self.0.document.nodes().map(|(id, node)| (NodeId(id), node))
    }

    /// Call it once each of them has said that it lacks the thing.
    pub async fn confirm(self, node: &Node) -> Result<Nowhere, Setback> {
        if self.nodes().next().is_none() {
            return Err("it does not know the other nodes yet".into());
        }
        if node.ledger.configuration().await?.version != self.0.version {
            return Err("its configuration has changed".into());
        }
        Ok(Nowhere(()))
    }
}
