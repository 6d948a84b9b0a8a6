//! An HTTP/1.1 connection. It keeps nothing between requests, and hands a body that came with its head over in place.

mod message;

use std::{future::pending, io, pin::pin, time::Duration};

use bytes::{Buf, Bytes};
use futures_util::future::{Either, select};
use http::{Method, Request, Response};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    task::coop::consume_budget,
    time::timeout,
};
use transport::{Activity, Problem, Turn};

use self::message::{Framing, MAX_HEAD_BYTES, Part};
use crate::{
    RequestBody,
    body::Feed,
    charges::{outgoing, request_bytes},
    refusal,
    socket::Ending,
    stream::{RECORD_BYTES, TlsStream},
};

/// How long we go on discarding a refused request's body.
const LINGER: Duration = Duration::from_secs(5);
/// It holds the head of most answers.
const HEAD_BYTES: usize = 256;

pub(crate) struct Conversation<'a, S> {
    pub stream: &'a mut TlsStream<S>,
    pub activity: &'a Activity,
    pub ending: Ending,
}

/// What follows an answer.
#[derive(Clone, Copy, PartialEq)]
enum Then {
    NextRequest,
    Close,
    /// To close on unread bytes would reset the connection, and the client might never hear why it was refused.
    Linger,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Conversation<'_, S> {
    /// Has `handler` answer each request. The caller must then drop the stream, which sends the last of it.
    pub async fn run<F: Future<Output = Response<Bytes>>>(
        &mut self,
        mut handler: impl FnMut(Request<RequestBody>) -> F,
    ) -> io::Result<()> {
        let mut is_first = true;
        loop {
            let head = self.read_head().await?;
            // Boxed, so that a connection is small between requests.
            if Box::pin(self.exchange(head, is_first, &mut handler)).await? != Then::NextRequest {
                return Ok(());
            }
            is_first = false;
            consume_budget().await;
        }
    }

    /// `None` if it is too long.
    async fn read_head(&mut self) -> io::Result<Option<Bytes>> {
        let (mut skipped, mut searched) = (0, 0);
        loop {
            let blank = self.stream.text().iter().take_while(|byte| b"\r\n".contains(byte)).count();
            if blank > 0 {
                skipped += self.stream.take_text(blank).len();
            }
            let length = message::head_length(self.stream.text(), searched);
            searched = self.stream.text().len();
            match length {
                _ if skipped + length.unwrap_or(searched) > MAX_HEAD_BYTES => return Ok(None),
                Some(length) => return Ok(Some(self.stream.take_text(length))),
                None => self.stream.receive().await?,
            }
        }
    }

    async fn exchange<F: Future<Output = Response<Bytes>>>(
        &mut self,
        head: Option<Bytes>,
        is_first: bool,
        handler: impl FnOnce(Request<RequestBody>) -> F,
    ) -> io::Result<Then> {
        self.activity.begin(Turn::Handler);
        let request =
            match head.ok_or_else(message::head_too_large).and_then(|head| message::parse_head(&head)) {
                Ok(request) => request,
                Err(problem) => return self.refuse(problem).await,
            };
        let (is_head, keeps_alive) = (request.method() == Method::HEAD, message::keeps_alive(&request));
        let (must_ask, claim) =
            (message::expects_continue(&request), self.activity.claim(request_bytes(&request)));
        let (head, mut framing) = request.into_parts();
        let (body, feed) = match framing.length() {
            Some(length) if length <= self.stream.text().len() as u64 => {
                framing.step(self.stream.text());
                (RequestBody::whole(self.stream.take_text(length as usize), is_first, claim), None)
            }
            length => {
                let (body, feed) = RequestBody::fed(length, is_first, claim);
                (body, Some(feed))
            }
        };
        let answer = {
            let _claim = body.claim();
            let client = async {
                if let Some(feed) = feed {
                    Box::pin(self.feed(feed, &mut framing, must_ask)).await?;
                }
                // A client that hangs up cancels its request.
                if self.stream.text().is_empty() {
                    self.stream.receive().await?;
                }
                pending().await
            };
            match select(pin!(handler(Request::from_parts(head, body))), pin!(client)).await {
                Either::Left((answer, _)) => answer,
                Either::Right((failure, _)) => return failure,
            }
        };
        let then = match keeps_alive && !message::says_close(answer.headers()) {
            _ if !self.skip_body(&mut framing) => Then::Linger,
            true => Then::NextRequest,
            false if self.stream.text().is_empty() => Then::Close,
            false => Then::Linger,
        };
        self.send(answer, is_head, then).await
    }

    /// Passes on the body as it comes, if the handler asks for it, and for as long as the handler keeps it.
    async fn feed(&mut self, mut feed: Feed, framing: &mut Framing, must_ask: bool) -> io::Result<()> {
        if !feed.is_wanted().await {
            return Ok(());
        }
        self.activity.begin(Turn::Body);
        if must_ask && self.stream.text().is_empty() {
            self.stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await?;
            self.stream.flush().await?;
        }
        let pass_on = async {
            loop {
                match framing.step(self.stream.text()) {
                    Some(Part::Data(count)) => feed.send(Some(self.stream.take_text(count))).await,
                    Some(Part::Syntax(count)) => drop(self.stream.take_text(count)),
                    Some(Part::Unfinished) if self.stream.receive().await.is_ok() => {}
                    Some(Part::End) => return feed.send(None).await,
                    _ => return,
                }
            }
        };
        select(pin!(pass_on), pin!(feed.dropped())).await;
        self.activity.begin(Turn::Handler);
        Ok(())
    }

    /// Discards as much of a body as is here, and returns whether that was the last of it.
    fn skip_body(&mut self, framing: &mut Framing) -> bool {
        while let Some(Part::Data(count) | Part::Syntax(count)) = framing.step(self.stream.text()) {
            self.stream.take_text(count);
        }
        framing.has_ended()
    }

    async fn refuse(&mut self, problem: Problem) -> io::Result<Then> {
        self.send(refusal(problem), false, Then::Linger).await
    }

    async fn send(&mut self, answer: Response<Bytes>, is_head: bool, then: Then) -> io::Result<Then> {
        self.activity.claim(0).absorb(self.activity.input());
        self.activity.begin(Turn::Idle);
        let answer = outgoing(answer, self.activity);
        let body = answer.body().chunk();
        let (start, mut rest) = body.split_at(body.len().min(RECORD_BYTES - HEAD_BYTES));
        let mut first = Vec::with_capacity(HEAD_BYTES + start.len());
        match message::write_head(&mut first, &answer, body.len(), is_head, then != Then::NextRequest) {
            true => first.extend_from_slice(start),
            false => rest = &[],
        }
        self.stream.write_all(&first).await?;
        drop(first);
        self.stream.write_all(rest).await?;
        if then != Then::NextRequest {
            self.stream.close_notify()?;
            self.ending.announce();
        }
        self.stream.flush().await?;
        if then == Then::Linger {
            self.stream.shutdown().await?;
            _ = Box::pin(timeout(LINGER, tokio::io::copy(self.stream, &mut tokio::io::sink()))).await;
        }
        Ok(then)
    }
}
