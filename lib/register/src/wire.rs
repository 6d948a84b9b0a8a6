//! A message is a byte for its version, and then its fields in `postcard`.

use serde::{Serialize, de::DeserializeOwned};

use crate::{Answer, Request};

/// The longest entry. A page holds as many entries as fit in this, and always one.
pub const MAX_ENTRY_BYTES: usize = 4 << 20;

const VERSION: u8 = 1;

/// Why bytes are no message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// It may well be sound.
    #[error("the message has version {0}, and this program knows only {VERSION}: upgrade it")]
    Newer(u8),
    /// It is not.
    #[error("the bytes are not a message about a register")]
    Malformed,
}

/// Something that travels between a caller and a keeper.
pub trait Message: Serialize + DeserializeOwned {
    /// Its bytes.
    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a message always encodes")
    }

    /// The reverse of [`encode`](Self::encode). It checks no signature.
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            Some((&VERSION, fields)) => match postcard::take_from_bytes(fields) {
                Ok((message, [])) => Ok(message),
                _ => Err(DecodeError::Malformed),
            },
            Some((&version, _)) if version > VERSION => Err(DecodeError::Newer(version)),
            _ => Err(DecodeError::Malformed),
        }
    }
}

impl Message for Request {}
impl Message for Answer {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ballot, End, Keys, Name, Owner, Page, ProcessId, Vote};

    #[test]
    fn a_message_comes_back_whole_and_a_newer_one_is_not_called_malformed() {
        let (name, keys) = (Name::Issuer { run: 7, part: 2 }, Keys::of_owner(Owner::Issuer, &[1; 32]));
        let vote = Vote { ballot: Ballot::first(ProcessId(3)), end: End { length: 1, ..End::default() } };
        let page = Page { entries: vec!["line".into()], ..Page::default() };
        let request = Request::Vote(name, keys.sign_vote(name, vote), page);
        let bytes = request.encode();
        assert_eq!(Request::decode(&bytes), Ok(request));
        assert_eq!(Request::decode(&[&bytes[..], &[0]].concat()), Err(DecodeError::Malformed));
        assert_eq!(Request::decode(&bytes[..bytes.len() - 1]), Err(DecodeError::Malformed));
        assert_eq!(Request::decode(&[2, 0]), Err(DecodeError::Newer(2)));
        assert_eq!(hex::encode(Request::Read(name).encode()), "0101030702");
    }
}
