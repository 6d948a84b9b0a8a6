//! The two requests of a check-in. They are nearly all of a front's work, so they are matched before any router.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::{Body, to_bytes},
    middleware::map_response,
};
use bytes::Bytes;
use http::{Method, Request, header::CACHE_CONTROL};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use protocol::{
    Catalog, GroupId, Header, MAX_ENTRY_BYTES, MAX_UPLOAD_BYTES, Upload,
    service::{BUNDLE_PATH, Outcome},
};
use serving::{RequestBody, Site, is_read, refusal};
use tokio::{runtime::Handle, task::JoinSet};
use transport::{Claim, Problem, read_body};

use crate::{
    bundles,
    freshness::Freshness,
    gateway::{self, Gateway},
    groups::Groups,
    mirror::Mirror,
    problems::standardise,
    vitals::Vitals,
};

const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// What a request for the router is charged before it runs. Its answer is made on another thread, and is charged only
/// when it comes back. An entry with its proof is the longest that a stranger can have made for him.
const ROUTED_BYTES: usize = MAX_ENTRY_BYTES + (8 << 10);

pub type Response = http::Response<Bytes>;

pub struct Phones {
    pub vitals: Arc<Vitals>,
    pub mirror: Mirror,
    pub gateway: Gateway,
    pub groups: Arc<Groups>,
    others: TowerToHyperService<Router>,
    others_run_on: Handle,
}

impl Site for Phones {
    async fn answer(&self, request: Request<RequestBody>) -> Response {
        if let Some(answer) = self.answer_at_once(&request) {
            return answer;
        }
        let drain = &self.vitals.drain;
        let Some(_in_hand) = drain.admit() else { return refusal(stopping()) };
        let (method, path) = (request.method(), request.uri().path());
        if method == Method::POST && path == "/v1/upload" {
            let upload = read_body(request.into_body(), MAX_UPLOAD_BYTES, UPLOAD_TIMEOUT).await;
            drain.last_if_begun(self.answer_upload(upload).await)
        } else if method == Method::POST && path == BUNDLE_PATH {
            drain.last_if_begun(
                Box::pin(bundles::answer(self, request.into_body())).await.unwrap_or_else(refusal),
            )
        } else if method == Method::POST && path == ohttp_codec::PATH {
            drain.last_if_begun(Box::pin(self.gateway.answer(self, request)).await.unwrap_or_else(refusal))
        } else if is_read(method) && path == ohttp_codec::PATH {
            gateway::key_config(self).unwrap_or_else(refusal)
        } else {
            let claim = request.body().claim();
            drain.until_written(Box::pin(self.elsewhere(request.map(Body::new), &claim)).await)
        }
    }

    fn answer_at_once(&self, request: &Request<RequestBody>) -> Option<Response> {
        let since = request.uri().path().strip_prefix("/v1/view/").filter(|_| is_read(request.method()))?;
        let Some(_in_hand) = self.vitals.drain.admit() else { return Some(refusal(stopping())) };
        Some(self.welcome(request.body()).and_then(|()| self.view(since)).unwrap_or_else(refusal))
    }
}

impl Phones {
    /// `others` gets every request that is not part of a check-in, on the calling runtime.
    pub fn new(freshness: Freshness, gateway: Gateway, others: Router) -> Self {
        Self {
            mirror: freshness.mirror.clone(),
            groups: freshness.groups.clone(),
            vitals: Arc::new(Vitals::new(freshness)),
            gateway,
            others: TowerToHyperService::new(others.layer(map_response(standardise))),
            others_run_on: Handle::current(),
        }
    }

    /// Some of these take a while, and must not hold up the check-ins that share their connection's thread.
    pub async fn elsewhere(&self, request: Request<Body>, claim: &Claim) -> Response {
        claim.grow(ROUTED_BYTES);
        let mut task = JoinSet::new();
        let answer = self.others.call(request);
        let whole = async {
            let Ok(answer) = answer.await;
            let (head, body) = answer.into_parts();
            to_bytes(body, usize::MAX).await.map(|body| Response::from_parts(head, body))
        };
        task.spawn_on(whole, &self.others_run_on);
        match task.join_next().await {
            Some(Ok(Ok(response))) => response,
            _ => refusal(stopping()),
        }
    }

    /// For a check-in's first request, the cheapest place to say no. Those that are further on are served first.
    pub fn welcome(&self, body: &RequestBody) -> Result<(), Problem> {
        if body.is_unwelcome() || self.are_groups_backed_up() {
            return Err(Problem::unavailable(
                "overloaded",
                "too many phones are checking in; try again later",
            ));
        }
        Ok(())
    }

    pub fn are_groups_backed_up(&self) -> bool {
        self.groups.are_backed_up(|| self.mirror.groups_on_offer())
    }

    pub fn view(&self, since: &str) -> Result<Response, Problem> {
        let not_a_size =
            |_| Problem::bad_request("bad_size", "ask for /v1/view/ and the size of your last checkpoint");
        let since = since.parse().map_err(not_a_size)?;
        self.vitals.freshness.check()?;
        let view =
            self.mirror.look(|log| Some((log.views.as_ref()?.since(log, since), log.cache_control.clone())));
        match view.flatten() {
            Some((Some(view), cache_control)) => {
                let mut response = Response::new(view);
                response.headers_mut().insert(CACHE_CONTROL, cache_control);
                Ok(response)
            }
            Some((None, _)) => {
                Err(Problem::unavailable("behind", "this front has not seen your checkpoint yet; try again"))
            }
            None => Err(Problem::unavailable("no_offer", "no offer is current; try again later")),
        }
    }

    pub async fn answer_upload(&self, upload: Result<Bytes, Problem>) -> Response {
        let (arrived, is_probe) = (Instant::now(), upload.as_ref().is_ok_and(|it| probe::is_probe(it)));
        match async { self.upload(upload?).await }.await {
            // The counts are of phones.
            outcome if is_probe => outcome.and_then(Self::spell).unwrap_or_else(refusal),
            Ok(outcome) => {
                self.vitals.count_outcomes(arrived, &[outcome]);
                Self::spell(outcome).unwrap_or_else(refusal)
            }
            Err(problem) => {
                self.vitals.count_refusal(&problem.code);
                refusal(problem)
            }
        }
    }

    async fn upload(&self, upload: Bytes) -> Result<Outcome, Problem> {
        let header = Upload::parse(&upload).map_err(|why| Problem::bad_request("malformed", why))?.header;
        let group = self.mirror.read(|catalog| group_of(&header, catalog)).flatten();
        match group.and_then(|group| self.route_for_uploads(group)) {
            Some(route) => route.batcher.deliver(upload).await.ok_or_else(overloaded),
            None => Ok(Outcome::Unknown),
        }
    }

    /// It tells only a group that is on offer which slot has begun. Another may not have read that its later slots are closed.
    pub fn route_for_uploads(&self, group: GroupId) -> Option<Arc<crate::groups::Route>> {
        let route = self.groups.get(group)?;
        self.mirror.read(|catalog| {
            let now = protocol::Slot::at(catalog.position().time());
            if catalog.current_offer(now).is_some_and(|offer| offer.keys().iter().any(|it| it.group == group))
            {
                route.batcher.note_begun(now);
            }
        });
        Some(route)
    }

    fn spell(outcome: Outcome) -> Result<Response, Problem> {
        match outcome {
            Outcome::Receipt(receipt) => Ok(Response::new(Bytes::from_owner(receipt))),
            Outcome::Unknown => Err(Problem::unavailable(
                "unknown_offer",
                "the upload's offer, key or slot is not known here yet, or its build is retired; until its slot has closed, send the same bytes again",
            )),
            Outcome::Invalid => Err(Problem::bad_request(
                "unreadable",
                "the upload does not fit its offer or does not open, so it was damaged or wrongly sealed",
            )),
            Outcome::Retry => Err(Problem::unavailable(
                "no_quorum",
                "the aggregators cannot decide now; send the same bytes again",
            )),
        }
    }
}

/// The group that an upload is for, if its offer and its key are both in the log, and the key's build is not retired.
pub fn group_of(header: &Header, catalog: &Catalog) -> Option<GroupId> {
    let (key, _) = catalog.offer(&header.offer).and(catalog.key(&header.key))?;
    (!catalog.is_retired(&key.build())).then_some(key.group)
}

pub fn stopping() -> Problem {
    Problem::unavailable("stopping", "this front is stopping; try another")
}

pub fn overloaded() -> Problem {
    Problem::unavailable("overloaded", "too many uploads are waiting; send the same bytes again later")
}
