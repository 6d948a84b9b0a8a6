//! A socket that is watched by whichever thread uses it. If it stayed with another, each request would wait for a
//! round of both, and the one that serves it could not tell how long.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::{self, Handle},
};
use transport::Watched;

/// A move forgets who was waiting for it, so a task that changes threads must poll it again.
pub(crate) struct Roaming {
    /// `None` if a move failed, which closed it.
    socket: Option<Watched>,
    watched_by: runtime::Id,
}

impl Roaming {
    /// `socket` must have been made on the calling thread.
    pub fn new(socket: Watched) -> Self {
        Self { socket: Some(socket), watched_by: Handle::current().id() }
    }

    pub async fn readable(&mut self) -> io::Result<()> {
        self.here()?.socket.readable().await
    }

    fn here(&mut self) -> io::Result<Pin<&mut Watched>> {
        let here = Handle::current().id();
        if let Some(mut moving) = self.socket.take_if(|_| self.watched_by != here) {
            moving.socket = TcpStream::from_std(moving.socket.into_std()?)?;
            *self = Self { socket: Some(moving), watched_by: here };
        }
        self.socket.as_mut().map(Pin::new).ok_or(ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Roaming {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        to: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.here()?.poll_read(cx, to)
    }
}

impl AsyncWrite for Roaming {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.here()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.here()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.here()?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, sync::mpsc, time::Duration};

    use tokio::{io::AsyncReadExt, runtime::Runtime, time::timeout};
    use transport::{Limits, accept, listen};

    use super::*;

    #[test]
    fn a_socket_is_served_whatever_becomes_of_the_thread_that_it_left() {
        let (first, second) = (Runtime::new().unwrap(), Runtime::new().unwrap());
        let listener = first.block_on(listen("127.0.0.1:0")).unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (hand_over, accepted) = mpsc::channel();
        first.spawn(accept(listener, Limits::default(), move |socket, _| {
            hand_over.send(Roaming::new(socket)).unwrap();
            tokio::spawn(async {})
        }));
        let mut socket = accepted.recv().unwrap();
        drop(first);
        client.write_all(&[7]).unwrap();
        let read = second.block_on(async { timeout(Duration::from_secs(30), socket.read_u8()).await });
        assert_eq!(read.unwrap().unwrap(), 7);
    }
}
