//! Passing a body to its reader, who may be on another thread, as it comes and only when it is asked for.

use std::{
    io::{self, ErrorKind},
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker},
};

use bytes::Bytes;

/// The connection's end.
pub(super) struct Feed(Shared);

/// The reader's end.
pub(crate) struct Fed {
    pipe: Shared,
    connection: Waker,
    bytes_left: Option<u64>,
}

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Pipe>>);

#[derive(Default)]
struct Pipe {
    piece: Bytes,
    is_whole: bool,
    is_closed: bool,
    /// Set while it waits for a piece.
    reader: Option<Waker>,
}

/// For a body of `length` bytes, if that is known. The `connection` is woken when the reader begins or ceases to wait.
pub(super) fn pipe(length: Option<u64>, connection: Waker) -> (Feed, Fed) {
    let pipe = Shared::default();
    (Feed(pipe.clone()), Fed { pipe, connection, bytes_left: length })
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Pipe> {
        self.0.lock().expect("no holder panics")
    }
}

impl Feed {
    pub fn is_wanted(&self) -> bool {
        self.0.lock().reader.is_some()
    }

    /// Only when it is wanted.
    pub fn send(&self, piece: Bytes, is_last: bool) {
        let mut pipe = self.0.lock();
        (pipe.piece, pipe.is_whole) = (piece, is_last);
        pipe.reader.take().into_iter().for_each(Waker::wake);
    }
}

/// Unless the last piece has been sent, the reader gets an error.
impl Drop for Feed {
    fn drop(&mut self) {
        let mut pipe = self.0.lock();
        pipe.is_closed = true;
        pipe.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Fed {
    pub fn bytes_left(&self) -> Option<u64> {
        self.bytes_left
    }

    pub fn poll_piece(&mut self, cx: &Context<'_>) -> Poll<Option<io::Result<Bytes>>> {
        let mut pipe = self.pipe.lock();
        if !pipe.piece.is_empty() {
            self.bytes_left = self.bytes_left.map(|left| left - pipe.piece.len() as u64);
            return Poll::Ready(Some(Ok(std::mem::take(&mut pipe.piece))));
        }
        if pipe.is_whole || pipe.is_closed {
            return Poll::Ready((!pipe.is_whole).then(|| Err(ErrorKind::UnexpectedEof.into())));
        }
        if pipe.reader.replace(cx.waker().clone()).is_none() {
            self.connection.wake_by_ref();
        }
        Poll::Pending
    }
}

impl Drop for Fed {
    fn drop(&mut self) {
        if self.pipe.lock().reader.take().is_some() {
            self.connection.wake_by_ref();
        }
    }
}
