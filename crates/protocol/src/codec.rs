//! The binary encoding: postcard, with exactly one spelling for each value.

use serde::{Serialize, de::DeserializeOwned};

/// Bytes that are not the encoding of what was expected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a well-formed {0}")]
pub struct Malformed(pub &'static str);

/// The one encoding of `value`.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our types always encode")
}

/// Decodes `bytes`, refusing trailing bytes and any second spelling, such as a padded integer. So one value
/// has one hash, and cannot be logged twice under two names.
pub fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    let value = postcard::from_bytes(bytes).ok().filter(|value| encode(value) == bytes);
    value.ok_or_else(|| Malformed(std::any::type_name::<T>().rsplit("::").next().unwrap_or("message")))
}
