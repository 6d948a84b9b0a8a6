//! A node runs earlier builds to open their counts, and an earlier node may be given this build. So the bytes of all that passes
//! between hosts and enclaves, and between two builds, are fixed here as release `2163fe1d` has them.

use protocol::{Day, GroupId, Hash, Header, LogUpdate, PublicKey, Slot, Slots, encode, service::Outcome};
use serde::Serialize;

use super::{errands::Disk, shard::start, world::*};
use crate::{
    Enclave, Request,
    api::{
        Ask, NODES, OpenedSection, PartName, PartialId, Refusal, Reserved, Sealed, SealingKeyId, Sections,
        Setup, Source,
    },
    seal::{Purpose, Secret, parse},
};

const HASH: Hash = Hash([1; 32]);
const KEY: PublicKey = PublicKey([2; 32]);
const SECRET: SealingKeyId = SealingKeyId { day: Day(3), random: [4; 16] };

/// Each one's first byte, which is its place in its enum, and a hash of all their bytes.
fn outline<T: Serialize>(values: &[T]) -> (Vec<u8>, String) {
    let encoded = Vec::from_iter(values.iter().map(encode));
    (encoded.iter().map(|bytes| bytes[0]).collect(), Hash::of(&encoded.concat()).to_string())
}

fn partial() -> PartialId {
    PartialId { key: KEY, job: HASH, slots: Slots::starting(Slot(5), 6) }
}

#[test]
fn requests_keep_their_bytes() {
    let (slots, bytes) = (partial().slots, || bytes::Bytes::from("bytes"));
    let share = privacy::Fraction::ONE;
    let entry = protocol::ReleaseEntry { job: HASH, slots, share, numbers: ROGUE, is_too_large: false };
    let requests = [
        Request::DescribeKeyring,
        Request::GenerateSealingKey(Day(7)),
        Request::QuoteKey(KEY),
        Request::SaveKeyring(Reserved::default()),
        Request::ShowEndorsements(Vec::new()),
        Request::GiveKeys,
        Request::TakeKeys,
        Request::DropState(8),
        Request::IndexChunk(8, HASH, bytes()),
        Request::ChunksStored(8, [HASH].into()),
        Request::GivePartial(8, partial()),
        Request::PrepareRelease { state: 8, job: HASH, slots, sort_memory_bytes: 9 },
        Request::Reveal(8, entry, Sealed { key: SECRET, bytes: bytes() }),
        Request::FollowLog(LogUpdate { checkpoint: "note".into(), size: 1, entries: vec![bytes()] }),
        Request::GenerateShardKey { shard: GroupId(10), slots, readers: [HASH].into() },
        Request::EraseSecrets([SECRET].into()),
        Request::OpenSections { keys: [KEY].into(), first_slot: Slot(5), uploads: vec![bytes()] },
        Request::Load(8, Some(bytes())),
        Request::CountSections(8, vec![(Header { offer: HASH, key: KEY, slot: Slot(5) }, bytes())]),
        Request::Checkpoint { state: 8, secret: SECRET, close: vec![(KEY, Slot(5))] },
        Request::EraseReleasedCounts,
    ];
    let places = vec![0, 1, 3, 4, 5, 6, 7, 9, 17, 18, 20, 21, 22, 24, 25, 26, 27, 28, 29, 30, 31];
    assert_eq!(
        outline(&requests),
        (places, "0d927757f66faa29db95db56b2bdb39311ebe8468f2d6bc6d5a49d208cffcf43".into())
    );
}

#[test]
fn questions_and_their_answers_keep_their_bytes() {
    let bytes = || bytes::Bytes::from("bytes");
    let questions = [
        Ask::Send(bytes()),
        Ask::Receive,
        Ask::Connect(partial()),
        Ask::Chunk(KEY, HASH),
        Ask::Room(7),
        Ask::WriteTile(8, bytes()),
        Ask::ReadTile(8),
        Ask::Listed(vec![PartName::Mutable, PartName::Ids(HASH), PartName::Cells(HASH)]),
        Ask::Store(bytes()),
        Ask::Part,
        Ask::SealingKey,
    ];
    assert_eq!(
        outline(&questions),
        (
            vec![0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 11],
            "ccd80ef78f4271f4aaec6ca80a82df78db1daa6c62744f8887300fcfbc76338c".into()
        )
    );
    assert_eq!(outline(&[Source::Peer, Source::Nowhere, Source::In(8)]).0, [1, 2, 3]);
}

#[test]
fn opened_sections_pass_between_a_host_and_a_build_of_which_one_knows_no_tags() {
    type Earlier = (Vec<Outcome>, Vec<OpenedSection>, u64);
    let (outcomes, tags) = (vec![Outcome::Retry], vec![vec![[7; 8]]]);
    let earlier: Earlier = (outcomes.clone(), Vec::new(), 3);
    let read: Sections = parse(&encode(&earlier)).unwrap();
    assert_eq!((&read.outcomes, read.late_uploads, read.tags.len()), (&outcomes, 3, 0));
    let later = encode(&Sections { tags, ..read });
    assert_eq!(encode(&parse::<Earlier>(&later).unwrap()), encode(&earlier));
}

/// One build opens the chunks of cells that another has sealed.
#[test]
fn a_chunk_that_an_earlier_build_sealed_opens() {
    const SEALED: [u8; 45] = [
        153, 76, 61, 247, 118, 146, 102, 116, 195, 236, 233, 2, 200, 162, 145, 202, 96, 123, 86, 194, 30,
        215, 51, 170, 16, 139, 235, 26, 2, 20, 171, 209, 186, 173, 59, 59, 104, 33, 177, 16, 185, 159, 231,
        68, 255,
    ];
    assert_eq!(*Secret::from([5; 32]).open(Purpose::Chunk(HASH), &SEALED).unwrap(), b"cells");
}

/// `tally upgrade` looks for these words in a file, to know that it is a build that nodes can run.
#[test]
fn the_requests_and_the_setup_of_a_raft_group_are_refused() {
    let world = World::new();
    let ((enclave, started), words) =
        (start(&world), Refusal::because("a node's enclave does not answer that"));
    for place in [2, 8, 10, 11, 12, 13, 14, 15, 16, 19, 23] {
        let request = parse(&[&[place][..], &[0; 64]].concat()).unwrap();
        assert_eq!(enclave.answer(request, &mut Disk::default()), Err(words.clone()), "request {place}");
    }
    assert!(encode(&started).ends_with(&[0; 32]), "earlier hosts read 32 bytes there");
    let setup = Setup { group: GroupId(0), keyring: None, chip_endorsements: Vec::new() };
    assert!(NODES == GroupId(u32::MAX) && Enclave::start(world.hardware(GENUINE), setup).is_err());
}
