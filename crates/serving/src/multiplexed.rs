//! An HTTP/2 connection as one task. Its streams are polled in place, because a task for each would cost as much as
//! a view does, and so that a round's answers leave in one write.

use std::{
    cell::RefCell,
    future::poll_fn,
    mem::replace,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use h2::{
    Reason,
    server::{Builder, Connection, SendResponse},
};
use http::{
    HeaderValue, Method, Request, Response,
    header::{CACHE_CONTROL, CONNECTION, CONTENT_LENGTH, DATE},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::SemaphorePermit,
    task::unconstrained,
};
use transport::{Activity, Problem, Turn};

use crate::{
    Budget, RequestBody, Site, body::AwaitedBodies, budget::FREE_BYTES, cork::Cork, permits::Permits, refusal,
};

/// Requests that one connection may have in progress.
const MAX_STREAMS: u32 = 256;
/// The same, with those that the client has cancelled. They keep their place until they are answered, so that
/// cancelling is no way to start more work.
const MAX_IN_HAND: usize = 2 * MAX_STREAMS as usize;
/// Bytes of request bodies that one connection may have in flight, and one stream.
const WINDOW_BYTES: u32 = 4 << 20;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// Bytes of long answers, made for one connection alone, that its client may always leave untaken.
const MAX_UNTAKEN_BYTES: usize = 4 << 20;
const MAX_HEADER_BYTES: u32 = 16 << 10;

/// Answers one connection's requests until it ends. All but one of those in hand need one of `permits`, so that a
/// phone is served even if others hold them all.
pub(crate) async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    activity: Arc<Activity>,
    site: Arc<impl Site>,
    permits: Permits,
    untaken_in_all: Budget,
) {
    let cork = Cork::default();
    let handshake = Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .initial_connection_window_size(WINDOW_BYTES)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .handshake(cork.fit(stream));
    let Ok(mut connection) = handshake.await else { return };
    let (bodies, untaken) =
        (AwaitedBodies::new(permits.clone()), [Budget::new(MAX_UNTAKEN_BYTES), untaken_in_all]);
    let mut in_hand = FuturesUnordered::new();

    // Requests that the shortcut has answered in this turn. A quick client could otherwise make the turn endless.
    let answered_at_once = AtomicU32::new(0);

    // Lets the connection read and write, and takes up its new requests. `None` once it has ended.
    let take_up = |connection: &mut Connection<_, _>, in_hand: &FuturesUnordered<_>, cx: &mut Context<'_>| {
        let before = in_hand.len();
        while let Poll::Ready(accepted) = connection.poll_accept(cx) {
            let (request, mut reply) = accepted?.ok()?;
            let is_first = reply.stream_id().as_u32() == 1;
            let request = request.map(|body| bodies.open(body, is_first));
            if answered_at_once.load(Relaxed) < MAX_STREAMS
                && let Some(answer) = site.answer_at_once(&request)
            {
                answered_at_once.fetch_add(1, Relaxed);
                if send(answer, request.method() == Method::HEAD, reply, &untaken) {
                    connection.graceful_shutdown();
                }
                continue;
            }
            match (!in_hand.is_empty()).then(|| permits.take()).transpose() {
                Ok(permit) if in_hand.len() < MAX_IN_HAND => {
                    in_hand.push(answer(&*site, request, reply, &untaken, permit));
                }
                _ => reply.send_reset(Reason::REFUSED_STREAM),
            }
        }
        Some(in_hand.len() - before)
    };
    let mut last_turn = Turn::Idle;
    poll_fn(|cx| {
        cork.set(true);
        answered_at_once.store(0, Relaxed);
        if take_up(&mut connection, &in_hand, cx).is_none() {
            return Poll::Ready(());
        }
        let mut has_answered = answered_at_once.load(Relaxed) > 0;
        // There are few enough to need no other budget.
        while let Poll::Ready(Some(closes)) = unconstrained(in_hand.next()).poll_unpin(cx) {
            has_answered = true;
            if closes {
                connection.graceful_shutdown();
            }
        }
        let turn = match in_hand.len() {
            0 => Turn::Idle,
            all if all > bodies.count() => Turn::Handler,
            _ => Turn::Body,
        };
        // Neither pings nor more unfinished requests restart the client's clock.
        if replace(&mut last_turn, turn) != turn || has_answered || turn == Turn::Handler {
            activity.begin(turn);
        }
        // From here on, new requests wait for the next turn, which is sure to write their answers.
        answered_at_once.store(MAX_STREAMS, Relaxed);
        // First the answers are gathered, and then they are written.
        for is_corked in [true, false] {
            cork.set(is_corked);
            match take_up(&mut connection, &in_hand, cx) {
                None => return Poll::Ready(()),
                Some(0) => {}
                Some(_) => cx.waker().wake_by_ref(),
            }
        }
        Poll::Pending
    })
    .await;
}

/// Has `site` answer one request, and says whether the connection should now close.
async fn answer(
    site: &impl Site,
    request: Request<RequestBody>,
    reply: SendResponse<Bytes>,
    untaken: &[Budget; 2],
    _permit: Option<SemaphorePermit<'_>>,
) -> bool {
    let is_head = request.method() == Method::HEAD;
    send(site.answer(request).await, is_head, reply, untaken)
}

/// Hands `answer` to the connection, and says whether that should now close.
fn send(
    answer: Response<Bytes>,
    is_head: bool,
    mut reply: SendResponse<Bytes>,
    untaken: &[Budget; 2],
) -> bool {
    let mut body = Bytes::new();
    let mut head = counted(answer, untaken).map(|whole| body = whole);
    let closes = head.headers_mut().remove(CONNECTION).is_some();
    // Caches reckon an answer's age from it.
    if head.headers().contains_key(CACHE_CONTROL) {
        head.headers_mut().insert(DATE, date());
    }
    // The stream's end says where a body ends. The length is for a download's progress, or is what was asked for.
    if body.len() > FREE_BYTES || is_head && !body.is_empty() {
        head.headers_mut().insert(CONTENT_LENGTH, body.len().into());
    }
    // These fail only if the client has gone. The library sends the body as fast as the client allows.
    let has_body = !is_head && !body.is_empty();
    if let (Ok(mut stream), true) = (reply.send_response(head, !has_body), has_body) {
        let _ = stream.send_data(body, true);
    }
    closes
}

/// `answer`, or a refusal if it fits in neither budget. A body that the site also keeps takes no more memory.
fn counted(answer: Response<Bytes>, [own, common]: &[Budget; 2]) -> Response<Bytes> {
    if answer.body().len() <= FREE_BYTES || !answer.body().is_unique() {
        return answer;
    }
    let (head, body) = answer.into_parts();
    match own.hold(body.into()).or_else(|body| common.hold(body)) {
        Ok(body) => Response::from_parts(head, body),
        Err(_) => refusal(Problem::unavailable("untaken", "take your earlier answers, and then ask again")),
    }
}

fn date() -> HeaderValue {
    thread_local!(static LAST: RefCell<Option<(u64, HeaderValue)>> = const { RefCell::new(None) });
    let now = SystemTime::now();
    let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    LAST.with_borrow_mut(|last| {
        last.take_if(|(then, _)| *then != second);
        let spell = || httpdate::fmt_http_date(now).try_into().expect("it is plain ASCII");
        last.get_or_insert_with(|| (second, spell())).1.clone()
    })
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
        time::Duration,
    };

    use futures_util::future::try_join_all;
    use tokio_util::io::InspectWriter;
    use transport::{Limits, accept, listen, read_body};

    use super::*;

    struct Views;

    impl Site for Views {
        async fn answer(&self, _: Request<RequestBody>) -> Response<Bytes> {
            Response::new(vec![0; 1000].into())
        }
    }

    struct Uploads;

    impl Site for Uploads {
        async fn answer(&self, request: Request<RequestBody>) -> Response<Bytes> {
            read_body(request.into_body(), 100, Duration::MAX).await.map_or_else(refusal, Response::new)
        }
    }

    #[tokio::test]
    async fn unfinished_bodies_give_up_scarce_permits_but_a_connection_may_keep_one() {
        let (listener, permits) = (listen("127.0.0.1:0").await.unwrap(), Permits::new(100));
        let (address, shared) = (listener.local_addr().unwrap(), permits.clone());
        let limits = Limits { request_timeout: Duration::MAX, ..Limits::default() };
        tokio::spawn(accept(listener, limits, move |socket, activity| {
            tokio::spawn(converse(socket, activity, Arc::new(Uploads), shared.clone(), Budget::new(0)))
        }));
        let begin = async |uploads| {
            let socket = tokio::net::TcpStream::connect(address).await.unwrap();
            let (mut sender, connection) = h2::client::handshake(socket).await.unwrap();
            let post = |_| sender.send_request(Request::post("https://front/").body(()).unwrap(), false);
            let begun: Vec<_> = (0..uploads).map(post).map(Result::unwrap).collect();
            tokio::spawn(connection);
            begun
        };
        let (answer, mut body) = begin(1).await.remove(0);
        let (hoarded, _bodies): (Vec<_>, Vec<_>) = begin(101).await.into_iter().unzip();
        let given_up = FuturesUnordered::from_iter(hoarded).take(50).count();
        tokio::time::timeout(Duration::from_secs(30), given_up).await.expect("the permits were kept");
        assert!(!permits.are_scarce());
        body.send_data("slow".into(), true).unwrap();
        assert!(answer.await.unwrap().status().is_success());
    }

    #[tokio::test]
    async fn requests_that_come_together_are_answered_in_few_writes() {
        static WRITES: AtomicUsize = AtomicUsize::new(0);
        let listener = listen("127.0.0.1:0").await.unwrap();
        let socket = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(accept(listener, Limits::default(), |socket, activity| {
            let socket = InspectWriter::new(socket, |_| _ = WRITES.fetch_add(1, Relaxed));
            tokio::spawn(converse(socket, activity, Arc::new(Views), Permits::new(100), Budget::new(0)))
        }));
        let (mut sender, connection) = h2::client::handshake(socket).await.unwrap();
        let mut ask =
            |_| sender.send_request(Request::get("https://front/").body(()).unwrap(), true).unwrap().0;
        let answers: Vec<_> = (0..30).map(&mut ask).collect();
        tokio::spawn(connection);
        try_join_all(answers).await.unwrap();
        assert!(WRITES.load(Relaxed) < 15, "{WRITES:?} writes");
    }
}
