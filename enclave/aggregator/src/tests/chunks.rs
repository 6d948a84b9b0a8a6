//! P1 among so many uploads that their ids and cells move to the disk in chunks, come back from it, and are dropped.

use protocol::Hash;

use super::{
    keyrings::peer_of,
    shard::{Node, SHARD, STATE, Stored, chunk_name, collecting, release},
    tokens::Issuer,
    world::*,
};
use crate::{
    Request,
    api::{PartName, Uses},
};

/// The ids in one chunk.
const CHUNK: u128 = 64 * 4682;
/// Their cells fill one chunk and part of another.
const MANY: u128 = 300_000;
/// With fewer bits, two of a day's 40 million uploads would pass for each other more than once in a billion days.
const ID_BITS: usize = 80;

fn chunks_of_ids(stored: &Stored) -> Vec<Hash> {
    let of_ids = stored.parts.iter().filter(|(name, _)| matches!(name, PartName::Ids(_)));
    of_ids.filter_map(|(name, _)| chunk_name(*name)).collect()
}

fn chunks_of_cells(stored: &Stored) -> Vec<Hash> {
    let of_cells = stored.parts.iter().filter(|(name, _)| matches!(name, PartName::Cells(_)));
    of_cells.filter_map(|(name, _)| chunk_name(*name)).collect()
}

/// Another enclave with the same keys and disk, which has counted nothing.
fn clone_of(node: &Node, world: &World) -> Node {
    let clone = peer_of(node, world);
    clone.follow(world);
    clone.begin(STATE);
    clone
}

#[test]
fn ids_are_remembered_across_the_chunks_of_a_checkpoint() {
    let (mut world, nodes, job) = collecting::<1>(job(DENSE));
    let ([node], upload, mut counted) = (&nodes, world.upload(SHARD, 0, &[(3, 1)]), 0);
    // Each round sends everything again, and stops just short of, at, or just past a chunk's end.
    for end in [CHUNK - 1, CHUNK, CHUNK + 1, 2 * CHUNK, 2 * CHUNK + 7] {
        assert_eq!(
            node.count_under(&upload, 0..end),
            Ok(Uses { first: end as u64 - counted, repeats: counted })
        );
        assert_eq!(chunks_of_ids(&node.reload(&[])).len() as u128, end / CHUNK);
        counted = end as u64;
    }
    node.close(&mut world, &[0]);
    assert_eq!(release(&nodes, &mut world, &job, hour(0)), [(3, [counted as i64; 2])].into());
}

/// A26. A host may withhold a chunk, show one twice, or show one of a clone's or of another place under its name.
#[test]
fn a_loaded_state_counts_nothing_until_it_has_been_shown_each_of_its_own_chunks_of_ids() {
    let (world, [node], _) = collecting(job(DENSE));
    let (clone, upload) = (clone_of(&node, &world), world.upload(SHARD, 0, &[(3, 1)]));
    node.count_under(&upload, 0..2 * CHUNK).unwrap();
    clone.count_under(&upload, 1..2 * CHUNK + 1).unwrap();
    let [mut ours, theirs] = [&node, &clone].map(|it| it.checkpoint(STATE, &[]).unwrap());
    let names = chunks_of_ids(&ours);
    assert!(chunks_of_ids(&theirs).iter().all(|name| !names.contains(name)));

    let is_of_ids = |part: &(PartName, _)| matches!(part.0, PartName::Ids(_));
    let own = Vec::from_iter(ours.parts.extract_if(.., |part| is_of_ids(part)));
    let show = |name, sealed: &bytes::Bytes| node.ask::<()>(Request::IndexChunk(STATE, name, sealed.clone()));
    let counts_again = || node.count_under(&upload, [0, CHUNK]).map(|uses| uses.first);
    node.load(STATE, &ours).unwrap();
    assert!(counts_again().is_err(), "it counts without its chunks");
    (0..2).for_each(|_| show(names[1], &own[1].1).unwrap());
    assert!(counts_again().is_err(), "one chunk passed for two");
    for (name, sealed) in theirs.parts.iter().filter(|part| is_of_ids(part)).chain(&own[1..]) {
        assert!(show(names[0], sealed).is_err());
        show(chunk_name(*name).unwrap(), sealed).unwrap();
    }
    assert!(counts_again().is_err(), "another's chunk passed for its own");
    show(names[0], &own[0].1).unwrap();
    assert_eq!(counts_again(), Ok(0));
}

#[test]
fn cells_are_counted_from_disk_and_memory_alike_and_dropped_after_their_last_release() {
    let (mut world, mut nodes, job) = collecting::<1>(job(SPARSE));
    nodes[0].sort_memory_bytes = 32 << 20;
    let ([node], [seven, eight]) = (&nodes, [7, 8].map(|cohort| world.upload(SHARD, 0, &[(cohort, 2)])));
    node.count_under(&seven, 0..MANY).unwrap();
    let stored = chunks_of_cells(&node.checkpoint(STATE, &[]).unwrap());
    assert_eq!(stored.len(), 1);
    node.ask::<()>(Request::ChunksStored(STATE, stored.into_iter().collect())).unwrap();
    node.count_under(&eight, MANY - 5..MANY + 5).unwrap();
    node.reload(&[]);
    node.count_under(&eight, MANY..MANY + 6).unwrap();

    let expected = Table::from([(7, [MANY as i64, 2 * MANY as i64]), (8, [6, 12])]);
    node.close(&mut world, &[0]);
    assert_eq!(release(&nodes, &mut world, &job, hour(0)), expected);
    assert_eq!(chunks_of_cells(&node.close(&mut world, &[1, 2, 3])).len(), 2, "a release still needs them");
    assert_eq!(release(&nodes, &mut world, &job, job.slots), expected);
    assert_eq!(chunks_of_cells(&node.reload(&[])), []);
}

/// A26. A host keeps any chunk whose name it already has, even from a clone or an undone past.
#[test]
fn a_disk_from_another_history_lends_no_cells() {
    let (world, [node], _) = collecting(job(SPARSE));
    let [ours, theirs] = [(&node, 0), (&clone_of(&node, &world), 1)].map(|(node, first)| {
        node.count_under(&world.upload(SHARD, 0, &[(1 + first, 2)]), [first.into()]).unwrap();
        node.count_under(&world.upload(SHARD, 0, &[(7, 2)]), 2..MANY).unwrap();
        chunks_of_cells(&node.checkpoint(STATE, &[]).unwrap())[0]
    });
    assert_ne!(ours, theirs);
}

/// Counts uploads with ids of the test's choosing, with or without tokens.
///
/// An id is found as the bits in which opened uploads with equal records differ, so this need not know their layout.
struct Forge {
    upload: Sealed,
    /// What its section holds of that upload.
    example: Vec<u8>,
    /// What says that an upload is new: its token, or without tokens its own id.
    id_bits: Vec<usize>,
}

impl Forge {
    fn new(world: &mut World, nodes: &[Node; 1], has_tokens: bool) -> Self {
        let issuer = has_tokens.then(|| Issuer::guarding(world, nodes));
        let (header, first_key) = (world.header(SHARD, 0), random());
        let new_upload = || {
            let token = issuer.as_ref().map_or(Vec::new(), |issuer| issuer.token(world, TODAY, 0));
            let plaintext = [world.record(&header, &[(1, 1)]), token].concat();
            world.seal_with(&header, &plaintext, &if has_tokens { first_key } else { random() })
        };
        let upload = new_upload();
        let example = nodes[0].records_of(&upload).bytes.to_vec();
        let others = Vec::from_iter((0..64).map(|_| nodes[0].records_of(&new_upload()).bytes));
        let varies =
            |bit: &usize| others.iter().any(|it| (it[bit / 8] ^ example[bit / 8]) >> (bit % 8) & 1 == 1);
        Self { id_bits: (0..8 * example.len()).filter(varies).collect(), upload, example }
    }

    /// Counts, for each of `ids`, the upload whose id differs from the example's wherever that has a one.
    fn count(&self, node: &Node, ids: impl IntoIterator<Item = u128>) -> Uses {
        let mut bytes = Vec::new();
        for id in ids {
            let start = bytes.len();
            bytes.extend_from_slice(&self.example);
            for (place, bit) in self.id_bits.iter().take(128).enumerate() {
                bytes[start + bit / 8] ^= ((id >> place) as u8 & 1) << (bit % 8);
            }
        }
        node.count_like(&self.upload, bytes).unwrap()
    }
}

#[test]
fn uploads_whose_ids_differ_in_a_single_bit_are_told_apart() {
    for (has_tokens, is_reloaded) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, nodes, _) = collecting(job(DENSE));
        let forge = Forge::new(&mut world, &nodes, has_tokens);
        assert!(forge.id_bits.len() >= ID_BITS, "an id has only {} bits", forge.id_bits.len());
        forge.count(&nodes[0], [0]);
        is_reloaded.then(|| nodes[0].reload(&[]));
        let told_apart = forge.count(&nodes[0], (0..128).map(|bit| 1 << bit)).first;
        assert!(told_apart >= ID_BITS as u64, "only {told_apart} bits of an id are compared");
    }
}

/// A table that kept a hash of 36 bits for each id would count about nine of these too few.
#[test]
fn a_million_uploads_are_each_counted_once_though_some_are_retried_after_a_checkpoint() {
    const UPLOADS: usize = 1_100_000;
    for has_tokens in [false, true] {
        let (mut world, nodes, job) = collecting(job(DENSE));
        let forge = Forge::new(&mut world, &nodes, has_tokens);
        let ids = Vec::from_iter((0..UPLOADS).map(|_| rand::random::<u128>()));
        ids.chunks(1000).for_each(|ids| _ = forge.count(&nodes[0], ids.iter().copied()));
        nodes[0].reload(&[]);
        forge.count(&nodes[0], ids.into_iter().step_by(7));
        nodes[0].close(&mut world, &[0]);
        assert_eq!(release(&nodes, &mut world, &job, hour(0)), [(1, [UPLOADS as i64; 2])].into());
    }
}
