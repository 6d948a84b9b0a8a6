//! Adding a field to a file or a message of format 1, whose readers ignore whatever follows the fields that they know.

use serde::{Deserialize, Deserializer, Serialize};

/// It must come last. It reads as `None` from a writer that knew nothing of it, so `None` must be safe whatever the truth.
#[derive(Serialize)]
pub(crate) struct Appendix<T>(pub Option<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Appendix<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(Option::deserialize(deserializer).unwrap_or(None)))
    }
}

#[cfg(test)]
mod tests {
    use postcard::{from_bytes, to_stdvec};

    use super::*;

    #[test]
    fn old_and_new_readers_each_read_both() {
        let (old, new) = (to_stdvec(&300_u64).unwrap(), to_stdvec(&(300_u64, Appendix(Some(7_u8)))).unwrap());
        let read =
            |bytes| from_bytes(bytes).map(|(known, Appendix(added)): (u64, Appendix<u8>)| (known, added));
        assert_eq!([read(&old), read(&new)], [Ok((300, None)), Ok((300, Some(7)))]);
        assert_eq!(from_bytes(&new), Ok(300_u64));
    }
}
