//! What issuers ask of each other, at their status ports and with their own token. Bodies are in `postcard`.
//!
//! | Request | Answer |
//! |---|---|
//! | `POST /v1/lines`, with runs and lines | From the holder: a verdict on each, or none for "ask again" |
//! | `GET /v1/contents` | From any other: the entries of its own copy of the register |

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
    time::Duration,
};

use anyhow::{Result, ensure};
use axum::{
    Router,
    body::Body,
    extract::State,
    routing::{get, post},
};
use futures_util::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use id_table::Fingerprint;
use protocol::{Day, decode, encode};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};
use transport::{Bytes, Client, Method, Problem, read_body};

use crate::{
    Contents,
    clerk::{Clerk, Errand, MAX_WAITING, Queue},
    contents::Verdict,
    counter::COMMIT_TIMEOUT,
    desk::{HEARTBEAT, PACE},
};

const LINES_PATH: &str = "/v1/lines";
const CONTENTS_PATH: &str = "/v1/contents";
/// A standby's phone is given as long as the holder's own, and the call a little longer.
const FORWARD_TIMEOUT: Duration = COMMIT_TIMEOUT.saturating_add(Duration::from_millis(500));
const CONTENTS_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONTENTS_BYTES: usize = 256 << 20;

type Line = (Day, [u8; Fingerprint::BYTES]);

/// One that has ended.
struct Call {
    /// How many issuers had been passed over when it was made.
    asked: usize,
    lines: Vec<Line>,
    verdicts: Option<BTreeMap<Line, Verdict>>,
}

/// The other issuers.
#[derive(Clone)]
pub struct Peers {
    pub addresses: Vec<String>,
    pub client: Client,
}

impl Peers {
    /// Has the holder judge the queue, whichever of them that is, and passes on each errand that gets its verdict. It is safe to cancel.
    ///
    /// Calls overlap, so that a phone waits for the holder's commits, and not for the call before its own as well.
    pub async fn forward(
        &self,
        queue: &mut Queue,
        judged: mpsc::UnboundedSender<(Errand, Verdict)>,
        answered_at: &watch::Sender<Option<Instant>>,
    ) -> Infallible {
        if self.addresses.is_empty() {
            return pending().await;
        }
        let (mut calls, mut sent) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut turn, mut last_call) = (0, None::<Instant>);
        loop {
            let under_way = calls.len() as u32;
            let is_due = async {
                let Some(then) = last_call else { return };
                sleep_until(then + PACE * (under_way + 1)).await;
                _ = timeout_at(then + HEARTBEAT, queue.fill()).await;
            };
            let ended = tokio::select! { Some(ended) = calls.next() => Some(ended), () = is_due => None };
            let Some(Call { asked, lines, verdicts }) = ended else {
                let lines =
                    Vec::from_iter(queue.waiting.iter().map(line_of).filter(|line| sent.insert(*line)));
                // An empty call only finds out who the holder is.
                if !lines.is_empty() || calls.is_empty() {
                    let (asked, address) = (turn, &self.addresses[turn % self.addresses.len()]);
                    calls.push(async move {
                        let verdicts = self.enter(address, &lines).await.ok();
                        Call { asked, lines, verdicts }
                    });
                }
                last_call = Some(Instant::now());
                continue;
            };
            lines.iter().for_each(|line| _ = sent.remove(line));
            let Some(verdicts) = verdicts else {
                turn = turn.max(asked + 1);
                continue;
            };
            answered_at.send_replace(Some(Instant::now()));
            for errand in queue.waiting.extract_if(.., |errand| verdicts.contains_key(&line_of(errand))) {
                let verdict = verdicts[&line_of(&errand)];
                _ = judged.send((errand, verdict));
            }
        }
    }

    /// The sum of their own copies. It fails unless each answers, and none holds the register.
    pub async fn contents(&self) -> Result<Contents> {
        let client = self.client.clone().with_response_limit(MAX_CONTENTS_BYTES);
        let ask = async |address: &String| {
            let answer =
                client.call(Method::GET, address, CONTENTS_PATH, Bytes::new(), CONTENTS_TIMEOUT).await?;
            anyhow::Ok(decode::<Vec<Bytes>>(&answer.ok()?.body)?)
        };
        Contents::of(try_join_all(self.addresses.iter().map(ask)).await?.iter().flatten())
    }

    /// One that gives no verdict at all may believe that it is the holder, but is of no use.
    async fn enter(&self, address: &str, lines: &[Line]) -> Result<BTreeMap<Line, Verdict>> {
        let timeout = if lines.is_empty() { 2 * HEARTBEAT } else { FORWARD_TIMEOUT };
        let answer =
            self.client.call(Method::POST, address, LINES_PATH, encode(&lines).into(), timeout).await?;
        let verdicts: Vec<Option<Verdict>> = decode(&answer.ok()?.body)?;
        ensure!(verdicts.len() == lines.len(), "the answer is malformed");
        let verdicts =
            BTreeMap::from_iter(lines.iter().zip(verdicts).filter_map(|(line, it)| Some((*line, it?))));
        ensure!(lines.is_empty() || !verdicts.is_empty(), "it has judged nothing");
        Ok(verdicts)
    }
}

fn line_of(errand: &Errand) -> Line {
    (errand.run, errand.request.to_bytes())
}

/// They must stand behind the guard.
pub fn routes(clerk: Clerk) -> Router {
    Router::new().route(LINES_PATH, post(enter)).route(CONTENTS_PATH, get(contents)).with_state(clerk)
}

async fn enter(State(clerk): State<Clerk>, body: Body) -> Result<Vec<u8>, Problem> {
    let body = read_body(body, 32 * MAX_WAITING, FORWARD_TIMEOUT).await?;
    let lines: Vec<Line> = decode(&body).map_err(|why| Problem::bad_request("malformed", why))?;
    // One whose disk hangs does not find out that it has been outbid.
    if !clerk.is_holder() || clerk.disk_hangs() {
        return Err(Problem::unavailable("not_holder", "this issuer does not hold the register"));
    }
    let clerk = &clerk;
    let enter = |(run, line)| async move {
        timeout(COMMIT_TIMEOUT, clerk.enter(run, Fingerprint::from_bytes(&line))).await.ok().flatten()
    };
    Ok(encode(&join_all(lines.into_iter().map(enter)).await))
}

async fn contents(State(clerk): State<Clerk>) -> Result<Vec<u8>, Problem> {
    let entries = clerk.offer.borrow().as_ref().map(|contents| encode(&contents.entries()));
    entries
        .ok_or_else(|| Problem::unavailable("holder", "this issuer holds the register, or is taking it over"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::{Barrier, oneshot};

    use super::*;

    /// The address of an issuer that answers each batch as `judge` says of its size.
    async fn issuer<F: Future<Output = Option<Verdict>> + Send>(
        judge: impl Fn(usize) -> F + Clone + Send + Sync + 'static,
    ) -> String {
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let enter = async move |body: Bytes| {
            let count = decode::<Vec<Line>>(&body).unwrap().len();
            encode(&vec![judge(count).await; count])
        };
        tokio::spawn(transport::serve(listener, Router::new().route(LINES_PATH, post(enter))));
        address
    }

    /// Forwards a request each time that `next` resolves, until `count` have their verdicts.
    async fn forward(addresses: Vec<String>, count: u8, next: impl AsyncFn()) {
        let (peers, (errands, mut queue)) = (Peers { addresses, client: Client::plain() }, Queue::new());
        let ((judged, mut verdicts), answered_at) =
            (mpsc::unbounded_channel::<(Errand, Verdict)>(), watch::Sender::default());
        let phones = async {
            let mut waiting = Vec::new();
            for account in 0..count {
                let (request, (reply, answer)) =
                    (Fingerprint { name: [account; 8], check: [1; 6] }, oneshot::channel());
                assert!(errands.try_send(Errand { run: Day(5), request, reply }).is_ok());
                waiting.push(answer);
                next().await;
            }
            for _ in 0..count {
                assert_eq!(verdicts.recv().await.unwrap().1, Verdict::First);
            }
        };
        tokio::select! {
            never = peers.forward(&mut queue, judged, &answered_at) => match never {},
            served = timeout(Duration::from_secs(60), phones) => served.expect("the phones get no verdict"),
        }
    }

    #[tokio::test]
    async fn an_issuer_that_answers_and_judges_nothing_is_passed_over() {
        let addresses = vec![issuer(async |_| None).await, issuer(async |_| Some(Verdict::First)).await];
        forward(addresses, 1, async || ()).await;
    }

    #[tokio::test]
    async fn a_request_is_forwarded_while_the_one_before_it_waits_for_a_slow_commit() {
        let (commit, arrived) = (Arc::new(Barrier::new(2)), Arc::new(tokio::sync::Semaphore::new(0)));
        let arrivals = arrived.clone();
        let slow = issuer(move |count| {
            let (commit, arrivals) = (commit.clone(), arrivals.clone());
            async move {
                arrivals.add_permits(count);
                // Only two calls that are under way together are answered.
                if count == 1 {
                    commit.wait().await;
                }
                (count == 1).then_some(Verdict::First)
            }
        });
        forward(vec![slow.await], 2, async || arrived.acquire().await.unwrap().forget()).await;
    }
}
