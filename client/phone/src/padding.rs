//! Hiding how much private data there is (P7).
//!
//! A file that grew with the warnings would take longer to write, and would be the first to fail on a disk that the
//! operator had filled with models. So whatever holds private data is padded to a size that follows from public facts.

use bytes::Bytes;
use protocol::{decode, encode};
use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

/// The length of `value`'s encoding, that encoding, and then zeros until `room` bytes follow the length.
pub(crate) fn pad(value: &impl Serialize, room: usize) -> Bytes {
    let body = Zeroizing::new(encode(value));
    let length = (body.len() as u32).to_le_bytes();
    let mut padded = Zeroizing::new(vec![0; length.len() + room.max(body.len())]);
    padded[..length.len()].copy_from_slice(&length);
    padded[length.len()..][..body.len()].copy_from_slice(&body);
    Bytes::from_owner(padded)
}

pub(crate) fn unpad<T: Serialize + DeserializeOwned>(padded: &[u8]) -> Option<T> {
    unpad_with_zeros(padded, 0)
}

/// The same, as if so many `zeros` followed the encoding.
pub(crate) fn unpad_with_zeros<T: Serialize + DeserializeOwned>(padded: &[u8], zeros: usize) -> Option<T> {
    let (length, rest) = padded.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    decode(&Zeroizing::new([body, &vec![0; zeros]].concat())).ok()
}

pub(crate) fn encoded_len(value: &impl Serialize) -> usize {
    Zeroizing::new(encode(value)).len()
}
