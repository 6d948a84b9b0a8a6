//! What a phone may ask. Only a request's method, path and body are looked at, and a path is parsed and spelled
//! again before it is passed on.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use http::{Method, Request, StatusCode, uri::PathAndQuery};
use protocol::{Hash, MAX_UPLOAD_BYTES};
use serving::{Drain, Outcomes, RequestBody, Site, refusal};
use transport::{Health, Metrics, Problem, read_body};

use crate::{Response, backlog::Backlog, cache::Cache, fronts::Fronts, link::Errand, views::Views};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const UPLOAD_PATH: &str = "/v1/upload";

pub(crate) struct Phones {
    pub drain: Drain,
    pub views: Arc<Views>,
    fronts: Arc<Fronts>,
    cache: Cache,
    backlog: Backlog,
    forwarded: Outcomes,
}

impl Site for Phones {
    async fn answer(&self, request: Request<RequestBody>) -> Response {
        let Some(_in_hand) = self.drain.admit() else {
            return refusal(Problem::unavailable("stopping", "this relay is stopping; try another"));
        };
        let (head, body) = request.into_parts();
        match (&head.method, head.uri.path()) {
            (&Method::POST, oblivious::PATH) => {
                self.forward(oblivious::PATH, oblivious::REQUEST_TYPE, body, oblivious::MAX_REQUEST_BYTES)
                    .await
            }
            // An upload is sealed and its receipt authenticated already, so it may come without a second wrapping.
            (&Method::POST, UPLOAD_PATH) => {
                self.forward(UPLOAD_PATH, "application/octet-stream", body, MAX_UPLOAD_BYTES).await
            }
            (&Method::GET, _) if body.is_unwelcome() => overloaded(),
            (&Method::GET, path) => self.read(path).await.unwrap_or_else(no_such_path),
            _ => no_such_path(),
        }
    }
}

impl Phones {
    pub fn new(fronts: Arc<Fronts>, views: Arc<Views>) -> Self {
        let (cache, forwarded) = (Cache::new(fronts.clone()), Outcomes::new(&["answered", "refused"]));
        Self { drain: Drain::default(), views, fronts, cache, backlog: Backlog::default(), forwarded }
    }

    async fn read(&self, path: &str) -> Option<Response> {
        if let Some(since) = path.strip_prefix("/v1/view/") {
            let (since, is_backed_up) = (since.parse().ok()?, self.backlog.is_long(Instant::now()));
            return Some(if is_backed_up { overloaded() } else { self.views.since(since).await });
        }
        Some(self.cache.get(public_path(path)?).await)
    }

    async fn forward(
        &self,
        path: &'static str,
        media_type: &'static str,
        body: RequestBody,
        limit: usize,
    ) -> Response {
        // Read whole, so that the front does not see the pace of a phone's network.
        let body = match read_body(body, limit, BODY_TIMEOUT).await {
            Ok(body) => Some((media_type, body)),
            Err(problem) => return refusal(problem),
        };
        let waiting = self.backlog.join(Instant::now());
        let answer = self.fronts.send(Errand { path: PathAndQuery::from_static(path), body }).await;
        if answer.status() == StatusCode::OK {
            waiting.answered(Instant::now());
        }
        let is_refused = answer.status() == StatusCode::SERVICE_UNAVAILABLE;
        self.forwarded.count(if is_refused { "refused" } else { "answered" });
        self.drain.last_if_begun(answer)
    }
}

impl Health for Phones {
    fn is_ready(&self) -> bool {
        !self.drain.has_begun() && self.fronts.are_reachable() && self.views.position().is_some()
    }

    fn measure(&self, metrics: &mut Metrics) {
        if let Some((size, time)) = self.views.position() {
            metrics.log(size, time);
        }
        self.drain.measure(metrics);
        let help = "Uploads and other encapsulated requests, by answer.";
        self.forwarded.measure(metrics, "relay_forwarded_total", help);
        metrics.describe("relay_links", "gauge", "Connections open to each front.");
        for (front, links) in self.fronts.links() {
            metrics.sample(&format!("relay_links{{front={front:?}}}"), links);
        }
    }
}

/// The one spelling of `path`, if it is something that phones read.
fn public_path(path: &str) -> Option<String> {
    if let Some(blob) = path.strip_prefix("/v1/blobs/") {
        Some(format!("/v1/blobs/{}", blob.parse::<Hash>().ok()?))
    } else if let Some((id, size)) = path.strip_prefix("/v1/entry/").and_then(|rest| rest.split_once('/')) {
        Some(format!("/v1/entry/{}/{}", id.parse::<Hash>().ok()?, size.parse::<u64>().ok()?))
    } else {
        (path == oblivious::PATH).then(|| path.to_owned())
    }
}

fn overloaded() -> Response {
    refusal(Problem::unavailable("overloaded", "too many phones are checking in; try again later"))
}

fn no_such_path() -> Response {
    refusal(Problem::not_found("no_such_path", "a relay serves only check-ins; see docs/protocol.md"))
}
