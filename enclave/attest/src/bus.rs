//! What a chip and its program say to each other over their socket.
//!
//! The chip sends a [`Launch`], and then answers each [`Request`] in turn. A message is a four-byte
//! little-endian length and that many bytes of postcard.

use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tlog::Hash;
use zeroize::Zeroizing;

use crate::Identity;

/// The longest trust configuration.
pub const MAX_CONFIGURATION: usize = 1 << 20;
const MAX_MESSAGE: usize = MAX_CONFIGURATION + 1024;

/// What a chip tells the program that it has launched.
#[derive(Serialize, Deserialize)]
pub struct Launch {
    /// What the chip measured.
    pub identity: Identity,
    /// The bytes whose hash is `identity.trust`.
    pub trust: Vec<u8>,
}

/// What a program may ask. Neither names an identity: the chip supplies the one that it measured.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered with a [`Quote`](crate::Quote) of this data.
    Quote(Hash),
    /// Answered with 32 bytes.
    SealingKey,
}

/// Writes one message.
pub fn send(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    // Sized in advance, since a growing buffer would leave copies of a key behind.
    let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
    let mut bytes = Zeroizing::new(vec![0; size.map_err(io::Error::other)?]);
    postcard::to_slice(message, &mut bytes).map_err(io::Error::other)?;
    socket.write_all(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_le_bytes())?;
    socket.write_all(&bytes)
}

/// Reads one message.
pub fn receive<T: DeserializeOwned>(mut socket: impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > MAX_MESSAGE {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut bytes = Zeroizing::new(vec![0; length]);
    socket.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
