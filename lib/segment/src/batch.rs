//! A batch: a byte for its version, a public header, and then the sections that the enclave sealed.
//!
//! The header holds each section's hash and the end before this batch, and an end holds the hash of its last header.
//! So one end vouches for every byte of its chain.

use bytes::Bytes;
pub use digests::Digest;
use protocol::{Hash, encode};
use register::{Ballot, End, Vote};
use serde::{Deserialize, Serialize};

use crate::{BatchName, SegmentId};

/// The largest batch, with its header.
pub const MAX_BATCH_BYTES: usize = 32 << 20;
const VERSION: u8 = 1;

/// A batch whose sections match its header, and lie in no slot before its segment's first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    bytes: Bytes,
    segment: SegmentId,
    previous: Option<Vote>,
    tip: Vote,
    sections: Vec<Section>,
}

/// Some uploads of one offer, key and slot, which have passed every check at their opening.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    /// What those uploads had in the clear.
    pub header: protocol::Header,
    /// One for each upload.
    pub digests: Vec<Digest>,
    /// Their records, which only an enclave can read.
    pub sealed: Bytes,
}

/// Why something is not a batch, or not the one that was wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BatchError {
    #[error("the batch has version {0}, and this program knows only {VERSION}: run a newer release")]
    Newer(u8),
    #[error("the bytes are not a whole batch")]
    Malformed,
    #[error("a batch may be at most {MAX_BATCH_BYTES} bytes")]
    TooLarge,
    #[error("an upload is of a slot before its segment's first")]
    Late,
    #[error("the batch is not the one that its chain names")]
    OffTheChain,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub segment: SegmentId,
    ballot: Ballot,
    pub previous: Option<Vote>,
    pub sections: Vec<SectionHeader>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SectionHeader {
    pub header: protocol::Header,
    pub length: usize,
    hash: Hash,
    digests: Vec<Digest>,
}

impl Batch {
    /// A segment's first batch, which is empty. Stores that lack even this have forgotten the segment.
    pub fn first(segment: SegmentId, ballot: Ballot) -> Self {
        Self::new(segment, ballot, None, Vec::new()).expect("an empty batch breaks no rule")
    }

    /// The batch that follows `previous`.
    pub fn new(
        segment: SegmentId,
        ballot: Ballot,
        previous: Option<Vote>,
        sections: Vec<Section>,
    ) -> Result<Self, BatchError> {
        let describe = |Section { header, digests, sealed }: &Section| SectionHeader {
            header: *header,
            length: sealed.len(),
            hash: Hash::of(sealed),
            digests: digests.clone(),
        };
        let header = Header { segment, ballot, previous, sections: sections.iter().map(describe).collect() };
        let encoded = encode(&header);
        let parts = [&[VERSION], &encoded[..]].into_iter().chain(sections.iter().map(|it| &it.sealed[..]));
        let bytes = Bytes::from(Vec::from_iter(parts).concat());
        let tip = header.tip(&bytes, encoded.len())?;
        Ok(Self { bytes, segment, previous, tip, sections })
    }

    /// Checks that `bytes` agree with themselves. To trust them, use [`decode_last`](Self::decode_last).
    pub fn decode(bytes: Bytes) -> Result<Self, BatchError> {
        let (header, tip, mut rest) = Header::decode(&bytes)?;
        let mut sections = Vec::new();
        for described in header.sections {
            let sealed = rest.split_off(..described.length).map(|it| bytes.slice_ref(it));
            sections.push(sealed.and_then(|it| described.with(it)).ok_or(BatchError::Malformed)?);
        }
        if !rest.is_empty() {
            return Err(BatchError::Malformed);
        }
        Ok(Self { bytes, segment: header.segment, previous: header.previous, tip, sections })
    }

    /// The last batch of the chain that ends at `tip`, which a store has as [`SegmentId::last_batch`]. Its
    /// [`previous`](Self::previous) can then be trusted as far as `tip` is, so a chain is checked from its seal backwards.
    pub fn decode_last(bytes: Bytes, tip: Vote) -> Result<Self, BatchError> {
        Some(Self::decode(bytes)?).filter(|batch| batch.tip == tip).ok_or(BatchError::OffTheChain)
    }

    /// What stores keep.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// What stores call it.
    pub fn name(&self) -> BatchName {
        self.segment.last_batch(self.tip)
    }

    /// Its writer's ballot, and the end of the chain that it completes.
    pub fn tip(&self) -> Vote {
        self.tip
    }

    /// The tip of the batch before it.
    pub fn previous(&self) -> Option<Vote> {
        self.previous
    }

    /// Its uploads.
    pub fn sections(&self) -> &[Section] {
        &self.sections
    }
}

impl SectionHeader {
    /// The section, if these are its bytes.
    pub fn with(self, sealed: Bytes) -> Option<Section> {
        (Hash::of(&sealed) == self.hash).then_some(Section {
            header: self.header,
            digests: self.digests,
            sealed,
        })
    }
}

impl Header {
    /// The header with which `bytes` begin, its batch's tip, and the bytes after it.
    pub fn decode(bytes: &[u8]) -> Result<(Self, Vote, &[u8]), BatchError> {
        let fields = match bytes.split_first() {
            Some((&VERSION, fields)) => fields,
            Some((&version, _)) if version > VERSION => return Err(BatchError::Newer(version)),
            _ => return Err(BatchError::Malformed),
        };
        let (header, rest) = postcard::take_from_bytes::<Self>(fields).or(Err(BatchError::Malformed))?;
        let tip = header.tip(bytes, fields.len() - rest.len())?;
        Ok((header, tip, rest))
    }

    /// Checks what holds for every batch. This header takes `length` of the batch's `bytes`, after the version.
    fn tip(&self, bytes: &[u8], length: usize) -> Result<Vote, BatchError> {
        let slots = self.sections.iter().map(|section| section.header.slot);
        if bytes.len() > MAX_BATCH_BYTES {
            return Err(BatchError::TooLarge);
        } else if slots.clone().any(|slot| slot < self.segment.first_slot) {
            return Err(BatchError::Late);
        }
        let before = self.previous.map(|it| it.end).unwrap_or_default();
        let end = End {
            length: before.length.checked_add(1).ok_or(BatchError::Malformed)?,
            hash: Hash::of_parts(&[b"tally batch\n", &bytes[..=length]]),
            slot: slots.chain([self.segment.first_slot]).map(|it| it.0.into()).fold(before.slot, u64::max),
        };
        Ok(Vote { ballot: self.ballot, end })
    }
}

#[cfg(test)]
mod tests {
    use protocol::{PublicKey, Slot};
    use register::ProcessId;

    use super::*;

    const SEGMENT: SegmentId = SegmentId { first_slot: Slot(5), nonce: [1; 16] };
    const BALLOT: Ballot = Ballot { number: 0, process: ProcessId(2) };

    fn section(slot: u32, sealed: impl Into<Bytes>) -> Section {
        let header = protocol::Header { offer: Hash([3; 32]), key: PublicKey([4; 32]), slot: Slot(slot) };
        Section { header, digests: vec![Digest::of(b"upload")], sealed: sealed.into() }
    }

    fn after(previous: &Batch, sections: Vec<Section>) -> Result<Batch, BatchError> {
        Batch::new(SEGMENT, BALLOT, Some(previous.tip()), sections)
    }

    #[test]
    fn a_chain_is_read_back_from_its_end_across_ballots() {
        let first = Batch::first(SEGMENT, BALLOT);
        let second = after(&first, vec![section(7, "ab"), section(5, "")]).unwrap();
        let successor = Ballot { number: 1, ..BALLOT };
        let third = Batch::new(SEGMENT, successor, Some(second.tip()), vec![section(6, "c")]).unwrap();
        let mut tip = Some(third.tip());
        for (batch, index, slot) in [(third, 2, 7), (second, 1, 7), (first, 0, 5)] {
            assert_eq!((batch.name().index, batch.tip().end.slot), (index, slot));
            assert_eq!(Batch::decode_last(batch.bytes().clone(), tip.unwrap()).as_ref(), Ok(&batch));
            tip = batch.previous();
        }
        assert_eq!(tip, None);
    }

    #[test]
    fn no_change_of_a_bit_or_of_the_length_passes_for_the_batch() {
        let batch = after(&Batch::first(SEGMENT, BALLOT), vec![section(7, "ab"), section(5, "c")]).unwrap();
        let whole = batch.bytes().to_vec();
        let flipped = (0..whole.len() * 8).map(|bit| {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        let cut = (0..whole.len()).map(|length| whole[..length].to_vec());
        for bytes in flipped.chain(cut).chain([[&whole[..], &[0]].concat()]) {
            assert!(Batch::decode_last(bytes.into(), batch.tip()).is_err());
        }
    }

    #[test]
    fn late_large_and_newer_batches_are_refused_as_such() {
        let first = Batch::first(SEGMENT, BALLOT);
        assert_eq!(after(&first, vec![section(6, "a"), section(4, "b")]), Err(BatchError::Late));
        assert_eq!(after(&first, vec![section(5, vec![0; MAX_BATCH_BYTES])]), Err(BatchError::TooLarge));
        assert_eq!(Batch::decode(vec![2, 0].into()), Err(BatchError::Newer(2)));
    }

    #[test]
    fn version_1_keeps_its_bytes() {
        let first = Batch::first(SEGMENT, BALLOT);
        assert_eq!(hex::encode(first.bytes()), format!("0105{}00020000", "01".repeat(16)));
        let second = after(&first, vec![section(7, "ab")]).unwrap();
        assert_eq!(
            second.tip().end.hash.to_string(),
            "d569de1433057df3ae53c4d10519e79fee52a51d3337deef4753c754df50d163"
        );
    }
}
