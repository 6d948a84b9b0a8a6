//! A message is a byte for its version, and then its fields in `postcard`.

use std::marker::PhantomData;

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, Error, SeqAccess, Visitor},
};

use crate::{Answer, Request};

/// The longest entry. A page holds as many entries as fit in this, and always one.
pub const MAX_ENTRY_BYTES: usize = 4 << 20;

/// The longest message, but for a summary.
pub(crate) const MAX_MESSAGE_BYTES: usize = MAX_ENTRY_BYTES + 1024;
/// The most that a starting keeper can copy. Owners must finish their old registers, to stay below it.
pub const MAX_REGISTERS: usize = 200_000;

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

/// Stops at `MAX` items, since a liar's few bytes for each would take hundreds in memory.
pub(crate) fn few<'de, const MAX: usize, T: Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    struct Few<const MAX: usize, T>(PhantomData<T>);

    impl<'de, const MAX: usize, T: Deserialize<'de>> Visitor<'de> for Few<MAX, T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            write!(f, "at most {MAX} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
            let items = std::iter::from_fn(|| items.next_element().transpose());
            let items: Vec<_> = items.take(MAX + 1).collect::<Result<_, _>>()?;
            if items.len() > MAX { Err(Error::invalid_length(items.len(), &self)) } else { Ok(items) }
        }
    }

    from.deserialize_seq(Few::<MAX, T>(PhantomData))
}

impl Message for Request {}
impl Message for Answer {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ballot, End, Keys, Outcome, Owner, Page, ProcessId, Status, Summary, Vote};
    use crate::{Name, State};

    #[test]
    fn a_few_bytes_cannot_stand_for_more_registers_than_any_keeper_has() {
        let answer = |count| {
            let registers = vec![(Name::Log, State::default()); count];
            let outcome =
                Outcome::Summary(Summary { status: Status::Ready, horizons: Vec::new(), registers });
            Answer::decode(&Answer { stamp: Default::default(), outcome }.encode()).map(drop)
        };
        assert_eq!([MAX_REGISTERS, MAX_REGISTERS + 1].map(answer), [Ok(()), Err(DecodeError::Malformed)]);
    }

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
