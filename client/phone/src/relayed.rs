//! Sending an upload through a relay, by Oblivious HTTP.
//!
//! The gateway's key comes from an offer, and from nowhere else. So it is on the
//! ledger, and a front or a relay cannot mark one phone by giving it a key of its own.

use ohttp_codec::{Exchange, KeyConfig};
use protocol::PublicKey;

use crate::{Config, Refusal, Request, Response, upload::Pending};

/// A request that sends an upload, and what opens the answer.
pub(crate) type Wrapped = (Request, Option<Exchange>);

/// Encapsulates `pending` afresh, if the phone is set up so.
pub(crate) fn wrap(config: &Config, pending: &Pending) -> Result<Wrapped, Refusal> {
    let bare = Request::upload(pending.upload.clone());
    if config.encapsulates() { encapsulate(bare, pending.gateway) } else { Ok((bare, None)) }
}

pub(crate) fn encapsulate(bare: Request, gateway: Option<PublicKey>) -> Result<Wrapped, Refusal> {
    let inner = ohttp_codec::Request { path: bare.path, body: bare.body };
    let sealed = gateway.and_then(|key| KeyConfig::of(key).encapsulate(&inner));
    let (sealed, exchange) = sealed.ok_or(Refusal::NoGateway)?;
    Ok((Request::encapsulated(sealed.into()), Some(exchange)))
}

/// The answer inside `response`, if the request was encapsulated.
pub(crate) fn unwrap(exchange: Option<Exchange>, response: Response) -> Response {
    let Some(exchange) = exchange else { return response };
    exchange.open(&response?).filter(|inner| inner.status == 200).map(|inner| inner.body)
}
