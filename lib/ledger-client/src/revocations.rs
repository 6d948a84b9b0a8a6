//! Revocations that do not wait for the log.
//!
//! A server with an old file has a token that the ledger refuses, so it cannot follow the log. And while the keepers are down,
//! nothing can be logged. So every server also asks each replica which tokens are revoked. That takes no token, and the replica
//! proves the log's key, which no rotation changes.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use http::Method;
use protocol::{decode, encode};
use tlog::{Hash, Policy};
use tokio::time::sleep;
use transport::{Client, Revoked};

use crate::{APPEND_WAIT, Ledger, MARGIN};

/// With `/{hash}` after it, anyone may `GET` it. Only the operator may `POST` to it.
pub const REVOCATIONS_PATH: &str = "/v1/revocations";
/// The longest that a server which starts holds its callers up, if the ledger is silent.
pub const REVOCATIONS_TIMEOUT: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Ledger {
    /// Has each replica that answers shut out the tokens with these `hashes`, and log that when it can. Returns how many have
    /// put it on their disks. Only the operator may.
    pub async fn shut_out(&self, hashes: &BTreeSet<Hash>) -> usize {
        let tell = |address| {
            let body = encode(hashes).into();
            self.0.client().call(Method::POST, address, REVOCATIONS_PATH, body, APPEND_WAIT + MARGIN)
        };
        let answers = join_all(self.0.addresses().iter().map(|address| tell(address))).await;
        answers.iter().flatten().filter(|answer| answer.status.is_success()).count()
    }

    /// [Heeds](heed_revocations) all the replicas of the log of `policy`.
    pub fn heed_revocations(
        &self,
        policy: &Policy,
        revoked: &Revoked,
    ) -> impl Future<Output = Infallible> + Send + use<> {
        let client = Client::to(policy.log.public_key()).allowing_for_narrow_lines();
        heed_revocations(revoked.clone(), self.0.addresses().to_vec(), move |address, path| {
            let client = client.clone();
            async move {
                let answer =
                    client.call(Method::GET, &address, &path, Bytes::new(), REVOCATIONS_TIMEOUT).await;
                Some(answer.ok()?.ok().ok()?.body)
            }
        })
    }
}

/// Keeps adding to `revoked` what any of the `replicas` says, when asked to `get` a path. From this call on, requests with a
/// token wait until most of them have answered, or all have had their time.
pub fn heed_revocations<R: Clone, F: Future<Output = Option<Bytes>>>(
    revoked: Revoked,
    replicas: Vec<R>,
    get: impl Fn(R, String) -> F,
) -> impl Future<Output = Infallible> {
    let mut hold = Some(revoked.hold_requests());
    async move {
        // Of each one's last answer, which it need not repeat.
        let mut heard = vec![Hash::default(); replicas.len()];
        loop {
            let (mut round, mut answered) = (FuturesUnordered::new(), 0);
            for (index, replica) in replicas.iter().enumerate() {
                let answer = get(replica.clone(), format!("{REVOCATIONS_PATH}/{}", heard[index]));
                round.push(async move { Some((index, answer.await?)) });
            }
            let pause = sleep(ASK_EVERY);
            while let Some(outcome) = round.next().await {
                let Some((index, answer)) = outcome else { continue };
                let Ok(ids) = decode::<Vec<[u8; 32]>>(&answer) else { continue };
                revoked.extend(ids);
                (heard[index], answered) = (Hash::of(&answer), answered + 1);
                hold.take_if(|_| 2 * answered > replicas.len());
            }
            hold.take();
            pause.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::sync::watch;

    use super::*;

    #[tokio::test]
    async fn no_token_is_judged_before_most_replicas_have_answered_and_one_word_is_enough_to_refuse_it() {
        let (revoked, (awake, asleep)) = (Revoked::default(), watch::channel(1));
        let mut heeding = Box::pin(heed_revocations(revoked.clone(), vec![0, 1, 2], move |replica, _| {
            let mut asleep = asleep.clone();
            async move {
                asleep.wait_for(|awake| replica < *awake).await.ok()?;
                let stolen = Revoked::id(&Hash::of(b"stolen").to_string());
                Some(encode(&Vec::from_iter((replica == 1).then_some(stolen))).into())
            }
        }));
        _ = (&mut heeding).now_or_never();
        assert!(revoked.until_asked().now_or_never().is_none());
        awake.send_replace(2);
        _ = (&mut heeding).now_or_never();
        assert!(revoked.until_asked().now_or_never().is_some());
        assert!(revoked.contains("stolen") && !revoked.contains("another"));
    }
}
