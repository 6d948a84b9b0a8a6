//! Partials: one key's exact counts for one release, passed between groups over RA-TLS and nowhere else.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Router, body::Body, extract::State, routing::post};
use bytes::Bytes;
use protocol::{CheckedJob, CheckedKey, Hash, Slots, encode};
use transport::{Method, PeerCertificate, Problem, StatusCode};

use crate::{
    host_api::{read, unavailable},
    node::{Node, Setback},
    state::{Counts, PartialName, Withheld},
};

const PATH: &str = "/v1/partials";
const MAX_NAME_BYTES: usize = 128;
const TIMEOUT: Duration = Duration::from_secs(3);
/// The time allowed for a partial grows by a second for each this many cohorts that it may hold.
const COHORTS_PER_SECOND: u64 = 200_000;
const LONGEST_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) fn router(node: Arc<Node>) -> Router {
    Router::new().route(PATH, post(serve)).with_state(node)
}

/// The counts that `key` took for `job` in `slots`, from the group that holds it.
pub(crate) async fn fetch(
    node: &Node,
    key: &CheckedKey,
    job: &CheckedJob,
    slots: Slots,
) -> Result<Bytes, Setback> {
    let name = PartialName { key: key.public, job: job.id(), slots };
    let partial = if key.group == node.group {
        write(node, name, node.measurement()).await?
    } else {
        let group = node.replicas_of(key.group).await?;
        let timeout = LONGEST_TIMEOUT.min(TIMEOUT + Duration::from_secs(job.cohorts() / COHORTS_PER_SECOND));
        let answer = group.call(Method::POST, PATH, encode(&name).into(), timeout).await?.ok()?;
        let sender = node.other_builds.peer(answer.peer.as_ref().ok_or("the partial came without TLS")?)?;
        if sender.measurement() != key.build() {
            return Err("the partial came from a build other than the one that holds its key".into());
        }
        answer.body
    };
    let counts = partial.strip_prefix(&encode(&name)[..]).ok_or("the partial is not the one asked for")?;
    Ok(partial.slice_ref(counts))
}

async fn serve(
    State(node): State<Arc<Node>>,
    Extension(peer): Extension<PeerCertificate>,
    body: Body,
) -> Result<Bytes, Problem> {
    let asker = node.other_builds.peer(&peer).map_err(|error| forbidden(&error))?;
    write(&node, read(body, MAX_NAME_BYTES).await?, asker.measurement()).await
}

/// The partial `name`, led by its name, if the build `asker` may have it.
async fn write(node: &Node, name: PartialName, asker: Hash) -> Result<Bytes, Problem> {
    let (job, windows) = match node.replica.read(|state| state.partial(&name, &asker)).map_err(unavailable)? {
        Ok(partial) => partial,
        Err(why @ Withheld::NotAReader) => return Err(forbidden(&why)),
        Err(why) => return Err(Problem::unavailable("no_partial", why)),
    };
    let summing =
        tokio::task::spawn_blocking(move || Counts::sum(&job, &windows).to_padded_bytes(&encode(&name)));
    summing.await.map_err(|error| Problem::unavailable("stopping", error))
}

fn forbidden(why: &dyn std::error::Error) -> Problem {
    Problem::new(StatusCode::FORBIDDEN, "not_a_reader", why)
}
