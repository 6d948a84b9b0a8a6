//! Withdrawing from the group while this machine's disk hangs.
//!
//! Heartbeats and polls need no disk, so such a machine would keep its lead and its vote, and be invited to cold starts that it
//! can never finish. Exiting would not do, since a process that is stuck in a sync may not end. So it cuts itself off, which the
//! protocol allows of any machine at any time, and tells whoever calls why. When the write ends it returns, as from any cut.
//! Meanwhile it serves only a cold start that cannot do without it, for which it stops its id and reports from its memory.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::Node;
use crate::StateMachine;

const TICK: Duration = Duration::from_millis(100);

/// A step of a cold start waits for several writes of this length.
const HANGS_AFTER: Duration = Duration::from_secs(10);

/// It goes sooner if the group has committed without it for this long, during one write. The others then lose nothing by its going,
/// and they can remove it only while they still have a quorum.
const LEFT_BEHIND_FOR: Duration = Duration::from_secs(3);

pub(super) async fn watch_the_disk<S: StateMachine>(node: &Node<S>) -> Infallible {
    // The beginning of a write, and when the group was first seen to have gone on without it.
    let mut left_behind: Option<(Instant, Instant)> = None;
    loop {
        sleep(TICK).await;
        let Some(store) = node.store() else { continue };
        let log = store.log.writing_since();
        left_behind = left_behind
            .filter(|(write, _)| Some(*write) == log)
            .or_else(|| log.filter(|_| store.log.is_left_behind()).map(|write| (write, Instant::now())));
        let writes = log.into_iter().chain(S::writing_since(&store.site.context));
        let hangs = writes.min().is_some_and(|since| since.elapsed() > HANGS_AFTER)
            || left_behind.is_some_and(|(_, since)| since.elapsed() > LEFT_BEHIND_FOR);
        if node.peers.withdrawn.send_if_modified(|was| std::mem::replace(was, hangs) != hangs) {
            if hangs {
                tracing::error!(
                    "this replica's disk hangs, so it withdraws from its group until the write ends"
                );
            } else {
                tracing::info!("this replica's disk has finished its write");
            }
        }
    }
}
