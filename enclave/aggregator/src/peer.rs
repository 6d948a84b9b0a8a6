//! Passing one secret message to another enclave, over mutual RA-TLS. The hosts carry the TLS records.
//!
//! The enclave that wants the message connects, and the one that has it accepts. The message begins with a label that says what
//! it is, so that the hosts cannot pass off one message for another.

use std::io::{self, Read, Write};

use attest::RaTls;
use bytes::{Buf, Bytes};
use constant_time::declassify_bytes;
use protocol::{Day, Hash};
use rustls::{ClientConnection, CommonState, ServerConnection, Stream, pki_types::ServerName};
use zeroize::Zeroizing;

use crate::{
    Host,
    api::{Ask, Refusal},
};

/// More than any table of totals, list of chunks or keyring.
const MAX_MESSAGE_BYTES: usize = 8 << 20;

/// The other end of a connection.
#[derive(Clone, Copy)]
pub(crate) struct Peer {
    pub build: Hash,
    /// After this day, its chip may be in anybody's hands.
    pub endorsed_until: Day,
}

/// Accepts a connection, and sends what `message_for` allows the peer at its other end to have.
pub(crate) fn give(
    tls: &RaTls,
    host: &mut dyn Host,
    label: &[u8],
    message_for: impl FnOnce(Peer) -> Result<Zeroizing<Vec<u8>>, Refusal>,
) -> Result<(), Refusal> {
    let mut connection = ServerConnection::new(tls.server()).map_err(Refusal::because)?;
    let mut link = Link { host, unsent: Vec::new(), unread: Bytes::new() };
    connection.complete_io(&mut link).map_err(Refusal::because)?;
    let message = message_for(peer_of(tls, &connection)?)?;
    let length = (message.len() as u64).to_le_bytes();
    connection.set_buffer_limit(None);
    let sent = connection.writer().write_all(&[label, &length].concat());
    sent.and_then(|()| connection.writer().write_all(&message)).map_err(Refusal::because)?;
    Stream::new(&mut connection, &mut link).flush().map_err(Refusal::because)
}

/// Makes a connection. Returns the peer at its other end, and its message.
pub(crate) fn take(
    tls: &RaTls,
    host: &mut dyn Host,
    label: &[u8],
) -> Result<(Peer, Zeroizing<Vec<u8>>), Refusal> {
    let name = ServerName::try_from("enclave").expect("it is a valid name");
    let mut connection = ClientConnection::new(tls.client(), name).map_err(Refusal::because)?;
    let mut link = Link { host, unsent: Vec::new(), unread: Bytes::new() };
    let mut stream = Stream::new(&mut connection, &mut link);
    let mut read = |length| {
        let mut bytes = Zeroizing::new(vec![0; length]);
        stream.read_exact(&mut bytes).map(|()| bytes).map_err(Refusal::because)
    };
    if *read(label.len())? != label {
        return Err(Refusal::because("the peer sent something other than what was asked for"));
    }
    let length = u64::from_le_bytes(read(8)?[..].try_into().expect("eight bytes were read"));
    if length > MAX_MESSAGE_BYTES as u64 {
        return Err(Refusal::because("the peer's message is too long"));
    }
    let message = read(length as usize)?;
    Ok((peer_of(tls, &connection)?, message))
}

fn peer_of(tls: &RaTls, connection: &CommonState) -> Result<Peer, Refusal> {
    let certificate = connection.peer_certificates().and_then(|chain| chain.first());
    let certificate = certificate.filter(|_| !connection.is_handshaking());
    let certificate = certificate.ok_or(Refusal::because("the handshake did not finish"))?;
    let (attested, last_day) = tls.peer_and_last_day(certificate).map_err(Refusal::because)?;
    Ok(Peer { build: attested.measurement(), endorsed_until: Day(last_day) })
}

/// The connection that the host has made for this request.
struct Link<'a> {
    host: &'a mut dyn Host,
    unsent: Vec<u8>,
    unread: Bytes,
}

impl Read for Link<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            self.flush()?;
            self.unread = self.host.ask(Ask::Receive).map_err(io::Error::other)?;
        }
        (&mut self.unread).reader().read(buffer)
    }
}

impl Write for Link<'_> {
    fn write(&mut self, records: &[u8]) -> io::Result<usize> {
        self.unsent.write(records)
    }

    fn flush(&mut self) -> io::Result<()> {
        let mut records = std::mem::take(&mut self.unsent);
        // Ciphertext says nothing.
        declassify_bytes(&mut records);
        if records.is_empty() {
            Ok(())
        } else {
            self.host.ask(Ask::Send(records.into())).map_err(io::Error::other)
        }
    }
}
