//! A TLS server's side of X25519 and X25519MLKEM768, for many handshakes at once. Each gets secrets of its own, used once.

pub mod ml_kem;

use std::iter::zip;

use rustls::{
    NamedGroup,
    crypto::{CompletedKeyExchange, aws_lc_rs::kx_group::MLKEM768},
};
use x25519_batch::{Exchange, Point, exchange_all};
use zeroize::Zeroizing;

use self::ml_kem::{Key, Lanes};

/// With fewer keys than this, aws-lc is quicker than the lanes.
const FEWEST_IN_LANES: usize = 4;

/// The answer to each client's key share, in order. `None` for another group or an invalid share, which rustls's own groups
/// should then answer or refuse.
pub fn answer_all(shares: &[(NamedGroup, &[u8])]) -> Vec<Option<CompletedKeyExchange>> {
    let parsed = Vec::from_iter(shares.iter().map(|(group, share)| parse(*group, share)));
    let points = Vec::from_iter(parsed.iter().flatten().map(|(_, point)| **point));
    let keys = Vec::from_iter(parsed.iter().flatten().filter_map(|(key, _)| *key));
    let mut random = Zeroizing::new(vec![[0; 32]; points.len() + keys.len()]);
    if aws_lc_rs::rand::fill(random.as_flattened_mut()).is_err() {
        return shares.iter().map(|_| None).collect();
    }
    let (secrets, messages) = random.split_at(points.len());
    let exchanges = exchange_all(secrets, &points);
    let lanes = Lanes::supported().next().filter(|_| keys.len() >= FEWEST_IN_LANES);
    let encapsulated = lanes.map(|lanes| lanes.encapsulate_all(&keys, messages)).unwrap_or_default();

    let (mut exchanges, mut encapsulated) = (exchanges.iter(), encapsulated.iter());
    let answer = |(&(group, _), parsed): (&(NamedGroup, _), Option<(Option<&Key>, _)>)| {
        let (key, exchange) = (parsed?.0, exchanges.next()?);
        // In the hybrid, both our share and the secret are ML-KEM's followed by X25519's.
        let join = |ciphertext: &[u8], secret: &[u8]| {
            let Exchange { public, shared } = exchange.as_ref()?;
            let (pub_key, secret) = ([ciphertext, public].concat(), [secret, &shared[..]].concat().into());
            Some(CompletedKeyExchange { group, pub_key, secret })
        };
        let Some(key) = key else { return join(&[], &[]) };
        match encapsulated.next() {
            Some(made) => made.as_ref().and_then(|made| join(&made.ciphertext, &*made.shared)),
            None => MLKEM768
                .start_and_complete(key)
                .ok()
                .and_then(|it| join(&it.pub_key, it.secret.secret_bytes())),
        }
    };
    zip(shares, parsed).map(answer).collect()
}

fn parse(group: NamedGroup, share: &[u8]) -> Option<(Option<&Key>, &Point)> {
    match (group, share.split_last_chunk()?) {
        (NamedGroup::X25519, ([], point)) => Some((None, point)),
        (NamedGroup::X25519MLKEM768, (key, point)) => Some((Some(key.try_into().ok()?), point)),
        _ => None,
    }
}
