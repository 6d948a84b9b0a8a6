//! The binary encoding: postcard, with exactly one spelling for each value.

use postcard::ser_flavors::{Flavor, Size};
use serde::{Serialize, de::DeserializeOwned};

/// Bytes that are not the encoding of what was expected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a well-formed {0}")]
pub struct Malformed(pub &'static str);

/// The one encoding of `value`.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    // Sized first: a buffer that grew would leave copies of secrets in freed memory.
    let size = postcard::serialize_with_flavor(value, Size::default());
    size.and_then(|size| postcard::to_extend(value, Vec::with_capacity(size)))
        .expect("our types always encode")
}

/// Decodes `bytes`, refusing trailing bytes and any second spelling, such as a padded integer. So one value
/// has one hash, and cannot be logged twice under two names.
pub fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    let is_canonical = |value: &T| postcard::serialize_with_flavor(value, Expect(bytes)).is_ok();
    postcard::from_bytes(bytes).ok().filter(is_canonical).ok_or_else(|| Malformed(short_name::<T>()))
}

/// Compares an encoding with these bytes as it is produced, so that no copy of a secret is left behind.
struct Expect<'a>(&'a [u8]);

impl Flavor for Expect<'_> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = self.0.strip_prefix(bytes).ok_or(postcard::Error::DeserializeBadEncoding)?;
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        self.0.is_empty().then_some(()).ok_or(postcard::Error::DeserializeBadEncoding)
    }
}

fn short_name<T>() -> &'static str {
    let name = std::any::type_name::<T>().rsplit("::").next().unwrap_or_default();
    if name.chars().all(char::is_alphanumeric) { name } else { "message" }
}
