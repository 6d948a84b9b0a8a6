//! A phone's `GET`s, but for inquiries. None of them waits for anything, and none reaches a front.

use std::time::Instant;

use bytes::Bytes;
use http::{
    HeaderMap, HeaderValue,
    header::{CACHE_CONTROL, CONTENT_TYPE},
};
use ohttp_codec::KeyConfig;
use protocol::encode;
use serving::{Kept, part_of};
use transport::Problem;

use crate::{Response, shown::Shown};

pub(crate) fn view(shown: &Shown, since: &str) -> Result<Response, Problem> {
    let (_, views) = shown.views(Instant::now()).ok_or_else(no_offer)?;
    views.since(&shown.log, since.parse().map_err(|_| no_such_path())?).map(Response::new).ok_or_else(behind)
}

/// Any read but a view.
pub(crate) fn other(shown: &Shown, path: &str, headers: &HeaderMap) -> Result<Response, Problem> {
    if let Some(hash) = path.strip_prefix("/v1/blobs/") {
        let unnamed =
            || Problem::not_found("no_such_blob", "a relay has only the blobs that its offer names");
        let mut blob =
            part_of(shown.blob(&hash.parse().map_err(|_| no_such_path())?).ok_or_else(unnamed)?, headers);
        blob.extensions_mut().insert(Kept);
        Ok(blob)
    } else if let Some(rest) = path.strip_prefix("/v1/entry/") {
        let parsed = rest.split_once('/').and_then(|(id, size)| id.parse().ok().zip(size.parse().ok()));
        let (id, size) = parsed.ok_or_else(no_such_path)?;
        match shown.log.prove(&id, size) {
            Some(proven) => Ok(Response::new(encode(&proven).into())),
            None if size > shown.log.tree.size() => Err(behind()),
            None => Err(Problem::not_found("no_such_entry", "the log did not hold that entry at that size")),
        }
    } else if path == ohttp_codec::PATH {
        let (offer, _) = shown.views(Instant::now()).ok_or_else(no_offer)?;
        let no_gateway = || Problem::not_found("no_gateway", "this deployment has no gateway");
        let key = KeyConfig::of(offer.offer().gateway.ok_or_else(no_gateway)?);
        Ok(typed(key.encode().into(), ohttp_codec::KEYS_TYPE))
    } else {
        Err(no_such_path())
    }
}

/// A cache may choose how long to keep an answer that does not say. That suits only entries and blobs, which never change.
/// The relay alone decides for how long an offer is shown.
pub(crate) fn with_lifetime(path: &str, mut answer: Response) -> Response {
    if !answer.status().is_success() || path.starts_with("/v1/view/") || path == ohttp_codec::PATH {
        answer.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    }
    answer
}

pub(crate) fn typed(body: Bytes, media_type: &'static str) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
    response
}

pub(crate) fn no_such_path() -> Problem {
    Problem::not_found("no_such_path", "a relay serves only check-ins; see docs/protocol.md")
}

fn no_offer() -> Problem {
    Problem::unavailable("no_offer", "this relay has no current offer; try again later")
}

fn behind() -> Problem {
    Problem::unavailable("behind", "this relay has not seen your checkpoint yet; try again")
}
