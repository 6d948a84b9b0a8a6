use aggregator::api::{Sealed, SealingKeyId};
use protocol::{Day, GroupId, Hash, Slot, Slots};
use segment::Digest;

use crate::counter::files::*;

pub fn root_with(parts: Vec<Part>) -> Root {
    let manifest = Sealed { key: SealingKeyId { day: Day(2), random: [3; 16] }, bytes: "m".into() };
    Root { manifest, shard: GroupId(4), slot: Slot(5), parts, is_unordered: false }
}

#[test]
fn each_digest_is_found_on_the_one_page_that_the_root_points_to() {
    let digest = |number: u32| Digest::of(&number.to_le_bytes());
    let pages = pages((0..140_000).chain(0..99).map(digest).collect());
    assert_eq!(Vec::from_iter(pages.iter().map(|it| it.1.len() / 16)), [65_536, 65_536, 8_928]);
    let part = |kind| Part { slot: Slot(5), kind, hash: Hash::default() };
    let root = root_with([Kind::Mutable].into_iter().chain(pages.iter().map(|it| it.0)).map(part).collect());
    let holds = |digest| {
        let page = root.page_of(digest).and_then(|part| pages.iter().find(|it| it.0 == part.kind));
        page.is_some_and(|(_, page)| page_holds(page, digest))
    };
    assert!((0..150_000).all(|number| holds(digest(number)) == (number < 140_000)));
    assert!(!holds(Digest([0; 16])) && !holds(Digest([255; 16])));
}

#[test]
fn version_1_keeps_its_bytes_and_a_newer_one_is_refused_as_such() {
    let (hash, hashed) = (Hash([7; 32]), "07".repeat(32));
    let kinds = [Kind::Mutable, Kind::Ids(hash), Kind::Cells(hash), Kind::Digests(Digest([8; 16]))];
    let root = root_with(kinds.map(|kind| Part { slot: Slot(6), kind, hash }).into());
    let (sealed, digest) = (format!("0102{}016d", "03".repeat(16)), "08".repeat(16));
    assert_eq!(
        hex::encode(root.encode()),
        format!("{sealed}0405040600{hashed}0601{hashed}{hashed}0602{hashed}{hashed}0603{digest}{hashed}")
    );
    assert_eq!(hex::encode(encode_draft(&root.manifest)), sealed);
    let labels = [
        Label::Root { shard: root.shard, day: Day(2) },
        Label::Part { shard: root.shard, slot: Slot(5), kind: Kind::Mutable },
        Label::Draft { job: hash, slots: Slots::starting(Slot(5), 1), numbers: hash },
        Label::Numbers { end: Slot(6) },
    ];
    let expected = ["000402", "01040500", &format!("02{hashed}0506{hashed}"), "0306"];
    assert_eq!(labels.map(|label| hex::encode(label.with_hash(hash).label)), expected);
    assert_eq!(Root::decode(&[3]).err(), Some(Unreadable::Newer(3)));
    assert_eq!(decode_draft(&[2]).err(), Some(Unreadable::Newer(2)));
}

#[test]
fn the_longest_label_fits_in_a_store() {
    let (hash, slots) = (Hash::default(), Slots::starting(Slot(u32::MAX), 0));
    let name = Label::Draft { job: hash, slots, numbers: hash }.with_hash(hash);
    assert!(name.label.len() <= store::MAX_LABEL_BYTES);
}
