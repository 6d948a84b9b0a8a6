//! The fuzzer's way in to a node's counter. It is compiled as a module of that crate, and only under `--cfg fuzzing`.

#![allow(missing_docs)]

use std::collections::BTreeMap;

use aggregator::api::{Sealed, SealingKeyId};
use bytes::Bytes;
use protocol::{Day, GroupId, Hash, Header, PublicKey, Slot};
use segment::{Ballot, Batch, Digest, Outline, Outlines, ProcessId, Reading, Section, SegmentId};
use store::FileName;

use super::files::{Kind, Label, Part, Root, decode_draft, encode_draft, page_holds, pages};

const SEGMENT: SegmentId = SegmentId { first_slot: Slot(0), nonce: [1; 16] };
const SLOTS: u8 = 4;

/// What decodes has one spelling, since a root is given to the enclave again and must still hash to its mark.
pub fn files(input: &[u8]) -> bool {
    let name = FileName { label: Bytes::copy_from_slice(input), hash: Hash::default() };
    let label = Label::of(&name).inspect(|label| assert_eq!(label.with_hash(name.hash), name));
    let draft = decode_draft(input).inspect(|draft| assert_eq!(encode_draft(draft), input));
    let root = Root::decode(input).inspect(|root| assert_eq!(root.encode(), input));
    let digests = Vec::from_iter(input.as_chunks().0.iter().copied().map(Digest));
    let sorted = pages(digests.clone());
    for digest in digests {
        assert!(page_holds(&sorted[0].1, digest));
        _ = (page_holds(input, digest), root.as_ref().map(|root| root.page_of(digest)));
    }
    label.is_some() || draft.is_ok() || root.is_ok()
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let manifest = Sealed { key: SealingKeyId { day: Day(2), random: [3; 16] }, bytes: "sealed".into() };
    let (shard, slot, hash) = (GroupId(4), Slot(5), Hash([6; 32]));
    let parts = [Kind::Mutable, Kind::Ids(hash), Kind::Digests(Digest([7; 16]))].map(|kind| Part {
        slot,
        kind,
        hash,
    });
    let (draft, label) = (encode_draft(&manifest), parts[1].file(shard).label);
    [Root { manifest, shard, slot, parts: parts.into(), is_unordered: false }.encode(), draft, label]
        .map(Vec::from)
        .into()
}

/// Each four bytes write a batch: its slot, what becomes of it, and where and how it is damaged. Whatever the stores then
/// hold, a reading that ends has met exactly the sealed chain's sections of its slot. With no damage, it ends.
pub fn chains(input: &[u8]) -> bool {
    let mut ballot = Ballot::first(ProcessId(1));
    let (mut sealed, mut stored, mut is_whole) = (vec![Batch::first(SEGMENT, ballot)], BTreeMap::new(), true);
    let mut outlines = Outlines::default();
    for step @ &[slot, fate, place, bits] in input.as_chunks().0 {
        let key = PublicKey([slot / SLOTS % 2; 32]);
        let header = Header { offer: Hash::default(), key, slot: Slot((slot % SLOTS).into()) };
        let section = Section { header, digests: vec![Digest::of(step)], sealed: step.to_vec().into() };
        let batch = Batch::new(SEGMENT, ballot, sealed.last().map(Batch::tip), vec![section]).unwrap();
        let (mut bytes, place) = (batch.bytes().to_vec(), usize::from(place) % batch.bytes().len());
        match fate {
            b'f' => bytes[place] ^= bits,
            b'c' => bytes.truncate(place),
            b'o' | b'r' => ballot.number += 1,
            _ => {}
        }
        is_whole &= !b"fct".contains(&fate);
        stored.entry(batch.name()).or_insert_with(|| {
            // The damage comes before or after the store has seen it.
            outlines.extend(Outline::of(batch.name(), if bits % 2 == 0 { &bytes } else { batch.bytes() }));
            Bytes::from(bytes)
        });
        // One of an outbid writer, or a twin that takes the next one's name.
        sealed.extend((!b"ot".contains(&fate)).then_some(batch));
    }
    let step = |reading: &Reading| {
        let Some(bytes) = stored.get(&reading.next_batch()) else { return Ok(None) };
        let read = |range| bytes.get(range).map(|it| bytes.slice_ref(it));
        let by_outline = outlines.next_of(reading).and_then(|it| it.excerpt(reading, read));
        by_outline.map_or_else(|| reading.excerpt_of(bytes.clone()), |it| Ok(Some(it)))
    };
    let read = |&slot: &Slot| {
        let (from, key, mut read) = (sealed[sealed.len() - 1].tip(), PublicKey([0; 32]), Vec::new());
        let mut reading = Reading { segment: SEGMENT, from, slot, keys: vec![key] };
        while !reading.is_over() {
            let Ok(Some(excerpt)) = reading.gather(step) else { return false };
            read.extend(excerpt.sections);
            reading.from = excerpt.rest;
        }
        let all = sealed.iter().rev().flat_map(Batch::sections);
        assert!(read.iter().eq(all.filter(|it| (it.header.key, it.header.slot) == (key, slot))));
        true
    };
    let ended = (0..SLOTS.into()).map(Slot).filter(read).count();
    assert!(!is_whole || ended == usize::from(SLOTS));
    ended == usize::from(SLOTS)
}

pub fn chain_seeds() -> Vec<Vec<u8>> {
    vec![b"0...1...0r..2o..1...3...".to_vec(), b"1...".repeat(70)]
}
