//! Spells bytes as a byte string in binary formats, and as hex in text. Use it with `#[serde(with = "byte_string")]`.

use serde::{Deserialize, Deserializer, Serializer, de::Error};

/// Writes `bytes`.
pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => serializer.serialize_str(&hex::encode(bytes)),
        false => serializer.serialize_bytes(bytes),
    }
}

/// Reads them back.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    match deserializer.is_human_readable() {
        true => hex::decode(String::deserialize(deserializer)?).map_err(D::Error::custom),
        false => Vec::deserialize(deserializer),
    }
}
