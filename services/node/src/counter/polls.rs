//! Asking other nodes which tasks they are doing. Tasks share the calls, or a backlog would slow the nodes that are to clear it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use protocol::{Hash, decode};
use tokio::time::Instant;
use transport::{Client, Method};

use super::{lock, turns::WORK_PATH};

const FRESH_FOR: Duration = Duration::from_millis(100);

/// The tasks' ids, or none if there was no answer.
type Answer = Shared<BoxFuture<'static, Arc<BTreeSet<Hash>>>>;

/// The last call to each address, and when it began.
#[derive(Default)]
pub(super) struct Polls(Mutex<BTreeMap<String, (Instant, Answer)>>);

impl Polls {
    pub fn ask(&self, client: &Client, address: &str, timeout: Duration) -> Answer {
        let mut polls = lock(&self.0);
        polls.retain(|_, (began, _)| began.elapsed() < FRESH_FOR);
        let poll = polls.entry(address.to_owned()).or_insert_with(|| {
            let (client, address) = (client.clone(), address.to_owned());
            // It outlives those who ask, since cutting it short would close its connection.
            let call = tokio::spawn(async move {
                let answer = client.call(Method::GET, &address, WORK_PATH, Bytes::new(), timeout).await;
                decode(&answer.ok()?.ok().ok()?.body).ok()
            });
            (
                Instant::now(),
                call.map(|ids| Arc::new(ids.ok().flatten().unwrap_or_default())).boxed().shared(),
            )
        });
        poll.1.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tasks_share_a_call_to_one_node_while_it_is_fresh() {
        let (polls, client) = (Polls::default(), Client::plain());
        // Neither is an address, so nothing is dialled.
        let ask = |address| polls.ask(&client, address, FRESH_FOR);
        let first = ask("a");
        assert!(first.ptr_eq(&ask("a")) && !first.ptr_eq(&ask("b")));
        tokio::time::advance(FRESH_FOR).await;
        assert!(!first.ptr_eq(&ask("a")));
        assert!(first.await.is_empty());
    }
}
