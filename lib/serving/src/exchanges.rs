//! The X25519 of all the handshakes that a thread has in hand, computed together in vector lanes.
//!
//! rustls asks for one exchange at a time and cannot wait. So each connection first *announces* the key share that it
//! expects to be asked about, and lets the others run. The first question then answers them all. Every connection
//! gets a secret of its own, used once.

use std::{cell::RefCell, future::poll_fn, sync::Arc, task::Poll, time::Duration};

use rustls::{
    Error, NamedGroup, PeerMisbehaved,
    crypto::{
        ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup,
        aws_lc_rs::kx_group::{MLKEM768, X25519, X25519MLKEM768},
    },
};
use x25519_batch::{Exchange, Point, exchange_all};
use zeroize::Zeroizing;

use crate::lag::Stopwatch;

/// Enough to fill the lanes many times, and few enough to search.
const MAX_TOGETHER: usize = 64;
/// Handshakes that may wait for a place among those. Their turns are so quick that `lag` cannot see them queue.
const MAX_WAITING: usize = 4 * MAX_TOGETHER;
/// More may wait after a stall, but none for longer than this. Otherwise every handshake could be for a caller who has left.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Each kind of key share that ends in an X25519 point: its group, how it begins, and the bytes before the point.
const SHARES: [(NamedGroup, [u8; 4], usize); 2] = [
    (NamedGroup::X25519, [0x00, 0x1d, 0x00, 0x20], 0),
    (NamedGroup::X25519MLKEM768, [0x11, 0xec, 0x04, 0xc0], 1184),
];

thread_local! {
    /// Each announced share, with its exchange once that is computed.
    static ANNOUNCED: RefCell<Vec<(Point, Option<Exchange>)>> = const { RefCell::new(Vec::new()) };
    /// Each handshake that waits to announce its share holds a clone.
    static WAITING: Arc<()> = Arc::default();
}

/// X25519 for rustls, quicker for shares that were announced.
#[derive(Debug)]
pub(crate) struct Together;

/// X25519MLKEM768 for rustls, with [`Together`] for its X25519. Phones' own systems offer it first.
#[derive(Debug)]
pub(crate) struct HybridTogether;

/// Withdraws an announcement when it is dropped, on the same thread, so that no secret outlives its handshake.
pub(crate) struct Announced(Point);

/// What looks like the X25519 point in a ClientHello's share for `group`. A wrong guess only wastes an exchange.
pub(crate) fn guess_share(hello: &[u8], group: NamedGroup) -> Option<Point> {
    let (_, prefix, skipped) = SHARES.into_iter().find(|(known, ..)| *known == group)?;
    let start = hello.windows(prefix.len()).position(|window| window == prefix)? + prefix.len();
    hello.get(start + skipped..)?.first_chunk().copied()
}

/// Says that rustls will soon ask this thread about `share`, and lets other connections say the same.
/// `None` if its turn was so long in coming that the caller may have given up.
pub(crate) async fn announce(share: Point) -> Option<Announced> {
    // Those that fill the list are ahead in the queue. To go on alone would make a rush dearer than a lull.
    let waiting = WAITING.with(Arc::clone);
    let mut waited = None;
    while ANNOUNCED.with_borrow(Vec::len) >= MAX_TOGETHER {
        waited.get_or_insert_with(Stopwatch::start);
        let_others_run().await;
    }
    if waited.is_some_and(|it| it.read() > LONGEST_WAIT) {
        return None;
    }
    drop(waiting);
    ANNOUNCED.with_borrow_mut(|all| all.push((share, None)));
    let announced = Announced(share);
    let_others_run().await;
    Some(announced)
}

/// Whether this thread has as many handshakes waiting as it can finish soon.
pub(crate) fn are_backed_up() -> bool {
    WAITING.with(Arc::strong_count) > MAX_WAITING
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

impl Drop for Announced {
    fn drop(&mut self) {
        ANNOUNCED.with_borrow_mut(|all| all.retain(|(share, _)| *share != self.0));
    }
}

/// A fresh exchange with `share`, unless that has low order. Answers every other announcement on the way.
fn exchange(share: &Point, all: &mut Vec<(Point, Option<Exchange>)>) -> Option<Exchange> {
    let place = all.iter().position(|(announced, _)| announced == share).unwrap_or_else(|| {
        all.push((*share, None));
        all.len() - 1
    });
    if all[place].1.is_none() {
        let (shares, answers): (Vec<Point>, Vec<_>) = all
            .iter_mut()
            .filter(|(_, answer)| answer.is_none())
            .map(|(share, answer)| (*share, answer))
            .unzip();
        let mut secrets = Zeroizing::new(vec![[0; 32]; shares.len()]);
        aws_lc_rs::rand::fill(secrets.as_flattened_mut()).ok()?;
        answers.into_iter().zip(exchange_all(&secrets, &shares)).for_each(|(answer, made)| *answer = made);
    }
    all.swap_remove(place).1
}

impl SupportedKxGroup for Together {
    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }

    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        X25519.start()
    }

    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        let exchange = |share| ANNOUNCED.with_borrow_mut(|all| exchange(share, all));
        let Exchange { public, shared } =
            share.try_into().ok().and_then(exchange).ok_or(PeerMisbehaved::InvalidKeyShare)?;
        Ok(CompletedKeyExchange { group: self.name(), pub_key: public.to_vec(), secret: shared[..].into() })
    }
}

impl SupportedKxGroup for HybridTogether {
    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        X25519MLKEM768.start()
    }

    /// Both shares, and the secret, are ML-KEM's followed by X25519's.
    fn start_and_complete(&self, share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        let (key, point) = share.split_last_chunk::<32>().ok_or(PeerMisbehaved::InvalidKeyShare)?;
        let (first, second) = (MLKEM768.start_and_complete(key)?, Together.start_and_complete(point)?);
        let secret = [first.secret.secret_bytes(), second.secret.secret_bytes()].concat().into();
        Ok(CompletedKeyExchange {
            group: self.name(),
            pub_key: [first.pub_key, second.pub_key].concat(),
            secret,
        })
    }
}
