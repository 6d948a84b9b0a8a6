//! The key exchanges of all the handshakes that a thread has in hand, computed together in vector lanes.
//!
//! rustls asks for one exchange at a time and cannot wait. So each connection first names the key share that it will be
//! asked about, and lets the others run. The first to come back answers them all. Every connection gets secrets of its
//! own, used once.

use std::{cell::RefCell, future::poll_fn, task::Poll};

use ml_kem_batch::{KEY_BYTES, Lanes};
use rustls::{
    Error, NamedGroup,
    crypto::{ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup, aws_lc_rs::kx_group::MLKEM768},
};
use tokio::sync::oneshot;
use x25519_batch::{Exchange, Point, exchange_all};
use zeroize::Zeroizing;

/// With fewer keys than this, aws-lc is quicker than the lanes.
const FEWEST_IN_LANES: usize = 4;

thread_local! {
    static ASKED: RefCell<Vec<(Vec<u8>, oneshot::Sender<Prepared>)>> = const { RefCell::new(Vec::new()) };
    static ON_OFFER: RefCell<Prepared> = const { RefCell::new(Prepared(None)) };
}

/// A key share and our answer to it, unless none was found or it is invalid.
#[derive(Default)]
pub(crate) struct Prepared(Option<(Vec<u8>, CompletedKeyExchange)>);

/// A group for rustls, which takes the [`Prepared`] answer if that is for the very share that rustls has read.
#[derive(Debug)]
pub(crate) struct Together(pub &'static &'static dyn SupportedKxGroup);

/// Answers `share`, if its `group` is one that has lanes.
pub(crate) async fn prepare(group: NamedGroup, share: &[u8]) -> Prepared {
    let before_point = share.len().checked_sub(size_of::<Point>());
    if !matches!(
        (group, before_point),
        (NamedGroup::X25519, Some(0)) | (NamedGroup::X25519MLKEM768, Some(KEY_BYTES))
    ) {
        return Prepared(None);
    }
    let (asker, mut answer) = oneshot::channel();
    ASKED.with_borrow_mut(|asked| asked.push((share.to_vec(), asker)));
    let_others_run().await;
    if answer.is_empty() {
        answer_all(ASKED.take());
    }
    answer.try_recv().unwrap_or_default()
}

/// Goes to the back of the thread's queue. Tokio's `yield_now` would also look for new events, and so start the next
/// round without a break.
async fn let_others_run() {
    let mut has_waited = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// Whatever it leaves unanswered, rustls's own group then answers or refuses.
fn answer_all(asked: Vec<(Vec<u8>, oneshot::Sender<Prepared>)>) -> Option<()> {
    let points: Vec<Point> =
        asked.iter().map(|(share, _)| share.last_chunk().copied()).collect::<Option<_>>()?;
    let keys: Vec<&[u8; KEY_BYTES]> = asked.iter().filter_map(|(share, _)| share.first_chunk()).collect();
    let mut random = Zeroizing::new(vec![[0; 32]; points.len() + keys.len()]);
    aws_lc_rs::rand::fill(random.as_flattened_mut()).ok()?;
    let (secrets, messages) = random.split_at(points.len());
    let exchanges = exchange_all(secrets, &points);
    let lanes = Lanes::detect().filter(|_| keys.len() >= FEWEST_IN_LANES);
    let encapsulated = lanes.map(|lanes| lanes.encapsulate_all(&keys, messages)).unwrap_or_default();
    let mut encapsulated = encapsulated.iter();

    for ((share, asker), exchange) in asked.into_iter().zip(&exchanges) {
        // In the hybrid, both our share and the secret are ML-KEM's followed by X25519's.
        let join = |group, ciphertext: &[u8], secret: &[u8]| {
            let Exchange { public, shared } = exchange.as_ref()?;
            let (pub_key, secret) = ([ciphertext, public].concat(), [secret, &shared[..]].concat().into());
            Some(CompletedKeyExchange { group, pub_key, secret })
        };
        let answer = match share.get(..KEY_BYTES).map(|key| (key, encapsulated.next())) {
            None => join(NamedGroup::X25519, &[], &[]),
            Some((_, Some(made))) => made
                .as_ref()
                .and_then(|made| join(NamedGroup::X25519MLKEM768, &made.ciphertext, &*made.shared)),
            Some((key, None)) => (MLKEM768.start_and_complete(key).ok())
                .and_then(|made| join(NamedGroup::X25519MLKEM768, &made.pub_key, made.secret.secret_bytes())),
        };
        _ = asker.send(Prepared(answer.map(|answer| (share, answer))));
    }
    Some(())
}

impl Prepared {
    /// Lets `handshake` use it, once. No secret outlives the call.
    pub fn offer_during<T>(self, handshake: impl FnOnce() -> T) -> T {
        ON_OFFER.set(self);
        let outcome = handshake();
        ON_OFFER.take();
        outcome
    }
}

impl SupportedKxGroup for Together {
    fn name(&self) -> NamedGroup {
        self.0.name()
    }

    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        self.0.start()
    }

    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        match ON_OFFER.take().0 {
            Some((guess, answer)) if guess == share && answer.group == self.name() => Ok(answer),
            _ => self.0.start_and_complete(share),
        }
    }
}
