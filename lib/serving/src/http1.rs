//! The requests of one HTTP/1.1 connection, as a state machine. Between requests it holds nothing.

mod feed;
mod message;

use std::{
    io,
    mem::{replace, take},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use bytes::{
    Buf, Bytes,
    buf::{Chain, Take},
};
use futures_util::{FutureExt, future::BoxFuture};
use http::{Method, Request, Response};
use tokio::time::{Sleep, sleep};
use transport::{Claim, Turn};

pub(crate) use self::{feed::Fed, message::expects_continue};
use self::{
    feed::Feed,
    message::{Framing, Search},
};
use crate::{
    RequestBody, Shed, Site,
    charges::{Outgoing, outgoing, request_bytes},
    pacing::AFTER_HANDSHAKE,
    refusal,
    server::Server,
    stream::Stream,
};

/// How long we go on discarding a refused request's body.
const LINGER: Duration = Duration::from_secs(5);
/// It leaves in one packet. A longer answer may still be on its way when the client sends more.
const SHORT_ANSWER_BYTES: usize = 1 << 10;
/// It holds the head of most answers.
const HEAD_BYTES: usize = 256;
/// After so many steps, the thread's other connections get their turn.
const STEPS_PER_TURN: usize = 16;

pub(crate) struct Conversation {
    stage: Stage,
    is_first: bool,
}

enum Stage {
    Head(Search),
    Handling(Handling),
    Sending(Chain<Bytes, Take<Outgoing>>, Then),
    Lingering(Pin<Box<Sleep>>),
}

struct Handling {
    handler: BoxFuture<'static, Response<Bytes>>,
    terms: Terms,
    /// While some of the body is still to come.
    feed: Option<Feed>,
    /// Whether the client waits to be asked for it.
    must_ask: bool,
    _claim: Arc<Claim>,
}

/// What an answer needs to know of its request.
struct Terms {
    framing: Framing,
    is_head: bool,
    keeps_alive: bool,
    is_first: bool,
}

/// What follows an answer.
#[derive(Clone, Copy, PartialEq)]
enum Then {
    NextRequest,
    Close,
    /// To close on unread bytes would reset the connection, and the client might never get the answer's end.
    Linger,
}

impl Conversation {
    pub fn new() -> Self {
        Self { stage: Stage::Head(Search::default()), is_first: true }
    }

    /// Goes on as far as it can. Once it is ready, the connection is over.
    pub fn poll(
        &mut self,
        stream: &mut Stream,
        server: &Server<impl Site>,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        for _ in 0..STEPS_PER_TURN {
            match &mut self.stage {
                Stage::Head(search) => match search.take_head(stream.text()) {
                    Some(Ok(request)) => self.stage = self.begin(request, stream, server, cx),
                    Some(Err(problem)) => self.stage = send(refusal(problem), false, Then::Linger, stream),
                    None => ready!(stream.poll_receive(cx))?,
                },
                Stage::Handling(handling) => match handling.handler.poll_unpin(cx) {
                    Poll::Ready(answer) => self.stage = handling.terms.answer(answer, stream, server),
                    Poll::Pending => ready!(handling.poll_client(stream, cx))?,
                },
                Stage::Sending(rest, then) => {
                    ready!(stream.poll_send(cx))?;
                    match then {
                        _ if rest.has_remaining() => {
                            stream.seal(rest)?;
                            if !rest.has_remaining() && *then != Then::NextRequest {
                                stream.seal_farewell();
                            }
                        }
                        Then::NextRequest => self.stage = Stage::Head(Search::default()),
                        // Only to close would discard the answer, if the client has just sent more.
                        Then::Close => return Poll::Ready(stream.socket().shut_down()),
                        Then::Linger => {
                            stream.socket().shut_down()?;
                            self.stage = Stage::Lingering(Box::pin(sleep(LINGER)));
                        }
                    }
                }
                Stage::Lingering(end) => {
                    if end.poll_unpin(cx).is_ready() {
                        return Poll::Ready(Ok(()));
                    }
                    take(stream.text());
                    stream.activity().input().clear();
                    ready!(stream.poll_receive(cx))?;
                }
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    fn begin(
        &mut self,
        request: Request<Framing>,
        stream: &mut Stream,
        server: &Server<impl Site>,
        cx: &Context<'_>,
    ) -> Stage {
        let (is_head, keeps_alive) = (request.method() == Method::HEAD, message::keeps_alive(&request));
        let (is_first, claim) = (replace(&mut self.is_first, false), stream.activity().claim(0));
        let (head, mut framing) = request.into_parts();
        let (body, feed) = match framing.length() {
            Some(length) if length <= stream.text().len() as u64 => {
                let body = framing.take_body(stream.text()).expect("only chunks can be malformed");
                (RequestBody::whole(body, is_first, claim), None)
            }
            length => {
                let (feed, body) = feed::pipe(length, cx.waker().clone());
                (RequestBody::fed(body, is_first, claim), Some(feed))
            }
        };
        let (request, mut terms) =
            (Request::from_parts(head, body), Terms { framing, is_head, keeps_alive, is_first });
        if let Some(answer) = server.site.answer_at_once(&request) {
            return terms.answer(answer, stream, server);
        }
        stream.activity().begin(Turn::Handler);
        let (site, _claim) = (server.site.clone(), request.body().claim());
        _claim.grow(request_bytes(&request));
        let must_ask = feed.is_some() && expects_continue(&request);
        let handler = Box::pin(async move { site.answer(request).await });
        Stage::Handling(Handling { handler, terms, feed, must_ask, _claim })
    }
}

impl Handling {
    /// Takes one step on the client's side, while the handler waits.
    fn poll_client(&mut self, stream: &mut Stream, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(feed) = self.feed.as_ref().filter(|feed| feed.is_wanted()) else {
            stream.activity().switch(Turn::Body, Turn::Handler);
            // A client that hangs up cancels its request.
            return if stream.text().is_empty() { stream.poll_receive(cx) } else { Poll::Pending };
        };
        let must_ask = take(&mut self.must_ask) && stream.text().is_empty();
        let (piece, is_last) = (self.terms.framing.take_body(stream.text()), self.terms.framing.has_ended());
        match piece {
            Some(piece) if !piece.is_empty() || is_last => {
                feed.send(piece, is_last);
                self.feed.take_if(|_| is_last);
            }
            Some(_) => {
                stream.activity().switch(Turn::Handler, Turn::Body);
                if must_ask {
                    stream.seal(&mut &b"HTTP/1.1 100 Continue\r\n\r\n"[..])?;
                }
                ready!(stream.poll_send(cx))?;
                return stream.poll_receive(cx);
            }
            None => self.feed = None,
        }
        Poll::Ready(Ok(()))
    }
}

impl Terms {
    fn answer<S>(&mut self, answer: Response<Bytes>, stream: &mut Stream, server: &Server<S>) -> Stage {
        if self.is_first && answer.extensions().get::<Shed>().is_some() {
            server.threads.pacing.charge(AFTER_HANDSHAKE, Instant::now());
        }
        // As much of an unread body as is here.
        self.framing.take_body(stream.text());
        let then = match self.keeps_alive && !message::says_close(answer.headers()) {
            _ if !self.framing.has_ended() => Then::Linger,
            true => Then::NextRequest,
            false if stream.text().is_empty() && answer.body().len() <= SHORT_ANSWER_BYTES => Then::Close,
            false => Then::Linger,
        };
        send(answer, self.is_head, then, stream)
    }
}

fn send(answer: Response<Bytes>, is_head: bool, then: Then, stream: &Stream) -> Stage {
    let activity = stream.activity();
    activity.input().clear();
    activity.begin(Turn::Idle);
    let (mut head, length) = (Vec::with_capacity(HEAD_BYTES), answer.body().len());
    let has_body = message::write_head(&mut head, &answer, length, is_head, then != Then::NextRequest);
    let body = outgoing(answer, activity).into_body().take(if has_body { length } else { 0 });
    Stage::Sending(Bytes::from(head).chain(body), then)
}
