//! The records of TLS 1.3 once the handshake is over (RFC 8446, section 5). No I/O.
//!
//! rustls hands a connection's keys over as it would to a kernel, and derives each later one. A connection that waits then
//! holds a few hundred bytes, where a whole session would hold several thousand.

use aws_lc_rs::aead::{
    AES_128_GCM, AES_256_GCM, Aad, Algorithm, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey,
};
use bytes::{Buf, BufMut};
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType,
    crypto::cipher::{self, AeadKey, Iv, make_tls13_aad},
    kernel::KernelConnection,
    server::{ServerConnectionData, UnbufferedServerConnection},
};

pub(crate) const HEADER_BYTES: usize = 5;
/// The most text in one record.
pub(crate) const TEXT_BYTES: usize = 16 << 10;
/// The longest record that is valid.
pub(crate) const RECORD_BYTES: usize = HEADER_BYTES + TEXT_BYTES + 256;
/// rustls's limit for AES-GCM.
const RECORDS_PER_KEY: u64 = 1 << 24;
/// Records with no text are nearly free to send, so only so many may come in a row.
const MAX_WITHOUT_TEXT: u8 = 32;
/// How a KeyUpdate begins. One more byte says whether the peer should update its key too.
const KEY_UPDATE: [u8; 4] = [24, 0, 0, 1];

pub(crate) struct Records {
    incoming: Direction,
    outgoing: Direction,
    schedule: KernelConnection<ServerConnectionData>,
    /// The start of a KeyUpdate, which may span records.
    message: Vec<u8>,
    owes_update: bool,
    without_text: u8,
}

struct Direction {
    algorithm: &'static Algorithm,
    key: AeadKey,
    iv: Iv,
    sequence: u64,
}

/// What a record held.
pub(crate) enum Content<'a> {
    /// There may be none.
    Text(&'a [u8]),
    /// The client sends no more.
    End,
    /// The client has given up.
    Failure,
}

/// The length of the record that `bytes` begin with, once its header is there.
pub(crate) fn record_length(bytes: &[u8]) -> Option<usize> {
    let [.., high, low] = *bytes.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

impl Records {
    /// `tls` must have ended its handshake, and have been given nothing since.
    pub fn after(tls: UnbufferedServerConnection) -> Option<Self> {
        let (secrets, schedule) = tls.dangerous_into_kernel_connection().ok()?;
        Some(Self {
            incoming: Direction::of(secrets.rx)?,
            outgoing: Direction::of(secrets.tx)?,
            schedule,
            message: Vec::new(),
            owes_update: false,
            without_text: 0,
        })
    }

    /// Decrypts one whole record in place. After an error, send that alert and nothing else.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<Content<'a>, AlertDescription> {
        let (kind, content) = self.incoming.open(record)?;
        let has_text = kind == ContentType::ApplicationData && !content.is_empty();
        self.without_text = if has_text { 0 } else { self.without_text + 1 };
        match (kind, content) {
            _ if self.without_text > MAX_WITHOUT_TEXT => Err(AlertDescription::UnexpectedMessage),
            (ContentType::Handshake, [_, ..]) => self.update_incoming(content).map(|()| Content::Text(&[])),
            _ if !self.message.is_empty() => Err(AlertDescription::UnexpectedMessage),
            (ContentType::ApplicationData, text) => Ok(Content::Text(text)),
            (ContentType::Alert, [_level, alert]) => Ok(match AlertDescription::from(*alert) {
                AlertDescription::CloseNotify => Content::End,
                AlertDescription::UserCanceled => Content::Text(&[]),
                _ => Content::Failure,
            }),
            _ => Err(AlertDescription::UnexpectedMessage),
        }
    }

    /// Appends one record to `out`, with as much of `text` as fits.
    pub fn seal(&mut self, text: impl Buf, out: &mut Vec<u8>) -> Option<()> {
        if self.owes_update || self.outgoing.sequence >= RECORDS_PER_KEY - 1 {
            self.outgoing.seal(ContentType::Handshake, KEY_UPDATE.chain(&[0][..]), out);
            self.outgoing = Direction::of(self.schedule.update_tx_secret().ok()?)?;
            self.owes_update = false;
        }
        self.outgoing.seal(ContentType::ApplicationData, text.take(TEXT_BYTES), out);
        Some(())
    }

    /// Appends `alert` to `out`. Nothing may follow it.
    pub fn alert(&mut self, alert: AlertDescription, out: &mut Vec<u8>) {
        let level = if alert == AlertDescription::CloseNotify { 1 } else { 2 };
        self.outgoing.seal(ContentType::Alert, &[level, alert.into()][..], out);
    }

    /// KeyUpdate is the only message that a client may send now, and it must end its record.
    fn update_incoming(&mut self, piece: &[u8]) -> Result<(), AlertDescription> {
        self.message.extend_from_slice(piece);
        match self.message.strip_prefix(&KEY_UPDATE) {
            _ if KEY_UPDATE.starts_with(&self.message) => return Ok(()),
            Some([0]) => {}
            Some([1]) => self.owes_update = true,
            Some([_]) => return Err(AlertDescription::IllegalParameter),
            _ => return Err(AlertDescription::UnexpectedMessage),
        }
        let next = self.schedule.update_rx_secret().ok().and_then(Direction::of);
        (self.incoming, self.message) = (next.ok_or(AlertDescription::InternalError)?, Vec::new());
        Ok(())
    }
}

impl Direction {
    fn of((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Option<Self> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&CHACHA20_POLY1305, key, iv),
            _ => return None,
        };
        Some(Self { algorithm, key, iv, sequence })
    }

    /// For the next record. To expand the key again costs less than to fetch its expansion from cold memory.
    fn next(&mut self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(self.algorithm, self.key.as_ref()).expect("it was made for this algorithm");
        let nonce = cipher::Nonce::new(&self.iv, self.sequence).0;
        self.sequence += 1;
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
    }

    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(ContentType, &'a [u8]), AlertDescription> {
        let (header, sealed) = record.split_at_mut(HEADER_BYTES);
        if ContentType::from(header[0]) != ContentType::ApplicationData {
            return Err(AlertDescription::UnexpectedMessage);
        }
        let (key, nonce) = self.next();
        let padded =
            key.open_in_place(nonce, Aad::from(header), sealed).or(Err(AlertDescription::BadRecordMac))?;
        if padded.len() > TEXT_BYTES + 1 {
            return Err(AlertDescription::RecordOverflow);
        }
        let end = padded.iter().rposition(|byte| *byte != 0).ok_or(AlertDescription::UnexpectedMessage)?;
        Ok((padded[end].into(), &padded[..end]))
    }

    fn seal(&mut self, kind: ContentType, content: impl Buf, out: &mut Vec<u8>) {
        let length = content.remaining() + 1 + MAX_TAG_LEN;
        let (header, start) = (make_tls13_aad(length), out.len() + HEADER_BYTES);
        out.reserve(HEADER_BYTES + length);
        out.extend_from_slice(&header);
        out.put(content);
        out.push(kind.into());
        let (key, nonce) = self.next();
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(header), &mut out[start..]);
        out.extend_from_slice(tag.expect("a record is short enough").as_ref());
    }
}
