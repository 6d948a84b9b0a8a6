//! What issuers ask of each other, at their status ports and with their own token. Bodies are in `postcard`.
//!
//! | Request | Answer |
//! |---|---|
//! | `POST /v1/lines`, with runs and lines | From the holder: a verdict on each, or none for "ask again" |
//! | `GET /v1/contents` | From any other: the entries of its own copy of the register |

use std::{convert::Infallible, future::pending, time::Duration};

use anyhow::{Result, ensure};
use axum::{
    Router,
    body::Body,
    extract::State,
    routing::{get, post},
};
use futures_util::future::{join_all, try_join_all};
use id_table::Fingerprint;
use protocol::{Day, decode, encode};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};
use transport::{Bytes, Client, Method, Problem, read_body};

use crate::{
    Contents,
    clerk::{Clerk, Errand, MAX_WAITING, Queue},
    contents::Verdict,
    desk::{HEARTBEAT, PACE},
};

const LINES_PATH: &str = "/v1/lines";
const CONTENTS_PATH: &str = "/v1/contents";
/// How long the holder keeps a standby waiting for any one verdict.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(2);
const FORWARD_TIMEOUT: Duration = Duration::from_secs(3);
const CONTENTS_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONTENTS_BYTES: usize = 256 << 20;

/// The other issuers.
#[derive(Clone)]
pub struct Peers {
    pub addresses: Vec<String>,
    pub client: Client,
}

impl Peers {
    /// Has the holder answer the queue, whichever of them that is. It is safe to cancel.
    pub async fn forward(
        &self,
        queue: &mut Queue,
        answered_at: &watch::Sender<Option<Instant>>,
    ) -> Infallible {
        for address in self.addresses.iter().cycle() {
            let mut is_holder = true;
            while is_holder {
                let began = Instant::now();
                let verdicts = self.enter(address, &queue.waiting).await;
                is_holder = verdicts.is_ok();
                if let Ok(verdicts) = verdicts {
                    queue.reply(verdicts);
                    answered_at.send_replace(Some(Instant::now()));
                }
                sleep_until(began + PACE).await;
                _ = timeout(HEARTBEAT, queue.fill()).await;
            }
        }
        pending().await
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

    async fn enter(&self, address: &str, errands: &[Errand]) -> Result<Vec<Option<Verdict>>> {
        let body = encode(&Vec::from_iter(errands.iter().map(|it| (it.run, it.request.to_bytes()))));
        let answer =
            self.client.call(Method::POST, address, LINES_PATH, body.into(), FORWARD_TIMEOUT).await?;
        let verdicts: Vec<_> = decode(&answer.ok()?.body)?;
        ensure!(verdicts.len() == errands.len(), "the answer is malformed");
        Ok(verdicts)
    }
}

/// They must stand behind the guard.
pub fn routes(clerk: Clerk) -> Router {
    Router::new().route(LINES_PATH, post(enter)).route(CONTENTS_PATH, get(contents)).with_state(clerk)
}

async fn enter(State(clerk): State<Clerk>, body: Body) -> Result<Vec<u8>, Problem> {
    let body = read_body(body, 32 * MAX_WAITING, FORWARD_TIMEOUT).await?;
    let lines: Vec<(Day, [u8; Fingerprint::BYTES])> =
        decode(&body).map_err(|why| Problem::bad_request("malformed", why))?;
    if !clerk.is_holder() {
        return Err(Problem::unavailable("not_holder", "this issuer does not hold the register"));
    }
    let clerk = &clerk;
    let enter = |(run, line)| async move {
        timeout(VERDICT_TIMEOUT, clerk.enter(run, Fingerprint::from_bytes(&line))).await.ok().flatten()
    };
    Ok(encode(&join_all(lines.into_iter().map(enter)).await))
}

async fn contents(State(clerk): State<Clerk>) -> Result<Vec<u8>, Problem> {
    let entries = clerk.offer.borrow().as_ref().map(|contents| encode(&contents.entries()));
    entries
        .ok_or_else(|| Problem::unavailable("holder", "this issuer holds the register, or is taking it over"))
}
