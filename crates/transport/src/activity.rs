//! Whose turn it is on a served connection, and how long the client has kept us waiting.
//!
//! A request sets no timer. It only notes these two facts, and one sweep per server reads them to
//! decide both which connections have timed out and which to shed.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// What a connection waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// The client, to finish its handshake or a request's headers.
    Head,
    /// The client, to send more of a request's body.
    Body,
    /// Our handler.
    Handler,
    /// The client, to take our answer and begin another request.
    Idle,
}

/// Written by one connection and read by the sweep. A stale reading costs at worst one connection,
/// which any client must survive anyway, so no ordering is needed.
pub struct Activity {
    opened: Instant,
    turn: AtomicU8,
    /// When the present wait began, after `opened`. Progress moves it forward.
    since_ms: AtomicU64,
    left_unread: AtomicBool,
}

/// A socket that reports its progress to an [`Activity`].
pub struct Watched<S = TcpStream> {
    socket: S,
    activity: Arc<Activity>,
    /// The client has closed its end, which ends the conversation. A farewell would only be answered with a reset.
    hung_up: bool,
}

impl<S> Watched<S> {
    /// Watches `socket`.
    pub fn new(socket: S, activity: Arc<Activity>) -> Self {
        Self { socket, activity, hung_up: false }
    }
}

impl Default for Activity {
    /// That of a connection which has just been accepted.
    fn default() -> Self {
        Self {
            opened: Instant::now(),
            turn: AtomicU8::new(Turn::Head as u8),
            since_ms: AtomicU64::new(0),
            left_unread: AtomicBool::new(false),
        }
    }
}

impl Activity {
    pub(crate) fn is(&self, turn: Turn) -> bool {
        self.turn.load(Relaxed) == turn as u8
    }

    /// How long the present wait has lasted.
    pub fn waited(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.opened + Duration::from_millis(self.since_ms.load(Relaxed)))
    }

    /// Starts a fresh wait.
    pub fn begin(&self, turn: Turn) {
        self.since_ms.store(self.now_ms(), Relaxed);
        self.turn.store(turn as u8, Relaxed);
    }

    /// Changes the turn but not the clock, so that a body sent drop by drop gains nothing.
    pub(crate) fn switch(&self, from: Turn, to: Turn) {
        let _ = self.turn.compare_exchange(from as u8, to as u8, Relaxed, Relaxed);
    }

    /// Notes that a handler dropped a request before its end.
    pub(crate) fn leave_unread(&self) {
        self.left_unread.store(true, Relaxed);
    }

    pub(crate) fn was_left_unread(&self) -> bool {
        self.left_unread.load(Relaxed)
    }

    /// Each byte forgives a millisecond of waiting, and none can be saved up. So a transfer of any
    /// size may go on while it keeps up 1 kB/s, and anything slower runs out of time.
    fn moved(&self, bytes: usize) {
        let since_ms = self.since_ms.load(Relaxed).saturating_add(bytes as u64);
        self.since_ms.store(since_ms.min(self.now_ms()), Relaxed);
    }

    fn wrote(&self, outcome: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        match outcome {
            Poll::Ready(Ok(bytes)) => self.moved(bytes),
            Poll::Ready(Err(_)) => {}
            // A pipelined request cannot start until the answer before it is taken. That wait is the client's.
            Poll::Pending => self.switch(Turn::Handler, Turn::Idle),
        }
        outcome
    }

    fn now_ms(&self) -> u64 {
        self.opened.elapsed().as_millis() as u64
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.hung_up = buffer.filled().len() == before && buffer.remaining() > 0;
        if self.activity.is(Turn::Idle) {
            self.activity.begin(Turn::Head);
        } else {
            self.activity.moved(buffer.filled().len() - before);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.activity.wrote(outcome)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.hung_up {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let outcome = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.activity.wrote(outcome)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
