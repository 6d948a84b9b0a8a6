//! A TLS connection that holds no buffer while it waits, as a phone's does for most of its life.
//!
//! Records are read into a buffer that the thread's connections share, and are decrypted there. A connection keeps only
//! what is left over: part of a record, text that nobody has taken, and records for which the socket had no room.

use std::{
    cell::RefCell,
    future::poll_fn,
    io::{self, ErrorKind, IoSlice},
    mem::take,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes, BytesMut};
use rustls::{
    ServerConfig,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, EncryptError, InsufficientSizeError, UnbufferedStatus},
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::{Tls, hello};

/// The most text in one record.
pub(crate) const RECORD_BYTES: usize = 16 << 10;
/// The most that is read or written with one system call.
const PIECE_BYTES: usize = 4 * RECORD_BYTES;
/// It holds the answer to a phone's hello, with a short certificate chain.
const FLIGHT_BYTES: usize = 4 << 10;

thread_local!(static RECORDS: RefCell<Vec<u8>> = RefCell::new(vec![0; PIECE_BYTES]));

/// The server's end. Writes are sure to leave only when it is flushed.
pub(crate) struct TlsStream<S> {
    socket: S,
    session: Session,
}

/// No I/O.
struct Session {
    tls: UnbufferedServerConnection,
    /// The start of a record, or of a handshake message. rustls keeps offsets into it, so each call must be given it.
    unfinished: Vec<u8>,
    text: BytesMut,
    unsent: BytesMut,
    /// The client has said that it sends no more.
    has_ended: bool,
    has_failed: bool,
}

#[derive(Clone, Copy)]
enum Send<'a> {
    Nothing,
    Text(&'a [u8]),
    CloseNotify,
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsStream<S> {
    /// Shakes hands.
    pub async fn accept(mut socket: S, tls: &Tls) -> io::Result<Box<Self>> {
        let mut hello = Vec::new();
        while hello::is_unfinished(&hello) {
            poll_fn(|cx| read(&mut socket, cx, |bytes| hello.extend_from_slice(bytes))).await?;
        }
        let (config, prepared) = tls.choose(&hello).await;
        let mut stream = Box::new(Self { socket, session: Session::new(config)? });
        let answered = prepared.offer_during(|| stream.session.advance(&mut take(&mut hello), Send::Nothing));
        answered.inspect_err(|_| stream.send_alert())?;
        while stream.session.tls.is_handshaking() {
            stream.flush().await?;
            poll_fn(|cx| stream.poll_records(cx)).await?;
        }
        Ok(stream)
    }

    pub fn alpn_protocol(&self) -> Option<&[u8]> {
        self.session.tls.alpn_protocol()
    }

    /// What has come and has not been taken.
    pub fn text(&self) -> &[u8] {
        &self.session.text
    }

    /// The first `count` bytes of the [text](Self::text).
    pub fn take_text(&mut self, count: usize) -> Bytes {
        let text = &mut self.session.text;
        if count == text.len() { take(text) } else { text.split_to(count) }.freeze()
    }

    /// Waits until the [text](Self::text) is longer. The end of the connection is an error.
    pub async fn receive(&mut self) -> io::Result<()> {
        let before = self.text().len();
        while self.text().len() == before {
            poll_fn(|cx| self.poll_records(cx)).await?;
        }
        Ok(())
    }

    /// Tells the client, with the next flush, that nothing more will come.
    pub fn close_notify(&mut self) -> io::Result<()> {
        self.session.advance(&mut [], Send::CloseNotify)
    }

    fn poll_records(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.session.has_ended {
            return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
        }
        let opened =
            ready!(read(&mut self.socket, cx, |records| self.session.advance(records, Send::Nothing)))?;
        Poll::Ready(opened.inspect_err(|_| self.send_alert()))
    }

    /// Says why the connection has failed, if that needs no wait.
    fn send_alert(&mut self) {
        _ = self.poll_send(&mut Context::from_waker(std::task::Waker::noop()));
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let unsent = &mut self.session.unsent;
        while !unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write_vectored(cx, &[IoSlice::new(unsent)]))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                sent => unsent.advance(sent),
            }
        }
        *unsent = BytesMut::new();
        Poll::Ready(Ok(()))
    }
}

/// Reads once, and lends the bytes to `then`. The end of the connection is an error.
fn read<T>(
    socket: &mut (impl AsyncRead + Unpin),
    cx: &mut Context<'_>,
    then: impl FnOnce(&mut [u8]) -> T,
) -> Poll<io::Result<T>> {
    RECORDS.with_borrow_mut(|buffer| {
        let mut buffer = ReadBuf::new(buffer);
        ready!(Pin::new(socket).poll_read(cx, &mut buffer))?;
        Poll::Ready(match buffer.filled_mut() {
            [] => Err(ErrorKind::UnexpectedEof.into()),
            bytes => Ok(then(bytes)),
        })
    })
}

impl Session {
    fn new(config: Arc<ServerConfig>) -> io::Result<Self> {
        let (unfinished, text, has_ended, has_failed) = Default::default();
        let tls = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        Ok(Self {
            tls,
            unfinished,
            text,
            unsent: BytesMut::with_capacity(FLIGHT_BYTES),
            has_ended,
            has_failed,
        })
    }

    /// Takes in `records`, and then seals `send`. After an error, `unsent` has any alert, and every later call fails too.
    fn advance(&mut self, records: &mut [u8], send: Send<'_>) -> io::Result<()> {
        let mut earlier = take(&mut self.unfinished);
        if earlier.is_empty() {
            let used = self.process(records, send)?;
            self.unfinished = records[used..].to_vec();
        } else {
            earlier.extend_from_slice(records);
            let used = self.process(&mut earlier, send)?;
            self.unfinished = if used == 0 { earlier } else { earlier[used..].to_vec() };
        }
        // A handshake message that comes in records of one byte is many times its own length.
        if self.unfinished.len() > PIECE_BYTES + RECORD_BYTES {
            return Err(self.fail(ErrorKind::InvalidData.into()));
        }
        Ok(())
    }

    /// Returns how much of `records` is done with.
    fn process(&mut self, records: &mut [u8], send: Send<'_>) -> io::Result<usize> {
        if self.has_failed {
            return Err(ErrorKind::NotConnected.into());
        }
        let (mut used, mut failure) = (0, None);
        // Once it has failed, rustls may be asked only for its alert.
        while failure.is_none() || self.tls.wants_write() {
            let UnbufferedStatus { discard, state } = self.tls.process_tls_records(&mut records[used..]);
            used += discard;
            match state {
                Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                    while let Some(record) = traffic.next_record() {
                        let record = record.map_err(io::Error::other)?;
                        self.text.extend_from_slice(record.payload);
                        used += record.discard;
                    }
                }
                Ok(ConnectionState::EncodeTlsData(mut message)) => {
                    append(&mut self.unsent, |room| match message.encode(room) {
                        Err(EncodeError::InsufficientSize(lack)) => Ok(Err(lack)),
                        written => written.map(Ok).map_err(io::Error::other),
                    })?;
                }
                Ok(ConnectionState::TransmitTlsData(flight)) => flight.done(),
                Ok(ConnectionState::PeerClosed) => self.has_ended = true,
                Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                    let mut seal = |room: &mut [u8]| match send {
                        Send::Nothing => Ok(0),
                        Send::Text(text) => traffic.encrypt(text, room),
                        Send::CloseNotify => traffic.queue_close_notify(room),
                    };
                    append(&mut self.unsent, |room| match seal(room) {
                        Err(EncryptError::InsufficientSize(lack)) => Ok(Err(lack)),
                        written => written.map(Ok).map_err(io::Error::other),
                    })?;
                    return Ok(used);
                }
                Ok(_) if matches!(send, Send::Text(_)) => return Err(ErrorKind::NotConnected.into()),
                Ok(_) => return Ok(used),
                Err(why) => failure = Some(why),
            }
        }
        Err(self.fail(io::Error::new(ErrorKind::InvalidData, failure.expect("only that ends the loop"))))
    }

    fn fail(&mut self, why: io::Error) -> io::Error {
        self.has_failed = true;
        why
    }
}

/// Asks `write` how much room it needs, and gives it that at the end of `unsent`.
fn append(
    unsent: &mut BytesMut,
    mut write: impl FnMut(&mut [u8]) -> io::Result<Result<usize, InsufficientSizeError>>,
) -> io::Result<()> {
    let start = unsent.len();
    loop {
        match write(&mut unsent[start..]).inspect_err(|_| unsent.truncate(start))? {
            Err(InsufficientSizeError { required_size }) => unsent.resize(start + required_size, 0),
            Ok(written) => {
                unsent.truncate(start + written);
                return Ok(());
            }
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        to: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.text().is_empty() && !self.session.has_ended {
            ready!(self.poll_records(cx))?;
        }
        let count = self.text().len().min(to.remaining());
        to.put_slice(&self.take_text(count));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, text: &[u8]) -> Poll<io::Result<usize>> {
        if self.session.unsent.len() >= RECORD_BYTES {
            ready!(self.poll_send(cx))?;
        }
        let piece = &text[..text.len().min(PIECE_BYTES - RECORD_BYTES)];
        Poll::Ready(self.session.advance(&mut [], Send::Text(piece)).map(|()| piece.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_send(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.close_notify()?;
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
