//! One row of an event loop's table: a connection, from its hello to its end.

use std::{
    io,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use futures_util::FutureExt;
use mio::{Registry, Token, event::Event};
use rustls::ServerConfig;
use tokio_util::task::AbortOnDropHandle;

use crate::{Site, http1::Conversation, inbox::Bell, server::Server, stream::Stream};

/// Dropping it closes the connection.
pub(crate) struct Connection {
    /// `None` once a task has it.
    stream: Option<Stream>,
    stage: Stage,
    bell: Arc<Bell>,
}

enum Stage {
    Hello,
    /// It keeps its place in the table until it is greeted, whatever happens meanwhile.
    Queued,
    Handshake,
    Http1(Conversation),
    Http2(AbortOnDropHandle<()>),
}

/// What a connection needs of its event loop.
pub(crate) enum Need {
    /// To be polled after its next event or waking.
    Patience,
    /// To be [greeted](Connection::greet), or refused.
    Greeting,
    Closing,
}

impl Connection {
    pub fn new(stream: Stream, bell: Arc<Bell>) -> Self {
        Self { stream: Some(stream), stage: Stage::Hello, bell }
    }

    pub fn note(&mut self, event: &Event) {
        self.stream.iter_mut().for_each(|stream| stream.socket().note(event));
    }

    /// There is none unless it needs a greeting.
    pub fn hello(&self) -> &[u8] {
        self.stream.as_ref().and_then(|stream| stream.session().hello()).unwrap_or_default()
    }

    /// Answers the hello. Poll it next.
    pub fn greet(&mut self, config: Arc<ServerConfig>) -> io::Result<()> {
        self.stage = Stage::Handshake;
        let stream = self.stream.as_mut().expect("it has a hello");
        stream.greet(config).inspect_err(|_| stream.send_last_words())
    }

    /// Goes on as far as it can. `token` stands for it in `registry`.
    pub fn poll(&mut self, server: &Server<impl Site>, registry: &Registry, token: Token) -> Need {
        if matches!(self.stage, Stage::Queued) {
            return Need::Patience;
        }
        if self.bell.is_dismissed() {
            return Need::Closing;
        }
        let polled =
            self.advance(server, registry, &mut Context::from_waker(&Waker::from(self.bell.clone())));
        match (polled, &mut self.stream) {
            (Poll::Ready(Ok(need)), _) => need,
            (Poll::Ready(Err(_)), stream) => {
                stream.iter_mut().for_each(Stream::send_last_words);
                Need::Closing
            }
            (Poll::Pending, None) => Need::Patience,
            (Poll::Pending, Some(stream)) => {
                stream.socket().wait(registry, token).map_or(Need::Closing, |()| Need::Patience)
            }
        }
    }

    fn advance(
        &mut self,
        server: &Server<impl Site>,
        registry: &Registry,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<Need>> {
        loop {
            match (&mut self.stage, &mut self.stream) {
                (Stage::Hello, Some(stream)) if stream.session().hello().is_some() => {
                    self.stage = Stage::Queued;
                    return Poll::Ready(Ok(Need::Greeting));
                }
                (Stage::Hello | Stage::Handshake, Some(stream)) if !stream.session().is_open() => {
                    ready!(stream.poll_send(cx))?;
                    ready!(stream.poll_receive(cx))?;
                }
                (Stage::Handshake, Some(stream)) if !stream.session().speaks_http2() => {
                    self.stage = Stage::Http1(Conversation::new());
                }
                (Stage::Handshake, stream) => {
                    let mut stream = stream.take().expect("no task has it yet");
                    stream.socket().leave_the_loop(registry)?;
                    self.stage = Stage::Http2(server.multiplex(stream));
                }
                (Stage::Http1(conversation), Some(stream)) => {
                    return conversation.poll(stream, server, cx).map_ok(|()| Need::Closing);
                }
                (Stage::Http2(task), _) => return task.poll_unpin(cx).map(|_| Ok(Need::Closing)),
                _ => unreachable!(
                    "a connection has its stream until a task takes it, and is not polled in the queue"
                ),
            }
        }
    }
}
