//! One connection's TLS: rustls for the handshake, and [`Records`] from then on. No I/O.

use std::{
    io::{self, ErrorKind},
    mem::{replace, take},
    sync::Arc,
};

use bytes::{Buf, BytesMut};
use rustls::{
    AlertDescription, ServerConfig,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};

use crate::{
    hello,
    records::{Content, HEADER_BYTES, RECORD_BYTES, Records, record_length},
};

/// rustls bounds a handshake's messages, but one that comes in records of one byte is many times its own length.
const MAX_UNFINISHED_BYTES: usize = 80 << 10;

#[derive(Default)]
pub(crate) struct Session {
    state: State,
    /// What has come and cannot be used yet: a hello, or the start of a record or of a handshake's message.
    unfinished: Vec<u8>,
    speaks_http2: bool,
    /// The client has said that it sends no more.
    has_ended: bool,
    has_said_farewell: bool,
}

#[derive(Default)]
enum State {
    /// Until the hello is answered.
    #[default]
    New,
    Handshaking(Box<Handshake>),
    /// Boxed, so that moving a connection leaves no copy of its keys behind.
    Open(Box<Records>),
    Failed,
}

struct Handshake {
    tls: UnbufferedServerConnection,
    /// How much of the unfinished bytes rustls has seen. It rewrites them, and keeps offsets into them.
    shown: usize,
}

impl Session {
    /// The client's first record, once that is whole and until it is answered.
    pub fn hello(&self) -> Option<&[u8]> {
        (matches!(self.state, State::New) && !hello::is_unfinished(&self.unfinished))
            .then_some(&self.unfinished)
    }

    /// Answers the [hello](Self::hello).
    pub fn greet(
        &mut self,
        config: Arc<ServerConfig>,
        text: &mut BytesMut,
        out: &mut Vec<u8>,
    ) -> io::Result<()> {
        let tls = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        self.state = State::Handshaking(Box::new(Handshake { tls, shown: 0 }));
        self.receive(&mut [], text, out)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    pub fn speaks_http2(&self) -> bool {
        self.speaks_http2
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Takes in `bytes`, and appends to `text` what they held, and to `out` what must be sent. After an error that is
    /// an alert at most, and every later call fails too.
    pub fn receive(&mut self, bytes: &mut [u8], text: &mut BytesMut, out: &mut Vec<u8>) -> io::Result<()> {
        let mut earlier = take(&mut self.unfinished);
        let used = if earlier.is_empty() {
            self.process(bytes, text, out).map(|used| self.unfinished = bytes[used..].to_vec())
        } else {
            earlier.extend_from_slice(bytes);
            let used = self.process(&mut earlier, text, out);
            used.map(|used| self.unfinished = if used == 0 { earlier } else { earlier[used..].to_vec() })
        };
        if used.is_none() || self.unfinished.len() > MAX_UNFINISHED_BYTES {
            self.state = State::Failed;
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(())
    }

    /// Appends one record to `out`, with as much of `text` as fits.
    pub fn seal(&mut self, text: impl Buf, out: &mut Vec<u8>) -> io::Result<()> {
        let sealed = match &mut self.state {
            State::Open(records) if !self.has_said_farewell => records.seal(text, out),
            _ => None,
        };
        sealed.ok_or_else(|| ErrorKind::NotConnected.into())
    }

    /// Tells the client, once, that nothing more will come.
    pub fn seal_farewell(&mut self, out: &mut Vec<u8>) {
        if let State::Open(records) = &mut self.state
            && !replace(&mut self.has_said_farewell, true)
        {
            records.alert(AlertDescription::CloseNotify, out);
        }
    }

    /// Returns how much of `bytes` is done with.
    fn process(&mut self, bytes: &mut [u8], text: &mut BytesMut, out: &mut Vec<u8>) -> Option<usize> {
        let mut used = 0;
        loop {
            let rest = &mut bytes[used..];
            match &mut self.state {
                State::New => return Some(0),
                State::Failed => return None,
                State::Handshaking(handshake) => {
                    // A record at a time, so that none after the handshake's last reaches rustls.
                    let Some(end) = end_of_next(rest, handshake.shown) else { return Some(used) };
                    // A header alone is no record of a handshake, even if rustls would wait for more.
                    let has_body = end > handshake.shown + HEADER_BYTES;
                    used += handshake.show(&mut rest[..end], out).filter(|_| has_body)?;
                    if !handshake.tls.is_handshaking() {
                        self.speaks_http2 = handshake.tls.alpn_protocol() == Some(b"h2");
                        let State::Handshaking(handshake) = replace(&mut self.state, State::Failed) else {
                            unreachable!("it was just matched")
                        };
                        self.state = State::Open(
                            Records::after(handshake.tls).filter(|_| handshake.shown == 0)?.into(),
                        );
                    }
                }
                State::Open(_) if self.has_ended => return Some(bytes.len()),
                State::Open(records) => {
                    let content = match record_length(rest) {
                        Some(length) if length > RECORD_BYTES => Err(AlertDescription::RecordOverflow),
                        Some(length) if length <= rest.len() => {
                            // Room for all the records at once.
                            text.reserve(rest.len());
                            used += length;
                            records.open(&mut rest[..length])
                        }
                        _ => return Some(used),
                    };
                    match content {
                        Ok(Content::Text(more)) => text.extend_from_slice(more),
                        Ok(Content::End) => self.has_ended = true,
                        Err(alert) if !self.has_said_farewell => {
                            records.alert(alert, out);
                            return None;
                        }
                        Ok(Content::Failure) | Err(_) => return None,
                    }
                }
            }
        }
    }
}

/// Where the record at `start` ends, if it is whole. What is plainly no record is shown at once, for rustls to refuse.
fn end_of_next(bytes: &[u8], start: usize) -> Option<usize> {
    let next = &bytes[start..];
    let length = record_length(next)?;
    let length = if length > RECORD_BYTES || !(20..=23).contains(&next[0]) { HEADER_BYTES } else { length };
    (length <= next.len()).then_some(start + length)
}

impl Handshake {
    /// Has rustls read the last record of `bytes`. Returns how much of them it is done with.
    fn show(&mut self, bytes: &mut [u8], out: &mut Vec<u8>) -> Option<usize> {
        let (mut used, mut has_failed) = (0, false);
        // Once it has failed, rustls may be asked only for its alert.
        while !has_failed || self.tls.wants_write() {
            let UnbufferedStatus { discard, state } = self.tls.process_tls_records(&mut bytes[used..]);
            used += discard;
            match state {
                Ok(ConnectionState::EncodeTlsData(mut message)) => {
                    let start = out.len();
                    if let Err(EncodeError::InsufficientSize(lack)) = message.encode(&mut []) {
                        out.resize(start + lack.required_size, 0);
                        message.encode(&mut out[start..]).ok()?;
                    }
                }
                Ok(ConnectionState::TransmitTlsData(flight)) => flight.done(),
                Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                    self.shown = bytes.len() - used;
                    return Some(used);
                }
                Ok(_) => return None,
                Err(_) => has_failed = true,
            }
        }
        None
    }
}
