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
    let mut answers = key_exchange::answer_all(&Vec::from_iter(shares.iter().flatten().copied())).into_iter();
    let mut answer = |(_, share): (_, &[u8])| Some((share.to_vec(), answers.next()??));
    shares.iter().map(|share| Answer(share.and_then(&mut answer))).collect()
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
