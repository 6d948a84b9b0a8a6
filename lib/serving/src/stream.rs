//! A TLS connection that holds no buffer while it waits, as a phone's does for most of its life.
//!
//! Records are read, decrypted and sealed in buffers that a thread's connections share, and which therefore stay in the
//! cache. A connection keeps only what is left over: text that nobody has taken, and records that the socket had no room for.

use std::{
    cell::{Cell, RefCell},
    io::{self, ErrorKind, IoSlice},
    mem::take,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use transport::{Activity, Watched};

use crate::{records::TEXT_BYTES, session::Session, socket::Socket};

/// The most that is read with one system call.
const READ_BYTES: usize = 4 * TEXT_BYTES;
/// Once so much is sealed, it is sent before any more is.
const WRITE_BYTES: usize = 3 * TEXT_BYTES;

thread_local! {
    static INCOMING: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
    /// A connection borrows it until all that it has sealed is sent.
    static OUTGOING: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The server's end. What is sealed leaves only with [`poll_send`](Self::poll_send).
pub(crate) struct Stream {
    socket: Watched<Socket>,
    session: Session,
    text: BytesMut,
    unsent: Vec<u8>,
}

impl Stream {
    pub fn new(socket: Watched<Socket>) -> Self {
        Self { socket, session: Session::default(), text: BytesMut::new(), unsent: Vec::new() }
    }

    pub fn socket(&mut self) -> &mut Socket {
        self.socket.get_mut()
    }

    pub fn activity(&self) -> &Arc<Activity> {
        self.socket.activity()
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    /// What has come and has not been taken.
    pub fn text(&mut self) -> &mut BytesMut {
        &mut self.text
    }

    /// Seals the answer to the [hello](Session::hello).
    pub fn greet(&mut self, config: Arc<ServerConfig>) -> io::Result<()> {
        self.socket().peek_next();
        self.session.greet(config, &mut self.text, lend(&mut self.unsent))
    }

    /// Reads once. The end of the connection is an error.
    pub fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.session.has_ended() {
            return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
        }
        INCOMING.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer))?;
            Poll::Ready(match buffer.filled_mut() {
                [] => Err(ErrorKind::UnexpectedEof.into()),
                bytes => self.session.receive(bytes, &mut self.text, &mut self.unsent),
            })
        })
    }

    /// Takes as much of `text` as one write should carry.
    pub fn seal(&mut self, text: &mut impl Buf) -> io::Result<()> {
        while text.has_remaining() && self.unsent.len() < WRITE_BYTES {
            self.session.seal(&mut *text, lend(&mut self.unsent))?;
        }
        Ok(())
    }

    /// Tells the client that nothing more will come. The socket must be shut down or closed as soon as that is sent.
    pub fn seal_farewell(&mut self) {
        self.session.seal_farewell(&mut self.unsent);
        self.socket().expect_end();
    }

    pub fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            let sent = Pin::new(&mut self.socket).poll_write_vectored(cx, &[IoSlice::new(&self.unsent)])?;
            let Poll::Ready(sent) = sent else {
                self.unsent.shrink_to_fit();
                return Poll::Pending;
            };
            self.unsent.drain(..sent);
        }
        if self.unsent.capacity() > 0 {
            OUTGOING.set(take(&mut self.unsent));
        }
        Poll::Ready(Ok(()))
    }

    /// Sends an alert that is owed, if that needs no wait. A client that has hung up would only answer with a reset.
    pub fn send_last_words(&mut self) {
        if !self.socket().has_hung_up() {
            if self.session.has_ended() {
                self.seal_farewell();
            }
            _ = self.poll_send(&mut Context::from_waker(std::task::Waker::noop()));
        }
    }
}

fn lend(unsent: &mut Vec<u8>) -> &mut Vec<u8> {
    if unsent.capacity() == 0 {
        *unsent = OUTGOING.take();
    }
    unsent
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        to: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.text.is_empty() && !self.session.has_ended() {
            self.text = BytesMut::new();
            ready!(self.poll_receive(cx)).inspect_err(|_| self.send_last_words())?;
        }
        let count = self.text.len().min(to.remaining());
        to.put_slice(&self.text[..count]);
        self.text.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, text: &[u8]) -> Poll<io::Result<usize>> {
        if self.unsent.len() >= WRITE_BYTES {
            ready!(self.poll_send(cx))?;
        }
        let mut rest = text;
        Poll::Ready(self.seal(&mut rest).map(|()| text.len() - rest.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_send(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.seal_farewell();
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
