//! Counting the slots that are finished.

use std::sync::Arc;

use crate::Node;

/// Runs for as long as the node does.
pub(crate) async fn run(_node: Arc<Node>) {}
