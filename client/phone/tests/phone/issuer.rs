//! An issuer with one account.

use std::{collections::BTreeMap, sync::OnceLock};

use blind_rsa_signatures::{DefaultRng, Deterministic, KeyPair, PSS, Sha384};
use bytes::Bytes;
use hint::{Conflict, Hint};
use phone::Response;
use protocol::{Day, IssuerKey, TokenRequest};

type Keys = KeyPair<Sha384, PSS, Deterministic>;

#[derive(Clone, Default)]
pub struct Issuer {
    /// The one request that it signs for each day, and its answer.
    pub issued: BTreeMap<Day, (Bytes, Bytes)>,
}

impl Issuer {
    pub fn answer(&mut self, day: Day, request: &Bytes) -> Response {
        let (first, response) =
            self.issued.entry(day).or_insert_with(|| (request.clone(), sign(day, request).unwrap()));
        Some(if first == request { response.clone() } else { conflict_with(first) })
    }
}

/// The body of a 409 for an account that has made `request`.
pub fn conflict_with(request: &[u8]) -> Bytes {
    let salt = [5; 32];
    let [check @ .., _] = hint::check(&salt, &TokenRequest::parse(request).unwrap().blinded);
    Conflict::new(Some(Hint { salt, check })).body().into()
}

pub fn key(day: Day) -> IssuerKey {
    IssuerKey::new(&keys(day).pk.components().n()).unwrap()
}

/// With the key of `day`, whatever the request asks for.
pub fn sign(day: Day, request: &[u8]) -> Response {
    Some(keys(day).sk.blind_sign(TokenRequest::parse(request).unwrap().blinded).ok()?.0.into())
}

/// They come round again, since they are slow to make.
fn keys(day: Day) -> &'static Keys {
    static KEYS: [OnceLock<Keys>; 5] = [const { OnceLock::new() }; 5];
    KEYS[day.0 as usize % KEYS.len()].get_or_init(|| Keys::generate(&mut DefaultRng, 2048).unwrap())
}
