//! A first look at a ClientHello (RFC 8446, section 4.1.2), to choose its key exchange and to begin that early. No I/O.
//!
//! rustls reads and checks the hello afterwards, so a mistake here can cost time and nothing else.

use rustls::NamedGroup;

/// The content type of a hello's record.
const HANDSHAKE: u8 = 22;
/// The headers of the record and of the message, the version and the random.
const FIXED_BYTES: usize = 5 + 4 + 2 + 32;
const KEY_SHARE: u16 = 51;

/// Whether the first record has yet to come whole. A post-quantum hello takes two packets. Anything that is no hello is left
/// for rustls to refuse.
pub(crate) fn is_unfinished(bytes: &[u8]) -> bool {
    match bytes {
        [HANDSHAKE, _, _, rest @ ..] => vector::<2>(rest).is_none(),
        [] | [HANDSHAKE, ..] => true,
        _ => false,
    }
}

/// In the client's order of preference. There are none if the hello spans several records.
pub(crate) fn key_shares(record: &[u8]) -> impl Iterator<Item = (NamedGroup, &[u8])> {
    let shares = || {
        let (_session_id, rest) = vector::<1>(record.get(FIXED_BYTES..)?)?;
        let (_cipher_suites, rest) = vector::<2>(rest)?;
        let (_compression_methods, rest) = vector::<1>(rest)?;
        let (_, extension) = tagged(vector::<2>(rest)?.0).find(|(kind, _)| *kind == KEY_SHARE)?;
        Some(vector::<2>(extension)?.0)
    };
    let is_whole = || vector::<3>(vector::<2>(record.get(3..)?)?.0.get(1..)?);
    tagged(is_whole().and_then(|_| shares()).unwrap_or_default()).map(|(group, share)| (group.into(), share))
}

/// Vectors that each follow a number, as extensions and key shares do.
fn tagged(mut bytes: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let (tag, rest) = bytes.split_first_chunk()?;
        let (value, rest) = vector::<2>(rest)?;
        bytes = rest;
        Some((u16::from_be_bytes(*tag), value))
    })
}

/// Splits off what follows a length of `WIDTH` bytes.
fn vector<const WIDTH: usize>(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk::<WIDTH>()?;
    rest.split_at_checked(length.iter().fold(0, |length, byte| length << 8 | usize::from(*byte)))
}
