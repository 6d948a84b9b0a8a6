//! The key exchanges of all the hellos of a turn, computed together in vector lanes.
//!
//! rustls asks for one exchange at a time and cannot wait. So the answers are made first, and each is on offer while rustls
//! reads its hello. Every connection gets secrets of its own, used once.

use std::cell::Cell;

use rustls::{
    Error, NamedGroup,
    crypto::{ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup},
};

thread_local!(static ON_OFFER: Cell<Answer> = const { Cell::new(Answer(None)) });

/// A key share and our answer to it, unless the share is invalid or its group has no lanes.
#[derive(Default)]
pub(crate) struct Answer(Option<(Vec<u8>, CompletedKeyExchange)>);

/// A group for rustls, which takes the [`Answer`] on offer if that is for the very share that rustls has read.
#[derive(Debug)]
pub(crate) struct Prepared(pub &'static &'static dyn SupportedKxGroup);

/// One for each of `shares`, in order.
pub(crate) fn answer_all(shares: &[Option<(NamedGroup, &[u8])>]) -> Vec<Answer> {
    let mut answers = in_lanes(&Vec::from_iter(shares.iter().flatten().copied())).into_iter();
    let mut answer = |(_, share): (_, &[u8])| Some((share.to_vec(), answers.next()??));
    shares.iter().map(|share| Answer(share.and_then(&mut answer))).collect()
}

fn in_lanes(shares: &[(NamedGroup, &[u8])]) -> Vec<Option<CompletedKeyExchange>> {
    use rustls::crypto::aws_lc_rs::kx_group::MLKEM768;
    let points =
        Vec::from_iter(shares.iter().map(|(_, share)| share.last_chunk().copied().unwrap_or_default()));
    let mut secrets = zeroize::Zeroizing::new(vec![[0; 32]; points.len()]);
    if points.is_empty() || aws_lc_rs::rand::fill(secrets.as_flattened_mut()).is_err() {
        return Vec::new();
    }
    // In the hybrid, both shares and the secret are ML-KEM's followed by X25519's.
    let answer = |(&(group, share), exchange): (&(_, &[u8]), Option<x25519_batch::Exchange>)| {
        let (first, second) = match (group, share.split_last_chunk::<32>()?.0) {
            (NamedGroup::X25519, []) => (None, exchange?),
            (NamedGroup::X25519MLKEM768, key) => (Some(MLKEM768.start_and_complete(key).ok()?), exchange?),
            _ => return None,
        };
        let (sealed, secret) =
            first.as_ref().map(|it| (&it.pub_key[..], it.secret.secret_bytes())).unwrap_or_default();
        let (pub_key, secret) =
            ([sealed, &second.public].concat(), [secret, &second.shared[..]].concat().into());
        Some(CompletedKeyExchange { group, pub_key, secret })
    };
    shares.iter().zip(x25519_batch::exchange_all(&secrets, &points)).map(answer).collect()
}

impl Answer {
    /// Lets `handshake` use it, once. No secret outlives the call.
    pub fn offer_during<T>(self, handshake: impl FnOnce() -> T) -> T {
        ON_OFFER.set(self);
        let outcome = handshake();
        ON_OFFER.take();
        outcome
    }
}

impl SupportedKxGroup for Prepared {
    fn name(&self) -> NamedGroup {
        self.0.name()
    }

    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        self.0.start()
    }

    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        match ON_OFFER.take().0 {
            Some((answered, answer)) if answered == share && answer.group == self.name() => Ok(answer),
            _ => self.0.start_and_complete(share),
        }
    }
}
