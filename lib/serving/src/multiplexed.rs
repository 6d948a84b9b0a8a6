//! An HTTP/2 connection as one task. Its streams are polled in place, because a task for each would cost as much as
//! a view does, and so that a round's answers leave in one write.

use std::{
    future::poll_fn,
    mem::replace,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use h2::{
    Reason,
    server::{Builder, Connection, SendResponse},
};
use http::{
    Method, Request, Response, StatusCode,
    header::{CACHE_CONTROL, CONNECTION, CONTENT_LENGTH, DATE},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::SemaphorePermit,
    task::unconstrained,
    time::sleep,
};
use transport::{Activity, Turn};

use crate::{
    RequestBody, Site,
    body::AwaitedBodies,
    charges::{Outgoing, Tab, outgoing, request_bytes},
    cork::Cork,
    http1::expects_continue,
    permits::Permits,
    site::date,
};

/// Requests that one connection may have in progress.
const MAX_STREAMS: u32 = 256;
/// The same, with those that the client has cancelled. They keep their place until they are answered, so that
/// cancelling is no way to start more work.
const MAX_IN_HAND: usize = 2 * MAX_STREAMS as usize;
/// Bytes of request bodies that one connection may have in flight, and one stream.
const WINDOW_BYTES: u32 = 4 << 20;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// A longer answer says how long it is.
const SHORT_ANSWER_BYTES: usize = 16 << 10;
const MAX_HEADER_BYTES: u32 = 16 << 10;

/// Answers one connection's requests until it ends. All but one of those in hand need one of `permits`, so that a
/// phone is served even if others hold them all.
pub(crate) async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    activity: Arc<Activity>,
    site: Arc<impl Site>,
    permits: Permits,
    idle_timeout: Duration,
) {
    let cork = Cork::default();
    let handshake = Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .initial_connection_window_size(WINDOW_BYTES)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .handshake(cork.fit(stream));
    let Ok(mut connection) = handshake.await else { return };
    activity.multiplex();
    let bodies = AwaitedBodies::new(permits.clone());
    let tab = Mutex::new(Tab::new(activity.clone(), idle_timeout));
    let tab = || tab.lock().expect("no holder panics");
    let mut in_hand = FuturesUnordered::new();

    // Requests that the shortcut has answered in this turn. A quick client could otherwise make the turn endless.
    let answered_at_once = AtomicU32::new(0);

    // Lets the connection read and write, and takes up its new requests. `None` once it has ended.
    let take_up = |connection: &mut Connection<_, _>, in_hand: &FuturesUnordered<_>, cx: &mut Context<'_>| {
        let before = in_hand.len();
        while let Poll::Ready(accepted) = connection.poll_accept(cx) {
            let (request, mut reply) = accepted?.ok()?;
            let is_first = reply.stream_id().as_u32() == 1;
            let request = request.map(|body| bodies.open(body, is_first, activity.claim(0), tab().begin()));
            if answered_at_once.load(Relaxed) < MAX_STREAMS
                && let Some(answer) = site.answer_at_once(&request)
            {
                answered_at_once.fetch_add(1, Relaxed);
                if send(outgoing(answer, &activity), request.method() == Method::HEAD, reply, &mut tab()) {
                    connection.graceful_shutdown();
                }
                continue;
            }
            match (!in_hand.is_empty()).then(|| permits.take()).transpose() {
                Ok(permit) if in_hand.len() < MAX_IN_HAND => {
                    request.body().claim().grow(request_bytes(&request));
                    if expects_continue(&request) {
                        let mut go_on = Response::new(());
                        *go_on.status_mut() = StatusCode::CONTINUE;
                        // This fails only if the client has gone.
                        _ = reply.send_informational(go_on);
                    }
                    in_hand.push(answer(&*site, request, reply, permit));
                }
                _ => reply.send_reset(Reason::REFUSED_STREAM),
            }
        }
        Some(in_hand.len() - before)
    };
    // The sweep would cut it off without a word, and a request that crossed that could not safely be sent again.
    let leave_after = idle_timeout - idle_timeout / 6;
    let (mut last_turn, mut next_look) = (Turn::Idle, pin!(sleep(leave_after)));
    poll_fn(|cx| {
        while next_look.poll_unpin(cx).is_ready() {
            let idle_for =
                if last_turn == Turn::Idle { activity.waited(Instant::now()) } else { Duration::ZERO };
            let left = leave_after.checked_sub(idle_for);
            if left.is_none() {
                connection.graceful_shutdown();
            }
            next_look.set(sleep(left.unwrap_or(idle_timeout)));
        }
        cork.set(true);
        answered_at_once.store(0, Relaxed);
        if take_up(&mut connection, &in_hand, cx).is_none() {
            return Poll::Ready(());
        }
        let mut has_answered = answered_at_once.load(Relaxed) > 0;
        // There are few enough to need no other budget.
        while let Poll::Ready(Some((answer, is_head, reply))) = unconstrained(in_hand.next()).poll_unpin(cx) {
            has_answered = true;
            if send(outgoing(answer, &activity), is_head, reply, &mut tab()) {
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
        if tab().settle(in_hand.len()) { Poll::Pending } else { Poll::Ready(()) }
    })
    .await;
}

/// Has `site` answer one request. Returns the arguments of [`send`].
async fn answer(
    site: &impl Site,
    request: Request<RequestBody>,
    reply: SendResponse<Outgoing>,
    _permit: Option<SemaphorePermit<'_>>,
) -> (Response<Bytes>, bool, SendResponse<Outgoing>) {
    let (is_head, _claim) = (request.method() == Method::HEAD, request.body().claim());
    (site.answer(request).await, is_head, reply)
}

/// Hands `answer` to the connection, and says whether that should now close.
fn send(answer: Response<Outgoing>, is_head: bool, mut reply: SendResponse<Outgoing>, tab: &mut Tab) -> bool {
    let (head, body) = answer.into_parts();
    let (mut head, length) = (Response::from_parts(head, ()), body.remaining());
    let closes = head.headers_mut().remove(CONNECTION).is_some();
    // Caches reckon an answer's age from it.
    if head.headers().get(CACHE_CONTROL).is_some_and(|it| it != "no-store") {
        head.headers_mut().insert(DATE, date());
    }
    // The stream's end says where a body ends. The length is for a download's progress, or is what was asked for.
    if length > SHORT_ANSWER_BYTES || is_head && length > 0 {
        head.headers_mut().insert(CONTENT_LENGTH, length.into());
    }
    // These fail only if the client has gone. The library sends the body as fast as the client allows.
    let has_body = !is_head && length > 0;
    if let (Ok(mut stream), true) = (reply.send_response(head, !has_body), has_body) {
        tab.send(&body);
        let _ = stream.send_data(body, true);
    }
    closes
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use futures_util::future::try_join_all;
    use tokio_util::io::InspectWriter;
    use transport::{Limits, accept, listen, read_body};

    use super::*;
    use crate::refusal;

    const IDLE: Duration = Duration::from_secs(60);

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
            tokio::spawn(converse(socket, activity, Arc::new(Uploads), shared.clone(), IDLE))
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
            tokio::spawn(converse(socket, activity, Arc::new(Views), Permits::new(100), IDLE))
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
