//! The way to the [`Desk`](crate::desk::Desk), for phones' requests and for those that a standby forwards.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use axum::{Router, body::Body, extract::State, routing::post};
use futures_util::future::join_all;
use id_table::{Fingerprint, Use};
use protocol::{Day, Hash, decode, encode};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::timeout,
};
use transport::{Client, Method, Metrics, Problem, read_body};

use crate::archive::Archive;

/// Requests that may wait for a commit.
pub const MAX_WAITING: usize = 4096;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// As for a replica. By then every request that waits for the write has been refused.
const HANGS_AFTER: Duration = Duration::from_secs(10);
/// In percent of a keeper's limit.
const NEARLY_FULL: u64 = 75;

/// The body lists runs and lines. The answer has a byte for each: its place in [`USES`], or any other for "ask again".
const FORWARD_PATH: &str = "/v1/lines";
const FORWARD_TIMEOUT: Duration = Duration::from_secs(2);
const USES: [Use; 3] = [Use::First, Use::Retry, Use::Second];

#[derive(Clone)]
pub struct Clerk {
    pub errands: mpsc::Sender<Errand>,
    /// The calendar's word on which runs are over.
    pub first_run: watch::Sender<u32>,
    pub standing: watch::Receiver<Standing>,
    pub writing_since: watch::Receiver<Option<Instant>>,
    pub archive: Arc<Archive>,
    /// The key by which the keepers should know us.
    pub key: Hash,
}

pub struct Errand {
    pub run: Day,
    pub request: Fingerprint,
    pub reply: oneshot::Sender<Use>,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Standing {
    Holder,
    Standby,
    /// What it waits for.
    Lacks(String),
}

impl Clerk {
    /// Answers once the account's line is committed. After `None` it may or may not be: ask again.
    pub async fn enter(&self, run: Day, request: Fingerprint) -> Option<Use> {
        let (reply, answer) = oneshot::channel();
        self.errands.try_send(Errand { run, request, reply }).ok()?;
        timeout(COMMIT_TIMEOUT, answer).await.ok()?.ok()
    }

    pub fn forget_before(&self, run: Day) {
        self.first_run.send_replace(run.0);
    }

    /// What keeps it from recording requests.
    pub fn lacks(&self) -> Option<String> {
        match (&*self.standing.borrow(), self.archive.missing()) {
            _ if self.disk_hangs() => Some("its disk, which hangs: a write has not ended for seconds".into()),
            (Standing::Lacks(what), _) => Some(what.clone()),
            (_, 0) => None,
            (_, chunks) => {
                Some(format!("{chunks} more chunks of its register, from its disk or any keeper's"))
            }
        }
    }

    /// Whether a write has not ended for seconds.
    fn disk_hangs(&self) -> bool {
        self.writing_since.borrow().is_some_and(|since| since.elapsed() > HANGS_AFTER)
    }

    /// What will keep it from recording requests, unless someone acts.
    pub fn problems(&self) -> impl Iterator<Item = String> {
        self.archive.rooms().into_iter().filter_map(|(keeper, room)| match room.fullness {
            _ if room.key != Some(self.key) => Some(format!(
                "{keeper} lacks the issuer's key; give it the lines that `tally migrate` prints"
            )),
            full @ NEARLY_FULL.. => Some(format!(
                "the issuer's register takes {full}% of what {keeper} allows; raise `max_gib` there"
            )),
            _ => None,
        })
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        let is_holder = *self.standing.borrow() == Standing::Holder;
        metrics.gauge(
            "issuer_is_holder",
            "Whether it holds the register, and is no standby.",
            u64::from(is_holder),
        );
        metrics.gauge(
            "issuer_keeper_fullness_percent",
            "How much the register takes of the lowest `max_gib` among the keepers.",
            self.archive.rooms().values().map(|room| room.fullness).max().unwrap_or(0),
        );
    }

    /// For the other issuers.
    pub fn routes(&self) -> Router {
        Router::new().route(FORWARD_PATH, post(enter_forwarded)).with_state(self.clone())
    }
}

/// Asks the issuer at `address` to [enter](Clerk::enter) the requests.
pub async fn forward(client: &Client, address: &str, errands: &[Errand]) -> Result<Vec<Option<Use>>> {
    let body = encode(&Vec::from_iter(errands.iter().map(|it| (it.run, it.request.to_bytes()))));
    let answer =
        client.call(Method::POST, address, FORWARD_PATH, body.into(), FORWARD_TIMEOUT).await?.ok()?;
    ensure!(answer.body.len() == errands.len(), "the answer is malformed");
    Ok(answer.body.iter().map(|place| USES.get(usize::from(*place)).copied()).collect())
}

async fn enter_forwarded(State(clerk): State<Clerk>, body: Body) -> Result<Vec<u8>, Problem> {
    let body = read_body(body, 32 * MAX_WAITING, FORWARD_TIMEOUT).await?;
    let lines: Vec<(Day, [u8; Fingerprint::BYTES])> =
        decode(&body).map_err(|why| Problem::bad_request("malformed", why))?;
    if *clerk.standing.borrow() != Standing::Holder {
        return Err(Problem::unavailable("not_holder", "this issuer does not hold the register"));
    }
    let uses =
        join_all(lines.iter().map(|(run, line)| clerk.enter(*run, Fingerprint::from_bytes(line)))).await;
    let place = |known| USES.iter().position(|it| Some(*it) == known).map_or(u8::MAX, |place| place as u8);
    Ok(uses.into_iter().map(place).collect())
}
