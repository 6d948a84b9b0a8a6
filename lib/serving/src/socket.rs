//! An accepted socket that makes as few system calls as it can. The kernel is half of what a phone's connection costs.
//!
//! - It is read and written first, and registered only when it must wait. A hello is nearly always there already, and an
//!   answer nearly always fits.
//! - A short read shows that nothing is left, so no call is made only to learn that.
//! - The end of a handshake and the first request are left in the kernel until they are answered. To take two short packets
//!   would have it acknowledge them at once, in a packet of its own.
//! - Its last answer leaves in one packet with the end of the connection.
//! - Once it has left the event loop, it is registered with whichever thread uses it. If it stayed with another, each
//!   request would wait for a round of both, and the one that serves it could not tell how long.

use std::{
    io::{self, ErrorKind},
    mem::{MaybeUninit, replace, take},
    os::fd::{AsRawFd, OwnedFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use rustix::{
    io::Errno,
    net::{RecvFlags, SendFlags, Shutdown, recv, send, shutdown},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf, unix::AsyncFd},
    runtime::{self, Handle},
};

pub(crate) struct Socket {
    fd: Arc<OwnedFd>,
    watcher: Watcher,
    may_read: bool,
    /// The client's end is closed. No event will say so again, so a short read proves nothing.
    has_hung_up: bool,
    /// The last read filled its buffer. Others go before the next, or a quick client could keep its thread for ever.
    must_yield: bool,
    is_ending: bool,
    will_peek: bool,
    /// What has been read, and is still in the kernel.
    peeked: usize,
}

enum Watcher {
    /// It wakes nobody. The event loop polls its connection after each event.
    Loop { registered: Option<Interest>, wanted: Interest },
    /// A move forgets who was waiting for it, so a task that changes threads must poll it again.
    Runtime(Option<(AsyncFd<Arc<OwnedFd>>, runtime::Id)>),
}

impl Socket {
    /// `fd` must be non-blocking.
    pub fn new(fd: Arc<OwnedFd>) -> Self {
        let watcher = Watcher::Loop { registered: None, wanted: Interest::READABLE };
        Self {
            fd,
            watcher,
            may_read: true,
            has_hung_up: false,
            must_yield: false,
            is_ending: false,
            will_peek: false,
            peeked: 0,
        }
    }

    /// Leaves the next bytes that it reads in the kernel, until it reads again, [waits](Self::wait) or is dropped.
    pub fn peek_next(&mut self) {
        self.will_peek = true;
    }

    /// Has the event loop tell it of whatever it waits for. Closing it ends that.
    pub fn wait(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.discard_peeked()?;
        let Watcher::Loop { registered, wanted } = &mut self.watcher else { return Ok(()) };
        let source = &mut SourceFd(&self.fd.as_raw_fd());
        match registered.replace(*wanted) {
            None => registry.register(source, token, *wanted),
            Some(before) if before != *wanted => registry.reregister(source, token, *wanted),
            Some(_) => Ok(()),
        }
    }

    pub fn note(&mut self, event: &Event) {
        self.has_hung_up |= event.is_read_closed() || event.is_error();
        self.may_read |= event.is_readable() || self.has_hung_up;
    }

    /// From now on it wakes the task that polls it.
    pub fn leave_the_loop(&mut self, registry: &Registry) -> io::Result<()> {
        match replace(&mut self.watcher, Watcher::Runtime(None)) {
            Watcher::Loop { registered: Some(_), .. } => {
                registry.deregister(&mut SourceFd(&self.fd.as_raw_fd()))
            }
            _ => Ok(()),
        }
    }

    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up
    }

    /// Says that it will be shut down straight after what is written next.
    pub fn expect_end(&mut self) {
        self.is_ending = true;
    }

    pub fn shut_down(&self) -> io::Result<()> {
        Ok(shutdown(&self.fd, Shutdown::Write)?)
    }

    fn discard_peeked(&mut self) -> io::Result<()> {
        while self.peeked > 0 {
            let room = &mut [MaybeUninit::uninit(); 4096][..self.peeked.min(4096)];
            match recv(&self.fd, room, RecvFlags::empty())? {
                (_, 0) => return Err(ErrorKind::UnexpectedEof.into()),
                (_, count) => self.peeked -= count,
            }
        }
        Ok(())
    }
}

/// To close on unread bytes would reset the connection.
impl Drop for Socket {
    fn drop(&mut self) {
        _ = self.discard_peeked();
    }
}

/// Registers `fd` with the calling thread's runtime.
#[expect(unsafe_code, reason = "Tokio cannot tell from a type that its descriptor stays the same")]
pub(crate) fn watch(fd: Arc<OwnedFd>) -> io::Result<AsyncFd<Arc<OwnedFd>>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is shared. No caller replaces it with `get_mut`.
    Ok(unsafe { AsyncFd::register(fd) }?)
}

/// `fd`, as registered with the calling thread.
fn here<'a>(
    fd: &Arc<OwnedFd>,
    registered: &'a mut Option<(AsyncFd<Arc<OwnedFd>>, runtime::Id)>,
) -> io::Result<&'a AsyncFd<Arc<OwnedFd>>> {
    let here = Handle::current().id();
    let kept = registered.take().filter(|(_, runtime)| *runtime == here).map(|(watched, _)| Ok(watched));
    Ok(&registered.insert((kept.unwrap_or_else(|| watch(fd.clone()))?, here)).0)
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        to: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.discard_peeked()?;
        let Self { fd, watcher, may_read, has_hung_up, must_yield, will_peek, peeked, .. } = self.get_mut();
        if take(must_yield) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        while !*may_read {
            let Watcher::Runtime(registered) = watcher else { return Poll::Pending };
            let mut readiness = ready!(here(fd, registered)?.poll_read_ready(cx))?;
            (*may_read, *has_hung_up) = (true, readiness.ready().is_read_closed());
            readiness.clear_ready();
        }
        let flags = if *will_peek { RecvFlags::PEEK } else { RecvFlags::empty() };
        match recv(&*fd, to.initialize_unfilled(), flags) {
            Err(Errno::AGAIN) => {
                *may_read = false;
                if matches!(watcher, Watcher::Runtime(_)) {
                    cx.waker().wake_by_ref();
                }
                Poll::Pending
            }
            received => {
                let (count, _) = received?;
                *peeked = if take(will_peek) { count } else { 0 };
                *has_hung_up |= count == 0;
                *must_yield = count == to.remaining();
                *may_read = *has_hung_up || *must_yield;
                to.advance(count);
                Poll::Ready(Ok(()))
            }
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { fd, watcher, is_ending, .. } = self.get_mut();
        let mut flags = SendFlags::NOSIGNAL;
        flags.set(SendFlags::MORE, *is_ending);
        loop {
            match (send(&*fd, bytes, flags), &mut *watcher) {
                (Err(Errno::AGAIN), Watcher::Loop { wanted, .. }) => {
                    *wanted |= Interest::WRITABLE;
                    return Poll::Pending;
                }
                (Err(Errno::AGAIN), Watcher::Runtime(registered)) => {
                    ready!(here(fd, registered)?.poll_write_ready(cx))?.clear_ready();
                }
                (Ok(0), _) if !bytes.is_empty() => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                (sent, _) => return Poll::Ready(Ok(sent?)),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.shut_down())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
        time::Duration,
    };

    use futures_util::FutureExt;
    use tokio::{io::AsyncReadExt, runtime::Runtime, time::timeout};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(30);

    fn connected() -> (Socket, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        accepted.set_nonblocking(true).unwrap();
        let mut socket = Socket::new(Arc::new(accepted.into()));
        socket.leave_the_loop(mio::Poll::new().unwrap().registry()).unwrap();
        (socket, client)
    }

    #[tokio::test]
    async fn a_client_that_always_has_more_lets_others_go_first() {
        let (mut socket, mut client) = connected();
        client.write_all(&[1, 2]).unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), 1);
        assert!(socket.read_u8().now_or_never().is_none());
        assert_eq!(socket.read_u8().await.unwrap(), 2);
    }

    #[test]
    fn a_socket_is_served_whatever_becomes_of_the_thread_that_it_left() {
        let ((mut socket, mut client), first) = (connected(), Runtime::new().unwrap());
        first.block_on(async { assert!(socket.read_u8().now_or_never().is_none()) });
        drop(first);
        client.write_all(&[7]).unwrap();
        let read = Runtime::new().unwrap().block_on(async { timeout(PATIENCE, socket.read_u8()).await });
        assert_eq!(read.unwrap().unwrap(), 7);
    }
}
