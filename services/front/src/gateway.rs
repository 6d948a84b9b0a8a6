//! The gateway of Oblivious HTTP (RFC 9458): a relay's way in. It takes what a phone asks, and nothing else.

use std::{cell::RefCell, sync::Arc, time::Duration};

use anyhow::Context;
use axum::body::Body;
use bytes::Bytes;
use http::{
    HeaderValue, Request, StatusCode,
    header::{CACHE_CONTROL, CONTENT_TYPE},
};
use ohttp_codec::{KeyConfig, MAX_REQUEST_BYTES, Opened, Unopened};
use platform::Seed;
use protocol::{PublicKey, SecretKey};
use serving::{RequestBody, refusal};
use tokio::sync::oneshot;
use transport::{Claim, Problem, read_body};

use crate::phones::{Phones, Response};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// Section 5.3.
const KEY_PROBLEM: &str = r#"{"type":"https://iana.org/assignments/http-problem-types#ohttp-key","#;
/// How a refusal begins if every group on offer is backed up.
const EVERY_GROUP: &str = r#"{"every_group":true,"#;

/// A request, and where to say what it holds.
type Waiting = (Bytes, oneshot::Sender<Result<Opened, Unopened>>);

thread_local! {
    /// What has come to this serving thread in its present round. A process has one gateway.
    static ROUND: RefCell<Vec<Waiting>> = const { RefCell::new(Vec::new()) };
}

pub struct Gateway {
    keys: Arc<ohttp_codec::Gateway>,
}

impl Gateway {
    pub fn new(seeds: &[Seed]) -> anyhow::Result<Self> {
        let keys = ohttp_codec::Gateway::new(seeds.iter().map(|seed| SecretKey::new(seed.bytes())));
        let keys =
            keys.context("two of `gateway_seeds` have the same key id; remove the one that is not offered")?;
        Ok(Self { keys: keys.into() })
    }

    pub fn keys(&self) -> Vec<PublicKey> {
        self.keys.keys().collect()
    }

    /// A refusal is in the clear only if the request was not opened, and so was not passed on.
    pub async fn answer(&self, phones: &Phones, request: Request<RequestBody>) -> Result<Response, Problem> {
        let media_type =
            request.headers().get(CONTENT_TYPE).and_then(|it| it.to_str().ok()?.split(';').next());
        if media_type.is_none_or(|it| !it.trim().eq_ignore_ascii_case(ohttp_codec::REQUEST_TYPE)) {
            let detail = format!("send Content-Type: {}", ohttp_codec::REQUEST_TYPE);
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "wrong_type", detail));
        }
        // A relay serves views itself, so this is the first place to say no, and it is before the key exchange.
        if let Err(problem) = phones.welcome(request.body()) {
            // It cannot see whose uploads wait, so it needs our word that they are not all for one group that is down.
            let opening = if phones.are_groups_backed_up() { EVERY_GROUP } else { "{" };
            return Ok(refusal(problem).map(|problem| [opening.as_bytes(), &problem[1..]].concat().into()));
        }
        let claim = request.body().claim();
        let sealed = read_body(request.into_body(), MAX_REQUEST_BYTES, BODY_TIMEOUT).await?;
        let Opened { request, exchange } = match self.open(sealed).await {
            Ok(opened) => opened,
            Err(why) => return Ok(unopened(why)),
        };
        let (head, body) = target(phones, request, &claim).await.unwrap_or_else(refusal).into_parts();
        let headers =
            head.headers.iter().map(|(name, value)| (name.as_str().into(), value.as_bytes().into()));
        let inner = ohttp_codec::Response { status: head.status.as_u16(), headers: headers.collect(), body };
        Ok(typed(exchange.seal(&inner).into(), ohttp_codec::RESPONSE_TYPE))
    }

    /// The first request of a round starts a task, which runs after all else that is ready and opens them together.
    async fn open(&self, sealed: Bytes) -> Result<Opened, Unopened> {
        let (sender, opened) = oneshot::channel();
        let is_first = ROUND.with_borrow_mut(|round| {
            round.push((sealed, sender));
            round.len() == 1
        });
        if is_first {
            let keys = self.keys.clone();
            tokio::spawn(async move {
                let (sealed, senders): (Vec<_>, Vec<_>) = ROUND.take().into_iter().unzip();
                keys.open_all(&sealed)
                    .into_iter()
                    .zip(senders)
                    .for_each(|(opened, to)| drop(to.send(opened)));
            });
        }
        opened.await.expect("serving threads last as long as the process")
    }
}

/// The configuration of the key that is on offer. It is for other people's clients: phones take the key from the offer.
pub fn key_config(phones: &Phones) -> Result<Response, Problem> {
    let offered =
        phones.mirror.look(|log| Some((log.current_offer()?.offer().gateway, log.cache_control.clone())));
    let no_offer = || Problem::unavailable("no_offer", "no offer is current; try again later");
    let (key, cache_control) = offered.flatten().ok_or_else(no_offer)?;
    let key = key.ok_or_else(|| Problem::not_found("no_gateway", "this deployment has no gateway"))?;
    let mut response = typed(KeyConfig::of(key).encode().into(), ohttp_codec::KEYS_TYPE);
    response.headers_mut().insert(CACHE_CONTROL, cache_control);
    Ok(response)
}

/// What is wrong, in words, if phones are offered a key that this front cannot open.
pub fn problem(phones: &Phones) -> Option<String> {
    let key = phones.mirror.look(|log| log.current_offer()?.offer().gateway)??;
    (!phones.gateway.keys().contains(&key)).then(|| {
        "it lacks the gateway key that is on offer, so encapsulated uploads fail; run `tally machine update` there, \
         or if no folder has that key, `tally gateway offer`"
            .into()
    })
}

/// The router is given no header, so nothing that needs a token could be reached even if its path were let through.
async fn target(
    phones: &Phones,
    request: Option<ohttp_codec::Request>,
    claim: &Claim,
) -> Result<Response, Problem> {
    let malformed = || Problem::bad_request("malformed", "encapsulate a GET or a POST, in Binary HTTP");
    let ohttp_codec::Request { path, body } = request.ok_or_else(malformed)?;
    match (body, path.strip_prefix("/v1/view/")) {
        (Some(upload), _) if path == "/v1/upload" => Ok(phones.answer_upload(Ok(upload)).await),
        (None, Some(since)) => phones.view(since),
        (None, _) if path.starts_with("/v1/entry/") || path.starts_with(digests::PATH) => {
            let request = Request::get(path).body(Body::empty()).map_err(|_| malformed())?;
            Ok(Box::pin(phones.elsewhere(request, claim)).await)
        }
        // We would have to copy and encrypt megabytes for a request of a hundred bytes, even if the caller took none.
        (None, _) if path.starts_with("/v1/blobs/") => {
            Err(Problem::not_found("no_blobs", "the gateway serves no blobs; fetch them through a cache"))
        }
        _ => {
            Err(Problem::not_found("no_such_path", "the gateway serves only check-ins; see docs/protocol.md"))
        }
    }
}

fn unopened(why: Unopened) -> Response {
    let code = if why == Unopened::UnknownKey { "unknown_key" } else { "unreadable" };
    // Either may mean that the client has the wrong key, which the RFC has the problem's `type` say.
    refusal(Problem::bad_request(code, why))
        .map(|problem| [KEY_PROBLEM.as_bytes(), &problem[1..]].concat().into())
}

fn typed(body: Bytes, media_type: &'static str) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
    response
}
