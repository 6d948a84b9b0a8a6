//! What a phone may ask. Only a request's method, path, body and range are looked at.

use std::{
    convert::identity,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use http::{
    HeaderValue, Method, Request, StatusCode, Version,
    header::{CACHE_CONTROL, CONNECTION},
};
use protocol::{MAX_UPLOAD_BYTES, Upload, service::Outcome};
use serving::{Backlog, Drain, Outcomes, RequestBody, Shed, Site, is_read, refusal};
use transport::{Health, Metrics, Problem, read_body};

use crate::{
    Response,
    bundles::{Bundles, Delivery},
    fronts::{Fronts, no_answer},
    mirror::Mirror,
    reads,
};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Phones {
    pub drain: Drain,
    pub mirror: Arc<Mirror>,
    fronts: Arc<Fronts>,
    bundles: Arc<Bundles>,
    /// Of the encapsulated requests, whose groups we cannot see. They may all be for one that is down, so a front must say otherwise.
    backlog: Backlog,
    forwarded: Outcomes,
}

impl Site for Phones {
    async fn answer(&self, request: Request<RequestBody>) -> Response {
        if let Some(answer) = self.answer_at_once(&request) {
            return answer;
        }
        let Some(_in_hand) = self.drain.admit() else { return refusal(stopping()) };
        // Each body is read whole, so that the front does not see the pace of a phone's network.
        let (answer, is_probe) = match (request.method(), request.uri().path()) {
            (&Method::POST, "/v1/upload") => {
                // The phone has no more to say. To close now saves a packet and a waking, and frees the connection.
                let end = if request.version() == Version::HTTP_2 { identity } else { last };
                let upload = read_body(request.into_body(), MAX_UPLOAD_BYTES, BODY_TIMEOUT).await;
                let is_probe = upload.as_ref().is_ok_and(|upload| probe::is_probe(upload));
                (async { self.upload(upload?).await }.await.map(end), is_probe)
            }
            (&Method::POST, ohttp_codec::PATH) => {
                (Box::pin(self.encapsulated(request.into_body())).await, false)
            }
            (method, path) if is_read(method) => {
                return self.drain.last_if_begun(Box::pin(self.inquire(path)).await.unwrap_or_else(refusal));
            }
            _ => return refusal(reads::no_such_path()),
        };
        // Anyone can send an upload for an unknown offer, so those are kept apart from the refusals that page.
        let refused =
            answer.as_ref().err().filter(|problem| problem.status == StatusCode::SERVICE_UNAVAILABLE);
        if !is_probe {
            self.forwarded.count(refused.map_or("answered", |problem| &problem.code));
        }
        self.drain.last_if_begun(answer.unwrap_or_else(refusal))
    }

    fn answer_at_once(&self, request: &Request<RequestBody>) -> Option<Response> {
        if !self.drain.has_begun() && begins_an_attempt(request) && self.is_backed_up() {
            if !is_read(request.method()) {
                self.forwarded.count("overloaded");
            }
            let mut answer = refusal(overloaded());
            answer.extensions_mut().insert(Shed);
            return Some(answer);
        }
        let is_inquiry = request.uri().path().starts_with(digests::PATH) && !request.body().is_unwelcome();
        (is_read(request.method()) && !is_inquiry)
            .then(|| reads::with_lifetime(request.uri().path(), self.read(request).unwrap_or_else(refusal)))
    }
}

impl Phones {
    /// Bundles are sent from the calling runtime.
    pub fn new(fronts: Arc<Fronts>, mirror: Arc<Mirror>) -> Self {
        let (backlog, forwarded) =
            (Backlog::default(), Outcomes::new(&["answered", "unknown_offer", "refused"]));
        let bundles = Bundles::new(fronts.clone());
        Self { drain: Drain::default(), mirror, fronts, bundles, backlog, forwarded }
    }

    /// For `tally status`: why phones cannot check in here, if they cannot.
    pub fn problem(&self) -> Option<String> {
        self.fronts.problem().or_else(|| self.mirror.shown().problem(Instant::now()))
    }

    /// Whether it has a log, and a front to follow it from.
    pub fn has_started(&self) -> bool {
        !self.drain.has_begun() && self.fronts.are_reachable() && self.mirror.position().is_some()
    }

    fn read(&self, request: &Request<RequestBody>) -> Result<Response, Problem> {
        let (_in_hand, path) = (self.drain.admit().ok_or_else(stopping)?, request.uri().path());
        match path.strip_prefix("/v1/view/") {
            _ if request.body().is_unwelcome() => Err(overloaded()),
            Some(since) => reads::view(&self.mirror.shown(), since),
            None => reads::other(&self.mirror.shown(), path, request.headers())
                .map(|answer| self.drain.until_written(answer)),
        }
    }

    /// Never during an offer's minute. The operator decides how long uploads wait, and could so thin the crowd that reads it.
    fn is_backed_up(&self) -> bool {
        let shown = self.mirror.shown();
        if shown.is_on_hold(Instant::now()) {
            return false;
        }
        let on_offer = shown.log.current_offer().into_iter().flat_map(|offer| offer.weights());
        self.backlog.refuses(Instant::now()) && self.fronts.say_every_group_is_backed_up()
            || self.bundles.are_backed_up(on_offer.map(|(group, _)| group))
    }

    async fn upload(&self, upload: Bytes) -> Result<Response, Problem> {
        let delivery = self.submit(upload)?;
        match delivery.await.unwrap_or(Some(Outcome::Retry)) {
            Some(Outcome::Receipt(receipt)) => Ok(Response::new(Bytes::from_owner(receipt))),
            Some(Outcome::Invalid) => Err(Problem::bad_request(
                "unreadable",
                "the upload does not fit its offer or does not open, so it was damaged or wrongly sealed",
            )),
            Some(Outcome::Unknown) => Err(unknown_offer()),
            Some(Outcome::Retry) => Err(no_answer()),
            None => Err(self.fronts.no_room()),
        }
    }

    /// An upload's header names its key, and the log says which group holds that.
    fn submit(&self, upload: Bytes) -> Result<Delivery, Problem> {
        let header = Upload::parse(&upload).map_err(|why| Problem::bad_request("malformed", why))?.header;
        let group = {
            let catalog = &self.mirror.shown().log.catalog;
            catalog.offer(&header.offer).and(catalog.key(&header.key)).ok_or_else(unknown_offer)?.0.group
        };
        Ok(self.bundles.submit(group, upload))
    }

    /// The only read that reaches a front. It names no more than the retry that came just before it.
    async fn inquire(&self, path: &str) -> Result<Response, Problem> {
        let inquiry = digests::Inquiry::parse(path).ok_or_else(reads::no_such_path)?;
        let mut answer = Response::new(self.fronts.inquire(inquiry).await?);
        answer.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        Ok(answer)
    }

    async fn encapsulated(&self, body: RequestBody) -> Result<Response, Problem> {
        let sealed = read_body(body, ohttp_codec::MAX_REQUEST_BYTES, BODY_TIMEOUT).await?;
        let place = self.backlog.join(1, Instant::now());
        let answer = self.fronts.encapsulated(sealed).await?;
        place.answered(Instant::now());
        Ok(reads::typed(answer, ohttp_codec::RESPONSE_TYPE))
    }
}

impl Health for Phones {
    fn is_ready(&self) -> bool {
        self.has_started() && self.mirror.shown().is_current(Instant::now())
    }

    fn measure(&self, metrics: &mut Metrics) {
        if let Some((size, time)) = self.mirror.position() {
            metrics.log(size, time);
        }
        self.drain.measure(metrics);
        let help = "Uploads and other encapsulated requests, by answer.";
        self.forwarded.measure(metrics, "relay_forwarded_total", help);
        let links = self.fronts.links().map(|(front, links)| (front, links as u64));
        metrics.gauges("relay_links", "Connections open to each front.", "front", links);
        metrics.latency(
            "relay_bundle_seconds",
            "From sending a bundle until a front's answer.",
            &self.bundles.latency,
        );
    }
}

/// A view does, and so does a retry. Retries that were never shed would keep the queue longer than phones wait.
fn begins_an_attempt(request: &Request<RequestBody>) -> bool {
    match request.uri().path() {
        "/v1/upload" => request.method() == Method::POST && request.body().is_first(),
        path => is_read(request.method()) && path.starts_with("/v1/view/"),
    }
}

fn last(mut answer: Response) -> Response {
    answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    answer
}

fn stopping() -> Problem {
    Problem::unavailable("stopping", "this relay is stopping; try another")
}

fn overloaded() -> Problem {
    Problem::unavailable("overloaded", "too many phones are checking in; try again later")
}

fn unknown_offer() -> Problem {
    Problem::unavailable(
        "unknown_offer",
        "the upload's offer or key is not known here yet; if it is in the ledger, send the same bytes again",
    )
}
