//! What the text formats share. Each value has one spelling, so equal checkpoints are equal bytes.

use base64::{Engine, engine::general_purpose::STANDARD};

use crate::Hash;

/// The input was not in the format that it should have been in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {0}")]
pub struct Malformed(pub &'static str);

/// With padding.
pub fn to_base64(bytes: &[u8]) -> String {
    STANDARD.encode(bytes)
}

pub(crate) fn parse_base64(text: &str) -> Result<Vec<u8>, Malformed> {
    STANDARD.decode(text).map_err(|_| Malformed("padded base64"))
}

/// From base64.
pub fn parse_hash(text: &str) -> Result<Hash, Malformed> {
    parse_base64(text)?.try_into().map(Hash).map_err(|_| Malformed("a hash of 32 bytes"))
}

/// Takes only the one right spelling.
pub fn parse_decimal(text: &str) -> Result<u64, Malformed> {
    let plain = text == "0" || text.starts_with(|first| matches!(first, '1'..='9'));
    text.parse().ok().filter(|_| plain).ok_or(Malformed("a number with no sign or leading zero"))
}

/// Whether `text` can name a key, and so a log.
pub(crate) fn is_name(text: &str) -> bool {
    !text.is_empty() && !text.contains(|c: char| c == '+' || c.is_whitespace() || c.is_control())
}
