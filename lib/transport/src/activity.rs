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

use crate::memory::{Account, Claim, Memory};

/// The buffers of TLS and HTTP grow with what passes through them, up to about this, and do not shrink.
const MAX_BUFFERS: usize = 160 << 10;
/// So much of them is every connection's due, and is bounded by the number of connections alone.
const FREE_BUFFERS: usize = 32 << 10;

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
    is_blocked: AtomicBool,
    is_multiplexed: AtomicBool,
    pub(crate) account: Arc<Account>,
    /// What has been read, and may still be in memory.
    input: Claim,
}

/// A socket that reports its progress to an [`Activity`].
pub struct Watched<S = TcpStream> {
    socket: S,
    activity: Arc<Activity>,
    /// The client has closed its end, which ends the conversation. A farewell would only be answered with a reset.
    hung_up: bool,
    /// Bytes read and written, up to [`MAX_BUFFERS`].
    passed: usize,
}

impl<S> Watched<S> {
    /// Watches `socket`.
    pub fn new(socket: S, activity: Arc<Activity>) -> Self {
        Self { socket, activity, hung_up: false, passed: 0 }
    }

    /// The socket. What is read or written through this is not noted.
    pub fn get_mut(&mut self) -> &mut S {
        &mut self.socket
    }

    /// Where its progress is noted.
    pub fn activity(&self) -> &Arc<Activity> {
        &self.activity
    }

    fn pass(&mut self, bytes: usize) {
        let before = self.passed.max(FREE_BUFFERS);
        self.passed = MAX_BUFFERS.min(self.passed + bytes);
        if self.passed > before {
            self.activity.grow_buffers(self.passed - before);
        }
    }

    fn wrote(&mut self, outcome: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.activity.is_blocked.store(outcome.is_pending(), Relaxed);
        match outcome {
            Poll::Ready(Ok(bytes)) => {
                self.activity.moved(bytes);
                self.pass(bytes);
            }
            Poll::Ready(Err(_)) => {}
            // A pipelined request cannot start until the answer before it is taken. That wait is the client's.
            Poll::Pending => self.activity.switch(Turn::Handler, Turn::Idle),
        }
        outcome
    }
}

impl<S> Drop for Watched<S> {
    fn drop(&mut self) {
        self.activity.account.close();
    }
}

impl Activity {
    /// That of a connection which has just been accepted.
    pub(crate) fn new(memory: Arc<Memory>) -> Self {
        let account = Account::new(memory);
        Self {
            opened: Instant::now(),
            turn: AtomicU8::new(Turn::Head as u8),
            since_ms: AtomicU64::new(0),
            left_unread: AtomicBool::new(false),
            is_blocked: AtomicBool::new(false),
            is_multiplexed: AtomicBool::new(false),
            input: account.claim(),
            account,
        }
    }

    /// Charges the connection for `bytes` of memory, until the claim is dropped.
    pub fn claim(&self, bytes: usize) -> Claim {
        let claim = self.account.claim();
        if bytes > 0 {
            claim.grow(bytes);
        }
        claim
    }

    /// Charges the connection for `bytes` of memory that it keeps until it closes.
    pub fn grow_buffers(&self, bytes: usize) {
        self.account.grow_buffers(bytes);
    }

    /// The charge for every byte that is read. It stands until somebody [takes it over](Claim::absorb).
    pub fn input(&self) -> &Claim {
        &self.input
    }

    /// Whether the last write found that the client had not taken those before it.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked.load(Relaxed)
    }

    /// Notes that what is read need not begin a request, as in HTTP/2. Only its owner then ends a [`Turn::Idle`].
    pub fn multiplex(&self) {
        self.is_multiplexed.store(true, Relaxed);
    }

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
    pub fn switch(&self, from: Turn, to: Turn) {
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
        ready!(self.activity.account.poll_room(context));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.hung_up = bytes == 0 && buffer.remaining() > 0;
        self.activity.input.grow(bytes);
        self.pass(bytes);
        if self.activity.is(Turn::Idle) && !self.activity.is_multiplexed.load(Relaxed) {
            self.activity.begin(Turn::Head);
        } else {
            self.activity.moved(bytes);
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
        self.wrote(outcome)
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
        self.wrote(outcome)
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
