//! Sending an upload through a relay, by Oblivious HTTP.
//!
//! The gateway's key comes from the offer that the upload was sealed under, or for an inquiry from the current one. So it is on the
//! ledger, and a front or a relay cannot mark one phone by giving it a key of its own.

use ohttp_codec::{Exchange, KeyConfig};
use protocol::PublicKey;

use crate::{Config, Refusal, Request, Response, upload::Pending};

/// A request that sends an upload, and what opens the answer.
pub(crate) type Wrapped = (Request, Option<Exchange>);

/// Encapsulates `pending` afresh, if the phone is set up so.
pub(crate) fn wrap(config: &Config, pending: &Pending) -> Result<Wrapped, Refusal> {
    wrap_request(config, pending.gateway, Request::upload(pending.bytes().ok_or(Refusal::OutOfStep)?.clone()))
}

/// The same for any request, with the `gateway` of a logged offer.
pub(crate) fn wrap_request(
    config: &Config,
    gateway: Option<PublicKey>,
    bare: Request,
) -> Result<Wrapped, Refusal> {
    if !config.encapsulates() {
        return Ok((bare, None));
    }
    // A receipt fits in the room for the encapsulation.
    let answer_bytes = if bare.body.is_some() { 0 } else { bare.max_response_bytes };
    let inner = ohttp_codec::Request { path: bare.path, body: bare.body };
    let sealed = gateway.and_then(|key| KeyConfig::of(key).encapsulate(&inner));
    let (sealed, exchange) = sealed.ok_or(Refusal::NoGateway)?;
    Ok((Request::encapsulated(sealed.into(), answer_bytes), Some(exchange)))
}

/// The answer inside `response`, if the request was encapsulated.
pub(crate) fn unwrap(exchange: Option<Exchange>, response: Response) -> Response {
    let Some(exchange) = exchange else { return response };
    exchange.open(&response?).filter(|inner| inner.status == 200).map(|inner| inner.body)
}
