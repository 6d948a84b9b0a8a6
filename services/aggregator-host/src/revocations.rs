//! A replica's file may be an old copy, so it refuses the tokens that its copy of the log has revoked.

use std::{sync::Arc, time::Duration};

use protocol::{Entry, Withdrawal};
use tokio::time::sleep;
use transport::{Callers, Party, RoleToken};

use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Runs for good.
pub(crate) async fn heed(node: Arc<Node>, callers: Callers, own: RoleToken) {
    loop {
        _ = node.replica.read(|state| {
            callers.revoke(|hash| {
                state.catalog().index_of(&Entry::Withdrawal(Withdrawal::Revoked(hash)).id()).is_some()
            })
        });
        // A follower calls nobody with its token, so it would otherwise find out only when it had to lead.
        if callers.revoked().contains(own.shown_to(Party::Aggregator).reveal()) {
            _ = node.sends_revoked_token.set(());
        }
        sleep(LOOK_EVERY).await;
    }
}
