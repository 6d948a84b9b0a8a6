//! Holding back a connection's writes until a round's answers are all there.
//!
//! HTTP/2 flushes after every body of some size, which would make a TLS record and a system call of each view.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

/// More than this is written out, cork or no cork.
const HELD_BYTES: usize = 32 << 10;

/// A stream that ignores flushes while its [`Cork`] is in.
pub struct Corked<S>(BufWriter<S>, Cork);

/// Whoever puts it in must take it out, and have the stream flushed, before they sleep.
#[derive(Clone, Default)]
pub struct Cork(Arc<AtomicBool>);

impl Cork {
    /// Makes `stream` heed this cork.
    pub fn fit<S: AsyncWrite>(&self, stream: S) -> Corked<S> {
        Corked(BufWriter::with_capacity(HELD_BYTES, stream), self.clone())
    }

    /// Runs `connection`, which flushes its stream whenever it is polled, with one write for each waking.
    pub async fn gather<F: Future>(self, connection: F) -> F::Output {
        let mut connection = pin!(connection);
        poll_fn(|cx| {
            self.set(true);
            let polled = connection.as_mut().poll(cx);
            self.set(false);
            if polled.is_ready() { polled } else { connection.as_mut().poll(cx) }
        })
        .await
    }

    pub(crate) fn set(&self, is_in: bool) {
        self.0.store(is_in, Relaxed);
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Corked<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        to: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, to)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.1.0.load(Relaxed) { Poll::Ready(Ok(())) } else { Pin::new(&mut self.0).poll_flush(cx) }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
