//! An accepted socket that makes as few system calls as it can. The kernel is half of what a phone's connection costs.
//!
//! - It is read and written first, and registered with the runtime only when it must wait. A hello is nearly always
//!   there already, and an answer nearly always fits.
//! - It is registered with whichever thread uses it. If it stayed with another, each request would wait for a round of
//!   both, and the one that serves it could not tell how long.
//! - Its last answer leaves in one packet with the end of the connection.

use std::{
    io::{self, ErrorKind, IoSlice},
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use rustix::{
    io::Errno,
    net::{RecvFlags, SendAncillaryBuffer, SendFlags, Shutdown, recv, send, sendmsg, shutdown},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    runtime::{self, Handle},
};

/// A move forgets who was waiting for it, so a task that changes threads must poll it again.
pub(crate) struct Socket {
    state: State,
    has_been_read: bool,
    ending: Ending,
}

enum State {
    Unregistered(OwnedFd),
    Registered(TcpStream, runtime::Id),
    /// Registering it failed, which closed it.
    Closed,
}

/// Tells a [`Socket`] that it will be closed or shut down straight after what is written next.
#[derive(Clone, Default)]
pub(crate) struct Ending(Arc<AtomicBool>);

impl Ending {
    pub fn announce(&self) {
        self.0.store(true, Relaxed);
    }
}

impl Socket {
    /// `fd` must be non-blocking.
    pub fn new(fd: OwnedFd, ending: Ending) -> Self {
        Self { state: State::Unregistered(fd), has_been_read: false, ending }
    }

    fn fd(&self) -> io::Result<BorrowedFd<'_>> {
        match &self.state {
            State::Unregistered(fd) => Ok(fd.as_fd()),
            State::Registered(stream, _) => Ok(stream.as_fd()),
            State::Closed => Err(ErrorKind::NotConnected.into()),
        }
    }

    /// The socket, registered with the calling thread.
    fn here(&mut self) -> io::Result<&mut TcpStream> {
        let here = Handle::current().id();
        if !matches!(self.state, State::Registered(_, runtime) if runtime == here) {
            let stream = match std::mem::replace(&mut self.state, State::Closed) {
                State::Unregistered(fd) => fd.into(),
                State::Registered(stream, _) => stream.into_std()?,
                State::Closed => return Err(ErrorKind::NotConnected.into()),
            };
            self.state = State::Registered(TcpStream::from_std(stream)?, here);
        }
        let State::Registered(stream, _) = &mut self.state else { unreachable!("it was just registered") };
        Ok(stream)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        to: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.has_been_read, true) {
            match recv(self.fd()?, to.initialize_unfilled(), RecvFlags::empty()) {
                Err(Errno::AGAIN) => {}
                received => {
                    to.advance(received?.0);
                    return Poll::Ready(Ok(()));
                }
            }
        }
        Pin::new(self.here()?).poll_read(cx, to)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut flags = SendFlags::NOSIGNAL;
        flags.set(SendFlags::MORE, self.ending.0.load(Relaxed));
        let transmit = |fd: BorrowedFd<'_>| match slices {
            [only] => send(fd, only, flags),
            _ => sendmsg(fd, slices, &mut SendAncillaryBuffer::default(), flags),
        };
        match transmit(self.fd()?) {
            Err(Errno::AGAIN) => {}
            sent => return Poll::Ready(Ok(sent?)),
        }
        let stream = self.here()?;
        loop {
            ready!(stream.poll_write_ready(cx))?;
            match stream.try_io(Interest::WRITABLE, || Ok(transmit(stream.as_fd())?)) {
                Err(why) if why.kind() == ErrorKind::WouldBlock => {}
                sent => return Poll::Ready(sent),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(self.fd()?, Shutdown::Write)?))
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
        (Socket::new(accepted.into(), Ending::default()), client)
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
